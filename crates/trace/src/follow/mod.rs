//! Follows a message from host to host by its bytes, which a replay gives, so that the trace needs none.
//!
//! Between two hosts the link is exact, since it is the same packet. Within a host it is the likeness of what came and
//! what left. A program that encrypts the message anew ends the trail: to guess by time is nearly always wrong.
//! journal/following.md has the figures.

mod links;
mod passage;
mod payloads;
mod sightings;
mod streams;
mod trail;

use std::cell::RefCell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use tidelock_protocol::{HostId, Instant};

use self::links::Link;
use self::passage::{Passage, Witness};
pub use self::payloads::{PayloadWriter, Payloads};
use self::sightings::Sighting;
use self::streams::{Piece, Streams};
pub use self::trail::Trail;
use self::trail::{Doubt, End, Hop};
use crate::connections::Forwarders;
use crate::{Result, Run};

/// A trail is cut short after so many hops.
const MAX_HOPS: usize = 20_000;
/// Of a longer write, only the start is followed.
const MAX_MESSAGE_BYTES: usize = 16 << 10;

/// Which message to follow: the one that `host` wrote or read nearest to the time `at`.
pub struct Start {
    pub host: HostId,
    pub at: Instant,
    /// Only what went to this host or came from it.
    pub peer: Option<HostId>,
    /// Only a message with these bytes, which alone then identify it.
    pub containing: Option<Vec<u8>>,
}

struct Follower<'a> {
    run: &'a Run,
    payloads: &'a Payloads,
    start: &'a Start,
    forwarders: Forwarders<'a>,
    streams: RefCell<BTreeMap<[HostId; 2], Streams>>,
    witnesses: RefCell<BTreeMap<HostId, Rc<Witness>>>,
}

/// Returns `None` if the host has moved no such data in the time that the `payloads` cover.
pub fn follow(run: &Run, payloads: &Payloads, start: &Start) -> Result<Option<Trail>> {
    let (forwarders, (streams, witnesses)) = (Forwarders::new(run), Default::default());
    let follower = Follower { run, payloads, start, forwarders, streams, witnesses };
    let Some(chosen) = follower.choose()? else { return Ok(None) };

    let mut way_back = vec![(chosen.clone(), None)];
    while way_back.len() < MAX_HOPS
        && let Some((later, doubt)) = way_back.last_mut()
        && let Some((source, its_doubt)) = follower.source_of(later)?
    {
        *doubt = its_doubt;
        way_back.push((source, None));
    }
    let mut hops = Vec::new();
    for (piece, doubt) in way_back.iter().rev() {
        hops.push(follower.hop(piece, hops.len().checked_sub(1), *doubt)?);
    }
    let chosen_hop = hops.len() - 1;
    let mut pending = VecDeque::from([(chosen_hop, chosen.clone())]);
    // A host that begins at a message which it sends to many means them all.
    if chosen.stream.leg.sender == start.host && start.peer.is_none() {
        for (twin, doubt) in
            follower.twins_of(&chosen, way_back.get(1).map(|(source, _)| source))?
        {
            pending.push_back((hops.len(), twin.clone()));
            hops.push(follower.hop(&twin, chosen_hop.checked_sub(1), doubt)?);
        }
    }
    while let Some((place, piece)) = pending.pop_front() {
        let (sequels, end) = follower.go_on(&piece, hops.len() >= MAX_HOPS)?;
        hops[place].end = end;
        for (sequel, doubt) in sequels {
            hops.push(follower.hop(&sequel, Some(place), doubt)?);
            pending.push_back((hops.len() - 1, sequel));
        }
    }
    Ok(Some(Trail {
        message: chosen.bytes().into(),
        times: payloads.times.clone(),
        chosen_hop,
        hops,
    }))
}

impl Follower<'_> {
    /// Returns the host's streams, by their direction and their far end.
    fn streams_of(&self, host: HostId) -> Result<Vec<Streams>> {
        let (mut known, mut groups) = (self.streams.borrow_mut(), BTreeMap::<_, Vec<_>>::new());
        for pair in self.payloads.pairs_of(host) {
            let streams = match known.entry(pair) {
                Entry::Occupied(streams) => streams.into_mut(),
                Entry::Vacant(place) => place.insert(streams::read(self.payloads, pair)?),
            };
            for stream in streams {
                let far = if pair[0] == host { stream.leg.destination } else { stream.leg.source };
                // Only their ports tell the hosts behind a NAT apart.
                let owner = self.run.world().host_at(far.ip());
                let port = owner
                    .is_none_or(|owner| self.forwarders.of(owner).is_some())
                    .then_some(far.port());
                groups.entry((pair, far.ip(), port)).or_default().push(stream.clone());
            }
        }
        Ok(groups.into_values().collect())
    }

    fn witness(&self, host: HostId) -> Result<Rc<Witness>> {
        Ok(match self.witnesses.borrow_mut().entry(host) {
            Entry::Occupied(witness) => witness.get().clone(),
            Entry::Vacant(place) => {
                place.insert(Witness::read(self.run, host, &self.payloads.times)?.into()).clone()
            }
        })
    }

    fn passage(&self, piece: &Piece) -> Result<Passage> {
        let leg = piece.stream.leg;
        Ok(passage::of(piece, &*self.witness(leg.sender)?, &*self.witness(leg.next)?))
    }

    fn sightings(&self, host: HostId, message: &Piece) -> Result<Vec<Sighting>> {
        let streams = self.streams_of(host)?;
        let text = match &self.start.containing {
            Some(text) => text,
            // A NAT changes no byte, and its records say which leg it passed on as which.
            None if self.forwarders.of(host).is_some() => message.bytes(),
            None => return Ok(sightings::find(message.bytes(), &streams)),
        };
        let copies = sightings::copies(text, &streams).into_iter();
        Ok(copies.map(|copy| Sighting { is_sure: true, ..copy }).collect())
    }

    /// Returns the piece that the start means: the bytes of one call if that is known, or else of one packet.
    fn choose(&self) -> Result<Option<Piece>> {
        let Start { host, at, peer, containing } = self.start;
        let (pairs, witness) = (self.streams_of(*host)?, self.witness(*host)?);
        let mut candidates = Vec::new();
        if let Some(text) = containing {
            for Sighting { piece, .. } in sightings::copies(text, &pairs) {
                let passage = self.passage(&piece)?;
                let time = if piece.stream.leg.sender == *host {
                    Some(passage.left())
                } else {
                    passage.came()
                };
                candidates.extend(time.or(passage.delivered_ns).map(|time| (time, piece)));
            }
        }
        for stream in
            pairs.iter().flat_map(|streams| streams.iter()).filter(|_| containing.is_none())
        {
            let piece = |range| Piece { stream: stream.clone(), range };
            let Some((first, _)) = stream.packets.first() else { continue };
            let (is_written, known) = (stream.leg.sender == *host, stream.bytes.len() as i64);
            let time_of =
                |piece: &Piece, sent| if is_written { Some(sent) } else { witness.delivery(piece) };
            let open_at = time_of(&piece(stream.packets[0].1.clone()), first.at).unwrap_or(*at);
            if let Some(transfers) = witness.transfers(stream, is_written, open_at) {
                let whole = transfers.filter(|(_, moved)| 0 <= moved.start && moved.start < known);
                candidates.extend(whole.map(|(time, moved)| {
                    (time, piece(moved.start as usize..moved.end.min(known) as usize))
                }));
                continue;
            }
            let mut packets = Vec::from_iter(&stream.packets);
            packets.sort_by_key(|(packet, _)| distance(packet.at, *at));
            for (packet, carried) in packets.into_iter().take(1024) {
                let piece = piece(carried.clone()).as_delivered();
                let read = if is_written || stream.leg.is_tcp {
                    None
                } else {
                    self.passage(&piece)?.read_ns
                };
                candidates.extend(read.or(time_of(&piece, packet.at)).map(|time| (time, piece)));
            }
        }
        if let Some(peer) = *peer {
            candidates.retain(|(time, piece)| self.has_end(piece, *time, peer));
        }
        let nearest = candidates.into_iter().min_by_key(|(time, _)| distance(*time, *at));
        Ok(nearest.map(|(_, Piece { stream, range })| Piece {
            stream,
            range: range.start..range.end.min(range.start + MAX_MESSAGE_BYTES),
        }))
    }

    /// Whether the other end of a piece of the start's host is `peer`, or the NAT in between is.
    fn has_end(&self, piece: &Piece, at: Instant, peer: HostId) -> bool {
        let mut leg = piece.stream.leg;
        if leg.sender != self.start.host {
            (leg.sender, leg.next, leg.source, leg.destination) =
                (leg.next, leg.sender, leg.destination, leg.source);
        }
        let since = at.min(*self.payloads.times.start());
        leg.next == peer || self.forwarders.last_leg(leg, since).next == peer
    }

    /// Returns the other pieces in which the sender of `piece` sent the same message from the same `source`.
    fn twins_of(&self, piece: &Piece, source: Option<&Piece>) -> Result<Vec<Link>> {
        let mut twins = Vec::new();
        if let Some(source) = source {
            twins = self.sequels_of(source)?.0;
        } else {
            let host = piece.stream.leg.sender;
            for sighting in self.sightings(host, piece)? {
                let (doubt, Sighting { piece: other, is_sure, .. }) = (sighting.doubt(), sighting);
                let is_new_way = twins
                    .iter()
                    .map(|(twin, _): &(Piece, _)| twin)
                    .chain([piece])
                    .all(|twin| twin.stream.leg != other.stream.leg);
                if is_sure
                    && other.stream.leg.sender == host
                    && is_new_way
                    && self.source_of(&other)?.is_none()
                {
                    twins.push((other, doubt));
                }
            }
        }
        twins.retain(|(twin, _)| !twin.overlaps(piece));
        Ok(twins)
    }

    /// Returns what became of `piece` at its receiver: the pieces that follow from it, or else why there are none.
    fn go_on(&self, piece: &Piece, is_too_long: bool) -> Result<(Vec<Link>, Option<End>)> {
        let passage = self.passage(piece)?;
        let end = match passage.came() {
            None if passage.is_unread => End::Unread,
            None if passage.dropped.is_some() => End::Lost,
            None => End::InFlight,
            Some(_) if is_too_long => End::NotFollowed,
            Some(came) => match self.sequels_of(piece)? {
                (sequels, _) if !sequels.is_empty() => return Ok((sequels, None)),
                _ if came >= *self.payloads.times.end() => End::NotFollowed,
                (_, end) => end,
            },
        };
        Ok((Vec::new(), Some(end)))
    }

    fn hop(&self, piece: &Piece, parent: Option<usize>, unsure: Option<Doubt>) -> Result<Hop> {
        let leg = piece.stream.leg;
        Ok(Hop {
            parent,
            from: self.run.name(leg.sender).into(),
            to: self.run.name(leg.next).into(),
            protocol: if leg.is_tcp { "tcp" } else { "udp" },
            ports: leg.ports(),
            bytes: piece.range.len(),
            passage: self.passage(piece)?,
            unsure,
            end: None,
        })
    }
}

fn distance(one: Instant, other: Instant) -> u64 {
    one.as_nanos().abs_diff(other.as_nanos())
}
