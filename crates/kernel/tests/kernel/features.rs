//! A run that stops at a gap tells the user to list it as `absent`, so that entry must be accepted.

use std::fs;
use std::path::PathBuf;

use syscalls::Sysno;
use tidelock_protocol::features::is_known;

#[test]
fn each_gap_that_the_kernel_names_is_a_known_feature() {
    let (mut paths, mut unknown) =
        (vec![PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("src")], Vec::new());
    while let Some(path) = paths.pop() {
        if let Ok(entries) = fs::read_dir(&path) {
            paths.extend(entries.map(|entry| entry.unwrap().path()));
            continue;
        }
        let text = fs::read_to_string(path).unwrap();
        for (call, name) in text.split('"').filter_map(|literal| literal.split_once(':')) {
            let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
                && !name.contains([' ', '{', '[', ':', '\\', '\n']);
            if call.parse::<Sysno>().is_ok() && is_plain && !is_known(call, name) {
                unknown.push(format!("{call}:{name}"));
            }
        }
    }
    assert!(unknown.is_empty(), "add these to GAPS in protocol/src/features.rs: {unknown:?}");
}
