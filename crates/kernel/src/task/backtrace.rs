//! Where a thread is.
use crate::prelude::*;
pub fn capture(_: &mut Kernel) -> String {
    String::new()
}
