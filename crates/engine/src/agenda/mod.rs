//! Which hosts run next, and how far they may go.
//!
//! A host's latency has two parts: `out`, from it to the middle of the network, and `back`, from
//! there to it. Whatever it does next can't be *heard* in the middle before its next event plus
//! `out`. The earliest such time of all hosts is the **front**: no packet that is still unsent
//! can pass the middle before it. So any host may safely run up to the front plus its `back`, and
//! no host needs to run until it holds the front up. One behind a 200 ms link is woken once in
//! 400 ms, and workers never meet at a barrier.
//!
//! A host that runs alone need not wait for itself. It may go on towards the front of the others,
//! until the first answer to anything that it sends could be back.
//!
//! Strict lockstep is the same with both parts taken as zero, and a front that moves only in
//! whole windows.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use tidelock_protocol::{HostId, Instant, Span};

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
    /// The hosts that have something to do and aren't running, by when they can be heard.
    waiting: BTreeSet<(Instant, HostId)>,
    /// By worker: when the first of the hosts that it is running can be heard.
    running: Vec<Instant>,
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

struct Host {
    latency: Latency,
    next_event: Instant,
    state: State,
    /// The worker that last ran it.
    home: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Waiting,
    Running,
    Stopped,
}

/// A worker takes at most this many hosts at a time, so that their mail stays in its cache.
const MOST_TURNS: usize = 32;

/// So that progress can be shown.
const LONGEST_LONE_TURN: Span = Span::from_secs(1);

impl Agenda {
    pub fn new(latencies: &[Latency], end: Instant, workers: usize, is_strict: bool) -> Self {
        let outs = || latencies.iter().map(|latency| latency.out);
        let backs = || latencies.iter().map(|latency| latency.back);
        let least = [outs().min(), backs().min()].map(Option::unwrap_or_default);
        let smallest_link = least.into_iter().filter(|&span| span > Span::ZERO).min();
        let hosts = latencies.iter().enumerate().map(|(index, &latency)| Host {
            latency: if is_strict { Latency::default() } else { latency },
            next_event: Instant::ZERO,
            state: State::Waiting,
            home: index % workers,
        });
        let mut agenda = Self {
            hosts: hosts.collect(),
            waiting: BTreeSet::new(),
            running: vec![Instant::NEVER; workers],
            step: if is_strict { smallest_link.unwrap_or_default() } else { least[0] + least[1] },
            least_out: least[0],
            window_end: is_strict.then_some(Instant::ZERO),
            end,
            stop_delay: outs().max().unwrap_or_default() + backs().max().unwrap_or_default(),
            first_stop: None,
        };
        assert!(agenda.step > Span::ZERO || latencies.is_empty(), "time could not pass");
        (0..latencies.len()).for_each(|index| agenda.enlist(HostId(index as u32)));
        agenda
    }

    pub fn front(&self) -> Instant {
        let waiting = self.waiting.first().map_or(Instant::NEVER, |first| first.0);
        self.running.iter().fold(waiting, |front, &running| front.min(running))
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

    /// Gives an idle worker its share of the hosts that are due. Returns whether more are.
    pub fn claim(&mut self, worker: usize, turns: &mut Vec<Turn>) -> bool {
        let front = self.front();
        let (reach, due_before) = match &mut self.window_end {
            None => (front, front + self.step),
            Some(window_end) => {
                if front >= *window_end {
                    *window_end = front + self.step;
                }
                (*window_end, *window_end)
            }
        };
        let due = || self.waiting.range(..(due_before, HostId(0))).map(|&(_, host)| host);
        let workers = self.running.len();
        let count = due().take(MOST_TURNS * workers).count();
        let share = count.div_ceil(workers);
        // A host is cheapest to run where it ran last, but no worker idles for that.
        let is_own = |host: &HostId| self.hosts[host.index()].home == worker;
        let turn = |host: HostId| {
            let back = self.hosts[host.index()].latency.back;
            let horizon = self.end.min(reach + back);
            Turn { host, horizon, lone_horizon: horizon, echo: self.least_out + back }
        };
        turns.extend(due().filter(is_own).take(share).map(turn));
        if turns.is_empty() {
            turns.extend(due().take(share.div_ceil(2)).map(turn));
        }
        let mut first_heard = Instant::NEVER;
        for turn in turns.iter() {
            first_heard = first_heard.min(self.delist(turn.host));
            let host = &mut self.hosts[turn.host.index()];
            (host.state, host.home, host.next_event) = (State::Running, worker, Instant::NEVER);
        }
        if let ([alone], None) = (&mut turns[..], self.window_end) {
            let reach = self.front().min(front + LONGEST_LONE_TURN);
            alone.lone_horizon = self.end.min(reach + self.hosts[alone.host.index()].latency.back);
        }
        self.running[worker] = first_heard;
        turns.len() < count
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
        self.waiting.retain(|(_, host)| self.hosts[host.index()].next_event < self.end);
    }

    /// The worker's turns are over, and it has said what to `expect` of them.
    pub fn release(&mut self, worker: usize, turns: impl IntoIterator<Item = Turn>) {
        for Turn { host, .. } in turns {
            if self.hosts[host.index()].state == State::Running {
                self.hosts[host.index()].state = State::Waiting;
                self.enlist(host);
            }
        }
        self.running[worker] = Instant::NEVER;
    }

    fn heard_at(&self, host: HostId) -> Instant {
        let host = &self.hosts[host.index()];
        host.next_event + host.latency.out
    }

    fn enlist(&mut self, host: HostId) {
        if self.hosts[host.index()].next_event < self.end {
            self.waiting.insert((self.heard_at(host), host));
        }
    }

    fn delist(&mut self, host: HostId) -> Instant {
        let heard = self.heard_at(host);
        self.waiting.remove(&(heard, host));
        heard
    }
}
