//! Takes newlines out of the names in gdb's copy of a program. gdb prints a name as it is, and the
//! relay, which spells out every other control character, can't tell its newline from gdb's own.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;

use gimli::{AttributeValue, Dwarf, EndianSlice, LittleEndian, MacroEntry};
use object::elf::SHT_STRTAB;
use object::read::elf::{ElfFile64, SectionHeader};
use object::{CompressedData, CompressionFormat, Object, ObjectSection, ObjectSymbol};
use tidelock_untrusted::budget;

use crate::generated::DESCRIPTOR;

type Result<T> = std::result::Result<T, Box<dyn Error>>;
type Bytes<'a> = EndianSlice<'a, LittleEndian>;

/// Of 64 bits, and little-endian.
pub const ELF_MAGIC: &[u8] = b"\x7fELF\x02\x01";
pub const STAND_IN: u8 = b'?';
/// The sections that hold nothing but strings, beside those of the type `SHT_STRTAB`.
const TABLES: [&str; 3] = [".debug_str", ".debug_line_str", ".stabstr"];
/// These begin with the name of another file.
const LINKS: [&str; 3] = [".gnu_debuglink", ".gnu_debugaltlink", ".interp"];
/// It holds a compressed program with more symbols.
const INNER_PROGRAM: &str = ".gnu_debugdata";
const COMPRESSED: &str = "a compressed name in it would have to be changed";

/// For the name of a thread or a file.
pub fn on_one_line(name: &[u8]) -> Vec<u8> {
    name.iter().map(|&byte| if byte == b'\n' { STAND_IN } else { byte }).collect()
}

/// For the name of a library, which gdb gets in XML.
pub fn in_xml(name: &[u8]) -> String {
    String::from_utf8_lossy(name).replace(|it| matches!(it, ..' ' | '\u{fffe}' | '\u{ffff}'), "?")
}

/// Leaves a program no sections, and so no names.
pub fn strip(program: &mut [u8]) {
    // `e_shoff`, and `e_shnum` with `e_shstrndx`.
    for field in [40..48, 60..64] {
        program.get_mut(field).unwrap_or_default().fill(0);
    }
}

/// Replaces each with `?`, and tags the descriptor of `generated.rs`. Fails if the names can't be read, or if such a one is compressed.
pub fn clean(program: &mut [u8]) -> Result<()> {
    // Sections may overlap, so that to change one changes the meaning of another.
    for _ in 0..2 {
        let places = places_to_change(program, false)?;
        if places.is_empty() {
            return Ok(());
        }
        places.into_iter().for_each(|place| program[place] = STAND_IN);
    }
    Err("its sections overlap".into())
}

fn places_to_change(program: &[u8], is_inner: bool) -> Result<Vec<usize>> {
    let file = ElfFile64::<object::LittleEndian>::parse(program)?;
    let (mut sections, mut tables) = (BTreeMap::new(), Vec::new());
    let mut room = budget::document_limit(program.len() as u64);
    for section in file.sections() {
        let name = String::from_utf8_lossy(section.name_bytes()?).replace(".zdebug_", ".debug_");
        let is_table = section.elf_section_header().sh_type(file.endian()) == SHT_STRTAB;
        if name == INNER_PROGRAM && !section.data()?.is_empty() {
            let inner = lzma_rust2::XzReader::new(section.data()?, true);
            let inner = budget::read_at_most(inner, room)?;
            room -= inner.len() as u64;
            if is_inner || !places_to_change(&inner, true)?.is_empty() {
                return Err(COMPRESSED.into());
            }
        } else if is_table && !name.starts_with(".debug_") {
            tables.push(unpack(section.compressed_data()?, &mut room)?);
        } else if name.starts_with(".debug_") || TABLES.contains(&&*name) || LINKS.contains(&&*name)
        {
            let bytes = unpack(section.compressed_data()?, &mut room)?;
            if sections.insert(name, bytes).is_some() {
                return Err("two of its sections have one name".into());
            }
        }
    }
    let section = |name: &str| sections.get(name).map_or(&[][..], |it| it);
    let load =
        |id: gimli::SectionId| gimli::Result::Ok(Bytes::new(section(id.name()), LittleEndian));
    let mut found = Newlines::default();
    found.in_dwarf(&Dwarf::load(load)?)?;
    let links = LINKS.map(|name| section(name).split(|&byte| byte == 0).next().unwrap_or_default());
    for table in tables.iter().map(|it| &**it).chain(TABLES.map(section)).chain(links) {
        found.of_names.extend(addresses(table).filter(|it| !found.of_values.contains(it)));
    }
    for symbol in file.symbols().chain(file.dynamic_symbols()) {
        // It may have a version.
        let name = symbol.name_bytes().unwrap_or_default().split(|&byte| byte == b'@').next();
        let highest = &object::bytes_of(&symbol.elf_symbol().st_value)[7];
        if name == Some(DESCRIPTOR) && !symbol.is_undefined() && *highest != STAND_IN {
            found.of_names.insert(std::ptr::from_ref(highest).addr());
        }
    }
    let start = program.as_ptr().addr();
    let place = |address: usize| address.checked_sub(start).filter(|&it| it < program.len());
    let places: Option<_> = found.of_names.into_iter().map(place).collect();
    Ok(places.ok_or(COMPRESSED)?)
}

fn unpack<'a>(section: CompressedData<'a>, room: &mut u64) -> Result<Cow<'a, [u8]>> {
    let CompressedData { format, data, uncompressed_size } = section;
    *room = room.checked_sub(uncompressed_size).ok_or("its sections are too large")?;
    let unpacked = match format {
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
}

fn addresses(text: &[u8]) -> impl Iterator<Item = usize> {
    text.iter().filter(|&&byte| byte == b'\n').map(|byte| std::ptr::from_ref(byte).addr())
}

impl Newlines {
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
                        value => self.note(unit.attr_string(value)),
                    }
                }
            }
            if let Some(lines) = unit.line_program.as_ref().map(|it| it.header()) {
                let files = lines.file_names().iter().map(|file| file.path_name());
                for path in files.chain(lines.include_directories().iter().copied()) {
                    self.note(unit.attr_string(path));
                }
            }
            while let Some(list) = lists.last_mut() {
                match list.next()? {
                    Some(
                        MacroEntry::Define { text, .. } | MacroEntry::Undef { name: text, .. },
                    ) => {
                        self.note(text.string(unit));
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
