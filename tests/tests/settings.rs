//! What a scenario can set up without a wrapper script, and what a user sees while it runs.

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use tidelock_tests::{Bench, alone, native};

#[test]
fn a_host_has_its_own_files_user_and_environment_at_every_boot() {
    let bench = Bench::default();
    bench.write("node.conf", "id = {index+1}\npeers = {others:db:,:{address}}\n");
    bench.write("site1/page", "one\n");
    bench.write("site0/page", "zero\n");
    let scenario = r#"
general: { stop_time: 1 min }
host_option_defaults: { environment: { A: default, B: default } }
hosts:
  db:
    count: 2
    user: "70:71"
    groups: [5]
    hostname: node-{index}
    environment: { B: "{name}" }
    files:
      /etc/app/node.conf: { template: node.conf, mode: 600 }
      /srv/site: { bind: "site{index}" }
      /cache: { type: tmpfs }
      /var/run/secrets/key: { text: "key\n", owner: "1:2" }
      start: { text: ". /scenario/script", mode: 755 }
    processes: [{ path: sh, args: -ec ~/start, working_directory: /srv/site, runs: at_each_boot }]
faults: [{ do: crash, at: 10s, for: 1s }]"#;
    bench.write(
        "script",
        "echo $A $B $(hostname) $(id -u) $(id -G) $PWD $(ls /cache) $(stat -c %a:%u:%g /etc/app/* /run/secrets/*)
         cat /etc/app/node.conf page /run/secrets/key; echo more >> page; : > /cache/lost; sync",
    );
    bench.run(scenario, "out", "").expect(0);
    let boot = |page| {
        format!(
            "default db1 node-1 70 71 5 /srv/site 600:70:70 644:1:2\nid = 2\npeers = 12.0.0.1\n{page}key\n"
        )
    };
    assert_eq!(bench.output("out", "db1", "stdout"), boot("one\n") + &boot("one\nmore\n"));
    assert_eq!(fs::read(bench.path("site1/page")).unwrap(), b"one\n");
}

#[test]
fn a_bound_file_is_ordinary_outside_a_container() {
    let bench = Bench::default();
    bench.write("app.conf", "old\n");
    let scenario = "general: { stop_time: 1s }
hosts: { h: { files: { /etc/app.conf: { bind: app.conf } },
              processes: [{ path: sh, args: [-ec, 'sed -i s/old/new/ /etc/app.conf; cat /etc/app.conf'] }] } }";
    bench.run(scenario, "out", "").expect(0);
    assert_eq!(bench.output("out", "h", "stdout"), "new\n");
}

#[test]
fn groups_aliases_and_records_resolve_with_real_resolvers() {
    let bench = Bench::default();
    bench.write(
        "script",
        "for name in db many shared www.example a.b.apps.example; do getent ahostsv4 $name | grep STREAM | wc -l; done
         getent ahostsv6 db | grep -c fd00
         for question in 'SRV _db._tcp.example' 'TXT example' 'MX example'; do
           busybox nslookup -type=$question | grep = | cut -d= -f2- | sort
         done",
    );
    let scenario = "
general: { stop_time: 1 min }
dns:
  records:
    - { name: _db._tcp.example, type: SRV, value: '0 5 2380 {name}', hosts: db }
    - { name: www.example, type: CNAME, value: db }
    - { name: '*.apps.example', type: A, value: '{address:db1}' }
    - { name: example, type: TXT, value: 'peers {names:db}' }
    - { name: example, type: MX, value: 10 db0 }
hosts:
  db: { count: 2, aliases: [shared], processes: [] }
  many: { count: 100, processes: [] }
  host: { aliases: [shared], processes: [{ path: sh, args: /scenario/script }] }";
    bench.run(scenario, "out", "").expect(0);
    let expected =
        "2\n100\n3\n2\n1\n6\n 0 5 2380 db0\n 0 5 2380 db1\n \"peers db0,db1\"\n 10 db0\n";
    assert_eq!(bench.output("out", "host", "stdout"), expected);
}

#[test]
fn a_group_begins_elsewhere_for_each_host_that_asks_though_each_has_a_subnet() {
    let bench = Bench::default();
    let scenario = "
general: { stop_time: 1 min, subnet_per_host: 24 }
hosts:
  db: { count: 4 }
  client: { count: 4, processes: [{ path: busybox, args: nslookup -type=A db }] }";
    bench.run(scenario, "out", "").expect(0);
    let answers = (0..4).map(|index| bench.output("out", &format!("client{index}"), "stdout"));
    assert_eq!(std::collections::BTreeSet::from_iter(answers).len(), 4);
}

#[test]
fn a_log_counts_as_output_and_files_are_kept_from_anywhere() {
    let bench = Bench::default();
    bench.write(
        "script",
        "mkdir /var/lib/app; echo state > /var/lib/app/state; echo litter > /var/lib/litter
         printf 'all is ' > /tmp/a.log; echo other > /tmp/b.log; sleep 2; echo well >> /tmp/a.log
         echo panic >> /tmp/b.log; echo rotated > /tmp/b.log; sleep 99",
    );
    let scenario = "
general: { stop_time: 1 min }
hosts:
  host:
    logs: [/tmp/*.log, /var/log/misspelt]
    keep: [/var/lib/app]
    processes: [{ path: sh, args: /scenario/script, ready: { prints: all is well }, expected_final_state: running }]
checks: [{ must_print: ^all is well$, by: 3s }, { must_not_print: panic }]";
    let ended = bench.run(scenario, "out", "").expect(1).says("printed \"panic\"");
    let ended = ended.says("no file that matches the log /var/log/misspelt");
    assert_eq!(ended.stderr.matches("failed:").count(), 2, "{}", ended.stderr);
    let kept = ["tmp/a.log", "tmp/b.log", "var/lib/app/state"];
    assert_eq!(
        bench.files("out/hosts/host/rootfs"),
        kept.map(|it| bench.path("out/hosts/host/rootfs").join(it))
    );
    bench.tidelock("replay out").expect(0);
}

#[test]
fn no_line_of_a_log_escapes_the_checks_however_it_got_there() {
    let outcome = |program: &str, args: &str, script: &str| {
        let bench = Bench::default();
        bench.write("script", script);
        let settings =
            "host_option_defaults: { logs: ['*.log'] }\nchecks: [{ must_not_print: ^panic$ }]";
        bench.run(&(alone(program, args) + settings), "out", "")
    };
    for script in [
        "exec > new; mv new a.log; echo panic",
        "echo panic > new; mv new a.log; rm a.log",
        "seq 50000 > new; echo panic >> new; ln new a.log",
        ": > a.log; ln a.log current; echo panic >> current",
        "ln -s real a.log; echo panic > a.log",
        "exec > real; ln -s real a.log; echo panic",
        "printf half > a.log; echo panic > a.log",
        "exec >> a.log; printf pan; : > a.log; echo ic",
        "head -c 40000 /dev/zero > long; exec 3> a.log; printf %s $(tr '\\0' x < long) >&3; echo panic > b.log",
        "sh -c 'printf half >> a.log; kill -9 $$'; echo panic >> a.log",
        "sh -c 'printf half >> a.log; exit 1'; echo panic >> a.log",
        "ln -s real a.log; echo panic > real",
        "echo well > real; ln -s real a.log; mv real old; echo panic > real",
        "echo well > real; ln -s real a.log; echo panic > new; mv new real",
        "printf %40000s x > a.log; echo panic > a.log",
        "mkdir all.log; echo panic > all.log/today",
    ] {
        outcome("sh", "/scenario/script", script).expect(1).says("printed \"panic\"");
    }
    let rewind = "f = open('a.log', 'wb', 0); f.write(b'half'); f.seek(0); f.write(b'panic\\n')";
    outcome("python3", "-S /scenario/script", rewind).expect(1).says("printed \"panic\"");
    let shared_line = "printf %40000s x >> a.log; /bin/echo panic >> a.log";
    outcome("sh", "/scenario/script", shared_line).expect(0);
    outcome("sh", "/scenario/script", "echo panic > other; echo well > a.log").expect(0);
    let map = "import mmap, os\nf = open('a', 'w+b'); f.truncate(9)\n";
    let (rename, mmap) = ("os.rename('a', 'a.log')\n", "m = mmap.mmap(f.fileno(), 9)\n");
    for script in [[map, rename, mmap], [map, mmap, rename]] {
        outcome("python3", "-S /scenario/script", &script.concat()).expect(3).says("MappedLog");
    }
}

#[test]
fn a_line_with_no_newline_counts_from_when_it_was_written() {
    let outcome = |script: &str| {
        let settings = "host_option_defaults: { logs: [a.log] }
checks: [{ must_print: ^done$, by: 2s }]";
        Bench::default().run(&(alone("sh", &format!("-c '{script}'")) + settings), "out", "")
    };
    outcome("printf done > a.log").expect(0);
    outcome("printf done; sleep 3; echo done >&2").expect(0);
    outcome("printf do > a.log; sleep 3; printf ne >> a.log").expect(1);
    outcome("printf done > a.log; sleep 3; echo less >> a.log").expect(1);
}

#[test]
fn a_directory_that_is_moved_into_a_kept_path_is_kept_whole() {
    let bench = Bench::default();
    bench.write("data/seed/deep/file", "moved");
    bench.write("data/untouched", "");
    let settings = "host_option_defaults: { keep: [/data], files: { /data: { bind: data } } }";
    bench.run(&(alone("mv", "/data/seed /data/live") + settings), "out", "").expect(0);
    let kept = bench.path("out/hosts/host/rootfs/data");
    assert_eq!(fs::read_to_string(kept.join("live/deep/file")).unwrap(), "moved");
    assert!(!kept.join("untouched").exists());
}

#[test]
fn kept_files_never_take_the_place_of_a_hosts_own() {
    let bench = Bench::default();
    let script = "-c 'mkdir -p rootfs/tmp; echo my own > rootfs/tmp/k; echo kept > /tmp/k'";
    let scenario = alone("sh", script) + "host_option_defaults: { keep: [/tmp/k] }";
    bench.run(&scenario, "out", "").expect(0).says("kept files are in `rootfs_`");
    let read = |top| fs::read_to_string(bench.path(format!("out/hosts/host/{top}/tmp/k"))).unwrap();
    assert_eq!(["rootfs", "rootfs_"].map(read), ["my own\n", "kept\n"]);
}

#[test]
fn a_working_directory_that_was_replaced_is_found_by_its_path() {
    let scenario = "
general: { stop_time: 9s }
faults: [{ do: crash, at: 2s, for: 1s }]
hosts:
  host:
    processes:
      - { path: sh, args: -e /scenario/script, runs: once }
      - { path: grep, args: -x saved state, start_time: 5s }";
    let ways = [
        "rm -rf ~; mkdir ~",
        "mkdir $HOME.new; mv ~ $HOME.old; mv $HOME.new ~",
        "mkdir $HOME.new; rm -rf ~; ln -s $HOME.new ~",
    ];
    for way in ways {
        let bench = Bench::default();
        bench.write("script", format!("echo stale > state; {way}; echo saved > ~/state; sync"));
        bench.run(scenario, "out", "").expect(0);
        assert_eq!(fs::read_to_string(bench.path("out/hosts/host/state")).unwrap(), "saved\n");
    }
    let bench = Bench::default();
    let gone = alone("sh", "-c 'echo stale > state; mv ~ $HOME.old'");
    bench.run(&gone, "out", "").expect(0).says("its working directory is gone");
    assert!(!bench.path("out/hosts/host/state").exists());
}

/// Only root can read the cluster that Debian's package makes, so others check just the account.
#[test]
fn an_account_has_its_real_home_groups_and_files() {
    let bench = Bench::default();
    let is_root = rustix::process::geteuid().is_root();
    let mut script =
        "echo ~postgres $(id -Gn postgres) $(stat -c %U:%a /var/lib/postgresql/*/main)\n"
            .to_owned();
    if is_root {
        script += "service postgresql start >&2; su - postgres -c 'psql -Atc \"select 6 * 7\"'";
    }
    bench.write("script", script);
    let settings = "host_option_defaults: { user: root, accounts: [postgres] }";
    bench.run(&(alone("sh", "-e /scenario/script") + settings), "out", "").expect(0);
    let expected = "/var/lib/postgresql postgres ssl-cert postgres:700\n".to_owned();
    assert_eq!(bench.output("out", "host", "stdout"), expected + if is_root { "42\n" } else { "" });
}

#[test]
fn an_accounts_directory_in_run_is_made_at_each_boot_and_its_files_name_it() {
    let scenario = "
general: { stop_time: 1 min }
faults: [{ do: crash, at: 10s, for: 1s }]
hosts:
  host:
    user: root
    accounts: [other, postgres]
    files: { /etc/key: { text: '', mode: 400, owner: postgres } }
    processes: [{ path: stat, args: '-c %U:%G:%a /run/postgresql /etc/key', runs: at_each_boot }]";
    let bench = Bench::default();
    bench.run(scenario, "out", "").expect(0);
    let printed = bench.tidelock("trace output out").stdout;
    for line in ["postgres:postgres:2775", "postgres:postgres:400"] {
        assert_eq!(printed.matches(line).count(), 2, "{printed}");
    }
    let misspelt = scenario.replace("owner: postgres", "owner: postgre");
    bench.run(&misspelt, "refused", "").expect(2).says("host has no account `postgre`");
}

/// It needs the group `postdrop`, of which its account is no member, and logs only to syslog.
#[test]
fn postfix_starts_with_its_account_and_says_why_not_without() {
    let scenario = "
general: { stop_time: 1 min }
hosts:
  mail:
    user: root
    accounts: [postfix]
    files:
      /etc/postfix/main.cf: { text: \"compatibility_level=3.6\\nmyhostname=mail.test\\nalias_maps=\\n\" }
    processes: [{ path: service, args: postfix start }]
  client: { processes: [{ path: curl, args: -sS -X NOOP smtp://mail, start_time: 20s }] }
checks: [{ must_print: 'postfix/smtpd.* connect from client', hosts: mail }]";
    let bench = Bench::default();
    bench.run(scenario, "out", "").expect(0);
    let ended = bench.run(&scenario.replace("[postfix]", "[]"), "failed", "");
    ended.expect(1).says("went to syslog").says("unknown user name value: postfix");
}

#[test]
fn a_syslog_daemon_of_the_hosts_own_takes_over_dev_log() {
    let script = "logger first; busybox syslogd -O /tmp/messages; sleep 1; logger second; sleep 1; cat /tmp/messages";
    let bench = Bench::default();
    bench.write("script", script);
    bench.run(&alone("sh", "-e /scenario/script"), "out", "").expect(0);
    let (all, own) =
        (bench.tidelock("trace output out").stdout, bench.output("out", "host", "stdout"));
    assert!(own.contains("second") && !own.contains("first"), "{own}");
    assert_eq!(["first", "second"].map(|word| all.matches(word).count()), [1, 1], "{all}");
}

#[test]
fn a_process_can_wait_for_another_only_to_start() {
    let scenario = "
general: { stop_time: 1 min }
hosts:
  a: { processes: [{ path: sleep, args: 20, start_time: 5s }] }
  b: { processes: [{ path: date, args: +%S, after: 'a:started', expected_final_state: running, may_exit: true }] }";
    let bench = Bench::default();
    bench.run(scenario, "out", "").expect(0);
    assert_eq!(bench.output("out", "b", "stdout"), "05\n");
    bench.run(&scenario.replace("+%S", "--wrong"), "failed", "").expect(1).says("exited with 1");
}

#[test]
fn following_shows_all_output_and_changes_nothing() {
    let (bench, scenario) =
        (Bench::default(), alone("sh", "-c 'seq 2000; sleep 3; printf last >&2'"));
    let followed = bench.run(&scenario, "followed", "--follow").expect(0).says("s host: last\n");
    let lines = followed
        .stderr
        .lines()
        .filter_map(|line| line.split_once(" host: ")?.1.parse::<u32>().ok());
    assert!(lines.eq(1..=2000), "{}", followed.stderr);
    assert!(!bench.run(&scenario, "plain", "").expect(0).stderr.contains("host: "));
    assert_eq!(bench.digest("followed"), bench.digest("plain"));
}

#[test]
fn an_attempt_with_no_result_shows_the_last_lines() {
    let bench = Bench::default();
    let scenario = alone(
        "sh",
        "-c 'for i in $(seq 500); do echo line $i; done; i=0; while :; do i=$((i+1)); done'",
    );
    bench.write("scenario.yaml", native(&scenario.replace("10 min", "10 min, cpu_budget: 12s")));
    let mut child = bench.command(["run", "scenario.yaml"]).stderr(Stdio::piped()).spawn().unwrap();
    // The warning of a busy loop shows that all the lines have been printed.
    let (mut stderr, mut said) = (BufReader::new(child.stderr.take().unwrap()), String::new());
    while !said.contains("warning") && stderr.read_line(&mut said).unwrap() > 0 {}
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    stderr.read_to_string(&mut said).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(4), "{said}");
    assert!(said.contains("host: line 496\n") && said.contains("host: line 500\n"), "{said}");
    assert!(!said.contains("line 495"), "{said}");
}

#[test]
fn python_compiles_nothing_that_is_installed_and_is_told_a_cure_for_the_rest() {
    let (bench, scenario) = (Bench::default(), alone("python3", "-c 'import asyncio, argparse'"));
    bench.run(&scenario, "installed", "").expect(0);
    let opened =
        bench.tidelock("trace syscalls installed --call openat").expect(0).says("argparse.");
    // Debian's `sitecustomize.py` is a link into `/etc`.
    let opened = opened.stdout.replace("sitecustomize.py", "");
    assert!(!opened.contains(".py\""), "{opened}");
    bench.tidelock("replay installed").expect(0);

    bench.write("own/large.py", "x = 1\n".repeat(100_000));
    let mut compiler = std::process::Command::new("/usr/bin/python3");
    tidelock_tests::execute(compiler.args(["-m", "compileall"]).arg(bench.path("own"))).expect(0);
    bench.write("own/main.py", "import large");
    let scenario = alone("python3", "/scenario/own/main.py");
    bench.run(&scenario, "slow", "").expect(0).says("add `keep_times: ['*.py']`");
    let cured = bench.run(&scenario.replace("10 min", "10 min, keep_times: ['*.py']"), "fast", "");
    assert!(!cured.expect(0).stderr.contains("Python"));
}
