//! A container image as a tree: an OCI layout or archive, or what `docker save` writes.
//!
//! Its layers are applied once, to a tree of names in memory. The files' bytes go end to end into
//! one file, which is in the cache or else has no name.

mod cache;
mod digest;
mod manifest;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::{Mutex, OnceLock, PoisonError};

use serde::{Deserialize, Serialize};
use tar::EntryType;
use tidelock_protocol::lower::Question;
use tidelock_untrusted::{Sparse, budget, invalid};

pub use self::cache::ImageCache;
use self::digest::Digesting;
pub use self::digest::digest_of;
pub use self::manifest::{HealthCheck, ImageConfig, Reference, StoredImage, is_oci_layout};
use crate::archive::{Limits, Part};
use crate::name::{MAX_LINKS, normalise};
use crate::source::{Found, Tree};
use crate::{Error, Fact, Hash, Name, Result};

const WHITEOUT: &[u8] = b".wh.";
const OPAQUE: &[u8] = b".wh..wh..opq";
const MAX_PATH: usize = 4096;
/// Stands in for the padding and the end marker, which `umoci insert` leaves out.
const END_OF_TAR: &[u8] = &[0; 1024];

pub(crate) struct Image {
    path: PathBuf,
    selector: Option<String>,
    unpacked: Unpacked,
    entry: Option<cache::Entry>,
    /// A new copy, once the first has proved to be damaged.
    replacement: OnceLock<io::Result<Unpacked>>,
}

struct Unpacked {
    nodes: Nodes,
    bytes: File,
    /// How much of that file the image's files take.
    file_bytes: u64,
    /// The size of the archive.
    stored_bytes: u64,
}

/// Every path but `/`. A folder's descendants follow it directly in this order.
#[derive(Default)]
struct Nodes(BTreeMap<PathBuf, Node>);

#[derive(Clone, Serialize, Deserialize)]
struct Node {
    /// The answer to [`Question::Stat`].
    fact: Fact,
    bytes: Range<u64>,
    hash: Option<Hash>,
    owner: Owner,
    /// Names that have the same are hard links to one file.
    link_group: Option<u64>,
    /// The last layer to write this path or one below it. Whiteouts spare their own layer.
    layer: usize,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Owner {
    uid: u32,
    gid: u32,
    mode: u16,
}

impl Owner {
    /// Of the root, and of a directory that a layer only implies.
    const DEFAULT: Self = Self { uid: 0, gid: 0, mode: 0o755 };

    /// Some writers leave the fields of the owner blank.
    fn of(header: &tar::Header) -> io::Result<Self> {
        let id = |field: io::Result<u64>| field.ok().and_then(|id| id.try_into().ok()).unwrap_or(0);
        let mode = if header.entry_type().is_symlink() { 0o777 } else { header.mode()? & 0o7777 };
        Ok(Self { uid: id(header.uid()), gid: id(header.gid()), mode: mode as u16 })
    }
}

/// What the images that were opened with it have taken, by the device and inode of their archive. An
/// archive can list one large layer in any number of images, and a scenario can spell its path in many ways.
#[derive(Default)]
pub struct ImageBudget(Mutex<BTreeMap<(u64, u64), Taken>>);

#[derive(Default)]
struct Taken {
    memory_bytes: u64,
    file_bytes: u64,
}

impl ImageBudget {
    const MEMORY_FLOOR_BYTES: u64 = 64 << 20;
    const FILE_FLOOR_BYTES: u64 = 4 << 30;

    fn charge(&self, image: &Image) -> io::Result<()> {
        let metadata = image.path.metadata()?;
        let mut all = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let taken = all.entry((metadata.dev(), metadata.ino())).or_default();
        taken.memory_bytes += image.unpacked.nodes.memory_bytes();
        taken.file_bytes += image.unpacked.file_bytes;
        let limit = |floor| budget::limit(floor, image.unpacked.stored_bytes);
        if taken.memory_bytes > limit(Self::MEMORY_FLOOR_BYTES)
            || taken.file_bytes > limit(Self::FILE_FLOOR_BYTES)
        {
            return Err(invalid("its images together unpack to far too much for its size"));
        }
        Ok(())
    }
}

impl Image {
    pub fn open(
        path: &Path,
        selector: Option<&str>,
        budget: &ImageBudget,
        cache: Option<&ImageCache>,
    ) -> Result<Self> {
        let open = || {
            let entry = cache.map(|cache| cache.entry(path, selector)).transpose()?;
            let unpacked = match entry.as_ref().map(|entry| entry.read_or_make(path, selector)) {
                Some(Ok(unpacked)) => unpacked,
                Some(Err(error)) if error.kind() == io::ErrorKind::InvalidData => {
                    return Err(error);
                }
                // A cache that is full fails no run.
                _ => Unpacked::new(path, selector, tempfile::tempfile()?)?,
            };
            let (path, selector) = (path.to_owned(), selector.map(String::from));
            let image = Self { path, selector, unpacked, entry, replacement: OnceLock::new() };
            budget.charge(&image).map(|()| image)
        };
        open().map_err(Error::reading(path))
    }

    fn content(&self, node: &Node) -> io::Result<Found> {
        self.unpacked.content(node).or_else(|_| {
            let replacement = self.replacement.get_or_init(|| {
                let _another_was_quicker = self.entry.as_ref().map(cache::Entry::remove);
                Unpacked::new(&self.path, self.selector.as_deref(), tempfile::tempfile()?)
            });
            replacement
                .as_ref()
                .map_err(|error| io::Error::new(error.kind(), error.to_string()))?
                .content(node)
        })
    }
}

impl Unpacked {
    /// Unpacks an image into the empty file `bytes`.
    fn new(path: &Path, selector: Option<&str>, bytes: File) -> io::Result<Self> {
        let archive = manifest::open_archive(path)?;
        let (output, limits) =
            (BufWriter::with_capacity(1 << 20, Sparse::new(&bytes)), &archive.limits());
        let mut unpacker =
            Unpacker { nodes: Nodes::default(), output, limits, length: 0, layer: 0, links: 0 };
        let StoredImage { layers, diff_ids, .. } = StoredImage::choose(&archive, selector)?;
        for (place, name) in layers.iter().enumerate() {
            let digest = unpacker.apply_layer(archive.read(name)?)?;
            if diff_ids.get(place).is_some_and(|listed| *listed != digest) {
                return Err(invalid(format!("its layer {name:?} is damaged: the digest differs")));
            }
        }
        let (file_bytes, nodes) = (unpacker.length, unpacker.finish()?);
        Ok(Self { nodes, bytes, file_bytes, stored_bytes: archive.stored_bytes })
    }

    fn content(&self, node: &Node) -> io::Result<Found> {
        let mut bytes = Vec::new();
        Part { file: &self.bytes, bytes: node.bytes.clone() }.read_to_end(&mut bytes)?;
        let is_whole =
            |found: &Found| node.hash.is_some_and(|hash| found.fact == Fact::Blake3(hash));
        Some(Found::content(bytes))
            .filter(is_whole)
            .ok_or_else(|| invalid("it changed while it was read"))
    }
}

impl Tree for Image {
    fn look(&self, question: Question, path: &Path) -> Result<Found> {
        let nodes = &self.unpacked.nodes;
        let node = nodes.0.get(path);
        let absent = if path == Path::new("/") { &Fact::Directory } else { &Fact::Missing };
        Ok(match (question, node.map_or(absent, |node| &node.fact), node) {
            (Question::Stat, fact, _) => fact.clone().into(),
            (Question::Owner, fact, node) if *fact != Fact::Missing => {
                let Owner { uid, gid, mode } = node.map_or(Owner::DEFAULT, |node| node.owner);
                Fact::Owner { names: format!("{uid}:{gid}"), mode }.into()
            }
            (
                Question::Links,
                Fact::File { .. },
                Some(Node { link_group: group @ Some(_), .. }),
            ) => {
                let others =
                    nodes.0.iter().filter(|(at, node)| node.link_group == *group && *at != path);
                Fact::of_links(others.map(|(at, _)| at.as_path().into())).into()
            }
            (Question::List, Fact::Directory, _) => {
                let children = nodes.below(path).filter(|(at, _)| at.parent() == Some(path));
                let entries = children
                    .filter_map(|(at, node)| Some((at.file_name()?.into(), node.fact.kind()?)));
                Fact::Entries(entries.collect()).into()
            }
            (Question::Content, Fact::File { .. }, Some(node)) => {
                self.content(node).map_err(Error::reading(&self.path))?
            }
            _ => Fact::Missing.into(),
        })
    }
}

impl Nodes {
    fn memory_bytes(&self) -> u64 {
        let bytes = self.0.iter().map(|(path, node)| match &node.fact {
            Fact::Symlink(target) => path.as_os_str().len() + target.as_bytes().len(),
            _ => path.as_os_str().len(),
        });
        bytes.map(|bytes| (bytes + size_of::<(PathBuf, Node)>()) as u64).sum()
    }

    /// `path` and all that it holds.
    fn below(&self, path: &Path) -> impl Iterator<Item = (&PathBuf, &Node)> {
        self.0.range(path.to_owned()..).take_while(move |(at, _)| at.starts_with(path))
    }

    fn remove(&mut self, path: &Path, is_doomed: impl Fn(&Node) -> bool) {
        let doomed = self.below(path).filter(|(_, node)| is_doomed(node));
        for path in doomed.map(|(path, _)| path.clone()).collect::<Vec<_>>() {
            self.0.remove(&path);
        }
    }

    /// Follows links in all but the last name: a layer may write `lib/x` where `lib` is a link.
    fn resolve(&self, path: &Path) -> io::Result<PathBuf> {
        let path = normalise(path);
        let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else { return Ok(path) };
        let mut folder = PathBuf::from("/");
        self.walk(&mut folder, parent, &mut 0)?;
        Ok(folder.join(name))
    }

    fn walk(&self, folder: &mut PathBuf, path: &Path, links: &mut usize) -> io::Result<()> {
        for component in path.components() {
            match component {
                Component::ParentDir => _ = folder.pop(),
                Component::CurDir => {}
                _ => folder.push(component),
            }
            if *links > MAX_LINKS || folder.as_os_str().len() > MAX_PATH {
                return Err(invalid("a layer has a path that is too long, or links in a loop"));
            }
            if let Some(Node { fact: Fact::Symlink(target), .. }) = self.0.get(folder) {
                *links += 1;
                folder.pop();
                self.walk(folder, target.as_path(), links)?;
            }
        }
        Ok(())
    }
}

struct Unpacker<'a> {
    nodes: Nodes,
    output: BufWriter<Sparse<'a>>,
    limits: &'a Limits,
    length: u64,
    layer: usize,
    /// How many hard links the layers have had.
    links: u64,
}

impl Unpacker<'_> {
    /// Returns the layer's digest.
    fn apply_layer(&mut self, layer: impl Read) -> io::Result<String> {
        let (limits, mut needed_bytes) = (self.limits, 0);
        let mut layer = Digesting::new(limits.unpacked.meter(layer));
        let mut tar = limits.tar(layer.by_ref().chain(END_OF_TAR));
        let mut entries = tar.entries()?;
        while let Some(mut entry) = limits.next(&mut entries)? {
            let mut stored_bytes = entry.size();
            if entry.header().entry_type().is_gnu_sparse() {
                // Its holes are not read from the layer.
                limits.unpacked.spend(entry.size())?;
                stored_bytes = entry.header().entry_size()?;
            }
            needed_bytes = entry.raw_file_position().saturating_add(stored_bytes);
            refuse_pax_sparse(&mut entry)?;
            self.apply(&mut entry)?;
            io::copy(&mut entry, &mut io::sink())?;
        }
        // A compressed layer's checksum comes last.
        io::copy(&mut layer, &mut io::sink())?;
        if layer.read_bytes < needed_bytes {
            return Err(invalid("a layer is cut short"));
        }
        self.layer += 1;
        Ok(layer.finish())
    }

    /// Whether `path` is a whiteout in a folder that its own layer has replaced by a file or a link.
    fn is_void_whiteout(&self, path: &Path) -> bool {
        let is_replaced = |folder: &Path| {
            let node = self.nodes.resolve(folder).ok().and_then(|real| self.nodes.0.get(&real));
            node.is_some_and(|node| node.layer == self.layer && node.fact != Fact::Directory)
        };
        path.file_name().is_some_and(|name| name.as_bytes().starts_with(WHITEOUT))
            && path.ancestors().skip(1).any(is_replaced)
    }

    fn apply(&mut self, entry: &mut tar::Entry<impl Read>) -> io::Result<()> {
        let path = self.nodes.resolve(&entry.path()?)?;
        let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else { return Ok(()) };
        if self.is_void_whiteout(&normalise(&entry.path()?)) {
            return Ok(());
        }
        let layer = self.layer;
        parent.ancestors().try_for_each(|folder| self.make_folder(folder, None))?;
        if let Some(hidden) = name.as_bytes().strip_prefix(WHITEOUT) {
            let hidden = if name.as_bytes() == OPAQUE { b"" } else { hidden };
            let hidden = parent.join(Name::from(hidden).as_path());
            self.nodes.remove(&hidden, |node| node.layer < layer);
        } else if entry.header().entry_type().is_dir() {
            self.make_folder(&path, Some(Owner::of(entry.header())?))?;
        } else {
            let node = self.leaf(entry)?;
            self.limits.keep_name(&path)?;
            if let Some(Node { fact: Fact::Symlink(target), .. }) = &node {
                self.limits.keep_name(target.as_path())?;
            }
            self.nodes.remove(&path, |_| true);
            self.nodes.0.extend(node.map(|node| (path, Node { layer, ..node })));
        }
        Ok(())
    }

    /// With no `owner`, a folder that is there keeps its own.
    fn make_folder(&mut self, path: &Path, owner: Option<Owner>) -> io::Result<()> {
        if path.parent().is_some() {
            let known = self.nodes.0.get(path).filter(|node| node.fact == Fact::Directory);
            let owner = owner.or(known.map(|node| node.owner)).unwrap_or(Owner::DEFAULT);
            let node = Node {
                fact: Fact::Directory,
                bytes: 0..0,
                hash: None,
                owner,
                link_group: None,
                layer: self.layer,
            };
            if self.nodes.0.insert(path.to_owned(), node).is_none() {
                self.limits.keep_name(path)?;
            }
        }
        Ok(())
    }

    /// `None` for a device or a pipe.
    fn leaf(&mut self, entry: &mut tar::Entry<impl Read>) -> io::Result<Option<Node>> {
        let (start, mut hash) = (self.length, None);
        let target = Name::from(&*entry.link_name_bytes().unwrap_or_default());
        let fact = match entry.header().entry_type() {
            EntryType::Regular | EntryType::Continuous | EntryType::GNUSparse => {
                let size = entry.size();
                let mut rest = entry.by_ref().take(size);
                hash = Some(Hash::of_copy(&mut rest, &mut self.output)?);
                if rest.limit() > 0 {
                    return Err(invalid("a layer is cut short"));
                }
                self.length += size;
                let modified = modified_at(entry);
                Fact::File { size, executable: entry.header().mode()? & 0o111 != 0, modified }
            }
            EntryType::Symlink => Fact::Symlink(target),
            EntryType::Link => {
                let target = self.nodes.resolve(target.as_path())?;
                let Some(node) = self.nodes.0.get_mut(&target) else { return Ok(None) };
                self.links += 1;
                node.link_group.get_or_insert(self.links);
                return Ok(Some(node.clone()));
            }
            _ => return Ok(None),
        };
        let owner = Owner::of(entry.header())?;
        Ok(Some(Node {
            fact,
            bytes: start..self.length,
            hash,
            owner,
            link_group: None,
            layer: self.layer,
        }))
    }

    fn finish(mut self) -> io::Result<Nodes> {
        self.output.flush()?;
        Ok(self.nodes)
    }
}

/// The `tar` crate would give such a file another name, and its encoded bytes.
fn refuse_pax_sparse(entry: &mut tar::Entry<impl Read>) -> io::Result<()> {
    let is_sparse = |record: tar::PaxExtension| record.key_bytes().starts_with(b"GNU.sparse.");
    let is_file = entry.header().entry_type().is_file();
    match is_file && entry.pax_extensions()?.into_iter().flatten().flatten().any(is_sparse) {
        true => Err(invalid("a layer has a sparse file in PAX format; make it without `--sparse`")),
        false => Ok(()),
    }
}

/// A time that the header has no room for, before 1970 or after 2242, is in a PAX record.
fn modified_at(entry: &mut tar::Entry<impl Read>) -> Option<i64> {
    let in_header = entry.header().mtime().ok().and_then(|time| time.try_into().ok());
    let mut records = entry.pax_extensions().ok().flatten().into_iter().flatten().flatten();
    let record = records.find(|record| record.key() == Ok("mtime"));
    record.and_then(|it| it.value().ok()?.split('.').next()?.parse().ok()).or(in_header)
}
