//! Raw sockets, for ICMP and for protocols that programs bring themselves, such as OSPF and VRRP.

use alloc::vec::Vec;
use core::net::{IpAddr, SocketAddr};

use tidelock_protocol::Instant;

use super::Stack;
use super::icmp::joined;
use super::ports::Claim;
use crate::routing::Way;
use crate::wire::{self, IpHeader};
use crate::{Error, Family, Protocol, SocketId};

impl Stack {
    /// `number` is that of neither TCP nor UDP.
    pub fn open_raw(&mut self, family: Family, number: u8) -> SocketId {
        let id = self.open(family, Protocol::Raw);
        self.sockets[id].local.set_port(number.into());
        self.attach_raw(id, self.sockets[id].local.ip());
        id
    }

    /// `ICMP_FILTER` and `ICMPV6_FILTER`: a bit for each type of message that the socket doesn't want.
    pub fn icmp_filter(&mut self, id: SocketId) -> Result<&mut [u8; 32], Error> {
        Ok(&mut self.sockets[id].receive_queue()?.0.icmp_filter)
    }

    pub(super) fn attach_raw(&mut self, id: SocketId, address: IpAddr) {
        let socket = &mut self.sockets[id];
        socket.local = SocketAddr::new(address, socket.local.port());
        socket.bound = socket.local;
        self.set_claim(id, Some(Claim::Receiving));
    }

    /// The packet takes the `way` to the address that the caller has named, whatever its own header says.
    pub(super) fn send_raw(
        &mut self,
        id: SocketId,
        (mut header, way): (IpHeader, &Way),
        message: &[u8],
    ) -> Result<(), Error> {
        let (options, mut summed, mut message) = (&self.sockets[id].options, Vec::new(), message);
        if options.includes_header {
            let own = IpHeader::parse_unfinished(message).filter(|_| header.source.is_ipv4());
            let (own, payload) =
                own.filter(|(own, _)| own.fragment.is_none()).ok_or(Error::Invalid)?;
            let source = if own.source.is_unspecified() { header.source } else { own.source };
            (header, message) = (IpHeader { source, ..own }, payload);
        } else if let Some(offset) = options.checksum_offset {
            summed.extend_from_slice(message);
            wire::fill_checksum_at(&header, &mut summed, offset.into()).ok_or(Error::Invalid)?;
            message = &summed;
        } else if matches!(header.protocol, wire::ICMP | wire::ICMPV6) {
            message.first_chunk::<4>().ok_or(Error::Invalid)?;
        }
        self.emit_datagram(id, (header, way), [&[], message]);
        Ok(())
    }

    pub(super) fn deliver_raw(&mut self, now: Instant, header: &IpHeader, message: &[u8]) {
        let local = SocketAddr::new(header.destination, header.protocol.into());
        let remote = SocketAddr::new(header.source, 0);
        for id in Vec::from_iter(self.receivers(Protocol::Raw, local, remote, self.arrival)) {
            let kind = usize::from(message.first().copied().unwrap_or(0));
            if self.icmp_filter(id).is_ok_and(|filter| filter[kind / 8] >> (kind % 8) & 1 != 0) {
                continue;
            }
            let socket = &self.sockets[id];
            if socket.remote.is_none_or(|peer| peer.ip() == header.source)
                && Family::of(header.source) == socket.family
            {
                let mut packet = joined(header, message);
                wire::fill_checksums(&mut packet);
                let hidden = if header.source.is_ipv4() { 0 } else { header.bytes() };
                self.deliver(now, id, header, remote, &packet[hidden..]);
            }
        }
    }
}
