//! The forms in which calls are given a timeout. Each is read in the call's first attempt only.

use crate::prelude::*;
use crate::time::{Clock, Deadline, Timespec};

/// A negative timeout never ends.
#[inline]
pub fn after_millis(kernel: &mut Kernel, timeout_ms: i32) -> Result<Deadline> {
    let Ok(timeout_ms) = u64::try_from(timeout_ms) else { return Ok(Deadline::NEVER) };
    kernel.call_deadline(|kernel| Ok(Deadline::after(kernel, Span::from_millis(timeout_ms))))
}

/// A relative timeout. A null one never ends.
pub fn after<T: FromBytes + IntoBytes>(
    kernel: &mut Kernel,
    timeout: UserPtr<T>,
    span: fn(T) -> Result<Span, Errno>,
) -> Result<Deadline> {
    if timeout.is_null() {
        return Ok(Deadline::NEVER);
    }
    kernel.call_deadline(|kernel| Ok(Deadline::after(kernel, span(kernel.user.read(timeout)?)?)))
}

/// An absolute timeout. A null one never ends.
pub fn at(kernel: &mut Kernel, clock: Clock, timeout: UserPtr<Timespec>) -> Result<Deadline> {
    if timeout.is_null() {
        return Ok(Deadline::NEVER);
    }
    kernel.call_deadline(|kernel| Ok(Deadline::at(clock, kernel.user.read(timeout)?.span()?)))
}
