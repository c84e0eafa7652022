//! A copy of a file that guests have read is open to nobody who can't read that file.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;

use rustix::fs::Mode;
use serde_json::json;
use tidelock_tests::imports::{compose, with_input};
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

#[test]
fn a_key_may_be_private_by_its_folder_or_its_group_but_not_by_the_scenarios_folder() {
    rustix::process::umask(Mode::from(0o022));
    for (closed, its_mode, of_folder) in
        [("app/keys", 0o700, 0o700), ("app/keys/key", 0o640, 0o700), ("app", 0o700, 0o755)]
    {
        let bench = Bench::default();
        bench.write("app/keys/key", KEY);
        bench.write("app/s.yaml", alone("cat", "/scenario/keys/key"));
        fs::set_permissions(bench.path(closed), Permissions::from_mode(its_mode)).unwrap();
        // Only root can give a file to any group.
        if chown(bench.path(closed), None, Some(4242)).is_err() && its_mode == 0o640 {
            continue;
        }
        bench.tidelock("run app/s.yaml --out run").expect(0);
        bench.tidelock("bundle run").expect(0);
        bench.tidelock("sweep app/s.yaml --seeds 1 --store store").expect(0);
        assert_eq!(mode(&bench.path("store")), of_folder, "{closed}");
        assert_eq!(mode(&bench.path("run.bundle")), of_folder & 0o666, "{closed}");
    }
}

#[test]
fn so_are_they_as_private_as_the_scenario_and_its_side_files() {
    rustix::process::umask(Mode::from(0o022));
    let plain = alone("true", "");
    let template = "general: { stop_time: 1s }
hosts: { a: { files: { /etc/key: { template: key } }, processes: [{ path: 'true' }] } }";
    let checked = format!("{plain}checks: [{{ run: 'true', files: [key] }}]");
    for (scenario, closed) in
        [(&*plain, "s.yaml"), (template, "key"), (&checked, "key"), (&plain, "key")]
    {
        let bench = Bench::default();
        bench.write("app/key", KEY);
        bench.write("app/s.yaml", scenario);
        fs::set_permissions(bench.path("app").join(closed), Permissions::from_mode(0o600)).unwrap();
        bench.tidelock("run app/s.yaml --out run").expect(0);
        bench.tidelock("sweep app/s.yaml --seeds 1..2 --store store").expect(0);
        bench.tidelock("fetch store --seed 2 --out fetched --bundle fetched.bundle").expect(0);
        bench.tidelock("verify fetched").expect(0);
        // The run remembers, even when the file has been opened.
        fs::set_permissions(bench.path("app").join(closed), Permissions::from_mode(0o644)).unwrap();
        bench.tidelock("bundle run").expect(0);
        let open = if scenario == plain && closed == "key" { 0o044 } else { 0 };
        for copy in [
            "store",
            "run.bundle",
            "fetched.bundle",
            "run/trace/attachments",
            "fetched/trace/attachments",
        ] {
            assert_eq!(mode(&bench.path(copy)) & 0o044, open, "{copy} of {scenario}");
        }
    }
}

#[test]
fn an_import_is_as_private_as_its_variables_and_a_store_as_its_image() {
    rustix::process::umask(Mode::from(0o022));
    for (closed, of_scenario) in [(".env", 0o600), ("tools.tar", 0o644)] {
        let bench = with_input(compose(&[("true", json!({ "environment": ["KEY=${KEY}"] }))]));
        bench.write(".env", "KEY=secret");
        fs::set_permissions(bench.path(closed), Permissions::from_mode(0o600)).unwrap();
        bench.tidelock("import input.yaml").expect(0);
        bench.tidelock("sweep scenario.yaml --seeds 1 --store store").expect(0);
        assert_eq!(
            (mode(&bench.path("scenario.yaml")), mode(&bench.path("store"))),
            (of_scenario, 0o700)
        );
    }
}

#[test]
fn what_is_made_of_a_private_run_is_private_whatever_becomes_of_the_scenario() {
    rustix::process::umask(Mode::from(0o022));
    let bench = Bench::default();
    bench.write("app/s.yaml", alone("false", ""));
    fs::set_permissions(bench.path("app/s.yaml"), Permissions::from_mode(0o600)).unwrap();
    bench.tidelock("run app/s.yaml --out run").expect(1);
    bench.tidelock("sweep app/s.yaml --seeds 1 --store store").expect(1);
    bench.tidelock("bundle run").expect(0);
    fs::set_permissions(bench.path("app/s.yaml"), Permissions::from_mode(0o644)).unwrap();
    for command in [
        "replay run.bundle --out again",
        "shrink run --out small",
        "report run --out run.html",
        "report store --out store.html",
    ] {
        bench.tidelock(command).expect(0);
    }
    for copy in ["again/trace/attachments", "small/trace/attachments", "run.html", "store.html"] {
        assert_eq!(mode(&bench.path(copy)) & 0o077, 0, "{copy}");
    }
}
