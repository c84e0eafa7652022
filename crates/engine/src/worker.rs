//! A worker thread. In a loop, it claims a batch of turns from the scheduler, writes a command and
//! the due packets into each host's mailbox, and rings the first host's doorbell. The hosts run one
//! after another on the worker's processor, and the last one wakes the worker. It then moves the
//! packets that they have sent to their destinations' inbound queues, and their trace records to
//! the sink.

use std::mem::take;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::time::Duration;

use rustix::thread::futex;
use tidelock_protocol::mailbox::{Doorbell, Mailbox, Processes, TurnCommand, TurnReport};
use tidelock_protocol::{HostId, Instant, Span, prefetch};

use crate::beats::{Holder, Metronome};
use crate::buffer_pool::BufferPool;
use crate::cores;
use crate::inbound::PacketBatch;
use crate::parker::Parker;
use crate::run_state::{MailboxAccess, RunState};
use crate::scheduler::Turn;
use crate::shared_memory::MailboxKey;
use crate::{Error, requests, traps};

pub struct Worker<'a> {
    state: &'a RunState<'a>,
    index: usize,
    doorbell: Doorbell,
    turns: Vec<Turn>,
    /// The mailbox of each of those turns.
    mailboxes: Vec<Doorbell>,
    /// The events to report to the scheduler when the turns are over: arrivals of packets, and the
    /// hosts' own next events.
    expected: Vec<(HostId, Instant)>,
    stopped: Vec<(HostId, Instant)>,
    /// The real time that each turn took.
    costs: Vec<(HostId, Duration)>,
    to_wake: Vec<usize>,
    /// Packets that the hosts have sent in these turns, and that are not yet in an inbound queue.
    posted: Vec<(HostId, PacketBatch)>,
    buffers: BufferPool,
    wakeups: u64,
    /// The parts so far of a program that the running host is sending to be patched.
    program: Vec<u8>,
}

/// A worker adds to the run's shared count only when it has this many.
const WAKEUPS_PER_REPORT: u64 = 256;
const COST_OF_A_TURN: Duration = Duration::from_micros(15);
const COST_OF_A_RECORD: Duration = Duration::from_nanos(1200);

impl<'a> Worker<'a> {
    /// Pins the calling thread.
    pub fn new(state: &'a RunState<'a>, index: usize) -> Self {
        cores::pin(None, &[state.cores.of(index)]);
        let doorbell = state.shared.doorbell_of_worker(index);
        let (turns, expected, stopped, costs, to_wake, posted, buffers, wakeups) =
            Default::default();
        Self {
            state,
            index,
            doorbell,
            turns,
            mailboxes: Vec::new(),
            expected,
            stopped,
            costs,
            to_wake,
            posted,
            buffers,
            wakeups,
            program: Vec::new(),
        }
    }

    pub fn run(&mut self) -> Result<(), Error> {
        self.wait_for_processes_to_start()?;
        self.pin_packs();
        if self.index == 0 {
            self.state.starting.add(crate::guests::live_cpu);
        }
        while self.next_turns()? {
            self.wakeups += self.turns.len() as u64;
            if self.wakeups >= WAKEUPS_PER_REPORT {
                self.state.wakeups.fetch_add(take(&mut self.wakeups), Relaxed);
            }
            self.take_turns(false)?;
        }
        self.state.wakeups.fetch_add(self.wakeups, Relaxed);
        self.take_last_turns()
    }

    fn take_last_turns(&mut self) -> Result<(), Error> {
        let state = self.state;
        let worker_of = |host: HostId| match state.placement.pack_of(host) {
            Some(pack) => pack.worker,
            None => host.index() % state.cores.all().len(),
        };
        let own = Vec::from_iter(state.world.hosts().filter(|&host| worker_of(host) == self.index));
        let horizon = state.scheduler.end();
        let last =
            |&host| Turn { host, horizon, lone_horizon: horizon, min_reply_delay: Span::MAX };
        for hosts in own.chunks(Processes::MAILBOXES_PER_PACK as usize) {
            self.turns = hosts.iter().map(last).collect();
            self.take_turns(true)?;
        }
        Ok(())
    }

    fn pin_packs(&self) {
        for pack in self.state.placement.packs_of(self.index) {
            let pid = self.state.shared.mailbox(&mut MailboxKey::new(pack)).report.pid;
            cores::pin_guest(pid, self.state.cores.of(self.index));
        }
    }

    fn wait_for_processes_to_start(&self) -> Result<(), Error> {
        let started = &self.state.shared.control_block().processes_started;
        let look_for_abort = futex::Timespec { tv_sec: 0, tv_nsec: 20_000_000 };
        loop {
            let count = started.load(Acquire);
            if count == self.state.placement.processes.count() {
                let _pass_it_on = futex::wake(started, futex::Flags::empty(), i32::MAX as u32);
                return Ok(());
            }
            let _look_again =
                futex::wait(started, futex::Flags::empty(), count, Some(&look_for_abort));
            self.state.check()?;
        }
    }

    /// Reports on the last turns, and waits for new ones. False when the run is at its end.
    fn next_turns(&mut self) -> Result<bool, Error> {
        let state = self.state;
        let scheduler = &state.scheduler;
        self.turns.clear();
        self.stopped.drain(..).for_each(|(host, at)| scheduler.stop(host, at));
        self.expected.drain(..).for_each(|(host, at)| scheduler.expect(host, at));
        scheduler.release(self.index, self.costs.drain(..));
        loop {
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
        let (turns, mailboxes) = (take(&mut self.turns), take(&mut self.mailboxes));
        let state = self.state;
        let inbound = |turn: &Turn| state.hosts[turn.host.index()].inbound.lock();
        let doorbell_of = |turn: &Turn| state.placement.doorbell_of(turn.host);
        for (turn, &mailbox) in turns.iter().zip(&mailboxes) {
            prefetch::value(&state.hosts[turn.host.index()]);
            state.shared.prefetch_mailbox(mailbox);
        }
        turns.iter().for_each(|turn| inbound(turn).prefetch_top());
        self.prefetch_packets(turns[0], mailboxes[0]);
        for (index, &turn) in turns.iter().enumerate() {
            let next = turns.get(index + 1);
            next.into_iter().for_each(|&next| self.prefetch_packets(next, mailboxes[index + 1]));
            self.write_command(
                turn,
                mailboxes[index],
                next.map_or(self.doorbell, doorbell_of),
                is_last,
            );
        }
        let mut holder = 0;
        loop {
            traps::arm(state.shared.control_block().setup.uses_cpuid_faulting);
            self.state.shared.ring(doorbell_of(&turns[holder]), self.doorbell);
            let ringer = metronome.wait(state.shared, self.doorbell, || {
                let at =
                    mailboxes.iter().position(|&mailbox| !state.shared.is_turn_over(mailbox))?;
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
        turns.iter().try_for_each(|turn| self.read_report(turn.host, metronome.elapsed()))?;
        self.route();
        self.scale_costs_to(metronome.elapsed());
        if state.shared.control_block().setup.is_profiled {
            turns.iter().zip(&mailboxes).for_each(|(turn, &it)| self.count_ticks(turn.host, it));
        }
        (self.turns, self.mailboxes) = (turns, mailboxes);
        Ok(())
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

    fn prefetch_packets(&self, Turn { host, horizon, .. }: Turn, mailbox: Doorbell) {
        let bytes = self.state.hosts[host.index()].inbound.lock().prefetch_due(horizon);
        self.state.shared.prefetch_inbox(mailbox, bytes.min(4096));
    }

    fn write_command(
        &mut self,
        Turn { host, horizon, lone_horizon, min_reply_delay }: Turn,
        mailbox: Doorbell,
        next: Doorbell,
        is_last: bool,
    ) {
        let state = self.state;
        let cpu = state.cores.of(self.index);
        let MailboxAccess { key, cpu: host_cpu, beats, .. } =
            &mut *state.hosts[host.index()].access.lock();
        let is_packed = state.placement.processes.pack_at(mailbox).is_some();
        *key = MailboxKey::new(mailbox);
        let mailbox = state.shared.mailbox(key);
        if !is_packed && host_cpu.replace(cpu as u32) != Some(cpu as u32) {
            cores::pin_guest(mailbox.report.pid, cpu);
        }
        let (is_last, worker, cpu) = (is_last.into(), self.doorbell, cpu as u32);
        mailbox.report.status = TurnReport::NOT_YET;
        *mailbox.beats.get_mut() = beats.count();
        mailbox.command = TurnCommand {
            horizon,
            min_reply_delay,
            is_last,
            has_more_packets: 0,
            has_request: 0,
            host,
            next,
            worker,
            cpu,
        };
        let mut inbound = state.hosts[host.index()].inbound.lock();
        state.deliver(host, &mut inbound, mailbox, &mut self.buffers);
        // A host that runs alone may go on past `horizon`, but not past a packet that it lacks.
        mailbox.command.horizon = inbound.next_arrival().clamp(horizon, lone_horizon);
    }

    /// Does what a host asks for in the middle of its turn. False if its turn is over.
    fn serve(&mut self, host: HostId) -> Result<bool, Error> {
        let state = self.state;
        let mut access = state.hosts[host.index()].access.lock();
        let mailbox = state.shared.mailbox(&mut access.key);
        if mailbox.report.status == TurnReport::CANNOT_BE_PACKED {
            return Err(state.cannot_pack(host, mailbox.report.obstacle));
        }
        if mailbox.report.status != TurnReport::NEEDS_EXCHANGE {
            let name = state.world.name(host);
            return state.on_inputs.time(|| {
                requests::serve(state.shared, state.inputs, name, mailbox, &mut self.program)
            });
        }
        self.collect(host, mailbox)?;
        self.route();
        if mailbox.inbox.contents().is_empty() {
            state.deliver(
                host,
                &mut state.hosts[host.index()].inbound.lock(),
                mailbox,
                &mut self.buffers,
            );
        }
        Ok(true)
    }

    fn read_report(&mut self, host: HostId, chain: Duration) -> Result<(), Error> {
        let state = self.state;
        let access = &mut *state.hosts[host.index()].access.lock();
        access.beats.add(chain);
        let mailbox = state.shared.mailbox(&mut access.key);
        self.costs.push((host, COST_OF_A_TURN + COST_OF_A_RECORD * mailbox.report.records));
        self.collect(host, mailbox)?;
        let TurnReport { status, time, obstacle, .. } = mailbox.report;
        if obstacle != 0 && !std::mem::replace(&mut access.is_unpackable, true) {
            state.findings.lock().unpackable.push(host);
        }
        match status {
            TurnReport::PAUSED if time >= mailbox.command.horizon => {
                self.expected
                    .push((host, state.hosts[host.index()].inbound.lock().next_event(time)));
            }
            TurnReport::STOPPED => self.stopped.push((host, time)),
            _ => return Err(state.damaged(host)),
        }
        Ok(())
    }

    /// Adds the packets in `posted` to their destinations' inbound queues, and notes the arrivals
    /// of which the scheduler must be told.
    fn route(&mut self) {
        let inbound = |host: HostId| self.state.hosts[host.index()].inbound.lock();
        self.posted.iter().for_each(|&(destination, _)| inbound(destination).prefetch_end());
        for (destination, batch) in self.posted.drain(..) {
            let arrival = batch.arrival;
            if inbound(destination).add(batch) {
                self.expected.push((destination, arrival));
            }
        }
    }

    /// Empties a host's outbox and records.
    fn collect(&mut self, host: HostId, mailbox: &mut Mailbox) -> Result<(), Error> {
        let state = self.state;
        let mut outbox = mailbox.outbox.contents();
        while let Some((destination, batch)) = PacketBatch::take(&mut outbox, &mut self.buffers) {
            let slot = state.hosts.get(destination.index());
            prefetch::value(slot.ok_or_else(|| state.damaged(host))?);
            self.posted.push((destination, batch));
        }
        mailbox.outbox.clear();
        if std::mem::take(&mut mailbox.report.has_frames) != 0 {
            let frames = mailbox.records.contents();
            state.in_sink.time(|| (state.sink)(host, frames)).map_err(Error::Trace)?;
            state.transcripts.iter().for_each(|it| it.add_records(host, frames));
            mailbox.records.clear();
            if state.follows_output {
                state.observers.drain_echo(mailbox);
            }
        }
        Ok(())
    }
}
