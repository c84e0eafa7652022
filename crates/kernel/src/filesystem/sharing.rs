//! Hosts share no files, so each has a copy of a volume that containers share. The copies are as good as the
//! volume until a host looks at a path that another has changed. This records what the verdict needs to tell that.

use linux_raw_sys::general::*;
use tidelock_protocol::record::Event;
use tidelock_protocol::world::container::SharedUse;

use super::dentry::Dentry;
use crate::prelude::*;

/// The place of a shared mount in the host's plan, and a path below that.
type SharedPath = (u32, Vec<u8>);

/// What a host has done in its shared mounts since it last lost power.
pub type Sharing = BTreeMap<SharedPath, Uses>;

#[derive(Default)]
pub struct Uses {
    is_changed: bool,
    is_named: bool,
    /// The first and the last.
    looks: Option<(Instant, Instant)>,
    /// Open files and watches, which may look at any time.
    holders: u32,
}

impl Uses {
    fn look(&mut self, now: Instant) -> &mut Self {
        self.looks = Some((self.looks.map_or(now, |(first, _)| first), now));
        self
    }
}

/// `end` is appended to the path.
#[inline]
fn path_of(kernel: &Kernel, file: &Dentry, end: &[&[u8]]) -> Option<SharedPath> {
    let mounts = &kernel.filesystem.mounts;
    mounts.sharing.as_ref()?;
    let top = file.ancestry().find(Dentry::is_mount_root)?;
    let (&place, _) = mounts.roots.iter().find(|(_, root)| root.is_same_file(&top))?;
    kernel.plan.files[place].shared.as_ref()?;
    let path = if file.is_same_file(&top) { Vec::new() } else { file.path_below(Some(&top)) };
    Some((place as u32, [path, end.concat()].concat()))
}

/// A directory's contents are its list.
fn contents_of(kernel: &Kernel, file: &Dentry) -> Option<SharedPath> {
    path_of(kernel, file, if file.is_dir() { &[b"/"] } else { &[] })
}

fn uses(kernel: &mut Kernel, path: SharedPath) -> &mut Uses {
    kernel.filesystem.mounts.sharing.get_or_insert_default().entry(path).or_default()
}

fn look(kernel: &mut Kernel, path: Option<SharedPath>) -> Option<&mut Uses> {
    let now = kernel.now;
    Some(uses(kernel, path?).look(now))
}

/// A guest's path has led to `name` in `dir`, and has `found` that there.
#[inline]
pub(super) fn on_lookup(kernel: &mut Kernel, dir: &Dentry, name: &[u8], found: Option<&Dentry>) {
    let path = found
        .map_or_else(|| path_of(kernel, dir, &[b"/", name]), |file| path_of(kernel, file, &[]));
    look(kernel, path);
}

pub(super) fn on_watch(kernel: &mut Kernel, file: &Dentry) {
    look(kernel, contents_of(kernel, file)).into_iter().for_each(|uses| uses.holders += 1);
}

/// `event` is one of inotify's.
#[inline]
pub(super) fn on_event(kernel: &mut Kernel, file: &Dentry, event: u32) {
    let Some(path) = path_of(kernel, file, &[]) else { return };
    if event & IN_ACCESS != 0 {
        look(kernel, contents_of(kernel, file));
    } else if event & (IN_OPEN | IN_CLOSE) != 0
        && let Some(Uses { holders, .. }) = look(kernel, Some(path.clone()))
    {
        *holders = if event == IN_OPEN { *holders + 1 } else { holders.saturating_sub(1) };
    }
    // No other event shows a store into a mapping, or a lock.
    if event & (IN_MODIFY | IN_ATTRIB | IN_CLOSE_WRITE) != 0
        && !core::mem::replace(&mut uses(kernel, path.clone()).is_changed, true)
    {
        record(kernel, &path, SharedUse::Changed);
    }
}

/// `name` has come to `dir`, or has left it.
pub(super) fn on_entry(kernel: &mut Kernel, dir: &Dentry, name: &[u8]) {
    let Some(path) = path_of(kernel, dir, &[b"/", name]) else { return };
    let now = kernel.now;
    if !core::mem::replace(&mut uses(kernel, path.clone()).look(now).is_named, true) {
        record(kernel, &path, SharedUse::Named);
    }
}

/// No process is left, so nothing is held any longer.
pub(super) fn record_looks(kernel: &mut Kernel) {
    let all = kernel.filesystem.mounts.sharing.as_mut().map(core::mem::take);
    for (path, Uses { looks, holders, .. }) in all.into_iter().flatten() {
        if let Some((first, last)) = looks {
            let last = if holders > 0 { kernel.now } else { last };
            record(kernel, &path, SharedUse::Seen { first, last });
        }
    }
}

fn record(kernel: &mut Kernel, (place, path): &SharedPath, usage: SharedUse) {
    kernel.record_event(Event::Shared { place: *place, path, usage });
}
