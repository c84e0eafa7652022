//! Runs seeds in child processes, so that one which crashes, or is killed for its memory, takes no
//! other with it. A child makes one run at a time, and then waits for the next with its files still
//! read and patched. A child whose run has failed is never used again.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use async_trait::async_trait;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, waitid};
use rustix::time::{ClockId, clock_gettime};
use tidelock_engine::machine::{cpu_of_tree, memory_kills};
use tidelock_engine::memory::Census;
use tidelock_inputs::Listing;
use tidelock_runner::{Saving, children};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{ChildStderr, ChildStdin, ChildStdout, Command};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::serve::{Message, Request};
use super::{Ending, Lack, RunSpec, Simulator};
use crate::admission::{JobSlot, Usage};
use crate::{Definition, blocking};

/// The role of the [`children`] that call [`super::serve_parent`].
pub const CHILD_ROLE: &str = "worker";

const MEASURING_PERIOD: Duration = Duration::from_millis(250);
/// A run is measured less often if that would take more than this share of its processors' time.
const MEASURING_SHARE: u32 = 200;
/// How often a run's processor time is read.
const METERING_PERIOD: Duration = Duration::from_secs(1);
const MEASURED_GUESTS: usize = 32;
/// A child that has had no run spec for this long is ended, which frees its memory.
const MAX_IDLE_TIME: Duration = Duration::from_secs(5);
const LAST_WORDS_BYTES: u64 = 500;
/// A checker's output goes into the manifest, so it must not be able to print these.
const SECRET_PREFIX: &str = "AWS_";

/// The idle children of all this process's sweeps, which take memory and ids that no slot accounts for.
static ALL_IDLE: Mutex<Vec<Weak<Idle>>> = Mutex::new(Vec::new());

pub struct ChildProcess {
    allows_checkers: bool,
    idle: Arc<Idle>,
}

/// The children that wait for a run spec, and since when. The latest is last.
#[derive(Default)]
struct Idle(Mutex<Vec<(Instant, Child)>>);

/// It is killed when this is dropped.
struct Child {
    process: tokio::process::Child,
    requests: ChildStdin,
    endings: BufReader<ChildStdout>,
    messages: ChildStderr,
    /// What it has been sent, and needn't be sent again.
    definition: Option<Arc<Definition>>,
    listing: Option<Arc<Listing>>,
}

/// Measures what one child's run takes.
struct Gauge {
    census: Census,
    /// The processor time of the last measurement.
    cost: Duration,
}

impl Gauge {
    fn of(pid: u32) -> Self {
        Self { census: Census::sampled(pid, MEASURED_GUESTS), cost: Duration::ZERO }
    }

    fn measure(&mut self, harmless_bytes: u64) -> Usage {
        let thread_cpu =
            || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let cpu_before = thread_cpu();
        let memory_bytes = self.census.measure(harmless_bytes);
        let processes = self.census.guest_count() as u64;
        self.cost = thread_cpu() - cpu_before;
        Usage { memory_bytes, processes }
    }
}

#[async_trait]
impl Simulator for ChildProcess {
    async fn run(&self, spec: &RunSpec, slot: &JobSlot) -> Ending {
        let ending = self.supervise(spec, slot).await;
        ending.unwrap_or_else(|error| {
            Ending::Unfit((&error).into(), format!("can't start the run: {error}"))
        })
    }
}

impl ChildProcess {
    /// `allows_checkers` is whether the user lets the sweep's checkers run on this machine.
    pub fn new(allows_checkers: bool) -> Self {
        let idle = Arc::default();
        let mut all_idle = ALL_IDLE.lock().unwrap_or_else(PoisonError::into_inner);
        all_idle.retain(|idle| idle.strong_count() > 0);
        all_idle.push(Arc::downgrade(&idle));
        Self { allows_checkers, idle }
    }

    async fn supervise(&self, spec: &RunSpec, slot: &JobSlot) -> io::Result<Ending> {
        let needs_new_child = spec.manner.is_cold || self.idle.lock().is_empty();
        if needs_new_child && slot.needs_all_room() {
            end_idle_children().await;
        }
        let waiting = self.idle.lock().pop().and_then(|(_, child)| child.if_fit_for(spec));
        let mut child = waiting.map_or_else(|| Child::spawn(spec, self.allows_checkers), Ok)?;
        let pid = child.process.id().unwrap_or_default();
        let (mut gauge, started) = (Gauge::of(pid), Instant::now());
        let (guests_gone, workers) = (Notify::new(), spec.width.most() as u32);
        let crowded_out = async {
            loop {
                let pause = MEASURING_PERIOD.max(gauge.cost * MEASURING_SHARE / workers);
                let are_guests_gone = timeout(pause, guests_gone.notified()).await.is_ok();
                let harmless_bytes = slot.harmless_bytes();
                let usage;
                (usage, gauge) = blocking(move || (gauge.measure(harmless_bytes), gauge)).await;
                if are_guests_gone {
                    slot.make_way(usage.memory_bytes);
                } else if !slot.may_use(usage) {
                    break;
                }
            }
        };
        let (ending, cpu) = tokio::select! {
            ended = child.run(spec, &guests_gone) => ended?,
            () = crowded_out => (Ending::GaveWay, None),
            never = meter(pid, slot) => match never {},
        };
        slot.add_cpu(cpu.unwrap_or(started.elapsed() * workers));
        match ending {
            Ending::Ran | Ending::Unrecorded(_) | Ending::NeedsProcesses(_) => self.keep(child),
            Ending::GaveWay => {
                self.idle.lock().clear();
                // Its processors stay claimed for as long as it lives.
                child.process.kill().await?;
            }
            Ending::Failed(_) | Ending::Unfit(..) => {}
        }
        Ok(ending)
    }

    fn keep(&self, child: Child) {
        self.idle.lock().push((Instant::now(), child));
        let idle = Arc::downgrade(&self.idle);
        tokio::spawn(async move {
            sleep(MAX_IDLE_TIME).await;
            idle.upgrade()?.lock().retain(|(since, _)| since.elapsed() < MAX_IDLE_TIME);
            Some(())
        });
    }
}

/// Tells `slot` what the run of the child `pid` uses, with its guests and checkers.
async fn meter(pid: u32, slot: &JobSlot) -> Infallible {
    let read_after = async |pause| {
        sleep(pause).await;
        blocking(move || cpu_of_tree(pid)).await
    };
    // The child's total includes its earlier runs. Most runs have ended before it is first read.
    let mut most = read_after(MEASURING_PERIOD).await;
    loop {
        let total = read_after(METERING_PERIOD).await;
        slot.meter(total.saturating_sub(most));
        most = most.max(total);
    }
}

async fn end_idle_children() {
    let all_idle = ALL_IDLE.lock().unwrap_or_else(PoisonError::into_inner).clone();
    for idle in all_idle {
        let children = idle.upgrade().map(|idle| std::mem::take(&mut *idle.lock()));
        for (_, mut child) in children.unwrap_or_default() {
            child.process.kill().await.ok();
        }
    }
}

impl Idle {
    fn lock(&self) -> MutexGuard<'_, Vec<(Instant, Child)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Reaps the children, since otherwise `time` would leave out all the runs of a sweep.
impl Drop for Idle {
    fn drop(&mut self) {
        let mut children = self.lock();
        children.iter_mut().for_each(|(_, child)| _ = child.process.start_kill());
        for (_, Child { process, .. }) in children.iter_mut() {
            if let Some(pid) = process.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
                waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).ok();
                process.try_wait().ok();
            }
        }
    }
}

impl Child {
    fn spawn(spec: &RunSpec, allows_checkers: bool) -> io::Result<Self> {
        let mut process =
            command(spec).args(allows_checkers.then_some("--allow-checkers")).spawn()?;
        Ok(Self {
            requests: process.stdin.take().expect("a pipe"),
            endings: BufReader::new(process.stdout.take().expect("a pipe")),
            messages: process.stderr.take().expect("a pipe"),
            process,
            definition: None,
            listing: None,
        })
    }

    fn if_fit_for(mut self, spec: &RunSpec) -> Option<Self> {
        let is_alive = matches!(self.process.try_wait(), Ok(None));
        (is_alive && !spec.manner.is_cold).then_some(self)
    }

    /// Also returns the run's processor time, unless the child has died.
    async fn run(
        &mut self,
        spec: &RunSpec,
        guests_gone: &Notify,
    ) -> io::Result<(Ending, Option<Duration>)> {
        let request = children::line_of(&Request {
            definition: if_new(&mut self.definition, &spec.definition),
            listing: if_new(&mut self.listing, &spec.listing),
            spec,
        })?;
        let kills_before = memory_kills();
        // If the child has died already, its status says more than this error would.
        self.requests.write_all(&request).await.ok();

        let mut said = Vec::new();
        let listen = async {
            (&mut self.messages).take(LAST_WORDS_BYTES).read_to_end(&mut said).await?;
            tokio::io::copy(&mut self.messages, &mut tokio::io::sink()).await?;
            std::future::pending().await
        };
        let follow = async {
            loop {
                let mut line = Vec::new();
                self.endings.read_until(b'\n', &mut line).await?;
                match serde_json::from_slice(&line) {
                    Ok(Message::GuestsGone) => guests_gone.notify_one(),
                    Ok(Message::BeginsAgain(reason)) => {
                        tracing::info!(seed = spec.run.seed, reason, "beginning the run again");
                    }
                    Ok(Message::Advice(saving, text)) => advise(saving, &text),
                    Ok(Message::Ended(ending, cpu)) => {
                        return io::Result::Ok(Some((ending, Some(cpu))));
                    }
                    Err(_) => return Ok(None),
                }
            }
        };
        let ended = tokio::select! {
            ended = follow => ended?,
            failure = listen => return failure,
        };
        match ended {
            Some(ended) => Ok(ended),
            None => Ok((self.death(said, kills_before).await?, None)),
        }
    }

    /// `said` is what has been read of its stderr during this run.
    async fn death(&mut self, mut said: Vec<u8>, kills_before: u64) -> io::Result<Ending> {
        // A child that closes its stdout is exiting already, and this doesn't change its status.
        self.process.start_kill()?;
        let status = self.process.wait().await?;
        let room = LAST_WORDS_BYTES - said.len() as u64;
        (&mut self.messages).take(room).read_to_end(&mut said).await?;
        let said = String::from_utf8_lossy(&said);
        let reason = format!("the run died with {status} {said}").trim_end().into();
        let was_killed = status.signal() == Some(Signal::KILL.as_raw());
        Ok(match was_killed && memory_kills() > kills_before {
            true => Ending::Unfit(Lack::Room, reason),
            false => Ending::Failed(reason),
        })
    }
}

/// `wanted`, unless it is what was sent last.
fn if_new<T>(sent: &mut Option<Arc<T>>, wanted: &Arc<T>) -> Option<Arc<T>> {
    let is_known = sent.replace(wanted.clone()).is_some_and(|sent| Arc::ptr_eq(&sent, wanted));
    (!is_known).then(|| wanted.clone())
}

fn command(spec: &RunSpec) -> Command {
    let mut command = Command::from(children::command(CHILD_ROLE));
    command.stderr(Stdio::piped());
    // In the parent's group, Ctrl-C would reach it first, and look like a crash.
    command.process_group(0).kill_on_drop(true);
    for (name, _) in std::env::vars_os() {
        if name.to_string_lossy().starts_with(SECRET_PREFIX) {
            command.env_remove(name);
        }
    }
    command.env("RAYON_NUM_THREADS", spec.width.most().to_string());
    command
}

fn advise(saving: Saving, text: &str) {
    static TOLD: Mutex<BTreeSet<Saving>> = Mutex::new(BTreeSet::new());
    if TOLD.lock().unwrap_or_else(PoisonError::into_inner).insert(saving) {
        tracing::warn!("{text}");
    }
}
