//! Asks Linux which pages take memory, of a process that is stopped in a visit.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rustix::fs::{SeekFrom, seek};
use tidelock_protocol::layout::{FIRST_MEMORY_FILE_FD, HEAP, PAGE_BYTES, SHIM, USER_END};
use tidelock_protocol::parking::{OWN_LIST, WINDOW};

// The bits of an entry of `/proc/PID/pagemap`.
pub const PM_MMAP_EXCLUSIVE: u64 = 1 << 56;
pub const PM_FILE: u64 = 1 << 61;
pub const PM_PRESENT: u64 = 1 << 63;
const PM_ENTRY_BYTES: usize = 8;
/// The addresses that one read of it covers.
const READ_BYTES: u64 = 32 << 20;
/// Reading across a gap of this size costs less than a second read.
const MAX_GAP_BYTES: u64 = 1 << 20;
/// A larger mapping, such as a sanitizer's shadow, would take seconds to go through.
const MAX_MAPPING_BYTES: u64 = 64 << 30;

#[derive(Clone, Copy)]
pub struct ResidentPage {
    pub address: u64,
    pub protection: u32,
}

#[derive(Default)]
pub struct Resident {
    /// By address.
    pub pages: Vec<ResidentPage>,
    /// How many real mappings the process has, if the pages are its private ones.
    pub mappings: u64,
}

/// A line of `/proc/PID/maps`.
pub struct MapsLine<'a> {
    pub pages: Range<u64>,
    pub protection: u32,
    pub is_shared: bool,
    /// The offset, the device, the inode and the name.
    pub rest: &'a str,
}

impl<'a> MapsLine<'a> {
    pub fn parse(line: &'a str) -> Option<Self> {
        let (start, rest) = line.split_once('-')?;
        let (end, rest) = rest.split_once(' ')?;
        let (letters, rest) = rest.split_once(' ')?;
        let &[read, write, execute, sharing] = letters.as_bytes() else { return None };
        let pages = u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?;
        let bit = |letter, bit: i32| if letter == b'-' { 0 } else { bit.cast_unsigned() };
        let protection = bit(read, libc::PROT_READ)
            | bit(write, libc::PROT_WRITE)
            | bit(execute, libc::PROT_EXEC);
        Some(Self { pages, protection, is_shared: sharing == b's', rest })
    }
}

/// The readable pages that only this process has, but for those that parking itself needs.
pub fn private(pid: u32, place: u64, takes_shared: bool) -> io::Result<Resident> {
    let maps = fs::read_to_string(format!("/proc/{pid}/maps"))?;
    let pagemap = File::open(format!("/proc/{pid}/pagemap"))?;
    let kept = [SHIM.start..place + HEAP.start, place + OWN_LIST..place + WINDOW.end];
    let pieces =
        Vec::from_iter(maps.lines().filter_map(private_mapping).flat_map(|(pages, protection)| {
            let starts = pages.clone().step_by(READ_BYTES as usize);
            starts.map(move |start| (start..pages.end.min(start + READ_BYTES), protection))
        }));
    let wanted = PM_PRESENT | if takes_shared { 0 } else { PM_MMAP_EXCLUSIVE };
    let (mut pages, mut entries) = (Vec::new(), Vec::new());
    for group in pieces.chunk_by(|(one, _), (next, _)| {
        next.start - one.end <= MAX_GAP_BYTES && one.start / READ_BYTES == next.start / READ_BYTES
    }) {
        let (start, end) = (group[0].0.start, group[group.len() - 1].0.end);
        entries.resize(((end - start) / PAGE_BYTES) as usize, [0; PM_ENTRY_BYTES]);
        pagemap.read_exact_at(
            entries.as_flattened_mut(),
            start / PAGE_BYTES * PM_ENTRY_BYTES as u64,
        )?;
        for (piece, protection) in group.iter().cloned() {
            let is_taken = |address: &u64| {
                let entry = u64::from_le_bytes(entries[((address - start) / PAGE_BYTES) as usize]);
                entry & (wanted | PM_FILE) == wanted
                    && !kept.iter().any(|kept| kept.contains(address))
            };
            let addresses = piece.step_by(PAGE_BYTES as usize).filter(is_taken);
            pages.extend(addresses.map(|address| ResidentPage { address, protection }));
        }
    }
    Ok(Resident { pages, mappings: maps.lines().count() as u64 })
}

/// The addresses and the protection in a line of `/proc/PID/maps`, if it is private and readable.
fn private_mapping(line: &str) -> Option<(Range<u64>, u32)> {
    let MapsLine { pages, protection, is_shared, .. } = MapsLine::parse(line)?;
    let is_fit = !is_shared && protection & libc::PROT_READ.cast_unsigned() != 0;
    let is_worth_it = pages.end <= USER_END && pages.end - pages.start <= MAX_MAPPING_BYTES;
    (is_fit && is_worth_it).then_some((pages, protection))
}

/// The pages of the host's shared heap, but for the first, whichever of its processes has written them.
pub fn heap(pid: u32, place: u64, heap_bytes: u64) -> io::Result<Resident> {
    let file = File::open(format!("/proc/{pid}/fd/{FIRST_MEMORY_FILE_FD}"))?;
    let protection = (libc::PROT_READ | libc::PROT_WRITE).cast_unsigned();
    let (mut pages, mut end) = (Vec::new(), PAGE_BYTES);
    while let Ok(start) = seek(&file, SeekFrom::Data(end))
        && start < heap_bytes
    {
        end = seek(&file, SeekFrom::Hole(start))?;
        let offsets = (start..end.min(heap_bytes)).step_by(PAGE_BYTES as usize);
        pages.extend(
            offsets.map(|offset| ResidentPage { address: place + HEAP.start + offset, protection }),
        );
    }
    Ok(Resident { pages, mappings: 0 })
}
