//! A folder holds the entries that have been looked up or changed. For any other name it asks its
//! origin in the lower layer, so it costs only as much as its host has used of it.

use core::cell::RefCell;

use linux_raw_sys::general::*;

use super::inode::{Body, Inode};
use super::lower::Origin;
use super::node::Node;
use crate::prelude::*;

pub const NAME_BYTES: usize = 255;

#[derive(Default)]
pub struct Folder {
    /// It stays the same when the folder is renamed.
    origin: Option<Rc<Origin>>,
    entries: BTreeMap<Box<[u8]>, Entry>,
    subfolders: u32,
}

#[derive(Default)]
struct Entry {
    node: Option<Node>,
    /// The origin has the name too, so the entry stays to hide that when its node is removed.
    covers_origin: bool,
}

/// What a listing tells of an entry.
pub struct Listed {
    pub name: Box<[u8]>,
    pub number: u64,
    /// One of `S_IF*`.
    pub kind: u32,
}

impl Folder {
    pub fn body(origin: Option<Origin>) -> Body {
        Body::Folder(RefCell::new(Self { origin: origin.map(Rc::new), ..Self::default() }))
    }

    /// Counting the lower layer's subfolders would take a listing. One means "unknown".
    pub fn links(&self) -> u32 {
        if self.origin.as_ref().is_some_and(|origin| origin.is_open()) {
            1
        } else {
            2 + self.subfolders
        }
    }
}

impl Inode {
    pub(super) fn set_child(&self, name: &[u8], child: Option<Node>) {
        let Body::Folder(folder) = &self.body else { return };
        let folder = &mut *folder.borrow_mut();
        folder.subfolders += u32::from(child.as_ref().is_some_and(|child| child.is_folder()));
        let entry = folder.entries.entry(name.into()).or_default();
        let old = core::mem::replace(&mut entry.node, child);
        if entry.node.is_none() && !entry.covers_origin {
            folder.entries.remove(name);
        }
        folder.subfolders -= u32::from(old.is_some_and(|old| old.is_folder()));
    }

    /// The entry of that name, if it has been looked up or created.
    pub(super) fn loaded_child(&self, name: &[u8]) -> Option<Node> {
        let Body::Folder(folder) = &self.body else { return None };
        folder.borrow().entries.get(name)?.node.clone()
    }
}

impl Node {
    /// Looks up a name other than `.` and `..`.
    pub(super) fn child(&self, kernel: &mut Kernel, name: &[u8]) -> Result<Option<Node>> {
        let folder = match &self.body {
            _ if name.len() > NAME_BYTES => return Err(Errno::ENAMETOOLONG.into()),
            Body::Folder(folder) => folder,
            Body::Made(made) => return Ok(made.child(kernel, self, name)),
            _ => return Err(Errno::ENOTDIR.into()),
        };
        if let Some(known) = folder.borrow().entries.get(name) {
            return Ok(known.node.clone());
        }
        let Some(origin) = folder.borrow().origin.clone() else { return Ok(None) };
        let found = origin.load(kernel, self, name)?;
        Ok(found
            .map(|inode| Node::new(Some(self), name, inode))
            .inspect(|node| self.cover_origin(name, node.clone())))
    }

    /// Whether `name` here stands for the lower layer's `path`, unchanged. It asks that layer nothing.
    pub(super) fn shows_lower_file(&self, name: &[u8], path: &[u8]) -> bool {
        let Body::Folder(folder) = &self.body else { return false };
        let folder = folder.borrow();
        let is_untouched = |node: &Node| {
            let attributes = node.attributes.get();
            node.number == self.number_of_child(name)
                && attributes.changed.seconds == attributes.born.seconds
                && node.regular().is_none_or(|file| file.content.borrow().image.is_installed())
        };
        folder.origin.as_ref().is_some_and(|origin| *origin.path_of(name) == *path)
            && folder.entries.get(name).is_none_or(|it| it.node.as_ref().is_some_and(is_untouched))
    }

    /// As [`Inode::set_child`], for a name that the origin may have.
    pub(super) fn cover_origin(&self, name: &[u8], child: Node) {
        self.set_child(name, Some(child));
        self.mark_covering(name, true);
    }

    /// Lets the entry be whatever the origin has again.
    pub(super) fn forget_child(&self, name: &[u8]) {
        self.mark_covering(name, false);
        self.set_child(name, None);
    }

    fn mark_covering(&self, name: &[u8], covers_origin: bool) {
        if let Body::Folder(folder) = &self.body
            && let Some(entry) = folder.borrow_mut().entries.get_mut(name)
        {
            entry.covers_origin = covers_origin;
        }
    }

    /// The entries that have been looked up or created, by name.
    pub(super) fn loaded_children(&self) -> Vec<Node> {
        let Body::Folder(folder) = &self.body else { return Vec::new() };
        folder.borrow().entries.values().filter_map(|entry| entry.node.clone()).collect()
    }

    /// All entries but `.` and `..`, by name.
    pub(super) fn list(&self, kernel: &mut Kernel) -> Result<Vec<Listed>> {
        let listed = |(name, kind): (Box<[u8]>, u32)| Listed {
            number: self.number_of_child(&name),
            name,
            kind,
        };
        let folder = match &self.body {
            Body::Folder(folder) => folder.borrow(),
            Body::Made(made) => return Ok(made.list(kernel).into_iter().map(listed).collect()),
            _ => return Err(Errno::ENOTDIR.into()),
        };
        let mut below = folder
            .origin
            .as_ref()
            .map(|origin| origin.list(kernel))
            .transpose()?
            .unwrap_or_default();
        below.retain(|name, _| !folder.entries.contains_key(name));
        let own = folder.entries.iter().filter_map(|(name, entry)| {
            entry.node.as_ref().map(|node| Listed {
                name: name.clone(),
                number: node.number,
                kind: node.kind(),
            })
        });
        let mut all: Vec<Listed> = below.into_iter().map(listed).chain(own).collect();
        all.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        Ok(all)
    }

    /// As `getdents` has it, with `.` and `..` first.
    pub(super) fn list_with_dots(&self, kernel: &mut Kernel) -> Result<Vec<Listed>> {
        let dot = |name: &[u8], number| Listed { name: name.into(), number, kind: S_IFDIR };
        let above = self.parent().map_or(self.number, |parent| parent.number);
        Ok([dot(b".", self.number), dot(b"..", above)]
            .into_iter()
            .chain(self.list(kernel)?)
            .collect())
    }
}
