//! All that the ledger says of one run, and the one state that follows from that.
//!
//! This is where "exactly one result" is decided: by readers, and not by writers racing for a key.
//! A seed may be run any number of times. Results with equal digests count as one, and
//! unequal digests mean that the run has diverged and has no result.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelock_inputs::Hash;
use tidelock_trace::Digest;

use crate::attempt::{AttemptId, Disagreement, Doubt, Entry, Event, FailedAttempt};
use crate::job::{Policy, Task};
use crate::{InputRequest, RunName, RunResult};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct History {
    pub name: RunName,
    /// In the order of their attempts, without those that are forgiven.
    pub entries: Vec<Entry>,
    forgiven: Vec<AttemptId>,
    /// All its doubts together.
    doubt: Option<Box<Doubt>>,
    /// One for each blob that holds the run, or has held it.
    pub traces: Vec<Trace>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Trace {
    pub blob: Hash,
    pub digest: Digest,
    /// The size of the run's archive.
    pub bytes: u64,
    pub keeping: Keeping,
}

/// How a blob is kept, the best first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Keeping {
    /// Some copy of it counts.
    Kept,
    Expired,
    /// The ledger believes in a copy, and no shelf shows one.
    Unreachable,
    /// With the problem that was found.
    Lost(Box<str>),
    /// It was spare, or the ledger has no copy of it.
    Gone,
}

#[derive(Clone, Debug)]
pub enum State<'a> {
    Pending,
    Waiting(&'a InputRequest),
    SetAside(&'a str),
    /// It passed, and its trace was not kept.
    Screened(&'a RunResult),
    Finished(&'a RunResult),
    /// It passed, and its owner has let its trace go.
    Expired(&'a RunResult),
    /// It was finished, and no shelf shows a copy of its trace now. It may turn out to be lost.
    Unreachable(&'a RunResult),
    /// It was finished, and no copy of its trace is left. Another run with that digest restores it.
    Lost(&'a RunResult),
    /// One result for each distinct digest, and for each distinct verdict that checkers gave for
    /// one digest. There is only one if a later run took another path before it had a digest.
    Diverged(Vec<&'a RunResult>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    Result,
    Rerun,
}

impl History {
    pub fn of(name: RunName) -> Self {
        Self { name, ..Self::default() }
    }

    /// The outcome depends neither on the order of entries nor on repeats.
    pub fn add(&mut self, entry: Entry) {
        let is_void = |entry: &Entry, forgiven: &[AttemptId]| {
            forgiven.contains(&entry.attempt)
                && entry.result().is_none_or(|result| !result.keeps_trace)
        };
        if let Event::Forgiven(attempts) = &entry.event {
            self.entries.retain(|entry| !is_void(entry, attempts));
            self.forgiven.extend(attempts);
        } else if let Event::Doubted(Doubt { attempts, blobs }) = entry.event {
            let doubt = self.doubt.get_or_insert_default();
            doubt.attempts.extend(attempts);
            doubt.blobs.extend(blobs);
        } else if !is_void(&entry, &self.forgiven) {
            let place = self.entries.partition_point(|known| known.attempt < entry.attempt);
            let mut rivals =
                self.entries[place..].iter().take_while(|known| known.attempt == entry.attempt);
            if !rivals.any(|known| *known == entry) {
                self.entries.reserve_exact(1);
                self.entries.insert(place, entry);
            }
        }
    }

    /// Its doubt, if a pass has since taken the place of the results that the doubt names.
    fn upheld_doubt(&self) -> Option<&Doubt> {
        let doubt = self.doubt.as_deref()?;
        let results = |are_doubted: bool| {
            let is_chosen =
                move |entry: &&Entry| doubt.attempts.contains(&entry.attempt) == are_doubted;
            self.entries.iter().filter(is_chosen).filter_map(Entry::result)
        };
        let mut passes =
            results(false).filter(|result| result.keeps_trace && result.failures.is_empty());
        passes.any(|pass| results(true).all(|old| old.digest == pass.digest)).then_some(doubt)
    }

    /// Whether a checker's failure has given way to a pass.
    pub fn is_overruled(&self) -> bool {
        self.upheld_doubt().is_some()
    }

    /// Whether it is to be made again, since all its results are in doubt.
    pub fn is_in_doubt(&self) -> bool {
        let mut results = self.entries.iter().filter(|entry| entry.result().is_some());
        self.doubt
            .as_ref()
            .is_some_and(|doubt| results.all(|entry| doubt.attempts.contains(&entry.attempt)))
    }

    /// The doubt that can be raised, if only checkers have failed it, and only where no run was known to pass them.
    pub fn grounds_for_doubt(&self) -> Option<Doubt> {
        let is_unvouched =
            |attempt| self.entries.contains(&Entry { attempt, event: Event::Unvouched });
        let results = self.entries.iter().filter(|entry| entry.result().is_some());
        let attempts = results.map(|entry| entry.attempt);
        let has_grounds = attempts.clone().all(is_unvouched)
            && matches!(self.state(), State::Finished(_) | State::Lost(_))
            && !self.is_in_doubt();
        let blobs = self.traces.iter().map(|trace| trace.blob);
        has_grounds.then(|| Doubt { attempts: attempts.collect(), blobs: blobs.collect() })
    }

    /// Its traces, without those whose verdict is overruled.
    pub(crate) fn valid_traces(&self) -> impl Iterator<Item = &Trace> {
        let void = self.upheld_doubt().map_or(&[][..], |doubt| &doubt.blobs);
        self.traces.iter().filter(|trace| !void.contains(&trace.blob))
    }

    pub(crate) fn set_trace(&mut self, trace: Trace) {
        let key = |trace: &Trace| (trace.blob, trace.digest);
        self.traces.retain(|known| key(known) != key(&trace));
        self.traces.reserve_exact(1);
        self.traces.insert(self.traces.partition_point(|known| key(known) < key(&trace)), trace);
    }

    /// How much the attempt that gave `result` has stored of the run.
    pub fn stored_bytes(&self, result: &RunResult) -> u64 {
        self.traces.first().filter(|_| result.keeps_trace).map_or(0, |trace| trace.bytes)
    }

    /// The best that any blob does for `result`.
    fn keeping(&self, result: &RunResult) -> &Keeping {
        let traces = self.valid_traces().filter(|trace| trace.digest == result.digest);
        let best = traces.map(|trace| &trace.keeping).min();
        // An expired trace is only as safe as the list of its files.
        best.filter(|best| **best != Keeping::Expired || !self.may_lack_files())
            .unwrap_or(&Keeping::Gone)
    }

    pub fn state<'a>(&'a self) -> State<'a> {
        let has_strayed = self.events().any(|event| matches!(event, Event::Strayed(_)));
        let verdict = |result: &'a RunResult| (result.digest, &result.failures);
        if let Some(first) = self.results().next()
            && (has_strayed || self.results().any(|other| verdict(other) != verdict(first)))
        {
            let distinct =
                BTreeMap::from_iter(self.results().map(|result| (verdict(result), result)));
            return State::Diverged(distinct.into_values().collect());
        }
        let stored = self.results().filter(|result| result.keeps_trace);
        if let Some(first) = stored.min_by_key(|result| result.finished_ms) {
            return match self.keeping(first) {
                Keeping::Kept => State::Finished(first),
                Keeping::Unreachable => State::Unreachable(first),
                Keeping::Expired => State::Expired(first),
                Keeping::Lost(_) | Keeping::Gone => State::Lost(first),
            };
        }
        if let Some(result) = self.results().find(|result| !result.is_rerun) {
            return State::Screened(result);
        }
        let obstacle = self.set_aside().map(State::SetAside);
        obstacle.or(self.waits().last().map(State::Waiting)).unwrap_or(State::Pending)
    }

    /// Whether it gave a failure, or two results.
    pub fn has_failed(&self) -> bool {
        match self.state() {
            State::Finished(result) | State::Unreachable(result) => result.outcome.is_failure(),
            state => matches!(state, State::Diverged(_)),
        }
    }

    pub fn is_lost(&self) -> bool {
        matches!(self.state(), State::Lost(_))
    }

    /// What has become of its trace, if it is lost.
    pub fn loss(&self) -> Option<&str> {
        let State::Lost(result) = self.state() else { return None };
        Some(match self.keeping(result) {
            _ if self.is_waiting() => {
                "the list of its files is lost, so it is waiting for the scenario"
            }
            Keeping::Lost(problem) => problem,
            _ if self.may_lack_files() => "the list of its files may be damaged",
            _ => "the ledger knows no copy of its trace",
        })
    }

    /// The results whose traces have expired.
    pub fn expired(&self) -> impl Iterator<Item = &RunResult> {
        self.results().filter(|result| *self.keeping(result) == Keeping::Expired)
    }

    fn exact_results(&self) -> impl Iterator<Item = &RunResult> {
        self.results().filter(|result| result.is_exact())
    }

    /// How a screen has differed from its exact run, if one has. Its failures show that only once an exact result lacks them.
    pub fn disagreement(&self) -> Option<Disagreement> {
        let recorded = self.events().find_map(|event| match event {
            Event::Disagreed(found) if found.has_other_digest || found.failures.is_empty() => {
                Some(found.clone())
            }
            _ => None,
        });
        recorded.or_else(|| {
            let failures = Vec::from_iter(self.unconfirmed_failures().into_iter().cloned());
            let is_refuted = !failures.is_empty() && self.exact_results().next().is_some();
            is_refuted.then_some(Disagreement { has_other_digest: false, failures })
        })
    }

    /// The signatures that a screen has had, and no exact run has. A screen with the digest of an exact run was that
    /// same run, so it has none: only its checker can have judged otherwise.
    pub fn unconfirmed_failures(&self) -> BTreeSet<&String> {
        let of_screens = self.events().flat_map(|event| match event {
            Event::Disagreed(disagreement) => &disagreement.failures[..],
            Event::ScreenFailed { digest, failures }
                if self.exact_results().all(|result| result.digest != *digest) =>
            {
                failures
            }
            _ => &[],
        });
        of_screens
            .filter(|failure| !self.results().any(|result| result.failures.contains(failure)))
            .collect()
    }

    /// Whether only an exact run can give it a result that counts under the `asked` policy.
    fn needs_exact_run(&self, asked: &Policy) -> bool {
        !asked.screens || !self.unconfirmed_failures().is_empty()
    }

    pub fn was_rerun(&self) -> bool {
        self.results().any(|result| result.is_rerun)
    }

    /// Why `policy` won't get the result, the trace or the rerun that it asks for.
    pub fn given_up(&self, policy: &Policy) -> Option<&str> {
        let is_stuck = self.is_waiting() && matches!(self.state(), State::Screened(_));
        let wait = is_stuck.then_some("its exact run looked at a path that the bundle lacked");
        self.set_aside().or(wait).filter(|_| self.lack(policy).is_some())
    }

    /// The processor time of all its runs, and of the attempts that gave no result.
    pub fn cost(&self) -> Duration {
        let results = self.entries.iter().filter_map(Entry::result);
        let results = results.map(|result| Duration::from_micros(result.cpu_us));
        let wasted = self.failed_attempts().map(|it| Duration::from_millis(it.run_ms));
        wasted.chain(results).fold(Duration::ZERO, Duration::saturating_add)
    }

    /// What a worker should do for it.
    pub fn need(&self, policy: &Policy) -> Option<Need> {
        self.lack(policy).filter(|_| self.set_aside().is_none())
    }

    fn lack(&self, policy: &Policy) -> Option<Need> {
        match self.state() {
            State::Diverged(_) | State::Expired(_) => None,
            State::Pending | State::Waiting(_) | State::SetAside(_) | State::Lost(_) => {
                Some(Need::Result)
            }
            State::Screened(result) if !result.is_exact() && self.needs_exact_run(policy) => {
                Some(Need::Result)
            }
            // The first run of a sampled seed keeps its trace.
            State::Screened(_) => {
                let is_sampled = !policy.screens && policy.samples(&self.name) && !self.was_rerun();
                (policy.keeps_passing || is_sampled).then_some(Need::Result)
            }
            State::Finished(_) | State::Unreachable(_) if self.is_in_doubt() => Some(Need::Result),
            State::Finished(_) | State::Unreachable(_) => {
                let is_due = policy.samples(&self.name) || self.results().any(|it| it.wants_rerun);
                (is_due && !self.was_rerun()).then_some(Need::Rerun)
            }
        }
    }

    /// Whatever is `asked`, a trace that was lost is kept again, and no screened pass is made that wouldn't count.
    pub fn policy(&self, asked: Policy) -> Policy {
        let screens = !self.needs_exact_run(&asked) && self.exact_results().next().is_none();
        Policy { keeps_passing: asked.keeps_passing || self.is_lost(), screens, ..asked }
    }

    pub fn task(&self) -> Task {
        let mut results = self.entries.iter().filter_map(Entry::result);
        let exact = results.find(|result| result.is_exact()).filter(|_| !self.is_unfounded());
        let digest = exact.map(|result| result.digest);
        Task { run: self.name.clone(), digest, doubt: self.doubt.clone() }
    }

    pub fn has_failed_attempts(&self) -> bool {
        self.events().any(|event| {
            !matches!(
                event,
                Event::Ran(_) | Event::Unvouched | Event::Disagreed(_) | Event::ScreenFailed { .. }
            )
        })
    }

    pub fn failed_attempts(&self) -> impl Iterator<Item = &FailedAttempt> {
        self.events().filter_map(|event| match event {
            Event::NoResult(attempt) => Some(attempt),
            _ => None,
        })
    }

    /// How often a worker has taken it over from one that was silent, or may have been. The time
    /// that led to a result doesn't count.
    pub fn takeovers(&self) -> u64 {
        let is_takeover = |it: &&Event| matches!(it, Event::Inherited | Event::BeganControl { .. });
        let has_result = self.results().next().is_some();
        self.events().filter(is_takeover).count().saturating_sub(has_result.into()) as u64
    }

    /// The attempts that gave no result: `all` of them, or else those that were a machine's fault.
    pub fn forgivable(&self, all: bool) -> Vec<AttemptId> {
        let is_void = |entry: &&Entry| match &entry.event {
            Event::Postponed(_) => true,
            Event::NoResult(attempt) => all || attempt.is_machines_fault,
            Event::Inherited
            | Event::TookOver { .. }
            | Event::BeganControl { .. }
            | Event::Survived { .. }
            | Event::SetAside(_) => all,
            Event::Ran(_)
            | Event::Waiting(_)
            | Event::Strayed(_)
            | Event::Forgiven(_)
            | Event::Unvouched
            | Event::Disagreed(_)
            | Event::ScreenFailed { .. }
            | Event::Doubted(_) => false,
        };
        Vec::from_iter(self.entries.iter().filter(is_void).map(|entry| entry.attempt))
    }

    pub fn is_postponed(&self) -> bool {
        self.events().any(|event| matches!(event, Event::Postponed(_)))
    }

    /// Whether it was set aside on the word of machines that may have been unable to run anything.
    pub fn is_blamed_without_proof(&self) -> bool {
        let blamed = || self.failed_attempts().filter(|it| !it.is_machines_fault);
        self.set_aside().is_some() && blamed().count() > 0 && blamed().all(|it| it.lacks_control)
    }

    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.entries.iter().map(|entry| &entry.event)
    }

    /// A pass that is not exact counts only for as long as there is no result that is. One that is overruled doesn't count.
    pub fn results(&self) -> impl Iterator<Item = &RunResult> {
        let void = self.upheld_doubt().map_or(&[][..], |doubt| &doubt.attempts);
        let valid = move |entry: &&Entry| !void.contains(&entry.attempt);
        let all = move || self.entries.iter().filter(valid).filter_map(Entry::result);
        all().filter(move |result| result.is_exact() || !all().any(RunResult::is_exact))
    }

    /// Whether a repair has forgiven each result that stored a trace, since the list of its files may be lost.
    fn may_lack_files(&self) -> bool {
        let keeps_trace = |entry: &&Entry| entry.result().is_some_and(|result| result.keeps_trace);
        let mut stored = self.entries.iter().filter(keeps_trace);
        !self.forgiven.is_empty() && stored.all(|entry| self.forgiven.contains(&entry.attempt))
    }

    /// Whether it has lost its trace, and perhaps its files (`unfounded.rs`). Another run may then lack one.
    pub(crate) fn is_unfounded(&self) -> bool {
        self.may_lack_files() && self.is_lost()
    }

    /// Whether it has looked at a path that the bundle lacked, and has got no further since.
    pub fn is_waiting(&self) -> bool {
        let may_lack_inputs = || match self.state() {
            State::Waiting(_) => true,
            State::Screened(result) => !result.is_exact(),
            _ => self.is_unfounded(),
        };
        self.waits().next().is_some() && may_lack_inputs()
    }

    /// The hash of all that its guests saw of the files.
    pub fn view(&self) -> Option<Hash> {
        self.results().find_map(|result| result.view)
    }

    pub fn waits(&self) -> impl Iterator<Item = &InputRequest> {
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
