//! One process, on a host that moves only when it is told to.
//!
//! The host runs as it did, with the threads that the seed picks. So "step this thread" means
//! "run until this thread has done one more instruction", however many others go first.

use std::collections::VecDeque;

use serde::de::DeserializeOwned;
use tidelock_engine::TurnEnd;
use tidelock_protocol::debug::{FILE_PIECE_BYTES, FileOf, MappedFile, Process, Request};
use tidelock_protocol::record::Status;
use tidelock_protocol::{Instant, Span};
use tidelock_runner::Alone;

use crate::history::{Delivery, Destination, End, Life};
use crate::replay::{Goal, Leg, Position, Replay, Traps};
use crate::{Error, Result};

/// How far the host goes between two looks for Ctrl-C.
const STRIDE: Span = Span::from_millis(50);

pub struct Session<'a> {
    pub alone: &'a Alone<'a>,
    pub replay: Replay<'a>,
    pub life: Life,
    /// Those that are still to come.
    signals: VecDeque<Delivery>,
    pub traps: Traps,
    /// The host's digest, once it has run to the end.
    final_digest: Option<tidelock_trace::Digest>,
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
    Watchpoint {
        thread: u32,
        address: u64,
    },
    /// There is nothing earlier to go back to.
    Beginning,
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
        let mut session = Self {
            alone,
            replay: Replay::new(alone, life),
            signals: VecDeque::new(),
            life: life.clone(),
            traps: Traps::default(),
            final_digest: None,
            process: Process::default(),
        };
        session.replay.restart(*at)?;
        let found: Option<Process> = session.ask(Request::Describe { process: life.process })?;
        if *at == life.started || found.is_none_or(|process| process.executable.is_none()) {
            session.run_to_first_instruction()?;
        }
        session.after_moving_back()?;
        Ok(session)
    }

    /// What the user is told on arriving at `destination`.
    pub fn describe(&self, destination: &Destination) -> String {
        let (name, now, process) = (self.alone.name(), self.now(), self.life.process);
        let program = self.life.program.escape_debug();
        let mut text = format!("tidelock: {name} at {now}, process {process}: {program}");
        if !destination.others.is_empty() {
            text += &format!("\ntidelock: its other processes:{}", destination.others);
        }
        text
    }

    pub fn find_beginning(&mut self) -> Result<Position> {
        self.replay.restart(self.life.started)?;
        self.run_to_first_instruction()?;
        Ok(self.replay.position.clone())
    }

    fn run_to_first_instruction(&mut self) -> Result<()> {
        let Life { process, ended, .. } = self.life;
        let goal = Goal { stepping: Some(process), leg: None };
        match self.replay.advance(&Traps::default(), goal, ended)?.1 {
            Some(Leg::Exit(_)) => Ok(()),
            _ => Err(Error::Nowhere(format!("process {process} never ran"))),
        }
    }

    /// The replay has been started again, and is at its new position.
    pub fn after_moving_back(&mut self) -> Result<()> {
        // A signal is delivered before its thread runs again.
        let is_to_come = |at| at > self.now() || (at == self.now() && self.replay.halt.is_none());
        self.signals = self.life.signals.iter().copied().filter(|it| is_to_come(it.at)).collect();
        self.final_digest = None;
        self.look()
    }

    pub fn now(&self) -> Instant {
        self.replay.position.at
    }

    pub fn ask<T: DeserializeOwned>(&self, request: Request) -> Result<Option<T>> {
        self.replay.ask(request)
    }

    /// Of the process's memory, as many as can be read. A host that has failed shows that at its next move.
    pub fn bytes(&self, address: u64, bytes: u32) -> Vec<u8> {
        let request = Request::Read { process: self.life.process, address, bytes };
        self.ask(request).ok().flatten().unwrap_or_default()
    }

    pub fn words<const N: usize>(&self, address: u64) -> Option<[u64; N]> {
        let bytes = self.bytes(address, N as u32 * 8);
        Some(<[_; N]>::try_from(bytes.as_chunks().0).ok()?.map(u64::from_le_bytes))
    }

    pub fn file(&self, file: FileOf) -> Option<MappedFile> {
        self.ask(Request::DescribeFile { process: self.life.process, file }).ok()?
    }

    pub fn read_file(&self, file: FileOf) -> Option<Vec<u8>> {
        let (process, mut bytes) = (self.life.process, Vec::new());
        for offset in (0..self.file(file)?.bytes).step_by(FILE_PIECE_BYTES) {
            bytes.extend(self.ask::<Vec<u8>>(Request::ReadFile { process, file, offset }).ok()??);
        }
        Some(bytes)
    }

    fn look(&mut self) -> Result<()> {
        let process = self.ask(Request::Describe { process: self.life.process })?;
        self.process = process.ok_or(Error::Astray)?;
        Ok(())
    }

    pub fn resume(&mut self, motion: Motion, is_interrupted: &dyn Fn() -> bool) -> Result<Stop> {
        let stop = match self.final_digest.is_some() {
            true => None,
            false => self.run_to_stop(motion, is_interrupted)?,
        };
        let stop = stop.map_or_else(|| self.meet_end(), Ok)?;
        if !matches!(stop, Stop::Exited(_) | Stop::Killed(_)) {
            self.look()?;
        }
        Ok(stop)
    }

    /// `None` if the process is about to exit or exec.
    fn run_to_stop(
        &mut self,
        motion: Motion,
        is_interrupted: &dyn Fn() -> bool,
    ) -> Result<Option<Stop>> {
        let is_heard = |thread| motion.only.is_none_or(|only| only == thread);
        let is_halted_in =
            |thread| self.replay.halt.is_some_and(|halt| thread == Some(halt.thread));
        // To return from a call is a step. A thread that is in none must first get its turn.
        let mut has_moved = is_halted_in(motion.stepping) || self.is_in_call(motion.stepping);
        let goal = Goal { stepping: motion.stepping, leg: None };
        let mut next_event = self.now();
        loop {
            let mark = self.signals.front().map_or(self.life.ended, |signal| signal.at);
            let horizon = mark.min(next_event + STRIDE);
            let (rest, _) = self.replay.advance(&self.traps, goal, horizon)?;
            if let Some(halt) = self.replay.own_halt().filter(|halt| is_heard(halt.thread)) {
                let (thread, is_stepped) = (halt.thread, motion.stepping == Some(halt.thread));
                if let Some(address) = self.replay.changed {
                    return Ok(Some(Stop::Watchpoint { thread, address }));
                } else if self.replay.is_retrying() {
                    has_moved |= is_stepped;
                } else if is_stepped && std::mem::replace(&mut has_moved, true) {
                    return Ok(Some(Stop::Stepped { thread }));
                } else if !is_stepped && self.traps.breakpoints.contains_key(&halt.address) {
                    return Ok(Some(Stop::Breakpoint { thread }));
                }
            }
            match rest {
                TurnEnd::Halted(_) => {}
                TurnEnd::Paused { .. } if horizon == mark => match self.signals.pop_front() {
                    Some(Delivery { thread, number, .. }) if is_heard(thread) => {
                        return Ok(Some(Stop::Signal { thread, number }));
                    }
                    Some(_) => {}
                    None => return Ok(None),
                },
                TurnEnd::Paused { .. } if is_interrupted() => return Ok(Some(Stop::Interrupted)),
                TurnEnd::Paused { next_event: at } => next_event = at,
                TurnEnd::Stopped(_) => return Ok(None),
            }
        }
    }

    fn is_in_call(&self, thread: Option<u32>) -> bool {
        self.process.threads.iter().any(|it| thread == Some(it.id) && it.call.is_some())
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
        let digest = self.final_digest.map_or_else(|| self.replay.finish(), Ok)?;
        self.final_digest = Some(digest);
        let (name, end) = (self.alone.name(), self.alone.end());
        match digest == self.alone.digest() {
            true => {
                eprintln!("tidelock: the run ends at {end}; identical: {name} has digest {digest}")
            }
            false => eprintln!("tidelock: warning: {name} didn't do what it did in the stored run"),
        }
        Ok(stop)
    }
}
