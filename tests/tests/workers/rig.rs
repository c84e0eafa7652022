//! One keeper and two shelves, with workers and submitters that have names.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use tidelock_tests::fleet::{Fleet, Node, OWNER, Process, WORKER};
use tidelock_tests::sweeps::{by_seed, hooked_bench};
use tidelock_tests::{Bench, Ended, binary, eventually};

pub const SWEEP: &str = "sweep s.yaml --lease 1s --rerun-percent 0 --store store --seeds";
/// Holds a run for as long as the file `gate` is there.
pub const HOLD: &str =
    r#"while [ -e "$BENCH/gate" ] && kill -0 $PPID; do touch "$BENCH/held"; sleep 0.05; done"#;
/// The checker's parent makes the run, and that process's parent is the worker.
pub const KILL_WORKER: &str = "kill -KILL $(cut -d' ' -f4 /proc/$PPID/stat) $PPID";

pub struct Rig {
    pub fleet: Fleet,
}

/// A client of the fleet, which is killed when this is dropped.
pub struct Client {
    pub process: Process,
    log: PathBuf,
}

impl Rig {
    pub fn start() -> Self {
        Self::with(hooked_bench("/bin/echo", "hello"))
    }

    pub fn with(bench: Bench) -> Self {
        Self { fleet: Fleet::plan(bench, 1, 2).started() }
    }

    /// Its successor knows nothing but the ledger.
    pub fn replace_keeper(&mut self) {
        self.fleet.start(Node::Keeper(0));
    }

    /// Each client has receipts of its own, as on its own machine.
    pub fn receipts(&self, name: &str) -> PathBuf {
        self.fleet.bench.path(format!(".tidelock-{name}.state"))
    }

    /// Starts `words`, which begin with a program.
    pub fn spawn_as(&self, name: &str, words: &str, hook: &str) -> Client {
        let bench = &self.fleet.bench;
        let log = bench.path(format!(".tidelock-{name}.log"));
        fs::remove_file(&log).ok();
        let prepare = |command: &mut Command| {
            command.args(["-c", &format!("exec {words}")]).current_dir(bench.path(""));
            command.env("BENCH", bench.path("")).env("HOOK", hook);
            command.env("XDG_CACHE_HOME", bench.path(Bench::CACHE));
            command.env("XDG_STATE_HOME", self.receipts(name));
        };
        let process = Process::start_group("sh", &log, |command| {
            prepare(command);
            command
        });
        Client { process: process.unwrap(), log }
    }

    pub fn submit(&self, name: &str, arguments: &str) -> Client {
        self.spawn_as(
            name,
            &format!("{} {arguments} --fleet {OWNER}", binary("tidelock").display()),
            "",
        )
    }

    pub fn worker_with(&self, name: &str, options: &str, hook: &str) -> Client {
        self.spawn_as(name, &format!("{} {options}", worker_command(name)), hook)
    }

    pub fn worker(&self, name: &str, hook: &str) -> Client {
        self.worker_with(name, "--allow-checkers", hook)
    }

    pub fn sweep(&self, arguments: &str) -> Client {
        self.submit("sweep", &format!("{SWEEP} {arguments}"))
    }

    /// Returns once no worker has a job. A worker that came within a dead one's lease would get only a backup of its job.
    #[track_caller]
    pub fn outlast_leases(&self) {
        eventually("no job is leased", || self.fleet.status().stdout.contains(" 0 running"));
    }

    pub fn finished(&self) -> usize {
        self.finished_in("store")
    }

    pub fn finished_in(&self, store: &str) -> usize {
        by_seed(&self.fleet.as_reader(&format!("results {store} --json"))).len()
    }
}

pub fn worker_command(name: &str) -> String {
    format!(
        "{} worker --fleet {WORKER} --jobs 1 --cache .tidelock-{name}",
        binary("tidelock").display()
    )
}

impl Client {
    pub fn has_ended(&mut self) -> bool {
        self.process.check().is_err()
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let log = log(self);
            let lines: Vec<_> = log.lines().collect();
            eprintln!(
                "{}:\n{}",
                self.log.display(),
                lines[lines.len().saturating_sub(15)..].join("\n")
            );
        }
    }
}

pub fn log(client: &Client) -> String {
    fs::read_to_string(&client.log).unwrap_or_default()
}

#[track_caller]
pub fn hear(client: &Client, text: &str) {
    eventually(text, || log(client).contains(text));
}

#[track_caller]
pub fn end(mut client: Client) -> Ended {
    eventually("it ends", || client.has_ended());
    let code = client.process.child.wait().unwrap().code();
    Ended { code, stdout: log(&client), stderr: "".into() }
}
