//! Hard links among the files that a host starts with.
//!
//! A checkout or a copy loses such links, and build tools add their own, so a run that only reads a file must not
//! depend on them. Each name therefore starts with an inode of its own. The lower layer is asked for a file's other
//! names just before the file is first changed, opened for writing, locked or watched, and they share its inode from then on.

use tidelock_protocol::lower::{Answer, Question};

use super::dentry::Dentry;
use super::inode::Inode;
use super::lower::read_input;
use super::persistence::all_dentries;
use crate::prelude::*;

/// Gives the other names of `file` its inode, unless that has been done, or it is no installed file.
#[inline]
pub fn join(kernel: &mut Kernel, file: &Dentry) {
    if !file.are_links_joined.replace(true)
        && let Some(path) = file.input()
        && let Answer::Links { paths } = kernel.platform.ask(Question::Links, &path)
    {
        join_names(kernel, file, &path, &read_input(kernel.platform, paths));
    }
}

/// `file` was installed from `path`. The lower layer's `others` are separated by NULs.
#[cold]
fn join_names(kernel: &mut Kernel, file: &Dentry, path: &[u8], others: &[u8]) {
    let roots = kernel.filesystem.top.iter().map(|(root, _)| root.clone());
    let loaded = roots.chain(file.ancestry()).chain(all_dentries(&kernel.filesystem));
    let dirs = BTreeMap::from_iter(loaded.filter(|it| it.is_dir()).map(|dir| (dir.number, dir)));
    // A folder may be bound in several places, and each has its own files. Only their numbers tell them apart.
    let is_above = |dir: &&Dentry| {
        let names = names_below(dir, path);
        names.is_some_and(|names| names.fold(dir.number, Inode::number_below) == file.number)
    };
    let above = Vec::from_iter(dirs.values().filter(is_above));
    for other in others.split(|&byte| byte == 0) {
        let found = above.iter().find_map(|&top| {
            // A directory that has been renamed keeps its number.
            names_below(top, other)?.try_fold(top.clone(), |dir, name| {
                let number = dir.number_of_child(name);
                let child = dirs.get(&number).cloned().or_else(|| dir.child(kernel, name).ok()?);
                child.filter(|child| child.number == number)
            })
        });
        if let Some(name) = found.filter(|it| it.input().as_deref() == Some(other))
            && !name.are_links_joined.get()
        {
            // In a shared volume, the other copies learn of changes only by the name that was used.
            super::sharing::on_change(kernel, &name);
            name.join(file);
        }
    }
}

/// The names that lead from `dir`, as it was installed, to the lower layer's `path`.
fn names_below<'a>(
    dir: &Dentry,
    path: &'a [u8],
) -> Option<impl Iterator<Item = &'a [u8]> + use<'a>> {
    let rest = path.strip_prefix(&*dir.origin()?.path)?.strip_prefix(b"/")?;
    Some(rest.split(|&byte| byte == b'/'))
}
