//! The file system.

use crate::prelude::*;

#[derive(Default)]
pub struct Filesystem {}

/// A process's working directory, root and umask.
#[derive(Clone, Default)]
pub struct Place {}

/// Records what the host wrote in its working directory, at the end of the run.
pub fn export(_kernel: &mut Kernel) {}
