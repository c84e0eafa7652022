//! What to try, and in which order. Trials end just after the failure, which makes them cheap. A
//! correct program would fail in so little time, so the result gets an end of its own, last of all.
//!
//! A real cluster mostly fails because of the last few things that chaos did. So the last one, two, four and eight of those
//! are tried first, by themselves, as early as they could have come. These steps then repeat until none gains anything:
//!
//! | step | what it changes |
//! |---|---|
//! | thinning | random parts of the faults are tried, also under other seeds |
//! | time | all faults move earlier, but none out of its `at` or `between` |
//! | kinds | all delays are left out, and then each kind of fault |
//! | faults, hosts | all are left out, then each half, each quarter, and so on |
//! | pairs | a fault during a stall takes that stall's place, and two stalls in a row become one |
//! | each fault | fewer hosts, fewer changes to a link, a shorter time, whole seconds; a range of times in place of `nth` |

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidelock_protocol::{Instant, Span};
use tidelock_scenario::Variant;
use tidelock_trace::{ComposerLog, Run};

use crate::downsize::SMALL_HOSTS;
use crate::judge::{Judge, Proof};
use crate::trials::{Launcher, Trial, Trials};
use crate::{Budget, Error, Result};

/// A list of variants is made this many at a time: each is a copy of the hosts and the faults.
const BATCH: usize = 256;

/// Up to so many faults, each can be tried by itself at little cost.
pub(crate) const FEW_FAULTS: usize = 8;
/// Up to so many, leaving some out changes the timing of the rest so little that it beats thinning.
const MANY_FAULTS: usize = 32;
/// Thinning gives up after so many tries in a row that gain nothing.
const THINNING_TRIES: usize = 64;
/// If many faults are left in the end, it gets so many times as many.
const LAST_THINNINGS: usize = 6;
/// While there are many faults, they are first left out in no more parts than this.
const COARSE_PARTS: usize = 8;
/// The failure's last incidents are tried by themselves in these numbers, and then again under other seeds.
const LAST_INCIDENTS: [usize; 4] = [1, 2, 4, 8];
const SEEDS_FOR_LAST_INCIDENTS: u64 = 3;
/// The control, the choice of the end and the run of the result cost about so many whole runs.
const RUNS_TO_FINISH: u32 = 3;
/// With other timing, the failure may come this much later.
const PATIENCE: Span = Span::from_secs(5);

/// Told of the best variant so far, and how many have been tried.
pub type Progress<'a> = &'a dyn Fn(&Variant<'_>, usize);

#[derive(Clone, Copy)]
pub struct Limits<'a> {
    pub tries: usize,
    pub budget: Budget<'a>,
    /// What a run of the whole scenario costs. One is kept back from the budget, for the caller to store the result.
    pub run_cost: Duration,
}

/// A list of a variant's, from which parts are left out.
struct List {
    length: fn(&Variant<'_>) -> usize,
    without: for<'a> fn(&Variant<'a>, Range<usize>) -> Variant<'a>,
    proof: Proof,
}

const FAULTS: List = List {
    length: |variant| variant.faults.len(),
    without: |variant, places| variant.with_faults(|place, _| !places.contains(&place)),
    proof: Proof::Signature,
};
const TEST_COMMANDS: List = List {
    length: |variant| variant.test_commands(),
    without: |variant, places| variant.without_test_commands(places),
    proof: Proof::Signature,
};
const HOSTS: List = List {
    length: |variant| variant.hosts.len(),
    without: |variant, places| {
        let mut variant = variant.clone();
        variant.hosts.drain(places);
        variant
    },
    proof: Proof::EnoughHosts,
};

pub struct Search<'a, 'b> {
    judge: Judge<'b>,
    whole: Variant<'a>,
    best: Variant<'a>,
    best_trial: Arc<Trial>,
    /// That of the original.
    composer_log: Option<ComposerLog>,
    /// Counted as if they ran one by one, so that a limit means the same for any number of jobs.
    tries: usize,
    max_tries: usize,
    /// The tries since the last gain.
    in_vain: usize,
    limits: Limits<'b>,
    is_out_of_time: bool,
    gains: usize,
    /// How many random parts of the faults have been drawn.
    thinnings: u64,
    /// Whether the end of `best` has been chosen for a correct program, and not for a cheap trial.
    is_finished: bool,
    progress: Progress<'b>,
}

impl<'a, 'b> Search<'a, 'b> {
    /// `original` is the run of `whole`, and has a failure with `signature`.
    pub fn new(
        whole: Variant<'a>,
        original: &Run,
        signature: &str,
        launcher: Launcher<'b>,
        limits: Limits<'b>,
        progress: Progress<'b>,
    ) -> Result<Self> {
        let trials = Trials::new(launcher, original, signature)?;
        let composer = whole.scenario().composer();
        let composer_log =
            composer.map(|host| ComposerLog::read(original.records(host))).transpose()?;
        let original = Arc::new(trials.read(original)?);
        Ok(Self {
            judge: Judge::new(trials, original.clone(), whole.seed),
            best: whole.clone(),
            whole,
            best_trial: original,
            composer_log,
            tries: 0,
            max_tries: limits.tries,
            in_vain: 0,
            limits,
            is_out_of_time: false,
            gains: 0,
            thinnings: 0,
            is_finished: false,
            progress,
        })
    }

    /// The smallest so far, whether or not the search came to its end.
    pub fn best(&self) -> Variant<'a> {
        if self.is_finished { self.best.clone() } else { self.best.with_all_time() }
    }

    /// Whether a run with no faults has shown that the hosts and the time that are left can do.
    pub fn has_control(&self) -> bool {
        self.judge.has_control()
    }

    pub fn tries(&self) -> usize {
        self.tries
    }

    pub fn is_out_of_time(&self) -> bool {
        self.is_out_of_time
    }

    pub fn run(&mut self) -> Result<()> {
        self.within_budget(RUNS_TO_FINISH, Self::reduce)?;
        self.within_budget(1, Self::choose_end)
    }

    /// Lets `step` go on until only the price of so many `runs` is left, or half of the budget if that is less.
    fn within_budget(&mut self, runs: u32, step: fn(&mut Self) -> Result<()>) -> Result<()> {
        let Limits { budget, run_cost, .. } = self.limits;
        let core_time = budget.core_time - (run_cost * runs).min(budget.core_time / 2);
        self.judge.trials.budget = Some(Budget { core_time, ..budget });
        match step(self) {
            Err(Error::OutOfTime) => self.is_out_of_time = true,
            ended => ended?,
        }
        Ok(())
    }

    /// The steps that gain the most come first, since the budget may end at any time.
    fn reduce(&mut self) -> Result<()> {
        self.cut_time()?;
        let is_in_doubt = self.gains == 0 && self.tries < self.max_tries;
        if is_in_doubt && self.adopt_first(vec![self.best.clone()], Proof::Signature)?.is_none() {
            return Err(Error::NotReproduced(self.judge.trials.signature.clone()));
        }
        self.adopt_first(Vec::from_iter(self.with_sequence()), Proof::Signature)?;
        self.cut_deep()?;
        loop {
            let gains = self.gains;
            while self.adopt_first(self.best.with_fewer_kinds(), Proof::Signature)?.is_some() {}
            self.leave_out(FAULTS, usize::MAX)?;
            self.leave_out_test_commands()?;
            while self.adopt_first(self.best.with_stall_merged(), Proof::Signature)?.is_some() {}
            self.bring_faults_forward()?;
            self.judge.find_control(&self.whole)?;
            self.leave_out(HOSTS, usize::MAX)?;
            self.simplify_faults()?;
            if self.gains == gains && !self.try_luck()? {
                break;
            }
        }
        let merged = self.best.with_twins_merged();
        if merged.faults.len() < self.best.faults.len() {
            self.adopt_first(vec![merged], Proof::Signature)?;
        }
        Ok(())
    }

    /// Moves to the first variant that gives the proof, and returns its place.
    fn adopt_first(
        &mut self,
        mut variants: Vec<Variant<'a>>,
        proof: Proof,
    ) -> Result<Option<usize>> {
        variants.truncate(self.max_tries - self.tries);
        let first = self.judge.first(&variants, proof, &self.best_trial, self.in_vain)?;
        self.in_vain = if first.is_some() { 0 } else { self.in_vain + variants.len() };
        self.tries += first.as_ref().map_or(variants.len(), |(place, _)| place + 1);
        let place = first.map(|(place, trial)| {
            (self.best, self.best_trial) = (variants.swap_remove(place), trial);
            self.gains += 1;
            place
        });
        (self.progress)(&self.best, self.tries);
        Ok(place)
    }

    fn cut_at(&self, stop_time: Instant) -> Variant<'a> {
        let mut variant = self.best.with_faults(|_, drawn| drawn.start() < stop_time);
        (variant.stop_time, variant.quiet_period) = (stop_time, Span::default());
        variant
    }

    /// Nothing after the failure can have caused it. A process that is due to start in a range of
    /// times can rule out the earliest end, so later ones are tried too.
    fn cut_time(&mut self) -> Result<()> {
        let failed_s = (self.best_trial.failed_at() - Instant::ZERO).as_secs();
        let stop_s = (self.best.stop_time - Instant::ZERO).as_secs();
        let ends_s = (0..32).map(|power| failed_s + (1 << power)).take_while(|&end| end < stop_s);
        let variants = ends_s.map(|end_s| self.cut_at(Instant::ZERO + Span::from_secs(end_s)));
        self.adopt_first(variants.collect(), Proof::Signature).map(drop)
    }

    /// The earliest end that keeps the whole quiet period, and that a correct program can meet, as
    /// far as the control shows. These few trials are needed however many tries are left.
    fn choose_end(&mut self) -> Result<()> {
        self.judge.find_control(&self.whole)?;
        let (longest, failed_at) = (self.best.with_all_time(), self.best_trial.failed_at());
        let is_at_end = failed_at >= longest.stop_time;
        let failed_s = if is_at_end { 0 } else { (failed_at - Instant::ZERO).as_secs() };
        let quiet_s =
            longest.end_of_quiet_period().as_nanos().div_ceil(Span::from_secs(1).as_nanos());
        let min_s = quiet_s.max(failed_s + 1);
        let halves_s =
            (1..32).rev().map(|power| (longest.stop_time - Instant::ZERO).as_secs() >> power);
        let ends_s = [min_s].into_iter().chain(halves_s.filter(|&end_s| end_s > min_s));
        let ending_at = |end_s| {
            let mut variant = longest.clone();
            variant.stop_time = Instant::ZERO + Span::from_secs(end_s);
            variant
        };
        let mut shorter: Vec<_> = ends_s.map(ending_at).collect();
        // Only a control can tell a failure at the end from one that is caused by the end.
        shorter.retain(|it| it.stop_time < longest.stop_time && (self.has_control() || !is_at_end));
        for (mut variants, proof) in
            [(shorter, Proof::EnoughTime), (vec![longest], Proof::Signature)]
        {
            if let Some((place, _)) = self.judge.first(&variants, proof, &self.best_trial, 0)? {
                (self.best, self.is_finished) = (variants.swap_remove(place), true);
                return Ok(());
            }
        }
        Err(Error::NotReproduced(self.judge.trials.signature.clone()))
    }

    /// Tries leaving out all of a list, then each half, each quarter and so on. It works from the
    /// end, so that a group of hosts can stay a group.
    fn leave_out(
        &mut self,
        List { length, without, proof }: List,
        most_parts: usize,
    ) -> Result<()> {
        let mut chunk = length(&self.best);
        while chunk > 0 && length(&self.best) / chunk <= most_parts {
            let mut end = length(&self.best);
            while end > 0 && self.tries < self.max_tries {
                let without = |end: usize| without(&self.best, end.saturating_sub(chunk)..end);
                let candidates = (1..=end).rev().step_by(chunk).take(BATCH).map(without);
                let (places, variants): (Vec<_>, Vec<_>) = candidates
                    .enumerate()
                    .filter(|(_, it)| length(it) < length(&self.best))
                    .filter(|(_, it)| self.judge.may_have_enough_hosts(it))
                    .unzip();
                let chunks_done =
                    self.adopt_first(variants, proof)?.map_or(BATCH, |place| places[place] + 1);
                end = end.saturating_sub(chunks_done * chunk);
            }
            let left = length(&self.best);
            chunk = if chunk == 1 { 0 } else { chunk.min(left).div_ceil(2) };
        }
        self.cut_time()
    }

    /// Returns the best so far with the original's test commands written down, unless it has them already.
    fn with_sequence(&self) -> Option<Variant<'a>> {
        let log = self.composer_log.as_ref().filter(|_| self.best.test_commands() == 0)?;
        self.best.with_test_commands(log.lines())
    }

    fn leave_out_test_commands(&mut self) -> Result<()> {
        if self.best.test_commands() == 0 {
            return Ok(());
        }
        self.leave_out(TEST_COMMANDS, usize::MAX)?;
        let untimed = Vec::from_iter(self.best.with_untimed_test_commands());
        self.adopt_first(untimed, Proof::Signature)?;
        self.cut_time()
    }

    fn bring_faults_forward(&mut self) -> Result<()> {
        let room_s = self.best.room_before_faults().as_secs();
        let mut shifts_s: Vec<u64> =
            (1..32).rev().map(|power| room_s - (room_s >> power)).collect();
        shifts_s.dedup();
        let earlier = |&shift_s: &u64| self.best.with_faults_earlier(Span::from_secs(shift_s));
        let variants = shifts_s.iter().filter(|&&shift_s| shift_s > 0).map(earlier);
        self.adopt_first(variants.collect(), Proof::Sooner)?;
        self.cut_time()
    }

    /// Leaving out the last faults changes nothing before them, so this takes no luck, and bisection will do.
    /// Its last steps would each gain little, and cost nearly a whole run.
    fn cut_last_faults(&mut self) -> Result<()> {
        let (mut too_few, mut enough) = (0, self.best.faults.len());
        while enough - too_few > (enough / COARSE_PARTS).max(1) && self.tries < self.max_tries {
            let count = too_few.midpoint(enough);
            let variant = self.best.with_faults(|place, _| place < count);
            match self.adopt_first(vec![variant], Proof::Signature)? {
                Some(_) => enough = count,
                None => too_few = count,
            }
        }
        self.cut_time()
    }

    /// A fault often stays only because leaving it out would change the timing of those that matter. So this
    /// tries its luck with random parts of the faults, half of them under other seeds. Returns whether it gained.
    fn thin(&mut self) -> Result<bool> {
        let count = self.best.faults.len();
        let numbers = self.thinnings..self.thinnings + 4 * THINNING_TRIES as u64;
        self.thinnings = numbers.end;
        let thinned = |number| self.with_patience(self.best.thinned(number));
        let is_smaller =
            |variant: &Variant<'_>| (1..=count * 7 / 8).contains(&variant.faults.len());
        let variants = numbers.map(thinned).filter(is_smaller).take(THINNING_TRIES).collect();
        let has_gained = self.adopt_first(variants, Proof::FaultMatters)?.is_some();
        self.cut_time().map(|()| has_gained)
    }

    /// Thins when nothing else gains, and for longer if many faults are left. Returns whether it gained.
    fn try_luck(&mut self) -> Result<bool> {
        let rounds = if self.best.faults.len() > FEW_FAULTS { LAST_THINNINGS } else { 1 };
        for _ in 0..rounds {
            if self.best.hosts.len() <= SMALL_HOSTS && self.thin()? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A real cluster mostly fails because of the last few things that chaos did to it. Whether those do it again depends
    /// on luck, such as who the leader is, so other seeds are tried too.
    fn keep_last_incidents(&mut self) -> Result<()> {
        if self.best.faults.len() <= FEW_FAULTS || self.best.hosts.len() > SMALL_HOSTS {
            return Ok(());
        }
        let failed_at = self.best_trial.failed_at();
        let mut few =
            Vec::from(LAST_INCIDENTS.map(|count| self.best.with_last_incidents(count, failed_at)));
        few.dedup_by_key(|variant| variant.faults.len());
        few.retain(|variant| (1..=self.best.faults.len() / 2).contains(&variant.faults.len()));
        let under = |seed: u64| few.iter().map(move |variant| (variant, seed));
        let seeds = (0..SEEDS_FOR_LAST_INCIDENTS).map(|more| self.best.seed.wrapping_add(more));
        let variants = seeds
            .flat_map(under)
            .map(|(variant, seed)| self.with_patience(variant.with_seed(seed)));
        self.adopt_first(variants.collect(), Proof::FaultMatters)?;
        self.cut_time()
    }

    fn with_patience(&self, mut variant: Variant<'a>) -> Variant<'a> {
        variant.stop_time = self.whole.stop_time.min(variant.stop_time + PATIENCE);
        variant
    }

    /// Takes many faults down to a few dozen, by steps that each cut much.
    fn cut_deep(&mut self) -> Result<()> {
        let (mut patience, mut uncut) = (0, usize::MAX);
        self.keep_last_incidents()?;
        // Many failures need no delay at all, and no luck.
        self.adopt_first(self.best.without_delays(), Proof::Signature)?;
        while self.best.faults.len() > MANY_FAULTS && self.tries < self.max_tries {
            let count = self.best.faults.len();
            if count <= uncut / 4 {
                self.cut_last_faults()?;
                uncut = self.best.faults.len();
            }
            if !self.thin()? {
                while self.adopt_first(self.best.with_fewer_kinds(), Proof::Signature)?.is_some() {}
                self.leave_out(FAULTS, COARSE_PARTS)?;
            }
            // To go on one by one takes about two tries for each fault, so luck gets as many.
            patience = if self.best.faults.len() < count { 0 } else { patience + THINNING_TRIES };
            if patience >= 2 * count {
                break;
            }
        }
        Ok(())
    }

    fn simplify_faults(&mut self) -> Result<()> {
        for place in 0..self.best.faults.len() {
            while self.adopt_first(self.best.with_simpler_fault(place), Proof::Signature)?.is_some()
            {
            }
        }
        self.cut_time()
    }
}
