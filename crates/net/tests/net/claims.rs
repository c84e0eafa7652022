//! Addresses that programs add. Three servers add and delete one at random, among power cuts, downed links and partitions.
//! Clients on the LAN and behind a NAT ask it who it is, once a second, and a model of what ARP allows judges each answer.

use std::net::{IpAddr, SocketAddr};

use tidelock_net::routing::{Address, GATEWAY_V4, GATEWAY_V6, Insertion, NextHop, Prefix, Route};
use tidelock_net::{ETHERNET_INDEX, Error, Family, Protocol, SocketId};
use tidelock_protocol::random::Random;
use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::strike::{Direction, Flows, Peers};
use tidelock_protocol::{HostId, Instant, Span};

use crate::nats::{CONE, host};
use crate::support::{Bytes, Network, address, bound, link, to};

const SERVERS: usize = 3;
/// Each client, and the host that resolves addresses for it.
const CLIENTS: [(usize, usize); 3] = [(3, 3), (4, 4), (6, 5)];
pub const NAT: usize = 5;
const HALF_SECOND: Span = Span::from_millis(500);
/// An answer is trusted for 30 s, the first probe comes 5 s later, and three take 3 s.
const MOST_SECONDS_TO_FORGET: u32 = 40;

pub fn network() -> Network {
    let mut plans = vec![host(None, None); NAT];
    plans.extend([host(Some(CONE), None), host(None, Some(NAT))]);
    Network::with_plans(1, &Vec::from_iter(plans.into_iter().map(|plan| (link(5, 100), plan))))
}

/// Adds or deletes an address, and tells the other hosts as a kernel does.
pub fn claim(network: &mut Network, host: usize, local: IpAddr, bits: u8, is_held: bool) {
    let now = network.now;
    _ = network.stack(host).reconfigure(now, |routing| match is_held {
        true => routing.add_address(Address::new(ETHERNET_INDEX, local, bits), true),
        false => routing.remove_address(|own| own.local == local),
    });
    for other in network.nodes[host].hosts_in_reach() {
        network.nodes[other.index()].follow_claim(HostId(host as u32), local, is_held);
    }
    if is_held {
        network.nodes[host].announce(now, local);
        network.nodes[host].flush(now, &mut network.wires);
    }
}

pub fn set_link(network: &mut Network, host: usize, is_up: bool) {
    let (now, v6) = (network.now, network.v6(host, 0).ip());
    network.stack(host).reconfigure(now, |routing| {
        routing.change_interface(ETHERNET_INDEX, |ethernet| ethernet.is_up = is_up);
        if is_up {
            _ = routing.add_address(Address::new(ETHERNET_INDEX, v6, 64), false);
            for gateway in [IpAddr::from(GATEWAY_V4), GATEWAY_V6.into()] {
                let hop = NextHop {
                    gateway: Some(gateway),
                    is_on_link: true,
                    ..NextHop::by(ETHERNET_INDEX)
                };
                let route = Route { hop, ..Route::to(Prefix::around(gateway, 0)) };
                _ = routing.add_route(route, Insertion::APPEND);
            }
        }
    });
}

#[derive(Clone, Copy, Default)]
struct Server {
    has_address: bool,
    is_off: bool,
    is_link_down: bool,
    /// The host that a partition has cut it off from.
    cut_from: Option<usize>,
}

impl Server {
    fn serves(self, resolver: usize) -> bool {
        self.has_address && !self.is_link_down && self.cut_from != Some(resolver)
    }
}

/// What the model knows of a client.
#[derive(Clone, Copy, Default)]
struct Expectation {
    /// It has answered last, or has announced itself since, and has served ever since.
    holder: Option<usize>,
    /// For how long some server has been serving while nothing changed.
    calm_seconds: u32,
    has_been_answered: bool,
}

struct Trial {
    network: Network,
    target: SocketAddr,
    servers: [Server; SERVERS],
    sockets: [SocketId; SERVERS],
    expectations: [Expectation; CLIENTS.len()],
    log: Vec<String>,
}

fn any_address(like: SocketAddr) -> SocketAddr {
    address(if like.is_ipv4() { "0.0.0.0:7" } else { "[::]:7" })
}

impl Trial {
    fn change(&mut self, random: &mut Random) {
        let (host, kind) = (random.below(SERVERS as u64) as usize, random.below(7));
        let (network, server, target) = (&mut self.network, &mut self.servers[host], self.target);
        let (now, bits) = (network.now, if target.is_ipv4() { 32 } else { 128 });
        match kind {
            _ if server.is_off => {
                network.nodes[host].boot();
                self.sockets[host] = bound(network.stack(host), Protocol::Udp, any_address(target));
                server.is_off = false;
            }
            _ if server.is_link_down => {
                set_link(network, host, true);
                server.is_link_down = false;
            }
            0..=2 => {
                claim(network, host, target.ip(), bits, true);
                server.has_address = true;
                for (expectation, (_, resolver)) in self.expectations.iter_mut().zip(CLIENTS) {
                    if server.serves(resolver) && expectation.has_been_answered {
                        expectation.holder = Some(host);
                    }
                }
            }
            3 => {
                claim(network, host, target.ip(), bits, false);
                server.has_address = false;
            }
            4 if random.below(2) == 0 => {
                network.nodes[host].crash(now);
                *server = Server { is_off: true, cut_from: server.cut_from, ..Server::default() };
            }
            4 => {
                set_link(network, host, false);
                server.is_link_down = true;
                server.has_address &= target.is_ipv4();
            }
            _ => {
                network.nodes[host].heal(now);
                server.cut_from = CLIENTS.get(random.below(4) as usize).map(|client| client.1);
                if let Some(resolver) = server.cut_from {
                    let (peers, direction) =
                        (Peers::only(HostId(resolver as u32)), Direction::Both);
                    let fault = HostFault::Firewall { peers, direction, flows: Flows::ALL };
                    network.nodes[host].strike(now, fault, Instant::NEVER);
                }
            }
        }
        self.log.push(format!("{now}: change {kind} of server {host}"));
        for (expectation, (_, resolver)) in self.expectations.iter_mut().zip(CLIENTS) {
            expectation.holder.take_if(|holder| !self.servers[*holder].serves(resolver));
            expectation.calm_seconds = 0;
        }
        self.network.run_for(HALF_SECOND);
    }

    /// Returns the server that answers each client's question of this second.
    fn ask(&mut self, clients: [SocketId; CLIENTS.len()]) -> [Option<usize>; CLIENTS.len()] {
        let (now, network) = (self.network.now, &mut self.network);
        let question = now.as_nanos().to_be_bytes();
        for ((host, _), id) in CLIENTS.into_iter().zip(clients) {
            network.stack(host).write_datagram(now, id, &question, to(self.target)).unwrap();
        }
        network.run_for(HALF_SECOND);
        for host in (0..SERVERS).filter(|&host| !self.servers[host].is_off) {
            let (stack, id) = (network.stack(host), self.sockets[host]);
            while let Ok((bytes, incoming)) = stack.read_datagram(id) {
                assert!(!self.servers[host].is_link_down, "{:#?}", self.log);
                let answer = [&bytes[..], &[host as u8]].concat();
                let back = tidelock_net::Outgoing {
                    source: Some(self.target.ip()),
                    ..to(incoming.source)
                };
                stack.write_datagram(now + HALF_SECOND, id, &answer, back).unwrap();
            }
        }
        network.run_for(HALF_SECOND);
        core::array::from_fn(|client| {
            let stack = network.stack(CLIENTS[client].0);
            let all =
                Vec::from_iter(core::iter::from_fn(|| stack.read_datagram(clients[client]).ok()));
            all.iter().find(|(bytes, _)| bytes[..8] == question).map(|(bytes, _)| bytes[8].into())
        })
    }

    /// Returns how many questions have been answered.
    fn run(seed: u64, target: SocketAddr) -> usize {
        let (mut network, mut random) = (network(), Random::new(seed, "claims", "trial"));
        let mut open = |host| bound(network.stack(host), Protocol::Udp, any_address(target));
        let (sockets, clients) = ([0, 1, 2].map(&mut open), CLIENTS.map(|(host, _)| open(host)));
        let (servers, expectations, log) = Default::default();
        let (mut trial, mut answered) =
            (Self { network, target, servers, sockets, expectations, log }, 0);
        for _ in 0..25 {
            trial.change(&mut random);
            for _ in 0..[0, 2, 10, 45][random.below(4) as usize] {
                for (client, answer) in trial.ask(clients).into_iter().enumerate() {
                    let (resolver, expected) = (CLIENTS[client].1, &mut trial.expectations[client]);
                    let is_served = trial.servers.iter().any(|server| server.serves(resolver));
                    expected.calm_seconds += u32::from(is_served);
                    let is_allowed = match answer {
                        Some(server) => trial.servers[server].serves(resolver),
                        None => expected.calm_seconds <= MOST_SECONDS_TO_FORGET,
                    };
                    assert!(
                        is_allowed && (expected.holder.is_none() || expected.holder == answer),
                        "seed {seed}, {target}, {}: client {client} hears {answer:?}, not {:?}: {:#?}",
                        trial.network.now,
                        expected.holder,
                        trial.log,
                    );
                    expected.holder = answer;
                    expected.has_been_answered |= answer.is_some();
                    answered += usize::from(answer.is_some());
                }
            }
        }
        answered
    }
}

#[test]
fn clients_follow_a_virtual_address_as_arp_lets_them() {
    let in_the_prefix = tidelock_protocol::world::ipv6_for([11, 0, 5, 5].into());
    for target in [address("11.0.5.5:7"), address("[2001:db8::1]:7"), (in_the_prefix, 7).into()] {
        let answered: usize = (0..60).map(|seed| Trial::run(seed, target)).sum();
        assert!(answered > 20_000, "{target}: {answered}");
    }
}

#[test]
fn an_address_on_the_link_whose_claimant_is_silent_is_unreachable_after_three_seconds() {
    let (network, target) = (&mut network(), address("11.0.0.200:80"));
    claim(network, 0, target.ip(), 24, true);
    network.nodes[0].crash(Instant::ZERO);
    let id = network.stack(1).open(Family::V4, Protocol::Tcp);
    network.stack(1).connect(Instant::ZERO, id, target).unwrap_err();
    network.run_for(Span::from_millis(2999));
    assert_eq!(network.stack(1).take_error(id), None);
    network.run_for(Span::from_millis(2));
    assert_eq!(network.stack(1).take_error(id), Some(Error::HostUnreachable));
}

#[test]
fn a_host_takes_over_another_hosts_own_address_and_gives_it_back() {
    let network = &mut network();
    let target = network.v4(0, 7);
    let sockets =
        [0, 1, 2].map(|host| bound(network.stack(host), Protocol::Udp, any_address(target)));
    let receivers = |network: &mut Network, seconds| {
        let mut receivers = Vec::new();
        for _ in 0..seconds {
            network.run_for(HALF_SECOND);
            let now = network.now;
            network.stack(2).write_datagram(now, sockets[2], b"", to(target)).unwrap();
            network.run_for(HALF_SECOND);
            receivers.push(
                (0..2).find(|&host| network.stack(host).read_datagram(sockets[host]).is_ok()),
            );
        }
        receivers.dedup();
        receivers
    };
    assert_eq!(receivers(network, 2), [Some(0)]);
    claim(network, 1, target.ip(), 24, true);
    assert_eq!(receivers(network, 100), [Some(1)]);
    claim(network, 1, target.ip(), 24, false);
    assert_eq!(receivers(network, MOST_SECONDS_TO_FORGET), [None, Some(0)]);
}

#[test]
fn a_burst_that_has_waited_for_an_answer_arrives_whole_and_in_order() {
    let (network, target) = (&mut Network::new(1, &[link(50, 1); 2]), address("11.0.0.200:7"));
    claim(network, 0, target.ip(), 24, true);
    let [server, client] =
        [0, 1].map(|host| bound(network.stack(host), Protocol::Udp, any_address(target)));
    let mut received = Vec::new();
    for number in 0..200 {
        let now = network.now;
        network.stack(1).write_datagram(now, client, &[number; 1000], to(target)).unwrap();
        network.run_for(Span::from_millis(if number < 80 { 1 } else { 20 }));
        received.extend(core::iter::from_fn(|| {
            Some(network.stack(0).read_datagram(server).ok()?.0[0])
        }));
    }
    assert!(
        received.len() > 190 && received.iter().copied().eq(0..received.len() as u8),
        "{received:?}"
    );
    assert_eq!(network.wires.dropped, []);
}

#[test]
fn a_broadcast_reaches_the_hosts_that_have_an_address_in_its_subnet() {
    let network = &mut network();
    let sockets =
        [0, 1, 2].map(|host| bound(network.stack(host), Protocol::Udp, address("0.0.0.0:7")));
    claim(network, 0, [10, 0, 0, 1].into(), 25, true);
    claim(network, 1, [10, 0, 0, 2].into(), 25, true);
    let stack = network.stack(0);
    stack.configure(Instant::ZERO, sockets[0], |options| options.broadcast = true);
    stack.write_datagram(Instant::ZERO, sockets[0], b"", to(address("10.0.0.127:7"))).unwrap();
    network.run_for(HALF_SECOND);
    assert!(network.stack(1).read_datagram(sockets[1]).is_ok() && network.wires.sent == 1);
}

/// The packets are on the downlink when the link goes down, or a hold has kept them.
#[test]
fn a_downed_link_loses_what_is_on_its_way_in() {
    let clog = HostFault::Clog { peers: Peers::ALL, direction: Direction::In, flows: Flows::ALL };
    for hold in [None, Some(clog)] {
        let network = &mut Network::new(1, &[link(5, 1), link(5, 100)]);
        let [receiver, sender] =
            [0, 1].map(|host| bound(network.stack(host), Protocol::Udp, address("0.0.0.0:7")));
        for fault in hold.iter().copied() {
            network.nodes[0].strike(Instant::ZERO, fault, Instant::ZERO + HALF_SECOND);
        }
        for _ in 0..20 {
            network
                .stack(1)
                .write_datagram(Instant::ZERO, sender, &[0; 1000], to(address("11.0.0.1:7")))
                .unwrap();
        }
        network.run_for(Span::from_millis(50));
        while network.stack(0).read_datagram(receiver).is_ok() {}
        set_link(network, 0, false);
        network.run_for(HALF_SECOND * 2);
        assert_eq!(network.stack(0).read_datagram(receiver).err(), Some(Error::WouldBlock));
    }
}

#[test]
fn no_multicast_passes_a_gap_even_after_a_reboot() {
    let (network, group) = (&mut Network::new(1, &[link(5, 100); 2]), address("224.0.0.251:7"));
    let (address, back) = (network.world.ipv4(HostId(0)), Instant::ZERO + Span::from_secs(10));
    let heard = |network: &mut Network| {
        let now = network.now;
        let sockets = [0, 1].map(|host| {
            let stack = network.stack(host);
            let id = bound(stack, Protocol::Udp, any_address(group));
            stack.join_group(id, group.ip(), ETHERNET_INDEX).unwrap();
            let outgoing = tidelock_net::Outgoing { interface: ETHERNET_INDEX, ..to(group) };
            stack.write_datagram(now, id, b"", outgoing).unwrap();
            stack.read_datagram(id).expect("its own copy");
            id
        });
        network.run_for(Span::from_secs(6));
        [0, 1].map(|host| {
            let (now, stack) = (network.now, network.stack(host));
            let has_heard = stack.read_datagram(sockets[host]).is_ok();
            stack.close(now, sockets[host]);
            has_heard
        })
    };
    let new = std::net::Ipv4Addr::from_bits(address.to_bits() + 100);
    network.nodes[0].follow_roaming((Instant::ZERO, back), HostId(0), new, None);
    assert_eq!(heard(network), [false; 2]);
    network.nodes[0].crash(network.now);
    network.nodes[0].boot();
    assert_eq!([heard(network), heard(network)], [[false; 2], [true; 2]]);
}
