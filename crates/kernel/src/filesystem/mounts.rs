//! Puts a host's tree together before its first process starts: the root, the working directory, and
//! the files that the plan lays over them. Its binds, volumes and tmpfs are mounts: nothing can be
//! renamed or linked across their edges, and they can't be removed or replaced.

use linux_raw_sys::general::*;
use tidelock_protocol::world::{FileOwner, FileSource, PlannedFile, SCENARIO_FOLDER};

use super::accounts::{self, RuntimeDirectory};
use super::content::Content;
use super::dentry::Dentry;
use super::directory::Dir;
use super::disk::Disk;
use super::image::Image;
use super::inode::{Attributes, Body, Inode, Volume};
use super::lower::{LowerVisibility, Origin};
use super::names::next_number;
use super::sharing::{self, Sharing};
use super::walk::Walk;
use crate::prelude::*;

/// The plan's mounts have ids from here on, by their places in it.
const FIRST_MOUNT_ID: u32 = 100;
/// The inode number of the root, as in ext4.
const ROOT_NUMBER: u64 = 2;

/// What the plan has laid over the root. It outlasts a power cut.
#[derive(Default)]
pub struct Mounts {
    /// The root of each mount, by its place in the plan.
    pub(super) roots: BTreeMap<usize, Dentry>,
    /// The places of the mounts and of the files in memory, in the order in which each boot lays them.
    volatile: Vec<usize>,
    /// A host has this only if one of its mounts is shared.
    pub(super) sharing: Option<Sharing>,
    pub(super) first_starts: super::containers::renewal::FirstStarts,
    /// By the places of the mounts that have a size.
    pub(super) tallies: BTreeMap<usize, super::sizes::Tally>,
}

/// A line of `/proc/self/mountinfo`.
pub struct Mounted {
    pub id: u32,
    pub parent_id: u32,
    pub volume: Volume,
    pub path: Vec<u8>,
}

/// Parents first.
pub fn mount_table(kernel: &Kernel) -> Vec<Mounted> {
    let is_there = |it: &(Volume, &str)| it.0 != Volume::Run || kernel.plan.image.is_empty();
    let standard = Volume::MOUNTED.into_iter().filter(is_there).map(|(volume, path)| {
        let is_above = |it: &&(Volume, &str)| it.0 != volume && path.starts_with(it.1);
        let parent_id = Volume::MOUNTED.iter().rfind(is_above).map_or(0, |it| it.0.mount_id());
        Mounted { id: volume.mount_id(), parent_id, volume, path: path.into() }
    });
    let (origin, roots) = (
        kernel.tasks.process(kernel.pid()).map_or(0, |own| own.origin),
        &kernel.filesystem.mounts.roots,
    );
    let tenant = kernel.plan.tenant_at(origin).map(|tenant| tenant.root.as_str());
    let is_callers = |&(&place, _): &(&usize, _)| {
        let PlannedFile { path, source, .. } = &kernel.plan.files[place];
        let above = kernel
            .plan
            .tenants_root_above(path)
            .map(|(place, ..)| kernel.plan.files[place].path.as_str());
        above == tenant && !matches!(source, FileSource::Image(_))
    };
    let top = tenant.and(kernel.filesystem.own_root(origin));
    let of_host = roots.iter().filter(is_callers).map(|(_, root)| Mounted {
        id: root.mount_id(),
        parent_id: root.parent().map_or(0, |parent| parent.mount_id()),
        volume: root.volume,
        path: top.map_or_else(|| root.path(), |top| root.path_below(Some(top))),
    });
    let borrowed = kernel.filesystem.mounts_in(&kernel.fs_context().root);
    let has_own_tree = kernel.plan.is_pod && borrowed.is_some();
    let mut planned = borrowed.unwrap_or_default();
    planned.extend(of_host.filter(|_| !has_own_tree));
    planned.sort_by(|first, second| first.path.cmp(&second.path));
    standard.chain(planned).collect()
}

impl Dentry {
    pub fn is_mount_root(&self) -> bool {
        self.planned_mount.get().is_some()
            || self.parent().map_or(self.is_dir(), |parent| parent.volume != self.volume)
    }

    pub fn mount_id(&self) -> u32 {
        let root = self.ancestry().find(Dentry::is_mount_root);
        root.and_then(|root| root.planned_mount.get()).unwrap_or(self.volume.mount_id())
    }
}

/// Whether `dentry` is in a bind of the scenario's folder, or of one above that.
pub(super) fn is_in_project(kernel: &Kernel, dentry: &Dentry) -> bool {
    let place = dentry.mount_id().checked_sub(FIRST_MOUNT_ID);
    match place.and_then(|place| kernel.plan.files.get(place as usize)) {
        Some(PlannedFile { source: FileSource::Bind(source), .. }) => {
            let source = source.trim_end_matches('/');
            let levels_up = source.strip_prefix("/outside/");
            source == SCENARIO_FOLDER
                || levels_up.is_some_and(|levels| levels.parse::<u32>().is_ok())
        }
        _ => false,
    }
}

/// Makes the root and the working directory.
pub fn build_root(kernel: &mut Kernel) -> (Dentry, Dentry) {
    // A wiped disk goes on with its random stream, which a fork may have changed.
    kernel.filesystem.disk = kernel.filesystem.disk.take().or_else(|| Disk::if_needed(kernel));
    if kernel.plan.files.iter().any(|file| file.shared.is_some()) {
        kernel.filesystem.mounts.sharing.get_or_insert_default();
    }
    let sized = (0..).zip(&kernel.plan.files).filter(|(_, file)| file.size_bytes.is_some());
    kernel.filesystem.mounts.tallies =
        sized.map(|(place, _)| (place, Default::default())).collect();
    let root = bare_root(kernel, ROOT_NUMBER);
    let path = kernel.plan.working_directory.clone();
    let (above, name) = path.rsplit_once('/').unwrap_or_default();
    let (parent, template) = (make_dirs(kernel, &root, above), template(kernel));
    let working_directory =
        add(kernel, &parent, name, S_IFDIR | 0o755, Volume::Disk, Dir::body(template));
    make_runtime_directories(kernel, &root);
    let mut pending = Vec::from_iter(0..kernel.plan.files.len());
    while !pending.is_empty() {
        let place = pending.remove(next_to_lay(kernel, &root, &pending));
        let Some(file) = lay(kernel, &root, place) else { continue };
        if file.volume != Volume::Disk || file.is_mount_root() {
            kernel.filesystem.mounts.volatile.push(place);
        }
    }
    (root, working_directory)
}

pub(super) fn bare_root(kernel: &mut Kernel, number: u64) -> Dentry {
    let root = root_at(kernel, &kernel.plan.image, number);
    if !kernel.plan.image.is_empty() {
        // An image sees none of the scenario's files but those that the plan binds.
        add(kernel, &root, &SCENARIO_FOLDER[1..], S_IFDIR | 0o755, Volume::Disk, Dir::body(None));
    }
    root
}

/// Gives a host that runs no process a new root, from the image that its plan now names. As when a
/// container is made anew, only the working directory and the mounts on the disk are kept.
pub fn replace_root(kernel: &mut Kernel) {
    sharing::record_loss(kernel, change_root);
}

fn change_root(kernel: &mut Kernel) {
    let Some((old_root, first)) = kernel.filesystem.top.clone() else { return };
    let working_directory = super::context::working_directory(kernel).unwrap_or(first);
    let (root, path) = (bare_root(kernel, ROOT_NUMBER), kernel.plan.working_directory.clone());
    let (above, name) = path.rsplit_once('/').unwrap_or_default();
    transplant(&working_directory, &make_dirs(kernel, &root, above), name);
    make_runtime_directories(kernel, &root);
    sharing::record_looks(kernel);
    kernel.filesystem.mounts.volatile.clear();
    let mut kept = core::mem::take(&mut kernel.filesystem.mounts.roots);
    kept.retain(|_, mount| mount.volume == Volume::Disk);
    let is_kept =
        |top: Dentry| kept.values().chain([&working_directory]).any(|own| own.is_same_file(&top));
    let mut pending = Vec::from_iter(0..kernel.plan.files.len());
    while !pending.is_empty() {
        let place = pending.remove(next_to_lay(kernel, &root, &pending));
        let Some((dir, name)) = mount_point(kernel, &root, place) else { continue };
        let file = if let Some(mount) = kept.get(&place) {
            transplant(mount, &dir, &name);
            kernel.filesystem.mounts.roots.insert(place, mount.clone());
            Some(mount.clone())
        } else if is_mount(&kernel.plan.files[place].source)
            || dir.volume != Volume::Disk
            || !dir.ancestry().any(is_kept)
        {
            lay(kernel, &root, place)
        } else {
            None
        };
        if file.is_some_and(|file| file.volume != Volume::Disk || file.is_mount_root()) {
            kernel.filesystem.mounts.volatile.push(place);
        }
    }
    let prefix = format!("/replaced-at-{}", kernel.now);
    super::persistence::export_root(kernel, &old_root, Some(working_directory.clone()), &prefix);
    super::persistence::discard(kernel, super::persistence::descendants(&old_root).collect());
    kernel.filesystem.libraries = Default::default();
    kernel.filesystem.top = Some((root, working_directory));
}

fn transplant(file: &Dentry, dir: &Dentry, name: &str) {
    file.parent().inspect(|parent| parent.forget_child(&file.name()));
    file.move_to(dir, name.as_bytes());
    dir.cover_origin(name.as_bytes(), file.clone());
}

/// The first of `pending`, unless links make another a mount above it, which would hide it.
fn next_to_lay(kernel: &mut Kernel, root: &Dentry, pending: &[usize]) -> usize {
    let (mut next, mut path) = (0, resolved(kernel, root, pending[0]));
    for (index, &place) in pending.iter().enumerate().skip(1) {
        if is_mount(&kernel.plan.files[place].source) {
            let above = resolved(kernel, root, place);
            if path.strip_prefix(&above[..]).is_some_and(|rest| rest.starts_with(b"/")) {
                (next, path) = (index, above);
            }
        }
    }
    next
}

fn is_mount(source: &FileSource) -> bool {
    !matches!(source, FileSource::Text(_) | FileSource::Directory | FileSource::AssertionLibrary)
}

/// Where the file at `place` in the plan would lie now. As a mount would, it covers the directory
/// that a link leads to, and not the link.
fn resolved(kernel: &mut Kernel, root: &Dentry, place: usize) -> Vec<u8> {
    let path = kernel.plan.files[place].path.clone();
    // A tenant's links lead to its own files.
    let own = kernel.plan.tenants_root_above(&path).and_then(|(place, _, rest)| {
        Some((kernel.filesystem.mounts.roots.get(&place)?.clone(), rest))
    });
    let (root, path) = own.unwrap_or((root.clone(), &path));
    resolved_path(kernel, &root, path)
}

pub(super) fn resolved_path(kernel: &mut Kernel, root: &Dentry, path: &str) -> Vec<u8> {
    let path = Vec::from(path);
    let mut ends = (1..=path.len()).rev().filter(|&end| path.get(end).is_none_or(|&it| it == b'/'));
    let found = ends.find_map(|end| {
        let dir = Walk::unchecked(kernel, root).dentry(root.clone(), &path[..end], true).ok()?;
        dir.is_dir().then_some((dir, end))
    });
    let (dir, end) = found.unwrap_or((root.clone(), 0));
    let above = if dir.parent().is_none() { Vec::new() } else { dir.path() };
    [&above, &path[end..]].concat()
}

/// After a power cut, makes again those of the plan's files that were only in memory, and mounts
/// the others again.
pub fn remount(kernel: &mut Kernel) {
    let Some((root, _)) = kernel.filesystem.top.clone() else { return };
    make_runtime_directories(kernel, &root);
    for place in kernel.filesystem.mounts.volatile.clone() {
        match kernel.filesystem.mounts.roots.get(&place).cloned() {
            Some(kept) if kept.volume == Volume::Disk => {
                if let Some((dir, name)) = mount_point(kernel, &root, place) {
                    mount_again(kernel, kept, &dir, &name);
                }
            }
            _ => drop(lay(kernel, &root, place)),
        }
    }
}

/// If a guest has renamed a directory above `mount`, only the empty mount point stays there.
fn mount_again(kernel: &mut Kernel, mount: Dentry, dir: &Dentry, name: &str) {
    if let Some(old) = mount.parent().filter(|it| it.volume == Volume::Disk) {
        if old.is_same_file(dir) && *mount.name() == *name.as_bytes() {
            return;
        }
        make_mount_point(kernel, &old, &mount.name(), &mount);
    }
    mount.move_to(dir, name.as_bytes());
    dir.cover_origin(name.as_bytes(), mount);
}

/// Makes `name` in `dir` an empty file or directory, as `mount` needs.
pub(super) fn make_mount_point(kernel: &mut Kernel, dir: &Dentry, name: &[u8], mount: &Dentry) {
    let (mode, body) = match mount.is_dir() {
        true => (S_IFDIR | 0o755, Dir::body(None)),
        false => (S_IFREG | 0o644, Content::body(Image::generated(b""))),
    };
    add(kernel, dir, &String::from_utf8_lossy(name), mode, dir.volume, body);
}

fn make_runtime_directories(kernel: &mut Kernel, root: &Dentry) {
    for RuntimeDirectory { path, permissions, owner } in accounts::runtime_directories(kernel) {
        assign(&make_dirs(kernel, root, &path), Some(permissions), Some(owner));
    }
}

pub(super) fn assign(file: &Dentry, permissions: Option<u16>, owner: Option<(u32, u32)>) {
    let mut attributes = file.attributes.get();
    attributes.mode = permissions.map_or(attributes.mode, |it| file.kind() | u32::from(it));
    (attributes.uid, attributes.gid) = owner.unwrap_or(file.owner());
    file.attributes.set(attributes);
}

/// A new tree that shows the lower layer from `path` on.
fn root_at(kernel: &Kernel, path: &str, number: u64) -> Dentry {
    let attributes = match path {
        "" => Attributes::installed(kernel, S_IFDIR | 0o755, kernel.plan.uid),
        _ => accounts::attributes_of(kernel, path.as_bytes(), S_IFDIR | 0o755),
    };
    let origin = Origin { path: path.as_bytes().into(), reach: LowerVisibility::All, withheld: 0 };
    Dentry::new(None, b"", Inode::new(number, Volume::Disk, attributes, Dir::body(Some(origin))))
}

/// The entry counts as one of the lower layer's: no journal has it, and it isn't stored at the end.
fn add(
    kernel: &mut Kernel,
    dir: &Dentry,
    name: &str,
    mode: u32,
    volume: Volume,
    body: Body,
) -> Dentry {
    let attributes = Attributes::installed(kernel, mode, kernel.plan.uid);
    // After the first boot, a file that a guest has renamed may have the number that follows from the name.
    let number = match kernel.filesystem.top.is_some() && volume == Volume::Disk {
        true => next_number(&mut kernel.filesystem),
        false => dir.number_of_child(name.as_bytes()),
    };
    cover(dir, name, Inode::new(number, volume, attributes, body))
}

fn cover(dir: &Dentry, name: &str, inode: Rc<Inode>) -> Dentry {
    let dentry = Dentry::new(Some(dir), name.as_bytes(), inode);
    dir.cover_origin(name.as_bytes(), dentry.clone());
    dentry
}

/// Follows links, and makes each directory that is missing.
pub(super) fn make_dirs(kernel: &mut Kernel, root: &Dentry, path: &str) -> Dentry {
    path.split('/').filter(|name| !name.is_empty()).fold(root.clone(), |dir, name| {
        let found = Walk::unchecked(kernel, root).dentry(dir.clone(), name.as_bytes(), true);
        let found = found.ok().filter(|dentry| dentry.is_dir());
        found.unwrap_or_else(|| {
            add(kernel, &dir, name, S_IFDIR | 0o755, dir.volume, Dir::body(None))
        })
    })
}

/// The directory in which the file at `place` in the plan lies, and its name there.
fn mount_point(kernel: &mut Kernel, root: &Dentry, place: usize) -> Option<(Dentry, String)> {
    let path = String::from_utf8(resolved(kernel, root, place)).ok()?;
    let (above, name) = path.rsplit_once('/').filter(|(_, name)| !name.is_empty())?;
    sharing::before_laying(kernel, root, &path);
    Some((make_dirs(kernel, root, above), name.into()))
}

/// Lays the file at `place` in the plan over the tree.
pub(super) fn lay(kernel: &mut Kernel, root: &Dentry, place: usize) -> Option<Dentry> {
    let PlannedFile { source, mode, owner, .. } = kernel.plan.files[place].clone();
    let (dir, name) = &mount_point(kernel, root, place)?;
    let file = match &source {
        FileSource::Bind(source) => {
            let (image, path) =
                source.split_at(tidelock_protocol::lower::split_image(source.as_bytes()).0.len());
            bind(kernel, image, path, dir, name, Volume::Disk)?
        }
        FileSource::Text(text) => {
            let body = Content::body(Image::generated(text.as_bytes()));
            add(kernel, dir, name, S_IFREG | 0o644, dir.volume, body)
        }
        FileSource::AssertionLibrary => {
            let body = Content::body(Image::generated(&super::assertions::library()));
            add(kernel, dir, name, S_IFREG | 0o755, dir.volume, body)
        }
        FileSource::Image(image) => {
            cover(dir, name, root_at(kernel, image, dir.number_of_child(name.as_bytes())).inode())
        }
        FileSource::Volume if kernel.plan.is_pod => {
            add(kernel, dir, name, S_IFDIR | 0o755, Volume::Disk, Dir::body(None))
        }
        FileSource::Directory | FileSource::Volume => own_directory(kernel, place, dir, name),
        FileSource::Tmpfs => add(kernel, dir, name, S_IFDIR | 0o1777, Volume::Run, Dir::body(None)),
    };
    // Outside a container, binding one file is how a scenario installs it.
    let is_installed = kernel.plan.image.is_empty() && !file.is_mount_root() && !file.is_dir();
    if is_mount(&source) && !is_installed {
        file.planned_mount.set(Some(FIRST_MOUNT_ID + place as u32));
        kernel.filesystem.mounts.roots.insert(place, file.clone());
    }
    let owner = owner.and_then(|owner| match owner {
        FileOwner::Ids(uid, gid) => Some((uid, gid)),
        FileOwner::Account(name) => accounts::ids_of(kernel, &name),
    });
    assign(&file, mode, owner);
    Some(file)
}

/// The root's own directory for the file at `place`, which is `name` in `dir`, or else an empty one.
fn own_directory(kernel: &mut Kernel, place: usize, dir: &Dentry, name: &str) -> Dentry {
    let PlannedFile { path, source, .. } = kernel.plan.files[place].clone();
    let ((image, own_path), is_volume) =
        (kernel.plan.in_image(&path), source == FileSource::Volume);
    let volume = if is_volume { Volume::Disk } else { dir.volume };
    let is_containers = is_volume && !image.is_empty();
    let own = if let Some((image, path)) = super::seeding::foreign_seed(kernel, place) {
        bind(kernel, &image, &path, dir, name, volume)
    } else if is_volume && !super::seeding::copies_image(&kernel.plan, &path) {
        None
    } else if is_inside_bind(kernel, place) || is_containers && dir.volume != Volume::Disk {
        bind(kernel, &image, &own_path, dir, name, volume)
    } else {
        dir.child(kernel, name.as_bytes()).ok().flatten()
    };
    own.filter(|it| it.is_dir() && (!is_volume || it.volume == volume)).unwrap_or_else(|| {
        let new = add(kernel, dir, name, S_IFDIR | 0o755, volume, Dir::body(None));
        // A container engine makes it as root.
        assign(&new, None, is_containers.then_some((0, 0)));
        new
    })
}

/// Whether a bind hides what the root has at the path of the file at `place`.
fn is_inside_bind(kernel: &Kernel, place: usize) -> bool {
    let files = &kernel.plan.files;
    let mut binds = files[..place].iter().filter(|file| matches!(file.source, FileSource::Bind(_)));
    binds.any(|outer| {
        files[place].path.strip_prefix(&outer.path).is_some_and(|it| it.starts_with('/'))
    })
}

/// Shows as `name` in `dir` what `image` has at `source`. With no image, that is the root that all hosts share.
fn bind(
    kernel: &mut Kernel,
    image: &str,
    source: &str,
    dir: &Dentry,
    name: &str,
    volume: Volume,
) -> Option<Dentry> {
    let found = find_in_image(kernel, image, source)?;
    let mut inode = found.parent()?.origin()?.load(kernel, dir, &found.name()).ok()??;
    let new = Rc::get_mut(&mut inode)?;
    new.number = dir.number_of_child(name.as_bytes());
    if new.volume.stores_files() {
        new.volume = volume;
    }
    Some(cover(dir, name, inode))
}

pub(super) fn find_in_image(kernel: &mut Kernel, image: &str, path: &str) -> Option<Dentry> {
    let top = root_at(kernel, image, ROOT_NUMBER);
    kernel.filesystem.scratch_targets.insert(path.into());
    Walk::unchecked(kernel, &top).dentry(top.clone(), path.as_bytes(), true).ok()
}

fn template(kernel: &mut Kernel) -> Option<Origin> {
    let path = kernel.plan.template.clone()?.into_bytes();
    // A daemon refuses keys and data that others can read, and the lower layer doesn't tell which
    // those are. Where no other user can need them, all of the template is private.
    let user = kernel.plan.uid;
    let is_alone = user != 0 && kernel.plan.processes.iter().all(|process| process.uid == user);
    kernel.filesystem.scratch_targets.insert(path.clone());
    let top = root_at(kernel, "", ROOT_NUMBER);
    let dir = Walk::unchecked(kernel, &top).dentry(top.clone(), &path, true).ok()?;
    let (path, withheld) = (dir.path().into(), if is_alone { 0o077 } else { 0 });
    dir.is_dir().then_some(Origin { path, reach: LowerVisibility::All, withheld })
}
