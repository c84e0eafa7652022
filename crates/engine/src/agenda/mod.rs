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
//! This file has what makes a schedule safe. What makes it quick is in [`balance`].

mod balance;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelock_protocol::{HostId, Instant, Span};

use self::balance::{Balance, Load};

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
    hosts: Vec<Host>,
    /// The hosts that have something to do, by how far the front must come for them to ripen.
    unripe: BTreeSet<(Instant, HostId)>,
    /// By when they can be heard.
    ripe: BTreeMap<(Instant, HostId), Load>,
    /// By worker: when the first of the hosts that it is running can be heard.
    running: Vec<Instant>,
    balance: Balance,
    /// No packet takes less than this, and each turn moves its host on by at least this.
    step: Span,
    least_out: Span,
    /// The end of the window, in strict lockstep.
    window_end: Option<Instant>,
    end: Instant,
    /// Longer than any host can be ahead of another.
    stop_delay: Span,
    first_stop: Option<(Instant, HostId)>,
}

#[repr(align(64))]
struct Host {
    latency: Latency,
    next_event: Instant,
    /// It ripens when the front is this near to when it can be heard: at least a step, and at most
    /// `out` and `back` together, or it couldn't run yet.
    lead: Span,
    load: Load,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Waiting,
    Running,
    Stopped,
}

/// So that progress can be shown.
const LONGEST_LONE_TURN: Span = Span::from_secs(1);

impl Host {
    fn heard_at(&self) -> Instant {
        self.next_event + self.latency.out
    }

    fn ripens_at(&self) -> Instant {
        self.heard_at() - self.lead
    }
}

impl Agenda {
    pub fn new(latencies: &[Latency], end: Instant, workers: usize, is_strict: bool) -> Self {
        let outs = || latencies.iter().map(|latency| latency.out);
        let backs = || latencies.iter().map(|latency| latency.back);
        let least = [outs().min(), backs().min()].map(Option::unwrap_or_default);
        let smallest_link = least.into_iter().filter(|&span| span > Span::ZERO).min();
        let step = if is_strict { smallest_link.unwrap_or_default() } else { least[0] + least[1] };
        assert!(step > Span::ZERO || latencies.is_empty(), "time could not pass");
        let hosts = latencies.iter().enumerate().map(|(index, &latency)| Host {
            latency: if is_strict { Latency::default() } else { latency },
            next_event: Instant::ZERO,
            lead: Span::ZERO,
            load: Load::at(index % workers),
            state: State::Waiting,
        });
        let mut agenda = Self {
            hosts: hosts.collect(),
            unripe: BTreeSet::new(),
            ripe: BTreeMap::new(),
            running: vec![Instant::NEVER; workers],
            balance: Balance::new(workers, step),
            step,
            least_out: least[0],
            window_end: is_strict.then_some(Instant::ZERO),
            end,
            stop_delay: outs().max().unwrap_or_default() + backs().max().unwrap_or_default(),
            first_stop: None,
        };
        (0..latencies.len()).for_each(|index| agenda.enlist(HostId(index as u32)));
        agenda
    }

    /// The front of the hosts that are ripe or running.
    fn near_front(&self) -> Instant {
        let ripe = self.ripe.first_key_value().map_or(Instant::NEVER, |(first, _)| first.0);
        self.running.iter().fold(ripe, |front, &running| front.min(running))
    }

    /// The front, or a time not long before it.
    pub fn front(&self) -> Instant {
        let unripe = self.unripe.first().map_or(Instant::NEVER, |&(ripens_at, _)| ripens_at);
        // Near time zero, a host's lead may have been cut short.
        self.near_front().min(if unripe == Instant::ZERO { unripe } else { unripe + self.step })
    }

    pub fn is_done(&self) -> bool {
        self.front() == Instant::NEVER
    }

    pub fn end(&self) -> Instant {
        self.end
    }

    pub fn stopped_by(&self) -> Option<HostId> {
        self.first_stop.map(|(_, host)| host)
    }

    /// Ripens all that should be, and returns how far a host with no latency may run.
    fn ripen(&mut self) -> Instant {
        let mut reach = self.near_front();
        if let Some(window_end) = self.window_end {
            let front = reach.min(self.unripe.first().map_or(Instant::NEVER, |first| first.0));
            reach = if front < window_end { window_end } else { front + self.step };
            self.window_end = Some(reach);
        }
        while let Some(&(_, id)) =
            self.unripe.first().filter(|first| first.0 < reach || first.0 == Instant::ZERO)
        {
            let host = &self.hosts[id.index()];
            self.unripe.pop_first();
            self.ripe.insert((host.heard_at(), id), host.load);
            reach = self.window_end.unwrap_or(reach.min(host.heard_at()));
        }
        reach
    }

    /// Gives an idle worker some ripe hosts, if there are any that it should take, and names the
    /// other idle workers that should now come for theirs.
    pub fn claim(&mut self, worker: usize, turns: &mut Vec<Turn>, to_rouse: &mut Vec<usize>) {
        let reach = self.ripen();
        let ripe = self.ripe.iter().map(|(&(heard_at, host), &load)| (host, heard_at, load));
        let mut take = |host: HostId| {
            let back = self.hosts[host.index()].latency.back;
            let horizon = self.end.min(reach + back);
            turns.push(Turn { host, horizon, lone_horizon: horizon, echo: self.least_out + back });
        };
        self.balance.deal(worker, reach, ripe, &mut take, to_rouse);

        let mut first_heard = Instant::NEVER;
        for turn in turns.iter() {
            self.delist(turn.host);
            let host = &mut self.hosts[turn.host.index()];
            first_heard = first_heard.min(host.heard_at());
            (host.state, host.next_event) = (State::Running, Instant::NEVER);
        }
        if let ([alone], None) = (&mut turns[..], self.window_end) {
            let reach = self.front().clamp(reach, reach + LONGEST_LONE_TURN);
            alone.lone_horizon = self.end.min(reach + self.hosts[alone.host.index()].latency.back);
        }
        self.running[worker] = first_heard;
    }

    /// Something is due at `host` at this time: a packet, or the event that it has reported.
    pub fn expect(&mut self, host: HostId, at: Instant) {
        let Host { next_event, state, .. } = self.hosts[host.index()];
        if at >= next_event {
            return;
        }
        if state == State::Waiting {
            self.delist(host);
        }
        self.hosts[host.index()].next_event = at;
        if state == State::Waiting {
            self.enlist(host);
        }
    }

    /// A running host has met a named error. The others go on for a while that depends on the
    /// scenario alone, so that the run ends at the same time however far each had got.
    pub fn stop(&mut self, host: HostId, at: Instant) {
        self.hosts[host.index()].state = State::Stopped;
        self.first_stop = Some(self.first_stop.map_or((at, host), |first| first.min((at, host))));
        self.end = self.end.min(at + self.stop_delay);
        let has_work = |host: &HostId| self.hosts[host.index()].next_event < self.end;
        self.unripe.retain(|(_, host)| has_work(host));
        self.ripe.retain(|(_, host), _| has_work(host));
    }

    /// The worker's turns are over, and it has said what to `expect` of them. Each comes with the
    /// real time that it took.
    pub fn release(&mut self, worker: usize, turns: impl IntoIterator<Item = (HostId, Duration)>) {
        for (id, took) in turns {
            let host = &mut self.hosts[id.index()];
            self.balance.learn(&mut host.load, worker, took);
            if host.state == State::Running {
                host.state = State::Waiting;
                self.enlist(id);
            }
        }
        self.running[worker] = Instant::NEVER;
    }

    fn enlist(&mut self, id: HostId) {
        let host = &mut self.hosts[id.index()];
        if host.next_event < self.end {
            let lead = self.step + self.balance.head_start(host.load);
            host.lead = lead.min(host.latency.out + host.latency.back);
            self.unripe.insert((host.ripens_at(), id));
        }
    }

    fn delist(&mut self, id: HostId) {
        let host = &self.hosts[id.index()];
        if self.ripe.remove(&(host.heard_at(), id)).is_none() {
            self.unripe.remove(&(host.ripens_at(), id));
        }
    }
}
