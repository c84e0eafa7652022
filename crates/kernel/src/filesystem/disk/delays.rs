//! A slow or hung disk. It holds up the calls that wait for the device: syncs, and synchronous or direct
//! transfers. All else is served by the page cache, and goes on.
//!
//! A call waits first and has its effect afterwards, so a power cut in the wait finds nothing of it done.
//! But a sync of some files covers only what it had [submitted](super::submitted) when it began.

use core::ops::Range;

use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::strike::Files;

use super::faults::is_among;
use super::submitted::Submitted;
use super::{WHOLE_FILE, blocks};
use crate::filesystem::dentry::Dentry;
use crate::prelude::*;

/// What a call remembers while it waits.
struct DeviceWait {
    since: Instant,
    /// When a slow disk has done its work.
    until: Instant,
    submitted: Submitted,
}

/// Blocks for as long as the device takes over `files`. With `None`, the call is for the whole disk.
#[inline]
pub fn wait(kernel: &mut Kernel, files: Option<&[Dentry]>) -> Result<()> {
    submit_and_wait(kernel, files, &[], 0..0).map(drop)
}

/// The same for a sync of `files`. The caller holds the result until it has synced them.
#[inline]
pub fn wait_to_sync(kernel: &mut Kernel, files: &[Dentry]) -> Result<Submitted> {
    wait_to_sync_range(kernel, files, WHOLE_FILE)
}

/// The same for a sync that reaches no further than `bytes` in any of `files`.
#[inline]
pub fn wait_to_sync_range(
    kernel: &mut Kernel,
    files: &[Dentry],
    bytes: Range<u64>,
) -> Result<Submitted> {
    submit_and_wait(kernel, Some(files), files, bytes)
}

#[inline]
fn submit_and_wait(
    kernel: &mut Kernel,
    files: Option<&[Dentry]>,
    synced: &[Dentry],
    bytes: Range<u64>,
) -> Result<Submitted> {
    // A call that has begun to wait outlasts the fault, but then there is a channel.
    if kernel.filesystem.device_channel.is_none() && kernel.disk_faults().next().is_none() {
        return Ok(Submitted::default());
    }
    wait_for_faults(kernel, files, synced, bytes)
}

/// As [`wait`], for one file.
#[inline]
pub fn wait_for(kernel: &mut Kernel, file: &Dentry) -> Result<()> {
    wait(kernel, Some(core::slice::from_ref(file)))
}

#[inline(never)]
fn wait_for_faults(
    kernel: &mut Kernel,
    files: Option<&[Dentry]>,
    synced: &[Dentry],
    bytes: Range<u64>,
) -> Result<Submitted> {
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
        if since < until {
            kernel.timers.arm(until, |kernel, _| wake_waiters(kernel), 0);
        }
        let submitted =
            submit(kernel, if since < until || is_hung { synced } else { &[] }, &bytes)?;
        Ok(DeviceWait { since, until, submitted })
    };
    kernel.with_state(begin, |kernel, &mut DeviceWait { since, until, ref mut submitted }| {
        if kernel.now < until || is_hung {
            let channel =
                *kernel.filesystem.device_channel.get_or_insert_with(|| kernel.waits.channel());
            kernel.wait_on(channel, Events::OUT);
            return Err(Error::Block(Interruption::Killable));
        }
        if since < kernel.now {
            kernel.on_disk_wait(since);
        }
        Ok(core::mem::take(submitted).into_due())
    })
}

fn submit(kernel: &mut Kernel, files: &[Dentry], bytes: &Range<u64>) -> Result<Submitted, Errno> {
    let mut submitted = Submitted::default();
    for file in files {
        blocks::edit(kernel, &file.inode(), |kernel, blocks, cache| {
            blocks
                .submit(kernel, cache, bytes.clone())
                .map(|submission| submitted.0.push(submission))
        })?;
    }
    Ok(submitted)
}

/// Has each waiting call see whether its wait is over.
pub fn wake_waiters(kernel: &mut Kernel) {
    if let Some(channel) = kernel.filesystem.device_channel {
        kernel.notify(channel, Events::OUT);
    }
}
