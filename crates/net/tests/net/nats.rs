//! What a NAT does over time, and to errors, fragments and nonsense. `tests/tests/peer_to_peer.rs`
//! has real programs judge its mapping and filtering.

use std::net::SocketAddr;

use proptest::prelude::*;
use tidelock_net::routing::{Insertion, NextHop, Prefix, Route};
use tidelock_net::{ETHERNET_INDEX, Error, Family, Options, Protocol, SocketId};
use tidelock_protocol::record::Dropped;
use tidelock_protocol::world::network::{Dependence, NatPlan, NetworkPlan, PortAssignment};
use tidelock_protocol::{Envelope, HostId, Instant, Span};

use crate::nat_on_linux::ask;
use crate::support::{Bytes, Flow, Network, at_millis, bound, link, run_flows, to};

pub const SERVER: usize = 0;
pub const NAT: usize = 1;
pub const INSIDE: [usize; 2] = [2, 3];
const SECOND: Span = Span::from_secs(1);

pub const CONE: NatPlan = NatPlan {
    mapping: Dependence::EndpointIndependent,
    filtering: Dependence::AddressAndPortDependent,
    ports: PortAssignment::Preserve,
    udp_timeout: Span::from_secs(30),
    tcp_timeout: Span::from_secs(600),
    hairpinning: true,
    rejects: false,
    has_nat_pmp: false,
    has_upnp: false,
};

pub fn host(nat: Option<NatPlan>, behind: Option<usize>) -> NetworkPlan {
    NetworkPlan { nat, gateway: behind.map(|it| HostId(it as u32)), ..NetworkPlan::default() }
}

pub fn behind(nat: NatPlan) -> Network {
    let inside = host(None, Some(NAT));
    let plans = [host(None, None), host(Some(nat), None), inside.clone(), inside];
    Network::with_plans(1, &plans.map(|plan| (link(5, 100), plan)))
}

/// A UDP socket, and its host.
#[derive(Clone, Copy)]
struct Udp(usize, SocketId);

impl Udp {
    fn at(network: &mut Network, host: usize, address: SocketAddr) -> Self {
        Self(host, bound(network.stack(host), Protocol::Udp, address))
    }

    fn on(network: &mut Network, host: usize, port: u16) -> Self {
        Self::at(network, host, network.v4(host, port))
    }

    /// Returns the source that `receiver` sees, a second later, if the datagram reaches it.
    fn send(
        self,
        network: &mut Network,
        bytes: &[u8],
        address: SocketAddr,
        receiver: Self,
    ) -> Option<SocketAddr> {
        let now = network.now;
        network.stack(self.0).write_datagram(now, self.1, bytes, to(address)).unwrap();
        network.run_for(SECOND);
        let (received, incoming) = network.stack(receiver.0).read_datagram(receiver.1).ok()?;
        assert_eq!(received, bytes);
        Some(incoming.source)
    }
}

/// The server's socket and address, an internal socket, and its external address.
fn mapped(network: &mut Network) -> (Udp, SocketAddr, Udp, SocketAddr) {
    let (server, client) = (Udp::on(network, SERVER, 7), Udp::on(network, INSIDE[0], 5000));
    let address = network.v4(SERVER, 7);
    (server, address, client, client.send(network, b"out", address, server).unwrap())
}

#[test]
fn only_packets_that_go_out_keep_a_udp_mapping_alive() {
    let network = &mut behind(CONE);
    let (server, address, client, external) = mapped(network);
    network.run_for(SECOND * 20);
    assert_eq!(client.send(network, b"again", address, server), Some(external));
    network.run_for(SECOND * 28);
    assert!(server.send(network, b"in time", external, client).is_some());
    assert!(server.send(network, b"too late", external, client).is_none());
    assert_eq!(network.wires.dropped, [Dropped::Nat]);
}

#[test]
fn a_power_cut_empties_the_table() {
    let network = &mut behind(CONE);
    let (server, _, client, external) = mapped(network);
    network.nodes[NAT].crash(network.now);
    network.nodes[NAT].boot();
    assert!(server.send(network, b"in", external, client).is_none());
}

#[test]
fn ports_are_preserved_while_they_are_free_or_else_counted_up() {
    let ports = |ports| {
        let network = &mut behind(NatPlan { ports, ..CONE });
        let (server, address, _, first) = mapped(network);
        let second = Udp::on(network, INSIDE[1], 5000).send(network, b"", address, server).unwrap();
        assert_eq!([first.ip(), second.ip()], [network.v4(NAT, 0).ip(); 2]);
        (first.port(), second.port())
    };
    let (first, second) = ports(PortAssignment::Preserve);
    assert!(first == 5000 && second != 5000);
    let (first, second) = ports(PortAssignment::Sequential);
    assert!(first != 5000 && second == first + 1);
}

#[test]
fn a_full_table_drops_new_flows_until_its_mappings_expire() {
    const PORTS: usize = 64512;
    let (mapping, ports) = (Dependence::AddressAndPortDependent, PortAssignment::Sequential);
    let network = &mut behind(NatPlan { mapping, ports, ..CONE });
    let (server, address, client, _) = mapped(network);
    let other = Udp::on(network, INSIDE[1], 5000);
    for Udp(host, id) in [client, other] {
        for port in 1000..=u16::MAX {
            let (now, destination) = (network.now, network.v4(SERVER, port));
            network.stack(host).write_datagram(now, id, b"", to(destination)).unwrap();
            network.run_for(Span::from_micros(20));
        }
    }
    assert_eq!(other.send(network, b"full", address, server), None);
    // The first and the last datagram are flows too.
    assert_eq!(network.wires.dropped.len(), 2 * 64536 + 2 - PORTS);
    network.run_for(CONE.udp_timeout);
    assert!(other.send(network, b"free again", address, server).is_some());
}

#[test]
fn fragments_and_errors_are_translated_both_ways_in_both_families() {
    for address_of in [Network::v4, Network::v6] {
        let network = &mut behind(NatPlan { ports: PortAssignment::Random, ..CONE });
        let [address, internal] = [SERVER, INSIDE[0]].map(|host| address_of(network, host, 7));
        let (server, client) =
            (Udp::at(network, SERVER, address), Udp::at(network, INSIDE[0], internal));
        let large = Vec::from_iter((0..9000).map(|index| (index % 251) as u8));
        let external = client.send(network, &large, address, server).unwrap();
        assert_eq!(server.send(network, &large, external, client), Some(address));

        let assert_refused = |network: &mut Network, Udp(host, id), peer| {
            let now = network.now;
            network.stack(host).connect(now, id, peer).unwrap();
            network.stack(host).write_datagram(now, id, &large, to(peer)).unwrap();
            network.run_for(SECOND);
            assert_eq!(network.stack(host).take_error(id), Some(Error::ConnectionRefused));
        };
        assert_refused(network, client, address_of(network, SERVER, 8));
        let now = network.now;
        network.stack(client.0).close(now, client.1);
        assert_refused(network, server, external);
    }
}

#[test]
fn a_connection_from_outside_times_out_or_is_refused_and_a_private_address_leads_nowhere() {
    for (rejects, target, error, why) in [
        (false, NAT, Error::TimedOut, Dropped::Nat),
        (true, NAT, Error::ConnectionRefused, Dropped::Nat),
        (true, INSIDE[0], Error::TimedOut, Dropped::NoRoute),
    ] {
        let network = &mut behind(NatPlan { rejects, ..CONE });
        let address = network.v4(target, 80);
        let id = network.stack(SERVER).open(Family::V4, Protocol::Tcp);
        assert_eq!(
            network.stack(SERVER).connect(Instant::ZERO, id, address),
            Err(Error::InProgress)
        );
        network.run_for(SECOND * 200);
        assert_eq!(
            (network.stack(SERVER).take_error(id), network.wires.dropped[0]),
            (Some(error), why)
        );
    }
}

#[test]
fn an_idle_connection_is_cut_unless_keepalive_holds_it_open() {
    for (idle_secs, keepalive, survives) in
        [(590, false, true), (610, false, false), (3000, true, true)]
    {
        let network = &mut behind(CONE);
        let address = network.v4(SERVER, 80);
        let listener = bound(network.stack(SERVER), Protocol::Tcp, address);
        network.stack(SERVER).listen(listener, 1).unwrap();
        let stack = network.stack(INSIDE[0]);
        let client = stack.open(Family::V4, Protocol::Tcp);
        stack.configure(Instant::ZERO, client, |it| {
            (it.keepalive, it.keepalive_idle) = (keepalive, SECOND * 500)
        });
        stack.connect(Instant::ZERO, client, address).unwrap_err();
        network.run_for(SECOND * idle_secs);
        let (now, (server, _)) = (network.now, network.stack(SERVER).accept(listener).unwrap());
        network.stack(SERVER).write(now, server, b"still there?").unwrap();
        network.run_for(SECOND);
        assert_eq!(
            network.stack(INSIDE[0]).read(now + SECOND, client).is_ok(),
            survives,
            "{idle_secs}"
        );
    }
}

#[test]
fn streams_and_pings_pass_two_nats_in_a_row() {
    let random = NatPlan { ports: PortAssignment::Random, ..CONE };
    let plans = [
        host(None, None),
        host(Some(random), None),
        host(Some(random), Some(1)),
        host(None, Some(2)),
    ];
    let network = &mut Network::with_plans(1, &plans.map(|plan| (link(5, 10), plan)));
    let (address, ends) = (network.v6(SERVER, 80), [(3, 3_000_000), (SERVER, 3_000_000)]);
    let mut flows = [Flow::new(network, ends, address, 10_000, Options::default())];
    run_flows(network, &mut flows, at_millis(10_000));
    assert!(flows[0].is_done());

    let ping = network.stack(3).open(Family::V4, Protocol::Ping);
    for target in [SERVER, 1, 2] {
        let (now, address) = (network.now, network.v4(target, 0));
        network.stack(3).write_datagram(now, ping, &[8, 0, 0, 0, 0, 0, 0, 1], to(address)).unwrap();
        network.run_for(SECOND);
        assert_eq!(network.stack(3).read_datagram(ping).unwrap().1.source, address);
    }
}

#[test]
fn a_sender_behind_a_nat_finds_a_lower_mtu_and_cuts_its_datagrams_to_it() {
    for address_of in [Network::v4, Network::v6] {
        for size in [1400, 3000] {
            let narrow = NetworkPlan { mtu: Some(1300), ..host(None, None) };
            let plans = [narrow, host(Some(CONE), None), host(None, Some(NAT))];
            let network = &mut Network::with_plans(1, &plans.map(|plan| (link(5, 100), plan)));
            let [address, internal] = [SERVER, INSIDE[0]].map(|host| address_of(network, host, 7));
            let (server, client) =
                (Udp::at(network, SERVER, address), Udp::at(network, INSIDE[0], internal));
            let arrived = [(); 3].map(|()| client.send(network, &vec![1; size], address, server));
            assert!(arrived[1..].iter().all(Option::is_some), "{address}, {size}: {arrived:?}");
        }
    }
}

#[test]
fn a_forwarded_flow_outlasts_its_forward_until_it_falls_idle() {
    let network = &mut behind(NatPlan { has_upnp: true, ..CONE });
    let (outsider, stranger) = (Udp::on(network, SERVER, 7), Udp::on(network, SERVER, 8));
    let (insider, external) = (Udp::on(network, INSIDE[0], 5000), network.v4(NAT, 6000));
    ask(network, "AddPortMapping", "udp", [6000, 5000]);
    assert!(outsider.send(network, b"first", external, insider).is_some());
    ask(network, "DeletePortMapping", "udp", [6000, 5000]);
    for _ in 0..5 {
        network.run_for(SECOND * 20);
        assert!(outsider.send(network, b"more", external, insider).is_some());
        assert!(stranger.send(network, b"new", external, insider).is_none());
    }
    // Another host that would keep its port must not get this one.
    let (other, address) = (Udp::on(network, INSIDE[1], 6000), network.v4(SERVER, 7));
    assert!(other.send(network, b"out", address, outsider).is_some_and(|from| from != external));
    network.run_for(CONE.udp_timeout);
    assert!(outsider.send(network, b"too late", external, insider).is_none());
}

#[test]
fn a_stranger_is_answered_from_the_port_that_let_it_in() {
    let filtering = Dependence::EndpointIndependent;
    let network = &mut behind(NatPlan { has_upnp: true, filtering, ..CONE });
    let (_, _, insider, mapped_port) = mapped(network);
    ask(network, "AddPortMapping", "udp", [6000, 5000]);
    let forwarded_port = network.v4(NAT, 6000);
    for (own_port, ports) in
        [(8, [mapped_port, forwarded_port]), (20, [forwarded_port, mapped_port])]
    {
        let stranger = Udp::on(network, SERVER, own_port);
        for external in ports.repeat(2) {
            let seen = stranger.send(network, b"in", external, insider).unwrap();
            assert_eq!(insider.send(network, b"back", seen, stranger), Some(external));
        }
    }
}

#[test]
fn a_rejecting_nat_passes_nothing_on_for_a_private_address() {
    let network = &mut behind(NatPlan { rejects: true, ..CONE });
    let (outsider, insider) = (Udp::on(network, SERVER, 7), Udp::on(network, INSIDE[0], 7));
    let (private, gateway) = (network.v4(INSIDE[0], 7), Some(network.v4(NAT, 0).ip()));
    let hop = NextHop { gateway, ..NextHop::by(ETHERNET_INDEX) };
    let route = Route { hop, ..Route::to(Prefix::host(private.ip())) };
    let stack = network.stack(SERVER);
    stack
        .reconfigure(Instant::ZERO, |routing| routing.add_route(route, Insertion::APPEND))
        .unwrap();
    assert_eq!(outsider.send(network, b"let in", private, insider), None);
    assert_eq!(network.wires.dropped, [Dropped::Nat]);
}

const SOAP: &str = "POST /control HTTP/1.1\r\nContent-Length: 150\r\nSOAPAction: \"urn#AddPortMapping\"\r\n\r\n\
    <NewExternalPort>80</NewExternalPort><NewProtocol>TCP</NewProtocol><NewInternalPort>80</NewInternalPort>\
    <NewInternalClient>11.0.0.3</NewInternalClient><NewLeaseDuration>4294967295</NewLeaseDuration>";
const SEARCH: &str = "M-SEARCH * HTTP/1.1\r\nST: ssdp:all\r\n\r\n";

proptest! {
    #[test]
    fn no_request_for_a_port_makes_a_nat_panic(
        datagrams in prop::collection::vec(prop::collection::vec(prop_oneof![0..3_u8, any::<u8>()], 0..16), 0..6),
        changes in prop::collection::vec((0..SOAP.len(), any::<u8>()), 0..4),
    ) {
        let network = &mut behind(NatPlan { has_nat_pmp: true, has_upnp: true, ..CONE });
        let (client, now) = (Udp::on(network, INSIDE[0], 5000), network.now);
        let stack = network.stack(client.0);
        let gateway = stack.routing().attachment().gateway;
        let damaged = |text: &str| {
            let mut bytes = Vec::from(text);
            for &(at, byte) in &changes {
                bytes[at % text.len()] = byte;
            }
            bytes
        };
        for request in datagrams.iter().map(Vec::as_slice).chain([&[0, 0][..]]) {
            stack.write_datagram(now, client.1, request, to((gateway, 5351).into())).unwrap();
        }
        stack.write_datagram(now, client.1, &damaged(SEARCH), to(([239, 255, 255, 250], 1900).into())).unwrap();
        let stream = stack.open(Family::V4, Protocol::Tcp);
        _ = stack.connect(now, stream, (gateway, 5000).into());
        network.run_for(SECOND);
        let (now, request) = (network.now, damaged(SOAP));
        let sent = network.stack(client.0).send(now, stream, request.len(), Default::default(), tidelock_net::fill_from(&request));
        prop_assert_eq!(sent, Ok(request.len()));
        network.run_for(SECOND);
        prop_assert!(network.stack(client.0).read_datagram(client.1).is_ok(), "no answer has come");
    }

    /// A raw socket can send any ICMP message, so an error may quote anything.
    #[test]
    fn no_error_makes_a_nat_panic(
        changes in prop::collection::vec((20..56_usize, any::<u8>()), 0..4),
        length in 20..60_usize,
        is_from_inside: bool,
    ) {
        let network = &mut behind(NatPlan { rejects: true, ..CONE });
        mapped(network);
        let (source, [from, to], ports) = match is_from_inside {
            true => (INSIDE[0], [3, 1], [0, 7, 0x13, 0x88]),
            false => (SERVER, [1, 2], [0x13, 0x88, 0, 7]),
        };
        let header = |protocol, from, to| [0x45, 0, 0, 60, 0, 0, 0, 0, 64, protocol, 0, 0, 11, 0, 0, from, 11, 0, 0, to];
        let mut packet = [&header(1, from, to)[..], &[3, 3, 0, 0, 0, 0, 0, 0], &header(17, to, from), &ports, &[0; 8]].concat();
        changes.into_iter().for_each(|(at, byte)| packet[at] = byte);
        let (source, destination) = (HostId(source as u32), HostId(NAT as u32));
        let envelope = Envelope { arrival: network.now, sequence: 9, source, destination };
        network.nodes[NAT].arrive(envelope, &packet[..length], &mut network.wires);
        network.run_for(SECOND);
    }
}
