//! Which of many paired differences are more than noise, and how large they may be.
//!
//! If two variants differ only in noise, then exchanging them in any set of seeds gives data that are just as
//! likely. So a difference is claimed only if hardly any such exchange makes *any* figure stand out as much. That is
//! Westfall and Young's max-T test by sign flips. It holds for all figures together, for any distribution and for any
//! number of seeds. journal/comparisons.md has the tests that were tried first.

use std::f64::consts::PI;

use tidelock_protocol::random::Random;

/// With no more than 14 seeds, all exchanges are tried. With more, this many are drawn.
const EXCHANGES: u64 = 1 << 13;
/// Two scores that differ by less are equal, and only rounded differently.
const TIE: f64 = 1e-9;

/// The mean difference of one figure.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Interval {
    pub mean: f64,
    /// How far the true one may be from that, which is without limit if there are too few seeds.
    pub margin: f64,
}

impl Interval {
    pub fn excludes_zero(&self) -> bool {
        self.mean.abs() > self.margin
    }
}

/// Returns how many seeds it takes to show any difference at this `risk`.
pub fn seeds_needed(risk: f64) -> usize {
    (1.0 / risk).log2().ceil() as usize + 1
}

/// `figures` has each figure's difference in each seed, or `None` where a variant lacks the figure. The chance that
/// any interval excludes zero by noise alone is at most `risk`.
pub fn intervals(figures: &[Vec<Option<f64>>], risk: f64) -> Vec<Interval> {
    let threshold = threshold(figures, risk) + TIE;
    let interval = |differences: &Vec<Option<f64>>| {
        let present = Vec::from_iter(differences.iter().flatten());
        let count = present.len() as f64;
        let mean = present.iter().copied().sum::<f64>() / count.max(1.0);
        if present.len() < seeds_needed(risk) || threshold.powi(2) >= count {
            return Interval { mean, margin: f64::INFINITY };
        }
        let squares: f64 = present.iter().map(|&difference| (difference - mean).powi(2)).sum();
        let error = (squares / (count - 1.0) / count).sqrt();
        let by_exchange = threshold * ((count - 1.0) / (count - threshold.powi(2))).sqrt();
        // A large true difference lowers the threshold, which would leave the interval too narrow.
        let by_student = student_quantile(present.len() - 1, risk / figures.len() as f64);
        Interval { mean, margin: by_exchange.max(by_student) * error }
    };
    figures.iter().map(interval).collect()
}

/// Returns the score that the best figure exceeds in no more than `risk` of all exchanges. A figure's score is the
/// size of its differences' sum over the root of their squares' sum, which rises with Student's t.
fn threshold(figures: &[Vec<Option<f64>>], risk: f64) -> f64 {
    let scale = |differences: &Vec<Option<f64>>| {
        let length = differences.iter().flatten().fold(0.0, |length, &one| f64::hypot(length, one));
        let scaled =
            |one: &Option<f64>| one.filter(|_| length > 0.0).map_or(0.0, |one| one / length);
        Vec::from_iter(differences.iter().map(scaled))
    };
    let figures = Vec::from_iter(figures.iter().map(scale));
    let seeds = figures.first().map_or(0, Vec::len);
    // To exchange all seeds changes no score, so the last seed can stay as it is.
    let all = 1_u64.checked_shl(seeds.saturating_sub(1) as u32).filter(|&all| all <= EXCHANGES);
    let mut random = Random::new(0, "comparison", "exchanges");
    let best_score = |exchange: u64| {
        let is_exchanged = |seed| match all {
            Some(_) => exchange >> seed & 1 == 1,
            None => exchange > 0 && random.below(2) == 1,
        };
        let signs = (0..seeds).map(is_exchanged).map(|yes| if yes { -1.0 } else { 1.0 });
        let signs = Vec::from_iter(signs);
        let score = |scaled: &Vec<f64>| {
            scaled.iter().zip(&signs).map(|(one, sign)| one * sign).sum::<f64>().abs()
        };
        figures.iter().map(score).fold(0.0, f64::max)
    };
    let mut scores = Vec::from_iter((0..all.unwrap_or(EXCHANGES)).map(best_score));
    scores.sort_unstable_by(|one, other| other.total_cmp(one));
    scores[(risk * scores.len() as f64) as usize]
}

/// Returns the size that Student's t exceeds with this `chance`.
fn student_quantile(degrees: usize, chance: f64) -> f64 {
    let (mut low, mut high) = (0.0, PI / 2.0);
    for _ in 0..50 {
        let middle = f64::midpoint(low, high);
        if 1.0 - student_within(degrees, middle) > chance { low = middle } else { high = middle }
    }
    high.tan() * (degrees as f64).sqrt()
}

/// Returns the chance that the size of t is at most tan(`angle`) √`degrees`: Abramowitz and Stegun, 26.7.3 and 26.7.4.
fn student_within(degrees: usize, angle: f64) -> f64 {
    let (sine, cosine) = angle.sin_cos();
    let (mut term, mut sum) = (cosine.powi((degrees % 2) as i32), 0.0);
    for power in (degrees % 2..degrees.saturating_sub(1)).step_by(2) {
        sum += term;
        term *= cosine * cosine * (power + 1) as f64 / (power + 2) as f64;
    }
    if degrees.is_multiple_of(2) { sine * sum } else { (angle + sine * sum) * 2.0 / PI }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Noise = fn(&mut Random) -> Option<f64>;

    fn uniform(random: &mut Random) -> f64 {
        (random.below(1 << 40) as f64 + 0.5) / (1_u64 << 40) as f64
    }

    fn normal(random: &mut Random) -> Option<f64> {
        Some((-2.0 * uniform(random).ln()).sqrt() * (2.0 * PI * uniform(random)).cos())
    }

    /// Returns the intervals of a variant that is `shift` above another in its first figure.
    fn trial(
        random: &mut Random,
        noise: Noise,
        seeds: usize,
        figures: usize,
        shift: f64,
    ) -> Vec<Interval> {
        let mut figure = |shift: f64| {
            Vec::from_iter((0..seeds).map(|_| Some(shift + noise(random)? - noise(random)?)))
        };
        let shifts = (0..figures).map(|place| if place == 0 { shift } else { 0.0 });
        intervals(&Vec::from_iter(shifts.map(&mut figure)), 0.05)
    }

    #[test]
    fn quantiles_are_those_of_the_tables() {
        for (degrees, quantile) in [(1, 12.706), (2, 4.303), (5, 2.571), (10, 2.228), (99, 1.984)] {
            assert!((student_quantile(degrees, 0.05) - quantile).abs() < 1e-3);
        }
    }

    #[test]
    fn noise_is_called_a_difference_no_more_often_than_the_risk() {
        let noises: [Noise; 5] = [
            normal,
            |random| Some(uniform(random).powi(-2)),
            |random| Some(random.below(2) as f64),
            |random| Some(random.below(2) as f64 + uniform(random) / 1e3),
            |random| Some(uniform(random)).filter(|&value| value > 0.2),
        ];
        let shapes =
            [(2, 1, 400), (3, 20, 400), (5, 1, 400), (6, 1, 1000), (6, 30, 400), (8, 10, 400)];
        let mut random = Random::new(1, "test", "noise");
        for (kind, noise) in noises.into_iter().enumerate() {
            for (seeds, figures, trials) in shapes.into_iter().chain([(16, 2, 200)]) {
                let mut claims = |_: &usize| {
                    trial(&mut random, noise, seeds, figures, 0.0)
                        .iter()
                        .any(Interval::excludes_zero)
                };
                let claims = (0..trials).filter(&mut claims).count() as f64;
                let allowed = 0.05 * trials as f64;
                assert!(
                    claims <= allowed + 2.5 * allowed.sqrt(),
                    "{kind} {seeds} {figures}: {claims}"
                );
            }
        }
    }

    #[test]
    fn a_true_difference_is_found_and_lies_in_its_interval() {
        let mut random = Random::new(2, "test", "noise");
        for (seeds, shift) in [(6, 15.0), (10, 3.5)] {
            let firsts =
                Vec::from_iter((0..200).map(|_| trial(&mut random, normal, seeds, 6, shift)[0]));
            let covering = firsts.iter().filter(|first| (first.mean - shift).abs() <= first.margin);
            assert!(covering.count() >= 190);
            assert!(firsts.iter().filter(|first| first.excludes_zero()).count() >= 190);
        }
    }
}
