//! How long a NAT remembers the traffic between two endpoints.

use tidelock_protocol::world::network::NatPlan;
use tidelock_protocol::{Instant, Span};

use super::datagram::Role;
use crate::wire::Flags;

/// For a TCP connection that is being opened or closed: RFC 5382, REQ-5.
const TRANSITORY_TIMEOUT: Span = Span::from_secs(240);
/// RFC 5508, REQ-2.
const ECHO_TIMEOUT: Span = Span::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    Out,
    In,
}

#[derive(Default)]
pub struct Session {
    expires: Instant,
    /// The flags that TCP has sent each [`Way`], since the last connection began.
    flags: [Flags; 2],
}

impl Session {
    pub fn is_alive(&self, now: Instant) -> bool {
        self.expires > now
    }

    /// Whether a packet belongs to the session. A SYN after the end of its TCP connection begins another.
    pub fn goes_on_with(&self, now: Instant, role: Role) -> bool {
        self.is_alive(now) && !(is_syn(role) && self.is_closed())
    }

    /// A packet has passed. An error keeps nothing alive: RFC 5508, REQ-6.
    pub fn note(&mut self, now: Instant, way: Way, role: Role, plan: &NatPlan) {
        let timeout = match role {
            Role::Udp => plan.udp_timeout,
            Role::EchoRequest => ECHO_TIMEOUT,
            Role::Tcp(flags) => {
                if is_syn(role) && !self.goes_on_with(now, role) {
                    self.flags = Default::default();
                }
                self.flags[way as usize] |= flags;
                if self.flags.iter().all(|sent| sent.contains(Flags::ACK)) && !self.is_closed() {
                    plan.tcp_timeout
                } else {
                    plan.tcp_timeout.min(TRANSITORY_TIMEOUT)
                }
            }
            Role::EchoReply | Role::Error => return,
        };
        self.expires = now + timeout;
    }

    fn is_closed(&self) -> bool {
        let [sent, received] = self.flags;
        (sent | received).contains(Flags::RST) || (sent & received).contains(Flags::FIN)
    }
}

fn is_syn(role: Role) -> bool {
    matches!(role, Role::Tcp(flags) if flags.contains(Flags::SYN))
}
