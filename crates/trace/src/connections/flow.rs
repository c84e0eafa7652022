//! One direction of a TCP connection, as its sender's packets show it.

use tidelock_protocol::{HostId, Instant, Span};

use crate::headers::Tcp;

#[derive(Clone, Copy)]
pub struct Flow {
    pub peer: HostId,
    pub opened: Instant,
    /// When it last sent, or acknowledged, something for the first time; not counting the close.
    pub progressed: Instant,
    /// When it first sent a FIN or a reset.
    pub closed: Option<Instant>,
    pub was_reset: bool,
    pub bytes: u64,
    pub retransmissions: u64,
    first_sequence: u32,
    next_sequence: u32,
    first_acknowledged: Option<u32>,
    acknowledged: Option<u32>,
    window: u16,
    /// If it began with a reset, what that acknowledged.
    refused: Option<u32>,
    /// While it has sent only SYNs that open a connection: when its timer will send the next.
    next_syn: Option<Instant>,
}

/// TCP repeats a SYN after this long, and then waits twice as long each time, up to the greatest.
const FIRST_SYN_TIMEOUT: Span = Span::from_secs(1);
const GREATEST_SYN_TIMEOUT: Span = Span::from_secs(120);

/// How far `later` is ahead in sequence space, or 0 if it is behind.
fn ahead(later: u32, earlier: u32) -> u32 {
    (later.wrapping_sub(earlier) as i32).max(0) as u32
}

impl Flow {
    pub(super) fn new(peer: HostId, at: Instant, first: &Tcp) -> Self {
        Self {
            peer,
            opened: at,
            progressed: at,
            closed: None,
            was_reset: false,
            bytes: 0,
            retransmissions: 0,
            first_sequence: first.sequence,
            next_sequence: first.sequence,
            first_acknowledged: None,
            acknowledged: None,
            window: first.window,
            refused: first.acknowledgment.filter(|_| first.reset),
            next_syn: None,
        }
    }

    pub(super) fn is_refusal(&self) -> bool {
        self.refused.is_some()
    }

    pub(super) fn has_acknowledged(&self) -> bool {
        self.acknowledged.is_some()
    }

    /// Returns the sequence number of its first byte of data, which follows the SYN.
    pub(crate) fn first_byte(&self) -> u32 {
        self.first_sequence.wrapping_add(1)
    }

    /// The same for the opposite direction.
    pub(crate) fn first_byte_back(&self) -> Option<u32> {
        self.first_acknowledged
    }

    /// Whether `tcp` opens another connection between the same ports.
    pub(super) fn is_replaced_by(&self, tcp: &Tcp) -> bool {
        let is_refusal = tcp.reset && self.refused.is_some() && tcp.acknowledgment != self.refused;
        tcp.syn && tcp.sequence != self.first_sequence || is_refusal
    }

    pub(super) fn observe(&mut self, at: Instant, tcp: &Tcp, payload_bytes: u32) {
        if tcp.fin || tcp.reset {
            self.closed.get_or_insert(at);
            self.was_reset |= tcp.reset;
        }
        let length = payload_bytes + u32::from(tcp.syn) + u32::from(tcp.fin);
        let new = ahead(tcp.sequence.wrapping_add(length), self.next_sequence).min(length);
        if new > 0 {
            self.next_sequence = tcp.sequence.wrapping_add(length);
        }
        let new_bytes = new.saturating_sub(u32::from(tcp.syn) + u32::from(tcp.fin));
        self.bytes += u64::from(new_bytes);
        self.retransmissions += u64::from(new < length);
        let timeout =
            (FIRST_SYN_TIMEOUT * (1 << self.retransmissions.min(8))).min(GREATEST_SYN_TIMEOUT);
        self.next_syn = (tcp.syn && tcp.acknowledgment.is_none()).then(|| at + timeout);
        // An acknowledgment that moves by one is likely that of a FIN.
        let moved =
            tcp.acknowledgment.zip(self.acknowledged).map_or(0, |(now, was)| ahead(now, was));
        if new_bytes > 0 || moved > 1 {
            self.progressed = at;
        }
        if !tcp.reset {
            self.acknowledged = tcp.acknowledgment.or(self.acknowledged);
            self.first_acknowledged = self.first_acknowledged.or(self.acknowledged);
            self.window = tcp.window;
        }
    }

    /// A socket that is closed while it connects sends nothing, and so shows that only by not repeating its SYN.
    /// Returns when that SYN was due, if it was before the run `ended`.
    pub(super) fn abandoned_by(&self, ended: Instant) -> Option<Instant> {
        self.next_syn.filter(|&due| due < ended)
    }

    /// What this end needs from the network, if anything. `other` is the opposite direction.
    pub(super) fn needs(&self, other: Option<&Self>) -> Option<String> {
        if self.was_reset || other.is_some_and(|other| other.was_reset) {
            return None;
        }
        let Some((other, acknowledged)) = other.and_then(|it| Some((it, it.acknowledged?))) else {
            return Some("an answer to its SYN".into());
        };
        match ahead(self.next_sequence, acknowledged) {
            _ if other.window == 0 => Some("the other end to read: its window is full".into()),
            0 => None,
            1 if self.closed.is_some() => Some("an acknowledgment of its FIN".into()),
            bytes => Some(format!("an acknowledgment of {bytes} bytes")),
        }
    }
}
