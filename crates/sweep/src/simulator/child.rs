//! Runs each seed in a process of its own, so that one which crashes, or is killed for its memory,
//! takes no other with it. The order goes to the child's stdin, and the ending comes from its stdout.

use std::io::{self, Read};
use std::ops::ControlFlow;
use std::process::{Output, Stdio};
use std::time::Duration;

use async_trait::async_trait;
use rustix::process::{Signal, set_parent_process_death_signal};
use tidelock_engine::memory::footprint;
use tidelock_inputs::{ContentFolder, Source};
use tidelock_runner::{Attempt, Options, source_of};
use tidelock_trace::Durability;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use super::{Ending, Order, Simulator};
use crate::room::Place;
use crate::{Definition, Error, Look, Result, blocking};

/// The subcommand of this program that calls [`serve_parent`].
pub const CHILD_COMMAND: &str = "run-for-worker";

const MEASURING_PERIOD: Duration = Duration::from_millis(250);
const MEASURED_GUESTS: usize = 32;
/// A checker's output goes into the manifest, so it must not be able to print these.
const SECRET_PREFIXES: [&str; 2] = ["AWS_", "NATS_"];

#[derive(Clone, Copy)]
pub struct ChildProcess {
    /// Whether the user lets the sweep's checkers run on this machine.
    pub allows_checkers: bool,
}

#[async_trait]
impl Simulator for ChildProcess {
    async fn run(&self, order: &Order, place: &Place) -> Ending {
        let ending = supervise(*self, order, place).await;
        ending.unwrap_or_else(|error| Ending::Failed(format!("can't start the run: {error}")))
    }
}

async fn supervise(child: ChildProcess, order: &Order, place: &Place) -> io::Result<Ending> {
    let mut child =
        command(order).args(child.allows_checkers.then_some("--allow-checkers")).spawn()?;
    let (pid, mut stdin) = (child.id().unwrap_or_default(), child.stdin.take().expect("a pipe"));
    // If the child has died already, its status says more than this error would.
    stdin.write_all(&serde_json::to_vec(order)?).await.ok();
    drop(stdin);
    let crowded_out = async {
        loop {
            tokio::time::sleep(MEASURING_PERIOD).await;
            if !place.may_use(blocking(move || footprint(pid, MEASURED_GUESTS)).await) {
                break;
            }
        }
    };
    tokio::select! {
        output = child.wait_with_output() => Ok(ending_of(&output?)),
        () = crowded_out => Ok(Ending::GaveWay),
    }
}

fn command(order: &Order) -> Command {
    // This is still the same program after a rebuild has replaced the file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("tidelock").arg(CHILD_COMMAND);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    // In the parent's group, Ctrl-C would reach it first, and look like a crash.
    command.process_group(0).kill_on_drop(true);
    for (name, _) in std::env::vars_os() {
        if SECRET_PREFIXES.iter().any(|prefix| name.to_string_lossy().starts_with(prefix)) {
            command.env_remove(name);
        }
    }
    if !order.is_alone {
        command.env("RAYON_NUM_THREADS", "1");
    }
    command
}

fn ending_of(output: &Output) -> Ending {
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| {
        let said: String = String::from_utf8_lossy(&output.stderr).chars().take(500).collect();
        Ending::Failed(format!("the run died with {} {said}", output.status).trim_end().into())
    })
}

/// The child's side.
pub fn serve_parent(allows_checkers: bool) -> io::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let mut order = Vec::new();
    io::stdin().read_to_end(&mut order)?;
    let ending = match run(&serde_json::from_slice(&order)?, allows_checkers) {
        Ok(()) => Ending::Ran,
        Err(Error::Runner(tidelock_runner::Error::Input(tidelock_inputs::Error::Unrecorded {
            question,
            path,
        }))) => Ending::Unrecorded(Look { question, path }),
        Err(error) => {
            let first: &dyn std::error::Error = &error;
            let causes = std::iter::successors(Some(first), |error| error.source());
            Ending::Failed(causes.map(ToString::to_string).collect::<Vec<_>>().join(": "))
        }
    };
    Ok(serde_json::to_writer(io::stdout(), &ending)?)
}

fn run(order: &Order, allows_checkers: bool) -> Result<()> {
    if !order.run.branches.is_empty() {
        return Err(Error::refused("this version can't make a branch", "use the hunt's version"));
    }
    let contents = ContentFolder::create(&order.contents)?;
    let path = order.origin.as_ref().unwrap_or(&order.definition.path).clone();
    let definition = Definition { path, ..Definition::clone(&order.definition) };
    let mut scenario = definition.scenario(&contents)?;
    let mut source = Source::recorded((*order.listing).clone(), contents.clone());
    if order.origin.is_some() {
        source = source.or(source_of(&scenario)?);
    }
    if allows_checkers {
        scenario.allow_checkers();
    }
    let options = Options {
        workers: (!order.is_alone).then_some(1),
        keeps_payloads: definition.keeps_payloads,
        durability: Durability::Scratch,
        ..Options::default()
    };
    let attempt = Attempt::new(&scenario, order.run.seed, source)?;
    attempt.run(&order.out, options, &mut |_| ControlFlow::Continue(()))?;
    Ok(())
}
