//! Another's rename or removal moves the time of a copy's folder once the host has heard of it. One call tells a program
//! both a folder's kind and its time, and nearly all ask for the kind. So until then, only a time that the host has
//! seen stand still counts as a look.

use tidelock_protocol::world::container::{Look, SharedChange, SharedUse};

use super::{SharedPath, contents_of, record, send, sharing};
use crate::filesystem::{Dentry, Timestamp};
use crate::prelude::*;

#[derive(Default)]
pub struct FolderTimes {
    /// For each folder, its time of modification as last seen, and the first and the last look that saw that.
    seen: BTreeMap<SharedPath, (Timestamp, Instant, Instant)>,
    /// The number of a directory, and the name in it that a call has last tried to make, move or remove.
    named: Option<(u64, Box<[u8]>)>,
}

#[inline]
pub fn on_naming(kernel: &mut Kernel, dir: &Dentry, name: &[u8]) {
    if let Some(sharing) = &mut kernel.filesystem.mounts.sharing {
        sharing.folder_times.named = Some((dir.number, name.into()));
    }
}

/// Has the other copies move the time of `folder`, whose list has changed.
pub fn tell(kernel: &mut Kernel, folder: &Dentry) {
    if let Some(list) = contents_of(kernel, folder) {
        send(kernel, &list, SharedChange::Appended, b"");
    }
}

pub fn on_status(kernel: &mut Kernel, path: &SharedPath, folder: &Dentry) {
    let (now, modified) = (kernel.now, folder.attributes.get().modified);
    let times = &mut sharing(kernel).folder_times;
    // After `EEXIST`, `mkdir -p` asks whether what is in its way is a folder.
    let own_name = folder.parent().map(|parent| (parent.number, folder.name()));
    if times.named.take_if(|named| Some(&*named) == own_name.as_ref()).is_some() {
        return;
    }
    if let Some((_, _, last)) = times.seen.get_mut(path).filter(|seen| seen.0 == modified) {
        *last = now;
    } else if let Some((_, first, last)) = times.seen.insert(path.clone(), (modified, now, now)) {
        record_standstill(kernel, path, first, last);
    }
}

pub fn record_all(kernel: &mut Kernel) {
    let Some(sharing) = &mut kernel.filesystem.mounts.sharing else { return };
    for (path, (_, first, last)) in core::mem::take(&mut sharing.folder_times.seen) {
        record_standstill(kernel, &path, first, last);
    }
}

fn record_standstill(
    kernel: &mut Kernel,
    (place, path): &SharedPath,
    first: Instant,
    last: Instant,
) {
    if first < last {
        let list = (*place, [path, &b"/"[..]].concat());
        record(kernel, &list, SharedUse::Seen { look: Look::Standstill, first, last });
    }
}
