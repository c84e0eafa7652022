//! The block of shared memory that holds every input. It only grows, and what is written once is
//! never written again, so guests read it without locks.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::os::unix::fs::FileExt;
use std::sync::{Mutex, PoisonError, RwLock};

use rustix::fs::{MemfdFlags, memfd_create};
use tidelock_protocol::layout::{MIRRORED_BYTES, PAGE_BYTES};
use tidelock_protocol::lower::Extent;

use crate::lock;

static ZEROS: [u8; 64 << 10] = [0; 64 << 10];
const HUGE_PAGE_BYTES: u64 = 2 << 20;
/// A huge page can cost milliseconds to get, and saves each process that starts some 80 µs.
const PROCESSES_PER_HUGE_PAGE: u64 = 32;

#[derive(Debug)]
pub(crate) struct Memory {
    writable: File,
    read_only: File,
    fill: Mutex<Fill>,
    /// Each has a copy of the first [`MIRRORED_BYTES`]. Whoever takes both locks takes `fill` first.
    mirrors: RwLock<Vec<File>>,
}

#[derive(Debug, Default)]
struct Fill {
    /// The file goes on from here to a whole number of huge pages.
    end: u64,
    /// So many of those, from the first on, have been made huge.
    huge_pages: u64,
    processes: u64,
}

fn create_file() -> io::Result<File> {
    Ok(memfd_create("tidelock-inputs", MemfdFlags::CLOEXEC)?.into())
}

impl Memory {
    pub fn new() -> io::Result<Self> {
        Self::in_file(create_file()?)
    }

    /// `writable` must be empty.
    pub fn in_file(writable: File) -> io::Result<Self> {
        let read_only = File::open(format!("/proc/self/fd/{}", writable.as_raw_fd()))?;
        Ok(Self { writable, read_only, fill: Mutex::default(), mirrors: RwLock::default() })
    }

    /// Returns the descriptors of so many mirrors, which stay open for as long as this does.
    pub fn mirrors(&self, count: usize) -> io::Result<Vec<RawFd>> {
        let fill = lock(&self.fill);
        let mut mirrors = self.mirrors.write().unwrap_or_else(PoisonError::into_inner);
        while mirrors.len() < count {
            let (mirror, end) = (create_file()?, fill.end.next_multiple_of(HUGE_PAGE_BYTES));
            for (number, offset) in
                (0..).zip((0..end.min(MIRRORED_BYTES)).step_by(HUGE_PAGE_BYTES as usize))
            {
                mirror.write_all_at(
                    &self.read(Extent { offset, length: HUGE_PAGE_BYTES })?,
                    offset,
                )?;
                if number < fill.huge_pages {
                    make_huge(&mirror, offset);
                }
            }
            mirrors.push(mirror);
        }
        Ok(mirrors[..count].iter().map(File::as_raw_fd).collect())
    }

    /// Has `change` change each file that holds the byte at `offset`. No mirror is made meanwhile.
    fn in_each_file(
        &self,
        offset: u64,
        change: impl Fn(&File) -> io::Result<()>,
    ) -> io::Result<()> {
        let mirrors = self.mirrors.read().unwrap_or_else(PoisonError::into_inner);
        mirrors
            .iter()
            .filter(|_| offset < MIRRORED_BYTES)
            .chain([&self.writable])
            .try_for_each(change)
    }

    pub fn count_processes(&self, more: u64) {
        let mut fill = lock(&self.fill);
        fill.processes += more;
        self.make_huge_what_pays(&mut fill);
    }

    pub fn read_only(&self) -> BorrowedFd<'_> {
        self.read_only.as_fd()
    }

    /// Stores `bytes` on pages of their own. Long runs of zeros stay holes.
    pub fn append(&self, bytes: &[u8]) -> io::Result<Extent> {
        let length = bytes.len() as u64;
        let offset = self.reserve(&mut lock(&self.fill), length.next_multiple_of(PAGE_BYTES))?;
        self.write_reserved(offset, bytes)
    }

    /// Keeps `range` for [`Self::write_reserved`]. Returns false if the memory has already grown into it.
    pub fn reserve_range(&self, range: Range<u64>) -> io::Result<bool> {
        let mut fill = lock(&self.fill);
        if range.start < fill.end {
            return Ok(false);
        }
        let bytes = range.end.next_multiple_of(PAGE_BYTES) - fill.end;
        self.reserve(&mut fill, bytes).map(|_| true)
    }

    pub fn write_reserved(&self, offset: u64, bytes: &[u8]) -> io::Result<Extent> {
        for (at, piece) in (offset..).step_by(ZEROS.len()).zip(bytes.chunks(ZEROS.len())) {
            if piece != &ZEROS[..piece.len()] {
                self.in_each_file(at, |file| file.write_all_at(piece, at))?;
            }
        }
        Ok(Extent { offset, length: bytes.len() as u64 })
    }

    pub fn read(&self, extent: Extent) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; extent.length as usize];
        self.read_only.read_exact_at(&mut bytes, extent.offset).map(|()| bytes)
    }

    /// Replaces what was appended first, which no guest may have been given.
    pub fn write_header(&self, bytes: &[u8]) -> io::Result<()> {
        self.writable.write_all_at(bytes, 0)
    }

    fn reserve(&self, fill: &mut Fill, bytes: u64) -> io::Result<u64> {
        let offset = fill.end;
        let new = offset.next_multiple_of(HUGE_PAGE_BYTES)..offset + bytes;
        // Linux makes no huge page of a mere hole.
        for start in new.step_by(HUGE_PAGE_BYTES as usize) {
            self.in_each_file(start, |file| file.write_all_at(&[0], start + HUGE_PAGE_BYTES - 1))?;
        }
        fill.end += bytes;
        self.make_huge_what_pays(fill);
        Ok(offset)
    }

    fn make_huge_what_pays(&self, fill: &mut Fill) {
        let paid_for = fill.processes / PROCESSES_PER_HUGE_PAGE;
        while fill.huge_pages < paid_for.min(fill.end.div_ceil(HUGE_PAGE_BYTES)) {
            let offset = fill.huge_pages * HUGE_PAGE_BYTES;
            let _never_fails = self.in_each_file(offset, |file| {
                make_huge(file, offset);
                Ok(())
            });
            fill.huge_pages += 1;
        }
    }
}

/// Linux maps 16 pages of a file at each fault, and locks and counts each small page on the way
/// in and out. With one huge page behind them it does that once. Before 6.1 it refuses.
fn make_huge(file: &File, offset: u64) {
    let (bytes, fd) = (HUGE_PAGE_BYTES as usize, file.as_raw_fd());
    let reserved = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
    // SAFETY: it makes a mapping at an address of Linux's choosing, and changes only that.
    unsafe {
        let room = libc::mmap(std::ptr::null_mut(), 2 * bytes, 0, reserved, -1, 0);
        if room != libc::MAP_FAILED {
            let page = room.byte_add(room.align_offset(bytes));
            let shared = libc::MAP_SHARED | libc::MAP_FIXED;
            libc::mmap(page, bytes, libc::PROT_READ, shared, fd, offset as i64);
            libc::madvise(page, bytes, libc::MADV_COLLAPSE);
            libc::munmap(room, 2 * bytes);
        }
    }
}
