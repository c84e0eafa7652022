//! One process, on a host that moves only when it is told to.
//!
//! The host runs as it did, with the threads that the seed picks. So "step this thread" means
//! "run until this thread has done one more instruction", however many others go first.

use std::collections::{BTreeSet, VecDeque};

use serde::de::DeserializeOwned;
use tidelock_engine::{Rest, Solo};
use tidelock_inputs::Inputs;
use tidelock_protocol::debug::{Cause, Halt, Process, Request, Watched};
use tidelock_protocol::record::Status;
use tidelock_protocol::{Instant, Span};
use tidelock_runner::Alone;
use tidelock_trace::HostHasher;

use crate::history::{Delivery, Destination, End, Life};
use crate::{Error, Result};

/// How far the host goes between two looks for Ctrl-C.
const STRIDE: Span = Span::from_millis(50);

pub struct Session<'a> {
    alone: &'a Alone<'a>,
    solo: Solo,
    hasher: HostHasher,
    pub life: Life,
    /// Those that are still to come.
    signals: VecDeque<Delivery>,
    breakpoints: BTreeSet<u64>,
    pub now: Instant,
    /// `None` while the host rests between two events.
    halt: Option<Halt>,
    is_finished: bool,
    /// As it was when the host last came to rest.
    pub process: Process,
}

/// How to go on.
#[derive(Clone, Copy, Default)]
pub struct Motion {
    pub stepping: Option<u32>,
    /// The one thread that gdb expects to hear from. Others may run, but unseen.
    pub only: Option<u32>,
}

#[derive(Clone, Copy, Debug)]
pub enum Stop {
    Breakpoint {
        thread: u32,
    },
    Stepped {
        thread: u32,
    },
    /// It is about to be delivered.
    Signal {
        thread: u32,
        number: u8,
    },
    Interrupted,
    /// The process is still there, and can go no further.
    Stuck,
    Exited(u8),
    Killed(u8),
}

impl<'a> Session<'a> {
    pub fn arrive(alone: &'a Alone<'a>, destination: &Destination) -> Result<Self> {
        let Destination { life, at, .. } = destination;
        let inputs = Inputs::for_debugging(alone.original.source.clone());
        let mut session = Self {
            alone,
            solo: alone.start(inputs.map_err(tidelock_runner::Error::from)?)?,
            hasher: HostHasher::default(),
            signals: life.signals.iter().copied().filter(|signal| signal.at >= *at).collect(),
            life: life.clone(),
            breakpoints: BTreeSet::new(),
            now: Instant::ZERO,
            halt: None,
            is_finished: false,
            process: Process::default(),
        };
        session.run_until(*at)?;
        let found: Option<Process> = session.ask(Request::Describe { process: life.process })?;
        if *at == life.started || found.is_none_or(|process| process.executable.is_none()) {
            session.direct(Watched::Thread(life.process), false)?;
            if !matches!(session.run_until(life.ended)?, Rest::Halted(_)) {
                return Err(Error::Nowhere(format!("process {} never ran", life.process)));
            }
        }
        session.look()?;
        Ok(session)
    }

    pub fn ask<T: DeserializeOwned>(&mut self, request: Request) -> Result<Option<T>> {
        Ok(self.solo.ask(request)?)
    }

    fn direct(&mut self, watched: Watched, steps: bool) -> Result<()> {
        self.ask::<()>(Request::Direct { watched, steps }).map(drop)
    }

    fn look(&mut self) -> Result<()> {
        let process = self.ask(Request::Describe { process: self.life.process })?;
        self.process = process.ok_or(Error::Astray)?;
        Ok(())
    }

    /// False if there is no code of the process's own at `address`.
    pub fn plant(&mut self, address: u64) -> Result<bool> {
        let planted = self.ask::<()>(Request::Plant { process: self.life.process, address })?;
        self.breakpoints.extend(planted.map(|()| address));
        Ok(planted.is_some())
    }

    pub fn uproot(&mut self, address: u64) -> Result<()> {
        self.breakpoints.remove(&address);
        self.ask::<()>(Request::Uproot { address }).map(drop)
    }

    fn run_until(&mut self, horizon: Instant) -> Result<Rest> {
        let rest = self.solo.run_until(horizon, &mut |records| {
            self.hasher.add(records);
            Ok(())
        })?;
        (self.now, self.halt) = match rest {
            Rest::Halted(halt) => (halt.at, Some(halt)),
            Rest::Paused { .. } => (horizon, None),
            Rest::Stopped(at) => (at, None),
        };
        Ok(rest)
    }

    pub fn resume(&mut self, motion: Motion, is_interrupted: &dyn Fn() -> bool) -> Result<Stop> {
        let stop = match self.is_finished {
            true => None,
            false => self.run_to_stop(motion, is_interrupted)?,
        };
        let stop = stop.map_or_else(|| self.meet_end(), Ok)?;
        if !matches!(stop, Stop::Exited(_) | Stop::Killed(_)) {
            self.look()?;
        }
        Ok(stop)
    }

    /// `None` if the life is about to end.
    fn run_to_stop(
        &mut self,
        motion: Motion,
        is_interrupted: &dyn Fn() -> bool,
    ) -> Result<Option<Stop>> {
        let is_heard = |thread| motion.only.is_none_or(|only| only == thread);
        let is_stepped =
            |halt: Option<Halt>| halt.is_some_and(|it| motion.stepping == Some(it.thread));
        let watched = motion.stepping.map_or(Watched::Nobody, Watched::Thread);
        // To return from a call is a step. A thread that is in none must first get its turn.
        let mut has_moved = is_stepped(self.halt) || self.is_in_call(motion.stepping);
        self.direct(watched, is_stepped(self.halt))?;
        let mut next_event = self.now;
        loop {
            let mark = self.signals.front().map_or(self.life.ended, |signal| signal.at);
            let horizon = mark.min(next_event + STRIDE);
            let mut rest = self.run_until(horizon)?;
            while let Rest::Halted(halt @ Halt { cause: Cause::Breakpoint, .. }) = rest
                && (halt.process != self.life.process || !is_heard(halt.thread))
            {
                rest = self.pass_breakpoint(halt.address, horizon)?;
                self.direct(watched, false)?;
            }
            match rest {
                Rest::Halted(Halt { cause: Cause::Breakpoint, thread, .. }) => {
                    return Ok(Some(Stop::Breakpoint { thread }));
                }
                Rest::Halted(Halt { thread, .. }) if is_stepped(self.halt) => {
                    if std::mem::replace(&mut has_moved, true) {
                        return Ok(Some(Stop::Stepped { thread }));
                    }
                    self.direct(watched, true)?;
                }
                Rest::Halted(_) => {}
                Rest::Paused { .. } if horizon == mark => match self.signals.pop_front() {
                    Some(Delivery { thread, number, .. }) if is_heard(thread) => {
                        return Ok(Some(Stop::Signal { thread, number }));
                    }
                    Some(_) => {}
                    None => return Ok(None),
                },
                Rest::Paused { .. } if is_interrupted() => return Ok(Some(Stop::Interrupted)),
                Rest::Paused { next_event: at } => next_event = at,
                Rest::Stopped(_) => return Ok(None),
            }
        }
    }

    fn is_in_call(&self, thread: Option<u32>) -> bool {
        self.process.threads.iter().any(|it| thread == Some(it.id) && it.call.is_some())
    }

    /// Takes the halted thread past a breakpoint that isn't meant for it, as after `vfork`.
    fn pass_breakpoint(&mut self, address: u64, horizon: Instant) -> Result<Rest> {
        self.uproot(address)?;
        self.direct(Watched::Everyone, true)?;
        let rest = self.run_until(horizon)?;
        self.plant(address)?;
        Ok(rest)
    }

    fn meet_end(&mut self) -> Result<Stop> {
        let (process, at) = (self.life.process, self.life.ended);
        let stop = match &self.life.end {
            End::Exec { program } => {
                let (program, after) = (program.escape_debug(), at + Span::from_nanos(1));
                eprintln!(
                    "tidelock: process {process} now runs {program}; `goto {after}` follows it"
                );
                return Ok(Stop::Stuck);
            }
            End::Exit(Status::Running) => Stop::Stuck,
            End::Exit(Status::Exited(code)) => Stop::Exited(*code),
            End::Exit(Status::Signalled(number)) => Stop::Killed(*number),
        };
        if !std::mem::replace(&mut self.is_finished, true) {
            self.finish()?;
        }
        let (name, digest, end) = (self.alone.name(), self.hasher.digest(), self.alone.end());
        match digest == self.alone.digest() {
            true => {
                eprintln!("tidelock: the run ends at {end}; identical: {name} has digest {digest}")
            }
            false => eprintln!("tidelock: warning: {name} didn't do what it did in the stored run"),
        }
        Ok(stop)
    }

    /// Runs what is left of the host, for its digest.
    fn finish(&mut self) -> Result<()> {
        self.breakpoints.clone().into_iter().try_for_each(|address| self.uproot(address))?;
        self.direct(Watched::Nobody, false)?;
        self.run_until(self.alone.end())?;
        Ok(self.solo.finish(self.alone.end(), &mut |records| {
            self.hasher.add(records);
            Ok(())
        })?)
    }
}
