//! A host [shows](show) the others what it has at the paths that it has changed, and they [take](take) that over.
//!
//! Nothing is merged. A path passes from copy to copy only while one host at a time changes it. Any other stays as
//! it is in each copy, and the verdict then stops a run that looks at it.

mod show;
mod take;

use tidelock_protocol::HostId;
use tidelock_protocol::view::Version;
use tidelock_protocol::world::container::SharedUse;

pub use self::show::{has_news, show};
pub use self::take::take;
use super::{SharedPath, record, sharing};
use crate::prelude::*;

#[derive(Default)]
pub struct Views {
    paths: BTreeMap<SharedPath, History>,
    /// The paths that this host has changed since it last showed them.
    changed: BTreeSet<SharedPath>,
    /// Those that it has shown, and that a power cut could still change.
    unsynced: BTreeSet<SharedPath>,
    /// When this host last changed anything, and last heard of a change by each other.
    last_changes: BTreeMap<HostId, Instant>,
    entries: u64,
    read_bytes: u64,
}

/// What has happened at a path since its `version`.
#[derive(Default)]
struct History {
    version: Option<Version>,
    taken_at: Instant,
    /// The host that has told of changes there.
    teller: Option<HostId>,
    /// More than one host has had a hand in it.
    is_disputed: bool,
    /// If this host has shown the version: the hash of each piece that isn't all zeros, by its offset.
    pieces: Option<BTreeMap<u64, u64>>,
    has_appends: bool,
    has_other_writes: bool,
    /// The write that is under way is an append.
    is_appending: bool,
}

fn views(kernel: &mut Kernel) -> &mut Views {
    &mut sharing(kernel).views
}

fn history<'a>(kernel: &'a mut Kernel, path: &SharedPath) -> &'a mut History {
    views(kernel).paths.entry(path.clone()).or_default()
}

/// Whether `path` is `top`, or lies below that.
fn is_within(path: &SharedPath, top: &SharedPath) -> bool {
    path.0 == top.0
        && path.1.strip_prefix(&top.1[..]).is_some_and(|rest| matches!(rest, [] | [b'/', ..]))
}

/// `usage` has just been recorded.
pub(super) fn on_use(kernel: &mut Kernel, path: &SharedPath, usage: SharedUse) {
    match usage {
        SharedUse::Seen { .. } | SharedUse::Shown { .. } | SharedUse::Heard { .. } => {}
        SharedUse::Diverged => history(kernel, path).is_disputed = true,
        _ => {
            let (host, now) = (kernel.host, kernel.now);
            views(kernel).last_changes.insert(host, now);
            views(kernel).changed.insert(path.clone());
            kernel.on_shared_change();
        }
    }
}

pub(super) fn on_append(kernel: &mut Kernel, path: &SharedPath) {
    let history = history(kernel, path);
    (history.has_appends, history.is_appending) = (true, true);
}

pub(super) fn on_write(kernel: &mut Kernel, path: &SharedPath) {
    let history = history(kernel, path);
    history.has_other_writes |= !core::mem::take(&mut history.is_appending);
}

/// This copy has repeated a change that `source` has told it.
pub(super) fn on_told(kernel: &mut Kernel, path: &SharedPath, source: HostId) {
    let made_at = Instant::from_nanos(
        kernel
            .now
            .as_nanos()
            .saturating_sub(kernel.world.normal_latency(source, kernel.host).as_nanos()),
    );
    let now = kernel.now;
    views(kernel).last_changes.insert(source, now);
    let history = history(kernel, path);
    history.is_disputed |= history.teller.replace(source).is_some_and(|other| other != source);
    // The change has crossed another host's view.
    if history.version.is_some_and(|(host, _)| host != source) && made_at < history.taken_at {
        record(kernel, path, SharedUse::Diverged);
    }
}

/// A power cut or damage may have taken from this copy what the others have been shown.
pub(super) fn on_loss(kernel: &mut Kernel) {
    let own = kernel.filesystem.mounts.sharing.as_mut();
    for path in own.map(|own| core::mem::take(&mut own.views.unsynced)).unwrap_or_default() {
        history(kernel, &path).is_disputed = true;
        record(kernel, &path, SharedUse::Named);
    }
}
