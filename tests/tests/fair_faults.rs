//! Chaos does only what Linux and a real installation could, and no listed fault is lost in silence.

use std::collections::BTreeSet;

use tidelock_tests::Bench;

#[test]
fn on_loopback_chaos_cuts_a_read_between_segments_and_never_inside_one() {
    let bench = Bench::with_program("whole_segments");
    let scenario = "general: { stop_time: 1min, stop_after: h }
hosts: { h: { processes: [{ path: ./whole_segments }] } }
chaos: { between: 0.1s..4s }";
    let mut lengths = BTreeSet::new();
    for seed in 1..=12 {
        let run = format!("run{seed}");
        bench.run(scenario, &run, &format!("--seed {seed}")).expect(0);
        lengths.extend(
            bench.output(&run, "h", "stdout").lines().map(|line| line.parse::<u32>().unwrap()),
        );
    }
    assert_eq!(Vec::from_iter(lengths), [6, 12, 18]);
}

#[test]
fn between_hosts_chaos_also_cuts_a_read_where_a_smaller_segment_would_end() {
    let bench = Bench::default();
    bench.write(
        "app.py",
        "import socket, sys, time
if sys.argv[1] == 'sender':
    peer = socket.create_server(('', 80)).accept()[0]
    for _ in range(200): peer.send(bytes(100)); peer.recv(1); time.sleep(0.02)
else:
    peer = socket.create_connection(('sender', 80))
    for _ in range(200):
        print(got := len(peer.recv(100)))
        while got < 100: got += len(peer.recv(100))
        peer.send(b'.')",
    );
    let scenario = "general: { stop_time: 2min }
hosts:
  sender: { processes: [{ path: python3, args: /scenario/app.py sender }] }
  reader: { processes: [{ path: python3, args: /scenario/app.py reader, start_time: 1s }] }
chaos: { between: 2s..6s }";
    let mut lengths = BTreeSet::new();
    for seed in 1..=12 {
        let run = format!(".tidelock-{seed}");
        bench.run(scenario, &run, &format!("--seed {seed}")).expect(0);
        let output = bench.output(&run, "reader", "stdout");
        lengths.extend(output.lines().map(|line| line.parse::<u32>().unwrap()));
    }
    assert_eq!((lengths.first(), lengths.last()), (Some(&48), Some(&100)));
}

#[test]
fn what_was_installed_before_chaos_begins_survives_its_power_cuts() {
    let bench = Bench::default();
    bench.write(
        "entry.sh",
        "[ -e $1.version ] || { echo 1 > $1.version; sync; echo trust > $1.conf; }
grep -q trust $1.conf || exit 1; echo ready; exec sleep 1000",
    );
    let scenario = |without: &str| {
        let keys = "path: sh, ready: { prints: ready }, expected_final_state: running";
        format!(
            "general: {{ stop_time: 1min }}
hosts:
  db:
    dirty_expire: 10min
    processes:
      - {{ {keys}, args: /scenario/entry.sh early }}
      - {{ {keys}, args: /scenario/entry.sh late, start_time: 20s }}
chaos: {{ may_fail: [db], without: [disk_full, io_error, failed_sync, kill, {without}] }}"
        )
    };
    bench.write("fair.yaml", scenario(""));
    bench.write("harsh.yaml", scenario("sync"));
    bench.tidelock("sweep harsh.yaml --seeds 1..30 --store harsh").expect(1).says("exited with 1");
    bench.tidelock("sweep fair.yaml --seeds 1..30 --store fair").expect(0);

    bench.run(&scenario(""), "chaotic", "").expect(0);
    let written = bench.tidelock("trace scenario chaotic").expect(0).stdout;
    assert_eq!(written.matches("do: sync").count(), 2, "{written}");
    bench.run(&written, "written", "").expect(0);
    assert_eq!(bench.digest("written"), bench.digest("chaotic"));
}

#[test]
fn a_fault_that_never_strikes_is_named_by_a_run_and_fails_a_sweep_and_a_hunt() {
    let bench = Bench::default();
    let scenario = |faults: &str| {
        format!(
            "general: {{ stop_time: 20s, stop_after: client }}
hosts:
  db: {{ processes: [{{ path: sh, args: [-c, 'echo up; exec sleep 99'], expected_final_state: running }}] }}
  client: {{ processes: [{{ path: bash, args: [-c, 'sleep 1.5; echo > /dev/udp/db/9; echo now; sleep 5'] }}] }}
faults:
  - {{ do: pause, hosts: db, on_output: up, for: 1s }}
  - {{ do: pause, hosts: client, before_call: write, for: 1s }}
  - {{ do: partition, hosts: db, at: 2s, for: 1s }}
{faults}"
        )
    };
    let said = bench.run(&scenario(""), "all", "").expect(0).stderr;
    assert!(!said.contains("never struck"), "{said}");
    let idle = [
        "do: pause, hosts: db, on_output: now, for: 1s",
        "do: pause, hosts: client, before_call: write, nth: 9, for: 1s",
        "do: pause, hosts: db, before_call: fsync, for: 1s",
        "do: pause, hosts: db, at: 15s, for: 1s",
    ];
    for (run, fault) in idle.into_iter().enumerate() {
        let text = scenario(&format!("  - {{ {fault} }}"));
        let ended = bench.run(&text, &format!("run{run}"), "").expect(0);
        assert_eq!(
            ended.says("fault 4 (`do: pause`) never struck").stderr.matches("never struck").count(),
            1
        );
    }
    bench.write("never.yaml", scenario(&format!("  - {{ {} }}", idle[0])));
    bench
        .tidelock("sweep never.yaml --seeds 1..3 --store sweep")
        .expect(1)
        .says("fault 4 (`do: pause`)");
    bench.tidelock("hunt never.yaml --runs 3 --store hunt").expect(1).says("fault 4 (`do: pause`)");
    bench.write("rare.yaml", scenario("  - { do: pause, hosts: db, at: 1s..15s, for: 1s }"));
    bench.tidelock("sweep rare.yaml --seeds 1..20 --store rare").expect(0);
}

#[test]
fn a_fault_that_finds_no_process_has_not_struck() {
    let cases = [
        ("kill, process: sleep, at: 1s, for: 9s", false),
        ("kill, process: sleep, at: 5s, for: 1s", true),
        ("kill, process: sleep, at: 6s, for: 1s", true),
        ("kill, process: sleep, on_output: now, for: 1s", false),
        ("kill, process: sh, at: 6s, for: 1s", false),
        ("kill, at: 6s, for: 1s", true),
        ("restart, process: sleep, at: 1s", false),
        ("restart, process: sleep, at: 6s", true),
        ("restart, process: sh, at: 6s", false),
        ("pause, process: sleep, at: 1s, for: 1s", false),
        ("pause, process: sleep, at: 1s, for: 9s", true),
        ("pause, process: sh, at: 6s, for: 1s", false),
    ];
    for (fault, strikes) in cases {
        let scenario = format!(
            "general: {{ stop_time: 20s }}
hosts:
  db:
    processes:
      - {{ path: sleep, args: '99', start_time: 5s, expected_final_state: running }}
      - {{ path: sh, args: [-c, 'echo now'] }}
faults: [{{ do: {fault} }}]"
        );
        let said = Bench::default().run(&scenario, "run", "").expect(0).stderr;
        assert_eq!(!said.contains("never struck"), strikes, "{fault}: {said}");
    }
}
