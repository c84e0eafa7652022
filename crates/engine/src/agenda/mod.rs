//! Which hosts may run, and how far.
//!
//! A host's latency has two parts: `out`, from it to the middle of the network, and `back`, from
//! there to it. Whatever it does next can't be *heard* in the middle before its next event plus
//! `out`. The earliest such time of all hosts is the **front**: no packet that is still unsent
//! can pass the middle before it. So any host may safely run up to the front plus its `back`, and
//! no host needs to run until it is about to hold the front up. Then it is **ripe**. One behind a
//! 200 ms link is woken once in 400 ms, and workers never meet at a barrier.
//!
//! A host that runs alone need not wait for itself. It may go on towards the front of the others,
//! until the first answer to anything that it sends could be back.
//!
//! Strict lockstep is the same with both parts taken as zero, and a front that moves only in
//! whole windows.
//!
//! Nor do workers meet at a lock. Each keeps its hosts on its own [`desk`], and posts a summary on
//! the [`board`], from which anyone can read the front. This file has what makes a schedule safe.
//! What makes it quick is in [`balance`].
//!
//! Packed hosts are **pinned** to their worker. It keeps them on a second desk, from which no other
//! worker takes any.

mod balance;
mod board;
mod desk;
#[cfg(test)]
mod tests;

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tidelock_protocol::{HostId, Instant, Span};

use self::balance::{Balance, Batch};
use self::board::{AtomicInstant, Board};
use self::desk::{Desk, Host, Start};

#[derive(Clone, Copy, Debug, Default)]
pub struct Latency {
    pub out: Span,
    pub back: Span,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    pub host: HostId,
    pub horizon: Instant,
    /// How far it may go if it sends nothing, and no packet is on its way to it.
    pub lone_horizon: Instant,
    /// The least time from the arrival of a packet that it sends to that of an answer.
    pub echo: Span,
}

pub struct Agenda {
    /// By worker, and then the same for pinned hosts. Nobody waits for one while holding another,
    /// but for a worker that takes both of its own, in that order.
    desks: Vec<Mutex<Desk>>,
    /// By host: which desk it is on. It changes only while both desks are held.
    homes: Vec<AtomicU32>,
    board: Board,
    balance: Balance,
    /// No packet takes less than this, and each turn moves its host on by at least this.
    step: Span,
    least_out: Span,
    /// The end of the window, in strict lockstep.
    window_end: Option<AtomicInstant>,
    end: AtomicInstant,
    /// Longer than any host can be ahead of another.
    stop_delay: Span,
    /// Held by whoever moves the end.
    stopping: Mutex<()>,
}

/// A desk, and its number.
type HeldDesk<'a> = (usize, MutexGuard<'a, Desk>);

struct OwnDesks<'a> {
    movable: HeldDesk<'a>,
    pinned: Option<HeldDesk<'a>>,
}

impl OwnDesks<'_> {
    /// The desk whose hosts would hold the front up sooner comes first.
    fn start(&mut self, batch: &mut Batch) {
        let (movable, Some((_, pinned))) = (&mut self.movable.1, &mut self.pinned) else {
            return self.movable.1.start(batch);
        };
        let is_urgent = movable.summary().waiting < pinned.summary().waiting;
        let order = if is_urgent { [movable, pinned] } else { [pinned, movable] };
        order.into_iter().for_each(|desk| desk.start(batch));
    }
}

/// So that progress can be shown.
const LONGEST_LONE_TURN: Span = Span::from_secs(1);

impl Agenda {
    pub fn new(
        latencies: &[Latency],
        end: Instant,
        workers: usize,
        pinned_to: impl Fn(HostId) -> Option<usize>,
        is_strict: bool,
    ) -> Self {
        let outs = || latencies.iter().map(|latency| latency.out);
        let backs = || latencies.iter().map(|latency| latency.back);
        let least = [outs().min(), backs().min()].map(Option::unwrap_or_default);
        let smallest_link = least.into_iter().filter(|&span| span > Span::ZERO).min();
        let step = if is_strict { smallest_link.unwrap_or_default() } else { least[0] + least[1] };
        assert!(step > Span::ZERO || latencies.is_empty(), "time could not pass");
        // With one worker there is nobody to keep away.
        let pinned_to = |host| pinned_to(HostId(host)).filter(|_| workers > 1);
        let hosts = 0..latencies.len() as u32;
        let last_pinned = hosts.clone().filter_map(pinned_to).max();
        let desks = if last_pinned.is_some() { 2 * workers } else { workers };
        let first_desk = |host| pinned_to(host).map_or(host as usize % workers, |it| workers + it);
        let agenda = Self {
            desks: (0..desks).map(|_| Mutex::default()).collect(),
            homes: hosts.map(|host| AtomicU32::new(first_desk(host) as u32)).collect(),
            board: Board::new(workers, desks),
            balance: Balance::new(workers, last_pinned.map_or(0, |worker| worker + 1), step),
            step,
            least_out: least[0],
            window_end: is_strict.then(|| AtomicInstant::new(Instant::ZERO)),
            end: AtomicInstant::new(end),
            stop_delay: outs().max().unwrap_or_default() + backs().max().unwrap_or_default(),
            stopping: Mutex::default(),
        };
        for (id, &latency) in (0..).map(HostId).zip(latencies) {
            let latency = if is_strict { Latency::default() } else { latency };
            agenda.desk_of(id).1.adopt(id, Host::new(latency, agenda.balance.first_gait()));
            agenda.expect(id, Instant::ZERO);
        }
        agenda
    }

    /// [`Instant::NEVER`] once the run is at its end.
    pub fn front(&self) -> Instant {
        self.board.front()
    }

    pub fn end(&self) -> Instant {
        self.end.get()
    }

    /// How far a host with no latency may run.
    fn reach(&self) -> Instant {
        let front = self.front();
        match &self.window_end {
            Some(end) if front < end.get() => end.get(),
            Some(end) => end.raise(front + self.step),
            None => front,
        }
    }

    fn desk_of(&self, host: HostId) -> HeldDesk<'_> {
        let home = || self.homes[host.index()].load(Relaxed) as usize;
        loop {
            let worker = home();
            let desk = self.desks[worker].lock();
            if home() == worker {
                return (worker, desk);
            }
        }
    }

    fn desks_of(&self, worker: usize) -> OwnDesks<'_> {
        let lock = |desk: usize| (desk, self.desks[desk].lock());
        OwnDesks { movable: lock(worker), pinned: self.board.pinned_desk(worker).map(lock) }
    }

    /// The one that has `host` on it.
    fn holding<'a, 'b>(&self, own: &'a mut OwnDesks<'b>, host: HostId) -> &'a mut HeldDesk<'b> {
        let home = || self.homes[host.index()].load(Relaxed) as usize;
        own.pinned.as_mut().filter(|(desk, _)| *desk == home()).unwrap_or(&mut own.movable)
    }

    fn post(&self, own: &mut OwnDesks<'_>) {
        for (number, desk) in own.pinned.iter_mut().chain([&mut own.movable]) {
            self.board.post(*number, desk.summary());
        }
    }

    /// Something is due at `host` at this time: a packet, or the event that it has reported.
    pub fn expect(&self, host: HostId, at: Instant) {
        let (worker, mut desk) = self.desk_of(host);
        if at < self.end()
            && let Some(entry) = desk.expect(host, at)
        {
            self.board.add(worker, entry);
        }
    }

    /// A running host has stopped, as at a named error. The others go on for a while that depends on the
    /// scenario alone, so that the run ends at the same time however far each had got.
    pub fn stop(&self, host: HostId, at: Instant) {
        let _one_at_a_time = self.stopping.lock();
        self.desk_of(host).1.retire(host);
        let end = self.end.lower(at + self.stop_delay);
        for (worker, desk) in self.desks.iter().enumerate() {
            let mut desk = desk.lock();
            desk.forget_from(end);
            self.board.post(worker, desk.summary());
        }
    }

    /// The worker's turns are over, and it has said what to `expect` of them. Each comes with the
    /// real time that it took.
    pub fn release(&self, worker: usize, turns: impl IntoIterator<Item = (HostId, Duration)>) {
        let (mut own, mut total) = (self.desks_of(worker), Duration::ZERO);
        for (id, took) in turns {
            let learn = |gait, covered, span| self.balance.learn(gait, took, covered, span);
            self.holding(&mut own, id).1.release(id, learn);
            total += took;
        }
        self.post(&mut own);
        self.balance.measure_speed(total, || self.front());
    }

    /// Gives a worker some ripe hosts, if there are any that it should take, and names the idle
    /// workers that should now come for theirs. One that is given none counts as idle.
    pub fn claim(&self, worker: usize, turns: &mut Vec<Turn>, to_rouse: &mut Vec<usize>) {
        let mut own = self.desks_of(worker);
        let reach = self.reach();
        let batch =
            self.balance.deal(&self.board, worker, reach, |from, batch| match from == worker {
                true => own.start(batch),
                false => self.take_over(worker, &mut own.movable.1, from, batch),
            });
        let lone_reach = match batch.starts[..] {
            [Start { host, .. }] if self.window_end.is_none() => {
                let (number, desk) = self.holding(&mut own, host);
                let others = self.board.front_without(*number).min(desk.summary().waiting);
                others.clamp(reach, reach + LONGEST_LONE_TURN)
            }
            _ => reach,
        };
        // After the front, since a host that stops moves the end before it lets the front go.
        let end = self.end();
        turns.extend(batch.starts.iter().map(|&Start { host, back, until }| Turn {
            host,
            horizon: end.min(until).min(reach + back),
            lone_horizon: end.min(until).min(lone_reach + back),
            echo: self.least_out + back,
        }));
        self.post(&mut own);
        self.board.set_idle(worker, turns.is_empty());
        drop(own);
        // The front is read again, because whoever has moved it meanwhile may not have seen us idle.
        balance::rouse(&self.board, self.reach(), self.balance.on_duty(), to_rouse);
    }

    /// Starts some of the `other` worker's hosts on `own` desk, unless the other's is in use.
    fn take_over(&self, worker: usize, own: &mut Desk, other: usize, batch: &mut Batch) {
        let Some(mut desk) = self.desks[other].try_lock() else { return };
        let before = batch.starts.len();
        desk.hand_over(batch, own);
        for &Start { host, .. } in &batch.starts[before..] {
            self.homes[host.index()].store(worker as u32, Relaxed);
        }
        self.board.post(worker, own.summary());
        self.board.post(other, desk.summary());
    }
}
