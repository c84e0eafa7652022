//! Hard links among the files that a host starts with.
//!
//! A checkout or a copy loses such links, and build tools add their own, so a run that only reads a file must not
//! depend on them. Each name therefore starts with an inode of its own. The lower layer is asked for a file's other
//! names just before the file is first changed, opened for writing, locked or watched, and they share its inode from then on.
//!
//! A guest may have seen inode numbers by then, and may rely on them. So the file goes on showing the number that was
//! seen. If several were, each of those names keeps its own, and what would betray them as one file stops the run.

use tidelock_protocol::lower::{Answer, Question};

use super::dentry::Dentry;
use super::inode::Inode;
use super::lower::read_input;
use super::persistence::all_dentries;
use crate::prelude::*;

/// What guests are told about which file an inode is.
#[derive(Clone, Copy)]
pub(super) struct Identity {
    /// That of another name, which it shows in place of its own.
    pub number: Option<u64>,
    pub seen: Seen,
    /// Guests take some of its names for different files.
    pub is_split: bool,
}

/// How a guest has learned an inode's number.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Seen {
    Never,
    /// Nearly every reader asks so, and the answer describes the file only while that is open.
    ByDescriptor,
    ByName,
}

impl Identity {
    pub const UNSEEN: Self = Self { number: None, seen: Seen::Never, is_split: false };

    /// That of the file which `names` are about to become.
    fn of_joined(names: &[Dentry]) -> Self {
        let seen = Vec::from_iter(names.iter().filter(|it| it.identity.get().seen != Seen::Never));
        let is_relied_on =
            |name: &&Dentry| name.identity.get().seen == Seen::ByName || name.opens.get() > 0;
        let is_split = seen.len() > 1 && seen.iter().any(is_relied_on);
        Self { number: seen.first().map(|name| name.number), is_split, ..names[0].identity.get() }
    }
}

/// A guest is being told the number of `file`.
#[inline]
pub fn on_status(file: &Dentry, seen: Seen) {
    file.identity.update(|it| Identity { seen: it.seen.max(seen), ..it });
}

/// Stops the run if guests take the names of `file` for different files. The caller is about to do what a program that
/// knew better might not, such as emptying the target of a copy.
pub(super) fn require_one_identity(kernel: &mut Kernel, file: &Dentry) -> Result<(), Errno> {
    if !file.identity.get().is_split || file.links() <= 1 && file.opens.get() <= 1 {
        return Ok(());
    }
    let detail = format!(
        "{} is being changed, but `stat` has shown its hard links as different files. \
         Install copies instead, or make the links in the guest",
        file.path().escape_ascii()
    );
    kernel.stop("SplitHardLink", &detail);
    Err(Errno::EIO)
}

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
    let mut names = Vec::from([file.clone()]);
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
            names.push(name);
        }
    }
    file.identity.set(Identity::of_joined(&names));
    for name in &names[1..] {
        // In a shared volume, the other copies learn of changes only by the name that was used.
        super::sharing::on_change(kernel, name);
        name.join(file);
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
