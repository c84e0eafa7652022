//! Takes newlines out of the names in gdb's copy of a program. gdb prints a name as it is, and the
//! relay, which spells out every other control character, can't tell its newline from gdb's own.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::fmt::Display;
use std::ops::Range;

use gimli::{
    AttributeValue, DebugLineOffset, Dwarf, DwarfFileType, DwarfPackage, EndianSlice,
    LineInstruction, LittleEndian, MacroEntry, MacroString,
};
use object::elf::{
    EM_X86_64, R_X86_64_32, R_X86_64_64, R_X86_64_DTPOFF32, R_X86_64_DTPOFF64, R_X86_64_NONE,
    SHF_ALLOC, SHF_COMPRESSED, SHT_CREL, SHT_DYNAMIC, SHT_GNU_VERDEF, SHT_GNU_VERNEED, SHT_NOBITS,
    SHT_NOTE, SHT_PROGBITS, SHT_REL, SHT_RELA, SHT_STRTAB, SHT_SYMTAB, SectionType,
};
use object::read::elf::{ElfFile64, ElfSection64, FileHeader, SectionHeader};
use object::{
    CompressedData, CompressionFormat, Object, ObjectKind, ObjectSection, ObjectSymbol, ReadRef,
    RelocationFlags, RelocationTarget, SymbolSection,
};
use tidelock_untrusted::budget;

use crate::ctf;
use crate::generated::{DESCRIPTOR, MAX_ADDRESS};
use crate::supplement::{self, ENTRIES, OF_MACROS, Records};

type Result<T> = std::result::Result<T, Box<dyn Error>>;
type Bytes<'a> = EndianSlice<'a, LittleEndian>;
type File<'a> = ElfFile64<'a, object::LittleEndian>;
type Section<'a, 'file> = ElfSection64<'a, 'file, object::LittleEndian>;
/// By name.
type Sections<'a> = BTreeMap<String, Vec<Cow<'a, [u8]>>>;

/// Of 64 bits, and little-endian.
pub const ELF_MAGIC: &[u8] = b"\x7fELF\x02\x01";
/// How the kinds of object begin that gdb reads: ELF, PE, three of COFF, and two that are text.
const FORMATS: [&[u8]; 7] =
    [b"\x7fELF", b"MZ", b"\x64\x86", b"\x4c\x01", b"\0\0\xff\xff", b"%", b"$$"];
pub const STAND_IN: u8 = b'?';
/// DWARF's strings, which are names or the values of constants.
const TABLES: [&str; 3] = [".debug_str", ".debug_str.dwo", ".debug_line_str"];
const STABS: &str = ".stabstr";
/// These begin with the name of another file.
const LINKS: [&str; 3] = [".gnu_debuglink", ".gnu_debugaltlink", ".interp"];
const SCRIPTS: &str = ".debug_gdb_scripts";
/// DTrace's probes. We don't parse them, so whatever looks like a newline counts as one.
const SHT_SUNW_DOF: SectionType = SectionType(0x6fff_fff4);
/// It holds a compressed program with more symbols.
const INNER_PROGRAM: &str = ".gnu_debugdata";
const COMPRESSED: &str = "a compressed or relocated name in it would have to be changed";
const DISGUISED: &str = "a section is compressed in an unusual way";
const RELOCATION: &str = "its debugging information has an unusual relocation";
const OVERLAP: &str = "its sections overlap";
const SHARED: &str = "a name that it shares with another file has a newline";
const FAR: &str = "it has an address that no process can have";

/// For the name of a thread or a file.
pub fn on_one_line(name: &[u8]) -> Vec<u8> {
    name.iter().map(|&byte| if byte == b'\n' { STAND_IN } else { byte }).collect()
}

/// For the name of a library, which gdb gets in XML.
pub fn in_xml(name: &[u8]) -> String {
    String::from_utf8_lossy(name).replace(|it| matches!(it, ..' ' | '\u{fffe}' | '\u{ffff}'), "?")
}

/// Whether gdb could read symbols from a file that begins so. Any other is for a reader that the user loads.
pub fn is_object(start: &[u8]) -> bool {
    FORMATS.iter().any(|it| start.starts_with(it))
}

/// Replaces each with `?`, and tags the descriptor of `generated.rs`. If that can't be done, it leaves
/// no names at all, and says so of `what`. Returns whether anything has changed.
pub fn clean(object: &mut [u8], what: impl Display, records: Option<&Records>) -> bool {
    // Of Tektronix's format only the records of type 3 have names. Many a source for Yacc or Lex begins like it.
    let is_names = |it: &[u8]| matches!(it, [b'%', a, b, b'3'] if a.is_ascii_hexdigit() && b.is_ascii_hexdigit());
    if !is_object(object) || object.starts_with(b"%") && !object.windows(4).any(is_names) {
        return false;
    }
    replace_newlines(object, records).unwrap_or_else(|why| {
        eprintln!("note: gdb gets no symbols of {what}: {why}");
        if !object.starts_with(ELF_MAGIC) {
            object.fill(0);
        }
        // `e_shoff`, and `e_phnum` to `e_shstrndx`. A newer gdb finds symbols by the segments too.
        for field in [40..48, 56..58, 60..64] {
            object.get_mut(field).unwrap_or_default().fill(0);
        }
        true
    })
}

fn replace_newlines(program: &mut [u8], records: Option<&Records>) -> Result<bool> {
    // Sections may overlap, so that to change one changes the meaning of another.
    for has_changed in [false, true] {
        let places = places_to_change(program, false, records)?;
        if places.is_empty() {
            return Ok(has_changed);
        }
        places.into_iter().for_each(|place| program[place] = STAND_IN);
    }
    Err(OVERLAP.into())
}

fn places_to_change(
    program: &[u8],
    is_inner: bool,
    records: Option<&Records>,
) -> Result<Vec<usize>> {
    let file = File::parse(program)?;
    if !is_linked(&file) && !has_plain_relocations(&file) {
        return Err(RELOCATION.into());
    }
    let (mut sections, mut tables) = (Sections::new(), Vec::new());
    let mut room = budget::document_limit(program.len() as u64);
    for section in file.sections() {
        let name = String::from_utf8_lossy(section.name_bytes()?).replace(".zdebug_", ".debug_");
        if section.address() >= MAX_ADDRESS {
            return Err(FAR.into());
        }
        if name == INNER_PROGRAM && !section.data()?.is_empty() {
            let inner = lzma_rust2::XzReader::new(section.data()?, true);
            let inner = budget::read_at_most(inner, room)?;
            room -= inner.len() as u64;
            if is_inner || !places_to_change(&inner, true, records)?.is_empty() {
                return Err(COMPRESSED.into());
            }
        } else if name == ctf::SECTION && !section.data()?.is_empty() {
            let strings = ctf::string_tables(section.data()?, &mut room);
            tables.extend(strings.ok_or("its CTF can't be read")?);
        } else if name == STABS {
            // gdb reads these from their place in the file, whatever the section's type and flags are.
            let start = section.elf_section_header().sh_offset(file.endian());
            let strings = program.read_bytes_at(start, section.size());
            tables.push(strings.map_err(|()| "its stabs are out of bounds")?.into());
        } else if name.starts_with(".debug_") || LINKS.contains(&&*name) {
            // gdb unpacks no link, and relocates neither a link nor the scripts.
            let bytes = match name.starts_with(".debug_") {
                true => unpack(section.compressed_data()?, &mut room)?,
                false => section.data()?.into(),
            };
            let is_dwarf = name.starts_with(".debug_") && name != SCRIPTS;
            let bytes = if is_dwarf { relocated(bytes, &section, &file)? } else { bytes };
            if sections.contains_key(&name) && !name.ends_with(".dwo") {
                return Err("two of its sections have one name".into());
            }
            sections.entry(name).or_default().push(bytes);
        }
        tables.extend(strings_by_type(&section, &file)?.into_iter().map(Cow::from));
    }
    let all = |name| sections.get(name).into_iter().flatten().map(|it| &**it);
    let mut found = Newlines::default();
    found.in_sections(&sections)?;
    found.of_names.extend(missing_address(&file));
    let texts = |name| all(name).flat_map(|it| it.split(|&byte| byte == 0));
    let links = LINKS.into_iter().filter_map(|name| texts(name).next());
    // The other entries are whole scripts, whose first line is their name.
    let scripts = texts(SCRIPTS).filter(|it| matches!(it, [1 | 3, ..]));
    let others = tables.iter().map(|it| &**it).chain(links).chain(scripts);
    found.of_names.extend(others.flat_map(addresses));
    // As dwz makes it. Most of its strings are for other files, which tell us what they take for names.
    let is_supplement = file.kind() == ObjectKind::Relocatable
        && file.symbols().next().is_none()
        && !sections.contains_key(".debug_names");
    for (name, table) in TABLES.into_iter().flat_map(|name| all(name).map(move |it| (name, it))) {
        if table.last().is_some_and(|&byte| byte != 0) {
            return Err("its last string has no end".into());
        }
        if !is_supplement || name != ".debug_str" {
            found.of_names.extend(addresses(table).filter(|it| !found.of_values.contains(it)));
        }
    }
    if let Some(records) = records {
        found.in_shared_strings(&file, &sections, records)?;
    }
    for symbol in file.symbols().chain(file.dynamic_symbols()) {
        // It may have a version.
        let name = symbol.name_bytes().unwrap_or_default().split(|&byte| byte == b'@').next();
        let highest = &object::bytes_of(&symbol.elf_symbol().st_value)[7];
        if name == Some(DESCRIPTOR) && !symbol.is_undefined() {
            if symbol.address() << 8 >= MAX_ADDRESS << 8 {
                return Err(FAR.into());
            }
            found
                .of_names
                .extend((*highest != STAND_IN).then(|| std::ptr::from_ref(highest).addr()));
        }
    }
    let start = program.as_ptr().addr();
    let place = |address: usize| address.checked_sub(start).filter(|&it| it < program.len());
    let places: Option<_> = found.of_names.into_iter().map(place).collect();
    Ok(places.ok_or(COMPRESSED)?)
}

/// The strings that gdb finds in `section` whatever that is called.
fn strings_by_type<'a>(section: &Section<'a, '_>, file: &File<'a>) -> Result<Vec<&'a [u8]>> {
    let (header, endian) = (section.elf_section_header(), file.endian());
    let mut strings = Vec::new();
    let is_section_names =
        file.elf_header().section_strings_index(endian, file.data())? == section.index();
    match header.sh_type(endian) {
        kind if is_section_names || matches!(kind, SHT_STRTAB | SHT_SUNW_DOF) => {
            strings.push(section.data()?);
        }
        SHT_DYNAMIC | SHT_GNU_VERDEF | SHT_GNU_VERNEED => {
            let linked = file.section_by_index(header.link(endian)).ok();
            strings.extend(linked.map(|it| it.data()).transpose()?);
        }
        _ => {}
    }
    let mut notes = header.notes(endian, file.data()).ok().flatten();
    while let Some(note) = notes.as_mut().and_then(|it| it.next().ok()?) {
        // SystemTap's probes have three addresses before their names.
        strings.extend(note.desc().get(24..).filter(|_| note.name() == b"stapsdt"));
    }
    Ok(strings)
}

fn is_linked(file: &File) -> bool {
    matches!(file.kind(), ObjectKind::Executable | ObjectKind::Dynamic)
}

/// Whether no section has more than one list of them, of the usual form. gdb or we may ignore another, and
/// then only one of us sees the newline that it covers or leads to.
fn has_plain_relocations(file: &File) -> bool {
    let (mut targets, endian) = (BTreeSet::new(), file.endian());
    let symbols = file.elf_symbol_table().section();
    file.elf_section_table().enumerate().all(|(index, header)| match header.sh_type(endian) {
        SHT_RELA => {
            file.elf_header().e_machine(endian) == EM_X86_64
                && header.link(endian) == symbols
                && !header.sh_flags(endian).contains(SHF_COMPRESSED)
                && header.rela(endian, file.data()).is_ok()
                && targets.insert(header.sh_info(endian))
        }
        SHT_SYMTAB => index == symbols,
        kind => !matches!(kind, SHT_REL | SHT_CREL),
    })
}

fn is_ordinary(section: &Section, file: &File) -> bool {
    matches!(section.elf_section_header().sh_type(file.endian()), SHT_PROGBITS | SHT_NOBITS)
}

/// The byte to change so that a section has an address. If none has one, gdb makes up addresses to relocate by.
fn missing_address(file: &File) -> Option<usize> {
    let sections = || file.sections().filter(|it| is_ordinary(it, file));
    if is_linked(file) || sections().any(|it| it.address() != 0) {
        return None;
    }
    let mut headers = sections().map(|it| it.elf_section_header());
    let loaded = headers.find(|it| it.sh_flags(file.endian()).contains(SHF_ALLOC))?;
    Some(std::ptr::from_ref(&loaded.sh_addr).addr())
}

/// gdb relocates the sections of an object that is not linked, as generated code and split DWARF are.
fn relocated<'a>(
    mut bytes: Cow<'a, [u8]>,
    section: &Section,
    file: &File,
) -> Result<Cow<'a, [u8]>> {
    for (at, relocation) in section.relocations().filter(|_| !is_linked(file)) {
        let width = match relocation.flags() {
            RelocationFlags::Elf { r_type: R_X86_64_NONE } => continue,
            RelocationFlags::Elf { r_type: R_X86_64_32 | R_X86_64_DTPOFF32 } => 4,
            RelocationFlags::Elf { r_type: R_X86_64_64 | R_X86_64_DTPOFF64 } => 8,
            _ => return Err(RELOCATION.into()),
        };
        let mut value = relocation.addend() as u64;
        if let RelocationTarget::Symbol(index) = relocation.target() {
            let symbol = file.symbol_by_index(index)?;
            value = value.wrapping_add(symbol.address());
            match symbol.section() {
                SymbolSection::Absolute | SymbolSection::Common => {}
                // gdb writes zero, whatever the addend is. An old one doesn't.
                SymbolSection::Undefined if value == 0 => {}
                SymbolSection::Section(home)
                    if is_ordinary(&file.section_by_index(home)?, file) =>
                {
                    value = value.wrapping_add(file.section_by_index(home)?.address());
                }
                _ => return Err(RELOCATION.into()),
            }
        }
        let field = bytes.to_mut().get_mut(at as usize..).and_then(|it| it.get_mut(..width));
        field
            .ok_or("a relocation is out of bounds")?
            .copy_from_slice(&value.to_le_bytes()[..width]);
    }
    Ok(bytes)
}

fn unpack<'a>(section: CompressedData<'a>, room: &mut u64) -> Result<Cow<'a, [u8]>> {
    let CompressedData { format, data, uncompressed_size } = section;
    *room = room.checked_sub(uncompressed_size).ok_or("its sections are too large")?;
    let unpacked = match format {
        // gdb would unpack it, though neither its name nor its flags say so.
        CompressionFormat::None if data.starts_with(b"ZLIB\0") => return Err(DISGUISED.into()),
        CompressionFormat::None => return Ok(data.into()),
        CompressionFormat::Zlib => {
            budget::read_at_most(flate2::read::ZlibDecoder::new(data), uncompressed_size)?
        }
        _ => budget::read_at_most(zstd::Decoder::new(data)?, uncompressed_size)?,
    };
    // gdb would go on with a second stream.
    let is_whole = unpacked.len() as u64 == uncompressed_size;
    Ok(is_whole.then_some(unpacked).ok_or("a compressed section is cut short")?.into())
}

/// By their addresses in our memory.
#[derive(Default)]
struct Newlines {
    of_names: BTreeSet<usize>,
    /// A constant may be a string, which gdb prints with escapes.
    of_values: BTreeSet<usize>,
    /// Not addresses, but the places in a supplement from which names are taken.
    taken: BTreeSet<u64>,
}

fn addresses(text: &[u8]) -> impl Iterator<Item = usize> {
    text.iter().filter(|&&byte| byte == b'\n').map(|byte| std::ptr::from_ref(byte).addr())
}

impl Newlines {
    fn in_sections(&mut self, sections: &Sections) -> Result<()> {
        let all =
            |name| sections.get(name).into_iter().flatten().map(|it| Bytes::new(it, LittleEndian));
        let empty = Bytes::new(&[], LittleEndian);
        let last = |name: Option<_>| {
            gimli::Result::Ok(name.and_then(|it| all(it).next_back()).unwrap_or(empty))
        };
        let whole = Dwarf::load(|id| last(Some(id.name())))?;
        self.in_dwarf(&whole)?;

        // Split DWARF is either a package with an index, or has a section for each type.
        let package = DwarfPackage::load(|id| last(id.dwo_name()), empty)?;
        let (units, types) = (package.cu_index.unit_count(), package.tu_index.unit_count());
        for index in 1..=units {
            self.in_dwarf(&package.cu_sections(index, &whole)?)?;
        }
        for index in 1..=types {
            self.in_dwarf(&package.tu_sections(index, &whole)?)?;
        }
        if units == 0 {
            let mut split = Dwarf::load(|id| last(id.dwo_name()))?;
            split.make_dwo(&whole);
            let infos = all(".debug_info.dwo").map(|it| (it, empty));
            for (info, types) in infos.chain(all(".debug_types.dwo").map(|it| (empty, it))) {
                (split.debug_info, split.debug_types) = (info.into(), types.into());
                self.in_dwarf(&split)?;
            }
        }
        Ok(())
    }

    /// Checks the file against its supplement, and against the files whose supplement it is.
    fn in_shared_strings(
        &mut self,
        file: &File,
        sections: &Sections,
        records: &Records,
    ) -> Result<()> {
        let section = |name: &str| sections.get(name).map_or(&[][..], |it| &it[0]);
        let links = [
            supplement::id_in_link(section(".gnu_debugaltlink")),
            supplement::id_in_standard_link(section(".debug_sup")),
        ];
        let mut links = Vec::from_iter(links.into_iter().flatten());
        // Split DWARF has its program's supplement, which could be any.
        let is_split = sections.keys().any(|it| it.ends_with(".dwo"));
        if !self.taken.is_empty() && (is_split || links.is_empty()) {
            links = vec![b""];
        }
        for id in &links {
            self.taken.insert(ENTRIES);
            if records.take(id, &self.taken)? {
                return Err(SHARED.into());
            }
        }

        let (strings, mut kept, mut at) = (section(".debug_str"), Vec::new(), 0);
        for text in strings.split_inclusive(|&byte| byte == 0) {
            if addresses(text).any(|it| !self.of_names.contains(&it)) {
                kept.push((at..at + text.len() as u64, text));
            }
            at += text.len() as u64;
        }
        let mut fatal = supplement::hazards_in_macros(section(".debug_macro"), strings);
        if kept.is_empty() && fatal.is_empty() {
            return Ok(());
        }
        // As another file's supplement it would take its own names from itself.
        fatal.extend((!links.is_empty()).then_some(ENTRIES..ENTRIES + 1));
        let own = Some(section(".debug_sup"));
        let own = own.filter(|it| supplement::id_in_standard_link(it).is_none());
        let mut ids = own.unwrap_or_default().to_vec();
        for notes in file.sections() {
            if notes.elf_section_header().sh_type(file.endian()) == SHT_NOTE {
                let room = file.data().len().saturating_sub(ids.len());
                ids.extend(Some(notes.data()?).filter(|it| it.len() <= room).ok_or(OVERLAP)?);
            }
        }
        let hazards = Vec::from_iter(kept.iter().map(|it| &it.0).chain(&fatal).cloned());
        let taken = records.offer(&ids, &hazards)?;
        let is_taken = |places: &Range<u64>| taken.range(places.clone()).next().is_some();
        kept.retain(|(places, _)| is_taken(places));
        self.of_names.extend(kept.into_iter().flat_map(|(_, text)| addresses(text)));
        if fatal.iter().any(is_taken) { Err(SHARED.into()) } else { Ok(()) }
    }

    fn in_dwarf(&mut self, dwarf: &Dwarf<Bytes>) -> Result<()> {
        let (mut units, mut types, mut macros) =
            (dwarf.units(), dwarf.type_units(), BTreeSet::new());
        while let Some(header) = units.next()?.map_or_else(|| types.next(), |it| Ok(Some(it)))? {
            let unit = dwarf.unit(header)?;
            let unit = unit.unit_ref(dwarf);
            let (mut entries, mut lists) = (unit.entries(), Vec::new());
            while let Some(entry) = entries.next_dfs()? {
                for attribute in entry.attrs() {
                    match attribute.value() {
                        AttributeValue::DebugMacinfoRef(at) => lists.push(unit.macinfo(at)?),
                        AttributeValue::DebugMacroRef(at) => lists.push(unit.macros(at)?),
                        value if attribute.name() == gimli::DW_AT_const_value => {
                            let text = unit.attr_string(value).into_iter();
                            self.of_values.extend(text.flat_map(|it| addresses(it.slice())));
                        }
                        AttributeValue::DebugStrRefSup(at) => _ = self.taken.insert(at.0 as u64),
                        value => self.note(unit.attr_string(value)),
                    }
                }
            }
            // A split unit's table of files is the first, though the unit doesn't say so.
            let first = (dwarf.file_type == DwarfFileType::Dwo).then(|| {
                dwarf.debug_line.program(
                    DebugLineOffset(0),
                    unit.encoding().address_size,
                    None,
                    None,
                )
            });
            let first = first.and_then(|it| it.ok());
            for lines in unit.line_program.iter().chain(&first).map(|it| it.header()) {
                let files = lines.file_names().iter().map(|file| file.path_name());
                for path in files.chain(lines.include_directories().iter().copied()) {
                    match path {
                        AttributeValue::DebugStrRefSup(at) => _ = self.taken.insert(at.0 as u64),
                        path => self.note(unit.attr_string(path)),
                    }
                }
                let mut instructions = lines.instructions();
                while let Some(instruction) = instructions.next_instruction(lines)? {
                    match instruction {
                        LineInstruction::DefineFile(it) => {
                            self.note(unit.attr_string(it.path_name()))
                        }
                        LineInstruction::UnknownExtended(gimli::DW_LNE_define_file, it) => {
                            self.note(Ok(it))
                        }
                        _ => {}
                    }
                }
            }
            while let Some(list) = lists.last_mut() {
                match list.next()? {
                    Some(
                        MacroEntry::Define { text, .. } | MacroEntry::Undef { name: text, .. },
                    ) => match text {
                        MacroString::Supplementary(at) => _ = self.taken.insert(at.0 as u64),
                        text => self.note(text.string(unit)),
                    },
                    Some(MacroEntry::ImportSup { offset }) => {
                        self.taken.insert(offset.0 as u64 | OF_MACROS);
                    }
                    Some(MacroEntry::Import { offset }) if macros.insert(offset.0) => {
                        lists.push(unit.macros(offset)?);
                    }
                    Some(_) => {}
                    None => drop(lists.pop()),
                }
            }
        }
        Ok(())
    }

    /// What is no string, or is in another file, gives an error.
    fn note(&mut self, name: gimli::Result<Bytes>) {
        self.of_names.extend(name.into_iter().flat_map(|it| addresses(it.slice())));
    }
}
