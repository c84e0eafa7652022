//! Hashes the sources that say what a trace's bytes mean, so that no build misreads another's.

use std::fs;

use walkdir::WalkDir;

const SOURCES: &str = "../protocol/src";

fn main() {
    println!("cargo::rerun-if-changed={SOURCES}");
    let mut hasher = blake3::Hasher::new();
    for entry in WalkDir::new(SOURCES).sort_by_file_name() {
        let path = entry.expect("the sources can be listed").into_path();
        if path.extension().is_some_and(|kind| kind == "rs") {
            let contents = fs::read(&path).expect("the sources can be read");
            hasher.update(blake3::hash(&contents).as_bytes());
        }
    }
    println!("cargo::rustc-env=PROTOCOL_HASH={:.12}", hasher.finalize().to_hex());
}
