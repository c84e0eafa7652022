//! A host's line gets another address, or the host moves behind another NAT, while its programs go on.

use core::net::Ipv4Addr;

use tidelock_protocol::HostId;
use tidelock_protocol::notice::Notice;
use tidelock_protocol::world::network::Place;

use super::notice;
use crate::filesystem;
use crate::prelude::*;

/// The address that a host gets at its move number `moves`, if it is then `behind` that NAT or none.
pub fn address_for(kernel: &Kernel, moves: usize, behind: Option<HostId>) -> Option<Ipv4Addr> {
    let is_as_at_first = behind.is_some() == kernel.plan.network.gateway.is_some();
    let plan = &kernel.plan;
    let pool =
        if is_as_at_first { &plan.spare_addresses } else { &plan.network.addresses_elsewhere };
    pool.iter().copied().cycle().nth(moves)
}

/// The host has no link for the time of the `gap`. Returns what to record, unless it has no address to move to.
pub fn roam(kernel: &mut Kernel, to: Place, gap: Span) -> Option<String> {
    let behind = match to {
        Place::Same => kernel.network.gateway_of(kernel.host),
        Place::Outside => None,
        Place::Behind(nat) => Some(nat),
    };
    let address = address_for(kernel, kernel.supervisor.faults.moves, behind)?;
    kernel.supervisor.faults.moves += 1;
    filesystem::renew_hosts_file(kernel, address);
    kernel.network.follow_roaming((kernel.now, kernel.now + gap), kernel.host, address, behind);
    for host in kernel.world.hosts() {
        if host != kernel.host {
            notice::send(kernel, host, Notice::Roamed { address: address.to_bits(), behind });
        }
    }
    Some(format!("move to {address}"))
}
