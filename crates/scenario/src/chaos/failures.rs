//! The rules for failures, which strike only the hosts in `may_fail`.
//!
//! A host aims its failures at its own calls and lines, and can't ask the others whether they are
//! down. So time is divided into *rounds* before the run. In each, at most `at_most` hosts of a group
//! have the right to fail, and whatever they do is over when the round is.

use std::collections::BTreeMap;
use std::ops::Range;

use tidelock_protocol::random::Random;
use tidelock_protocol::world::chaos::{Aim, Harm, Rule};
use tidelock_protocol::world::strike::Direction;
use tidelock_protocol::world::{Chance, HostFault};
use tidelock_protocol::{HostId, Instant, Span};

use super::{Bounds, Epoch, log_uniform};
use crate::document::{Chaos, Signal};
use crate::error::Result;
use crate::faults::{peer_ranges, usual_grace};

/// A round gives its victims from this share of the run to that, to find something to aim at.
const AIMING_SHARE: Range<u64> = 3..60;
const MIN_AIMING: Span = Span::from_micros(100);
const SHORTEST_OUTAGE: Span = Span::from_millis(2);
/// Half of the outages are longer than this share of the longest, so that peers give up waiting.
const LONG_SHARE: u64 = 16;
/// In parts per billion. A bad crystal is off by 100 ppm, and a clock that is being slewed by 5%.
const SKEW: Range<u64> = 100_000..50_000_000;

/// Hosts that share one `at_most`: those of a group, or all that are in none.
pub(super) struct Pool {
    name: String,
    members: Vec<HostId>,
    at_most: u64,
    /// The latest round, in which a new epoch may begin.
    round: Option<Round>,
}

#[derive(Clone)]
struct Round {
    /// In order of id.
    victims: Vec<HostId>,
    /// When failures may begin.
    aiming: Range<Instant>,
    outage: Span,
}

pub(super) fn pools(bounds: &Bounds<'_>, chaos: &Chaos) -> Result<Vec<Pool>> {
    let Some(names) = chaos.may_fail.as_ref().filter(|it| !it.0.is_empty()) else {
        return Ok(Vec::new());
    };
    let mut groups = BTreeMap::<&str, Vec<HostId>>::new();
    for id in bounds.hosts.select(Some(names))? {
        let host = &bounds.hosts.all[id.index()];
        let group = host.index.map_or("", |_| host.key(bounds.document));
        groups.entry(group).or_default().push(id);
    }
    let pool = |(name, members): (&str, Vec<HostId>)| {
        let size = members.len() as u64;
        let at_most = chaos.at_most.map_or((size - 1) / 2, |most| most.get().into());
        Pool { name: name.into(), members, at_most: at_most.clamp(1, size), round: None }
    };
    Ok(groups.into_iter().map(pool).collect())
}

impl Round {
    fn end(&self) -> Instant {
        self.aiming.end + self.outage
    }
}

impl Pool {
    /// Adds the epoch's failures to the members' rules.
    pub(super) fn draw(&mut self, bounds: &Bounds<'_>, epoch: &Epoch, rules: &mut [Vec<Rule>]) {
        let random = &mut epoch.stream(&self.name, "failures");
        // A branch keeps the victims of the round that it begins in, and draws what they do anew.
        if let Some(round) = self.round.as_ref().filter(|it| it.aiming.end > epoch.time.start) {
            let rest = Round { aiming: epoch.time.start..round.aiming.end, ..round.clone() };
            self.add_rules(bounds, epoch, &rest, random, rules);
        }
        let length = bounds.between.end - bounds.between.start;
        let aiming = log_uniform(random, length / AIMING_SHARE.end, length / AIMING_SHARE.start);
        let aiming = aiming.max(MIN_AIMING);
        loop {
            let free = self.round.as_ref().map_or(Instant::ZERO, Round::end).max(epoch.time.start);
            let start = free + Span::from_micros(random.below(aiming.as_micros() / 2));
            if start >= epoch.time.end {
                return;
            }
            let longest = bounds.longest_outage.min(length / 2);
            let outage = match random.below(2) {
                0 => log_uniform(random, SHORTEST_OUTAGE, longest / LONG_SHARE),
                _ => log_uniform(random, longest / LONG_SHARE, longest),
            };
            let round =
                Round { victims: self.victims(random), aiming: start..start + aiming, outage };
            self.add_rules(bounds, epoch, &round, random, rules);
            self.round = Some(round);
        }
    }

    fn victims(&self, random: &mut Random) -> Vec<HostId> {
        let count =
            if random.below(2) == 0 { self.at_most } else { random.log_uniform(1, self.at_most) };
        let mut others = self.members.clone();
        let mut next = || others.swap_remove(random.below(others.len() as u64) as usize);
        let mut victims = Vec::from_iter((0..count).map(|_| next()));
        victims.sort_unstable();
        victims
    }

    fn add_rules(
        &self,
        bounds: &Bounds<'_>,
        epoch: &Epoch,
        round: &Round,
        random: &mut Random,
        rules: &mut [Vec<Rule>],
    ) {
        let aiming = round.aiming.end - round.aiming.start;
        let (faults, aim) = self.failure(bounds, round, random);
        let rule = Rule {
            harm: Harm::Failure,
            aim,
            faults,
            gap: aiming / random.log_uniform(1, 4),
            max_chance: Chance(Chance::ALWAYS.0 / 2),
            shortest: round.outage / 4,
            longest: round.outage,
            from: round.aiming.start,
            until: round.aiming.end.min(epoch.time.end),
            over_by: round.end().min(bounds.between.end),
            seed: 0,
        };
        // A process that comes back may go down again, in the middle of its recovery.
        let restarts = matches!(rule.faults[..], [HostFault::Crash | HostFault::Kill { .. }]);
        let relapse = (restarts && random.below(2) == 0).then(|| Rule {
            aim: Aim::Recovery,
            max_chance: Chance(Chance::ALWAYS.0 / random.log_uniform(2, 64) as u32),
            ..rule.clone()
        });
        for victim in &round.victims {
            let own = [&rule].into_iter().chain(&relapse);
            rules[victim.index()].extend(own.map(|it| Rule { seed: random.draw(), ..it.clone() }));
        }
    }

    fn failure(
        &self,
        bounds: &Bounds<'_>,
        round: &Round,
        random: &mut Random,
    ) -> (Vec<HostFault>, Aim) {
        let process = HostFault::ANY_PROCESS;
        let kill =
            HostFault::Kill { process, signal: Signal::KILL.0, grace: usual_grace(Signal::KILL) };
        let sign = pick(random, &[-1, 1]);
        let anywhere = pick(random, &[Aim::Once, Aim::Sites, Aim::Sites, Aim::Lines, Aim::Lines]);
        let at_files = pick(random, &[anywhere, anywhere, Aim::Storage]);
        match random.below(16) {
            0..4 => (vec![kill], at_files),
            4..8 => (vec![HostFault::Crash], at_files),
            8..13 => (self.partition(bounds, round, random), pick(random, &[Aim::Once, anywhere])),
            13..15 => (vec![HostFault::Pause { process }], anywhere),
            _ if random.below(2) == 0 => {
                let by = log_uniform(random, SHORTEST_OUTAGE, bounds.longest_outage);
                (vec![HostFault::ClockJump { by_ns: sign * by.as_nanos() as i64 }], anywhere)
            }
            _ => {
                let parts_per_billion = sign * random.log_uniform(SKEW.start, SKEW.end) as i64;
                (vec![HostFault::ClockSkew { parts_per_billion }], Aim::Once)
            }
        }
    }

    /// Each victim's own firewall makes the partition, so it can be aimed like any other failure.
    fn partition(&self, bounds: &Bounds<'_>, round: &Round, random: &mut Random) -> Vec<HostFault> {
        let everyone = (0..bounds.hosts.all.len() as u32).map(HostId);
        let is_spared = |host: &HostId| round.victims.binary_search(host).is_err();
        let fellows = Vec::from_iter(self.members.iter().copied().filter(is_spared));
        let peers: Vec<HostId> = match random.below(8) {
            // The victims still reach each other.
            0..2 => everyone.clone().filter(is_spared).collect(),
            // Clients still reach them.
            2..5 => fellows,
            // The rest of the group reaches both sides, as a bridge.
            5..7 if !fellows.is_empty() => {
                let count = random.log_uniform(1, (fellows.len() as u64 / 2).max(1)) as usize;
                let first = random.below((fellows.len() - count + 1) as u64) as usize;
                fellows[first..first + count].to_vec()
            }
            _ => Vec::new(),
        };
        let peers = if peers.is_empty() { everyone.collect() } else { peers };
        let ways = [Direction::Both, Direction::Both, Direction::In, Direction::Out];
        let direction = pick(random, &ways);
        let ranges = peer_ranges(bounds.hosts, &peers).into_iter();
        ranges.map(|peers| HostFault::Firewall { peers, direction }).collect()
    }
}

fn pick<T: Copy>(random: &mut Random, choices: &[T]) -> T {
    choices[random.below(choices.len() as u64) as usize]
}
