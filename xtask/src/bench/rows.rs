//! What is measured, and what it must reach.

use std::time::Duration;

use anyhow::Result;

use self::Target::{AtLeast, AtMost};
use super::lab::{Cost, Lab};
use super::memory;
use super::scenarios::{self, DRIFTNET_PROCESSES, Steady};

pub struct Row {
    pub name: &'static str,
    pub figures: &'static [Figure],
    /// Returns a value for each figure.
    pub measure: fn(&mut Lab) -> Result<Vec<f64>>,
}

pub struct Figure {
    /// What samples are filed under.
    pub key: &'static str,
    pub label: &'static str,
    pub unit: &'static str,
    pub target: Option<Target>,
}

#[derive(Clone, Copy)]
pub enum Target {
    AtMost(f64),
    AtLeast(f64),
}

impl Target {
    /// Above 1 the target is missed.
    pub fn shortfall(self, value: f64) -> f64 {
        match self {
            AtMost(most) => value / most,
            AtLeast(least) => least / value,
        }
    }
}

macro_rules! rows {
    ($($name:literal $measure:path { $($key:literal $label:literal $unit:literal $($target:expr)?,)+ })+) => {
        &[$(Row {
            name: $name,
            measure: $measure,
            figures: &[$(Figure { key: $key, label: $label, unit: $unit, target: rows!(@ $($target)?) }),+],
        }),+]
    };
    (@) => { None };
    (@ $target:expr) => { Some($target) };
}

pub const ROWS: &[Row] = rows! {
    "r" round_trip { "r" "R, a round trip to a central simulator" "µs", }
    "driftnet" driftnet {
        "driftnet" "Driftnet, one worker: CPU a syscall" "R" AtMost(0.33),
        "real-time" "Driftnet, one worker: CPU a simulated second" "s",
        "trace" "Driftnet: trace a syscall or packet" "bytes" AtMost(16.0),
    }
    "5ms" at_5_ms { "5ms" "every latency at 5 ms: CPU a syscall" "R" AtMost(0.6), }
    "regions" in_regions { "regions" "12 regions: CPU a syscall" "R" AtMost(0.6), }
    "gossip" gossip { "gossip" "gossip in a data centre: CPU a syscall" "R", }
    "pack" packed {
        "pack-driftnet" "Driftnet with `--pack`: CPU" "x without",
        "pack-5ms" "every latency at 5 ms, with `--pack`: CPU" "x without",
        "pack-regions" "12 regions, with `--pack`: CPU" "x without",
        "pack-gossip" "gossip, with `--pack`: CPU" "x without",
    }
    "lockstep" in_lockstep {
        "lockstep-driftnet" "Driftnet with `--strict-lockstep`: CPU" "x without",
        "lockstep-5ms" "every latency at 5 ms, with `--strict-lockstep`: CPU" "x without",
        "lockstep-regions" "12 regions, with `--strict-lockstep`: CPU" "x without",
    }
    "cores" cores {
        "8-cores" "Driftnet on 8 cores: speed" "x one worker" AtLeast(6.5),
        "32-cores" "Driftnet on 32 cores: speed" "x one worker" AtLeast(16.0),
    }
    "spinner" spinner { "spinner" "Driftnet with a native spinner: wall time" "x without" AtMost(1.1), }
    "relays" super::spins::relays {
        "c-polls" "a relay in Driftnet that counts its polls, in C: CPU a simulated second" "s" AtMost(1.0),
        "c-clock" "one that reads the clock, in C" "s" AtMost(1.0),
        "go-polls" "one that polls, in Go" "s" AtMost(1.0),
        "go-clock" "one that reads the clock, in Go" "s" AtMost(1.0),
        "python-polls" "one that polls, in Python" "s",
        "python-clock" "one that reads the clock, in Python" "s",
    }
    "work-limit" super::spins::work_limit {
        "tor-keys" "twelve Tors make their keys: CPU" "x `execution: native`" AtMost(1.2),
        "python-spinner" "a spinner in Python, until it is counted: CPU" "s",
    }
    "replays" super::spins::replays {
        "replay-driftnet" "a replay of Driftnet: CPU" "x `--no-pack`" AtMost(0.75),
        "replay-5ms" "a replay with every latency at 5 ms: CPU" "x `--no-pack`" AtMost(0.57),
        "replay-regions" "a replay of 12 regions: CPU" "x `--no-pack`" AtMost(0.4),
    }
    "calls" calls {
        "glibc" "recv giving EAGAIN, glibc" "x native" AtMost(1.0),
        "musl" "recv giving EAGAIN, musl" "x native" AtMost(1.0),
        "go" "recv giving EAGAIN, Go" "x native" AtMost(1.0),
        "clock" "a clock read" "x native" AtMost(2.0),
        "futex" "a futex hand-over" "R" AtMost(0.1),
    }
    "bulk" bulk { "bulk" "one TCP stream, scaled to R = 6 µs" "GB/s" AtLeast(1.0), }
    "start" start {
        "start" "starting 3,900 processes, scaled to R = 6 µs" "s" AtMost(3.0),
        "start-and-end" "the same, with ending them and storing the run" "s",
    }
    "memory" memory {
        "memory" "memory a process, above the program's own" "KiB" AtMost(250.0),
        "total" "Driftnet: all memory" "GiB" AtMost(4.0),
        "flat" "small Driftnet: memory after an hour" "x after 6 min" AtMost(1.05),
    }
    "30000" large { "30000" "30,000 processes: CPU a syscall" "x at 3,900" AtMost(1.5), }
    "idle" idle { "idle" "an idle day of 3,900 hosts: CPU" "x its events in 87 ms" AtMost(1.25), }
    "explain" super::causes::explain {
        "explain" "from a failing full Driftnet to its relay and moment: CPU" "s" AtMost(135.0),
    }
    "shrink" super::causes::shrink {
        "shrink" "shrinking three etcd members under chaos: CPU, the mean of five" "runs" AtMost(40.0),
        "shrink-worst" "the same, the dearest" "runs",
        "shrink-faults" "the same, the most that were left" "faults",
    }
    "exits" super::networks::exits { "exits" "a fork and an exit beside 5,000 hosts: CPU" "x alone" AtMost(1.3), }
    "peers" super::networks::peers {
        "go-peers" "300 peers in Go: CPU" "s",
        "go-peers-memory" "300 peers in Go: memory" "GiB",
        "node-peers" "300 peers in Node.js: CPU" "s",
        "node-peers-memory" "300 peers in Node.js: memory" "GiB",
        "python-peers" "300 peers in Python: CPU" "s",
        "python-peers-memory" "300 peers in Python: memory" "GiB",
    }
    "tor-400" super::networks::tor_400 {
        "tor-400" "400 Tors: CPU" "s",
        "tor-400-memory" "400 Tors: memory" "GiB",
        "tor-400-wall" "400 Tors: wall time on 4 workers" "s",
    }
    "tor-3900" super::networks::tor_3900 {
        "tor-3900" "3,900 Tors: CPU" "s" AtMost(2050.0),
        "tor-3900-memory" "3,900 Tors: memory" "GiB" AtMost(28.0),
        "tor-3900-wall" "3,900 Tors: wall time on 16 workers" "s" AtMost(400.0),
    }
    "parked-tor" super::small_machine::third_of_tor {
        "parked-tor-14" "a third of Tor, 4 workers, 14 GiB in proportion: CPU" "x with room" AtMost(1.25),
        "parked-tor-14-busy" "the same: busy cores" "of 4" AtLeast(3.3),
        "parked-tor-12" "the same in 12 GiB: CPU" "x with room",
        "parked-tor-12-busy" "the same: busy cores" "of 4",
        "parked-tor-seed" "one more seed of a fork at 150 s, in 14 GiB: CPU" "x a whole run" AtMost(0.3),
    }
    "parked-tor-full" super::small_machine::full_tor {
        "parked-tor-full-14" "the full Tor, 4 workers, 14 GiB: CPU" "x with room" AtMost(1.25),
        "parked-tor-full-14-busy" "the same: busy cores" "of 4" AtLeast(3.3),
        "parked-tor-full-12" "the same in 12 GiB: CPU" "x with room",
        "parked-tor-full-12-busy" "the same: busy cores" "of 4",
        "parked-tor-full-seed" "one more seed of a fork at 150 s, in 14 GiB: CPU" "x a whole run" AtMost(0.3),
    }
    "tor-story" super::tor_story::third {
        "tor-story" "a third of Tor, forked and chaotic: eight seeds on two workers of 4 cores" "s",
        "tor-story-starts" "the same: seeds that made the start, the submitter's included" "" AtMost(3.0),
        "tor-story-reruns" "the same: failures that were run again from time zero" "",
        "tor-story-seed" "the same: CPU of a seed that began at the fork" "s",
        "tor-story-replay" "a failed fetch, replayed from time zero on 12 workers" "s",
    }
    "tor-story-full" super::tor_story::full {
        "tor-story-full" "the full Tor, forked and chaotic: eight seeds on two workers of 4 cores" "s",
        "tor-story-full-starts" "the same: seeds that made the start, the submitter's included" "" AtMost(3.0),
        "tor-story-full-reruns" "the same: failures that were run again from time zero" "",
        "tor-story-full-seed" "the same: CPU of a seed that began at the fork" "s",
        "tor-story-full-replay" "a failed fetch, replayed from time zero on 12 workers" "s",
    }
    "ledger" super::large_ledger::row {
        "ledger-start" "10 million traces in 100,000 stores: a keeper's start" "s" AtMost(30.0),
        "ledger-memory" "the same: the elected keeper's most memory" "GiB" AtMost(2.0),
        "ledger-elections" "the same: further elections" "elections",
        "ledger-whole" "the same: from the start until the fleet is whole" "s",
        "ledger-status" "the same: `fleet status`" "s" AtMost(1.0),
        "ledger-results" "the same: a new machine's `results`" "s" AtMost(1.0),
        "ledger-job" "the same: a new worker's first result" "s" AtMost(1.0),
        "ledger-sweep" "the same: a sweep of 200 tiny seeds" "x on a new fleet",
    }
    "examples" examples {
        "tor" "the Tor example: CPU" "s",
        "go-example" "the Go example: CPU" "s",
        "python" "the Python example, without `keep_times`: CPU" "s",
    }
};

/// Two targets are stated for a machine on which R is this.
const REFERENCE_ROUND_TRIP_S: f64 = 6e-6;

fn round_trip(lab: &mut Lab) -> Result<Vec<f64>> {
    Ok(vec![lab.round_trip_s()? * 1e6])
}

fn round_trips_a_syscall(lab: &mut Lab, scenario: &Steady) -> Result<f64> {
    let cost = lab.steady_cost(scenario, 1)?;
    Ok(cost.cpu_s / cost.syscalls / lab.round_trip_s()?)
}

fn driftnet(lab: &mut Lab) -> Result<Vec<f64>> {
    let scenario = scenarios::driftnet();
    let cost = lab.steady_cost(&scenario, 1)?;
    Ok(vec![
        round_trips_a_syscall(lab, &scenario)?,
        cost.cpu_s / cost.simulated_s,
        cost.trace_bytes / (cost.syscalls + cost.packets),
    ])
}

fn at_5_ms(lab: &mut Lab) -> Result<Vec<f64>> {
    Ok(vec![round_trips_a_syscall(lab, &scenarios::driftnet_at_5_ms())?])
}

fn in_regions(lab: &mut Lab) -> Result<Vec<f64>> {
    Ok(vec![round_trips_a_syscall(lab, &scenarios::driftnet_in_regions())?])
}

fn gossip(lab: &mut Lab) -> Result<Vec<f64>> {
    Ok(vec![round_trips_a_syscall(lab, &scenarios::gossip())?])
}

fn driftnets() -> [Steady; 3] {
    [scenarios::driftnet(), scenarios::driftnet_at_5_ms(), scenarios::driftnet_in_regions()]
}

fn cpu_ratio(lab: &mut Lab, scenario: Steady, option: &'static str) -> Result<f64> {
    let without_s = lab.steady_cost(&scenario, 1)?.cpu_s;
    Ok(lab.steady_cost(&scenario.with(option), 1)?.cpu_s / without_s)
}

fn packed(lab: &mut Lab) -> Result<Vec<f64>> {
    let all = driftnets().into_iter().chain([scenarios::gossip()]);
    all.map(|scenario| cpu_ratio(lab, scenario, "--pack")).collect()
}

fn in_lockstep(lab: &mut Lab) -> Result<Vec<f64>> {
    driftnets().into_iter().map(|scenario| cpu_ratio(lab, scenario, "--strict-lockstep")).collect()
}

/// Many workers get a longer stretch, to last some seconds too.
fn cores(lab: &mut Lab) -> Result<Vec<f64>> {
    let speed = |cost: Cost| cost.syscalls / cost.wall_s;
    let alone = speed(lab.steady_cost(&scenarios::driftnet(), 1)?);
    let long = scenarios::long_driftnet();
    [8, 32].into_iter().map(|workers| Ok(speed(lab.steady_cost(&long, workers)?) / alone)).collect()
}

/// Two runs differ by more than the bound, so one run has a spinner in every other stretch.
fn spinner(lab: &mut Lab) -> Result<Vec<f64>> {
    let scenario = scenarios::driftnet_with_spinner_on_and_off();
    let mut run = lab.marked_run(&scenario, 1, None, 2 * scenarios::SPINS + 1)?;
    run.next_stretch_s()?;
    let (mut with_s, mut without_s) = (0.0, 0.0);
    for _ in 0..scenarios::SPINS {
        with_s += run.next_stretch_s()?;
        without_s += run.next_stretch_s()?;
    }
    run.finish()?;
    Ok(vec![with_s / without_s])
}

fn calls(lab: &mut Lab) -> Result<Vec<f64>> {
    let mut values = Vec::new();
    for (program, call, count) in [
        ("./calls-glibc", "recv", 3_000_000),
        ("./calls-musl", "recv", 3_000_000),
        ("./calls-go", "recv", 3_000_000),
        ("./calls-glibc", "clock", 15_000_000),
    ] {
        let native_s = lab.native_wall_s(program, &format!("{call} {count}"))?;
        values.push(cpu_of_calls_s(lab, program, call, count)? / native_s);
    }
    let hand_overs = 1_000_000;
    let hand_over_s =
        cpu_of_calls_s(lab, "./calls-glibc", "futex", hand_overs)? / hand_overs as f64;
    values.push(hand_over_s / lab.round_trip_s()?);
    Ok(values)
}

fn cpu_of_calls_s(lab: &Lab, program: &str, call: &str, count: u64) -> Result<f64> {
    let cost = |count| lab.cost(&scenarios::one_process(program, &format!("{call} {count}")));
    Ok((cost(count)? - cost(0)?).cpu_s)
}

fn scaled(lab: &mut Lab, time_s: f64) -> Result<f64> {
    Ok(time_s * REFERENCE_ROUND_TRIP_S / lab.round_trip_s()?)
}

fn bulk(lab: &mut Lab) -> Result<Vec<f64>> {
    let wall_s = lab.cost(scenarios::BULK)?.wall_s;
    Ok(vec![scenarios::BULK_BYTES / 1e9 / scaled(lab, wall_s)?])
}

fn start(lab: &mut Lab) -> Result<Vec<f64>> {
    let mut run = lab.marked_run(&scenarios::driftnet_starting(), 1, None, 1)?;
    let (start_s, end_s) = (run.next_stretch_s()?, run.finish()?);
    Ok(vec![scaled(lab, start_s)?, scaled(lab, start_s + end_s)?])
}

fn memory(lab: &mut Lab) -> Result<Vec<f64>> {
    let total = lab.peak_bytes(&scenarios::driftnet().warm_up())?;
    let above_own = total / DRIFTNET_PROCESSES - memory::native_driftnet_bytes(&lab.shell)?;
    let after = |minutes| lab.peak_bytes(&scenarios::small_driftnet(Duration::from_mins(minutes)));
    Ok(vec![above_own / 1024.0, total / f64::from(1 << 30), after(60)? / after(6)?])
}

/// Both on 8 workers, since one would take minutes.
fn large(lab: &mut Lab) -> Result<Vec<f64>> {
    let large = lab.steady_cost(&scenarios::driftnet_of_30_000(), 8)?;
    let full = lab.steady_cost(&scenarios::long_driftnet(), 8)?;
    Ok(vec![(large.cpu_s / large.syscalls) / (full.cpu_s / full.syscalls)])
}

fn idle(lab: &mut Lab) -> Result<Vec<f64>> {
    Ok(vec![lab.cost(scenarios::IDLE_DAY)?.cpu_s / lab.cost(&scenarios::idle_moment())?.cpu_s])
}

fn examples(lab: &mut Lab) -> Result<Vec<f64>> {
    let file = |name| lab.shell.current_dir().join(format!("examples/{name}/scenario.yaml"));
    let cost = |name| lab.cost_of_file(&file(name), 1);
    let costs = [cost("tor")?, cost("go")?, lab.cost(scenarios::PYTHON)?];
    Ok(costs.map(|cost| cost.cpu_s).into())
}
