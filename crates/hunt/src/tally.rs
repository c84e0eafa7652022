//! What a hunt has spent and found, and so whether it goes on.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use crate::{Baseline, Comparison, Kinds, Known, Rate, Strategy};
use regex::Regex;
use tidelock_report::Tested;
use tidelock_scenario::Untried;
use tidelock_sweep::{Choice, Guide, History, Policy, RunName, Seeds, State, Survey, Sweep};
use tidelock_trace::Outcome;

use crate::Status;
use crate::budget::{Budget, Meter};
use crate::findings::{self, Unmet};
use crate::{tested, verdicts};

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
    /// These are not looked for, and fail no run.
    pub known: Known,
}

impl Goal {
    pub fn is_met_by(&self, signatures: &[String]) -> bool {
        self.known
            .news(signatures)
            .into_iter()
            .any(|it| self.signatures.as_ref().is_none_or(|wanted| wanted.is_match(it)))
    }
}

pub struct Tally {
    pub goal: Goal,
    policy: Policy,
    /// Whether some of the store's runs were left out, since they could not be confirmed.
    pub is_partial: bool,
    strategy: Box<dyn Strategy>,
    /// The runs that count towards the budget. Other searches in the store have budgets of their own.
    charged: Choice,
    budget: Budget,
    /// `None` until it has been shown all that the store has.
    meter: Option<Meter>,
    sweep: Sweep,
    totals: Totals,
    lost_in_a_row: u64,
    /// Is told of each new cause at once.
    announce: fn(String),
}

#[derive(Default)]
struct Totals {
    /// Of the runs that gave a result, those that had a failure that is looked for.
    rate: Rate,
    /// Those that had only other failures.
    failed_otherwise: u64,
    /// Those that had only known ones.
    failed_as_known: u64,
    /// Those that had no failure, and yet did not pass.
    undecided: u64,
    /// What struck in each of the runs that gave a result, unless it had only known failures.
    struck: Vec<Kinds>,
    branches: u64,
    /// The processor time of the runs that are charged, including those of earlier invocations.
    spent: Duration,
    lost: u64,
    /// The runs that were chosen, and of which the store knows no end.
    unfinished: Vec<RunName>,
    /// By a word for the outcome, and the signature.
    finds: BTreeMap<(&'static str, String), Find>,
    /// These three are known once it has concluded. The first has whole lines, on what has passed only by `allow` or by its parent.
    allowed: String,
    unmet: Unmet,
    tested: Tested,
}

struct Find {
    runs: u64,
    /// What fetches and replays the first of them.
    command: Option<String>,
}

impl Tally {
    pub fn new(
        goal: Goal,
        policy: Policy,
        strategy: Box<dyn Strategy>,
        sweep: Sweep,
        announce: fn(String),
    ) -> Self {
        Self {
            budget: Budget::new(goal.core_time, goal.runs),
            meter: None,
            charged: strategy.choice(),
            goal,
            policy,
            is_partial: false,
            strategy,
            sweep,
            totals: Totals::default(),
            lost_in_a_row: 0,
            announce,
        }
    }

    /// Marks the end of earlier invocations' runs. Returns the meter for this one's.
    pub fn begin(&mut self, is_on_fleet: bool) -> Meter {
        self.budget.begin(is_on_fleet);
        self.lost_in_a_row = 0;
        *self.meter.insert(Meter::start(self.budget.allowance()))
    }

    pub fn allowance(&self) -> Duration {
        self.budget.allowance()
    }

    pub fn compared_with(&self, before: Option<&Baseline>, has_passed: bool) -> Comparison {
        let Totals { rate, failed_otherwise, failed_as_known, undecided, .. } = self.totals;
        let now = Rate { runs: rate.runs - failed_as_known, ..rate };
        let lost = self.without_result();
        Comparison {
            before: before.map(Baseline::rate),
            now,
            failed_otherwise,
            failed_as_known,
            undecided,
            lost,
            has_passed,
            shares_start: self.sweep.definition.course.fork.is_some(),
            exposure: before.map(|before| before.exposure(&self.totals.struck)),
        }
    }

    fn without_result(&self) -> u64 {
        self.totals.lost + self.totals.unfinished.len() as u64
    }

    fn has_found_enough(&self) -> bool {
        self.totals.rate.failures >= self.goal.failures
    }

    /// With or without a result.
    pub fn runs(&self) -> u64 {
        self.totals.rate.runs + self.totals.lost
    }

    /// How many runs had a failure that is looked for.
    pub fn found(&self) -> u64 {
        self.totals.rate.failures
    }

    pub fn spent(&self) -> Duration {
        self.totals.spent
    }

    /// It is empty until the hunt has concluded.
    pub fn unmet(&self) -> &Unmet {
        &self.totals.unmet
    }

    /// One line.
    pub fn status(&self) -> String {
        let (Rate { failures, runs }, branches) = (self.totals.rate, self.totals.branches);
        let [spent, budget] = [self.totals.spent, self.goal.core_time].map(|it| it.as_secs_f64());
        let mut text =
            format!("{runs} runs ({branches} branches) in {spent:.1} of {budget} core-s");
        write!(text, ", {failures} found").ok();
        if let known @ 1.. = self.totals.failed_as_known {
            write!(text, ", {known} known").ok();
        }
        let lacking =
            if self.has_found_enough() { self.totals.lost } else { self.without_result() };
        if lacking > 0 {
            write!(text, ", and {lacking} more without a result").ok();
        }
        self.strategy.outlook().into_iter().fold(text, |text, outlook| text + "; " + &outlook)
    }

    /// `comparison` has whole lines, on which failures are new.
    pub fn summary(&self, comparison: &str) -> String {
        let mut text = String::new();
        for ((status, cause), Find { runs, command }) in &self.totals.finds {
            let noun = if *runs == 1 { "run" } else { "runs" };
            writeln!(text, "{status}: {cause}\n  {runs} {noun}").ok();
            command.iter().for_each(|command| _ = writeln!(text, "  {command}"));
        }
        if !self.totals.unfinished.is_empty() && !self.has_found_enough() {
            let seeds = Seeds::from_iter(self.totals.unfinished.iter().map(|run| run.seed));
            let noun = if seeds.len() == 1 { "seed" } else { "seeds" };
            writeln!(text, "unfinished: {noun} {seeds:.20}, which may hang or fail").ok();
            text += "  the same hunt with more --core-time takes them up first\n";
        }
        if self.totals.tested.faults.is_empty() && self.totals.tested.runs > 0 {
            text += "no fault struck in any run\n";
        }
        text += &self.totals.allowed;
        text += &tested::summary(&self.totals.tested);
        let unmet = &self.totals.unmet;
        for name in &unmet.names {
            match unmet.is_undecided || self.is_blind() {
                true => writeln!(text, "{}", unmet.line("run", name)).ok(),
                false => writeln!(text, "note: no run met {}", Unmet::words(name)).ok(),
            };
        }
        text + comparison + &self.status()
    }

    /// Returns whole lines on what chaos has not tried. There are none unless all runs have passed.
    pub fn untried(&self, untried: &Untried) -> String {
        let Totals { finds, tested, .. } = &self.totals;
        let phrases = untried.phrases(|kind| tested.faults.contains_key(&kind.name()));
        if !finds.is_empty() || phrases.is_empty() {
            return String::new();
        }
        let lines = phrases.iter().map(|phrase| format!("  {phrase}\n"));
        format!("not tried:\n{}", String::from_iter(lines))
    }

    pub fn has_found_only_others(&self) -> bool {
        self.totals.rate.failures == 0 && self.totals.failed_otherwise > 0
    }

    /// Whether it has found nothing, while no run has met some assertion, or given a check its input.
    fn is_blind(&self) -> bool {
        let Totals { rate, unmet, .. } = &self.totals;
        rate.failures == 0 && unmet.is_new_failure(&self.goal.known)
    }

    /// Returns all the runs that the hunt has ever chosen, and every other that has failed in its store. One with no
    /// result may be the very one that fails.
    pub fn runs_in(&self, survey: &Survey) -> Vec<Arc<History>> {
        let has_failed = |run: &History| run.has_failed() || self.goal.known.is_news(run);
        survey.values().filter(|run| self.strategy.owns(&run.name) || has_failed(run)).collect()
    }

    /// Counts afresh, from the store's final records, so that a hunt says the same however often it has been resumed.
    pub fn conclude(&mut self, runs: &[Arc<History>]) -> Status {
        let earlier = std::mem::take(&mut self.totals).finds;
        self.totals.allowed = verdicts::allowed(runs.iter().cloned());
        self.totals.tested = tested::count(runs.iter().cloned());
        runs.iter().for_each(|history| self.count(history, false));
        self.totals.unmet = Unmet::of(runs.iter().cloned(), self.is_partial);
        for (trouble, find) in &mut self.totals.finds {
            // The run that was announced stays the one to look at.
            let announced = earlier.get(trouble).and_then(|it| it.command.clone());
            find.command = announced.or(find.command.take());
        }
        findings::status_of_all(
            runs.iter().cloned(),
            &self.policy,
            self.is_blind(),
            &self.goal.known,
        )
    }

    fn count(&mut self, history: &History, announces: bool) {
        let (totals, state) = (&mut self.totals, history.state());
        if self.charged.includes(&history.name) {
            totals.spent = totals.spent.saturating_add(history.cost());
        }
        if let Some(result) = findings::results(&state).first() {
            let is_wanted =
                matches!(state, State::Diverged(_)) || self.goal.is_met_by(&result.failures);
            totals.rate.runs += 1;
            totals.rate.failures += u64::from(is_wanted);
            let has_failed_otherwise = !is_wanted && !result.failures.is_empty();
            let is_news = self.goal.known.is_news(history);
            totals.failed_otherwise += u64::from(has_failed_otherwise && is_news);
            if has_failed_otherwise && !is_news {
                totals.failed_as_known += 1;
            } else {
                totals.struck.push(Kinds::in_run(&result.tested));
            }
            let is_undecided = result.failures.is_empty() && result.outcome != Outcome::Passed;
            totals.undecided += u64::from(!is_wanted && is_undecided);
            totals.branches += u64::from(!history.name.branches.is_empty());
        } else if matches!(state, State::Pending) {
            totals.unfinished.push(history.name.clone());
        } else {
            totals.lost += 1;
        }
        for trouble in findings::troubles(history, &self.policy) {
            let find = totals.finds.entry(trouble).or_insert_with_key(|(status, cause)| {
                if announces {
                    (self.announce)(format!("run {} {status}: {cause}", history.name));
                }
                Find { runs: 0, command: findings::replay_command(&self.sweep, history) }
            });
            find.runs += 1;
        }
    }
}

impl Guide for Tally {
    fn learn(&mut self, history: &History) {
        if !self.strategy.owns(&history.name) {
            return;
        }
        self.count(history, true);
        if self.charged.includes(&history.name) {
            self.budget.charge(history.cost());
        }
        if let Some(result) = findings::results(&history.state()).first() {
            self.lost_in_a_row = 0;
            self.strategy.learn(&history.name, &result.moments);
        } else {
            self.lost_in_a_row += 1;
        }
    }

    fn is_satisfied(&self) -> bool {
        self.has_found_enough() || self.lost_in_a_row >= MAX_LOST_RUNS
    }

    fn job_size(&self) -> usize {
        let size = self.budget.mean_cost().map_or(1.0, |mean| JOB_COST.div_duration_f64(mean));
        (size as usize).clamp(1, MAX_JOB_RUNS)
    }

    fn propose(&mut self, outstanding: usize) -> Vec<RunName> {
        let wanted = self.job_size();
        let left = || self.meter.as_mut().map_or(Duration::MAX, Meter::left);
        match self.budget.affords(wanted, outstanding, left) {
            0 => Vec::new(),
            count => self.strategy.propose(count),
        }
    }
}
