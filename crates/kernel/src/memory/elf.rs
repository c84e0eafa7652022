//! Reads the little of an ELF file that `execve` needs, and checks all of it, so that the loader
//! can do arithmetic on an [`Image`] freely and can't fail once the old program is gone.

use alloc::vec::Vec;
use core::ops::Range;

use linux_raw_sys::elf_uapi::{
    PF_R, PF_W, PF_X, PT_DYNAMIC, PT_GNU_EH_FRAME, PT_GNU_STACK, PT_INTERP, PT_LOAD,
};
use tidelock_protocol::layout::{PAGE_BYTES, USER_END};
use zerocopy::IntoBytes;

use super::{page_down, page_up};
pub use crate::elf::*;
use crate::platform::Protection;

/// Linux's limit on the table of program headers.
const MAX_TABLE_BYTES: u64 = 65536;
const MAX_PATH_BYTES: u64 = 4096;

/// The file is not a program that Linux on x86-64 would run.
#[derive(Debug, PartialEq, Eq)]
pub enum Malformed {
    Headers,
    /// Linux finds this out only when the old program is gone, and so after it has opened the linker.
    Segments {
        interpreter: Option<Range<u64>>,
    },
}

/// A part of the file that is to be in memory. Addresses are those that it was linked for.
#[derive(Clone, Debug)]
pub struct Segment {
    pub address: u64,
    pub offset: u64,
    pub file_bytes: u64,
    pub memory_bytes: u64,
    pub protection: Protection,
}

#[derive(Debug)]
pub struct Image {
    /// Whether it may be loaded anywhere.
    pub movable: bool,
    pub entry: u64,
    /// Never empty.
    pub segments: Vec<Segment>,
    /// The pages from the lowest segment to the highest.
    pub extent: Range<u64>,
    pub alignment: u64,
    /// Where in the file the path of the dynamic linker is, with its NUL.
    pub interpreter: Option<Range<u64>>,
    /// Where in the file the dynamic section is.
    pub dynamic: Option<Range<u64>>,
    /// The addresses of `.eh_frame_hdr`, unchecked.
    pub unwinding_index: Option<Range<u64>>,
    pub executable_stack: bool,
    pub program_headers_address: u64,
    pub program_header_count: u16,
}

impl Header {
    /// Where the program headers are, in a file of `file_bytes`.
    fn table(&self, file_bytes: u64) -> Result<Range<u64>, Malformed> {
        let bytes = u64::from(self.program_header_count) * u64::from(self.program_header_bytes);
        require(self.magic == MAGIC && self.machine == EM_X86_64)?;
        require(matches!(self.kind, ET_EXEC | ET_DYN))?;
        require(usize::from(self.program_header_bytes) == size_of::<ProgramHeader>())?;
        require((1..=MAX_TABLE_BYTES).contains(&bytes))?;
        within(self.program_headers_offset, bytes, file_bytes)
    }
}

impl Image {
    /// `read` is only asked for bytes that a file of `file_bytes` has.
    pub fn read(file_bytes: u64, mut read: impl FnMut(u64, &mut [u8])) -> Result<Self, Malformed> {
        let mut header = Header::default();
        within(0, size_of::<Header>() as u64, file_bytes)?;
        read(0, header.as_mut_bytes());
        let place = header.table(file_bytes)?;
        let mut table = alloc::vec![ProgramHeader::default(); header.program_header_count.into()];
        read(place.start, table.as_mut_bytes());
        Self::parse(&header, &table, file_bytes)
    }

    fn parse(header: &Header, table: &[ProgramHeader], file_bytes: u64) -> Result<Self, Malformed> {
        let interpreter = table.iter().find(|entry| entry.kind == PT_INTERP).map(|entry| {
            require((2..=MAX_PATH_BYTES).contains(&entry.file_bytes))?;
            within(entry.offset, entry.file_bytes, file_bytes)
        });
        let interpreter = interpreter.transpose()?;
        let bad_segments = |_| Malformed::Segments { interpreter: interpreter.clone() };
        let mut image = Self {
            movable: header.kind == ET_DYN,
            entry: header.entry,
            segments: Vec::new(),
            extent: Range { start: u64::MAX, end: 0 },
            alignment: PAGE_BYTES,
            interpreter: interpreter.clone(),
            dynamic: None,
            unwinding_index: None,
            executable_stack: false,
            program_headers_address: 0,
            program_header_count: header.program_header_count,
        };
        for entry in table {
            match entry.kind {
                PT_LOAD if entry.memory_bytes > 0 => {
                    image.add(header, entry, file_bytes).map_err(bad_segments)?
                }
                PT_DYNAMIC => {
                    image.dynamic = within(entry.offset, entry.file_bytes, file_bytes).ok()
                }
                PT_GNU_EH_FRAME => {
                    image.unwinding_index =
                        Some(entry.address..entry.address.wrapping_add(entry.file_bytes))
                }
                PT_GNU_STACK => image.executable_stack = entry.flags & PF_X != 0,
                _ => {}
            }
        }
        require(!image.segments.is_empty() && image.entry < image.extent.end)
            .map_err(bad_segments)?;
        Ok(image)
    }

    fn add(
        &mut self,
        header: &Header,
        entry: &ProgramHeader,
        file_bytes: u64,
    ) -> Result<(), Malformed> {
        let memory = within(entry.address, entry.memory_bytes, USER_END)?;
        require(entry.file_bytes <= entry.memory_bytes)?;
        if entry.file_bytes > 0 {
            require(entry.address % PAGE_BYTES == entry.offset % PAGE_BYTES)?;
            let in_file = within(entry.offset, entry.file_bytes, file_bytes)?;
            if in_file.contains(&header.program_headers_offset) {
                self.program_headers_address =
                    entry.address + (header.program_headers_offset - entry.offset);
            }
        }
        if entry.alignment.is_power_of_two() && entry.alignment < USER_END {
            self.alignment = self.alignment.max(entry.alignment);
        }
        self.extent.start = self.extent.start.min(page_down(memory.start));
        self.extent.end = self.extent.end.max(page_up(memory.end));
        let mut protection = Protection::empty();
        protection.set(Protection::READ, entry.flags & PF_R != 0);
        protection.set(Protection::WRITE, entry.flags & PF_W != 0);
        protection.set(Protection::EXECUTE, entry.flags & PF_X != 0);
        self.segments.push(Segment {
            address: entry.address,
            offset: entry.offset,
            file_bytes: entry.file_bytes,
            memory_bytes: entry.memory_bytes,
            protection,
        });
        Ok(())
    }
}

fn require(holds: bool) -> Result<(), Malformed> {
    if holds { Ok(()) } else { Err(Malformed::Headers) }
}

fn within(start: u64, bytes: u64, limit: u64) -> Result<Range<u64>, Malformed> {
    let end = start.checked_add(bytes).filter(|&end| end <= limit);
    Ok(start..end.ok_or(Malformed::Headers)?)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn read(file: &[u8]) -> Result<Image, Malformed> {
        Image::read(file.len() as u64, |offset, into| {
            into.copy_from_slice(&file[offset as usize..][..into.len()]);
        })
    }

    #[test]
    fn the_vdso_is_a_shared_object_of_one_page() {
        let image = read(&crate::memory::vdso::image(false)).unwrap();
        assert!(image.movable);
        assert_eq!(image.extent, 0..PAGE_BYTES);
    }

    proptest! {
        #[test]
        fn a_damaged_file_is_refused_or_stays_in_bounds(
            damage in prop::collection::vec((2..22_usize, any::<u64>(), 0..64_u32), 1..4),
            cut_bytes in 0..1000_usize,
        ) {
            let mut file = crate::memory::vdso::image(false);
            for (word, value, shift) in damage {
                file[word * 8..][..8].copy_from_slice(&(value >> shift).to_le_bytes());
            }
            file.truncate(if cut_bytes % 4 == 0 { cut_bytes } else { file.len() });
            if let Ok(image) = read(&file) {
                prop_assert!(image.extent.start < image.extent.end && image.extent.end <= USER_END);
                for segment in image.segments.iter().filter(|segment| segment.file_bytes > 0) {
                    prop_assert!(segment.offset + segment.file_bytes <= file.len() as u64);
                    prop_assert!(segment.address + segment.memory_bytes <= image.extent.end);
                }
            }
        }
    }
}
