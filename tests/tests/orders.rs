//! Guests that order faults and commands.

use serde_json::json;
use tidelock_tests::images::Layer;
use tidelock_tests::{Bench, counted, edited};

/// Three web servers that take two seconds to start, and a host that runs `script`.
fn driven(script: &str) -> String {
    let head = r#"PATH=$PATH:/dev/tidelock; exec 2>&1
        now() { echo $(( $(date +%s) - 1798761600 )); }
        reach() { order run $1 timeout=1s -- busybox wget -qO- $2:8080/starts >/dev/null 2>&1 && echo yes || echo no; }
    "#;
    format!(
        "general: {{ stop_time: 10 min, stop_after: test }}
hosts:
  db:
    count: 3
    processes:
      - path: sh
        args: [-c, 'sleep 2; echo start >> starts; sync; exec busybox httpd -f -p 8080']
        ready: {{ port: 8080 }}
        expected_final_state: running
  test:
    processes:
      - {{ path: bash, args: [-c, {}], after: db, may_order: true }}
",
        json!(format!("{head}{script}"))
    )
}

/// Returns the script's words. The run must be the same however it is computed, and for each host alone.
fn outcome_of(bench: &Bench, scenario: &str) -> String {
    bench.run(scenario, "run", "--workers 1 --strict-lockstep").expect(0);
    bench.tidelock("verify run").expect(0);
    for options in ["--workers 3 --disturb", "--workers 2 --pack", "--host db0", "--host test"] {
        bench.tidelock(&format!("replay run {options}")).expect(0);
    }
    bench.run(&bench.tidelock("trace scenario run").stdout, "written", "--workers 2").expect(0);
    assert_eq!(bench.digest("written"), bench.digest("run"));
    Vec::from_iter(bench.output("run", "test", "stdout").split_whitespace()).join(" ")
}

fn outcome(script: &str) -> String {
    outcome_of(&Bench::default(), &driven(script))
}

#[test]
fn a_partition_lasts_until_it_is_healed() {
    let script = "order partition db0 peers=db1; reach db1 db0; reach db2 db0; order heal db2; reach db1 db0
                  order heal; reach db1 db0; order partition db0 for=5s; reach db2 db0; sleep 5; reach db2 db0";
    assert_eq!(outcome(script), "no yes no yes no yes");
}

#[test]
fn a_listed_partition_is_healed_too() {
    let scenario = driven("reach db1 db0; order heal; reach db1 db0")
        + "faults: [{ do: partition, at: 1s, hosts: db0 }]";
    assert_eq!(outcome_of(&Bench::default(), &scenario), "no yes");
}

#[test]
fn a_host_that_is_down_is_not_ready_until_it_is_healed() {
    let script = "for fault in crash pause kill 'kill signal=SIGSTOP' 'kill signal=SIGTERM' 'crash for=1h'; do
                      order $fault db0; order ready db timeout=9s 2>/dev/null; echo $?
                      order heal db0; order ready db; reach db1 db0
                  done; order run db0 -- grep -c start starts";
    assert_eq!(outcome(script), "124 yes ".repeat(6) + "5");
}

#[test]
fn a_restart_is_waited_for() {
    let script = "now; order restart db0; order ready db0; now; order restart db signal=SIGTERM; order ready db; now";
    assert_eq!(outcome(script), "2 4 6");
}

#[test]
fn faults_of_disks_links_and_addresses_can_be_ordered() {
    let script = "order disk_full db0 'files=*.log'; order crash db0 for=1s; order ready db0
                  write() { order run db0 -- sh -c \"echo a > $1\" 2>/dev/null && echo wrote || echo full; }
                  write a.log; write a.txt; order heal; write a.log
                  order link db0 latency=2s; reach db1 db0; order heal; order dns_failure db1; reach db1 db0; order heal
                  old=$(getent ahostsv4 db0); order crash db0 for=1s new_address=true; order ready db0
                  [ \"$old\" != \"$(getent ahostsv4 db0)\" ] && reach db1 db0
                  order wipe db0 for=1s; order ready db0; order run db0 -- cat starts";
    assert_eq!(outcome(script), "full wrote wrote no no yes start");
}

#[test]
fn a_server_that_gave_up_on_its_disk_comes_back_when_that_is_healed() {
    let script =
        "order io_error db0; order restart db0; order ready db0 timeout=20s 2>/dev/null; echo $?
                  order heal; order ready db0; reach db1 db0";
    let scenario = edited(
        &driven(script),
        &[("echo start >> starts;", "echo start | cat >> starts || exit;")],
    );
    assert_eq!(outcome_of(&Bench::default(), &scenario), "124 yes");
}

#[test]
fn a_command_gives_its_output_and_status() {
    let script = "order run db1 -- sh -c 'hostname; echo oh >&2; exit 3' 2>error; echo $?; cat error
                  order run db0 -- seq 100000 | cmp - <(seq 100000); order run test -- sh -c 'kill 0'; echo $?
                  order run db0 -- nonesuch; echo $?
                  order run db0 timeout=1s -- sh -c 'sleep 2; touch late'; echo $?; sleep 3; order run db0 -- ls
                  order run db0 -- cat /dev/zero >/dev/null
                  order run db0 -- sleep 9 & sleep 1; order crash db0; wait; order run db0 -- true; order heal; order ready db";
    let expected = "db1 3 oh 143 tidelock: cannot run nonesuch: No such file or directory 127 \
                    order: the timeout has run out on db0 124 starts \
                    order: the command on db0 wrote more than 8 MiB \
                    order: db0 has lost its power order: db0 has lost its power";
    assert_eq!(outcome(script), expected);
}

#[test]
fn a_command_outlives_the_restart_of_its_neighbour() {
    let script = "order run db0 -- sh -c 'sleep 9; echo done' & sleep 1; order restart db0; order ready db0; now; wait";
    assert_eq!(outcome(script), "5 done");
}

#[test]
fn the_channel_answers_its_orders_in_turn() {
    let script = r#"exec 3<>/dev/tidelock/channel
        printf '%s\n' '{do: run, hosts: db0, command: sleep 3}' '' '{"do": "list", "hosts": ["db"]}' '{do: crash}' >&3
        head -n 3 <&3; echo '{do: crsh}' 2>/dev/null >/dev/tidelock/channel || echo refused"#;
    let expected = r#"{"hosts":["db0"],"status":0,"stdout":"","stderr":""} {"hosts":["db0","db1","db2"]} {"hosts":[],"error":"this order names no host; say which, in `hosts`"} refused"#;
    assert_eq!(outcome(script), expected);
}

#[test]
fn a_mistake_is_refused_by_name() {
    let cases = [
        ("", "order KIND [HOSTS...]"),
        ("crsh db0", "did you mean `crash`?"),
        ("raedy db0", "did you mean `ready`?"),
        ("crash db7", "unknown host `db7`"),
        ("crash db0 at=5s", "an order strikes at once"),
        ("crash db0 loss=1%", "`loss` doesn't go with"),
        ("link db0 bandwidth=1Mbit", "bandwidth"),
        ("run db -- true", "runs on one host"),
        ("run db0", "no command"),
        ("ready db process=etcd", "unknown process `etcd`"),
        ("upgrade db to=v2", "db0 has no version `v2`"),
        ("run db0 -- $(seq 20000)", "at most 32 KiB"),
        ("crash $'\\xff'", "UTF-8"),
    ];
    let output =
        outcome(&cases.map(|(order, _)| format!("order {order}; echo \"=$?\"\n")).concat());
    let answers = Vec::from_iter(output.split_terminator("=125"));
    assert_eq!(answers.len(), cases.len(), "{output}");
    for ((order, expected), answer) in cases.iter().zip(answers) {
        assert!(answer.contains(expected), "`{order}` got: {answer}");
    }
}

#[test]
fn a_process_that_is_not_allowed_is_told_so() {
    let refusal = "may give no orders; add `may_order: true` to that process 125";
    let script = "order run db0 -- /dev/tidelock/order crash db1; echo $?; reach db0 db1";
    assert_eq!(outcome(script), format!("order: sh on db0 {refusal} yes"));
    let scenario = edited(&driven("order crash db1; echo $?"), &[(", may_order: true", "")]);
    assert_eq!(outcome_of(&Bench::default(), &scenario), format!("order: bash on test {refusal}"));
}

#[test]
fn an_order_takes_as_long_as_a_packet_and_its_answer() {
    let scenario = driven("now; order sync db0; now") + "host_option_defaults: { latency: 1s }";
    assert_eq!(outcome_of(&Bench::default(), &scenario), "6 10");
}

#[test]
fn the_command_works_when_counted_and_in_an_empty_image() {
    assert_eq!(outcome_of(&Bench::default(), &counted(&driven("order list db"))), "db0 db1 db2");
    let bench = Bench::default();
    bench.build_image("image:a", &[&Layer::base().finish()], &[]);
    let scenario = "general: { stop_time: 1s }\nhosts: { test: { image: image, processes: \
                    [{ path: sh, args: [-c, /dev/tidelock/order run test -- hostname], may_order: true }] } }";
    bench.run(scenario, "run", "").expect(0);
    // The command prints it, and so does `order`.
    assert_eq!(bench.output("run", "test", "stdout"), "test\ntest\n");
}

#[test]
fn chaos_keeps_away_during_a_quiet_period() {
    let script = "look() { for _ in $(seq 100); do order ready db timeout=1ms 2>/dev/null || echo $1; sleep 1; done; }
                  look before; order quiet for=120s; order ready db; look during; sleep 20; look after";
    let (scenario, mut seen) = (driven(script) + "chaos: { may_fail: db }", String::new());
    for seed in 1..=6 {
        let seeded = edited(&scenario, &[("stop_time", &format!("seed: {seed}, stop_time"))]);
        seen += &outcome_of(&Bench::default(), &seeded);
    }
    assert_eq!(["before", "during", "after"].map(|word| seen.contains(word)), [true, false, true]);
}

#[test]
fn a_driven_failure_shrinks_to_its_orders() {
    let bench = Bench::default();
    let script =
        "order run db0 -- sh -c 'echo a > /dev/shm/a'; order crash db0 for=1s; order ready db0
                  order run db0 -- cat /dev/shm/a";
    let scenario = driven(script) + "faults: [{ do: pause, every: 1s, for: 10ms, hosts: db2 }]";
    bench.run(&scenario, "run", "--chaos --workers 2").expect(1);
    bench.tidelock("shrink run --out small --jobs 2").expect(0);
    assert!(!bench.tidelock("trace scenario small").stdout.contains("do:"));
    assert!(bench.output("small", "test", "stdout").contains("No such file"));
    bench.tidelock("trace syscalls small --host test").says("it orders: crash db0 for=1s");
}

#[test]
fn files_or_ports_that_an_order_meets_in_no_seed_fail_a_sweep() {
    let sweep = |file: &str, ports: &str| {
        let script = format!(
            "order slow_disk db0 latency=1s files={file}; order run db0 -- sync starts
             order firewall db0 'ports={ports}'; reach db1 db0"
        );
        let bench = Bench::default();
        bench.write("s.yaml", driven(&script));
        bench.tidelock("sweep s.yaml --seeds 1..2 --jobs 2 --store store --keep-failing-only")
    };
    sweep("starts", "[53, 8080]").expect(0);
    sweep("strats", "[53, 8008]")
        .expect(1)
        .says("(`do: slow_disk, files: strats`) struck in no seed")
        .says("(`do: firewall, ports: 53 8008`) struck in no seed");
}

#[test]
fn an_order_fails_if_no_part_of_its_fault_finds_a_target() {
    let script = "order run db0 -- cp starts copy; order crash db2
                  for fault in 'reset db' 'firewall db connection=1' 'corrupt db1 files=copy' 'oom_kill db2' \\
                               'wipe db1 files=copy for=1s' 'lose_file db files=copy' 'oom_kill db0 db2'; do
                      order $fault 2>/dev/null; echo $?
                  done; order heal; order ready db";
    assert_eq!(outcome(script), "125 ".repeat(5) + "0 0");
}
