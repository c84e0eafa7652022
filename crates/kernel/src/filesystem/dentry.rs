//! A place in the tree: Linux's dentry. It follows its file through renames, and knows its path.

use core::cell::{Cell, OnceCell, RefCell};
use core::ops::Deref;

use linux_raw_sys::general::*;

use super::inode::{Attributes, Body, Inode, Timestamp, Volume};
use super::{disk, hard_links};
use crate::file::Object;
use crate::prelude::*;

#[derive(Clone)]
pub struct Dentry(Rc<Entry>);

struct Entry {
    first_inode: Rc<Inode>,
    /// It takes the place of the first, once that has proved to be [a hard link](hard_links) to it.
    joined_inode: OnceCell<Rc<Inode>>,
    /// A removed dentry keeps its parent and name. The root and foreign dentries have no parent.
    parent: RefCell<Option<Dentry>>,
    name: RefCell<Box<[u8]>>,
    is_removed: Cell<bool>,
}

impl Entry {
    #[inline]
    fn inode(&self) -> &Rc<Inode> {
        self.joined_inode.get().unwrap_or(&self.first_inode)
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.inode().dentries.update(|dentries| dentries - 1);
        if let (0, Body::Regular(content)) = (self.inode().dentries.get(), &self.inode().body) {
            content.borrow_mut().evict();
        }
        // A chain of removed directories may be too long to drop by recursion.
        let mut above = self.parent.take();
        while let Some(entry) = above.and_then(|dentry| Rc::into_inner(dentry.0)) {
            above = entry.parent.take();
        }
    }
}

impl Deref for Dentry {
    type Target = Inode;

    fn deref(&self) -> &Inode {
        self.0.inode()
    }
}

impl Dentry {
    pub(super) fn new(parent: Option<&Dentry>, name: &[u8], inode: Rc<Inode>) -> Self {
        inode.dentries.update(|dentries| dentries + 1);
        let (parent, name) = (RefCell::new(parent.cloned()), RefCell::new(name.into()));
        let (joined_inode, is_removed) = Default::default();
        Self(Rc::new(Entry { first_inode: inode, joined_inode, parent, name, is_removed }))
    }

    pub fn foreign(kernel: &Kernel, object: Rc<dyn Object>) -> Self {
        let (mode, number) = object.mode_and_inode();
        let name = object.describe(kernel);
        let attributes = (object.changed_attributes().and_then(Cell::get)).unwrap_or_else(|| {
            Attributes::installed(kernel, mode, kernel.credentials().uid.filesystem)
        });
        Self::new(
            None,
            &name,
            Inode::new(number, Volume::Foreign, attributes, Body::Foreign(object)),
        )
    }

    pub(super) fn inode(&self) -> Rc<Inode> {
        self.0.inode().clone()
    }

    /// From now on it is another name of `file`, also to all that has it open or mapped. Neither has been changed.
    pub(super) fn join(&self, file: &Dentry) {
        file.dentries.update(|dentries| dentries + self.dentries.get());
        file.opens.update(|opens| opens + self.opens.get());
        file.attributes.update(|it| Attributes { links: it.links + 1, ..it });
        if let Some((own, shared)) = self.regular().zip(file.regular()) {
            for (offset, page) in own.content.borrow_mut().image.with_loans(core::mem::take).iter()
            {
                shared.lend(offset, &page);
            }
        }
        self.0.joined_inode.get_or_init(|| file.inode());
    }

    /// The inode number that guests are told. It differs from the real one only for [hard links](hard_links).
    pub fn shown_number(&self) -> u64 {
        let (first, identity) = (&self.0.first_inode, self.identity.get());
        let own = first.identity.get();
        if identity.is_split && own.seen != hard_links::Seen::Never {
            return own.number.unwrap_or(first.number);
        }
        identity.number.unwrap_or(self.number)
    }

    pub fn is_same_file(&self, other: &Dentry) -> bool {
        (self.number, self.volume) == (other.number, other.volume)
    }

    /// Edits the attributes, and notes the time of the change.
    pub fn change(&self, kernel: &mut Kernel, edit: impl FnOnce(&mut Attributes)) {
        hard_links::join(kernel, self);
        disk::attributes_will_change(kernel, self);
        let mut attributes =
            Attributes { changed: Timestamp::now(kernel), ..self.attributes.get() };
        edit(&mut attributes);
        self.attributes.set(attributes);
        if let Body::Foreign(object) = &self.body {
            object.changed_attributes().inspect(|kept| kept.set(Some(attributes)));
        }
    }

    pub(super) fn touch(&self, kernel: &mut Kernel) {
        self.change(kernel, |attributes| attributes.modified = attributes.changed);
    }

    /// Sets or removes an extended attribute.
    pub fn set_extended(&self, kernel: &mut Kernel, name: Vec<u8>, value: Option<Vec<u8>>) {
        hard_links::join(kernel, self);
        let old = self.swap_extended(name.clone(), value);
        disk::extended_attribute_changed(kernel, self, name, old);
        self.change(kernel, |_| {});
    }

    pub(super) fn parent(&self) -> Option<Dentry> {
        self.0.parent.borrow().clone()
    }

    pub(super) fn name(&self) -> Box<[u8]> {
        self.0.name.borrow().clone()
    }

    pub fn is_removed(&self) -> bool {
        self.0.is_removed.get()
    }

    pub(super) fn mark_removed(&self) {
        self.0.is_removed.set(true);
    }

    pub(super) fn move_to(&self, parent: &Dentry, name: &[u8]) {
        self.0.parent.replace(Some(parent.clone()));
        self.0.name.replace(name.into());
    }

    /// This dentry, its parent, and so on.
    pub(super) fn ancestry(&self) -> impl Iterator<Item = Dentry> {
        core::iter::successors(Some(self.clone()), Dentry::parent)
    }

    /// As a link in `/proc` shows it.
    pub fn path(&self) -> Vec<u8> {
        let mut path = self.path_below(None);
        if self.is_removed() {
            path.extend_from_slice(b" (deleted)");
        }
        path
    }

    /// The path from `root`, or from the real root if this lies outside it. Directories nest without
    /// limit, so of one that is longer than `PATH_MAX` only a tail is given, which is too long too.
    pub fn path_below(&self, root: Option<&Dentry>) -> Vec<u8> {
        if self.volume == Volume::Foreign {
            return self.name().into();
        }
        let is_below = |dentry: &Dentry| root.is_none_or(|root| !dentry.is_same_file(root));
        let (mut names, mut bytes) = (Vec::new(), 0);
        for name in self.ancestry().take_while(is_below).map(|dentry| dentry.name()) {
            if bytes > PATH_MAX as usize {
                break;
            }
            bytes += 1 + name.len();
            names.push(name);
        }
        let names = names.iter().rev().filter(|name| !name.is_empty());
        let path: Vec<u8> = names.flat_map(|name| b"/".iter().chain(name)).copied().collect();
        if path.is_empty() { b"/".into() } else { path }
    }

    pub fn link_target(&self, kernel: &mut Kernel) -> Result<Vec<u8>> {
        match &self.body {
            Body::Link(target) => Ok(target.to_vec()),
            Body::Pseudo(pseudo) if self.kind() == S_IFLNK => pseudo.link_target(kernel),
            _ => Err(Errno::EINVAL.into()),
        }
    }
}
