//! Packets from end to end: each one's record at its source joined with the one at its
//! destination. They come in the order in which they were sent, so memory holds only those sent
//! since the oldest that is still in flight.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidelock_protocol::record::{Crossing, DataHash, Dropped, Event, Received, Record, Sent};
use tidelock_protocol::{HostId, Instant};

use super::downlink::{self, Cutoff, Hold};
use super::merge::merge;
use super::{Entry, Filter, Item, Run};
use crate::Result;
use crate::headers::Headers;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Journey {
    pub source: HostId,
    pub destination: HostId,
    pub sequence: u64,
    pub sent: Instant,
    /// Of the whole IP packet.
    pub length: usize,
    /// The headers, and the payload if the run kept it.
    pub captured: Vec<u8>,
    pub payload_bytes: usize,
    pub payload_hash: DataHash,
    pub up: Option<Crossing>,
    pub arrival: Option<Instant>,
    pub down: Option<Crossing>,
    pub dropped: Option<Dropped>,
    /// When a fault that kept it behind the downlink let it go, which may be never.
    pub released: Option<Instant>,
}

enum Half {
    Sent(Journey),
    Received(Received),
    /// This host has lost its power.
    PowerCut(HostId),
    /// A firewall has dropped the packet with this source and sequence number, after the downlink.
    Firewalled(HostId, u64),
    /// A fault keeps such a packet until this time, which is never while that is unknown.
    Kept(HostId, u64, Instant),
    /// This host takes no packets from its downlink until then.
    Hold(HostId, Instant),
    /// A sign that no more packets of interest will be sent.
    Late,
}

impl Item for (Instant, Half) {
    fn heap_bytes(&self) -> usize {
        if let Half::Sent(journey) = &self.1 { journey.heap_bytes() } else { 0 }
    }
}

impl Item for Journey {
    fn heap_bytes(&self) -> usize {
        self.captured.len()
    }
}

/// For each source, the sequence numbers of its packets that wait, with their places among all packets.
struct Places(Vec<VecDeque<(u64, usize)>>);

impl Places {
    fn find(&self, source: HostId, sequence: u64) -> Option<usize> {
        let own = self.0.get(source.index())?;
        // Unless some are filtered out, the numbers are consecutive.
        let guess = own.get(sequence.checked_sub(own.front()?.0)? as usize);
        let search = || own.get(own.binary_search_by_key(&sequence, |entry| entry.0).ok()?);
        Some(guess.filter(|entry| entry.0 == sequence).or_else(search)?.1)
    }
}

impl Journey {
    fn begin(source: HostId, at: Instant, sent: &Sent<'_>) -> Self {
        let Sent { destination, sequence, packet, up, dropped } = *sent;
        Self {
            source,
            destination,
            sequence,
            sent: at,
            length: packet.length(),
            captured: [packet.headers(), packet.payload().unwrap_or_default()].concat(),
            payload_bytes: packet.payload_bytes(),
            payload_hash: packet.payload_hash(),
            up,
            arrival: None,
            down: None,
            dropped,
            released: None,
        }
    }

    pub fn headers(&self) -> Option<Headers> {
        Headers::parse(&self.captured)
    }

    /// Until its host takes a packet from the downlink, a power cut or a firewall may yet lose it.
    fn is_over(&self, now: Instant, holds: &BTreeMap<HostId, Hold>) -> bool {
        let hold = holds.get(&self.destination).copied().unwrap_or_default();
        let is_kept = self.released == Some(Instant::NEVER) && self.dropped.is_none();
        let is_taken = |down| hold.is_taken(down, now) && !is_kept;
        self.down.map_or(self.dropped.is_some() || self.arrival.is_some(), is_taken)
    }
}

impl Run {
    /// Gives `take` each packet that was sent in the filter's time, to or from one of its hosts,
    /// on its connection. A packet that was in flight when the run ended has no `down`, and one that was
    /// still queued has no `up`.
    pub fn journeys(
        &self,
        filter: &Filter,
        mut take: impl FnMut(Journey) -> Result<()>,
    ) -> Result<()> {
        let chosen: BTreeSet<HostId> = filter.hosts.iter().copied().collect();
        let touches = |a, b| chosen.is_empty() || chosen.contains(&a) || chosen.contains(&b);
        let pick = |host, entry: &Entry<'_>| match entry.record {
            Record::Sent(_) if entry.at > filter.to => Some(Half::Late),
            Record::Sent(sent) if entry.at >= filter.from && touches(host, sent.destination) => {
                let on_connection = filter.connection.is_none_or(|connection| {
                    let headers = Headers::parse(sent.packet.headers());
                    headers.is_some_and(|it| connection.has(host, sent.destination, &it))
                });
                on_connection.then(|| Half::Sent(Journey::begin(host, entry.at, &sent)))
            }
            Record::Received(it) if touches(host, it.source) => Some(Half::Received(it)),
            Record::Event(Event::PowerCut { .. }) => Some(Half::PowerCut(host)),
            Record::Event(Event::Firewalled { source, sequence }) => {
                Some(Half::Firewalled(source, sequence))
            }
            Record::Event(Event::PacketKept { source, sequence }) => {
                Some(Half::Kept(source, sequence, Instant::NEVER))
            }
            Record::Event(Event::PacketReleased { source, sequence }) => {
                Some(Half::Kept(source, sequence, entry.at))
            }
            _ => match downlink::end_of_hold(entry.at, &entry.record) {
                Some(until) => Some(Half::Hold(host, until)),
                None => (entry.at > filter.to).then_some(Half::Late),
            },
        };
        let pick = |host, entry: &Entry<'_>| Some((entry.at, pick(host, entry)?));
        let hosts = self.involved(filter)?;
        let reach = Filter { hosts, from: filter.from, ..Filter::default() };

        let mut take = |mut journey: Journey| {
            let end = self.manifest().ended_ns;
            journey.up.take_if(|up| up.start > end);
            Cutoff::EndOfRun(end).apply(&mut journey.down, &mut journey.dropped);
            take(journey)
        };
        let mut waiting = VecDeque::new();
        let mut places = Places(vec![VecDeque::new(); self.manifest().hosts.len()]);
        let mut holds = BTreeMap::<_, Hold>::new();
        let mut taken = 0;
        merge(self.cursors(&reach), pick, |(now, half)| {
            match half {
                Half::Sent(journey) => {
                    let place = taken + waiting.len();
                    places.0[journey.source.index()].push_back((journey.sequence, place));
                    waiting.push_back(journey);
                }
                Half::Received(Received { source, sequence, arrival, down, dropped, .. }) => {
                    let Some(place) = places.find(source, sequence) else { return Ok(true) };
                    let journey: &mut Journey = &mut waiting[place - taken];
                    (journey.arrival, journey.down, journey.dropped) =
                        (Some(arrival), down, dropped);
                }
                Half::PowerCut(host) => {
                    let cut = Cutoff::PowerCut(now, holds.get(&host).copied().unwrap_or_default());
                    for journey in waiting.iter_mut().filter(|it| it.destination == host) {
                        cut.apply(&mut journey.down, &mut journey.dropped);
                        if journey.released == Some(Instant::NEVER) {
                            journey.dropped.get_or_insert(Dropped::HostDown);
                        }
                    }
                }
                Half::Firewalled(source, sequence) => {
                    if let Some(place) = places.find(source, sequence) {
                        waiting[place - taken].dropped = Some(Dropped::Partition);
                    }
                }
                Half::Kept(source, sequence, until) => {
                    if let Some(place) = places.find(source, sequence) {
                        waiting[place - taken].released = Some(until);
                    }
                }
                Half::Hold(host, until) => holds.entry(host).or_default().add(now, until),
                Half::Late if waiting.is_empty() => return Ok(false),
                Half::Late => {}
            }
            while let Some(journey) = waiting.pop_front_if(|journey| journey.is_over(now, &holds)) {
                taken += 1;
                places.0[journey.source.index()].pop_front();
                take(journey)?;
            }
            Ok(true)
        })?;
        waiting.into_iter().try_for_each(take)
    }

    /// The hosts that may hold half of a packet that the filter lets through; empty for all.
    fn involved(&self, filter: &Filter) -> Result<Vec<HostId>> {
        let ends = filter.connection.iter().flat_map(|connection| connection.0);
        let mut hosts: BTreeSet<HostId> = ends.filter_map(|end| end.host).collect();
        if hosts.len() < 2 {
            hosts.extend(&filter.hosts);
            let talks = self.talks()?.into_iter();
            let talks = talks.filter(|talk| talk.iter().any(|host| hosts.contains(host)));
            hosts.extend(talks.flatten().collect::<Vec<_>>());
        }
        Ok(hosts.into_iter().collect())
    }
}
