//! Where a worker's time goes, and how it slows to the store's pace.
//!
//! Each place of a worker has at most one job being stored and one being run, and none asks the store
//! twice for the same thing. So any number of workers only make the store's line longer, and never
//! make it do more.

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
const WINDOW: Duration = Duration::from_secs(10);

/// What one of a worker's places is doing, or waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Simulation,
    Store,
    Queue,
}

/// Milliseconds, by [`Activity`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Spent([u64; 3]);

pub(crate) struct Pace(Mutex<State>);

struct State {
    /// How many places are in each activity, and have been since `counted`.
    places: [u32; 3],
    counted: Instant,
    spent: [Duration; 3],
    latest: Option<Timing>,
}

/// How long a job took.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timing {
    pub simulation: Duration,
    /// All the rest, which is nearly all waiting for the store.
    pub storing: Duration,
    pub ended: Instant,
}

/// Counts towards an activity until it is dropped.
pub(crate) struct Doing<'a>(&'a Pace, Activity);

impl Pace {
    pub fn new() -> Self {
        let (places, spent) = Default::default();
        Self(Mutex::new(State { places, counted: Instant::now(), spent, latest: None }))
    }

    pub fn doing(&self, activity: Activity) -> Doing<'_> {
        self.state().places[activity as usize] += 1;
        Doing(self, activity)
    }

    pub fn add(&self, activity: Activity, time: Duration) {
        self.state().spent[activity as usize] += time;
    }

    /// The time since the last call.
    pub fn take_spent(&self) -> Spent {
        Spent(std::mem::take(&mut self.state().spent).map(|time| time.as_millis() as u64))
    }

    pub fn record(&self, timing: Timing) {
        self.state().latest = Some(timing);
    }

    pub fn latest(&self) -> Option<Timing> {
        self.state().latest
    }

    /// How long after a job has begun to be stored the next should start, so that it doesn't end its
    /// runs only to stand in line. Until then it is better left in the queue, for any worker. `None`
    /// if the store is so slow, or may be, that the next job should wait for this one's end.
    pub fn head_start(&self) -> Option<Duration> {
        let latest = self.latest().filter(|it| it.storing < MAX_OVERLAPPED * it.simulation)?;
        Some(latest.storing.saturating_sub(latest.simulation))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        let mut state = self.0.lock().expect("nothing panics while it holds this");
        let elapsed = std::mem::replace(&mut state.counted, Instant::now()).elapsed();
        state.spent = std::array::from_fn(|it| state.spent[it] + state.places[it] * elapsed);
        state
    }
}

impl Drop for Doing<'_> {
    fn drop(&mut self) {
        self.0.state().places[self.1 as usize] -= 1;
    }
}

/// What limits a sweep, going by the workers' news of the last seconds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bottleneck {
    pub activity: Activity,
    /// Of the workers' time. `None` if no worker has been heard from.
    pub share: Option<f64>,
}

#[derive(Default)]
pub(crate) struct RecentNews(VecDeque<(Instant, Spent)>);

impl RecentNews {
    pub fn add(&mut self, spent: Spent) {
        self.0.push_back((Instant::now(), spent));
    }

    /// Workers speak at least once in a `lease`.
    pub fn bottleneck(&mut self, lease: Duration) -> Bottleneck {
        let stale = self.0.partition_point(|(heard, _)| heard.elapsed() > WINDOW.max(lease));
        self.0.drain(..stale);
        let sum = |it: Activity| self.0.iter().map(|(_, spent)| spent.0[it as usize] as f64).sum();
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
