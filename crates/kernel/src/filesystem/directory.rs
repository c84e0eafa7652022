//! A directory holds the entries that have been looked up or changed. For any other name it asks its
//! origin in the lower layer, so it costs only as much as its host has used of it.

use core::cell::RefCell;

use linux_raw_sys::general::*;

use super::dentry::Dentry;
use super::inode::{Body, Inode};
use super::lower::Origin;
use crate::prelude::*;

pub const NAME_BYTES: usize = 255;

#[derive(Default)]
pub struct Dir {
    /// The directory of the lower layer that shows through this one. It stays the same when this
    /// directory is renamed.
    origin: Option<Rc<Origin>>,
    entries: BTreeMap<Box<[u8]>, Entry>,
    subdirs: u32,
}

#[derive(Default)]
struct Entry {
    dentry: Option<Dentry>,
    /// The lower layer has this name too. So when the dentry is removed, the entry stays to hide
    /// that name, like a whiteout in overlayfs.
    covers_origin: bool,
}

/// What a listing tells of an entry.
pub struct Listed {
    pub name: Box<[u8]>,
    pub number: u64,
    /// One of `S_IF*`.
    pub kind: u32,
}

impl Dir {
    pub fn body(origin: Option<Origin>) -> Body {
        Body::Dir(RefCell::new(Self { origin: origin.map(Rc::new), ..Self::default() }))
    }

    /// Counting the lower layer's subfolders would take a listing. One means "unknown".
    pub fn links(&self) -> u32 {
        if self.origin.as_ref().is_some_and(|origin| origin.is_open()) {
            1
        } else {
            2 + self.subdirs
        }
    }
}

impl Inode {
    pub(super) fn set_child(&self, name: &[u8], child: Option<Dentry>) {
        let Body::Dir(dir) = &self.body else { return };
        let dir = &mut *dir.borrow_mut();
        dir.subdirs += u32::from(child.as_ref().is_some_and(|child| child.is_dir()));
        let entry = dir.entries.entry(name.into()).or_default();
        let old = core::mem::replace(&mut entry.dentry, child);
        if entry.dentry.is_none() && !entry.covers_origin {
            dir.entries.remove(name);
        }
        dir.subdirs -= u32::from(old.is_some_and(|old| old.is_dir()));
    }

    /// The entry of that name, if it has been looked up or created.
    pub(super) fn loaded_child(&self, name: &[u8]) -> Option<Dentry> {
        let Body::Dir(dir) = &self.body else { return None };
        dir.borrow().entries.get(name)?.dentry.clone()
    }
}

impl Dentry {
    /// Looks up a name other than `.` and `..`.
    pub(super) fn child(&self, kernel: &mut Kernel, name: &[u8]) -> Result<Option<Dentry>> {
        let dir = match &self.body {
            _ if name.len() > NAME_BYTES => return Err(Errno::ENAMETOOLONG.into()),
            Body::Dir(dir) => dir,
            Body::Pseudo(pseudo) => return pseudo.child(kernel, self, name),
            _ => return Err(Errno::ENOTDIR.into()),
        };
        if let Some(known) = dir.borrow().entries.get(name) {
            return Ok(known.dentry.clone());
        }
        let Some(origin) = dir.borrow().origin.clone() else { return Ok(None) };
        let found = origin.load(kernel, self, name)?;
        Ok(found
            .map(|inode| Dentry::new(Some(self), name, inode))
            .inspect(|dentry| self.cover_origin(name, dentry.clone())))
    }

    /// The entry, if a guest has made it or looked it up. It asks the lower layer nothing.
    pub(super) fn known_child(&self, name: &[u8]) -> Option<Dentry> {
        let Body::Dir(dir) = &self.body else { return None };
        dir.borrow().entries.get(name)?.dentry.clone()
    }

    pub(super) fn origin(&self) -> Option<Rc<Origin>> {
        let Body::Dir(dir) = &self.body else { return None };
        dir.borrow().origin.clone()
    }

    /// Whether `name` here stands for the lower layer's `path`, unchanged. It asks that layer nothing.
    pub(super) fn shows_lower_file(&self, name: &[u8], path: &[u8]) -> bool {
        let Body::Dir(dir) = &self.body else { return false };
        let dir = dir.borrow();
        let is_untouched = |dentry: &Dentry| {
            let attributes = dentry.attributes.get();
            dentry.number == self.number_of_child(name)
                && attributes.changed.seconds == attributes.born.seconds
                && dentry.regular().is_none_or(|file| file.content.borrow().image.is_installed())
        };
        dir.origin.as_ref().is_some_and(|origin| *origin.path_of(name) == *path)
            && dir.entries.get(name).is_none_or(|it| it.dentry.as_ref().is_some_and(is_untouched))
    }

    /// As [`Inode::set_child`], for a name that the origin may have.
    pub(super) fn cover_origin(&self, name: &[u8], child: Dentry) {
        self.set_child(name, Some(child));
        self.mark_covering(name, true);
    }

    /// Lets the entry be whatever the origin has again.
    pub(super) fn forget_child(&self, name: &[u8]) {
        self.mark_covering(name, false);
        self.set_child(name, None);
    }

    fn mark_covering(&self, name: &[u8], covers_origin: bool) {
        if let Body::Dir(dir) = &self.body
            && let Some(entry) = dir.borrow_mut().entries.get_mut(name)
        {
            entry.covers_origin = covers_origin;
        }
    }

    /// The entries that have been looked up or created, by name.
    pub(super) fn loaded_children(&self) -> Vec<Dentry> {
        let Body::Dir(dir) = &self.body else { return Vec::new() };
        dir.borrow().entries.values().filter_map(|entry| entry.dentry.clone()).collect()
    }

    /// The names for which the origin is no longer asked: those of its loaded entries, and those that were removed.
    pub(super) fn settled_names(&self) -> Vec<Box<[u8]>> {
        let Body::Dir(dir) = &self.body else { return Vec::new() };
        dir.borrow().entries.keys().cloned().collect()
    }

    /// All entries but `.` and `..`, by name.
    pub(super) fn list(&self, kernel: &Kernel) -> Result<Vec<Listed>> {
        let listed = |(name, kind): (Box<[u8]>, u32)| Listed {
            number: self.number_of_child(&name),
            name,
            kind,
        };
        let dir = match &self.body {
            Body::Dir(dir) => dir.borrow(),
            Body::Pseudo(pseudo) if pseudo.is_orphaned(kernel) => return Err(Errno::ENOENT.into()),
            Body::Pseudo(pseudo) => {
                return Ok(pseudo.list(kernel).into_iter().map(listed).collect());
            }
            _ => return Err(Errno::ENOTDIR.into()),
        };
        let mut below =
            dir.origin.as_ref().map(|origin| origin.list(kernel)).transpose()?.unwrap_or_default();
        below.retain(|name, _| !dir.entries.contains_key(name));
        let own = dir.entries.iter().filter_map(|(name, entry)| {
            entry.dentry.as_ref().map(|dentry| Listed {
                name: name.clone(),
                number: dentry.shown_number(),
                kind: dentry.kind(),
            })
        });
        let mut all: Vec<Listed> = below.into_iter().map(listed).chain(own).collect();
        all.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        Ok(all)
    }

    /// As `getdents` has it, with `.` and `..` first.
    pub(super) fn list_with_dots(&self, kernel: &Kernel) -> Result<Vec<Listed>> {
        let dot = |name: &[u8], number| Listed { name: name.into(), number, kind: S_IFDIR };
        let above = self.parent().map_or(self.number, |parent| parent.number);
        Ok([dot(b".", self.number), dot(b"..", above)]
            .into_iter()
            .chain(self.list(kernel)?)
            .collect())
    }
}
