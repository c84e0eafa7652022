//! Answers questions about single libraries from a root's `/etc/ld.so.cache`.
//!
//! That file names every installed library, so no two machines have the same one, and it changes
//! with every package. The dynamic linker is therefore never shown it. It finds most libraries in
//! its default directories, and the kernel asks here about the rest (`filesystem/linker.rs` there).
//! Only those answers become inputs of the run.

use std::ffi::OsStr;
use std::fs::File;
use std::io::Take;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::OnceLock;

use tidelock_protocol::lower::Question;
use tidelock_protocol::lower::linker::{CACHE, PLACES};

use crate::source::{Found, Tree};
use crate::{Fact, Name, Result};

/// After this come the number of entries, the size of the strings, and fields that may be zero.
const MAGIC: &[u8] = b"glibc-ld.so.cache1.1";
/// No real cache comes near this, and a stranger's may be all holes.
const MAX_CACHE_BYTES: u64 = 64 << 20;
const HEADER_BYTES: usize = 48;
/// An entry has flags, the offsets of a name and of a path, an unused word, and the processor
/// features that the library needs. Offsets count from the header.
const ENTRY_BYTES: usize = 24;
/// The flags of a library for glibc on x86-64.
const X86_64: u32 = 0x303;
/// A cache is padded to a multiple of this, so that a fuller one can take its place in a mapping.
const PADDED_BYTES: usize = 64 << 10;

/// A root, with the paths of [`tidelock_protocol::lower::linker`] added.
pub(crate) struct WithLinker<T> {
    root: T,
    libraries: OnceLock<Vec<Library>>,
}

#[derive(Clone, Debug, PartialEq)]
struct Library {
    name: Name,
    path: Name,
}

impl<T: Tree> WithLinker<T> {
    pub fn new(root: T) -> Self {
        Self { root, libraries: OnceLock::new() }
    }

    /// Those outside the default directories, in the order that the linker's binary search expects.
    fn libraries(&self) -> Result<&[Library]> {
        if let Some(libraries) = self.libraries.get() {
            return Ok(libraries);
        }
        let path = Path::new("/etc/ld.so.cache");
        if matches!(
            self.root.look(Question::Stat, path)?.fact,
            Fact::File { size: MAX_CACHE_BYTES.., .. }
        ) {
            return Ok(&[]);
        }
        let cache = self.root.look(Question::Content, path)?;
        Ok(self.libraries.get_or_init(|| outside_defaults(parse(&cache.bytes).unwrap_or_default())))
    }
}

impl<T: Tree> Tree for WithLinker<T> {
    fn open(&self, path: &Path) -> Option<Take<File>> {
        self.root.open(path)
    }

    fn look(&self, question: Question, path: &Path) -> Result<Found> {
        if let (Question::Stat, Ok(name)) = (question, path.strip_prefix(PLACES)) {
            let library = self.libraries()?.iter().find(|it| it.name.as_path() == name);
            Ok(library.map_or(Fact::Missing, |it| Fact::Symlink(it.path.clone())).into())
        } else if let (Question::Content, Ok(names)) = (question, path.strip_prefix(CACHE)) {
            let is_named = |library: &&Library| names.iter().any(|it| it == library.name.as_path());
            let mut cache = write(&Vec::from_iter(self.libraries()?.iter().filter(is_named)));
            cache.resize((cache.len() + PADDED_BYTES / 2).next_multiple_of(PADDED_BYTES), 0);
            Ok(Found::content(cache))
        } else {
            self.root.look(question, path)
        }
    }
}

/// A cache may start with a table in an older format, which says nothing more. Entries for
/// particular processors are left out, since a plain one stands beside them.
fn parse(file: &[u8]) -> Option<Vec<Library>> {
    let cache = &file[file.windows(MAGIC.len()).position(|bytes| bytes == MAGIC)?..];
    let word = |bytes: &[u8], at: usize| Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
    // A name may be the end of its path. A hostile cache could have every entry share one long text.
    let mut left_bytes = 4 * cache.len();
    let mut text = |offset: u32| {
        let text = cache.get(offset as usize..)?.split(|&byte| byte == 0).next()?;
        left_bytes = left_bytes.checked_sub(text.len())?;
        Some(Name::from(OsStr::from_bytes(text)))
    };
    let count = word(cache, MAGIC.len())? as usize;
    let entries = cache.get(HEADER_BYTES..)?.chunks_exact(ENTRY_BYTES).take(count);
    entries
        .filter(|entry| word(entry, 0) == Some(X86_64) && entry[16..] == [0; 8])
        .map(|entry| Some(Library { name: text(word(entry, 4)?)?, path: text(word(entry, 8)?)? }))
        .collect()
}

/// The linker takes the first entry with a name. Its default directories differ between
/// distributions, but always include that of the C library, both below `/usr` and below `/`.
fn outside_defaults(mut libraries: Vec<Library>) -> Vec<Library> {
    let directory = |library: &Library| {
        let directory = library.path.as_path().parent()?;
        Some(directory.strip_prefix("/usr").or(directory.strip_prefix("/")).ok()?.to_owned())
    };
    let c_library = libraries.iter().rfind(|library| library.name.as_bytes() == b"libc.so.6");
    let default = c_library.and_then(directory);
    libraries.dedup_by(|later, first| later.name == first.name);
    libraries.retain(|library| directory(library) != default);
    libraries
}

fn write(libraries: &[&Library]) -> Vec<u8> {
    let strings_start = HEADER_BYTES + libraries.len() * ENTRY_BYTES;
    let (mut entries, mut strings) = (Vec::new(), Vec::new());
    for library in libraries {
        let [name, path] = [&library.name, &library.path].map(|text| {
            let offset = strings_start + strings.len();
            strings.extend(text.as_bytes().iter().chain(&[0]));
            offset as u32
        });
        entries.extend([X86_64, name, path, 0, 0, 0].map(u32::to_le_bytes).as_flattened());
    }
    // The linker refuses a file that ends with its header.
    strings.push(0);
    let mut header = MAGIC.to_vec();
    header.extend([libraries.len(), strings.len()].map(|it| (it as u32).to_le_bytes()).concat());
    header.resize(HEADER_BYTES, 0);
    [header, entries, strings].concat()
}

#[test]
fn entries_that_share_one_long_text_are_refused() {
    let library = Library { name: b"a"[..].into(), path: [b'/'; 1000][..].into() };
    let mut cache = write(&[&library; 100]);
    assert_eq!(parse(&cache).map(|libraries| libraries.len()), Some(100));
    cache[HEADER_BYTES + 100 * ENTRY_BYTES..].fill(b'x');
    assert_eq!(parse(&cache), None);
}
