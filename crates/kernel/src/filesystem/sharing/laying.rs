//! What the plan's files mean to shared ones. An engine makes a container's mount points in the volume itself, where all
//! others see them. And a file that is bound by itself is the very file that a bind of its folder has.

use linux_raw_sys::general::{S_IFDIR, S_IFREG};
use tidelock_protocol::world::container::{SharedChange, SharedUse};
use tidelock_protocol::world::{FileSource, PlannedFile};

use super::{SharedPath, change, loaded, path_of, sharing, tell};
use crate::filesystem::{Dentry, context};
use crate::prelude::*;

#[derive(Default)]
pub struct Laid {
    /// The names that the plan has added to shared mounts, of which the others have not been told.
    added: Vec<SharedPath>,
    /// By their numbers, the files in unshared binds that are also the sources of shared ones, each with that one's place.
    sources: BTreeSet<(u64, u32)>,
}

/// One of the plan's files is about to be put at `path`, which has no link.
pub fn before_laying(kernel: &mut Kernel, root: &Dentry, path: &str) {
    if kernel.filesystem.mounts.sharing.is_none() {
        return;
    }
    let (mut dir, mut names) = (root.clone(), path.split('/').filter(|name| !name.is_empty()));
    while let Some(name) = names.next().filter(|_| dir.is_dir()) {
        let Ok(Some(child)) = dir.child(kernel, name.as_bytes()) else {
            let Some((place, mut added)) = path_of(kernel, &dir, &[]) else { return };
            for name in [name].into_iter().chain(names) {
                added.extend([b"/", name.as_bytes()].concat());
                sharing(kernel).laid.added.push((place, added.clone()));
            }
            return;
        };
        dir = child;
    }
}

/// A process of the plan is about to start.
pub fn on_start(kernel: &mut Kernel) {
    if kernel.plan.files.iter().all(|file| file.shared.is_none()) {
        return;
    }
    context::top(kernel);
    find_sources(kernel);
    for path in core::mem::take(&mut sharing(kernel).laid.added) {
        let is_known = sharing(kernel).agreed.contains_key(&path);
        let Some(file) = loaded(kernel, &path).filter(|_| !is_known) else { continue };
        let made = match (file.is_mount_root(), file.is_dir()) {
            (true, true) => SharedChange::Made { mode: S_IFDIR | 0o755, owner: (0, 0) },
            (true, false) => SharedChange::Made { mode: S_IFREG | 0o644, owner: (0, 0) },
            (false, _) => SharedChange::Made { mode: file.mode(), owner: file.owner() },
        };
        tell(kernel, Some(path.clone()), made, b"");
        if !file.is_mount_root() && !file.is_dir() {
            change(kernel, Some(path), SharedUse::Changed);
        }
    }
}

fn find_sources(kernel: &mut Kernel) {
    let binds = kernel.filesystem.mounts.roots.iter().filter_map(|(&place, root)| {
        let PlannedFile { source: FileSource::Bind(source), shared, .. } =
            &kernel.plan.files[place]
        else {
            return None;
        };
        Some((shared.is_some(), place as u32, source.clone(), root.clone()))
    });
    let (shared, unshared): (Vec<_>, Vec<_>) = binds.partition(|(is_shared, ..)| *is_shared);
    let known = BTreeSet::from_iter(sharing(kernel).laid.sources.iter().map(|(_, place)| *place));
    for (_, place, source, _) in
        shared.iter().filter(|own| !own.3.is_dir() && !known.contains(&own.1))
    {
        for (_, _, outer, root) in &unshared {
            let rest = source.strip_prefix(outer.trim_end_matches('/'));
            let Some(rest) = rest.filter(|rest| rest.is_empty() || rest.starts_with('/')) else {
                continue;
            };
            let file = rest.split('/').skip(1).try_fold(root.clone(), |dir, name| {
                dir.is_dir().then(|| dir.child(kernel, name.as_bytes()).ok()?)?
            });
            sharing(kernel).laid.sources.extend(file.map(|file| (file.number, *place)));
        }
    }
}

#[inline]
pub fn on_change(kernel: &mut Kernel, file: &Dentry) {
    let Some(sharing) = &kernel.filesystem.mounts.sharing else { return };
    let own = sharing.laid.sources.range((file.number, 0)..=(file.number, u32::MAX));
    for (_, place) in Vec::from_iter(own.copied()) {
        change(kernel, Some((place, Vec::new())), SharedUse::Diverged);
    }
}
