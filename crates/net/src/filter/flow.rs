//! What faults tell packets apart by. Only a datagram's first fragment shows its ports, so those are
//! remembered for the others.

use alloc::boxed::Box;
use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;
use core::net::{IpAddr, SocketAddr};

use tidelock_protocol::HostId;
use tidelock_protocol::world::strike::Direction;

use crate::wire::{self, IpHeader, u16_at};

/// As many as reassembly waits for.
const MAX_DATAGRAMS: usize = 4096;

/// A packet that has no ports counts as one between ports 0.
#[derive(Clone, Copy)]
pub struct Flow {
    /// `In` or `Out`.
    pub way: Direction,
    /// The host at the other end of this hop.
    pub peer: HostId,
    /// The `peer`, or the host beyond it if that is an edge.
    pub neighbour: HostId,
    pub is_tcp: bool,
    pub local_port: u16,
    pub remote: SocketAddr,
}

/// The source, destination and identification.
type Datagram = (IpAddr, IpAddr, u32);

#[derive(Default)]
struct Fragmented {
    ports: Option<[u16; 2]>,
    /// Copies of the fragments that came before the first.
    early: Vec<Box<[u8]>>,
}

#[derive(Default)]
pub struct FlowReader {
    datagrams: BTreeMap<Datagram, Fragmented>,
    oldest_first: VecDeque<Datagram>,
    /// Only a host that has had a hold on some ports needs them.
    pub(super) copies_early_fragments: bool,
}

impl FlowReader {
    /// Returns `None` if `packet` is no IP packet.
    pub fn read(&mut self, way: Direction, peer: HostId, packet: &[u8]) -> Option<Flow> {
        let (header, payload) = IpHeader::parse(packet)?;
        let [from, to] = self.ports_of(&header, payload, packet).unwrap_or_default();
        let (local_port, remote) = match way {
            Direction::In => (to, SocketAddr::new(header.source, from)),
            _ => (from, SocketAddr::new(header.destination, to)),
        };
        Some(Flow {
            way,
            peer,
            neighbour: peer,
            is_tcp: header.protocol == wire::TCP,
            local_port,
            remote,
        })
    }

    /// A fragment that overtakes its first shows no port to be held by, and reassembly may give it up before the
    /// first is let go. Returns copies of those that have come before `packet`.
    pub fn take_early_fragments(&mut self, packet: &[u8]) -> Vec<Box<[u8]>> {
        let datagram = IpHeader::parse(packet).and_then(|(header, _)| datagram_of(&header));
        let known = datagram.and_then(|datagram| self.datagrams.get_mut(&datagram));
        known
            .filter(|known| known.ports.is_some())
            .map_or(Vec::new(), |known| core::mem::take(&mut known.early))
    }

    fn ports_of(&mut self, header: &IpHeader, payload: &[u8], packet: &[u8]) -> Option<[u16; 2]> {
        matches!(header.protocol, wire::TCP | wire::UDP).then_some(())?;
        let shown = payload.get(..4).map(|fields| [u16_at(fields, 0), u16_at(fields, 2)]);
        let Some(datagram) = datagram_of(header) else { return shown };
        if self.oldest_first.len() > MAX_DATAGRAMS {
            self.datagrams.remove(&self.oldest_first.pop_front()?);
        }
        let known = self.datagrams.entry(datagram).or_insert_with(|| {
            self.oldest_first.push_back(datagram);
            Fragmented::default()
        });
        if header.fragment?.offset_bytes == 0 {
            known.ports = shown;
        } else if known.ports.is_none()
            && self.copies_early_fragments
            && !known.early.iter().any(|copy| **copy == *packet)
        {
            known.early.push(packet.into());
        }
        known.ports
    }
}

/// Returns `None` unless the header is a fragment's.
fn datagram_of(header: &IpHeader) -> Option<Datagram> {
    Some((header.source, header.destination, header.fragment?.identification))
}
