//! Runs a thread's `seccomp` filters before each of its calls, and does what they say.

mod default_profile;

use linux_raw_sys::ptrace::AUDIT_ARCH_X86_64;
use syscalls::Sysno;

use crate::memory::VmFlags;
use crate::prelude::*;
use crate::process;
use crate::schedule::Call;
use crate::signal::{self, Info, Signal};
use crate::task::Change;
use crate::task::seccomp::program::Data;
use crate::task::seccomp::{ALLOW, FAIL, KILL_THREAD, LOG, NOTIFY, Sandbox, TRACE, TRAP};

/// Comes before every attempt at a call.
#[inline]
pub fn admit(kernel: &mut Kernel, call: &Call) -> Result<()> {
    if kernel.tasks.has_sandboxes() && !call.has_blocked {
        judge(kernel, call)?;
    }
    Ok(default_profile::admit(kernel, call)?)
}

#[cold]
fn judge(kernel: &mut Kernel, call: &Call) -> Result<()> {
    use Sysno::*;
    let rip = kernel.context().registers.rip;
    let syscall = Sysno::new(call.number as usize);
    // Linux's vDSO makes a real call only for the clocks of CPU time.
    let is_for_cpu_time = matches!(syscall, Some(clock_gettime | clock_getres))
        && matches!(call.arguments[0] as i32, ..0 | 2 | 3);
    let mapping = kernel.spaces.memory_here().at(rip);
    if !is_for_cpu_time && mapping.is_some_and(|(_, it)| it.vm_flags.contains(VmFlags::VDSO)) {
        return Ok(());
    }
    match (&kernel.thread().sandbox, syscall) {
        (Sandbox::Open, _) | (Sandbox::Strict, Some(read | write | exit | rt_sigreturn)) => Ok(()),
        (Sandbox::Strict, _) => Err(die(kernel, Signal::SIGKILL, false)),
        (Sandbox::Filtered(filters), _) => {
            let head = [call.number | u64::from(AUDIT_ARCH_X86_64) << 32, rip];
            let mut data = Data::default();
            data[..4].as_mut_bytes().copy_from_slice(head.as_bytes());
            data[4..].as_mut_bytes().copy_from_slice(call.arguments.as_bytes());
            // The most restrictive action wins, and of equal ones that of the newest filter.
            let verdicts = filters.iter().rev().map(|filter| filter.run(&data));
            let verdict = verdicts.min_by_key(|&verdict| verdict as i32 >> 16).unwrap_or_default();
            carry_out(kernel, verdict, head)
        }
    }
}

fn carry_out(kernel: &mut Kernel, verdict: u32, [call, rip]: [u64; 2]) -> Result<()> {
    const SYS_SECCOMP: i32 = linux_raw_sys::general::SYS_SECCOMP as i32;
    let detail = i32::from(verdict as u16);
    Err(match (verdict >> 16) as u16 {
        ALLOW | LOG => return Ok(()),
        FAIL => Errno::new(detail.min(4095)).into(),
        // There is never a tracer or a supervisor to ask.
        TRACE | NOTIFY => Errno::ENOSYS.into(),
        TRAP => {
            let mut info = Info::new(Signal::SIGSYS, SYS_SECCOMP, [rip, call, 0, 0]);
            info.errno = detail;
            signal::force(kernel, info);
            Error::NoReturn
        }
        action => die(kernel, Signal::SIGSYS, action != KILL_THREAD),
    })
}

fn die(kernel: &mut Kernel, signal: Signal, takes_process: bool) -> Error {
    match takes_process {
        true => process::end_process(kernel, Change::Killed(signal)),
        false => process::end_thread(kernel, Change::Killed(signal)),
    }
    Error::NoReturn
}
