//! Lets idle workers start hosts whose start time is still beyond their horizon.
//!
//! A real program computes for long before it first sends, and hosts that start at different times
//! would do that one after another. So an idle worker bets that no packet, notice or end of the run
//! will reach a host before its start is over, and gives it that turn early. The turn ends with the
//! host's *start window*, or sooner if a reply to it could arrive.
//!
//! The bet is checked exactly. If it holds, the host has had the same inputs as in any schedule. If not,
//! the attempt ends with [`LostBet::EarlyStart`], and begins again with no bets. That is costly, so bets
//! are made only while starts are slow and nobody has sent to a host that had yet to start.
//! See journal/early-starts.md.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tidelock_protocol::world::World;
use tidelock_protocol::world::lifecycle::Effect;
use tidelock_protocol::{HostId, Instant, Span};

use crate::attempted::Abort;
use crate::scheduler::{AtomicInstant, Scheduler, Turn};
use crate::traps::wall_clock;
use crate::{LostBet, Options};

/// Runtimes load for about a second, and many programs first send at their first tick.
const START_WINDOW: Span = Span::from_secs(2);
/// How far beyond the LBTS a host may be started early.
const MIN_LEAD: Span = Span::from_millis(100);
const MAX_LEAD: Span = Span::from_secs(60);
/// The mean real time of a start from which bets are made.
const SLOW_START: Duration = Duration::from_millis(10);
/// A lost bet costs all the real time so far, which may be this many times what the starts take.
const MAX_STAKE: u32 = 4;

pub struct EarlyStarts {
    /// By host.
    hosts: Vec<Start>,
    /// No start window ends later.
    pub last_window_end: Instant,
    /// The hosts that may be started early, in the order of their starts.
    candidates: Vec<HostId>,
    progress: Mutex<Progress>,
    /// Whether starts are slow, and candidates are left. This spares idle workers the lock.
    is_promising: AtomicBool,
    /// Whether some host was sent a packet before its start.
    is_unwise: AtomicBool,
    /// No early turn has been allowed beyond this time.
    furthest: AtomicInstant,
    /// A disturbed run is a test, and bets whatever starts cost.
    is_disturbed: bool,
    began: Duration,
}

struct Start {
    /// When the host's first process starts, or zero if it is no candidate.
    at: Instant,
    /// The first arrival before the end of its start window.
    first_arrival: AtomicInstant,
    /// Its early turn has taken for granted that nothing arrives before this.
    reached: AtomicInstant,
}

#[derive(Default)]
struct Progress {
    /// How many candidates have been considered.
    passed: usize,
    /// How many have started, and the real time that this took.
    started: u32,
    cost: Duration,
}

/// Returns the last start that a run may compute in advance. A pause before that prevents it.
pub fn last_early_start(world: World<'_>, options: Options) -> Option<Instant> {
    start_times(world, options).into_iter().filter(|&at| at > Instant::ZERO + MIN_LEAD).max()
}

/// Returns each host's start time, or zero if it expects a notice or the run makes no bets.
fn start_times(world: World<'_>, options: Options) -> Vec<Instant> {
    if !options.makes_bets || options.workers == 1 || options.strict_lockstep {
        return vec![Instant::ZERO; world.host_count()];
    }
    let mut times = vec![Instant::NEVER; world.host_count()];
    let mut first_departure = Instant::NEVER;
    for host in world.hosts() {
        let plan = world.plan(host);
        first_departure =
            plan.absences.first().map_or(Instant::NEVER, |first| first.from).min(first_departure);
        let first = plan.processes.iter().map(|process| process.start).min();
        times[host.index()] = times[host.index()].min(first.unwrap_or(Instant::ZERO));
        for collection in &plan.collections {
            match &collection.effect {
                Effect::Start(waiters) => {
                    waiters.iter().for_each(|waiter| times[waiter.index()] = Instant::ZERO);
                }
                Effect::BeginFaults => times.fill(Instant::ZERO),
                Effect::EndRun(_) => {}
            }
        }
    }
    // A host that leaves tells others so.
    for time in times.iter_mut().filter(|time| first_departure < **time + START_WINDOW) {
        *time = Instant::ZERO;
    }
    times
}

impl EarlyStarts {
    pub fn new(world: World<'_>, options: Options) -> Self {
        let times = start_times(world, options);
        let mut candidates =
            Vec::from_iter(world.hosts().filter(|host| times[host.index()] > Instant::ZERO));
        candidates.sort_by_key(|host| times[host.index()]);
        let start = |at| Start {
            at,
            first_arrival: AtomicInstant::new(Instant::NEVER),
            reached: AtomicInstant::new(Instant::ZERO),
        };
        let last_start = candidates.last().map(|host| times[host.index()]);
        Self {
            last_window_end: last_start.map_or(Instant::ZERO, |at| at + START_WINDOW),
            hosts: times.into_iter().map(start).collect(),
            candidates,
            progress: Mutex::default(),
            is_promising: options.is_disturbed.into(),
            is_unwise: false.into(),
            furthest: AtomicInstant::new(Instant::ZERO),
            is_disturbed: options.is_disturbed,
            began: wall_clock(),
        }
    }

    /// Returns the end of the host's start window. Arrivals and turns before it must be noted.
    pub fn window_end(&self, host: HostId) -> Instant {
        let at = self.hosts[host.index()].at;
        if at == Instant::ZERO { at } else { at + START_WINDOW }
    }

    /// Returns an early turn for a `worker` that has nothing else to do, if one is worth the risk.
    pub fn claim(&self, scheduler: &Scheduler, worker: usize) -> Option<Turn> {
        if !self.is_promising.load(Relaxed) || self.is_unwise.load(Relaxed) {
            return None;
        }
        let (mut progress, lbts) = (self.progress.lock(), scheduler.lbts());
        let start = |host: HostId| &self.hosts[host.index()];
        let reach = scheduler.end().min(lbts + MAX_LEAD);
        let in_reach = self.candidates.partition_point(|&host| start(host).at < reach);
        let prize = progress.cost / progress.started.max(1) * in_reach as u32;
        while progress.passed < in_reach
            && (self.is_disturbed || wall_clock() - self.began <= prize * MAX_STAKE)
        {
            let host = self.candidates[progress.passed];
            progress.passed += 1;
            if start(host).at > lbts + MIN_LEAD
                && let Some(turn) =
                    scheduler.claim_early(worker, host, start(host).at..self.window_end(host))
            {
                self.furthest.raise(turn.lone_horizon);
                return Some(turn);
            }
        }
        if progress.passed == self.candidates.len() {
            self.is_promising.store(false, Relaxed);
        }
        None
    }

    /// Notes that a turn of `host` has `covered` some time up to or in its start window, and `took` so
    /// long. Returns whether idle workers should now look for early turns.
    ///
    /// The `scheduler` learns which turns may be long: the host's first, and all in the window if starts are slow.
    /// A script that fetches something first, as Tor's do, starts its program in a later one.
    pub fn note_cost(
        &self,
        scheduler: &Scheduler,
        host: HostId,
        covered: Range<Instant>,
        took: Duration,
    ) -> bool {
        let at = self.hosts[host.index()].at;
        if covered.end <= at {
            scheduler.expect_slow_start(host, at + Span::from_nanos(1));
            return false;
        }
        let mut progress = self.progress.lock();
        progress.started += u32::from(covered.contains(&at));
        progress.cost += took;
        let are_slow = self.is_disturbed || progress.cost >= SLOW_START * progress.started.max(1);
        if are_slow {
            scheduler.expect_slow_start(host, self.window_end(host));
        }
        let is_promising =
            are_slow && progress.passed < self.candidates.len() && !self.is_unwise.load(Relaxed);
        self.is_promising.store(is_promising, Relaxed);
        is_promising
    }

    #[cold]
    pub fn note_arrival(&self, host: HostId, arrival: Instant) -> Result<(), Abort> {
        let start = &self.hosts[host.index()];
        if arrival < start.at && !self.is_unwise.load(Relaxed) {
            self.is_unwise.store(true, Relaxed);
        }
        start.first_arrival.lower(arrival);
        start.check()
    }

    /// Notes the `horizon` with which an early turn has ended.
    pub fn note_end_of_turn(&self, turn: Turn, horizon: Instant) -> Result<(), Abort> {
        let start = &self.hosts[turn.host.index()];
        // Even if the host did nothing, the scheduler has not heeded earlier arrivals meanwhile.
        start.reached.raise(horizon.max(turn.since));
        start.check()
    }

    /// Fails if an early turn has passed the `end` of the run. All turns must be over.
    pub fn check_end(&self, end: Instant) -> Result<(), Abort> {
        let is_lost =
            self.furthest.get() > end && self.hosts.iter().any(|start| start.reached.get() > end);
        if is_lost { Err(LostBet::EarlyStart.into()) } else { Ok(()) }
    }

    /// Whether some early turn is not yet known to be a true one, when all hosts have got to `now`.
    pub fn is_any_host_ahead_of(&self, now: Instant) -> bool {
        self.furthest.get() > now
    }
}

impl Start {
    /// The router and the host's worker each store one of the two times first, so one of them sees both.
    fn check(&self) -> Result<(), Abort> {
        if self.first_arrival.get() < self.reached.get() {
            Err(LostBet::EarlyStart.into())
        } else {
            Ok(())
        }
    }
}
