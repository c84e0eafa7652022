//! `tidelock shrink`, on failures whose smallest scenario is known.

use tidelock_tests::{Bench, root};

/// Runs the scenario, which must fail, and shrinks it. The result must be the same for any number
/// of jobs, and must run as it is from another folder.
fn shrink(bench: &Bench, scenario: &str) -> String {
    bench.run(scenario, "large", "").expect(1);
    let small = bench.tidelock("shrink large --out small --jobs 4").expect(0).stdout;
    assert_eq!(bench.tidelock("shrink large --out serial --jobs 1").expect(0).stdout, small);
    let signature = |run: &str| bench.json(&format!("{run}/manifest.json"))["signature"].clone();
    assert_eq!(signature("small"), signature("large"));
    bench.tidelock("verify small").expect(0);
    bench.tidelock("replay small").expect(0);

    let elsewhere = Bench::default();
    elsewhere.run(&small, "run", "").expect(1);
    assert_eq!(elsewhere.digest("run"), bench.digest("small"));
    small
}

/// The hosts of the shrunk run.
fn hosts(bench: &Bench) -> Vec<String> {
    let manifest = bench.json("small/manifest.json");
    let hosts = manifest["hosts"].as_array().unwrap().iter();
    hosts.map(|host| host["name"].as_str().unwrap().to_owned()).collect()
}

fn faults(scenario: &str) -> Vec<&str> {
    scenario.lines().filter_map(|line| line.strip_prefix("  - { do: ")).collect()
}

#[test]
fn only_the_faults_the_time_and_the_host_that_matter_are_left() {
    let bench = Bench::default();
    // The third start of one host is fatal.
    bench.write("count.sh", "echo >> starts; test $1$(wc -l < starts) != 53 || exit 7; sleep 1d");
    let small = shrink(
        &bench,
        "general: { stop_time: 1h }
hosts:
  node:
    count: 9
    processes: [{ path: sh, args: '/scenario/count.sh {index}', expected_final_state: running }]
faults:
  - { do: restart, at: 20min..21min, hosts: node }
  - { do: restart, at: 22min..23min, hosts: node }
  - { do: partition, every: 1min, for: 5s, pick: 2 }
  - { do: clock_jump, every: 2min, by: 1s..9s }",
    );
    assert_eq!(hosts(&bench), ["node5"]);
    assert!(
        matches!(faults(&small)[..], [a, b] if a.starts_with("restart") && b.starts_with("restart")),
        "{small}"
    );
    assert!(small.contains("ip_addr: 12.0.0.6") && small.contains("count.sh, 5]"), "{small}");
    let ended_s = bench.json("small/manifest.json")["ended_ns"].as_u64().unwrap() / 1_000_000_000;
    // Both have moved as far as the first one's window allows, and the run ends with the second.
    let at_s = |fault: &str| fault.split(['s', ' ']).find_map(|word| word.parse::<u64>().ok());
    let times_s = Vec::from_iter(faults(&small).into_iter().filter_map(at_s));
    assert!(matches!(times_s[..], [1200, 1320..=1380]), "{small}");
    assert_eq!(ended_s, times_s[1] + 1, "{small}");
}

const WAITING: &str = "general: { stop_time: 1h }
host_option_defaults: { latency: 10ms }
hosts:
  bystander: { count: 5, processes: [{ path: 'true' }] }
  client: { processes: [{ path: ./stream, args: send server 1000, start_time: 5s }] }
  server: { processes: [{ path: ./stream, args: receive 1 }] }
";

/// With no client, or no time, the server would fail just as it does here.
#[test]
fn a_failure_is_not_traded_for_a_trivial_one_with_the_same_signature() {
    let bench = Bench::with_program("stream");
    let more =
        "faults: [{ do: pause, at: 5001ms, hosts: client }, { do: dns_failure, every: 9min }]";
    let small = shrink(&bench, &format!("{WAITING}{more}"));
    assert_eq!(bench.json("small/manifest.json")["signature"], "server/stream: running");
    assert_eq!(hosts(&bench), ["client", "server"]);
    assert!(matches!(faults(&small)[..], [only] if only.starts_with("pause")), "{small}");
    assert!(small.contains("stop_time: 14s"), "{small}");
}

#[test]
fn when_every_seed_fails_only_what_the_failing_host_never_notices_goes() {
    let bench = Bench::with_program("stream");
    shrink(&bench, &format!("{WAITING}checks: [{{ must_print: never, hosts: server }}]"));
    assert_eq!(hosts(&bench), ["client", "server"]);
}

/// The one try is an end so early that the second process might not start, which is refused.
#[test]
fn running_out_of_tries_is_not_a_failure_to_reproduce() {
    let bench = Bench::default();
    let scenario = "general: { stop_time: 1h }
hosts: { h: { processes: [{ path: 'false' }, { path: 'true', start_time: 0..9s }] } }";
    bench.run(scenario, "large", "").expect(1);
    bench.tidelock("shrink large --out small --tries 1").expect(0).says("the limit of --tries");
}

#[test]
fn a_run_that_passed_or_a_folder_that_exists_is_refused() {
    let bench = Bench::default();
    bench.run(&tidelock_tests::alone("true", ""), "passed", "").expect(0);
    bench.tidelock("shrink passed --out small").expect(2).says("no failure to keep");
    bench.run(&tidelock_tests::alone("false", ""), "failed", "").expect(1);
    bench.tidelock("shrink failed --out passed").expect(2).says("never overwrites");
    let names = std::fs::read_dir(bench.path("")).unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(names.filter(|name| name != Bench::CACHE).count(), 3);
}

/// Shrinks the first seed that fails. The result must pass once `# the bug` is gone from `program`.
fn shrink_and_fix(program: &str, scenario: &str) -> String {
    let bench = Bench::default();
    bench.write("app.py", program);
    let fails = |seed: &u64| {
        bench.run(scenario, &format!("run{seed}"), &format!("--seed {seed}")).code == Some(1)
    };
    let seed = (1..30).find(fails).expect("a seed fails");
    let small = bench.tidelock(&format!("shrink run{seed} --out small --jobs 2")).expect(0).stdout;
    let fixed = program.lines().filter(|line| !line.ends_with("# the bug"));
    bench.write("app.py", Vec::from_iter(fixed).join("\n"));
    bench.run(&small, "fixed", "").expect(0);
    small
}

const RUNNING: &str = "path: python3, expected_final_state: running, args: /scenario/app.py";

#[test]
fn the_quiet_period_is_kept_after_the_faults() {
    let program = "import socket, sys, time
link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM); link.bind(('', 80))
def store(value): open('value', 'wb', 0).write(value)
while sys.argv[1] == 'replica': store(link.recv(9))
for value in [b'1'] + [b'2'] * 999:
    time.sleep(1); store(value); link.sendto(value, ('replica', 80))
    if value == b'2': time.sleep(999)  # the bug";
    let scenario = format!(
        "general: {{ stop_time: 5 min, quiet_period: 30s }}
hosts:
  replica: {{ processes: [{{ {RUNNING} replica }}] }}
  primary: {{ processes: [{{ {RUNNING} primary }}] }}
faults: [{{ do: partition, at: 1500ms, for: 20s, hosts: primary }}]
checks: [{{ run: cmp primary/value replica/value }}]"
    );
    let small = shrink_and_fix(program, &scenario);
    assert!(small.contains("quiet_period: 30s") && small.contains("stop_time: 33s"), "{small}");
}

#[test]
fn a_fault_stays_in_its_window_and_a_client_gets_the_time_to_finish() {
    let program = "import socket, sys, time
listener = socket.create_server(('', 80))
while sys.argv[1] == 'server': listener.accept()[0].close()
for second in range(40):
    try: time.sleep(1); socket.create_connection(('server', 80), 1)
    except OSError:
        sys.exit(1)  # the bug
        if second < 10: sys.exit(1)";
    let scenario = format!(
        "general: {{ stop_time: 1h }}
hosts:
  server: {{ processes: [{{ {RUNNING} server }}] }}
  client: {{ processes: [{{ path: python3, args: /scenario/app.py client }}] }}
faults: [{{ do: partition, at: 20s..30s, for: 5s, hosts: server }}]"
    );
    let small = shrink_and_fix(program, &scenario);
    assert!(small.contains("at: 20s") && small.contains("stop_time: 112s"), "{small}");
}

#[test]
fn a_replica_that_is_needed_only_during_a_fault_is_kept() {
    let program = "import socket, sys
listener = socket.create_server(('', 80))
while sys.argv[1] == 'replica': listener.accept()[0].close()
answers = 0
for index in range(3):
    try: socket.create_connection((f'db{index}', 80), 1); answers += 1
    except OSError:
        if index == 0: break  # the bug
        continue
sys.exit(answers < 2)";
    let replica = format!("processes: [{{ {RUNNING} replica }}]");
    let group = format!("db: {{ count: 3, {replica} }}");
    let apart = [0, 1, 2].map(|index| format!("db{index}: {{ {replica} }}")).join("\n  ");
    for replicas in [group, apart] {
        let scenario = format!(
            "general: {{ stop_time: 20s }}
hosts:
  {replicas}
  idle: {{ processes: [{{ path: python3, args: -c pass }}] }}
  client: {{ processes: [{{ path: python3, args: /scenario/app.py client, start_time: 2s }}] }}
faults: [{{ do: crash, at: 1s, hosts: db0 }}]"
        );
        assert!(!shrink_and_fix(program, &scenario).contains("idle"));
    }
}

#[test]
fn the_restart_that_ends_a_kill_is_kept_and_so_is_the_date() {
    let program = "import socket, sys, time
listener = socket.create_server(('', 80))
while sys.argv[1] == 'server': listener.accept()[0].close()
time.sleep(4)
for attempt in range(9):
    try: socket.create_connection(('server', 80), 1); sys.exit(time.time() < 2.5e9)
    except OSError:
        break  # the bug
        time.sleep(1)
sys.exit(1)";
    let scenario = format!(
        "general: {{ stop_time: 60s, quiet_period: 30s }}
hosts:
  server: {{ processes: [{{ {RUNNING} server }}] }}
  client: {{ processes: [{{ path: python3, args: /scenario/app.py client }}] }}
faults:
  - {{ do: clock_jump, at: 0, by: 10000d }}
  - {{ do: kill, at: 3500ms, hosts: server }}
  - {{ do: restart, at: 7s, hosts: server }}
  - {{ do: restart, at: 20s, hosts: server }}"
    );
    let small = shrink_and_fix(program, &scenario);
    assert_eq!(faults(&small).len(), 3, "{small}");
}

#[test]
fn any_failure_can_be_kept_and_what_was_removed_is_said() {
    let bench = Bench::default();
    let scenario = "general: { stop_time: 1h }
hosts:
  early: { processes: [{ path: sh, args: -c 'exit 3' }] }
  late: { processes: [{ path: sh, args: -c 'sleep 5; exit 4' }] }";
    bench.run(scenario, "large", "").expect(1);
    let shrink = |part| bench.tidelock(&format!("shrink large --out small --failure {part}"));
    shrink("exited").expect(2).says("early: exited with 3\n  late: exited with 4");
    shrink("4").expect(0).says("removed the hosts early").says("removed the time from 6.0");
    assert_eq!(bench.json("small/manifest.json")["signature"], "late: exited with 4");
}

#[test]
fn a_fetched_run_whose_inputs_have_changed_takes_them_from_its_store() {
    let bench = Bench::default();
    bench.write("s/app.sh", "exit 3");
    bench.write("s/s.yaml", tidelock_tests::alone("sh", "/scenario/app.sh"));
    bench.tidelock("sweep s/s.yaml --seeds 1 --store store").expect(1);
    bench.write("s/app.sh", "exit 0");
    bench.tidelock("fetch store --seed 1 --out large").expect(0);
    bench.tidelock("shrink large --out small").expect(0).says("stop_time: 1s");
    assert_eq!(bench.json("small/manifest.json")["signature"], "host: exited with 3");
    bench.tidelock("replay small").expect(0);
}

/// The run sees no secret, and would if its fault were left out.
#[test]
fn the_result_holds_no_file_that_the_original_did_not_read() {
    for look in ["cat /scenario/mine/key", "echo /scenario/mine/*", "readlink /scenario/mine/link"]
    {
        let bench = Bench::default();
        bench.write("mine/key", "canary");
        std::os::unix::fs::symlink("canary", bench.path("mine/link")).unwrap();
        let script =
            format!("test -e seen || {{ touch seen; sleep 1.5; {look}; }}; sleep 0.1; exit 3");
        bench.write("app.sh", script);
        let scenario = tidelock_tests::alone("sh", "/scenario/app.sh");
        bench.run(&(scenario + "faults: [{ do: restart, at: 1s }]"), "large", "").expect(1);
        bench.tidelock("shrink large --out small").expect(0).says("restart");
        assert_eq!(bench.output("small", "host", "stdout"), "");
        bench.tidelock("shrink large --out trusted --allow-checkers").expect(0);
        assert_ne!(bench.output("trusted", "host", "stdout"), "");
    }
}

/// The client fails in any case, and the control would need `spare` only for one value of the secret.
#[test]
fn a_secret_does_not_decide_which_hosts_the_result_keeps() {
    let scenario = "general: { stop_time: 9s }
hosts:
  client: { processes: [{ path: bash, args: /scenario/app.sh }] }
  spare: { processes: [] }
faults: [{ do: restart, at: 1s, hosts: client }]";
    let script = "test -e seen && exit 3; touch seen; sleep 2
        read bit < /scenario/secret; ((bit)) || echo > /dev/udp/spare/9";
    let kept = ["0", "1"].map(|secret| {
        let bench = Bench::default();
        bench.write("secret", secret);
        bench.write("app.sh", script);
        bench.run(scenario, "large", "").expect(1);
        bench.tidelock("shrink large --out small").expect(0);
        hosts(&bench)
    });
    assert_eq!(kept[0], kept[1]);
}

/// More than half of all seeds lose writes, so a change that reshuffles them all is harmless.
#[test]
fn redis_loses_writes_in_a_partition_and_etcd_under_the_same_faults_does_not() {
    let (bench, example) = (Bench::default(), root().join("examples/lost-writes"));
    let on = |store: &str, arguments: &str| {
        let mut command = bench.command(arguments.split(' '));
        tidelock_tests::execute(command.arg(example.join(format!("{store}.yaml"))))
    };
    on("redis", "sweep --seeds 1..24 --store redis").expect(1).says("check `no write is lost`");
    let results = bench.tidelock("results redis --json").expect(0).stdout;
    let results = results.lines().map(|line| line.parse::<serde_json::Value>().unwrap());
    let lossy = results.filter(|result| result["cause"] == "check `no write is lost`");
    let seeds: Vec<String> = lossy.map(|result| result["seed"].to_string()).collect();

    bench.tidelock(&format!("fetch redis --seed {} --out large", seeds[0])).expect(0);
    let small = bench.tidelock("shrink large --out small").expect(0).stdout;
    let left = faults(&small);
    assert!(left.len() <= 3 && left.iter().any(|it| it.starts_with("partition")), "{small}");

    let faults_of = |run: &str| bench.tidelock(&format!("trace faults {run}")).expect(0).stdout;
    for seed in seeds.iter().take(3) {
        on("etcd", &format!("run --seed {seed} --out etcd{seed}")).expect(0);
    }
    assert_eq!(faults_of(&format!("etcd{}", seeds[0])), faults_of("large"));
}

#[test]
fn a_nat_that_matters_is_kept_with_its_settings() {
    let bench = Bench::default();
    // The server answers late, and the mapping of one client has expired by then.
    bench.write(
        "late.py",
        "import socket, sys, time
udp = socket.socket(type=socket.SOCK_DGRAM)
if sys.argv[1] == 'server':
    udp.bind(('', 7)), udp.sendto(b'late', (udp.recvfrom(9), time.sleep(20))[0][1]), time.sleep(99)
udp.connect(('server', 7)), udp.send(b'?'), udp.settimeout(30), print(udp.recv(9))",
    );
    bench.write("client.sh", "test $1 != 4 || exec /usr/bin/python3 /scenario/late.py client");
    let small = shrink(
        &bench,
        "general: { stop_time: 1min, keep_times: [/usr/lib/*.py] }
host_option_defaults: { queue: { type: codel, limit: 64 KiB }, congestion_control: reno }
checks: [{ must_not_print: TimeoutError }]
hosts:
  client:
    count: 6
    behind: router
    processes: [{ path: sh, args: '/scenario/client.sh {index}', start_time: 1s }]
  router: { count: 3, nat: { type: symmetric, udp_timeout: 10s } }
  server:
    processes: [{ path: /usr/bin/python3, args: /scenario/late.py server, expected_final_state: running }]",
    );
    assert_eq!(hosts(&bench), ["client4", "router1", "server"], "{small}");
    assert!(small.contains("udp_timeout: 10s") && small.contains("type: codel"), "{small}");
}

#[test]
fn a_power_cut_during_a_stall_becomes_one_at_that_call() {
    let bench = Bench::default();
    bench.write(
        "swap.sh",
        "[ -e a ] && exit 1\nsleep 1; touch a; sync; mv a b; sync; exec sleep 99",
    );
    let scenario = "general: { stop_time: 10s }
hosts: { h: { processes: [{ path: sh, args: /scenario/swap.sh, expected_final_state: running }] } }
faults:
  - { do: stall, before_call: renameat2, nth: 1, between: 500ms..2s, for: 2s }
  - { do: crash, at: 1500ms, for: 100ms }";
    let small = shrink(&bench, scenario);
    assert!(
        small.contains("do: crash, before_call") && small.matches("do: ").count() == 1,
        "{small}"
    );
}

/// Either jump of the clock sets off a bug. The first bug hides the second, which has its signature.
#[test]
fn another_bug_that_ends_alike_does_not_stand_in_for_the_first() {
    let date = "sleep 2; set -- $(date '+%H %Y')";
    let said = format!(
        "{date}; [ $1 = 00 ] || {{ echo bad hour; exit 7; }}; [ $2 = 2027 ] || {{ echo bad year; exit 7; }}"
    );
    for (program, script, checks) in [
        ("sh", "sleep 2; [ $(date +%H) = 00 ] || exit 7; [ $(date +%Y) = 2027 ] || exit 7", ""),
        ("sh", &said, ""),
        ("sh", &said.replace("exit 7", "exit 0"), "checks: [{ must_not_print: bad }]"),
        ("./two_bugs", "", ""),
    ] {
        let bench = Bench::with_program("two_bugs");
        bench.write("app", script);
        let scenario = format!(
            "general: {{ stop_time: 5s }}
hosts: {{ host: {{ processes: [{{ path: {program}, args: /scenario/app }}] }} }}
faults: [{{ do: clock_jump, at: 1s, by: 400d }}, {{ do: clock_jump, at: 1s, by: 1h }}]\n{checks}"
        );
        bench.run(&scenario, "large", "").expect(1);
        let small = bench.tidelock("shrink large --out small --jobs 2").expect(0).stdout;
        assert!(
            matches!(faults(&small)[..], [fault] if fault.contains("by: 3600s")),
            "{script}: {small}"
        );
    }
}

/// A restart is fatal one time in thirty, by random numbers that every earlier strike shifts.
fn lottery() -> Bench {
    let bench = Bench::default();
    bench.write(
        "app.sh",
        "[ -e seen ] && [ $(($(date +%s%N | cksum | cut -d' ' -f1) % 30)) = 0 ] && exit 7
        touch seen; while sleep 0.1; do :; done",
    );
    let scenario = "general: { stop_time: 1min, stop_at_first_failure: true }
hosts: { node: { count: 3, processes: [{ path: sh, args: /scenario/app.sh, expected_final_state: running }] } }
chaos: { may_fail: [node], longest_outage: 1s, without: [disk_full, io_error, failed_sync] }";
    let has_many_strikes = |seed: &u32| {
        std::fs::remove_dir_all(bench.path("large")).ok();
        bench.run(scenario, "large", &format!("--seed {seed}")).code == Some(1)
            && faults(&bench.tidelock("trace scenario large").stdout).len() > 300
    };
    (1..100).find(has_many_strikes).expect("a seed fails late");
    bench
}

#[test]
fn a_failure_that_needs_luck_loses_nearly_all_its_strikes() {
    let bench = lottery();
    let small = bench.tidelock("shrink large --out small --jobs 4 --tries 400").expect(0).stdout;
    assert!(faults(&small).len() < 10, "{small}");
    assert!(!bench.path("small.best.yaml").exists());
}

#[test]
fn the_best_so_far_outlasts_a_kill_and_is_stored_after_an_interrupt() {
    use std::process::Stdio;

    use rustix::process::{Pid, Signal, kill_process};

    let bench = lottery();
    for (signal, out) in [(Signal::KILL, "killed"), (Signal::INT, "stopped")] {
        let mut command = bench.command(["shrink", "large", "--jobs", "1", "--out", out]);
        let mut child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        let best = || std::fs::read_to_string(bench.path(format!("{out}.best.yaml")));
        while !best().is_ok_and(|text| faults(&text).len() < 250) {
            assert!(child.try_wait().unwrap().is_none());
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        kill_process(Pid::from_child(&child), signal).unwrap();
        if child.wait().unwrap().code() == Some(4) {
            assert!(faults(&bench.tidelock("trace scenario stopped").expect(0).stdout).len() < 250);
            assert_eq!(bench.json("stopped/manifest.json")["outcome"], "failed");
        } else {
            assert_eq!(signal, Signal::KILL);
            bench.run(&best().unwrap(), "again", "").expect(1).says("exited with 7");
        }
    }
}

#[test]
fn the_smallest_so_far_is_the_result_when_the_core_time_is_used_up() {
    let bench = lottery();
    let ended = bench.tidelock("shrink large --out small --core-time 1ms").expect(0);
    let small = ended.says("in 0 tries, when --core-time was used up").stdout;
    bench.run(&small, "again", "").expect(1).says("exited with 7");
    assert!(!bench.path("small.best.yaml").exists());
}

#[test]
fn a_failure_that_needs_only_the_last_incident_is_shrunk_in_few_tries() {
    let bench = Bench::default();
    bench.write(
        "app.sh",
        "[ -e old ] && exit 7\nsleep 3; touch old; sync; while sleep 0.1; do :; done",
    );
    let scenario = "general: { stop_time: 1min, stop_at_first_failure: true }
hosts: { node: { count: 3, processes: [{ path: sh, args: /scenario/app.sh, expected_final_state: running }] } }
chaos: { may_fail: [node], between: 5s..50s }";
    let has_many_strikes = |seed: &u32| {
        std::fs::remove_dir_all(bench.path("large")).ok();
        bench.run(scenario, "large", &format!("--seed {seed}")).stderr.contains("exited with 7")
            && faults(&bench.tidelock("trace scenario large").stdout).len() > 100
    };
    (1..100).find(has_many_strikes).expect("a seed fails late");
    let small = bench.tidelock("shrink large --out small --tries 4").expect(0).stdout;
    assert!(faults(&small).len() < 10, "{small}");
}
