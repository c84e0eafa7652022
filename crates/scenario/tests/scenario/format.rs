use std::net::{IpAddr, Ipv4Addr};

use tidelock_protocol::world::{Chance, Shutdown};
use tidelock_protocol::{HostId, Span};
use tidelock_scenario::{Checker, FinalState, Requirement, Signal, json_schema};

use crate::{parse, path, plan, resolve, second};

const GROUPS: &str = "
general: { stop_time: 10 min, seed: 41 }
hosts:
  relay:
    count: 900
    latency: 5ms..300ms
    bandwidth: 10Mbit..1Gbit
    processes:
      - path: ./relay
        args: --id {index} '{name} and {{name}}'
        environment: { ME: '{name}', LEVEL: 1.50 }
        expected_final_state: running
";

/// Uses everything that Shadow 3 has, as its users and generators write it.
pub const FOR_SHADOW: &str = r#"
general:
  stop_time: 3600
  bootstrap_end_time: 5 min
  heartbeat_interval: null
  model_unblocked_syscall_latency: true
  log_level: info
experimental: { runahead: 5 ms, use_preload_openssl_crypto: true }
host_option_defaults: { pcap_enabled: false }
x-common: &common
  network_node_id: 0
  bandwidth_up: 977 Kibit
network:
  use_shortest_path: false
  graph:
    type: gml
    inline: |
      graph [
        directed 0
        node [ id 0 label "a [node]" host_bandwidth_down "140 Mbit" host_bandwidth_up "18 Mbit" ]
        edge [ source 0 target 0 latency "50 ms" jitter "0 ms" packet_loss 1e-2 ]
      ]
hosts:
  server:
    <<: *common
    ip_addr: 11.0.0.1
    host_options: { log_level: debug }
    processes:
    - path: python3
      args: [-c, 'print(f"{name}")', 010]
      shutdown_time: 2 minutes
      shutdown_signal: SIGINT
      expected_final_state: { signaled: SIGINT }
  client1: &client
    network_node_id: 0
    processes:
    - { path: /bin/sleep, args: 5, start_time: 1500 ms, expected_final_state: { exited: 3 } }
  client2: *client
"#;

#[test]
fn a_group_becomes_hosts_with_names_addresses_and_arguments() {
    let resolved = resolve(GROUPS, 41);
    let world = resolved.world();
    assert_eq!((world.host_count(), world.stop_time(), world.seed()), (900, second(600), 41));
    for host in world.hosts() {
        assert_eq!(world.resolve(&format!("RELAY{}", host.0)), Some(host));
        assert_eq!(world.host_at(world.ipv4(host).into()), Some(host));
        assert_eq!(world.host_at(world.ipv6(host).into()), Some(host));
        assert!(!matches!(world.ipv4(host).octets()[3], 0 | 255));
    }
    assert_eq!(world.resolve("relay"), None);
    for nobody in ["12.0.0.255", "12.0.1.0", "10.0.0.1", "fd01::12.0.0.1", "::1"] {
        assert_eq!(world.host_at(nobody.parse::<IpAddr>().unwrap()), None);
    }

    let plan = plan(world, "relay7");
    assert_eq!(plan.working_directory, "/scenario/run/hosts/relay7");
    assert_eq!(plan.processes[0].arguments, ["/scenario/relay", "--id", "7", "relay7 and {name}"]);
    let expected = "HOME=/scenario/run/hosts/relay7 LEVEL=1.50 LOGNAME=user ME=relay7 \
        PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin USER=user";
    assert_eq!(plan.processes[0].environment.join(" "), expected);
    assert_eq!(resolved.expected_final_states[7], [FinalState::Running]);
}

#[test]
fn a_group_counts_up_from_its_address() {
    let resolved = resolve(&GROUPS.replace("count: 900", "count: 3\n    ip_addr: 10.1.0.253"), 1);
    let world = resolved.world();
    let addresses: Vec<_> = world.hosts().map(|host| world.ipv4(host).to_string()).collect();
    assert_eq!(addresses, ["10.1.0.253", "10.1.0.254", "10.1.1.1"]);
}

#[test]
fn draws_fill_their_range_and_depend_only_on_seed_and_name() {
    let latencies = |text: &str, seed| {
        let resolved = resolve(text, seed);
        let world = resolved.world();
        let of = |index| world.min_latency_out(world.resolve(&format!("relay{index}")).unwrap());
        (0..900).map(of).collect::<Vec<_>>()
    };
    let drawn = latencies(GROUPS, 41);
    assert!((5..8).contains(&drawn.iter().min().unwrap().as_millis()));
    assert!((297..=300).contains(&drawn.iter().max().unwrap().as_millis()));
    assert_eq!(drawn, latencies(&format!("{GROUPS}  another: {{ processes: [] }}"), 41));
    assert_ne!(drawn, latencies(GROUPS, 42));

    let link = resolve(GROUPS, 41).world().link(HostId(0), second(0));
    assert_eq!(link.up_bits_per_second, link.down_bits_per_second);
}

#[test]
fn a_scenario_for_shadow_works_as_it_is() {
    let resolved = resolve(FOR_SHADOW, 1);
    let world = resolved.world();
    let addresses: Vec<_> =
        world.hosts().map(|host| (world.name(host), world.ipv4(host))).collect();
    let address = |last| Ipv4Addr::new(11, 0, 0, last);
    assert_eq!(
        addresses,
        [("client1", address(2)), ("client2", address(3)), ("server", address(1))]
    );
    assert_eq!(world.host_at(address(1).into()), Some(HostId(2)));

    let link = world.link(HostId(2), second(0));
    assert_eq!((link.up_bits_per_second, link.down_bits_per_second), (977 * 1024, 140_000_000));
    assert_eq!(path(world, "client1", "server", 0).latency, Span::from_millis(50));
    assert_eq!(path(world, "client1", "server", 299).loss, Chance::NEVER);
    assert_eq!(path(world, "client1", "server", 300).loss, Chance(10_000_000));

    let server = &plan(world, "server").processes[0];
    assert_eq!(server.arguments[1..], ["-c", "print(f\"{name}\")", "010"]);
    assert_eq!(server.shutdown, Some(Shutdown { at: second(120), signal: 2 }));
    assert!(server.environment.is_empty());
    assert_eq!(plan(world, "client2").processes[0].start.as_nanos(), 1_500_000_000);
    let expected = resolved.expected_final_states.concat();
    assert_eq!(expected[1..], [FinalState::Exited(3), FinalState::Signaled(Signal(2))]);

    let notices = parse(FOR_SHADOW).unwrap().notices();
    assert!(notices[0].contains("pcap_enabled, use_preload_openssl_crypto"), "{notices:?}");
    assert!(notices[1].contains("runahead is not obeyed, so results will differ"), "{notices:?}");
}

#[test]
fn a_host_overrides_defaults_and_adds_to_lists() {
    let text = "
general: { stop_time: 1s }
host_option_defaults: { latency: 10ms, loss: 10%, cpus: 4, absent: [io_uring_setup] }
hosts:
  a: { processes: [{ path: a }, { path: b, user: root }] }
  b: { latency: 2.5ms, jitter: 1ms, user: 33, absent: [rseq], processes: [{ path: a }] }
";
    let resolved = resolve(text, 1);
    let world = resolved.world();
    let path = path(world, "a", "b", 0);
    assert_eq!((path.latency.as_micros(), path.jitter.as_micros()), (12_500, 1000));
    assert_eq!(path.loss, Chance(190_000_000));
    let (a, b) = (plan(world, "a"), plan(world, "b"));
    assert_eq!([a.processes[0].uid, a.processes[1].uid, b.processes[0].uid], [1000, 0, 33]);
    assert_eq!((b.cpus, b.absent), (4, vec!["rseq".to_owned(), "io_uring_setup".to_owned()]));
}

#[test]
fn checks_are_read() {
    let checks = "checks:
  - { must_print: 'ready \\d+', hosts: [relay3, relay1], by: 5s }
  - { must_not_print: panic, name: calm }
  - deadline: 1 min
  - run: ../judge --strict";
    let hosts = GROUPS.replace("state: running", "state: { exited: 0 }");
    let scenario = parse(&format!("{hosts}{checks}")).unwrap();
    let [first, second_check, third, fourth] = scenario.checks() else { panic!() };
    assert_eq!(first.hosts, [HostId(1), HostId(3)]);
    assert!(matches!(&first.requirement, Requirement::MustPrint { pattern, by, .. }
        if pattern.is_match(b"ready 7") && *by == Some(second(5))));
    assert_eq!((second_check.name.as_str(), second_check.hosts.len()), ("calm", 900));
    assert!(matches!(third.requirement, Requirement::Deadline(at) if at == second(60)));
    assert!(matches!(&fourth.requirement, Requirement::Checker(Checker { program, arguments, .. })
        if program.to_str() == Some("/real/judge") && arguments == &["--strict"]));
}

#[test]
fn the_reference_names_every_key_of_the_schema() {
    let reference = include_str!("../../../../docs/scenario.md").to_owned()
        + include_str!("../../../../docs/from-shadow.md");
    let schema = json_schema();
    assert_eq!(schema["required"], serde_json::json!(["general", "hosts"]));
    let types = schema["$defs"].as_object().unwrap().values().chain([&schema]);
    let keys = types.filter_map(|one| one["properties"].as_object()).flat_map(|keys| keys.keys());
    let missing: Vec<_> = keys.filter(|key| !reference.contains(&format!("`{key}`"))).collect();
    assert!(missing.is_empty(), "{missing:?}");
}

#[test]
fn unquoted_words_reach_the_program_as_written() {
    let huge = "1".repeat(50);
    let words = "0755 1e3 0x10 0o7 1.10 1_000 +1 -0 .inf 1e999 .nan yes True null ~ 2001-01-01";
    for word in words.split(' ').chain([&*huge]) {
        let text = format!(
            "x-word: &word {word}
general: {{ stop_time: 1s }}
hosts:
  h:
    processes:
    - path: a
      args: {word} # é
      environment:
        A: {word}
    - {{ path: a, args: [{word}], environment: {{ A: *word }} }}
    - {{ path: a, args: *word, environment: {{ A: {word} }} }}
    - path: a
      environment: {{ A: '{word}' }}
      args:
      - {word}
"
        );
        for process in plan(resolve(&text, 1).world(), "h").processes {
            assert_eq!(process.arguments[1..], [word]);
            assert_eq!(process.environment[0], format!("A={word}"));
        }
    }
}

#[test]
fn arguments_that_are_left_out_are_none() {
    for args in ["", " ''", " []", "\n      start_time: 0"] {
        let text = format!(
            "general: {{ stop_time: 1s }}\nhosts:\n  h:\n    processes:\n    - path: a\n      args:{args}\n"
        );
        assert_eq!(plan(resolve(&text, 1).world(), "h").processes[0].arguments.len(), 1, "{args}");
    }
}

#[test]
fn each_direction_of_a_link_has_its_own_draw_unless_one_range_names_both() {
    let symmetric_links = |settings: &str| {
        let text = format!(
            "{{ general: {{ stop_time: 1s }}, hosts: {{ a: {{ count: 20, {settings}, processes: [] }} }} }}"
        );
        let resolved = resolve(&text, 1);
        let link = |host| resolved.world().link(HostId(host), second(0));
        (0..20).map(link).filter(|it| it.up_bits_per_second == it.down_bits_per_second).count()
    };
    assert_eq!(symmetric_links("bandwidth: 1Mbit..1Gbit"), 20);
    assert_eq!(symmetric_links("bandwidth_up: 1Mbit..1Gbit, bandwidth_down: 1Mbit..1Gbit"), 0);
}

#[test]
fn hosts_can_have_a_subnet_each() {
    let with = |keys: &str| {
        format!(
            "general: {{ stop_time: 1s, {keys} }}\nhosts: {{ h: {{ count: 300, processes: [] }} }}"
        )
    };
    let last = |keys| resolve(&with(keys), 1).world().ipv4(HostId(299)).to_string();
    assert_eq!(last("subnet_per_host: 16"), "13.43.0.1");
    assert_eq!(last("subnet_per_host: 24, first_address: 10.0.0.9"), "10.1.43.9");
    let too_many = parse(&with("subnet_per_host: 16, first_address: 126.0.0.1")).err().unwrap();
    assert!(too_many.to_string().contains("have run out"), "{too_many}");
}
