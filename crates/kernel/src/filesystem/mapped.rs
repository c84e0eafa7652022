//! A mapping keeps its open file description alive after the last descriptor is closed, and with
//! it the description's locks, its lease, and the `IN_CLOSE` event.

use core::cell::{OnceCell, RefCell};
use core::ops::Range;

use linux_raw_sys::general::{IN_ACCESS, IN_OPEN, O_RDONLY};

use super::dentry::Dentry;
use super::disk::faults::ErrorsSeen;
use super::disk::{self, Integrity};
use super::handle::RegularHandle;
use super::inotify;
use crate::file::OpenFiles;
use crate::memory_file::Extent;
use crate::platform::Protection;
use crate::prelude::*;

/// What the file system asks of `memory`, and tells it.
pub trait Mappings {
    /// The file whose bytes are in `extent` has grown or shrunk.
    fn file_resized(&mut self, extent: &Rc<Extent>, old_bytes: u64, new_bytes: u64);
    /// Files may take more memory, and so some that are mapped may have to be spilled.
    fn files_grew(&mut self);
    /// The next store into the pages around the `bytes` of `file`, or of any on the disk, must be seen.
    fn pages_cleaned(&self, file: Option<&Dentry>, bytes: Range<u64>);
    /// A file of the lower layer is about to be copied up.
    fn file_will_change(&mut self, file: &Dentry);
    /// The file whose bytes are in `extent` is about to change, and its code may be running.
    fn code_will_change(&mut self, extent: &Rc<Extent>);
    /// Whether any process can write to `extent` through a mapping.
    fn may_write_through(&self, extent: &Extent) -> bool;
    /// The offsets of `file` that any process has mapped.
    fn mapped_pages(&self, file: &Dentry) -> Vec<Range<u64>>;
    /// Whether any process has mapped `file` other than through `own`.
    fn is_mapped_otherwise(&self, file: &Dentry, own: Option<MappedFile>) -> bool;
    /// The files that any process has mapped through a descriptor.
    fn all_mapped_files(&self) -> impl Iterator<Item = (&Dentry, &MappedFile)>;
    /// Whether `file` is some process's program.
    fn is_running(&self, file: &Dentry) -> bool;

    /// Whether the present call comes from the code of the dynamic linker.
    fn is_caller_the_linker(&mut self) -> bool;
    /// The files that the caller has mapped with at least this protection.
    fn mapped_files(&mut self, protection: Protection) -> impl Iterator<Item = &Dentry>;
    /// The libraries that are loaded with an ELF file, and nothing for a damaged one.
    fn needed_libraries(&mut self, file: &Dentry) -> Vec<Vec<u8>>;
    /// Strings among which are the name that the calling linker looks for, and those that it preloads.
    fn possible_library_names(&mut self) -> Vec<Vec<u8>>;
    /// Those in `LD_LIBRARY_PATH`, and in the run paths of the caller's program and libraries.
    fn search_directories(&mut self) -> Vec<Vec<u8>>;
    /// The caller's mappings of `old` show `new` from now on. Returns the offset at which they end.
    fn replace_mapped_file(&mut self, old: &Dentry, new: &Dentry) -> u64;
}

/// What the mappings that were made through one open file description have in common.
#[derive(Clone)]
pub struct MappedFile(Rc<Description>);

#[derive(Default)]
pub(super) struct Description {
    errors_seen: ErrorsSeen,
    /// If only the mappings keep it open: its key in [`KeptOpen`], and where to report their end.
    kept: OnceCell<(u64, Rc<RefCell<Vec<u64>>>)>,
}

/// The open files that only mappings keep open.
#[derive(Default)]
pub struct KeptOpen {
    /// Their keys count up.
    files: BTreeMap<u64, FileId>,
    /// The keys of those whose last mapping has gone.
    unmapped: Rc<RefCell<Vec<u64>>>,
}

impl KeptOpen {
    fn add(&mut self, file: FileId, description: &Description) {
        let key = self.files.last_key_value().map_or(0, |(key, _)| key + 1);
        self.files.insert(key, file);
        assert!(description.kept.set((key, self.unmapped.clone())).is_ok(), "it is kept twice");
    }
}

impl Drop for Description {
    fn drop(&mut self) {
        if let Some((key, unmapped)) = self.kept.get() {
            unmapped.borrow_mut().push(*key);
        }
    }
}

impl super::Filesystem {
    pub fn files_kept_by_mappings(&self) -> impl Iterator<Item = FileId> {
        self.kept_open.files.values().copied()
    }
}

impl PartialEq for MappedFile {
    fn eq(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.0, &other.0)
    }
}

impl MappedFile {
    pub fn of(files: &OpenFiles, file: FileId) -> Option<Self> {
        let handle = files[file].object_as::<RegularHandle>()?;
        let shared = handle.mappings.take().upgrade();
        let shared = shared.unwrap_or_else(|| {
            Rc::new(Description { errors_seen: handle.errors_seen.clone(), kept: OnceCell::new() })
        });
        handle.mappings.set(Rc::downgrade(&shared));
        Some(Self(shared))
    }

    /// For a mapping of an object outside the tree, such as an io_uring, which always keeps it open.
    pub fn holding(kernel: &mut Kernel, file: FileId) -> Self {
        let shared = Rc::new(Description::default());
        kernel.files.retain(file);
        kernel.filesystem.kept_open.add(file, &shared);
        Self(shared)
    }

    /// For a file that `execve` opens and reads. As in [`keep_open`], it has a description only if anything is watched.
    pub(super) fn executed(kernel: &mut Kernel, dentry: &Dentry) -> Self {
        let shared = Rc::new(Description::default());
        inotify::happened(kernel, dentry, IN_OPEN);
        inotify::happened(kernel, dentry, IN_ACCESS);
        if !kernel.filesystem.watches.is_empty() {
            open_for_mappings(kernel, dentry.clone(), &shared);
        }
        Self(shared)
    }

    /// `msync` is an `fdatasync` of a range, through the description that was mapped.
    pub fn sync(
        &self,
        kernel: &mut Kernel,
        dentry: &Dentry,
        bytes: Range<u64>,
        submitted: &disk::Submitted,
    ) -> Result<(), Errno> {
        let synced = disk::sync(kernel, dentry, bytes, Integrity::Data, submitted);
        self.0.errors_seen.report(kernel, dentry, synced)
    }
}

/// The last reference to `file` is going. Returns whether its mappings take that reference over.
///
/// They don't if it is read-only, and nothing locks, leases or watches anything of it. Otherwise
/// every library of every process would stay in the table of open files.
pub fn keep_open(kernel: &mut Kernel, file: FileId) -> bool {
    let (open, filesystem) = (&kernel.files[file], &mut kernel.filesystem);
    let Some(dentry) = &open.dentry else { return false };
    let Some(handle) = open.object_as::<RegularHandle>() else { return false };
    let Some(description) = handle.mappings.take().upgrade() else { return false };
    let is_kept = open.is_writable()
        || filesystem.locks.are_held_on(dentry)
        || !filesystem.leases.is_empty()
        || !filesystem.watches.is_empty();
    if is_kept {
        filesystem.kept_open.add(file, &description);
    }
    is_kept
}

/// Somebody wants to hear when `watched`, or a file in it, is closed. So the descriptions that
/// [`keep_open`] has let go, although they are mapped, are brought back.
pub(super) fn reopen_mapped(kernel: &mut Kernel, watched: &Dentry) {
    let is_watched = |file: &Dentry| {
        file.is_same_file(watched) || file.parent().is_some_and(|it| it.is_same_file(watched))
    };
    let found = kernel.all_mapped_files().filter(|(file, _)| is_watched(file));
    for (dentry, mapped) in
        Vec::from_iter(found.map(|(file, mapped)| (file.clone(), mapped.clone())))
    {
        let mut open = kernel
            .files
            .iter()
            .filter(|(_, open)| open.dentry.as_ref().is_some_and(|it| it.is_same_file(&dentry)));
        let is_open = mapped.0.kept.get().is_some()
            || open.any(|(file, _)| MappedFile::of(&kernel.files, file).as_ref() == Some(&mapped));
        drop(open);
        if !is_open {
            open_for_mappings(kernel, dentry, &mapped.0);
        }
    }
}

/// Makes a read-only description that stays open for as long as these `mappings` last.
fn open_for_mappings(kernel: &mut Kernel, dentry: Dentry, mappings: &Description) {
    let handle = RegularHandle::new(kernel, dentry.clone(), O_RDONLY);
    let file = kernel.files.open(Rc::new(handle), O_RDONLY);
    dentry.opens.update(|opens| opens + 1);
    kernel.files[file].dentry = Some(dentry);
    kernel.filesystem.kept_open.add(file, mappings);
}

/// Follows whatever may have removed the last mapping of a file.
pub fn release_unmapped(kernel: &mut Kernel) {
    let KeptOpen { files, unmapped } = &mut kernel.filesystem.kept_open;
    let mut keys = unmapped.take();
    keys.sort_unstable();
    for file in Vec::from_iter(keys.iter().filter_map(|key| files.remove(key))) {
        kernel.release_file(file);
    }
    inotify::end_unheld(kernel);
}
