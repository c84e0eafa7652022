//! The standard output and error of a process that the scenario starts. To the program each is a
//! pipe that never fills; what is written goes into the trace.

use core::cell::Cell;

use linux_raw_sys::general::{O_WRONLY, S_IFIFO};
use linux_raw_sys::ioctl::FIONREAD;
use tidelock_protocol::record::{Event, Stream};

use super::{ChangedAttributes, Object, Pipe, Transfer};
use crate::prelude::*;

const PIECE_BYTES: usize = 64 << 10;
/// More than this is taken to be endless.
const MAX_BYTES: usize = 1 << 30;
/// A shorter write counts as this long, or an endless trickle would take hours to be noticed.
const MIN_WRITE_BYTES: usize = 64;

pub struct Output {
    process: Pid,
    stream: Stream,
    /// It is that of an ordered command, and also goes to the host that gave the order.
    is_relayed: bool,
    channel: Channel,
    counted_bytes: Cell<usize>,
    /// What `F_GETPIPE_SZ` reports.
    pub capacity_bytes: Cell<usize>,
    attributes: ChangedAttributes,
}

pub fn open_output(kernel: &mut Kernel, process: Pid, stream: Stream) -> FileId {
    open(kernel, process, stream, false)
}

pub fn open_relayed_output(kernel: &mut Kernel, command: Pid, stream: Stream) -> FileId {
    open(kernel, command, stream, true)
}

fn open(kernel: &mut Kernel, process: Pid, stream: Stream, is_relayed: bool) -> FileId {
    let output = Output {
        process,
        stream,
        is_relayed,
        channel: kernel.waits.channel(),
        counted_bytes: Cell::new(0),
        capacity_bytes: Cell::new(Pipe::USUAL_BYTES),
        attributes: Cell::default(),
    };
    kernel.files.open(Rc::new(output), O_WRONLY)
}

impl Object for Output {
    fn describe(&self, _: &Kernel) -> Vec<u8> {
        format!("pipe:[{}]", self.channel.number()).into_bytes()
    }

    fn write(&self, kernel: &mut Kernel, _: FileId, transfer: &mut Transfer) -> SyscallResult {
        self.counted_bytes.update(|bytes| bytes + transfer.buffer.remaining().max(MIN_WRITE_BYTES));
        if self.counted_bytes.get() > MAX_BYTES {
            let detail = "more than 1 GiB, or 16 million writes, to stdout or stderr: have the program log less";
            kernel.stop("TooMuchOutput", detail);
            return Err(Errno::EFBIG.into());
        }
        while transfer.buffer.remaining() > 0 {
            let mut bytes = vec![0; transfer.buffer.remaining().min(PIECE_BYTES)];
            if let Err(error) = transfer.buffer.take(&kernel.user, &mut bytes) {
                return transfer.end_with(error);
            }
            if self.is_relayed {
                kernel.relay_output(self.process, self.stream, &bytes);
            }
            kernel.record_event(Event::Output {
                process: self.process.0,
                writer: kernel.pid().0,
                stream: self.stream,
                bytes: &bytes,
            });
            kernel.on_output(self.process, self.stream, &bytes);
        }
        Ok(transfer.buffer.done() as u64)
    }

    fn can_signal_owner(&self) -> bool {
        true
    }

    fn channel(&self) -> Option<Channel> {
        Some(self.channel)
    }

    fn readiness(&self, _: &mut Kernel, _: FileId) -> Events {
        Events::WRITABLE
    }

    fn reopen(self: Rc<Self>, kernel: &mut Kernel, flags: u32) -> Result<FileId> {
        Ok(kernel.files.open(self, flags))
    }

    fn ioctl(&self, kernel: &mut Kernel, _: FileId, request: u32, argument: u64) -> SyscallResult {
        match request {
            FIONREAD => Ok(kernel.user.write(UserPtr::new(argument), &0_u32).map(|()| 0)?),
            _ => Err(Errno::ENOTTY.into()),
        }
    }

    fn changed_attributes(&self) -> Option<&ChangedAttributes> {
        Some(&self.attributes)
    }

    fn mode_and_inode(&self) -> (u32, u64) {
        (S_IFIFO | 0o600, self.channel.number())
    }
}
