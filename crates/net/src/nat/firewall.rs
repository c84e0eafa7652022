//! A stateful firewall that translates nothing: it lets in only what answers the host's own packets. The timeouts are
//! those of Linux's connection tracking.

use alloc::collections::BTreeMap;
use core::net::SocketAddr;

use tidelock_protocol::{Instant, Span};

use super::datagram::{Flow, Role};
use crate::wire::{Flags, IpHeader};

/// `nf_conntrack_udp_timeout`, which a ping has too, and `nf_conntrack_udp_timeout_stream`.
const UNANSWERED: Span = Span::from_secs(30);
const ANSWERED: Span = Span::from_secs(120);
/// `nf_conntrack_tcp_timeout_established`. A connection that is opening or closing has [`ANSWERED`].
const ESTABLISHED: Span = Span::from_secs(5 * 86_400);

/// The protocol, the host's end and the other.
type Key = (u8, SocketAddr, SocketAddr);

#[derive(Default)]
pub struct Firewall {
    flows: BTreeMap<Key, Tracked>,
    next_sweep: Instant,
}

#[derive(Default)]
struct Tracked {
    expires: Instant,
    is_answered: bool,
    is_closing: bool,
}

impl Tracked {
    fn renew(&mut self, now: Instant, role: Role) {
        let mut timeout = if self.is_answered { ANSWERED } else { UNANSWERED };
        if let Role::Tcp(flags) = role {
            let goes_on = self.is_closing && !flags.contains(Flags::SYN);
            self.is_closing = goes_on || flags.intersects(Flags::FIN | Flags::RST);
            timeout = if self.is_answered && !self.is_closing { ESTABLISHED } else { ANSWERED };
        }
        self.expires = now + timeout;
    }
}

impl Firewall {
    #[inline(never)]
    pub fn note_sent(&mut self, now: Instant, packet: &[u8]) {
        if self.next_sweep <= now {
            self.next_sweep = now + UNANSWERED;
            self.flows.retain(|_, tracked| tracked.expires > now);
        }
        let first = IpHeader::parse(packet).filter(|(header, _)| !is_later_fragment(header));
        let flow = first.and_then(|(header, payload)| Flow::of(&header, payload));
        if let Some(Flow { protocol, source, destination, role }) =
            flow.filter(|it| it.role != Role::Error)
        {
            let tracked = self.flows.entry((protocol, source, destination)).or_default();
            tracked.is_answered &= tracked.expires > now;
            tracked.renew(now, role);
        }
    }

    /// A later fragment passes, since it is of no use without the first.
    #[inline(never)]
    pub fn admits(&mut self, now: Instant, packet: &[u8]) -> bool {
        let Some((header, payload)) = IpHeader::parse(packet) else { return false };
        if is_later_fragment(&header) {
            return true;
        }
        let Some(Flow { protocol, source, destination, role }) = Flow::of(&header, payload) else {
            return false;
        };
        let tracked = self.flows.get_mut(&(protocol, destination, source));
        let Some(tracked) = tracked.filter(|tracked| tracked.expires > now) else { return false };
        if role != Role::Error {
            tracked.is_answered = true;
            tracked.renew(now, role);
        }
        true
    }
}

fn is_later_fragment(header: &IpHeader) -> bool {
    header.fragment.is_some_and(|fragment| fragment.offset_bytes != 0)
}
