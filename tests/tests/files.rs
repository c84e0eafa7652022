//! What only a simulated file system does: it keeps hosts apart, hides the machine, loses what a
//! crash would lose, and writes the working directory out.

use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt, symlink};
use std::process::Command;
use std::time::{Duration, SystemTime};

use tidelock_tests::{Bench, alone, counted, execute};

/// Runs a shell script on one host, with `extra` lines of scenario, and returns what it printed.
fn shell(bench: &Bench, script: &str, extra: &str, out: &str) -> String {
    bench.write("script", script);
    bench.run(&(alone("/bin/sh", "-e /scenario/script") + extra), out, "").expect(0);
    bench.output(out, "host", "stdout")
}

#[test]
fn each_host_writes_to_a_layer_of_its_own() {
    let bench = Bench::default();
    bench.write("shared", "original\n");
    bench.write(
        "script",
        "mkdir /var/lib/tidelock-test; echo $1 >> /scenario/shared; sleep 1; cat /scenario/shared",
    );
    let scenario = "
general: { stop_time: 1 min }
hosts: { host: { count: 2, processes: [{ path: sh, args: '-e /scenario/script {name}' }] } }";
    bench.run(scenario, "out", "").expect(0);
    assert_eq!(bench.output("out", "host0", "stdout"), "original\nhost0\n");
    assert_eq!(bench.output("out", "host1", "stdout"), "original\nhost1\n");
    assert_eq!(fs::read_to_string(bench.path("shared")).unwrap(), "original\n");
    assert!(!fs::exists("/var/lib/tidelock-test").unwrap());
}

#[test]
fn lower_folders_can_be_renamed_emptied_and_made_again() {
    let bench = Bench::default();
    bench.write("old/inner/file", "bytes\n");
    let script = "cd /scenario; mv old new; cat new/inner/file; rmdir new/inner && exit 1; rm -r new; mkdir old; ls -A old; ls -d [no]*";
    assert_eq!(shell(&bench, script, "", "run"), "bytes\nold\n");
}

#[test]
fn no_metadata_of_the_machine_shows() {
    let script = "cd /scenario/data; stat . *; stat -f .; ls -fi";
    let digest = |names: [&str; 3], mode, modified| {
        let bench = Bench::default();
        for name in names {
            bench.write(&format!("data/{name}"), name);
            let file = File::open(bench.path("data").join(name)).unwrap();
            file.set_modified(modified).unwrap();
            file.set_permissions(Permissions::from_mode(mode)).unwrap();
        }
        fs::hard_link(bench.path("data").join(names[0]), bench.path("link")).unwrap();
        assert!(shell(&bench, script, "", "out").contains("Modify: 2026-12-31"));
        bench.digest("out")
    };
    assert_eq!(
        digest(["a", "b", "c"], 0o600, SystemTime::now()),
        digest(["c", "b", "a"], 0o666, SystemTime::UNIX_EPOCH)
    );
}

#[test]
fn tmp_holds_only_what_the_scenario_names() {
    let bench = Bench::default();
    let [named, linked, litter] =
        [(); 3].map(|()| tempfile::NamedTempFile::new_in("/tmp").unwrap());
    symlink(linked.path(), bench.path("link")).unwrap();
    let [named, linked, litter] = [&named, &linked, &litter].map(|file| file.path().display());
    let script =
        format!("test ! -e {litter}; find /tmp -type f; cat /scenario/link; test -e {linked}");
    bench.write("script", script);
    bench.run(&alone("/bin/sh", &format!("-e /scenario/script {named}")), "out", "").expect(0);
    assert_eq!(bench.output("out", "host", "stdout"), format!("{named}\n"));
}

#[test]
fn a_file_may_name_the_scenarios_own_part_of_tmp_and_what_it_includes() {
    let [own, included, litter] = [(); 3].map(|()| tempfile::tempdir_in("/tmp").unwrap());
    let [own, included, litter] = [&own, &included, &litter].map(|it| it.path().to_str().unwrap());
    fs::write(format!("{own}/data"), "own\n").unwrap();
    fs::write(format!("{included}/data"), "included\n").unwrap();
    fs::create_dir(format!("{own}/rig")).unwrap();
    let script = format!("ls -A /tmp; test ! -e {litter}; cat {own}/data {included}/data");
    fs::write(format!("{own}/rig/script"), script).unwrap();
    let scenario = format!(
        "general: {{ stop_time: 1 min, folder: {own}/rig, include: [{included}/data] }}
hosts: {{ host: {{ processes: [{{ path: sh, args: -e /scenario/script }}] }} }}"
    );
    let bench = Bench::default();
    bench.run(&scenario, "out", "").expect(0);
    assert_eq!(bench.output("out", "host", "stdout"), "own\nincluded\n");
    bench.tidelock("replay out").expect(0);
    bench.tidelock("bundle out --out packed").expect(0);
    fs::remove_file(format!("{own}/data")).unwrap();
    bench.tidelock("replay packed").expect(0);
}

#[test]
fn using_tmp_does_not_tell_where_the_scenario_is() {
    let [one, other] = [(); 2].map(|()| {
        let bench = Bench::default();
        shell(&bench, "mktemp; ls -Ai /tmp /", "", "out");
        bench.digest("out")
    });
    assert_eq!(one, other);
}

#[test]
fn an_argument_may_climb_out_of_the_scenarios_folder() {
    let bench = Bench::default();
    for name in ["top/rig/own", "top/near-by/file", "far-off", "top/lib/file"] {
        bench.write(name, format!("{name}\n"));
    }
    let scenario = "
general: { stop_time: 1 min, folder: top/rig }
hosts:
  host:
    processes:
    - path: cat
      args: ../../../own ../../../../near-by/file ../../../../../far-off
      environment: { NOT_THE_SYSTEMS: ../../../../lib/file }";
    bench.run(scenario, "out", "").expect(0);
    assert_eq!(bench.output("out", "host", "stdout"), "top/rig/own\ntop/near-by/file\nfar-off\n");

    let eclipsed = scenario.replace("near-by", "lib");
    let advice = "add `../lib/file` to `include` under `general`, and write `/outside/1/lib/file`";
    bench.run(&eclipsed, "eclipsed", "").expect(1).says(advice);
    let advised = eclipsed.replace("../../../../lib", "/outside/1/lib");
    bench
        .run(&advised.replace("folder:", "include: [../lib/file], folder:"), "advised", "")
        .expect(0);
}

#[test]
fn a_crash_may_lose_what_was_not_synced_and_nothing_else() {
    let bench = Bench::default();
    bench.write("lower", "as installed");
    let script = r#"
        if [ -e synced ]; then
            for file in synced unsynced appended shortened /scenario/lower; do echo "$file: $(cat $file)"; done
            ls /dev/shm /run
            exit
        fi
        for file in synced appended shortened /dev/shm/file /run/file; do echo safe > $file; sync $file; done
        for file in unsynced appended /scenario/lower; do echo lost >> $file; done
        : > shortened
        sleep 100"#;
    bench.write("script", script);
    let scenario = "
general: { stop_time: 1 min }
hosts: { host: { count: 80, processes: [{ path: sh, args: -e /scenario/script }] } }
faults: [{ do: crash, at: 10s, for: 1s }]";
    bench.run(scenario, "out", "").expect(0);
    let printed = (0..80).map(|host| bench.output("out", &format!("host{host}"), "stdout"));
    let printed: Vec<_> = printed.map(|text| text.replace("safe\nlost", "safe, lost")).collect();
    let lines: BTreeSet<_> = printed.iter().flat_map(|text| text.lines()).collect();
    let always = "synced: safe\n|shortened: \n|/dev/shm:\n\n/run:\nlock\n";
    assert!(always.split('|').all(|part| printed.iter().all(|text| text.contains(part))));
    let sometimes = "unsynced: |unsynced: lost|appended: safe|appended: safe, lost|\
        /scenario/lower: as installed|/scenario/lower: as installedlost";
    assert_eq!(lines, sometimes.split('|').chain(always.split('|').flat_map(str::lines)).collect());
}

#[test]
fn where_file_systems_differ_the_answers_are_those_of_ext4() {
    let bench = Bench::with_program("ext4");
    bench.run(&alone("./ext4", ""), "out", "").expect(0);
    assert_eq!(bench.output("out", "host", "stdout"), include_str!("../programs/ext4.expected"));
}

#[test]
fn what_a_host_wrote_is_stored_with_the_run() {
    let bench = Bench::default();
    for name in ["changed", "untouched", "moved"] {
        bench.write(&format!("shadow.data.template/hosts/host/old/{name}"), "template\n");
    }
    let script = "echo more >> old/changed; cat old/untouched; mv old/moved here; mkdir empty; ln -s here link
        seq 300000 > big; truncate -s 3M sparse; : > nothing; echo > gone; rm gone";
    assert_eq!(shell(&bench, script, "", "out"), "template\n");
    let path = |name| bench.path("out/hosts/host").join(name);
    let text = |name| fs::read_to_string(path(name)).unwrap();
    assert_eq!(
        [text("old/changed"), text("link"), text("nothing")],
        ["template\nmore\n", "template\n", ""]
    );
    assert!(text("big") == (1..=300_000).map(|number| format!("{number}\n")).collect::<String>());
    assert!(text("sparse") == "\0".repeat(3 << 20));
    assert!(path("empty").is_dir() && !path("gone").exists() && !path("old/untouched").exists());
}

#[test]
fn endless_writing_fills_the_disk_and_removing_frees_it() {
    let script =
        "cat /dev/zero 2>&1 > /tmp/full || du -BG /tmp/full; rm /tmp/full; echo again > /tmp/new";
    let printed = shell(&Bench::default(), script, "", "out");
    assert_eq!(printed, "cat: write error: No space left on device\n4G\t/tmp/full\n");
}

#[test]
fn endless_creating_fills_the_disk_too() {
    let script =
        "cd /tmp; perl -e '1 while symlink 0, ++$made; print qq($made: $!)'; rm 1; mkdir again";
    assert_eq!(shell(&Bench::default(), script, "", "out"), "1048577: No space left on device");
}

#[test]
fn an_image_keeps_its_accounts() {
    let bench = Bench::default();
    bench.write("image/etc/passwd", "service:x:70:70::/:/bin/sh");
    fs::copy("/bin/busybox", bench.path("image/busybox")).unwrap();
    let scenario = "
general: { stop_time: 1 min, root: image }
hosts: { host: { processes: [{ path: /busybox, args: 'grep -o ^[su][a-z]*:x:[0-9]* /etc/passwd' }] } }";
    bench.run(scenario, "out", "").expect(0);
    assert_eq!(bench.output("out", "host", "stdout"), "service:x:70\nuser:x:1000\n");
}

#[test]
fn a_daemon_can_drop_to_an_account_that_the_scenario_names() {
    let settings = "host_option_defaults: { user: root, accounts: [service, nobody, _other] }";
    let script = "for name in service _other nobody; do setpriv --reuid $name --regid $(id -g $name) --init-groups id; done";
    let expected = "uid=500(service) gid=500(service) groups=500(service)
uid=501(_other) gid=501(_other) groups=501(_other)
uid=65534(nobody) gid=65534(nogroup) groups=65534(nogroup)\n";
    assert_eq!(shell(&Bench::default(), script, settings, "out"), expected);
}

#[test]
fn an_account_owns_the_data_that_is_kept_under_its_name() {
    let settings = "host_option_defaults: { user: root, accounts: [dpkg] }";
    let script = "stat -c %U:%G /var/lib /var/lib/dpkg /var/lib/dpkg/status";
    let owners = shell(&Bench::default(), script, settings, "out");
    assert_eq!(owners, "root:root\ndpkg:dpkg\ndpkg:dpkg\n");
}

#[test]
fn a_hosts_own_name_is_one_address_unless_ipv6_is_asked_for() {
    let script = r#"hostname -i
        python3 -c 'from socket import *; print(getaddrinfo("host", 1, AF_INET6)[0][4][0])'"#;
    assert_eq!(shell(&Bench::default(), script, "", "out"), "12.0.0.1\nfd00::c00:1\n");
}

#[test]
fn a_failure_for_want_of_a_file_in_tmp_suggests_including_it() {
    let (bench, file) = (Bench::default(), tempfile::NamedTempFile::new_in("/tmp").unwrap());
    let path = file.path().display();
    bench.write("script", format!("cat {path}"));
    let ended = bench.run(&alone("/bin/sh", "-e /scenario/script"), "out", "").expect(1);
    ended.says(&format!("`{path}`, add that to `include`"));

    bench.write("script", format!("cat {path}; echo {path}; exit 1"));
    let ended = bench.run(&alone("/bin/sh", &format!("/scenario/script {path}")), "seen", "");
    assert!(!ended.expect(1).stderr.contains("`include`"));
}

#[test]
fn only_the_times_that_a_scenario_keeps_are_inputs() {
    let bench = Bench::default();
    let touch = |name, seconds| {
        bench.write(name, "");
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        File::open(bench.path(name)).unwrap().set_modified(time).unwrap();
    };
    touch("deep/a.kept", 1_500_000_000);
    touch("deep/a.other", 1_500_000_000);
    let scenario = "
general: { stop_time: 1s, keep_times: [/scenario/*.kept] }
hosts: { host: { processes: [{ path: stat, args: -c %Y /scenario/deep/a.kept /scenario/deep/a.other }] } }";
    bench.run(scenario, "out", "").expect(0);
    assert_eq!(bench.output("out", "host", "stdout"), "1500000000\n1798675200\n");
    bench.tidelock("bundle out --out out.bundle").expect(0);

    touch("deep/a.other", 7);
    bench.tidelock("replay out").expect(0);
    touch("deep/a.kept", 7);
    bench.tidelock("replay out").expect(2).says("is now a file of 0 bytes modified at Unix time 7");
    bench.tidelock("replay out.bundle").expect(0);
}

#[test]
fn a_lease_that_is_not_given_up_runs_out() {
    let script = r#"echo > file; perl -e '$SIG{IO} = "IGNORE"; open HELD, "file";
        fcntl HELD, 1024, 0 or die; $start = time; open OTHER, ">file"; print time - $start'"#;
    assert_eq!(shell(&Bench::default(), script, "", "out"), "45");
}

/// `programs/installed_files.c` must print `expected`, as it does on Linux.
fn assert_follows_installed_files(case: &str, expected: &str) {
    let bench = Bench::with_program("installed_files");
    let mut page = b"old".to_vec();
    page.resize(4096, 0);
    for name in ["private", "writable", "futex", "linked"] {
        bench.write(&format!("template/hosts/host/{name}"), &page);
    }
    let scenario = alone("./installed_files", case)
        .replace("general: {", "general: { template_directory: template,");
    for (out, scenario) in [("native", scenario.clone()), ("counted", counted(&scenario))] {
        bench.run(&scenario, out, "").expect(0);
        assert_eq!(bench.output(out, "host", "stdout"), expected, "{out}");
    }
    let mut on_linux = Command::new(bench.path("installed_files"));
    on_linux.arg(case).current_dir(bench.path("template/hosts/host"));
    assert_eq!(execute(&mut on_linux).expect(0).stdout, expected);
}

#[test]
fn private_mappings_of_an_installed_file_show_later_writes() {
    assert_follows_installed_files("private", "child: exit 0\nnew end, Old end, new\n");
}

#[test]
fn a_mapping_of_an_installed_file_that_is_made_writable_shows_later_writes() {
    assert_follows_installed_files("made_writable", "child: exit 0\nOld end, new end\n");
}

#[test]
fn a_writable_mapping_through_a_read_only_descriptor_keeps_only_its_own_pages() {
    let expected = "new old\nchild: exit 0\nnew old Old new new two old\nnew\n";
    assert_follows_installed_files("read_only", expected);
}

#[test]
fn a_futex_in_an_installed_file_is_the_same_once_it_is_copied_up() {
    let expected = "syscall(SYS_futex, word, FUTEX_WAIT, 0, &(struct timespec){60, 0}) = 0\n";
    assert_follows_installed_files("futex", expected);
}

#[test]
fn a_linked_request_finds_an_earlier_ones_write_in_a_mapping() {
    assert_follows_installed_files("linked", "3 new\n3 new\n");
}

#[test]
fn the_holes_of_an_input_take_no_memory() {
    let bench = Bench::default();
    let file = File::create(bench.path("sparse")).unwrap();
    file.set_len(1 << 30).unwrap();
    file.write_all_at(b"data", 1 << 29).unwrap();
    let arguments = "if=/scenario/sparse bs=4 skip=134217728 count=1";
    let scenario =
        alone("dd", arguments).replace("general: {", "general: { memory_budget: 256 MiB,");
    bench.run(&scenario, "run", "--workers 1").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "data");
}

#[test]
fn the_holes_of_a_file_that_becomes_a_log_are_no_output() {
    let bench = Bench::default();
    let script = "import mmap, os
file = os.open('next', os.O_RDWR | os.O_CREAT)
os.posix_fallocate(file, 0, 10 << 20), os.ftruncate(file, 50 << 20)
with mmap.mmap(file, 0) as view: view[20 << 20:(20 << 20) + 3] = b'hi\\n'
os.rename('next', 'app.log'), os.unlink('app.log')";
    bench.write("script.py", script);
    let scenario = alone("python3", "-S /scenario/script.py")
        .replace("{ processes", "{ logs: [app.log], processes");
    bench.run(&scenario, "run", "").expect(0);
    let log = bench.output("run", "host", "log");
    assert!(log.starts_with("hi\n") && log.len() <= 4097, "{} bytes", log.len());
}
