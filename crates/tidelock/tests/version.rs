//! The version must change with the sources of every crate that takes part in a run.

use std::process::Command;

#[test]
fn the_hash_covers_all_of_ours_that_cargo_builds_for_a_sweep_and_the_shim() {
    let arguments = "tree --offline --all-features --edges no-dev --prefix none \
                     --package tidelock-sweep --package tidelock-shim";
    let tree = Command::new(env!("CARGO")).args(arguments.split_whitespace()).output().unwrap();
    let tree = String::from_utf8(tree.stdout).unwrap();
    assert!(tree.contains("tidelock-translate"), "{tree}");
    for name in tree.lines().filter_map(|line| line.strip_prefix("tidelock-")?.split(' ').next()) {
        let folder = format!("crates/{name}");
        assert!(env!("HASHED_FOLDERS").split(' ').any(|it| it == folder), "{name}");
    }
}
