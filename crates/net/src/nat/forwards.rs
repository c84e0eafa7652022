//! The ports that a NAT lets in from anybody: those that its owner has forwarded, and those that its hosts have asked for.

use alloc::collections::BTreeMap;
use alloc::string::String;
use core::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};

use tidelock_protocol::Instant;
use tidelock_protocol::world::{ipv4_for, ipv6_for};

/// A protocol's number, and an external port.
pub type Key = (u8, u16);

#[derive(Clone)]
pub struct Forward {
    pub to: SocketAddrV4,
    pub expires: Instant,
    /// The scenario has it, so it outlasts a reboot, follows its host, and can't be deleted.
    pub is_fixed: bool,
    /// What a client of UPnP has called it.
    pub description: String,
}

/// Each serves both families.
#[derive(Default)]
pub struct Forwards(BTreeMap<Key, Forward>);

impl Forwards {
    pub fn get(&self, now: Instant, key: Key) -> Option<&Forward> {
        self.0.get(&key).filter(|forward| forward.expires > now)
    }

    pub fn all(&self, now: Instant) -> impl Iterator<Item = (Key, &Forward)> {
        self.0.iter().map(|(&key, forward)| (key, forward)).filter(move |it| it.1.expires > now)
    }

    pub fn insert(&mut self, key: Key, forward: Forward) {
        self.0.insert(key, forward);
    }

    /// Deletes those that aren't fixed, and that `is_meant`. Returns whether there was one.
    pub fn delete(&mut self, is_meant: impl Fn(Key, &Forward) -> bool) -> bool {
        let before = self.0.len();
        self.0.retain(|&key, forward| forward.is_fixed || !is_meant(key, forward));
        self.0.len() < before
    }

    pub fn follow_move(&mut self, old: Ipv4Addr, new: Ipv4Addr) {
        for forward in self.0.values_mut().filter(|it| it.is_fixed && *it.to.ip() == old) {
            forward.to.set_ip(new);
        }
    }

    /// Where a packet for the `external` address and port goes.
    pub fn inbound(&self, now: Instant, protocol: u8, external: SocketAddr) -> Option<SocketAddr> {
        let to = self.get(now, (protocol, external.port()))?.to;
        let address =
            if external.is_ipv4() { IpAddr::V4(*to.ip()) } else { ipv6_for(*to.ip()).into() };
        Some(SocketAddr::new(address, to.port()))
    }

    /// The external port that leads to `internal`, which also begins its own connections from it.
    pub fn outbound(&self, now: Instant, protocol: u8, internal: SocketAddr) -> Option<u16> {
        let to = SocketAddrV4::new(ipv4_for(internal.ip())?, internal.port());
        self.all(now).find(|&(key, forward)| key.0 == protocol && forward.to == to).map(|it| it.0.1)
    }
}
