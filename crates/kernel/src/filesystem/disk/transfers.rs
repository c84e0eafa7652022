//! Transfers that wait for a slow or hung disk. A call waits once for its direct files before it moves anything,
//! and once for its synchronous file when the page cache has all of its bytes.

use core::ops::Range;

use linux_raw_sys::general::{O_DIRECT, O_DSYNC, O_SYNC};

use super::delays;
use crate::filesystem::{Dentry, RegularHandle};
use crate::prelude::*;

enum Stage {
    AwaitingDevice,
    Moving { written: Option<Range<u64>> },
    Syncing(Moved),
}

/// A synchronous write that the page cache has, and the device hasn't.
struct Moved {
    result: u64,
    written: Range<u64>,
    flags: u32,
    /// How the call has moved the file's position.
    positions: Range<u64>,
}

/// Makes an attempt at a call in which `move_bytes` reads `source`, writes `sink`, or does both.
#[inline]
pub fn with_delays(
    kernel: &mut Kernel,
    (source, sink): (Option<FileId>, Option<FileId>),
    mut move_bytes: impl FnMut(&mut Kernel) -> SyscallResult,
) -> SyscallResult {
    let uses_device = |file: FileId| kernel.files[file].flags & (O_DIRECT | O_DSYNC) != 0;
    if source.into_iter().chain(sink).any(uses_device) && delays::are_possible(kernel) {
        return in_stages(kernel, (source, sink), &mut move_bytes);
    }
    move_bytes(kernel)
}

#[inline(never)]
fn in_stages(
    kernel: &mut Kernel,
    (source, sink): (Option<FileId>, Option<FileId>),
    move_bytes: &mut dyn FnMut(&mut Kernel) -> SyscallResult,
) -> SyscallResult {
    let opened_with = |file: FileId, flag: u32| {
        let open = &kernel.files[file];
        open.dentry.clone().filter(|_| open.flags & flag != 0 && open.is::<RegularHandle>())
    };
    let direct: Vec<Dentry> =
        source.into_iter().chain(sink).filter_map(|file| opened_with(file, O_DIRECT)).collect();
    let synchronous = sink.filter(|&file| opened_with(file, O_DSYNC).is_some());
    kernel.with_state(
        |_| Ok(Stage::AwaitingDevice),
        |kernel, stage| {
            if let Stage::AwaitingDevice = stage {
                delays::wait_to_transfer(kernel, &direct)?;
                *stage = Stage::Moving { written: None };
            }
            match synchronous {
                Some(sink) => write_and_sync(kernel, sink, stage, move_bytes),
                None => move_bytes(kernel),
            }
        },
    )
}

fn write_and_sync(
    kernel: &mut Kernel,
    sink: FileId,
    stage: &mut Stage,
    move_bytes: &mut dyn FnMut(&mut Kernel) -> SyscallResult,
) -> SyscallResult {
    let handle = kernel.files[sink].object_as::<RegularHandle>().expect("it is a regular file");
    if let Stage::Moving { written } = stage {
        let (flags, position) = (kernel.files[sink].flags, kernel.files[sink].position);
        if flags & O_DIRECT != 0 && written.is_none() {
            return move_bytes(kernel);
        }
        kernel.files[sink].flags &= !O_SYNC;
        handle.written.set(written.take());
        let outcome = move_bytes(kernel);
        (*written, kernel.files[sink].flags) = (handle.written.take(), flags);
        let result = outcome?;
        let Some(written) = written.take() else { return Ok(result) };
        let positions = position..kernel.files[sink].position;
        *stage = Stage::Syncing(Moved { result, written, flags, positions });
    }
    let Stage::Syncing(moved) = stage else { unreachable!("the bytes have been moved") };
    let dentry = kernel.files[sink].dentry.clone();
    let submitted = delays::wait_to_sync(kernel, dentry.as_slice(), moved.written.clone())?;
    let synced = handle.write_through(kernel, moved.flags, moved.written.clone(), &submitted);
    // A write whose sync has failed leaves the position, so a retry goes to the same place.
    if synced.is_err() && kernel.files[sink].position == moved.positions.end {
        kernel.files[sink].position = moved.positions.start;
    }
    Ok(synced.map(|()| moved.result)?)
}
