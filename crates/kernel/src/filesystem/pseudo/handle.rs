//! What reading and writing do to an entry of a pseudo file system, for guests and for the scenario's `sysctls`.

use core::cell::RefCell;

use linux_raw_sys::general::SEEK_END;

use super::{PseudoEntry, Shape, line, number_in};
use crate::file::{Facility, Object, Transfer};
use crate::filesystem::dentry::Dentry;
use crate::filesystem::inode::{Body, Volume};
use crate::filesystem::{Walk, handle};
use crate::prelude::*;

/// An open file of a pseudo file system.
pub struct PseudoHandle {
    dentry: Dentry,
    pseudo: PseudoEntry,
    /// Written anew whenever reading starts from the beginning, so that short reads fit together.
    text: RefCell<Option<Vec<u8>>>,
}

impl PseudoHandle {
    pub fn open(kernel: &mut Kernel, dentry: Dentry, pseudo: PseudoEntry) -> Result<Self, Errno> {
        if pseudo.is_closed {
            return Err(Errno::EACCES);
        }
        let handle = Self { dentry, pseudo, text: RefCell::new(None) };
        let is_zombie = kernel.tasks.process(pseudo.subject.pid).is_some_and(|it| it.is_zombie());
        handle.refusal_of_zombie().filter(|_| is_zombie).map_or(Ok(()), Err)?;
        if handle.is_taken_at_open() {
            handle.text.replace(handle.compose(kernel).ok());
        }
        Ok(handle)
    }

    /// Whether its text never changes, and can still be read when its process is gone.
    fn is_taken_at_open(&self) -> bool {
        matches!(
            &*self.dentry.name(),
            b"auxv" | b"uid_map" | b"gid_map" | b"projid_map" | b"setgroups"
        )
    }

    /// Some of a process's files take hold of its memory, its mounts or its network when they are opened.
    fn outlasts_process(&self) -> bool {
        matches!(&*self.dentry.name(), b"auxv" | b"environ") || self.refusal_of_zombie().is_some()
    }

    /// Returns the error of opening one that needs what a zombie has given up. Those of its memory are just empty.
    fn refusal_of_zombie(&self) -> Option<Errno> {
        match &*self.dentry.name() {
            b"mounts" | b"mountinfo" | b"mountstats" => Some(Errno::EINVAL),
            _ => self.is_in(b"net").then_some(Errno::ENOENT),
        }
    }

    fn is_in(&self, directory: &[u8]) -> bool {
        self.dentry.parent().is_some_and(|parent| *parent.name() == *directory)
    }

    fn is_of_process(&self) -> bool {
        matches!(self.dentry.path().strip_prefix(b"/proc/"), Some([b'0'..=b'9', ..]))
    }

    /// Most of `/proc` is what Linux calls a `seq_file`, which has no end to seek to.
    fn is_sequence(&self) -> bool {
        const OTHERS: &str =
            "auxv cmdline coredump_filter environ loginuid oom_adj oom_score_adj sessionid";
        let (path, name) = (self.dentry.path(), self.dentry.name());
        let is_other = self.is_of_process() && OTHERS.split(' ').any(|it| it.as_bytes() == &*name);
        path.starts_with(b"/proc/") && !path.starts_with(b"/proc/sys/") && !is_other
    }

    fn lists_mounts(&self) -> bool {
        matches!(&*self.dentry.name(), b"mounts" | b"mountinfo")
    }

    fn set(&self, kernel: &mut Kernel, bytes: &[u8]) -> Result<()> {
        match self.pseudo.shape {
            Shape::Control(_, write) => write(kernel, self.pseudo.subject, bytes)?,
            Shape::Obeyed(_) | Shape::Planned(_)
                if is_same_value(bytes, &self.compose(kernel)?) => {}
            Shape::Tuned(tunable) if tunable.set(kernel, number_in(bytes)?) => {}
            Shape::Setting(_) => self.remember(kernel, bytes),
            Shape::Ceiling(_, least) if number_in(bytes)? >= *least => self.remember(kernel, bytes),
            _ => {
                let path = self.dentry.path();
                return Err(Error::unsupported(
                    format!("write:{}", path.escape_ascii()),
                    Errno::EACCES,
                ));
            }
        }
        Ok(())
    }

    fn remember(&self, kernel: &mut Kernel, written: &[u8]) {
        let text = [written.trim_ascii(), b"\n"].concat();
        kernel.filesystem.settings.insert(self.dentry.number, text);
    }

    fn compose(&self, kernel: &mut Kernel) -> Result<Vec<u8>> {
        if self.pseudo.is_orphaned(kernel) && !self.outlasts_process() {
            return Err(if self.is_in(b"fdinfo") { Errno::ENOENT } else { Errno::ESRCH }.into());
        }
        if let Some(written) = kernel.filesystem.settings.get(&self.dentry.number) {
            return Ok(written.clone());
        }
        match *self.pseudo.shape {
            Shape::Fixed("") => Ok(Vec::new()),
            Shape::Fixed(line)
            | Shape::Setting(line)
            | Shape::Obeyed(line)
            | Shape::Ceiling(line, _) => Ok(format!("{line}\n").into()),
            Shape::Tuned(tunable) => line(tunable.get(kernel)),
            Shape::Composed(read) | Shape::Planned(read) | Shape::Control(read, _) => {
                read(kernel, self.pseudo.subject)
            }
            _ => Err(Errno::EINVAL.into()),
        }
    }
}

impl Object for PseudoHandle {
    fn describe(&self, _: &Kernel) -> Vec<u8> {
        self.dentry.path()
    }

    fn read(&self, kernel: &mut Kernel, file: FileId, transfer: &mut Transfer) -> SyscallResult {
        let start = transfer.offset.unwrap_or(kernel.files[file].position);
        if let Shape::Window(read) = self.pseudo.shape {
            let bytes = read(kernel, self.pseudo.subject, start, transfer.buffer.remaining())?;
            transfer.buffer.put(&kernel.user, &bytes)?;
            handle::advance(&mut kernel.files, file, transfer, start + bytes.len() as u64);
            return Ok(bytes.len() as u64);
        }
        let kept = self.text.take().filter(|_| start > 0 || self.is_taken_at_open());
        let text = kept.map_or_else(|| self.compose(kernel), Ok)?;
        let outcome = read_text(kernel, file, transfer, &text);
        self.text.replace(Some(text));
        outcome
    }

    fn write(&self, kernel: &mut Kernel, _: FileId, transfer: &mut Transfer) -> SyscallResult {
        let mut bytes = vec![0; transfer.buffer.remaining().min(4096)];
        transfer.buffer.take(&kernel.user, &mut bytes)?;
        self.set(kernel, &bytes)?;
        Ok(bytes.len() as u64)
    }

    /// Linux can poll all of `/proc` and `/sys`, but of a process's files only its mounts and its
    /// network's tables.
    fn channel(&self) -> Option<Channel> {
        (!self.is_of_process() || self.is_in(b"net") || self.lists_mounts())
            .then_some(Channel::SILENT)
    }

    /// The older files of `/proc` have only a plain `read` and `write`.
    fn has(&self, facility: Facility) -> bool {
        let is_plain = match &*self.dentry.name() {
            b"mounts" | b"mountinfo" | b"mountstats" => false,
            name => self.is_of_process() || name == b"swaps" || self.is_in(b"sysvipc"),
        };
        facility != Facility::NoWait && !is_plain
    }

    fn readiness(&self, _: &mut Kernel, _: FileId) -> Events {
        if self.lists_mounts() { Events::READABLE } else { Events::READABLE | Events::WRITABLE }
    }

    fn is_seekable(&self) -> bool {
        true
    }

    fn seek(&self, kernel: &mut Kernel, file: FileId, offset: i64, whence: u32) -> SyscallResult {
        if whence == SEEK_END && self.is_sequence() {
            return Err(Errno::EINVAL.into());
        }
        handle::seek(&mut kernel.files, file, offset, whence, 0)
    }
}

/// Writes the scenario's `sysctls`, unless this boot has them already. Only a process can look a path up, so the first
/// to start does it. Returns the first setting that the kernel lacks or can't obey, as `NAME=VALUE`.
pub fn apply_sysctls(kernel: &mut Kernel) -> Result<(), String> {
    if !kernel.sysctl.begin_planned_values() {
        return Ok(());
    }
    for (path, value) in kernel.plan.sysctls.clone() {
        let mut write = || {
            let whole_path = format!("/proc/sys/{path}");
            let dentry = Walk::find(kernel, Fd::WORKING_DIRECTORY, whole_path.as_bytes(), 0)?;
            let Body::Pseudo(pseudo) = dentry.body else { return Err(Errno::ENOENT.into()) };
            PseudoHandle::open(kernel, dentry.clone(), pseudo)?.set(kernel, value.as_bytes())
        };
        write().map_err(|_| format!("{}={value}", path.replace('/', ".")))?;
    }
    Ok(())
}

/// A host answers and forwards packets before any process has started, so each boot begins with the network's controls
/// among the scenario's `sysctls`. [`apply_sysctls`] writes them again, and reports any mistake.
pub fn apply_network_sysctls(kernel: &mut Kernel) {
    let top = PseudoEntry::top(kernel.filesystem.pseudo_roots, Volume::Proc);
    for (path, value) in kernel.plan.sysctls.clone() {
        let mut names = ["sys"].into_iter().chain(path.split('/'));
        if path.starts_with("net/")
            && let Some(entry) = names.try_fold(top, |dir, name| dir.find(kernel, name))
            && let Shape::Control(_, write) = entry.shape
        {
            let _reported_later = write(kernel, entry.subject, value.as_bytes());
        }
    }
}

/// A read from a file that holds `text`.
pub fn read_text(
    kernel: &mut Kernel,
    file: FileId,
    transfer: &mut Transfer,
    text: &[u8],
) -> SyscallResult {
    let start = transfer.offset.unwrap_or(kernel.files[file].position);
    let rest = text.get(start as usize..).unwrap_or_default();
    let length = rest.len().min(transfer.buffer.remaining());
    let moved = transfer.buffer.put_until_fault(&kernel.user, &rest[..length])?;
    // A setting is copied whole or not at all.
    let is_setting = |dentry: &Dentry| dentry.path().starts_with(b"/proc/sys/");
    if moved < length && kernel.files[file].dentry.as_ref().is_some_and(is_setting) {
        return Err(Errno::EFAULT.into());
    }
    handle::advance(&mut kernel.files, file, transfer, start + moved as u64);
    Ok(moved as u64)
}

fn is_same_value(written: &[u8], shown: &[u8]) -> bool {
    fn words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
        text.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty())
    }
    words(written).eq(words(shown))
}
