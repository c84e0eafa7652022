//! Draws against their specification, and a population against the same hosts written out by hand.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use tidelock_protocol::world::{HostFault, World};
use tidelock_protocol::{HostId, Span};
use tidelock_scenario::{Found, Scenario, Variant};

use super::{parse, path, plan, resolve, try_resolve};

const WORLD: &str = "network: { graph: { type: world } }\n";

fn peers(count: usize, keys: &str) -> String {
    format!("general: {{ stop_time: 100s }}\nhosts:\n  peer: {{ count: {count}, {keys} }}\n")
}

/// Returns a value of each of 500 hosts in each of 40 seeds.
fn sample<T>(keys: &str, value: impl Fn(World<'_>, HostId) -> T) -> Vec<T> {
    let mut values = Vec::new();
    for seed in 0..40 {
        let resolved = resolve(&peers(500, keys), seed);
        values.extend(resolved.world().hosts().map(|host| value(resolved.world(), host)));
    }
    values
}

/// Allows four standard deviations.
pub fn assert_share<T>(values: &[T], expected: f64, is_counted: impl Fn(&T) -> bool) {
    let share =
        values.iter().filter(|value| is_counted(value)).count() as f64 / values.len() as f64;
    let deviation = (expected * (1.0 - expected) / values.len() as f64).sqrt();
    assert!((share - expected).abs() <= 4.0 * deviation, "{share} in place of {expected}");
}

fn megabits(world: World<'_>, host: HostId) -> f64 {
    world.timeline(host).next().unwrap().link.up_bits_per_second as f64 / 1e6
}

#[test]
fn shares_and_lists_are_obeyed_in_any_order() {
    let rates = sample("bandwidth: { 10Mbit..50Mbit: 80%, 1Gbit: 0.2, 5Gbit: 0% }", megabits);
    assert!(rates.iter().all(|rate| (10.0..=50.0).contains(rate) || *rate == 1000.0));
    assert_share(&rates, 0.2, |&rate| rate == 1000.0);
    assert_share(&rates, 0.2, |&rate| rate < 20.0);
    assert_eq!(
        rates,
        sample("bandwidth: { 5Gbit: 0, 1000Mbit: 20%, 10Mbit..50Mbit: 80% }", megabits)
    );
    assert_share(&sample("bandwidth: [1Mbit, 2Mbit, 3Mbit]", megabits), 1.0 / 3.0, |&rate| {
        rate == 2.0
    });
}

#[test]
fn a_skewed_draw_has_its_percentiles_and_its_limits() {
    let rates = sample("bandwidth: { median: 30Mbit, p90: 300Mbit }", megabits);
    for (limit, share) in [(3.0, 0.1), (30.0, 0.5), (300.0, 0.9), (3000.0, 0.994_813)] {
        assert_share(&rates, share, |&rate| rate <= limit);
    }
    let rates =
        sample("bandwidth: { median: 30Mbit, p99: 300Mbit, min: 20Mbit, max: 400Mbit }", megabits);
    assert_share(&rates, 0.5, |&rate| rate <= 30.0);
    assert_share(&rates, 0.99, |&rate| rate <= 300.0);
    assert!(rates.iter().all(|rate| (20.0..=400.0).contains(rate)));
}

const MIXED: &str = "region: { europe: 45%, north_america: 35%, asia: 20% }, \
    own_nat: { none: 40%, port_restricted_cone: 45%, symmetric: 15% }, bandwidth: { median: 30Mbit, p90: 90Mbit }, \
    version: { original: 70%, next: 30% }, versions: { next: { path: /next } }, \
    processes: [{ path: /node, args: '{seed} {region} {version} {pick:peer:3:words:{name}}' }]";

#[test]
fn regions_routers_and_versions_are_drawn_independently() {
    let scenario = parse(&(peers(500, MIXED) + WORLD)).unwrap();
    let of_seed = |seed| scenario.draws_of_hosts(seed).unwrap().split_off(500);
    let all = Vec::from_iter((0..40).flat_map(of_seed).map(|draws| {
        (draws.place.unwrap(), draws.own_nat.unwrap().to_string(), draws.version.unwrap())
    }));
    assert_share(&all, 0.45, |(place, ..)| place.starts_with("europe/"));
    assert_share(&all, 0.2 / 5.0, |(place, ..)| place == "asia/japan_east");
    assert_share(&all, 0.4, |(_, nat, _)| nat == "none");
    assert_share(&all, 0.2 * 0.15 * 0.3, |(place, nat, version)| {
        place.starts_with("asia/") && nat == "symmetric" && version == "next"
    });
}

#[test]
fn a_population_is_the_same_as_its_hosts_written_out() {
    let text = peers(9, MIXED) + WORLD;
    for seed in [1, 2, 3] {
        let (drawn, draws) =
            (resolve(&text, seed), parse(&text).unwrap().draws_of_hosts(seed).unwrap());
        let mut by_hand = format!("general: {{ stop_time: 100s }}\n{WORLD}hosts:\n");
        for (index, draws) in draws[9..].iter().enumerate() {
            let (place, nat) = (draws.place.as_ref().unwrap(), draws.own_nat.unwrap().to_string());
            let version = draws.version.as_deref().unwrap();
            let (mut own, mut of_router, mut behind) = (12, 10, String::new());
            if nat != "none" {
                (own, of_router, behind) = (10, 12, format!("behind: nat-peer{index},"));
            }
            let picks =
                plan(drawn.world(), &format!("peer{index}")).processes[0].arguments[4..].join(" ");
            let args = format!("{seed} {} {version} {picks}", place.split('/').next().unwrap());
            let (path, last) = (if version == "next" { "/next" } else { "/node" }, index + 1);
            let nat = nat.replace("none", "port_restricted_cone");
            by_hand += &format!(
                "  nat-peer{index}: {{ nat: {nat}, region: {place}, bandwidth: 100Gbit, ip_addr: {of_router}.0.0.{last} }}
  peer{index}: {{ {behind} region: {place}, ip_addr: {own}.0.0.{last}, bandwidth: {{ median: 30Mbit, p90: 90Mbit }}, \
                 processes: [{{ path: {path}, args: {args} }}] }}\n"
            );
        }
        let written = resolve(&by_hand, seed);
        let (ours, theirs) = (drawn.world(), written.world());
        for host in ours.hosts() {
            let mut own = ours.plan(host);
            own.versions.clear();
            assert_eq!((own, ours.ipv4(host)), (theirs.plan(host), theirs.ipv4(host)));
            for other in ours.hosts().filter(|&other| other != host) {
                assert_eq!(ours.normal_latency(host, other), theirs.normal_latency(host, other));
            }
            assert_eq!(megabits(ours, host), megabits(theirs, host));
        }
    }
}

#[test]
fn a_variant_keeps_what_its_hosts_have_drawn() {
    let faults = "faults: [{ do: partition, at: 1s, for: 1s, hosts: { region: europe } }, { do: pause, at: 3s, hosts: peer3..peer12 }]";
    let scenario = parse(&(peers(14, MIXED) + WORLD + faults)).unwrap();
    let whole = scenario.resolve(5, |_| Found::File { executable: true }).unwrap();
    let mut variant = Variant::whole(&scenario, 5).unwrap();
    assert!(resolve(&variant.text(), 5).table == whole.table);

    let kept = ["peer1", "peer2", "peer3", "peer7", "peer12"];
    variant.hosts = Vec::from_iter(kept.map(|name| whole.world().resolve(name).unwrap()));
    let part = resolve(&variant.text(), 5);
    assert_eq!(part.world().host_count(), 2 * kept.len());
    for name in kept {
        let facts = |world: World<'_>| {
            let (host, own) = (world.resolve(name).unwrap(), plan(world, name));
            let router = plan(world, &format!("nat-{name}")).network.nat;
            let link = (
                world.ipv4(host),
                megabits(world, host),
                path(world, name, "nat-peer7", 0).latency,
            );
            (link, router, own.processes[0].arguments.clone(), own.faults)
        };
        assert_eq!(facts(part.world()), facts(whole.world()));
    }
}

#[test]
fn picks_are_distinct_others_and_all_are_as_likely() {
    let keys = "processes: [{ path: /a, args: '{pick:peer:3:,:{index}} {pick:peer:5:,:{index}} {pick:peer:99:,:{index}}' }]";
    let mut all = Vec::new();
    for seed in 0..300 {
        let resolved = resolve(&peers(11, keys), seed);
        let words = plan(resolved.world(), "peer4").processes.remove(0).arguments;
        assert!(words[2].starts_with(&format!("{},", words[1])));
        let every = BTreeSet::from_iter(words[3].split(','));
        assert!(every.len() == 10 && !every.contains("4"), "{words:?}");
        all.extend(words[2].split(',').map(String::from));
    }
    for index in ["0", "3", "5", "10"] {
        assert_share(&all, 0.1, |pick| pick == index);
    }
}

#[test]
fn faults_take_regions_shares_ranges_and_patterns() {
    let struck = |keys: &str, seed| {
        let hosts = peers(20, "region: [europe, asia], own_nat: [none, symmetric]");
        let resolved =
            resolve(&format!("{hosts}{WORLD}faults: [{{ do: crash, at: 1s, {keys} }}]"), seed);
        let world = resolved.world();
        let crashed = world.hosts().filter(|&host| {
            world.plan(host).faults.iter().any(|timed| timed.fault == HostFault::Crash)
        });
        Vec::from_iter(crashed.map(|host| host.index() - 20))
    };
    assert_eq!(struck("hosts: peer8..peer11", 1), [8, 9, 10, 11]);
    assert_eq!(
        struck("hosts: ['peer1*', peer3]", 1),
        [1, 3, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19]
    );
    assert_eq!(struck("hosts: peer, pick: 30%", 1).len(), 6);
    assert_eq!(struck("hosts: peer, pick: 1%", 1).len(), 1);
    assert!(struck("hosts: { region: africa }, pick: 2", 1).is_empty());
    let scenario = parse(&(peers(20, "region: [europe, asia]") + WORLD)).unwrap();
    for seed in 1..5 {
        let draws = scenario.draws_of_hosts(seed).unwrap();
        let in_asia =
            (0..20).filter(|&index| draws[index].place.as_ref().unwrap().starts_with("asia"));
        assert_eq!(struck("hosts: { region: asia }", seed), Vec::from_iter(in_asia));
    }
}

#[test]
fn a_partition_takes_routers_along() {
    let text = peers(4, "own_nat: symmetric")
        + "faults: [{ do: partition, at: 1s, hosts: [peer0, peer1] }]";
    assert!(parse(&text).unwrap().notices().is_empty());
    let resolved = resolve(&text, 1);
    let is_cut = |from, to| path(resolved.world(), from, to, 2).cut;
    assert!(!is_cut("peer0", "nat-peer0") && !is_cut("nat-peer0", "nat-peer1"));
    assert!(is_cut("nat-peer0", "nat-peer2"));
}

fn with_table(csv: &[u8]) -> Result<[Span; 4], String> {
    let text = "general: { stop_time: 1s }\nnetwork: { graph: { type: matrix, file: pings.csv } }
hosts: { a: { region: são_paulo }, b: { region: europe }, c: { region: New York }, d: { region: paris } }";
    let files = BTreeMap::from([("pings.csv".into(), csv.to_vec())]);
    let scenario =
        Scenario::parse(text, Path::new("s.yaml"), &files).map_err(|error| error.to_string())?;
    let resolved = scenario.resolve(7, |_| Found::Nothing).unwrap();
    Ok([("a", "b"), ("b", "c"), ("c", "a"), ("b", "d")]
        .map(|(from, to)| path(resolved.world(), from, to, 0).latency))
}

#[test]
fn a_table_is_read_as_spreadsheets_save_it() {
    let plain = ",São Paulo,Europe/Paris,New York\nSão Paulo,,200.5,\nNew York,400,80,0\n";
    let european = plain.replace(',', ";").replace('.', ",").replace('\n', ";;\r\n") + ";;;;\r\n";
    let utf_16 = format!("\u{feff}{}", plain.replace(',', "\t"));
    let forms = [
        plain.into(),
        format!("\u{feff}{}", plain.replace('\n', "\r\n")).into_bytes(),
        plain.replace('\n', "\r").into(),
        format!("sep=;\r\n{european}").into(),
        european.chars().map(|letter| letter as u8).collect(),
        utf_16.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        plain
            .replace("200.5", "\"200,5\"")
            .replace("New York", "\" New  York\"")
            .replace("80", "0.08 s")
            .into(),
    ];
    for csv in forms {
        assert_eq!(with_table(&csv), Ok([100_250, 40_000, 200_000, 1000].map(Span::from_micros)));
    }
    for (csv, expected) in [
        (plain.replace("80", ""), "no round trip between `europe/paris` and `new_york`"),
        (plain.replace("80", "n/a"), "pings.csv:3: `n/a`, in column 3, is no round trip"),
        (plain.replace("80", "\"1,245\""), "may mark decimals or thousands"),
        (plain.replace("80", "80,5,1"), "decimal commas"),
        (plain.replace("\nNew York", "\nBoston"), "the first row has no place `boston`"),
        ("from,to,ms\nparis,oslo,28\n".into(), "give the places in the first row"),
        (String::new(), "no table of round trips"),
    ] {
        let error = with_table(csv.as_bytes()).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn the_world_has_the_published_round_trips() {
    let text = format!(
        "general: {{ stop_time: 1s }}\n{WORLD}hosts: {{ a: {{ region: uk_south }}, b: {{ region: japan_east }} }}"
    );
    let resolved = resolve(&text, 1);
    assert_eq!(path(resolved.world(), "a", "b", 0).latency * 2, Span::from_millis(229));
    assert_eq!(path(resolved.world(), "b", "a", 0).latency * 2, Span::from_millis(228));
}

#[test]
fn a_mistake_in_a_population_is_named() {
    for (keys, rest, expected) in [
        ("bandwidth: { 1Mbit: 50%, 2Mbit: 40% }", "", ":3: these shares add up to 90%"),
        ("bandwidth: { 1Mbit: 7, 2Mbit: 3 }", "", "`7` is no share for `1Mbit`"),
        ("bandwidth: []", "", "nothing to choose from"),
        ("latency: { median: 5ms }", "", "either `p90` or `p99`"),
        ("latency: { median: 5ms, p90: 1ms }", "", "no distribution has these values"),
        ("latency: { mean: 5ms, p90: 9ms }", "", "did you mean `median`?"),
        ("latency: { median: 5ms, p90: 9ms, max: 8ms }", "", "cut a percentile off"),
        ("latency: [0, 5ms]", "", "a latency can't be zero"),
        ("region: europe", "", "there is no map with regions"),
        ("region: { europe: 100%, asya: 0% }", WORLD, "did you mean `asia`?"),
        ("network_node_id: { 0: 100%, 77: 0% }", WORLD, "unknown node `77`"),
        ("own_nat: symetric", "", "did you mean `symmetric`?"),
        ("version: [original, next]", "", "unknown version `next`"),
        ("processes: [{ path: /a, args: '{pick:peer:x:,:a}' }]", "", "`x` is no count"),
        (
            "processes: [{ path: /a, args: '{pick:peer:2}' }]",
            "",
            "{pick:GROUP:COUNT:SEPARATOR:TEXT}",
        ),
        ("", "faults: [{ do: crash, at: 1s, hosts: peer2..peer1 }]", "is no range of hosts"),
        ("", "faults: [{ do: crash, at: 1s, hosts: 'pear*' }]", "no host's name matches `pear*`"),
        ("", "faults: [{ do: crash, at: 1s, hosts: { regoin: asia } }]", "did you mean `region`?"),
        ("", "faults: [{ do: crash, at: 1s, pick: 120% }]", "is not a fraction"),
        (
            "",
            "checks: [{ must_not_print: x, hosts: 'region:asia' }]",
            "only a fault can name a region",
        ),
    ] {
        let error = try_resolve(&(peers(3, keys) + rest), 1).err().expect(expected).to_string();
        assert!(error.contains(expected), "{error}");
    }
}
