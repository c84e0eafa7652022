//! Transfers that wait for a slow or hung disk. A call waits once for its direct files and [`cold`] pages before it moves anything,
//! and once for its synchronous file when the page cache has all of its bytes.

use core::ops::Range;

use linux_raw_sys::general::{O_DIRECT, O_DSYNC, O_SYNC};

use super::{cold, delays};
use crate::filesystem::{Dentry, RegularHandle};
use crate::prelude::*;

enum Stage {
    /// For these files.
    AwaitingDevice(Vec<Dentry>),
    Moving {
        written: Option<Range<u64>>,
    },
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

/// What a call reads.
#[derive(Clone, Copy)]
pub struct Source {
    pub file: FileId,
    /// In place of the file's position.
    pub offset: Option<u64>,
    pub bytes: usize,
}

impl Source {
    /// Returns the file, if some of the bytes must come from the device.
    fn cold_file(self, kernel: &Kernel) -> Option<Dentry> {
        let open = &kernel.files[self.file];
        let start = self.offset.unwrap_or(open.position);
        let bytes = start..start.saturating_add(self.bytes as u64);
        open.dentry.clone().filter(|dentry| cold::touches(dentry, bytes))
    }
}

/// Makes an attempt at a call in which `move_bytes` reads `source`, writes `sink`, or does both.
#[inline]
pub fn with_delays(
    kernel: &mut Kernel,
    (source, sink): (Option<Source>, Option<FileId>),
    mut move_bytes: impl FnMut(&mut Kernel) -> SyscallResult,
) -> SyscallResult {
    let uses_device = |file: FileId| kernel.files[file].flags & (O_DIRECT | O_DSYNC) != 0;
    let reads_file = source.is_some_and(|source| kernel.files[source.file].dentry.is_some());
    if (reads_file || sink.is_some_and(uses_device)) && delays::are_possible(kernel) {
        return in_stages(kernel, (source, sink), &mut move_bytes);
    }
    move_bytes(kernel)
}

#[inline(never)]
fn in_stages(
    kernel: &mut Kernel,
    (source, sink): (Option<Source>, Option<FileId>),
    move_bytes: &mut dyn FnMut(&mut Kernel) -> SyscallResult,
) -> SyscallResult {
    let opened_with = |file: FileId, flag: u32| {
        let open = &kernel.files[file];
        open.dentry.clone().filter(|_| open.flags & flag != 0 && open.is::<RegularHandle>())
    };
    let ends = source.map(|source| source.file).into_iter().chain(sink);
    let direct = Vec::from_iter(ends.filter_map(|file| opened_with(file, O_DIRECT)));
    let synchronous = sink.filter(|&file| opened_with(file, O_DSYNC).is_some());
    let cold = source.and_then(|source| source.cold_file(kernel));
    kernel.with_state(
        |_| Ok(Stage::AwaitingDevice(direct.into_iter().chain(cold).collect())),
        |kernel, stage| {
            if let Stage::AwaitingDevice(files) = stage {
                delays::wait_to_transfer(kernel, files)?;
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
