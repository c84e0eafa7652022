//! Writing a scenario out and reading it back loses nothing, whichever keys it combines.

use proptest::prelude::*;
use proptest::sample::{select, subsequence};
use tidelock_scenario::{FaultKind, Scenario, Variant};

use crate::{parse, plan, resolve};

/// In these lists each line may be left out, and has its alternatives between bars.
const GENERAL: &str = "
    fork: { at: 20s, seed: 7 }
    first_address: 10.1.0.1
    subnet_per_host: 24
    defaults: tidelock
    cpu_budget: 9s
    memory_budget: 4 GiB
    quiet_period: 10s
    calm_from: 80s
    bootstrap_end_time: 2s
    faults_after: db0 | startup_time: 15s
    stop_after: client
    stop_at_first_failure: true | stop_at_first_failure: false";

/// For hosts, and for their defaults.
const SETTINGS: &str = "
    latency: 1ms..9ms | latency: 1ms
    bandwidth: 10Mbit..90Mbit | bandwidth_up: 9777 Kibit
    loss: 0 | loss: 20 ppm..1%
    jitter: 0 | jitter: 1us..2ms
    queue: fifo | queue: fair | queue: { type: codel, target: 7ms }
    congestion_control: reno | congestion_control: cubic
    lan: none | lan: office
    cpus: 1 | cpus: 4
    execution: counted | execution: auto | execution: native
    cpu_speed: 1GHz..3GHz
    user: root | user: '70:71' | user: 1000
    groups: [] | groups: [4, 5]
    environment: {} | environment: { A: '', B: null } | environment: { A: '{name} {count:db}' }
    files: {} | files: { id: { text: '' } } | files: { id: { text: '{name}', mode: 600 }, /cache: { type: tmpfs } }
    logs: [] | logs: ['/{name}.log'] | logs: [/var/log]
    keep: [] | keep: [/data]
    aliases: [] | aliases: [service]
    hostname: 'own-{name}'
    accounts: [] | accounts: [sshd]
    disk_size: 500 MB
    dirty_expire: 5s
    absent: [] | absent: [rseq, 'ioctl:*']
    allow: [] | allow: [{ program: a, exit: 1, says: 'no' }, { signal: SIGABRT, after: disk_error }] | allow: [{ crash: true }]
    may_crash: [] | may_crash: ['*']
    harmless_reports: [KeyError]
    strict_children: true
    first_pid: 3000..9000";

const PROCESS: &str = r#"
    args: [] | args: ['', 007, '{{x}}', '{index}'] | args: "'{others:db:words:--peer {name}}' {address:db0}"
    environment: { A: '{index+1}', 'true': "a\tb" }
    working_directory: '/{name}'
    start_time: 1s..9s
    shutdown_time: 85s | shutdown_time: 85s, shutdown_signal: SIGINT
    expected_final_state: running | expected_final_state: { signaled: SIGTERM } | expected_final_state: { exited: 3 }
    may_exit: true
    user: nobody
    execution: counted
    ready: { port: 80 } | ready: { prints: '^up \d$', recovery_time: 5s } | ready: { run: './b {name}', every: 1s }
    after: db0
    restart: always | restart: on_failure, restart_delay: 1s"#;

const VERSION: &str = "
    args: [] | args: '{index}'
    environment: { A: '{name}' } | environment: {}";

const CLIENT: &str = "
    may_order: true
    after: db | after: db0/a | after: 'db:started'
    runs: once | runs: at_each_boot";

/// `new_address` is left out, since hosts that a `pick` spares then have addresses in their plans that they never use.
const EFFECTS: &str = "
    partition | partition, peers: client, one_way: true | firewall, ports: [53, 80..90], direction: in
    link, latency: 1ms..90ms, loss: 1%..9% | link, ports: 80, jitter: 3ms, duplication: 1%, reordering: 2%
    hold, peers: client | dns_failure
    kill | kill, signal: SIGHUP, grace: 2s | pause, process: a | oom_kill | memory_limit, size: 9MB..90MB
    crash | wipe, files: data
    slow_disk, latency: 1ms..9ms | hung_disk, files: '*.log' | disk_full | io_error, files: data | failed_sync
    clock_jump, by: -9s..9s | clock_skew, rate: -200ppm..1%
    quiet | repair | drop_cache";

const INSTANT_EFFECTS: &str = "
    restart | restart, grace: 1s | sync | heal
    reset, connection: 1..3 | corrupt, files: id | truncate | lose_file";

const TRIGGERS: &str = "
    at: 5s | at: 10s..40s | at: 30s, pick: 1..2, must_strike: false | every: 20s, pick: 1 | every: 9s, between: 10s..50s
    on_output: leader | on_output: 'a+', delay: 1ms..2s, nth: 2 | on_output: leader, on_hosts: client, pick: 1
    after_call: [write, fsync], between: 9s..50s | before_call: rename, on_hosts: db0, between: 3s..50s";

const CHAOS: &str = "
    longest_delay: 200ms
    may_fail: db | may_fail: db, at_most: 2, may_stay: true | may_fail: db, failures: [disks], also: [damage], files: data
    between: 20s..60s
    without: [short_write]
    branches: ['30s:5', '50s:calm']";

const CHECKS: &str = r"
    { must_print: '\d+', hosts: db, by: 9s, name: 'no' }
    { must_not_print: 'it''s' }
    { deadline: 50s, hosts: client }
    { history: linearizable, hosts: client }
    { assertions: antithesis } | { assertions: antithesis, must_reach: [] }";

const DNS: &str = "
    records: [{ name: _db._tcp.example, type: SRV, value: '0 0 80 {name}', hosts: db }]
    ipv6: false
    resolver: 127.0.0.11";

fn alternatives(list: &'static str) -> impl Iterator<Item = Vec<&'static str>> {
    list.lines().skip(1).map(|line| line.trim().split(" | ").collect())
}

fn one_of(list: &'static str) -> impl Strategy<Value = &'static str> {
    select(Vec::from_iter(alternatives(list).flatten()))
}

fn some_of(list: &'static str) -> impl Strategy<Value = String> {
    Vec::from_iter(alternatives(list).map(select))
        .prop_flat_map(|all| subsequence(all.clone(), 0..=all.len()))
        .prop_map(|chosen| chosen.join(", "))
}

fn fault() -> impl Strategy<Value = String> {
    let effect = prop_oneof![
        3 => one_of(EFFECTS).prop_map(|effect| format!("{effect}, for: 1s..9s")),
        1 => one_of(INSTANT_EFFECTS).prop_map(String::from),
    ];
    prop_oneof![
        9 => (effect, one_of(TRIGGERS)).prop_map(|(effect, trigger)| format!("{{ do: {effect}, {trigger}, hosts: db }}")),
        1 => Just("{ do: upgrade, to: next, at: 10s..40s, hosts: db }".into()),
    ]
}

fn scenario() -> impl Strategy<Value = String> {
    let lists =
        [GENERAL, SETTINGS, SETTINGS, SETTINGS, PROCESS, VERSION, CLIENT, CHAOS, CHECKS, DNS];
    (lists.map(some_of), prop::collection::vec(fault(), 0..5)).prop_map(|(keys, faults)| {
        let [general, defaults, own, options, process, version, client, chaos, checks, dns] = keys;
        let chaos = if chaos.is_empty() { "false".into() } else { format!("{{ {chaos} }}") };
        format!(
            "general: {{ stop_time: 100s, {general} }}
host_option_defaults: {{ {defaults} }}
hosts:
  db: {{ count: 3, processes: [{{ path: ./a, {process} }}], versions: {{ next: {{ path: ./c, {version} }} }}, {own} }}
  client: {{ processes: [{{ path: ./b, {client} }}], host_options: {{ {options} }} }}
dns: {{ {dns} }}
faults: [{}]
chaos: {chaos}
checks: [{checks}]",
            faults.join(", ")
        )
    })
}

/// What bears on a verdict, and is not in the world.
fn terms(scenario: &Scenario) -> String {
    format!("{:?}", (scenario.checks(), scenario.cpu_budget(), scenario.memory_budget_bytes()))
}

proptest! {
    #[test]
    fn a_scenario_that_is_written_out_is_the_same_run(text in scenario(), seed: u64) {
        let original = resolve(&text, seed);
        // An entry that this seed never draws leaves patterns of files in the plans, which nothing uses.
        prop_assume!(original.listed_faults.iter().all(|entry| {
            matches!(entry.kind, FaultKind::Partition | FaultKind::Link)
                || entry.timed.len() + entry.triggers.len() > 0
        }));
        let scenario = parse(&text).unwrap();
        let written = Variant::whole(&scenario, seed).unwrap().text();
        let again = resolve(&written, seed);
        for name in ["client", "db0", "db1", "db2"] {
            prop_assert_eq!(plan(original.world(), name), plan(again.world(), name), "{}", written);
        }
        prop_assert!(original.table == again.table, "{written}");
        prop_assert_eq!(original.expected_final_states, again.expected_final_states);
        let read = parse(&written).unwrap();
        prop_assert_eq!((terms(&scenario), seed), (terms(&read), read.seed()));
        prop_assert_eq!(Variant::whole(&read, seed).unwrap().text(), written);
    }

    #[test]
    fn a_host_that_leaves_its_group_keeps_what_it_runs_and_sees(text in scenario(), seed: u64) {
        let original = resolve(&text, seed);
        let scenario = parse(&text).unwrap();
        let mut variant = Variant::whole(&scenario, seed).unwrap().calm();
        variant.hosts.remove(2);
        let smaller = resolve(&variant.text(), seed);
        let [before, after] = [original.world(), smaller.world()].map(|world| {
            let mut own = plan(world, "db2");
            own.processes.iter_mut().for_each(|process| process.lifecycle = Default::default());
            (own.processes, own.versions, own.files, own.logs, own.kept, own.tolerated_statuses)
        });
        prop_assert_eq!(before, after);
    }
}
