//! What two builds are compared on.

use std::time::Duration;

use super::super::scenarios::{self, FULL, SMALL, edit, stop_at};

pub struct Case {
    pub name: String,
    /// Saved as `scenario.yaml`.
    pub scenario: String,
    /// Commands that make what the timed one reads, in `kept`, or that fill caches.
    pub before: Vec<String>,
    /// It may write to `out`.
    pub command: String,
    /// Given only to the newer build.
    pub new_option: Option<&'static str>,
    /// Given only to the older build.
    pub old_option: Option<&'static str>,
    pub figure: Figure,
    pub native: Option<&'static Server>,
}

#[derive(Clone, Copy)]
pub enum Figure {
    /// On all processors.
    Wall,
    /// On one processor.
    Cpu,
    /// On all processors.
    CpuOfAll,
    /// On one processor: a run that stops at `until_s`, less one that stops at `from_s`.
    SteadyCpu {
        from_s: u64,
        until_s: u64,
    },
    /// On all processors: a hunt of `first_runs` and `runs` more, less one of `first_runs`.
    CpuOfHuntedSeed {
        first_runs: u32,
        runs: u32,
    },
    Memory,
}

impl Figure {
    pub fn unit(self) -> &'static str {
        match self {
            Self::Wall => "s",
            Self::Cpu | Self::CpuOfAll => "core-s",
            Self::SteadyCpu { .. } => "core-s a simulated second",
            Self::CpuOfHuntedSeed { .. } => "core-s a seed",
            Self::Memory => "MiB",
        }
    }
}

/// In its commands `{folder}`, `{address}`, `{port}` and `{name}` stand for the place of the
/// programs, the server's address and port, and the client's name.
pub struct Server {
    name: &'static str,
    pub serve: &'static str,
    /// Ends with 0 if all answers were right.
    pub ask: &'static str,
}

pub const CLIENTS: [&str; 3] = ["client0", "client1", "client2"];
const LOAD: &str = "{folder}/load {address} {port} {name} 1000";

static SERVERS: [Server; 7] = [
    Server {
        name: "redis",
        serve: "/usr/bin/redis-server --bind {address} --port {port} --protected-mode no",
        ask: "/usr/bin/redis-benchmark -h {address} -p {port} -n 6000 -c 8 -r 1000 -q -t set,get,zadd,lrange_100",
    },
    Server { name: "rust", serve: "{folder}/store-rust {address} {port}", ask: LOAD },
    Server { name: "go", serve: "{folder}/store-go {address} {port}", ask: LOAD },
    Server { name: "java", serve: "/usr/bin/java -cp {folder} Store {address} {port}", ask: LOAD },
    Server { name: "node", serve: "/usr/bin/node {folder}/store.js {address} {port}", ask: LOAD },
    Server {
        name: "erlang",
        serve: "/usr/bin/erl -noinput -pa {folder} -run store main {address} {port}",
        ask: LOAD,
    },
    Server {
        name: "python",
        serve: "/usr/bin/python3 {folder}/store.py {address} {port}",
        ask: LOAD,
    },
];

pub fn fill_in(command: &str, folder: &str, address: &str, port: u16, name: &str) -> String {
    let placed = command.replace("{folder}", folder).replace("{name}", name);
    placed.replace("{address}", address).replace("{port}", &port.to_string())
}

impl Server {
    fn scenario(&self, defaults: &str) -> String {
        const ADDRESS: &str = "11.0.0.9";
        let process = |command, name| {
            let command = fill_in(command, "/scenario", ADDRESS, 8080, name);
            let (path, arguments) = command.split_once(' ').expect("it has arguments");
            format!("path: {}, args: '{arguments}'", path.replace("/scenario", "."))
        };
        let clients = CLIENTS.map(|name| {
            format!(
                "  {name}: {{ processes: [{{ {}, start_time: 3s }}] }}\n",
                process(self.ask, name)
            )
        });
        format!(
            "general: {{ stop_time: 60s }}\n\
             host_option_defaults: {{ latency: 1ms..3ms, bandwidth: 1Gbit, {defaults} }}\n\
             hosts:\n  server: {{ ip_addr: {ADDRESS}, processes: [{{ {}, expected_final_state: running }}] }}\n{}",
            process(self.serve, "server"),
            clients.concat(),
        )
    }
}

impl Case {
    pub fn new(name: &str, scenario: &str, command: &str, figure: Figure) -> Self {
        let (name, scenario, command) = (name.into(), scenario.into(), command.into());
        Self {
            name,
            scenario,
            before: Vec::new(),
            command,
            new_option: None,
            old_option: None,
            figure,
            native: None,
        }
    }

    /// The command runs once before it is timed, so that its programs are patched already.
    fn warm(self) -> Self {
        Self { before: vec![self.command.clone()], ..self }
    }

    fn screened(self) -> Self {
        Self { name: self.name + "-screened", new_option: Some("--screen"), ..self }
    }
}

const RUN: &str = "run scenario.yaml --workers 1 --out out";

pub fn all() -> Vec<Case> {
    let tenth =
        edit(&fixed(FULL), &[("900\n", "90\n"), ("relays 900", "relays 90"), ("3000", "300")]);
    let large = stop_at(&tenth, Duration::from_secs(30));
    let mut cases = servers();
    cases.extend(commands("small", &fixed(SMALL), 40));
    cases.extend(commands("large", &large, 2));
    cases.extend(main_job());
    cases.extend(super::driftnets::all());
    cases.extend(super::hunts::all());
    cases.extend(super::relays::all());
    cases.extend(super::translator::all());
    cases
}

fn servers() -> Vec<Case> {
    let mut cases = Vec::new();
    for (group, defaults, figure) in [
        ("servers", "cpus: 1", Figure::Cpu),
        ("counted", "cpus: 1, execution: counted", Figure::Cpu),
        ("4-cpus", "cpus: 4", Figure::Cpu),
        ("4-cpus-counted", "cpus: 4, execution: counted", Figure::Cpu),
        ("memory", "cpus: 1", Figure::Memory),
    ] {
        cases.extend(SERVERS.iter().map(|server| {
            let name = format!("{group}/{}", server.name);
            let native = (group == "servers").then_some(server);
            Case { native, ..Case::new(&name, &server.scenario(defaults), RUN, figure).warm() }
        }));
    }
    for (name, command) in [
        ("servers/etcd", "run ../../examples/etcd/scenario.yaml --workers 1 --out out"),
        ("examples/tor", "run ../../examples/tor/scenario.yaml --workers 1 --out out"),
        (
            "examples/etcd-chaos",
            "sweep ../../examples/etcd/scenario.yaml --chaos --seeds 1..4 --store out",
        ),
    ] {
        cases.push(Case::new(name, "", command, Figure::Cpu).warm());
    }
    cases
}

fn commands(size: &str, scenario: &str, seeds: usize) -> Vec<Case> {
    let run = "run scenario.yaml --out kept/run";
    let sweep = |store| format!("sweep scenario.yaml --seeds 1..{seeds} --store {store}");
    let store = &*sweep("kept/store");
    let commands: [(&str, &[&str], &str); 16] = [
        ("run", &[run], "run scenario.yaml --out out"),
        ("replay", &[run], "replay kept/run"),
        ("replay-host", &[run], "replay kept/run --host relay1"),
        ("verify", &[run], "verify kept/run"),
        ("diff", &[run, "run scenario.yaml --seed 2 --out kept/other"], "diff kept/run kept/other"),
        ("syscalls", &[run], "trace syscalls kept/run"),
        ("syscalls-host", &[run], "trace syscalls kept/run --host relay1 --from 10s --to 11s"),
        ("first-look", &[run], "trace syscalls kept/run --host relay1 --to 1s --replay"),
        ("packets", &[run], "trace packets kept/run --json"),
        ("pcap", &[run], "trace packets kept/run --pcap out"),
        ("report", &[run], "report kept/run --out out"),
        ("bundle", &[run], "bundle kept/run --out out"),
        ("sweep", &[run], &sweep("out")),
        ("results", &[store], "results kept/store"),
        ("verify-store", &[store], "verify kept/store"),
        ("fetch", &[store], "fetch kept/store --seed 1 --out out"),
    ];
    Vec::from(commands.map(|(name, before, command)| Case {
        before: before.iter().map(ToString::to_string).collect(),
        ..Case::new(&format!("commands/{size}/{name}"), scenario, command, Figure::Wall)
    }))
}

/// Driftnet without its bug, so that every seed must pass.
pub fn fixed(scenario: &str) -> String {
    edit(scenario, &[("--credit-delay-us", "--fix-stall --credit-delay-us")])
}

fn main_job() -> Vec<Case> {
    let twenty_s = stop_at(&fixed(FULL), Duration::from_secs(20));
    let command = "sweep scenario.yaml --seeds 1..32 --store out";
    let sweep = || Case::new("main/sweep", &twenty_s, command, Figure::Wall);
    let mut cases = vec![
        sweep(),
        sweep().screened(),
        Case::new(
            "main/32-workers",
            &twenty_s,
            "run scenario.yaml --workers 32 --out out",
            Figure::Wall,
        ),
        Case::new("main/start", &scenarios::driftnet_at_once(), RUN, Figure::Cpu),
    ];
    for (name, steady, from_s, until_s) in [
        ("main/steady", scenarios::driftnet(), 5, 25),
        ("main/5ms", scenarios::driftnet_at_5_ms(), 1, 7),
        ("main/regions", scenarios::driftnet_in_regions(), 2, 6),
    ] {
        let figure = Figure::SteadyCpu { from_s, until_s };
        let command = "sweep scenario.yaml --seeds 41..41 --store out";
        let case = || Case::new(name, &fixed(&steady.text), command, figure);
        cases.extend([case(), case().screened()]);
    }
    cases
}
