//! What an ELF file says about where its code and its functions are. Any of it may be a lie or
//! absent: addresses are bounded here, so that the rest of the crate can do plain arithmetic.

use std::ops::Range;
use std::sync::OnceLock;

use gimli::{BaseAddresses, CieOrFde, EhFrame, UnwindSection};
use object::LittleEndian as Little;
use object::elf::{self, FileHeader64, ProgramHeader64};
use object::read::elf::{Dyn, FileHeader, ProgramHeader, SectionHeader, SectionTable, Sym};
use tidelock_protocol::layout::{PAGE_BYTES, USER_END};

use crate::Edit;

type Sections<'a> = SectionTable<'a, FileHeader64<Little>>;

/// Outside known functions, code is decoded in blocks of this size, and a margin around them.
const BLOCK_BYTES: u64 = 4096;
const MARGIN_BYTES: u64 = 1024;

/// Linux maps nothing below this.
const LOWEST_MAPPING: u64 = 0x1_0000;

/// Executable bytes, in which data may be mixed.
#[derive(Clone, Copy)]
pub(crate) struct Code<'a> {
    pub bytes: &'a [u8],
    pub address: u64,
    offset: usize,
}

impl<'a> Code<'a> {
    pub fn addresses(&self) -> Range<u64> {
        self.address..self.address + self.bytes.len() as u64
    }

    pub fn offsets(&self) -> Range<usize> {
        self.offset..self.offset + self.bytes.len()
    }

    pub fn slice(&self, addresses: Range<u64>) -> &'a [u8] {
        &self.bytes[(addresses.start - self.address) as usize..]
            [..(addresses.end - addresses.start) as usize]
    }

    pub fn offset_of(&self, address: u64) -> usize {
        self.offset + (address - self.address) as usize
    }

    pub fn edit(&self, address: u64, bytes: Vec<u8>) -> Edit {
        Edit { offset: self.offset_of(address), address, bytes }
    }

    fn narrow(&self, address: u64, length: u64) -> Option<Self> {
        let start = address.checked_sub(self.address)? as usize;
        let bytes = self.bytes.get(start..)?.get(..length as usize)?;
        Some(Self { bytes, address, offset: self.offset + start })
    }
}

/// A stretch of code to decode in one go.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Region {
    pub addresses: Range<u64>,
    pub kind: RegionKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RegionKind {
    Function,
    /// Between functions. Each end is the gap's own, or a cut that may split an instruction.
    Gap {
        cut_start: bool,
        cut_end: bool,
    },
}

pub(crate) struct Image<'a> {
    /// In order, and disjoint.
    pub code: Vec<Code<'a>>,
    /// The address and the bytes of each segment.
    segments: Vec<(u64, &'a [u8])>,
    /// From the page of the lowest address, to the highest.
    pub addresses: Range<u64>,
    /// How many bytes of trampolines there can be.
    pub room_below: u64,
    /// Ordered by their starts, which all differ.
    functions: Vec<Range<u64>>,
    /// The starts of those that `.eh_frame` describes, in order.
    unwound: Vec<u64>,
    /// Whether it has Go's table, which does the same for all of Go's functions.
    has_go_table: bool,
    /// The addresses of symbols that have no size, and don't say that they are data.
    labels: Vec<u64>,
    /// The targets of [`Self::long_branches`], in order.
    far_targets: OnceLock<Vec<u64>>,
    /// See [`Self::entries_in`].
    entries: OnceLock<Vec<(u64, Option<u64>)>>,
}

impl<'a> Image<'a> {
    pub fn parse(file: &'a [u8]) -> Option<Self> {
        let header = FileHeader64::<Little>::parse(file).ok()?;
        header.endian().ok().filter(|_| header.e_machine(Little) == elf::EM_X86_64)?;
        let segments = header.program_headers(Little, file).ok()?;
        let loads = || segments.iter().filter(|segment| segment.p_type(Little) == elf::PT_LOAD);
        let lowest = loads().map(|load| load.p_vaddr(Little)).min()? / PAGE_BYTES * PAGE_BYTES;
        let ends = loads().map(|load| load.p_vaddr(Little).saturating_add(load.p_memsz(Little)));
        let highest = ends.max().filter(|&highest| highest <= USER_END)?;
        let room_below = match header.e_type(Little) {
            // The dynamic linker would change an instruction, and not its copy.
            _ if relocates_code(segments, file) => 0,
            elf::ET_EXEC => lowest.saturating_sub(LOWEST_MAPPING),
            elf::ET_DYN => u64::MAX,
            _ => return None,
        };
        let sections = header.sections(Little, file).unwrap_or_default();
        let executable: Vec<_> = loads().filter_map(|load| executable_bytes(load, file)).collect();
        let unwind_ranges = unwind_ranges(&sections, file).unwrap_or_default();
        let mut unwound = Vec::from_iter(unwind_ranges.iter().map(|function| function.start));
        unwound.sort_unstable();
        let mut names = sections.iter().flat_map(|section| sections.section_name(Little, section));
        Some(Self {
            unwound,
            segments: Vec::from_iter(
                loads()
                    .filter_map(|load| Some((load.p_vaddr(Little), load.data(Little, file).ok()?))),
            ),
            has_go_table: names.any(|name| name.ends_with(b".gopclntab")),
            code: code_sections(executable, &sections),
            addresses: lowest..highest,
            room_below,
            functions: functions(unwind_ranges, &sections, file),
            labels: labels(&sections, file),
            far_targets: OnceLock::new(),
            entries: OnceLock::new(),
        })
    }

    pub fn holds_code(&self, address: u64) -> bool {
        self.code_at(address).is_some()
    }

    /// The rest of the segment that has `address`.
    pub fn bytes_from(&self, address: u64) -> &'a [u8] {
        let rest = |&(start, bytes): &(u64, &'a [u8])| {
            bytes.get(address.checked_sub(start)? as usize..).filter(|rest| !rest.is_empty())
        };
        self.segments.iter().find_map(rest).unwrap_or_default()
    }

    pub fn holds_data(&self, address: u64) -> bool {
        self.addresses.contains(&address) && !self.holds_code(address)
    }

    /// Whether the file says how to unwind the function that begins at `start`.
    pub fn can_unwind(&self, start: u64) -> bool {
        self.has_go_table || self.unwound.binary_search(&start).is_ok()
    }

    pub fn code_at(&self, address: u64) -> Option<&Code<'a>> {
        let next = self.code.partition_point(|code| code.address <= address);
        self.code[..next].last().filter(|code| code.addresses().contains(&address))
    }

    /// The place and the target of all that would be a direct branch of four bytes' reach, were it an
    /// instruction.
    fn long_branches(&self) -> impl Iterator<Item = (u64, u64)> {
        self.code.iter().flat_map(|&Code { bytes, address, .. }| {
            memchr::memchr3_iter(0xe8, 0xe9, 0x0f, bytes).filter_map(move |at| {
                let length = match bytes[at..] {
                    [0x0f, 0x80..=0x8f, ..] => 6,
                    [0x0f, ..] => return None,
                    _ => 5,
                };
                let distance = i32::from_le_bytes(*bytes.get(at..at + length)?.last_chunk()?);
                let source = address + at as u64;
                Some((source, (source + length as u64).wrapping_add_signed(distance.into())))
            })
        })
    }

    /// Whether any bytes of the file could be a direct branch into `targets`, which lie in `code`.
    /// The caller has seen to the short ones among the `known` addresses.
    pub fn may_branch_into(&self, code: &Code, targets: &Range<u64>, known: &Range<u64>) -> bool {
        let bounds = code.addresses();
        let near = targets.start.saturating_sub(130).max(bounds.start)
            ..(targets.end + 130).min(bounds.end);
        let is_short_branch = |(bytes, source): (&[u8], u64)| {
            matches!(bytes[0], 0x70..=0x7f | 0xe0..=0xe3 | 0xeb)
                && !known.contains(&source)
                && targets
                    .contains(&(source + 2).wrapping_add_signed(bytes[1].cast_signed().into()))
        };
        let far = self.far_targets.get_or_init(|| {
            let all = self.long_branches().map(|(_, target)| target);
            let mut far = Vec::from_iter(all.filter(|&target| self.holds_code(target)));
            far.sort_unstable();
            far
        });
        let next = far.get(far.partition_point(|&target| target < targets.start));
        code.slice(near.clone()).windows(2).zip(near).any(is_short_branch)
            || next.is_some_and(|target| targets.contains(target))
    }

    /// Where routines may start between the known functions, in order: at a label, or at the target of
    /// what may be a branch, whose address is then given.
    pub fn entries_in(&self, addresses: Range<u64>) -> &[(u64, Option<u64>)] {
        let entries = self.entries.get_or_init(|| {
            let called = self.long_branches().map(|(source, target)| (target, Some(source)));
            let is_in_gap = |&(start, _): &(u64, _)| {
                self.code_at(start).is_some_and(|code| {
                    self.region_around(code, start).kind != RegionKind::Function
                })
            };
            let labelled = self.labels.iter().map(|&label| (label, None));
            let mut entries = Vec::from_iter(called.chain(labelled).filter(is_in_gap));
            entries.sort_unstable();
            // A few callers are enough to find a real one among them.
            let same_starts = entries.chunk_by(|one, other| one.0 == other.0);
            same_starts.flat_map(|same| same.iter().take(4).copied()).collect()
        });
        let [first, end] =
            [addresses.start, addresses.end].map(|at| entries.partition_point(|it| it.0 < at));
        &entries[first..end]
    }

    pub fn region_around(&self, code: &Code, address: u64) -> Region {
        let bounds = code.addresses();
        let next = self.functions.partition_point(|function| function.start <= address);
        let end = self.functions.get(next).map_or(bounds.end, |next| next.start.min(bounds.end));
        let start = match self.functions[..next].last().filter(|last| last.start >= bounds.start) {
            Some(function) if address < function.end => {
                let addresses = function.start..function.end.min(end);
                return Region { addresses, kind: RegionKind::Function };
            }
            Some(function) => function.end,
            None => bounds.start,
        };
        let block = address / BLOCK_BYTES * BLOCK_BYTES;
        let addresses = start.max(block.saturating_sub(MARGIN_BYTES))
            ..end.min(block + BLOCK_BYTES + MARGIN_BYTES);
        let kind =
            RegionKind::Gap { cut_start: addresses.start > start, cut_end: addresses.end < end };
        Region { addresses, kind }
    }
}

fn relocates_code(segments: &[ProgramHeader64<Little>], file: &[u8]) -> bool {
    let dynamic = segments.iter().find_map(|segment| segment.dynamic(Little, file).ok()?);
    dynamic.unwrap_or_default().iter().any(|entry| match entry.d_tag(Little) {
        elf::DT_TEXTREL => true,
        elf::DT_FLAGS => entry.d_val(Little) & elf::DF_TEXTREL.0 != 0,
        _ => false,
    })
}

fn executable_bytes<'a>(load: &ProgramHeader64<Little>, file: &'a [u8]) -> Option<Code<'a>> {
    let bytes = load.data(Little, file).ok()?;
    let sound = load.p_filesz(Little) <= load.p_memsz(Little) && !bytes.is_empty();
    (sound && load.p_flags(Little).contains(elf::PF_X)).then(|| Code {
        bytes,
        address: load.p_vaddr(Little),
        offset: load.p_offset(Little) as usize,
    })
}

/// Older linkers put constants in the executable segment. Sections, if there are any, tell.
fn code_sections<'a>(segments: Vec<Code<'a>>, sections: &Sections) -> Vec<Code<'a>> {
    let mut code: Vec<_> = sections
        .iter()
        .filter(|section| section.sh_flags(Little).contains(elf::SHF_EXECINSTR))
        .filter_map(|section| {
            let (address, length) = (section.sh_addr(Little), section.sh_size(Little));
            segments.iter().find_map(|segment| segment.narrow(address, length))
        })
        .collect();
    if code.is_empty() {
        code = segments;
    }
    code.sort_by_key(|code| code.address);
    code.dedup_by(|next, kept| {
        next.address < kept.addresses().end || next.offset < kept.offset + kept.bytes.len()
    });
    code
}

/// Adds those that have a symbol to `functions`.
fn functions(mut functions: Vec<Range<u64>>, sections: &Sections, file: &[u8]) -> Vec<Range<u64>> {
    for table in [elf::SHT_SYMTAB, elf::SHT_DYNSYM] {
        for symbol in sections.symbols(Little, file, table).unwrap_or_default().iter() {
            if symbol.st_type() == elf::STT_FUNC {
                let start = symbol.st_value(Little);
                functions.push(start..start.saturating_add(symbol.st_size(Little)));
            }
        }
    }
    functions.retain(|function| !function.is_empty());
    functions.sort_unstable_by_key(|function| (function.start, function.end));
    functions.dedup_by_key(|function| function.start);
    functions
}

fn labels(sections: &Sections, file: &[u8]) -> Vec<u64> {
    let tables = [elf::SHT_SYMTAB, elf::SHT_DYNSYM]
        .map(|it| sections.symbols(Little, file, it).unwrap_or_default());
    let symbols = tables.iter().flat_map(|table| table.iter());
    let labels = symbols.filter(|it| {
        it.st_size(Little) == 0 && matches!(it.st_type(), elf::STT_NOTYPE | elf::STT_FUNC)
    });
    labels.map(|label| label.st_value(Little)).collect()
}

/// Stripped files keep their unwind tables, which name nearly every function that a compiler made.
fn unwind_ranges(sections: &Sections, file: &[u8]) -> Option<Vec<Range<u64>>> {
    let (_, section) = sections.section_by_name(Little, b".eh_frame")?;
    let table = EhFrame::new(section.data(Little, file).ok()?, gimli::LittleEndian);
    let bases = BaseAddresses::default().set_eh_frame(section.sh_addr(Little));
    let (mut entries, mut ranges) = (table.entries(&bases), Vec::new());
    while let Ok(Some(entry)) = entries.next() {
        // A signal trampoline's entry starts a byte early, in the middle of another instruction.
        if let CieOrFde::Fde(partial) = entry
            && let Ok(entry) = partial.parse(EhFrame::cie_from_offset)
            && !entry.is_signal_trampoline()
        {
            ranges.push(entry.initial_address()..entry.end_address());
        }
    }
    Some(ranges)
}
