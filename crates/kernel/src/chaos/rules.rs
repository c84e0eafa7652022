//! Draws strikes by the plan's [`Rule`]s.
//!
//! A rule is to strike once in each `gap`, and to share its strikes equally among N sites. A site
//! that has been passed P times in a time T stands for T / (P × N) of the host's time at each pass,
//! and that *credit*, as a share of the gap, is the chance of a strike there.

use core::ops::Range;

use tidelock_protocol::random::Random;
use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::chaos::{Aim, ChaosPlan, DELAY_AFTER_LINE, Harm, RestartLimit, Rule};
use tidelock_protocol::world::strike::{Cue, Peers, Phase, Site, Strike};

use super::Chaos;
use super::rarity::{Role, Sites, spread};
use super::starts::{Position, Step, recovering_since};
use crate::prelude::*;
use crate::supervisor::{self, installation};

/// A strike costs as much real time as several syscalls. So that chaos adds little to the cost of
/// even an idle host, a rule for delays gets this many strikes for free, and after that one for
/// each [`CALLS_PER_STRIKE`] calls.
const FREE_STRIKES: u64 = 32;
const CALLS_PER_STRIKE: u64 = 100;
/// A short transfer needs no timer and no wake-up, so it costs less.
const CALLS_PER_CUT: u64 = 25;
/// Strikes that can repeat leave so many of a host's restarts to the failures with which rounds end.
const RESERVED_RESTARTS: u64 = 2;
/// A connection's number is counted round those that are open, so it only has to be large enough.
const CONNECTIONS: u64 = 10_000;
/// A row of outages ends after a gap of this share of its length. See journal/bugs/outages-join-beyond-longest.md.
const REST_SHARE: u64 = 4;

#[derive(Default)]
pub struct Rules {
    /// How many of the plan's rules have begun.
    begun: usize,
    active: Vec<Active>,
    limits: Limits,
}

struct Active {
    rule: Rule,
    random: Random,
    /// When it next strikes if it aims at times, and otherwise the earliest time at which it may.
    next: Instant,
    transfers: u32,
    /// In calls.
    budget: u64,
    /// The latest start that the rule has seen, and the step of it at which the rule strikes, if any.
    chosen_step: Option<(Instant, Option<u32>)>,
}

/// What keeps the strikes of all rules together within the scenario's bounds.
#[derive(Default)]
struct Limits {
    delays: Row,
    outages: Row,
    failed_until: Instant,
    /// How many strikes may have had a process start again.
    restarts: u64,
}

/// The latest series of strikes with little time between them.
#[derive(Default)]
struct Row(Range<Instant>);

/// A thread at a call site.
pub struct Pass {
    pub site: Site,
    pub cue: Cue,
    pub role: Role,
    pub is_start: bool,
    pub position: Position,
    pub passes: u32,
}

impl Row {
    /// Adds as much of `wanted` as keeps the row within `longest`, and returns the end of that. A gap of the row's
    /// length over `rest_share` begins a new row.
    fn admit(&mut self, wanted: Range<Instant>, longest: Span, rest_share: u64) -> Instant {
        let (Self(row), Range { start, end }) = (self, wanted);
        if start >= row.end + (row.end - row.start) / rest_share {
            *row = start..start;
        }
        let end = start + in_microseconds(end.min(row.start + longest) - start);
        if end > start {
            row.end = row.end.max(end);
        }
        end
    }
}

impl Limits {
    /// Whether a rule with this `aim` may cause one more restart, `elapsed` after chaos has begun.
    fn has_restart_left(&self, limit: RestartLimit, elapsed: Span, aim: Aim) -> bool {
        let reserved = if aim == Aim::Once { 0 } else { RESERVED_RESTARTS };
        self.restarts + reserved < limit.at_first + elapsed.as_nanos() / limit.interval.as_nanos()
    }

    /// How much of a strike by `rule` over `wanted` is allowed.
    fn admit(&mut self, rule: &Rule, wanted: Range<Instant>, plan: &ChaosPlan) -> Option<Span> {
        let Range { start, mut end } = wanted;
        if end <= start || rule.harm == Harm::Failure && start < self.failed_until {
            return None;
        }
        if rule.harm == Harm::Delay {
            end = self.delays.admit(wanted, plan.longest_delay, 1);
        } else if let Some(longest) = plan.longest_outage.filter(|_| is_outage(rule)) {
            end = self.outages.admit(wanted, longest, REST_SHARE);
        }
        if rule.harm == Harm::Failure {
            self.failed_until = end;
        }
        Some(end - start).filter(|&length| length > Span::ZERO)
    }
}

impl Active {
    fn new(rule: &Rule) -> Self {
        let random = Random::new(rule.seed, "", "rule");
        let budget = FREE_STRIKES * CALLS_PER_STRIKE;
        let (next, chosen_step) = (rule.from, None);
        let mut active =
            Self { rule: rule.clone(), random, next, transfers: 0, budget, chosen_step };
        if rule.aim == Aim::Time {
            active.wait_from(rule.from);
        }
        active
    }

    fn is_timed(&self) -> bool {
        matches!(self.rule.aim, Aim::Time | Aim::Once)
    }

    fn can_pay(&self) -> bool {
        self.budget >= CALLS_PER_STRIKE
    }

    fn pay(&mut self) {
        self.budget = self.budget.saturating_sub(match (self.rule.harm, self.rule.aim) {
            (Harm::Failure, _) => 0,
            (_, Aim::Transfers) => CALLS_PER_CUT,
            _ => CALLS_PER_STRIKE,
        });
    }

    /// Adds one call to the rule's budget. If the rule was waiting for enough budget and now has
    /// it, returns when it next strikes.
    fn earn(&mut self, now: Instant) -> Option<Instant> {
        self.budget += 1;
        (self.rule.aim == Aim::Time && self.next == Instant::NEVER && self.can_pay()).then(|| {
            self.wait_from(now);
            self.next
        })
    }

    fn wait_from(&mut self, time: Instant) {
        let wait = Span::from_micros(1 + self.random.below(2 * self.rule.gap.as_micros()));
        let goes_on = self.rule.aim == Aim::Time && self.can_pay();
        self.next = if goes_on { time + wait } else { Instant::NEVER };
    }

    fn draw_span(&mut self, range: Range<Span>) -> Span {
        Span::from_micros(self.random.log_uniform(range.start.as_micros(), range.end.as_micros()))
    }

    /// Draws whether to strike now. The chance is `elapsed / share`, as a fraction of the rule's
    /// mean gap.
    fn chooses(&mut self, elapsed: Span, share: u64) -> bool {
        let draw = self.random.below(self.rule.gap.as_nanos());
        self.can_pay()
            && u128::from(draw) * u128::from(share) <= u128::from(elapsed.as_nanos())
            && self.rule.max_chance.happens(&mut self.random)
    }

    /// Draws one step for each start, and returns whether `step` is that one.
    fn chooses_step(&mut self, step: Step) -> bool {
        if self.chosen_step.is_none_or(|(began, _)| began != step.began) {
            let number =
                step.number + self.random.below((step.expected - step.number).into()) as u32;
            let strikes = self.rule.max_chance.happens(&mut self.random);
            self.chosen_step = Some((step.began, strikes.then_some(number)));
        }
        self.chosen_step == Some((step.began, Some(step.number)))
    }
}

impl Pass {
    /// Among how many sites a rule with this aim shares its strikes, if this site is one of them.
    fn rivals(&self, aim: Aim, sites: &Sites) -> Option<u32> {
        let is_ahead = self.site.phase != Phase::After;
        let is_picked = |salt: u32| spread(self.site.key() ^ salt) >> 62 == 0;
        match aim {
            Aim::Sites if is_ahead => Some(sites.all),
            Aim::SomeSites { salt } if is_ahead && is_picked(salt) => Some(sites.all.div_ceil(4)),
            Aim::Syncs if self.role == Role::Sync => Some(sites.syncs),
            Aim::Storage if self.role.is_storage() => Some(sites.storage),
            Aim::Recovery if self.role.is_storage() || (self.role == Role::Write && is_ahead) => {
                Some(0)
            }
            Aim::Starts if self.is_start => Some(0),
            _ => None,
        }
    }
}

/// The plan is a new one, in which the rules that have begun may end at other times.
pub fn follow_plan(kernel: &mut Kernel) {
    let Some(Chaos { rules, triggers, .. }) = kernel.chaos.as_deref_mut() else { return };
    triggers.follow(&kernel.plan.triggered);
    let mut begun = kernel.plan.chaos.rules[..rules.begun].iter();
    for Active { rule, .. } in &mut rules.active {
        let new = begun.find(|&new| *new == Rule { until: new.until, ..rule.clone() });
        rule.until = new.expect("the two plans have one past").until;
    }
}

/// When [`strike_on_time`] next has something to do.
pub fn next_event(kernel: &Kernel) -> Instant {
    let Some(Chaos { rules, .. }) = kernel.chaos.as_deref() else { return Instant::NEVER };
    let timed = rules.active.iter().filter(|it| it.is_timed() && it.next < it.rule.until);
    let next_rule = kernel.plan.chaos.rules.get(rules.begun);
    timed.map(|it| it.next).fold(next_rule.map_or(Instant::NEVER, |rule| rule.from), Instant::min)
}

/// Begins and ends rules, and hands the supervisor the strikes that are due now.
pub fn strike_on_time(kernel: &mut Kernel) {
    let (now, Some(Chaos { rules, surveys, .. })) = (kernel.now, kernel.chaos.as_deref_mut())
    else {
        return;
    };
    rules.active.retain(|active| now < active.rule.until);
    while let Some(rule) = kernel.plan.chaos.rules.get(rules.begun).filter(|it| it.from <= now) {
        if rule.rank.is_none_or(|rank| surveys.give(kernel.host, rank)) {
            rules.active.push(Active::new(rule));
        }
        rules.begun += 1;
    }
    for place in 0..rules.active.len() {
        if !(active(kernel, place).is_timed() && active(kernel, place).next <= now) {
            continue;
        }
        let processes = supervisor::active_places(kernel);
        let choice = active(kernel, place).random.below(processes.len() as u64);
        let mut end = now;
        // A NAT has no processes, and its faults name none. A host that is down is surveyed too.
        let is_survey = matches!(active(kernel, place).rule.faults[..], [HostFault::Survey { .. }]);
        let needs_none = is_survey || kernel.plan.network.nat.is_some();
        let process = processes.get(choice as usize).copied().or(needs_none.then_some(0));
        if let Some(process) = process.filter(|_| has_begun(kernel)) {
            for strike in draw(kernel, place, Cue::Time, now) {
                end = now + strike.lasts.unwrap_or_default();
                let fault = strike.fault.aimed_at(process);
                supervisor::enqueue(kernel, now, Strike { fault, ..strike });
            }
        }
        if has_begun(kernel) {
            active(kernel, place).pay();
        }
        active(kernel, place).wait_from(end);
    }
}

pub fn on_pass(kernel: &mut Kernel, pass: &Pass) {
    let (now, elapsed) = (kernel.now, kernel.now - kernel.plan.chaos.since);
    for place in open_places(kernel) {
        if pass.site.phase == Phase::Before
            && let Some(next) = active(kernel, place).earn(now)
        {
            supervisor::wake_for_chaos(kernel, next);
        }
        let Chaos { rules, sites, .. } = Chaos::of(kernel);
        let active = &mut rules.active[place];
        let aim = active.rule.aim;
        let is_chosen = (active.next..active.rule.until).contains(&now)
            && match aim {
                Aim::Step(steps) => {
                    pass.position.among(steps).is_some_and(|step| active.chooses_step(step))
                }
                _ => pass.rivals(aim, sites).is_some_and(|rivals| {
                    active.chooses(elapsed, u64::from(rivals) * u64::from(pass.passes))
                }),
            };
        if is_chosen && (aim != Aim::Recovery || recovering_since(kernel).is_some()) {
            strike_caller(kernel, place, pass.cue, now);
        }
    }
}

/// The caller has printed the `count`th line of one of so many `kinds`.
pub fn on_line(kernel: &mut Kernel, count: u32, kinds: u32) {
    let (now, elapsed) = (kernel.now, kernel.now - kernel.plan.chaos.since);
    for place in open_places(kernel) {
        let active = active(kernel, place);
        if active.rule.aim == Aim::Lines
            && (active.next..active.rule.until).contains(&now)
            && active.chooses(elapsed, u64::from(count) * u64::from(kinds))
            && let longest = DELAY_AFTER_LINE.end.min((active.rule.over_by - now) / 2)
            && let delay = active.draw_span(DELAY_AFTER_LINE.start..longest)
        {
            strike_caller(kernel, place, Cue::Output { delay }, now + delay);
        }
    }
}

/// At which of the `cuts` a rule for this `kind` of fault ends a transfer, if any does.
pub fn on_transfer(
    kernel: &mut Kernel,
    kind: HostFault,
    cuts: impl Iterator<Item = Range<usize>> + Clone,
) -> Option<usize> {
    let cuts = cuts.filter(|stretch| !stretch.is_empty());
    cuts.clone().next()?;
    let (now, places) = (kernel.now, open_places(kernel));
    let active = Chaos::of(kernel).rules.active[places].iter_mut().find(|active| {
        active.rule.aim == Aim::Transfers && now < active.rule.until && active.rule.faults == [kind]
    })?;
    active.transfers = active.transfers.saturating_add(1);
    let is_cut = active.chooses(now - active.rule.from, active.transfers.into());
    // Headers are at the front, so the early cuts of a stretch are favoured.
    is_cut.then(|| {
        active.pay();
        let cuts = Vec::from_iter(cuts);
        let stretch = &cuts[active.random.below(cuts.len() as u64) as usize];
        stretch.start + active.random.log_uniform(1, stretch.len() as u64) as usize - 1
    })
}

fn active(kernel: &mut Kernel, place: usize) -> &mut Active {
    &mut Chaos::of(kernel).rules.active[place]
}

/// Chaos waits for all that the scenario's own faults wait for, and for a start of its own.
fn has_begun(kernel: &Kernel) -> bool {
    kernel.world.fault_origin().is_some_and(|origin| origin <= kernel.now)
        && installation::is_complete(kernel)
        && installation::is_on_disk(kernel)
        && !supervisor::is_quiet(kernel)
}

fn open_places(kernel: &mut Kernel) -> Range<usize> {
    if has_begun(kernel) { 0..Chaos::of(kernel).rules.active.len() } else { 0..0 }
}

fn strike_caller(kernel: &mut Kernel, place: usize, cue: Cue, at: Instant) {
    for strike in draw(kernel, place, cue, at) {
        // A program's start passes many rare sites in a row, whose stalls would add up without a
        // gap between them.
        let (active, lasts) = (active(kernel, place), strike.lasts.unwrap_or_default());
        active.next = at + lasts * if active.rule.harm == Harm::Failure { 1 } else { 2 };
        active.pay();
        // A strike that comes too late for its rule still counts, or `until` would change the past.
        if at < active.rule.until {
            super::strike(kernel, at, strike);
        }
    }
}

/// The parts of one strike by the rule at `place`. There are none if the limits leave no room.
fn draw(kernel: &mut Kernel, place: usize, cue: Cue, at: Instant) -> Vec<Strike> {
    let peer = kernel.network.recent_peer();
    let (restart_limit, elapsed) = (kernel.plan.chaos.restarts, at - kernel.plan.chaos.since);
    let Rules { active, limits, .. } =
        &mut kernel.chaos.as_deref_mut().expect("a rule is active").rules;
    let active = &mut active[place];
    let restarts = active.rule.faults.iter().any(|fault| fault.may_restart());
    let is_spent = |limit| !limits.has_restart_left(limit, elapsed, active.rule.aim);
    if restarts && restart_limit.is_some_and(is_spent) {
        return Vec::new();
    }
    let length = active.draw_span(active.rule.shortest..active.rule.longest);
    let end = at + length.min(in_microseconds(active.rule.over_by - at));
    let Some(lasts) = limits.admit(&active.rule, at..end, &kernel.plan.chaos) else {
        return Vec::new();
    };
    limits.restarts += u64::from(restarts);
    let strike = |&fault: &HostFault| {
        let fault = with_target(fault, peer.map_or(Peers::ALL, Peers::only), &mut active.random);
        // Errors end halfway to their repair, so that a program that tries again succeeds and goes on.
        let is_repaired =
            fault.disk_fault().is_some() && active.rule.faults.contains(&HostFault::Repair);
        let lasts =
            if is_repaired { Span::from_micros(lasts.as_micros().div_ceil(2)) } else { lasts };
        let has_end = !is_instant(fault) && active.rule.over_by < Instant::NEVER;
        Strike { cue, fault, lasts: has_end.then_some(lasts) }
    };
    active.rule.faults.iter().map(strike).collect()
}

fn is_instant(fault: HostFault) -> bool {
    use HostFault::{Damage, Evict, Reset, Roam};
    matches!(fault, Reset { .. } | Damage { .. } | Evict | Roam { .. })
}

/// Whether the rule's strikes are failures that last, or cut the host off beside one.
fn is_outage(rule: &Rule) -> bool {
    use HostFault::{Clog, Firewall, HoldIn, HoldOut, HungDisk};
    let counts = |&fault: &HostFault| match rule.harm {
        Harm::Failure => !is_instant(fault),
        _ => matches!(
            fault,
            Firewall { .. } | Clog { .. } | HoldIn | HoldOut { .. } | HungDisk { .. }
        ),
    };
    rule.over_by < Instant::NEVER && rule.faults.iter().any(counts)
}

/// Fills in the peer, the connection or the file that one strike of a rule hits.
fn with_target(mut fault: HostFault, recent_peer: Peers, random: &mut Random) -> HostFault {
    match &mut fault {
        HostFault::HoldOut { peers } if *peers == Rule::RECENT_PEER => *peers = recent_peer,
        HostFault::Clog { flows, .. } | HostFault::Reset { flows, .. } => {
            flows.connection = flows.connection.map(|_| 1 + random.below(CONNECTIONS) as u32);
        }
        HostFault::Damage { draw, .. } | HostFault::FlakyDisk { draw, .. } => {
            *draw = random.draw() as u32
        }
        _ => {}
    }
    fault
}

/// Rounds down, so that the strike reads well when it is written out.
fn in_microseconds(span: Span) -> Span {
    Span::from_micros(span.as_micros())
}
