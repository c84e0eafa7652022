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

use tidelock_protocol::lower::linker::{CACHE, PLACES};
use tidelock_protocol::lower::{Question, split_image};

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
/// The folders of `glibc-hwcaps`, sorted, as a cache must list them.
const LEVELS: [&str; 3] = ["x86-64-v2", "x86-64-v3", "x86-64-v4"];
/// In an entry's last word: the word before it is the index of such a folder.
const HAS_LEVEL: u32 = 1 << 30;
const EXTENSION_MAGIC: u32 = 0xeaa4_2174;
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
    /// Its entry's last word, which says what it needs of the processor.
    needs: u32,
}

impl Library {
    /// Its place in [`LEVELS`], if it is a build for newer processors.
    fn level(&self) -> Option<usize> {
        let folder = self.path.as_path().parent().filter(|_| self.needs & HAS_LEVEL != 0)?;
        LEVELS.iter().position(|level| folder.ends_with(level))
    }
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
            // The plain build comes last.
            let library = self.libraries()?.iter().rfind(|it| it.name.as_path() == name);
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

/// What is `found` at `path`, in the form that runs of format 3 have listed, if it is one of our caches.
pub(crate) fn as_in_format_3(path: &Name, found: &Found) -> Option<Found> {
    let is_ours = split_image(path.as_bytes()).1.starts_with(CACHE.as_bytes());
    let libraries = is_ours.then(|| parse(&found.bytes))??;
    let plain = libraries.iter().filter(|library| library.level().is_none());
    Some(Found::content(write(&Vec::from_iter(plain))))
}

/// A cache may start with a table in an older format, which says nothing more. Entries for
/// particular processors are left out, unless they are for one of the [`LEVELS`].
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
    let mut libraries = Vec::new();
    for entry in entries.filter(|entry| word(entry, 0) == Some(X86_64)) {
        let (name, path) = (text(word(entry, 4)?)?, text(word(entry, 8)?)?);
        let library = Library { name, path, needs: word(entry, 20)? };
        if entry[16..] == [0; 8] || library.level().is_some() {
            libraries.push(library);
        }
    }
    Some(libraries)
}

/// The linker takes the first entry with a name and the best level. Its default directories differ between
/// distributions, but always include that of the C library, both below `/usr` and below `/`.
fn outside_defaults(mut libraries: Vec<Library>) -> Vec<Library> {
    let directory = |library: &Library| {
        let depth = if library.level().is_some() { 3 } else { 1 };
        let directory = library.path.as_path().ancestors().nth(depth)?;
        Some(directory.strip_prefix("/usr").or(directory.strip_prefix("/")).ok()?.to_owned())
    };
    let c_library = libraries.iter().rfind(|library| library.name.as_bytes() == b"libc.so.6");
    let default = c_library.and_then(directory);
    libraries.dedup_by(|later, first| later.name == first.name && later.level() == first.level());
    let builds = libraries.chunk_by(|one, next| one.name == next.name);
    builds.filter(|all| all.iter().any(|it| directory(it) != default)).flatten().cloned().collect()
}

fn write(libraries: &[&Library]) -> Vec<u8> {
    let has_levels = libraries.iter().any(|library| library.level().is_some());
    let extension = (HEADER_BYTES + libraries.len() * ENTRY_BYTES) as u32;
    let strings_start = if has_levels { extension + 36 } else { extension };
    let (mut words, mut strings) = (Vec::new(), Vec::new());
    let mut add = |text: &[u8]| {
        let offset = strings_start + strings.len() as u32;
        strings.extend(text.iter().chain(&[0]));
        offset
    };
    for library in libraries {
        let [name, path] = [&library.name, &library.path].map(|text| add(text.as_bytes()));
        words.extend([X86_64, name, path, 0, library.level().unwrap_or(0) as u32, library.needs]);
    }
    if has_levels {
        // One section, with its tag, flags, offset and size, and then the names that it holds.
        words.extend([EXTENSION_MAGIC, 1, 1, 0, extension + 24, 12]);
        words.extend(LEVELS.map(|level| add(level.as_bytes())));
    }
    // The linker refuses a file that ends with its header.
    strings.push(0);
    let mut header = MAGIC.to_vec();
    let extension = if has_levels { extension } else { 0 };
    let fields = [libraries.len() as u32, strings.len() as u32, 0, extension];
    header.extend(fields.map(u32::to_le_bytes).concat());
    header.resize(HEADER_BYTES, 0);
    [header, words.into_iter().flat_map(u32::to_le_bytes).collect(), strings].concat()
}

#[test]
fn entries_that_share_one_long_text_are_refused() {
    let library = Library { name: b"a"[..].into(), path: [b'/'; 1000][..].into(), needs: 0 };
    let mut cache = write(&[&library; 100]);
    assert_eq!(parse(&cache).map(|libraries| libraries.len()), Some(100));
    cache[HEADER_BYTES + 100 * ENTRY_BYTES..].fill(b'x');
    assert_eq!(parse(&cache), None);
}
