//! A round of visits, which any thread can help with.
//!
//! Workers make the visits between two turns, so only the visited process waits. Each is made on the visitor's
//! processor: on another, the process would wait for a time slice whenever it is given the papers.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::parking::DESKS;

use super::ParkedPages;
use super::desk::{Desk, holders};
use super::visit::{Choice, Outcome};
use crate::{Error, guests};

/// What one visit is about.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Part {
    /// The private pages of the process with this id.
    Process(u32),
    /// A host's shared heap, by the inode of its file.
    Heap(u64),
}

/// A visit that is to be made.
pub struct Call {
    pub part: Part,
    /// The processes that are asked in turn, until one speaks for the part.
    pub pids: Vec<u32>,
    pub choice: Choice,
}

#[derive(Default)]
pub struct Round {
    /// Whether any call is waiting. Workers read it before each batch of turns.
    has_calls: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The guests' process group.
    group: Option<Pid>,
    calls: VecDeque<Call>,
    /// The round ends when it has parked so much more.
    wanted_bytes: u64,
    visits_under_way: usize,
    outcomes: Vec<(Part, Option<Outcome>)>,
}

impl ParkedPages {
    /// Begins a round, in place of any other. It goes through the `calls` in order, until `wanted_bytes` are parked.
    pub(super) fn begin_round(&self, group: Pid, calls: Vec<Call>, wanted_bytes: u64) {
        self.lists.lock().drop_unheld(holders(&self.shared));
        let mut state = self.round.state.lock();
        self.round.has_calls.store(!calls.is_empty(), Relaxed);
        (state.group, state.calls, state.wanted_bytes) = (Some(group), calls.into(), wanted_bytes);
    }

    /// Puts a `call` before the others.
    pub(super) fn add_to_round(&self, group: Pid, call: Option<Call>) {
        self.lists.lock().drop_unheld(holders(&self.shared));
        let mut state = self.round.state.lock();
        state.group = Some(group);
        call.into_iter().for_each(|call| state.calls.push_front(call));
        self.round.has_calls.store(true, Relaxed);
    }

    pub fn has_calls(&self) -> bool {
        self.round.has_calls.load(Relaxed)
    }

    pub(super) fn is_round_over(&self) -> bool {
        let state = self.round.state.lock();
        state.calls.is_empty() && state.visits_under_way == 0
    }

    /// Returns what has come of the visits since the last call. A part has `None` if no process has spoken for it.
    pub(super) fn take_outcomes(&self) -> Vec<(Part, Option<Outcome>)> {
        std::mem::take(&mut self.round.state.lock().outcomes)
    }

    /// Has a `worker` that is confined to `cpu` make the round's next visit. Returns false if there is none for it.
    pub fn help(&self, worker: usize, cpu: usize) -> Result<bool, Error> {
        if !self.has_calls() || worker >= DESKS {
            return Ok(false);
        }
        // The guard has all the desks while it holds the guests.
        let Some(_desks) = self.shared.parking_turn.try_read() else { return Ok(false) };
        self.make_next_call(worker, Some(cpu))
    }

    /// No other thread has the desk with this `index`. Returns false if no call was left.
    pub(super) fn make_next_call(&self, index: usize, cpu: Option<usize>) -> Result<bool, Error> {
        let mut state = self.round.state.lock();
        let Some((call, group)) = state.calls.pop_front().zip(state.group) else {
            self.round.has_calls.store(false, Relaxed);
            return Ok(false);
        };
        state.visits_under_way += 1;
        drop(state);

        let (mut desk, mut result) = (Desk::new(&self.shared, index, group), Ok(None));
        for &pid in &call.pids {
            let _loan = cpu.and_then(|cpu| Loan::of(pid, cpu));
            result = self.visit(&mut desk, pid, matches!(call.part, Part::Heap(_)), call.choice);
            if !matches!(result, Ok(None)) {
                break;
            }
        }

        let mut state = self.round.state.lock();
        state.visits_under_way -= 1;
        // After an error, the process stays at the desk until the attempt ends.
        let outcome = result.inspect_err(|_| state.calls.clear())?;
        let parked_bytes = outcome.as_ref().map_or(0, |outcome| outcome.parked_pages * PAGE_BYTES);
        state.wanted_bytes = state.wanted_bytes.saturating_sub(parked_bytes);
        if state.wanted_bytes == 0 {
            state.calls.clear();
        }
        state.outcomes.push((call.part, outcome));
        Ok(true)
    }
}

/// Keeps a guest on a visitor's processor while it lives. Whatever goes wrong with that costs only speed.
struct Loan {
    guest: Pid,
    own: CpuSet,
    lent: CpuSet,
}

impl Loan {
    fn of(pid: u32, cpu: usize) -> Option<Self> {
        let (guest, mut lent) = (guests::child(pid)?, CpuSet::new());
        lent.set(cpu % CpuSet::MAX_CPU);
        let own = sched_getaffinity(Some(guest)).ok().filter(|own| *own != lent)?;
        sched_setaffinity(Some(guest), &lent).ok().map(|()| Self { guest, own, lent })
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        // A worker may have taken the guest to its own processor meanwhile.
        if sched_getaffinity(Some(self.guest)) == Ok(self.lent) {
            let _only_costs_speed = sched_setaffinity(Some(self.guest), &self.own);
        }
    }
}
