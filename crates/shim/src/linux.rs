//! The real kernel. A real call that fails ends the attempt: no guest ever learns of it.

use core::arch::asm;
use core::fmt::{self, Write};
use core::ops::Range;
use core::sync::atomic::Ordering::Relaxed;

use linux_raw_sys::general::{
    CLONE_PARENT, F_DUPFD, MADV_DOFORK, MADV_DONTFORK, MAP_FIXED, MAP_NORESERVE, RUSAGE_THREAD,
    SIGEV_SIGNAL, SIGKILL, itimerspec, rusage, sigevent, timespec,
};
use linux_raw_sys::prctl::PR_SET_PDEATHSIG;
use syscalls::{Errno, Sysno};
use tidelock_protocol::layout::{
    EXIT_GUESTS_FAULT, EXIT_MACHINES_FAULT, LEAVING, MESSAGES_FD, SHIM, USER_END,
};
use tidelock_protocol::mailbox::Obstacle;

use crate::parking;

/// Makes a real syscall, and gives up if it fails. Unsafe, as the call may be.
macro_rules! real {
    ($name:ident $(, $argument:expr)* $(,)?) => {
        $crate::linux::must(syscalls::Sysno::$name, $crate::linux::attempt!($name $(, $argument)*))
    };
}

/// Makes a real syscall, with zeros for the arguments that are left out.
macro_rules! attempt {
    ($name:ident $(, $argument:expr)*) => {
        $crate::linux::call(syscalls::Sysno::$name, &[$($argument as usize),*])
    };
}

/// As [`real`], for when there is no [`crate::process::Process`] yet.
macro_rules! needed {
    ($name:ident $(, $argument:expr)*) => {
        if $crate::linux::direct(syscalls::Sysno::$name, &[$($argument as usize),*]).is_err() {
            $crate::linux::fail_to_start()
        }
    };
}

pub(crate) use {attempt, needed, real};

/// # Safety
/// The call must leave alone all memory that the shim uses, but for what it is given to write.
#[inline(always)]
pub unsafe fn call(number: Sysno, given: &[usize]) -> Result<usize, Errno> {
    // SAFETY: the caller answers for the call.
    unsafe {
        match parking::calls::names_memory(number) {
            true => parking::calls::call(number, given),
            false => direct(number, given),
        }
    }
}

/// # Safety
/// As for [`call`], and the caller answers for any parked pages that the call meets.
#[inline(always)]
pub unsafe fn direct(number: Sysno, given: &[usize]) -> Result<usize, Errno> {
    let [a, b, c, d, e, f] = core::array::from_fn(|index| given.get(index).copied().unwrap_or(0));
    let result;
    // SAFETY: the caller answers for the call.
    unsafe {
        asm!(
            "lea r12, [rip + 2f]", "jmp {}", "2:", sym crate::gate::real_syscall,
            inout("rax") number as usize => result,
            in("rdi") a, in("rsi") b, in("rdx") c, in("r10") d, in("r8") e, in("r9") f,
            out("rcx") _, out("r11") _, out("r12") _,
        );
    }
    Errno::from_ret(result)
}

pub fn must(number: Sysno, result: Result<usize, Errno>) -> usize {
    result.unwrap_or_else(|errno| {
        if crate::pack::is_packed() && matches!(errno, Errno::ENOMEM | Errno::EMFILE) {
            crate::pack::meet(Obstacle::PackIsFull);
        }
        // A process that has the spill file may have merged pages, and has the control block.
        let may_have_merged = crate::process::this().spill_file.get().is_some();
        if errno == Errno::ENOMEM && parking::calls::names_memory(number) && may_have_merged {
            crate::doorbell::note_lack_of_mappings();
        }
        let advice = match (number, errno) {
            (Sysno::clone, Errno::EAGAIN) => "; raise `ulimit -u` or kernel.pid_max",
            (_, Errno::ENOMEM) => "; free memory, or raise `ulimit -v` or vm.max_map_count",
            (_, Errno::ENOSPC | Errno::EDQUOT) => "; make room for the hosts' files",
            _ => "",
        };
        blame_machine(format_args!("this machine refused `{}`: {errno}{advice}", number.name()))
    })
}

/// As [`blame_machine`], for when there is no [`crate::process::Process`] yet.
#[cold]
pub fn fail_to_start() -> ! {
    const MESSAGE: &str = "this machine refused the shim its first memory\0";
    // SAFETY: it reads only the message.
    let _nobody_to_tell = unsafe { attempt!(write, MESSAGES_FD, MESSAGE.as_ptr(), MESSAGE.len()) };
    exit(EXIT_MACHINES_FAULT)
}

/// Text that is not on the heap, which may be broken or not exist yet.
pub struct Line<const BYTES: usize> {
    pub bytes: [u8; BYTES],
    length: usize,
}

impl<const BYTES: usize> Line<BYTES> {
    pub fn new() -> Self {
        Self { bytes: [0; _], length: 0 }
    }
}

impl<const BYTES: usize> Write for Line<BYTES> {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        let room = self.bytes.get_mut(self.length..self.length + text.len()).ok_or(fmt::Error)?;
        room.copy_from_slice(text.as_bytes());
        self.length += text.len();
        Ok(())
    }
}

/// Ends this process with a message for the engine, which then ends the attempt.
#[cold]
pub fn fail(message: fmt::Arguments<'_>) -> ! {
    exit_saying(EXIT_GUESTS_FAULT, message)
}

/// As [`fail`], for what might not happen on another machine.
#[cold]
pub fn blame_machine(message: fmt::Arguments<'_>) -> ! {
    exit_saying(EXIT_MACHINES_FAULT, message)
}

fn exit_saying(status: i32, message: fmt::Arguments<'_>) -> ! {
    // One write, so that messages don't mix.
    let mut line = Line::<4096>::new();
    let _what_fits = write!(line, "{}{message}\0", crate::host::Label);
    // SAFETY: it reads only the line.
    let _nobody_to_tell = unsafe { attempt!(write, MESSAGES_FD, line.bytes.as_ptr(), line.length) };
    exit(status)
}

/// Tells the engine first, which can then reap the process by its id.
pub fn exit(code: i32) -> ! {
    let mut line = Line::<16>::new();
    // SAFETY: the calls read only the line.
    unsafe {
        let _fits = write!(line, "{LEAVING}{}\0", attempt!(getpid).unwrap_or(0));
        let _found_later = attempt!(write, MESSAGES_FD, line.bytes.as_ptr(), line.length);
    }
    loop {
        // SAFETY: it touches no memory.
        let _never = unsafe { attempt!(exit_group, code) };
    }
}

/// # Safety
/// Nothing of the shim's may be in use at `pages`.
pub unsafe fn map(pages: Range<u64>, protection: u32, flags: u32, fd: i32, offset: u64) {
    // SAFETY: the caller gives up the range.
    must(Sysno::mmap, unsafe { try_map(pages, protection, flags, fd, offset) });
}

/// # Safety
/// As for [`map`].
pub unsafe fn try_map(
    pages: Range<u64>,
    protection: u32,
    flags: u32,
    fd: i32,
    offset: u64,
) -> Result<usize, Errno> {
    let flags = flags | MAP_FIXED | MAP_NORESERVE;
    // SAFETY: the caller gives up the range.
    unsafe { attempt!(mmap, pages.start, pages.end - pages.start, protection, flags, fd, offset) }
}

pub fn read_file(fd: i32, offset: u64, into: &mut [u8]) {
    let mut done = 0;
    while let rest @ [_, ..] = &mut into[done..] {
        // SAFETY: it writes only the slice.
        let read =
            unsafe { real!(pread64, fd, rest.as_mut_ptr(), rest.len(), offset + done as u64) };
        assert!(read > 0, "a read past the end of a memory file");
        done += read;
    }
}

/// Opens what the engine has open as `fd`. Returns `None` if this machine doesn't allow that.
pub fn open_engines_file(fd: i32, flags: u32) -> Option<i32> {
    /// Clear of the descriptors that have fixed numbers.
    const LOWEST_FD: i32 = 8;
    let (mut path, engine) = (Line::<48>::new(), crate::doorbell::control_block().setup.engine_pid);
    write!(path, "/proc/{engine}/fd/{fd}\0").expect("two numbers fit");
    // SAFETY: the calls read only the path.
    unsafe {
        let file = attempt!(open, path.bytes.as_ptr(), flags).ok()?;
        let moved = real!(fcntl, file, F_DUPFD, LOWEST_FD);
        real!(close, file);
        Some(moved as i32)
    }
}

/// A sparse memory file, for one host. Returns its descriptor.
pub fn create_memory_file() -> i32 {
    const MEMORY_FILE_BYTES: u64 = 1 << 62;
    // SAFETY: they read only the name.
    unsafe {
        let store = real!(memfd_create, c"tidelock-store".as_ptr(), 0);
        real!(ftruncate, store, MEMORY_FILE_BYTES);
        store as i32
    }
}

/// Returns the child's pid, or `None` in the child. The child's parent is the engine, which thus
/// hears of every death.
pub fn fork() -> Option<u32> {
    if crate::doorbell::control_block().spare_processes.fetch_sub(1, Relaxed) as i32 <= 0 {
        blame_machine(format_args!(
            "out of processes: the run has nearly all that this machine allows; \
             look for a program that forks without end, or raise `ulimit -u` or kernel.pid_max"
        ));
    }
    // SAFETY: the child has a copy of all private memory, and its caller waits for its turn.
    let pid = unsafe { real!(clone, CLONE_PARENT) };
    if pid == 0 {
        die_with_engine();
        crate::filter::dispatch_guests_calls();
        return None;
    }
    Some(pid as u32)
}

/// Copying a large guest's page tables takes milliseconds, and then costs it a fault for every page
/// that it writes. A program that is about to be loaded needs none of that.
pub fn fork_shim_alone() -> Option<u32> {
    const GUEST: [Range<u64>; 2] = [0..SHIM.start, SHIM.end..USER_END];
    let advise_on_guest = |advice: u32| {
        for pages in GUEST {
            // SAFETY: it changes no byte. It complains of the holes, after doing the rest.
            let result = unsafe { attempt!(madvise, pages.start, pages.end - pages.start, advice) };
            if result != Err(Errno::ENOMEM) {
                must(Sysno::madvise, result);
            }
        }
    };
    advise_on_guest(MADV_DONTFORK);
    let child = fork();
    match child {
        Some(_) => advise_on_guest(MADV_DOFORK),
        None => GUEST.into_iter().for_each(parking::calls::forget),
    }
    child
}

pub fn die_with_engine() {
    // SAFETY: neither call touches memory.
    let parent = unsafe {
        real!(prctl, PR_SET_PDEATHSIG, SIGKILL);
        real!(getppid)
    };
    if parent != crate::doorbell::control_block().setup.engine_pid as usize {
        exit(1);
    }
}

pub fn clock_ns(clock: i32) -> i64 {
    let mut time = timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only the time.
    unsafe { real!(clock_gettime, clock, &raw mut time) };
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

/// How often the calling thread has left its core, for any reason.
pub fn context_switches() -> i64 {
    // SAFETY: it is all integers, and the call writes only to it.
    unsafe {
        let mut usage: rusage = core::mem::zeroed();
        real!(getrusage, RUSAGE_THREAD, &raw mut usage);
        usage.ru_nvcsw + usage.ru_nivcsw
    }
}

pub fn own_pid() -> u32 {
    // SAFETY: it touches no memory.
    unsafe { real!(getpid) as u32 }
}

/// A timer that sends `signal`, and is not yet set. Returns its id.
pub fn create_timer(clock: u32, signal: u32) -> i32 {
    // SAFETY: it is all integers.
    let zeros: sigevent = unsafe { core::mem::zeroed() };
    let event = sigevent { sigev_signo: signal as i32, sigev_notify: SIGEV_SIGNAL as i32, ..zeros };
    let mut timer = 0_i32;
    // SAFETY: it reads only the event, and writes only the id.
    unsafe { real!(timer_create, clock, &raw const event, &raw mut timer) };
    timer
}

/// Both times are less than a second. With no period, the timer fires once.
pub fn set_timer(timer: i32, first_ns: i64, period_ns: i64) {
    let [it_value, it_interval] =
        [first_ns, period_ns].map(|tv_nsec| timespec { tv_sec: 0, tv_nsec });
    let setting = itimerspec { it_interval, it_value };
    // SAFETY: it reads only the setting.
    unsafe { real!(timer_settime, timer, 0, &raw const setting) };
}
