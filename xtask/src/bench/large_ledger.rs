//! What a fleet that has run for years costs: its keeper's start and memory, and the commands of a new machine.
//!
//! The ledger is forged, and takes 8 GB of the temporary folder. One keeper stands for all, since each has it whole.

use std::fs;
use std::io::{Error, Result};
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use tidelock_tests::aged_fleet::add_stores;
use tidelock_tests::alone;
use tidelock_tests::fleet::{LocalFleet, Node, Process};

use super::lab::Lab;

/// Nearly all the traces are in one store of each thousand, as large as that of a sweep of 100,000 seeds.
const SMALL_STORE: u64 = 3;
const LARGE_STORE: u64 = 97_003;
const KEEPER: Node = Node::Keeper(0);
const PATIENCE: Duration = Duration::from_mins(30);

/// A fleet on this machine, and a folder with a home for each machine that it stands for.
pub struct Site<'a> {
    pub tidelock: &'a Path,
    pub folder: &'a Path,
    pub fleet: LocalFleet,
}

pub fn row(lab: &mut Lab) -> anyhow::Result<Vec<f64>> {
    Ok(measure(lab.tidelock(), 100_000)?)
}

/// Returns the figures of the row, for so many `stores` with 100 traces each on average.
fn measure(tidelock: &Path, stores: usize) -> Result<Vec<f64>> {
    let folder = tempfile::tempdir()?;
    let fleet =
        LocalFleet::open(&folder.path().join("fleet"), &LocalFleet::loopback_layout(1, 2)?)?;
    let site = Site { tidelock, folder: folder.path(), fleet };
    fs::create_dir(site.folder.join("scenario"))?;
    fs::write(site.folder.join("scenario/s.yaml"), alone("/bin/true", ""))?;
    let start_shelves =
        || Result::<Vec<_>>::from_iter([0, 1].map(|it| site.start(Node::Shelf(it))));
    let young_sweep_s = {
        let _servers = (site.start(KEEPER)?, start_shelves()?);
        site.until_whole()?;
        site.sweep_s("pattern", 0)?
    };
    let size = |store: usize| if store.is_multiple_of(1000) { LARGE_STORE } else { SMALL_STORE };
    add_stores(&site.fleet, "pattern", &Vec::from_iter((0..stores).map(size)));

    fs::remove_file(site.fleet.log(KEEPER))?;
    let (mut shelves, keeper) = (start_shelves()?, site.start(KEEPER)?);
    let start_s = until(|| Ok(site.count(KEEPER, "\"elected\"") > 0))?;
    let whole_s = start_s + site.until_whole()?;
    let status_s = site.seconds("first", "fleet status")?;
    let results_s = site.seconds("second", "results old-1 --fleet")?;
    let first_job_s = site.first_job_s()?;
    let slowdown = site.sweep_s("new", 2)? / young_sweep_s;
    drop(shelves.pop());
    let _shelf = site.start(Node::Shelf(1))?;
    let (restart_s, fetch_s) = (site.until_whole()?, site.fetch_s()?);
    let status = fs::read_to_string(format!("/proc/{}/status", keeper.child.id()))?;
    let most_kib = status.split_whitespace().skip_while(|&word| word != "VmHWM:").nth(1);
    let most_gib = most_kib.and_then(|kib| kib.parse::<f64>().ok()).unwrap_or(f64::NAN) / 1048576.0;
    let elections = site.count(KEEPER, "\"elected\"") as f64 - 1.0;
    Ok(vec![
        start_s,
        most_gib,
        elections,
        whole_s,
        status_s,
        results_s,
        first_job_s,
        slowdown,
        restart_s,
        fetch_s,
    ])
}

/// Returns after how many seconds it has happened.
fn until(mut has_happened: impl FnMut() -> Result<bool>) -> Result<f64> {
    let began = Instant::now();
    while !has_happened()? {
        if began.elapsed() > PATIENCE {
            return Err(Error::other("the fleet doesn't get on"));
        }
        sleep(Duration::from_millis(20).max(began.elapsed() / 100));
    }
    Ok(began.elapsed().as_secs_f64())
}

impl Site<'_> {
    pub fn as_on(&self, machine: &str, command: &mut Command) {
        let home = self.folder.join(machine);
        command.env("XDG_STATE_HOME", home.join("state")).env("XDG_CACHE_HOME", home.join("cache"));
        command.current_dir(self.folder);
    }

    pub fn start(&self, node: Node) -> Result<Process> {
        Process::start_group(self.tidelock, &self.fleet.log(node), |command| {
            self.as_on(&node.to_string(), command);
            let jobs = matches!(node, Node::Worker(_)).then_some("--jobs=2");
            command.args(self.fleet.arguments(node)).args(jobs)
        })
    }

    pub fn count(&self, node: Node, text: &str) -> usize {
        fs::read_to_string(self.fleet.log(node)).unwrap_or_default().matches(text).count()
    }

    /// The owner's plan follows the `words`.
    fn succeeds(&self, machine: &str, words: &str) -> Result<bool> {
        let mut command = Command::new(self.tidelock);
        self.as_on(machine, command.args(words.split(' ')).arg(self.fleet.owners_plan()));
        Ok(command.stdout(Stdio::null()).stderr(Stdio::null()).status()?.success())
    }

    fn seconds(&self, machine: &str, words: &str) -> Result<f64> {
        let began = Instant::now();
        let has_succeeded = self.succeeds(machine, words)?;
        has_succeeded
            .then(|| began.elapsed().as_secs_f64())
            .ok_or(Error::other(format!("`{words}` fails")))
    }

    pub fn until_whole(&self) -> Result<f64> {
        until(|| self.succeeds("desk", "fleet status"))
    }

    fn sweep_s(&self, store: &str, worker: usize) -> Result<f64> {
        let _worker = self.start(Node::Worker(worker))?;
        self.seconds(
            "desk",
            &format!("sweep scenario/s.yaml --seeds 1..200 --store {store} --fleet"),
        )
    }

    /// A forged run has no trace to unpack, so it first adds a real one.
    fn fetch_s(&self) -> Result<f64> {
        let (seed, _worker) = (LARGE_STORE + 1, self.start(Node::Worker(3))?);
        self.seconds(
            "desk",
            &format!("sweep scenario/s.yaml --seeds {seed} --store old-0 --fleet"),
        )?;
        self.seconds("third", &format!("fetch old-0 --seed {seed} --out run --fleet"))
    }

    /// From a new worker's start to its first result.
    fn first_job_s(&self) -> Result<f64> {
        self.seconds(
            "desk",
            "sweep scenario/s.yaml --seeds 1..2 --store waiting --detach --fleet",
        )?;
        let (node, _worker) = (Node::Worker(1), self.start(Node::Worker(1))?);
        until(|| Ok(self.count(node, "\"finished\"") > 0))
    }
}
