//! Loss recovery: which segments to send again, and how much may be in flight meanwhile.
//!
//! The [`Scoreboard`] knows whether each outstanding segment is in flight, SACKed or lost. The sender
//! may transmit while fewer than `cwnd` segments are in flight, and sends lost ones before new ones.
//! So all that recovery ever does is to mark segments as lost, and to set `cwnd`.
//!
//! A loss is found in one of three ways, from the quickest to the slowest:
//!
//! 1. RACK (RFC 8985, section 6). A segment that was sent later has been acknowledged, and this one is
//!    overdue by more than `reo_wnd`, the allowance for reordering. Duplicate ACKs aren't counted.
//! 2. A tail loss probe (section 7). If the last segments of a burst are lost, nothing later can be
//!    acknowledged. After two round trips of silence we send one segment, and RACK judges by its ACK.
//! 3. The retransmission timeout (RFC 6298). All that isn't SACKed then counts as lost.
//!
//! ```text
//!            RACK marks a loss              RTO
//!     Open ─────────────────────► Recovery ─────► Loss ◄── RTO, from Open too
//!      ▲                             │             │
//!      └─────────────────────────────┴─────────────┘
//!        all that was outstanding has been acknowledged, or the episode is undone
//! ```
//!
//! Leaving `Open` begins an [`Episode`]. Congestion control lowers `ssthresh` once for it, however many segments of
//! that flight are lost. In `Recovery`, proportional rate reduction (RFC 6937) brings `cwnd` down to
//! `ssthresh` over one round trip, so that the sender neither pauses nor bursts. In `Loss`, `cwnd` slow
//! starts from one segment.
//!
//! A segment that was only late looks like a lost one. Two things can show that afterwards: the ACK for
//! it echoes a timestamp from before its retransmission (Eifel, RFC 3522), or the peer reports every
//! retransmission as a duplicate (D-SACK, RFC 3708). The episode is then undone: `cwnd` and `ssthresh`
//! are restored, and RACK is more patient from then on.

use core::ops::Range;

use tidelock_protocol::{Instant, Span};

use super::bbr::Feedback;
use super::congestion::{Congestion, INFINITE_SSTHRESH};
use super::rtt::RttEstimator;
use super::scoreboard::{AckInfo, Scoreboard};
use super::statistics::DeliveryRate;
use super::{echo_age, position, timestamp, timestamp_precedes};
use crate::wire::Segment;

/// This many SACKed segments prove a loss at once, on a path that has never reordered.
const DUP_THRESH: u32 = 3;

/// Numbered as `tcpi_ca_state`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum CaState {
    #[default]
    Open = 0,
    Recovery = 3,
    Loss = 4,
}

/// The latest answer to a loss.
#[derive(Default)]
struct Episode {
    /// What was outstanding when it began. It ends when that has been acknowledged.
    flight: Range<u64>,
    prior_cwnd: u32,
    prior_ssthresh: u32,
    /// Segments that have been delivered, and sent, since it began: RFC 6937.
    prr_delivered: u32,
    prr_out: u32,
    /// The timestamp of the first retransmission, until an acknowledgment has covered that.
    retrans_stamp: Option<u32>,
    has_retransmitted: bool,
    /// Retransmissions that no D-SACK has shown to be needless.
    undo_retrans: u32,
}

/// How much of the window the last round used. A window that isn't used doesn't grow: RFC 7661.
#[derive(Default)]
struct Usage {
    until: u64,
    max_in_flight: u32,
    filled: bool,
}

#[derive(Default)]
pub struct Recovery {
    pub scoreboard: Scoreboard,
    pub rtt: RttEstimator,
    pub congestion: Congestion,
    pub ca_state: CaState,
    pub delivery_rate: DeliveryRate,
    /// How many D-SACKs have come.
    pub dsack_dups: u32,
    /// When a segment that may only be late will count as lost.
    reorder_deadline: Option<Instant>,
    episode: Episode,
    usage: Usage,
    /// Quarters of a round trip that D-SACKs have added to `reo_wnd`.
    reo_wnd_steps: u8,
    /// `reo_wnd` grows once in a round, which ends here.
    dsack_round_end: u64,
}

impl Recovery {
    pub fn cwnd_is_open(&self) -> bool {
        self.scoreboard.in_flight() < self.congestion.cwnd
    }

    pub fn deadline(&self) -> Instant {
        self.reorder_deadline.unwrap_or(Instant::NEVER)
    }

    /// `flight` includes the segment.
    pub fn on_send(&mut self, now: Instant, segment: Range<u64>, flight: Range<u64>) {
        if segment.start == flight.start {
            self.delivery_rate.begin_round(now, segment.end);
        }
        self.scoreboard.send(now, segment);
        self.count_transmission(now, flight);
    }

    pub fn on_resend(&mut self, now: Instant, end: u64, flight: Range<u64>) {
        self.scoreboard.resend(now, end);
        self.count_transmission(now, flight);
        if self.ca_state != CaState::Open {
            self.episode.undo_retrans += 1;
            if !core::mem::replace(&mut self.episode.has_retransmitted, true) {
                self.episode.retrans_stamp = Some(timestamp(now));
            }
        }
    }

    fn count_transmission(&mut self, now: Instant, flight: Range<u64>) {
        if let Some(bbr) = self.congestion.bbr_mut() {
            bbr.sampler.on_send(now, self.scoreboard.outstanding() == 1);
        }
        self.episode.prr_out = self.episode.prr_out.saturating_add(1);
        let (in_flight, filled) = (self.scoreboard.in_flight(), !self.cwnd_is_open());
        let is_higher = !self.usage.filled && in_flight > self.usage.max_in_flight;
        if filled || is_higher || flight.start >= self.usage.until {
            self.usage = Usage { until: flight.end, max_in_flight: in_flight, filled };
        }
    }

    /// `flight` is what is outstanding now that `segment` has been counted. Returns whether the round
    /// trip was measured on a segment that was sent only once.
    pub fn on_acknowledgment(
        &mut self,
        now: Instant,
        segment: &Segment,
        flight: Range<u64>,
        advanced: bool,
    ) -> bool {
        if !advanced && segment.sack_count == 0 {
            return false;
        }
        let mut ack = AckInfo::new(now, self.rtt.min_rtt());
        self.scoreboard.acknowledge(flight.start, &mut ack);
        self.read_blocks(segment, &flight, &mut ack);
        self.delivery_rate.on_ack(now, ack.delivered, &flight, self.usage.filled);
        if let Some(sample) = ack.rtt {
            self.rtt.sample(sample);
            self.congestion.sample_rtt(sample, self.rtt.min_rtt(), flight.clone());
        } else if let Some(age) = echo_age(now, segment).filter(|_| ack.covers_retransmission) {
            // The clock's tick makes this too coarse to lower `min_rtt`.
            self.rtt.sample(age.max(self.rtt.min_rtt()));
        }
        if ack.covers_retransmission {
            self.check_echo(segment);
        }
        if self.ca_state != CaState::Open && flight.start >= self.episode.flight.end {
            // A recovery that began under BBR has set no threshold.
            if self.is_reducing() && self.congestion.ssthresh < INFINITE_SSTHRESH {
                self.congestion.cwnd = self.congestion.ssthresh;
            }
            self.ca_state = CaState::Open;
        }
        let lost_before = self.scoreboard.lost();
        self.detect_losses(now, flight);
        let cwnd = self.congestion.cwnd;
        if let Some(bbr) = self.congestion.bbr_mut() {
            let feedback = Feedback {
                now,
                delivered: ack.delivered,
                lost: self.scoreboard.lost().saturating_sub(lost_before),
                in_flight: self.scoreboard.in_flight(),
                rtt: ack.rtt,
                latest_sent: self.scoreboard.latest_delivered_sent_at(),
                is_recovering: self.ca_state == CaState::Recovery,
                is_open: self.ca_state == CaState::Open,
            };
            self.congestion.cwnd = bbr.on_ack(&feedback, cwnd);
        } else if self.is_reducing() {
            self.reduce_proportionally(
                ack.delivered,
                advanced && self.scoreboard.lost() == lost_before,
            );
        } else if self.is_cwnd_limited() && (advanced || self.scoreboard.reordering_seen()) {
            self.congestion.grow(now, ack.delivered, self.rtt.min_rtt());
        }
        ack.rtt.is_some()
    }

    /// Whether `cwnd` is on its way down to `ssthresh`.
    fn is_reducing(&self) -> bool {
        self.ca_state == CaState::Recovery && self.congestion.bbr().is_none()
    }

    /// The program is about to write, and all that it has written before is sent.
    pub fn on_empty_queue(&mut self) {
        let is_app_limited =
            self.congestion.bbr().is_some() && self.cwnd_is_open() && self.scoreboard.lost() == 0;
        if let Some(bbr) = self.congestion.bbr_mut().filter(|_| is_app_limited) {
            bbr.sampler.mark_app_limited(self.scoreboard.in_flight());
        }
    }

    fn is_cwnd_limited(&self) -> bool {
        let doubling =
            self.congestion.in_slow_start() && self.congestion.cwnd < 2 * self.usage.max_in_flight;
        self.usage.filled || doubling
    }

    fn read_blocks(&mut self, segment: &Segment, flight: &Range<u64>, ack: &mut AckInfo) {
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
                self.dsack_dups = self.dsack_dups.wrapping_add(1);
                self.on_dsack(first, flight);
            }
        }
        for block in segment.sack_blocks().iter().map(range_of) {
            if flight.start < block.start && block.end <= flight.end {
                self.scoreboard.sack(block, ack);
            }
        }
    }

    /// The peer got `block` twice: RFC 3708, section 3.
    fn on_dsack(&mut self, block: Range<u64>, flight: &Range<u64>) {
        if self.episode.undo_retrans == 0 || block.end <= self.episode.flight.start {
            return;
        }
        self.scoreboard.note_reordering();
        if flight.start >= self.dsack_round_end {
            self.dsack_round_end = flight.end;
            self.reo_wnd_steps = self.reo_wnd_steps.saturating_add(1);
        }
        self.episode.undo_retrans -= 1;
        if self.episode.undo_retrans == 0 {
            self.undo();
        }
    }

    /// An echo from before the retransmission shows that the first transmission arrived: RFC 3522.
    fn check_echo(&mut self, segment: &Segment) {
        if let Some(retransmitted) = self.episode.retrans_stamp.take()
            && segment
                .timestamps
                .is_some_and(|stamps| timestamp_precedes(stamps.echo, retransmitted))
        {
            self.undo();
        }
    }

    fn undo(&mut self) {
        self.congestion.cwnd = self.congestion.cwnd.max(self.episode.prior_cwnd);
        self.congestion.ssthresh = self.congestion.ssthresh.max(self.episode.prior_ssthresh);
        (self.episode.prior_cwnd, self.episode.prior_ssthresh) = (0, 0);
        self.scoreboard.note_reordering();
        self.scoreboard.unmark_lost();
        self.ca_state = CaState::Open;
    }

    fn detect_losses(&mut self, now: Instant, flight: Range<u64>) {
        let deadline = self.scoreboard.detect_losses(now, self.reo_wnd());
        self.reorder_deadline = Some(deadline);
        if self.ca_state == CaState::Open && self.scoreboard.lost() > 0 {
            self.begin_episode(flight);
            self.ca_state = CaState::Recovery;
        }
    }

    /// RFC 8985, 6.2, step 4.
    fn reo_wnd(&self) -> Span {
        let is_certain = self.ca_state != CaState::Open || self.scoreboard.sacked() >= DUP_THRESH;
        if is_certain && !self.scoreboard.reordering_seen() {
            return Span::ZERO;
        }
        let quarters = 1 + u64::from(self.reo_wnd_steps);
        (self.rtt.min_rtt() / 4 * quarters).min(self.rtt.srtt)
    }

    fn begin_episode(&mut self, flight: Range<u64>) {
        self.episode = Episode {
            flight,
            prior_cwnd: self.congestion.cwnd,
            prior_ssthresh: self.congestion.ssthresh,
            ..Episode::default()
        };
        self.congestion.reduce();
    }

    /// Sets `cwnd` to let out this acknowledgment's share of segments: RFC 6937, section 3. A safe ACK
    /// advances `snd_una` and shows no new loss, and earns one segment more.
    fn reduce_proportionally(&mut self, delivered: u32, is_safe_ack: bool) {
        let (episode, ssthresh) = (&mut self.episode, self.congestion.ssthresh);
        let in_flight = self.scoreboard.in_flight();
        episode.prr_delivered = episode.prr_delivered.saturating_add(delivered);
        let sndcnt = if in_flight > ssthresh {
            let share = u64::from(episode.prr_delivered) * u64::from(ssthresh);
            (share.div_ceil(episode.prior_cwnd.max(1).into()) as u32)
                .saturating_sub(episode.prr_out)
        } else {
            let owed = episode.prr_delivered.saturating_sub(episode.prr_out).max(delivered);
            (owed + u32::from(is_safe_ack)).min(ssthresh - in_flight)
        };
        self.congestion.cwnd = (in_flight + sndcnt.max(u32::from(episode.prr_out == 0))).max(1);
    }

    pub fn on_reorder_deadline(&mut self, now: Instant, flight: Range<u64>) {
        self.detect_losses(now, flight);
        if self.is_reducing() {
            self.reduce_proportionally(1, false);
        }
    }

    pub fn on_rto(&mut self, flight: Range<u64>) {
        if self.ca_state == CaState::Open {
            self.begin_episode(flight);
        } else {
            self.episode.flight.end = flight.end;
        }
        self.ca_state = CaState::Loss;
        self.reorder_deadline = None;
        self.congestion.collapse();
        self.scoreboard.mark_all_lost();
    }
}
