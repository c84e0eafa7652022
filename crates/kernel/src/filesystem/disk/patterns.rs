//! Which files a fault's patterns name.

use crate::filesystem::dentry::Dentry;
use crate::filesystem::inode::Body;
use crate::filesystem::logs;
use crate::prelude::*;

/// Linux's `MAXSYMLINKS`.
const MAX_LINKS: u32 = 40;

/// Whether `dentry` or a directory above it matches one of the `patterns`, as written or with its links followed.
pub fn name(patterns: &[String], dentry: &Dentry) -> bool {
    let paths = Vec::from_iter(dentry.ancestry().map(|above| above.path()));
    let matches = |pattern: &str| paths.iter().any(|path| logs::matches(pattern, path));
    let root = dentry.ancestry().last().expect("the ancestry begins with the dentry");
    patterns.iter().any(|pattern| {
        matches(pattern) || resolve(&root, pattern).is_some_and(|resolved| matches(&resolved))
    })
}

/// Returns `pattern` with no link or `..` before the first name that has a `*`.
fn resolve(root: &Dentry, pattern: &str) -> Option<String> {
    let plain_bytes =
        pattern.find('*').map_or(Some(pattern.len()), |star| pattern[..star].rfind('/'))?;
    let (plain, rest) = pattern.split_at(plain_bytes);
    let path = follow(root, root.clone(), plain.as_bytes(), &mut { MAX_LINKS })?.path();
    Some([str::from_utf8(&path).ok()?.trim_end_matches('/'), rest].concat())
}

/// Walks only names that guests have looked up, so that a fault adds nothing to the run's inputs.
fn follow(root: &Dentry, from: Dentry, path: &[u8], links_left: &mut u32) -> Option<Dentry> {
    let start = if path.starts_with(b"/") { root.clone() } else { from };
    path.split(|&byte| byte == b'/').try_fold(start, |dir, name| {
        let child = match name {
            b"" | b"." => return Some(dir),
            b".." => return dir.parent().or(Some(dir)),
            _ => dir.loaded_child(name)?,
        };
        let Body::Link(target) = &child.body else { return Some(child) };
        *links_left = links_left.checked_sub(1)?;
        follow(root, dir, target, links_left)
    })
}
