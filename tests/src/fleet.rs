//! A fleet of real processes on loopback, with a handle on each to break it by.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

pub use tidelock_fleet::{Layout, LocalFleet, Node, Plan, Process, Role, plan_file};

use crate::{Bench, Ended, binary, eventually, execute};

/// The plans of the three kinds of client, from the bench's folder.
pub const OWNER: &str = ".tidelock-fleet/plans/fleet.json";
pub const WORKER: &str = ".tidelock-fleet/plans/worker.json";
pub const READER: &str = ".tidelock-fleet/plans/reader.json";

pub struct Fleet {
    // Declared first, so that they have ended when the bench is removed.
    processes: BTreeMap<Node, Process>,
    pub local: LocalFleet,
    pub bench: Bench,
}

impl Fleet {
    /// Plans a fleet in `bench`, and starts nothing.
    pub fn plan(bench: Bench, keepers: usize, shelves: usize) -> Self {
        Self::plan_as(bench, &LocalFleet::loopback_layout(keepers, shelves).expect("a network"))
    }

    pub fn plan_as(bench: Bench, layout: &Layout) -> Self {
        let local = LocalFleet::open(&bench.path(".tidelock-fleet"), layout).expect("a plan");
        Self { processes: BTreeMap::new(), local, bench }
    }

    /// Starts all keepers and shelves, and returns when the fleet is whole. There is no worker yet.
    pub fn started(mut self) -> Self {
        self.local.servers().for_each(|server| self.start(server));
        self.wait_until_whole();
        self
    }

    /// Starts `node`, after killing it if it runs.
    pub fn start(&mut self, node: Node) {
        self.start_with(node, |command| command);
    }

    /// The same, where `prepare` adds options or variables.
    pub fn start_with(&mut self, node: Node, prepare: impl FnOnce(&mut Command) -> &mut Command) {
        self.start_below(&[], node, prepare);
    }

    /// The same, through a `wrapper` that ends in `exec`, such as `nsenter --net=…`.
    pub fn start_below(
        &mut self,
        wrapper: &[&str],
        node: Node,
        prepare: impl FnOnce(&mut Command) -> &mut Command,
    ) {
        self.kill(node);
        let words = wrapper.iter().map(PathBuf::from).chain([binary("tidelock")]);
        let words: Vec<_> = words.chain(self.local.arguments(node)).collect();
        let process = Process::start_group(&words[0], &self.local.log(node), |command| {
            command.args(&words[1..]).current_dir(self.bench.path(""));
            // Each node has receipts of its own, as on its own machine.
            command.env("XDG_STATE_HOME", self.local.disk(node).with_extension("state"));
            prepare(command.env("XDG_CACHE_HOME", self.bench.path(Bench::CACHE)))
        });
        self.processes.insert(node, process.expect("it starts"));
    }

    /// With SIGKILL, to all that it has started. Nothing happens if it doesn't run.
    pub fn kill(&mut self, node: Node) {
        self.processes.remove(&node);
    }

    pub fn pause(&mut self, node: Node) {
        self.process(node).pause().expect("it runs");
    }

    pub fn resume(&mut self, node: Node) {
        self.process(node).resume().expect("it runs");
    }

    pub fn process(&mut self, node: Node) -> &mut Process {
        self.processes.get_mut(&node).unwrap_or_else(|| panic!("{node} wasn't started"))
    }

    /// Kills `node`, and empties its disk.
    pub fn wipe(&mut self, node: Node) {
        self.kill(node);
        remove(&self.local.disk(node));
    }

    /// Copies the disk of `node` under the name `backup`, pausing it meanwhile if it runs.
    pub fn back_up(&mut self, node: Node, backup: &str) {
        let runs = self.processes.get_mut(&node).is_some_and(|process| process.pause().is_ok());
        copy(&self.local.disk(node), &self.local.disk(node).with_extension(backup));
        if runs {
            self.resume(node);
        }
    }

    /// Kills `node`, and gives it the disk that it had at `backup`.
    pub fn restore(&mut self, node: Node, backup: &str) {
        self.kill(node);
        copy(&self.local.disk(node).with_extension(backup), &self.local.disk(node));
    }

    /// The files of the copies on a shelf.
    pub fn copies(&self, shelf: usize) -> Vec<PathBuf> {
        self.bench.files(&self.local.disk(Node::Shelf(shelf)).join("blobs").to_string_lossy())
    }

    pub fn log(&self, node: Node) -> String {
        fs::read_to_string(self.local.log(node)).unwrap_or_default()
    }

    pub fn status(&self) -> Ended {
        self.bench.tidelock(&format!("fleet status {READER}"))
    }

    #[track_caller]
    pub fn wait_until_whole(&self) {
        eventually("the fleet is whole", || self.status().code == Some(0));
    }

    /// Runs `tidelock ARGUMENTS --fleet OWNER`.
    pub fn as_owner(&self, arguments: &str) -> Ended {
        self.bench.tidelock(&format!("{arguments} --fleet {OWNER}"))
    }

    pub fn as_reader(&self, arguments: &str) -> Ended {
        self.bench.tidelock(&format!("{arguments} --fleet {READER}"))
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        for &node in self.processes.keys().filter(|_| std::thread::panicking()) {
            let log = self.log(node);
            let lines: Vec<_> = log.lines().collect();
            eprintln!("{node}:\n{}", lines[lines.len().saturating_sub(15)..].join("\n"));
        }
    }
}

fn remove(folder: &Path) {
    if folder.exists() {
        fs::remove_dir_all(folder).expect("the folder is ours");
    }
}

fn copy(from: &Path, to: &Path) {
    remove(to);
    execute(Command::new("cp").arg("-a").args([from, to])).expect(0);
}
