use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use tidelock_fleet::audit::{self, Condition};
use tidelock_fleet::{Client, LocalFleet, Node, Plan, Process, find_program};
use tokio::time::{Instant, sleep};

use super::fleet::bad_input;
use crate::checkers::Checkers;
use crate::error::{Error, Exit, Result};
use crate::output::{advise, conclude, note};
use crate::sweeping::until_signal;

const KEEPERS: usize = 3;
const SHELVES: usize = 3;
const START_TIMEOUT: Duration = Duration::from_mins(10);
/// For workers to hand their jobs back.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Run a whole fleet of keepers, shelves and workers on this machine, until stopped
#[derive(clap::Args)]
#[command(after_help = "\
It needs Debian's etcd-server, but no root. It writes FOLDER/fleet.json, and prints
the command that gives it work. Started again with the same folder, it still has its results.

Example:
  tidelock cluster rehearsal --workers 8")]
pub struct Cluster {
    /// For the plans, the servers' disks and everybody's logs; on a disk, and empty at first
    folder: PathBuf,
    /// Worker processes, each of which runs one seed at a time
    #[arg(long, value_name = "N", default_value_t = 4)]
    workers: usize,
    #[command(flatten)]
    checkers: Checkers,
}

type Processes = BTreeMap<Node, Process>;

impl Cluster {
    pub fn execute(self) -> Result<Exit> {
        find_program("etcd", "etcd-server").map_err(bad_input)?;
        let open = || {
            let fleet =
                LocalFleet::open(&self.folder, &LocalFleet::loopback_layout(KEEPERS, SHELVES)?)?;
            // It may be beside a scenario, and holds secrets.
            tidelock_untrusted::label::put_on(std::fs::File::open(&self.folder)?);
            std::fs::write(self.folder.join(tidelock_inputs::MARKER), "").map(|()| fleet)
        };
        let fleet = open()
            .map_err(|error| bad_input(format_args!("can't keep a cluster there: {error}")))?;
        let mut processes = Processes::new();
        let None = until_signal(self.serve(&fleet, &mut processes))?;
        stop_workers(&mut processes);
        Ok(Exit::Passed)
    }

    async fn serve(&self, fleet: &LocalFleet, processes: &mut Processes) -> Result<Infallible> {
        let tidelock = std::env::current_exe().map_err(failed)?;
        let mut listening = Vec::new();
        for server in fleet.servers() {
            let earlier_bytes = fleet.log(server).metadata().map_or(0, |log| log.len());
            listening.push(fleet.until_listening(server, earlier_bytes));
            processes.insert(server, fleet.start(server, &tidelock, &[]).map_err(failed)?);
        }
        let keepers = Plan::read(&fleet.owners_plan()).and_then(|plan| Client::new(&plan));
        let keepers = keepers.map_err(failed)?;
        let ready = async {
            for server in listening {
                server.await.map_err(failed)?;
            }
            until_ready(&keepers, fleet).await;
            Result::Ok(())
        };
        tokio::select! {
            ready = ready => ready?,
            node = first_to_end(processes) => return Err(last_words(fleet, node)),
            () = sleep(START_TIMEOUT) => {
                return Err(failed(format_args!("see the logs in {}", self.folder.display())));
            }
        }
        let mut options = vec!["--jobs=1"];
        options.extend(self.checkers.allow_checkers.then_some("--allow-checkers"));
        for worker in (0..self.workers).map(Node::Worker) {
            processes.insert(worker, fleet.start(worker, &tidelock, &options).map_err(failed)?);
        }
        let plan = fleet.owners_plan().display().to_string();
        let plan = shlex::try_quote(&plan).map_err(failed)?;
        conclude(
            Exit::Passed,
            format_args!("tidelock sweep SCENARIO --seeds 1..1000 --fleet {plan} --store NAME"),
        )?;
        advise("ready; Ctrl-C stops it all");
        while fleet.servers().any(|server| processes.contains_key(&server)) {
            let node = first_to_end(processes).await;
            processes.remove(&node);
            note(format_args!("{node} has ended; see {}", fleet.log(node).display()));
        }
        Err(failed("all its servers have ended"))
    }
}

/// Returns when the keepers serve, and have heard from every shelf that the cluster starts.
async fn until_ready(keepers: &Client, fleet: &LocalFleet) {
    let have_answered = |report: audit::Report| {
        let mut silent = report.shelves.iter().filter(|it| it.condition == Condition::Silent);
        silent.all(|shelf| fleet.shelves.iter().all(|own| own.name != shelf.name))
    };
    while !audit::report(keepers).await.is_ok_and(have_answered) {
        sleep(POLL_INTERVAL).await;
    }
}

async fn first_to_end(processes: &mut Processes) -> Node {
    loop {
        let has_ended =
            |(node, process): (&Node, &mut Process)| process.check().is_err().then_some(*node);
        match processes.iter_mut().find_map(has_ended) {
            Some(node) => return node,
            None => sleep(5 * POLL_INTERVAL).await,
        }
    }
}

fn stop_workers(processes: &mut Processes) {
    let workers = || Node::Worker(0)..;
    processes.range_mut(workers()).for_each(|(_, worker)| _ = worker.terminate());
    let give_up = Instant::now() + STOP_TIMEOUT;
    while processes.range_mut(workers()).any(|(_, worker)| worker.check().is_ok())
        && Instant::now() < give_up
    {
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn last_words(fleet: &LocalFleet, node: Node) -> Error {
    let log = std::fs::read_to_string(fleet.log(node)).unwrap_or_default();
    let line = log.lines().rfind(|line| line.starts_with("error: ")).unwrap_or("it gave no reason");
    failed(format_args!("{node} has ended: {}", line.trim_start_matches("error: ")))
        .help(format_args!("see {}", fleet.log(node).display()))
}

fn failed(problem: impl std::fmt::Display) -> Error {
    Error::new(Exit::NoResult, format_args!("the cluster failed: {problem}"))
}
