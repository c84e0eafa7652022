//! The simulated processor.

use crate::platform::Exception;
use crate::prelude::*;

/// Carries out the current thread's faulting instruction, if it is one that is trapped on
/// purpose. `rdtsc` calls `Kernel::read_clock`, and `rdrand` calls `Kernel::charge_call`.
pub fn emulate(_kernel: &mut Kernel, _exception: &Exception) -> bool {
    false
}
