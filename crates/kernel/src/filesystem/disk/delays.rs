//! A slow or hung disk. It holds up the calls that wait for the device: syncs, synchronous or direct
//! transfers, and reads of [cold](super::cold) pages. All else is served by the page cache, and goes on.
//!
//! A call waits first and has its effect on the device afterwards, so a power cut in the wait may find nothing
//! of it done. But a sync covers only what it had [submitted](super::submitted) when it began.

use core::ops::Range;

use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::strike::Files;

use super::faults::is_among;
use super::submitted::Submitted;
use super::{WHOLE_FILE, blocks, writeback};
use crate::filesystem::dentry::Dentry;
use crate::filesystem::inode::Inode;
use crate::prelude::*;

/// What a call remembers while it waits.
struct DeviceWait {
    since: Instant,
    /// When a slow disk has done its work.
    until: Instant,
    submitted: Submitted,
}

/// What a call asks of the device.
enum Request<'a> {
    Transfer(&'a [Dentry]),
    /// It reaches no further than these bytes in any of the files.
    Sync(&'a [Dentry], Range<u64>),
    SyncAll,
}

/// Blocks for as long as the device takes to move bytes to or from `files`.
pub fn wait_to_transfer(kernel: &mut Kernel, files: &[Dentry]) -> Result<()> {
    wait(kernel, Request::Transfer(files)).map(drop)
}

/// The same for a sync of `bytes` in `files`. The caller holds the result until it has synced them.
#[inline]
pub fn wait_to_sync(kernel: &mut Kernel, files: &[Dentry], bytes: Range<u64>) -> Result<Submitted> {
    wait(kernel, Request::Sync(files, bytes))
}

/// The same for a sync of the whole disk.
pub fn wait_to_sync_all(kernel: &mut Kernel) -> Result<Submitted> {
    wait(kernel, Request::SyncAll)
}

/// Whether any call may have to wait. A call that has seen that outlasts the fault, so it stays true.
#[inline]
pub fn are_possible(kernel: &mut Kernel) -> bool {
    let is_delay = |fault: HostFault| fault.disk_fault().is_none();
    if kernel.filesystem.device_channel.is_none() && kernel.disk_faults().any(is_delay) {
        kernel.filesystem.device_channel = Some(kernel.waits.channel());
    }
    kernel.filesystem.device_channel.is_some()
}

/// Whether a read of `file` may have to wait now.
pub fn may_hold_up_read(kernel: &Kernel, file: &Dentry) -> bool {
    super::cold::touches(file, WHOLE_FILE)
        && kernel.disk_faults().any(|fault| {
            fault.disk_fault().is_none() && is_among(&kernel.plan, file, fault.files())
        })
}

/// Returns what the calls wait on that the device holds up, if any may.
pub fn channel(kernel: &Kernel) -> Option<Channel> {
    kernel.filesystem.device_channel
}

#[inline]
fn wait(kernel: &mut Kernel, request: Request) -> Result<Submitted> {
    if are_possible(kernel) { wait_for_faults(kernel, request) } else { Ok(Submitted::default()) }
}

#[inline(never)]
fn wait_for_faults(kernel: &mut Kernel, request: Request) -> Result<Submitted> {
    let files = match request {
        Request::Transfer(files) | Request::Sync(files, _) => Some(files),
        Request::SyncAll => None,
    };
    let faults = Vec::from_iter(kernel.disk_faults().filter(|fault| {
        let is_target = |file| is_among(&kernel.plan, file, fault.files());
        fault.disk_fault().is_none() && files.is_none_or(|files| files.iter().any(is_target))
    }));
    // A call for the whole disk doesn't show that a fault's patterns fit any file.
    let found = faults.iter().filter(|fault| files.is_some() || fault.files() == Files::ALL);
    found.for_each(|&fault| kernel.on_target_found(fault));
    let is_hung = faults.iter().any(|fault| matches!(fault, HostFault::HungDisk { .. }));
    let begin = |kernel: &mut Kernel| {
        let latencies = faults.iter().filter_map(|fault| match *fault {
            HostFault::SlowDisk { latency, .. } => Some(latency),
            _ => None,
        });
        let (since, until) = (kernel.now, kernel.now + latencies.max().unwrap_or_default());
        let must_wait = since < until || is_hung;
        let submitted = if must_wait { submit(kernel, request)? } else { Submitted::default() };
        Ok(DeviceWait { since, until, submitted })
    };
    kernel.with_state(begin, |kernel, &mut DeviceWait { since, until, ref mut submitted }| {
        if kernel.now < until || is_hung {
            let channel = kernel.filesystem.device_channel.expect("delays are possible");
            kernel.wait_on(channel, Events::OUT);
            if kernel.now < until {
                kernel.wake_at(until);
            }
            return Err(Error::Block(Interruption::Killable));
        }
        if since < kernel.now {
            kernel.on_disk_wait(since);
        }
        Ok(core::mem::take(submitted).into_due())
    })
}

fn submit(kernel: &mut Kernel, request: Request) -> Result<Submitted, Errno> {
    let (inodes, bytes): (Vec<Rc<Inode>>, _) = match request {
        Request::Transfer(_) => return Ok(Submitted::default()),
        Request::Sync(files, bytes) => (files.iter().map(Dentry::inode).collect(), bytes),
        Request::SyncAll => (writeback::dirty_files(&kernel.filesystem), WHOLE_FILE),
    };
    let mut submissions = Vec::new();
    for inode in &inodes {
        blocks::edit(kernel, inode, |kernel, blocks, cache| {
            submissions.push(blocks.submit(kernel, cache, bytes.clone())?);
            Ok(())
        })?;
    }
    let files = inodes.iter().map(|inode| (inode.number, Rc::downgrade(inode))).collect();
    Ok(Submitted { submissions, files, since: Some(kernel.now) })
}

/// A fault has ended, so each waiting call sees whether its wait is over.
pub fn wake_waiters(kernel: &mut Kernel) {
    if let Some(channel) = kernel.filesystem.device_channel {
        kernel.notify(channel, Events::OUT);
    }
}
