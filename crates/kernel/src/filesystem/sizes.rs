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

fn guard_mount(kernel: &mut Kernel, file: &Dentry) -> Option<()> {
    let top_of = |file: &Dentry| file.ancestry().find(Dentry::is_mount_root);
    let (top, mounts) = (top_of(file)?, &mut kernel.filesystem.mounts);
    let (&place, _) = mounts.roots.iter().find(|(_, root)| root.is_same_file(&top))?;
    let size = kernel.plan.files[place].size_bytes?;
    let mut tally = mounts.tallies.remove(&place)?.count(kernel, file);
    if tally.total_bytes > size {
        let own = descendants(&top).filter(|it| top_of(it).is_some_and(|it| it.is_same_file(&top)));
        tally = own.fold(Tally::default(), |all, it| all.count(kernel, &it)).count(kernel, file);
    }
    if tally.total_bytes > size {
        let text = format!("{} holds more than its {size} bytes", kernel.plan.files[place].path);
        kernel.stop("MountFull", &text);
    }
    kernel.filesystem.mounts.tallies.insert(place, tally).map(drop)
}
