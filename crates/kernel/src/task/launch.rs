//! The plan.
use crate::prelude::*;
pub fn boot(_: &mut Kernel) {}
pub fn finish(_: &mut Kernel) {}
