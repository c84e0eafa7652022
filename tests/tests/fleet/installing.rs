//! `fleet install`, and keepers that are upgraded one at a time while a sweep goes on.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use tidelock_tests::bucket::Bucket;
use tidelock_tests::fleet::Node::{Keeper, Shelf, Worker};
use tidelock_tests::fleet::{Fleet, Layout, LocalFleet, OWNER, Process, WORKER};
use tidelock_tests::sweeps::{by_seed, compare_with_plain_runs, make_executable, tiny_bench};
use tidelock_tests::{Bench, Ended, binary, eventually, execute};

#[test]
fn one_command_installs_a_machines_roles_as_units_that_systemd_accepts() {
    let fleet = Fleet::plan(Bench::default(), 3, 2);
    let [keeper, shelf] =
        [Keeper(0), Shelf(0)].map(|node| fleet.local.plan(node).display().to_string());
    let install =
        |words: &str| fleet.bench.tidelock(&format!("fleet install --root image {words}"));
    install(OWNER).expect(2).says("needs keeper or shelf or worker");
    install(&format!("{shelf} {shelf}")).expect(2).says("one shelf's plan at most");
    install(&format!("{shelf} -- --pack")).expect(2).says("no plan is a worker's");
    install(&format!("{WORKER} -- --drain soon")).expect(2).says("would refuse");
    install(&format!("{WORKER} -- --drain %h")).expect(2).says("letters, digits");
    assert!(!fleet.bench.path("image").exists());

    install(&format!("{keeper} {shelf} {WORKER} -- --drain 100s")).expect(0);
    let path = |name: &str| fleet.bench.path(format!("image/{name}"));
    let plan = path("etc/tidelock/keeper.json");
    assert_eq!(fs::read(&plan).unwrap(), fs::read(keeper).unwrap());
    assert_eq!(plan.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    execute(Command::new(path("usr/local/bin/tidelock")).arg("--version")).expect(0);
    for role in ["keeper", "shelf", "worker"] {
        let name = format!("tidelock-{role}.service");
        assert!(path(&format!("etc/systemd/system/multi-user.target.wants/{name}")).is_symlink());
        let mut verify = Command::new("systemd-analyze");
        verify.args(["verify", "--recursive-errors=no", "--root"]).arg(path("")).arg(name);
        assert_eq!(execute(&mut verify).expect(0).stderr, "");
    }
    let unit = fs::read_to_string(path("etc/systemd/system/tidelock-worker.service")).unwrap();
    assert!(
        unit.contains("ExecStart=/usr/local/bin/tidelock worker --drain 100s --fleet"),
        "{unit}"
    );
}

#[test]
fn no_server_is_installed_on_an_empty_folder_while_its_data_is_in_an_earlier_one() {
    let fleet = Fleet::plan(Bench::default(), 3, 2);
    let plan = fleet.local.plan(Shelf(0));
    let install =
        || fleet.bench.tidelock(&format!("fleet install --root image {}", plan.display()));
    let [earlier, own] = ['/', '-'].map(|it| format!("image/var/lib/tidelock{it}shelf"));
    fs::create_dir_all(fleet.bench.path(&earlier).join("blobs")).unwrap();
    install().expect(2).says(&format!("the shelf's data is in {earlier}"));
    assert!(!fleet.bench.path("image/etc").exists());
    fs::rename(fleet.bench.path(earlier), fleet.bench.path(own)).unwrap();
    install().expect(0);
}

#[test]
fn a_buckets_variables_are_installed_once_and_privately() {
    let bucket = Some("s3://b/fleet".into());
    let layout = Layout { bucket, ..LocalFleet::loopback_layout(1, 0).unwrap() };
    let (fleet, bucket) = (Fleet::plan_as(Bench::default(), &layout), Bucket::start());
    let install = |secret: &str| {
        let mut command = fleet.bench.command(["fleet", "install", "--root", "image", WORKER]);
        bucket.admit(&mut command);
        execute(command.env("AWS_SECRET_ACCESS_KEY", secret))
    };
    install("").expect(2).says("no credentials");
    install("first").expect(0);
    install("second").expect(0);
    let read = |name: &str| fs::read_to_string(fleet.bench.path(format!("image/etc/{name}")));
    assert!(read("tidelock/worker.env").unwrap().contains("AWS_SECRET_ACCESS_KEY=first\n"));
    let unit = read("systemd/system/tidelock-worker.service").unwrap();
    assert!(unit.contains("EnvironmentFile=-/etc/tidelock/worker.env"));
    assert!(unit.contains("ExecPaths=-%C/tidelock"));
    let mode = fleet.bench.path("image/etc/tidelock/worker.env").metadata().unwrap().permissions();
    assert_eq!(mode.mode() & 0o777, 0o600);
}

#[test]
fn a_keeper_is_not_restarted_beside_a_stranger_or_while_its_vote_is_needed() {
    let mut fleet = Fleet::plan(Bench::default(), 3, 2).started();
    fleet.bench.write(".tidelock-inactive", "");
    upgrade(&mut fleet, 0).expect(2).says("is taken, and not by tidelock-keeper.service");
    fs::remove_file(fleet.bench.path(".tidelock-inactive")).unwrap();
    fleet.kill(Keeper(2));
    fleet.pause(Keeper(1));
    eventually("it is cut off", || fleet.status().stdout.contains("without a majority"));
    upgrade(&mut fleet, 0).expect(4).says("must not restart now");
}

#[test]
fn a_keeper_refuses_a_folder_in_memory() {
    let fleet = Fleet::plan(Bench::default(), 1, 2);
    let script = "mkdir memory && mount -t tmpfs -o mode=700 none memory && \
                  exec \"$0\" fleet keeper \"$1\" memory";
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-c", script]).arg(binary("tidelock"));
    command.arg(fleet.local.plan(Keeper(0))).current_dir(fleet.bench.path(""));
    execute(&mut command).expect(2).says("its file system is in memory");
}

/// Installs a keeper in a view of this machine that ends with the command. The test plays systemd: it restarts the
/// keeper when that is asked for.
fn upgrade(fleet: &mut Fleet, keeper: usize) -> Ended {
    let bench = &fleet.bench;
    let systemctl = "#!/bin/sh\n[ $1 = is-active ] && [ -e .tidelock-inactive ] && exit 3\n\
                     [ $1 = restart ] || exit 0\n\
                     touch .tidelock-restart; while [ -e .tidelock-restart ]; do sleep 0.1; done";
    fs::create_dir_all(bench.path(".tidelock-fakes")).unwrap();
    bench.write(".tidelock-fakes/systemctl", systemctl);
    make_executable(&bench.path(".tidelock-fakes/systemctl"));
    let script = "mount -t tmpfs none /etc && mount -t tmpfs none /usr/local && \
                  PATH=$PWD/.tidelock-fakes:$PATH exec \"$0\" fleet install \"$1\"";
    let mut command = Command::new("unshare");
    command
        .args(["--mount", "sh", "-c", script])
        .arg(binary("tidelock"))
        .arg(fleet.local.plan(Keeper(keeper)));
    command.current_dir(bench.path("")).env("XDG_STATE_HOME", bench.path(".tidelock-state"));
    let request = bench.path(".tidelock-restart");
    let installing = std::thread::spawn(move || execute(&mut command));
    eventually("it ends, or asks for a restart", || installing.is_finished() || request.exists());
    if request.exists() {
        fleet.start(Keeper(keeper));
        fs::remove_file(request).unwrap();
    }
    installing.join().unwrap()
}

#[test]
fn keepers_are_upgraded_and_replaced_one_at_a_time_while_a_sweep_goes_on() {
    let mut fleet = Fleet::plan(tiny_bench(), 3, 2).started();
    fleet.start_with(Worker(0), |command| command.args(["--jobs=1", "--allow-checkers"]));
    let log = fleet.bench.path(".tidelock-sweep.log");
    let sweep = Process::start_group(binary("tidelock"), &log, |command| {
        command.args([
            "sweep",
            "tiny/scenario.yaml",
            "--seeds=1..20000",
            "--store=store",
            "--fleet",
            OWNER,
        ]);
        command.env("XDG_CACHE_HOME", fleet.bench.path(Bench::CACHE));
        command
            .env("XDG_STATE_HOME", fleet.bench.path(".tidelock-state"))
            .current_dir(fleet.bench.path(""))
    });
    let (mut sweep, mut seen) = (sweep.unwrap(), by_seed(&fleet.as_reader("results store --json")));
    let mut goes_on = |fleet: &Fleet| {
        let before = seen.clone();
        eventually("more seeds are finished", || {
            seen = by_seed(&fleet.as_reader("results store --json"));
            seen.len() > before.len() + 1
        });
        assert!(before.iter().all(|(seed, result)| seen[seed]["digest"] == result["digest"]));
        seen.clone()
    };
    for keeper in 0..3 {
        goes_on(&fleet);
        upgrade(&mut fleet, keeper).expect(0).says("serves again");
    }
    fleet.wipe(Keeper(1));
    upgrade(&mut fleet, 0).expect(4).says("keeper b doesn't serve");
    upgrade(&mut fleet, 1).expect(0);
    let results = goes_on(&fleet);
    sweep.check().unwrap();
    compare_with_plain_runs(
        &fleet.bench,
        "tiny/scenario.yaml",
        &results.into_iter().rev().take(2).collect(),
    );
    drop(sweep);
    fleet.kill(Worker(0));
    fleet.wait_until_whole();
}
