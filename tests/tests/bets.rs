//! Clients run until a peer could reach them, and regions run ahead of each other. A wrong bet costs a restart, and
//! never the digest of strict lockstep.

use tidelock_tests::Bench;

const STRANGER: &str = "a packet that it did not ask for";
const PAST_THE_END: &str = "computed beyond that end";

/// Three regions, of which the first and the last are closer by way of the second.
const REGIONS: &str = r#"network: { graph: { type: gml, inline: 'graph [ node [ id 0 ] node [ id 1 ] node [ id 2 ]
  edge [ source 0 target 0 latency "1 ms" ] edge [ source 1 target 1 latency "1 ms" ] edge [ source 2 target 2 latency "3 ms" ]
  edge [ source 0 target 1 latency "30 ms" ] edge [ source 1 target 2 latency "40 ms" ] edge [ source 0 target 2 latency "200 ms" ] ]' } }"#;

/// The times at which the servers write to everybody, and at which one client stops the run. Zero is never.
#[derive(Clone, Copy, Default)]
struct Troubles {
    stray_us: u32,
    stop_us: u32,
}

fn swarm(has_regions: bool, Troubles { stray_us, stop_us }: Troubles) -> String {
    let (place, network) =
        if has_regions { ("network_node_id: 0..2", REGIONS) } else { ("latency: 1ms..80ms", "") };
    let hosts = |count, arguments: String| {
        let process =
            format!("path: ./subscriber, args: {arguments}, expected_final_state: running");
        format!("{{ count: {count}, {place}, bandwidth: 10Gbit, processes: [{{ {process} }}] }}")
    };
    format!(
        "general: {{ stop_time: 3s, first_address: 11.0.0.1 }}\n{network}\nhosts:\n  a: {}\n  b: {}\n  c: {}\n",
        hosts(3, format!("serve 60000 {stray_us} 104")),
        hosts(100, "ask 100000 0 3".into()),
        hosts(1, format!("ask 100000 {stop_us} 3")),
    )
}

/// Makes the run in strict lockstep, and then with each of the `options`. Returns what those runs have said.
fn agrees<const N: usize>(
    bench: &Bench,
    scenario: &str,
    code: i32,
    options: [&str; N],
) -> [String; N] {
    bench.run(scenario, "strict", "--workers 1 --strict-lockstep").expect(code);
    options.map(|options| {
        let name = options.replace([' ', '-'], "");
        let said = bench.run(scenario, &name, options).expect(code).stderr;
        assert_eq!(bench.digest(&name), bench.digest("strict"), "{options}");
        said
    })
}

fn wakeups(bench: &Bench, run: &str) -> u64 {
    bench.json(&format!("{run}/stats.json"))["wakeups"].as_u64().unwrap()
}

#[test]
fn clients_wake_less_often_and_no_run_begins_again() {
    for has_regions in [false, true] {
        let bench = Bench::with_program("subscriber");
        // A run that is followed makes no bets.
        let options = [
            "--workers 1 --follow",
            "--workers 1 --no-pack",
            "--workers 3 --no-pack",
            "--workers 1 --pack",
        ];
        for said in agrees(&bench, &swarm(has_regions, Troubles::default()), 0, options) {
            assert!(!said.contains("again"), "{said}");
        }
        assert!(wakeups(&bench, "workers1nopack") < wakeups(&bench, "workers1follow") * 19 / 20);
        assert_eq!(bench.json("workers1pack/stats.json")["confirmed_hosts"], 104);
    }
}

#[test]
fn a_strangers_packet_costs_one_restart_of_one_run() {
    let bench = Bench::with_program("subscriber");
    let scenario = swarm(false, Troubles { stray_us: 300_000, ..Troubles::default() });
    let [first, next] = agrees(&bench, &scenario, 0, ["--workers 1 --no-pack", "--workers 2"]);
    assert!(first.contains(STRANGER) && !next.contains("again"), "{first}\n{next}");
}

#[test]
fn a_named_error_ends_the_run_where_it_does_in_lockstep() {
    let bench = Bench::with_program("subscriber");
    let scenario = swarm(true, Troubles { stop_us: 1_000_000, ..Troubles::default() });
    let [alone, _] =
        agrees(&bench, &scenario, 3, ["--workers 1 --no-pack", "--workers 3 --no-pack"]);
    assert!(alone.contains(PAST_THE_END), "{alone}");
}

#[test]
fn an_end_that_the_scenario_asks_for_costs_no_restart() {
    let bench = Bench::with_program("subscriber");
    let last = "  d: { network_node_id: 2, processes: [{ path: sleep, args: '1' }] }\n";
    let scenario = swarm(true, Troubles::default()).replace("3s,", "3s, stop_after: d,") + last;
    let [said] = agrees(&bench, &scenario, 0, ["--workers 1 --no-pack"]);
    assert!(!said.contains("again"), "{said}");
}

/// The region of `b` runs ahead, and so reaches a turn that the true run doesn't have.
const LATE_TROUBLE: &str = r#"general: { stop_time: 3s, memory_budget: 200 MiB }
network: { graph: { type: gml, inline: 'graph [ node [ id 0 ] node [ id 1 ] edge [ source 0 target 1 latency "300 ms" ]
  edge [ source 0 target 0 latency "1 ms" ] edge [ source 1 target 1 latency "1 ms" ] ]' } }
hosts:
  a: { network_node_id: 1, processes: [{ path: ./late_trouble, args: stop 1000 }] }
  b: { network_node_id: 0, execution: native, processes: [{ path: ./late_trouble, args: hog 1100 }] }
  idle: { count: 100, network_node_id: 0..1, processes: [{ path: 'true' }] }"#;

#[test]
fn memory_that_only_a_lost_bet_needs_hides_no_named_error() {
    let bench = Bench::with_program("late_trouble");
    let [said] = agrees(&bench, LATE_TROUBLE, 3, ["--workers 1"]);
    assert!(said.contains(PAST_THE_END), "{said}");
}

/// The machine only seems to have few. Without the named error, the true run lacks them too.
#[test]
fn process_ids_that_only_a_lost_bet_needs_hide_no_named_error() {
    let bench = Bench::with_program("late_trouble");
    let scenario = LATE_TROUBLE.replace("hog", "breed").replace(", memory_budget: 200 MiB", "");
    bench.run(&scenario, "strict", "--workers 1 --strict-lockstep").expect(3);
    let run = |scenario: &str, out: &str| {
        bench.write("s.yaml", scenario);
        let fakes = [("/proc/sys/kernel/pid_max", "300"), ("/proc/loadavg", "0 0 0 1/1 1")];
        bench.tidelock_with_fakes(&fakes, &format!("run s.yaml --workers 1 --no-pack --out {out}"))
    };
    run(&scenario, "bold").expect(3).says(PAST_THE_END).says("out of processes");
    assert_eq!(bench.digest("bold"), bench.digest("strict"));
    run(&scenario.replace("stop 1000", "stop 2000"), "true").expect(4).says("out of processes");
}
