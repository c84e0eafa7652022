//! The loader's list of libraries, as gdb wants it from a stub. gdb would otherwise take their names
//! from the process's memory as they are, with any newline.

use std::fmt::Write;
use std::iter::successors;

use linux_raw_sys::auxvec::{AT_ENTRY, AT_PHDR, AT_PHNUM, AT_SYSINFO_EHDR};
use object::elf::{DT_DEBUG, PT_DYNAMIC, PT_PHDR};
use object::read::elf::ElfFile64;
use object::{LittleEndian, Object, ObjectSymbol};
use tidelock_protocol::layout::PAGE_BYTES;

use crate::generated::MAX_ADDRESS;
use crate::names::in_xml;
use crate::session::Session;

const PROGRAM_HEADER_BYTES: u64 = 56;
/// gdb keeps no more.
const MAX_NAME_BYTES: u32 = 511;
/// The process may have put anything in its lists, even a loop.
const MAX_ENTRIES: usize = 1 << 13;
const MAX_NAMESPACES: usize = 16;

pub fn list(session: &Session) -> String {
    let next_namespace = |&at: &u64| {
        let [version] = session.words(at)?;
        let [.., next]: [u64; 6] = session.words(at).filter(|_| version as u32 >= 2)?;
        Some(next).filter(|&it| it != 0)
    };
    let first = named_by_loader(session).or_else(|| named_by_symbol(session));
    let (mut program, mut libraries) = (String::new(), String::new());
    for namespace in successors(first, next_namespace).take(MAX_NAMESPACES) {
        let [_, mut at] = session.words(namespace).unwrap_or_default();
        let mut last = 0;
        for _ in 0..MAX_ENTRIES {
            let entry = session.words(at).filter(|&[_, _, _, _, before]| at != 0 && before == last);
            let Some([bias, name, dynamic, next, _]) = entry else { break };
            let name = session.bytes(name, MAX_NAME_BYTES);
            let name = in_xml(name.split(|&byte| byte == 0).next().unwrap_or_default());
            let is_placed = dynamic.max((bias as i64).unsigned_abs()) < MAX_ADDRESS;
            let is_vdso = auxiliary(session, AT_SYSINFO_EHDR) == Some(dynamic & !(PAGE_BYTES - 1));
            if program.is_empty() {
                program = format!(r#" main-lm="{at:#x}""#);
            } else if !name.is_empty() && is_placed && !is_vdso {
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
    format!(r#"<library-list-svr4 version="1.0"{program}>{libraries}</library-list-svr4>"#)
}

fn auxiliary(session: &Session, key: u32) -> Option<u64> {
    session.process.auxiliary_vector.iter().find(|it| it[0] == u64::from(key)).map(|it| it[1])
}

/// The address of `r_debug`, or zero until the loader has put it in the program's dynamic section.
fn named_by_loader(session: &Session) -> Option<u64> {
    let (headers, count) = (auxiliary(session, AT_PHDR)?, auxiliary(session, AT_PHNUM)?);
    let segment = |wanted| {
        let mut all = (0..count).map_while(|it| session.words(headers + it * PROGRAM_HEADER_BYTES));
        all.find(|[kind, _, _]| *kind as u32 == wanted).map(|[.., address]| address)
    };
    let bias = segment(PT_PHDR.0).map_or(0, |it| headers.wrapping_sub(it));
    let dynamic = segment(PT_DYNAMIC.0)?.wrapping_add(bias);
    let entries =
        (0..MAX_ENTRIES as u64).map_while(|it| session.words(dynamic.wrapping_add(it * 16)));
    let mut entries = entries.take_while(|&[tag, _]| tag != 0);
    entries.find(|&[tag, _]| tag == DT_DEBUG.0 as u64).map(|[_, address]| address)
}

/// For a static program, or the loader when it is run as one.
fn named_by_symbol(session: &Session) -> Option<u64> {
    let bytes = session.executable()?;
    let file = ElfFile64::<LittleEndian>::parse(&*bytes).ok()?;
    let mut symbols = file.dynamic_symbols().chain(file.symbols());
    let symbol = symbols.find(|it| it.is_definition() && it.name() == Ok("_r_debug"))?;
    Some(symbol.address().wrapping_add(auxiliary(session, AT_ENTRY)?).wrapping_sub(file.entry()))
}
