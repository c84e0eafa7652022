//! Hashes every source that can change a run, so that two builds between releases don't pass for
//! one version. The same sources give the same hash, whatever the compiler and the folder.

use std::path::Path;
use std::{env, fs};

use walkdir::WalkDir;

/// This crate, all of ours that it rests on, and the one that lays out a store.
const CRATES: [&str; 13] = [
    "consistency",
    "engine",
    "inputs",
    "kernel",
    "net",
    "patch",
    "protocol",
    "runner",
    "scenario",
    "shim",
    "sweep",
    "trace",
    "untrusted",
];
const KINDS: [&str; 4] = ["ld", "lock", "rs", "toml"];

fn main() {
    let workspace = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    env::set_current_dir(&workspace).expect("the workspace is there");
    let mut hasher = blake3::Hasher::new();
    let folders = CRATES.map(|name| format!("crates/{name}"));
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
