//! The pseudo file systems `/proc`, `/sys` and `/dev/pts`. Each is a constant table of [`Shape`]s.
//! Dentries are created at each look-up and text at each read, so a host pays nothing for having
//! them.

mod handle;

use linux_raw_sys::general::*;

pub use self::handle::{PseudoHandle, apply_network_sysctls, apply_sysctls, read_text};
use super::dentry::Dentry;
use super::inode::{Attributes, Body, Inode, Volume};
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

pub fn number_in(text: &[u8]) -> Result<u64, Errno> {
    str::from_utf8(text.trim_ascii()).ok().and_then(|text| text.parse().ok()).ok_or(Errno::EINVAL)
}

pub fn line(value: impl core::fmt::Display) -> Result<Vec<u8>> {
    Ok(format!("{value}\n").into())
}
