//! Makes a view of what this host has changed.

use linux_raw_sys::general::{S_IFDIR, S_IFLNK, S_IFREG};
use tidelock_protocol::view::{Entry, File};
use tidelock_protocol::world::container::SharedUse;
use xxhash_rust::xxh3::xxh3_64;

use super::super::{SharedPath, record, sharing, uses, with_volume};
use super::{History, history, is_within, views};
use crate::filesystem::content::Regular;
use crate::filesystem::{Body, Dentry, disk};
use crate::prelude::*;

const PIECE_BYTES: u64 = 4096;
/// A file that is still written is read again for each view. This bounds the real time for that.
const MAX_READ_BYTES: u64 = 4 << 30;
/// Told changes have the numbers below.
const FIRST_NUMBER: u64 = 1 << 32;
/// What an entry counts for, besides its path and its pieces.
const ENTRY_BYTES: usize = 64;

pub fn has_news(kernel: &Kernel) -> bool {
    kernel.filesystem.mounts.sharing.as_ref().is_some_and(|own| !own.views.changed.is_empty())
}

/// Returns the entries that fit into `room_bytes`, and takes them from that. What `is_final` goes to the disk first.
pub fn show(kernel: &mut Kernel, room_bytes: &mut usize, is_final: bool) -> Vec<Entry> {
    let (mut view, mut replaced) = (Vec::new(), Vec::<SharedPath>::new());
    for path in views(kernel).changed.clone() {
        if replaced.iter().any(|top| is_within(&path, top)) {
            continue;
        }
        let is_replaced = sharing(kernel).renamed.contains(&path);
        replaced.extend(is_replaced.then(|| path.clone()));
        let (mut group, mut room_left) = (Vec::new(), *room_bytes);
        let Some(file) = find(kernel, &path) else { continue };
        if describe(kernel, (&path, file), is_replaced, &mut room_left, &mut group).is_none() {
            continue;
        }
        *room_bytes = room_left;
        if is_replaced {
            let own = sharing(kernel);
            let below = own.views.changed.iter().filter(|other| is_within(other, &path));
            let gone = below.filter(|&other| group.iter().all(|part: &Part| part.path != *other));
            let gone =
                Vec::from_iter(gone.map(|path| Part { path: path.clone(), ..Part::default() }));
            group.extend(gone);
        }
        for part in group {
            view.push(enter(kernel, part, is_replaced, is_final));
        }
    }
    if is_final && kernel.filesystem.disk.is_some() {
        disk::commit(kernel);
    }
    if !view.is_empty() {
        // The others know the files by their present names, or have missed a change of those.
        sharing(kernel).origins.clear();
    }
    view
}

/// What is to be shown of one path.
#[derive(Default)]
struct Part {
    path: SharedPath,
    found: Option<(Dentry, File)>,
    hashes: BTreeMap<u64, u64>,
}

/// Returns what is at `path`, unless another mount hides that.
fn find(kernel: &mut Kernel, (place, path): &SharedPath) -> Option<Option<Dentry>> {
    let mut file = kernel.filesystem.mounts.roots.get(&(*place as usize))?.clone();
    for name in path.split(|&byte| byte == b'/').filter(|name| !name.is_empty()) {
        let child = if file.is_dir() { file.child(kernel, name).ok()? } else { None };
        let Some(child) = child else { return Some(None) };
        file = Some(child).filter(|child| !child.is_mount_root())?;
    }
    Some(Some(file))
}

/// Adds the part for `path` to `group`, and if that `is_replaced` those for all below. Fails if any can't be shown.
fn describe(
    kernel: &mut Kernel,
    (path, file): (&SharedPath, Option<Dentry>),
    is_replaced: bool,
    room_bytes: &mut usize,
    group: &mut Vec<Part>,
) -> Option<()> {
    let History { teller: None, is_disputed: false, .. } = history(kernel, path) else {
        return None;
    };
    *room_bytes = room_bytes.checked_sub(ENTRY_BYTES + path.1.len())?;
    let mut part = Part { path: path.clone(), ..Part::default() };
    let Some(file) = file else {
        group.push(part);
        return Some(());
    };
    if !file.extended_attributes.borrow().is_empty() || !file.is_dir() && file.links() > 1 {
        return None;
    }
    let modified = file.attributes.get().modified;
    let mut shown = File {
        mode: file.mode(),
        owner: file.owner(),
        modified: (modified.seconds, modified.nanos),
        size: file.size(),
        keeps_rest: false,
        pieces: Vec::new(),
    };
    match (file.kind(), &file.body) {
        (S_IFDIR, _) => {}
        (S_IFLNK, Body::Link(target)) => shown.pieces.push((0, target.to_vec())),
        (S_IFREG, _) => {
            part.hashes = read(kernel, (path, &file), is_replaced, room_bytes, &mut shown)?
        }
        _ => return None,
    }
    part.found = Some((file.clone(), shown));
    group.push(part);
    if file.is_dir() && is_replaced {
        for listed in file.list(kernel).ok()? {
            let child =
                file.child(kernel, &listed.name).ok()?.filter(|child| !child.is_mount_root())?;
            let below = (path.0, [&path.1, &b"/"[..], &listed.name].concat());
            describe(kernel, (&below, Some(child)), true, room_bytes, group)?;
        }
    }
    Some(())
}

/// Puts into `shown` the pieces that the others lack, and returns the hashes of all.
fn read(
    kernel: &mut Kernel,
    (path, file): (&SharedPath, &Dentry),
    is_replaced: bool,
    room_bytes: &mut usize,
    shown: &mut File,
) -> Option<BTreeMap<u64, u64>> {
    let regular: Regular<'_> = file.regular()?;
    // No call shows a store.
    if regular.content.borrow().image.may_be_written_through_mapping() {
        return None;
    }
    let History { pieces, has_appends, has_other_writes, .. } = history(kernel, path);
    // The others may have repeated appends that a later write has undone.
    let known = pieces.take().filter(|_| !(is_replaced || *has_appends && *has_other_writes));
    shown.keeps_rest = known.is_some();
    let mut known = known.unwrap_or_default();
    let tail = known.last_key_value().filter(|_| !*has_other_writes);
    let mut offset = tail.map_or(0, |(&offset, _)| offset);
    let mut doubtful = known.split_off(&offset);
    while let Some(data) = regular.data_from(offset).filter(|data| data.start < shown.size) {
        offset = offset.max(data.start - data.start % PIECE_BYTES);
        let mut piece = vec![0; PIECE_BYTES as usize];
        let length = file.read_at(kernel.platform, offset, &mut piece).ok()?;
        piece.truncate(length);
        views(kernel).read_bytes += PIECE_BYTES;
        if views(kernel).read_bytes > MAX_READ_BYTES {
            return None;
        }
        if piece.iter().any(|&byte| byte != 0) {
            let hash = xxh3_64(&piece);
            known.insert(offset, hash);
            if doubtful.remove(&offset) != Some(hash) {
                *room_bytes = room_bytes.checked_sub(length)?;
                shown.pieces.push((offset, piece));
            }
        }
        offset += PIECE_BYTES;
    }
    for (offset, _) in doubtful.range(..shown.size) {
        shown.pieces.push((*offset, vec![0; PIECE_BYTES.min(shown.size - offset) as usize]));
    }
    Some(known)
}

/// Notes that the `part` is shown, and returns its entry.
fn enter(
    kernel: &mut Kernel,
    Part { path, found, hashes }: Part,
    is_replaced: bool,
    is_final: bool,
) -> Entry {
    let (dentry, file) = found.unzip();
    if !is_final {
        views(kernel).unsynced.insert(path.clone());
    } else if let Some(dentry) = dentry.filter(|dentry| dentry.regular().is_some()) {
        let _no_call_could_report_it =
            disk::write_and_commit(kernel, &dentry.inode(), disk::WHOLE_FILE, None);
    }
    views(kernel).entries += 1;
    let (number, host) = (FIRST_NUMBER + views(kernel).entries, kernel.host);
    let now = History {
        version: Some((host, number)),
        pieces: Some(hashes),
        taken_at: kernel.now,
        ..History::default()
    };
    let base = core::mem::replace(history(kernel, &path), now).version;
    uses(kernel, path.clone()).changes.clear();
    let own = sharing(kernel);
    own.views.changed.remove(&path);
    own.renamed.remove(&path);
    own.agreed.entry(path.clone()).or_default();
    record(kernel, &path, SharedUse::Shown { number });
    Entry { path: with_volume(kernel, &path), number, base, is_replaced, file }
}
