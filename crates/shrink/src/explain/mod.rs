//! When and where one failure became certain, found by running the same seed into other futures.
//!
//! The main question is asked of each time T: if no fault begins from T on, and every host holds its
//! packets back for a while, does the same host still fail in the same way? Until the last event that
//! the failure needs, it doesn't. So bisection finds that event, which is a packet or a fault. It
//! knows nothing of the programs, and costs one run a step.
//!
//! Those runs end soon after the failure, so they only lead the way. What is claimed rests on three runs
//! of all hosts: the future from just before the event, and those from just after it with and without
//! the hold. The hold is a fault too, and may set off the same bug by itself.

mod events;
mod excerpt;
mod found;
mod reading;
mod runs;
mod suspects;

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidelock_protocol::{Instant, Span};
use tidelock_scenario::Variant;
use tidelock_trace::{Failure, Run, Stored, layout};

use self::events::Events;
use self::excerpt::Excerpt;
pub use self::found::{Conclusion, Explanation, Odds, Place, Step};
use self::runs::Aside;
use self::suspects::Suspect;
use crate::search::FEW_FAULTS;
use crate::trials::{Launcher, Trial, Trials};
use crate::{Budget, Error, Result, race};

/// Long enough to undo an order that chaos has made with its longest usual delay.
const HOLD: Span = Span::from_secs(1);
/// How long a short trial waits for the failure at first, beyond the time at which it first came.
const PATIENCE: Span = Span::from_secs(3);
/// Bisection goes by time until about this much of the trace is left, and then by its events.
const SHORT_TRACE_BYTES: u64 = 1 << 28;
/// If bisection finds no future that goes well, it starts again from at most so many other times.
const MAX_OTHER_STARTS: usize = 8;
/// The odds are sampled at the turning point, and these many milliseconds before it.
const LEADS_MS: [u64; 5] = [4000, 1000, 250, 50, 0];
const MAX_SAMPLES: u32 = 32;
/// Bisection runs ahead only while that wastes little: at most one in so many of the runs that are left.
const AHEAD_SHARE: usize = 16;
/// With fewer runs than this, each of the odds would rest on a handful.
const RUNS_FOR_ODDS: u32 = 64;
/// Shrinking gains little with fewer runs than this.
const RUNS_FOR_SHRINKING: u32 = 16;
const INSTANT: Span = Span::from_nanos(1);

/// Is told how many runs there have been, and the host and the time of the likeliest event so far.
pub type Progress<'a> = &'a dyn Fn(u32, Option<(&str, Instant)>);

pub struct Explainer<'a, 'b> {
    run: &'b Run,
    events: Events<'b>,
    trials: Trials<'b>,
    whole: Variant<'a>,
    /// When short trials end.
    short_end: Instant,
    failed_at: Instant,
    /// No later future can differ, or be trusted.
    latest: Instant,
    /// When the scenario's faults began to count.
    origin: Instant,
    /// The signatures of all the failures that the failing host had in the run.
    known_failures: BTreeSet<String>,
    budget: Budget<'b>,
    aside: Aside,
    /// While there is one, bisection uses it in place of the whole.
    excerpt: Option<Rc<Excerpt>>,
    /// The one in which the turning point was found.
    found_in: Option<Rc<Excerpt>>,
    /// The times that the search for the turning point has left so far, and its likeliest event.
    likeliest: Option<([Instant; 2], Suspect)>,
    progress: Progress<'b>,
    /// When the failure came in the latest trial that had it.
    last_failed_at: Option<Instant>,
    /// How many futures have been drawn for each of the odds.
    rounds: u32,
    found: Explanation,
}

/// What a future is like, from its time on.
#[derive(Clone, Copy, PartialEq)]
enum Future {
    /// No fault begins.
    Calm,
    /// Besides, all packets are held back for a while.
    Held,
}

/// What a bisection has left.
struct Narrowed {
    conclusion: Conclusion,
    between: [Instant; 2],
    suspects: Vec<Suspect>,
}

impl<'a, 'b> Explainer<'a, 'b> {
    /// `run` is the run of `whole`, and `failure` is one of its own.
    pub fn new(
        mut whole: Variant<'a>,
        run: &'b Run,
        failure: &Failure,
        launcher: Launcher<'b>,
        budget: Budget<'b>,
        progress: Progress<'b>,
    ) -> Result<Self> {
        let mut trials = Trials::of(launcher, run, failure)?;
        // Under chaos, some other host fails in almost any future.
        trials.host = failure.host.clone();
        let failed_at = failure.at_ns.unwrap_or(run.manifest().ended_ns);
        let origin = run.fault_origin().min(failed_at);
        let quiet_from = earlier(whole.stop_time, whole.quiet_period);
        let (latest, short_end) = match failure.at_ns.is_some_and(|at| at < whole.stop_time) {
            true => (failed_at, failed_at + PATIENCE),
            // A hold that reached into the quiet period could itself cause a failure at the end.
            false => {
                (failed_at.min(quiet_from).min(earlier(whole.stop_time, HOLD)), Instant::NEVER)
            }
        };
        if short_end < Instant::NEVER && latest + HOLD > quiet_from {
            whole = whole.with_no_cue_from(quiet_from, origin);
            whole.quiet_period = Span::ZERO;
        }
        whole.stops_at_first_failure = false;
        Ok(Self {
            run,
            events: Events::new(run, &whole, origin, failure, failed_at),
            known_failures: trials.read(run)?.of_host,
            trials,
            whole,
            short_end,
            failed_at,
            latest: latest.max(origin),
            origin,
            budget,
            aside: Aside::default(),
            excerpt: None,
            found_in: None,
            likeliest: None,
            progress,
            last_failed_at: None,
            rounds: 0,
            found: Explanation::default(),
        })
    }

    /// Returns whether the budget buys enough runs at `run_cost` to shrink this one, and too few to explain it as it is.
    pub fn is_better_shrunk(&self, run_cost: Duration) -> bool {
        let runs = self.budget.left().div_duration_f64(run_cost) as u32;
        let can_shrink = self.whole.scenario().has_chaos() || self.whole.faults.len() > FEW_FAULTS;
        can_shrink && !self.suits_excerpt() && (RUNS_FOR_SHRINKING..RUNS_FOR_ODDS).contains(&runs)
    }

    /// After Ctrl-C it returns the best so far.
    pub fn explain(mut self) -> Result<Explanation> {
        match self.investigate() {
            Err(Error::Interrupted) => {
                (self.found.is_interrupted, self.found.may_lack_fault) = (true, true);
                if let (None, Some((between, suspect))) = (&self.found.place, self.likeliest) {
                    let conclusion = self.found.conclusion;
                    self.found_in = None;
                    self.settle(Narrowed { conclusion, between, suspects: vec![suspect] })?;
                }
            }
            ended => ended?,
        }
        self.found.steps = self.events.into_steps();
        Ok(self.found)
    }

    fn investigate(&mut self) -> Result<()> {
        let first = self.find_turning_point()?;
        let mut narrowed = self.confirm(Future::Held, first)?;
        let is_first_shown = narrowed.conclusion == Conclusion::Shown;
        if !is_first_shown {
            let last_fault = self.find_last_fault(self.failed_at)?;
            if last_fault.conclusion == Conclusion::Shown {
                narrowed = self.confirm(Future::Calm, last_fault)?;
            }
        }
        if self.last_failed_at.is_none() && self.runs_left() > 0 {
            let trial = self.run_once(&self.whole.clone(), None)?;
            if !has_failure(&trial) {
                return Err(Error::NotReproduced(self.trials.signature.clone()));
            }
        }
        self.found.conclusion = narrowed.conclusion;
        if narrowed.conclusion == Conclusion::Shown {
            self.acquit_strikes(&mut narrowed.suspects, narrowed.between[0])?;
        }
        let is_strike = |suspect: &Suspect| suspect.event.kind == suspects::Kind::Strike;
        let lacks_fault = is_first_shown && !narrowed.suspects.iter().all(is_strike);
        let end = narrowed.between[1];
        self.settle(narrowed)?;
        if self.is_dear() {
            self.found.may_lack_fault |= lacks_fault;
            return Ok(());
        }
        self.sample_odds(end, 2)?;
        if lacks_fault {
            let runs = self.found.runs;
            self.find_last_fault(end)?;
            self.found.last_fault_runs = self.found.runs - runs;
        }
        self.sample_odds(end, MAX_SAMPLES)
    }

    /// Notes the turning point, what happened there, and where that was felt.
    fn settle(&mut self, Narrowed { conclusion, between, suspects }: Narrowed) -> Result<()> {
        self.note_doubt(&suspects);
        let is_narrowed = !suspects.is_empty() || between != [self.origin, self.latest];
        self.found.turning_point = is_narrowed.then_some(between);
        self.found.turning_point_runs = self.found.runs;
        if let Some(likeliest) = suspects::likeliest(&suspects)
            && let Some(felt) =
                self.events.describe(&likeliest.event, conclusion == Conclusion::Shown)?
        {
            let read = felt.packet.as_ref().map_or(Ok(None), |packet| self.when_read(packet))?;
            self.found.place = Some(self.events.describe_wait(&felt, read, likeliest.event.at)?);
        }
        Ok(())
    }

    /// No bisection parts a strike from a packet of the same instant, `at`. This leaves only the packets among the
    /// `suspects`, if the failure comes without the strikes.
    fn acquit_strikes(&mut self, suspects: &mut Vec<Suspect>, at: Instant) -> Result<()> {
        let is_packet = |suspect: &Suspect| suspect.event.kind != suspects::Kind::Strike;
        let calm = self.future(Future::Calm, &self.whole, at);
        if suspects.iter().any(is_packet)
            && !suspects.iter().all(is_packet)
            && self.may_run(&calm)
            && has_failure(&self.run_once(&calm, None)?)
        {
            suspects.retain(is_packet);
        }
        Ok(())
    }

    /// Looks for the last fault before `latest` that the failure needs, and notes it.
    fn find_last_fault(&mut self, latest: Instant) -> Result<Narrowed> {
        // An order may come before the scenario's own faults begin.
        let found = self.search(Future::Calm, [Instant::ZERO, latest])?;
        self.found.may_lack_fault = found.conclusion == Conclusion::OutOfTime;
        if found.conclusion == Conclusion::Shown {
            self.events.describe_faults(found.between[0], true)?;
        }
        Ok(found)
    }

    /// What was `found` with one kind of future is the turning point only if the other kind fails from
    /// then on too. If that goes well, the turning point is later.
    fn confirm(&mut self, mut future: Future, mut found: Narrowed) -> Result<Narrowed> {
        while found.conclusion == Conclusion::Shown {
            future = if future == Future::Held { Future::Calm } else { Future::Held };
            let after = found.between[1];
            if !self.may_run(&self.future(future, &self.whole, after)) {
                return Ok(Narrowed { conclusion: Conclusion::OutOfTime, ..found });
            }
            if self.fails(&self.future(future, &self.whole, after))? {
                break;
            }
            found = self.search(future, [after, self.latest.max(after)])?;
            if matches!(found.conclusion, Conclusion::NoRescue | Conclusion::NothingToTry) {
                found.conclusion = Conclusion::NoEvent;
            }
        }
        Ok(found)
    }

    /// A hold is over after a while, so a future may fail though a later one goes well.
    fn find_turning_point(&mut self) -> Result<Narrowed> {
        if let Some(found) = self.search_excerpts()? {
            return Ok(found);
        }
        let first = self.search(Future::Held, [self.origin, self.latest])?;
        if first.conclusion != Conclusion::NoRescue {
            return Ok(first);
        }
        let from = self.origin.max(earlier(self.latest, self.short_span()));
        let mut starts = Vec::from_iter(
            self.events.suspects(from, self.latest, true)?.iter().map(|it| it.event.at),
        );
        starts.dedup_by(|later, first| *later < *first + HOLD);
        for &start in starts.iter().rev().take(MAX_OTHER_STARTS) {
            if self.runs_left() == 0 {
                return Ok(Narrowed { conclusion: Conclusion::OutOfTime, ..first });
            }
            if !self.fails_soon(Future::Held, start)? {
                let again = self.search(Future::Held, [start, self.latest])?;
                if again.conclusion != Conclusion::NoRescue {
                    return Ok(again);
                }
            }
        }
        Ok(first)
    }

    /// Looks for the last event `within` some times such that the `future` from its time goes well, and
    /// puts that to the proof.
    fn search(&mut self, future: Future, within: [Instant; 2]) -> Result<Narrowed> {
        let [earliest, mut latest] = within;
        let mut without_suspects = Conclusion::NothingToTry;
        loop {
            let runs = self.found.runs;
            let (between, suspects) = self.bisect(future, [earliest, latest])?;
            let [at, after] = between;
            let conclusion = if self.runs_left() == 0 {
                Conclusion::OutOfTime
            } else if suspects.is_empty() && at == earliest {
                let conclusion =
                    if self.found.runs > runs { Conclusion::NoRescue } else { without_suspects };
                return Ok(Narrowed { conclusion, between: within, suspects });
            } else if suspects.is_empty() {
                Conclusion::NoEvent
            } else {
                let proofs = [(future, at), (Future::Calm, after), (future, after)];
                let proofs = proofs.map(|(future, at)| self.future(future, &self.whole, at));
                // In a large run, those that are to fail gain more from ending early than from running at once.
                if self.excerpt.is_none() {
                    self.run_ahead(&proofs[..if future == Future::Held { 3 } else { 2 }], at)?;
                }
                let rescue = self.run_once(&proofs[0], Some(at))?;
                if has_failure(&rescue) && self.excerpt.is_some() {
                    return Ok(Narrowed { conclusion: Conclusion::OutOfTime, between, suspects });
                }
                if let Some(trial) = rescue.as_ref().filter(|_| has_failure(&rescue)) {
                    self.wait_for(trial.failed_at());
                    (latest, without_suspects) = (at, Conclusion::NoRescue);
                    continue;
                }
                self.judge(future, rescue.as_deref(), after)?
            };
            return Ok(Narrowed { conclusion, between, suspects });
        }
    }

    /// What is shown by a `rescue` that lacks the failure, and by the future from the instant `after`.
    fn judge(
        &mut self,
        future: Future,
        rescue: Option<&Trial>,
        after: Instant,
    ) -> Result<Conclusion> {
        let is_well = |it: &Trial| {
            it.is_confined && !it.was_stopped() && it.of_host.is_subset(&self.known_failures)
        };
        Ok(if !rescue.is_some_and(is_well) {
            Conclusion::OtherFailure
        } else if !self.may_run(&self.future(future, &self.whole, after)) {
            Conclusion::OutOfTime
        } else if self.fails(&self.future(future, &self.whole, after))? {
            Conclusion::Shown
        } else {
            Conclusion::NoEvent
        })
    }

    /// Gives the events that short trials leave in doubt, and the times between which they lie.
    fn bisect(
        &mut self,
        future: Future,
        [mut rescued, mut doomed]: [Instant; 2],
    ) -> Result<([Instant; 2], Vec<Suspect>)> {
        let (counts_packets, short) = (future == Future::Held, self.short_span());
        while counts_packets && doomed - rescued > short && self.runs_left() > 0 {
            let middle = rescued + (doomed - rescued) / 2;
            *if self.fails_soon(future, middle)? { &mut doomed } else { &mut rescued } = middle;
        }
        let suspects = match &self.excerpt {
            Some(excerpt) => excerpt.suspects.clone(),
            None if self.runs_left() == 0 => return Ok(([rescued, doomed], Vec::new())),
            None => self.aside(|this| this.events.suspects(rescued, doomed, counts_packets))?,
        };
        let (mut left, mut known_steps) = (&suspects[..], 0);
        self.note_doubt(left);
        while let Some(middle) =
            suspects::middle(left).filter(|_| known_steps > 0 || self.may_bisect())
        {
            if known_steps == 0 && self.excerpt.is_none() {
                let runs = self.trials.launcher.jobs.min(self.runs_left() as usize / AHEAD_SHARE);
                known_steps = (runs + 1).ilog2();
                let (times, short) =
                    (suspects::middles(left, known_steps), self.whole.ending_by(self.short_end));
                let futures =
                    Vec::from_iter(times.iter().map(|&at| self.future(future, &short, at)));
                self.run_ahead(&futures, left[0].event.at)?;
            }
            known_steps = known_steps.saturating_sub(1);
            let (first, second) = left.split_at(middle);
            left = if self.fails_soon(future, second[0].event.at)? { first } else { second };
            self.note_doubt(left);
        }
        let ends = left.first().zip(left.last());
        let between = ends.map(|(first, last)| [first.event.at, last.event.at + INSTANT]);
        Ok((between.unwrap_or([rescued, doomed]), left.into()))
    }

    fn future(&self, future: Future, of: &Variant<'a>, at: Instant) -> Variant<'a> {
        let calm = of.calm_from(at, self.origin);
        if future == Future::Held { calm.holding_packets(at, self.origin, HOLD) } else { calm }
    }

    /// Whether a short trial has the failure. So early an end may make the scenario invalid.
    fn fails_soon(&mut self, future: Future, at: Instant) -> Result<bool> {
        loop {
            let short = self.whole.ending_by(self.short_end);
            let trial = self.run_step(&self.future(future, &short, at), at)?;
            if trial.is_some() || short.stop_time == self.whole.stop_time {
                return Ok(has_failure(&trial));
            }
            self.wait_for(short.stop_time);
        }
    }

    /// Has short trials go on until well after `time`.
    fn wait_for(&mut self, time: Instant) {
        let time = time.clamp(self.failed_at, self.whole.stop_time.max(self.failed_at));
        self.short_end = self.short_end.max(time + (time - self.failed_at));
    }

    fn short_span(&self) -> Span {
        let manifest = self.run.manifest();
        let trace = manifest.files.iter().filter(|(path, _)| !path.starts_with(layout::HOSTS));
        let bytes =
            trace.map(|(_, file)| if let Stored::File { bytes, .. } = file { *bytes } else { 0 });
        (manifest.ended_ns - Instant::ZERO) / (1 + bytes.sum::<u64>() / SHORT_TRACE_BYTES)
    }

    /// Adds a run to each time in turn, until each has `samples` or the budget is spent.
    fn sample_odds(&mut self, turning_point: Instant, samples: u32) -> Result<()> {
        if self.found.odds.is_empty() {
            let before = LEADS_MS.map(|lead| earlier(turning_point, Span::from_millis(lead)));
            let halfway = turning_point + (self.failed_at.max(turning_point) - turning_point) / 2;
            let mut times =
                Vec::from_iter([Instant::ZERO].into_iter().chain(before).chain([halfway]));
            times.dedup();
            self.found.odds =
                times.into_iter().map(|at_ns| Odds { at_ns, runs: 0, failures: 0 }).collect();
            self.found.odds_until_ns = self.whole.ending_by(self.short_end).stop_time;
        }
        while self.rounds < samples && self.runs_left() as usize >= self.found.odds.len() {
            let (short, round) = (self.whole.ending_by(self.found.odds_until_ns), self.rounds + 1);
            let seed = |place: usize| short.seed ^ (u64::from(round) << 40 | place as u64);
            let futures = self.found.odds.iter().enumerate();
            let futures = futures
                .map(|(place, odds)| short.redrawn_from(odds.at_ns, self.origin, seed(place)));
            let futures: Vec<_> =
                futures.collect::<std::result::Result<_, _>>().map_err(Box::new)?;
            let manners =
                self.found.odds.iter().map(|odds| self.manner(futures.len(), Some(odds.at_ns)));
            let (futures, trials) = (Vec::from_iter(futures.iter().zip(manners)), &self.trials);
            let trials = race::all(&futures, trials.launcher.jobs, |(future, manner)| {
                trials.run_as(future, manner, &|| false)
            })?;
            if round == 1
                && trials.iter().all(Option::is_none)
                && short.stop_time < self.whole.stop_time
            {
                self.found.odds_until_ns = self.whole.stop_time;
                continue;
            }
            self.rounds = round;
            for (place, trial) in trials.iter().enumerate() {
                self.count(trial);
                let is_told = |it: &Arc<Trial>| !it.is_confined || !it.was_stopped();
                let odds = &mut self.found.odds[place];
                odds.runs += u32::from(has_failure(trial) || trial.as_ref().is_some_and(is_told));
                odds.failures += u32::from(has_failure(trial));
            }
        }
        Ok(())
    }
}

/// How a trial came out that read a file that it shouldn't is not used, or the explanation could spell
/// that file out.
fn has_failure(trial: &Option<Arc<Trial>>) -> bool {
    trial.as_ref().is_some_and(|trial| trial.is_confined && trial.target.is_some())
}

fn earlier(at: Instant, by: Span) -> Instant {
    Instant::from_nanos(at.as_nanos().saturating_sub(by.as_nanos()))
}
