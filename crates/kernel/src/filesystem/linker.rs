//! What the dynamic linker gets when it opens `/etc/ld.so.cache`.
//!
//! The real file names every installed library, so a run that read it would change with every
//! package. The linker instead gets a cache that holds only those libraries that the host's programs
//! have asked for and that it wouldn't find in its default directories, such as one in `/usr/local/lib`.
//!
//! The linker opens the cache when it first looks for a name, which it then holds a pointer to. It
//! keeps the cache mapped while it loads what that library needs (`DT_NEEDED`), so whenever it maps a
//! file, its cache is exchanged for one with those names too. Caches are padded to allow for that.
//!
//! One name can't be known in time: that which a constructor passes to `dlopen` while its own library
//! is being loaded by `dlopen`. The linker then searches its default directories, and is handed the
//! library there. The path in its buffer is replaced with the true one, which it keeps for `$ORIGIN` and
//! `dladdr`. If that doesn't fit, or two files could be meant, the run stops. A path that long is usually
//! that of a neighbour, so any name that a library in such a directory spells out is put in the cache.
//!
//! Any other reader, such as `ldconfig -p`, sees the real file. So does the linker, once a guest has
//! replaced it.

use linux_raw_sys::general::{NAME_MAX, O_ACCMODE, O_RDONLY, S_IFREG};
use tidelock_protocol::lower::linker::{CACHE, PLACES};
use tidelock_protocol::lower::{Answer, Question};

use super::content::Content;
use super::dentry::Dentry;
use super::image::Image;
use super::inode::{Attributes, Inode};
use super::lower::read_input;
use super::mapped::Mappings;
use super::walk::Walk;
use crate::platform::Protection;
use crate::prelude::*;

const CACHE_NAME: &[u8] = b"ld.so.cache";
const CACHE_PATH: &[u8] = b"/etc/ld.so.cache";
/// No entry has this name, so no other file has the inode number that follows from it.
const SUBSTITUTE_NAME: &[u8] = b"/";

/// Those of the common distributions.
const DEFAULT_DIRECTORIES: [&[u8]; 3] = [b"/lib/x86_64-linux-gnu/", b"/lib64/", b"/lib/"];
/// So much of a library is searched for the names of others.
const MAX_SEARCHED_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub struct Libraries {
    /// The inode numbers of the installed programs and libraries whose needs have been read.
    examined: BTreeSet<u64>,
    /// The names that have been asked for, and lie outside the default directories.
    needed: BTreeSet<Vec<u8>>,
    /// The inode numbers of those whose paths wouldn't fit into the linker's buffer.
    far: BTreeSet<u64>,
    /// The inode number of every cache that the linker is given.
    cache_number: Option<u64>,
    /// The cache with all of `needed`, if it has been made.
    latest: Option<Dentry>,
}

/// The file to open in place of `path`, if it is the dynamic linker that asks.
pub fn substitute(kernel: &mut Kernel, path: &[u8], flags: u32) -> Option<Dentry> {
    if flags & O_ACCMODE != O_RDONLY || !kernel.is_caller_the_linker() {
        return None;
    }
    if path == CACHE_PATH {
        return open_cache(kernel);
    }
    let name = in_default_directory(path)?;
    // The linker keeps the cache mapped while it searches for a name, but not for a whole path.
    let (cache, (place, library)) = (mapped_cache(kernel)?, find(kernel, name)?);
    // Another process may have asked for the name since this one got its cache.
    if contents(kernel, &cache).split(|&byte| byte == 0).any(|text| text == name) {
        return None;
    }
    let exists = Walk::find(kernel, Fd::WORKING_DIRECTORY, path, 0).ok();
    // The second argument of `openat`.
    let buffer = kernel.context().registers.rsi;
    if exists.is_some_and(|it| !it.is_same_file(&library))
        || place.len() > path.len()
        || may_be_outranked(kernel, path, name, &library)
        || kernel.user.write_bytes(buffer, &[&place[..], b"\0"].concat()).is_err()
    {
        let name = name.escape_ascii();
        let detail = format!("a constructor loads {name} within `dlopen`: name it in `LD_PRELOAD`");
        kernel.stop("NestedLibrarySearch", &detail);
    }
    Some(library)
}

/// A search path may list a default directory. Then the linker tries `path` before it comes to the
/// cache, and would go on to any other file of that `name` on the search path.
fn may_be_outranked(kernel: &mut Kernel, path: &[u8], name: &[u8], library: &Dentry) -> bool {
    let place = |mut directory: Vec<u8>| {
        while directory.pop_if(|last| *last == b'/').is_some() {}
        [&directory, &b"/"[..], name].concat()
    };
    let places = Vec::from_iter(kernel.search_directories().into_iter().map(place));
    places.iter().any(|it| it == path)
        && places.iter().any(|it| {
            Walk::find(kernel, Fd::WORKING_DIRECTORY, it, 0)
                .is_ok_and(|it| !it.is_same_file(library))
        })
}

fn in_default_directory(path: &[u8]) -> Option<&[u8]> {
    let below_usr = path.strip_prefix(b"/usr").unwrap_or(path);
    DEFAULT_DIRECTORIES.iter().find_map(|it| below_usr.strip_prefix(*it))
}

/// The caller is about to map `file`.
pub fn on_mapping(kernel: &mut Kernel, file: &Dentry) {
    let Some(old) = kernel.is_caller_the_linker().then(|| mapped_cache(kernel)).flatten() else {
        return;
    };
    examine(kernel, file);
    let Some(new) = cache(kernel).filter(|new| !Rc::ptr_eq(&new.inode(), &old.inode())) else {
        return;
    };
    if contents(kernel, &new).len() as u64 >= kernel.replace_mapped_file(&old, &new) {
        kernel.stop("TooManyLibraries", "one `dlopen` or start needs hundreds from `ld.so.conf`");
    }
}

/// The bytes of a cache, without its padding.
fn contents(kernel: &Kernel, cache: &Dentry) -> Vec<u8> {
    let mut bytes = vec![0; cache.size() as usize];
    let _stays_zeros = cache.read_at(kernel.platform, 0, &mut bytes);
    bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
    bytes
}

fn mapped_cache(kernel: &mut Kernel) -> Option<Dentry> {
    let number = kernel.filesystem.libraries.cache_number?;
    kernel.mapped_files(Protection::empty()).find(|it| it.number == number).cloned()
}

/// `None` if the caller's `/etc/ld.so.cache` isn't the lower layer's.
fn open_cache(kernel: &mut Kernel) -> Option<Dentry> {
    let etc = Walk::find(kernel, Fd::WORKING_DIRECTORY, b"/etc", 0).ok()?;
    if !etc.shows_lower_file(CACHE_NAME, &[kernel.plan.image.as_bytes(), CACHE_PATH].concat()) {
        return None;
    }
    for file in Vec::from_iter(kernel.mapped_files(Protection::EXECUTE).cloned()) {
        examine(kernel, &file);
    }
    let is_library = |name: &Vec<u8>| {
        name.iter().all(u8::is_ascii_graphic)
            && (name.starts_with(b"lib") || name.windows(3).any(|it| it == b".so"))
    };
    for name in kernel.possible_library_names().into_iter().filter(is_library) {
        need(kernel, name);
    }
    cache(kernel)
}

fn cache(kernel: &mut Kernel) -> Option<Dentry> {
    if let Some(latest) = &kernel.filesystem.libraries.latest {
        return Some(latest.clone());
    }
    let etc = Walk::find(kernel, Fd::WORKING_DIRECTORY, b"/etc", 0).ok()?;
    let mut path = [kernel.plan.image.as_bytes(), CACHE.as_bytes()].concat();
    for name in &kernel.filesystem.libraries.needed {
        path.extend(b"/".iter().chain(name));
    }
    let Answer::Content(content) = kernel.platform.ask(Question::Content, &path) else {
        return None;
    };
    let body = Content::body(Image::lower(path.into(), content.original.length));
    let number =
        *kernel.filesystem.libraries.cache_number.insert(etc.number_of_child(SUBSTITUTE_NAME));
    let inode =
        Inode::new(number, etc.volume, Attributes::installed(kernel, S_IFREG | 0o644, 0), body);
    let cache = Dentry::new(Some(&etc), CACHE_NAME, inode);
    Some(kernel.filesystem.libraries.latest.insert(cache).clone())
}

fn examine(kernel: &mut Kernel, file: &Dentry) {
    let is_fixed = file.regular().is_some_and(|it| it.content.borrow().image.is_installed());
    if !is_fixed || kernel.filesystem.libraries.examined.insert(file.number) {
        kernel.needed_libraries(file).into_iter().for_each(|name| need(kernel, name));
        if kernel.filesystem.libraries.far.contains(&file.number) {
            need_what_it_may_open(kernel, file);
        }
    }
}

fn need_what_it_may_open(kernel: &mut Kernel, library: &Dentry) {
    let mut bytes = vec![0; library.size().min(MAX_SEARCHED_BYTES) as usize];
    let _stays_zeros = library.read_at(kernel.platform, 0, &mut bytes);
    let texts = bytes.split(|byte| !byte.is_ascii_graphic());
    let is_name = |text: &&[u8]| {
        text.starts_with(b"lib")
            && text.len() <= NAME_MAX as usize
            && text.windows(3).any(|it| it == b".so")
    };
    if texts.clone().any(|text| text == b"dlopen") {
        texts.filter(is_name).for_each(|name| need(kernel, name.to_vec()));
    }
}

fn need(kernel: &mut Kernel, name: Vec<u8>) {
    // Opening such a path must not be taken for the search that follows a miss in the cache.
    let name = in_default_directory(&name).unwrap_or(&name).to_vec();
    if !kernel.filesystem.libraries.needed.contains(&name)
        && let Some((path, library)) = find(kernel, &name)
    {
        if path.len() > DEFAULT_DIRECTORIES[0].len() + name.len() {
            kernel.filesystem.libraries.far.insert(library.number);
        }
        kernel.filesystem.libraries.needed.insert(name);
        kernel.filesystem.libraries.latest = None;
    }
}

/// The library of this name and its path, if the real cache finds it outside the default directories.
fn find(kernel: &mut Kernel, name: &[u8]) -> Option<(Vec<u8>, Dentry)> {
    if matches!(name, b"" | b"." | b"..") || name.contains(&b'/') {
        return None;
    }
    let place = [kernel.plan.image.as_bytes(), PLACES.as_bytes(), b"/", name].concat();
    let place = kernel.platform.ask(Question::Stat, &place);
    let Answer::Symlink { target } = place else { return None };
    let path = read_input(kernel.platform, target);
    kernel.filesystem.scratch_targets.insert(path.clone());
    let library = Walk::find(kernel, Fd::WORKING_DIRECTORY, &path, 0).ok()?;
    library.regular().is_some().then_some((path, library))
}
