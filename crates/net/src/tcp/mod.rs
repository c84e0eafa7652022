//! One TCP connection, from its first SYN to the end of TIME_WAIT, behaving as Linux's does.
//!
//! Segments go in through `handle_segment` and are pulled out through `poll_data` and
//! `poll_control`. Nothing is built before the link can take it, so a segment always carries the
//! latest acknowledgment, and a burst of arrivals is answered once.
//!
//! Sequence numbers are 64-bit *positions* here, which never wrap; the wire has their low halves.
//! Every peer is this same code, so SACK, timestamps and window scaling are always on.
//!
//! Names are those of the RFCs, or else of Linux. `cwnd` and `ssthresh` count segments, as on Linux.
//! [`recovery`] explains what happens after a loss.

mod bbr;
mod congestion;
mod cubic;
mod delayed_ack;
mod input;
mod invariants;
mod output;
mod pacing;
mod paws;
mod rate;
mod receiver;
mod recovery;
mod rtt;
mod scoreboard;
mod sender;
mod statistics;
mod timers;
mod user;

use tidelock_protocol::{Instant, Span};

use self::delayed_ack::DelayedAck;
pub use self::input::Disposition;
pub use self::output::Transmission;
use self::pacing::Pacer;
use self::paws::TsRecent;
use self::receiver::Receiver;
use self::recovery::Recovery;
use self::sender::Sender;
use self::statistics::Chronograph;
use self::timers::Timers;
use crate::collections::Pool;
use crate::wire::{Segment, TCP_FIXED_BYTES, TCP_HEADER_BYTES, Timestamps};
use crate::{Error, Events, Options, State};

/// The segment size assumed until a better one is known: RFC 9293, 3.7.1.
pub const DEFAULT_MSS: u32 = 536;

const MIN_MSS: u32 = 48;
const TIMESTAMP_BYTES: u32 = (TCP_HEADER_BYTES - TCP_FIXED_BYTES) as u32;

/// A change of state wakes every waiter.
pub const STATE_CHANGE: Events = Events::all().difference(Events::URGENT);

/// What a connection has to tell the user of its socket.
#[derive(Default)]
pub struct UserEvents {
    pub events: Events,
    pub error: Option<Error>,
}

/// What a connection borrows from its socket and stack for the length of a call.
pub struct TcpContext<'a> {
    pub now: Instant,
    pub options: &'a Options,
    pub user_events: &'a mut UserEvents,
    pub pool: &'a mut Pool,
}

/// What the stack chooses for a new connection.
pub struct Setup {
    pub initial_sequence: u32,
    /// The MTU less the IP header and TCP's without options.
    pub max_segment_bytes: u32,
}

/// Segments without data that are waiting to be pulled.
#[derive(Default)]
struct PendingSegments {
    syn: bool,
    /// For keepalive, or at a closed window.
    probe: bool,
}

#[derive(Default)]
struct Counters {
    segments_in: u32,
    segments_out: u32,
    data_segments_in: u32,
    data_segments_out: u32,
    retransmits: u32,
    bytes_sent: u64,
    bytes_retransmitted: u64,
    out_of_order_in: u32,
    chronograph: Chronograph,
}

pub struct Connection {
    state: State,
    sender: Sender,
    recovery: Recovery,
    receiver: Receiver,
    delayed_ack: DelayedAck,
    timers: Timers,
    pacer: Pacer,
    pending: PendingSegments,
    counters: Counters,
    /// The most data in a segment that we told the peer to send.
    advmss: u32,
    ts_recent: TsRecent,
    read_shut: bool,
    /// No descriptor refers to it any more.
    orphan: bool,
    /// A listener made it.
    passive: bool,
    /// The state in which it failed, until the stack has counted that.
    failed_in: Option<State>,
}

impl Connection {
    pub fn connect(now: Instant, options: &Options, setup: Setup) -> Self {
        let limit = options.max_segment_bytes.map_or(u32::MAX, u32::from);
        let mss = payload_bytes(setup.max_segment_bytes.min(limit));
        let mut recovery = Recovery::default();
        recovery.congestion.switch_to(options.congestion_control);
        Self {
            state: State::SynSent,
            sender: Sender::new(first_position(setup.initial_sequence), mss, options),
            recovery,
            receiver: Receiver::new(first_position(0), options),
            delayed_ack: DelayedAck::new(now),
            timers: Timers::new(now),
            pacer: Pacer::default(),
            pending: PendingSegments { syn: true, probe: false },
            counters: Counters::default(),
            advmss: mss,
            ts_recent: TsRecent::default(),
            read_shut: options.read_shut,
            orphan: false,
            passive: false,
            failed_in: None,
        }
    }

    pub fn accept(now: Instant, options: &Options, setup: Setup, syn: &Segment) -> Self {
        let mut connection = Self::connect(now, options, setup);
        connection.state = State::SynReceived;
        connection.passive = true;
        connection.counters.segments_in = 1;
        connection.learn_from_syn(now, options, syn);
        connection
    }

    /// What it points to.
    pub fn prefetch(&self) {
        self.sender.buffer.prefetch(self.sender.write_seq);
        self.recovery.scoreboard.prefetch();
    }

    /// `TCP_CONGESTION` has been changed.
    pub fn switch_congestion_control(&mut self, options: &Options) {
        self.recovery.congestion.switch_to(options.congestion_control);
    }

    /// The path now takes segments of this size. What was sent in longer ones is sent again at once, and is
    /// no sign of congestion: RFC 1191, 6.4.
    pub fn follow_path(&mut self, max_segment_bytes: u32) {
        let mss = payload_bytes(max_segment_bytes).min(self.advmss);
        self.sender.follow_path(mss);
        self.recovery.scoreboard.cut_to(mss);
    }

    /// Whether a segment with this sequence number is one that the peer has yet to acknowledge.
    pub fn has_in_flight(&self, sequence: u32) -> bool {
        let first = self.sender.snd_una - u64::from(self.is_opening());
        (first..=self.sender.snd_nxt).contains(&position(first, sequence))
    }

    pub fn state(&self) -> State {
        self.state
    }

    pub fn take_failure(&mut self) -> Option<State> {
        self.failed_in.take()
    }

    pub fn is_opening(&self) -> bool {
        matches!(self.state, State::SynSent | State::SynReceived)
    }

    /// Whether the user sees it as closed, which includes TIME_WAIT.
    pub fn is_over(&self) -> bool {
        matches!(self.state, State::Closed | State::TimeWait)
    }

    /// Whether Linux would keep only a `tcp_timewait_sock` of it.
    pub fn only_waits(&self) -> bool {
        self.state == State::TimeWait || (self.state == State::FinWait2 && self.orphan)
    }

    /// When the handshake began.
    pub fn opening_since(&self) -> Instant {
        self.timers.stalled_since
    }

    /// Whether `syn` is a copy of the one that opened this connection.
    pub fn was_opened_by(&self, syn: &Segment) -> bool {
        first_position(syn.sequence) == self.receiver.first()
    }

    fn learn_from_syn(&mut self, now: Instant, options: &Options, syn: &Segment) {
        self.receiver.start_at(first_position(syn.sequence), options);
        let mss = syn.max_segment_bytes.map_or(DEFAULT_MSS, u32::from);
        self.sender.learn_from_syn(payload_bytes(mss), syn.window, syn.window_scale);
        self.ts_recent.update(now, syn);
    }

    fn enter(&mut self, context: &mut TcpContext, state: State) {
        self.state = state;
        context.user_events.events |= STATE_CHANGE;
        self.restart_linger(context);
    }

    /// Ends the connection at once. What has been received can still be read.
    fn fail(&mut self, context: &mut TcpContext, error: Error) {
        context.user_events.error = Some(error);
        self.failed_in = Some(self.state);
        self.sender.discard(context.pool);
        self.recovery.scoreboard = Default::default();
        self.enter(context, State::Closed);
    }

    fn timestamps(&self, now: Instant) -> Option<Timestamps> {
        Some(Timestamps { value: timestamp(now), echo: self.ts_recent.value() })
    }
}

/// The data in a segment, once timestamps have taken their share of `max_segment_bytes`.
fn payload_bytes(max_segment_bytes: u32) -> u32 {
    max_segment_bytes.saturating_sub(TIMESTAMP_BYTES).max(MIN_MSS)
}

/// The position of the first byte after a SYN, high enough that no position near it is negative.
fn first_position(initial_sequence: u32) -> u64 {
    (1 << 32) + u64::from(initial_sequence) + 1
}

/// The position nearest to `near` that has `sequence` as its low half.
fn position(near: u64, sequence: u32) -> u64 {
    near.wrapping_add_signed((sequence.wrapping_sub(near as u32) as i32).into())
}

fn timestamp(now: Instant) -> u32 {
    (now - Instant::ZERO).as_millis() as u32
}

fn timestamp_precedes(first: u32, second: u32) -> bool {
    (first.wrapping_sub(second) as i32) < 0
}

/// How long ago we sent the timestamp that `segment` echoes.
fn echo_age(now: Instant, segment: &Segment) -> Option<Span> {
    let millis =
        u64::try_from(timestamp(now).wrapping_sub(segment.timestamps?.echo) as i32).ok()?;
    Some(Span::from_millis(millis.max(1)))
}
