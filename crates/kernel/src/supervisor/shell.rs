//! A command of the user's, in a copy of a run that is thrown away (`protocol/src/shell.rs`).
//!
//! From its time on, nothing ends the run but the command's own end. The host looks at the user's
//! [`Console`] now and then, and lets real time pass there according to what the command waits for:
//! none if it wants no input, as much as has passed in the simulation if it also waits for something
//! else, and any amount if it waits for input alone.

use tidelock_protocol::record::Status;
use tidelock_protocol::shell::{Ending, Message, Reply, Window};
use tidelock_protocol::world::ProcessPlan;

use super::service::{Phase, Service};
use crate::file::console::Console;
use crate::prelude::*;
use crate::process;
use crate::task::Owner;
use crate::wait::Watcher;

/// The time between two looks doubles for as long as there is nothing to pass on.
const MIN_PERIOD: Span = Span::from_micros(20);
const MAX_PERIOD: Span = Span::from_millis(20);

pub enum Stage {
    Unheard,
    Expected(Instant),
    Running(Box<Command>),
    /// The command is on another host, or has ended.
    Passed,
}

pub struct Command {
    pid: Pid,
    console: Console,
    status: Option<Status>,
    period: Span,
    next_look: Instant,
}

impl Stage {
    pub fn next_event(&self) -> Instant {
        match self {
            Self::Expected(at) => *at,
            Self::Running(command) => command.next_look,
            Self::Unheard | Self::Passed => Instant::NEVER,
        }
    }

    fn command_of(&mut self, pid: Pid) -> Option<&mut Command> {
        match self {
            Self::Running(command) if command.pid == pid => Some(command),
            _ => None,
        }
    }
}

pub fn expect(kernel: &mut Kernel) {
    if matches!(kernel.supervisor.shell, Stage::Unheard)
        && let Reply::Time(at) = kernel.platform.tell_shell(Message::When)
    {
        kernel.supervisor.shell = Stage::Expected(at);
        super::wake_for_chaos(kernel, at);
    }
}

/// The supervisor's timer has fired.
pub fn wake(kernel: &mut Kernel) {
    if kernel.supervisor.shell.next_event() <= kernel.now {
        let command = match core::mem::replace(&mut kernel.supervisor.shell, Stage::Passed) {
            Stage::Running(command) => look(kernel, command),
            _ => arrive(kernel),
        };
        kernel.supervisor.shell = command.map_or(Stage::Passed, Stage::Running);
    }
    if matches!(kernel.supervisor.shell, Stage::Running(_) | Stage::Passed) {
        kernel.supervisor.run_ends = Instant::NEVER;
    }
}

fn arrive(kernel: &mut Kernel) -> Option<Box<Command>> {
    kernel.recorder.end_chunk();
    let Reply::Run(plan, window) = kernel.platform.tell_shell(Message::Arrived) else {
        return None;
    };
    if !kernel.supervisor.is_powered {
        end(kernel, Ending::NoPower(kernel.now));
        return None;
    }
    Some(start(kernel, *plan, window))
}

/// The command takes its settings from a place of its own in the plan, whose service never starts.
fn start(kernel: &mut Kernel, mut plan: ProcessPlan, window: Option<Window>) -> Box<Command> {
    plan.environment = environment(kernel, plan.environment);
    let (place, arguments) = (kernel.supervisor.places().end, plan.arguments.clone());
    let (console, streams) = Console::open(kernel, plan.uid, window);
    kernel.plan.processes.push(plan);
    let service = Service { phase: Phase::Finished, is_shut_down: true, ..Service::default() };
    kernel.supervisor.services.push(service);
    let pid = process::launch_visitor(kernel, place, Owner::Shell, arguments, streams.map(Some));
    crate::filesystem::containers::enter_main(kernel, pid, place);
    console.begin_session(kernel, pid);
    kernel.scheduler.disturb();
    let (period, next_look) = (MIN_PERIOD, kernel.now + MIN_PERIOD);
    Box::new(Command { pid, console, status: None, period, next_look })
}

/// Returns the variables of the host's first process in its present version, and those of `defaults` that it lacks.
fn environment(kernel: &Kernel, defaults: Vec<String>) -> Vec<String> {
    let first = kernel.plan.processes.get(kernel.plan.main_place());
    let mut environment = first.map(|first| first.environment.clone()).unwrap_or_default();
    for variable in defaults {
        let name = variable.split('=').next();
        if !environment.iter().any(|set| set.split('=').next() == name) {
            environment.push(variable);
        }
    }
    environment
}

fn look(kernel: &mut Kernel, mut command: Box<Command>) -> Option<Box<Command>> {
    let has_shown = command.console.show(kernel);
    if let Some(status) = command.status {
        end(kernel, Ending::With(status));
        return None;
    }
    let patience = patience(kernel, &command);
    command.period = (command.period * 2).min(MAX_PERIOD);
    if command.console.listen(kernel, patience) || has_shown {
        kernel.scheduler.disturb();
        command.period = MIN_PERIOD;
    }
    command.next_look = kernel.now + command.period;
    Some(command)
}

fn patience(kernel: &Kernel, command: &Command) -> Span {
    let channel = command.console.input_channel();
    let readers = kernel.waits.interested(channel, Events::IN);
    let wants_only_input = |reader: &Watcher| match *reader {
        Watcher::Thread(tid) => {
            kernel.scheduler.get(tid).is_some_and(|thread| thread.waits_only_on(channel))
        }
        _ => false,
    };
    let own_place = kernel.supervisor.places().last();
    let is_busy = kernel.scheduler.threads().any(|(_, thread)| {
        let place = kernel.tasks.process(thread.pid()).map(|process| process.origin);
        place == own_place && !thread.is_blocked() && !thread.is_suspended()
    });
    match readers.iter().any(wants_only_input) {
        true if !is_busy => Span::MAX,
        _ if readers.is_empty() => Span::ZERO,
        _ => command.period,
    }
}

fn end(kernel: &mut Kernel, ending: Ending) {
    kernel.platform.tell_shell(Message::Ended(ending));
    kernel.scheduler.stop();
}

pub fn on_exit(kernel: &mut Kernel, pid: Pid, status: Status) {
    if let Some(command) = kernel.supervisor.shell.command_of(pid) {
        (command.status, command.next_look) = (Some(status), kernel.now);
        super::wake_for_chaos(kernel, kernel.now);
    }
}

/// The next kernel has the scenario's own plan again.
pub fn on_power_cut(kernel: &mut Kernel, pid: Pid) {
    if kernel.supervisor.shell.command_of(pid).is_some()
        && let Stage::Running(mut command) =
            core::mem::replace(&mut kernel.supervisor.shell, Stage::Passed)
    {
        command.console.show(kernel);
        kernel.supervisor.services.pop();
        end(kernel, Ending::NoPower(kernel.now));
    }
}
