//! A ring partition, as in Jepsen's `majorities-ring`: every host reaches a majority, and no two reach the same one.

use tidelock_protocol::HostId;
use tidelock_protocol::random::Random;
use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::strike::{Direction, Flows};

use super::peer_ranges;
use crate::hosts::Hosts;

pub const MIN_HOSTS: usize = 4;

pub struct Ring(Vec<HostId>);

impl Ring {
    /// `draw` decides the order.
    pub fn new(hosts: &Hosts, members: &[HostId], draw: u64) -> Self {
        Self::in_stretches(hosts, members, draw, members.len())
    }

    /// The same, with the members shuffled in at most `count` stretches. A host needs a firewall for each run of ids that it shuts out.
    pub fn in_stretches(hosts: &Hosts, members: &[HostId], draw: u64, count: usize) -> Self {
        let mut stretches =
            Vec::from_iter(members.chunks(members.len().div_ceil(count.max(1)).max(1)));
        stretches.sort_by_cached_key(|stretch| {
            Random::new(draw, &hosts.all[stretch[0].index()].name, "ring").draw()
        });
        Self(stretches.concat())
    }

    /// The firewalls with which `host` shuts out all members but its nearest neighbours.
    pub fn firewalls(&self, hosts: &Hosts, host: HostId) -> Vec<HostFault> {
        let Some(place) = self.0.iter().position(|&member| member == host) else {
            return Vec::new();
        };
        let size = self.0.len();
        let reach = (size / 2).div_ceil(2);
        let mut far =
            Vec::from_iter((reach + 1..size - reach).map(|step| self.0[(place + step) % size]));
        far.sort_unstable();
        let firewall =
            |peers| HostFault::Firewall { peers, direction: Direction::Both, flows: Flows::ALL };
        peer_ranges(hosts, &far).into_iter().map(firewall).collect()
    }
}
