//! A *tenant* is a container that shares its machine with others, but has an address, ports and a loopback of its own.
//!
//! Each socket has its tenant's number. The first container, and all else on the host, is tenant 0. The tables of
//! interfaces and routes are common to all.

use alloc::vec::Vec;
use core::cell::Cell;
use core::net::{IpAddr, Ipv4Addr, SocketAddr};

use tidelock_protocol::world::ipv6_for;

use super::Stack;
use crate::routing::Routing;
use crate::{Protocol, SocketId};

#[derive(Clone, Default)]
pub struct Tenants {
    /// From tenant 1 on.
    addresses: Vec<Ipv4Addr>,
    /// The tenant that has last asked for a way. Its datagram is delivered before anybody else can send.
    sender: Cell<u8>,
}

impl Stack {
    /// Only for a new stack.
    pub fn set_tenants(&mut self, addresses: Vec<Ipv4Addr>) {
        if !addresses.is_empty() {
            let mut attachment = self.routing.attachment().clone();
            attachment.secondaries.extend(&addresses);
            self.routing = Routing::new(attachment);
        }
        self.tenants.addresses = addresses;
    }

    pub fn set_tenant(&mut self, id: SocketId, tenant: u8) {
        self.sockets[id].options.tenant = tenant;
    }

    /// Whether `address` is one of `eth0` that another tenant has.
    #[inline]
    pub fn is_of_other_tenant(&self, tenant: u8, address: IpAddr) -> bool {
        self.tenant_with(address).is_some_and(|owner| owner != tenant)
    }

    #[inline]
    fn tenant_with(&self, address: IpAddr) -> Option<u8> {
        if self.tenants.addresses.is_empty() {
            return None;
        }
        let is_it = |own: &Ipv4Addr| address == *own || address == ipv6_for(*own);
        let attachment = self.routing.attachment();
        let place = self.tenants.addresses.iter().position(is_it).map(|place| place as u8 + 1);
        place.or((is_it(&attachment.v4) || attachment.secondaries.iter().any(is_it)).then_some(0))
    }

    /// Returns the address that `tenant` must send from, if the routes have `chosen` another tenant's.
    #[inline]
    pub(super) fn source_for_tenant(&self, tenant: u8, chosen: IpAddr) -> Option<IpAddr> {
        self.tenants.sender.set(tenant);
        if !self.is_of_other_tenant(tenant, chosen) {
            return None;
        }
        let own = usize::from(tenant).checked_sub(1).map(|place| self.tenants.addresses[place]);
        let own = own.unwrap_or(self.routing.attachment().v4);
        Some(if chosen.is_ipv4() { own.into() } else { ipv6_for(own).into() })
    }

    /// Returns whose socket a packet with these ends is for, unless it may be anybody's.
    #[inline]
    pub(super) fn receiving_tenant(
        &self,
        protocol: Protocol,
        local: SocketAddr,
        remote: SocketAddr,
    ) -> Option<u8> {
        if self.tenants.addresses.is_empty() || !local.ip().is_loopback() {
            return self.tenant_with(local.ip());
        }
        // A SYN may be sent again at any time.
        let client = self.find_connection(remote, local).filter(|_| protocol == Protocol::Tcp);
        Some(client.map_or(self.tenants.sender.get(), |id| self.sockets[id].options.tenant))
    }
}
