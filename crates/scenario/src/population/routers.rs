//! `own_nat`: the host `peer7` gets the router `nat-peer7`, which is an ordinary NAT at the same place.
//!
//! The router takes the host's address, and gives the host a private one. If the host draws `none`, the two
//! keep what they have, and the router stands idle. So no other host's id or address depends on the draw.
//!
//! The private address is in 10.0.0.0/8. The router is never its host's bottleneck, and a `partition` at a time takes it along.

use std::collections::BTreeSet;
use std::fmt;
use std::net::Ipv4Addr;
use std::str::FromStr;

use serde_json::json;
use tidelock_protocol::HostId;

use crate::document::attachment::NatKind;
use crate::document::distributions::Alternative;
use crate::document::{Document, Host, Located, parse_value};
use crate::hosts::{Hosts, address_after};

const PREFIX: &str = "nat-";
/// The host keeps its own link, so the router's must never be the bottleneck.
const ROUTER: &str = "{ nat: port_restricted_cone, bandwidth: 100 Gbit }";

/// A type of NAT, or `none`.
#[derive(Clone, Copy)]
pub struct OwnNat(pub(crate) Option<NatKind>);

impl FromStr for OwnNat {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        const KNOWN: [&str; 5] =
            ["none", "full_cone", "restricted_cone", "port_restricted_cone", "symmetric"];
        if text == "none" {
            return Ok(Self(None));
        }
        let unknown =
            |_| format!("`{text}` is no type of NAT; {}", crate::error::suggest(text, KNOWN));
        serde_json::from_value(json!(text)).map(Some).map(Self).map_err(unknown)
    }
}

impl fmt::Display for OwnNat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(json!(self.0).as_str().unwrap_or("none"))
    }
}

impl Alternative for OwnNat {}

impl Document {
    /// Adds an entry for the routers of each entry that has an `own_nat`.
    pub(crate) fn add_routers(&mut self) {
        let mut routers = Vec::new();
        for (key, host) in &self.hosts.0 {
            let Some(kinds) = &host.own_nat else { continue };
            let mut router: Host = parse_value(ROUTER).expect("the entry is valid");
            (router.count, router.router_of) = (host.count, Some(key.value.clone()));
            routers.push((
                Located { value: format!("{PREFIX}{}", key.value), bytes: kinds.bytes.clone() },
                router,
            ));
        }
        self.hosts.0.extend(routers);
    }
}

impl Hosts {
    /// Every other host has its address, its NAT and its draws by now.
    pub(super) fn put_behind_routers(&mut self, document: &Document) {
        let secondary = document.hosts.0.iter().flat_map(|(_, host)| host.further_addresses());
        let primary = self.all.iter().map(|host| host.address);
        let mut taken = BTreeSet::from_iter(primary.chain(secondary.map(|given| given.0)));
        for (key, entry) in &document.hosts.0 {
            let Some(group) = &entry.router_of else { continue };
            for (router_id, host_id) in self.named(key).zip(self.named(group)) {
                let node = self.placed_with(&self.all[host_id as usize]).draws.node;
                let [router, host] =
                    (self.all.get_disjoint_mut([router_id as usize, host_id as usize]))
                        .expect("a router is not its own host");
                (router.draws.node, router.draws.own_nat) = (node, host.draws.own_nat);
                host.router = Some(HostId(router_id));
                let [_, second, third, fourth] = host.address.octets();
                router.address = Ipv4Addr::new(10, second, third, fourth);
                while !taken.insert(router.address) {
                    router.address = address_after(router.address);
                }
                if host.draws.own_nat.is_some_and(|kind| kind.0.is_some()) {
                    std::mem::swap(&mut router.address, &mut host.address);
                    router.gateway = std::mem::replace(&mut host.gateway, host.router);
                }
            }
        }
    }

    /// Returns the router that `host` is behind, if that is its own, and else the host. It has the address and the NAT
    /// that the host's entry gives.
    pub(crate) fn outside_of(&self, host: HostId) -> HostId {
        let instance = &self.all[host.index()];
        instance.router.filter(|_| instance.router == instance.gateway).unwrap_or(host)
    }

    /// Returns `hosts` with the routers of those among them that have one, and with no other host's.
    pub(crate) fn with_routers(&self, document: &Document, hosts: &[HostId]) -> Vec<HostId> {
        let others =
            hosts.iter().filter(|id| self.all[id.index()].written(document).router_of.is_none());
        let all = others.flat_map(|&id| [Some(id), self.all[id.index()].router]).flatten();
        Vec::from_iter(BTreeSet::from_iter(all))
    }
}
