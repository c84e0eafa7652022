//! Hashes every source that can change a run, so that two builds between releases don't pass for
//! one version. The same sources give the same hash, whatever the compiler and the folder.

use std::collections::BTreeSet;
use std::path::Path;
use std::{env, fs};

use walkdir::WalkDir;

/// The one that lays out a store, which rests on this crate, and the one that runs in the guests.
const ROOTS: [&str; 2] = ["sweep", "shim"];
const KINDS: [&str; 4] = ["ld", "lock", "rs", "toml"];

fn main() {
    let workspace = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    env::set_current_dir(&workspace).expect("the workspace is there");
    let mut hasher = blake3::Hasher::new();
    let mut names = BTreeSet::new();
    ROOTS.into_iter().for_each(|root| add_with_dependencies(root, &mut names));
    let folders = Vec::from_iter(names.iter().map(|name| format!("crates/{name}")));
    println!("cargo::rustc-env=HASHED_FOLDERS={}", folders.join(" "));
    for source in folders.iter().map(String::as_str).chain(["Cargo.lock", "Cargo.toml"]) {
        println!("cargo::rerun-if-changed={}", workspace.join(source).display());
        let entries = WalkDir::new(source).sort_by_file_name().into_iter();
        for entry in entries.filter_entry(|entry| entry.file_name() != "tests") {
            let path = entry.expect("the sources can be listed").into_path();
            if path.extension().is_some_and(|kind| KINDS.iter().any(|&known| kind == known)) {
                let contents = fs::read(&path).expect("the sources can be read");
                hasher.update(blake3::hash(&contents).as_bytes());
            }
        }
    }
    println!("cargo::rustc-env=SOURCES_HASH={:.12}", hasher.finalize().to_hex());
}

/// Follows each `Cargo.toml` to the crates of ours that it depends on, so that none can be forgotten.
fn add_with_dependencies(name: &str, names: &mut BTreeSet<String>) {
    if !names.insert(name.into()) {
        return;
    }
    let manifest =
        fs::read_to_string(format!("crates/{name}/Cargo.toml")).expect("a crate of ours");
    for table in manifest.split("\n[").filter(|table| !table.starts_with("dev-dependencies")) {
        for line in table.lines().filter_map(|line| line.strip_prefix("tidelock-")) {
            add_with_dependencies(line.split(['.', ' ', '=']).next().unwrap_or(line), names);
        }
    }
}
