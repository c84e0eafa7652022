//! Which of several hosts that claim one address gets its packets, and which of them a fault takes it for.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use tidelock_net::Protocol;
use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::network::{Lan, NetworkPlan};
use tidelock_protocol::world::strike::{Direction, Flows, Peers};
use tidelock_protocol::{HostId, Instant, Span};

use crate::claims::{NAT, claim, network, set_link};
use crate::support::{Bytes, Network, address, bound, link, to};

const VIRTUAL: IpAddr = IpAddr::V4(Ipv4Addr::new(12, 0, 0, 200));
const INSIDE: usize = NAT + 1;
const HALF_SECOND: Span = Span::from_millis(500);

/// Sends one datagram to `target`, and returns the host that has it half a second later.
fn receiver(network: &mut Network, sender: usize, target: IpAddr) -> Option<usize> {
    let hosts = Vec::from_iter((0..network.nodes.len()).filter(|&host| host != sender));
    let any = address("0.0.0.0:7");
    let sockets =
        Vec::from_iter(hosts.iter().map(|&host| bound(network.stack(host), Protocol::Udp, any)));
    let (now, id) = (network.now, bound(network.stack(sender), Protocol::Udp, any));
    network.stack(sender).write_datagram(now, id, b"", to((target, 7).into())).unwrap();
    network.run_for(HALF_SECOND);
    let (now, mut found) = (network.now, None);
    network.stack(sender).close(now, id);
    for (host, id) in hosts.into_iter().zip(sockets) {
        found = found.or(network.stack(host).read_datagram(id).ok().map(|_| host));
        network.stack(host).close(now, id);
    }
    found
}

fn add(network: &mut Network, host: usize, address: IpAddr) {
    claim(network, host, address, 32, true);
    network.run_for(HALF_SECOND);
}

#[test]
fn a_claim_on_one_side_of_a_nat_takes_no_address_from_the_other() {
    for (owner, claimant) in [(INSIDE, 0), (1, INSIDE)] {
        let network = &mut network();
        let target = network.v4(owner, 7).ip();
        add(network, claimant, target);
        for _ in 0..100 {
            assert_eq!(receiver(network, NAT, target), Some(owner));
        }
    }
}

#[test]
fn a_nat_keeps_to_the_inner_holder_of_a_virtual_address() {
    for hosts in [[INSIDE, 0], [0, INSIDE]] {
        let network = &mut network();
        add(network, hosts[0], VIRTUAL);
        assert_eq!(receiver(network, NAT, VIRTUAL), Some(hosts[0]));
        add(network, hosts[1], VIRTUAL);
        assert_eq!(receiver(network, NAT, VIRTUAL), Some(INSIDE));
    }
}

/// Hosts 0 and 2 share a LAN, and host 1 is on another.
fn two_lans() -> Network {
    let host = |lan| (link(5, 100), NetworkPlan { lan: Lan(lan), ..NetworkPlan::default() });
    Network::with_plans(1, &[1, 2, 1].map(host))
}

#[test]
fn a_holder_on_the_lan_comes_first_for_as_long_as_it_answers() {
    let network = &mut two_lans();
    add(network, 0, VIRTUAL);
    for _ in 0..100 {
        assert_eq!(receiver(network, 2, VIRTUAL), Some(0));
        add(network, 1, VIRTUAL);
    }
}

#[test]
fn a_backup_on_another_lan_takes_over_from_a_dead_holder_within_seconds() {
    for has_entry in [false, true] {
        let network = &mut two_lans();
        add(network, 0, VIRTUAL);
        if has_entry {
            assert_eq!(receiver(network, 2, VIRTUAL), Some(0));
        }
        network.nodes[0].crash(network.now);
        network.nodes[0].boot();
        add(network, 1, VIRTUAL);
        let heard = Vec::from_iter((0..100).map(|_| receiver(network, 2, VIRTUAL)));
        assert_eq!(heard[8..], [Some(1); 92]);
    }
}

#[test]
fn a_firewall_takes_a_virtual_address_for_the_host_that_sends_from_it() {
    for (target, has_entry) in [(0, false), (0, true), (1, false), (1, true)] {
        let network = &mut network();
        add(network, 0, VIRTUAL);
        add(network, 1, VIRTUAL);
        if has_entry {
            assert!(receiver(network, 2, VIRTUAL).is_some());
        }
        let (now, client) = (network.now, network.v4(2, 7));
        let (peers, direction) = (Peers::only(HostId(target)), Direction::Both);
        let fault = HostFault::Firewall { peers, direction, flows: Flows::ALL };
        network.nodes[2].strike(now, fault, Instant::NEVER);
        let listener = bound(network.stack(2), Protocol::Udp, client);
        for host in [0, 1] {
            let id = bound(network.stack(host), Protocol::Udp, SocketAddr::new(VIRTUAL, 7));
            network.stack(host).write_datagram(now, id, &[host as u8], to(client)).unwrap();
        }
        network.run_for(HALF_SECOND);
        let heard = core::iter::from_fn(|| network.stack(2).read_datagram(listener).ok());
        assert_eq!(Vec::from_iter(heard.map(|(bytes, _)| bytes[0])), [1 - target as u8]);
    }
}

#[test]
fn a_host_forgets_its_holders_when_its_link_goes_down_or_it_moves() {
    for moves in [false, true] {
        let network = &mut network();
        add(network, 0, VIRTUAL);
        assert_eq!(receiver(network, 2, VIRTUAL), Some(0));
        let (now, own) = (network.now, network.world.ipv4(HostId(2)));
        if moves {
            let (back, elsewhere) = (now + HALF_SECOND, Ipv4Addr::new(11, 0, 0, 99));
            network.nodes[2].follow_roaming((now, now), HostId(2), elsewhere, None);
            network.nodes[2].follow_roaming((now, back), HostId(2), own, None);
        } else {
            set_link(network, 2, false);
        }
        claim(network, 0, VIRTUAL, 32, false);
        add(network, 1, VIRTUAL);
        set_link(network, 2, true);
        assert_eq!(receiver(network, 2, VIRTUAL), Some(1));
    }
}

#[test]
fn a_newcomer_announces_an_address_that_it_has_not_heard_of() {
    let network = &mut network();
    add(network, INSIDE, VIRTUAL);
    claim(network, INSIDE, VIRTUAL, 32, false);
    assert_eq!(network.wires.sent, 0);
    let (now, own) = (network.now, network.world.ipv4(HostId(0)));
    for node in &mut network.nodes {
        node.follow_roaming((now, now), HostId(0), own, Some(HostId(NAT as u32)));
    }
    add(network, 0, VIRTUAL);
    assert_eq!(network.wires.sent, 10, "five each for the NAT and its other host");
}
