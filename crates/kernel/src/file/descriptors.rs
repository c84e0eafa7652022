//! A process's table of descriptors. Each entry holds one reference to its open file.

use crate::prelude::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
// Guests pass descriptors in structures, too.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(transparent)]
pub struct Fd(pub i32);

#[derive(Clone, Copy)]
pub struct Descriptor {
    pub file: FileId,
    pub close_on_exec: bool,
}

#[derive(Default)]
pub struct Descriptors {
    slots: Vec<Option<Descriptor>>,
    /// No slot below this one is free.
    search_from: usize,
}

impl Descriptors {
    pub fn get(&self, fd: Fd) -> Result<Descriptor, Errno> {
        self.slots.get(fd.0 as usize).copied().flatten().ok_or(Errno::EBADF)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Fd, Descriptor)> {
        (0..).map(Fd).zip(&self.slots).filter_map(|(fd, slot)| Some((fd, (*slot)?)))
    }

    /// The size that Linux's table would have grown to.
    pub fn capacity(&self) -> usize {
        self.slots.len().next_power_of_two().max(64)
    }

    pub fn lowest_free(&mut self, least: usize) -> usize {
        let is_free = |index: &usize| self.slots.get(*index).is_none_or(Option::is_none);
        let lowest = |from| (from..).find(is_free).expect("the table is finite");
        self.search_from = lowest(self.search_from);
        lowest(least.max(self.search_from))
    }

    /// Returns what was there, whose reference is now the caller's.
    pub fn set(&mut self, fd: Fd, descriptor: Option<Descriptor>) -> Option<Descriptor> {
        let index = fd.0 as usize;
        if index >= self.slots.len() {
            self.slots.resize(index + 1, None);
        }
        self.search_from = self.search_from.min(index);
        core::mem::replace(&mut self.slots[index], descriptor)
    }

    /// The table of a child process.
    pub fn inherit(&self, files: &mut super::OpenFiles) -> Self {
        self.iter().for_each(|(_, descriptor)| files.retain(descriptor.file));
        Self { slots: self.slots.clone(), search_from: self.search_from }
    }
}

impl Kernel {
    /// Fails as `install` would, for calls that must know before they act.
    pub(crate) fn free_descriptor(&mut self, least: usize) -> Result<Fd, Errno> {
        let process = self.process();
        let free = process.descriptors.lowest_free(least);
        if free < process.descriptor_limit() { Ok(Fd(free as i32)) } else { Err(Errno::EMFILE) }
    }

    /// Gives the caller's reference to the lowest free descriptor, or releases it on failure.
    pub(crate) fn install(&mut self, file: FileId, close_on_exec: bool) -> Result<Fd, Errno> {
        let fd = self.free_descriptor(0).inspect_err(|_| self.release_file(file))?;
        self.process().descriptors.set(fd, Some(Descriptor { file, close_on_exec }));
        Ok(fd)
    }

    /// Opens and installs an object, as a handler's last step. `O_CLOEXEC` may be among `flags`.
    pub(crate) fn open_object(&mut self, object: Rc<dyn super::Object>, flags: u32) -> Outcome {
        use linux_raw_sys::general::O_CLOEXEC;
        let file = self.files.open(object, flags & !O_CLOEXEC);
        Ok(self.install(file, flags & O_CLOEXEC != 0)?.0 as u64)
    }

    pub(crate) fn close(&mut self, fd: Fd) -> Result<(), Errno> {
        self.close_in(self.pid(), fd)
    }

    pub(crate) fn close_in(&mut self, pid: Pid, fd: Fd) -> Result<(), Errno> {
        let descriptors = &mut self.process_of(pid).descriptors;
        let file = descriptors.get(fd)?.file;
        descriptors.set(fd, None);
        self.files[file].object.clone().flush(self, file, pid);
        crate::filesystem::locks::on_close(self, file, pid);
        self.release_file(file);
        Ok(())
    }
}
