//! A small file in the user's cache with what runs have learnt. One that is missing or damaged only costs time.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;
use tidelock_inputs::Hash;

use crate::user_cache;

#[derive(Default, PartialEq)]
pub struct MemoFile(Option<PathBuf>);

impl MemoFile {
    /// The file in `folder` for this build and this `subject`.
    pub fn about(folder: &str, subject: impl Serialize) -> Self {
        let subject = serde_json::to_vec(&(crate::version(), subject)).expect("it is plain data");
        Self(user_cache().map(|cache| cache.join(format!("{folder}/{}.json", Hash::of(&subject)))))
    }

    pub fn read<T: DeserializeOwned>(&self) -> Option<T> {
        serde_json::from_slice(&fs::read(self.0.as_ref()?).ok()?).ok()
    }

    pub fn write(&self, memo: &impl Serialize) {
        let write = |file: &Path| -> io::Result<()> {
            let folder = file.parent().expect("it is in the cache");
            fs::create_dir_all(folder)?;
            let mut draft = NamedTempFile::new_in(folder)?;
            draft.write_all(&serde_json::to_vec(memo)?)?;
            Ok(draft.persist(file).map(drop)?)
        };
        let _only_costs_time = self.0.as_deref().map(write);
    }
}
