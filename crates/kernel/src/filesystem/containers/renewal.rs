//! A Job that doesn't restart its containers makes a new pod for each try, with new `emptyDir`s. A host only starts the
//! one container again. So it removes what has been added since the first start, and stops if that isn't enough.

use super::find;
use crate::filesystem::{Dentry, Timestamp, context, damage, persistence};
use crate::prelude::*;
use crate::task::Owner;

/// What each container found at its first start, by its place.
pub type FirstStarts = BTreeMap<u32, FirstStart>;

pub struct FirstStart {
    files: BTreeMap<Vec<u8>, State>,
    had_company: bool,
}

/// A file's number, mode and owner, and unless it is a directory its size and its time of modification.
type State = (u64, u32, (u32, u32), Option<(u64, Timestamp)>);

fn state_of(file: &Dentry) -> State {
    let contents = (!file.is_dir()).then(|| (file.size(), file.attributes.get().modified));
    (file.number, file.mode(), file.owner(), contents)
}

/// The container at `place` is about to start. The host has its pod's own volumes at `paths`.
pub fn renew(kernel: &mut Kernel, place: u32, paths: &[String]) {
    if paths.is_empty() {
        return;
    }
    let (root, _) = context::top(kernel);
    let tops = Vec::from_iter(paths.iter().filter_map(|path| find(kernel, &root, path)));
    let files = tops.iter().flat_map(persistence::descendants);
    let mut files = BTreeMap::from_iter(files.map(|file| (file.path(), file)));
    files.retain(|_, file| {
        let mount = file.ancestry().find(Dentry::is_mount_root);
        mount.is_some_and(|mount| tops.iter().any(|top| top.is_same_file(&mount)))
    });
    let has_company = kernel.tasks.processes().any(|(_, process)| {
        process.owner == Owner::Service && process.origin != place && process.is_alive()
    });
    let all = &mut kernel.filesystem.mounts.first_starts;
    let is_last = all.keys().all(|&other| other <= place);
    let Some(first) = all.get(&place) else {
        let files = files.into_iter().map(|(path, file)| (path, state_of(&file))).collect();
        all.insert(place, FirstStart { files, had_company: has_company });
        return;
    };
    let mut difference = None;
    for (path, state) in &first.files {
        if files.remove(path).is_none_or(|file| state_of(&file) != *state) {
            difference.get_or_insert(path.clone());
        }
    }
    // Another container may have made or opened a new file.
    if first.had_company || has_company || !is_last {
        difference = difference.or(files.keys().next().cloned());
    }
    for (path, file) in files.into_iter().rev() {
        if difference.is_none() && damage::remove(kernel, &file).is_err() {
            difference = Some(path);
        }
    }
    if let Some(path) = difference {
        let text = format!("its next pod would not have {} as it is now", path.escape_ascii());
        kernel.stop_in(None, "JobVolume", &text);
    }
}
