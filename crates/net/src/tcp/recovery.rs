//! How much may be in flight: joins the scoreboard to CUBIC. A loss begins an episode, during
//! which the window comes down in proportion to deliveries (RFC 6937). If timestamps (RFC 3522) or
//! D-SACKs (RFC 3708) show that nothing was lost after all, the episode is undone.

use core::ops::Range;

use tidelock_protocol::{Instant, Span};

use super::cubic::Cubic;
use super::round_trip::RoundTrip;
use super::scoreboard::{News, Scoreboard};
use super::{echo_age, position, timestamp, timestamp_precedes};
use crate::wire::Segment;

/// This many SACKed segments prove a loss at once, on a path that has never reordered.
const DUPLICATE_THRESHOLD: u32 = 3;

/// Numbered as `tcpi_ca_state`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Phase {
    #[default]
    Open = 0,
    FastRecovery = 3,
    Timeout = 4,
}

/// The latest answer to a loss.
#[derive(Default)]
struct Episode {
    /// What was outstanding when it began. It ends when that has been acknowledged.
    flight: Range<u64>,
    window_before: u32,
    threshold_before: u32,
    delivered: u32,
    sent: u32,
    /// The timestamp of the first retransmission, until an acknowledgment has covered that.
    first_retransmission: Option<u32>,
    has_retransmitted: bool,
    /// Retransmissions that no D-SACK has shown to be needless.
    unexplained: u32,
}

/// How much of the window the last round used. A window that isn't used doesn't grow: RFC 7661.
#[derive(Default)]
struct Usage {
    until: u64,
    most_in_flight: u32,
    filled: bool,
}

#[derive(Default)]
pub struct Recovery {
    pub scoreboard: Scoreboard,
    pub round_trip: RoundTrip,
    pub cubic: Cubic,
    pub phase: Phase,
    /// When a segment that may only be late will count as lost.
    reorder_deadline: Option<Instant>,
    episode: Episode,
    usage: Usage,
    /// Quarters of a round trip that D-SACKs have added to the allowance for reordering.
    extra_allowance: u8,
    /// The allowance grows once in a round, which ends here.
    allowance_round_end: u64,
}

impl Recovery {
    pub fn window_is_open(&self) -> bool {
        self.scoreboard.in_flight() < self.cubic.window
    }

    pub fn deadline(&self) -> Instant {
        self.reorder_deadline.unwrap_or(Instant::NEVER)
    }

    /// `flight` includes the segment.
    pub fn on_send(&mut self, now: Instant, segment: Range<u64>, flight: Range<u64>) {
        self.scoreboard.send(now, segment);
        self.count_transmission(flight);
    }

    pub fn on_resend(&mut self, now: Instant, end: u64, flight: Range<u64>) {
        self.scoreboard.resend(now, end);
        self.count_transmission(flight);
        if self.phase != Phase::Open {
            self.episode.unexplained += 1;
            if !core::mem::replace(&mut self.episode.has_retransmitted, true) {
                self.episode.first_retransmission = Some(timestamp(now));
            }
        }
    }

    fn count_transmission(&mut self, flight: Range<u64>) {
        self.episode.sent = self.episode.sent.saturating_add(1);
        let (in_flight, filled) = (self.scoreboard.in_flight(), !self.window_is_open());
        let is_higher = !self.usage.filled && in_flight > self.usage.most_in_flight;
        if filled || is_higher || flight.start >= self.usage.until {
            self.usage = Usage { until: flight.end, most_in_flight: in_flight, filled };
        }
    }

    /// `flight` is what is outstanding now that `segment` has been counted.
    pub fn on_acknowledgment(
        &mut self,
        now: Instant,
        segment: &Segment,
        flight: Range<u64>,
        advanced: bool,
    ) {
        if !advanced && segment.sack_count == 0 {
            return;
        }
        let mut news = News::new(now, self.round_trip.least());
        self.scoreboard.acknowledge(flight.start, &mut news);
        self.read_blocks(segment, &flight, &mut news);
        if let Some(sample) = news.round_trip {
            self.round_trip.sample(sample);
            self.cubic.observe_delay(sample, self.round_trip.least(), flight.clone());
        } else if let Some(age) = echo_age(now, segment).filter(|_| news.covers_retransmission) {
            // The clock's tick makes this too coarse to lower the least round trip.
            self.round_trip.sample(age.max(self.round_trip.least()));
        }
        if news.covers_retransmission {
            self.check_echo(segment);
        }
        if self.phase != Phase::Open && flight.start >= self.episode.flight.end {
            if self.phase == Phase::FastRecovery {
                self.cubic.window = self.cubic.threshold;
            }
            self.phase = Phase::Open;
        }
        let lost_before = self.scoreboard.lost();
        self.detect_losses(now, flight);
        if self.phase == Phase::FastRecovery {
            self.meter(news.delivered, advanced && self.scoreboard.lost() == lost_before);
        } else if self.window_was_used() && (advanced || self.scoreboard.reordering_seen()) {
            self.cubic.grow(now, news.delivered, self.round_trip.least());
        }
    }

    fn window_was_used(&self) -> bool {
        let doubling =
            self.cubic.in_slow_start() && self.cubic.window < 2 * self.usage.most_in_flight;
        self.usage.filled || doubling
    }

    fn read_blocks(&mut self, segment: &Segment, flight: &Range<u64>, news: &mut News) {
        let range_of =
            |&(start, end): &(u32, u32)| position(flight.start, start)..position(flight.start, end);
        let mut blocks = segment.sack_blocks().iter().map(range_of);
        if let Some(first) = blocks.next() {
            // RFC 2883: a duplicate lies below the acknowledgment, or inside the second block.
            let encloses =
                |second: Range<u64>| second.start <= first.start && first.end <= second.end;
            if first.end <= position(flight.start, segment.acknowledgment)
                || blocks.next().is_some_and(encloses)
            {
                self.on_duplicate(first, flight);
            }
        }
        for block in segment.sack_blocks().iter().map(range_of) {
            if flight.start < block.start && block.end <= flight.end {
                self.scoreboard.sack(block, news);
            }
        }
    }

    fn on_duplicate(&mut self, block: Range<u64>, flight: &Range<u64>) {
        if self.episode.unexplained == 0 || block.end <= self.episode.flight.start {
            return;
        }
        self.scoreboard.note_reordering();
        if flight.start >= self.allowance_round_end {
            self.allowance_round_end = flight.end;
            self.extra_allowance = self.extra_allowance.saturating_add(1);
        }
        self.episode.unexplained -= 1;
        if self.episode.unexplained == 0 {
            self.undo();
        }
    }

    /// An echo from before the retransmission shows that the first transmission arrived.
    fn check_echo(&mut self, segment: &Segment) {
        if let Some(retransmitted) = self.episode.first_retransmission.take()
            && segment
                .timestamps
                .is_some_and(|stamps| timestamp_precedes(stamps.echo, retransmitted))
        {
            self.undo();
        }
    }

    fn undo(&mut self) {
        self.cubic.window = self.cubic.window.max(self.episode.window_before);
        self.cubic.threshold = self.cubic.threshold.max(self.episode.threshold_before);
        (self.episode.window_before, self.episode.threshold_before) = (0, 0);
        self.scoreboard.note_reordering();
        self.scoreboard.unmark_lost();
        self.phase = Phase::Open;
    }

    fn detect_losses(&mut self, now: Instant, flight: Range<u64>) {
        let deadline = self.scoreboard.detect_losses(now, self.reordering_allowance());
        self.reorder_deadline = Some(deadline);
        if self.phase == Phase::Open && self.scoreboard.lost() > 0 {
            self.begin_episode(flight);
            self.phase = Phase::FastRecovery;
        }
    }

    /// RFC 8985, 6.2, step 4.
    fn reordering_allowance(&self) -> Span {
        let is_certain =
            self.phase != Phase::Open || self.scoreboard.sacked() >= DUPLICATE_THRESHOLD;
        if is_certain && !self.scoreboard.reordering_seen() {
            return Span::ZERO;
        }
        let quarters = 1 + u64::from(self.extra_allowance);
        (self.round_trip.least() / 4 * quarters).min(self.round_trip.smoothed)
    }

    fn begin_episode(&mut self, flight: Range<u64>) {
        self.episode = Episode {
            flight,
            window_before: self.cubic.window,
            threshold_before: self.cubic.threshold,
            ..Episode::default()
        };
        self.cubic.reduce();
    }

    /// Proportional rate reduction: sets the window to let out this acknowledgment's share.
    fn meter(&mut self, delivered: u32, going_well: bool) {
        let (episode, threshold) = (&mut self.episode, self.cubic.threshold);
        let in_flight = self.scoreboard.in_flight();
        episode.delivered = episode.delivered.saturating_add(delivered);
        let allowed = if in_flight > threshold {
            let share = u64::from(episode.delivered) * u64::from(threshold);
            (share.div_ceil(episode.window_before.max(1).into()) as u32)
                .saturating_sub(episode.sent)
        } else {
            let owed = episode.delivered.saturating_sub(episode.sent).max(delivered);
            (owed + u32::from(going_well)).min(threshold - in_flight)
        };
        self.cubic.window = (in_flight + allowed.max(u32::from(episode.sent == 0))).max(1);
    }

    pub fn on_reorder_deadline(&mut self, now: Instant, flight: Range<u64>) {
        self.detect_losses(now, flight);
        if self.phase == Phase::FastRecovery {
            self.meter(1, false);
        }
    }

    pub fn on_timeout(&mut self, flight: Range<u64>) {
        if self.phase == Phase::Open {
            self.begin_episode(flight);
        } else {
            self.episode.flight.end = flight.end;
        }
        self.phase = Phase::Timeout;
        self.reorder_deadline = None;
        self.cubic.collapse();
        self.scoreboard.mark_all_lost();
    }
}
