//! On a host with a `must_not_print`, keeps a copy of the text that each process has printed but not flushed, and
//! records what is left of that when the process ends or the run does.
//!
//! A process's memory can be read only while the process runs, so the copy is brought up to date at each of its calls.

use syscalls::Sysno;
use tidelock_protocol::record::Event;

use crate::file::{Output, Pipe};
use crate::memory::stdout::{Library, News};
use crate::prelude::*;

const MAX_RECORD_BYTES: usize = 32 << 10;

/// For each process and buffer, the text and when it last grew.
pub type Unflushed = BTreeMap<(Pid, Library), (Vec<u8>, Instant)>;

/// The caller is about to make the call with this `number`. Its first argument may be a descriptor.
#[inline(never)]
pub fn before_call(kernel: &mut Kernel, number: Sysno, arguments: &[u64; 6]) {
    let (process, fd) = (kernel.pid(), arguments[0] as u32);
    if fd == 1 {
        super::holders::before_call_on_stdout(kernel, number, arguments);
    }
    // glibc asks what stdout is when it first prints, and Python makes its stderr right after its stdout.
    let newcomer = match (number, fd) {
        (Sysno::fstat | Sysno::newfstatat | Sysno::statx, 1) => Some(Library::Glibc),
        (Sysno::lseek, 2) => Some(Library::CPython),
        _ => None,
    };
    if let Some(library) = newcomer
        && library.seek(kernel.spaces.memory_here(), &kernel.user)
    {
        // That text was left by the process's previous program.
        record(kernel, |key| key == (process, library));
        // Any program of glibc's has that buffer, whether it uses it or not.
        if library == Library::CPython && library.is_found(kernel.spaces.memory_here()) {
            super::holders::forget_caller(kernel);
        }
    }
    if (number, fd) == (Sysno::write, 1) {
        for library in
            Library::ALL.into_iter().filter(|library| library.forget(kernel.spaces.memory_here()))
        {
            kernel.supervisor.lines.unflushed.remove(&(process, library));
        }
    } else {
        update(kernel);
    }
}

/// Reads the caller's buffers.
pub fn update(kernel: &mut Kernel) {
    for library in Library::ALL {
        let Some(news) = library.read(kernel.spaces.memory_here(), &kernel.user) else { continue };
        if !may_be_heard(kernel) {
            continue;
        }
        super::holders::forget_caller(kernel);
        let key = (kernel.pid(), library);
        let (text, since) = kernel.supervisor.lines.unflushed.entry(key).or_default();
        match news {
            News::Added(more) => text.extend(more),
            News::Replaced(other) => *text = other,
        }
        *since = kernel.now;
    }
}

/// Whether the caller's stdout is an output, a log, or a pipe that may lead to one.
pub fn may_be_heard(kernel: &mut Kernel) -> bool {
    let Ok(stdout) = kernel.process().descriptors.get(Fd(1)) else { return false };
    let open = &kernel.files[stdout.file];
    let is_log =
        open.dentry.as_ref().is_some_and(|file| crate::filesystem::logs::is_log(kernel, file));
    (open.is::<Output>() || open.is::<Pipe>() || is_log) && !crate::supervisor::is_probe(kernel)
}

/// Records the text of the buffers that are `lost`.
pub fn record(kernel: &mut Kernel, is_lost: impl Fn((Pid, Library)) -> bool) {
    let lost =
        Vec::from_iter(kernel.supervisor.lines.unflushed.extract_if(.., |&key, _| is_lost(key)));
    for ((Pid(process), _), (text, since)) in lost {
        for bytes in text.chunks(MAX_RECORD_BYTES) {
            kernel.record_event(Event::Unflushed { process, since, bytes });
        }
    }
}
