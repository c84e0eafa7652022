//! What a host knows of a cluster's pods, and the addresses that lead to those that are ready.
//!
//! Such an address is replaced as a socket connects or sends, and put back in what the socket is told of its peer.
//! So packets have only hosts' addresses, and meet the faults and the links of those hosts.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::net::{IpAddr, SocketAddr, SocketAddrV4};

use tidelock_protocol::HostId;
use tidelock_protocol::world::container::PodState;
use tidelock_protocol::world::zone::{Data, Endpoint, Forward};

use super::Node;
use crate::{Protocol, SocketId};

/// An address with no endpoint leads to this port of the host itself, which refuses. IANA has never assigned it.
const CLOSED_PORT: u16 = 4;

#[derive(Default)]
pub struct Pods {
    states: BTreeMap<HostId, PodState>,
    /// Where an address has led a socket, or with `None` the whole host.
    choices: BTreeMap<(Option<SocketId>, SocketAddrV4), SocketAddrV4>,
}

impl Pods {
    pub fn has(&self, Endpoint { pod, least }: Endpoint) -> bool {
        self.states.get(&pod).copied().unwrap_or_default() >= least
    }

    pub(super) fn forget_sockets(&mut self) {
        self.choices.clear();
    }
}

impl Node<'_> {
    pub fn follow_pod(&mut self, pod: HostId, state: PodState) {
        self.pods.get_or_insert_default().states.insert(pod, state);
    }

    /// Returns where the socket gets to if it asks for `address` now.
    #[inline]
    pub fn forward(&mut self, id: SocketId, protocol: Protocol, address: SocketAddr) -> SocketAddr {
        let asked = self.pods.as_ref().and_then(|_| plain(address));
        asked.and_then(|asked| self.choose(id, protocol, asked)).map_or(address, like(address))
    }

    /// Returns the address under which the socket knows `peer`.
    #[inline]
    pub fn as_asked(&self, id: SocketId, peer: SocketAddr) -> SocketAddr {
        let mut choices = self.pods.iter().flat_map(|pods| &pods.choices);
        let choice = choices.find(|&(key, &real)| key.0 == Some(id) && plain(peer) == Some(real));
        choice.map(|(&(_, asked), _)| asked).map_or(peer, like(peer))
    }

    #[inline]
    pub fn forget_forwards(&mut self, id: SocketId) {
        if let Some(pods) = &mut self.pods {
            pods.choices.retain(|&(socket, _), _| socket != Some(id));
        }
    }

    #[inline(never)]
    fn choose(
        &mut self,
        id: SocketId,
        protocol: Protocol,
        asked: SocketAddrV4,
    ) -> Option<SocketAddrV4> {
        let forwards = Vec::from_iter(self.world.zone().entries().filter_map(|entry| {
            let Data::Forward(forward) = entry.data else { return None };
            let own = if forward.is_udp { Protocol::Udp } else { Protocol::Tcp };
            ((forward.from, own) == (asked, protocol)).then_some(forward)
        }));
        let chooser = Some(id).filter(|_| !forwards.iter().any(|forward| forward.is_sticky));
        forwards.first()?;
        let open = Vec::from_iter(forwards.iter().filter_map(|forward| self.target_of(forward)));
        let choices = &mut self.pods.as_mut()?.choices;
        let chosen = match choices.get(&(chooser, asked)) {
            Some(earlier) if open.contains(earlier) => *earlier,
            _ if open.is_empty() => SocketAddrV4::new(self.stack.addresses().0, CLOSED_PORT),
            _ => open[self.fate.below(open.len() as u64) as usize],
        };
        choices.extend([chooser, Some(id)].map(|key| ((key, asked), chosen)));
        Some(chosen)
    }

    fn target_of(&self, forward: &Forward) -> Option<SocketAddrV4> {
        let (endpoint @ Endpoint { pod, .. }, port) = forward.to?;
        self.pods.as_ref()?.has(endpoint).then_some(SocketAddrV4::new(self.address_of(pod), port))
    }
}

fn plain(address: SocketAddr) -> Option<SocketAddrV4> {
    let IpAddr::V4(ip) = address.ip().to_canonical() else { return None };
    Some(SocketAddrV4::new(ip, address.port()))
}

/// Returns a function that gives an address the family of `model`.
fn like(model: SocketAddr) -> impl Fn(SocketAddrV4) -> SocketAddr {
    move |address| match model {
        SocketAddr::V4(_) => address.into(),
        SocketAddr::V6(_) => (address.ip().to_ipv6_mapped(), address.port()).into(),
    }
}
