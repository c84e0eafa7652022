//! Restartable sequences, as in Linux 6.1's `kernel/rseq.c`.
//!
//! Before a thread that was switched out goes on, and before each signal handler, the kernel aborts the thread's
//! sequence and writes its processor's number again. TCMalloc keeps a flag in that word, and relies on losing it.
//! One thread runs at a time, so another thread's `membarrier` has switched this one out too.

use core::mem::offset_of;

use tidelock_protocol::layout::USER_END;

use crate::platform::BadAddress;
use crate::prelude::*;
use crate::user::UserMemory;

/// Of the emulated instructions that a thread runs inside sequences, one in so many may end its turn.
const MAX_EXTENSIONS: u8 = 61;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Registration {
    pub area: u64,
    pub bytes: u32,
    pub signature: u32,
}

/// The part of `struct rseq` that Linux 6.1 uses.
#[derive(FromBytes, IntoBytes)]
#[repr(C, packed(4))]
struct Area {
    /// `cpu_id_start` and `cpu_id`.
    cpu: [u32; 2],
    sequence: u64,
    flags: u32,
}

/// `struct rseq_cs`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct Sequence {
    version: u32,
    flags: u32,
    start: u64,
    length: u64,
    abort: u64,
}

impl Registration {
    /// Sets `cpu_id_start` and `cpu_id`.
    pub fn write_cpu(&self, user: &UserMemory, words: [u32; 2]) -> Result<(), BadAddress> {
        user.write(UserPtr::new(self.area), &words)
    }

    pub fn clear_sequence(&self, user: &UserMemory) -> Result<(), BadAddress> {
        user.write(UserPtr::new(self.area + offset_of!(Area, sequence) as u64), &0_u64)
    }

    /// Linux's `rseq_get_rseq_cs`.
    fn read_sequence(&self, user: &UserMemory, address: u64) -> Result<Sequence, BadAddress> {
        let sequence: Sequence = user.peek(UserPtr::new(address))?;
        let signature: u32 = user.peek(UserPtr::new(sequence.abort.wrapping_sub(4)))?;
        let is_valid = sequence.version == 0
            && sequence.start.saturating_add(sequence.length) < USER_END
            && !sequence.holds(sequence.abort)
            && signature == self.signature;
        is_valid.then_some(sequence).ok_or(BadAddress)
    }
}

impl Sequence {
    fn holds(&self, address: u64) -> bool {
        address.wrapping_sub(self.start) < self.length
    }
}

/// Linux's `__rseq_handle_notify_resume`, for the current thread. After an error the thread must get `SIGSEGV`.
/// Nothing is written that is already so, which keeps a page shared after a fork.
pub fn notify_resume(kernel: &mut Kernel) -> Result<(), BadAddress> {
    let thread = kernel.thread();
    let (Some(registration), cpu) = (thread.rseq, thread.scheduling.cpu()) else { return Ok(()) };
    let area: Area = kernel.user.peek(UserPtr::new(registration.area))?;
    if area.sequence != 0 {
        let sequence = registration.read_sequence(&kernel.user, area.sequence)?;
        let is_inside = sequence.holds(kernel.context().registers.rip);
        if is_inside && sequence.flags | area.flags != 0 {
            return Err(BadAddress);
        }
        registration.clear_sequence(&kernel.user)?;
        if is_inside {
            kernel.context().registers.rip = sequence.abort;
        }
    }
    if area.cpu != [cpu; 2] {
        registration.write_cpu(&kernel.user, [cpu; 2])?;
    }
    Ok(())
}

/// The current thread has run an emulated instruction. Returns whether it is to keep its turn, being
/// inside a sequence. A spinner's turn ends at each such instruction, so it would never get through.
pub fn extends_turn(kernel: &mut Kernel) -> bool {
    let rip = kernel.context().registers.rip;
    let is_inside = latest_sequence(kernel).is_some_and(|sequence| sequence.holds(rip));
    let extensions = &mut kernel.thread().rseq_extensions;
    *extensions = if is_inside { (*extensions + 1) % MAX_EXTENSIONS } else { 0 };
    *extensions > 0
}

fn latest_sequence(kernel: &mut Kernel) -> Option<Sequence> {
    let registration = kernel.thread().rseq?;
    let area: Area = kernel.user.peek(UserPtr::new(registration.area)).ok()?;
    let address = Some(area.sequence).filter(|&address| address != 0)?;
    registration.read_sequence(&kernel.user, address).ok()
}
