//! Whatever the text, the answer is a world or an error, never a panic.

use std::fs;
use std::sync::LazyLock;

use proptest::prelude::*;
use proptest::sample::{Index, select};
use tidelock_protocol::order::Request;
use tidelock_scenario::read_order;

use crate::faults::{AT_RANDOM, with_faults};
use crate::format::FOR_SHADOW;
use crate::graphs::{edge, triangle};
use crate::{resolve, try_resolve};

/// Words that reach past the YAML parser, into the corners of our own.
#[rustfmt::skip]
const WORDS: &[&str] = &[
    "", "0", "1", "-1", "4294967295", "18446744073709551615", "9223372036854775807ns", "1e99",
    "1e-99", ".", "..", "0..0", "0..4294967295", "1ns", "100%", "-100%..100%", "μs", "é", "null",
    "[", "]", "\"", "'", "{}", "[]", "*common", "&common", "\n", "#", "223.255.255.255", "h", "~/",
    "-9223372036854775807ns..9223372036854775807ns", "link", "partition", "clock_jump", "count",
];

fn word() -> impl Strategy<Value = String> {
    prop_oneof![4 => select(WORDS).prop_map(str::to_owned), 1 => "\\PC{0,6}"]
}

/// Replaces some of the text's words.
fn mutate(text: &str, changes: Vec<(Index, String)>) -> String {
    let separators = [' ', '\n', ',', ':', '"'];
    let mut pieces: Vec<String> = text.split_inclusive(separators).map(str::to_owned).collect();
    let words: Vec<usize> = (0..pieces.len()).filter(|&place| pieces[place].len() > 1).collect();
    for (place, word) in changes {
        let piece = &mut pieces[*place.get(&words)];
        piece.replace_range(..piece.trim_end_matches(separators).len(), &word);
    }
    pieces.concat()
}

/// Between them these use nearly every key.
static SAMPLES: LazyLock<Vec<String>> = LazyLock::new(|| {
    let root = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
    let read = |path| fs::read_to_string(format!("{root}/{path}")).unwrap();
    let examples = ["lost-writes/etcd.yaml", "lost-writes/redis.yaml", "postgresql/scenario.yaml"];
    let examples = examples.map(|name| read(format!("examples/{name}")));
    [
        FOR_SHADOW.to_owned(),
        OTHER_KEYS.to_owned(),
        POPULATION.to_owned(),
        with_faults(AT_RANDOM),
        with_faults(OF_OTHER_KINDS),
    ]
    .into_iter()
    .chain(examples)
    .collect()
});

const OTHER_KEYS: &str = r#"
general: { stop_time: 9 min, seed: 4, memory_budget: 4 GiB, cpu_budget: 9 s, include: [../a, ~/b] }
hosts:
  db:
    count: 2
    user: nobody
    accounts: [sshd]
    dirty_expire: 10s
    absent: [io_uring_setup, "ioctl:*", syscall_999]
    execution: counted
    cpu_speed: 500MHz..2GHz
    jitter: 1ms..2ms
    processes:
    - { path: ../bin/db, args: "{name} ../c", user: 12, start_time: 1s..2s, environment: { A: b }, may_order: true }
    versions: { v2: { process: 0, path: ./new, args: "{index}", environment: { A: c } } }
faults: [{ do: upgrade, at: 9s, to: v2, grace: 1s }, { do: quiet, at: 20s, for: 1s }]
checks:
  - { name: up, hosts: db0, must_print: "a.*b", by: 5s }
  - { must_not_print: "(x|y)+" }
  - { deadline: 8 min }
  - { run: ./check 1, timeout: 3s }
  - { assertions: antithesis }
"#;

const POPULATION: &str = r#"
parameters: { n: 4, word: "é b", stay: 20s }
general: { stop_time: 99s, fork: { at: 9s, seed: 7 } }
network: { graph: { type: world } }
prepare: [{ for_each: peer0..peer1, run: "./keygen {name} {seed}" }]
hosts:
  peer:
    count: {n}
    region: { europe: 60%, japan_east: 40% }
    own_nat: [none, symmetric]
    ipv6: { true: 0.5, false: 50% }
    latency: { median: 8ms, p90: 40ms, min: 1ms, max: 1s }
    loss: { median: 1%, p99: 20% }
    bandwidth: { 10Mbit..50Mbit: 80%, 1Gbit: 20% }
    version: [original, v2]
    versions: { v2: { args: "{version} {region}" } }
    processes: [{ path: ./a, args: [{word}, "{pick:peer:2:,:{file:{name}}}"], start_time: [1s..2s, 20s] }]
faults:
  - { do: churn, pick: 50%..100%, online: { median: {stay}, p90: 1h }, offline: 1s..9s, leave: [crash, stop], grace: 2s, new_identity: 20% }
  - { do: partition, every: 20s, for: 1s, hosts: { region: europe }, peers: "peer*", pick: 1 }
"#;

const OF_OTHER_KINDS: &str = "
  { do: crash, every: 2min, between: 1min..8min, for: 10s, hosts: h, pick: 1 },
  { do: partition, at: 30s, for: 10s, hosts: [h0], peers: h1, one_way: true },
  { do: link, at: 1s, latency: 1ms..9ms, jitter: 2ms, duplication: 1%, reordering: 0.5, bandwidth_up: 1Mbit },
  { do: dns_failure, at: 5s, for: 1s },
  { do: pause, at: 2s..9s, for: 3s, process: b },
  { do: restart, every: 99s, process: a },
  { do: clock_jump, at: 7s, by: -30s..30s }";

/// Those that begin with a space stand for command lines.
const ORDERS: &[&str] = &[
    "{ do: partition, hosts: db, pick: 1, one_way: true, for: 1s..5s }",
    "{ do: upgrade, hosts: [db0, db1], to: v2, timeout: 10s }",
    "{ do: run, hosts: db0, process: 0, command: [ls, -l], timeout: 1s }",
    " link db0 peers:db1 ports:80 latency:1ms..9ms loss:0.5",
    " corrupt db1 files:*.log bytes:2",
    " run db1 timeout:1s -- ls -l",
];

/// The values in the samples, which most keys accept more often than they do any of `WORDS`.
fn known_word() -> impl Strategy<Value = String> {
    let words = SAMPLES.iter().flat_map(|text| text.split([' ', '\n', ',', ':']));
    let words: Vec<_> = words.filter(|word| word.contains(char::is_numeric)).collect();
    (select(words), 0..20_usize).prop_map(|(word, zeros)| match zeros {
        0..12 => word.to_owned(),
        _ => word.replacen(char::is_numeric, &format!("9{}", "0".repeat(zeros - 5)), 1),
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000.max(ProptestConfig::default().cases), ..Default::default() })]

    #[test]
    fn any_text(text in "(?s).{0,200}") {
        let _ = try_resolve(&text, 1);
    }

    #[test]
    fn a_damaged_scenario_and_graph(changes in prop::collection::vec((any::<Index>(), word()), 1..4)) {
        let _ = try_resolve(&mutate(FOR_SHADOW, changes), 1);
    }

    #[test]
    fn a_damaged_sample(
        sample in select(&SAMPLES[..]),
        changes in prop::collection::vec((any::<Index>(), prop_oneof![word(), known_word()]), 1..3),
        seed: u64,
    ) {
        // Showing an error cuts the text at its spans.
        let _ = try_resolve(&mutate(&sample, changes), seed).map_err(|error| error.to_string());
    }

    #[test]
    fn a_damaged_graph(changes in prop::collection::vec((any::<Index>(), word()), 1..4), shortest: bool) {
        let edges = [edge(0, 0, 1), edge(0, 1, 2), edge(1, 2, 3), edge(0, 2, 9), "directed 0".into()];
        // Every line is indented, so that the damage stays inside the graph's block of YAML.
        let edges = mutate(&edges.join(" "), changes).replace('\n', "\n        ");
        let _ = try_resolve(&triangle(shortest, &[edges]), 1);
    }

    #[test]
    fn a_damaged_order(
        order in select(ORDERS),
        changes in prop::collection::vec((any::<Index>(), prop_oneof![word(), known_word()]), 0..3),
        seed: u64,
    ) {
        static ROSTER: LazyLock<String> = LazyLock::new(|| crate::plan(resolve(OTHER_KEYS, 1).world(), "db0").roster);
        let (is_whole, mut text) = (changes.is_empty(), mutate(order, changes));
        if order.starts_with(' ') {
            text = text.replace(' ', "\0").replace(':', "=");
        }
        let reading = read_order(Request { roster: &ROSTER, seed, text: &text });
        prop_assert!(!is_whole || reading.is_ok(), "{reading:?}");
    }

    #[test]
    fn damaged_faults(changes in prop::collection::vec((any::<Index>(), word()), 1..3), seed: u64) {
        let _ = try_resolve(&mutate(&with_faults(AT_RANDOM), changes), seed);
    }
}

#[test]
fn the_samples_are_whole_before_the_damage() {
    SAMPLES.iter().for_each(|sample| _ = resolve(sample, 1));
}

#[test]
fn aliases_that_expand_without_end_are_refused() {
    let level =
        |depth: u32| format!("x-{depth}: &a{depth} [{}]\n", format!("*a{},", depth - 1).repeat(9));
    let text = "x-0: &a0 a\n".to_owned() + &(1..30).map(level).collect::<String>() + FOR_SHADOW;
    assert!(try_resolve(&text, 1).is_err());
}

#[test]
fn deep_nesting_is_refused() {
    assert!(try_resolve(&format!("x-deep: {}", "[".repeat(100_000)), 1).is_err());
    assert!(try_resolve(&format!("x-deep:\n{}", "- ".repeat(100_000)), 1).is_err());
}
