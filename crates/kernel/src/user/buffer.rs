//! The source or destination of a transfer, consumed from the front: one range of the caller's
//! memory, an array of `iovec`, or, for `sendfile` and its kin, the kernel's own bytes.

use tidelock_net::LentParts;
use tidelock_protocol::layout::{PAGE_BYTES, USER_END};

use super::UserMemory;
use crate::platform::BadAddress;
use crate::prelude::*;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct IoVec {
    pub base: u64,
    pub length: u64,
}

pub struct Buffer {
    place: Place,
    done: usize,
    length: usize,
}

enum Place {
    /// What is left of the present range, and the later ranges, last first.
    User(IoVec, Vec<IoVec>),
    Kernel(Vec<u8>, Box<LentParts>),
}

impl Buffer {
    /// Linux moves no more than this in one call.
    pub const MAX_BYTES: usize = 0x7fff_f000;
    const MAX_RANGES: usize = 1024;

    pub fn new(start: UserPtr<u8>, length: usize) -> Self {
        let range = IoVec { base: start.address(), length: length as u64 };
        let place = Place::User(range, Vec::new());
        Self { place, done: 0, length: length.min(Self::MAX_BYTES) }
    }

    pub fn gather(user: &UserMemory, ranges: UserPtr<IoVec>, count: usize) -> Result<Self> {
        if count > Self::MAX_RANGES {
            return Err(Errno::EINVAL.into());
        }
        let mut ranges = user.read_array(ranges, count)?;
        let mut length = 0_usize;
        for range in &ranges {
            isize::try_from(range.length).map_err(|_| Errno::EINVAL)?;
            length = length.saturating_add(range.length as usize);
        }
        if ranges.iter().any(|range| range.base >= super::STAGED_START && range.length > 0) {
            return Err(Errno::EFAULT.into());
        }
        // Linux shortens a lone range before it checks it.
        if let [range] = &mut ranges[..] {
            range.length = range.length.min(Self::MAX_BYTES as u64);
        }
        ranges.reverse();
        let place = Place::User(IoVec::new_zeroed(), ranges);
        Ok(Self { place, done: 0, length: length.min(Self::MAX_BYTES) })
    }

    pub fn in_kernel(bytes: Vec<u8>, lent: LentParts) -> Self {
        Self { done: 0, length: bytes.len(), place: Place::Kernel(bytes, Box::new(lent)) }
    }

    /// The consumed part of a buffer made by [`Buffer::in_kernel`].
    pub fn into_bytes(self) -> (Vec<u8>, LentParts) {
        let Place::Kernel(mut bytes, lent) = self.place else { return Default::default() };
        bytes.truncate(self.done);
        (bytes, lent.slice(0..self.done as u64))
    }

    /// What is lent of the next `bytes` that will be taken. The caller's own memory is always copied.
    #[inline]
    pub fn lent_ahead(&self, bytes: usize) -> LentParts {
        let Place::Kernel(_, lent) = &self.place else { return LentParts::default() };
        lent.slice(self.done as u64..(self.done + bytes) as u64)
    }

    /// Says what is lent of the next bytes that will be put.
    #[inline]
    pub fn lend_ahead(&mut self, parts: impl FnOnce() -> LentParts) {
        if let Place::Kernel(_, lent) = &mut self.place {
            lent.append(self.done as u64, &parts(), 0..(self.length - self.done) as u64);
        }
    }

    pub fn done(&self) -> usize {
        self.done
    }

    pub fn remaining(&self) -> usize {
        self.length - self.done
    }

    /// How much of what remains is sure to be accessible if its first byte is.
    pub fn left_in_page(&self) -> usize {
        self.left_in(|range| range.length.min(PAGE_BYTES - range.base % PAGE_BYTES))
    }

    fn left_in(&self, part_of: fn(&IoVec) -> u64) -> usize {
        let Place::User(..) = &self.place else { return self.remaining() };
        self.remaining().min(self.next_range().map_or(0, part_of) as usize)
    }

    /// What is left of the range of user memory that is next to be used.
    pub fn next_range(&self) -> Option<&IoVec> {
        let Place::User(range, later) = &self.place else { return None };
        [range].into_iter().chain(later.iter().rev()).find(|range| range.length > 0)
    }

    /// The ranges of user memory that are left, in order.
    pub fn ranges(&self) -> impl Iterator<Item = &IoVec> {
        let (range, later) = match &self.place {
            Place::User(range, later) => (Some(range), later.as_slice()),
            Place::Kernel(..) => (None, [].as_slice()),
        };
        range.into_iter().chain(later.iter().rev())
    }

    /// Linux refuses a range that leaves user space before it asks the file, which may never look at it.
    /// But it puts the stack a random way below the end, and we don't, so a range may end that much later.
    pub fn in_user_space(self) -> Result<Self, BadAddress> {
        const LAST_END: u64 = USER_END + (16 << 30);
        let is_inside = self
            .ranges()
            .all(|it| it.base <= USER_END - it.length.min(1) && it.length <= LAST_END - it.base);
        is_inside.then_some(self).ok_or(BadAddress)
    }

    /// Takes or puts `bytes` by calling `copy` on parts of them, but stops at the first bad page, as
    /// Linux does for a regular file. Returns how many came before that, unless none did.
    pub fn until_fault(
        &mut self,
        bytes: usize,
        mut copy: impl FnMut(&mut Self, core::ops::Range<usize>) -> Result<(), BadAddress>,
    ) -> Result<usize, BadAddress> {
        let (mut done, mut has_faulted) = (0, false);
        while done < bytes {
            let step = if has_faulted { self.left_in_page() } else { self.left_in(|it| it.length) };
            let end = bytes.min(done + step);
            match copy(self, done..end) {
                Ok(()) => done = end,
                Err(_) if !has_faulted => has_faulted = true,
                Err(error) if done == 0 => return Err(error),
                Err(_) => break,
            }
        }
        Ok(done)
    }

    /// Whether a transfer at `offset` in a file has all its addresses and lengths at multiples of
    /// `unit`. The kernel's own transfers always do.
    pub fn is_aligned(&self, offset: u64, unit: u64) -> bool {
        let Place::User(range, later) = &self.place else { return true };
        let ranges = later.iter().chain([range]).filter(|range| range.length > 0);
        ranges.fold(offset, |all, range| all | range.base | range.length).is_multiple_of(unit)
    }

    /// Fills `into`, which is no longer than what remains, from the buffer.
    pub fn take(&mut self, user: &UserMemory, into: &mut [u8]) -> Result<(), BadAddress> {
        if let Place::Kernel(bytes, _) = &self.place {
            into.copy_from_slice(&bytes[self.done..][..into.len()]);
        }
        self.advance(into.len(), |address, part| {
            user.peek_bytes(address, &mut into[part.clone()])
                .map(|()| user.absorb_data(&into[part]))
        })
    }

    /// Copies `from`, which is no longer than what remains, into the buffer.
    pub fn put(&mut self, user: &UserMemory, from: &[u8]) -> Result<(), BadAddress> {
        if let Place::Kernel(bytes, _) = &mut self.place {
            bytes[self.done..][..from.len()].copy_from_slice(from);
        }
        self.advance(from.len(), |address, part| {
            user.write_and_hash(address, &from[part], UserMemory::absorb_data)
        })
    }

    /// Puts what comes before the first bad page, and returns its length.
    pub fn put_until_fault(&mut self, user: &UserMemory, from: &[u8]) -> Result<usize, BadAddress> {
        self.until_fault(from.len(), |to, part| to.put(user, &from[part]))
    }

    pub fn skip(&mut self, bytes: usize) {
        let _never_fails = self.advance(bytes.min(self.remaining()), |_, _| Ok(()));
    }

    /// Calls `visit` with the address and the place within `bytes` of each piece of user memory.
    fn advance(
        &mut self,
        bytes: usize,
        mut visit: impl FnMut(u64, core::ops::Range<usize>) -> Result<(), BadAddress>,
    ) -> Result<(), BadAddress> {
        assert!(bytes <= self.remaining());
        if let Place::User(range, later) = &mut self.place {
            let mut at = 0;
            while at < bytes {
                while range.length == 0 {
                    *range = later.pop().ok_or(BadAddress)?;
                }
                let step = (bytes - at).min(range.length as usize);
                visit(range.base, at..at + step)?;
                range.base = range.base.wrapping_add(step as u64);
                range.length -= step as u64;
                at += step;
            }
        }
        self.done += bytes;
        Ok(())
    }
}
