//! The rule on deaths, against machines whose lives are drawn. Time is in runs.

use super::*;
use crate::job::SUSPECT_AFTER;

struct AllSilent;

impl Witnesses for AllSilent {
    fn has_other_worker(&self, _: Duration, _: impl Fn(&Member) -> bool) -> bool {
        false
    }

    fn silence_of(&self, _: WorkerId) -> Duration {
        Duration::MAX
    }
}

/// Returns how many workers have died when the run is set aside, or `None` if it finishes.
fn deaths_until_set_aside(is_killer: bool, mut life: impl FnMut() -> f64) -> Option<u64> {
    let mut history = History::default();
    for worker in 0.. {
        if let Ruling::GiveUp(_) = rule(&history, worker, Duration::from_secs(1), &AllSilent) {
            return Some(worker);
        }
        let (mut left, control) = (life(), control_runs(&history));
        if worker >= SUSPECT_AFTER && control > 0 {
            history.add(Entry::now(Event::BeganControl { worker }));
            left -= f64::from(control);
            if left > 0.0 {
                history.add(Entry::now(Event::TookOver { worker }));
            }
        } else if worker > 0 {
            history.add(Entry::now(Event::Inherited));
        }
        if left > 1.0 && !is_killer {
            break;
        }
    }
    None
}

fn exponential(mean: f64, random: &mut fastrand::Rng) -> f64 {
    -mean * (1.0 - random.f64()).ln()
}

#[test]
fn deaths_at_any_usual_rate_set_hardly_a_healthy_run_aside() {
    let random = &mut fastrand::Rng::with_seed(1);
    for mean in [0.5, 1.0, 2.0, 3.0, 5.0, 10.0] {
        let aside = (0..100_000)
            .filter_map(|_| deaths_until_set_aside(false, || exponential(mean, random)));
        let count = aside.count();
        assert!(count <= 100, "{count} with lives of {mean} runs");
        eprintln!("{mean}: {count}");
    }
}

#[test]
fn machines_that_all_live_equally_long_set_no_healthy_run_aside() {
    for tenths in 11..100 {
        let mut lives = [0.5, 0.5].into_iter().chain(std::iter::repeat(f64::from(tenths) / 10.0));
        assert_eq!(deaths_until_set_aside(false, || lives.next().unwrap()), None, "{tenths}");
    }
}

#[test]
fn a_run_that_kills_is_set_aside_at_any_rate_of_other_deaths() {
    let random = &mut fastrand::Rng::with_seed(1);
    assert_eq!(deaths_until_set_aside(true, || f64::MAX), Some(5));
    for mean in [0.5, 2.0, 10.0, 100.0] {
        let deaths =
            (0..100).map(|_| deaths_until_set_aside(true, || exponential(mean, random)).unwrap());
        let deaths = Vec::from_iter(deaths);
        assert!(deaths.iter().all(|&count| count <= MAX_TAKEOVERS + 1));
        eprintln!("{mean}: {}", deaths.iter().sum::<u64>() / 100);
    }
}
