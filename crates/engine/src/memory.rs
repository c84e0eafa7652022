//! Keeps a run within its `memory_budget` and the machine's memory: by [parking](crate::parking) pages when it
//! comes near either, and by giving up when that doesn't help.
//!
//! The workers park pages between turns, and begin early enough to stay ahead of the run's growth. Only a run that
//! outgrows them has all its guests held while room is made.
//!
//! What guests really use depends on the machine, so it can only cost time or the attempt, and never shows in a
//! result.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rustix::process::Pid;
use tidelock_protocol::layout::PAGE_BYTES;

pub use crate::census::Census;
use crate::census::thread_cpu;
use crate::machine::{Gauge, Reading};
pub use crate::parking::THRIFT;
use crate::parking::{Parking, RESTLESS_RETURNS, Taker, Thrift};
use crate::refaults::{Refaults, Situation};
use crate::{Error, Options, WATCH_PERIOD, guests, machine};

/// Guests must leave this share of the machine's memory.
const RESERVE_SHARE: u64 = 32;
/// What a worker's guests can take between two checks that are a [`WATCH_PERIOD`] apart.
const BURST_BYTES: u64 = 128 << 20;
/// What a worker's part of the engine's heap takes and doesn't use, if it is in huge pages.
const SLACK_BYTES: u64 = 8 << 20;
/// The guests are held when this share of the budget is left, or half as much if that can take their bursts.
const HEADROOM_SHARE: u64 = 16;
/// The workers begin to park that much earlier: by half as much again as the run has lately grown from one census to
/// the next, and by between these shares of what it may take.
const LEAST_LEAD_SHARE: u64 = 64;
const MOST_LEAD_SHARE: u64 = 8;
/// A goal that is missed by this share is no reason for a round with warmer pages.
const NEAR_ENOUGH_SHARE: u64 = 128;
/// A mailbox that is trimmed costs its host some faults, so the workers' rounds have that done only this often.
const TRIM_PERIOD: Duration = Duration::from_secs(16);
/// How often a run that could soon reach a limit is checked.
const NEAR_PERIOD: Duration = Duration::from_millis(10);
/// A census takes at most this share of one processor, or the second if the run may have reached a limit.
const CALM_SHARE: u32 = 300;
const ALARMED_SHARE: u32 = 20;
/// Pages are parked in rounds, by how long they are expected to stay away.
const STAYS_MS: [u32; 10] = [256_000, 64_000, 32_000, 16_000, 8_000, 4_000, 2_000, 1_000, 500, 250];
/// These rounds are only for a run that would otherwise have to give up.
const SHORT_STAYS_MS: [u32; 3] = [60, 15, 0];
/// A run is given up if its guests spend this much of their time on parking, while all of its memory comes
/// back several times over. With the engine's part and the signals, it is then some three times slower.
const THRASHING_PERCENT: u32 = 50;
const MAX_TURNOVERS: u64 = 4;
/// A program that grows without end must not fill the disk: the store may be this many times the memory.
const MAX_STORE_FACTOR: u64 = 10;
/// A snapshot whose pages can't be parked yet is still restored, by this share of the limit at a time.
const LEAST_ALLOWANCE_SHARE: u64 = 32;
const MAX_TRIES: u32 = 16;
/// Two censuses of held guests that differ by this share of the limit show that some guest was still growing or exiting.
const STEADY_SHARE: u64 = 256;
/// The visits of `--disturb` take at most this share of one processor, and come no more often than this.
const DISTURBED_SHARE: u32 = 4;
const DISTURBED_PERIOD: Duration = Duration::from_millis(1);
/// The message names so many programs, if each takes this share of the whole.
const NAMED_PROGRAMS: usize = 3;
const NAMED_SHARE: u64 = 50;

/// To be called before the workers start. The unused parts of huge pages can't be parked or given back later, so a
/// run does without them if they alone could fill its budget's headroom.
pub(crate) fn thrift_for(options: Options) -> Option<Thrift> {
    let headroom_bytes = options.memory_budget_bytes? / HEADROOM_SHARE;
    (headroom_bytes < SLACK_BYTES * options.workers as u64).then(Thrift::begin)
}

pub(crate) struct Guard {
    options: Options,
    /// With the guests' process group.
    parking: Option<(Parking, Pid)>,
    census: Census,
    gauge: Gauge,
    refaults: Refaults,
    machine_bytes: u64,
    /// What the run took at the last census, when that was, and the processor time that it cost.
    used_bytes: u64,
    measured_at: Instant,
    census_cost: Duration,
    /// What all of the machine's processes take, and by how much that has grown since the last census.
    everybodys_bytes: u64,
    growth_bytes: u64,
    /// If parking has found too few cold pages: the size at which it is tried again.
    retry_bytes: u64,
    /// By how much the run has lately grown from one census to the next.
    stride_bytes: u64,
    /// While the workers park pages: the size that they are to reach, and the [`STAYS_MS`] that are still to be tried.
    workers_goal: Option<(u64, &'static [u32])>,
    trimmed_at: Option<Instant>,
    last_review: Review,
    next_disturbance: Instant,
    period: Duration,
    /// While a snapshot is saved or restored, some memory can't be parked, and is no reason to give up.
    pub is_lenient: bool,
    /// Whether it has ever had to make room.
    pub has_been_short: bool,
}

/// The guests' totals when thrashing was last ruled out.
#[derive(Default)]
struct Review {
    restless_pages: u64,
    all_cpu: Duration,
    parking_cpu: Duration,
}

#[derive(Clone, Copy)]
struct Limit {
    /// Where the guests are held.
    start_bytes: u64,
    most_bytes: u64,
    is_budget: bool,
}

impl Limit {
    /// Where parking stops.
    fn goal_bytes(self) -> u64 {
        self.start_bytes - self.start_bytes / 16
    }
}

impl Guard {
    pub fn new(options: Options, parking: Option<(Parking, Pid)>) -> Self {
        Self {
            options,
            parking,
            census: Census::of(std::process::id()),
            gauge: Gauge::new(),
            refaults: Refaults::default(),
            machine_bytes: machine::memory_bytes().unwrap_or(0),
            used_bytes: 0,
            measured_at: Instant::now(),
            census_cost: WATCH_PERIOD / CALM_SHARE,
            everybodys_bytes: u64::MAX,
            growth_bytes: 0,
            retry_bytes: 0,
            stride_bytes: 0,
            workers_goal: None,
            trimmed_at: None,
            last_review: Review { all_cpu: guests::reaped_cpu(), ..Review::default() },
            next_disturbance: Instant::now(),
            period: WATCH_PERIOD,
            is_lenient: false,
            has_been_short: false,
        }
    }

    /// How soon [`Self::check`] is to be called again.
    pub fn period(&self) -> Duration {
        self.period
    }

    /// With room to spare, this only reads the machine's own figures. `trim` frees what the caller keeps
    /// only for speed.
    pub fn check(&mut self, trim: impl Fn()) -> Result<(), Error> {
        self.parking.iter().for_each(|(parking, _)| parking.tick());
        let Reading { spare_bytes, taken_bytes } = self.gauge.read();
        self.growth_bytes += taken_bytes.saturating_sub(self.everybodys_bytes);
        self.everybodys_bytes = taken_bytes;
        let shared = self.parking.as_ref().map(|(parking, _)| parking.shared());
        let spent = shared.as_ref().map(|shared| &shared.allowance).filter(|it| it.is_spent());
        let is_awaited = spent.is_some() && self.is_lenient;
        self.collect();
        if let Some((parking, _)) = &self.parking {
            self.refaults.look(Situation {
                merged_bytes: parking.shared().spill_file.merged_bytes(),
                spare_bytes,
                margin_bytes: self.margin_bytes(),
                restless_pages: parking.restless_pages,
            });
        }
        if self.refaults.is_thrashing() {
            let _desks = shared.as_ref().map(|shared| shared.parking_turn.write());
            return Err(self.out_of_memory(Limit { is_budget: false, ..self.limit(spare_bytes) }));
        }
        if self.is_census_due(spare_bytes, is_awaited) {
            if is_awaited {
                self.census.forget_guests();
            }
            self.take_census(spare_bytes);
            let limit = self.limit(spare_bytes);
            if self.used_bytes > limit.start_bytes.max(self.retry_bytes).min(limit.most_bytes) {
                self.has_been_short = true;
                self.make_room(limit, &trim)?;
            } else if !self.is_lenient {
                self.set_workers_goal(limit, &trim)?;
            }
        }
        self.plan_for_workers();
        if let Some(allowance) = spent {
            let most_bytes = self.limit(spare_bytes).most_bytes;
            allowance.set(
                most_bytes
                    .saturating_sub(self.used_bytes)
                    .max(most_bytes / LEAST_ALLOWANCE_SHARE + 1),
            );
        }
        let in_budget = self.budget().start_bytes.saturating_sub(self.used_bytes);
        let room_bytes = in_budget.min(spare_bytes.saturating_sub(self.margin_bytes()));
        self.period = if room_bytes < self.burst_bytes() { NEAR_PERIOD } else { WATCH_PERIOD };
        if self.options.is_disturbed { self.disturb(trim) } else { Ok(()) }
    }

    /// Takes note of the visits that have been made. Returns how many pages they have parked.
    fn collect(&mut self) -> u64 {
        let Some((parking, _)) = &mut self.parking else { return 0 };
        let pages = parking.collect(&mut self.census);
        if pages > 0 {
            self.used_bytes = self.census.total_bytes() + parking.hidden_bytes();
        }
        pages
    }

    /// How far below the point at which the guests are held the workers begin to park, in a run that may take `most_bytes`.
    fn lead_bytes(&self, most_bytes: u64) -> u64 {
        (self.stride_bytes + self.stride_bytes / 2)
            .clamp(most_bytes / LEAST_LEAD_SHARE, most_bytes / MOST_LEAD_SHARE)
    }

    fn set_workers_goal(&mut self, limit: Limit, trim: impl Fn()) -> Result<(), Error> {
        let goal_bytes = limit.start_bytes.saturating_sub(self.lead_bytes(limit.most_bytes));
        if self.used_bytes <= goal_bytes {
            return Ok(());
        }
        self.has_been_short = true;
        self.workers_goal = Some((goal_bytes, &STAYS_MS));
        if self.trimmed_at.is_none_or(|at| at.elapsed() >= TRIM_PERIOD) {
            trim();
            self.trimmed_at = Some(Instant::now());
        }
        if self.is_thrashing(limit) {
            let shared = self.parking.as_ref().map(|(parking, _)| parking.shared());
            let _desks = shared.as_ref().map(|shared| shared.parking_turn.write());
            return Err(self.out_of_memory(limit));
        }
        Ok(())
    }

    /// Gives the workers their next round, if the last is over and has not reached their goal.
    fn plan_for_workers(&mut self) {
        let Some((parking, group)) = &mut self.parking else { return };
        while let Some((goal_bytes, stays_ms)) = self.workers_goal
            && parking.is_round_over()
        {
            self.workers_goal = None;
            if let [stay_ms, shorter @ ..] = stays_ms
                && let wanted_bytes = self.used_bytes.saturating_sub(goal_bytes)
                && wanted_bytes > goal_bytes / NEAR_ENOUGH_SHARE
                && parking.store_bytes() / MAX_STORE_FACTOR < goal_bytes
            {
                self.workers_goal = Some((goal_bytes, shorter));
                if parking.plan(*group, &self.census, *stay_ms, wanted_bytes) {
                    break;
                }
            }
        }
    }

    fn disturb(&mut self, trim: impl Fn()) -> Result<(), Error> {
        if let Some((parking, group)) =
            self.parking.as_ref().filter(|_| Instant::now() >= self.next_disturbance)
        {
            let spent = || thread_cpu() + parking.guests_cpu();
            let before = spent();
            trim();
            parking.disturb(*group, fastrand::u8(..4) == 0)?;
            self.next_disturbance =
                Instant::now() + DISTURBED_PERIOD.max((spent() - before) * DISTURBED_SHARE);
        }
        self.period = self.period.min(DISTURBED_PERIOD.max(self.next_disturbance - Instant::now()));
        Ok(())
    }

    fn burst_bytes(&self) -> u64 {
        BURST_BYTES * self.options.workers as u64
    }

    fn reserve_bytes(&self) -> u64 {
        self.machine_bytes / RESERVE_SHARE
    }

    /// The guests are held when the machine has only this much left.
    fn margin_bytes(&self) -> u64 {
        self.reserve_bytes()
            + self.burst_bytes().clamp(self.reserve_bytes(), self.machine_bytes / 6)
            + self.refaults.wanted_bytes()
    }

    fn is_machine_short(&self, spare_bytes: u64) -> bool {
        spare_bytes < self.margin_bytes() + self.lead_bytes(self.machine_bytes)
    }

    /// The size at which the workers begin to park, for the budget's sake.
    fn harmless_bytes(&self) -> u64 {
        let Limit { start_bytes, most_bytes, .. } = self.budget();
        start_bytes - self.lead_bytes(most_bytes)
    }

    fn budget(&self) -> Limit {
        let most_bytes = self.options.memory_budget_bytes.unwrap_or(u64::MAX);
        let ample_bytes = most_bytes / HEADROOM_SHARE;
        let headroom_bytes = self.burst_bytes().clamp(ample_bytes / 2, ample_bytes);
        Limit { start_bytes: most_bytes - headroom_bytes, most_bytes, is_budget: true }
    }

    fn limit(&self, spare_bytes: u64) -> Limit {
        // A small run is not what has filled the machine, and ending it would free little.
        let [start_bytes, most_bytes] =
            [self.margin_bytes(), self.reserve_bytes()].map(|left_bytes| {
                self.used_bytes
                    .saturating_add(spare_bytes)
                    .saturating_sub(left_bytes)
                    .max(self.reserve_bytes())
            });
        let budget = self.budget();
        Limit {
            start_bytes: start_bytes.min(budget.start_bytes),
            most_bytes: most_bytes.min(budget.most_bytes),
            is_budget: budget.most_bytes <= most_bytes,
        }
    }

    fn is_census_due(&mut self, spare_bytes: u64, is_awaited: bool) -> bool {
        let is_short = self.is_machine_short(spare_bytes);
        if !is_short && self.options.memory_budget_bytes.is_none() {
            return false;
        }
        let start_bytes = self.harmless_bytes().max(self.retry_bytes);
        let is_alarmed = is_short || self.used_bytes + self.growth_bytes > start_bytes;
        is_awaited
            || self.measured_at.elapsed()
                >= self.census_cost * if is_alarmed { ALARMED_SHARE } else { CALM_SHARE }
    }

    fn hidden_bytes(&self) -> u64 {
        self.parking.as_ref().map_or(0, |(parking, _)| parking.hidden_bytes())
    }

    fn take_census(&mut self, spare_bytes: u64) {
        let (started, hidden_bytes) = (thread_cpu(), self.hidden_bytes());
        let harmless_bytes =
            if self.is_machine_short(spare_bytes) { 0 } else { self.harmless_bytes() };
        let used_bytes =
            self.census.measure(harmless_bytes.saturating_sub(hidden_bytes)) + hidden_bytes;
        // A census that is long after the last says nothing of how far the run gets between two that are not.
        if self.has_been_short {
            let grown_bytes = used_bytes.saturating_sub(self.used_bytes);
            self.stride_bytes = grown_bytes.max(self.stride_bytes - self.stride_bytes / 4);
        }
        self.used_bytes = used_bytes;
        // A census that meets many new processes costs more than the next one will.
        self.census_cost = (thread_cpu() - started).min(2 * self.census_cost);
        (self.measured_at, self.growth_bytes) = (Instant::now(), 0);
    }

    fn make_room(&mut self, limit: Limit, trim: impl Fn()) -> Result<(), Error> {
        let shared = self.parking.as_ref().map(|(parking, _)| parking.shared());
        let _no_errands = shared.as_ref().map(|shared| shared.parking_turn.write());
        let _hold = self.parking.as_ref().map(|(parking, _)| parking.hold());
        trim();
        self.workers_goal = None;
        self.collect();
        self.census.read_engine();
        self.used_bytes = self.census.total_bytes() + self.hidden_bytes();
        self.park(limit)?;
        self.park_until_within(limit)?;
        self.retry_bytes = match self.used_bytes > limit.start_bytes.midpoint(limit.goal_bytes()) {
            true => self.used_bytes.midpoint(limit.most_bytes),
            false => 0,
        };
        if self.is_lenient && limit.is_budget {
            return Ok(());
        }
        // Somebody else may have freed memory meanwhile.
        let most_bytes = limit.most_bytes.max(self.limit(self.gauge.read().spare_bytes).most_bytes);
        match self.used_bytes > most_bytes || self.is_thrashing(limit) {
            true => Err(self.out_of_memory(limit)),
            false => Ok(()),
        }
    }

    /// A guest may grow, fork or exit after its visit and before it is held. So a run is left above its limit only if
    /// a census has found it there both before and after a try that parked nothing.
    fn park_until_within(&mut self, limit: Limit) -> Result<(), Error> {
        let mut was_in_vain = false;
        for _ in 0..MAX_TRIES {
            if self.used_bytes <= limit.most_bytes {
                break;
            }
            let before_bytes = self.used_bytes;
            self.used_bytes = self.census.measure_exactly() + self.hidden_bytes();
            if was_in_vain
                && self.used_bytes.abs_diff(before_bytes) < limit.most_bytes / STEADY_SHARE
            {
                break;
            }
            was_in_vain = self.park(limit)? == 0 && self.park_forks(limit)? == 0;
        }
        Ok(())
    }

    /// The last resort, for a process that has forked while the run was too large. Returns how many pages it has parked.
    fn park_forks(&mut self, limit: Limit) -> Result<u64, Error> {
        let Some((parking, group)) = &self.parking else { return Ok(0) };
        if self.used_bytes <= limit.most_bytes
            || parking.store_bytes() / MAX_STORE_FACTOR >= limit.most_bytes
        {
            return Ok(0);
        }
        parking.plan_for_forks(*group, &self.census);
        parking.finish_round()?;
        // What the visited processes share has changed, and only a new census asks that.
        let pages = self.collect();
        self.used_bytes = self.census.measure_exactly() + self.hidden_bytes();
        Ok(pages)
    }

    /// Returns how many pages it has parked.
    fn park(&mut self, limit: Limit) -> Result<u64, Error> {
        let short_of = |share| limit.most_bytes - limit.most_bytes / share;
        let rounds = STAYS_MS.map(|stay_ms| (stay_ms, limit.goal_bytes(), limit.goal_bytes()));
        let last_rounds = SHORT_STAYS_MS.map(|stay_ms| (stay_ms, short_of(64), short_of(32)));
        let mut pages = 0;
        for (stay_ms, enough_bytes, goal_bytes) in rounds.into_iter().chain(last_rounds) {
            if let Some((parking, group)) = &mut self.parking
                && self.used_bytes > enough_bytes
                && parking.store_bytes() / MAX_STORE_FACTOR < limit.most_bytes
                && parking.plan(*group, &self.census, stay_ms, self.used_bytes - goal_bytes)
            {
                parking.finish_round()?;
                pages += self.collect();
            }
        }
        Ok(pages)
    }

    fn is_thrashing(&mut self, limit: Limit) -> bool {
        let Some((parking, _)) = &self.parking else { return false };
        let restless_pages = parking.restless_pages;
        if restless_pages - self.last_review.restless_pages
            <= limit.most_bytes / PAGE_BYTES * MAX_TURNOVERS
        {
            return false;
        }
        let (all_cpu, parking_cpu) =
            (guests::live_cpu() + guests::reaped_cpu(), parking.guests_cpu());
        let before = std::mem::replace(
            &mut self.last_review,
            Review { restless_pages, all_cpu, parking_cpu },
        );
        parking_cpu.saturating_sub(before.parking_cpu)
            > all_cpu.saturating_sub(before.all_cpu) * THRASHING_PERCENT / 100
    }

    fn out_of_memory(&self, limit: Limit) -> Error {
        let cached_bytes = if limit.is_budget { 0 } else { self.refaults.wanted_bytes() };
        let used_bytes = self.used_bytes + cached_bytes;
        let (mut needed_bytes, mut all_bytes, mut takers) = (used_bytes, used_bytes, String::new());
        if let Some((parking, group)) = &self.parking {
            needed_bytes += parking.pages().bytes(RESTLESS_RETURNS);
            all_bytes += parking.pages().bytes(0);
            takers = describe(parking.programs(*group, &self.census));
        }
        let problem = match limit.is_budget {
            true => format!("its `memory_budget` is {} MiB", limit.most_bytes >> 20),
            false => "this machine has hardly any left".into(),
        };
        let error = if limit.is_budget { Error::OverBudget } else { Error::Machine };
        error(format!(
            "out of memory: the run needs about {} MiB in {} processes ({} MiB with no page parked), and {problem}{takers}; \
             look for a program that grows without end, or allow the run more",
            needed_bytes >> 20,
            self.census.guest_count(),
            all_bytes >> 20,
        ))
    }
}

/// Names the programs that take most, as a clause of the message.
fn describe(takers: Vec<Taker>) -> String {
    let mut programs = BTreeMap::<_, Vec<_>>::new();
    takers.iter().for_each(|taker| programs.entry(&taker.program).or_default().push(taker));
    let total_bytes = |takers: &[&Taker]| takers.iter().map(|taker| taker.bytes).sum::<u64>();
    let least_bytes = takers.iter().map(|taker| taker.bytes).sum::<u64>() / NAMED_SHARE;
    let mut programs =
        Vec::from_iter(programs.into_values().filter(|takers| total_bytes(takers) > least_bytes));
    programs.sort_by_key(|takers| Reverse(total_bytes(takers)));
    String::from_iter(programs.iter().take(NAMED_PROGRAMS).filter_map(|takers| {
        let (largest, mib) =
            (takers.iter().max_by_key(|taker| taker.bytes)?, total_bytes(takers) >> 20);
        let who = match (&largest.program, takers.len()) {
            (Some(program), 1) => format!("`{program}` takes {mib} MiB"),
            (Some(program), count) => format!("`{program}` takes {mib} MiB in {count} processes"),
            (None, _) => format!("pipes, sockets and shared memory take {mib} MiB"),
        };
        Some(match (&largest.host[..], takers.len()) {
            ("", _) => format!("; {who}"),
            (host, 1) => format!("; {who} on host {host}"),
            (host, _) => format!("; {who}, up to {} MiB on host {host}", largest.bytes >> 20),
        })
    }))
}
