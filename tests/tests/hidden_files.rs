//! What Tidelock itself keeps beside a scenario changes no digest, for any user.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use tidelock_tests::{Bench, Ended, alone, binary, execute};

#[test]
fn the_cache_and_the_receipts_are_hidden_below_the_scenarios_folder() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("/usr/bin/find", "/scenario"));
    fs::create_dir(bench.path("home")).unwrap();
    let tidelock = |arguments: &str, variable: &str| {
        execute(bench.command(arguments.split(' ')).env(variable, bench.path("home"))).expect(0)
    };
    bench.tidelock("run s.yaml --out plain").expect(0);
    for variable in ["XDG_CACHE_HOME", "XDG_STATE_HOME"] {
        tidelock(&format!("sweep s.yaml --seeds 1..2 --store {variable}.store"), variable);
        tidelock(&format!("run s.yaml --out {variable}"), variable);
        assert_eq!(bench.digest(variable), bench.digest("plain"), "{variable}");
        fs::remove_dir_all(bench.path("home/tidelock")).unwrap();
    }
}

/// NFS and FUSE give such names to Tidelock's nameless files, and to any other that is removed while it is open.
#[test]
fn what_a_network_file_system_keeps_of_a_removed_file_changes_no_digest() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("/bin/ls", "-A /scenario"));
    bench.write(".nfsrc", "");
    bench.tidelock("run s.yaml --out plain").expect(0);
    assert!(bench.output("plain", "host", "stdout").contains(".nfsrc"));
    for name in [".nfs00000000001a2b3c00000007", ".fuse_hidden0000000d00000001", ".cifs1A2F"] {
        bench.write(name, "");
    }
    bench.tidelock("run s.yaml --out again").expect(0);
    assert_eq!(bench.digest("again"), bench.digest("plain"));
}

#[test]
fn entries_that_the_user_may_not_open_change_no_digest() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("/bin/ls", "/scenario"));
    bench.write("private/key", "");
    bench.tidelock("run s.yaml --out old.run").expect(0);
    bench.tidelock("sweep s.yaml --seeds 1 --store store").expect(0);
    bench.tidelock("fetch store --seed 1 --out fetched --bundle bundle").expect(0);
    bench.tidelock("report old.run --out old.html").expect(0);
    let names = ["old.run", "old.html", "store", "fetched", "bundle", "private"];
    run_without(&bench, &names, "new.run").expect(0);
    assert_eq!(bench.digest("new.run"), bench.digest("old.run"));
}

#[test]
fn a_closed_copy_of_a_run_is_known_by_its_name_and_any_closed_folder_is_named() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("/bin/ls", "/scenario"));
    bench.tidelock("run s.yaml --out first").expect(0);
    let copy = |name| {
        execute(Command::new("cp").args(["-r", "first", name]).current_dir(bench.path("")))
            .expect(0)
    };
    copy("copy.run");
    copy("copy.store");
    run_without(&bench, &["copy.run", "copy.store"], "second").expect(0);
    assert_eq!(bench.digest("second"), bench.digest("first"));
    copy("backup");
    run_without(&bench, &["backup"], "third")
        .expect(0)
        .says("you may not enter \"/scenario/backup\"");
}

#[test]
fn whoever_can_see_that_a_private_entry_misleads_others_gets_no_second_digest() {
    let bench = Bench::default();
    let set_mode =
        |name, mode| fs::set_permissions(bench.path(name), Permissions::from_mode(mode)).unwrap();
    bench.write("s.yaml", alone("/bin/ls", "/scenario"));
    bench.tidelock("run s.yaml --out first").expect(0);
    bench.tidelock("report first --out first.html").expect(0);
    for (name, command, advice) in [
        ("backup", "cp -r first backup", "Move it away"),
        ("copy.html", "cat first.html >copy.html", "Move it away"),
        ("data.store", "mkdir data.store", "Rename it"),
    ] {
        execute(Command::new("sh").args(["-c", command]).current_dir(bench.path(""))).expect(0);
        let run = |out: &str| bench.tidelock(&format!("run s.yaml --out {name}-{out}"));
        set_mode("", 0o755);
        set_mode(name, 0o700);
        run("private").expect(2).says(name).says(advice);
        // Nobody else gets as far as this entry, as under `umask 077`.
        set_mode("", 0o700);
        run("alone").expect(0);
        set_mode("", 0o755);
        set_mode(name, 0o755);
        run("open").expect(0);
        let digest = bench.digest(&format!("{name}-open"));
        assert_eq!(digest, bench.digest(&format!("{name}-alone")));
        assert_eq!(digest == bench.digest("first"), name != "data.store");
    }
}

#[test]
fn nothing_that_a_command_writes_beside_a_scenario_has_its_runs_refused() {
    for umask in ["022", "077"] {
        let bench = Bench::default();
        fs::set_permissions(bench.path(""), Permissions::from_mode(0o755)).unwrap();
        bench.write("s.yaml", alone("/bin/sh", "/scenario/script"));
        bench.write("script", "ls /scenario; exit 1");
        bench.write("other.yaml", alone("/bin/false", ""));
        let tidelock = |arguments: &str| {
            let mut command = Command::new("sh");
            command.args(["-c", &format!("umask {umask}; exec \"$0\" {arguments}")]);
            command.arg(binary("tidelock")).current_dir(bench.path(""));
            command.env("XDG_STATE_HOME", bench.path(Bench::CACHE));
            execute(command.env("XDG_CACHE_HOME", bench.path(Bench::CACHE)))
        };
        tidelock("run s.yaml --out first").expect(1);
        // Its trials run beside the smallest scenario so far.
        tidelock("shrink first --tries 2").expect(0);
        tidelock("sweep s.yaml --seeds 1 --store one --junit one.xml").expect(1);
        tidelock("sweep other.yaml --seeds 1 --store two").expect(1);
        tidelock("fetch one --seed 1 --out fetched --bundle bundle").expect(0);
        tidelock("report first").expect(0);
        // The first makes the file, and the second replaces it.
        for store in ["one", "two"] {
            tidelock(&format!("known add known.yaml {store}")).expect(0).says("1 added");
        }
        tidelock("run s.yaml --out last").expect(1);
        assert_eq!(bench.digest("last"), bench.digest("first"), "umask {umask}");
    }
}

/// Runs `s.yaml` as a user who may not open the entries of these `names`.
fn run_without(bench: &Bench, names: &[&str], out: &str) -> Ended {
    // Root may open anything, unless it gives that up.
    let is_root = execute(Command::new("id").arg("-u")).stdout.trim() == "0";
    let mut command = Command::new("setpriv");
    command.args(is_root.then_some("--bounding-set=-dac_override,-dac_read_search"));
    command.arg(binary("tidelock")).args(["run", "s.yaml", "--out", out]);
    let set_modes = |mode| {
        for name in names {
            fs::set_permissions(bench.path(name), Permissions::from_mode(mode)).unwrap();
        }
    };
    set_modes(0o000);
    let ended = execute(
        command.current_dir(bench.path("")).env("XDG_CACHE_HOME", bench.path(Bench::CACHE)),
    );
    set_modes(0o700);
    ended
}

#[test]
fn the_folders_on_the_way_to_a_store_do_not_keep_its_sweep_from_going_on() {
    let bench = Bench::default();
    bench.write(
        "s.yaml",
        "{ general: { stop_time: 5s, include: [.] }, hosts: { a: { processes: [{ path: ls }] } } }",
    );
    let sweep = "sweep s.yaml --store out/of/store --junit reports/results.xml --seeds";
    bench.tidelock(&format!("{sweep} 1")).expect(0);
    bench.tidelock(&format!("{sweep} 1..2")).expect(0).says("2 passed");
}

#[test]
fn the_parents_of_the_cache_and_the_receipts_are_hidden_until_others_use_them() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("/usr/bin/find", "/scenario"));
    let tidelock = |arguments: &str| {
        let mut command = bench.command(arguments.split(' '));
        command.env_remove("XDG_CACHE_HOME").env_remove("XDG_STATE_HOME");
        execute(command.env("HOME", bench.path(""))).expect(0)
    };
    bench.tidelock("run s.yaml --out plain").expect(0);
    tidelock("sweep s.yaml --seeds 1..2 --store store");
    assert!(bench.path(".cache/tidelock").exists() && bench.path(".local/state").exists());
    tidelock("run s.yaml --out later");
    assert_eq!(bench.digest("later"), bench.digest("plain"));

    bench.write(".local/state/theirs", "");
    tidelock("run s.yaml --out shared --follow").says("/scenario/.local/state/theirs");
}
