//! A mount that has a size of its own. All of a host's files share its room, so the run stops once one holds more.

use super::dentry::Dentry;
use super::persistence::descendants;
use super::status::Stat;
use crate::prelude::*;

/// What a mount's files took when each last changed. Some may have been removed since.
#[derive(Default)]
pub struct Tally {
    by_inode: BTreeMap<u64, u64>,
    total_bytes: u64,
}

impl Tally {
    fn count(mut self, kernel: &Kernel, file: &Dentry) -> Self {
        let bytes = file.regular().map_or(0, |_| Stat::of(kernel, file).used_bytes());
        self.total_bytes += bytes;
        self.total_bytes -= self.by_inode.insert(file.number, bytes).unwrap_or(0);
        self
    }
}

/// `file` may have grown.
#[inline]
pub fn guard(kernel: &mut Kernel, file: &Dentry) {
    if !kernel.filesystem.mounts.tallies.is_empty() {
        guard_mount(kernel, file);
    }
}

fn top_of(file: &Dentry) -> Option<Dentry> {
    file.ancestry().find(Dentry::is_mount_root)
}

/// Returns the root of the mount that has `file`, its place in the plan and its size, if it has one.
fn sized_mount(kernel: &Kernel, file: &Dentry) -> Option<(Dentry, usize, u64)> {
    let (top, mounts) = (top_of(file)?, &kernel.filesystem.mounts);
    let (&place, _) = mounts.roots.iter().find(|(_, root)| root.is_same_file(&top))?;
    Some((top, place, kernel.plan.files[place].size_bytes?))
}

/// A file with no name takes its room for as long as it is open.
fn recount(kernel: &Kernel, top: &Dentry) -> Tally {
    let open = kernel.files.iter().filter_map(|(_, file)| file.dentry.clone());
    let is_own = |file: &Dentry| top_of(file).is_some_and(|it| it.is_same_file(top));
    descendants(top)
        .chain(open)
        .filter(is_own)
        .fold(Tally::default(), |all, it| all.count(kernel, &it))
}

/// Returns the size and the free bytes of the tmpfs that has `file`, if it has a size. On a disk, none shows.
pub(super) fn room_of_tmpfs(kernel: &Kernel, file: &Dentry) -> Option<(u64, u64)> {
    let (top, _, size) = sized_mount(kernel, file).filter(|_| !file.is_on_disk())?;
    Some((size, size.saturating_sub(recount(kernel, &top).total_bytes)))
}

fn guard_mount(kernel: &mut Kernel, file: &Dentry) -> Option<()> {
    let (top, place, size) = sized_mount(kernel, file)?;
    let mut tally = kernel.filesystem.mounts.tallies.remove(&place)?.count(kernel, file);
    if tally.total_bytes > size {
        tally = recount(kernel, &top).count(kernel, file);
    }
    if tally.total_bytes > size {
        let text = format!("{} holds more than its {size} bytes", kernel.plan.files[place].path);
        kernel.stop("MountFull", &text);
    }
    kernel.filesystem.mounts.tallies.insert(place, tally).map(drop)
}
