//! What an epoch's failures are mostly like. A bug that needs many of one kind is found much sooner
//! if some seeds have little else, than if all have an even mixture (Groce et al., "Swarm Testing").

use std::ops::Range;

use tidelock_protocol::random::Random;
use tidelock_protocol::world::chaos::Aim;
use tidelock_protocol::{HostId, Span};

use super::kinds::{self, Kind, Weight};
use super::{Bounds, log_uniform, pick};

/// A round gives its victims from this share of the run to that, to find something to aim at.
const AIMING_SHARE: Range<u64> = 6..100;
const MIN_AIMING: Span = Span::from_micros(100);
pub(super) const MIN_OUTAGE: Span = Span::from_millis(2);
/// An outage of medium length lasts between these shares of the longest.
const MEDIUM_SHARE: Range<u64> = 4..20;
/// How many failures a victim is to have in a round, if its outages leave the time.
const FAILURES_PER_ROUND: Range<u64> = 2..32;
/// Failures are on average at least this share of the run apart. A seed with thousands of restarts
/// costs as much as dozens of others, and finds no more than one. See journal/chaos-failures.md.
const LEAST_GAP_SHARE: u64 = 400;
/// A kind with [`Weight::InSomeSeeds`] has its weight in one seed of so many.
const SEEDS_PER_FAVOUR: u64 = 4;
/// In the other seeds it has this share of it.
const UNFAVOURED_SHARE: u64 = 32;

#[derive(Clone, Copy)]
enum Length {
    /// Peers hardly notice it.
    Short,
    /// The victim falls behind.
    Medium,
    /// Peers give up waiting.
    Long,
    /// It lasts as long as the scenario allows.
    Whole,
}

/// Each with its weight in an average seed.
const AIMS: [(Aim, u64); 4] = [(Aim::Time, 1), (Aim::Sites, 2), (Aim::Storage, 2), (Aim::Lines, 2)];
const LENGTHS: [(Length, u64); 4] =
    [(Length::Short, 16), (Length::Medium, 24), (Length::Long, 4), (Length::Whole, 1)];

pub(super) struct Mix {
    pub kinds: Weights<Kind>,
    pub second_kinds: Weights<Kind>,
    aims: Weights<Aim>,
    lengths: Weights<Length>,
    /// How many rounds in eight are prompt.
    pub prompt_in_eight: u64,
    /// How many failures in eight flap.
    pub flapping_in_eight: u64,
    /// How many victims in eight have a second fault.
    pub second_in_eight: u64,
    pub aiming: Span,
    pub gap: Span,
    pub least_gap: Span,
    /// No outage is longer.
    pub longest: Span,
}

impl Mix {
    pub(super) fn draw(
        bounds: &Bounds<'_>,
        members: &[HostId],
        has_all_kinds: bool,
        random: &mut Random,
    ) -> Self {
        let length = bounds.between.end - bounds.between.start;
        let aiming = log_uniform(random, length / AIMING_SHARE.end, length / AIMING_SHARE.start);
        let aiming = aiming.max(MIN_AIMING);
        let least_gap = (length / LEAST_GAP_SHARE).max(MIN_AIMING);
        let gap = aiming / random.log_uniform(FAILURES_PER_ROUND.start, FAILURES_PER_ROUND.end);
        let kinds = kinds::possible(bounds, members);
        let kinds =
            kinds.filter(|traits| has_all_kinds || !matches!(traits.weight, Weight::Seldom(_)));
        let weights = Vec::from_iter(kinds.clone().map(|traits| match traits.weight {
            Weight::InSomeSeeds(weight) if random.below(SEEDS_PER_FAVOUR) > 0 => {
                (traits.kind, weight)
            }
            Weight::InSomeSeeds(weight) | Weight::Seldom(weight) | Weight::InEverySeed(weight) => {
                (traits.kind, weight * UNFAVOURED_SHARE)
            }
        }));
        let second_weights = kinds.map(|traits| (traits.kind, traits.weight_as_second));
        Self {
            kinds: Weights::around(weights, random),
            second_kinds: Weights::around(second_weights, random),
            aims: Weights::around(AIMS, random),
            lengths: Weights::around(LENGTHS, random),
            prompt_in_eight: pick(random, &[0, 4, 8]),
            flapping_in_eight: pick(random, &[0, 0, 1, 6]),
            second_in_eight: pick(random, &[0, 2, 8]),
            aiming,
            gap: gap.max(least_gap),
            least_gap,
            longest: bounds.longest_outage.min(length / 2),
        }
    }

    pub(super) fn aim(&self, kind: Kind, random: &mut Random) -> Aim {
        kind.aim(self.aims.pick(random).expect("every aim has some weight"), random)
    }

    pub(super) fn outage(&self, kind: Kind, random: &mut Random) -> Span {
        let medium = self.longest / MEDIUM_SHARE.end..self.longest / MEDIUM_SHARE.start;
        let mut length = self.lengths.pick(random).expect("every length has some weight");
        if kind.only_delays() {
            length = pick(random, &[length, Length::Long, Length::Whole]);
        }
        match length {
            Length::Short => log_uniform(random, MIN_OUTAGE, medium.start),
            Length::Medium => log_uniform(random, medium.start, medium.end),
            Length::Long => log_uniform(random, medium.end, self.longest),
            Length::Whole => Span::from_micros(self.longest.as_micros()),
        }
    }
}

pub(super) struct Weights<T>(Vec<(T, u64)>);

impl<T: Copy> Weights<T> {
    pub(super) fn exactly(weights: impl IntoIterator<Item = (T, u64)>) -> Self {
        Self(weights.into_iter().collect())
    }

    /// Multiplies each weight by up to 32.
    pub(super) fn around(average: impl IntoIterator<Item = (T, u64)>, random: &mut Random) -> Self {
        Self(
            average
                .into_iter()
                .map(|(choice, weight)| (choice, weight << random.below(6)))
                .collect(),
        )
    }

    /// Returns `None` if nothing has any weight.
    pub(super) fn pick(&self, random: &mut Random) -> Option<T> {
        self.pick_if(random, |_| true)
    }

    /// Returns `None` if nothing that fits has any weight.
    pub(super) fn pick_if(&self, random: &mut Random, fits: impl Fn(T) -> bool) -> Option<T> {
        let mut choices = self.0.iter().filter(|&&(choice, _)| fits(choice));
        let mut left = random.below(choices.clone().map(|&(_, weight)| weight).sum());
        let is_chosen =
            |&&(_, weight): &&(T, u64)| left.checked_sub(weight).map(|rest| left = rest).is_none();
        choices.find(is_chosen).map(|&(choice, _)| choice)
    }
}
