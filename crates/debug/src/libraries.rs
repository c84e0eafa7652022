//! The loader's list of libraries, as gdb wants it from a stub. gdb would otherwise take their names
//! from the process's memory as they are, with any newline.

use std::fmt::Write;
use std::iter::successors;

use linux_raw_sys::auxvec::{AT_ENTRY, AT_PHDR, AT_PHNUM, AT_SYSINFO_EHDR};
use object::elf::{DT_DEBUG, PT_DYNAMIC, PT_INTERP, PT_PHDR};
use object::read::elf::ElfFile64;
use object::{LittleEndian, Object, ObjectSymbol};
use tidelock_protocol::debug::FileOf;
use tidelock_protocol::layout::PAGE_BYTES;

use crate::generated::MAX_ADDRESS;
use crate::names::in_xml;
use crate::session::Session;
use crate::sysroot;

const PROGRAM_HEADER_BYTES: u64 = 56;
/// gdb keeps no more.
const MAX_NAME_BYTES: u32 = 511;
/// The process may have put anything in its lists, even a loop.
const MAX_ENTRIES: usize = 1 << 13;
const MAX_NAMESPACES: usize = 16;

#[derive(PartialEq)]
pub struct List {
    pub xml: String,
    /// The name of each library in it, and an address at which that is mapped.
    files: Vec<(String, u64)>,
}

impl List {
    /// Puts the libraries where gdb will look for them.
    pub fn provide(&self, session: &Session) {
        for (name, address) in &self.files {
            sysroot::provide(session, FileOf::Address(*address), name.as_bytes());
        }
    }
}

pub fn list(session: &Session) -> List {
    let next_namespace = |&at: &u64| {
        let [version] = session.words(at)?;
        let [.., next]: [u64; 6] = session.words(at).filter(|_| version as u32 >= 2)?;
        Some(next).filter(|&it| it != 0)
    };
    let first = named_by_loader(session).or_else(|| named_by_symbol(session));
    let (mut program, mut libraries) = (String::new(), String::new());
    let mut files = Vec::new();
    for namespace in successors(first, next_namespace).take(MAX_NAMESPACES) {
        let [_, mut at] = session.words(namespace).unwrap_or_default();
        let mut last = 0;
        for _ in 0..MAX_ENTRIES {
            let entry = session.words(at).filter(|&[_, _, _, _, before]| at != 0 && before == last);
            let Some([bias, name, dynamic, next, _]) = entry else { break };
            let name = name_for_gdb(session, text_at(session, name), dynamic);
            let is_placed = dynamic.max((bias as i64).unsigned_abs()) < MAX_ADDRESS;
            let is_vdso = auxiliary(session, AT_SYSINFO_EHDR) == Some(dynamic & !(PAGE_BYTES - 1));
            if program.is_empty() {
                program = format!(r#" main-lm="{at:#x}""#);
            } else if !name.is_empty() && is_placed && !is_vdso {
                files.push((name.clone(), dynamic));
                let name = name.replace('&', "&amp;").replace('<', "&lt;").replace('"', "&quot;");
                write!(
                    libraries,
                    r#"<library name="{name}" lm="{at:#x}" l_addr="{bias:#x}" l_ld="{dynamic:#x}" lmid="{namespace:#x}"/>"#
                )
                .ok();
            }
            (last, at) = (at, next);
        }
    }
    let xml =
        format!(r#"<library-list-svr4 version="1.0"{program}>{libraries}</library-list-svr4>"#);
    List { xml, files }
}

/// By a name such as `./plugin.so`, gdb would open a file of this machine. It gets the mapped file's path then.
fn name_for_gdb(session: &Session, loaded_as: Vec<u8>, address: u64) -> String {
    let is_usable = loaded_as.is_empty() || sysroot::can_hold(&loaded_as);
    let mapped = (!is_usable).then(|| session.file(FileOf::Address(address))).flatten();
    in_xml(&mapped.map_or(loaded_as, |file| file.path))
}

fn text_at(session: &Session, address: u64) -> Vec<u8> {
    session.bytes(address, MAX_NAME_BYTES).into_iter().take_while(|&byte| byte != 0).collect()
}

/// What the program calls its dynamic linker, if it has one.
pub fn linker_name(session: &Session) -> Option<Vec<u8>> {
    Some(text_at(session, segment_address(session, PT_INTERP.0)?))
}

pub fn auxiliary(session: &Session, key: u32) -> Option<u64> {
    session.process.auxiliary_vector.iter().find(|it| it[0] == u64::from(key)).map(|it| it[1])
}

/// Where the program's segment of this `kind` is in memory.
fn segment_address(session: &Session, kind: u32) -> Option<u64> {
    let (headers, count) = (auxiliary(session, AT_PHDR)?, auxiliary(session, AT_PHNUM)?);
    let segment = |wanted| {
        let mut all = (0..count).map_while(|it| session.words(headers + it * PROGRAM_HEADER_BYTES));
        all.find(|[kind, _, _]| *kind as u32 == wanted).map(|[.., address]| address)
    };
    let bias = segment(PT_PHDR.0).map_or(0, |it| headers.wrapping_sub(it));
    Some(segment(kind)?.wrapping_add(bias))
}

/// The address of `r_debug`, or zero until the loader has put it in the program's dynamic section.
fn named_by_loader(session: &Session) -> Option<u64> {
    let dynamic = segment_address(session, PT_DYNAMIC.0)?;
    let entries =
        (0..MAX_ENTRIES as u64).map_while(|it| session.words(dynamic.wrapping_add(it * 16)));
    let mut entries = entries.take_while(|&[tag, _]| tag != 0);
    entries.find(|&[tag, _]| tag == DT_DEBUG.0 as u64).map(|[_, address]| address)
}

/// For a static program, or the loader when it is run as one.
fn named_by_symbol(session: &Session) -> Option<u64> {
    let bytes = session.read_file(FileOf::Program)?;
    let file = ElfFile64::<LittleEndian>::parse(&*bytes).ok()?;
    let mut symbols = file.dynamic_symbols().chain(file.symbols());
    let symbol = symbols.find(|it| it.is_definition() && it.name() == Ok("_r_debug"))?;
    Some(symbol.address().wrapping_add(auxiliary(session, AT_ENTRY)?).wrapping_sub(file.entry()))
}
