//! What became of the packets that reached a host. A record is written when its packet joins the
//! downlink's queue, and says when it *will* have crossed. A power cut, or the end of the run, may come first.

use std::collections::VecDeque;

use tidelock_protocol::Instant;
use tidelock_protocol::record::{Crossing, Dropped, Event, Received, Record};

/// What keeps a packet from crossing a downlink.
#[derive(Clone, Copy)]
pub(super) enum Cutoff {
    PowerCut(Instant),
    EndOfRun(Instant),
}

impl Cutoff {
    pub fn apply(self, down: &mut Option<Crossing>, dropped: &mut Option<Dropped>) {
        let (at, reason) = match self {
            Self::PowerCut(at) => (at, Some(Dropped::HostDown)),
            Self::EndOfRun(at) => (at, None),
        };
        if down.take_if(|down| down.end > at).is_some() {
            *dropped = reason;
        }
    }
}

/// Is shown one host's records, and gives each packet once its fate is certain, as a
/// [`Journey`](super::Journey) has it.
#[derive(Default)]
pub struct Downlink {
    crossing: VecDeque<Received>,
}

impl Downlink {
    pub fn observe(&mut self, at: Instant, record: &Record<'_>) -> impl Iterator<Item = Received> {
        match record {
            Record::Received(received) => self.crossing.push_back(*received),
            Record::Event(Event::PowerCut { .. }) => self.cut_off(Cutoff::PowerCut(at)),
            _ => {}
        }
        let is_over = move |it: &mut Received| it.down.is_none_or(|down| down.end <= at);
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
