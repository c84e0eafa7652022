//! Takes images from a local engine. Every import asks again, since a name stands for whatever was built last.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;
use tidelock_inputs::Hash;
use tidelock_untrusted::drafts;

use crate::helper::helper;
use crate::images::saved_path;
use crate::{Error, Result};

const ENGINES: [&str; 2] = ["docker", "podman"];
/// An archive moves to this folder beside it when a newer image takes its name. It may be the only copy.
const REPLACED: &str = "replaced";

pub struct Engines<'a> {
    /// The scenario's folder.
    directory: &'a Path,
    /// The archives that this import has found to be current, by the image's name.
    current: BTreeMap<String, PathBuf>,
    /// What installed engines have said in place of saving an image.
    pub failures: Vec<String>,
}

pub enum Saved {
    Now(PathBuf),
    /// The archive that was known has the engine's image.
    AsKnown,
}

impl<'a> Engines<'a> {
    pub fn new(directory: &'a Path) -> Self {
        Self { directory, current: BTreeMap::new(), failures: Vec::new() }
    }

    /// Saves the first of `names` that an engine has, unless the archive `known` is just that. Nothing is pulled.
    pub fn save(&mut self, names: &[String], known: Option<&Path>) -> Result<Option<Saved>> {
        for name in names {
            if let Some(path) = self.current.get(name) {
                return Ok(Some(Saved::Now(path.clone())));
            }
            let path = self.directory.join(saved_path(name));
            let failed = |cause| Error::new(format!("can't write {}: {cause}", path.display()));
            let Some(draft) = self.ask(name).map_err(failed)? else { continue };
            let hash = hash_of(draft.path()).map_err(failed)?;
            if let Some(known) = known.filter(|known| hash_of(known).ok() == Some(hash)) {
                self.current.insert(name.clone(), known.into());
                return Ok(Some(Saved::AsKnown));
            }
            put_in_place(draft, hash, &path).map_err(failed)?;
            self.current.insert(name.clone(), path.clone());
            return Ok(Some(Saved::Now(path)));
        }
        Ok(None)
    }

    fn ask(&mut self, name: &str) -> io::Result<Option<NamedTempFile>> {
        // With no tag, `docker save` would write every tag of the repository.
        let has_version = name.rsplit('/').next().is_some_and(|last| last.contains([':', '@']));
        let name = if has_version { name.to_owned() } else { format!("{name}:latest") };
        for engine in ENGINES {
            let draft = drafts::file_in(self.directory)?;
            let mut save = helper(engine);
            save.args(["save", &name]).stdout(draft.reopen()?);
            let Ok(output) = save.output() else { continue };
            if output.status.success() {
                return Ok(Some(draft));
            }
            let reason = String::from_utf8_lossy(&output.stderr);
            self.failures.push(format!("`{engine} save {name}` failed: {}", reason.trim()));
        }
        Ok(None)
    }
}

fn hash_of(path: &Path) -> io::Result<Hash> {
    Hash::of_stream(File::open(path)?)
}

/// `hash` is that of the `draft`.
fn put_in_place(draft: NamedTempFile, hash: Hash, path: &Path) -> io::Result<()> {
    if path.is_file() {
        let (old, folder) = (hash_of(path)?, path.with_file_name(REPLACED));
        if old == hash {
            return Ok(());
        }
        fs::create_dir_all(&folder)?;
        fs::rename(path, folder.join(format!("{old}.tar")))?;
    }
    fs::create_dir_all(path.with_file_name(""))?;
    draft.persist_noclobber(path)?;
    Ok(())
}
