//! The hash of some crates' sources. It is the same whatever the compiler and the folder.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use walkdir::WalkDir;

const KINDS: [&str; 4] = ["ld", "lock", "rs", "toml"];
const WORKSPACE_FILES: [&str; 2] = ["Cargo.lock", "Cargo.toml"];

pub struct Sources {
    /// The crates' folders, from the root of the workspace.
    pub folders: Vec<String>,
    pub hash: blake3::Hash,
}

impl Sources {
    /// Covers the crates `roots` and all of ours that they depend on, without their `tests` folders.
    pub fn of(workspace: &Path, roots: &[&str]) -> io::Result<Self> {
        let mut folders = BTreeSet::new();
        for root in roots {
            add_with_dependencies(workspace, root, &mut folders)?;
        }
        let mut hasher = blake3::Hasher::new();
        for source in folders.iter().map(String::as_str).chain(WORKSPACE_FILES) {
            let entries = WalkDir::new(workspace.join(source)).sort_by_file_name().into_iter();
            for entry in entries.filter_entry(|entry| entry.file_name() != "tests") {
                let path = entry?.into_path();
                if path.extension().is_some_and(|kind| KINDS.iter().any(|&known| kind == known)) {
                    hasher.update(blake3::hash(&fs::read(&path)?).as_bytes());
                }
            }
        }
        Ok(Self { folders: folders.into_iter().collect(), hash: hasher.finalize() })
    }

    /// The folders and files that were hashed, from the root of the workspace.
    pub fn paths(&self) -> impl Iterator<Item = &str> {
        self.folders.iter().map(String::as_str).chain(WORKSPACE_FILES)
    }
}

/// Follows each `Cargo.toml` to the crates of ours that it depends on, so that none can be forgotten.
fn add_with_dependencies(
    workspace: &Path,
    name: &str,
    folders: &mut BTreeSet<String>,
) -> io::Result<()> {
    let folder = format!("crates/{name}");
    let manifest = fs::read_to_string(workspace.join(&folder).join("Cargo.toml"))?;
    if !folders.insert(folder) {
        return Ok(());
    }
    for table in manifest.split("\n[").filter(|table| !table.starts_with("dev-dependencies")) {
        for line in table.lines().filter_map(|line| line.strip_prefix("tidelock-")) {
            let dependency = line.split(['.', ' ', '=']).next().unwrap_or(line);
            add_with_dependencies(workspace, dependency, folders)?;
        }
    }
    Ok(())
}
