//! Each process's working directory, root and umask, as in Linux's `fs_struct`.

use core::cell::{RefCell, RefMut};

use super::{Dentry, Filesystem, Walk, mounts};
use crate::prelude::*;

#[derive(Clone)]
pub struct FsContext {
    pub root: Dentry,
    pub directory: Dentry,
    pub umask: u32,
}

/// `CLONE_FS` has several processes share one.
pub(super) type SharedContext = Rc<RefCell<FsContext>>;

/// Returns the host's root and its working directory, which are made at the first call.
pub(super) fn top(kernel: &mut Kernel) -> (Dentry, Dentry) {
    let (root, first) = kernel.filesystem.top.take().unwrap_or_else(|| mounts::build_root(kernel));
    kernel.filesystem.top = Some((root.clone(), first.clone()));
    (root, working_directory(kernel).unwrap_or(first))
}

/// Gives `pid` the context in which the process at `origin` in the plan starts.
pub fn start_context(kernel: &mut Kernel, pid: Pid, origin: u32) {
    let (root, directory) = top(kernel);
    super::containers::prepare_for_visitor(kernel, origin);
    let root = kernel.filesystem.own_root(origin).cloned().unwrap_or(root);
    let context = FsContext { root, directory, umask: 0o022 };
    kernel.filesystem.contexts.insert(pid, Rc::new(RefCell::new(context)));
}

/// The host's, by its path: a guest may have removed the first one, or put another in its place.
pub(super) fn working_directory(kernel: &mut Kernel) -> Option<Dentry> {
    let (root, first) = kernel.filesystem.top.clone()?;
    let path = kernel.plan.working_directory.clone().into_bytes();
    if first.path() == path {
        return Some(first);
    }
    let found = Walk::unchecked(kernel, &root).dentry(root.clone(), &path, true).ok();
    found.filter(|it| it.is_dir() && it.volume.stores_files())
}

impl Filesystem {
    /// A process has one until it is reaped.
    pub fn context(&self, pid: Pid) -> RefMut<'_, FsContext> {
        self.shared_context(pid).borrow_mut()
    }

    pub fn inherit_context(&mut self, parent: Pid, child: Pid, is_shared: bool) {
        self.contexts.insert(child, self.shared_context(parent).clone());
        if !is_shared {
            self.unshare_context(child);
        }
    }

    pub fn unshare_context(&mut self, pid: Pid) {
        let copy = self.context(pid).clone();
        self.contexts.insert(pid, Rc::new(RefCell::new(copy)));
    }

    pub fn forget_context(&mut self, pid: Pid) {
        self.contexts.remove(pid);
    }

    fn shared_context(&self, pid: Pid) -> &SharedContext {
        self.contexts.get(pid).expect("the process is live")
    }
}

impl Kernel {
    /// The caller's.
    pub(crate) fn fs_context(&self) -> RefMut<'_, FsContext> {
        self.filesystem.context(self.pid())
    }
}
