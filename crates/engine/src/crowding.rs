//! Moves a worker and its guests to an idle processor, when something else keeps taking theirs.
//!
//! Linux can't, since they are pinned. Nor do [claims](crate::cores) reach a run in another container.

use std::collections::BTreeMap;
use std::time::Duration;
use std::{fs, thread};

use crate::cores::{self, Cores};
use crate::traps::wall_clock;

/// Long enough for several of the ticks in which `/proc/stat` counts.
const PERIOD: Duration = Duration::from_millis(100);
/// A yield takes this long only if another task has had a time slice.
const SLICE: Duration = Duration::from_micros(500);

pub struct Mover<'a> {
    cores: &'a Cores,
    worker: usize,
    /// The worker's forker, whose processor new guests inherit.
    pub forker: u32,
    last_look: Duration,
    /// The guest that was running at the last look, and how long it had waited for its processor until then.
    guest: Option<(u32, Duration)>,
    /// Each processor's idle time at the last look, if that found a crowd.
    idle_times: Option<BTreeMap<usize, Duration>>,
}

impl<'a> Mover<'a> {
    pub fn new(cores: &'a Cores, worker: usize) -> Self {
        Self { cores, worker, forker: 0, last_look: wall_clock(), guest: None, idle_times: None }
    }

    /// None of the worker's guests is running `now`, so whoever runs if the worker yields is a stranger.
    pub fn between_turns(&mut self, now: Duration) {
        if now >= self.last_look + PERIOD {
            let before = wall_clock();
            thread::yield_now();
            self.look(wall_clock() > before + SLICE, None);
        }
    }

    /// The guest `pid` has had the turn for long.
    pub fn in_turn(&mut self, pid: u32) {
        let elapsed = wall_clock() - self.last_look;
        if elapsed >= PERIOD {
            let guest = time_in_run_queue(pid).map(|waited| (pid, waited));
            let is_crowded = self.guest.zip(guest).is_some_and(|((last, before), (_, waited))| {
                last == pid && waited > before + elapsed / 4
            });
            self.look(is_crowded, guest);
        }
    }

    /// The worker moves at the second look in a row that finds a crowd, since idleness takes two readings.
    fn look(&mut self, is_crowded: bool, guest: Option<(u32, Duration)>) {
        let elapsed = wall_clock() - self.last_look;
        (self.last_look, self.guest) = (self.last_look + elapsed, guest);
        let before = self.idle_times.take();
        self.idle_times = is_crowded.then(idle_times);
        let (Some(before), Some(after)) = (before, &self.idle_times) else { return };
        let is_idle = |(cpu, time): &(usize, Duration)| {
            after.get(cpu).is_some_and(|later| *later > *time + elapsed * 3 / 4)
        };
        let mut idle = Vec::from_iter(before.into_iter().filter(is_idle).map(|(cpu, _)| cpu));
        // The stranger may be a run that sees the same, and must not follow.
        fastrand::shuffle(&mut idle);
        if fastrand::bool() && self.cores.move_worker(self.worker, &idle) {
            let cpu = self.cores.of(self.worker);
            cores::pin(None, &[cpu]);
            cores::pin_guest(self.forker, cpu);
            // Other guests follow at their next turns.
            if let Some((pid, _)) = guest {
                cores::pin_guest(pid, cpu);
            }
            self.idle_times = None;
        }
    }
}

fn time_in_run_queue(pid: u32) -> Option<Duration> {
    let figures = fs::read_to_string(format!("/proc/{pid}/schedstat")).ok()?;
    figures.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

fn idle_times() -> BTreeMap<usize, Duration> {
    let tick = Duration::from_secs(1) / rustix::param::clock_ticks_per_second() as u32;
    let of_line = |line: &str| {
        let mut words = line.strip_prefix("cpu")?.split(' ');
        let (cpu, ticks) = (words.next()?.parse().ok()?, words.nth(3)?.parse::<u64>().ok()?);
        Some((cpu, Duration::from_nanos(ticks * tick.as_nanos() as u64)))
    };
    fs::read_to_string("/proc/stat").unwrap_or_default().lines().filter_map(of_line).collect()
}
