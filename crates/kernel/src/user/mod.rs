//! The caller's memory. Every byte that passes through here goes into the hash in the call's
//! record, so the trace covers all data without any handler's help.

mod buffer;
mod overheard;
mod stack_room;
mod touches;

use core::cell::{Cell, RefCell};
use core::marker::PhantomData;
use core::ops::Range;

use tidelock_protocol::call::Access;
use tidelock_protocol::layout::{PAGE_BYTES, SHIM, USER_END};
use tidelock_protocol::record::DataHash;

use crate::platform::{BadAddress, Platform, Protection};
use crate::prelude::*;

pub use buffer::{Buffer, IoVec};
pub use stack_room::{StackRoom, StackRooms};
use touches::Direction;
pub use touches::Touches;

/// An address in the caller's memory, not yet checked.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(transparent)]
pub struct UserPtr<T>(u64, PhantomData<fn() -> T>);

/// The address of a string that ends in a NUL.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(transparent)]
pub struct Text(pub u64);

impl<T> Clone for UserPtr<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for UserPtr<T> {}

impl<T> UserPtr<T> {
    pub const NULL: Self = Self::new(0);

    pub const fn new(address: u64) -> Self {
        Self(address, PhantomData)
    }

    pub const fn address(self) -> u64 {
        self.0
    }

    pub const fn is_null(self) -> bool {
        self.0 == 0
    }

    pub const fn cast<U>(self) -> UserPtr<U> {
        UserPtr::new(self.0)
    }

    /// The element `index` places further on.
    pub const fn at(self, index: usize) -> Self {
        Self::new(self.0.wrapping_add(index.wrapping_mul(size_of::<T>()) as u64))
    }
}

/// The hashes of what a call has read and written. Each is zero if there was nothing.
#[derive(Clone, Copy, Default)]
pub struct CallHash {
    /// Of what went through a [`Buffer`]. A packet with that payload has the same hash.
    data: u64,
    /// Of all else, such as an address or an array of `iovec`.
    other: u64,
}

impl CallHash {
    pub fn of_all(self) -> u64 {
        self.data ^ self.other.rotate_left(1)
    }

    /// The record's `data_hash` and `other_hash`. The digest takes in the bits of `other` for which the
    /// latter has no room, along with the bits of the former that aren't stored either.
    #[inline]
    pub fn for_record(self) -> (Option<DataHash>, u16) {
        match self {
            Self { data: 0, other } => ((other != 0).then_some(DataHash(other)), 0),
            Self { data, other } => (Some(DataHash(data ^ other & !0xffff)), other as u16),
        }
    }
}

pub struct UserMemory {
    platform: &'static dyn Platform,
    /// That of the present call.
    hash: Cell<CallHash>,
    /// The strings that it has read.
    text: RefCell<Vec<u8>>,
    /// Each [`Access`] of the present attempt, in a replay that shows them.
    accesses: Option<RefCell<Vec<u8>>>,
    touches: Option<Box<RefCell<Touches>>>,
    /// Lent during an attempt, if stacks may grow.
    stack_rooms: StackRooms,
    /// See [`Self::stage`].
    staged: Vec<u8>,
    /// That of the present address space, if it can store into a file.
    admitter: Option<Rc<dyn StoreAdmitter>>,
    admitted_stores: RefCell<Vec<AdmittedStore>>,
    /// Whether any process has lent its memory to a pipe.
    has_lent: bool,
}

pub trait StoreAdmitter {
    /// Allows this `access` to `bytes`, where it is refused only so that the kernel sees the first.
    fn admit(
        self: Rc<Self>,
        platform: &dyn Platform,
        bytes: Range<u64>,
        access: Protection,
    ) -> Vec<AdmittedStore>;
    /// Reads such bytes too, and leaves them as they were.
    fn read_unseen(
        &self,
        platform: &dyn Platform,
        address: u64,
        into: &mut [u8],
    ) -> Result<(), BadAddress>;
}

/// What is left to do for such a store.
pub type AdmittedStore = Box<dyn FnOnce(&mut Kernel)>;

/// What a call that is not the thread's own keeps of [`UserMemory`] between its attempts.
#[derive(Default)]
pub struct CallMemory {
    pub hash: CallHash,
    pub text: Vec<u8>,
    pub accesses: Vec<u8>,
    staged: Vec<u8>,
}

/// Where staged bytes seem to be: in Linux's own half of the address space.
const STAGED_START: u64 = 0xffff_c900_0000_0000;

impl UserMemory {
    const PATH_BYTES: usize = 4096;
    /// A record shows this much of a call's strings. The hash covers them all.
    const RECORDED_TEXT_BYTES: usize = 2 * Self::PATH_BYTES;
    /// A replay shows this much of one access, and of all that one attempt makes.
    const SHOWN_ACCESS_BYTES: usize = 256;
    const SHOWN_ATTEMPT_BYTES: usize = 16 << 10;

    pub fn new(platform: &'static dyn Platform) -> Self {
        let accesses = platform.wants_accesses().then(RefCell::default);
        Self {
            platform,
            hash: Cell::default(),
            text: RefCell::default(),
            accesses,
            touches: None,
            stack_rooms: StackRooms::default(),
            staged: Vec::new(),
            admitter: None,
            admitted_stores: RefCell::default(),
            has_lent: false,
        }
    }

    pub fn read<T: FromBytes + IntoBytes>(&self, pointer: UserPtr<T>) -> Result<T, BadAddress> {
        let mut value = T::new_zeroed();
        self.read_bytes(pointer.0, value.as_mut_bytes())?;
        Ok(value)
    }

    pub fn read_optional<T: FromBytes + IntoBytes>(
        &self,
        pointer: UserPtr<T>,
    ) -> Result<Option<T>, BadAddress> {
        if pointer.is_null() { Ok(None) } else { self.read(pointer).map(Some) }
    }

    /// Reads a structure that has grown over time, of which the caller knows `bytes`, and the
    /// first version had `min_bytes`. What only one side knows must be zero.
    pub fn read_extensible<T: FromBytes + IntoBytes>(
        &self,
        pointer: UserPtr<T>,
        bytes: usize,
        min_bytes: usize,
    ) -> Result<T> {
        if !(min_bytes..=PAGE_BYTES as usize).contains(&bytes) {
            return Err(if bytes < min_bytes { Errno::EINVAL } else { Errno::E2BIG }.into());
        }
        let mut given: Vec<u8> = self.read_array(pointer.cast(), bytes)?;
        given.resize(bytes.max(size_of::<T>()), 0);
        match T::read_from_prefix(&given) {
            Ok((value, rest)) if rest.iter().all(|&byte| byte == 0) => Ok(value),
            _ => Err(Errno::E2BIG.into()),
        }
    }

    /// The caller bounds `count`.
    pub fn read_array<T: FromBytes + IntoBytes>(
        &self,
        pointer: UserPtr<T>,
        count: usize,
    ) -> Result<Vec<T>, BadAddress> {
        let mut values: Vec<T> = core::iter::repeat_with(T::new_zeroed).take(count).collect();
        self.read_bytes(pointer.0, values.as_mut_slice().as_mut_bytes())?;
        Ok(values)
    }

    /// `IntoBytes` rules out padding, so no stale byte of the kernel can reach a guest.
    pub fn write<T: IntoBytes + Immutable>(
        &self,
        pointer: UserPtr<T>,
        value: &T,
    ) -> Result<(), BadAddress> {
        self.write_bytes(pointer.0, value.as_bytes())
    }

    pub fn write_optional<T: IntoBytes + Immutable>(
        &self,
        pointer: UserPtr<T>,
        value: &T,
    ) -> Result<(), BadAddress> {
        if pointer.is_null() { Ok(()) } else { self.write(pointer, value) }
    }

    pub fn read_bytes(&self, address: u64, into: &mut [u8]) -> Result<(), BadAddress> {
        self.peek_bytes(address, into)?;
        self.absorb(into);
        Ok(())
    }

    pub fn write_bytes(&self, address: u64, from: &[u8]) -> Result<(), BadAddress> {
        self.write_and_hash(address, from, Self::absorb)
    }

    /// Writes what comes before the first bad page, and returns its length.
    pub fn write_until_fault(&self, address: u64, from: &[u8]) -> usize {
        let write = |buffer: &mut Buffer, part: Range<usize>| {
            let written =
                self.write_bytes(address.wrapping_add(part.start as u64), &from[part.clone()]);
            written.map(|()| buffer.skip(part.len()))
        };
        Buffer::new(UserPtr::new(address), from.len()).until_fault(from.len(), write).unwrap_or(0)
    }

    #[inline]
    fn write_and_hash(
        &self,
        address: u64,
        from: &[u8],
        absorb: fn(&Self, &[u8]),
    ) -> Result<(), BadAddress> {
        if check(address, from.len()).is_err() {
            return self.staged_at(address).map(drop);
        }
        self.platform.write(address, from).or_else(|_| self.admit_and_write(address, from))?;
        self.note_access(Direction::Write, address, from);
        absorb(self, from);
        Ok(())
    }

    #[inline]
    pub fn has_lent(&self) -> bool {
        self.has_lent
    }

    pub fn note_loan(&mut self) {
        self.has_lent = true;
    }

    #[inline]
    pub fn has_admitter(&self) -> bool {
        self.admitter.is_some()
    }

    pub fn set_admitter(&mut self, admitter: Option<Rc<dyn StoreAdmitter>>) {
        self.admitter = admitter;
    }

    /// Returns whether any of `bytes` have become writable.
    pub fn admit_store(&self, bytes: Range<u64>) -> bool {
        self.admit(bytes, Protection::WRITE)
    }

    /// Returns whether any of `bytes` have become readable.
    pub fn admit_load(&self, bytes: Range<u64>) -> bool {
        self.admit(bytes, Protection::READ)
    }

    fn admit(&self, bytes: Range<u64>, access: Protection) -> bool {
        let Some(admitter) = self.admitter.clone() else { return false };
        let stores = admitter.admit(self.platform, bytes, access);
        let is_admitted = !stores.is_empty();
        self.admitted_stores.borrow_mut().extend(stores);
        is_admitted
    }

    pub fn take_admitted_stores(&mut self) -> Vec<AdmittedStore> {
        self.admitted_stores.take()
    }

    #[cold]
    fn admit_and_write(&self, address: u64, from: &[u8]) -> Result<(), BadAddress> {
        self.grow_stack_to(address);
        self.admit_store(address..address + from.len() as u64);
        self.platform.write(address, from)
    }

    #[cold]
    fn admit_and_read(&self, address: u64, into: &mut [u8]) -> Result<(), BadAddress> {
        self.grow_stack_to(address);
        self.admit_load(address..address + into.len() as u64);
        self.platform.read(address, into)
    }

    fn grow_stack_to(&self, address: u64) {
        self.stack_rooms.cover(self.platform, address);
    }

    /// Makes accesses for which Linux looks up the pages, and so takes no fault that would grow a stack.
    pub fn without_growth<T>(&self, access: impl FnOnce(&Self) -> T) -> T {
        let was_lent = self.stack_rooms.is_lent.take();
        let result = access(self);
        self.stack_rooms.is_lent.set(was_lent);
        result
    }

    #[inline]
    pub fn stack_rooms(&mut self) -> &mut StackRooms {
        &mut self.stack_rooms
    }

    /// Reads without hashing, for a structure with padding or with fields that the call ignores.
    pub fn peek<T: FromBytes + IntoBytes>(&self, pointer: UserPtr<T>) -> Result<T, BadAddress> {
        let mut value = T::new_zeroed();
        self.peek_bytes(pointer.0, value.as_mut_bytes())?;
        Ok(value)
    }

    /// Reads what the call itself may never look at, and leaves no mark of that.
    pub fn overhear(&self, address: u64, into: &mut [u8]) -> Result<(), BadAddress> {
        if check(address, into.len()).is_err() {
            return self.read_staged(address, into);
        }
        self.platform.read(address, into).or_else(|error| {
            self.admitter.as_ref().ok_or(error)?.read_unseen(self.platform, address, into)
        })
    }

    /// Like [`Self::peek`], for instructions, and for what the kernel looks at of its own accord.
    pub fn peek_bytes(&self, address: u64, into: &mut [u8]) -> Result<(), BadAddress> {
        if check(address, into.len()).is_err() {
            return self.read_staged(address, into);
        }
        self.platform.read(address, into).or_else(|_| self.admit_and_read(address, into))?;
        self.note_access(Direction::Read, address, into);
        Ok(())
    }

    /// Keeps a copy of an argument for a call that is made later, as io_uring makes them. Returns the
    /// address at which that call, and no other, finds it. What it writes there is dropped.
    pub fn stage(&mut self, bytes: &[u8]) -> u64 {
        let address = STAGED_START + self.staged.len() as u64;
        self.staged.extend_from_slice(bytes);
        address
    }

    /// Zeros follow the last byte, since a string is read in pieces that reach beyond its end.
    #[cold]
    fn read_staged(&self, address: u64, into: &mut [u8]) -> Result<(), BadAddress> {
        let staged = self.staged_at(address)?.iter().chain(core::iter::repeat(&0));
        into.iter_mut().zip(staged).for_each(|(into, &byte)| *into = byte);
        Ok(())
    }

    #[cold]
    fn staged_at(&self, address: u64) -> Result<&[u8], BadAddress> {
        let rest = self.staged.get(address.wrapping_sub(STAGED_START) as usize..);
        rest.filter(|rest| !rest.is_empty()).ok_or(BadAddress)
    }

    /// Exchanges what belongs to the present call for `other`.
    pub fn swap_call(&mut self, other: &mut CallMemory) {
        core::mem::swap(self.hash.get_mut(), &mut other.hash);
        core::mem::swap(self.text.get_mut(), &mut other.text);
        core::mem::swap(&mut self.staged, &mut other.staged);
        if let Some(accesses) = &mut self.accesses {
            core::mem::swap(accesses.get_mut(), &mut other.accesses);
        }
    }

    pub fn read_path(&self, text: Text) -> Result<Vec<u8>> {
        self.read_text(text, Self::PATH_BYTES)?.ok_or(Errno::ENAMETOOLONG.into())
    }

    /// The string without its NUL, or `None` if the first `limit` bytes hold no NUL.
    pub fn read_text(&self, text: Text, limit: usize) -> Result<Option<Vec<u8>>, BadAddress> {
        let mut bytes = Vec::new();
        while bytes.len() < limit {
            let start = bytes.len();
            let address = text.0.wrapping_add(start as u64);
            let left_in_page = (PAGE_BYTES - address % PAGE_BYTES) as usize;
            bytes.resize(start + left_in_page.min(limit - start).min(start.max(128)), 0);
            self.peek_bytes(address, &mut bytes[start..])?;
            if let Some(end) = bytes[start..].iter().position(|&byte| byte == 0) {
                bytes.truncate(start + end);
                if text.0 < STAGED_START {
                    self.note_text(&bytes);
                }
                return Ok(Some(bytes));
            }
        }
        Ok(None)
    }

    fn note_text(&self, bytes: &[u8]) {
        let mut text = self.text.borrow_mut();
        if text.len() + bytes.len() < Self::RECORDED_TEXT_BYTES {
            text.extend_from_slice(bytes);
            text.push(0);
        } else {
            self.absorb(bytes);
        }
    }

    #[inline]
    fn note_access(&self, direction: Direction, address: u64, bytes: &[u8]) {
        #[cold]
        #[inline(never)]
        fn note(accesses: &mut Vec<u8>, address: u64, bytes: &[u8]) {
            if accesses.len() < UserMemory::SHOWN_ATTEMPT_BYTES {
                let bytes = &bytes[..bytes.len().min(UserMemory::SHOWN_ACCESS_BYTES)];
                Access { address, bytes }.append_to(accesses);
            }
        }
        if let Some(accesses) = &self.accesses {
            note(&mut accesses.borrow_mut(), address, bytes);
        }
        if let Some(touches) = &self.touches {
            touches.borrow_mut().add(direction, address, bytes);
        }
    }

    /// Those since the attempt began. `None` unless the platform wants them.
    #[inline]
    pub fn take_accesses(&mut self) -> Option<Vec<u8>> {
        self.accesses.as_ref().map(RefCell::take)
    }

    /// Adds to the hash what the call has moved by another way.
    pub fn absorb(&self, bytes: &[u8]) {
        self.hash.update(|it| CallHash { other: extend(it.other, bytes), ..it });
    }

    /// The same for the data that the call is there to move.
    pub fn absorb_data(&self, bytes: &[u8]) {
        self.hash.update(|it| CallHash { data: extend(it.data, bytes), ..it });
    }

    /// Starts an attempt at a call whose earlier attempts came to `hash`.
    pub fn begin_call(&mut self, hash: CallHash) {
        self.hash.set(hash);
        self.text.get_mut().clear();
        self.take_accesses();
    }

    pub fn hash(&self) -> CallHash {
        self.hash.get()
    }

    pub fn text(&mut self) -> &[u8] {
        self.text.get_mut()
    }

    /// An earlier attempt read `strings`. They stand unless this attempt has read its own.
    pub fn recall_text(&mut self, strings: Vec<u8>) {
        if self.text().is_empty() {
            *self.text.get_mut() = strings;
        }
    }
}

fn extend(hash: u64, bytes: &[u8]) -> u64 {
    DataHash(hash).then(DataHash::of(bytes)).0
}

/// A string in a field of fixed size, which it may fill.
pub fn text_of(bytes: &[u8]) -> &[u8] {
    bytes.split(|&byte| byte == 0).next().unwrap_or_default()
}

fn check(address: u64, length: usize) -> Result<(), BadAddress> {
    let end = address.checked_add(length as u64).ok_or(BadAddress)?;
    let is_guests = end <= USER_END && (end <= SHIM.start || address >= SHIM.end);
    if is_guests || length == 0 { Ok(()) } else { Err(BadAddress) }
}
