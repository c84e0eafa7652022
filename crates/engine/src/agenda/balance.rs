//! Which worker takes which ripe hosts, and how early. None of this can change a result.
//!
//! Workers stay busy only while the front keeps moving. So a host whose turns take long ripens
//! early enough to be done before the front gets to it, and a worker takes only as many hosts as
//! it can finish well within one step of the front. A host stays with the worker that ran it last,
//! unless it is about to hold the front up and that worker is busy.

use std::time::Duration;

use tidelock_protocol::{HostId, Instant, Span};

/// A worker takes at most this many hosts at a time, so that their mail stays in its cache.
const MOST_TURNS: usize = 32;
/// How many ripe hosts are looked at in one deal.
const MOST_LOOKS: usize = 512;
/// Less work than this isn't worth a second worker, or a return to the agenda.
const LEAST_BATCH_NS: u64 = 120_000;
/// The speed of the front is measured over this much work.
const SAMPLE_NS: u64 = 50_000_000;

#[derive(Clone, Copy)]
pub struct Load {
    /// The worker that ran the host last.
    home: u32,
    /// The real time that its turns have lately taken.
    cost_ns: u32,
}

pub struct Balance {
    is_idle: Vec<bool>,
    step: Span,
    /// Virtual time for each real second, were all workers busy.
    speed: Span,
    sample_start: Instant,
    sample_work_ns: u64,
}

impl Load {
    pub fn at(home: usize) -> Self {
        Self { home: home as u32, cost_ns: LEAST_BATCH_NS as u32 }
    }
}

impl Balance {
    pub fn new(workers: usize, step: Span) -> Self {
        let is_idle = vec![false; workers];
        Self {
            is_idle,
            step,
            speed: Span::from_secs(1),
            sample_start: Instant::ZERO,
            sample_work_ns: 0,
        }
    }

    pub fn learn(&mut self, load: &mut Load, worker: usize, took: Duration) {
        let took_ns = u32::try_from(took.as_nanos()).unwrap_or(u32::MAX);
        *load = Load { home: worker as u32, cost_ns: load.cost_ns.midpoint(took_ns) };
        self.sample_work_ns += u64::from(took_ns);
    }

    /// How far the front moves during one of the host's turns.
    fn advance_during(&self, load: Load) -> Span {
        self.speed / 1_000 * u64::from(load.cost_ns) / 1_000_000
    }

    /// How much earlier than a lone worker would need it a host should ripen.
    pub fn head_start(&self, load: Load) -> Span {
        if self.is_idle.len() == 1 {
            Span::ZERO
        } else {
            self.step * 2 + self.advance_during(load) * 3
        }
    }

    /// `ripe` is in the order in which the hosts can be heard, and gives that time for each.
    pub fn deal(
        &mut self,
        worker: usize,
        front: Instant,
        ripe: impl Iterator<Item = (HostId, Instant, Load)> + Clone,
        take: &mut impl FnMut(HostId),
        to_rouse: &mut Vec<usize>,
    ) {
        self.measure_speed(front);
        let ripe = ripe.take(MOST_LOOKS);
        let is_urgent =
            |heard_at, load| heard_at < front + self.step + self.advance_during(load) * 2;
        let is_own = |load: Load| load.home as usize == worker;
        let is_trifle = ripe
            .clone()
            .try_fold(LEAST_BATCH_NS, |left, (.., load)| left.checked_sub(load.cost_ns.into()))
            .is_some();
        let has_own_urgent =
            ripe.clone().any(|(_, heard_at, load)| is_own(load) && is_urgent(heard_at, load));

        let half_a_step_ns =
            self.step.as_nanos().saturating_mul(500_000) / self.speed.as_micros().max(1);
        let (mut room_ns, mut taken) = (half_a_step_ns.max(LEAST_BATCH_NS), 0);
        let mut needs_help = false;
        for (host, heard_at, load) in ripe {
            let home = load.home as usize;
            let is_stranded = !self.is_idle[home] && is_urgent(heard_at, load);
            let is_wanted = is_own(load) || is_trifle || (is_stranded && !has_own_urgent);
            if is_wanted && (taken == 0 || u64::from(load.cost_ns) < room_ns) {
                take(host);
                room_ns = room_ns.saturating_sub(load.cost_ns.into());
                taken += 1;
                if taken == MOST_TURNS {
                    room_ns = 0;
                }
            } else if self.is_idle[home] && !is_own(load) {
                if !to_rouse.contains(&home) {
                    to_rouse.push(home);
                }
            } else {
                needs_help |= is_stranded || is_own(load);
            }
            if room_ns == 0 && self.is_idle.len() == 1 {
                break;
            }
        }
        to_rouse.iter().for_each(|&roused| self.is_idle[roused] = false);
        self.is_idle[worker] = false;
        if needs_help && let Some(spare) = self.is_idle.iter().position(|&is_idle| is_idle) {
            self.is_idle[spare] = false;
            to_rouse.push(spare);
        }
        self.is_idle[worker] = taken == 0;
    }

    fn measure_speed(&mut self, front: Instant) {
        if self.sample_work_ns >= SAMPLE_NS && front > self.sample_start && front != Instant::NEVER
        {
            let advance = (front - self.sample_start) * self.is_idle.len() as u64;
            self.speed = advance * 1_000 / (self.sample_work_ns / 1_000_000);
            (self.sample_start, self.sample_work_ns) = (front, 0);
        }
    }
}
