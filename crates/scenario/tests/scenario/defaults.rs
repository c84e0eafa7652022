//! The date, whose defaults a file gets, and where a host behind a NAT lies.

use std::collections::BTreeMap;
use std::path::Path;

use tidelock_protocol::Span;
use tidelock_scenario::{Edition, Scenario, Variant};

use crate::{parse, path, plan, resolve};

fn dated(date: &str) -> String {
    format!("general:\n  stop_time: 1s\n  date: {date}\nhosts: {{ host: {{}} }}")
}

#[test]
fn a_date_is_read_as_people_write_it() {
    for (written, meant) in [
        ("2027-03-04", "2027-03-04"),
        ("'2027-3-4'", "2027-03-04"),
        ("2027/03/04", "2027-03-04"),
        ("2028-02-29 9:30", "2028-02-29T09:30:00Z"),
        ("2027-03-04T05:06:07Z", "2027-03-04T05:06:07Z"),
        ("2027-03-04 05:06:07 UTC", "2027-03-04T05:06:07Z"),
        ("2027-03-04T00:30:00+0200", "2027-03-03T22:30:00Z"),
        ("2001-12-14t21:59:43.10-05:00", "2001-12-15T02:59:43.100Z"),
        ("2001-12-14 21:59:43.10 -5", "2001-12-15T02:59:43.100Z"),
        ("!!timestamp 2002-12-14", "2002-12-14"),
    ] {
        let scenario = parse(&dated(written)).unwrap_or_else(|error| panic!("{error}"));
        assert_eq!(scenario.date().to_string(), meant);
        let written_again = Variant::whole(&scenario, 1).unwrap().text();
        assert_eq!(parse(&written_again).unwrap().date(), scenario.date());
    }
    let start = plan(resolve(&dated("2001-09-09T01:46:40Z"), 1).world(), "host").date;
    assert_eq!(start.0, Span::from_secs(1_000_000_000));
}

#[test]
fn what_is_no_date_is_refused() {
    for (written, expected) in [
        ("today", "another run tomorrow"),
        ("2027", "is not a date"),
        ("1798761600", "is not a date"),
        ("03/04/2027", "is not a date"),
        ("2027-02-29", "is not a date"),
        ("2027-03-04-05", "is not a date"),
        ("2027-03-04 24:00", "is not a date"),
        ("2027-03-04 12:00 CET", "is not a date"),
        ("1969-07-20", "from 1971 to 2105"),
        ("9999-12-31", "from 1971 to 2105"),
    ] {
        let error = parse(&dated(written)).err().expect(written).to_string();
        assert!(error.contains(expected) && error.contains("test.yaml:3"), "{error}");
    }
}

fn on_a_graph(general: &str, keys: &str) -> String {
    format!(
        "general: {{ {general} stop_time: 1s }}
network: {{ graph: {{ type: 1_gbit_switch }} }}
hosts:
  first: {{ network_node_id: 0, processes: [{{ path: a, args: '{{name}}' }}] }}
  other: {{ {keys} network_node_id: 0 }}"
    )
}

/// Also checks that the date, the addresses, the environment and the placeholders agree.
fn has_shadows_defaults(scenario: &Scenario) -> bool {
    let resolved = scenario.resolve(1, |_| tidelock_scenario::Found::File { executable: true });
    let resolved = resolved.unwrap();
    let (world, process) = (resolved.world(), &plan(resolved.world(), "first").processes[0]);
    let is_shadows = scenario.date().to_string() == "2000-01-01";
    assert_eq!(world.ipv4(world.resolve("first").unwrap()).octets()[0] == 11, is_shadows);
    assert_eq!(process.environment.is_empty(), is_shadows);
    assert_eq!(process.arguments[1] == "{name}", is_shadows);
    is_shadows
}

#[test]
fn a_graph_changes_no_default_in_silence() {
    for (general, keys, is_shadows, has_notice) in [
        ("", "count: 2,", false, false),
        ("", "latency: 1ms,", false, false),
        ("", "host_options: { bandwidth: 1Mbit },", false, false),
        ("", "", true, true),
        ("", "user: root,", true, true),
        ("defaults: shadow,", "count: 2,", true, false),
        ("defaults: tidelock,", "", false, false),
        ("model_unblocked_syscall_latency: true,", "count: 2,", true, false),
    ] {
        let scenario = parse(&on_a_graph(general, keys)).unwrap();
        assert_eq!(has_shadows_defaults(&scenario), is_shadows, "{general} {keys}");
        let names_key = scenario.notices().concat().contains("`defaults: tidelock`");
        assert_eq!(names_key, has_notice, "{general} {keys}");
        let mut variant = Variant::whole(&scenario, 1).unwrap();
        variant.hosts.truncate(1);
        assert_eq!(has_shadows_defaults(&parse(&variant.text()).unwrap()), is_shadows);
    }
}

#[test]
fn a_stored_run_and_its_variants_keep_the_defaults_of_their_time() {
    let (text, path) = (on_a_graph("", "count: 2,"), Path::new("/real/folder/test.yaml"));
    let stored = Scenario::parse_as(Edition::UntilFormat9, &text, path, &BTreeMap::new()).unwrap();
    assert!(has_shadows_defaults(&stored));
    assert!(!stored.is_same_test_as(&parse(&text).unwrap()));
    assert!(has_shadows_defaults(&parse(&Variant::whole(&stored, 1).unwrap().text()).unwrap()));
}

#[test]
fn a_host_with_no_node_is_on_that_of_its_nat() {
    let homes = |keys: &str| {
        format!(
            r#"general: {{ stop_time: 1s }}
network:
  graph:
    type: gml
    inline: graph [ node [ id 0 ] node [ id 1 ] edge [ source 0 target 0 latency "1 ms" ] edge [ source 1 target 1 latency "1 ms" ] edge [ source 0 target 1 latency "80 ms" ] ]
hosts:
  carrier: {{ count: 3, nat: symmetric, network_node_id: 0..1 }}
  router: {{ count: 3, nat: full_cone, behind: carrier }}
  home: {{ count: 6, {keys} behind: router }}"#
        )
    };
    let scenario = parse(&homes("")).unwrap();
    assert!(scenario.notices().is_empty());
    let mut variant = Variant::whole(&scenario, 1).unwrap();
    variant.hosts.remove(4);
    for text in [homes(""), variant.text()] {
        let resolved = resolve(&text, 1);
        let latency = |from, to| path(resolved.world(), from, to, 0).latency.as_millis();
        let found = [("home3", "router0"), ("home4", "carrier1"), ("home4", "carrier0")];
        assert_eq!(found.map(|(from, to)| latency(from, to)), [1, 1, 80]);
    }
    let notices = parse(&homes("network_node_id: 0..1,")).unwrap().notices().concat();
    assert!(notices.contains("home3 is on node 1, and its NAT router0 on node 0"), "{notices}");
}
