//! `io_uring_register`.

use tidelock_protocol::io_uring::Opcode;

use super::abi::require;
use super::cancel::Criteria;
use super::files::until_error;
use super::operations;
use super::ring::{Notifier, Ring};
use crate::file::EventFd;
use crate::prelude::*;
use crate::time::{Deadline, Timespec};

const REGISTER_BUFFERS: u32 = 0;
const UNREGISTER_BUFFERS: u32 = 1;
const REGISTER_FILES: u32 = 2;
const UNREGISTER_FILES: u32 = 3;
const REGISTER_EVENTFD: u32 = 4;
const UNREGISTER_EVENTFD: u32 = 5;
const REGISTER_FILES_UPDATE: u32 = 6;
const REGISTER_EVENTFD_ASYNC: u32 = 7;
const REGISTER_PROBE: u32 = 8;
const REGISTER_PERSONALITY: u32 = 9;
const UNREGISTER_PERSONALITY: u32 = 10;
const REGISTER_ENABLE_RINGS: u32 = 12;
const REGISTER_FILES2: u32 = 13;
const REGISTER_FILES_UPDATE2: u32 = 14;
const REGISTER_BUFFERS2: u32 = 15;
const REGISTER_BUFFERS_UPDATE: u32 = 16;
const REGISTER_IOWQ_AFF: u32 = 17;
const UNREGISTER_IOWQ_AFF: u32 = 18;
const REGISTER_IOWQ_MAX_WORKERS: u32 = 19;
const REGISTER_RING_FDS: u32 = 20;
const UNREGISTER_RING_FDS: u32 = 21;
const REGISTER_PBUF_RING: u32 = 22;
const UNREGISTER_PBUF_RING: u32 = 23;
const REGISTER_SYNC_CANCEL: u32 = 24;
const REGISTER_FILE_ALLOC_RANGE: u32 = 25;
const REGISTER_PBUF_STATUS: u32 = 26;

/// The others that Linux has, without their prefix `IORING_`.
const LACKING: &[(u32, &str)] = &[
    (11, "REGISTER_RESTRICTIONS"),
    (27, "REGISTER_NAPI"),
    (28, "UNREGISTER_NAPI"),
    (29, "REGISTER_CLOCK"),
    (30, "REGISTER_CLONE_BUFFERS"),
    (31, "REGISTER_SEND_MSG_RING"),
    (32, "REGISTER_ZCRX_IFQ"),
    (33, "REGISTER_RESIZE_RINGS"),
    (34, "REGISTER_MEM_REGION"),
    (35, "REGISTER_QUERY"),
];

pub const LAST_OPCODE: u32 = LACKING[LACKING.len() - 1].0;

const RSRC_REGISTER_SPARSE: u32 = 1;
const OP_SUPPORTED: u8 = 1;
pub const MAX_REGISTERED_RINGS: u32 = 16;

/// `struct io_uring_rsrc_register`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct Resources {
    count: u32,
    flags: u32,
    reserved: u64,
    data: u64,
    tags: UserPtr<u64>,
}

/// `struct io_uring_rsrc_update`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Update {
    offset: u32,
    reserved: u32,
    data: u64,
}

/// `struct io_uring_rsrc_update2`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct TaggedUpdate {
    update: Update,
    tags: UserPtr<u64>,
    count: u32,
    reserved: u32,
}

/// `struct io_uring_sync_cancel_reg`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct SyncCancel {
    user_data: u64,
    fd: i32,
    flags: u32,
    timeout: [i64; 2],
    opcode: u8,
    padding: [u8; 31],
}

pub fn register(
    kernel: &mut Kernel,
    ring: &Ring,
    opcode: u32,
    at: UserPtr<u8>,
    count: u32,
) -> SyscallResult {
    let has_no_argument = require(at.is_null() && count == 0);
    let has_one_argument = require(!at.is_null() && count == 1);
    match opcode {
        REGISTER_BUFFERS | REGISTER_FILES if at.is_null() => Err(Errno::EFAULT.into()),
        REGISTER_BUFFERS => ring.register_buffers(kernel, at.cast(), UserPtr::NULL, count),
        REGISTER_FILES => ring.register_files(kernel, at.cast(), UserPtr::NULL, count),
        REGISTER_BUFFERS2 | REGISTER_FILES2 => {
            register_tagged(kernel, ring, opcode, at.cast(), count)
        }
        UNREGISTER_BUFFERS => has_no_argument.map(|()| ring.unregister_buffers(kernel))?,
        UNREGISTER_FILES => has_no_argument.map(|()| ring.unregister_files(kernel))?,
        REGISTER_FILES_UPDATE => {
            require(count > 0)?;
            let Update { offset, reserved, data } = kernel.user.read(at.cast())?;
            require(reserved == 0)?;
            ring.update_files(kernel, offset, UserPtr::new(data), UserPtr::NULL, count)
        }
        REGISTER_FILES_UPDATE2 | REGISTER_BUFFERS_UPDATE => {
            update_tagged(kernel, ring, opcode, at.cast(), count)
        }
        REGISTER_FILE_ALLOC_RANGE => {
            require(!at.is_null() && count == 0)?;
            let [first, count, reserved @ ..]: [u32; 4] = kernel.user.read(at.cast())?;
            require(reserved == [0; 2])?;
            Ok(ring.files.limit_allocation(first, count).map(|()| 0)?)
        }
        REGISTER_EVENTFD | REGISTER_EVENTFD_ASYNC => {
            require(count == 1)?;
            register_eventfd(kernel, ring, at.cast(), opcode == REGISTER_EVENTFD_ASYNC)
        }
        UNREGISTER_EVENTFD => {
            has_no_argument?;
            Ok(ring.eventfd.take().map(|_| 0).ok_or(Errno::ENXIO)?)
        }
        REGISTER_PROBE => probe(kernel, at, count),
        REGISTER_PERSONALITY => has_no_argument.map(|()| register_personality(kernel, ring))?,
        UNREGISTER_PERSONALITY => {
            require(at.is_null() && count <= u16::MAX.into())?;
            let removed = ring.personalities.borrow_mut().remove(&(count as u16));
            Ok(removed.map(|_| 0).ok_or(Errno::EINVAL)?)
        }
        REGISTER_ENABLE_RINGS => {
            has_no_argument?;
            if ring.is_enabled.get() {
                return Err(Errno::EBADFD.into());
            }
            ring.enable(kernel.tid());
            Ok(0)
        }
        // There are no workers to place or to limit.
        REGISTER_IOWQ_AFF => Ok(require(!at.is_null() && count > 0).map(|()| 0)?),
        UNREGISTER_IOWQ_AFF => Ok(has_no_argument.map(|()| 0)?),
        REGISTER_IOWQ_MAX_WORKERS => limit_workers(kernel, ring, at.cast(), count),
        REGISTER_RING_FDS | UNREGISTER_RING_FDS => {
            require((1..=MAX_REGISTERED_RINGS).contains(&count))?;
            let step = if opcode == REGISTER_RING_FDS { register_ring } else { unregister_ring };
            until_error(count, |index| step(kernel, at.cast::<Update>().at(index as usize)))
        }
        REGISTER_PBUF_RING | UNREGISTER_PBUF_RING => {
            has_one_argument?;
            let registration = kernel.user.read(at.cast())?;
            match opcode {
                REGISTER_PBUF_RING => ring.provided_buffers.register_ring(kernel, registration),
                _ => ring.provided_buffers.unregister_ring(registration),
            }
        }
        REGISTER_PBUF_STATUS => {
            has_one_argument?;
            let [group, _head, reserved @ ..]: [u32; 10] = kernel.user.read(at.cast())?;
            require(reserved == [0; 8])?;
            let head =
                ring.provided_buffers.ring_head(group.try_into().map_err(|_| Errno::ENOENT)?)?;
            kernel.user.write(at.cast::<u32>().at(1), &head.into())?;
            Ok(0)
        }
        REGISTER_SYNC_CANCEL => has_one_argument.map(|()| cancel(kernel, ring, at.cast()))?,
        _ => Err(match LACKING.iter().find(|lacking| lacking.0 == opcode) {
            Some((_, name)) => {
                Error::unsupported(format!("io_uring_register:IORING_{name}"), Errno::EINVAL)
            }
            None => Errno::EINVAL.into(),
        }),
    }
}

fn register_tagged(
    kernel: &mut Kernel,
    ring: &Ring,
    opcode: u32,
    at: UserPtr<Resources>,
    bytes: u32,
) -> SyscallResult {
    require(bytes as usize == size_of::<Resources>())?;
    let Resources { count, flags, reserved, data, tags } = kernel.user.read(at)?;
    require(reserved == 0 && (flags == 0 || (flags == RSRC_REGISTER_SPARSE && data == 0)))?;
    match opcode {
        REGISTER_FILES2 => ring.register_files(kernel, UserPtr::new(data), tags, count),
        _ => ring.register_buffers(kernel, UserPtr::new(data), tags, count),
    }
}

fn update_tagged(
    kernel: &mut Kernel,
    ring: &Ring,
    opcode: u32,
    at: UserPtr<TaggedUpdate>,
    bytes: u32,
) -> SyscallResult {
    require(bytes as usize == size_of::<TaggedUpdate>())?;
    let TaggedUpdate { update, tags, count, reserved } = kernel.user.read(at)?;
    require(count > 0 && update.reserved == 0 && reserved == 0)?;
    let Update { offset, data, .. } = update;
    match opcode {
        REGISTER_FILES_UPDATE2 => {
            ring.update_files(kernel, offset, UserPtr::new(data), tags, count)
        }
        _ => ring.update_buffers(kernel, offset, UserPtr::new(data), tags, count),
    }
}

fn register_eventfd(
    kernel: &mut Kernel,
    ring: &Ring,
    fd: UserPtr<Fd>,
    is_only_for_async: bool,
) -> SyscallResult {
    if ring.eventfd.borrow().is_some() {
        return Err(Errno::EBUSY.into());
    }
    let (_, counter) = kernel.object_at::<EventFd>(kernel.user.read(fd)?)?;
    ring.eventfd.replace(Some(Notifier { counter, is_only_for_async }));
    Ok(0)
}

/// Fills in a `struct io_uring_probe`, which has room for `count` operations.
fn probe(kernel: &mut Kernel, at: UserPtr<u8>, count: u32) -> SyscallResult {
    const HEADER_ENTRIES: usize = 2;
    require(!at.is_null() && count <= 256)?;
    let is_supported = |opcode| operations::find_for(kernel, opcode).is_some();
    let last = (0..Opcode::ALL.len() as u8).rfind(|&it| is_supported(it)).unwrap_or(0);
    let count = count.min(u32::from(last) + 1) as u8;
    let mut entries =
        kernel.user.read_array(at.cast::<[u8; 8]>(), HEADER_ENTRIES + usize::from(count))?;
    require(entries.iter().all(|entry| *entry == [0; 8]))?;
    entries[0][..2].copy_from_slice(&[last, count]);
    for (opcode, entry) in (0..).zip(&mut entries[HEADER_ENTRIES..]) {
        (entry[0], entry[2]) = (opcode, if is_supported(opcode) { OP_SUPPORTED } else { 0 });
    }
    kernel.user.write_bytes(at.address(), entries.as_bytes())?;
    Ok(0)
}

fn register_personality(kernel: &mut Kernel, ring: &Ring) -> SyscallResult {
    let mut personalities = ring.personalities.borrow_mut();
    let last = ring.last_personality.get();
    let mut in_turn = (last..u16::MAX).chain(0..last).map(|below| below + 1);
    let id = in_turn.find(|id| !personalities.contains_key(id)).ok_or(Errno::EBUSY)?;
    ring.last_personality.set(id);
    personalities.insert(id, kernel.thread().credentials.clone());
    Ok(id.into())
}

/// A limit of zero leaves the old one.
fn limit_workers(
    kernel: &mut Kernel,
    ring: &Ring,
    at: UserPtr<[u32; 2]>,
    count: u32,
) -> SyscallResult {
    require(!at.is_null() && count == 2)?;
    let (old, new) = (ring.max_workers.get(), kernel.user.read(at)?);
    require(new.iter().all(|&limit| i32::try_from(limit).is_ok()))?;
    ring.max_workers.set([0, 1].map(|kind| if new[kind] == 0 { old[kind] } else { new[kind] }));
    kernel.user.write(at, &old)?;
    Ok(0)
}

fn register_ring(kernel: &mut Kernel, at: UserPtr<Update>) -> Result<()> {
    let update = kernel.user.read(at)?;
    let slots = match update.offset {
        u32::MAX => 0..MAX_REGISTERED_RINGS,
        slot => slot..slot + 1,
    };
    require(update.reserved == 0 && slots.end <= MAX_REGISTERED_RINGS)?;
    let ring = super::ring_at(kernel, Fd(update.data as i32), false)?;
    let offset = super::register_ring(kernel, &ring, slots)?;
    Ok(kernel.user.write(at, &Update { offset, ..update })?)
}

fn unregister_ring(kernel: &mut Kernel, at: UserPtr<Update>) -> Result<()> {
    let Update { offset, reserved, data } = kernel.user.read(at)?;
    require(reserved == 0 && data == 0 && offset < MAX_REGISTERED_RINGS)?;
    if let Some(file) = kernel.rings.registered.remove(&(kernel.tid(), offset)) {
        kernel.release_file(file);
    }
    Ok(())
}

fn cancel(kernel: &mut Kernel, ring: &Ring, at: UserPtr<SyncCancel>) -> SyscallResult {
    let SyncCancel { user_data, fd, flags, timeout, opcode, padding } = kernel.user.read(at)?;
    require(padding == [0; 31])?;
    let deadline = kernel.call_deadline(|kernel| match timeout {
        [-1, -1] => Ok(Deadline::NEVER),
        [seconds, nanoseconds] => Ok(Deadline::after(
            kernel,
            Timespec { seconds, nanoseconds }.span().unwrap_or_default(),
        )),
    })?;
    ring.cancel_and_wait(kernel, Criteria { flags, user_data, fd, opcode }.checked()?, deadline)
}
