//! Keeps guided shims in the user's cache, so that all checkouts share a build that takes minutes.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// A shim with its tables of lines takes some tens of megabytes.
const KEPT: usize = 8;

/// The place of one shim. Another build of the same shim waits until this is dropped.
pub(crate) struct Entry {
    path: PathBuf,
    lock: File,
}

impl Entry {
    /// `key` must cover all that the shim's bytes depend on.
    pub(crate) fn lock(folder: &Path, key: blake3::Hash) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let path = folder.join(key.to_hex().as_str());
        let lock = File::create(path.with_extension("lock"))?;
        lock.lock()?;
        Ok(Self { path, lock })
    }

    /// Returns what [`Self::write`] was given, unless the entry is missing or damaged.
    pub(crate) fn read(&self) -> Option<Vec<u8>> {
        let stored = fs::read(&self.path).ok()?;
        let (hash, contents) = stored.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        (blake3::hash(contents) == *hash).then(|| contents.to_vec())
    }

    /// Also deletes the entries that have gone unused for longest.
    pub(crate) fn write(&self, contents: &[u8]) -> io::Result<()> {
        let mut file = File::create(&self.path)?;
        file.write_all(blake3::hash(contents).as_bytes())?;
        file.write_all(contents)?;
        self.lock.set_modified(SystemTime::now())?;

        // Each use truncates an entry's lock, and so renews the lock's time.
        let mut locks = Vec::new();
        for entry in fs::read_dir(self.path.parent().expect("it is in the folder"))? {
            let path = entry?.path();
            if path.extension().is_some_and(|kind| kind == "lock") {
                locks.push((path.metadata()?.modified()?, path));
            }
        }
        locks.sort();
        for (_, lock) in locks.into_iter().rev().skip(KEPT) {
            // A build that failed has left only its lock.
            fs::remove_file(lock.with_extension("")).ok();
            fs::remove_file(lock)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn an_entry_is_found_by_its_key_unless_it_is_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let entry = |key: &[u8]| Entry::lock(folder.path(), blake3::hash(key)).unwrap();
        entry(b"a").write(b"shim").unwrap();
        assert_eq!(entry(b"a").read().as_deref(), Some(&b"shim"[..]));
        assert_eq!(entry(b"b").read(), None);
        let cut = entry(b"a");
        File::options().write(true).open(&cut.path).unwrap().set_len(34).unwrap();
        assert_eq!(cut.read(), None);
    }

    #[test]
    fn only_the_entries_that_were_used_last_are_kept() {
        let folder = tempfile::tempdir().unwrap();
        let entry = |key: usize| Entry::lock(folder.path(), blake3::hash(&[key as u8])).unwrap();
        for key in 0..=KEPT {
            let entry = entry(key);
            entry.write(b"shim").unwrap();
            entry
                .lock
                .set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(key as u64))
                .unwrap();
        }
        assert_eq!(Vec::from_iter((0..=KEPT).filter(|&key| entry(key).read().is_none())), [0]);
    }
}
