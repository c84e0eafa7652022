//! The real processes. All are children of the engine, in one process group, and die with it.
//! One that ends in any way but the shim's own has cost its host's state, and so the attempt.

#![allow(unsafe_code)]

mod reaper;

use std::fs::File;
use std::io::{self, PipeReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitStatus};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Pid, Signal, kill_process_group};
use tidelock_inputs::Inputs;
use tidelock_protocol::layout::{EXIT_MACHINES_FAULT, INPUTS_FD, MAX_MIRRORS, RUN_FD};
use tidelock_protocol::mailbox::Setup;

use self::reaper::Reaper;
use crate::cores::{self, Cores};
use crate::shared_memory::SharedMemory;
use crate::{Build, Error, cannot};

// Off because the built-in shim is sure to match the engine. Set it for `perf`; `cargo xtask pgo`
// sets it itself. See journal/guided-shim.md.
/// Names another build of the same sources to run in its place, such as one with counters or symbols.
const OTHER_SHIM: &str = "TIDELOCK_SHIM";

/// The process groups of all [`Guests`] that this engine has now.
static GROUPS: RwLock<Vec<Pid>> = RwLock::new(Vec::new());

pub struct Guests {
    pub group: Pid,
    /// Where the shim says why it fails, and which process is about to exit.
    messages: PipeReader,
    /// Set once deaths are expected, or the group is empty and its number may be reused.
    is_ending: Mutex<bool>,
    /// All the processor time of those that were killed.
    killed_cpu: Mutex<Duration>,
}

pub struct KillOnDrop<'a>(&'a Guests);

impl Guests {
    /// The calling thread must outlive the guests: they die with it.
    pub fn launch(shared: &SharedMemory, inputs: &Inputs, cores: &Cores) -> Result<Self, Error> {
        let control = shared.control_block();
        let mirrors =
            inputs.mirrors(mirrors_for(&control.setup)).map_err(cannot("copy the inputs"))?;
        for (place, fd) in control.mirrors.iter().zip(mirrors) {
            place.store(fd as u32, Relaxed);
        }
        let (group, messages) = spawn(shared, inputs, &cores.all())
            .map_err(cannot("start the shim (see `ulimit -u` and `vm.memfd_noexec`)"))?;
        GROUPS.write().push(group);
        Ok(Self { group, messages, is_ending: Mutex::new(false), killed_cpu: Mutex::default() })
    }

    pub fn kill_on_drop(&self) -> KillOnDrop<'_> {
        KillOnDrop(self)
    }

    /// Waits until no guest is left, and returns the processor time that they used. `ended` is
    /// told of each that a host had no more use for.
    pub fn reap(&self, shared: &SharedMemory, ended: &dyn Fn(), abort: &dyn Fn(Error)) -> Duration {
        let (mut cpu, mut reaper) = (Duration::ZERO, Reaper::new(self.group, &self.messages));
        while let Some((status, used)) = reaper.next_death() {
            cpu += used;
            shared.control_block().spare_processes.fetch_add(1, Relaxed);
            if status.success() {
                ended();
            } else if *self.is_ending.lock() {
                *self.killed_cpu.lock() += used;
            } else {
                abort(cause_of(status, reaper.take_complaint()));
            }
        }
        if !std::mem::replace(&mut self.is_ending.lock(), true) {
            abort(Error::Guest("every guest process has gone".into()));
        }
        cpu
    }

    pub fn killed_cpu(&self) -> Duration {
        *self.killed_cpu.lock()
    }
}

impl Drop for Guests {
    fn drop(&mut self) {
        GROUPS.write().retain(|&group| group != self.group);
    }
}

/// A mirror takes as much memory as the inputs, so each file serves hundreds of hosts, and there are no more than can be busy
/// at once. A pack's descriptors must have the same numbers in any run that restores it, so a run with packs has none.
fn mirrors_for(setup: &Setup) -> usize {
    const HOSTS_PER_FILE: usize = 480;
    let hosts = setup.processes.unpacked as usize;
    let files = if setup.is_disturbed { hosts / 4 } else { hosts / HOSTS_PER_FILE };
    let files = if setup.processes.packs > 0 { 1 } else { files.min(setup.workers as usize) };
    files.saturating_sub(1).min(MAX_MIRRORS)
}

/// `complaint` is what the shim has said of its failure.
fn cause_of(status: ExitStatus, complaint: Option<String>) -> Error {
    match (status.signal(), complaint) {
        (None, Some(text)) if status.code() == Some(EXIT_MACHINES_FAULT) => Error::GuestLost(text),
        (None, Some(text)) => Error::Guest(text),
        (Some(libc::SIGSYS), _) => Error::Guest(
            "a guest jumped into the shim, and tried a real call that the filter forbids".into(),
        ),
        (Some(libc::SIGXFSZ), _) => Error::GuestLost(
            "guests' memory lies in vast, sparse files, so they need `ulimit -f unlimited`".into(),
        ),
        _ => Error::GuestLost(format!(
            "a guest process was killed from outside, or for lack of memory ({status})"
        )),
    }
}

impl Drop for KillOnDrop<'_> {
    fn drop(&mut self) {
        let mut is_ending = self.0.is_ending.lock();
        if !std::mem::replace(&mut *is_ending, true) {
            let _already_gone = kill_process_group(self.0.group, Signal::KILL);
        }
    }
}

/// The shim as a file that can be executed. It is made once, for all the runs of this process.
fn shim_file() -> io::Result<&'static File> {
    static FILE: OnceLock<File> = OnceLock::new();
    if let Some(file) = FILE.get() {
        return Ok(file);
    }
    let embedded = || {
        let create = |flags| memfd_create("tidelock-shim", MemfdFlags::CLOEXEC | flags);
        // `vm.memfd_noexec` demands this flag, which Linux refuses before 6.3.
        let mut file =
            File::from(create(MemfdFlags::EXEC).or_else(|_| create(MemfdFlags::empty()))?);
        file.write_all(Build::get().shim).map(|()| file)
    };
    let file = std::env::var_os(OTHER_SHIM).map_or_else(embedded, File::open)?;
    Ok(FILE.get_or_init(|| file))
}

/// Tells apart the builds of the shim.
pub fn shim_hash() -> io::Result<u128> {
    let other = std::env::var_os(OTHER_SHIM).map(std::fs::read).transpose()?;
    Ok(xxhash_rust::xxh3::xxh3_128(other.as_deref().unwrap_or(Build::get().shim)))
}

fn spawn(shared: &SharedMemory, inputs: &Inputs, cpus: &[usize]) -> io::Result<(Pid, PipeReader)> {
    let (messages, messenger) = io::pipe()?;
    rustix::io::ioctl_fionbio(&messages, true)?;
    rustix::io::ioctl_fionbio(&messenger, true)?;

    const { assert!(RUN_FD == 0 && INPUTS_FD == 1) };
    let mut command = Command::new(format!("/proc/self/fd/{}", shim_file()?.as_raw_fd()));
    command.arg0("tidelock-guest").env_clear().process_group(0).stderr(messenger);
    command.stdin(shared.file().try_clone_to_owned()?).stdout(inputs.descriptor()?);
    // With no `pre_exec` this is a `vfork`, which doesn't copy the engine's page tables.
    // SAFETY: they touch no memory. Were SIGCHLD ignored, as it can be by inheritance, no death would
    // be reported. An inherited personality would change what is executable.
    let first = unsafe {
        libc::signal(libc::SIGCHLD, libc::SIG_DFL);
        let own_personality = libc::personality(0);
        let first = command.spawn();
        libc::personality(own_personality as libc::c_ulong);
        Pid::from_child(&first?)
    };
    cores::pin(Some(first), cpus);
    Ok((first, messages))
}

/// Returns the process that a mailbox names, if it is a guest of this engine. A wild write can put any id there.
/// To ask `waitid` would take the lock of Linux's that every fork and exit on the machine needs.
pub fn child(pid: u32) -> Option<Pid> {
    let pid = Pid::from_raw(pid.try_into().ok()?)?;
    // SAFETY: it touches no memory. Rustix's can't return the 0 that Linux's own threads have.
    let group = unsafe { libc::getpgid(pid.as_raw_pid()) };
    GROUPS.read().iter().any(|own| own.as_raw_pid() == group).then_some(pid)
}

/// The processor time that the guests which are alive now have used.
pub fn live_cpu() -> Duration {
    crate::census::children_of(std::process::id()).into_iter().map(cpu_of_process).sum()
}

pub fn cpu_of_process(pid: u32) -> Duration {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: they write only to these two. For a process that has just gone, the time stays zero.
    unsafe {
        if libc::clock_getcpuclockid(pid as i32, &mut clock) == 0 {
            libc::syscall(libc::SYS_clock_gettime, clock, &raw mut time);
        }
    }
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// The processor time of all the children that this process has reaped, whatever came of their runs.
pub fn reaped_cpu() -> Duration {
    // SAFETY: `rusage` is all integers, and the call writes only to it.
    cpu_of(&unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_CHILDREN, &mut usage);
        usage
    })
}

fn cpu_of(usage: &libc::rusage) -> Duration {
    let time = |time: libc::timeval| Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000);
    time(usage.ru_utime) + time(usage.ru_stime)
}
