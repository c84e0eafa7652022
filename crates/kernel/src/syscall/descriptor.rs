//! Calls on descriptors as such.

use crate::prelude::*;

syscalls![close];

fn close(kernel: &mut Kernel, fd: Fd) -> Outcome {
    kernel.close(fd)?;
    Ok(0)
}
