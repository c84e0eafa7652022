//! Repeats in this host's copies of a shared volume a change that another host has made in its own.
//!
//! A copy that can't take the change stays as it is, and [`super::sharing`] then has the run stop at the next look.

use linux_raw_sys::general::*;
use tidelock_protocol::HostId;
use tidelock_protocol::world::container::SharedChange;

use super::content::Content;
use super::dentry::Dentry;
use super::directory::Dir;
use super::disk;
use super::image::Image;
use super::{context, logs, names, sharing};
use crate::prelude::*;

/// `path` begins with the volume's name. The change is on the disk at once, since this host's power has no bearing
/// on it. What this host has left unsynced elsewhere stays so.
pub fn repeat(
    kernel: &mut Kernel,
    (source, number): (HostId, u64),
    path: &[u8],
    change: SharedChange,
    bytes: &[u8],
) {
    context::top(kernel);
    for (place, top) in kernel.filesystem.mounts.roots.clone() {
        let volume = kernel.plan.files[place].shared.as_ref();
        let below = volume.and_then(|volume| path.strip_prefix(volume.as_bytes()));
        if let Some(below) = below.filter(|it| it.is_empty() || it.starts_with(b"/"))
            && sharing::is_common(kernel, &(place as u32, below.into()))
            && let Some(file) = disk::commit_apart(kernel, |kernel| {
                apply(kernel, top.clone(), below, change, bytes)
            })
            // A folder's time is all that has come, so the copy still misses the change itself.
            && !below.ends_with(b"/")
        {
            let is_append = change == SharedChange::Appended;
            disk::commit_path(kernel, &top, &file, is_append);
            sharing::on_heard(kernel, (place as u32, below.into()), (source, number), is_append);
        }
    }
}

/// Returns the file that has the change.
fn apply(
    kernel: &mut Kernel,
    top: Dentry,
    path: &[u8],
    change: SharedChange,
    bytes: &[u8],
) -> Option<Dentry> {
    let mut names = path.split(|&byte| byte == b'/').filter(|name| !name.is_empty());
    let name = names.next_back();
    let dir = names
        .try_fold(top, |dir, name| child(kernel, &dir, name).filter(|it| !it.is_mount_root()))?;
    let found = name.map_or(Some(dir.clone()), |name| child(kernel, &dir, name));
    match change {
        // Its maker has lost it in a power cut, or both have made it at once, which their looks show.
        SharedChange::Made { mode, .. } if found.is_some() => {
            found.filter(|file| file.kind() == mode & S_IFMT)
        }
        // What another mount covers stays hidden.
        _ if name.is_some() && found.as_ref().is_some_and(Dentry::is_mount_root) => None,
        SharedChange::Made { mode, owner } => {
            let is_dir = mode & S_IFMT == S_IFDIR;
            let body = if is_dir { Dir::body(None) } else { Content::body(Image::default()) };
            names::add_unseen(kernel, &dir, name?, (mode, owner), body)
        }
        SharedChange::Permitted { mode, owner } => {
            let file = found.filter(|file| file.kind() == mode & S_IFMT)?;
            file.change(kernel, |it| (it.mode, (it.uid, it.gid)) = (mode, owner));
            Some(file)
        }
        SharedChange::Appended if path.ends_with(b"/") => {
            found.filter(|folder| folder.is_dir()).inspect(|folder| folder.touch(kernel))
        }
        SharedChange::Appended => found.filter(|file| append(kernel, file, bytes).is_ok()),
    }
}

fn child(kernel: &mut Kernel, dir: &Dentry, name: &[u8]) -> Option<Dentry> {
    dir.is_dir().then(|| dir.child(kernel, name).ok()?)?
}

fn append(kernel: &mut Kernel, file: &Dentry, bytes: &[u8]) -> Result<(), Errno> {
    logs::before_foreign_append(kernel, file, bytes.len() as u64);
    file.regular().ok_or(Errno::EINVAL)?.write(kernel, file.size(), bytes)?;
    file.touch(kernel);
    disk::write_and_commit(kernel, &file.inode(), disk::WHOLE_FILE, None)
}
