//! Finds the names of a real file within a folder. No file system lists them, so the folder has to be walked.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// What the walks so far have found. No folder is walked twice.
#[derive(Debug, Default)]
pub(crate) struct HardLinks {
    /// The names of each file that has several, by its device and inode.
    names: BTreeMap<(u64, u64), BTreeSet<PathBuf>>,
    walked: BTreeSet<PathBuf>,
}

impl HardLinks {
    /// Returns the other names below `root` of the file at `path`, which has this `metadata`. Links are mostly
    /// near each other, so it looks in ever larger folders until it has them all.
    pub fn others(&mut self, root: &Path, path: &Path, metadata: &Metadata) -> Vec<PathBuf> {
        let file = (metadata.dev(), metadata.ino());
        for folder in path.ancestors().skip(1).take_while(|folder| folder.starts_with(root)) {
            if self.names.get(&file).map_or(1, BTreeSet::len) as u64 >= metadata.nlink() {
                break;
            }
            self.walk(folder);
        }
        let names = self.names.get(&file).into_iter().flatten();
        names.filter(|name| *name != path && name.starts_with(root)).cloned().collect()
    }

    /// Keeps to the file system of `top`, and follows no symbolic link. Guests can't see what it can't read.
    fn walk(&mut self, top: &Path) {
        let Ok(device) = top.metadata().map(|metadata| metadata.dev()) else { return };
        let mut pending = vec![top.to_owned()];
        while let Some(folder) = pending.pop() {
            if self.walked.contains(&folder) {
                continue;
            }
            for entry in folder.read_dir().into_iter().flatten().flatten() {
                let Some(metadata) = entry.metadata().ok().filter(|it| it.dev() == device) else {
                    continue;
                };
                if metadata.is_dir() {
                    pending.push(entry.path());
                } else if metadata.is_file() && metadata.nlink() > 1 {
                    self.names.entry((device, metadata.ino())).or_default().insert(entry.path());
                }
            }
        }
        self.walked.insert(top.to_owned());
    }
}
