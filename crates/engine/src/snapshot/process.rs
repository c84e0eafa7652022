//! A real process as Linux shows it to its parent: its mappings, its own pages and their bytes.

#![allow(unsafe_code)]

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use rangemap::RangeSet;
use tidelock_protocol::debug::decode;
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::mailbox::Mailbox;
use tidelock_protocol::parking::OwnPages;
use tidelock_protocol::snapshot::{MappedFile, Mapping};
use tidelock_protocol::spill::WINDOWS;

use super::pages::{length_of, pages_in, read_ranges};
use crate::guests;
use crate::parking::{MapsLine, PM_FILE, PM_MMAP_EXCLUSIVE, PM_PRESENT};

const MEMORY_FILE_NAME: &str = "/memfd:tidelock-store";
const INPUTS_NAME: &str = "/memfd:tidelock-inputs";

const PM_SWAP: u64 = 1 << 62;
/// The addresses that one read of `pagemap` covers.
const READ_BYTES: u64 = 32 << 20;
/// To read the entries of more than this, as of a sanitizer's shadow, would take seconds.
const MAX_READ_BYTES: u64 = 1 << 40;

// Linux 6.7's `PAGEMAP_SCAN`, and its categories of pages.
const PAGEMAP_SCAN: libc::Ioctl = 0xc060_6610_u32 as libc::Ioctl;
const PAGE_IS_FILE: u64 = 1 << 2;
const PAGE_IS_PRESENT: u64 = 1 << 3;
const PAGE_IS_SWAPPED: u64 = 1 << 4;
const PAGE_IS_PFNZERO: u64 = 1 << 5;

#[derive(Default)]
#[repr(C)]
struct PmScanArg {
    size: u64,
    flags: u64,
    start: u64,
    end: u64,
    walk_end: u64,
    vec: u64,
    vec_len: u64,
    max_pages: u64,
    category_inverted: u64,
    category_mask: u64,
    category_anyof_mask: u64,
    return_mask: u64,
}

/// A guest that sleeps.
pub struct Process(libc::pid_t);

impl Process {
    pub fn new(pid: u32) -> io::Result<Self> {
        let pid = guests::child(pid).ok_or_else(|| io::Error::other("a guest has gone"))?;
        Ok(Self(pid.as_raw_pid()))
    }

    /// Opens one of its files in `/proc`.
    pub fn open(&self, name: &str) -> io::Result<File> {
        File::open(format!("/proc/{}/{name}", self.0))
    }

    pub fn memory_file(&self, fd: i32) -> io::Result<File> {
        let path = format!("/proc/{}/fd/{fd}", self.0);
        if !fs::read_link(&path)?.to_string_lossy().starts_with(MEMORY_FILE_NAME) {
            return Err(io::Error::other("a guest has named something else as its memory file"));
        }
        File::options().read(true).write(true).open(path)
    }

    /// Its mappings, cut to the `wanted` addresses. `memory_files` has the inode and the descriptor of each.
    pub fn mappings(
        &self,
        wanted: &RangeSet<u64>,
        memory_files: &[(u64, i32)],
    ) -> io::Result<Vec<Mapping>> {
        let (mut mappings, mut text) = (Vec::new(), String::with_capacity(16 << 10));
        io::Read::read_to_string(&mut self.open("maps")?, &mut text)?;
        for line in text.lines() {
            add_mapping(line, wanted, memory_files, &mut mappings).ok_or_else(|| {
                io::Error::other(format!("a guest has an unknown mapping: {line}"))
            })?;
        }
        Ok(mappings)
    }

    /// The pages among its `private` mappings that are in no file. If it `may_scan`, it tries a way that takes no time
    /// for what is untouched, and that Linux lacks before 6.7.
    pub fn own_pages(&self, private: &RangeSet<u64>, may_scan: bool) -> io::Result<Vec<u64>> {
        self.find_pages(private, may_scan.then_some(PAGE_IS_FILE), PM_PRESENT)
    }

    /// Counts the pages among some `anonymous` ones that have had a store. A page that was only read shows Linux's one
    /// page of zeros. Without a scan that looks like a page which is shared, so it counts if the process `has_forked`.
    pub fn count_stored(
        &self,
        anonymous: &RangeSet<u64>,
        may_scan: bool,
        has_forked: bool,
    ) -> io::Result<u64> {
        if anonymous.is_empty() {
            return Ok(0);
        }
        let required = PM_PRESENT | if has_forked { 0 } else { PM_MMAP_EXCLUSIVE };
        let excluded = may_scan.then_some(PAGE_IS_FILE | PAGE_IS_PFNZERO);
        Ok(self.find_pages(anonymous, excluded, required)?.len() as u64)
    }

    /// Finds the pages that are swapped out, and those in memory that a scan has in no `excluded` category, or else whose
    /// entries have the `required` bits.
    fn find_pages(
        &self,
        private: &RangeSet<u64>,
        excluded: Option<u64>,
        required: u64,
    ) -> io::Result<Vec<u64>> {
        let pagemap = self.open("pagemap")?;
        let scanned = excluded.and_then(|excluded| scan(&pagemap, private, excluded).ok());
        scanned.map_or_else(|| read_entries(&pagemap, private, required), Ok)
    }

    /// Fills a buffer from some ranges of its memory, whatever their protection.
    /// `process_vm_readv` would pin the pages, and so give the process its own copy of all that it shares since a fork.
    pub fn read(&self, ranges: &[Range<u64>], into: &mut [u8]) -> io::Result<()> {
        read_ranges(&self.open("mem")?, u64::MAX, ranges, into)
    }

    pub fn write(&self, ranges: &[Range<u64>], from: &[u8]) -> io::Result<()> {
        let local = libc::iovec { iov_base: from.as_ptr().cast_mut().cast(), iov_len: from.len() };
        let part = |range: &Range<u64>| libc::iovec {
            iov_base: range.start as _,
            iov_len: length_of(range),
        };
        let remote = Vec::from_iter(ranges.iter().map(part));
        // SAFETY: the call only reads the buffer, and the other addresses are another process's.
        match unsafe {
            libc::process_vm_writev(self.0, &local, 1, remote.as_ptr(), remote.len() as _, 0)
        } {
            ..0 => Err(io::Error::last_os_error()),
            bytes if bytes as usize == from.len() => Ok(()),
            _ => Err(io::Error::other("a guest's page is out of reach")),
        }
    }
}

/// Answers the [`OwnPages`] in a host's `mailbox`. If Linux doesn't say, any number of them may have had a store.
pub fn count_own_pages(mailbox: &mut Mailbox) {
    let count = decode(mailbox.part.contents()).and_then(|OwnPages { pid, has_forked, ranges }| {
        let ranges = ranges.into_iter().filter(|range| !range.is_empty()).collect();
        Process::new(pid).ok()?.count_stored(&ranges, true, has_forked).ok()
    });
    mailbox.report.question = count.unwrap_or(u64::MAX);
}

/// Adds the `wanted` parts of a line of `/proc/PID/maps`. Returns `None` if they couldn't be made again.
fn add_mapping(
    line: &str,
    wanted: &RangeSet<u64>,
    memory_files: &[(u64, i32)],
    mappings: &mut Vec<Mapping>,
) -> Option<()> {
    let MapsLine { pages, protection, is_shared, rest } = MapsLine::parse(line)?;
    for range in wanted.overlapping(&pages) {
        let mut fields = rest.split_ascii_whitespace();
        let offset = u64::from_str_radix(fields.next()?, 16).ok()?;
        let inode: u64 = fields.nth(1)?.parse().ok()?;
        let file = match fields.next() {
            _ if inode == 0 && !is_shared => MappedFile::None,
            Some(INPUTS_NAME) => MappedFile::Inputs,
            Some(MEMORY_FILE_NAME) => {
                MappedFile::Memory(memory_files.iter().find(|file| file.0 == inode)?.1)
            }
            _ if WINDOWS.contains(&offset) => MappedFile::Spill,
            _ => return None,
        };
        let part = pages.start.max(range.start)..pages.end.min(range.end);
        let offset = offset + (part.start - pages.start);
        mappings.push(Mapping { pages: part, protection, is_shared, file, offset });
    }
    Some(())
}

fn scan(pagemap: &File, private: &RangeSet<u64>, excluded: u64) -> io::Result<Vec<u64>> {
    let (mut pages, mut regions) = (Vec::new(), [[0_u64; 3]; 256]);
    let mut request = PmScanArg {
        size: size_of::<PmScanArg>() as u64,
        start: private.first().map_or(0, |first| first.start),
        end: private.last().map_or(0, |last| last.end),
        vec_len: regions.len() as u64,
        category_inverted: excluded,
        category_mask: excluded,
        category_anyof_mask: PAGE_IS_PRESENT | PAGE_IS_SWAPPED,
        ..PmScanArg::default()
    };
    while request.start < request.end {
        request.vec = regions.as_mut_ptr().expose_provenance() as u64;
        // SAFETY: it writes only the request and the regions.
        let count = unsafe { libc::ioctl(pagemap.as_raw_fd(), PAGEMAP_SCAN, &raw mut request) };
        let found = &regions[..usize::try_from(count).map_err(|_| io::Error::last_os_error())?];
        for &[start, end, _] in found {
            for range in private.overlapping(start..end) {
                pages.extend(pages_in(start.max(range.start)..end.min(range.end)));
            }
        }
        request.start = request.walk_end.max(found.last().map_or(0, |last| last[1]));
    }
    Ok(pages)
}

fn read_entries(pagemap: &File, private: &RangeSet<u64>, required: u64) -> io::Result<Vec<u64>> {
    if private.iter().map(length_of).sum::<usize>() as u64 > MAX_READ_BYTES {
        return Err(io::Error::other(
            "before Linux 6.7, a guest that maps terabytes can't be saved",
        ));
    }
    let (mut pages, mut entries) = (Vec::new(), Vec::new());
    for range in private.iter() {
        for start in range.clone().step_by(READ_BYTES as usize) {
            let piece = start..range.end.min(start + READ_BYTES);
            entries.resize(length_of(&piece) / PAGE_BYTES as usize, [0; 8]);
            pagemap.read_exact_at(entries.as_flattened_mut(), start / PAGE_BYTES * 8)?;
            let is_own = |entry: u64| {
                (entry & required == required || entry & PM_SWAP != 0) && entry & PM_FILE == 0
            };
            let own = pages_in(piece)
                .zip(&entries)
                .filter(|&(_, &entry)| is_own(u64::from_le_bytes(entry)));
            pages.extend(own.map(|(address, _)| address));
        }
    }
    Ok(pages)
}
