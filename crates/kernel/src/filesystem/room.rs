//! How much a host's files may take. The file systems in memory share a room of their own, so that a
//! small disk doesn't starve `/dev/shm`.

use core::cell::Cell;

use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::record::Event;
use tidelock_protocol::world::HostPlan;

use super::inode::Volume;
use crate::prelude::*;

/// What is taken. It outlasts a power cut.
#[derive(Default)]
pub struct Room {
    pub disk_bytes: Rc<Cell<u64>>,
    pub memory_bytes: Rc<Cell<u64>>,
    was_full: bool,
}

pub fn total_bytes(kernel: &Kernel, volume: Volume) -> u64 {
    let bytes = kernel.plan.disk_bytes.unwrap_or(HostPlan::DEFAULT_DISK_BYTES);
    if volume == Volume::Disk { bytes } else { bytes.max(HostPlan::DEFAULT_DISK_BYTES) }
}

pub fn used_bytes(kernel: &Kernel, volume: Volume) -> u64 {
    let room = &kernel.filesystem.room;
    if volume == Volume::Disk { room.disk_bytes.get() } else { room.memory_bytes.get() }
}

/// Names live on the kernel's heap, so a program that makes them for ever must get `ENOSPC`.
pub fn total_names(kernel: &Kernel) -> u64 {
    total_bytes(kernel, Volume::Memory) / PAGE_BYTES
}

pub fn require_bytes(kernel: &mut Kernel, volume: Volume, bytes: u64) -> Result<(), Errno> {
    let fits = bytes == 0 || used_bytes(kernel, volume) + bytes <= total_bytes(kernel, volume);
    if fits { Ok(()) } else { Err(refuse(kernel)) }
}

pub fn require_name(kernel: &mut Kernel) -> Result<(), Errno> {
    if kernel.filesystem.names_added < total_names(kernel) { Ok(()) } else { Err(refuse(kernel)) }
}

fn refuse(kernel: &mut Kernel) -> Errno {
    if !core::mem::replace(&mut kernel.filesystem.room.was_full, true) {
        kernel.record_event(Event::DiskFilled);
    }
    Errno::ENOSPC
}
