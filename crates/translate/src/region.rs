//! The translator's memory: one sparse region, in which everything is within reach of a 32-bit
//! displacement. Nothing is on the heap, so a `fork` copies it all.

use core::ops::{Deref, DerefMut};

/// How much the caller maps, private, readable, writable and executable. Little of it is touched, and
/// each page first by a write of the translator's own, so the caller may open it only then.
pub const REGION_BYTES: u64 = 1 << 30;

// Offsets in the region. Blocks come first, and then the stubs by which they leave.
pub const CODE: u32 = 0;
pub const STUBS: u32 = 128 << 20;
/// The two tables of [`crate::targets`].
pub const JUMP_TABLES: u32 = 256 << 20;
pub const JUMP_TABLE_BYTES: u32 = 8 << 16;
/// The table of [`crate::lean`].
pub const RETURNS: u32 = JUMP_TABLES + 2 * JUMP_TABLE_BYTES;
pub const RETURNS_BYTES: u32 = 1 << 16;

// The slots: words that translated code reads and writes.
const SLOTS: u32 = RETURNS + RETURNS_BYTES;
pub const SAVED_RCX: u32 = SLOTS;
pub const SAVED_R11: u32 = SLOTS + 8;
/// The register that stands in for `rip` in an operand.
pub const SAVED_BASE: u32 = SLOTS + 16;
/// Four bytes and one, whose sum is the number of the exit that was last taken.
pub const EXIT_ROW: u32 = SLOTS + 24;
pub const EXIT_IN_ROW: u32 = SLOTS + 28;
/// The offset of the translation of the last indirect branch.
pub const LAST_BRANCH: u32 = SLOTS + 32;
pub const GATE: u32 = SLOTS + 40;
pub const STRING_BYTES: u32 = SLOTS + 48;
/// Where a lean return lands whose address isn't among the [`RETURNS`].
pub const UNKNOWN_RETURN: u32 = SLOTS + 56;
/// They are 32 bits wide, and run up from below zero. A single one would make every block wait for
/// the store of the block before it.
pub const COUNTERS: u32 = SLOTS + 64;
pub const COUNTER_COUNT: usize = 16;
/// The 28 bytes that `fnstenv` stores.
pub const X87_ENVIRONMENT: u32 = SLOTS + 2048;
const TABLES: u32 = SLOTS + 4096;

#[derive(Clone, Copy)]
pub struct Region {
    base: u64,
}

impl Region {
    /// # Safety
    /// See [`crate::Translator::new`].
    pub unsafe fn new(base: u64) -> Self {
        Self { base }
    }

    pub fn address(self, offset: u32) -> u64 {
        self.base + u64::from(offset)
    }

    /// The offset of `address`, if it is in a block.
    pub fn offset_in_code(self, address: u64) -> Option<u32> {
        u32::try_from(address.wrapping_sub(self.base)).ok().filter(|&offset| offset < STUBS)
    }

    pub fn write(self, offset: u32, bytes: &[u8]) {
        assert!(offset as usize + bytes.len() <= TABLES as usize);
        // SAFETY: nothing refers to this part of the region, and none of its code is running.
        unsafe { (self.address(offset) as *mut u8).copy_from(bytes.as_ptr(), bytes.len()) };
    }

    pub fn read<const BYTES: usize>(self, offset: u32) -> [u8; BYTES] {
        assert!(offset as usize + BYTES <= TABLES as usize);
        // SAFETY: as above.
        unsafe { (self.address(offset) as *const [u8; BYTES]).read() }
    }

    pub fn word(self, offset: u32) -> u64 {
        u64::from_le_bytes(self.read(offset))
    }

    pub fn set_word(self, offset: u32, value: u64) {
        self.write(offset, &value.to_le_bytes());
    }
}

/// Hands out the rest of the region. There is one for each region.
pub struct RegionAllocator {
    region: Region,
    next: u64,
}

impl RegionAllocator {
    pub fn new(region: Region) -> Self {
        Self { region, next: TABLES.into() }
    }

    pub fn table<T>(&mut self, capacity: usize) -> Table<T> {
        let start = self.next.next_multiple_of(64);
        self.next = start + (capacity * size_of::<T>()) as u64;
        assert!(self.next <= REGION_BYTES && align_of::<T>() <= 64);
        Table { items: (self.region.base + start) as *mut T, length: 0, capacity }
    }
}

/// A vector that never moves, and whose unused room costs no memory.
pub struct Table<T> {
    items: *mut T,
    length: usize,
    capacity: usize,
}

impl<T: Copy> Table<T> {
    /// Returns its index.
    pub fn push(&mut self, item: T) -> u32 {
        assert!(self.length < self.capacity, "the cache is flushed before a table is full");
        // SAFETY: the table has that much of the region to itself.
        unsafe { self.items.add(self.length).write(item) };
        self.length += 1;
        self.length as u32 - 1
    }

    pub fn insert(&mut self, index: usize, item: T) {
        let last = self.push(item) as usize;
        self.copy_within(index..last, index + 1);
        self[index] = item;
    }

    pub fn remove(&mut self, index: usize) -> T {
        let item = self[index];
        self.copy_within(index + 1.., index);
        self.length -= 1;
        item
    }

    pub fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length);
    }

    pub fn room(&self) -> usize {
        self.capacity - self.length
    }
}

impl<T> Deref for Table<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        // SAFETY: that many items have been written.
        unsafe { core::slice::from_raw_parts(self.items, self.length) }
    }
}

impl<T> DerefMut for Table<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: that many items have been written.
        unsafe { core::slice::from_raw_parts_mut(self.items, self.length) }
    }
}
