//! Real servers, workers and a submitter, with a handle on each to break it by.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use tidelock_tests::fleet::{Fleet, Node, OWNER, Process};
use tidelock_tests::sweeps::{by_seed, compare_with_plain_runs, tiny_bench};
use tidelock_tests::{Bench, binary, eventually};

use crate::network::Network;

pub const STORE: &str = "test";
/// So many keepers, and as many shelves.
pub const SERVERS: usize = 3;
pub const WORKERS: usize = 3;
/// Clients are numbered: the workers, and then this one.
pub const SUBMITTER: usize = WORKERS;
const SEEDS_PER_ROUND: u64 = 24;

pub struct Rig {
    submitter: Option<Process>,
    started_workers: [bool; WORKERS],
    pub fleet: Fleet,
    network: Option<Network>,
    pub variables: Vec<(&'static str, PathBuf)>,
    pub last_seed: u64,
}

impl Rig {
    /// On loopback, where nothing can be cut.
    pub fn start() -> Self {
        Self::start_with(Fleet::plan(tiny_bench(), SERVERS, SERVERS), None)
    }

    /// With a machine for each client and each pair of servers. `None` once the test has passed there.
    pub fn start_on_machines() -> Option<Self> {
        let network = Network::around_this_test()?;
        Some(Self::start_with(Fleet::plan_as(tiny_bench(), &Network::layout()), Some(network)))
    }

    fn start_with(fleet: Fleet, network: Option<Network>) -> Self {
        let (submitter, started_workers, variables) = Default::default();
        let mut rig = Self { submitter, started_workers, fleet, network, variables, last_seed: 0 };
        rig.fleet.local.servers().for_each(|server| rig.restart(server));
        rig.fleet.wait_until_whole();
        rig
    }

    pub fn with_workers(mut self) -> Self {
        self.revive_workers();
        self
    }

    /// As a service manager would.
    pub fn revive_workers(&mut self) {
        for worker in 0..WORKERS {
            if !self.started_workers[worker] || self.client(worker).check().is_err() {
                self.restart(Node::Worker(worker));
            }
        }
    }

    pub fn restart(&mut self, node: Node) {
        let (wrapper, mut variables) = (self.wrapper(machine_of(node)), self.variables.clone());
        let mut options = Vec::new();
        if let Node::Worker(worker) = node {
            options.extend(["--allow-checkers", "--jobs=2"]);
            variables.push(("GATE", self.gate(worker)));
            self.started_workers[worker] = true;
        }
        let wrapper = Vec::from_iter(wrapper.iter().map(String::as_str));
        self.fleet.start_below(&wrapper, node, |command| command.args(options).envs(variables));
    }

    fn wrapper(&self, machine: usize) -> Vec<String> {
        self.network.as_ref().map_or_else(|| vec!["env".into()], |network| network.wrapper(machine))
    }

    pub fn start_submitter(&mut self, arguments: &str) {
        self.submitter = None;
        let (wrapper, bench) = (self.wrapper(SERVERS + SUBMITTER), &self.fleet.bench);
        let prepare = |command: &mut Command| {
            command.args(&wrapper[1..]).arg(binary("tidelock")).args(arguments.split(' '));
            command.args(["--store", STORE, "--fleet", OWNER]).current_dir(bench.path(""));
            command.env("XDG_STATE_HOME", bench.path(".tidelock-submitter.state"));
            command.env("XDG_CACHE_HOME", bench.path(Bench::CACHE)).envs(self.variables.clone());
        };
        let process = Process::start_group(&wrapper[0], &self.log_file(SUBMITTER), |command| {
            prepare(command);
            command
        });
        self.submitter = Some(process.unwrap());
    }

    pub fn submit(&mut self) {
        let seeds = format!("--seeds 1..{} --lease 2s --rerun-percent 10", self.last_seed);
        self.start_submitter(&format!("sweep tiny/scenario.yaml {seeds}"));
    }

    /// Asks for more seeds, and returns when every worker is held in the middle of one.
    pub fn load(&mut self) {
        self.last_seed += SEEDS_PER_ROUND;
        for worker in 0..WORKERS {
            fs::remove_file(self.gate(worker).with_extension("reached")).ok();
            fs::write(self.gate(worker), "").unwrap();
        }
        self.submit();
        self.wait("every worker has a seed", |rig| {
            (0..WORKERS).all(|worker| rig.gate(worker).with_extension("reached").exists())
        });
    }

    pub fn open_gates(&self, workers: impl IntoIterator<Item = usize>) {
        workers.into_iter().for_each(|worker| _ = fs::remove_file(self.gate(worker)));
    }

    /// More seeds are asked for, `fault` strikes as their results are on their way, and the sweep
    /// must end before anything that `fault` has left broken is mended.
    pub fn round(&mut self, fault: impl FnOnce(&mut Self)) {
        self.load();
        self.open_gates(0..WORKERS);
        fault(self);
        self.finish(0);
    }

    pub fn finish(&mut self, code: i32) {
        self.wait("the sweep ends", |rig| rig.client(SUBMITTER).check().is_err());
        let status = self.client(SUBMITTER).child.wait().unwrap();
        assert_eq!(status.code(), Some(code));
    }

    #[track_caller]
    pub fn wait(&mut self, what: &str, mut has_happened: impl FnMut(&mut Self) -> bool) {
        eventually(what, || has_happened(self));
    }

    /// Each seed has one result, which is whole, and has the digest of a plain run.
    pub fn check(&mut self) {
        self.collect();
        let results = self.results();
        assert!(results.keys().copied().eq(1..=self.last_seed), "{:?}", results.keys());
        compare_with_plain_runs(&self.fleet.bench, "tiny/scenario.yaml", &results);
        self.fleet.as_reader(&format!("verify {STORE}")).expect(0);
    }

    /// Returns once the keepers have deleted what duplicate attempts have left.
    fn collect(&self) {
        eventually("no copy is spare", || {
            let collected = self.fleet.as_owner(&format!("collect {STORE}")).expect(0);
            collected.stdout.contains("delete 0 objects")
        });
    }

    pub fn results(&self) -> BTreeMap<u64, serde_json::Value> {
        by_seed(&self.fleet.as_reader(&format!("results {STORE} --json")))
    }

    pub fn log(&self, client: usize) -> String {
        fs::read_to_string(self.log_file(client)).unwrap_or_default()
    }

    fn log_file(&self, client: usize) -> PathBuf {
        match client {
            SUBMITTER => self.fleet.bench.path(".tidelock-submitter.log"),
            worker => self.fleet.local.log(Node::Worker(worker)),
        }
    }

    pub fn client(&mut self, client: usize) -> &mut Process {
        match client {
            SUBMITTER => self.submitter.as_mut().unwrap(),
            worker => self.fleet.process(Node::Worker(worker)),
        }
    }

    pub fn kill_client(&mut self, client: usize) {
        match client {
            SUBMITTER => self.submitter = None,
            worker => {
                self.fleet.kill(Node::Worker(worker));
                self.started_workers[worker] = false;
            }
        }
    }

    pub fn restart_all(&mut self, kind: fn(usize) -> Node) {
        (0..SERVERS).for_each(|node| self.fleet.kill(kind(node)));
        (0..SERVERS).for_each(|node| self.restart(kind(node)));
    }

    pub fn network(&self) -> &Network {
        self.network.as_ref().expect("the rig was started on machines")
    }

    /// Cuts the links that are chosen by client and server, and mends all other such links.
    pub fn cut(&self, is_cut: impl Fn(usize, Node) -> bool) {
        self.network().remove_filters();
        let local = &self.fleet.local;
        for (server, site) in local.servers().zip(local.keepers.iter().chain(&local.shelves)) {
            let selector = format!("-p tcp -m multiport --ports {}", site.address.port);
            for client in (0..=SUBMITTER).filter(|&client| is_cut(client, server)) {
                self.network().filter_link(SERVERS + client, machine_of(server), &selector);
            }
        }
    }

    fn gate(&self, client: usize) -> PathBuf {
        self.fleet.bench.path(format!("gate{client}"))
    }
}

pub fn machine_of(node: Node) -> usize {
    match node {
        Node::Keeper(index) | Node::Shelf(index) => index,
        Node::Worker(index) => SERVERS + index,
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let log = self.log(SUBMITTER);
            let lines: Vec<_> = log.lines().collect();
            eprintln!("submitter:\n{}", lines[lines.len().saturating_sub(15)..].join("\n"));
        }
    }
}
