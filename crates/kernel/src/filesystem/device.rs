//! Character devices. A number is the major one times 256, plus the minor one.

use super::dentry::Dentry;
use super::handle::in_pieces;
use crate::file::{Facility, Object, Transfer, terminal};
use crate::prelude::*;

pub const NULL: u32 = 0x103;
pub const ZERO: u32 = 0x105;
pub const FULL: u32 = 0x107;
pub const RANDOM: u32 = 0x108;
pub const URANDOM: u32 = 0x109;
pub const OWN_TERMINAL: u32 = 0x500;
pub const TERMINAL_MULTIPLEXER: u32 = 0x502;
/// One of the miscellaneous devices that Linux leaves for local use.
pub const ORDERS: u32 = 0xaf0;
pub const TUN: u32 = 0xac8;
/// That of `/dev/pts/0`. The others follow.
pub const FIRST_TERMINAL: u32 = 0x8800;

/// One of those that Linux calls memory devices.
struct Device {
    dentry: Dentry,
    number: u32,
}

pub fn open(
    kernel: &mut Kernel,
    dentry: &Dentry,
    number: u32,
    flags: u32,
    may_take_control: bool,
) -> Result<FileId> {
    match number {
        NULL | ZERO | FULL | RANDOM | URANDOM => {
            Ok(kernel.files.open(Rc::new(Device { dentry: dentry.clone(), number }), flags))
        }
        TERMINAL_MULTIPLEXER => terminal::open_master(kernel, flags),
        OWN_TERMINAL => terminal::open_own(kernel, flags),
        ORDERS => Ok(kernel.open_order_channel(flags)),
        TUN if kernel.is_absent("openat:/dev/net/tun") => Err(Errno::ENODEV.into()),
        TUN => Ok(kernel.open_tunnel(flags)),
        FIRST_TERMINAL.. => {
            terminal::open_slave(kernel, number - FIRST_TERMINAL, flags, may_take_control)
        }
        _ => Err(Errno::ENXIO.into()),
    }
}

pub fn is_null(kernel: &Kernel, file: FileId) -> bool {
    kernel.files[file].object_as::<Device>().is_some_and(|device| device.number == NULL)
}

impl Device {
    fn is_random(&self) -> bool {
        matches!(self.number, RANDOM | URANDOM)
    }
}

impl Object for Device {
    fn describe(&self, _: &Kernel) -> Vec<u8> {
        self.dentry.path()
    }

    fn read(&self, kernel: &mut Kernel, _: FileId, transfer: &mut Transfer) -> SyscallResult {
        let length = if self.number == NULL { 0 } else { transfer.buffer.remaining() };
        in_pieces(length as u64, |_, piece| {
            if self.is_random() {
                kernel.entropy().fill(piece);
            }
            Ok(transfer.buffer.put_until_fault(&kernel.user, piece)?)
        })
    }

    fn write(&self, kernel: &mut Kernel, _: FileId, transfer: &mut Transfer) -> SyscallResult {
        if self.number == FULL {
            return Err(Errno::ENOSPC.into());
        }
        let length = transfer.buffer.remaining();
        // The data is read only for the trace's hash. Linux reads it only for its pool of entropy.
        let taken = in_pieces(length as u64, |_, piece| {
            let bytes = piece.len();
            let take = |from: &mut Buffer, part: core::ops::Range<usize>| match self.is_random() {
                true => from.take(&kernel.user, &mut piece[part]),
                false => kernel.user.without_growth(|user| from.take(user, &mut piece[part])),
            };
            Ok(transfer.buffer.until_fault(bytes, take)?)
        });
        if self.is_random() {
            return taken;
        }
        transfer.buffer.skip(transfer.buffer.remaining());
        Ok(length as u64)
    }

    fn has(&self, facility: Facility) -> bool {
        !matches!(
            (self.number, facility),
            (NULL, Facility::SpliceFrom) | (FULL, Facility::SpliceTo | Facility::NoWait)
        )
    }

    fn channel(&self) -> Option<Channel> {
        (self.number == RANDOM).then_some(Channel::SILENT)
    }

    fn readiness(&self, _: &mut Kernel, _: FileId) -> Events {
        // `/dev/random` is writable only while it lacks entropy.
        if self.number == RANDOM { Events::READABLE } else { Events::READABLE | Events::WRITABLE }
    }

    fn is_seekable(&self) -> bool {
        true
    }

    fn seek(&self, _: &mut Kernel, _: FileId, _offset: i64, _whence: u32) -> SyscallResult {
        Ok(0)
    }

    fn ioctl(&self, kernel: &mut Kernel, _: FileId, request: u32, argument: u64) -> SyscallResult {
        if !self.is_random() {
            return Err(Errno::ENOTTY.into());
        }
        if request != linux_raw_sys::ioctl::RNDGETENTCNT {
            return Err(Errno::EINVAL.into());
        }
        kernel.user.write(UserPtr::new(argument), &256_u32)?;
        Ok(0)
    }
}
