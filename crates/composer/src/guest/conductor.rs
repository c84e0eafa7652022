//! Carries out the start of a command by the rules of its kind, whether it was drawn or written down.
//! From its time on, a start makes the same calls either way, so a written sequence repeats the run that it came from.

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use tidelock_composer::{Deed, Kind, Line, OVERDUE_MS, TEST_COMMANDS};

use crate::order::Order;
use crate::{fail, linux, say};

pub const NEVER: u64 = 1 << 40;
const MILLISECOND_NS: u64 = 1_000_000;
/// The least time for which one order keeps chaos away from a `first_` command.
const QUIET_MS: u64 = 1000;
/// How long all containers together may take to get ready. The run goes on without those that don't.
const READINESS_MS: u64 = 60_000;
/// After the faults, connections get this long to send again what was lost.
const SETTLING_MS: u64 = 1000;
/// An `anytime_` command may run until so many times the `duration` have passed. By default that is three fifths of the run.
const ANYTIME_DURATIONS: u64 = 3;
/// What `exec` gives for a command that was interrupted, or has gone down with its container.
const KILLED: u8 = 128 + 9;

pub struct Command<'a> {
    /// `TEMPLATE/NAME`.
    pub name: String,
    pub kind: Kind,
    /// `HOST/PLACE`.
    pub container: &'a str,
    /// Its container has ended for good.
    pub is_gone: bool,
}

impl Command<'_> {
    pub fn template(&self) -> &str {
        self.name.split('/').next().unwrap_or_default()
    }

    fn order(&self, kind: &str) -> Order {
        Order::give_to(kind, self.container, &["--", &format!("{TEST_COMMANDS}/{}", self.name)])
    }
}

/// Whether no other command starts while one of this kind runs.
fn stands_alone(kind: Kind) -> bool {
    kind == Kind::First || kind.is_last()
}

pub struct Conductor<'a> {
    pub commands: Vec<Command<'a>>,
    /// Each with its place in `commands`.
    running: Vec<(usize, Order)>,
    awaited: &'a [&'a str],
    began_ns: u64,
    duration_ms: u64,
    latest_driver_ms: u64,
    quiet_until_ms: u64,
    has_stopped_faults: bool,
    /// Some driver has not got to its own end, so no `finally_` command may follow.
    pub has_lost_driver: bool,
}

impl<'a> Conductor<'a> {
    pub fn new(awaited: &'a [&'a str], duration_ms: u64) -> Self {
        Self {
            commands: Vec::new(),
            running: Vec::new(),
            awaited,
            began_ns: linux::monotonic_ns(),
            duration_ms,
            latest_driver_ms: 0,
            quiet_until_ms: 0,
            has_stopped_faults: false,
            has_lost_driver: false,
        }
    }

    pub fn take_commands(&mut self, commands: Vec<Command<'a>>) {
        self.commands = commands;
        for place in 0..self.commands.len() {
            self.log(self.now_ms(), Deed::Found, place);
        }
    }

    pub fn log(&self, at_ms: u64, deed: Deed, place: usize) {
        let Command { name, container, .. } = &self.commands[place];
        say(&format!("{}", Line { at_ms, deed, command: name, container }));
    }

    fn now_ns(&self) -> u64 {
        linux::monotonic_ns() - self.began_ns
    }

    pub fn now_ms(&self) -> u64 {
        self.now_ns() / MILLISECOND_NS
    }

    /// Returns how many commands of these kinds are running.
    pub fn count(&self, is_wanted: fn(Kind) -> bool) -> usize {
        self.running.iter().filter(|(place, _)| is_wanted(self.commands[*place].kind)).count()
    }

    /// Whether those that are running let a command of this `kind` start.
    pub fn allows(&self, kind: Kind) -> bool {
        match kind {
            Kind::Anytime | Kind::Eventually => true,
            Kind::Parallel => self.count(|other| other.is_driver() && other != Kind::Parallel) == 0,
            _ => self.count(Kind::is_driver) == 0,
        }
    }

    /// Notes the ends of commands until `is_over` holds, or until that time. Returns whether it holds.
    pub fn wait(&mut self, until_ms: u64, is_over: impl Fn(&Self) -> bool) -> bool {
        while !is_over(self) {
            let left_ns = (until_ms * MILLISECOND_NS).saturating_sub(self.now_ns());
            let channels = self.running.iter().map(|(_, order)| &order.0);
            let Some(ended) = linux::poll(channels, left_ns) else { return false };
            let (place, order) = self.running.remove(ended);
            self.note_end(place, order);
        }
        true
    }

    pub fn sleep_until(&mut self, at_ms: u64) {
        self.wait(at_ms, |_| false);
    }

    fn note_end(&mut self, place: usize, order: Order) {
        let reply = order.reply();
        // `exec` passes on no output, so any is the order's own error.
        let deed = match reply.status {
            _ if !reply.stderr.is_empty() => Deed::Skipped,
            KILLED => Deed::Killed,
            _ => Deed::Ended,
        };
        self.log(self.now_ms(), deed, place);
        let Command { name, kind, is_gone, .. } = &mut self.commands[place];
        self.has_lost_driver |= kind.is_driver() && deed == Deed::Killed;
        if deed == Deed::Skipped {
            *is_gone = true;
            self.launch(place);
        } else if deed == Deed::Killed && stands_alone(*kind) {
            fail(&format!("the test command {name} was cut short"));
        }
    }

    /// Starts the command at `place` once its time has come and the rules allow it.
    pub fn perform(&mut self, place: usize, at_ms: u64) {
        let kind = self.commands[place].kind;
        self.wait(NEVER, |this| this.allows(kind));
        self.sleep_until(at_ms);
        self.start(place, at_ms);
    }

    /// Starts the command at `place` now. A `first_` or a last command is run to its end.
    pub fn start(&mut self, place: usize, at_ms: u64) {
        let kind = self.commands[place].kind;
        if kind == Kind::Finally && self.has_lost_driver {
            return;
        }
        self.log(at_ms, Deed::Started, place);
        if kind.is_driver() {
            self.latest_driver_ms = at_ms;
        }
        if kind.is_last() {
            // Drivers that have had a whole `duration` may hang, and only a time without faults can show that.
            if at_ms.saturating_sub(self.latest_driver_ms) < self.duration_ms {
                self.interrupt(Kind::is_driver);
            }
            self.wind_down();
        }
        self.launch(place);
        let has_ended = |this: &Self| this.count(stands_alone) == 0;
        while kind == Kind::First
            && !self.wait(self.now_ms().midpoint(self.quiet_until_ms), has_ended)
        {
            self.keep_quiet();
        }
        self.wait(NEVER, has_ended);
    }

    /// If the container of the command at `place` has ended, another that has the command takes over.
    fn launch(&mut self, place: usize) {
        let name = &self.commands[place].name;
        let is_usable =
            |&other: &usize| self.commands[other].name == *name && !self.commands[other].is_gone;
        let Some(place) = [place].into_iter().chain(0..self.commands.len()).find(is_usable) else {
            fail(&format!("the test command {name} can't run, since its container has ended"));
        };
        self.running.push((place, self.commands[place].order("exec")));
    }

    /// Keeps chaos away for a little longer. No order could end a quiet period that has no end of its own.
    pub fn keep_quiet(&mut self) {
        let mut span_ms = QUIET_MS;
        loop {
            let began_ms = self.now_ms();
            Order::give(&["quiet", &format!("for={span_ms}ms")]).reply();
            let round_trip_ms = self.now_ms() - began_ms;
            self.quiet_until_ms = began_ms + span_ms;
            if round_trip_ms * 4 <= span_ms {
                return;
            }
            span_ms = round_trip_ms * 8;
        }
    }

    /// Returns when chaos may strike again.
    pub fn end_of_quiet_ms(&self) -> u64 {
        self.quiet_until_ms.max(self.now_ms())
    }

    pub fn await_readiness(&self) {
        let deadline_ms = self.now_ms() + READINESS_MS;
        for batch in self.awaited.chunks(crate::BATCH) {
            let timeout = format!("timeout={}ms", deadline_ms.saturating_sub(self.now_ms()));
            let ask = |container: &&str| Order::give_to("ready", container, &[&timeout]);
            for order in Vec::from_iter(batch.iter().map(ask)) {
                order.reply();
            }
        }
    }

    /// Kills the running commands of these kinds, and waits until they are gone.
    fn interrupt(&mut self, is_wanted: fn(Kind) -> bool) {
        while self.count(is_wanted) > 0 {
            let commands = self.running.iter().map(|(place, _)| &self.commands[*place]);
            let wanted = commands.filter(|command| is_wanted(command.kind));
            for order in Vec::from_iter(wanted.map(|command| command.order("interrupt"))) {
                order.reply();
            }
            // One may have been on its way to another container.
            self.wait(self.now_ms() + SETTLING_MS, |this| this.count(is_wanted) == 0);
        }
    }

    fn stop_faults(&mut self) {
        if !core::mem::replace(&mut self.has_stopped_faults, true) {
            Order::give(&["quiet"]).reply();
            self.await_readiness();
            self.sleep_until(self.now_ms() + SETTLING_MS);
        }
    }

    /// Lets all commands end. Even with no last command, the containers must come back from their faults.
    pub fn finish(&mut self) {
        self.wait(NEVER, |this| this.count(Kind::is_driver) == 0);
        self.wind_down();
    }

    /// Ends the faults, and then the commands that are left, since a last command may destroy what they look at.
    fn wind_down(&mut self) {
        self.stop_faults();
        let until_ms = NEVER.min(self.duration_ms.saturating_mul(ANYTIME_DURATIONS));
        self.wait(until_ms.max(self.now_ms() + OVERDUE_MS), |this| this.running.is_empty());
        for &(place, _) in &self.running {
            self.log(self.now_ms(), Deed::Overdue, place);
        }
        self.interrupt(|_| true);
    }
}
