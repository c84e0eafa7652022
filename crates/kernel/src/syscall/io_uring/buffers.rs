//! The program's buffers that a ring knows of: fixed ones, which requests name by index, and provided
//! ones, from which the kernel selects when it has something to put there.
//!
//! Linux pins their pages. Here they are addresses in the address space that registered them, and to
//! use one at which those pages no longer are stops the run.

use alloc::rc::Weak;
use core::cell::RefCell;
use core::ops::Range;

use tidelock_protocol::layout::PAGE_BYTES;

use super::abi::{CQE_BUFFER_SHIFT, CQE_F_BUFFER, Sqe, SqeFlags, require};
use super::files::{read_tag, until_error};
use super::queues::Region;
use super::request::{Action, Completion, Request};
use super::ring::{Ring, Tag};
use crate::filesystem::Volume;
use crate::memory::{Mapping, page_down, page_up};
use crate::platform::Protection;
use crate::prelude::*;
use crate::syscall::allow_only;
use crate::user::IoVec;

const MAX_FIXED_BUFFERS: u32 = 1 << 14;
const MAX_FIXED_BUFFER_BYTES: u64 = 1 << 30;
const MAX_BUFFERS_IN_GROUP: u64 = 1 << 16;
const PBUF_RING_MMAP: u32 = 1;
const PBUF_RING_INC: u32 = 2;

/// Memory that Linux would have pinned, and could reach from any process.
#[derive(Clone)]
pub struct Pinned {
    space: SpaceId,
    range: IoVec,
    pages: Weak<Range<u64>>,
}

/// Linux pins no page that it would have to write back to a disk.
fn can_pin(pages: &Range<u64>, mapping: &Mapping) -> bool {
    let is_on_disk = mapping.dentry().is_some_and(|file| file.volume == Volume::Disk);
    mapping.protection.contains(Protection::WRITE)
        && mapping.end_of_source(pages) == pages.end
        && !(is_on_disk && mapping.writes_through())
}

impl Pinned {
    fn new(kernel: &mut Kernel, range: IoVec) -> Result<Self, Errno> {
        let end = range.base.checked_add(page_up(range.length)).ok_or(Errno::EOVERFLOW)?;
        let pages = page_down(range.base)..page_up(end - page_up(range.length) + range.length);
        let memory = kernel.spaces.memory_here();
        let is_writable = memory.require_mapped(pages.clone()).is_ok()
            && memory.within(pages.clone()).all(|(part, mapping)| can_pin(&part, mapping));
        if is_writable {
            let pages = memory.pin(pages);
            Ok(Self { space: kernel.spaces.here(), range, pages })
        } else {
            Err(Errno::EFAULT)
        }
    }

    pub fn here(&self, kernel: &Kernel) -> Result<IoVec> {
        let feature = match self.pages.strong_count() {
            _ if self.space != kernel.spaces.here() => "io_uring_enter:buffer_of_another_process",
            0 => "io_uring_enter:remapped_buffer",
            _ => return Ok(self.range),
        };
        Err(Error::unsupported(feature, Errno::EFAULT))
    }
}

/// Empty while no table is registered. Each buffer has a tag.
#[derive(Default)]
pub struct FixedBuffers(RefCell<Vec<Option<(Pinned, Tag)>>>);

impl FixedBuffers {
    /// Fails unless the request's range lies in the buffer that it names.
    pub fn begin_use(&self, kernel: &Kernel, request: &mut Request) -> Result<()> {
        let sqe = request.sqe;
        let slot = self.0.borrow().get(usize::from(sqe.buf_index)).cloned().flatten();
        let (buffer, tag) = slot.ok_or(Errno::EFAULT)?;
        request.tags.push(tag);
        let IoVec { base, length } = request.buffer.insert(buffer).here(kernel)?;
        let is_inside =
            sqe.addr >= base && sqe.addr.saturating_add(sqe.len.into()) <= base + length;
        if is_inside { Ok(()) } else { Err(Errno::EFAULT.into()) }
    }

    fn size(&self) -> Result<u32, Errno> {
        Some(self.0.borrow().len() as u32).filter(|&size| size > 0).ok_or(Errno::ENXIO)
    }
}

fn read_buffer(
    kernel: &mut Kernel,
    ranges: UserPtr<IoVec>,
    tags: UserPtr<u64>,
    index: u32,
) -> Result<Option<(Pinned, Tag)>> {
    let (range, tag) =
        (kernel.user.read(ranges.at(index as usize))?, read_tag(kernel, tags, index)?);
    match (range.base, range.length) {
        (0, 0) => Ok(require(tag == 0).map(|()| None)?),
        (1.., 1..=MAX_FIXED_BUFFER_BYTES) => Ok(Some((Pinned::new(kernel, range)?, tag.into()))),
        _ => Err(Errno::EFAULT.into()),
    }
}

impl Ring {
    /// With no ranges, all slots start empty.
    pub fn register_buffers(
        &self,
        kernel: &mut Kernel,
        ranges: UserPtr<IoVec>,
        tags: UserPtr<u64>,
        count: u32,
    ) -> SyscallResult {
        if self.fixed_buffers.size().is_ok() {
            return Err(Errno::EBUSY.into());
        }
        require((1..=MAX_FIXED_BUFFERS).contains(&count))?;
        let read = |index| match ranges.is_null() {
            true => Ok(None),
            false => read_buffer(kernel, ranges, tags, index),
        };
        self.fixed_buffers.0.replace((0..count).map(read).collect::<Result<_>>()?);
        Ok(0)
    }

    pub fn unregister_buffers(&self, kernel: &mut Kernel) -> SyscallResult {
        self.fixed_buffers.size()?;
        self.fixed_buffers
            .0
            .take()
            .into_iter()
            .flatten()
            .for_each(|it| self.release_tag(kernel, it.1));
        Ok(0)
    }

    pub fn update_buffers(
        &self,
        kernel: &mut Kernel,
        first: u32,
        ranges: UserPtr<IoVec>,
        tags: UserPtr<u64>,
        count: u32,
    ) -> SyscallResult {
        let end = first.checked_add(count).ok_or(Errno::EOVERFLOW)?;
        require(end <= self.fixed_buffers.size()?)?;
        until_error(count, |index| {
            let new = read_buffer(kernel, ranges, tags, index)?;
            let slot = (first + index) as usize;
            let old = core::mem::replace(&mut self.fixed_buffers.0.borrow_mut()[slot], new);
            old.into_iter().for_each(|(_, tag)| self.release_tag(kernel, tag));
            Ok(())
        })
    }
}

/// `struct io_uring_buf`. The ring's tail lies over the last field of its first entry.
#[derive(Clone, Copy, FromBytes, IntoBytes)]
#[repr(C)]
struct Provided {
    address: u64,
    length: u32,
    id: u16,
    tail: u16,
}

enum Group {
    /// From `IORING_OP_PROVIDE_BUFFERS`.
    List(VecDeque<Provided>),
    Ring {
        memory: RingMemory,
        entries: u16,
        head: u16,
    },
}

enum RingMemory {
    Program(Pinned),
    Kernel(Region),
}

impl RingMemory {
    fn entry(&self, kernel: &Kernel, index: u16) -> Result<Provided> {
        let offset = u32::from(index) * size_of::<Provided>() as u32;
        Ok(match self {
            Self::Program(ring) => {
                kernel.user.peek(UserPtr::new(ring.here(kernel)?.base + u64::from(offset)))?
            }
            Self::Kernel(region) => region.read(offset),
        })
    }
}

/// `struct io_uring_buf_reg`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
pub struct RingRegistration {
    address: u64,
    entries: u32,
    group: u16,
    flags: u16,
    reserved: [u64; 3],
}

/// The buffer that a group would give next. It stays in the group until it is consumed.
#[derive(Clone, Copy)]
pub struct Selected {
    pub range: IoVec,
    group: u16,
    id: u16,
}

/// The groups, by their ids.
#[derive(Default)]
pub struct ProvidedBuffers(RefCell<BTreeMap<u16, Group>>);

impl ProvidedBuffers {
    /// `None` unless the request has `IOSQE_BUFFER_SELECT`. A `max_bytes` of zero is no limit.
    pub fn select(&self, kernel: &Kernel, sqe: &Sqe, max_bytes: u64) -> Result<Option<Selected>> {
        if !sqe.has(SqeFlags::BUFFER_SELECT) {
            return Ok(None);
        }
        let next = match self.0.borrow().get(&sqe.buf_index) {
            Some(Group::List(list)) => list.front().copied(),
            Some(Group::Ring { memory, entries, head })
                if memory.entry(kernel, 0)?.tail != *head =>
            {
                Some(memory.entry(kernel, head % entries)?)
            }
            _ => None,
        };
        let Provided { address, length, id, .. } = next.ok_or(Errno::ENOBUFS)?;
        let length = if max_bytes == 0 { length.into() } else { max_bytes.min(length.into()) };
        Ok(Some(Selected { range: IoVec { base: address, length }, group: sqe.buf_index, id }))
    }

    /// Returns the flags by which a completion tells which buffer it has used.
    pub fn consume(&self, selected: Option<Selected>) -> u32 {
        let Some(Selected { group, id, .. }) = selected else { return 0 };
        match self.0.borrow_mut().get_mut(&group) {
            Some(Group::List(list)) => _ = list.pop_front(),
            Some(Group::Ring { head, .. }) => *head = head.wrapping_add(1),
            None => {}
        }
        CQE_F_BUFFER | u32::from(id) << CQE_BUFFER_SHIFT
    }

    /// The memory of a ring that the kernel has allocated, for the program to map.
    pub fn region(&self, group: u16) -> Option<Region> {
        match self.0.borrow().get(&group)? {
            Group::Ring { memory: RingMemory::Kernel(region), .. } => Some(region.clone()),
            _ => None,
        }
    }

    pub fn register_ring(
        &self,
        kernel: &mut Kernel,
        registration: RingRegistration,
    ) -> SyscallResult {
        let RingRegistration { address, entries, group, flags, reserved } = registration;
        let is_mapped = u32::from(flags) & PBUF_RING_MMAP != 0;
        allow_only(flags.into(), PBUF_RING_MMAP | PBUF_RING_INC)?;
        let entries = u16::try_from(entries).map_err(|_| Errno::EINVAL)?;
        require(reserved == [0; 3] && entries.is_power_of_two())?;
        if u32::from(flags) & PBUF_RING_INC != 0 {
            return Err(Error::unsupported("io_uring_register:IOU_PBUF_RING_INC", Errno::EINVAL));
        }
        match self.0.borrow().get(&group) {
            Some(Group::List(list)) if list.is_empty() => {}
            Some(_) => return Err(Errno::EEXIST.into()),
            None => {}
        }
        let length = u64::from(entries) * size_of::<Provided>() as u64;
        require(address.is_multiple_of(PAGE_BYTES))?;
        let memory = match is_mapped {
            true => RingMemory::Kernel(Region::allocate(kernel, length)),
            false => RingMemory::Program(Pinned::new(kernel, IoVec { base: address, length })?),
        };
        self.0.borrow_mut().insert(group, Group::Ring { memory, entries, head: 0 });
        Ok(0)
    }

    pub fn unregister_ring(&self, registration: RingRegistration) -> SyscallResult {
        require(registration.reserved == [0; 3] && registration.flags == 0)?;
        self.ring_head(registration.group)?;
        self.0.borrow_mut().remove(&registration.group);
        Ok(0)
    }

    pub fn ring_head(&self, group: u16) -> Result<u16, Errno> {
        match self.0.borrow().get(&group).ok_or(Errno::ENOENT)? {
            Group::Ring { head, .. } => Ok(*head),
            Group::List(_) => Err(Errno::EINVAL),
        }
    }
}

/// `fd` is how many buffers of `len` bytes follow each other at `addr`, and `off` the first one's id.
pub fn provide(_: &mut Kernel, sqe: &Sqe) -> Result<Action> {
    let &Sqe { addr: start, len: length, off: first, buf_index: group, .. } = sqe;
    let count = u64::from(sqe.fd as u32);
    if !(1..=MAX_BUFFERS_IN_GROUP).contains(&count) {
        return Err(Errno::E2BIG.into());
    }
    require(length > 0)?;
    let end = start.checked_add(count * u64::from(length)).ok_or(Errno::EOVERFLOW)?;
    match first {
        _ if end > tidelock_protocol::layout::USER_END => return Err(Errno::EFAULT.into()),
        MAX_BUFFERS_IN_GROUP.. => return Err(Errno::E2BIG.into()),
        _ => require(first + count <= MAX_BUFFERS_IN_GROUP)?,
    }
    Ok(Box::new(move |_, ring, _| {
        let mut groups = ring.provided_buffers.0.borrow_mut();
        let group = groups.entry(group).or_insert(Group::List(VecDeque::new()));
        let Group::List(list) = group else { return Err(Errno::EINVAL.into()) };
        let room = MAX_BUFFERS_IN_GROUP - 1 - list.len() as u64;
        list.extend((0..count.min(room)).map(|index| {
            let (address, id) = (start + index * u64::from(length), (first + index) as u16);
            Provided { address, length, id, tail: 0 }
        }));
        if room > 0 { Ok(Completion::of(0)) } else { Err(Errno::EOVERFLOW.into()) }
    }))
}

pub fn remove(_: &mut Kernel, sqe: &Sqe) -> Result<Action> {
    let (count, group) = (sqe.fd as usize, sqe.buf_index);
    require((1..=MAX_BUFFERS_IN_GROUP as usize).contains(&count))?;
    Ok(Box::new(move |_, ring, _| {
        match ring.provided_buffers.0.borrow_mut().get_mut(&group).ok_or(Errno::ENOENT)? {
            Group::List(list) => {
                Ok(Completion::of(list.drain(..count.min(list.len())).len() as u64))
            }
            Group::Ring { .. } => Err(Errno::EINVAL.into()),
        }
    }))
}
