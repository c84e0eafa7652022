//! A worker thread. In a loop, it claims a batch of turns from the scheduler, writes a command and
//! the due packets into each host's mailbox, and rings the first host's doorbell. The hosts run one
//! after another on the worker's processor, and the last one wakes the worker. It then moves the
//! packets that they have sent to their destinations' inbound queues, and their trace records to
//! the sink.

mod exchange;

use std::mem::take;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidelock_protocol::mailbox::{Doorbell, Processes};
use tidelock_protocol::{HostId, Instant, Span, prefetch};

use crate::attempted::Abort;
use crate::beats::{Holder, Metronome};
use crate::crowding::Mover;
use crate::inbound::Due;
use crate::parker::Parker;
use crate::router::Router;
use crate::run_state::RunState;
use crate::scheduler::Turn;
use crate::{LostBet, cores, traps};

pub struct Worker<'a> {
    state: &'a RunState<'a>,
    index: usize,
    doorbell: Doorbell,
    turns: Vec<Turn>,
    /// Whether the only turn is one of [`crate::early_starts`].
    is_early: bool,
    /// Whether the records of these turns may be left to another worker.
    may_defer: bool,
    /// The turns that began before the end of a start window, by their index, and what they covered.
    starts: Vec<(usize, Range<Instant>)>,
    /// The real time spent on these turns' requests, most of which no other host will repeat.
    on_requests: Duration,
    /// The real time of all turns since the last pause, less their requests, which restoring makes too.
    busy: Duration,
    /// The `TurnCommand::trusted_peer` of each of the turns.
    trusted_peers: Vec<HostId>,
    /// The hosts that have paused, and their own next events.
    paused: Vec<(HostId, Instant)>,
    /// The mailbox of each of the turns.
    mailboxes: Vec<Doorbell>,
    /// The events to report to the scheduler when the turns are over: arrivals of packets, and the
    /// hosts' own next events.
    expected: Vec<(HostId, Instant)>,
    stopped: Vec<(HostId, Instant)>,
    /// The real time that each turn took.
    costs: Vec<(HostId, Duration)>,
    to_wake: Vec<usize>,
    router: Router<'a>,
    mover: Mover<'a>,
    /// The packets of the turn whose command is being written, and of the next few.
    due: [Due; TURNS_AHEAD + 1],
    wakeups: u64,
    records: u64,
    /// The parts so far of a program that the running host is sending to be patched.
    program: Vec<u8>,
}

/// A worker adds to the run's shared counts only when it has this many wake-ups.
const WAKEUPS_PER_REPORT: u64 = 256;
/// Packets are prefetched so many turns before they are copied.
const TURNS_AHEAD: usize = 3;

impl<'a> Worker<'a> {
    /// Pins the calling thread.
    pub fn new(state: &'a RunState<'a>, index: usize) -> Self {
        cores::pin(None, &[state.cores.of(index)]);
        let doorbell = state.shared.doorbell_of_worker(index);
        let (turns, expected, stopped, costs, to_wake, due, wakeups) = Default::default();
        Self {
            state,
            index,
            doorbell,
            turns,
            is_early: false,
            may_defer: false,
            starts: Vec::new(),
            on_requests: Duration::ZERO,
            busy: Duration::ZERO,
            trusted_peers: Vec::new(),
            paused: Vec::new(),
            mailboxes: Vec::new(),
            expected,
            stopped,
            costs,
            to_wake,
            router: Router::new(state, index),
            mover: Mover::new(state.cores, index),
            due,
            wakeups,
            records: 0,
            program: Vec::new(),
        }
    }

    pub fn run(&mut self) -> Result<(), Abort> {
        let state = self.state;
        self.mover.forker = state.shared.meet_forker(self.doorbell, state.cores.of(self.index));
        // An abort ends that wait too, and rings only once.
        state.check()?;
        if let Some(snapshots) = state.snapshots {
            snapshots.restore(state, self.index, &mut self.router)?;
        }
        self.take_all_turns()?;
        while let Some(snapshots) = state.snapshots
            && snapshots.pause(state, self.index, take(&mut self.busy))?
        {
            self.take_all_turns()?;
        }
        state.leave_turns()?;
        self.take_last_turns()
    }

    /// Takes turns until the run has come to a pause, or to its end.
    fn take_all_turns(&mut self) -> Result<(), Abort> {
        while self.next_turns()? {
            self.wakeups += self.turns.len() as u64;
            if self.wakeups >= WAKEUPS_PER_REPORT {
                self.report_counts();
            }
            self.take_turns(false)?;
        }
        self.report_counts();
        Ok(())
    }

    fn take_last_turns(&mut self) -> Result<(), Abort> {
        let state = self.state;
        let worker_of = |host: HostId| {
            state.placement.pack_of(host).unwrap_or(host.index()) % state.cores.workers()
        };
        let own = Vec::from_iter(state.world.hosts().filter(|&host| worker_of(host) == self.index));
        let horizon = state.end();
        if !state.is_interrupted() {
            state.early_starts.check_end(horizon)?;
            if own.iter().any(|host| state.hosts[host.index()].inbound.lock().reached > horizon) {
                return Err(LostBet::PastTheEnd.into());
            }
        }
        let last = |&host| Turn {
            host,
            since: Instant::NEVER,
            horizon,
            lone_horizon: horizon,
            min_reply_delay: Span::MAX,
            limit: horizon,
        };
        for hosts in own.chunks(Processes::MAILBOXES_PER_PACK as usize) {
            self.turns = hosts.iter().map(last).collect();
            self.take_turns(true)?;
            hosts.iter().try_for_each(|&host| state.store(host, &[]))?;
        }
        Ok(())
    }

    /// Reports on the last turns, and waits for new ones. False when the run is at its end.
    fn next_turns(&mut self) -> Result<bool, Abort> {
        let state = self.state;
        let scheduler = &state.scheduler;
        self.turns.clear();
        self.is_early = false;
        self.stopped.drain(..).for_each(|(host, at)| scheduler.stop(host, at));
        self.expected.drain(..).for_each(|(host, at)| scheduler.expect(host, at));
        scheduler.release(self.index, self.costs.drain(..));
        let help_to_park = || state.parked.help(self.index, state.cores.of(self.index));
        if state.parked.has_calls() && scheduler.spare_worker().is_none() {
            help_to_park()?;
        }
        loop {
            if state.is_interrupted() {
                return Ok(false);
            }
            scheduler.claim(self.index, &mut self.turns, &mut self.to_wake);
            self.to_wake.drain(..).for_each(|worker| state.parkers[worker].unpark());
            state.check()?;
            if !self.turns.is_empty() {
                return Ok(true);
            }
            if scheduler.lbts() == Instant::NEVER {
                state.parkers.iter().for_each(Parker::unpark);
                return Ok(false);
            }
            if let Some(turn) = state.early_starts.claim(scheduler, self.index) {
                self.turns.push(turn);
                self.is_early = true;
                // This worker may just have been woken for work that it now leaves to others.
                scheduler.wake(&mut self.to_wake);
                self.to_wake.drain(..).for_each(|worker| state.parkers[worker].unpark());
                return Ok(true);
            }
            while !state.parkers[self.index].is_notified()
                && let Some(host) = state.spool.next_host()
            {
                state.store(host, &[])?;
            }
            while !state.parkers[self.index].is_notified() && help_to_park()? {}
            state.idling.time(|| state.parkers[self.index].park(!state.cores.is_crowded()));
        }
    }

    /// Sorts the turns so that each pack's hosts are adjacent, and gives those hosts the pack's
    /// mailboxes in order.
    fn assign_mailboxes(&mut self) {
        let placement = self.state.placement;
        if placement.processes.packs > 0 {
            self.turns.sort_unstable_by_key(|turn| placement.doorbell_of(turn.host));
        }
        self.mailboxes.clear();
        for turns in self
            .turns
            .chunk_by(|a, b| placement.doorbell_of(a.host) == placement.doorbell_of(b.host))
        {
            let first = placement.doorbell_of(turns[0].host).0;
            self.mailboxes.extend((first..).take(turns.len()).map(Doorbell));
        }
    }

    fn take_turns(&mut self, is_last: bool) -> Result<(), Abort> {
        let mut metronome = Metronome::start();
        self.assign_mailboxes();
        self.may_defer = self.turns.len() == 1 && !is_last;
        let (mut turns, mailboxes) = (take(&mut self.turns), take(&mut self.mailboxes));
        let state = self.state;
        let inbound = |turn: &Turn| state.hosts[turn.host.index()].inbound.lock();
        let doorbell_of = |turn: &Turn| state.placement.doorbell_of(turn.host);
        for (turn, &mailbox) in turns.iter().zip(&mailboxes) {
            prefetch::value(&state.hosts[turn.host.index()]);
            state.shared.prefetch_mailbox(mailbox);
        }
        turns.iter().for_each(|turn| inbound(turn).prefetch_start());
        self.bet_on_peers(&mut turns);
        for ahead in 0..turns.len() + TURNS_AHEAD {
            // What a stopped host has not been given by its last turn may have left the log.
            if let Some(&turn) = turns.get(ahead).filter(|_| !is_last) {
                self.take_due(ahead, turn, mailboxes[ahead]);
            }
            if let Some(index) = ahead.checked_sub(TURNS_AHEAD) {
                let next = turns.get(index + 1).map_or(self.doorbell, doorbell_of);
                self.write_command(index, turns[index], mailboxes[index], next, is_last);
            }
        }
        let mut holder = 0;
        loop {
            traps::arm(state.shared.control_block().setup.uses_cpuid_faulting);
            self.state.shared.ring(doorbell_of(&turns[holder]), self.doorbell);
            let ringer = metronome.wait(state.shared, self.doorbell, || {
                let at =
                    mailboxes.iter().position(|&mailbox| !state.shared.is_turn_over(mailbox))?;
                self.mover.in_turn(state.shared.running_process(doorbell_of(&turns[at])));
                Some(Holder { mailbox: mailboxes[at], process: doorbell_of(&turns[at]) })
            });
            self.state.check()?;
            let passed = mailboxes[holder..].iter().position(|&mailbox| mailbox == ringer);
            holder += passed.ok_or_else(|| self.state.damaged(turns[holder].host))?;
            if !self.serve(turns[holder].host)? {
                break;
            }
        }
        mailboxes.iter().for_each(|&mailbox| state.shared.prefetch_mailbox(mailbox));
        turns.iter().try_for_each(|turn| self.read_report(*turn, metronome.elapsed()))?;
        self.router.route(&mut self.expected)?;
        // Whoever sees a host's next event must find all that the host has sent before it.
        for (host, own) in self.paused.drain(..) {
            self.expected.push((host, state.hosts[host.index()].inbound.lock().next_event(own)));
        }
        self.scale_costs_to(metronome.elapsed());
        self.busy += metronome.elapsed().saturating_sub(self.on_requests);
        self.note_starts(metronome.elapsed());
        if state.shared.control_block().setup.is_profiled {
            turns.iter().zip(&mailboxes).for_each(|(turn, &it)| self.count_ticks(turn.host, it));
        }
        (self.turns, self.mailboxes) = (turns, mailboxes);
        self.mover.between_turns(metronome.now());
        Ok(())
    }

    /// Extends the `turns` of clients until one of their [peers](crate::peers) could reach them.
    fn bet_on_peers(&mut self, turns: &mut [Turn]) {
        let state = self.state;
        self.trusted_peers.clear();
        self.trusted_peers.extend(turns.iter().map(|turn| turn.host));
        if !state.bets.follows_peers() {
            return;
        }
        // This must be read first. A packet that a peer's queue lacks below then arrives after it.
        let safe_horizon = state.scheduler.safe_horizons();
        let first_event = |peer: HostId| {
            state.hosts[peer.index()].inbound.lock().first_known_event().min(safe_horizon(peer))
        };
        for (turn, trusted_peer) in turns.iter_mut().zip(&mut self.trusted_peers) {
            let peers = &state.hosts[turn.host.index()].access.lock().peers;
            if let Some((newest, horizon)) = peers.horizon(first_event)
                && let horizon = horizon.min(turn.limit)
                && horizon > turn.lone_horizon
            {
                (turn.horizon, turn.lone_horizon, *trusted_peer) = (horizon, horizon, newest);
                state.bets.note_extended_turn();
            }
        }
    }

    fn report_counts(&mut self) {
        self.state.wakeups.fetch_add(take(&mut self.wakeups), Relaxed);
        self.state.records.fetch_add(take(&mut self.records), Relaxed);
    }

    fn note_starts(&mut self, total: Duration) {
        let (state, on_requests) = (self.state, take(&mut self.on_requests));
        for (index, covered) in self.starts.drain(..) {
            let (host, cost) = self.costs[index];
            if state.early_starts.note_cost(
                &state.scheduler,
                host,
                covered,
                cost.min(total.saturating_sub(on_requests)),
            ) {
                state.parkers.iter().for_each(Parker::unpark);
            }
        }
    }

    fn count_ticks(&self, host: HostId, mailbox: Doorbell) {
        let totals = &mut self.state.findings.lock().ticks[host.index()];
        for (total, more) in totals.iter_mut().zip(self.state.shared.take_ticks(mailbox)) {
            *total += more;
        }
    }

    /// The hosts ran back to back, so only their total time was measured. This divides it among
    /// them in proportion to the guesses in `costs`.
    fn scale_costs_to(&mut self, total: Duration) {
        let guessed: Duration = self.costs.iter().map(|&(_, guess)| guess).sum();
        let factor = total.div_duration_f64(guessed);
        self.costs.iter_mut().for_each(|(_, cost)| *cost = cost.mul_f64(factor));
    }
}
