//! What each container sees of its host's files, and may change.
//!
//! In a pod, each start of a container gets a new tree from the image. The host's own tree holds the volumes,
//! and a container's tree only *borrows* them: it has an entry for each, and is not its parent. So power cuts and
//! the disk's faults find a volume in one place, however many containers have it. A mount inside a borrowed
//! directory gets no entry, since other containers would see that. Only this container's paths cross into it.
//!
//! A tenant's root is a mount of the host's own tree, and so outlasts restarts. All that it borrows is of the second kind.

pub(super) mod renewal;

use tidelock_protocol::world::container::Container;

use super::dentry::Dentry;
use super::mounts::{self, Mounted, make_dirs};
use super::walk::Walk;
use super::{Body, Filesystem, context, names, persistence};
use crate::prelude::*;

pub struct ContainerFiles {
    root: Dentry,
    borrowed: Vec<Borrowed>,
    read_only: Vec<Dentry>,
    writable: Vec<Dentry>,
}

/// A file of the host's tree, which a container finds as `name` in `dir`.
struct Borrowed {
    file: Dentry,
    dir: Dentry,
    name: Box<[u8]>,
    /// From the container's root, when it was mounted.
    path: Vec<u8>,
}

/// What is laid over a container's image.
enum Layer {
    /// The file at this place in the host's plan.
    Planned(usize),
    /// What the host has at this path.
    Mount(String),
}

/// The process at `place` is about to start. If it is a container, it gets its files.
pub fn prepare(kernel: &mut Kernel, place: u32) {
    super::sharing::on_start(kernel);
    let Some(container) = kernel.plan.processes[place as usize].lifecycle.container.clone() else {
        return;
    };
    let (of_host, working_directory) = context::top(kernel);
    discard(kernel, place);
    // All numbers of a tree follow from that of its root, and no two living files may share one.
    let number = kernel.plan.is_pod.then(|| names::next_number(&mut kernel.filesystem));
    let tenants = container.tenant.as_ref().and_then(|tenant| find(kernel, &of_host, &tenant.root));
    let root = number.map(|number| mounts::bare_root(kernel, number));
    let root = root.or(tenants).unwrap_or(of_host.clone());
    let (borrowed, read_only, writable) = (vec![], vec![], vec![working_directory.clone()]);
    let files = ContainerFiles { root: root.clone(), borrowed, read_only, writable };
    kernel.filesystem.containers.insert(place, files);
    let mut builder = Builder { kernel, place, root, of_host };
    if number.is_some() {
        builder.borrow_standard_mounts(working_directory);
        builder.lay_all(&container);
    } else {
        if container.tenant.is_some() {
            builder.borrow_working_directory(working_directory);
        }
        for (path, source) in &container.mounts {
            builder.lay(path, Layer::Mount(source.clone()));
        }
    }
    builder.restrict(&container);
    renewal::renew(kernel, place, &container.renewed);
}

/// Gives `pid`, which is about to start as the process at `place`, the root of the pod's main container. Until
/// that has started, it gets that of the latest init container.
pub fn enter_main(kernel: &mut Kernel, pid: Pid, place: u32) {
    let root = kernel.filesystem.own_roots(kernel.plan.main_place()).next().cloned();
    if let Some(root) = root {
        kernel.filesystem.context(pid).root = root;
    }
    if kernel.plan.is_pod {
        let root = kernel.filesystem.context(pid).root.clone();
        make_working_directory(kernel, &root, place);
    }
}

/// A runtime makes a missing working directory as root.
fn make_working_directory(kernel: &mut Kernel, root: &Dentry, place: u32) {
    if let Some(path) = kernel.plan.processes[place as usize].directory.clone()
        && find(kernel, root, &path).is_none()
    {
        mounts::assign(&make_dirs(kernel, root, &path), None, Some((0, 0)));
    }
}

/// Throws away what the container at `place` has written outside its volumes.
pub(super) fn discard(kernel: &mut Kernel, place: u32) {
    let own = kernel.filesystem.own_tree(place).map(own_descendants).unwrap_or_default();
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

/// Puts together the files of the container at `place`.
struct Builder<'a> {
    kernel: &'a mut Kernel,
    place: u32,
    root: Dentry,
    of_host: Dentry,
}

impl Builder<'_> {
    fn files(&mut self) -> &mut ContainerFiles {
        self.kernel.filesystem.containers.get_mut(&self.place).expect("`prepare` has added them")
    }

    fn borrow_standard_mounts(&mut self, working_directory: Dentry) {
        for path in ["/dev", "/proc", "/sys"] {
            if let Some(file) = find(self.kernel, &self.of_host, path) {
                self.borrow(file, path);
            }
        }
        self.borrow_working_directory(working_directory);
    }

    fn borrow_working_directory(&mut self, working_directory: Dentry) {
        self.borrow(working_directory, &self.kernel.plan.working_directory.clone());
    }

    fn lay_all(&mut self, container: &Container) {
        let planned = self.kernel.plan.files.iter().enumerate();
        let planned = planned.filter(|(_, file)| !container.without.contains(&file.path));
        let planned = planned.map(|(place, file)| (file.path.clone(), Layer::Planned(place)));
        let own = container.mounts.iter().cloned().map(|(path, from)| (path, Layer::Mount(from)));
        let mut layers = Vec::from_iter(planned.chain(own));
        layers.sort_by_cached_key(|(path, _)| mounts::resolved_path(self.kernel, &self.root, path));
        layers.into_iter().for_each(|(path, layer)| self.lay(&path, layer));
        make_working_directory(self.kernel, &self.root, self.place);
    }

    fn lay(&mut self, path: &str, layer: Layer) {
        let file = match layer {
            Layer::Mount(source) => Some(find_or_make(self.kernel, &self.of_host, &source)),
            Layer::Planned(place) => match self.kernel.filesystem.mounts.roots.get(&place).cloned()
            {
                None if self.is_in_own_tree(path) => {
                    return drop(mounts::lay(self.kernel, &self.root, place));
                }
                mount => mount.or_else(|| find(self.kernel, &self.of_host, path)),
            },
        };
        file.into_iter().for_each(|file| self.borrow(file, path));
    }

    fn is_in_own_tree(&mut self, path: &str) -> bool {
        self.mount_point(path).0.ancestry().any(|above| above.is_same_file(&self.root))
    }

    /// Returns the directory and the name for `path`. A mount covers the directory that a link leads to.
    fn mount_point(&mut self, path: &str) -> (Dentry, Box<[u8]>) {
        let covered = find(self.kernel, &self.root, path).filter(|file| file.is_dir());
        let above = |dir: &Dentry| self.kernel.filesystem.parent_in(&self.root, dir);
        let covered = covered.filter(|dir| above(dir).is_some_and(|above| dir.is_child_of(&above)));
        covered.and_then(|dir| Some((dir.parent()?, dir.name()))).unwrap_or_else(|| {
            let (above, name) = path.rsplit_once('/').unwrap_or_default();
            (make_dirs(self.kernel, &self.root, above), name.as_bytes().into())
        })
    }

    fn borrow(&mut self, file: Dentry, path: &str) {
        let (dir, name) = self.mount_point(path);
        match (self.kernel.plan.is_pod && self.is_in_own_tree(path), dir.child(self.kernel, &name))
        {
            (true, _) => dir.cover_origin(&name, file.clone()),
            // It has come with the directory.
            (false, Ok(Some(there))) if there.is_same_file(&file) && !file.is_mount_root() => {
                return;
            }
            (false, Ok(None)) => mounts::make_mount_point(self.kernel, &dir, &name, &file),
            (false, _) => {}
        }
        let above = self.kernel.filesystem.path_in(&self.root, &dir);
        let path = [above.strip_suffix(b"/").unwrap_or(&above), b"/", &name].concat();
        self.files().borrowed.push(Borrowed { file, dir, name, path });
    }

    fn restrict(&mut self, container: &Container) {
        let mut find_all = |paths: &[String]| {
            Vec::from_iter(paths.iter().filter_map(|path| find(self.kernel, &self.root, path)))
        };
        let (read_only, writable) = (find_all(&container.read_only), find_all(&container.writable));
        self.files().read_only = read_only;
        self.files().writable.extend(writable);
    }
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

/// A command that comes from outside has a tenant's root even while that isn't running.
pub(super) fn prepare_for_visitor(kernel: &mut Kernel, place: u32) {
    if kernel.plan.tenant_at(place).is_some() && !kernel.filesystem.containers.contains_key(&place)
    {
        prepare(kernel, place);
    }
}

impl Filesystem {
    /// Returns the root of the container at `place`, unless that is the host's.
    pub(super) fn own_root(&self, place: u32) -> Option<&Dentry> {
        let (of_host, _) = self.top.as_ref()?;
        Some(&self.containers.get(&place)?.root).filter(|root| !root.is_same_file(of_host))
    }

    /// The same, unless that is a part of the host's tree.
    fn own_tree(&self, place: u32) -> Option<&Dentry> {
        self.own_root(place).filter(|root| root.parent().is_none())
    }

    /// Returns the root of the container at `main`, and then the others from the last to the first.
    fn own_roots(&self, main: usize) -> impl Iterator<Item = &Dentry> {
        let others =
            self.containers.keys().rev().copied().filter(move |&place| place as usize != main);
        [main as u32].into_iter().chain(others).filter_map(|place| self.own_tree(place))
    }

    pub(super) fn all_roots(&self) -> Vec<Dentry> {
        self.top.iter().map(|(root, _)| root).chain(self.own_roots(0)).cloned().collect()
    }

    /// Those of the container at `first` come first.
    pub(super) fn files_of_containers(&self, first: usize) -> impl Iterator<Item = Dentry> {
        self.own_roots(first).flat_map(own_descendants)
    }

    fn borrowed_by(&self, root: &Dentry) -> impl DoubleEndedIterator<Item = &Borrowed> {
        let tree = self.containers.values().find(|files| files.root.is_same_file(root));
        tree.into_iter().flat_map(|files| &files.borrowed)
    }

    fn mount_of(&self, root: &Dentry, file: &Dentry) -> Option<&Borrowed> {
        self.borrowed_by(root).find(|mount| mount.file.is_same_file(file))
    }

    /// Returns what `..` in `dir` means in the tree of `root`.
    pub(super) fn parent_in(&self, root: &Dentry, dir: &Dentry) -> Option<Dentry> {
        self.mount_of(root, dir).map(|mount| mount.dir.clone()).or_else(|| dir.parent())
    }

    /// Returns what the tree of `root` has mounted over `name` in `dir`.
    #[inline]
    pub(super) fn mounted_in(&self, root: &Dentry, dir: &Dentry, name: &[u8]) -> Option<Dentry> {
        let is_there = |mount: &&Borrowed| mount.dir.is_same_file(dir) && *mount.name == *name;
        self.borrowed_by(root).rfind(is_there).map(|mount| mount.file.clone())
    }

    /// Returns the path of a borrowed `file` in the tree of `root`, through the widest mount that has it.
    fn borrowed_path(&self, root: &Dentry, file: &Dentry) -> Option<Vec<u8>> {
        self.borrowed_by(root).next()?;
        let mount = file.ancestry().filter_map(|above| self.mount_of(root, &above)).last()?;
        let whole = file.path();
        Some([&mount.path, whole.strip_prefix(&*mount.file.path_below(None))?].concat())
    }

    /// Returns the path from `root` to `file`.
    pub fn path_in(&self, root: &Dentry, file: &Dentry) -> Vec<u8> {
        self.borrowed_path(root, file).unwrap_or_else(|| file.path_below(Some(root)))
    }

    /// Returns the volumes in the tree of `root`, unless that is the host's.
    pub(super) fn mounts_in(&self, root: &Dentry) -> Option<Vec<Mounted>> {
        self.borrowed_by(root).next()?;
        let is_planned = |mount: &&Borrowed| mount.file.mount_id() != mount.file.volume.mount_id();
        let line = |Borrowed { file, dir, path, .. }: &Borrowed| Mounted {
            id: file.mount_id(),
            parent_id: dir.mount_id(),
            volume: file.volume,
            path: path.clone(),
        };
        Some(self.borrowed_by(root).filter(is_planned).map(line).collect())
    }
}

impl Dentry {
    /// Returns its [path](Self::path) in the caller's container.
    pub fn callers_path(&self, kernel: &Kernel) -> Vec<u8> {
        let own = kernel.filesystem.borrowed_path(&kernel.fs_context().root, self);
        let tenants = kernel.tenant().map(|tenant| tenant.root.as_bytes());
        own.unwrap_or_else(|| {
            let path = self.path();
            match tenants.and_then(|root| path.strip_prefix(root)) {
                Some([]) => b"/".into(),
                Some(rest @ [b'/', ..]) => rest.into(),
                _ => path,
            }
        })
    }

    /// False if `dir` has only borrowed it.
    pub(super) fn is_child_of(&self, dir: &Dentry) -> bool {
        self.parent().is_some_and(|parent| parent.is_same_file(dir))
    }

    /// Fails if the file is on a mount that the caller's container has read-only, or that a fault has made so.
    #[inline]
    pub fn require_writable_mount(&self, kernel: &mut Kernel) -> Result<(), Errno> {
        match !kernel.filesystem.containers.is_empty() && self.is_read_only(kernel) == Some(true) {
            true => Err(Errno::EROFS),
            false => super::disk::faults::before_change(kernel, self),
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
