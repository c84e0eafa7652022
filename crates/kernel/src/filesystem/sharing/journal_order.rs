//! A new folder, mode or owner that the others have been told of should outlast this host's power cut, or they would
//! all miss its loss. But ext4 keeps changes in order. So such a change outlasts the cut only if the names that were
//! changed before it in its mount do: after `mv t final; mkdir done`, no cut leaves `done` without `final`.

use tidelock_protocol::world::container::SharedUse;

use super::{SharedPath, loaded, make_durable, record, sharing};
use crate::filesystem::{Dentry, disk};
use crate::prelude::*;

#[derive(Default)]
pub struct Order {
    /// When the host changed which names, as far back as a power cut may reach.
    names: VecDeque<(Instant, SharedPath)>,
    /// The told changes that came after one of those, and for each whether it has made a folder.
    waiting: VecDeque<(Instant, SharedPath, bool)>,
}

pub fn on_entry(kernel: &mut Kernel, path: SharedPath) {
    let (now, oldest) = (kernel.now, disk::oldest_step(kernel));
    let Order { names, waiting } = &mut sharing(kernel).order;
    while names.pop_front_if(|(at, _)| *at < oldest).is_some() {}
    while waiting.pop_front_if(|(at, ..)| *at < oldest).is_some() {}
    names.push_back((now, path));
}

pub fn on_told(kernel: &mut Kernel, path: SharedPath, file: &Dentry, is_new: bool) {
    let now = kernel.now;
    if unsynced_names(kernel, Instant::ZERO..now, &path).next().is_none() {
        make_durable(kernel, &path, file, false);
    } else {
        sharing(kernel).order.waiting.push_back((now, path, is_new));
    }
}

/// A power cut is about to undo all that the journal has from `first_lost` on.
pub fn before_cut(kernel: &mut Kernel, first_lost: Instant) {
    let Some(sharing) = &mut kernel.filesystem.mounts.sharing else { return };
    let mut waiting = core::mem::take(&mut sharing.order.waiting);
    waiting.retain(|(at, ..)| first_lost <= *at);
    for (at, path, is_new) in waiting {
        if unsynced_names(kernel, first_lost..at, &path).next().is_none() {
            if let Some(file) = loaded(kernel, &path) {
                make_durable(kernel, &path, &file, false);
            }
        } else if is_new && !disk::may_lose_name(kernel, at) {
            // Another host's change inside the folder has made that durable.
            for lost in Vec::from_iter(unsynced_names(kernel, first_lost..at, &path).cloned()) {
                record(kernel, &lost, SharedUse::Diverged);
            }
        }
    }
}

/// Returns the names in the mount of `path` that were changed at these `times` and may be lost, but for those on its way.
fn unsynced_names<'a>(
    kernel: &'a Kernel,
    times: core::ops::Range<Instant>,
    (place, path): &'a SharedPath,
) -> impl Iterator<Item = &'a SharedPath> {
    let names = kernel.filesystem.mounts.sharing.iter().flat_map(|sharing| &sharing.order.names);
    let unsynced = names.filter(move |(at, (own_place, own))| {
        let rest = path.strip_prefix(&own[..]);
        own_place == place
            && times.contains(at)
            && rest.is_none_or(|rest| rest.first().is_some_and(|&byte| byte != b'/'))
            && disk::may_lose_name(kernel, *at)
    });
    unsynced.map(|(_, path)| path)
}
