//! Whether a run that gives no result is to blame for that, or the machines that had it.
//!
//! **Failures.** A worker leaves a run that it has failed to any worker that hasn't, unless that one has long
//! stalled. So one sick machine can't use up a run's tries. A failure that is plainly a machine's, such as a full disk, never
//! counts against the run, nor does one after which a control run fails too. If no machine is fit for
//! it, it is *postponed* until the next submitter, or the next new worker.
//!
//! **Checkers and crowds.** What may be the doing of the machine or of its other runs gets a second try
//! before anything is recorded.
//!
//! **Deaths.** Workers die for many reasons, and hardly ever of a run. So a worker that takes over a suspect
//! first sits through a *control*: a run that is known to be harmless, and a wait, which together take several times
//! as long as a run. Whatever else kills workers strikes far more often in that time. A death after the control counts
//! against the run, and one in it counts for the run. After such a death the next worker skips the control,
//! so a run needs no machine that lives longer than the run itself.
//!
//! The dispatcher [rules](rule), from the records that workers leave.
//!
//! A run is set aside after three failures, or with three more deaths against it than for it, or after 100 deaths in all.

use std::collections::BTreeSet;
use std::time::Duration;

use tidelock_ledger::Fact;

use crate::attempt::{Entry, Event};
use crate::job::{Purpose, WorkerId};
use crate::{Assignment, History, Member};

/// A run is set aside after this many failed attempts, or once this many workers have lived through
/// a control run and then died of it.
pub const MAX_TRIES: usize = 3;

/// A run for which so many machines were unfit is not offered to all the others.
const MAX_UNFIT_WORKERS: usize = 16;

/// Controls take as long as so many runs in turn, and a lease or two. They differ, or machines that all live
/// equally long could all die just after them.
const CONTROL_RUNS: [u32; 3] = [3, 5, 7];
/// A run that so many workers have taken over is set aside, whatever has ended them.
const MAX_TAKEOVERS: u64 = 100;

/// What to do with a run that still needs something, when a worker asks for a job.
pub enum Ruling {
    Try,
    NotHereOrNow,
    /// The purpose of the job that records why.
    GiveUp(Purpose),
}

/// What a dispatcher knows of its workers.
pub trait Witnesses {
    /// Whether a worker is there that may make the run, apart from those that are known, and from those that
    /// have been stalled for longer than `patience`.
    fn has_other_worker(&self, patience: Duration, is_known: impl Fn(&Member) -> bool) -> bool;

    fn silence_of(&self, worker: WorkerId) -> Duration;
}

pub(crate) fn rule(
    history: &History,
    worker: WorkerId,
    lease: Duration,
    witnesses: &impl Witnesses,
) -> Ruling {
    let has_failed_it = |other: &Member| has_tried(history, other.profile.id);
    // The asker may be the sick one, so the more often it has failed, the longer a stalled worker is waited for.
    let failures = history.failed_attempts().filter(|attempt| attempt.worker == worker).count();
    let patience = lease * failures.min(MAX_TRIES).pow(3) as u32;
    if failures > 0
        && !has_failed_widely(history)
        && witnesses.has_other_worker(patience, has_failed_it)
    {
        return Ruling::NotHereOrNow;
    }
    give_up(history, worker)
        .map_or_else(|| repeated_death(history, lease, witnesses), Ruling::GiveUp)
}

/// Whether `worker` has made an attempt at the run that gave no result.
pub(crate) fn has_tried(history: &History, worker: WorkerId) -> bool {
    history.failed_attempts().any(|attempt| attempt.worker == worker)
}

/// The workers that have taken a suspect over, by how far they got.
#[derive(Default)]
struct Trials {
    began_control: BTreeSet<WorkerId>,
    began_run: BTreeSet<WorkerId>,
    survived: BTreeSet<WorkerId>,
    without_control: usize,
}

impl Trials {
    fn of(history: &History) -> Self {
        let mut trials = Self::default();
        for event in history.events() {
            match *event {
                Event::BeganControl { worker } => _ = trials.began_control.insert(worker),
                Event::TookOver { worker } => _ = trials.began_run.insert(worker),
                Event::Survived { worker } => _ = trials.survived.insert(worker),
                Event::Inherited => trials.without_control += 1,
                _ => {}
            }
        }
        trials
    }

    fn left_in_control(&self) -> impl Iterator<Item = &WorkerId> {
        self.began_control.difference(&self.began_run)
    }
}

/// Returns how many runs' time the next trial's control is to take. It has none if the run is owed a try for a
/// control that its worker didn't finish. The first takeover has no control anyway.
pub fn control_runs(history: &History) -> u32 {
    let trials = Trials::of(history);
    if trials.left_in_control().count() > trials.without_control.saturating_sub(1) {
        return 0;
    }
    CONTROL_RUNS[trials.began_run.len() % CONTROL_RUNS.len()]
}

/// A lease can also end because the dispatcher is overloaded. So a worker counts as dead only after
/// two leases of silence, and the run waits while that is in doubt.
fn repeated_death(history: &History, lease: Duration, witnesses: &impl Witnesses) -> Ruling {
    let trials = Trials::of(history);
    let silences =
        trials.began_run.difference(&trials.survived).map(|&worker| witnesses.silence_of(worker));
    let silent_for = |time| silences.clone().filter(|&silence| silence > time).count();
    let died_in_control =
        trials.left_in_control().filter(|worker| !trials.survived.contains(worker)).count();
    let (enough, dead) = (MAX_TRIES + died_in_control, silent_for(2 * lease));
    let set_aside = |reason| Ruling::GiveUp(Purpose::SetAside(reason));
    if dead >= enough {
        let others =
            if died_in_control == 0 { "not".into() } else { format!("only {died_in_control} did") };
        set_aside(format!(
            "{dead} workers died or stalled while they ran it, though {others} in a control run"
        ))
    } else if history.takeovers() >= MAX_TAKEOVERS {
        set_aside(format!(
            "{MAX_TAKEOVERS} workers died or stalled with it, too many in a control run to tell whether it kills them"
        ))
    } else if silent_for(lease / 2) >= enough {
        Ruling::NotHereOrNow
    } else {
        Ruling::Try
    }
}

impl Assignment {
    /// The facts that `worker` has ended this job alive.
    pub fn acquittals(&self, worker: WorkerId) -> Vec<Fact> {
        let acquit =
            |run| Fact::of_sweep(self.sweep, Entry::now(Event::Survived { worker }).to_body(run));
        self.job.runs().map(acquit).collect()
    }
}

/// The purpose of the job that gives a run up, if it has failed too often. `worker` has no other to
/// leave it to.
pub fn give_up(history: &History, worker: WorkerId) -> Option<Purpose> {
    if !has_tried(history, worker) && !has_failed_widely(history) {
        return None;
    }
    let last_of_enough = |is_machines_fault| {
        let some = history.failed_attempts().filter(|it| it.is_machines_fault == is_machines_fault);
        some.skip(MAX_TRIES - 1).last().map(|it| it.reason.clone())
    };
    last_of_enough(false).map(Purpose::SetAside).or(last_of_enough(true).map(Purpose::Postpone))
}

/// Whether it has failed on so many workers that no other need try it.
fn has_failed_widely(history: &History) -> bool {
    let workers = |is_machines_fault| {
        let some = history.failed_attempts().filter(|it| it.is_machines_fault == is_machines_fault);
        BTreeSet::from_iter(some.map(|it| it.worker)).len()
    };
    workers(false) >= MAX_TRIES || workers(true) >= MAX_UNFIT_WORKERS
}

#[cfg(test)]
mod tests;
