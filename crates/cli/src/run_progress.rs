//! What a run says of itself while it goes on: how far it is, which host takes its time, and when it begins again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tidelock_protocol::Instant;
use tidelock_runner::Onlooker;
use tidelock_untrusted::Escaped;

use crate::attendant::{self, Report};

/// The busiest host is the one with the most samples in so long a time.
const WINDOW: Duration = Duration::from_secs(2);
const MAX_LINE_CHARS: usize = 100;

pub struct RunProgress {
    end: Instant,
    state: Mutex<State>,
}

/// Of the present attempt.
struct State {
    began: std::time::Instant,
    reached: Instant,
    samples: VecDeque<(std::time::Instant, String)>,
    /// By host.
    last_lines: BTreeMap<String, String>,
}

impl RunProgress {
    pub fn towards(end: Instant) -> Self {
        Self { end, state: Mutex::new(State::new()) }
    }

    /// All hosts have come to `now`.
    pub fn report(&self, now: Instant) -> Report {
        let mut state = self.state();
        state.reached = now;
        while state.samples.pop_front_if(|(at, _)| at.elapsed() > WINDOW).is_some() {}
        let [now, end] = [now, self.end].map(seconds);
        let speed = now / state.began.elapsed().as_secs_f64();
        Report {
            state: format!("simulated {now:.3} of {end:.1} s"),
            estimate: (speed >= 0.005 && now < end)
                .then(|| format!("{speed:.2}x real time, {:.0} s left", (end - now) / speed)),
            detail: state.busiest().map(|host| match state.last_lines.get(host) {
                Some(line) => format!("busiest: {host}, which last printed: {line}"),
                None => format!("busiest: {host}"),
            }),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Onlooker for RunProgress {
    fn has_turn(&self, host: &str, last_line: Option<&[u8]>) {
        let (mut state, host) = (self.state(), Escaped::field(host).to_string());
        if let Some(line) = last_line {
            let line =
                String::from_iter(String::from_utf8_lossy(line).chars().take(MAX_LINE_CHARS));
            state.last_lines.insert(host.clone(), Escaped::field(line).to_string());
        }
        state.samples.push_back((std::time::Instant::now(), host));
    }

    fn begins_again(&self, reason: &str) {
        let reached = seconds(std::mem::replace(&mut *self.state(), State::new()).reached);
        let reason = Escaped::field(reason);
        attendant::announce(&format!(
            "the run begins again after {reached:.3} simulated s, because {reason}"
        ));
    }
}

impl State {
    fn new() -> Self {
        let (reached, samples, last_lines) = Default::default();
        Self { began: std::time::Instant::now(), reached, samples, last_lines }
    }

    fn busiest(&self) -> Option<&String> {
        let mut counts = BTreeMap::<&String, usize>::new();
        for (_, host) in &self.samples {
            *counts.entry(host).or_default() += 1;
        }
        counts.into_iter().max_by_key(|&(_, count)| count).map(|(host, _)| host)
    }
}

fn seconds(time: Instant) -> f64 {
    Duration::from_nanos(time.as_nanos()).as_secs_f64()
}
