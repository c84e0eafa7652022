//! Whom a client may hear from. A host that has never bound a socket is written to only by the hosts to which it has
//! written itself, its *peers*. So it can run on until the first of those could reach it, and needs fewer turns.
//!
//! That is a [bet](crate::bets), which is checked. Nothing here can change a result.

use tidelock_protocol::mailbox::packets;
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant, Span};

/// With more, one of them is always about to send.
const MAX_PEERS: usize = 4;
/// A peer has had its last word when it has been silent for this long, and for four times its latency.
const FAREWELL: Span = Span::from_secs(2);
/// A peer that was active this recently still has a socket.
const RECENTLY: Span = Span::from_secs(1);

#[derive(Default)]
#[repr(C)]
pub struct Peers {
    /// Whether the host has bound a socket, has too many peers, or has heard from a stranger. It stays so.
    is_open: bool,
    count: u8,
    sockets: u32,
    /// When it last gained a peer, or had fewer sockets than before.
    changed: Instant,
    /// The newest comes first.
    list: [Peer; MAX_PEERS],
}

#[derive(Clone, Copy)]
struct Peer {
    host: HostId,
    /// The least from the peer to the client.
    latency: Span,
    /// The latest arrival of a packet, in either direction.
    active: Instant,
}

impl Default for Peer {
    fn default() -> Self {
        Self { host: HostId(0), latency: Span::ZERO, active: Instant::ZERO }
    }
}

impl Peers {
    fn known(&mut self) -> &mut [Peer] {
        &mut self.list[..self.count.into()]
    }

    fn open(&mut self) {
        (self.is_open, self.count) = (true, 0);
    }

    /// Returns the newest peer, and the first time at which a packet can arrive that any peer has yet to send.
    /// `first_event` gives the earliest time at which a host may act.
    pub fn horizon(&self, first_event: impl Fn(HostId) -> Instant) -> Option<(HostId, Instant)> {
        let known = &self.list[..self.count.into()];
        let horizon = known.iter().map(|peer| first_event(peer.host) + peer.latency).min()?;
        Some((known[0].host, horizon))
    }

    /// Notes the packets in the `outbox` of the host, which is `client`.
    pub fn note_sent(&mut self, world: World<'_>, client: HostId, outbox: &[u8]) {
        for (envelope, _) in packets(outbox) {
            let (host, active) = (envelope.destination, envelope.arrival);
            if let Some(peer) = self.known().iter_mut().find(|peer| peer.host == host) {
                peer.active = peer.active.max(active);
            } else if self.is_open || usize::from(self.count) == MAX_PEERS {
                return self.open();
            } else {
                let latency = world.least_link_latency(host)
                    + world.route_latency(host, client)
                    + world.least_link_latency(client);
                self.list.rotate_right(1);
                self.list[0] = Peer { host, latency, active };
                (self.count, self.changed) = (self.count + 1, active);
            }
        }
    }

    /// Notes the packets in the host's `inbox`. Returns false if one is a stranger's, although the host had peers.
    pub fn note_received(&mut self, inbox: &[u8]) -> bool {
        for (envelope, _) in packets(inbox) {
            match self.known().iter_mut().find(|peer| peer.host == envelope.source) {
                Some(peer) => peer.active = peer.active.max(envelope.arrival),
                None => {
                    let had_no_peers = self.count == 0;
                    self.open();
                    return had_no_peers;
                }
            }
        }
        true
    }

    /// Notes the [sockets](tidelock_protocol::mailbox::TurnReport::client_sockets) with which a turn has ended, that
    /// began `now`.
    ///
    /// It isn't known which socket is whose. So silent peers are forgotten only if the active ones account for all
    /// sockets, which keeps the server of an idle connection.
    pub fn note_sockets(&mut self, sockets: u32, now: Instant) {
        if sockets == u32::MAX {
            return self.open();
        }
        if sockets < std::mem::replace(&mut self.sockets, sockets) {
            self.changed = self.changed.max(now);
        }
        if u32::from(self.count) <= sockets {
            return;
        }
        let (changed, known) = (self.changed, self.known());
        let active = known.iter().filter(|peer| now < peer.active + RECENTLY).count();
        let has_left = |peer: &Peer| peer.active.max(changed) + FAREWELL + peer.latency * 4 < now;
        if active >= sockets as usize
            && let Some(place) = known.iter().position(has_left)
        {
            known[place..].rotate_left(1);
            self.count -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Instant {
        Instant::ZERO + Span::from_secs(seconds)
    }

    /// A client that has turned to a second peer at 10 s, and whose peers were last active at these times.
    fn peers_left(active_s: [u64; 2], sockets: u32, now_s: u64) -> u8 {
        let mut peers = Peers { count: 2, sockets, changed: at(10), ..Peers::default() };
        (peers.list[0].active, peers.list[1].active) = (at(active_s[0]), at(active_s[1]));
        peers.note_sockets(sockets, at(now_s));
        peers.count
    }

    #[test]
    fn a_silent_peer_is_forgotten_only_if_no_socket_can_be_its_own() {
        assert_eq!(peers_left([20, 10], 1, 20), 1);
        assert_eq!(peers_left([11, 10], 1, 11), 2, "it may not have had its last word");
        assert_eq!(peers_left([20, 10], 2, 20), 2, "its connection is idle");
        assert_eq!(peers_left([11, 1], 1, 20), 2, "either may have the socket");
        assert_eq!(peers_left([20, 10], u32::MAX, 20), 0, "a server has no peers");
    }
}
