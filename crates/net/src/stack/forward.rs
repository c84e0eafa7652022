//! Passing on a packet that is for another host: RFC 1812, section 5, and RFC 8200, section 3.

use core::net::IpAddr;

use super::Stack;
use crate::Error;
use crate::routing::{ALL_INTERFACES, Exit, Query, RouteKind, has_link_scope};
use crate::wire::icmp::version_of;
use crate::wire::{self, IpHeader};

impl Stack {
    /// `packet` has come by the interface `self.arrival`, and has this `header` and `payload`.
    #[inline(never)]
    pub(super) fn forward(&mut self, packet: &[u8], header: IpHeader, payload: &[u8]) {
        let IpHeader { source, destination, .. } = header;
        let (routing, icmp) = (&self.routing, version_of(destination));
        // IPv6 looks only at the setting for all interfaces.
        let settings =
            routing.settings(if destination.is_ipv4() { self.arrival } else { ALL_INTERFACES });
        let is_router = settings.is_some_and(|settings| settings.forwards.towards(destination));
        let stays_on_link = |address| matches!(address, IpAddr::V6(it) if has_link_scope(it));
        if !is_router || stays_on_link(source) || stays_on_link(destination) {
            self.counters.towards(destination).in_addr_errors += 1;
            return;
        }
        let query = Query { source: Some(source), arrival: self.arrival, ..Query::to(destination) };
        let refusal = match routing.way(query) {
            Err(Error::NetworkUnreachable) => icmp.network_unreachable,
            Err(Error::HostUnreachable) if destination.is_ipv4() => icmp.host_unreachable,
            Err(Error::HostUnreachable) => icmp.network_unreachable,
            Err(Error::AccessDenied) => icmp.prohibited,
            Err(_) => return,
            Ok(way) if way.kind != RouteKind::Unicast || way.exit == Exit::Loopback => return,
            Ok(_) if header.hop_limit <= 1 => icmp.time_exceeded,
            Ok(way) => {
                let header = IpHeader { hop_limit: header.hop_limit - 1, ..header };
                if packet.len() <= way.mtu as usize {
                    self.output.built.clear();
                    self.output.built.extend_from_slice(packet);
                    wire::set_hop_limit(&mut self.output.built, header.hop_limit);
                    self.queue_built(&way, None);
                } else if header.may_fragment {
                    self.output.build(way.mtu as usize, &header, [payload, &[]]);
                    self.queue_in_fragments(&way, way.mtu as usize, header, None);
                } else {
                    return self.send_error(None, (icmp.too_big, way.mtu), &header, packet);
                }
                self.counters.towards(destination).forwarded += 1;
                return;
            }
        };
        self.send_error(None, (refusal, 0), &header, packet);
    }
}
