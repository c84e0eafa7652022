//! All the attempt records of one run, and the one state that follows from them.
//!
//! This is where "exactly one result" is decided: by readers, and not by writers racing for a key.
//! A seed may be run any number of times. Records with equal digests count as one result, and
//! unequal digests mean that the run has diverged and has no result.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::attempt::{AttemptRecord, Event, FailedAttempt, RunCopy};
use crate::batch::BatchSlot;
use crate::job::{Policy, Task};
use crate::store::Object;
use crate::{Error, InputRequest, Result, RunName, RunResult};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckLevel {
    /// A part must be there and have its size. It is read only if it is newer than its record.
    Quick,
    /// Every part is read, and must match its checksum.
    Thorough,
}

#[derive(Clone, Debug, Default)]
pub struct History {
    pub name: RunName,
    /// In the order of their attempts.
    pub(crate) entries: Vec<Entry>,
    pub(crate) damage: Vec<Damage>,
    pub(crate) damaged_objects: Vec<Arc<Object>>,
    /// Runs that may have been made with the store's files, and don't count. Either no layer has some
    /// file that they read, which a repair adds, or their manifests are damaged.
    pub(crate) unlisted: Vec<Entry>,
}

/// Why a record, or the trace that it names, can't be used.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Damage {
    pub problem: String,
    /// The copy that lacks a part, if that is all that is wrong.
    pub incomplete: Option<RunCopy>,
    /// Then it is of no concern once the run is finished.
    pub is_of_unlisted: bool,
}

impl Damage {
    pub fn new(problem: String) -> Self {
        Self { problem, incomplete: None, is_of_unlisted: false }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Entry {
    /// The object that holds the record.
    pub object: Arc<Object>,
    pub record: AttemptRecord,
    pub slot: Option<BatchSlot>,
    /// Whether the record names a trace, and all of that trace is in the store.
    pub has_trace: bool,
    /// Whether that trace was read just now, and didn't match its checksum.
    pub is_rotten: bool,
}

#[derive(Clone, Debug)]
pub enum State<'a> {
    Pending,
    Waiting(&'a InputRequest),
    SetAside(&'a str),
    /// It passed, and its trace was not kept.
    Screened(&'a RunResult),
    Finished(&'a RunResult),
    /// One result for each distinct digest, and for each distinct verdict that checkers gave for
    /// one digest. There is only one if a later run took another path before it had a digest.
    Diverged(Vec<&'a RunResult>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    Result,
    Rerun,
}

impl Entry {
    pub fn new(object: Arc<Object>, record: AttemptRecord, slot: Option<BatchSlot>) -> Self {
        Self { object, record, slot, has_trace: false, is_rotten: false }
    }

    pub fn result(&self) -> Option<(RunCopy, &RunResult)> {
        Some((RunCopy { slot: self.slot, ..self.record.copy()? }, self.record.result()?))
    }
}

impl History {
    pub fn of(name: RunName) -> Self {
        Self { name, ..Self::default() }
    }

    /// `checked` is what came of looking at the trace that the entry names.
    pub(crate) fn of_entry(mut entry: Entry, checked: Result<()>) -> Self {
        let names_a_trace = entry.record.result().is_some_and(|result| !result.parts.is_empty());
        entry.has_trace = names_a_trace && checked.is_ok();
        entry.is_rotten = matches!(checked, Err(Error::Damaged(_)));
        let damage = checked.err().map(|error| {
            let incomplete = entry.record.copy().filter(|_| matches!(error, Error::Missing(_)));
            Damage { incomplete, ..Damage::new(error.to_string()) }
        });
        let name = entry.record.run.clone();
        Self { entries: vec![entry], damage: Vec::from_iter(damage), ..Self::of(name) }
    }

    /// Adds the entries of `other`. One from an object that was read before replaces the earlier
    /// entry.
    pub(crate) fn merge(&mut self, other: Self) {
        for entry in other.entries {
            self.entries.retain(|known| known.object.key != entry.object.key);
            let place =
                self.entries.partition_point(|it| it.record.attempt <= entry.record.attempt);
            self.entries.insert(place, entry);
        }
        self.entries.shrink_to_fit();
        self.damage.retain(|known| !other.damage.contains(known));
        self.damage.extend(other.damage);
        self.damaged_objects
            .retain(|known| other.damaged_objects.iter().all(|it| it.key != known.key));
        self.damaged_objects.extend(other.damaged_objects);
        self.unlisted.retain(|known| other.unlisted.iter().all(|it| it.object != known.object));
        self.unlisted.extend(other.unlisted);
        self.distrust_rotten_traces();
    }

    /// A quick look takes a trace on trust, but not one that a thorough look has found rotten.
    fn distrust_rotten_traces(&mut self) {
        for key in Vec::from_iter(self.rotten_records().cloned()) {
            for entry in self.entries.iter_mut().filter(|it| it.has_trace && it.object.key == key) {
                entry.has_trace = false;
                let problem = Error::Damaged(key.clone()).to_string();
                self.damage.push(Damage::new(problem));
            }
        }
    }

    /// The keys of the record objects whose traces of this run have been recorded as rotten.
    pub(crate) fn rotten_records(&self) -> impl Iterator<Item = &String> {
        self.events().filter_map(|event| match event {
            Event::Rotten(key) => Some(key),
            _ => None,
        })
    }

    pub fn state(&self) -> State<'_> {
        let distinct: BTreeMap<_, _> =
            self.results().map(|it| ((it.digest, &it.failures), it)).collect();
        let has_strayed = self.events().any(|event| matches!(event, Event::Strayed(_)));
        if distinct.len() > 1 || distinct.len() == 1 && has_strayed {
            return State::Diverged(distinct.into_values().collect());
        }
        if let Some((_, first)) = self.copies().min_by_key(|(_, result)| result.finished_ms) {
            return State::Finished(first);
        }
        if let Some(result) = self.results().find(|it| it.parts.is_empty() && !it.is_rerun) {
            return State::Screened(result);
        }
        let obstacle = self.set_aside().map(State::SetAside);
        obstacle.or(self.waits().last().map(State::Waiting)).unwrap_or(State::Pending)
    }

    /// Whether it gave a failure, or two results.
    pub fn has_failed(&self) -> bool {
        match self.state() {
            State::Finished(result) => result.outcome.is_failure(),
            state => matches!(state, State::Diverged(_)),
        }
    }

    /// Why what is stored of it can't be used, if it has no other result.
    pub fn loss(&self) -> Option<&str> {
        let has_result = matches!(self.state(), State::Finished(_) | State::Screened(_));
        self.damage.first().filter(|_| !has_result).map(|it| &*it.problem)
    }

    pub fn was_rerun(&self) -> bool {
        self.results().any(|result| result.is_rerun)
    }

    /// Why `policy` won't get the result, the trace or the rerun that it asks for.
    pub fn given_up(&self, policy: &Policy) -> Option<&str> {
        self.set_aside().filter(|_| self.lack(policy).is_some())
    }

    /// Whether it has been tried, and may have failed, but has no result that shows it.
    pub fn is_in_doubt(&self) -> bool {
        let may_fail = self.failed_attempts().any(|it| !it.is_machines_fault)
            || self.results().any(|result| result.outcome.is_failure())
            || !self.damaged_objects.is_empty()
            || !self.unlisted.is_empty();
        may_fail && matches!(self.state(), State::Pending | State::Waiting(_))
    }

    /// The processor time of its result, and of the attempts that gave none.
    pub fn cost(&self) -> Duration {
        let result = self.results().next().map(|it| Duration::from_micros(it.cpu_us));
        let wasted = self.failed_attempts().map(|it| Duration::from_millis(it.run_ms));
        wasted.chain(result).fold(Duration::ZERO, Duration::saturating_add)
    }

    /// What a worker should do for it.
    pub(crate) fn need(&self, policy: &Policy) -> Option<Need> {
        self.lack(policy).filter(|_| self.set_aside().is_none())
    }

    fn lack(&self, policy: &Policy) -> Option<Need> {
        match self.state() {
            State::Diverged(_) => None,
            State::Pending | State::Waiting(_) | State::SetAside(_) => Some(Need::Result),
            State::Screened(_) => {
                let has_lost_a_trace = self.results().any(|result| !result.parts.is_empty());
                (self.policy(*policy).keeps_passing || has_lost_a_trace).then_some(Need::Result)
            }
            State::Finished(_) => {
                let is_due = policy.samples(&self.name) || self.results().any(|it| it.wants_rerun);
                (is_due && !self.was_rerun()).then_some(Need::Rerun)
            }
        }
    }

    /// A record that can't be read may have named a trace, so the run's is kept whatever is `asked`.
    pub(crate) fn policy(&self, asked: Policy) -> Policy {
        Policy { keeps_passing: asked.keeps_passing || !self.damage.is_empty(), ..asked }
    }

    pub(crate) fn task(&self) -> Task {
        Task { run: self.name.clone(), digest: self.results().next().map(|it| it.digest) }
    }

    pub(crate) fn has_failed_attempts(&self) -> bool {
        self.entries.iter().any(|entry| entry.record.result().is_none())
    }

    pub(crate) fn failed_attempts(&self) -> impl Iterator<Item = &FailedAttempt> {
        self.events().filter_map(|event| match event {
            Event::NoResult(attempt) => Some(attempt),
            _ => None,
        })
    }

    /// How often a worker has taken it over from one that was silent, or may have been. The time
    /// that led to a result doesn't count.
    pub(crate) fn takeovers(&self) -> u64 {
        let is_takeover = |it: &&Event| matches!(it, Event::Inherited | Event::TookOver { .. });
        let has_result = self.results().next().is_some();
        self.events().filter(is_takeover).count().saturating_sub(has_result.into()) as u64
    }

    pub(crate) fn is_postponed(&self) -> bool {
        self.events().any(|event| matches!(event, Event::Postponed(_)))
    }

    /// Whether it was set aside on the word of machines that may have been unable to run anything.
    pub(crate) fn is_blamed_without_proof(&self) -> bool {
        let blamed = || self.failed_attempts().filter(|it| !it.is_machines_fault);
        self.set_aside().is_some() && blamed().count() > 0 && blamed().all(|it| it.lacks_control)
    }

    pub(crate) fn events(&self) -> impl Iterator<Item = &Event> {
        self.entries.iter().map(|entry| &entry.record.event)
    }

    pub(crate) fn results(&self) -> impl Iterator<Item = &RunResult> {
        self.entries.iter().filter_map(|entry| entry.record.result())
    }

    /// The copies of the run whose traces are complete.
    pub(crate) fn copies(&self) -> impl Iterator<Item = (RunCopy, &RunResult)> {
        self.entries.iter().filter(|it| it.has_trace).filter_map(Entry::result)
    }

    /// Whether the store has a complete copy of the same run from a later attempt.
    pub(crate) fn supersedes(&self, copy: RunCopy) -> bool {
        self.copies().any(|(it, _)| it.is_like(copy) && it.attempt > copy.attempt)
    }

    /// Whether a later entry says all that `entry` does, so that `entry` may be deleted. A record
    /// that has an object to itself and names no trace is too small to be worth deleting.
    pub(crate) fn obsoletes(&self, entry: &Entry) -> bool {
        let Some(result) = entry.record.result() else { return false };
        let later = self.entries.iter().filter(|it| it.record.attempt > entry.record.attempt);
        later.filter_map(|it| Some((it.has_trace, it.record.result()?))).any(|(has_trace, it)| {
            let is_as_good = match (&result.parts[..], &it.parts[..]) {
                ([], []) => entry.slot.is_some() && it.is_rerun == result.is_rerun,
                (parts, _) => has_trace && !parts.is_empty(),
            };
            is_as_good && (it.digest, &it.failures) == (result.digest, &result.failures)
        })
    }

    /// Whether the parts of `copy` may be deleted, whether or not it has a record.
    pub(crate) fn can_spare(&self, copy: RunCopy) -> bool {
        let mut records = self.entries.iter().filter(|entry| entry.record.copy() == Some(copy));
        self.supersedes(copy) && records.all(|entry| self.obsoletes(entry))
    }

    pub(crate) fn waits(&self) -> impl Iterator<Item = &InputRequest> {
        self.events().filter_map(|event| match event {
            Event::Waiting(input) => Some(input),
            _ => None,
        })
    }

    fn set_aside(&self) -> Option<&str> {
        self.events().find_map(|event| match event {
            Event::SetAside(reason) | Event::Postponed(reason) => Some(&**reason),
            _ => None,
        })
    }
}
