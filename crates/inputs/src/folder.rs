//! A real folder or file as a tree, without its owners, modes, numbers and order.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{DirEntry, File, Metadata};
use std::io::{self, ErrorKind, Read, Take};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, Mutex};

use rustix::fs::{FsWord, PROC_SUPER_MAGIC, SeekFrom, major, seek, statfs};
use rustix::io::Errno;
use tidelock_protocol::lower::{MARKER, PARENT_MARKER, Question, SCRATCH_DIRS, exports};
use tidelock_untrusted::label;

use crate::bundle::is_bundle;
use crate::hard_links::HardLinks;
use crate::source::{Found, Tree};
use crate::{Error, Fact, Name, Result, is_oci_layout, lock};

/// Guests see no name that starts like this, which covers a folder that has no [`MARKER`] yet.
const HIDDEN_PREFIX: &[u8] = b".tidelock-";
/// A file that is removed while it is open lives on under such a name on NFS, FUSE, SMB and AFS: a prefix, and at
/// least so many hexadecimal digits.
const REMOVED_FILES: [(&[u8], usize); 5] =
    [(b".nfs", 16), (b".fuse_hidden", 16), (b".cifs", 4), (b".__smb", 4), (b".__afs", 4)];
/// How the names of runs and stores end, by default or in the manual.
const OUR_EXTENSIONS: [&str; 2] = ["run", "store"];
const UNLABELLED: &str = "is Tidelock's own and hidden from guests, but users who may not open it \
    can't tell, and would get another digest. Move it away, or open it to them with `chmod go+rX`";
const MISNAMED: &str = "looks like a run or a store to users who may not open it, \
    who would get another digest. Rename it, or open it to them with `chmod go+rX`";

#[derive(Clone, Debug)]
pub(crate) struct Folder {
    /// Canonical.
    root: PathBuf,
    links: Links,
    /// The real paths that guests are known to see as folders, as they do all the way there.
    entered: Arc<Mutex<BTreeSet<PathBuf>>>,
    hard_links: Arc<Mutex<HardLinks>>,
}

#[derive(Clone, Debug)]
pub(crate) enum Links {
    /// The folder is the guests' root, where every link means what it says.
    AsWritten,
    /// Links were written for the folder's real place, and must lead to the same files from here.
    Mounted {
        at: PathBuf,
        /// The real folders of unpacked images.
        distrusted: Vec<PathBuf>,
    },
}

impl Folder {
    pub fn machine() -> Self {
        // To guests these are always folders, even on a machine that has links in their places.
        let entered = SCRATCH_DIRS.into_iter().chain(["/", "/etc", "/var"]).map(PathBuf::from);
        let entered = Arc::new(Mutex::new(entered.collect()));
        Self {
            root: PathBuf::from("/"),
            links: Links::AsWritten,
            entered,
            hard_links: Arc::default(),
        }
    }

    pub fn new(root: &Path, links: Links) -> Result<Self> {
        let root = root.canonicalize().map_err(Error::reading(root))?;
        Ok(Self { root, links, entered: Arc::default(), hard_links: Arc::default() })
    }

    /// Whether guests see folders all the way to `real`. A guest's kernel asks only about paths
    /// that lead through folders, but a stranger's listing may name one behind a link, or in a run.
    fn is_reachable(&self, real: &Path) -> io::Result<bool> {
        let is_new = |it: &&Path| it.starts_with(&self.root) && !lock(&self.entered).contains(*it);
        for folder in Vec::from_iter(real.ancestors().skip(1).take_while(is_new)).into_iter().rev()
        {
            if self.stat(folder)? != Fact::Directory {
                return Ok(false);
            }
            lock(&self.entered).insert(folder.to_owned());
        }
        Ok(true)
    }

    /// Whether `real` is in an image that lies in a mount. A link there could lead anywhere.
    fn is_in_image(&self, real: &Path) -> bool {
        let Links::Mounted { distrusted, .. } = &self.links else { return false };
        let mut folders = real.ancestors().skip(1).take_while(|it| it.starts_with(&self.root));
        folders.any(|folder| {
            let is_named = || folder.canonicalize().is_ok_and(|it| distrusted.contains(&it));
            is_oci_layout(folder) || (!distrusted.is_empty() && folder != self.root && is_named())
        })
    }

    fn stat(&self, real: &Path) -> io::Result<Fact> {
        let mut metadata = real.symlink_metadata()?;
        // A file system without a device has the major number 0, which spares most files the call.
        let is_kernels_entry =
            || major(metadata.dev()) == 0 && real.parent().is_some_and(is_kernels);
        if real != self.root && (real.file_name().is_some_and(is_hidden) || is_kernels_entry()) {
            return Ok(Fact::Missing);
        }
        if metadata.is_symlink() {
            if self.is_in_image(real) {
                return Ok(Fact::Missing);
            }
            match self.guest_target(real)? {
                Some(target) => return Ok(Fact::Symlink(target.as_path().into())),
                None => metadata = real.metadata()?,
            }
        }
        self.describe(real, &metadata)
    }

    fn describe(&self, real: &Path, metadata: &Metadata) -> io::Result<Fact> {
        Ok(if !(metadata.is_file() || metadata.is_dir()) || self.is_ours(real, metadata)? {
            Fact::Missing
        } else if metadata.is_dir() {
            Fact::Directory
        } else {
            Fact::File {
                size: metadata.len(),
                executable: metadata.mode() & 0o111 != 0,
                modified: Some(metadata.mtime()),
            }
        })
    }

    /// Whether Tidelock has made this file or folder. A user who may not open it goes by its label and its name.
    /// Where those mislead, a user who may open it gets an error, so that the two never get different answers.
    fn is_ours(&self, real: &Path, metadata: &Metadata) -> io::Result<bool> {
        let is_mounted = matches!(self.links, Links::Mounted { .. });
        let by_content = match metadata.is_dir() {
            true if real == self.root => return Ok(false),
            true if real.join(PARENT_MARKER).exists() && self.looks_empty(real) => Ok(true),
            true => real.join(MARKER).try_exists(),
            false if !is_mounted => return Ok(is_bundle(real, metadata.len())),
            false if is_bundle(real, metadata.len()) => Ok(true),
            false => is_export(real),
        };
        let has_our_name = metadata.is_dir()
            && is_mounted
            && real.extension().is_some_and(|end| OUR_EXTENSIONS.iter().any(|ours| end == *ours));
        let from_outside = || has_our_name || label::is_on(real);
        let Ok(is_ours) = by_content else { return Ok(from_outside()) };
        if is_private(real, metadata) && is_ours != from_outside() {
            let why = if is_ours { UNLABELLED } else { MISNAMED };
            return Err(io::Error::other(format!("{real:?} {why}")));
        }
        Ok(is_ours)
    }

    /// Whether the folder holds nothing but hidden folders and names. No link is followed.
    fn looks_empty(&self, real: &Path) -> bool {
        let is_unseen = |entry: DirEntry| {
            let is_ours = |folder: Metadata| self.is_ours(&entry.path(), &folder).unwrap_or(false);
            is_hidden(&entry.file_name())
                || entry.metadata().is_ok_and(|it| it.is_dir() && is_ours(it))
        };
        real.read_dir().is_ok_and(|mut entries| entries.all(|entry| entry.is_ok_and(is_unseen)))
    }

    /// `None` for a relative link that leaves a mount. No target could lead there without showing
    /// where the mount really is, so guests see what it points to in its place.
    fn guest_target(&self, link: &Path) -> io::Result<Option<PathBuf>> {
        let target = link.read_link()?;
        let (Links::Mounted { at: guest, .. }, Some(parent)) = (&self.links, link.parent()) else {
            return Ok(Some(target));
        };
        if target.is_absolute() {
            let inside = target.strip_prefix(&self.root).map(|rest| join(guest, rest));
            return Ok(Some(inside.unwrap_or(target)));
        }
        let depth = match parent.strip_prefix(&self.root) {
            Ok(rest) if parent.canonicalize()? == parent => rest.iter().count(),
            _ => 0,
        };
        let stays = target.components().try_fold(depth, |depth, component| match component {
            Component::ParentDir => depth.checked_sub(1),
            Component::Normal(_) => Some(depth + 1),
            _ => Some(depth),
        });
        Ok(stays.map(|_| target))
    }

    fn list(&self, real: &Path) -> io::Result<Fact> {
        let mut entries = BTreeMap::new();
        for entry in real.read_dir()? {
            let entry = entry?;
            let fact = self.stat(&entry.path()).or_else(absence)?;
            if fact == Fact::Denied {
                return Ok(fact);
            }
            entries.extend(fact.kind().map(|kind| (entry.file_name().as_os_str().into(), kind)));
        }
        Ok(Fact::Entries(entries))
    }

    /// The other names of the file that guests can see, as paths in this tree. Those of the machine's `/opt/app/etc/settings`
    /// are sought in `/opt/app`.
    fn other_names(&self, real: &Path) -> io::Result<Fact> {
        // Backups and caches link the machine's files from anywhere, so only a package's own folder counts there.
        let is_machine = self.root.parent().is_none();
        let package =
            real.ancestors().skip(1).find(|folder| matches!(folder.iter().count(), 2 | 3));
        let Some(top) = (if is_machine { package } else { Some(&*self.root) }) else {
            return Ok(Fact::Missing);
        };
        let others = lock(&self.hard_links).others(top, real, &real.metadata()?);
        let is_seen = |other: &&PathBuf| {
            self.answer(Question::Stat, other).is_ok_and(|it| matches!(it.fact, Fact::File { .. }))
        };
        let within = others.iter().filter(is_seen).flat_map(|other| other.strip_prefix(&self.root));
        Ok(Fact::of_links(within.map(|rest| Name::from(&*Path::new("/").join(rest)))))
    }

    fn answer(&self, question: Question, real: &Path) -> io::Result<Found> {
        if !self.is_reachable(real)? {
            return Ok(Fact::Missing.into());
        }
        Ok(match (question, self.stat(real)?) {
            (Question::Stat, fact) => fact.into(),
            (Question::List, Fact::Directory) => self.list(real)?.into(),
            (Question::Content, Fact::File { size, .. }) => Found::content(read(real, size)?),
            (Question::Links, Fact::File { .. }) => self.other_names(real)?.into(),
            _ => Fact::Missing.into(),
        })
    }
}

impl Tree for Folder {
    fn look(&self, question: Question, path: &Path) -> Result<Found> {
        let real = join(&self.root, path);
        let found = self.answer(question, &real).or_else(|error| absence(error).map(Found::from));
        found.map_err(Error::reading(&real))
    }

    fn open(&self, path: &Path) -> Option<Take<File>> {
        let Fact::File { size, .. } = self.look(Question::Stat, path).ok()?.fact else {
            return None;
        };
        let real = Some(join(&self.root, path)).filter(|real| !is_kernels(real))?;
        Some(File::open(real).ok()?.take(size))
    }
}

/// Unlike [`Path::join`], takes `rest` as relative and adds no trailing slash.
pub(crate) fn join(base: &Path, rest: &Path) -> PathBuf {
    base.components().chain(rest.components().filter(|&part| part != Component::RootDir)).collect()
}

/// No more than `size`, even if the file has grown. A file of the real `/proc` or `/sys` is refused,
/// whatever path or link has led to it. Holes are left untouched, and so take no memory.
fn read(path: &Path, size: u64) -> io::Result<Vec<u8>> {
    if is_kernels(path) {
        return Err(io::Error::other("it would show the real machine; give guests a copy of it"));
    }
    let file = File::open(path)?;
    // The allocation of zeros can't fail but by aborting.
    Vec::<u8>::new().try_reserve_exact(size as usize)?;
    let (mut bytes, mut offset) = (vec![0; size as usize], 0);
    while offset < size {
        offset = match seek(&file, SeekFrom::Data(offset)) {
            Err(Errno::NXIO) => break,
            start => start.unwrap_or(offset).min(size),
        };
        let end = seek(&file, SeekFrom::Hole(offset)).ok().filter(|&end| end > offset);
        let data = offset as usize..end.unwrap_or(size).min(size) as usize;
        match file.read_at(&mut bytes[data], offset) {
            Ok(0) => {
                bytes.truncate(offset as usize);
                break;
            }
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            length => offset += length? as u64,
        }
    }
    bytes.truncate(file.metadata()?.len() as usize);
    Ok(bytes)
}

/// Whether `path` is in the machine's own `/proc` or `/sys`.
fn is_kernels(path: &Path) -> bool {
    const SYSFS_MAGIC: FsWord = 0x6265_6572;
    statfs(path).is_ok_and(|it| matches!(it.f_type, PROC_SUPER_MAGIC | SYSFS_MAGIC))
}

/// Whether, by owners and modes, somebody may enter the folder that holds `real` and may not open `real` itself.
fn is_private(real: &Path, metadata: &Metadata) -> bool {
    // For the owner, the group and others: the bit that lets them enter a folder, or read a file.
    const ALL: u32 = 0o111;
    let admitted = (metadata.mode() >> if metadata.is_dir() { 0 } else { 2 }) & ALL;
    let lets_more_in = |parent: Metadata| {
        (parent.uid(), parent.gid()) != (metadata.uid(), metadata.gid())
            || parent.mode() & ALL & !admitted != 0
    };
    admitted != ALL && real.parent().is_some_and(|parent| parent.metadata().is_ok_and(lets_more_in))
}

/// Whether guests are shown no entry of this name.
pub fn is_hidden(name: &OsStr) -> bool {
    let is_of_removed_file = |&(prefix, least_digits): &(&[u8], usize)| {
        let digits = name.as_bytes().strip_prefix(prefix).unwrap_or_default();
        digits.len() >= least_digits && digits.iter().all(u8::is_ascii_hexdigit)
    };
    name.as_bytes().starts_with(HIDDEN_PREFIX) || REMOVED_FILES.iter().any(is_of_removed_file)
}

/// Returns the name of a folder in `real` that this user may not enter, and that has no label. Nothing shows
/// whether it is a run, which guests should not see.
pub fn first_closed_folder(real: &Path) -> Option<Name> {
    let is_closed = |entry: &DirEntry| {
        entry.file_type().is_ok_and(|kind| kind.is_dir())
            && !is_hidden(&entry.file_name())
            && entry.path().join(MARKER).try_exists().is_err()
            && !label::is_on(&entry.path())
    };
    let closed = real.read_dir().ok()?.flatten().filter(is_closed);
    closed.map(|entry| entry.file_name().as_os_str().into()).min()
}

/// Whether the file is a report, a capture or the like that Tidelock has written.
pub fn is_export(path: &Path) -> io::Result<bool> {
    let mut start = Vec::new();
    let longest = exports::ALL.iter().map(|it| it.len() as u64).max().unwrap_or(0);
    File::open(path)?.take(longest).read_to_end(&mut start)?;
    Ok(exports::ALL.iter().any(|export| start.starts_with(export)))
}

/// Tells the errors that describe the files from those that describe a failing machine.
fn absence(error: io::Error) -> io::Result<Fact> {
    match error.kind() {
        ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::InvalidFilename => {
            Ok(Fact::Missing)
        }
        ErrorKind::PermissionDenied => Ok(Fact::Denied),
        _ if Errno::from_io_error(&error) == Some(Errno::LOOP) => Ok(Fact::Missing),
        _ => Err(error),
    }
}
