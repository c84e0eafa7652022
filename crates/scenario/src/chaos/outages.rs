//! Seeds of long outages. Such a seed repeats one or two *motifs*, with one outage in each round.
//!
//! Most motifs strike the *hub*: the member that has lately sent the most packets to the others, which in most
//! systems is the leader. Only the run can tell who that is. So a round begins with a survey, and every member
//! gets the round's rules, each of which strikes only on the member that turns out to have its [`Rank`].

use std::ops::Range;

use tidelock_protocol::random::Random;
use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::chaos::{Aim, Harm, Rank, Rule};
use tidelock_protocol::world::strike::{Direction, Flows, Peers};
use tidelock_protocol::{HostId, Instant, Span};

use super::failures::{Dealer, MOMENT, Pool, Round, grace_of};
use super::kinds::{self, Kind, Target};
use super::mix::{Mix, Weights};
use super::sets::{Runs, choose, sample};
use super::{Bounds, log_uniform, pick};
use crate::document::FaultKind;
use crate::faults::{hold, peer_ranges};
use crate::resolve::DEFAULT_LATENCY;

/// A seed's outages last about this share of the longest, or more.
const SCALE_SHARE: u64 = 8;
/// The victim's output is held for between these shares of the longest outage, before the failure itself.
const LAG_SHARE: Range<u64> = 10..200;
/// The last peer is back between these shares of the longest outage after the first.
const TAIL_SHARE: Range<u64> = 20..200;
/// So many of a victim's peers may come back one by one.
const MAX_LATE_PEERS: u64 = 8;
/// A survey lasts for this share of the seed's outages.
const SURVEY_SHARE: u64 = 4;
/// Each member sends its count to every other, so the hub of a larger group is not looked for.
const MAX_SURVEYED: u32 = 16;

pub(super) struct Outages {
    motifs: Vec<Motif>,
    scale: Span,
    /// The longest pause between two outages. With none, each begins before the last victim has caught up.
    rest: Span,
    /// It is `None` if the pool can have no hub.
    survey: Option<Survey>,
}

#[derive(Clone, Copy)]
struct Motif {
    kind: Kind,
    strikes_hub: bool,
    /// As many members fail as may, and not only one.
    strikes_several: bool,
    /// As in [`Target::is_total`].
    is_total: bool,
    /// The victim's output is late when the failure comes.
    lags: bool,
    ends_unevenly: bool,
}

#[derive(Clone, Copy)]
struct Survey {
    /// From the first member to the last.
    peers: Peers,
    /// As in [`Rank`].
    first: u32,
    members: u32,
    length: Span,
    /// By this long after its end, every member has all the counts.
    latency: Span,
}

/// The times of one outage: its output is held for `lag`, it fails for `length`, and is cut off for up to `tail` more.
#[derive(Clone, Copy)]
struct Shape {
    start: Instant,
    lag: Span,
    length: Span,
    tail: Span,
}

/// Faults that begin and end together.
struct Part {
    harm: Harm,
    faults: Vec<HostFault>,
    time: Range<Instant>,
}

impl Outages {
    /// Returns `None` if no failure that may strike the pool makes a long outage.
    pub(super) fn draw(
        bounds: &Bounds<'_>,
        pool: &Pool,
        mix: &Mix,
        random: &mut Random,
    ) -> Option<Self> {
        let kinds = kinds::possible(bounds, &pool.members);
        let kinds = Weights::exactly(kinds.map(|traits| (traits.kind, traits.weight_as_long)));
        let scale = log_uniform(random, mix.longest / SCALE_SHARE, mix.longest * 2);
        let scale = scale.min(mix.longest);
        let may_hold = bounds.permits(Kind::Clog);
        let motifs = (0..=random.below(2)).map(|_| {
            let kind = kinds.pick(random)?;
            Some(Motif {
                kind,
                strikes_hub: random.below(4) < 3 && !kind.loses_data(),
                strikes_several: random.below(4) < 1,
                is_total: random.below(8) < 7,
                lags: random.below(10) < 3 && may_hold,
                ends_unevenly: random.below(8) < 7 && may_hold,
            })
        });
        let motifs = motifs.collect::<Option<Vec<_>>>()?;
        let rest = pick(random, &[Span::ZERO, scale / 8, scale / 2, scale]);
        Some(Self { motifs, scale, rest, survey: Survey::of(bounds, &pool.members, scale) })
    }

    /// Adds the rules of one more round and returns it, if it begins within `time`.
    pub(super) fn next_round(
        &self,
        dealer: &mut Dealer<'_>,
        previous: Option<&Round>,
        time: &Range<Instant>,
    ) -> Option<Round> {
        let motif = pick(&mut dealer.random, &self.motifs);
        let survey = self.survey.filter(|_| motif.strikes_hub);
        // A survey may overlap the round before, and then finds the member that has taken over.
        let begun = previous.map_or(time.start, |round| round.aiming.start.max(time.start));
        let earliest = begun + survey.map_or(Span::ZERO, |it| it.length + it.latency);
        let start = (Round::free_after(previous, time) + dealer.part_of(self.rest)).max(earliest);
        let shape = self.shape(dealer, motif, start)?;
        let mut victims = dealer.victims(motif.kind, previous);
        if !motif.strikes_several {
            victims = sample(victims, 1, &mut dealer.random);
        }
        let (luck, members) = (dealer.random.draw(), &dealer.pool.members);
        let mut roles = Vec::from_iter(victims.iter().map(|&victim| (victim, None)));
        if let Some(survey) = survey {
            let hub = survey.add(dealer, start);
            let places = Vec::from_iter(1..members.len() as u32);
            let others = sample(places, victims.len() as u64 - 1, &mut dealer.random);
            let ranks = [0].into_iter().chain(others).map(|place| Some(Rank { place, ..hub }));
            roles = ranks.flat_map(|rank| members.iter().map(move |&host| (host, rank))).collect();
        }
        let mut parts = Vec::new();
        for (host, rank) in roles {
            let victims = if rank.is_some() { &[host] } else { &victims[..] };
            let target = Target {
                bounds: dealer.bounds,
                members,
                victims,
                victim: host,
                is_total: motif.is_total,
            };
            // Whoever is the victim fails in the same way.
            let own = shape.parts(motif.kind, target, &mut Random::new(luck, "", "outage"));
            parts.extend(own.into_iter().map(|part| (host, rank, part)));
        }
        let ends = parts
            .iter()
            .map(|(.., part)| part.time.end.max(part.time.start + grace_of(&part.faults)));
        let end = ends.fold(start, Instant::max);
        // The next round, and the failures that may stay, must not meet one whose victims aren't known.
        if end >= dealer.bounds.between.end {
            return None;
        }
        let round = Round { victims, aiming: start..start, outage: shape.length, end };
        for (host, rank, part) in parts {
            let rule = part.rule(dealer, &round);
            dealer.add_with_grace(host, Rule { rank, ..rule });
        }
        Some(round).filter(|_| start < time.end)
    }

    /// Returns `None` if too little of the time for chaos is left after `start`.
    fn shape(&self, dealer: &mut Dealer<'_>, motif: Motif, start: Instant) -> Option<Shape> {
        let (longest, random) = (dealer.mix.longest, &mut dealer.random);
        let mut extra = |is_wanted: bool, share: Range<u64>| {
            let length = log_uniform(random, longest / share.end, longest / share.start);
            if is_wanted { length.min(self.scale / 2) } else { Span::ZERO }
        };
        let (lag, tail) = (extra(motif.lags, LAG_SHARE), extra(motif.ends_unevenly, TAIL_SHARE));
        let room = longest.min(dealer.bounds.between.end - (start + MOMENT)) - lag - tail;
        let length = log_uniform(random, self.scale * 2 / 3, self.scale * 4 / 3);
        let length = Span::from_micros(length.min(room).as_micros());
        (length > self.scale / 4).then_some(Shape { start, lag, length, tail })
    }
}

impl Survey {
    fn of(bounds: &Bounds<'_>, members: &[HostId], scale: Span) -> Option<Self> {
        let (first, last) = (members.first()?.0, members.last()?.0);
        let written = |host: HostId| bounds.hosts.all[host.index()].written(bounds.document);
        if !(1..MAX_SURVEYED).contains(&(last - first))
            || members.iter().any(|&member| written(member).nat.is_some())
            || bounds.chaos.without.contains(&FaultKind::Survey)
        {
            return None;
        }
        let own = |host| {
            let range = bounds.document.setting(written(host), |given| given.latency);
            range.map_or(DEFAULT_LATENCY, |range| range.high.span())
        };
        let pairs = members.iter().flat_map(|&from| members.iter().map(move |&to| (from, to)));
        let slowest =
            pairs.map(|(from, to)| own(from) + bounds.network.route(from, to).latency + own(to));
        Some(Self {
            peers: peer_ranges(bounds.hosts, &Vec::from_iter((first..=last).map(HostId)))[0],
            first,
            members: members.iter().map(|member| 1 << (member.0 - first)).sum(),
            length: Span::from_micros((scale / SURVEY_SHARE).as_micros()).max(MOMENT),
            latency: Span::from_micros(slowest.max()?.as_micros()) + MOMENT * 2,
        })
    }

    /// Has all members surveyed in time for an outage at `start`. Returns the rank of the hub.
    fn add(self, dealer: &mut Dealer<'_>, start: Instant) -> Rank {
        let time = start - self.latency - self.length..start - self.latency;
        let faults = vec![HostFault::Survey { peers: self.peers }];
        let round =
            Round { victims: Vec::new(), aiming: time.clone(), outage: self.length, end: time.end };
        let rule = Part { harm: Harm::Nuisance, faults, time }.rule(dealer, &round);
        for &member in &dealer.pool.members {
            dealer.add(member, rule.clone());
        }
        let salt = dealer.random.draw() as u32;
        Rank { place: 0, surveyed_at: round.end, first: self.first, members: self.members, salt }
    }
}

impl Shape {
    fn parts(self, kind: Kind, target: Target<'_>, random: &mut Random) -> Vec<Part> {
        let failing = self.start + self.lag..self.start + self.lag + self.length;
        let faults = kind.faults(target, self.length, random);
        let (mut parts, peers) = (Vec::new(), target.nearest_peers());
        let mut add = |faults, time| parts.push(Part { harm: Harm::Nuisance, faults, time });
        if self.lag > Span::ZERO && !peers.is_empty() {
            let count = 1 + random.below(peers.len() as u64);
            let ranges = peer_ranges(
                target.bounds.hosts,
                &choose(&peers, count, target.bounds.edition, random),
            );
            // It ends well within a restart's grace, which a correct server may spend on sending that output.
            let end = failing.start + Span::from_micros(random.below(self.length.as_micros() / 2));
            add(
                ranges.into_iter().map(|peers| HostFault::HoldOut { peers }).collect(),
                self.start..end,
            );
        }
        if self.tail > Span::ZERO {
            for peer in sample(peers.clone(), MAX_LATE_PEERS.min(peers.len() as u64), random) {
                let end = failing.end + Span::from_micros(random.below(self.tail.as_micros()));
                add(
                    faults.iter().flat_map(|&fault| towards(fault, peer)).collect(),
                    failing.start..end,
                );
            }
        }
        parts.retain(|part| !part.faults.is_empty());
        parts.push(Part { harm: Harm::Failure, faults, time: failing });
        parts
    }
}

/// What keeps `peer` away from a victim of `fault` for a little longer. For a host that is down or frozen, what
/// the peer sends is held, so each peer's backlog arrives at a time of its own.
fn towards(fault: HostFault, peer: HostId) -> Vec<HostFault> {
    let only = Peers::only(peer);
    match fault {
        HostFault::Firewall { peers, direction, flows } if peers.contains(peer) => {
            vec![HostFault::Firewall { peers: only, direction, flows }]
        }
        HostFault::Clog { peers, direction, flows: Flows::ALL } if peers.contains(peer) => {
            hold((only, direction, Flows::ALL))
        }
        HostFault::HoldOut { peers } if peers.contains(peer) => {
            vec![HostFault::HoldOut { peers: only }]
        }
        HostFault::HoldIn | HostFault::Pause { .. } | HostFault::Kill { .. } | HostFault::Crash => {
            hold((only, Direction::In, Flows::ALL))
        }
        _ => Vec::new(),
    }
}

impl Part {
    fn rule(self, dealer: &mut Dealer<'_>, round: &Round) -> Rule {
        let Self { harm, faults, time } = self;
        let rule = dealer.rule(round, faults, Aim::Once, time.end - time.start);
        Rule { harm, from: time.start, until: time.start + MOMENT, ..rule }
    }
}

impl Target<'_> {
    /// The members that aren't victims, or else all other hosts.
    fn nearest_peers(self) -> Vec<HostId> {
        let victims = Runs::of(self.victims);
        let fellows = Runs::of(self.members).without(&victims);
        if fellows.is_empty() {
            Runs::all(self.bounds.hosts.all.len()).without(&victims)
        } else {
            fellows
        }
        .hosts()
    }
}
