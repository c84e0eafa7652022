//! A file of symbols may take strings and macros from a *supplement*, as dwz makes them. Only the file
//! that uses a string tells a name from a constant's value, which keeps its newlines, and gdb opens the two
//! at different times. So each leaves a record in gdb's folder, and the later one checks the other's.
//!
//! A *place* is an offset in a supplement's strings, or with [`OF_MACROS`] in its macros.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::fs;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use gimli::{
    DebugMacro, DebugMacroOffset, DebugStr, EndianSlice, LittleEndian, MacroEntry, MacroString,
    Reader,
};
use serde::Serialize;

pub const OF_MACROS: u64 = 1 << 63;
/// Every file that has a supplement uses this place, which stands for the supplement's entries.
pub const ENTRIES: u64 = u64::MAX - 1;
const MAX_ID_BYTES: usize = 64;

pub struct Records(PathBuf);

impl Records {
    /// `folder` is private, and lasts as long as gdb.
    pub fn within(folder: &Path) -> Self {
        Self(folder.join("supplements"))
    }

    /// For a file that takes names from these `places` of the supplement with this `id`.
    /// Returns whether one of them has a newline in a file that gdb may have already.
    pub fn take(&self, id: &[u8], places: &BTreeSet<u64>) -> io::Result<bool> {
        let id = hex(&id[..id.len().min(MAX_ID_BYTES)]);
        self.write(&format!("taken/id{id}"), places)?;
        for record in self.list("offered")? {
            let (ids, hazards): (String, Vec<Range<u64>>) =
                postcard::from_bytes(&fs::read(record)?).map_err(io::Error::other)?;
            if ids.contains(&id) && hazards.into_iter().any(|it| places.range(it).next().is_some())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For a file that has newlines at `hazards`, and whose id is somewhere in `ids`.
    /// Returns the places from which others take names.
    pub fn offer(&self, ids: &[u8], hazards: &[Range<u64>]) -> io::Result<BTreeSet<u64>> {
        let (ids, mut places) = (hex(ids), BTreeSet::new());
        self.write("offered", &(&ids, hazards))?;
        for folder in self.list("taken")? {
            let name = folder.file_name().unwrap_or_default().to_string_lossy();
            if name.strip_prefix("id").is_some_and(|id| ids.contains(id)) {
                for record in self.list(&format!("taken/{name}"))? {
                    let taken = postcard::from_bytes::<Vec<u64>>(&fs::read(record)?);
                    places.extend(taken.map_err(io::Error::other)?);
                }
            }
        }
        Ok(places)
    }

    /// Another process may be reading, so the record appears whole.
    fn write(&self, folder: &str, record: &impl Serialize) -> io::Result<()> {
        let name = getrandom::u64().map_err(|it| io::Error::other(it.to_string()))?.to_string();
        let (draft, folder) = (self.0.join(&name), self.0.join(folder));
        fs::create_dir_all(&folder)?;
        fs::write(&draft, postcard::to_allocvec(record).map_err(io::Error::other)?)?;
        fs::rename(draft, folder.join(name))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<PathBuf>> {
        fs::create_dir_all(self.0.join(folder))?;
        fs::read_dir(self.0.join(folder))?.map(|it| Ok(it?.path())).collect()
    }
}

fn hex(bytes: &[u8]) -> String {
    let mut text = String::new();
    bytes.iter().for_each(|byte| _ = write!(text, "{byte:02x}"));
    text
}

/// The id in `.gnu_debugaltlink`.
pub fn id_in_link(link: &[u8]) -> Option<&[u8]> {
    link.splitn(2, |&byte| byte == 0).nth(1)
}

/// The id in DWARF 5's `.debug_sup`, unless that marks the supplement itself.
pub fn id_in_standard_link(link: &[u8]) -> Option<&[u8]> {
    let [_, _, 0, rest @ ..] = link else { return None };
    let mut rest = EndianSlice::new(id_in_link(rest)?, LittleEndian);
    let length = rest.read_uleb128().ok()?;
    rest.slice().get(..length as usize)
}

/// The places where gdb would take a list of macros to begin, unless that has only definitions on one line.
pub fn hazards_in_macros(macros: &[u8], strings: &[u8]) -> Vec<Range<u64>> {
    let (lists, strings) =
        (DebugMacro::new(macros, LittleEndian), DebugStr::new(strings, LittleEndian));
    let is_plain = |entry| {
        let Ok(MacroEntry::Define { text, .. } | MacroEntry::Undef { name: text, .. }) = entry
        else {
            return false;
        };
        let text = match text {
            MacroString::Direct(text) => Some(text),
            MacroString::StringPointer(at) => strings.get_str(at).ok(),
            _ => None,
        };
        text.is_some_and(|it| !it.contains(&b'\n'))
    };
    // A list begins with its version.
    let starts = (0..macros.len()).filter(|&at| matches!(macros[at..], [4 | 5, 0, ..]));
    starts
        .filter(|&at| !lists.get_macros(DebugMacroOffset(at)).is_ok_and(|mut it| it.all(is_plain)))
        .map(|at| at as u64 | OF_MACROS)
        .map(|place| place..place + 1)
        .collect()
}
