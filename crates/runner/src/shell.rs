//! Runs a stored run again up to some moment, and then a command of the user's on one of its hosts.
//! Nothing is stored. `protocol/src/shell.rs` has what the hosts say.

use std::ops::ControlFlow;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use tidelock_engine::Error::{CannotBeginAgain, Interrupted};
use tidelock_engine::{Attempted, Observers, Packing, Snapshots, Storage, stop_delay};
use tidelock_inputs::Calls;
use tidelock_protocol::counted::Execution;
use tidelock_protocol::home::Home;
use tidelock_protocol::record::{Event, Frame, Status};
use tidelock_protocol::shell::{Ending, MAX_PIECE_BYTES, Message, Reply, Window};
use tidelock_protocol::world::{ProcessPlan, World};
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_scenario::SEARCH_PATH;
use tidelock_trace::{Outcome, PastCheck};

use crate::alone::lock;
use crate::repeat::{Repeat, Rung};
use crate::{Error, Options, Original, Result, WarmState, work_cache};

/// How long the user is waited for between two looks at whether the past has turned out to differ.
const LOOK_PERIOD: Span = Span::from_millis(50);

pub struct Shell<'a> {
    original: &'a Original,
    table: Vec<u8>,
    source: tidelock_inputs::Source,
    host: HostId,
    pub at: Instant,
    command: ProcessPlan,
}

pub struct ShellCommand {
    pub arguments: Vec<String>,
    /// Each is `NAME=value`, and counts unless the scenario sets that variable.
    pub variables: Vec<String>,
    pub is_root: bool,
}

/// The person at the shell. `None` from a method means that they have left.
pub trait User: Sync {
    /// The command is about to start. Returns the size of its terminal, if it is to have one.
    fn begin(&self) -> Option<Window>;
    fn show(&self, is_error: bool, bytes: &[u8]) -> Option<()>;
    fn input_within(&self, patience: Duration) -> Option<Reply>;
}

pub enum ShellEnd {
    Command(Ending),
    /// A named error, as text.
    Stopped(String),
}

/// What the workers share while the copy runs.
struct Session<'a> {
    shell: &'a Shell<'a>,
    user: &'a dyn User,
    /// By host, if the run has a trace.
    checks: Vec<Mutex<PastCheck<'a>>>,
    hosts_in_past: AtomicUsize,
    has_begun: AtomicBool,
    difference: OnceLock<tidelock_trace::Error>,
    end: OnceLock<ShellEnd>,
}

impl<'a> Shell<'a> {
    pub fn new(
        original: &'a Original,
        name: &str,
        at: Instant,
        command: ShellCommand,
    ) -> Result<Self> {
        let (table, source, host) = original.table_and_host(name)?;
        let world = World::new(&table).expect("the builder wrote it");
        let end = original.manifest().ended_ns;
        if at > end {
            return Err(Error::BadShell(format!("the run ends at {end}")));
        }
        // A run that has ended early, and not by a named error, has had nothing to do since its hosts stopped.
        let uplinks = world.hosts().map(|host| world.min_latency_out(host));
        let idle = stop_delay(uplinks, world.hosts().map(|host| world.min_latency_in(host)));
        let stopped = Instant::from_nanos(end.as_nanos().saturating_sub(idle.as_nanos()));
        if at > stopped
            && end < world.stop_time()
            && original.manifest().verdict.outcome == Outcome::Stopped
        {
            return Err(Error::BadShell(format!(
                "an error stopped the run; the latest time for a shell is {stopped}"
            )));
        }
        let at = if end < world.stop_time() { at.min(stopped) } else { at };
        let command = command.on(world, host);
        if tidelock_protocol::debug::encode(&command).len() > MAX_PIECE_BYTES {
            let problem = "the command and its environment take over 63 KiB; pipe a script in";
            return Err(Error::BadShell(problem.into()));
        }
        Ok(Self { original, table, source, host, at, command })
    }

    /// `watch` is told the virtual time now and then, and may interrupt.
    pub fn run(
        &self,
        user: &dyn User,
        options: Options,
        watch: &mut dyn FnMut(Instant) -> ControlFlow<()>,
    ) -> Result<ShellEnd> {
        let options = Options { keeps_payloads: false, ..options };
        // The user's command is another program, which no pack can start.
        Repeat { original: self.original, table: &self.table, options, real_host: Some(self.host) }
            .until_done(|rung| self.attempt(user, rung, watch))
    }

    fn attempt(
        &self,
        user: &dyn User,
        Rung { options, packing, uses_snapshots }: Rung<'_>,
        watch: &mut dyn FnMut(Instant) -> ControlFlow<()>,
    ) -> Result<Attempted<ShellEnd>> {
        let inputs = WarmState::default().inputs(self.source.clone(), Calls::Direct)?.lenient();
        // The copy has no end at which to confirm its packs. Its past is compared with the original's.
        let packing = packing.map(|packing| Packing { is_confirmed: false, ..packing });
        let is_packed = packing.is_some();
        let session = Session::new(self, user);
        let reply = &|host, message: Message<'_>| session.reply(host, message).ok_or(Interrupted);
        let shell = Some(tidelock_engine::Shell { at: self.at, reply });
        // There can be no snapshot at the stop time itself.
        let save_at = &[Instant::from_nanos(self.at.as_nanos().saturating_sub(1))];
        let cache = self.original.snapshots().filter(|_| uses_snapshots);
        let storage = Storage {
            snapshots: cache.as_ref().map(|(cache, lineage)| Snapshots {
                restores_until: self.at,
                save_at,
                keeps_records: false,
                saves_at_any_cost: options.is_disturbed,
                ..Snapshots::new(cache, &lineage.0)
            }),
            sink: &|host, frames| Ok(session.take_records(host, frames).ok_or(Interrupted)?),
            scratch_folder: &work_cache().map_err(Error::Cache)?,
        };
        let observers = Observers { shell, ..Observers::default() };
        let ran =
            tidelock_engine::run(&self.table, &inputs, storage, observers, options, packing, watch);
        let is_checked =
            session.hosts_in_past.load(SeqCst) == 0 || matches!(ran, Ok(Attempted::Done(_)));
        match (session.difference.into_inner(), session.end.into_inner()) {
            (Some(difference), _) => Err(difference.into()),
            (None, Some(end)) if is_checked => Ok(Attempted::Done(end)),
            // What the user's command has read and shown can't be taken back.
            _ if is_packed
                && session.has_begun.load(SeqCst)
                && !matches!(ran, Ok(Attempted::Done(_))) =>
            {
                let cause = ran.and_then(Attempted::require_done).expect_err("it is not done");
                Err(match cause {
                    Interrupted => cause,
                    _ => CannotBeginAgain(cause.to_string()),
                }
                .into())
            }
            _ => match ran? {
                Attempted::Done(summary) => {
                    Err(Error::BadShell(format!("the hosts have stopped before {}", summary.end)))
                }
                Attempted::Again(change) => Ok(Attempted::Again(change)),
            },
        }
    }

    fn world(&self) -> World<'_> {
        World::new(&self.table).expect("the builder wrote it")
    }
}

impl ShellCommand {
    /// It has the user and the directory of the host's first or main process. The host adds the variables which that has by then.
    fn on(self, world: World<'_>, host: HostId) -> ProcessPlan {
        let plan = world.plan(host);
        let first = plan.processes.get(plan.main_place()).cloned();
        let ids = first.as_ref().map_or((plan.uid, plan.uid), |first| (first.uid, first.gid));
        let (uid, gid) = if self.is_root { (0, 0) } else { ids };
        let directory = first.map(|first| first.directory).unwrap_or_default();
        let usual =
            [format!("PATH={}", SEARCH_PATH.join(":")), format!("HOME={}", plan.working_directory)];
        let environment = self.variables.into_iter().chain(usual).collect();
        ProcessPlan {
            path: self.arguments[0].clone(),
            arguments: self.arguments,
            environment,
            directory,
            uid,
            gid,
            rank: 0,
            home: Home::FIRST,
            execution: Execution::Native,
            start: Instant::ZERO,
            shutdown: None,
            expected: Status::Running,
            may_exit: true,
            lifecycle: Default::default(),
        }
    }
}

/// `None` from a method ends the copy.
impl<'a> Session<'a> {
    fn new(shell: &'a Shell<'a>, user: &'a dyn User) -> Self {
        Self {
            shell,
            user,
            checks: shell.original.past_checks(shell.at),
            hosts_in_past: shell.world().host_count().into(),
            has_begun: AtomicBool::new(false),
            difference: OnceLock::new(),
            end: OnceLock::new(),
        }
    }

    fn check(
        &self,
        host: HostId,
        step: impl FnOnce(&mut PastCheck<'a>) -> tidelock_trace::Result<()>,
    ) -> Option<()> {
        let checked = self.checks.get(host.index()).map_or(Ok(()), |check| step(&mut lock(check)));
        checked.map_err(|difference| self.difference.get_or_init(|| difference)).ok()
    }

    fn take_records(&self, host: HostId, mut frames: &[u8]) -> Option<()> {
        self.check(host, |check| check.add(frames))?;
        while let Ok(frame) = Frame::take(&mut frames) {
            for (at, event) in frame.events().map_while(std::result::Result::ok) {
                if let Event::Stopped { name, feature, process, .. } = event {
                    let host = self.shell.world().name(host);
                    let text = format!("{name} on {host} at {at}, in process {process}: {feature}");
                    self.end.get_or_init(|| ShellEnd::Stopped(text));
                }
            }
        }
        Some(())
    }

    fn reply(&self, host: HostId, message: Message<'_>) -> Option<Reply> {
        match message {
            Message::When => return Some(Reply::Time(self.shell.at)),
            Message::Arrived => {
                self.check(host, PastCheck::finish)?;
                self.hosts_in_past.fetch_sub(1, SeqCst);
                if host == self.shell.host {
                    self.has_begun.store(true, SeqCst);
                    return Some(Reply::Run(self.shell.command.clone().into(), self.user.begin()));
                }
            }
            Message::Output { is_error, bytes } => self.user.show(is_error, bytes)?,
            Message::Input { patience } => return self.input(patience),
            Message::Ended(ending) => _ = self.end.get_or_init(|| ShellEnd::Command(ending)),
        }
        let is_over = self.end.get().is_some() && self.hosts_in_past.load(SeqCst) == 0;
        (!is_over).then_some(Reply::Nothing)
    }

    fn input(&self, patience: Span) -> Option<Reply> {
        let wait = Duration::from_nanos(patience.min(LOOK_PERIOD).as_nanos());
        while self.difference.get().is_none() {
            match self.user.input_within(wait)? {
                Reply::Nothing if patience == Span::MAX => {}
                reply => return Some(reply),
            }
        }
        None
    }
}
