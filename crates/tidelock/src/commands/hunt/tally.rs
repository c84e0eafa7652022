//! What a hunt has spent and found, and so whether it goes on.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use regex::Regex;
use tidelock_hunt::{Comparison, Rate, Strategy};
use tidelock_runner::is_about_input;
use tidelock_sweep::{Guide, History, RunName, State, Sweep};

use crate::error::Exit;
use crate::output::note;
use crate::sweeping::findings;

/// Short runs are stored together, until they have cost about this much.
const JOB_COST: Duration = Duration::from_millis(100);
/// Runs of one job can't learn from each other.
const MAX_JOB_RUNS: usize = 8;
/// After this many runs in a row without a result, more would only be lost as well.
const MAX_LOST_RUNS: u64 = 8;

pub struct Goal {
    pub core_time: Duration,
    pub runs: u64,
    /// The failures that are looked for. `None` stands for all.
    pub signatures: Option<Regex>,
    /// How many runs with such a failure are enough.
    pub failures: u64,
}

impl Goal {
    pub fn is_met_by(&self, signatures: &[String]) -> bool {
        signatures
            .iter()
            .any(|it| self.signatures.as_ref().is_none_or(|wanted| wanted.is_match(it)))
    }
}

pub struct Tally {
    pub goal: Goal,
    strategy: Box<dyn Strategy>,
    sweep: Sweep,
    /// Of the runs that gave a result, those that had a failure that is looked for.
    pub rate: Rate,
    /// Those that had only other failures.
    failed_otherwise: u64,
    branches: u64,
    /// The processor time of all the runs in the store, including those of earlier invocations.
    spent: Duration,
    lost: u64,
    lost_in_a_row: u64,
    /// By a word for the outcome, and the signature.
    finds: BTreeMap<(&'static str, String), Find>,
    /// Assertions that must be met sometimes, and whether any run has.
    sometimes: BTreeMap<String, bool>,
}

struct Find {
    runs: u64,
    /// What fetches and replays the first of them.
    command: Option<String>,
}

impl Tally {
    pub fn new(goal: Goal, strategy: Box<dyn Strategy>, sweep: Sweep) -> Self {
        Self {
            goal,
            strategy,
            sweep,
            rate: Rate::default(),
            failed_otherwise: 0,
            branches: 0,
            spent: Duration::ZERO,
            lost: 0,
            lost_in_a_row: 0,
            finds: BTreeMap::new(),
            sometimes: BTreeMap::new(),
        }
    }

    fn mean_cost(&self) -> Option<Duration> {
        (self.rate.runs > 0).then(|| self.spent.div_f64(self.rate.runs as f64))
    }

    /// One line.
    pub fn status(&self) -> String {
        let (Rate { failures, runs }, branches) = (self.rate, self.branches);
        let [spent, budget] = [self.spent, self.goal.core_time].map(|it| it.as_secs_f64());
        let mut text =
            format!("{runs} runs ({branches} branches) in {spent:.1} of {budget} core-s");
        write!(text, ", {failures} found").ok();
        if self.lost > 0 {
            write!(text, ", and {} more without a result", self.lost).ok();
        }
        self.strategy.outlook().into_iter().fold(text, |text, outlook| text + "; " + &outlook)
    }

    pub fn summary(&self) -> String {
        let mut text = String::new();
        for ((status, cause), Find { runs, command }) in &self.finds {
            let noun = if *runs == 1 { "run" } else { "runs" };
            writeln!(text, "{status}: {cause}\n  {runs} {noun}").ok();
            command.iter().for_each(|command| _ = writeln!(text, "  {command}"));
        }
        for (name, _) in self.sometimes.iter().filter(|(_, is_met)| !**is_met) {
            let kind = if self.is_blind() && is_about_input(name) { "failed" } else { "note" };
            writeln!(text, "{kind}: no run met the assertion {name:?}").ok();
        }
        text + &self.status()
    }

    pub fn compared_with(&self, before: Option<Rate>) -> Comparison {
        let Self { rate: now, failed_otherwise, lost, .. } = *self;
        Comparison { before, now, failed_otherwise, lost }
    }

    pub fn has_found_any(&self) -> bool {
        self.finds.keys().any(|&(status, _)| matches!(status, "failed" | "stopped"))
    }

    /// Whether it has found nothing, while a check has lacked its input in any run.
    fn is_blind(&self) -> bool {
        self.rate.failures == 0
            && self.sometimes.iter().any(|(name, is_met)| !is_met && is_about_input(name))
    }

    /// A run that gave no result may be the very one that fails, so it keeps the hunt from passing.
    pub fn exit(&self) -> Exit {
        match self.rate {
            Rate { failures: 1.., .. } => Exit::Failed,
            _ if self.is_blind() => Exit::Failed,
            Rate { runs: 1.., .. } if self.lost == 0 => Exit::Passed,
            _ => Exit::NoResult,
        }
    }
}

impl Guide for Tally {
    fn learn(&mut self, history: &History) {
        if !self.strategy.owns(&history.name) {
            return;
        }
        let state = history.state();
        let (status, causes) = (findings::status(&state), findings::causes(&state));
        if let Some(result) = findings::results(&state).first() {
            let is_wanted =
                matches!(state, State::Diverged(_)) || self.goal.is_met_by(&result.failures);
            self.rate.runs += 1;
            self.rate.failures += u64::from(is_wanted);
            self.failed_otherwise += u64::from(!is_wanted && !result.failures.is_empty());
            self.branches += u64::from(!history.name.branches.is_empty());
            self.spent = self.spent.saturating_add(Duration::from_micros(result.cpu_us));
            self.lost_in_a_row = 0;
            for (name, is_met) in &result.sometimes {
                *self.sometimes.entry(name.clone()).or_default() |= is_met;
            }
            self.strategy.learn(&history.name, &result.moments);
        } else {
            self.lost += 1;
            self.lost_in_a_row += 1;
        }
        for cause in causes {
            let find = self.finds.entry((status, cause)).or_insert_with_key(|(_, cause)| {
                note(format_args!("run {} {status}: {cause}", history.name));
                Find { runs: 0, command: findings::replay_command(&self.sweep, history) }
            });
            find.runs += 1;
        }
    }

    fn is_satisfied(&self) -> bool {
        self.rate.failures >= self.goal.failures
            || self.spent >= self.goal.core_time
            || self.lost_in_a_row >= MAX_LOST_RUNS
    }

    fn job_size(&self) -> usize {
        let size = self.mean_cost().map_or(1.0, |mean| JOB_COST.div_duration_f64(mean));
        (size as usize).clamp(1, MAX_JOB_RUNS)
    }

    fn propose(&mut self, outstanding: usize) -> Vec<RunName> {
        let mean = self.mean_cost().unwrap_or_default();
        let committed = self.spent.saturating_add(mean.saturating_mul(outstanding as u32));
        let runs_left = self.goal.runs.saturating_sub(self.rate.runs + outstanding as u64);
        match runs_left.min(self.job_size() as u64) {
            count @ 1.. if committed < self.goal.core_time => self.strategy.propose(count as usize),
            _ => Vec::new(),
        }
    }
}
