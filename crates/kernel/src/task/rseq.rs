//! Restartable sequences. One is aborted when a handler interrupts it, or another thread has run
//! in the middle of it.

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

/// `struct rseq_cs`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct RseqCs {
    version_and_flags: u64,
    start: u64,
    length: u64,
    abort: u64,
}

impl Registration {
    /// Sets `cpu_id_start` and `cpu_id`.
    pub fn write_cpu(&self, user: &UserMemory, words: [u32; 2]) -> Result<(), BadAddress> {
        user.write(UserPtr::new(self.area), &words)
    }
}

/// Tells the current thread which processor it is on.
pub fn publish(kernel: &mut Kernel) {
    let thread = kernel.thread();
    if let (Some(registration), cpu) = (thread.rseq, thread.scheduling.cpu()) {
        let _the_program_has_unmapped_it = registration.write_cpu(&kernel.user, [cpu; 2]);
    }
}

/// The word that points to the current thread's latest sequence, and that sequence.
fn latest(kernel: &mut Kernel) -> Option<(u64, RseqCs)> {
    let slot = kernel.thread().rseq?.area + 8;
    let (mut pointer, mut sequence) = (0_u64, RseqCs::new_zeroed());
    kernel.user.peek_bytes(slot, pointer.as_mut_bytes()).ok().filter(|()| pointer != 0)?;
    kernel.user.peek_bytes(pointer, sequence.as_mut_bytes()).ok()?;
    Some((slot, sequence))
}

impl RseqCs {
    fn holds(&self, address: u64) -> bool {
        address.wrapping_sub(self.start) < self.length
    }
}

/// The current thread has run an emulated instruction. Returns whether it is to keep its turn, being
/// inside a sequence. A spinner's turn ends at each such instruction, so it would never get through.
pub fn extends_turn(kernel: &mut Kernel) -> bool {
    let rip = kernel.context().registers.rip;
    let is_inside = latest(kernel).is_some_and(|(_, sequence)| sequence.holds(rip));
    let extensions = &mut kernel.thread().rseq_extensions;
    *extensions = if is_inside { (*extensions + 1) % MAX_EXTENSIONS } else { 0 };
    *extensions > 0
}

/// Sends the current thread to the abort address of the sequence that it is in, if any.
pub fn abort(kernel: &mut Kernel) {
    let Some((slot, sequence)) = latest(kernel) else { return };
    let mut signature = 0_u32;
    let is_signed =
        kernel.user.peek_bytes(sequence.abort.wrapping_sub(4), signature.as_mut_bytes()).is_ok()
            && kernel.thread().rseq.is_some_and(|it| it.signature == signature);
    let is_cleared = kernel.user.write_bytes(slot, &[0; 8]).is_ok();
    let rip = &mut kernel.context().registers.rip;
    if is_cleared && is_signed && sequence.holds(*rip) {
        *rip = sequence.abort;
    }
}
