//! A worker takes some hosts from the agenda, lets them run one after another on its processor,
//! and passes on the packets and records that they leave.

use std::mem::take;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::time::Duration;

use rustix::thread::futex;
use tidelock_protocol::mailbox::{Bell, Mailbox, Order, Processes, Report};
use tidelock_protocol::{HostId, Instant, Span, prefetch};

use crate::agenda::Turn;
use crate::alarm::Alarm;
use crate::cores;
use crate::crew::{Crew, Seat};
use crate::shared::Key;
use crate::spares::Spares;
use crate::transit::Train;
use crate::{Error, requests, traps};

pub struct Worker<'a> {
    crew: &'a Crew<'a>,
    index: usize,
    bell: Bell,
    turns: Vec<Turn>,
    /// The mailbox of each of those turns.
    mailboxes: Vec<Bell>,
    /// What to tell the agenda when the turns are over.
    expected: Vec<(HostId, Instant)>,
    stopped: Vec<(HostId, Instant)>,
    /// The real time that each turn took.
    costs: Vec<(HostId, Duration)>,
    to_rouse: Vec<usize>,
    /// What the hosts have sent in these turns.
    posted: Vec<Train>,
    spares: Spares,
    wakeups: u64,
    /// The parts so far of a program that the running host is sending to be patched.
    program: Vec<u8>,
}

const COST_OF_A_TURN: Duration = Duration::from_micros(15);
const COST_OF_A_RECORD: Duration = Duration::from_nanos(1200);

impl<'a> Worker<'a> {
    /// Pins the calling thread.
    pub fn new(crew: &'a Crew<'a>, index: usize) -> Self {
        cores::pin(None, &[crew.cores.of(index)]);
        let bell = crew.shared.bell_of_worker(index);
        let (turns, expected, stopped, costs, to_rouse, posted, spares, wakeups) =
            Default::default();
        Self {
            crew,
            index,
            bell,
            turns,
            mailboxes: Vec::new(),
            expected,
            stopped,
            costs,
            to_rouse,
            posted,
            spares,
            wakeups,
            program: Vec::new(),
        }
    }

    pub fn run(&mut self) -> Result<(), Error> {
        self.wait_for_processes_to_start()?;
        self.pin_packs();
        if self.index == 0 {
            self.crew.starting.add(crate::guests::live_cpu);
        }
        while self.next_turns()? {
            self.wakeups += self.turns.len() as u64;
            self.take_turns(false)?;
        }
        self.crew.wakeups.fetch_add(self.wakeups, Relaxed);
        self.take_last_turns()
    }

    fn take_last_turns(&mut self) -> Result<(), Error> {
        let crew = self.crew;
        let worker_of = |host: HostId| match crew.roster.pack_of(host) {
            Some(pack) => pack.worker,
            None => host.index() % crew.cores.all().len(),
        };
        let own = Vec::from_iter(crew.world.hosts().filter(|&host| worker_of(host) == self.index));
        let horizon = crew.agenda.end();
        let last = |&host| Turn { host, horizon, lone_horizon: horizon, echo: Span::MAX };
        for hosts in own.chunks(Processes::MAILBOXES_PER_PACK as usize) {
            self.turns = hosts.iter().map(last).collect();
            self.take_turns(true)?;
        }
        Ok(())
    }

    fn pin_packs(&self) {
        for pack in self.crew.roster.packs_of(self.index) {
            let pid = self.crew.shared.mailbox(&mut Key::new(pack)).report.pid;
            cores::pin_guest(pid, self.crew.cores.of(self.index));
        }
    }

    fn wait_for_processes_to_start(&self) -> Result<(), Error> {
        let started = &self.crew.shared.switchboard().processes_started;
        let look_for_abort = futex::Timespec { tv_sec: 0, tv_nsec: 20_000_000 };
        loop {
            let count = started.load(Acquire);
            if count == self.crew.roster.processes.count() {
                let _pass_it_on = futex::wake(started, futex::Flags::empty(), i32::MAX as u32);
                return Ok(());
            }
            let _look_again =
                futex::wait(started, futex::Flags::empty(), count, Some(&look_for_abort));
            self.crew.check()?;
        }
    }

    /// Reports on the last turns, and waits for new ones. False when the run is at its end.
    fn next_turns(&mut self) -> Result<bool, Error> {
        let crew = self.crew;
        let agenda = &crew.agenda;
        self.turns.clear();
        self.stopped.drain(..).for_each(|(host, at)| agenda.stop(host, at));
        self.expected.drain(..).for_each(|(host, at)| agenda.expect(host, at));
        agenda.release(self.index, self.costs.drain(..));
        loop {
            agenda.claim(self.index, &mut self.turns, &mut self.to_rouse);
            self.to_rouse.drain(..).for_each(|worker| crew.alarms[worker].ring());
            crew.check()?;
            if !self.turns.is_empty() {
                return Ok(true);
            }
            if agenda.front() == Instant::NEVER {
                crew.alarms.iter().for_each(Alarm::ring);
                return Ok(false);
            }
            crew.idling.time(|| crew.alarms[self.index].wait(!crew.cores.is_crowded()));
        }
    }

    /// Brings each pack's hosts together, and gives them its mailboxes from the first on.
    fn deal_mailboxes(&mut self) {
        let roster = self.crew.roster;
        if roster.processes.packs > 0 {
            self.turns.sort_unstable_by_key(|turn| roster.bell_of(turn.host));
        }
        self.mailboxes.clear();
        for turns in self.turns.chunk_by(|a, b| roster.bell_of(a.host) == roster.bell_of(b.host)) {
            let first = roster.bell_of(turns[0].host).0;
            self.mailboxes.extend((first..).take(turns.len()).map(Bell));
        }
    }

    fn take_turns(&mut self, is_last: bool) -> Result<(), Error> {
        let started = traps::wall_clock();
        self.deal_mailboxes();
        let (turns, mailboxes) = (take(&mut self.turns), take(&mut self.mailboxes));
        let crew = self.crew;
        let transit = |turn: &Turn| crew.hosts[turn.host.index()].transit.lock();
        let bell_of = |turn: &Turn| crew.roster.bell_of(turn.host);
        for (turn, &mailbox) in turns.iter().zip(&mailboxes) {
            prefetch::value(&crew.hosts[turn.host.index()]);
            crew.shared.prefetch_mailbox(mailbox);
        }
        turns.iter().for_each(|turn| transit(turn).prefetch_top());
        self.prefetch_mail(turns[0], mailboxes[0]);
        for (index, &turn) in turns.iter().enumerate() {
            let next = turns.get(index + 1);
            next.into_iter().for_each(|&next| self.prefetch_mail(next, mailboxes[index + 1]));
            self.give_order(turn, mailboxes[index], next.map_or(self.bell, bell_of), is_last);
        }
        let mut holder = 0;
        loop {
            traps::arm(crew.shared.switchboard().setup.uses_cpuid_faulting);
            self.crew.shared.ring(bell_of(&turns[holder]), self.bell);
            let ringer = self.crew.shared.wait(self.bell);
            self.crew.check()?;
            let passed = mailboxes[holder..].iter().position(|&mailbox| mailbox == ringer);
            holder += passed.ok_or_else(|| self.crew.damaged(turns[holder].host))?;
            if !self.serve(turns[holder].host)? {
                break;
            }
        }
        mailboxes.iter().for_each(|&mailbox| crew.shared.prefetch_mailbox(mailbox));
        turns.iter().try_for_each(|turn| self.hear_report(turn.host))?;
        self.route();
        self.scale_costs_to(traps::wall_clock() - started);
        if crew.shared.switchboard().setup.is_profiled {
            turns.iter().zip(&mailboxes).for_each(|(turn, &it)| self.count_ticks(turn.host, it));
        }
        (self.turns, self.mailboxes) = (turns, mailboxes);
        Ok(())
    }

    fn count_ticks(&self, host: HostId, mailbox: Bell) {
        let totals = &mut self.crew.findings.lock().ticks[host.index()];
        for (total, more) in totals.iter_mut().zip(self.crew.shared.take_ticks(mailbox)) {
            *total += more;
        }
    }

    /// The hosts ran back to back, so only their total time is known. Until now each cost is a guess.
    fn scale_costs_to(&mut self, total: Duration) {
        let guessed: Duration = self.costs.iter().map(|&(_, guess)| guess).sum();
        let factor = total.div_duration_f64(guessed);
        self.costs.iter_mut().for_each(|(_, cost)| *cost = cost.mul_f64(factor));
    }

    fn prefetch_mail(&self, Turn { host, horizon, .. }: Turn, mailbox: Bell) {
        let bytes = self.crew.hosts[host.index()].transit.lock().prefetch_due(horizon);
        self.crew.shared.prefetch_inbox(mailbox, bytes.min(4096));
    }

    fn give_order(
        &mut self,
        Turn { host, horizon, lone_horizon, echo }: Turn,
        mailbox: Bell,
        next: Bell,
        is_last: bool,
    ) {
        let crew = self.crew;
        let cpu = crew.cores.of(self.index);
        let Seat { key, cpu: host_cpu } = &mut *crew.hosts[host.index()].seat.lock();
        let is_packed = crew.roster.processes.pack_at(mailbox).is_some();
        *key = Key::new(mailbox);
        let mailbox = crew.shared.mailbox(key);
        if !is_packed && host_cpu.replace(cpu as u32) != Some(cpu as u32) {
            cores::pin_guest(mailbox.report.pid, cpu);
        }
        let (is_last, worker, cpu) = (is_last.into(), self.bell, cpu as u32);
        mailbox.order = Order {
            horizon,
            echo,
            is_last,
            has_more_packets: 0,
            has_request: 0,
            host,
            next,
            worker,
            cpu,
        };
        let mut transit = crew.hosts[host.index()].transit.lock();
        crew.deliver(host, &mut transit, mailbox, &mut self.spares);
        mailbox.order.horizon = transit.next_arrival().clamp(horizon, lone_horizon);
    }

    /// Does what a host asks for in the middle of its turn. False if its turn is over.
    fn serve(&mut self, host: HostId) -> Result<bool, Error> {
        let crew = self.crew;
        let mut seat = crew.hosts[host.index()].seat.lock();
        let mailbox = crew.shared.mailbox(&mut seat.key);
        if mailbox.report.status == Report::CANNOT_BE_PACKED {
            return Err(crew.cannot_pack(host, mailbox.report.obstacle));
        }
        if mailbox.report.status != Report::NEEDS_EXCHANGE {
            let name = crew.world.name(host);
            return crew.on_inputs.time(|| {
                requests::serve(crew.shared, crew.inputs, name, mailbox, &mut self.program)
            });
        }
        self.collect(host, mailbox)?;
        self.route();
        if mailbox.inbox.contents().is_empty() {
            crew.deliver(
                host,
                &mut crew.hosts[host.index()].transit.lock(),
                mailbox,
                &mut self.spares,
            );
        }
        Ok(true)
    }

    fn hear_report(&mut self, host: HostId) -> Result<(), Error> {
        let crew = self.crew;
        let mut seat = crew.hosts[host.index()].seat.lock();
        let mailbox = crew.shared.mailbox(&mut seat.key);
        self.costs.push((host, COST_OF_A_TURN + COST_OF_A_RECORD * mailbox.report.records));
        self.collect(host, mailbox)?;
        let Report { status, time, obstacle, .. } = mailbox.report;
        if obstacle != 0 && mailbox.order.is_last != 0 {
            crew.findings.lock().unpackable.push(host);
        }
        match status {
            Report::PAUSED if time >= mailbox.order.horizon => {
                self.expected
                    .push((host, crew.hosts[host.index()].transit.lock().next_event(time)));
            }
            Report::STOPPED => self.stopped.push((host, time)),
            _ => return Err(crew.damaged(host)),
        }
        Ok(())
    }

    fn route(&mut self) {
        let transit =
            |train: &Train| self.crew.hosts[train.head.destination.index()].transit.lock();
        self.posted.iter().for_each(|train| transit(train).prefetch_end());
        for train in self.posted.drain(..) {
            let head = train.head;
            if transit(&train).add(train) {
                self.expected.push((head.destination, head.arrival));
            }
        }
    }

    /// Empties a host's outbox and records.
    fn collect(&mut self, host: HostId, mailbox: &mut Mailbox) -> Result<(), Error> {
        let crew = self.crew;
        let mut outbox = mailbox.outbox.contents();
        while let Some(train) = Train::take(&mut outbox, &mut self.spares) {
            let destination = crew.hosts.get(train.head.destination.index());
            prefetch::value(destination.ok_or_else(|| crew.damaged(host))?);
            self.posted.push(train);
        }
        mailbox.outbox.clear();
        if std::mem::take(&mut mailbox.report.has_frames) != 0 {
            let frames = mailbox.records.contents();
            crew.in_sink.time(|| (crew.sink)(host, frames)).map_err(Error::Trace)?;
            mailbox.records.clear();
        }
        Ok(())
    }
}
