//! Hosts share no files, so each has a copy of a volume that containers share. The copies are as good as the
//! volume until a host looks at what another has changed, before it has [heard](super::mirror) of that or got a [view](views) of it. This records
//! what the verdict needs to tell so.

mod journal_order;
mod laying;
pub mod views;

use linux_raw_sys::general::*;
use tidelock_protocol::HostId;
use tidelock_protocol::record::Event;
use tidelock_protocol::world::container::{Look, SharedChange, SharedUse};

pub(super) use self::journal_order::before_cut;
pub(super) use self::laying::{before_laying, on_start};
use super::dentry::Dentry;
use super::disk;
use crate::prelude::*;

/// The others are told of this many changes of one path, so that a database's log doesn't fill the trace.
const MAX_TOLD: u32 = 1024;
/// The most that a notice has of a path, and of appended bytes.
const NOTICE_BYTES: usize = 512;

/// The place of a shared mount in the host's plan, and a path below that.
type SharedPath = (u32, Vec<u8>);

#[derive(Default)]
pub struct Sharing {
    /// What the host has done in its shared mounts since it last lost power.
    uses: BTreeMap<SharedPath, Uses>,
    /// The first path of each renamed inode. The others never hear of a rename, so they still know it by that.
    origins: BTreeMap<u64, Vec<u8>>,
    /// The names that may stand for other files here than in the other copies.
    renamed: BTreeSet<SharedPath>,
    /// The paths of which the host has told or heard, and for each whether another host has appended to it.
    agreed: BTreeMap<SharedPath, bool>,
    views: views::Views,
    order: journal_order::Order,
    laid: laying::Laid,
}

#[derive(Default)]
pub struct Uses {
    /// Those that have been recorded.
    changes: Vec<SharedUse>,
    told: u32,
    /// The write that is under way has been recorded as an append.
    is_appending: bool,
    /// The first and the last of each kind. An open file, a lock or a watch has no last while it is held.
    looks: BTreeMap<Look, (Instant, Instant)>,
}

/// `end` is appended to the path.
#[inline]
fn path_of(kernel: &Kernel, file: &Dentry, end: &[&[u8]]) -> Option<SharedPath> {
    let mounts = &kernel.filesystem.mounts;
    let origins = &mounts.sharing.as_ref()?.origins;
    let top = file.ancestry().find(Dentry::is_mount_root)?;
    let (&place, _) = mounts.roots.iter().find(|(_, root)| root.is_same_file(&top))?;
    kernel.plan.files[place].shared.as_ref()?;
    let base =
        file.ancestry().find(|it| it.is_same_file(&top) || origins.contains_key(&it.number))?;
    let start = origins.get(&base.number).cloned().unwrap_or_default();
    let rest = if file.is_same_file(&base) { Vec::new() } else { file.path_below(Some(&base)) };
    Some((place as u32, [start, rest, end.concat()].concat()))
}

/// Whether `path` leads to the same file in this copy as in the others, as far as this host's own changes go.
pub(super) fn is_common(kernel: &Kernel, (place, path): &SharedPath) -> bool {
    let mut ends = (0..=path.len()).filter(|&end| path.get(end).is_none_or(|&byte| byte == b'/'));
    let sharing = kernel.filesystem.mounts.sharing.as_ref();
    sharing.is_some_and(|it| ends.all(|end| !it.renamed.contains(&(*place, path[..end].into()))))
}

/// A directory's contents are its list.
#[inline]
fn contents_of(kernel: &Kernel, file: &Dentry) -> Option<SharedPath> {
    path_of(kernel, file, if file.is_dir() { &[b"/"] } else { &[] })
}

fn sharing(kernel: &mut Kernel) -> &mut Sharing {
    kernel.filesystem.mounts.sharing.get_or_insert_default()
}

fn uses(kernel: &mut Kernel, path: SharedPath) -> &mut Uses {
    sharing(kernel).uses.entry(path).or_default()
}

fn look(kernel: &mut Kernel, path: Option<SharedPath>, look: Look, until: Instant) {
    let (Some(path), now) = (path, kernel.now) else { return };
    let (_, last) = uses(kernel, path).looks.entry(look).or_insert((now, until));
    *last = until.max(*last);
}

fn let_go(kernel: &mut Kernel, file: &Dentry, is_meant: fn(&Look) -> bool) {
    let (Some(path), now) = (path_of(kernel, file, &[]), kernel.now) else { return };
    let meant = uses(kernel, path).looks.iter_mut().filter(|(look, _)| is_meant(look));
    meant.for_each(|(_, (_, last))| *last = now.min(*last));
}

fn change(kernel: &mut Kernel, path: Option<SharedPath>, usage: SharedUse) {
    let Some(path) = path else { return };
    let changes = &mut uses(kernel, path.clone()).changes;
    // Each of these moves its folder's time.
    if usage == SharedUse::Named {
        record(kernel, &path, usage);
        sharing(kernel).renamed.insert(path);
    } else if !changes.contains(&usage) {
        changes.push(usage);
        record(kernel, &path, usage);
    }
}

/// Returns false if the others can't be told, so that they miss it for good.
fn tell(kernel: &mut Kernel, path: Option<SharedPath>, what: SharedChange, bytes: &[u8]) -> bool {
    let Some(path) = path else { return false };
    let Some(number) = send(kernel, &path, what, bytes) else {
        change(kernel, Some(path), what.unheard());
        return false;
    };
    record(kernel, &path, SharedUse::Told { number, change: what });
    sharing(kernel).agreed.entry(path.clone()).or_default();
    true
}

/// Returns the change's number, unless the host may tell no more of `path`.
fn send(kernel: &mut Kernel, path: &SharedPath, what: SharedChange, bytes: &[u8]) -> Option<u64> {
    let whole = with_volume(kernel, path);
    let may_tell = uses(kernel, path.clone()).told < MAX_TOLD && whole.len() <= NOTICE_BYTES;
    let number = may_tell.then(|| kernel.tell_sharers(&whole, what, bytes))??;
    uses(kernel, path.clone()).told += 1;
    Some(number)
}

fn with_volume(kernel: &Kernel, (place, path): &SharedPath) -> Vec<u8> {
    let volume = kernel.plan.files[*place as usize].shared.as_deref().unwrap_or_default();
    [volume.as_bytes(), path].concat()
}

/// No power cut will undo in this copy the change of `file` that the others have just been told of. A regular file
/// whose mode or owner that was may still be lost as a whole.
fn make_durable(kernel: &mut Kernel, path: &SharedPath, file: &Dentry, is_append: bool) {
    let root = kernel.filesystem.mounts.roots.get(&(path.0 as usize)).cloned();
    let Some(root) = root.filter(|_| is_common(kernel, path)) else { return };
    if !is_append || disk::write_and_commit(kernel, &file.inode(), disk::WHOLE_FILE, None).is_ok() {
        let top = if is_append || file.is_dir() { &root } else { file };
        disk::commit_path(kernel, top, file, is_append);
    }
}

fn loaded(kernel: &Kernel, (place, path): &SharedPath) -> Option<Dentry> {
    let top = kernel.filesystem.mounts.roots.get(&(*place as usize))?.clone();
    let mut names = path.split(|&byte| byte == b'/').filter(|name| !name.is_empty());
    names.try_fold(top, |dir, name| dir.loaded_child(name))
}

/// Makes a `loss` that strikes this copy alone. What it takes of the changes that the copies had in common
/// counts as a change that the others miss.
pub(super) fn record_loss<T>(kernel: &mut Kernel, loss: impl FnOnce(&mut Kernel) -> T) -> T {
    let state = |kernel: &Kernel, path: &SharedPath| {
        let file = loaded(kernel, path)?;
        Some((file.mode(), file.owner(), file.size()))
    };
    let agreed = kernel.filesystem.mounts.sharing.iter().flat_map(|it| it.agreed.keys());
    let before = Vec::from_iter(agreed.filter_map(|it| Some((it.clone(), state(kernel, it)?))));
    let result = loss(kernel);
    views::on_loss(kernel);
    for (path, (old_mode, old_owner, old_size)) in before {
        let after = state(kernel, &path);
        let (mode, owner, size) = after.unwrap_or((old_mode, old_owner, 0));
        let lost = [
            (after.is_none(), SharedChange::Made { mode, owner }),
            ((mode, owner) != (old_mode, old_owner), SharedChange::Permitted { mode, owner }),
            (size != old_size, SharedChange::Appended),
        ];
        for (_, what) in lost.into_iter().filter(|(is_lost, _)| *is_lost) {
            record(kernel, &path, what.unheard());
        }
    }
    result
}

/// This copy has repeated the change that `source` has told under this `number`.
pub(super) fn on_heard(
    kernel: &mut Kernel,
    path: SharedPath,
    (source, number): (HostId, u64),
    is_append: bool,
) {
    views::on_told(kernel, &path, source);
    *sharing(kernel).agreed.entry(path.clone()).or_default() |= is_append;
    note_hearing(kernel, path, SharedUse::Heard { source, number });
}

/// Later looks at `path`, and at its directory's list, are recorded apart from those so far.
fn note_hearing(kernel: &mut Kernel, path: SharedPath, heard: SharedUse) {
    record(kernel, &path, heard);
    sharing(kernel).agreed.entry(path.clone()).or_default();
    let end = path.1.iter().rposition(|&byte| byte == b'/');
    for path in end.map(|end| (path.0, path.1[..=end].into())).into_iter().chain([path]) {
        let looks = &mut uses(kernel, path.clone()).looks;
        let over = Vec::from_iter(looks.extract_if(.., |_, (_, last)| *last != Instant::NEVER));
        for (look, (first, last)) in over {
            record(kernel, &path, SharedUse::Seen { look, first, last });
        }
    }
}

/// A write with `O_APPEND` has added all from `start` on. [`on_change`] follows.
#[inline]
pub(super) fn on_append(kernel: &mut Kernel, file: &Dentry, start: u64) {
    let Some(path) = path_of(kernel, file, &[]).filter(|_| !file.is_removed()) else { return };
    views::on_append(kernel, &path);
    let mut piece = [0; NOTICE_BYTES];
    let is_told = (start..file.size()).step_by(NOTICE_BYTES).all(|at| {
        file.read_at(kernel.platform, at, &mut piece).is_ok_and(|length| {
            tell(kernel, Some(path.clone()), SharedChange::Appended, &piece[..length])
        })
    });
    // No run may read what two have appended to, so this hides no missing sync, and keeps the sizes equal.
    if is_told && sharing(kernel).agreed.get(&path) == Some(&true) {
        make_durable(kernel, &path, file, true);
    }
    uses(kernel, path).is_appending = is_told;
}

/// `file` is about to be renamed.
pub(super) fn before_move(kernel: &mut Kernel, file: &Dentry) {
    if let Some((_, path)) = path_of(kernel, file, &[]) {
        sharing(kernel).origins.insert(file.number, path);
    }
}

/// The caller learns whether `dir` is empty.
pub(super) fn on_emptiness(kernel: &mut Kernel, dir: &Dentry) {
    look(kernel, contents_of(kernel, dir), Look::Contents, kernel.now);
}

/// It gets another name, through which it may be read or changed in any way.
pub(super) fn on_link(kernel: &mut Kernel, file: &Dentry) {
    change(kernel, path_of(kernel, file, &[]), SharedUse::Named);
    look(kernel, path_of(kernel, file, &[]), Look::Contents, Instant::NEVER);
}

/// A guest's path has led to `name` in `dir`, and has `found` that there.
#[inline]
pub(super) fn on_lookup(
    kernel: &mut Kernel,
    (dir, name): (&Dentry, &[u8]),
    found: Option<&Dentry>,
    kind: Look,
) {
    let path = found
        .map_or_else(|| path_of(kernel, dir, &[b"/", name]), |file| path_of(kernel, file, &[]));
    look(kernel, path, kind, kernel.now);
}

/// `events` are inotify's.
pub(super) fn on_watch(kernel: &mut Kernel, file: &Dentry, events: u32) {
    look(kernel, contents_of(kernel, file), Look::Watch, Instant::NEVER);
    if file.is_dir() && events & (IN_MODIFY | IN_ATTRIB | IN_CLOSE_WRITE) != 0 {
        look(kernel, path_of(kernel, file, &[b"//"]), Look::Watch, Instant::NEVER);
    }
}

pub(super) fn on_open(kernel: &mut Kernel, file: &Dentry, flags: u32) {
    if flags & O_ACCMODE != O_WRONLY {
        look(kernel, path_of(kernel, file, &[]), Look::Contents, Instant::NEVER);
    }
}

/// The caller learns its size or its other attributes, which takes no right to read it.
#[inline]
pub fn on_status(kernel: &mut Kernel, file: &Dentry) {
    let Some(path) = path_of(kernel, file, &[]) else { return };
    if file.is_dir() {
        look(kernel, contents_of(kernel, file), Look::FolderTime, kernel.now);
    }
    look(kernel, Some(path), Look::Status, kernel.now);
}

/// A seek tells the size, unless it counts from a position that the caller has chosen.
#[inline]
pub fn on_seek(kernel: &mut Kernel, file: FileId, whence: u32) {
    let file = &kernel.files[file];
    let is_chosen = whence == SEEK_SET || whence == SEEK_CUR && file.flags & O_APPEND == 0;
    if let Some(file) = file.dentry.as_ref().filter(|_| !is_chosen).cloned() {
        on_status(kernel, &file);
    }
}

/// `event` is one of inotify's.
#[inline]
pub(super) fn on_event(kernel: &mut Kernel, file: &Dentry, event: u32) {
    if event & IN_ACCESS != 0 {
        look(kernel, contents_of(kernel, file), Look::Contents, kernel.now);
    } else if event & IN_CLOSE != 0 && file.opens.get() == 0 && file.links() <= 1 {
        let_go(kernel, file, |look| *look == Look::Contents);
    } else if event & IN_MODIFY != 0 {
        on_change(kernel, file);
    }
}

/// Its contents, its times or its extended attributes change.
pub fn on_change(kernel: &mut Kernel, file: &Dentry) {
    laying::on_change(kernel, file);
    let Some(path) = path_of(kernel, file, &[]) else { return };
    views::on_write(kernel, &path);
    if !core::mem::take(&mut uses(kernel, path.clone()).is_appending) {
        change(kernel, Some(path), SharedUse::Changed);
    }
}

/// What comes of setting its mode or its owner depends on both, as an opening does.
pub fn before_permissions(kernel: &mut Kernel, file: &Dentry) {
    let uid = kernel.credentials().uid.filesystem;
    look(kernel, path_of(kernel, file, &[]), Look::Opening { uid }, kernel.now);
}

/// It has got another mode or owner.
pub fn on_permissions(kernel: &mut Kernel, file: &Dentry) {
    let what = SharedChange::Permitted { mode: file.mode(), owner: file.owner() };
    let Some(path) = path_of(kernel, file, &[]) else { return };
    if file.is_removed() {
        change(kernel, Some(path), what.unheard());
    } else if tell(kernel, Some(path.clone()), what, b"") {
        journal_order::on_told(kernel, path, file, false);
    }
}

/// The caller asks for a lock of this `kind`, or whether it could have one. [`on_locks`] follows.
pub(super) fn on_lock_request(kernel: &mut Kernel, file: FileId, kind: u32) {
    let file = kernel.files[file].dentry.as_ref().filter(|_| kind != F_UNLCK);
    let path = file.and_then(|file| path_of(kernel, file, &[]));
    look(kernel, path, Look::Lock { is_exclusive: kind == F_WRLCK }, Instant::NEVER);
}

/// The locks on `file` may have changed.
pub(super) fn on_locks(kernel: &mut Kernel, file: FileId) {
    let file = kernel.files[file].dentry.clone();
    if let Some(file) = file.filter(|file| !kernel.filesystem.locks.are_held_on(file)) {
        let_go(kernel, &file, |look| matches!(look, Look::Lock { .. }));
    }
}

/// `file` has come to `dir` as `name`, or has left it. `event` is inotify's.
pub(super) fn on_entry(
    kernel: &mut Kernel,
    (dir, name): (&Dentry, &[u8]),
    file: &Dentry,
    event: u32,
) {
    let path = path_of(kernel, dir, &[b"/", name]);
    if let Some(path) = &path {
        journal_order::on_entry(kernel, path.clone());
    }
    let is_empty_file = file.kind() == S_IFREG && file.size() == 0 && file.links() == 1;
    if event == IN_CREATE && (file.is_dir() || is_empty_file) {
        let made = SharedChange::Made { mode: file.mode(), owner: file.owner() };
        if tell(kernel, path.clone(), made, b"") {
            // As on a file server. The others go on to use a directory, and would all miss its loss.
            if let Some(path) = path.filter(|_| file.is_dir()) {
                journal_order::on_told(kernel, path, file, true);
            }
            return;
        }
    } else {
        change(kernel, path, SharedUse::Named);
    }
    // The others move the folder's time, at least.
    if let Some(list) = contents_of(kernel, dir) {
        kernel.tell_sharers(&with_volume(kernel, &list), SharedChange::Appended, b"");
    }
}

/// No process is left, so nothing is held any longer.
pub(super) fn record_looks(kernel: &mut Kernel) {
    let all = kernel.filesystem.mounts.sharing.as_mut().map(|it| core::mem::take(&mut it.uses));
    for (path, Uses { looks, .. }) in all.into_iter().flatten() {
        for (look, (first, last)) in looks {
            record(kernel, &path, SharedUse::Seen { look, first, last: last.min(kernel.now) });
        }
    }
}

fn record(kernel: &mut Kernel, whole @ (place, path): &SharedPath, usage: SharedUse) {
    kernel.record_event(Event::Shared { place: *place, path, usage });
    views::on_use(kernel, whole, usage);
}
