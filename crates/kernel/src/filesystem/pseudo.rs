//! The pseudo file systems `/proc`, `/sys` and `/dev/pts`. Each is a constant table of [`Shape`]s.
//! Dentries are created at each look-up and text at each read, so a host pays nothing for having
//! them.

use core::cell::RefCell;

use linux_raw_sys::general::*;

use super::dentry::Dentry;
use super::handle;
use super::inode::{Attributes, Body, Inode, Volume};
use crate::file::{Facility, Object, Transfer};
use crate::prelude::*;

/// The top directory of each volume that is made up.
pub type Roots = &'static [(Volume, &'static Shape)];

pub type Table = &'static [(&'static str, Shape)];

pub enum Shape {
    Dir(Table),
    /// Not one entry, but all those of another table.
    Rows(Table),
    /// Not one entry, but the names, with spaces between them, of those that Linux has here and we
    /// lack. They are not listed, and to look one up stops the run. What Linux has only with some
    /// hardware or option of its build needn't be named: a host has neither.
    Lacking(&'static str),
    /// The top of another file system.
    Mount(Volume, &'static Shape),
    /// Not one entry, but one for each subject: the table's name, and then the subject's number.
    Each(Series, &'static Shape),
    /// Not one entry, but one for each name that the function lists with its subject's number.
    Named(fn(&Kernel) -> Vec<(String, u32)>, &'static Shape),
    /// An entry whose subject has this number.
    About(u32, &'static Shape),
    /// An entry that is closed to callers who may not look inside its process.
    Private(&'static Shape),
    /// An entry with other permissions than are usual for its shape.
    Mode(u32, &'static Shape),
    /// One line, or nothing.
    Fixed(&'static str),
    Composed(Reader),
    /// A file that is too long to compose. The function returns at most so many bytes, from that offset.
    Window(fn(&mut Kernel, Subject, u64, usize) -> Result<Vec<u8>>),
    /// A file that only remembers what is written to it, since nothing simulated depends on that.
    Setting(&'static str),
    /// A setting that the kernel would have to obey, so that to change it stops the run.
    Obeyed(&'static str),
    /// The same, with a value that follows from the scenario.
    Planned(Reader),
    /// A limit that nothing enforces, and the least value at which it is taken to be out of reach.
    /// To set a lower one stops the run.
    Ceiling(&'static str, u64),
    /// A number that the kernel does obey.
    Tuned(&'static dyn Tuning),
    Control(Reader, fn(&mut Kernel, Subject, &[u8]) -> Result<()>),
    Link(Reader),
    /// A link that leads straight to a dentry, whatever has become of its path.
    Jump(fn(&mut Kernel, Subject) -> Result<Dentry>),
    /// A character device, whose number is this one plus the subject's.
    Device(u32),
}

/// A number that some subsystem keeps, and that guests may change.
pub trait Tuning: Sync {
    fn get(&self, kernel: &mut Kernel) -> u64;
    /// Returns whether the value can be obeyed.
    fn set(&self, kernel: &mut Kernel, value: u64) -> bool;
}

type Reader = fn(&mut Kernel, Subject) -> Result<Vec<u8>>;

/// The numbered entries of a directory, which is about the subject that each function is given.
#[derive(Clone, Copy)]
pub struct Series {
    pub list: fn(&Kernel, Subject) -> Vec<u32>,
    /// It may find more than is listed.
    pub find: fn(&Kernel, Subject, u32) -> Option<Subject>,
}

/// What an entry is about.
#[derive(Clone, Copy)]
pub struct Subject {
    /// The process and the thread, or zero.
    pub pid: Pid,
    pub tid: Tid,
    /// Whether it is about the thread alone.
    pub is_thread: bool,
    /// The number in the name of the nearest numbered entry: a descriptor's, say.
    pub number: u32,
}

#[derive(Clone, Copy)]
pub struct PseudoEntry {
    shape: &'static Shape,
    subject: Subject,
    /// The process that has looked it up may use it, whatever its owner and mode.
    is_callers_own: bool,
    /// That process may not look inside, whatever its owner and mode.
    is_closed: bool,
}

impl PseudoEntry {
    pub fn top(roots: Roots, volume: Volume) -> Self {
        let (_, shape) = roots.iter().find(|root| root.0 == volume).expect("boot lists them all");
        let subject = Subject { pid: Pid(0), tid: Tid(0), is_thread: false, number: 0 };
        Self { shape, subject, is_callers_own: false, is_closed: false }
    }

    pub(super) fn is_callers_own(self) -> bool {
        self.is_callers_own
    }

    pub(super) fn is_closed(self) -> bool {
        self.is_closed
    }

    /// Whether it is about a process that has been reaped since it was looked up.
    pub(super) fn is_orphaned(self, kernel: &Kernel) -> bool {
        self.subject.pid > Pid::INIT && !kernel.tasks.exists(self.subject.pid)
    }

    fn mode(self) -> u32 {
        match self.shape {
            Shape::Dir(_) | Shape::Mount(..) | Shape::Each(..) | Shape::About(..) => {
                S_IFDIR | 0o555
            }
            Shape::Rows(_) | Shape::Named(..) | Shape::Lacking(_) => 0,
            Shape::Private(shape) => Self { shape, ..self }.mode(),
            Shape::Mode(mode, shape) => Self { shape, ..self }.mode() & S_IFMT | mode,
            Shape::Fixed(_) | Shape::Composed(_) | Shape::Window(_) => S_IFREG | 0o444,
            Shape::Setting(_)
            | Shape::Obeyed(_)
            | Shape::Planned(_)
            | Shape::Ceiling(..)
            | Shape::Tuned(_)
            | Shape::Control(..) => S_IFREG | 0o644,
            Shape::Link(_) | Shape::Jump(_) => S_IFLNK | 0o777,
            Shape::Device(_) => S_IFCHR | 0o620,
        }
    }

    fn table(self) -> impl Iterator<Item = &'static (&'static str, Shape)> {
        let table: Table = if let Shape::Dir(table) = self.shape { table } else { &[] };
        table.iter().flat_map(|row| match row {
            (_, Shape::Rows(rows)) => *rows,
            _ => core::slice::from_ref(row),
        })
    }

    fn find(self, kernel: &Kernel, name: &str) -> Option<PseudoEntry> {
        self.table().find_map(|(stem, row)| match (row, name.strip_prefix(stem)?) {
            (&Shape::Each(series, shape), digits) => {
                let number = digits.parse().ok().filter(|number| format!("{number}") == digits)?;
                Some(PseudoEntry {
                    shape,
                    subject: (series.find)(kernel, self.subject, number)?,
                    ..self
                })
            }
            (&Shape::About(number, shape), "") => {
                Some(PseudoEntry { shape, subject: Subject { number, ..self.subject }, ..self })
            }
            (&Shape::Named(list, shape), _) => {
                let (_, number) = list(kernel).into_iter().find(|(listed, _)| listed == name)?;
                Some(PseudoEntry { shape, subject: Subject { number, ..self.subject }, ..self })
            }
            (Shape::Lacking(names), _) => {
                let is_named = names.split_ascii_whitespace().any(|lacking| lacking == name);
                is_named.then_some(PseudoEntry { shape: row, ..self })
            }
            (shape, "") => Some(PseudoEntry { shape, ..self }),
            _ => None,
        })
    }

    pub fn child(self, kernel: &Kernel, dir: &Dentry, name: &[u8]) -> Result<Option<Dentry>> {
        if self.is_orphaned(kernel) {
            let is_top = dir.name().iter().all(u8::is_ascii_digit) && !self.subject.is_thread;
            return if is_top { Err(Errno::ESRCH.into()) } else { Ok(None) };
        }
        let found = str::from_utf8(name).ok().and_then(|name| self.find(kernel, name));
        let Some(mut pseudo) = found else { return Ok(None) };
        let mut mode = pseudo.mode();
        pseudo.is_callers_own = (name == b"fd" || name == b"comm" && pseudo.subject.is_thread)
            && pseudo.subject.pid == kernel.pid();
        if let Shape::Mode(_, shape) = pseudo.shape {
            pseudo.shape = shape;
        }
        if &*dir.name() == b"fd" {
            mode &= !0o777 | link_permissions(kernel, pseudo.subject).unwrap_or(0o777);
        }
        pseudo.is_closed = false;
        if let Shape::Private(shape) = pseudo.shape {
            static CLOSED_LINK: Shape = Shape::Link(|_, _| Err(Errno::EACCES.into()));
            pseudo.is_closed = !kernel.may_look_inside(pseudo.subject.pid);
            let is_closed_link = pseudo.is_closed && pseudo.mode() & S_IFMT == S_IFLNK;
            pseudo.shape = if is_closed_link { &CLOSED_LINK } else { shape };
        }
        let (volume, body) = match *pseudo.shape {
            Shape::Lacking(_) => return Err(lacking(dir, name)),
            Shape::Mount(volume, shape) => (volume, Body::Pseudo(PseudoEntry { shape, ..pseudo })),
            Shape::Device(first) => (dir.volume, Body::Special(first + pseudo.subject.number)),
            _ => (dir.volume, Body::Pseudo(pseudo)),
        };
        // What a process that is not dumpable has is root's, but for its public directories.
        // Linux keeps that flag with the memory, which a thread gives up when it ends.
        let is_dumpable = kernel.tasks.thread(pseudo.subject.tid).is_some()
            && kernel.tasks.process(pseudo.subject.pid).is_some_and(|process| process.is_dumpable);
        let is_owned = mode == S_IFDIR | 0o555 || is_dumpable && &*dir.name() != b"net";
        let owner = kernel.tasks.thread_or_zombie(pseudo.subject.tid).filter(|_| is_owned);
        let is_commands = name == b"fd" && pseudo.subject.pid <= Pid::INIT;
        let command = is_commands.then(|| kernel.containers_command()).flatten();
        let owner = owner.or(command.and_then(|pid| kernel.tasks.thread_or_zombie(Tid(pid.0))));
        let (uid, gid) =
            owner.map_or((0, 0), |it| (it.credentials.uid.effective, it.credentials.gid.effective));
        let attributes = Attributes { gid, ..Attributes::installed(kernel, mode, uid) };
        let make = |attributes| {
            let inode = Inode::new(dir.number_of_child(name), volume, attributes, body);
            Dentry::new(Some(dir), name, inode)
        };
        // A terminal's node lasts as long as the terminal, since its owner and mode can be changed.
        let is_terminal = matches!(pseudo.shape, Shape::Device(_));
        Ok(Some(match kernel.terminals.node(pseudo.subject.number).filter(|_| is_terminal) {
            Some((uid, node)) => {
                let gid = super::etc::TERMINAL_GROUP;
                node.get_or_init(|| make(Attributes { uid, gid, ..attributes })).clone()
            }
            None => make(attributes),
        }))
    }

    /// Each entry's name and type.
    pub fn list(self, kernel: &Kernel) -> Vec<(Box<[u8]>, u32)> {
        let mut entries = Vec::new();
        for (stem, row) in self.table() {
            let mut add = |name: &str, shape| {
                entries
                    .push((name.as_bytes().into(), PseudoEntry { shape, ..self }.mode() & S_IFMT))
            };
            match *row {
                Shape::Each(series, shape) => {
                    for number in (series.list)(kernel, self.subject) {
                        add(&format!("{stem}{number}"), shape);
                    }
                }
                Shape::Named(list, shape) => {
                    for (name, _) in list(kernel) {
                        add(&name, shape);
                    }
                }
                Shape::Lacking(_) => {}
                _ => add(stem, row),
            }
        }
        entries
    }

    pub fn links(self, kernel: &Kernel) -> u32 {
        2 + self.list(kernel).iter().filter(|(_, kind)| *kind == S_IFDIR).count() as u32
    }

    pub fn jump(self, kernel: &mut Kernel) -> Result<Option<Dentry>> {
        let Shape::Jump(target) = self.shape else { return Ok(None) };
        target(kernel, self.subject).map(Some)
    }

    pub fn link_target(self, kernel: &mut Kernel) -> Result<Vec<u8>> {
        match self.shape {
            Shape::Link(read) => read(kernel, self.subject),
            _ => match self.jump(kernel)?.ok_or(Errno::EINVAL)?.callers_path(kernel) {
                path if path.len() < PATH_MAX as usize => Ok(path),
                _ => Err(Errno::ENAMETOOLONG.into()),
            },
        }
    }
}

/// Those of a descriptor's link show how it was opened.
fn link_permissions(kernel: &Kernel, subject: Subject) -> Option<u32> {
    let descriptor = kernel.tasks.process(subject.pid)?.descriptors.get(Fd(subject.number as i32));
    let open = &kernel.files[descriptor.ok()?.file];
    Some(if open.is_readable() { 0o500 } else { 0 } | if open.is_writable() { 0o300 } else { 0 })
}

/// The feature's name has `N` for each number, so that one `absent` line covers all processes.
fn lacking(dir: &Dentry, name: &[u8]) -> Error {
    let path = dir.path();
    let is_number = |part: &[u8]| !part.is_empty() && part.iter().all(u8::is_ascii_digit);
    let parts = path.split(|&byte| byte == b'/').map(|it| if is_number(it) { b"N" } else { it });
    let path = parts.chain([name]).collect::<Vec<_>>().join(&b'/');
    Error::unsupported(format!("open:{}", path.escape_ascii()), Errno::ENOENT)
}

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
            let dentry =
                super::Walk::find(kernel, Fd::WORKING_DIRECTORY, whole_path.as_bytes(), 0)?;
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

pub fn number_in(text: &[u8]) -> Result<u64, Errno> {
    str::from_utf8(text.trim_ascii()).ok().and_then(|text| text.parse().ok()).ok_or(Errno::EINVAL)
}

pub fn line(value: impl core::fmt::Display) -> Result<Vec<u8>> {
    Ok(format!("{value}\n").into())
}
