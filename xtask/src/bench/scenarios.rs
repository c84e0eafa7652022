//! The benchmarks' scenarios. Variants are made by editing the examples, so they can't drift apart.

use std::time::Duration;

use super::marks;

pub const FULL: &str = include_str!("../../../examples/driftnet/full.yaml");
pub const SMALL: &str = include_str!("../../../examples/driftnet/small.yaml");
const GOSSIP: &str = include_str!("../../../bench/gossip.yaml");
pub const PYTHON: &str = include_str!("../../../examples/python-asyncio/scenario.yaml");

pub const BULK: &str = include_str!("../../../bench/bulk.yaml");
pub const BULK_BYTES: f64 = 2e9;
pub const IDLE_DAY: &str = include_str!("../../../bench/idle.yaml");
pub const DRIFTNET_PROCESSES: f64 = 3900.0;
pub const SPINS: usize = 20;

/// A scenario, and a stretch of it in which the load is whole.
pub struct Steady {
    pub text: String,
    from_s: u64,
    until_s: u64,
    /// For `tidelock run`.
    pub option: Option<&'static str>,
}

impl Steady {
    fn new(text: String, from_s: u64, until_s: u64) -> Self {
        Self { text, from_s, until_s, option: None }
    }

    pub fn with(self, option: &'static str) -> Self {
        Self { option: Some(option), ..self }
    }

    pub fn warm_up(&self) -> String {
        stop_at(&self.text, Duration::from_secs(self.from_s))
    }

    pub fn unmarked(&self) -> String {
        stop_at(&self.text, Duration::from_secs(self.until_s))
    }

    /// With the [`marks`], each a little early so that the run is still going at the second.
    pub fn whole(&self) -> String {
        let marked = with_marks(&self.text, &[self.from_s * 1000 - 200, self.until_s * 1000 - 200]);
        stop_at(&marked, Duration::from_secs(self.until_s))
    }
}

pub fn driftnet() -> Steady {
    Steady::new(FULL.into(), 5, 12)
}

pub fn long_driftnet() -> Steady {
    Steady { until_s: 20, ..driftnet() }
}

pub fn driftnet_at_5_ms() -> Steady {
    Steady::new(edit(FULL, &[("5ms..300ms", "5ms")]), 1, 3)
}

pub fn driftnet_in_regions() -> Steady {
    let on_nodes = "    network_node_id: 0..11\n    processes:";
    let text = edit(FULL, &[("  latency: 5ms..300ms\n", ""), ("    processes:", on_nodes)]);
    let network = "network: { graph: { type: gml, file: { path: regions.gml } } }\n";
    Steady::new(text + network, 2, 4)
}

pub fn gossip() -> Steady {
    Steady::new(GOSSIP.into(), 1, 3)
}

pub fn driftnet_of_30_000() -> Steady {
    let sizes = [("count: 900", "count: 6923"), ("relays 900", "relays 6923"), ("3000", "23077")];
    Steady::new(edit(FULL, &sizes), 5, 8)
}

/// The [`marks`] are where each of the spinner's [`SPINS`] begins and ends. Its latency is the
/// timer's, so that its work falls between them, and that is also when it is woken most often.
pub fn driftnet_with_spinner_on_and_off() -> String {
    let marks_ms: Vec<u64> = (0..=2 * SPINS as u64).map(|mark| 4000 + 250 * mark).collect();
    let spin = |times_ms: &[u64]| {
        let times = format!("start_time: {}ms, shutdown_time: {}ms", times_ms[0], times_ms[1]);
        let end = "expected_final_state: { signaled: SIGTERM }";
        format!("{{ path: ./calls-glibc, args: clock {}, {times}, {end} }}", i64::MAX)
    };
    let spins: Vec<_> = marks_ms.chunks_exact(2).map(spin).collect();
    let spinner = format!("latency: 5ms, execution: native, processes: [{}]", spins.join(", "));
    let marked = with_marks(&with_host(FULL, "spinner", &spinner), &marks_ms);
    stop_at(&marked, Duration::from_millis(marks_ms[2 * SPINS] + 200))
}

/// A host may be left behind for as long as it can't be heard, so every latency is 5 ms here. By
/// 12 ms each process has run until it first waits.
pub fn driftnet_at_once() -> String {
    stop_at(&edit(FULL, &[("0..500ms", "0"), ("5ms..300ms", "5ms")]), Duration::from_millis(13))
}

pub fn driftnet_starting() -> String {
    with_marks(&driftnet_at_once(), &[12])
}

/// With no bug to end it, and at the full one's pace.
pub fn small_driftnet(length: Duration) -> String {
    let fixed = ("--credit-delay-us", "--fix-stall --credit-delay-us");
    stop_at(&edit(SMALL, &[fixed, ("--cell-gap-ms 40", "--cell-gap-ms 125")]), length)
}

/// The events of [`IDLE_DAY`], in a millionth of the time.
pub fn idle_moment() -> String {
    edit(IDLE_DAY, &[("24h", "87ms"), ("3600", "0.0036"), ("22h", "79ms")])
}

pub fn one_process(program: &str, arguments: &str) -> String {
    let process = format!("{{ path: {program}, args: {arguments} }}");
    format!("general: {{ stop_time: 100h }}\nhosts: {{ alone: {{ processes: [{process}] }} }}\n")
}

fn with_marks(scenario: &str, times_ms: &[u64]) -> String {
    let reader = |(mark, at_ms)| {
        format!("{{ path: cat, args: /scenario/{}, start_time: {at_ms}ms }}", marks::file(mark))
    };
    let readers: Vec<_> = times_ms.iter().enumerate().map(reader).collect();
    let node = if scenario.contains("network_node_id") { "network_node_id: 0, " } else { "" };
    with_host(
        scenario,
        "timer",
        &format!("{node}latency: 5ms, processes: [{}]", readers.join(", ")),
    )
}

/// Addresses are handed out by name, so one that sorts after Driftnet's hosts changes none of theirs.
fn with_host(scenario: &str, name: &str, settings: &str) -> String {
    edit(scenario, &[("\nhosts:\n", &format!("\nhosts:\n  {name}: {{ {settings} }}\n"))])
}

pub fn stop_at(scenario: &str, time: Duration) -> String {
    let old = scenario.lines().find(|line| line.starts_with("  stop_time:"));
    let new = format!("  stop_time: {} ms", time.as_millis());
    edit(scenario, &[(old.expect("the scenario has a stop time"), &new)])
}

pub fn edit(scenario: &str, changes: &[(&str, &str)]) -> String {
    changes.iter().fold(scenario.into(), |text: String, (old, new)| {
        assert!(text.contains(old), "the scenario no longer has `{old}`");
        text.replace(old, new)
    })
}
