//! On a host with a `must_not_print`, finds the processes that may hold text in a buffer that [`super::unflushed`] can't read.
//!
//! A runtime such as Perl's, Ruby's or musl's asks whether its stdout is a terminal, and if not it keeps lines back until it exits.

use linux_raw_sys::ioctl::{TCGETS, TIOCGWINSZ};
use syscalls::Sysno;
use tidelock_protocol::record::{Event, Status};

use crate::prelude::*;

/// No buffer is smaller.
const MIN_BUFFER_BYTES: u64 = 1024;
/// A process that has written less than a buffer so often flushes its lines. Once or twice may be by hand, or for a `fork`.
const SHORT_WRITES: u8 = 3;

/// For each process that has asked, its program and the count of its short writes.
pub type Holders = BTreeMap<Pid, (Rc<str>, u8)>;

pub fn before_call_on_stdout(kernel: &mut Kernel, number: Sysno, arguments: &[u64; 6]) {
    let process = kernel.pid();
    if number == Sysno::ioctl
        && matches!(arguments[1] as u32, TCGETS | TIOCGWINSZ)
        && super::unflushed::may_be_heard(kernel)
    {
        let program = kernel.process().program.clone();
        kernel.supervisor.lines.holders.entry(process).or_insert((program, 0));
    } else if number == Sysno::write
        && arguments[2] < MIN_BUFFER_BYTES
        && let Some((_, count)) = kernel.supervisor.lines.holders.get_mut(&process)
    {
        *count = count.saturating_add(1);
    }
}

/// The caller holds nothing unseen: its buffer can be read, or it has flushed it.
pub fn forget_caller(kernel: &mut Kernel) {
    let process = kernel.pid();
    kernel.supervisor.lines.holders.remove(&process);
}

/// An exit flushes, and a signal doesn't.
pub fn on_end(kernel: &mut Kernel, status: Status) {
    let process = kernel.pid();
    if matches!(status, Status::Exited(_)) {
        forget_caller(kernel);
    }
    record(kernel, |other| other == process);
}

/// Records the holders among the processes that are `over`.
pub fn record(kernel: &mut Kernel, is_over: impl Fn(Pid) -> bool) {
    let over = kernel.supervisor.lines.holders.extract_if(.., |&process, _| is_over(process));
    for (Pid(process), (program, short_writes)) in Vec::from_iter(over) {
        if short_writes < SHORT_WRITES {
            kernel.record_event(Event::MayHoldOutput { process, program: &program });
        }
    }
}
