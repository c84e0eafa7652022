//! Ends an OSD whose disk anybody else has changed since it passed the gate.
//!
//! The OSD gets its file by a name that has been deleted, and inotify is asked to report the writes
//! through all other names. So its own writes are never reported, and those of others are, even while
//! it opens the disk or is paused. The kernel itself kills the OSD at the first report, since the node's
//! own process may be stalled. What inotify can't see is left to the [`Stamp`].

#![allow(unsafe_code)]

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

use super::seal::{self, Seal};
use super::stamp::{self, Stamp};

/// Links to all that is in `osd`, but its `block` is the OSD's standard input.
const LINKS: &str = "osd.open";
/// Writes through a mapping, and asynchronous ones, show only when the file is closed.
const WRITES: WatchFlags = WatchFlags::MODIFY.union(WatchFlags::CLOSE_WRITE);
/// The kernel may close the files of a killed process a little later than it reports its end.
const CLOSING_TIME: Duration = Duration::from_secs(5);
/// Linux's, which `libc` lacks.
pub const F_SETSIG: i32 = 10;

pub struct Disk {
    /// `osd/block`
    path: PathBuf,
    file: File,
    /// Never read, so a report stays.
    reports: OwnedFd,
    pub stamp: Arc<Stamp>,
    /// Whether it is known to be as the last OSD left it.
    pub was_sealed: bool,
    /// The seal's path. To drop it ends the renewals.
    seal: Arc<PathBuf>,
}

impl Disk {
    /// `folder` is the node's.
    pub fn watch(folder: &Path) -> io::Result<Self> {
        let (real, links) = (folder.join("osd"), folder.join(LINKS));
        fs::remove_dir_all(&links).ok();
        fs::create_dir(&links)?;
        // It stays open, or a child of another thread might close it during the trial.
        let _sample = File::create(links.join("sample"))?;
        // NFS, for one, renames an open file instead of deleting it.
        let (trial, reports) = open_and_watch(&links.join("sample"), &links.join("trial"))?;
        File::options().write(true).open(name_of(&trial))?.write_all_at(b"trial", 0)?;
        if !is_silent(&reports)? {
            return Err(io::Error::other("its file system can't tell one writer from another"));
        }
        let path = real.join("block");
        // The link changes the file's time, so this comes at the last moment before it.
        let found = path.metadata()?;
        let (file, reports) = open_and_watch(&path, &links.join("block"))?;
        let has = |value| stamp::was_reached(&name_of(&file), value);
        let was_sealed =
            seal::take(folder, &path, &found, has) && found.ino() == file.metadata()?.ino();
        let stamp = Arc::new(Stamp::create(&name_of(&file), &links.join("witness"))?);
        for entry in real.read_dir()? {
            let name = entry?.file_name();
            let target = if name == "block" {
                "/proc/self/fd/0".into()
            } else {
                Path::new("../osd").join(&name)
            };
            symlink(target, links.join(name))?;
        }
        fcntl(reports.as_fd(), F_SETSIG, libc::SIGKILL)?;
        fcntl(reports.as_fd(), libc::F_SETFL, libc::O_ASYNC)?;
        Ok(Self { path, file, reports, stamp, was_sealed, seal: folder.join(seal::NAME).into() })
    }

    /// Renews the seal whenever the disk `is_sound`, until this is dropped or anybody else writes.
    pub fn keep_sealed(&self, is_sound: impl Fn() -> bool + Send + 'static) -> io::Result<()> {
        let (file, reports) = (self.file.try_clone()?, self.reports.try_clone()?);
        let (mut seal, stamp) = (Seal::of(&self.path, &file.metadata()?)?, self.stamp.clone());
        let (record, life) = (File::create(&*self.seal)?, Arc::downgrade(&self.seal));
        let keep = move || {
            while life.strong_count() > 0 {
                let (now, stamp, disk) = (SystemTime::now(), stamp.last(), file.metadata()?);
                if !is_silent(&reports)? {
                    return record.set_len(0);
                }
                if is_sound() {
                    seal.renew(&disk, stamp, now);
                    seal.write(&record)?;
                }
                std::thread::sleep(seal::PERIOD);
            }
            Ok(())
        };
        std::thread::Builder::new().spawn(keep).map(drop)
    }

    /// Breaks the seal, and gives the error.
    fn give_up(&self) -> io::Error {
        fs::remove_file(&*self.seal).ok();
        changed()
    }

    /// Makes `osd` use this disk, and die at the first report, even if that has come already.
    pub fn hand_to(&self, osd: &mut Command) -> io::Result<()> {
        let (reports, stamp) = (self.reports.try_clone()?, self.stamp.clone());
        let arm = move || {
            fcntl(reports.as_fd(), libc::F_SETOWN, rustix::process::getpid().as_raw_pid())?;
            is_silent(&reports)?.then_some(()).ok_or(rustix::io::Errno::BUSY)?;
            stamp.start_stamper()
        };
        osd.args(["--osd-data", LINKS]).stdin(self.file.try_clone()?);
        // SAFETY: `arm` only makes syscalls, and allocates nothing.
        unsafe { osd.pre_exec(arm) };
        Ok(())
    }

    /// Fails if it may have been changed.
    pub fn check(&mut self) -> io::Result<()> {
        let (named, open) = (self.path.metadata()?, self.file.metadata()?);
        let is_intact = (named.dev(), named.ino()) == (open.dev(), open.ino())
            && is_silent(&self.reports)?
            && self.stamp.is_current();
        is_intact.then_some(()).ok_or_else(|| self.give_up())
    }

    /// Fails unless the disk is as the OSD has left it, which must have ended. A new OSD would believe
    /// any disk, so nobody else may even open it until [`Self::admit_readers`].
    pub fn reserve(&mut self) -> io::Result<()> {
        report(&self.reports, &self.file, WRITES | WatchFlags::OPEN)?;
        let give_up = Instant::now() + CLOSING_TIME;
        while self.refuse_writers().is_err() {
            if Instant::now() > give_up {
                return Err(self.give_up());
            }
            std::thread::sleep(Duration::from_millis(50));
        }
        self.check()
    }

    pub fn admit_readers(&self) -> io::Result<()> {
        report(&self.reports, &self.file, WRITES)
    }

    /// Linux gives a lease only on a file that nobody has open, or mapped, for writing.
    fn refuse_writers(&self) -> io::Result<()> {
        // Whoever opens the file meanwhile sends us a signal, and this one is ignored.
        fcntl(self.file.as_fd(), F_SETSIG, libc::SIGURG)?;
        fcntl(self.file.as_fd(), libc::F_SETLEASE, libc::F_RDLCK)?;
        fcntl(self.file.as_fd(), libc::F_SETLEASE, libc::F_UNLCK)
    }
}

pub fn changed() -> io::Error {
    io::Error::other("the OSD's disk may have been changed while it ran")
}

/// Opens the file at `path` by the name `link`, which is deleted at once.
fn open_and_watch(path: &Path, link: &Path) -> io::Result<(File, OwnedFd)> {
    fs::hard_link(path.canonicalize()?, link)?;
    let file = File::open(link);
    fs::remove_file(link)?;
    let (file, reports) = (file?, inotify::init(CreateFlags::CLOEXEC)?);
    report(&reports, &file, WRITES)?;
    Ok((file, reports))
}

fn report(reports: &OwnedFd, file: &File, events: WatchFlags) -> io::Result<()> {
    inotify::add_watch(reports, name_of(file), events | WatchFlags::EXCL_UNLINK)?;
    Ok(())
}

fn is_silent(reports: &OwnedFd) -> io::Result<bool> {
    Ok(rustix::io::ioctl_fionread(reports)? == 0)
}

fn name_of(file: &File) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}

pub fn fcntl(file: BorrowedFd, command: i32, argument: i32) -> io::Result<()> {
    // SAFETY: each command that we give takes an integer, and touches none of our memory.
    let result = unsafe { libc::fcntl(file.as_raw_fd(), command, argument) };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::unix::process::ExitStatusExt;
    use std::process::{Child, ExitStatus, Stdio};

    use rustix::process::{Pid, Signal, kill_process_group};
    use tempfile::TempDir;

    use super::*;

    fn shell(folder: &TempDir, script: &str) -> Command {
        let mut shell = Command::new("sh");
        shell.args(["-ec", script]).current_dir(folder).stdout(Stdio::piped());
        shell
    }

    fn run(shell: &mut Command) {
        assert!(shell.status().unwrap().success());
    }

    /// Returns once the script has printed something.
    fn start(shell: &mut Command) -> Child {
        let mut child = shell.spawn().unwrap();
        child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        child
    }

    fn watch() -> (TempDir, Disk) {
        let folder = tempfile::tempdir().unwrap();
        // If we wrote it, another test's child might inherit the file, and close it late.
        run(&mut shell(&folder, "mkdir osd; echo objects > osd/block; truncate -s 8K osd/block"));
        let disk = Disk::watch(folder.path()).unwrap();
        (folder, disk)
    }

    fn osd(folder: &TempDir, disk: &Disk, script: &str) -> Command {
        let mut osd = shell(folder, script);
        disk.hand_to(&mut osd).unwrap();
        osd
    }

    fn is_intact_after(script: &str) -> bool {
        let (folder, mut disk) = watch();
        run(shell(&folder, script).stdin(disk.file.try_clone().unwrap()));
        disk.check().is_ok()
    }

    #[test]
    fn the_osd_may_write_and_others_may_read() {
        assert!(is_intact_after("printf new 1<> osd.open/block; grep -q new osd/block"));
        assert!(is_intact_after("cp -a osd backup; chmod -R go= .; touch osd/whoami"));
    }

    #[test]
    fn every_way_back_is_seen() {
        assert!(!is_intact_after("printf old 1<> osd/block"));
        assert!(!is_intact_after("cp osd/block backup; mv backup osd/block"));
        assert!(!is_intact_after("head -c 9216 /dev/zero 1<> osd.open/block"));
    }

    /// `running` acts while the disk is watched, and `stopped` afterwards.
    fn is_sealed_after(is_sound: bool, running: &str, stopped: &str) -> bool {
        let (folder, mut disk) = watch();
        assert!(!disk.was_sealed);
        disk.keep_sealed(move || is_sound).unwrap();
        run(shell(&folder, running).stdin(disk.file.try_clone().unwrap()));
        let renewed = || fs::read(&*disk.seal).unwrap();
        for _ in 0..2 {
            let last = renewed();
            while is_sound && is_silent(&disk.reports).unwrap() && renewed() == last {
                std::thread::sleep(seal::PERIOD);
            }
        }
        disk.check().ok();
        drop(disk);
        std::thread::sleep(Duration::from_millis(300));
        run(&mut shell(&folder, stopped));
        Disk::watch(folder.path()).unwrap().was_sealed
    }

    #[test]
    fn only_the_file_that_a_sound_osd_left_is_sealed() {
        assert!(is_sealed_after(true, "printf new 1<> osd.open/block", "cp -a osd backup"));
        assert!(!is_sealed_after(false, "true", "true"));
        assert!(!is_sealed_after(true, "printf old 1<> osd/block", "true"));
        for restore in ["cp old osd/block", "cp -a old osd/block", "mv old osd/block"] {
            assert!(!is_sealed_after(true, "cp -a osd/block old", restore), "{restore}");
        }
    }

    /// The last renewal vouches for an hour, as it does if the clock is then set back.
    fn seal_for_long(disk: &Disk) {
        let found = disk.file.metadata().unwrap();
        let mut seal = Seal::of(&disk.path, &found).unwrap();
        seal.renew(&found, disk.stamp.last(), SystemTime::now() + Duration::from_hours(1));
        seal.write(&File::create(&*disk.seal).unwrap()).unwrap();
    }

    #[test]
    fn a_restore_breaks_the_seal_however_soon_it_comes() {
        let flush = "sync -d osd.open/block";
        let is_sealed_after = |last_words: &str, stopped: &str| {
            let (folder, disk) = watch();
            run(&mut osd(&folder, &disk, &format!("cp osd/block old; {flush}; {flush}")));
            seal_for_long(&disk);
            // Change times may be coarse.
            std::thread::sleep(Duration::from_millis(50));
            if !last_words.is_empty() {
                run(&mut osd(&folder, &disk, last_words));
            }
            drop(disk);
            run(&mut shell(&folder, stopped));
            Disk::watch(folder.path()).unwrap().was_sealed
        };
        assert!(is_sealed_after("", "true") && is_sealed_after(flush, "true"));
        assert!(!is_sealed_after("", "cp old osd/block"));
        assert!(!is_sealed_after(flush, "cp old osd/block"));
        assert!(!is_sealed_after("", "printf old 1<> osd/block"));
    }

    /// Its device may have been replaced by a copy meanwhile, with the same inodes and times.
    #[test]
    fn a_file_system_that_is_mounted_anew_breaks_the_seal() {
        let folder = tempfile::tempdir().unwrap();
        let try_it = || {
            let make =
                "mount --make-rprivate /; truncate -s 16M image; mkfs.ext4 -q image; mkdir node
                mount -o loop image node; mkdir node/osd; truncate -s 8K node/osd/block";
            // SAFETY: it takes only flags. The mounts end with this thread.
            let is_apart = unsafe { libc::unshare(libc::CLONE_NEWNS) } == 0;
            if !is_apart || !shell(&folder, make).status().unwrap().success() {
                return eprintln!("skipped, since no device can be mounted");
            }
            let watch = || Disk::watch(&folder.path().join("node")).unwrap();
            let is_sealed_after = |script| {
                seal_for_long(&watch());
                run(&mut shell(&folder, script));
                watch().was_sealed
            };
            assert!(is_sealed_after("true"));
            // The device stays, since it is open. Another test's child may have our files for a moment.
            let again = "device=$(findmnt -no SOURCE node); exec 3< $device
                until umount node; do sleep 0.1; done; mount $device node";
            assert!(!is_sealed_after(again));
        };
        std::thread::scope(|scope| scope.spawn(try_it).join().unwrap());
    }

    #[test]
    fn a_write_ends_the_osd_while_the_node_does_nothing() {
        let (folder, disk) = watch();
        let mut running = start(&mut osd(&folder, &disk, "echo; exec sleep 300"));
        run(&mut shell(&folder, "printf old 1<> osd/block"));
        assert_eq!(running.wait().unwrap().signal(), Some(libc::SIGKILL));
        assert!(osd(&folder, &disk, "true").status().is_err());
    }

    /// `sync -d` flushes as Ceph does, and inotify doesn't see what goes through the OSD's own name.
    #[test]
    fn no_flush_returns_on_a_disk_that_has_lost_the_one_before() {
        let (folder, mut disk) = watch();
        let script = "flush() { sync -d osd.open/block; echo $1; }
            cp osd/block snapshot; flush saved; flush saved; flush saved
            cat snapshot 1<> osd.open/block; exec sync -d osd.open/block";
        let ended = osd(&folder, &disk, script).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&ended.stdout), "saved\n".repeat(3));
        assert_eq!(ended.status.signal(), Some(libc::SIGKILL));
        assert!(disk.check().is_err() && disk.reserve().is_err());
    }

    /// Flushes and catches signals as Ceph does. `stamper` is the id of its child.
    fn python(folder: &TempDir, disk: &Disk, script: &str) -> ExitStatus {
        let start = "import ctypes, os, signal, threading, time
flush = lambda: ctypes.CDLL(None).fdatasync(0)
for it in signal.SIGHUP, signal.SIGINT, signal.SIGTERM: signal.signal(it, lambda *_: 0)
assert flush() == 0
stamper = int(open(f'/proc/self/task/{os.getpid()}/children').read())
";
        let mut osd = osd(folder, disk, "exec python3 -c \"$SCRIPT\"");
        osd.env("SCRIPT", format!("{start}{script}")).status().unwrap()
    }

    #[test]
    fn no_signal_makes_a_held_call_fail() {
        for (name, end) in
            [("HUP", None), ("INT", Some(libc::SIGINT)), ("TERM", Some(libc::SIGTERM))]
        {
            let (folder, disk) = watch();
            let script = format!(
                "os.kill(stamper, signal.SIGSTOP)
def disturb():
    time.sleep(0.3); os.kill(os.getpid(), signal.SIG{name}); os.kill(stamper, signal.SIGCONT)
thread = threading.Thread(target=disturb); thread.start()
assert flush() == 0; thread.join()"
            );
            let status = python(&folder, &disk, &script);
            assert_eq!((status.success(), status.signal()), (end.is_none(), end), "{name}");
        }
    }

    #[test]
    fn an_osd_dies_with_its_stamper_before_a_call_can_fail() {
        let (folder, disk) = watch();
        let script = "os.kill(stamper, signal.SIGKILL)\nwhile flush() == 0: pass";
        assert_eq!(python(&folder, &disk, script).signal(), Some(libc::SIGKILL));
    }

    #[test]
    fn a_paused_stamper_goes_on_while_the_node_does_nothing() {
        let (folder, disk) = watch();
        // It sets its alarm between two calls. On a busy machine that may have rung before the pause.
        let script = "signal.alarm(300)
def pause():
    start = time.monotonic()
    for _ in range(2): ctypes.CDLL(None).fdatasync(-1)
    os.kill(stamper, signal.SIGSTOP)
    return time.monotonic() - start < 1.9
for _ in range(2):
    while not pause(): os.kill(stamper, signal.SIGCONT)
    assert flush() == 0";
        assert!(python(&folder, &disk, script).success());
    }

    /// A tracer holds the stamper past its first alarm, as a slow disk would.
    #[test]
    fn a_stamper_that_is_paused_in_a_slow_stamp_goes_on() {
        let (folder, disk) = watch();
        let script = "signal.alarm(300)
SEIZE, INTERRUPT, DETACH = 0x4206, 0x4207, 17
def trace(request): assert ctypes.CDLL(None).ptrace(request, stamper, None, None) == 0
trace(SEIZE); trace(INTERRUPT); os.waitpid(stamper, 0)
time.sleep(2.5); os.kill(stamper, signal.SIGSTOP); trace(DETACH)
assert flush() == 0";
        assert!(python(&folder, &disk, script).success());
    }

    #[test]
    fn an_idle_osd_ends_when_its_disk_goes_back() {
        let (folder, disk) = watch();
        let script = "cp osd/block snapshot; until ! cmp -s snapshot osd/block; do sleep 1; done
            while cat snapshot 1<> osd.open/block; do sleep 3; done";
        assert_eq!(osd(&folder, &disk, script).status().unwrap().signal(), Some(libc::SIGKILL));
    }

    #[test]
    fn flushes_that_meet_pauses_and_checks_raise_no_doubt() {
        let (folder, mut disk) = watch();
        let script = "for _ in $(seq 50); do sync -d osd.open/block; done";
        let mut running = osd(&folder, &disk, script).process_group(0).spawn().unwrap();
        // A pause makes a held flush begin again, so a slow disk needs longer runs in the end.
        let mut runs_ms = std::iter::repeat_n(1, 500).chain(2..);
        while running.try_wait().unwrap().is_none() {
            for (signal, ms) in [(Signal::STOP, 1), (Signal::CONT, runs_ms.next().unwrap())] {
                kill_process_group(Pid::from_child(&running), signal).unwrap();
                disk.check().unwrap();
                std::thread::sleep(Duration::from_millis(ms));
            }
        }
        assert!(running.wait().unwrap().success() && disk.reserve().is_ok());
    }

    #[test]
    fn a_disk_that_another_could_still_write_to_unseen_is_not_opened_again() {
        let (folder, mut disk) = watch();
        let script = "exec 3<> osd/block; echo; exec cat";
        let mut writer = start(shell(&folder, script).stdin(Stdio::piped()));
        assert!(disk.check().is_ok() && disk.reserve().is_err());
        writer.wait().unwrap();
    }

    #[test]
    fn only_the_osd_may_open_a_disk_that_is_reserved() {
        let (folder, mut disk) = watch();
        disk.reserve().unwrap();
        run(&mut osd(&folder, &disk, "printf new 1<> osd.open/block"));
        disk.admit_readers().unwrap();
        run(&mut shell(&folder, "grep -q new osd/block"));
        disk.reserve().unwrap();
        run(&mut shell(&folder, "grep -q new osd/block"));
        assert!(disk.check().is_err());
    }
}
