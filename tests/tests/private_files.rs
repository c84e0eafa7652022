//! A copy of a file that guests have read is open to nobody who can't read that file.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use rustix::fs::Mode;
use tidelock_tests::{Bench, alone};

const KEY: &str = "the private key";

fn mode(path: &Path) -> u32 {
    path.metadata().unwrap().mode() & 0o777
}

#[test]
fn a_store_and_a_bundle_are_as_private_as_their_most_private_input() {
    rustix::process::umask(Mode::from(0o022));
    for (of_file, of_folder) in [(0o600, 0o700), (0o640, 0o750), (0o644, 0o755)] {
        let bench = Bench::default();
        bench.write("key", KEY);
        fs::set_permissions(bench.path("key"), Permissions::from_mode(of_file)).unwrap();
        bench.run(&alone("cat", "/scenario/key"), "run", "").expect(0);
        bench.tidelock("bundle run").expect(0);
        bench.tidelock("sweep scenario.yaml --seeds 1..2 --store store").expect(0);
        bench.tidelock("fetch store --seed 1 --out fetched --bundle fetched.bundle").expect(0);

        assert_eq!(mode(&bench.path("store")), of_folder);
        assert_eq!(mode(&bench.store("store").input(KEY)), of_file);
        for bundle in ["run.bundle", "fetched.bundle"] {
            assert_eq!(mode(&bench.path(bundle)), of_file, "{bundle}");
        }
        let is_copy = |path: &&_| fs::read(path).unwrap() == KEY.as_bytes();
        for copy in
            [bench.files("store"), bench.files(Bench::CACHE)].concat().iter().filter(is_copy)
        {
            assert_eq!(mode(copy) & !of_file, 0, "{}", copy.display());
        }
    }
}
