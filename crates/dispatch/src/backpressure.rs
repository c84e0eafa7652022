//! Where a worker's time goes, and how far its next job overlaps with the storing of its last.
//!
//! Each slot of a worker has at most one job being stored and one being run, and none asks the store
//! twice for the same thing. So more workers never make the store do more for a job. But a store with
//! a long line does less, and the dispatcher's window keeps that line short.

use std::collections::VecDeque;
use std::fmt;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Simulation is called the bottleneck while it has at least this share of the workers' time.
const SIMULATING_SHARE: f64 = 0.7;
/// If storing takes this many times as long as running, to overlap them gains little and doubles waits.
const MAX_OVERLAPPED: u32 = 4;
/// A store whose line is short takes a job in this time, and a quarter as long again for each MiB.
const PROMPT_STORING: Duration = Duration::from_secs(1);
/// The bottleneck is judged by the workers' calls of this time.
const RECENT: Duration = Duration::from_secs(10);

/// What one of a worker's slots is doing, or waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Activity {
    Simulation,
    Store,
    Queue,
}

/// Milliseconds, by [`Activity`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Spent([u64; 3]);

pub struct Backpressure(Mutex<State>);

struct State {
    /// How many slots are in each activity, and have been since `counted`.
    slots: [u32; 3],
    counted: Instant,
    spent: [Duration; 3],
    /// The last job that was stored.
    latest: Option<JobCost>,
}

/// What a job took.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct JobCost {
    pub simulation: Duration,
    /// All the rest, which is nearly all waiting for the store.
    pub storing: Duration,
    pub bytes: u64,
}

/// Counts towards an activity until it is dropped.
pub struct Doing<'a>(&'a Backpressure, Activity);

impl Spent {
    pub fn on(self, activity: Activity) -> u64 {
        self.0[activity as usize]
    }
}

impl JobCost {
    /// How long storing would take if the store's line were short.
    pub(crate) fn prompt_storing(self) -> Duration {
        PROMPT_STORING.mul_f64(1.0 + self.bytes as f64 / f64::from(4 << 20))
    }
}

impl Default for Backpressure {
    fn default() -> Self {
        let (slots, spent) = Default::default();
        Self(Mutex::new(State { slots, counted: Instant::now(), spent, latest: None }))
    }
}

impl Backpressure {
    pub fn doing(&self, activity: Activity) -> Doing<'_> {
        self.state().slots[activity as usize] += 1;
        Doing(self, activity)
    }

    pub fn add(&self, activity: Activity, time: Duration) {
        self.state().spent[activity as usize] += time;
    }

    /// The time since the last call.
    pub fn take_spent(&self) -> Spent {
        Spent(std::mem::take(&mut self.state().spent).map(|time| time.as_millis() as u64))
    }

    pub fn record(&self, cost: JobCost) {
        self.state().latest = Some(cost);
    }

    /// How long after a job has begun to be stored the next should start, so that it doesn't end its
    /// runs only to stand in line. Until then it is better left in the queue, for any worker. `None`
    /// if the store is so slow, or may be, that the next job should wait for this one's end.
    pub fn head_start(&self) -> Option<Duration> {
        let is_prompt = |cost: &JobCost| {
            cost.storing < (MAX_OVERLAPPED * cost.simulation).min(2 * cost.prompt_storing())
        };
        let latest = self.state().latest.filter(is_prompt)?;
        Some(latest.storing.saturating_sub(latest.simulation))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        let mut state = self.0.lock().expect("nothing panics while it holds this");
        let elapsed = std::mem::replace(&mut state.counted, Instant::now()).elapsed();
        state.spent = std::array::from_fn(|it| state.spent[it] + state.slots[it] * elapsed);
        state
    }
}

impl Drop for Doing<'_> {
    fn drop(&mut self) {
        self.0.state().slots[self.1 as usize] -= 1;
    }
}

/// What limits a sweep, going by the workers' calls of the last seconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bottleneck {
    pub activity: Activity,
    /// Of the workers' time. `None` if no worker has been heard from.
    pub share: Option<f64>,
}

/// What all workers have spent, summed for each of the last seconds.
#[derive(Default)]
pub struct RecentTime(VecDeque<(Instant, Spent)>);

impl RecentTime {
    pub fn add(&mut self, spent: Spent, now: Instant) {
        self.0.retain(|&(since, _)| now - since <= RECENT);
        match self.0.back_mut().filter(|(since, _)| (now - *since).as_secs() == 0) {
            Some((_, sum)) => {
                sum.0 = std::array::from_fn(|kind| sum.0[kind].saturating_add(spent.0[kind]))
            }
            None => self.0.push_back((now, spent)),
        }
    }

    /// For time that workers have waited, and only the dispatcher knows for what.
    pub fn add_waiting(&mut self, activity: Activity, time: Duration, now: Instant) {
        let mut spent = Spent::default();
        spent.0[activity as usize] = time.as_millis() as u64;
        self.add(spent, now);
    }

    pub fn bottleneck(&mut self, now: Instant) -> Bottleneck {
        self.add(Spent::default(), now);
        let sum = |activity| self.0.iter().map(|(_, spent)| spent.on(activity) as f64).sum();
        let [simulation, store, queue]: [f64; 3] =
            [Activity::Simulation, Activity::Store, Activity::Queue].map(sum);
        let all = simulation + store + queue;
        let (activity, time) = match () {
            () if simulation > SIMULATING_SHARE * all => (Activity::Simulation, simulation),
            () if store > queue => (Activity::Store, store),
            () => (Activity::Queue, queue),
        };
        Bottleneck { activity, share: (all > 0.0).then(|| time / all) }
    }
}

impl fmt::Display for Bottleneck {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (name, verb) = match self.activity {
            Activity::Simulation => ("simulation", "simulate"),
            Activity::Store => ("store", "wait for it"),
            Activity::Queue => ("queue", "wait for it"),
        };
        match self.share.map(|share| 100.0 * share) {
            Some(percent) => write!(formatter, "{name} (workers {verb} {percent:.0}% of the time)"),
            None => write!(formatter, "{name} (no worker has a job)"),
        }
    }
}
