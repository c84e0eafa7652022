//! The block of shared memory that holds every input. It only grows, and what is written once is
//! never written again, so guests read it without locks.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::{MemfdFlags, memfd_create};
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::lower::Extent;

#[derive(Debug)]
pub(crate) struct Memory {
    writable: File,
    read_only: File,
    end: AtomicU64,
}

impl Memory {
    pub fn new() -> io::Result<Self> {
        let writable = File::from(memfd_create("tidelock-inputs", MemfdFlags::CLOEXEC)?);
        let read_only = File::open(format!("/proc/self/fd/{}", writable.as_raw_fd()))?;
        Ok(Self { writable, read_only, end: AtomicU64::new(0) })
    }

    pub fn read_only(&self) -> BorrowedFd<'_> {
        self.read_only.as_fd()
    }

    /// Stores `bytes` on pages of their own.
    pub fn append(&self, bytes: &[u8]) -> io::Result<Extent> {
        let length = bytes.len() as u64;
        let padded = length.next_multiple_of(PAGE_BYTES);
        let offset = self.end.fetch_add(padded, Ordering::Relaxed);
        self.writable.write_all_at(bytes, offset)?;
        self.writable.write_all_at(&vec![0; (padded - length) as usize], offset + length)?;
        Ok(Extent { offset, length })
    }
}
