//! Puts into this host's copies what another host's view has.

use linux_raw_sys::general::{S_IFDIR, S_IFLNK, S_IFMT};
use tidelock_protocol::HostId;
use tidelock_protocol::view::{Entry, File};
use tidelock_protocol::world::container::SharedUse;

use super::super::{SharedPath, is_common, note_hearing, record};
use super::{History, history, is_within, views};
use crate::filesystem::content::Content;
use crate::filesystem::directory::Dir;
use crate::filesystem::image::Image;
use crate::filesystem::{Body, Dentry, Timestamp, context, disk, logs, names};
use crate::prelude::*;

/// It is on the disk at once, since this host's power has no bearing on it.
pub fn take(kernel: &mut Kernel, source: HostId, view: &[Entry]) {
    context::top(kernel);
    for (place, top) in kernel.filesystem.mounts.roots.clone() {
        let Some(volume) = kernel.plan.files[place].shared.clone() else { continue };
        // The last path that was replaced as a whole, and whether that has happened here.
        let mut replaced: Option<(SharedPath, bool)> = None;
        let mut folders = Vec::new();
        for entry in view {
            let below = entry.path.strip_prefix(volume.as_bytes());
            let Some(below @ ([] | [b'/', ..])) = below else { continue };
            let path = (place as u32, Vec::from(below));
            let of_folder =
                replaced.as_ref().filter(|(top, _)| is_within(&path, top)).map(|it| it.1);
            let fits = of_folder.unwrap_or_else(|| follows_on(kernel, source, &path, entry));
            let put = |kernel: &mut Kernel| put(kernel, &top, below, entry, &mut folders);
            let is_taken = fits && disk::commit_apart(kernel, put).is_some();
            if entry.is_replaced && of_folder.is_none() {
                replaced = Some((path.clone(), is_taken));
            }
            if is_taken {
                let (version, taken_at) = (Some((source, entry.number)), kernel.now);
                *history(kernel, &path) = History { version, taken_at, ..History::default() };
                note_hearing(kernel, path, SharedUse::Heard { source, number: entry.number });
            } else if of_folder == Some(true) {
                record(kernel, &path, SharedUse::Diverged);
            }
        }
        disk::commit_apart(kernel, |kernel| date_folders(kernel, source, folders));
    }
}

/// Each with the time that the view gives it.
type Folders = Vec<(Dentry, Timestamp)>;

/// This comes last, since each new name moves its folder's time. The time of `source` has all others' changes in it,
/// but for those that were still on their way.
fn date_folders(kernel: &mut Kernel, source: HostId, folders: Folders) {
    let latency = kernel.world.normal_latency(source, kernel.host);
    let (now, mut others) = (kernel.now, views(kernel).last_changes.iter());
    let is_current = others.all(|(&host, &at)| host == source || at + latency + latency < now);
    for (folder, time) in folders {
        let own = folder.attributes.get().modified;
        if is_current || (time.seconds, time.nanos) > (own.seconds, own.nanos) {
            folder.change(kernel, |attributes| attributes.modified = time);
        }
    }
}

/// Whether this copy is at the entry's base, but for what `source` itself has told it since.
fn follows_on(kernel: &mut Kernel, source: HostId, path: &SharedPath, entry: &Entry) -> bool {
    if history(kernel, path).version != entry.base || !is_common(kernel, path) {
        return false;
    }
    let is_touched =
        |other: &SharedPath| other == path || entry.is_replaced && is_within(other, path);
    let is_near = |other: &SharedPath| other.0 == path.0 && other.1.starts_with(&path.1);
    let own = views(kernel);
    let mut histories = own.paths.range(path..).take_while(|(other, _)| is_near(other));
    !own.changed.range(path..).take_while(|other| is_near(other)).any(is_touched)
        && !histories.any(|(other, History { is_disputed, teller, .. })| {
            is_touched(other) && (*is_disputed || teller.is_some_and(|host| host != source))
        })
}

fn put(
    kernel: &mut Kernel,
    top: &Dentry,
    path: &[u8],
    entry: &Entry,
    folders: &mut Folders,
) -> Option<()> {
    let mut names = path.split(|&byte| byte == b'/').filter(|name| !name.is_empty());
    let Some(name) = names.next_back() else {
        // A mount keeps the file that it was given.
        let file = entry
            .file
            .as_ref()
            .filter(|file| !entry.is_replaced && file.mode & S_IFMT == top.kind());
        return fill(kernel, top, file?, folders);
    };
    let mut dir = top.clone();
    for name in names {
        match dir.child(kernel, name).ok()? {
            Some(child) if child.is_mount_root() => return None,
            Some(child) if child.is_dir() => dir = child,
            _ => return entry.file.is_none().then_some(()),
        }
    }
    let mut old = dir.child(kernel, name).ok()?;
    let mut mounts = kernel.filesystem.mounts.roots.values();
    let holds = |old: &Dentry, mount: &Dentry| match entry.is_replaced {
        true => mount.ancestry().any(|above| above.is_same_file(old)),
        false => mount.is_same_file(old),
    };
    if old.as_ref().is_some_and(|old| {
        mounts.any(|mount| holds(old, mount)) || !old.is_dir() && old.links() > 1
    }) {
        return None;
    }
    let kind = entry.file.as_ref().map(|file| file.mode & S_IFMT);
    if let Some(old) = old.take_if(|old| entry.is_replaced || Some(old.kind()) != kind) {
        names::remove_unseen(kernel, &dir, name, &old);
    }
    let Some(file) = &entry.file else { return Some(()) };
    let body = || match file.mode & S_IFMT {
        S_IFDIR => Some(Dir::body(None)),
        S_IFLNK => Some(Body::Link(file.pieces.first()?.1.clone().into())),
        _ => Some(Content::body(Image::default())).filter(|_| !file.keeps_rest),
    };
    let own =
        old.or_else(|| names::add_unseen(kernel, &dir, name, (file.mode, file.owner), body()?))?;
    fill(kernel, &own, file, folders)?;
    disk::commit_path(kernel, top, &own, own.regular().is_some());
    Some(())
}

fn fill(kernel: &mut Kernel, own: &Dentry, file: &File, folders: &mut Folders) -> Option<()> {
    if let Some(regular) = own.regular() {
        regular.prepare_change(kernel, 0).ok()?;
        if !file.keeps_rest {
            regular.set_size(kernel, 0).ok()?;
        }
        logs::before_foreign_append(kernel, own, file.size.saturating_sub(own.size()));
        regular.set_size(kernel, file.size).ok()?;
        for (offset, bytes) in &file.pieces {
            regular.write(kernel, *offset, bytes).ok()?;
        }
        disk::write_and_commit(kernel, &own.inode(), disk::WHOLE_FILE, None).ok()?;
    }
    let (seconds, nanos) = file.modified;
    own.change(kernel, |attributes| {
        (attributes.mode, (attributes.uid, attributes.gid)) = (file.mode, file.owner);
        match own.is_dir() {
            true => folders.push((own.clone(), Timestamp { seconds, nanos })),
            false => attributes.modified = Timestamp { seconds, nanos },
        }
    });
    Some(())
}
