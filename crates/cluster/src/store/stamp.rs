//! Notices that a disk has gone back to a snapshot, which no write need report.
//!
//! The OSD's file ends in a counter, the stamp, whose last value is also kept in memory. seccomp holds
//! each of the OSD's writes and flushes until the stamp has been advanced, and its last value has been
//! found. Ceph confirms a write only after a flush. So a snapshot that lacks a confirmed write has an old
//! stamp too, and the OSD neither writes nor confirms anything more on it. That is done by a child of the
//! OSD, the stamper, since the node's own process may be stalled.
//!
//! A held call must never fail, since Ceph ignores a failed write to its log. So the OSD can catch no
//! signal that it would survive, and dies with its stamper.

#![allow(unsafe_code)]

use std::fs::{self, File};
use std::os::fd::{AsFd, AsRawFd, FromRawFd, IntoRawFd, OwnedFd};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{io, mem, ptr, thread};

use rustix::process::{self, Pid, Signal};

use super::disk::{F_SETSIG, fcntl};

/// Ceph ignores what follows the last whole block of its file.
const BLOCK_BYTES: u64 = 4096;
/// Even and odd stamps have a sector each, so that a new one doesn't cover the loss of the last.
const SECTOR_BYTES: usize = 512;
/// How often the stamp of an idle OSD is advanced.
const IDLE_PERIOD_MS: i32 = 1000;
/// After how long a stamper that is paused goes on by itself.
const PAUSE_S: i64 = 2;
/// The first may ring during a slow stamp, before the pause. So there are more, each twice as late.
const ALARMS: usize = 16;
/// They are set no more often than this.
const ALARM_PERIOD: Duration = Duration::from_millis(500);
/// More stamps than are ever written while one is read.
const MAX_LEAD: u64 = 1 << 32;
/// Of the signals that Ceph would catch. Debian sends the first each night, when it rotates logs.
const DISPOSITIONS: [(i32, libc::sighandler_t); 3] =
    [(libc::SIGHUP, libc::SIG_IGN), (libc::SIGINT, libc::SIG_DFL), (libc::SIGTERM, libc::SIG_DFL)];

#[repr(align(4096))]
struct Block([u8; BLOCK_BYTES as usize]);

pub struct Stamp {
    /// Only for reading. It bypasses the page cache, as the OSD does.
    disk: File,
    offset: u64,
    /// Only if the device's own sectors are larger. Both stamps then share one, which is written from
    /// the page cache, so this file has them once more, each in a block of its own.
    witness: Option<File>,
    /// In memory that the stampers share. It starts at random, so no earlier stamp passes for it.
    last: &'static AtomicU64,
    /// Whether this system lets a stamper hold calls. If not, it takes the OSD for idle.
    pub holds_writes: bool,
}

impl Stamp {
    /// `witness` is a vacant name on the same file system.
    pub fn create(path: &str, witness: &Path) -> io::Result<Self> {
        let (disk, offset) = open(path)?;
        let first = getrandom::u64().map_err(|it| io::Error::other(it.to_string()))? >> 1;
        // A filter stays with the thread that has installed it.
        let trial = thread::Builder::new().spawn(can_hold_writes)?;
        let holds_writes = trial.join().unwrap_or(false);
        let last = shared_counter()?;
        let mut stamp = Self { disk, offset, witness: None, last, holds_writes };
        let begin = |stamp: &Self| {
            let writer = stamp.open_writer(path)?;
            (first..=first + 1).try_for_each(|value| stamp.write(&writer, value))
        };
        if begin(&stamp).is_err() {
            let mut options = File::options();
            options.read(true).write(true).create_new(true).custom_flags(libc::O_DIRECT);
            stamp.witness = Some(options.open(witness)?);
            begin(&stamp)?;
        }
        stamp.last.store(first + 1, SeqCst);
        Ok(stamp)
    }

    pub fn last(&self) -> u64 {
        self.last.load(SeqCst)
    }

    /// Whether the disk still has all that was flushed before this call.
    pub fn is_current(&self) -> bool {
        // The first read may meet a write of the stamper's, half done.
        self.has(self.last.load(SeqCst)) || self.has(self.last.load(SeqCst))
    }

    /// To be called between `fork` and `exec`, with the disk as standard input. Allocates nothing.
    pub fn start_stamper(&self) -> io::Result<()> {
        for (signal, action) in DISPOSITIONS {
            // SAFETY: none is a handler.
            unsafe { libc::signal(signal, action) };
        }
        let calls = self.holds_writes.then(hold_writes).transpose()?;
        let (osd, state) = (process::getpid(), File::open("/proc/self/stat")?);
        // Linux kills the OSD as soon as nobody has `life` open.
        let (end, life) = io::pipe()?;
        fcntl(end.as_fd(), libc::F_SETOWN, osd.as_raw_pid())?;
        fcntl(end.as_fd(), F_SETSIG, libc::SIGKILL)?;
        fcntl(end.as_fd(), libc::F_SETFL, libc::O_ASYNC)?;
        // SAFETY: this process has one thread, and its child only makes syscalls and never returns.
        if checked(unsafe { libc::fork() })? == 0 {
            self.keep(osd, &state, life.as_raw_fd(), calls.as_ref()).ok();
            // SAFETY: it runs none of the node's code.
            unsafe { libc::_exit(1) };
        }
        // Held calls would fail if nobody had their descriptor any more.
        for kept in calls.into_iter().chain([end.into()]) {
            fcntl(kept.as_fd(), libc::F_SETFD, 0)?;
            _ = kept.into_raw_fd();
        }
        Ok(())
    }

    /// Returns when the OSD must not go on. `state` is its `stat` in `/proc`.
    fn keep(&self, osd: Pid, state: &File, life: i32, calls: Option<&OwnedFd>) -> io::Result<()> {
        let calls_fd = calls.map_or(-1, AsRawFd::as_raw_fd);
        let witness = self.witness.as_ref().map_or(-1, AsRawFd::as_raw_fd);
        leave_the_node([0, self.disk.as_raw_fd(), witness, state.as_raw_fd(), life, calls_fd]);
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        let (writer, mut put_off_alarms) = (self.open_writer("/proc/self/fd/0")?, alarms());
        while process::getppid() == Some(osd) {
            put_off_alarms();
            let call = next_call(calls_fd);
            // The disk of a node that is paused stays as it is.
            if call.is_none() && is_paused(state) {
                continue;
            }
            let last = self.last.load(SeqCst);
            self.write(&writer, last + 1)?;
            if !self.has(last) {
                break;
            }
            self.last.store(last + 1, SeqCst);
            // That fails if the OSD was paused meanwhile, and it then calls again.
            calls.zip(call).map(|(calls, call)| release(calls, call.id));
        }
        Ok(())
    }

    fn open_writer(&self, path: &str) -> io::Result<File> {
        let flags = if self.witness.is_some() { 0 } else { libc::O_DIRECT };
        File::options().write(true).custom_flags(flags).open(path)
    }

    fn write(&self, writer: &File, value: u64) -> io::Result<()> {
        let mut block = Block([0; _]);
        // The second is for the witness.
        for start in [0, sector_of(value)] {
            block.0[start..][..8].copy_from_slice(&value.to_le_bytes());
        }
        self.witness.iter().try_for_each(|it| it.write_all_at(&block.0, block_of(value)))?;
        writer.write_all_at(&block.0[..SECTOR_BYTES], self.offset + sector_of(value) as u64)
    }

    fn has(&self, value: u64) -> bool {
        holds(&self.disk, self.offset, value)
            && self.witness.iter().all(|it| holds(it, block_of(value), value))
    }
}

impl Drop for Stamp {
    fn drop(&mut self) {
        // SAFETY: the mapping is this stamp's, and no reference to it has left.
        unsafe { libc::munmap(self.last.as_ptr().cast(), size_of::<AtomicU64>()) };
    }
}

/// Ends a pause sooner than the stamper's [`alarms`] do.
pub fn resume_stamper(osd: u32) {
    let children = fs::read_to_string(format!("/proc/{osd}/task/{osd}/children"));
    for child in children.unwrap_or_default().split_whitespace() {
        child
            .parse()
            .ok()
            .and_then(Pid::from_raw)
            .map(|it| process::kill_process(it, Signal::CONT));
    }
}

/// Whether an OSD that has ended left this stamp on its disk, or a later one.
pub fn was_reached(path: &str, value: u64) -> bool {
    open(path).is_ok_and(|(disk, offset)| holds(&disk, offset, value))
}

/// The disk, and where its stamps lie.
fn open(path: &str) -> io::Result<(File, u64)> {
    let disk = File::options().read(true).custom_flags(libc::O_DIRECT).open(path)?;
    let offset = disk.metadata()?.len() / BLOCK_BYTES * BLOCK_BYTES;
    Ok((disk, offset))
}

/// Whether the sector of `value` holds that, or a later one.
fn holds(disk: &File, offset: u64, value: u64) -> bool {
    let mut block = Block([0; _]);
    let is_read = disk.read_at(&mut block.0, offset).is_ok();
    let found = block.0[sector_of(value)..].first_chunk().map(|it| u64::from_le_bytes(*it));
    is_read && found.is_some_and(|it| it.wrapping_sub(value) < MAX_LEAD)
}

fn sector_of(value: u64) -> usize {
    (value % 2) as usize * SECTOR_BYTES
}

fn block_of(value: u64) -> u64 {
    value % 2 * BLOCK_BYTES
}

fn is_paused(state: &File) -> bool {
    let mut text = [0; 64];
    state.read_at(&mut text, 0).is_ok() && text.windows(4).any(|it| it == b") T ")
}

/// Returns what sets them anew. Each ends a pause: an OSD whose stamper is paused would hold up the store's
/// writes and never be given up, and whoever pauses the node's process by its path hits the stamper too.
/// One that repeats would not do, since Linux sets that again only when its signal is taken.
fn alarms() -> impl FnMut() {
    let (mut timers, mut next) = ([-1_i32; ALARMS], Instant::now());
    // SAFETY: each pointer is to what its call expects, and zeros are valid in both records.
    unsafe {
        let (mut event, mut time): (libc::sigevent, libc::itimerspec) = mem::zeroed();
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, libc::SIGCONT);
        for timer in &mut timers {
            let clock = libc::CLOCK_MONOTONIC;
            libc::syscall(libc::SYS_timer_create, clock, &raw const event, ptr::from_mut(timer));
        }
        move || {
            if Instant::now() >= next {
                next = Instant::now() + ALARM_PERIOD;
                for (doublings, timer) in timers.into_iter().enumerate() {
                    time.it_value.tv_sec = PAUSE_S << doublings;
                    libc::syscall(libc::SYS_timer_settime, timer, 0, &raw const time, 0_usize);
                }
            }
        }
    }
}

fn shared_counter() -> io::Result<&'static AtomicU64> {
    let (access, flags) =
        (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_SHARED | libc::MAP_ANONYMOUS);
    // SAFETY: a new mapping overlaps nothing.
    let page = unsafe { libc::mmap(ptr::null_mut(), size_of::<AtomicU64>(), access, flags, -1, 0) };
    checked(page as i64)?;
    // SAFETY: it is aligned and filled with zeros.
    Ok(unsafe { AtomicU64::from_ptr(page.cast()) })
}

/// Gives up the node's name, its signal handlers, and all its files but `kept`.
fn leave_the_node(kept: [i32; 6]) {
    let last = kept.into_iter().fold(0, i32::max);
    // SAFETY: the pointers are valid, and the owners of the files that are closed never run again.
    unsafe {
        libc::prctl(libc::PR_SET_NAME, c"stamper".as_ptr());
        let mut signals = mem::zeroed();
        libc::sigfillset(&raw mut signals);
        libc::sigprocmask(libc::SIG_BLOCK, &raw const signals, ptr::null_mut());
        (0..last).filter(|it| !kept.contains(it)).for_each(|it| _ = libc::close(it));
        if libc::syscall(libc::SYS_close_range, last + 1, u32::MAX, 0) < 0 {
            (last + 1..1 << 16).for_each(|it| _ = libc::close(it));
        }
    }
}

/// From now on, the calls by which Ceph writes and flushes wait until they are [released](release).
/// A handler would make them fail, so the [`DISPOSITIONS`] can't be changed any more.
fn hold_writes() -> io::Result<OwnedFd> {
    let step = |code: u32, jt, jf, k| libc::sock_filter { code: code as u16, jt, jf, k };
    let load =
        |offset: usize| step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0, offset as u32);
    let skip = |value: i64, if_so, if_not| {
        step(libc::BPF_JMP | libc::BPF_JEQ, if_so, if_not, value as u32)
    };
    let answer = |action| step(libc::BPF_RET, 0, 0, action);
    let mut steps = [
        load(mem::offset_of!(libc::seccomp_data, nr)),
        skip(libc::SYS_fdatasync, 2, 0),
        skip(libc::SYS_io_submit, 1, 0),
        skip(libc::SYS_pwritev, 0, 1),
        answer(libc::SECCOMP_RET_USER_NOTIF),
        skip(libc::SYS_rt_sigaction, 0, 5),
        load(mem::offset_of!(libc::seccomp_data, args)),
        skip(libc::SIGHUP.into(), 2, 0),
        skip(libc::SIGINT.into(), 1, 0),
        skip(libc::SIGTERM.into(), 0, 1),
        // With no number, that is success.
        answer(libc::SECCOMP_RET_ERRNO),
        answer(libc::SECCOMP_RET_ALLOW),
    ];
    let filter = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER);
    // SAFETY: the filter outlives the call, whose result is a new descriptor.
    unsafe {
        checked(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1_u64, 0_u64, 0_u64, 0_u64))?;
        let calls = checked(libc::syscall(libc::SYS_seccomp, mode, flags, &raw const filter))?;
        Ok(OwnedFd::from_raw_fd(calls as i32))
    }
}

/// A Linux that can release calls says that there is no such call, and an older one refuses the request.
fn can_hold_writes() -> bool {
    let is_understood = |error: io::Error| error.kind() == io::ErrorKind::NotFound;
    hold_writes().is_ok_and(|calls| release(&calls, 0).is_err_and(is_understood))
}

/// Gives up when the OSD is idle, as it always is if `calls` is -1.
fn next_call(calls: i32) -> Option<libc::seccomp_notif> {
    let mut wait = libc::pollfd { fd: calls, events: libc::POLLIN, revents: 0 };
    // SAFETY: each pointer is to what its call expects, and a call's record must begin as zeros.
    unsafe {
        let mut call: libc::seccomp_notif = mem::zeroed();
        let has_come = libc::poll(&raw mut wait, 1, IDLE_PERIOD_MS) == 1
            && libc::ioctl(calls, libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut call) == 0;
        has_come.then_some(call)
    }
}

fn release(calls: &OwnedFd, id: u64) -> io::Result<i32> {
    let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
    let answer = libc::seccomp_notif_resp { id, val: 0, error: 0, flags };
    let request = libc::SECCOMP_IOCTL_NOTIF_SEND;
    // SAFETY: the pointer is to what the request expects.
    checked(unsafe { libc::ioctl(calls.as_raw_fd(), request, &raw const answer) })
}

fn checked<T: Copy + Into<i64>>(result: T) -> io::Result<T> {
    if result.into() == -1 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Only the witness goes back here, as the page cache would mend the disk's own stamps.
    #[test]
    fn a_device_with_large_sectors_is_judged_by_the_witness() {
        let folder = tempfile::tempdir().unwrap();
        let [disk, witness] = ["block", "witness"].map(|it| folder.path().join(it));
        [&disk, &witness].iter().for_each(|it| fs::write(it, [0; 8192]).unwrap());
        let (path, open) = (disk.to_str().unwrap(), File::options().read(true).write(true).clone());
        let mut stamp = Stamp::create(path, &folder.path().join("unused")).unwrap();
        stamp.witness = Some(open.open(&witness).unwrap());
        let writer = stamp.open_writer(path).unwrap();
        let advance = |last| stamp.write(&writer, last + 1).is_ok() && stamp.has(last);
        stamp.write(&writer, 1).unwrap();
        let snapshot = fs::read(&witness).unwrap();
        assert!(advance(1) && advance(2));
        fs::write(&witness, snapshot).unwrap();
        assert!(!advance(3));
    }
}
