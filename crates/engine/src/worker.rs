//! A worker thread. In a loop, it claims a batch of turns from the scheduler, writes a command and
//! the due packets into each host's mailbox, and rings the first host's doorbell. The hosts run one
//! after another on the worker's processor, and the last one wakes the worker. It then moves the
//! packets that they have sent to their destinations' inbound queues, and their trace records to
//! the sink.

use std::mem::take;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidelock_protocol::mailbox::{Doorbell, Mailbox, Processes, TurnCommand, TurnReport};
use tidelock_protocol::{HostId, Instant, Span, prefetch};

use crate::beats::{Holder, Metronome};
use crate::cores;
use crate::crowding::Mover;
use crate::inbound::Due;
use crate::parker::Parker;
use crate::peers::Peers;
use crate::router::Router;
use crate::run_state::{MailboxAccess, RunState};
use crate::scheduler::Turn;
use crate::shared_memory::MailboxKey;
use crate::spool::Deferral;
use crate::{Change, Error, requests, traps};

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
    /// The [`TurnCommand::trusted_peer`] of each of the turns.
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
const COST_OF_A_TURN: Duration = Duration::from_micros(15);
const COST_OF_A_RECORD: Duration = Duration::from_nanos(1200);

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

    pub fn run(&mut self) -> Result<(), Error> {
        let state = self.state;
        self.mover.forker = state.shared.meet_forker(self.doorbell, state.cores.of(self.index));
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
    fn take_all_turns(&mut self) -> Result<(), Error> {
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

    fn take_last_turns(&mut self) -> Result<(), Error> {
        let state = self.state;
        let worker_of = |host: HostId| {
            state.placement.pack_of(host).unwrap_or(host.index()) % state.cores.workers()
        };
        let own = Vec::from_iter(state.world.hosts().filter(|&host| worker_of(host) == self.index));
        let horizon = state.end();
        if !state.is_interrupted() {
            state.early_starts.check_end(horizon)?;
            if own.iter().any(|host| state.hosts[host.index()].inbound.lock().reached > horizon) {
                return Err(Change::RunNoHostAhead.into());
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
    fn next_turns(&mut self) -> Result<bool, Error> {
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

    fn take_turns(&mut self, is_last: bool) -> Result<(), Error> {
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

    /// Extends the `turns` of clients until one of their [`Peers`] could reach them.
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

    /// Finds and prefetches the packets for the turn with this `index` in the batch.
    fn take_due(&mut self, index: usize, Turn { host, horizon, .. }: Turn, mailbox: Doorbell) {
        let (slot, due) =
            (&self.state.hosts[host.index()], &mut self.due[index % (TURNS_AHEAD + 1)]);
        slot.inbound.lock().take_due(horizon, due);
        let bytes = due.prefetch().min(4096);
        self.state.shared.prefetch_inbox(mailbox, bytes);
        if self.state.transcripts.is_some() {
            slot.access.lock().unwritten.prefetch_room(bytes);
        }
    }

    fn write_command(
        &mut self,
        index: usize,
        Turn { host, horizon, lone_horizon, min_reply_delay, .. }: Turn,
        mailbox: Doorbell,
        next: Doorbell,
        is_last: bool,
    ) {
        let state = self.state;
        let cpu = state.cores.of(self.index);
        let MailboxAccess {
            key, cpu: host_cpu, is_trimmable, beats, unwritten, kept, peers, ..
        } = &mut *state.hosts[host.index()].access.lock();
        let last_cpu = match state.placement.processes.pack_at(mailbox) {
            None => host_cpu.replace(cpu as u32),
            // A pack's first mailbox names its process.
            Some(pack) if mailbox == state.placement.doorbell_of(host) => {
                state.pack_cpus[pack].lock().replace(cpu as u32)
            }
            Some(_) => Some(cpu as u32),
        };
        (*key, *is_trimmable) = (MailboxKey::new(mailbox), false);
        let mailbox = state.shared.mailbox(key);
        if last_cpu != Some(cpu as u32) {
            cores::pin_guest(mailbox.report.pid, cpu);
        }
        let (is_last, worker, cpu) = (is_last.into(), self.doorbell, cpu as u32);
        mailbox.report.status = TurnReport::NOT_YET;
        *mailbox.beats.get_mut() = beats.count();
        mailbox.command = TurnCommand {
            horizon,
            min_reply_delay,
            is_last,
            errand: 0,
            has_more_packets: 0,
            has_request: 0,
            drops_packets: 0,
            reaches_shell: 0,
            host,
            trusted_peer: self.trusted_peers[index],
            next,
            worker,
            cpu,
        };
        let due = &mut self.due[index % (TURNS_AHEAD + 1)];
        let next_arrival = state.deliver(host, due, mailbox, (unwritten, kept, peers));
        if let Some(transcripts) = state.transcripts.filter(|_| is_last != 0) {
            transcripts.end_packets(host, take(unwritten));
        }
        // A host that runs alone may go on past `horizon`, but not past a packet that it lacks.
        mailbox.command.horizon = next_arrival.clamp(horizon, lone_horizon);
        mailbox.command.reaches_shell = (mailbox.command.horizon > state.shell_time()).into();
    }

    /// Does what a host asks for in the middle of its turn. False if its turn is over.
    fn serve(&mut self, host: HostId) -> Result<bool, Error> {
        let state = self.state;
        let slot = &state.hosts[host.index()];
        let MailboxAccess { key, unwritten, kept, peers, .. } = &mut *slot.access.lock();
        let mailbox = state.shared.mailbox(key);
        if matches!(mailbox.report.status, TurnReport::PAUSED | TurnReport::STOPPED) {
            return Ok(false);
        }
        if mailbox.report.status == TurnReport::CANNOT_BE_PACKED {
            return Err(state.cannot_pack(host, mailbox.report.obstacle));
        }
        if mailbox.report.status == TurnReport::NEEDS_WORK_MEASURED {
            return state.measurer.serve(state, host, kept, mailbox).map(|()| true);
        }
        if mailbox.report.status == TurnReport::TELLS_SHELL {
            self.collect(host, mailbox, peers)?;
            self.router.route(&mut self.expected)?;
            return state.tell_shell(host, mailbox).map(|()| true);
        }
        if mailbox.report.status != TurnReport::NEEDS_EXCHANGE {
            let (name, began) = (state.world.name(host), traps::wall_clock());
            let served = state.on_inputs.time(|| {
                requests::serve(state.shared, state.inputs, name, mailbox, &mut self.program)
            });
            self.on_requests += traps::wall_clock() - began;
            return served;
        }
        self.collect(host, mailbox, peers)?;
        self.router.route(&mut self.expected)?;
        if mailbox.inbox.contents().is_empty() && mailbox.command.has_more_packets != 0 {
            let due = &mut self.due[0];
            slot.inbound.lock().take_due(Instant::ZERO, due);
            due.prefetch();
            state.deliver(host, due, mailbox, (unwritten, kept, peers));
        }
        Ok(true)
    }

    fn read_report(&mut self, turn: Turn, chain: Duration) -> Result<(), Error> {
        let (state, host) = (self.state, turn.host);
        let access = &mut *state.hosts[host.index()].access.lock();
        access.beats.add(chain);
        access.is_trimmable = true;
        let mailbox = state.shared.mailbox(&mut access.key);
        self.records += u64::from(mailbox.report.records);
        self.costs.push((host, COST_OF_A_TURN + COST_OF_A_RECORD * mailbox.report.records));
        self.collect(host, mailbox, &mut access.peers)?;
        let TurnReport { status, time, obstacle, client_sockets, .. } = mailbox.report;
        if obstacle != 0 && !std::mem::replace(&mut access.is_unpackable, true) {
            state.findings.lock().unpackable.push(host);
        }
        if turn.since < state.hosts[host.index()].start_window_end {
            self.starts.push((self.costs.len() - 1, turn.since..mailbox.command.horizon));
        }
        if self.is_early {
            state.early_starts.note_end_of_turn(turn, mailbox.command.horizon)?;
        }
        let horizon = mailbox.command.horizon;
        let reached = match status {
            TurnReport::PAUSED if time >= horizon => {
                self.paused.push((host, time.min(state.next_turn_for_shell(horizon))));
                horizon
            }
            TurnReport::STOPPED => {
                self.stopped.push((host, time));
                horizon.min(time + Span::from_nanos(1))
            }
            _ => return Err(state.damaged(host)),
        };
        if !state.bets.are_made() || turn.since == Instant::NEVER {
            return Ok(());
        }
        access.peers.note_sockets(client_sockets, turn.since);
        let mut inbound = state.hosts[host.index()].inbound.lock();
        if horizon < turn.horizon && status == TurnReport::PAUSED {
            // The host has written to a new peer, whose reply may precede what is left in the inbox.
            let left = mailbox.inbox.contents();
            self.router.post(left).ok_or_else(|| state.damaged(host))?;
            inbound.requeue_overflow();
            access.kept.take_back(left.len());
            if let Some(transcripts) = state.transcripts {
                transcripts.take_back(host, &mut access.unwritten, left.len());
            }
        }
        inbound.reached = inbound.reached.max(reached);
        if inbound.next_arrival() < reached && !state.is_interrupted() {
            return Err(state.bets.lose());
        }
        Ok(())
    }

    /// Stores a host's records, or leaves that to a worker that has nothing else to do.
    fn pass_on(&self, host: HostId, frames: &[u8]) -> Result<(), Error> {
        let state = self.state;
        if self.may_defer
            && let Some(helper) = state.scheduler.spare_worker()
            && let Deferral::Accepted { wants_help } = state.spool.defer(host, frames)
        {
            wants_help.then(|| state.parkers[helper].unpark());
            return Ok(());
        }
        state.store(host, frames)
    }

    /// Empties a host's outbox and records.
    fn collect(
        &mut self,
        host: HostId,
        mailbox: &mut Mailbox,
        peers: &mut Peers,
    ) -> Result<(), Error> {
        let state = self.state;
        self.router.post(mailbox.outbox.contents()).ok_or_else(|| state.damaged(host))?;
        if state.bets.follows_peers() {
            peers.note_sent(state.world, host, mailbox.outbox.contents());
        }
        mailbox.outbox.clear();
        if std::mem::take(&mut mailbox.report.has_frames) != 0 {
            self.pass_on(host, mailbox.records.contents())?;
            mailbox.records.clear();
            if state.follows_output {
                state.observers.drain_echo(mailbox);
            }
        }
        Ok(())
    }
}
