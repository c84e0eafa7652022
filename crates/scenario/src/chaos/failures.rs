//! The rules for failures, which strike only the hosts in `may_fail`.
//!
//! A host aims its failures at its own calls and lines, and can't ask the others whether they are
//! down. So time is divided into *rounds* before the run. In each, at most `at_most` hosts of a group
//! have the right to fail, and whatever they do is over when the round is.
//!
//! A seed has one [`Style`] of rounds. This file has what all styles share, and the *mixed* style.
//!
//! In an *aimed* round the victims first look for calls and lines to fail at, and then fail once more
//! for the rest of the round. A *prompt* round has only that last failure, and starts the instant that
//! the round before it ends, so it strikes before the previous victims have caught up. A failure that
//! *flaps* comes and goes many times in its round. A victim may also have a *second* fault, which
//! overlaps its failure and has a beginning and an end of its own.
//!
//! The hosts that share an `at_most` also share 192 restarts in a run, though each gets at least 24. A host may have a quarter
//! of its restarts at once, and earns the rest evenly while chaos lasts.

use std::collections::BTreeMap;
use std::ops::Range;

use tidelock_protocol::random::Random;
use tidelock_protocol::world::chaos::{Aim, Harm, RestartLimit, Rule};
use tidelock_protocol::world::{Chance, HostFault};
use tidelock_protocol::{HostId, Instant, Span};

use super::kinds::{Kind, Target};
use super::mix::Mix;
use super::outages::Outages;
use super::recoveries::Recoveries;
use super::sets::choose;
use super::{Bounds, Epoch, log_uniform, pick};
use crate::Edition;
use crate::error::Result;

pub(super) const MOMENT: Span = Span::from_micros(1);
/// A failure that flaps comes about so many times in its round.
const FLAPS: Range<u64> = 3..24;
/// No round is prompt while the average one has lasted less than so many of [`Mix::least_gap`].
const GAPS_PER_ROUND: u64 = 4;
/// One seed in so many has the kinds that only [few seeds](super::kinds::Weight::Seldom) have.
const SEEDS_PER_FULL_MIX: u64 = 3;
/// A pool's members share so many restarts in a run, which are its dearest part. See journal/restart-limit.md.
const RESTARTS_PER_POOL: u64 = 192;
/// In a large pool, each member still gets so many.
const LEAST_RESTARTS_PER_HOST: u64 = 24;

/// Hosts that share one `at_most`: those of a group, or all that are in none.
pub(super) struct Pool {
    name: String,
    /// In order of id.
    pub members: Vec<HostId>,
    pub at_most: u64,
    /// The members that may lose data. Nothing shows when a system has mended such a loss, so they
    /// are the same for the whole run, through all its branches. A fork before any strike draws them anew.
    fragile: Vec<HostId>,
    /// The latest round, in which a new epoch may begin.
    round: Option<Round>,
}

/// What a victim of a round does, and where.
#[derive(Clone)]
pub(super) struct Failure {
    pub kind: Kind,
    pub faults: Vec<HostFault>,
    pub aim: Aim,
}

#[derive(Clone)]
pub(super) struct Round {
    /// In order of id.
    pub victims: Vec<HostId>,
    /// When failures may begin. A branch that begins in this time keeps the victims.
    pub aiming: Range<Instant>,
    pub outage: Span,
    pub end: Instant,
}

/// Each of the last two makes some bugs many times cheaper and most bugs dearer, so they have seeds of
/// their own. See journal/wider-seeds.md.
enum Style {
    Mixed,
    Outages(Outages),
    Recoveries(Recoveries),
}

impl Style {
    fn draw(bounds: &Bounds<'_>, pool: &Pool, mix: &Mix, random: &mut Random) -> Self {
        // The mixed style gets about half of the CPU. A seed of recoveries costs twice as much as another.
        let is_alone = bounds.hosts.all.len() == 1;
        let style = match (random.below(16), is_alone) {
            _ if bounds.edition <= Edition::UntilFormat10 => None,
            (0..6, false) => Outages::draw(bounds, pool, mix, random).map(Self::Outages),
            (6..8, false) | (0..5, true) => {
                Recoveries::draw(bounds, pool, random).map(Self::Recoveries)
            }
            _ => None,
        };
        style.unwrap_or(Self::Mixed)
    }
}

/// Draws the failures of one pool in one epoch.
pub(super) struct Dealer<'a> {
    pub bounds: &'a Bounds<'a>,
    pub pool: &'a Pool,
    pub mix: Mix,
    pub random: Random,
    /// The end of the epoch. Only [`Self::add`] may look at it, or a branch would change its past.
    until: Instant,
    /// For each host.
    rules: &'a mut [Vec<Rule>],
}

/// `seed` is the one with which the run begins.
pub(super) fn pools(bounds: &Bounds<'_>, seed: u64) -> Result<Vec<Pool>> {
    let Some(names) = bounds.chaos.may_fail.as_ref().filter(|names| !names.0.is_empty()) else {
        return Ok(Vec::new());
    };
    let mut groups = BTreeMap::<&str, Vec<HostId>>::new();
    for id in bounds.hosts.select(Some(names))? {
        let host = &bounds.hosts.all[id.index()];
        let group = host.index.map_or("", |_| host.key(bounds.document));
        groups.entry(group).or_default().push(id);
    }
    let pool = |(name, members): (&str, Vec<HostId>)| {
        let size = members.len() as u64;
        let at_most = bounds.chaos.at_most.map_or((size - 1) / 2, |most| most.get().into());
        let at_most = at_most.clamp(1, size);
        let mut pool =
            Pool { name: name.into(), members, at_most, fragile: Vec::new(), round: None };
        pool.draw_fragile(bounds.edition, seed);
        pool
    };
    Ok(groups.into_iter().map(pool).collect())
}

impl Pool {
    pub(super) fn draw_fragile(&mut self, edition: Edition, seed: u64) {
        self.fragile = choose(
            &self.members,
            self.at_most,
            edition,
            &mut Random::new(seed, &self.name, "fragile"),
        );
    }

    pub(super) fn may_have(&self, hosts: &[HostId], kind: Kind) -> bool {
        !kind.loses_data() || hosts.iter().all(|host| self.fragile.binary_search(host).is_ok())
    }

    /// For each member. A quarter of its restarts may come at once, and it earns the rest evenly, so that the last rounds have some too.
    pub(super) fn restart_limit(&self, bounds: &Bounds<'_>) -> RestartLimit {
        let all = (RESTARTS_PER_POOL / self.members.len() as u64).max(LEAST_RESTARTS_PER_HOST);
        let (at_first, length) = (all / 4, bounds.between.end - bounds.between.start);
        RestartLimit { at_first, interval: (length / (all - at_first)).max(MOMENT) }
    }

    /// Adds the epoch's failures to the members' rules.
    pub(super) fn draw(&mut self, bounds: &Bounds<'_>, epoch: &Epoch, rules: &mut [Vec<Rule>]) {
        let mut random = epoch.stream(&self.name, "failures");
        let has_all_kinds = bounds.edition > Edition::UntilFormat10
            && epoch.stream(&self.name, "kinds").below(SEEDS_PER_FULL_MIX) == 0;
        let mix = Mix::draw(bounds, &self.members, has_all_kinds, &mut random);
        let style = Style::draw(bounds, self, &mix, &mut epoch.stream(&self.name, "style"));
        if let Some(luck) = epoch.luck {
            random = Random::new(luck, &self.name, "failures");
        }
        let mut latest = self.round.take();
        let mut dealer = Dealer { bounds, pool: self, mix, random, until: epoch.time.end, rules };
        if let Some(round) = latest.as_ref().filter(|round| round.aiming.end > epoch.time.start) {
            dealer
                .take_over(&Round { aiming: epoch.time.start..round.aiming.end, ..round.clone() });
        }
        for count in 0.. {
            let (previous, time) = (latest.as_ref(), &epoch.time);
            let round = match &style {
                Style::Mixed => dealer.next_round(previous, time, count),
                Style::Outages(outages) => outages.next_round(&mut dealer, previous, time),
                Style::Recoveries(recoveries) => recoveries.next_round(&mut dealer, previous, time),
            };
            let Some(round) = round else { break };
            latest = Some(round);
        }
        if let Some(round) = latest.as_ref().filter(|_| bounds.chaos.may_stay) {
            dealer.leave_failed(&round.victims);
        }
        self.round = latest;
    }
}

impl Round {
    /// Returns the earliest moment of `time` at which a round may follow the `previous` one.
    pub(super) fn free_after(previous: Option<&Self>, time: &Range<Instant>) -> Instant {
        previous.map_or(Instant::ZERO, |round| round.end).max(time.start)
    }
}

/// For how long after a strike with these `faults` a process may still be shutting down.
pub(super) fn grace_of(faults: &[HostFault]) -> Span {
    match faults {
        [HostFault::GracefulRestart { grace, .. }] => *grace,
        _ => Span::ZERO,
    }
}

impl Dealer<'_> {
    /// A branch keeps the victims of the round that it begins in, and draws what they do anew.
    fn take_over(&mut self, rest: &Round) {
        if let Some(kind) = self.kind(&rest.victims) {
            let failures = self.failures(kind, &rest.victims, rest.outage);
            self.add_round(rest, failures);
        }
    }

    /// Adds the rules of one more round and returns it, if it begins within `time`. That has
    /// had `count` rounds so far.
    fn next_round(
        &mut self,
        previous: Option<&Round>,
        time: &Range<Instant>,
        count: u64,
    ) -> Option<Round> {
        let free = Round::free_after(previous, time);
        let is_crowded = self.mix.least_gap * GAPS_PER_ROUND * count > free - time.start;
        let is_prompt = self.random.below(8) < self.mix.prompt_in_eight && !is_crowded;
        let wait = self.part_of(self.mix.aiming / 4);
        let start = if is_prompt && previous.is_some() { free } else { free + wait };
        let kind = self.mix.kinds.pick(&mut self.random).filter(|_| start < time.end)?;
        let (victims, outage) =
            (self.victims(kind, previous), self.mix.outage(kind, &mut self.random));
        let mut failures = self.failures(kind, &victims, outage);
        if is_prompt {
            failures.iter_mut().for_each(|failure| failure.aim = Aim::Once);
        }
        let is_aimed = failures.iter().any(|failure| failure.aim != Aim::Once);
        let aiming = start..start + if is_aimed { self.mix.aiming } else { MOMENT };
        let graces = failures.iter().map(|failure| grace_of(&failure.faults));
        let end = aiming.end + graces.fold(outage, Span::max);
        let round = Round { victims, aiming, outage, end };
        self.add_round(&round, failures);
        Some(round)
    }

    pub(super) fn victims(&mut self, kind: Kind, previous: Option<&Round>) -> Vec<HostId> {
        let (Pool { at_most, members, fragile, .. }, random) = (self.pool, &mut self.random);
        let count = if random.below(4) > 0 { *at_most } else { random.log_uniform(1, *at_most) };
        let all = if kind.loses_data() { fragile } else { members };
        let is_fresh =
            |host: &HostId| previous.is_none_or(|round| round.victims.binary_search(host).is_err());
        let fresh = Vec::from_iter(all.iter().copied().filter(is_fresh));
        // In half of the rounds the previous victims are spared, if there are enough others.
        let spares = fresh.len() as u64 >= count && random.below(2) == 0;
        choose(if spares { &fresh } else { all }, count, self.bounds.edition, random)
    }

    /// A kind that all of these hosts may have.
    fn kind(&mut self, hosts: &[HostId]) -> Option<Kind> {
        self.mix.kinds.pick_if(&mut self.random, |kind| self.pool.may_have(hosts, kind))
    }

    /// One for each victim. The first is of this `kind`, and in half of the rounds all are the same.
    fn failures(&mut self, kind: Kind, victims: &[HostId], outage: Span) -> Vec<Failure> {
        let mut failures = self.alike(kind, victims, outage);
        if self.random.below(2) == 0 {
            for (failure, &victim) in failures.iter_mut().zip(victims).skip(1) {
                let own = self.kind(&[victim]).unwrap_or(kind);
                *failure = self.failure(own, victim, victims, outage);
            }
        }
        failures
    }

    /// One for each victim, all with the same draws.
    fn alike(&mut self, kind: Kind, victims: &[HostId], outage: Span) -> Vec<Failure> {
        let draws = self.random.clone();
        let of_victim = |&victim| {
            self.random = draws.clone();
            self.failure(kind, victim, victims, outage)
        };
        victims.iter().map(of_victim).collect()
    }

    pub(super) fn failure(
        &mut self,
        kind: Kind,
        victim: HostId,
        victims: &[HostId],
        outage: Span,
    ) -> Failure {
        let target = Target {
            bounds: self.bounds,
            members: &self.pool.members,
            victims,
            victim,
            is_total: false,
        };
        let faults = kind.faults(target, outage, &mut self.random);
        Failure { kind, faults, aim: self.mix.aim(kind, &mut self.random) }
    }

    fn add_round(&mut self, round: &Round, failures: Vec<Failure>) {
        // In half of the rounds the victims come back one by one.
        let last_back = (self.random.below(2) == 0).then(|| pick(&mut self.random, &round.victims));
        for (&victim, failure) in round.victims.iter().zip(failures) {
            let outage = match last_back.is_some_and(|last| last != victim) {
                true => log_uniform(&mut self.random, round.outage / 4, round.outage),
                false => round.outage,
            };
            self.add_failure(victim, round, failure, outage);
            if self.random.below(8) < self.mix.second_in_eight {
                self.add_second_fault(victim, round);
            }
        }
    }

    /// The rule by which a failure strikes while its round is aiming.
    pub(super) fn rule(
        &mut self,
        round: &Round,
        faults: Vec<HostFault>,
        aim: Aim,
        outage: Span,
    ) -> Rule {
        Rule {
            harm: Harm::Failure,
            aim,
            faults,
            gap: self.mix.gap,
            max_chance: Chance(Chance::ALWAYS.0 / 2),
            shortest: if aim == Aim::Once { outage } else { outage / 2 },
            longest: outage,
            from: round.aiming.start,
            until: round.aiming.end,
            over_by: round.end.min(self.bounds.between.end),
            seed: self.random.draw(),
            rank: None,
        }
    }

    fn add_failure(&mut self, victim: HostId, round: &Round, failure: Failure, outage: Span) {
        let Failure { kind, faults, aim } = failure;
        let mut rule = self.rule(round, faults, aim, outage);
        let mut rules = Vec::new();
        if self.flaps(kind) {
            rule = self.flapping(rule);
        } else if rule.aim != Aim::Once {
            // The round has to leave time for an outage that begins at its last moment in any case.
            let (from, until) = (round.aiming.end, round.end);
            rules.push(Rule { aim: Aim::Once, shortest: outage, from, until, ..rule.clone() });
        }
        // A process that comes back may go down again, in the middle of its recovery.
        if matches!(kind, Kind::Kill | Kind::PowerCut | Kind::Restart) && self.random.below(2) == 0
        {
            let max_chance = Chance(Chance::ALWAYS.0 / self.random.log_uniform(2, 64) as u32);
            let seed = self.random.draw();
            rules.push(Rule { aim: Aim::Recovery, max_chance, seed, ..rule.clone() });
        }
        for rule in [rule].into_iter().chain(rules) {
            self.add_with_grace(victim, rule);
        }
    }

    /// Adds as much of the rule as leaves each strike its grace before the round is over.
    pub(super) fn add_with_grace(&mut self, victim: HostId, rule: Rule) {
        let grace = grace_of(&rule.faults);
        let too_late = rule.from + (rule.over_by + Span::from_nanos(1) - (rule.from + grace));
        self.add(victim, Rule { until: rule.until.min(too_late), ..rule });
    }

    /// Draws whether a failure flaps. A reset takes no time, so it always does.
    fn flaps(&mut self, kind: Kind) -> bool {
        self.random.below(8) < self.mix.flapping_in_eight || kind == Kind::Reset
    }

    /// The same rule with many short strikes, for the whole of its round.
    fn flapping(&mut self, rule: Rule) -> Rule {
        let flaps = self.random.log_uniform(FLAPS.start, FLAPS.end);
        let gap = ((rule.over_by - rule.from) / (2 * flaps)).max(self.mix.least_gap);
        let aim = if rule.aim == Aim::Once { Aim::Time } else { rule.aim };
        let longest = rule.longest.min(gap * 2);
        Rule { aim, gap, shortest: longest / 4, longest, until: rule.over_by, ..rule }
    }

    fn add_second_fault(&mut self, victim: HostId, round: &Round) {
        let Some(kind) = self.mix.second_kinds.pick(&mut self.random) else { return };
        let longest = (round.end - round.aiming.start).min(self.bounds.longest_outage);
        let failure = self.failure(kind, victim, &round.victims, longest);
        let rule =
            Rule { harm: Harm::Nuisance, ..self.rule(round, failure.faults, failure.aim, longest) };
        let rule = if self.flaps(kind) {
            self.flapping(rule)
        } else {
            let from = rule.from + self.part_of(round.aiming.end - rule.from);
            Rule { aim: Aim::Once, from, shortest: longest / 2, ..rule }
        };
        self.add(victim, rule);
    }

    /// In half of the seeds, has the last victims fail for good as chaos ends.
    fn leave_failed(&mut self, victims: &[HostId]) {
        let kind = self.mix.kinds.pick_if(&mut self.random, Kind::can_stay);
        let Some(kind) = kind.filter(|_| self.random.below(2) == 0) else { return };
        let Range { start, end } = self.bounds.between;
        let aiming = start + (end - (start + MOMENT))..end;
        let round = Round { victims: victims.into(), aiming, outage: MOMENT, end };
        for (&victim, failure) in victims.iter().zip(self.alike(kind, victims, MOMENT)) {
            let rule = self.rule(&round, failure.faults, Aim::Once, MOMENT);
            self.add(victim, Rule { harm: Harm::Nuisance, over_by: Instant::NEVER, ..rule });
        }
    }

    /// Gives the victim as much of the rule as lies in the epoch.
    pub(super) fn add(&mut self, victim: HostId, rule: Rule) {
        let until = rule.until.min(self.until);
        if rule.from < until {
            self.rules[victim.index()].push(Rule { until, ..rule });
        }
    }

    pub(super) fn part_of(&mut self, whole: Span) -> Span {
        Span::from_micros(self.random.below(whole.as_micros()))
    }
}
