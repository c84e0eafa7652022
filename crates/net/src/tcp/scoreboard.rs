//! The segments in flight, what has become of each, and RACK's judgment of them (RFC 8985): a
//! segment is lost once a later one has been delivered, and a little more time has passed.
//!
//! No acknowledgment makes us walk the flight. First transmissions are in time order already, so
//! a cursor passes over each of them once; retransmissions have a queue of their own; and of a
//! SACK block, only the part that is news is looked at. A segment's key is its end, which a
//! partial acknowledgment doesn't move.

use alloc::collections::{BTreeSet, VecDeque};
use core::ops::Range;

use tidelock_protocol::{Instant, Span, prefetch};

use crate::collections::{Ranges, release_if_empty};

#[derive(Clone, Copy, PartialEq, Eq)]
enum SegmentState {
    InFlight,
    Sacked,
    /// And not yet sent again.
    Lost,
}

#[derive(Clone, Copy)]
struct Sent {
    end: u64,
    at: Instant,
    length: u32,
    state: SegmentState,
    retransmitted: bool,
}

/// What one acknowledgment tells us.
pub struct AckInfo {
    now: Instant,
    min_rtt: Span,
    /// Segments that weren't known to have arrived.
    pub delivered: u32,
    /// Of the latest of them that was sent only once.
    pub rtt: Option<Span>,
    pub covers_retransmission: bool,
}

impl AckInfo {
    pub fn new(now: Instant, min_rtt: Span) -> Self {
        Self { now, min_rtt, delivered: 0, rtt: None, covers_retransmission: false }
    }
}

/// RFC 8985, 5.3.
#[derive(Default)]
struct Rack {
    /// When the most recently sent of the delivered segments was sent, and its end: `RACK.xmit_ts`
    /// and `RACK.end_seq`.
    latest: (Instant, u64),
    rtt: Span,
    /// The highest position that has been delivered.
    fack: u64,
    /// How often the path has been seen to reorder.
    reord_seen: u32,
}

impl Rack {
    /// RFC 8985, 6.2, steps 2 and 3.
    fn deliver(&mut self, segment: &Sent, ack: &mut AckInfo) {
        let rtt = ack.now - segment.at;
        ack.delivered += 1;
        if !segment.retransmitted {
            ack.rtt = Some(rtt);
            self.reord_seen = self.reord_seen.saturating_add((segment.end < self.fack).into());
        }
        self.fack = self.fack.max(segment.end);
        // An answer that comes too soon is to an earlier transmission.
        if !segment.retransmitted || rtt >= ack.min_rtt {
            self.rtt = rtt;
            self.latest = self.latest.max((segment.at, segment.end));
        }
    }

    /// When `segment` counts as lost, if a later one has been delivered: 6.2, step 5.
    fn deadline(&self, segment: &Sent, reo_wnd: Span) -> Option<Instant> {
        ((segment.at, segment.end) < self.latest).then(|| segment.at + self.rtt + reo_wnd)
    }
}

#[derive(Default)]
pub struct Scoreboard {
    segments: VecDeque<Sent>,
    sacked: Ranges,
    sacked_count: u32,
    lost: BTreeSet<u64>,
    /// In the order of sending. An entry that no longer matches its segment is skipped.
    retransmissions: VecDeque<(Instant, u64)>,
    /// No first transmission that ends by here is still in flight.
    judged: u64,
    rack: Rack,
}

impl Scoreboard {
    pub fn prefetch(&self) {
        prefetch::ends(&self.segments);
    }

    pub fn outstanding(&self) -> u32 {
        self.segments.len() as u32
    }

    pub fn sacked(&self) -> u32 {
        self.sacked_count
    }

    pub fn lost(&self) -> u32 {
        self.lost.len() as u32
    }

    pub fn retransmissions(&self) -> u32 {
        self.retransmissions.len() as u32
    }

    /// RFC 6675's `pipe`: the segments that are thought to be in the network.
    pub fn in_flight(&self) -> u32 {
        self.outstanding() - self.sacked() - self.lost()
    }

    pub fn reordering_seen(&self) -> bool {
        self.rack.reord_seen > 0
    }

    pub fn reord_seen(&self) -> u32 {
        self.rack.reord_seen
    }

    pub fn latest_delivered_sent_at(&self) -> Instant {
        self.rack.latest.0
    }

    pub fn note_reordering(&mut self) {
        self.rack.reord_seen = self.rack.reord_seen.saturating_add(1);
    }

    pub fn first_lost(&self) -> Option<Range<u64>> {
        self.lost.first().map(|&end| self.segments[self.index_of(end)].range())
    }

    pub fn last(&self) -> Option<Range<u64>> {
        self.segments.back().map(Sent::range)
    }

    pub fn send(&mut self, now: Instant, range: Range<u64>) {
        self.segments.push_back(Sent {
            end: range.end,
            at: now,
            length: (range.end - range.start) as u32,
            state: SegmentState::InFlight,
            retransmitted: false,
        });
    }

    pub fn resend(&mut self, now: Instant, end: u64) {
        let index = self.index_of(end);
        let segment = &mut self.segments[index];
        if segment.state != SegmentState::Sacked {
            *segment =
                Sent { at: now, state: SegmentState::InFlight, retransmitted: true, ..*segment };
            self.lost.remove(&end);
            self.retransmissions.push_back((now, end));
        }
    }

    /// Everything before `position` has arrived.
    pub fn acknowledge(&mut self, position: u64, ack: &mut AckInfo) {
        while let Some(segment) = self.segments.pop_front_if(|segment| segment.end <= position) {
            ack.covers_retransmission |= segment.retransmitted;
            if segment.state == SegmentState::Sacked {
                self.sacked_count -= 1;
                continue;
            }
            if segment.state == SegmentState::Lost {
                self.lost.remove(&segment.end);
            }
            self.rack.deliver(&segment, ack);
        }
        if let Some(segment) = self.segments.front_mut() {
            segment.length = segment.length.min((segment.end - position) as u32);
        } else {
            release_if_empty(&mut self.segments, 16);
            self.retransmissions = VecDeque::new();
        }
        if !self.sacked.is_empty() {
            self.sacked.absorb(position);
        }
    }

    /// The peer holds `block`, which is made of whole segments.
    pub fn sack(&mut self, block: Range<u64>, ack: &mut AckInfo) {
        let Self { segments, sacked, sacked_count, lost, rack, .. } = self;
        sacked.insert(block, |new| {
            let first = segments.partition_point(|segment| segment.range().start < new.start);
            for segment in segments.range_mut(first..).take_while(|segment| segment.end <= new.end)
            {
                match core::mem::replace(&mut segment.state, SegmentState::Sacked) {
                    SegmentState::Sacked => continue,
                    SegmentState::Lost => _ = lost.remove(&segment.end),
                    SegmentState::InFlight => {}
                }
                *sacked_count += 1;
                rack.deliver(segment, ack);
            }
        });
    }

    /// Marks what is lost, given the reordering window `reo_wnd`. Returns when to look again.
    pub fn detect_losses(&mut self, now: Instant, reo_wnd: Span) -> Instant {
        if self.sacked_count == 0 && self.retransmissions.is_empty() {
            return Instant::NEVER;
        }
        self.judge_first_transmissions(now, reo_wnd).min(self.judge_retransmissions(now, reo_wnd))
    }

    fn judge_first_transmissions(&mut self, now: Instant, reo_wnd: Span) -> Instant {
        for index in self.index_of(self.judged + 1)..self.segments.len() {
            let segment = self.segments[index];
            if segment.state == SegmentState::InFlight && !segment.retransmitted {
                match self.rack.deadline(&segment, reo_wnd).unwrap_or(Instant::NEVER) {
                    deadline if deadline > now => return deadline,
                    _ => self.mark_lost(index),
                }
            }
            self.judged = segment.end;
        }
        Instant::NEVER
    }

    fn judge_retransmissions(&mut self, now: Instant, reo_wnd: Span) -> Instant {
        while let Some(&(at, end)) = self.retransmissions.front() {
            let index = self.index_of(end);
            let is_current =
                |sent: &&Sent| (sent.at, sent.end, sent.state) == (at, end, SegmentState::InFlight);
            if let Some(segment) = self.segments.get(index).filter(is_current) {
                match self.rack.deadline(segment, reo_wnd).unwrap_or(Instant::NEVER) {
                    deadline if deadline > now => return deadline,
                    _ => self.mark_lost(index),
                }
            }
            self.retransmissions.pop_front();
        }
        Instant::NEVER
    }

    /// After a timeout. Our peers never drop what they have SACKed, so that part stands.
    pub fn mark_all_lost(&mut self) {
        self.retransmissions.clear();
        for index in 0..self.segments.len() {
            if self.segments[index].state == SegmentState::InFlight {
                self.mark_lost(index);
            }
        }
    }

    /// Cuts the segments that are longer than `mss` into pieces, which count as lost.
    pub fn cut_to(&mut self, mss: u32) {
        for whole in core::mem::take(&mut self.segments) {
            if whole.length <= mss || whole.state == SegmentState::Sacked {
                self.segments.push_back(whole);
                continue;
            }
            for start in whole.range().step_by(mss as usize) {
                let end = whole.end.min(start + u64::from(mss));
                let (length, state) = ((end - start) as u32, SegmentState::Lost);
                self.segments.push_back(Sent { end, length, state, ..whole });
                self.lost.insert(end);
            }
        }
    }

    /// Takes back a judgment that proved wrong.
    pub fn unmark_lost(&mut self) {
        for end in core::mem::take(&mut self.lost) {
            let index = self.index_of(end);
            let segment = &mut self.segments[index];
            segment.state = SegmentState::InFlight;
            self.judged = self.judged.min(end - 1);
            if segment.retransmitted {
                self.retransmissions.push_front((segment.at, end));
            }
        }
    }

    fn mark_lost(&mut self, index: usize) {
        self.segments[index].state = SegmentState::Lost;
        self.lost.insert(self.segments[index].end);
    }

    /// The first segment that ends at `end` or later.
    fn index_of(&self, end: u64) -> usize {
        self.segments.partition_point(|segment| segment.end < end)
    }
}

impl Sent {
    fn range(&self) -> Range<u64> {
        self.end - u64::from(self.length)..self.end
    }
}
