//! What became of the packets that reached a host. A record is written when its packet joins the
//! downlink's queue, and says when it *will* have crossed. A power cut, or the end of the run, may come first.

use std::collections::VecDeque;

use tidelock_protocol::record::{Crossing, Dropped, Event, Received, Record};
use tidelock_protocol::world::HostFault;
use tidelock_protocol::{Instant, Span};

/// But for a hold-up, a host takes a packet within this time after it has crossed the downlink.
const MAX_MODERATION: Span = Span::from_millis(1);

/// A host's latest hold-up, with those that overlap it. It takes no packets meanwhile.
#[derive(Clone, Copy, Default)]
pub(super) struct Hold {
    since: Instant,
    until: Instant,
}

impl Hold {
    /// One that ends before it begins is a heal, which ends those in force.
    pub fn add(&mut self, since: Instant, until: Instant) {
        if until < since {
            self.until = self.until.min(since);
            return;
        }
        if since >= self.until {
            self.since = since;
        }
        self.until = self.until.max(until);
    }

    /// Whether the host has taken the packet by `now`, so that no fault can drop it any more.
    pub fn is_taken(self, down: Crossing, now: Instant) -> bool {
        down.end.max(self.until) + MAX_MODERATION < now
    }

    fn keeps(self, down: Crossing, now: Instant) -> bool {
        self.since < down.end && now <= self.until
    }
}

/// Until when the host takes no packets, if the record says that a hold-up begins. For a heal, that is in the past.
pub(super) fn end_of_hold(at: Instant, record: &Record<'_>) -> Option<Instant> {
    let Record::Event(Event::Struck { strike, .. }) = record else { return None };
    match strike.fault {
        HostFault::HoldIn => Some(strike.lasts.map_or(Instant::NEVER, |lasts| at + lasts)),
        HostFault::Heal | HostFault::Quiet => Some(Instant::ZERO),
        _ => None,
    }
}

/// What keeps a packet from crossing a downlink.
#[derive(Clone, Copy)]
pub(super) enum Cutoff {
    /// It also loses the packets that the hold-up keeps.
    PowerCut(Instant, Hold),
    EndOfRun(Instant),
}

impl Cutoff {
    pub fn apply(self, down: &mut Option<Crossing>, dropped: &mut Option<Dropped>) {
        let (at, hold, reason) = match self {
            Self::PowerCut(at, hold) => (at, hold, Some(Dropped::HostDown)),
            Self::EndOfRun(at) => (at, Hold::default(), None),
        };
        if down.take_if(|down| down.end > at).is_some() {
            *dropped = reason;
        } else if down.is_some_and(|down| hold.keeps(down, at)) {
            *dropped = dropped.or(reason);
        }
    }
}

/// Is shown one host's records, and gives each packet once its fate is certain, as a
/// [`Journey`](super::Journey) has it.
#[derive(Default)]
pub struct Downlink {
    crossing: VecDeque<Received>,
    hold: Hold,
}

impl Downlink {
    pub fn observe(&mut self, at: Instant, record: &Record<'_>) -> impl Iterator<Item = Received> {
        match record {
            Record::Received(received) => self.crossing.push_back(*received),
            Record::Event(Event::PowerCut { .. }) => self.cut_off(Cutoff::PowerCut(at, self.hold)),
            &Record::Event(Event::Firewalled { source, sequence }) => {
                let mut packets = self.crossing.iter_mut();
                let packet = packets.find(|it| (it.source, it.sequence) == (source, sequence));
                packet.into_iter().for_each(|it| it.dropped = Some(Dropped::Partition));
            }
            _ => end_of_hold(at, record).into_iter().for_each(|until| self.hold.add(at, until)),
        }
        let hold = self.hold;
        let is_over = move |it: &mut Received| it.down.is_none_or(|down| hold.is_taken(down, at));
        std::iter::from_fn(move || self.crossing.pop_front_if(is_over))
    }

    pub fn finish(mut self, ended: Instant) -> impl Iterator<Item = Received> {
        self.cut_off(Cutoff::EndOfRun(ended));
        self.crossing.into_iter()
    }

    fn cut_off(&mut self, cutoff: Cutoff) {
        self.crossing.iter_mut().for_each(|it| cutoff.apply(&mut it.down, &mut it.dropped));
    }
}
