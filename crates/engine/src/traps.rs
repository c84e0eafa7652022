//! A worker arms the same instruction traps as its guests, only so that Linux needn't change them
//! at each switch between the two: in a virtual machine that costs more than the switch itself.
//!
//! The worker has no use for the traps. When it runs `rdtsc` or `cpuid` after all, as any library
//! may, a handler disarms them and the instruction runs again.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::time::Duration;

const ARCH_SET_CPUID: c_int = 0x1012;

thread_local!(static IS_ARMED: Cell<bool> = const { Cell::new(false) });
/// What handled `SIGSEGV` before. Rust reports stack overflows with it.
static EARLIER: OnceLock<libc::sigaction> = OnceLock::new();

/// For the calling thread, until it next meets one of them. Cheap if they are armed.
pub fn arm(uses_cpuid_faulting: bool) {
    if !IS_ARMED.replace(true) {
        EARLIER.get_or_init(install_handler);
        unblock_faults();
        set(libc::PR_TSC_SIGSEGV, !uses_cpuid_faulting);
    }
}

/// Whether this machine can make `cpuid` fault.
pub fn can_trap_cpuid() -> bool {
    static CAN: OnceLock<bool> = OnceLock::new();
    // SAFETY: it touches no memory, and at worst disarms a trap that only saves time.
    *CAN.get_or_init(|| unsafe { libc::syscall(libc::SYS_arch_prctl, ARCH_SET_CPUID, 1_u64) } == 0)
}

/// The time since some moment in the past. Unlike [`std::time::Instant`] it needs no `rdtsc`.
pub fn wall_clock() -> Duration {
    let mut now = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only `now`.
    unsafe { libc::syscall(libc::SYS_clock_gettime, libc::CLOCK_MONOTONIC, &raw mut now) };
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}

/// Failing costs only speed.
fn set(tsc: c_int, allows_cpuid: bool) {
    // SAFETY: they touch no memory, and the handler is in place.
    unsafe {
        libc::prctl(libc::PR_SET_TSC, tsc as libc::c_ulong);
        libc::syscall(libc::SYS_arch_prctl, ARCH_SET_CPUID, libc::c_ulong::from(allows_cpuid));
    }
}

/// Whoever started us may have blocked the signal, and then Linux would kill us instead.
fn unblock_faults() {
    // SAFETY: all zeros is the empty set, and only this thread's mask changes.
    unsafe {
        let mut faults: libc::sigset_t = std::mem::zeroed();
        libc::sigaddset(&mut faults, libc::SIGSEGV);
        libc::pthread_sigmask(libc::SIG_UNBLOCK, &faults, std::ptr::null_mut());
    }
}

fn install_handler() -> libc::sigaction {
    // SAFETY: all zeros is an action, and the handler has the signature that the flags ask for.
    unsafe {
        let (mut action, mut earlier): (libc::sigaction, _) = std::mem::zeroed();
        action.sa_sigaction = on_fault as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGSEGV, &action, &mut earlier);
        earlier
    }
}

/// The instruction runs again either way, so a real fault comes back, and goes to the earlier handler.
extern "C" fn on_fault(_: c_int, _: *mut libc::siginfo_t, _: *mut c_void) {
    // Linux is asked, because a new thread inherits the traps.
    let mut tsc: c_int = 0;
    // SAFETY: it writes only `tsc`.
    unsafe { libc::prctl(libc::PR_GET_TSC, &raw mut tsc) };
    if IS_ARMED.replace(false) || tsc == libc::PR_TSC_SIGSEGV {
        set(libc::PR_TSC_ENABLE, true);
    } else if let Some(earlier) = EARLIER.get() {
        // SAFETY: it is what Linux gave us.
        unsafe { libc::sigaction(libc::SIGSEGV, earlier, std::ptr::null_mut()) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_armed_thread_can_still_use_both_instructions() {
        let check = || {
            arm(true);
            assert!(wall_clock() > Duration::ZERO && IS_ARMED.get());
            // SAFETY: every x86-64 processor has it.
            std::hint::black_box(unsafe { std::arch::x86_64::_rdtsc() });
            assert!(!std::hint::black_box(&IS_ARMED).get());
            arm(true);
            assert!(std::arch::x86_64::__cpuid(0).eax > 0);
        };
        std::thread::spawn(check).join().unwrap();
    }
}
