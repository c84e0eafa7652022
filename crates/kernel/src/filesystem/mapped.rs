//! A mapping keeps its open file description alive after the last descriptor is closed, and with
//! it the description's locks, its lease, and the `IN_CLOSE` event.

use alloc::rc::Weak;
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
pub struct MappedFile(Rc<ErrorsSeen>);

/// The open files that only mappings keep open.
#[derive(Default)]
pub struct KeptOpen(Vec<(FileId, Weak<ErrorsSeen>)>);

impl super::Filesystem {
    pub fn files_kept_by_mappings(&self) -> impl Iterator<Item = FileId> {
        self.kept_open.0.iter().map(|&(file, _)| file)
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
        let shared = shared.unwrap_or_else(|| Rc::new(handle.errors_seen.clone()));
        handle.mappings.set(Rc::downgrade(&shared));
        Some(Self(shared))
    }

    /// For a mapping of an object outside the tree, such as an io_uring, which always keeps it open.
    pub fn holding(kernel: &mut Kernel, file: FileId) -> Self {
        let shared = Rc::new(ErrorsSeen::default());
        kernel.files.retain(file);
        kernel.filesystem.kept_open.0.push((file, Rc::downgrade(&shared)));
        Self(shared)
    }

    /// For a file that `execve` opens and reads. As in [`keep_open`], it has a description only if anything is watched.
    pub(super) fn executed(kernel: &mut Kernel, dentry: &Dentry) -> Self {
        let shared = Rc::new(ErrorsSeen::default());
        inotify::happened(kernel, dentry, IN_OPEN);
        inotify::happened(kernel, dentry, IN_ACCESS);
        if !kernel.filesystem.watches.is_empty() {
            open_for_mappings(kernel, dentry.clone(), Rc::downgrade(&shared));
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
        self.0.report(kernel, dentry, synced)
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
    let mappings = handle.mappings.take();
    let is_kept = mappings.strong_count() > 0
        && (open.is_writable()
            || filesystem.locks.are_held_on(dentry)
            || !filesystem.leases.is_empty()
            || !filesystem.watches.is_empty());
    if is_kept {
        filesystem.kept_open.0.push((file, mappings));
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
        let weak = Rc::downgrade(&mapped.0);
        let mut open = kernel
            .files
            .iter()
            .filter(|(_, open)| open.dentry.as_ref().is_some_and(|it| it.is_same_file(&dentry)));
        let is_open = kernel.filesystem.kept_open.0.iter().any(|(_, kept)| kept.ptr_eq(&weak))
            || open.any(|(file, _)| MappedFile::of(&kernel.files, file).as_ref() == Some(&mapped));
        drop(open);
        if !is_open {
            open_for_mappings(kernel, dentry, weak);
        }
    }
}

/// Makes a read-only description that stays open for as long as these `mappings` last.
fn open_for_mappings(kernel: &mut Kernel, dentry: Dentry, mappings: Weak<ErrorsSeen>) {
    let handle = RegularHandle::new(kernel, dentry.clone(), O_RDONLY);
    let file = kernel.files.open(Rc::new(handle), O_RDONLY);
    dentry.opens.update(|opens| opens + 1);
    kernel.files[file].dentry = Some(dentry);
    kernel.filesystem.kept_open.0.push((file, mappings));
}

/// Follows whatever may have removed the last mapping of a file.
pub fn release_unmapped(kernel: &mut Kernel) {
    let done = kernel.filesystem.kept_open.0.extract_if(.., |(_, it)| it.strong_count() == 0);
    for (file, _) in Vec::from_iter(done) {
        kernel.release_file(file);
    }
    inotify::end_unheld(kernel);
}
