//! The DNS names that a world has besides those of its hosts.
//!
//! There is one entry for a whole group, so the list is short. Resolvers read it where it lies in the
//! table, and keep no copy.

use core::net::{Ipv4Addr, SocketAddrV4};

use serde::{Deserialize, Serialize};

use super::container::PodState;
use crate::HostId;

/// It is link-local, so no host has it.
pub const DEFAULT_RESOLVER: Ipv4Addr = Ipv4Addr::new(169, 254, 0, 53);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Entry<'a> {
    /// In lower case, without the last dot. It may begin with `*.`.
    pub name: &'a str,
    #[serde(borrow)]
    pub data: Data<'a>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Data<'a> {
    /// The addresses of the hosts with the ids `first..end`.
    Hosts {
        first: u32,
        end: u32,
    },
    /// A CNAME record.
    CanonicalName(&'a str),
    /// The TYPE and RDATA of any other record: RFC 1035, 3.2.1.
    Record {
        kind: u16,
        rdata: &'a [u8],
    },
    /// As `Hosts`, for a name that the scenario gives to pods. A cluster has none such, so no pod finds it.
    Pods {
        first: u32,
        end: u32,
    },
    /// A `Record`, or else the pod's address, for as long as that is an endpoint.
    OfEndpoint {
        endpoint: Endpoint,
        record: Option<(u16, &'a [u8])>,
    },
    Forward(Forward),
    /// An A or an AAAA record with the address that the host has at present.
    AddressOf {
        host: HostId,
        is_ipv6: bool,
    },
    /// Under no name: the hosts with the ids `first..end` have no AAAA records.
    WithoutIpv6 {
        first: u32,
        end: u32,
    },
}

/// A pod, while its state is no lower than `least`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Endpoint {
    pub pod: HostId,
    pub least: PodState,
}

/// One of the places to which an address leads that no host has.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Forward {
    pub from: SocketAddrV4,
    pub is_udp: bool,
    /// With its port. An address that leads nowhere refuses.
    pub to: Option<(Endpoint, u16)>,
    /// All of a host's sockets are led to one place, for as long as that is an endpoint.
    pub is_sticky: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Zone<'a> {
    /// Where each host finds its name server.
    pub resolver: Ipv4Addr,
    /// Whether the names of hosts have AAAA records.
    pub has_ipv6: bool,
    /// One after the other, in `postcard`'s format.
    pub entries: &'a [u8],
}

impl Default for Zone<'_> {
    fn default() -> Self {
        Self { resolver: DEFAULT_RESOLVER, has_ipv6: true, entries: &[] }
    }
}

impl Entry<'_> {
    pub fn append_to(&self, entries: &mut alloc::vec::Vec<u8>) {
        entries.extend(postcard::to_allocvec(self).expect("an entry is plain data"));
    }
}

impl<'a> Zone<'a> {
    pub fn entries(&self) -> impl Iterator<Item = Entry<'a>> + use<'a> {
        let mut rest = self.entries;
        core::iter::from_fn(move || {
            let entry;
            (entry, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(entry)
        })
    }
}

/// A name as a DNS message has it, with no compression: RFC 1035, 3.1.
pub fn encode_name(name: &str) -> alloc::vec::Vec<u8> {
    let labels = name.split_terminator('.').chain([""]);
    labels.flat_map(|label| [label.len() as u8].into_iter().chain(label.bytes())).collect()
}
