//! Which of the pieces that came to a host is the source of one that left it.

use tidelock_protocol::{HostId, Instant};

use super::sightings::Sighting;
use super::streams::Piece;
use super::{Doubt, End, Follower};
use crate::Result;

/// A piece, and why it may not belong to the trail.
pub(super) type Link = (Piece, Option<Doubt>);

/// What a host got and sent of one message, each in order of time.
pub(super) struct Traffic {
    arrivals: Vec<(Instant, Sighting)>,
    departures: Vec<(Instant, Sighting)>,
}

impl Follower<'_> {
    fn traffic(&self, host: HostId, message: &Piece) -> Result<Traffic> {
        let (mut arrivals, mut departures) = (Vec::new(), Vec::new());
        for sighting in self.sightings(host, message)? {
            let passage = self.passage(&sighting.piece)?;
            if sighting.piece.stream.leg.sender == host {
                departures.push((passage.left(), sighting));
            } else if let Some(came) = passage.came() {
                arrivals.push((came, sighting));
            }
        }
        arrivals.sort_by_key(|&(at, _)| at);
        departures.sort_by_key(|&(at, _)| at);
        Ok(Traffic { arrivals, departures })
    }

    /// Returns the piece that brought `piece` to its sender.
    pub(super) fn source_of(&self, piece: &Piece) -> Result<Option<Link>> {
        let traffic = self.traffic(piece.stream.leg.sender, piece)?;
        let source = self.choose_source(&traffic, self.passage(piece)?.left(), piece);
        Ok(source.map(|(source, doubt)| (source.piece.clone(), doubt.or(source.doubt()))))
    }

    /// Returns the pieces in which the receiver of `piece` passed it on, and what it means if there are none.
    pub(super) fn sequels_of(&self, piece: &Piece) -> Result<(Vec<Link>, End)> {
        let traffic = self.traffic(piece.stream.leg.next, piece)?;
        let has_sure = traffic.departures.iter().any(|(_, departure)| departure.is_sure);
        let mut sequels = Vec::new();
        for (left, departure) in
            traffic.departures.iter().filter(|(_, one)| one.is_sure || !has_sure)
        {
            let source = self.choose_source(&traffic, *left, &departure.piece);
            let Some((_, doubt)) = source.filter(|(source, _)| source.piece.overlaps(piece)) else {
                continue;
            };
            // Another message may explain a faint likeness better.
            if departure.is_sure
                || self.source_of(&departure.piece)?.is_some_and(|(best, _)| best.overlaps(piece))
            {
                sequels.push((departure.piece.clone(), doubt.or(departure.doubt())));
            }
        }
        let came = self.passage(piece)?.came();
        let mut earlier = traffic.arrivals.iter().chain(&traffic.departures);
        let end = if earlier
            .any(|(at, other)| other.is_sure && Some(*at) < came && !other.piece.overlaps(piece))
        {
            End::KnownAlready
        } else if traffic.arrivals.iter().all(|(_, arrival)| arrival.grams == 0) {
            End::Indistinct
        } else {
            End::NotPassedOn
        };
        Ok((sequels, end))
    }

    /// The source is the first arrival since the host last sent the message on, or else the source of that last departure.
    /// It is sure if there is no other, or if the message goes back the way that it came.
    fn choose_source<'t>(
        &self,
        traffic: &'t Traffic,
        left: Instant,
        departure: &Piece,
    ) -> Option<(&'t Sighting, Option<Doubt>)> {
        let leg = departure.stream.leg;
        let forwarding = self.forwarders.of(leg.sender);
        let is_way = |at: Instant, arrival: &Sighting| {
            forwarding.is_none_or(|table| table.onward(&arrival.piece.stream.leg, at) == Some(leg))
        };
        let mut arrivals = Vec::from_iter(
            traffic.arrivals.iter().filter(|(at, arrival)| *at <= left && is_way(*at, arrival)),
        );
        let (is_any_sure, most) =
            arrivals.iter().map(|(_, arrival)| (arrival.is_sure, arrival.grams)).max()?;
        arrivals.retain(|(_, one)| {
            if is_any_sure { one.is_sure && 2 * one.grams >= most } else { one.grams == most }
        });

        let earlier = traffic
            .departures
            .iter()
            .filter(|(at, other)| *at < left && !other.piece.overlaps(departure));
        let earlier = Vec::from_iter(
            earlier.filter(|(_, other)| forwarding.is_none() || other.piece.stream.leg == leg),
        );
        let (first, latest) = (arrivals[0], arrivals[arrivals.len() - 1]);
        let before_latest = earlier.iter().rfind(|(at, _)| *at < latest.0);
        let fresh = arrivals
            .iter()
            .find(|(at, _)| before_latest.is_none_or(|(last_left, _)| last_left < at));
        let (_, source) = fresh.copied().unwrap_or(latest);
        let is_return = arrivals.len() == 2
            && first.1.piece.stream.leg.sender == leg.next
            && before_latest.is_some_and(|(_, other)| {
                other.piece.stream.leg.next == source.piece.stream.leg.sender
            });
        let is_sure = arrivals.len() == 1 || is_return || forwarding.is_some();
        Some((source, (!is_sure).then_some(Doubt::SeveralSources(arrivals.len()))))
    }
}
