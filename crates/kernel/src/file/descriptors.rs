//! From descriptors to open files: looking them up, installing them and closing them.

use linux_raw_sys::general::O_CLOEXEC;

use crate::prelude::*;
use crate::task::Descriptor;

/// The descriptor that a call will return. Linux chooses it before the call blocks.
struct Reservation {
    fd: Fd,
    claim: Option<Rc<()>>,
}

impl Kernel {
    /// The open file that `fd` named when the present call first asked. A call that blocks keeps
    /// all such files, so it must not have closed one itself.
    #[inline]
    pub(crate) fn file(&mut self, fd: Fd) -> Result<FileId, Errno> {
        if let Some(file) = self.scheduler.held_file(fd) {
            return Ok(file);
        }
        let file = self.process().descriptors.get(fd)?.file;
        self.scheduler.note_lookup(fd, file);
        Ok(file)
    }

    /// Keeps `file` open until the present call ends.
    pub(crate) fn hold_file(&mut self, file: FileId) {
        self.files.retain(file);
        self.scheduler.hold_file(file);
    }

    /// Has `fd` name `file` until the present call ends, unless it names a file already.
    pub(crate) fn hold_file_as(&mut self, fd: Fd, file: FileId) {
        if self.scheduler.held_file(fd).is_none() {
            self.files.retain(file);
            self.scheduler.hold_file_as(fd, file);
        }
    }

    /// Gives up what the present attempt has not left to its call.
    #[inline]
    pub(crate) fn end_attempt(&mut self) {
        self.scheduler.end_attempt();
        while let Some(file) = self.scheduler.pop_held_file() {
            self.release_file(file);
        }
    }

    pub(crate) fn unshare_descriptors(&mut self, pid: Pid) {
        let process = self.tasks.process_mut(pid).expect("the process is live");
        if process.descriptors.unshare(|file| self.files.retain(file)) {
            process.table_id = self.waits.channel().number();
        }
    }

    /// Fails as `install` would, for calls that must know before they act.
    pub(crate) fn free_descriptor(&mut self, least: usize) -> Result<Fd, Errno> {
        let process = self.process();
        let free = process.descriptors.lowest_free(least);
        if free < process.descriptor_limit() { Ok(Fd(free as i32)) } else { Err(Errno::EMFILE) }
    }

    /// Tells the caller which two descriptors it is about to get.
    pub(crate) fn promise_pair(&mut self, into: UserPtr<[Fd; 2]>) -> Result<()> {
        let first = self.free_descriptor(0)?;
        let second = self.free_descriptor(first.0 as usize + 1)?;
        Ok(self.user.write(into, &[first, second])?)
    }

    /// Gives the caller's reference to the lowest free descriptor, or releases it on failure.
    pub(crate) fn install(&mut self, file: FileId, close_on_exec: bool) -> Result<Fd, Errno> {
        let fd = self.free_descriptor(0).inspect_err(|_| self.release_file(file))?;
        self.process().descriptors.set(fd, Some(Descriptor { file, close_on_exec }));
        Ok(fd)
    }

    /// For a call that may block before it has a file, whose reference `open` then gives.
    pub(crate) fn install_when_opened(
        &mut self,
        close_on_exec: bool,
        open: impl FnOnce(&mut Self) -> Result<FileId>,
    ) -> SyscallResult {
        let enter =
            |kernel: &mut Self| Ok(Reservation { fd: kernel.free_descriptor(0)?, claim: None });
        self.with_state(enter, |kernel, Reservation { fd, claim }| {
            let opened = open(kernel);
            let descriptors = &mut kernel.process().descriptors;
            if let Err(Error::Block(_)) = opened {
                claim.get_or_insert_with(|| descriptors.reserve(*fd));
            }
            descriptors.set(*fd, Some(Descriptor { file: opened?, close_on_exec }));
            Ok(fd.0 as u64)
        })
    }

    /// Opens and installs an object, as a handler's last step. `O_CLOEXEC` may be among `flags`.
    pub(crate) fn open_object(
        &mut self,
        object: Rc<dyn super::Object>,
        flags: u32,
    ) -> SyscallResult {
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
        let table = self.process_of(pid).table_id;
        crate::filesystem::on_close(self, file, table);
        self.release_file(file);
        Ok(())
    }
}
