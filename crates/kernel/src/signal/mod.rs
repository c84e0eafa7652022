//! Signals.

use crate::platform::Exception;
use crate::prelude::*;

/// What becomes of a call that would block.
pub enum Verdict {
    Wait,
    /// It returns `EINTR`.
    Fail,
    /// The thread goes back to before its `syscall` instruction.
    Restart,
}

/// Asked whenever the current thread's call would block. Whoever makes a signal pending for a
/// blocked thread calls `wake`, so that it is asked again.
pub fn interrupt(_kernel: &mut Kernel, _interruption: Interruption) -> Verdict {
    Verdict::Wait
}

/// Called before every return to the guest, so it must be quick when there is nothing to do.
/// If it acts (pushes a frame, suspends or ends the thread) it returns true, and is asked again.
pub fn deliver(_kernel: &mut Kernel) -> bool {
    false
}

/// An instruction of the current thread has faulted.
pub fn raise_exception(_kernel: &mut Kernel, _exception: &Exception) {}
