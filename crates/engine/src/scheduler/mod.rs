//! Decides which hosts may run, and how far in virtual time. This is conservative parallel
//! discrete-event simulation: a host never runs past a time at which a packet could still reach it,
//! so nothing is ever rolled back.
//!
//! # The safety argument
//!
//! Every path through the network is at least as long as the sender's `uplink` plus the receiver's
//! `downlink`. So picture one point, the *core*, that every packet crosses:
//!
//! ```text
//!   sender ──uplink──► core ──downlink──► receiver
//! ```
//!
//! Here the two words stand for latencies only. The time that a packet spends queued for a link's
//! bandwidth is worked out by the hosts, and can only make it later.
//!
//! 1. A host sends nothing before its next event, which is a timer, a runnable thread or the
//!    arrival of a packet. So no packet that it has yet to send reaches the core before `next event
//!    + uplink`. That is the host's **earliest output time** (EOT).
//! 2. The smallest EOT of all hosts is the **LBTS**, the lower bound on time stamp. No unsent
//!    packet reaches the core before it.
//! 3. So every packet that arrives at a host before `LBTS + downlink` has already been sent, and is
//!    in the host's inbound queue. That time is the host's **horizon**. Its **turn** is to process
//!    all of its events before the horizon.
//!
//! A host thus sees the same packets in the same order, whichever worker runs it and wherever its
//! horizons fall. That is why the number of workers can't change a result. The host with the
//! smallest EOT can always advance by the **lookahead**, the smallest uplink plus the smallest
//! downlink, so the run can't deadlock.
//!
//! A worker must keep to one order: it calls [`Scheduler::expect`] for the packets that its hosts
//! have sent *before* it calls [`Scheduler::release`] for those hosts. Until then a running host
//! counts with the EOT that it had when its turn began, so the LBTS can't pass a packet that is
//! still in a worker's hands.
//!
//! # Refinements
//!
//! - A host isn't run as soon as it may be, but only when it is about to hold the LBTS back. It is
//!   then **runnable**. A host behind a 200 ms link is woken about once in 400 ms of virtual time.
//! - A host that is alone in its worker's batch may run on towards the LBTS of the *other* hosts
//!   ([`Turn::lone_horizon`]). If it sends a packet meanwhile, it pulls its own horizon in to the
//!   earliest time at which a reply could arrive.
//! - There is no barrier and no global lock. Each worker has a [`run_queue`], and publishes that
//!   queue's smallest EOT in [`bounds`], from which any worker computes the LBTS.
//! - The hosts of a pack share a real process, so they move between workers together. Each pack has
//!   a run queue of its own, from which one worker at a time takes hosts.
//! - On one worker, each of the network's [`regions`] has a run queue and a safe time of its own.
//! - [`Scheduler::claim_early`] gives a turn that this argument doesn't cover. Its caller checks that.
//! - `--strict-lockstep` is the simple reference. It takes every uplink and downlink as zero, and
//!   advances all hosts in common windows of the smallest link's latency.
//!
//! This file decides what is safe. [`balance`] decides what is quick, and can't change a result.

mod balance;
mod bounds;
mod regions;
mod run_queue;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tidelock_protocol::{HostId, Instant, Span};

use self::balance::{Balancer, Batch};
pub use self::bounds::AtomicInstant;
use self::bounds::PublishedBounds;
pub use self::regions::{MAX_REGIONS, Regions};
use self::run_queue::{Dispatch, QueuedHost, RunQueue};

/// Lower bounds on the two halves of any path from and to one host.
#[derive(Clone, Copy, Debug, Default)]
pub struct Latency {
    pub uplink: Span,
    pub downlink: Span,
}

/// Permission for one host to process all of its events before `horizon`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    pub host: HostId,
    /// The time of the host's first event.
    pub since: Instant,
    pub horizon: Instant,
    /// A later horizon, which holds as long as the host sends nothing and no packet is on its way
    /// to it.
    pub lone_horizon: Instant,
    /// The least time from the arrival of a packet that this host sends to the arrival of any
    /// packet that it causes in return.
    pub min_reply_delay: Span,
    /// No bet may take the horizon beyond this.
    pub limit: Instant,
}

pub struct Scheduler {
    /// One for each worker, followed by one for each pack or region. To avoid
    /// deadlock, a thread that holds one lock never blocks on another, except that a worker takes
    /// its own and then a pack's.
    queues: Vec<Mutex<RunQueue>>,
    /// For the queue of each pack, the worker that last chose it.
    last_worker: Vec<AtomicU32>,
    /// For each host, the index of its run queue. It changes only while both the old and the new
    /// queue are locked.
    queue_of_host: Vec<AtomicU32>,
    bounds: PublishedBounds,
    balancer: Balancer,
    regions: Option<Regions>,
    /// No packet takes less time than this, and every turn advances its host by at least this much.
    lookahead: Span,
    min_uplink: Span,
    /// By host.
    latencies: Vec<Latency>,
    /// The end of the window, in strict lockstep.
    window_end: Option<AtomicInstant>,
    /// No horizon lies beyond this: the next pause, or else the end of the run.
    end: AtomicInstant,
    end_of_run: AtomicInstant,
    has_stopped_host: AtomicBool,
    /// An upper bound on how far one host's clock can be ahead of another's.
    stop_delay: Span,
    /// Serializes calls of [`Self::stop`].
    stopping: Mutex<()>,
}

/// The index of a run queue, and its lock.
type LockedQueue<'a> = (usize, MutexGuard<'a, RunQueue>);

struct OwnQueues<'a> {
    movable: LockedQueue<'a>,
    pack: Option<LockedQueue<'a>>,
}

impl OwnQueues<'_> {
    /// Fills `batch` from both queues, beginning with the one whose waiting hosts have the smaller
    /// EOT.
    fn start(&mut self, batch: &mut Batch) {
        let (movable, Some((_, pack))) = (&mut self.movable.1, &mut self.pack) else {
            return self.movable.1.start(batch);
        };
        let is_urgent = movable.summary().waiting < pack.summary().waiting;
        let order = if is_urgent { [movable, pack] } else { [pack, movable] };
        order.into_iter().for_each(|queue| queue.start(batch));
    }
}

/// The run queue of the first region follows that of the one worker.
const FIRST_REGION: usize = 1;
/// Bounds a lone host's turn, so that the progress bar keeps moving.
const MAX_LONE_TURN: Span = Span::from_secs(1);

/// Returns for how long a run with these links goes on after a host has [stopped](Scheduler::stop).
pub fn stop_delay(
    uplinks: impl Iterator<Item = Span>,
    downlinks: impl Iterator<Item = Span>,
) -> Span {
    uplinks.max().unwrap_or_default() + downlinks.max().unwrap_or_default()
}

impl Scheduler {
    pub fn new(
        latencies: &[Latency],
        end: Instant,
        workers: usize,
        pack_of: impl Fn(HostId) -> Option<usize>,
        is_strict: bool,
    ) -> Self {
        let uplinks = || latencies.iter().map(|latency| latency.uplink);
        let downlinks = || latencies.iter().map(|latency| latency.downlink);
        let least = [uplinks().min(), downlinks().min()].map(Option::unwrap_or_default);
        let smallest_link = least.into_iter().filter(|&latency| latency > Span::ZERO).min();
        let lookahead =
            if is_strict { smallest_link.unwrap_or_default() } else { least[0] + least[1] };
        assert!(lookahead > Span::ZERO || latencies.is_empty(), "time could not pass");
        let pack_of = |host| pack_of(HostId(host));
        let hosts = 0..latencies.len() as u32;
        let queues = workers + hosts.clone().filter_map(pack_of).max().map_or(0, |last| last + 1);
        let first_queue =
            |host| pack_of(host).map_or(host as usize % workers, |pack| workers + pack);
        let scheduler = Self {
            queues: (0..queues).map(|queue| Mutex::new(RunQueue::new(queue >= workers))).collect(),
            last_worker: (0..queues)
                .map(|queue| AtomicU32::new((queue % workers) as u32))
                .collect(),
            queue_of_host: hosts.map(|host| AtomicU32::new(first_queue(host) as u32)).collect(),
            bounds: PublishedBounds::new(workers, queues),
            balancer: Balancer::new(workers, lookahead),
            regions: None,
            lookahead,
            min_uplink: least[0],
            latencies: latencies.into(),
            window_end: is_strict.then(|| AtomicInstant::new(Instant::ZERO)),
            end: AtomicInstant::new(end),
            end_of_run: AtomicInstant::new(end),
            has_stopped_host: false.into(),
            stop_delay: stop_delay(uplinks(), downlinks()),
            stopping: Mutex::default(),
        };
        for (id, &latency) in (0..).map(HostId).zip(latencies) {
            let latency = if is_strict { Latency::default() } else { latency };
            scheduler
                .queue_of(id)
                .1
                .adopt(id, QueuedHost::new(latency, scheduler.balancer.first_estimate()));
            scheduler.expect(id, Instant::ZERO);
        }
        scheduler
    }

    /// For one worker. A host may then be ahead of another by more than the [`stop_delay`], so the caller must check
    /// that none has passed an early end.
    pub fn with_regions(latencies: &[Latency], end: Instant, regions: Regions) -> Self {
        let scheduler = Self::new(latencies, end, 1, |host| Some(regions.of(host)), false);
        Self { regions: Some(regions), ..scheduler }
    }

    /// Returns a function that gives, for any host, a time before which each of its packets has been
    /// [expected](Self::expect) by now.
    pub fn safe_horizons(&self) -> impl Fn(HostId) -> Instant {
        let lbts = self.lbts();
        move |host| {
            let own = |regions: &Regions| {
                regions.safe_time(regions.of(host), |region| self.bound_of(region)).0
            };
            self.regions.as_ref().map_or(lbts, own) + self.latencies[host.index()].downlink
        }
    }

    fn bound_of(&self, region: usize) -> Instant {
        self.bounds.read(FIRST_REGION + region).lbts
    }

    /// [`Instant::NEVER`] once no host has an event left before the end.
    pub fn lbts(&self) -> Instant {
        self.bounds.lbts()
    }

    /// Returns a time that the LBTS can't pass until `host` has been given a packet with this `arrival`,
    /// unless the host has stopped or the run ends first.
    pub fn delivered_by(&self, host: HostId, arrival: Instant) -> Instant {
        arrival + self.latencies[host.index()].uplink
    }

    pub fn end(&self) -> Instant {
        self.end.get()
    }

    pub fn has_stopped_host(&self) -> bool {
        self.has_stopped_host.load(Relaxed)
    }

    /// Whether the run goes on after [`Self::end`].
    pub fn will_only_pause(&self) -> bool {
        self.end() < self.end_of_run.get()
    }

    /// Has the run seem to end `at` that time. No host may be running or have passed it. The events that
    /// an earlier pause hid must be [expected](Self::expect) again.
    pub fn pause_at(&self, at: Instant) {
        self.end.set(at.min(self.end_of_run.get()));
        self.window_end.iter().for_each(|end| end.set(Instant::ZERO));
        self.queues.iter().for_each(|queue| queue.lock().forget_safe_time());
    }

    /// The time to which a host's downlink is added to give its horizon: the LBTS, or in strict
    /// lockstep the end of the current window.
    fn safe_time(&self) -> Instant {
        let lbts = self.lbts();
        match &self.window_end {
            Some(end) if lbts < end.get() => end.get(),
            Some(end) => end.raise(lbts + self.lookahead),
            None => lbts,
        }
    }

    /// Locks the queue that `host` is on. The host may be stolen while we wait for the lock, so
    /// this checks again and retries.
    fn queue_of(&self, host: HostId) -> LockedQueue<'_> {
        let home = || self.queue_of_host[host.index()].load(Relaxed) as usize;
        loop {
            let worker = home();
            let queue = self.queues[worker].lock();
            if home() == worker {
                return (worker, queue);
            }
        }
    }

    fn lock(&self, queue: usize) -> LockedQueue<'_> {
        (queue, self.queues[queue].lock())
    }

    /// Locks the queue of the free pack that `worker` had best run.
    fn choose_pack(&self, worker: usize, safe_time: Instant) -> Option<LockedQueue<'_>> {
        let rank = |&queue: &usize| {
            let would_move = self.last_worker[queue].load(Relaxed) != worker as u32;
            self.bounds.read(queue).waiting + self.lookahead * u64::from(would_move) / 2
        };
        loop {
            let (number, queue) =
                self.lock(self.bounds.runnable_packs(safe_time).min_by_key(rank)?);
            if !queue.is_taken() {
                self.last_worker[number].store(worker as u32, Relaxed);
                return Some((number, queue));
            }
        }
    }

    /// Returns the queue of a `host` that the worker runs, which it locks if need be.
    fn holding<'a, 'b>(
        &'b self,
        own: &'a mut OwnQueues<'b>,
        host: HostId,
    ) -> &'a mut LockedQueue<'b> {
        match self.queue_of_host[host.index()].load(Relaxed) as usize {
            queue if queue == own.movable.0 => &mut own.movable,
            pack => own.pack.get_or_insert_with(|| self.lock(pack)),
        }
    }

    fn publish(&self, own: &mut OwnQueues<'_>) {
        for (number, queue) in own.pack.iter_mut().chain([&mut own.movable]) {
            self.bounds.publish(*number, queue.summary());
        }
    }

    /// Notes that `host` has an event at time `at`: the arrival of a packet, or the next event that
    /// it reported at the end of its turn.
    pub fn expect(&self, host: HostId, at: Instant) {
        let (worker, mut queue) = self.queue_of(host);
        if at < self.end()
            && let Some(entry) = queue.expect(host, at)
        {
            self.bounds.add(worker, entry);
        }
    }

    /// Notes that a running `host` is starting a slow program, so that any of its turns may take very long `until` that time.
    pub fn expect_slow_start(&self, host: HostId, until: Instant) {
        self.queue_of(host).1.expect_slow_start(host, until);
    }

    /// Ends the run early, because a running host has stopped at time `at`, for instance with a
    /// named error. Other hosts may already be past `at`, by amounts that depend on real time. So
    /// all of them run on to `at + stop_delay`, which none has reached and which depends only on
    /// the scenario.
    pub fn stop(&self, host: HostId, at: Instant) {
        let _one_at_a_time = self.stopping.lock();
        self.queue_of(host).1.retire(host);
        self.has_stopped_host.store(true, Relaxed);
        let end = self.end.lower(self.end_of_run.lower(at + self.stop_delay));
        for (worker, queue) in self.queues.iter().enumerate() {
            let mut queue = queue.lock();
            queue.forget_from(end);
            self.bounds.publish(worker, queue.summary());
        }
    }

    /// Ends the turns of a worker's hosts, each given with the real time that it took. The worker
    /// must already have called [`Self::expect`] for their packets and their next events.
    pub fn release(&self, worker: usize, turns: impl IntoIterator<Item = (HostId, Duration)>) {
        let mut own = OwnQueues { movable: self.lock(worker), pack: None };
        let mut total = Duration::ZERO;
        for (id, took) in turns {
            let learn = |estimate, covered, round_trip| {
                self.balancer.learn(estimate, took, covered, round_trip)
            };
            self.holding(&mut own, id).1.release(id, learn);
            total += took;
        }
        self.publish(&mut own);
        self.balancer.measure_speed(total, || self.lbts());
    }

    /// Fills `turns` with runnable hosts for `worker`, and `to_wake` with the idle workers that now
    /// have work too. A worker that gets no turns is marked as idle.
    pub fn claim(&self, worker: usize, turns: &mut Vec<Turn>, to_wake: &mut Vec<usize>) {
        let movable = self.lock(worker);
        let (pack, safe_time) = if let Some(regions) = &self.regions {
            let (region, safe_time) = regions.choose(|region| self.bound_of(region));
            (Some(self.lock(FIRST_REGION + region)), safe_time)
        } else {
            let safe_time = self.safe_time();
            (self.choose_pack(worker, safe_time), safe_time)
        };
        let mut own = OwnQueues { movable, pack };
        let waiting = |(queue, _): &LockedQueue<'_>| self.bounds.read(*queue).waiting;
        let own_eot = own.pack.iter().map(waiting).fold(waiting(&own.movable), Instant::min);
        let batch =
            self.balancer.fill_batch(&self.bounds, worker, own_eot, safe_time, |from, batch| {
                match from == worker {
                    true => own.start(batch),
                    false => self.steal(worker, &mut own.movable.1, from, batch),
                }
            });
        let lone_safe_time = match batch.dispatches[..] {
            [Dispatch { host, .. }] if self.window_end.is_none() => {
                let (number, queue) = self.holding(&mut own, host);
                let others = self.safe_time_without(*number).min(queue.summary().waiting);
                others.clamp(safe_time, safe_time + MAX_LONE_TURN)
            }
            _ => safe_time,
        };
        // The end must be read after the LBTS: `stop` lowers the end before it lets the LBTS rise,
        // so in this order no horizon passes the new end.
        let end = self.end();
        turns.extend(batch.dispatches.iter().map(|&Dispatch { host, downlink, since, until }| {
            Turn {
                host,
                since,
                horizon: end.min(until).min(safe_time + downlink),
                lone_horizon: end.min(until).min(lone_safe_time + downlink),
                min_reply_delay: self.min_uplink + downlink,
                limit: end.min(until),
            }
        }));
        self.publish(&mut own);
        self.bounds.set_idle(worker, turns.is_empty());
        drop(own);
        // Read the LBTS again. A worker that raised it just now may not have seen that this one is
        // idle, and so may not have woken it.
        self.wake(to_wake);
    }

    /// The safe time of the hosts on a `queue`, as far as the other queues set it.
    fn safe_time_without(&self, queue: usize) -> Instant {
        let Some(regions) = &self.regions else { return self.bounds.lbts_without(queue) };
        let own = queue - FIRST_REGION;
        let bound = |region| if region == own { Instant::NEVER } else { self.bound_of(region) };
        regions.safe_time(own, bound).0
    }

    /// Adds to `to_wake` the idle workers that have work.
    pub fn wake(&self, to_wake: &mut Vec<usize>) {
        balance::wake(&self.bounds, self.safe_time(), self.balancer.active(), to_wake);
    }

    /// Returns the idle worker that is least likely to be needed for hosts.
    pub fn spare_worker(&self) -> Option<usize> {
        self.bounds.workers().rfind(|&worker| self.bounds.is_idle(worker))
    }

    /// Gives an idle `worker` a turn of `host` through `window`, whatever the LBTS is, unless the host is
    /// packed, running or past the window's start. The run is void if a packet for the host turns out to
    /// arrive before the turn's first event, or before the horizon with which it ends.
    pub fn claim_early(&self, worker: usize, host: HostId, window: Range<Instant>) -> Option<Turn> {
        let ((from, mut queue), mut own) = loop {
            let (from, queue) = self.queue_of(host);
            let own = self.queues[worker].try_lock();
            if own.is_some() || from == worker {
                break ((from, queue), own);
            }
            drop(queue);
            std::thread::yield_now();
        };
        let is_movable = self.bounds.workers().contains(&from);
        let queued = is_movable.then(|| queue.take_out(host, window.start))??;
        let own = own.as_mut().unwrap_or(&mut queue);
        let Dispatch { downlink, since, until, .. } = own.start_early(host, queued, window.end);
        self.queue_of_host[host.index()].store(worker as u32, Relaxed);
        self.bounds.publish(worker, own.summary());
        self.bounds.publish(from, queue.summary());
        self.bounds.set_idle(worker, false);
        let (lone_horizon, min_reply_delay) = (self.end().min(until), self.min_uplink + downlink);
        Some(Turn {
            host,
            since,
            horizon: Instant::ZERO,
            lone_horizon,
            min_reply_delay,
            limit: Instant::ZERO,
        })
    }

    /// Moves runnable hosts from the `other` worker's queue to `own`, and adds them to `batch`.
    /// Does nothing if the other queue is locked. The thief's bound is published before the
    /// victim's, so the hosts always count towards the LBTS.
    fn steal(&self, worker: usize, own: &mut RunQueue, other: usize, batch: &mut Batch) {
        let Some(mut queue) = self.queues[other].try_lock() else { return };
        let before = batch.dispatches.len();
        queue.migrate(batch, own);
        for &Dispatch { host, .. } in &batch.dispatches[before..] {
            self.queue_of_host[host.index()].store(worker as u32, Relaxed);
        }
        self.bounds.publish(worker, own.summary());
        self.bounds.publish(other, queue.summary());
    }
}
