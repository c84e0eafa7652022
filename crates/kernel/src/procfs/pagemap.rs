//! `/proc/PID/pagemap`: a word for each page, which agrees with `mincore`. As for an unprivileged reader, it names no frame.

use tidelock_protocol::layout::{PAGE_BYTES, USER_END};

use super::Subject;
use crate::memory;
use crate::prelude::*;

const ENTRY_BYTES: u64 = 8;
const PRESENT: u64 = 1 << 63;
const FILE_OR_SHARED: u64 = 1 << 61;
const EXCLUSIVE: u64 = 1 << 56;
/// A longer read is short.
const MAX_ENTRIES: u64 = 1 << 20;

pub fn read(kernel: &mut Kernel, subject: Subject, offset: u64, bytes: usize) -> Result<Vec<u8>> {
    let Ok(space) = subject.space(kernel) else { return Ok(Vec::new()) };
    if !(offset | bytes as u64).is_multiple_of(ENTRY_BYTES) {
        return Err(Errno::EINVAL.into());
    } else if space != kernel.spaces.here() {
        memory::update_residency(kernel, space)?;
    }
    let address = |page: u64| page.min(USER_END / PAGE_BYTES) * PAGE_BYTES;
    let (first, count) = (offset / ENTRY_BYTES, MAX_ENTRIES.min(bytes as u64 / ENTRY_BYTES));
    let pages = address(first)..address(first + count);
    let mut entries = vec![0_u64; ((pages.end - pages.start) / PAGE_BYTES) as usize];
    let platform = (space == kernel.spaces.here()).then_some(kernel.platform);
    let memory = kernel.spaces.memory(space);
    for (part, mapping) in memory.within(pages.clone()) {
        let is_private = mapping.is_committed() && !mapping.is_shared_memory();
        let present = match is_private {
            true => PRESENT | EXCLUSIVE,
            false if mapping.protection.is_empty() => continue,
            false if mapping.is_shared_memory() || mapping.file().is_some() => {
                PRESENT | FILE_OR_SHARED
            }
            false => PRESENT,
        };
        let own = &mut entries[((part.start - pages.start) / PAGE_BYTES) as usize..];
        for (entry, is_resident) in own.iter_mut().zip(memory.resident_pages(platform, part)) {
            *entry = present * u64::from(is_resident);
        }
    }
    Ok(entries.as_bytes().into())
}
