//! What each container sees of its host's files, and may change.
//!
//! In a pod, each start of a container gets a new tree from the image. The host's own tree holds the volumes,
//! and a container's tree only *borrows* them: it has an entry for each, and is not its parent. So power cuts and
//! the disk's faults find a volume in one place, however many containers have it.

use tidelock_protocol::world::{FileSource, PlannedFile};

use super::dentry::Dentry;
use super::mounts::{self, is_mount, make_dirs};
use super::walk::Walk;
use super::{Body, Filesystem, context, names, persistence};
use crate::prelude::*;

pub struct ContainerFiles {
    root: Dentry,
    /// Each borrowed file, and the directory of this tree that it is in.
    borrowed: Vec<(Dentry, Dentry)>,
    read_only: Vec<Dentry>,
    writable: Vec<Dentry>,
}

/// The process at `place` is about to start. If it is a container, it gets its files.
pub fn prepare(kernel: &mut Kernel, place: u32) {
    let Some(container) = kernel.plan.processes[place as usize].lifecycle.container.clone() else {
        return;
    };
    let (root, working_directory) = context::top(kernel);
    let writable = vec![working_directory.clone()];
    let mut files = ContainerFiles { root, borrowed: Vec::new(), read_only: Vec::new(), writable };
    discard(kernel, place);
    if kernel.plan.is_pod {
        files.make_own_tree(kernel, working_directory, &container.without);
    }
    let mut at = |path: &String| find(kernel, &files.root, path);
    files.read_only.extend(container.read_only.iter().filter_map(&mut at));
    files.writable.extend(container.writable.iter().filter_map(at));
    kernel.filesystem.containers.insert(place, files);
}

/// Throws away what the container at `place` has written outside its volumes.
pub(super) fn discard(kernel: &mut Kernel, place: u32) {
    let own = kernel.filesystem.own_root(place).map(own_descendants).unwrap_or_default();
    persistence::discard(kernel, own);
    kernel.filesystem.containers.remove(&place);
}

fn find(kernel: &mut Kernel, root: &Dentry, path: &str) -> Option<Dentry> {
    Walk::unchecked(kernel, root).dentry(root.clone(), path.as_bytes(), true).ok()
}

/// Returns the loaded dentries below `root` that are not borrowed, each directory before what it holds.
fn own_descendants(root: &Dentry) -> Vec<Dentry> {
    let (mut all, mut pending) = (Vec::new(), vec![root.clone()]);
    while let Some(dir) = pending.pop() {
        let mut children = dir.loaded_children();
        children.retain(|child| child.is_child_of(&dir));
        pending.extend(children.iter().cloned());
        all.extend(children);
    }
    all
}

impl ContainerFiles {
    fn make_own_tree(
        &mut self,
        kernel: &mut Kernel,
        working_directory: Dentry,
        without: &[String],
    ) {
        // All numbers of a tree follow from that of its root, and no two living files may share one.
        let number = names::next_number(&mut kernel.filesystem);
        let of_host = core::mem::replace(&mut self.root, mounts::bare_root(kernel, number));
        for path in ["/dev", "/proc", "/sys"] {
            if let Some(file) = find(kernel, &of_host, path) {
                self.borrow(file, self.root.clone(), &path[1..]);
            }
        }
        let path = kernel.plan.working_directory.clone();
        let (above, name) = path.rsplit_once('/').unwrap_or_default();
        self.borrow(working_directory, make_dirs(kernel, &self.root, above), name);
        let mut pending = Vec::from_iter(0..kernel.plan.files.len());
        pending.retain(|&place| {
            !without.contains(&kernel.plan.files[place].path)
                && !is_content_of_mount(&kernel.plan.files, place)
        });
        while !pending.is_empty() {
            let place = pending.remove(mounts::next_to_lay(kernel, &self.root, &pending));
            self.lay(kernel, &of_host, place);
        }
    }

    fn lay(&mut self, kernel: &mut Kernel, of_host: &Dentry, place: usize) {
        let Some((dir, name)) = mounts::mount_point(kernel, &self.root, place) else { return };
        let mount = match kernel.plan.files[place].source.clone() {
            FileSource::SameAs(path) => Some(find_or_make(kernel, of_host, &path)),
            _ => kernel.filesystem.mounts.roots.get(&place).cloned(),
        };
        match mount {
            // What lies in a borrowed directory has come with that.
            _ if !dir.ancestry().any(|above| above.is_same_file(&self.root)) => {}
            Some(mount) => self.borrow(mount, dir, &name),
            None => drop(mounts::lay(kernel, &self.root, place)),
        }
    }

    fn borrow(&mut self, file: Dentry, dir: Dentry, name: &str) {
        dir.cover_origin(name.as_bytes(), file.clone());
        self.borrowed.push((file, dir));
    }
}

/// Whether the file at `place` comes and goes with a mount that it lies in.
fn is_content_of_mount(files: &[PlannedFile], place: usize) -> bool {
    let holds = |outer: &PlannedFile| {
        files[place].path.strip_prefix(&outer.path).is_some_and(|rest| rest.starts_with('/'))
    };
    matches!(files[place].source, FileSource::Text(_))
        && files.iter().any(|outer| is_mount(&outer.source) && holds(outer))
}

/// The kubelet makes a `subPath` that is missing a directory, with the mode of its volume.
fn find_or_make(kernel: &mut Kernel, root: &Dentry, path: &str) -> Dentry {
    path.split('/').filter(|name| !name.is_empty()).fold(root.clone(), |dir, name| {
        let found = Walk::unchecked(kernel, root).dentry(dir.clone(), name.as_bytes(), true);
        found.unwrap_or_else(|_| {
            let new = make_dirs(kernel, &dir, name);
            mounts::assign(&new, Some(dir.mode() as u16 & 0o7777), Some(dir.owner()));
            new
        })
    })
}

impl Filesystem {
    /// Returns the root of the container at `place`, unless that is the host's.
    pub(super) fn own_root(&self, place: u32) -> Option<&Dentry> {
        let (of_host, _) = self.top.as_ref()?;
        Some(&self.containers.get(&place)?.root).filter(|root| !root.is_same_file(of_host))
    }

    pub(super) fn files_of_containers(&self) -> impl Iterator<Item = Dentry> {
        self.containers.keys().filter_map(|&place| self.own_root(place)).flat_map(own_descendants)
    }

    /// Returns what `..` in `dir` means in the tree of `root`.
    pub(super) fn parent_in(&self, root: &Dentry, dir: &Dentry) -> Option<Dentry> {
        let tree = self.containers.values().filter(|files| files.root.is_same_file(root));
        let mut borrowed = tree.flat_map(|files| &files.borrowed);
        let own = borrowed.find(|(file, _)| file.is_same_file(dir));
        own.map(|(_, parent)| parent.clone()).or_else(|| dir.parent())
    }
}

impl Dentry {
    /// False if `dir` has only borrowed it.
    pub(super) fn is_child_of(&self, dir: &Dentry) -> bool {
        self.parent().is_some_and(|parent| parent.is_same_file(dir))
    }

    /// Fails if the file is on a mount that the caller's container has read-only.
    #[inline]
    pub fn require_writable_mount(&self, kernel: &Kernel) -> Result<(), Errno> {
        match !kernel.filesystem.containers.is_empty() && self.is_read_only(kernel) == Some(true) {
            true => Err(Errno::EROFS),
            false => Ok(()),
        }
    }

    fn is_read_only(&self, kernel: &Kernel) -> Option<bool> {
        let files =
            kernel.filesystem.containers.get(&kernel.tasks.process(kernel.pid())?.origin)?;
        let is_stored = matches!(self.body, Body::Regular(_) | Body::Dir(_) | Body::Link(_));
        self.ancestry().filter(|_| is_stored).find_map(|above| {
            let is_in = |list: &[Dentry]| list.iter().any(|file| file.is_same_file(&above));
            let is_top = above.is_mount_root() || is_in(&files.writable);
            is_in(&files.read_only).then_some(true).or(is_top.then_some(false))
        })
    }
}
