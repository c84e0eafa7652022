//! A container image as a tree: an OCI layout or archive, or what `docker save` writes.
//!
//! Its layers are applied once, to a tree of names in memory. The files' bytes go end to end into
//! one nameless temporary file.

mod manifest;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use tar::EntryType;
use tidelock_protocol::lower::Question;
use tidelock_untrusted::{Sparse, budget, invalid};

pub use self::manifest::{HealthCheck, ImageConfig, Reference, StoredImage, is_oci_layout};
use crate::archive::{Archive, Limits, Part};
use crate::name::{MAX_LINKS, normalise};
use crate::source::{Found, Tree};
use crate::{Error, Fact, Name, Result};

const WHITEOUT: &[u8] = b".wh.";
const OPAQUE: &[u8] = b".wh..wh..opq";
const MAX_PATH: usize = 4096;

pub(crate) struct Image {
    path: PathBuf,
    nodes: Nodes,
    bytes: File,
}

/// Every path but `/`. A folder's descendants follow it directly in this order.
#[derive(Default)]
struct Nodes(BTreeMap<PathBuf, Node>);

#[derive(Clone)]
struct Node {
    /// The answer to [`Question::Stat`].
    fact: Fact,
    bytes: Range<u64>,
    owner: Owner,
    /// The last layer to write this path or one below it. Whiteouts spare their own layer.
    layer: usize,
}

#[derive(Clone, Copy)]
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

    fn charge(&self, image: &Image, archive: &Archive) -> io::Result<()> {
        let metadata = image.path.metadata()?;
        let mut all = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let taken = all.entry((metadata.dev(), metadata.ino())).or_default();
        taken.memory_bytes += image.nodes.memory_bytes();
        taken.file_bytes += image.bytes.metadata()?.len();
        let limit = |floor| budget::limit(floor, archive.stored_bytes);
        if taken.memory_bytes > limit(Self::MEMORY_FLOOR_BYTES)
            || taken.file_bytes > limit(Self::FILE_FLOOR_BYTES)
        {
            return Err(invalid("its images together unpack to far too much for its size"));
        }
        Ok(())
    }
}

impl Image {
    pub fn open(path: &Path, name: Option<&str>, budget: &ImageBudget) -> Result<Self> {
        let unpack = || {
            let (archive, bytes) = (manifest::open_archive(path)?, tempfile::tempfile()?);
            let (output, limits) =
                (BufWriter::with_capacity(1 << 20, Sparse::new(&bytes)), &archive.limits());
            let mut unpacker =
                Unpacker { nodes: Nodes::default(), output, limits, length: 0, layer: 0 };
            for name in StoredImage::choose(&archive, name)?.layers {
                unpacker.apply_layer(archive.read(&name)?)?;
            }
            let nodes = unpacker.finish()?;
            let image = Self { path: path.to_owned(), nodes, bytes };
            budget.charge(&image, &archive).map(|()| image)
        };
        unpack().map_err(Error::reading(path))
    }
}

impl Tree for Image {
    fn look(&self, question: Question, path: &Path) -> Result<Found> {
        let node = self.nodes.0.get(path);
        let absent = if path == Path::new("/") { &Fact::Directory } else { &Fact::Missing };
        Ok(match (question, node.map_or(absent, |node| &node.fact), node) {
            (Question::Stat, fact, _) => fact.clone().into(),
            (Question::Owner, fact, node) if *fact != Fact::Missing => {
                let Owner { uid, gid, mode } = node.map_or(Owner::DEFAULT, |node| node.owner);
                Fact::Owner { names: format!("{uid}:{gid}"), mode }.into()
            }
            (Question::List, Fact::Directory, _) => {
                let children = self.nodes.below(path).filter(|(at, _)| at.parent() == Some(path));
                let entries = children
                    .filter_map(|(at, node)| Some((at.file_name()?.into(), node.fact.kind()?)));
                Fact::Entries(entries.collect()).into()
            }
            (Question::Content, Fact::File { .. }, Some(node)) => {
                let mut bytes = Vec::new();
                let mut part = Part { file: &self.bytes, bytes: node.bytes.clone() };
                part.read_to_end(&mut bytes).map_err(Error::reading(&self.path))?;
                Found::content(bytes)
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
}

impl Unpacker<'_> {
    fn apply_layer(&mut self, layer: impl Read) -> io::Result<()> {
        let limits = self.limits;
        let mut layer = limits.tar(limits.unpacked.meter(layer));
        let mut entries = layer.entries()?;
        while let Some(mut entry) = limits.next(&mut entries)? {
            if entry.header().entry_type().is_gnu_sparse() {
                // Its holes are not read from the layer.
                limits.unpacked.spend(entry.size())?;
            }
            self.apply(&mut entry)?;
            io::copy(&mut entry, &mut io::sink())?;
        }
        // A compressed layer's checksum comes last.
        io::copy(&mut layer.into_inner(), &mut io::sink())?;
        self.layer += 1;
        Ok(())
    }

    fn apply(&mut self, entry: &mut tar::Entry<impl Read>) -> io::Result<()> {
        let path = self.nodes.resolve(&entry.path()?)?;
        let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else { return Ok(()) };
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
            let node = Node { fact: Fact::Directory, bytes: 0..0, owner, layer: self.layer };
            if self.nodes.0.insert(path.to_owned(), node).is_none() {
                self.limits.keep_name(path)?;
            }
        }
        Ok(())
    }

    /// `None` for a device or a pipe.
    fn leaf(&mut self, entry: &mut tar::Entry<impl Read>) -> io::Result<Option<Node>> {
        let start = self.length;
        let target = Name::from(&*entry.link_name_bytes().unwrap_or_default());
        let fact = match entry.header().entry_type() {
            EntryType::Regular | EntryType::Continuous | EntryType::GNUSparse => {
                let size = io::copy(entry, &mut self.output)?;
                if size != entry.size() {
                    return Err(invalid("a layer is cut short"));
                }
                self.length += size;
                let modified = modified_at(entry);
                Fact::File { size, executable: entry.header().mode()? & 0o111 != 0, modified }
            }
            EntryType::Symlink => Fact::Symlink(target),
            EntryType::Link => {
                return Ok(self.nodes.0.get(&self.nodes.resolve(target.as_path())?).cloned());
            }
            _ => return Ok(None),
        };
        let owner = Owner::of(entry.header())?;
        Ok(Some(Node { fact, bytes: start..self.length, owner, layer: self.layer }))
    }

    fn finish(mut self) -> io::Result<Nodes> {
        self.output.flush()?;
        Ok(self.nodes)
    }
}

/// A time that the header has no room for, before 1970 or after 2242, is in a PAX record.
fn modified_at(entry: &mut tar::Entry<impl Read>) -> Option<i64> {
    let in_header = entry.header().mtime().ok().and_then(|time| time.try_into().ok());
    let mut records = entry.pax_extensions().ok().flatten().into_iter().flatten().flatten();
    let record = records.find(|record| record.key() == Ok("mtime"));
    record.and_then(|it| it.value().ok()?.split('.').next()?.parse().ok()).or(in_header)
}
