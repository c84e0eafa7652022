//! Seeds that fail again while they recover. In each round a failure has a process start again, and a failure
//! of a kind that is drawn anew strikes one step of that start, and perhaps one of the next.

use std::ops::Range;

use tidelock_protocol::random::Random;
use tidelock_protocol::world::Chance;
use tidelock_protocol::world::chaos::{Aim, Rule, Steps};
use tidelock_protocol::{Instant, Span};

use super::failures::{Dealer, Pool, Round, grace_of};
use super::kinds::{self, Kind};
use super::mix::{MIN_OUTAGE, Weights};
use super::{Bounds, log_uniform, pick};

/// A run has about so many rounds. Each has three starts or so, which are the dearest part of a real server's run.
const ROUNDS: Range<u64> = 6..40;
/// An outage lasts between these shares of its round, which leaves time for the starts.
const OUTAGE_SHARE: Range<u64> = 5..40;
/// The first failure comes within this share of the round.
const AIMING_SHARE: u64 = 4;
/// The chance that a start is struck. The others show what has been done to the ones before.
const STRUCK_STARTS: Chance = Chance(Chance::ALWAYS.0 / 4 * 3);

pub(super) struct Recoveries {
    first_kinds: Weights<Kind>,
    later_kinds: Weights<Kind>,
    round: Span,
}

impl Recoveries {
    /// Returns `None` if no failure that may strike the pool has a process start again.
    pub(super) fn draw(bounds: &Bounds<'_>, pool: &Pool, random: &mut Random) -> Option<Self> {
        let kinds = kinds::possible(bounds, &pool.members);
        let weights = kinds.map(|traits| (traits.kind, traits.weight_in_start));
        let restarting = weights.clone().filter(|(kind, _)| kind.restarts());
        restarting.clone().next()?;
        let length = bounds.between.end - bounds.between.start;
        let round = log_uniform(random, length / ROUNDS.end, length / ROUNDS.start);
        let first_kinds = Weights::around(restarting, random);
        Some(Self {
            first_kinds,
            later_kinds: Weights::exactly(weights),
            round: round.max(MIN_OUTAGE),
        })
    }

    /// Adds the rules of one more round and returns it, if it begins within `time`.
    pub(super) fn next_round(
        &self,
        dealer: &mut Dealer<'_>,
        previous: Option<&Round>,
        time: &Range<Instant>,
    ) -> Option<Round> {
        let start = Some(Round::free_after(previous, time)).filter(|&start| start < time.end)?;
        let kind = self.first_kinds.pick(&mut dealer.random)?;
        let victims = dealer.victims(kind, previous);
        let (shortest, longest) = (self.round / OUTAGE_SHARE.end, self.round / OUTAGE_SHARE.start);
        let outage = log_uniform(&mut dealer.random, shortest, longest.min(dealer.mix.longest));
        let failures = Vec::from_iter(victims.iter().map(|&victim| {
            let fits = |kind| dealer.pool.may_have(&[victim], kind);
            let later = self.later_kinds.pick_if(&mut dealer.random, fits).unwrap_or(kind);
            [kind, later].map(|kind| dealer.failure(kind, victim, &victims, outage))
        }));
        let grace = failures
            .iter()
            .flatten()
            .map(|failure| grace_of(&failure.faults))
            .fold(outage, Span::max);
        let aiming = start..start + self.round;
        let round = Round { victims, outage, end: aiming.end + grace, aiming };
        for (&victim, [first, later]) in round.victims.iter().zip(failures) {
            let window = self.round / AIMING_SHARE;
            // A failure among the calls that change files leaves the start the most to mend.
            let aim = pick(&mut dealer.random, &[Aim::Once, Aim::Storage, first.aim]);
            let first = dealer.rule(&round, first.faults, aim, outage);
            let first = Rule { gap: window / 3, until: start + window, ..first };
            dealer.add_with_grace(victim, first);
            let aim = Aim::Step(pick(&mut dealer.random, &[Steps::All, Steps::Changes]));
            let later = dealer.rule(&round, later.faults, aim, outage);
            dealer.add_with_grace(victim, Rule { max_chance: STRUCK_STARTS, ..later });
        }
        Some(round)
    }
}
