use proptest::prelude::*;
use tidelock_protocol::HostId;
use tidelock_scenario::Variant;

use crate::faults::{AT_RANDOM, with_faults};
use crate::{parse, path, plan, resolve};

const WITH_EVERYTHING: &str = r#"
x-common: &common { path: ../a, args: [007, 1.10, 'no', '~', '', "it's", '{{name}}', '{name}'] }
general: { stop_time: 100s, bootstrap_end_time: 1s, log_level: info, include: [data] }
network:
  graph:
    type: gml
    inline: |
      graph [ node [ id 0 ] node [ id 1 ] edge [ source 0 target 1 latency "9 ms" ]
        edge [ source 0 target 0 latency "1 ms" ] edge [ source 1 target 1 latency "2 ms" ] ]
host_option_defaults: { absent: [rseq], execution: counted, cpu_speed: 1GHz..3GHz, user: root, cpus: 2 }
hosts:
  h:
    count: 4
    network_node_id: 0..1
    latency: 1ms..9ms
    host_options: { bandwidth: 1Mbit..2Mbit, log_level: debug }
    processes:
      - { <<: *common, environment: { ID: '{index}', 'null': 0x10 }, start_time: 1s..9s }
      - { path: b, shutdown_time: 9s, shutdown_signal: 40, expected_final_state: { signaled: 40 } }
  idle: { network_node_id: 1, ip_addr: 10.0.0.1, processes: [] }
faults: [{ do: crash, at: 5s, hosts: h }, { do: partition, at: 9s, hosts: idle, peers: h1 }]
checks: [{ assertions: antithesis, hosts: h }, { must_print: '\d+', hosts: h1, by: 1s }]
"#;

#[test]
fn a_whole_variant_is_the_same_world() {
    for text in [WITH_EVERYTHING, &with_faults(AT_RANDOM)] {
        let written = Variant::whole(&parse(text).unwrap(), 41).unwrap().text();
        let (original, again) = (resolve(text, 41), resolve(&written, 41));
        assert!(original.table == again.table, "{written}");
        assert_eq!(original.expected_final_states, again.expected_final_states);
    }
}

#[test]
fn a_variant_keeps_shadows_options_and_what_is_empty_on_purpose() {
    let text = "
general: { stop_time: 9s }
experimental: { socket_recv_buffer: 16 KiB, socket_recv_autotune: false, scheduler: [other] }
host_option_defaults: { aliases: [service] }
hosts:
  a: { aliases: [], behind: router, processes: [{ path: ./a, args: '{count:spare}' }] }
  b: {}
  router: { nat: {} }
  spare: { count: 0 }";
    let written = Variant::whole(&parse(text).unwrap(), 1).unwrap().text();
    assert!(resolve(text, 1).table == resolve(&written, 1).table, "{written}");
}

#[test]
fn placeholders_in_paths_are_filled_in_and_mean_the_same_outside_the_group() {
    let text = "
general: { stop_time: 9s }
host_option_defaults: { files: { '/conf/{index}.cfg': { text: x } }, logs: ['/{name}.log'] }
hosts:
  db: { count: 3, keep: ['/{{kept}}{index}'], processes: [{ path: ./a, working_directory: '/{name}' }] }";
    let (scenario, original) = (parse(text).unwrap(), resolve(text, 1));
    let db2 = plan(original.world(), "db2");
    assert_eq!(
        [&db2.files[0].path, &db2.logs[0], &db2.kept[0]],
        ["/conf/2.cfg", "/db2.log", "/{kept}2"]
    );
    assert_eq!(db2.processes[0].directory.as_deref(), Some("/db2"));
    let mut variant = Variant::whole(&scenario, 1).unwrap();
    variant.hosts.remove(1);
    let smaller = resolve(&variant.text(), 1);
    for name in ["db0", "db2"] {
        assert_eq!(plan(smaller.world(), name), plan(original.world(), name));
    }
}

#[test]
fn a_fault_that_ends_another_goes_only_with_it() {
    for [harm, remedy] in [
        ["kill", "restart"],
        ["kill, signal: SIGSTOP", "kill, signal: SIGCONT"],
        ["failed_sync, for: 1s", "drop_cache, for: 1s"],
        ["io_error, for: 1s", "repair, for: 1s"],
        ["link, loss: 100%", "link, loss: 0%"],
        ["clock_jump, by: -9s", "clock_jump, by: 9s"],
    ] {
        let text = format!(
            "general: {{ stop_time: 9s }}
hosts: {{ a: {{ processes: [{{ path: ./a }}] }}, b: {{ processes: [{{ path: ./a }}] }} }}
faults: [{{ do: {harm}, at: 1s, hosts: a }}, {{ do: {remedy}, at: 2s, hosts: b }}, {{ do: {remedy}, at: 3s }}]"
        );
        let scenario = parse(&text).unwrap();
        let whole = Variant::whole(&scenario, 1).unwrap();
        let kept = |wanted| whole.with_faults(|place, _| place == wanted).faults.len();
        assert_eq!([kept(0), kept(2)], [2, 1], "{harm}");
    }
}

#[test]
fn a_failed_sync_keeps_both_its_repair_and_its_drop_cache() {
    let text = "general: { stop_time: 9s }
hosts: { a: { processes: [{ path: ./a }] } }
faults: [{ do: failed_sync, at: 1s, for: 1s }, { do: repair, at: 1s, for: 2s }, { do: drop_cache, at: 1s, for: 2s }]";
    let scenario = parse(text).unwrap();
    let whole = Variant::whole(&scenario, 1).unwrap();
    assert_eq!(whole.with_faults(|place, _| place == 0).faults.len(), 3);
}

#[test]
fn hosts_that_are_left_keep_their_plans_addresses_and_paths() {
    let scenario = parse(WITH_EVERYTHING).unwrap();
    let mut variant = Variant::whole(&scenario, 41).unwrap();
    variant.hosts = [0, 3, 4].map(HostId).into();
    let (original, smaller) = (resolve(WITH_EVERYTHING, 41), resolve(&variant.text(), 41));
    for name in ["h0", "h3", "idle"] {
        let [mut before, after] = [original.world(), smaller.world()].map(|world| {
            let address = world.ipv4(world.resolve(name).unwrap());
            (plan(world, name), address, path(world, name, "h3", 0).latency)
        });
        // The partition goes with `h1`. A workload may heal it, so it was the one fault in the plan of `idle`.
        if name == "idle" {
            assert_eq!(std::mem::take(&mut before.0.faults).len(), 1);
        }
        assert_eq!(before, after);
    }
    assert_eq!((smaller.faults.len(), parse(&variant.text()).unwrap().checks().len()), (1, 1));
}

proptest! {
    #[test]
    fn any_argument_is_written_so_that_it_reads_back(
        word in r"[^\x00]{0,12}|[ -~\n]{0,4}|(\{|\}|\{a\}|\{name\}|[a:$.]){0,6}"
    ) {
        let braced = tidelock_scenario::escape_placeholders(&word);
        let escaped: String = braced.chars().map(|it| format!("\\U{:08x}", u32::from(it))).collect();
        let text = format!(
            "general: {{ stop_time: 1s }}\nhosts: {{ h: {{ processes: [{{ path: a, args: [\"{escaped}\"] }}] }} }}"
        );
        let written = Variant::whole(&parse(&text).unwrap(), 1).unwrap().text();
        prop_assert_eq!(&plan(resolve(&written, 1).world(), "h").processes[0].arguments[1], &word);
    }
}

#[test]
fn what_waits_for_hosts_that_are_left_out_waits_for_the_rest() {
    let text = "
general: { stop_time: 9s, faults_after: db1, stop_after: client }
hosts:
  db: { count: 3, processes: [{ path: ./a, ready: { run: './b {name}' }, after: db0, restart: always }] }
  client: { processes: [{ path: ./b, after: db/a ./a }, { path: ./a, runs: once }] }";
    let scenario = parse(text).unwrap();
    let mut variant = Variant::whole(&scenario, 1).unwrap();
    assert_eq!(resolve(&variant.text(), 1).table, resolve(text, 1).table);
    variant.hosts.remove(2);
    let smaller = variant.text();
    assert!(
        smaller.contains("after: [db/a, db2/a, ./a]") && smaller.contains("[./b, db2]"),
        "{smaller}"
    );
    assert!(resolve(&smaller, 1).world().fault_origin().is_some());
}

#[test]
fn a_check_that_fits_no_process_is_refused_and_so_is_left_out() {
    let hosts = "
general: { stop_time: 9s }
hosts:
  client: { processes: [{ path: ./a }] }
  idle: { processes: [] }
  server: { processes: [{ path: ./a, expected_final_state: running }] }";
    for check in ["deadline: 1s, hosts: server", "must_not_print: a, hosts: idle"] {
        let text = format!("{hosts}\nchecks: [{{ {check} }}]");
        crate::mistakes::assert_reported(&text, 7, &["could never fail"]);
    }
    let text = format!("{hosts}\nchecks: [{{ deadline: 1s }}, {{ must_not_print: a }}]");
    let scenario = parse(&text).unwrap();
    let mut variant = Variant::whole(&scenario, 1).unwrap();
    for checks in [2, 1, 0] {
        assert_eq!(parse(&variant.text()).unwrap().checks().len(), checks);
        variant.hosts = if checks == 2 { vec![HostId(1), HostId(2)] } else { vec![HostId(1)] };
    }
}

/// Stored runs' scenarios may have them.
#[test]
fn jobs_make_no_other_test() {
    let [with, without] = [", jobs: { peer: 5 }", ""].map(|jobs| {
        crate::parse(&format!("general: {{ stop_time: 1s{jobs} }}\nhosts: {{ peer: {{}} }}"))
            .unwrap()
    });
    assert!(with.is_same_test_as(&without));
}

#[test]
fn a_variant_with_fewer_hosts_gives_every_seed_its_own_seed() {
    let text = "general: { stop_time: 10s }
hosts:
  db:
    count: 3
    environment: { LUCK: '{seed}' }
    files: { '/etc/{seed}': { text: '{index} of {seed}' } }
    processes: [{ path: ./a, args: '{seed} {names:db} {index+{seed}*count:04} {each:db:,:{name}={seed}}' }]";
    let scenario = parse(text).unwrap();
    let mut variant = Variant::whole(&scenario, 4444).unwrap();
    variant.hosts = vec![HostId(2)];
    for seed in [4444, 5] {
        let [whole, part] =
            [text, &variant.text()].map(|text| plan(resolve(text, seed).world(), "db2"));
        let commands = [&whole, &part]
            .map(|plan| (&plan.processes[0].arguments, &plan.processes[0].environment));
        assert_eq!((commands[0], &whole.files), (commands[1], &part.files));
    }
}

#[test]
fn a_variant_keeps_the_peer_that_the_seed_has_chosen() {
    let text = "general: { stop_time: 10s }
hosts: { db: { count: 6, processes: [{ path: ./a, args: '{index} {address:db{(index+{seed})%count}}' }] } }";
    let scenario = parse(text).unwrap();
    let mut variant = Variant::whole(&scenario, 7).unwrap();
    variant.hosts = vec![HostId(5)];
    let [whole, part] = [text, &variant.text()].map(|text| plan(resolve(text, 7).world(), "db5"));
    assert_eq!(whole.processes[0].arguments, part.processes[0].arguments);
}
