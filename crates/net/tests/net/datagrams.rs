//! UDP and ICMP between hosts.

use std::net::SocketAddr;

use tidelock_net::{Error, Events, Family, Origin, Outgoing, Protocol, Room, SocketId, wire};
use tidelock_protocol::world::network::NetworkPlan;
use tidelock_protocol::world::{Chance, Conditions};
use tidelock_protocol::{Instant, Span};

use crate::support::{Bytes, Network, address, bound, link, to};

const START: Instant = Instant::ZERO;
const SECOND: Span = Span::from_secs(1);

/// A dual-stack socket on port 7 of each of two hosts.
fn pair(first: Conditions) -> (Network, [SocketId; 2]) {
    let mut network = Network::new(1, &[first, link(10, 10)]);
    let sockets = [0, 1].map(|host| bound(network.stack(host), Protocol::Udp, address("[::]:7")));
    (network, sockets)
}

fn both_families() -> [SocketAddr; 2] {
    [address("11.0.0.2:7"), address("[fd00::b00:2]:7")]
}

#[test]
fn the_largest_datagram_survives_reordering_and_duplication() {
    let payload: Vec<u8> = (0..65_528_u32).map(|index| (index % 251) as u8).collect();
    for (destination, most) in both_families().into_iter().zip([65_507, 65_527]) {
        let (mut network, [sender, receiver]) = pair(Conditions {
            jitter: Span::from_millis(50),
            duplication: Chance(200_000_000),
            ..link(10, 1000)
        });
        let mut send = |length| {
            network.stack(0).write_datagram(START, sender, &payload[..length], to(destination))
        };
        assert_eq!([send(most + 1), send(most)], [Err(Error::MessageTooLong), Ok(())]);
        network.run_for(SECOND);
        assert!(network.stack(1).read_datagram(receiver).unwrap().0 == payload[..most]);
    }
}

#[test]
fn a_lost_fragment_loses_only_its_datagram() {
    let (mut network, [sender, receiver]) = pair(link(10, 10));
    network.wires.doomed = vec![1];
    for byte in [1, 2] {
        network
            .stack(0)
            .write_datagram(START, sender, &[byte; 4000], to(both_families()[0]))
            .unwrap();
    }
    network.run_for(SECOND);
    assert_eq!(network.stack(1).read_datagram(receiver).unwrap().0, [2; 4000]);
    assert_eq!(network.stack(1).read_datagram(receiver), Err(Error::WouldBlock));
}

#[test]
fn segments_arrive_as_datagrams_with_their_marks() {
    for destination in both_families() {
        let (mut network, [sender, receiver]) = pair(link(10, 10));
        let outgoing = Outgoing {
            segment_bytes: 1200,
            traffic_class: Some(0b10),
            hop_limit: Some(9),
            ..to(destination)
        };
        network.stack(0).write_datagram(START, sender, &[0; 2500], outgoing).unwrap();
        network.run_for(SECOND);
        for length in [1200, 1200, 100] {
            let (_, got) = network.stack(1).read_datagram(receiver).unwrap();
            assert_eq!((got.length, got.traffic_class, got.hop_limit), (length, 0b10, 9));
            assert_eq!(got.destination, destination.ip());
        }
    }
}

#[test]
fn a_closed_port_is_reported_if_the_socket_is_connected_or_asks() {
    for mut destination in both_families() {
        destination.set_port(9);
        let (mut network, [sender, _]) = pair(link(10, 10));
        let exchange = |network: &mut Network| {
            let now = network.now;
            network.stack(0).write_datagram(now, sender, b"anyone?", to(destination)).unwrap();
            network.run_for(SECOND);
            network.stack(0).read_datagram(sender).unwrap_err()
        };
        assert_eq!(exchange(&mut network), Error::WouldBlock);
        network.stack(0).connect(START, sender, destination).unwrap();
        assert_eq!(exchange(&mut network), Error::ConnectionRefused);
        network.stack(0).disconnect(START, sender);
        network.stack(0).configure(START, sender, |options| {
            (options.queue_errors.v4, options.queue_errors.v6) = (true, true)
        });
        assert_eq!(exchange(&mut network), Error::ConnectionRefused);
        let queued = network.stack(0).take_queued_error(sender).unwrap();
        assert!(
            matches!(queued.origin, Origin::Icmp { offender, .. } if offender == destination.ip())
        );
        assert_eq!(queued.payload, b"anyone?");
    }
}

#[test]
fn a_sender_waits_for_its_link_and_a_receiver_drops_what_it_cannot_hold() {
    let (mut network, [sender, receiver]) = pair(link(10, 10));
    for _ in 0..2 {
        let now = network.now;
        let mut send = || {
            network.stack(0).write_datagram(now, sender, &[0; 1400], to(both_families()[0])).ok()
        };
        assert_eq!(std::iter::from_fn(&mut send).count(), 93);
        network.run_for(SECOND);
        assert_eq!(network.stack(0).next_event(), Some((sender, Events::WRITABLE)));
    }
    assert_eq!(network.wires.dropped, []);
    assert_eq!(std::iter::from_fn(|| network.stack(1).read_datagram(receiver).ok()).count(), 92);
}

#[test]
fn a_host_answers_pings() {
    for (destination, (family, request, reply)) in
        both_families().into_iter().zip([(Family::V4, 8, 0), (Family::V6, 128, 129)])
    {
        let (mut network, _) = pair(link(10, 10));
        let socket = network.stack(0).open(family, Protocol::Ping);
        network
            .stack(0)
            .write_datagram(START, socket, &[request, 0, 0, 0, 0, 0, 0, 5, 42], to(destination))
            .unwrap();
        network.run_for(SECOND);
        let [high, low] = network.stack(0).local_address(socket).port().to_be_bytes();
        let (message, incoming) = network.stack(0).read_datagram(socket).unwrap();
        assert_eq!((&message[..2], &message[4..]), (&[reply, 0][..], &[high, low, 0, 5, 42][..]));
        assert!(family == Family::V6 || sum(&message).is_multiple_of(0xffff));
        assert_eq!((incoming.arrival - START).as_millis(), 40);
    }
}

#[test]
fn a_multicast_reaches_every_socket_of_a_host_that_joined() {
    let (mut network, [socket, _]) = pair(link(10, 10));
    let (stack, group) = (network.stack(0), address("239.1.1.1:7"));
    stack.write_datagram(START, socket, b"early", to(group)).unwrap();
    stack.join_group(socket, group.ip(), 0).unwrap();
    stack.write_datagram(START, socket, b"late", to(group)).unwrap();
    assert_eq!(stack.read_datagram(socket).unwrap().0, b"late");
}

/// The words of a packet with a right checksum add up to all ones.
fn sum(bytes: &[u8]) -> u64 {
    let word = |pair: &[u8]| u64::from(pair[0]) << 8 | u64::from(*pair.get(1).unwrap_or(&0));
    bytes.chunks(2).map(word).sum()
}

#[test]
fn checksums_are_filled_in() {
    for (destination, addresses) in both_families().into_iter().zip([12..20, 8..40]) {
        let (mut network, [sender, _]) = pair(link(10, 10));
        let mut packet = Vec::new();
        network.stack(0).write_datagram(START, sender, b"odd", to(destination)).unwrap();
        assert!(network.stack(0).poll_transmit(START, Room::ForAll, &mut packet));
        wire::fill_checksums(&mut packet);
        assert_eq!((sum(&packet[addresses.start..]) + u64::from(wire::UDP) + 11) % 0xffff, 0);
        assert!(destination.is_ipv6() || sum(&packet[..addresses.end]).is_multiple_of(0xffff));
    }
}

#[test]
fn fragments_of_two_datagrams_are_not_spliced() {
    // Twins send with the same identification.
    let fragments = |byte| {
        let (mut network, [sender, _]) = pair(link(10, 10));
        let stack = network.stack(0);
        stack.write_datagram(START, sender, &[byte; 2000], to(both_families()[0])).unwrap();
        [(); 2].map(|()| {
            let mut packet = Vec::new();
            assert!(stack.poll_transmit(START, Room::ForAll, &mut packet));
            packet
        })
    };
    for (second_byte, arrives) in [(1, true), (2, false)] {
        let (mut network, [_, receiver]) = pair(link(10, 10));
        network.stack(1).handle_packet(START, &fragments(1)[0]);
        network.stack(1).handle_packet(START, &fragments(second_byte)[1]);
        assert_eq!(network.stack(1).read_datagram(receiver).is_ok(), arrives);
    }
}

#[test]
fn a_datagram_that_lacks_a_fragment_counts_as_failed_once_it_is_overdue() {
    let mut network = Network::new(1, &[link(10, 100); 2]);
    network.wires.doomed = vec![1];
    let socket = bound(network.stack(0), Protocol::Udp, address("0.0.0.0:7"));
    network.stack(0).write_datagram(START, socket, &[0; 4000], to(address("11.0.0.2:7"))).unwrap();
    for (seconds, failures) in [(29, (0, 0)), (2, (1, 1)), (0, (1, 1))] {
        network.run_for(Span::from_secs(seconds));
        let now = network.now;
        assert_eq!(network.stack(1).reassembly_failures(now, Family::V4), failures);
        let outgoing = to(address("11.0.0.2:7"));
        network.stack(0).write_datagram(now, socket, &[0; 4000], outgoing).unwrap();
        network.run_for(Span::from_millis(100));
    }
}

#[test]
fn a_fast_peers_fragments_leave_a_slow_peers_alone() {
    let network = &mut Network::new(1, &[link(1, 1000), link(1, 1), link(1, 1000)]);
    let [relay, slow, fast] =
        [0, 1, 2].map(|host| bound(network.stack(host), Protocol::Udp, address("0.0.0.0:7")));
    bound(network.stack(0), Protocol::Udp, address("0.0.0.0:8"));
    network
        .stack(1)
        .write_datagram(Instant::ZERO, slow, &[1; 40_000], to(address("11.0.0.1:7")))
        .unwrap();
    for _ in 0..10_000 {
        let now = network.now;
        network.stack(2).write_datagram(now, fast, &[2; 2000], to(address("11.0.0.1:8"))).unwrap();
        network.run_for(Span::from_micros(40));
    }
    assert_eq!(network.stack(0).read_datagram(relay).unwrap().0, [1; 40_000]);
}

#[test]
fn a_raw_packet_may_end_within_an_extension_header() {
    let network = &mut Network::new(1, &[link(1, 100); 2]);
    for protocol in 0..=u8::MAX {
        for peer in [network.v4(1, 0), network.v6(1, 0), network.v6(0, 0)] {
            for length in [0, 4, 8, 24, 2000] {
                let (now, stack) = (network.now, network.stack(0));
                let id = stack.open_raw(Family::of(peer.ip()), protocol);
                _ = stack.write_datagram(now, id, &vec![protocol; length], to(peer));
                network.run_for(Span::from_millis(10));
                network.stack(0).close(now + Span::from_millis(10), id);
            }
        }
    }
    assert!(network.wires.sent > 2000);
}

#[test]
fn a_host_without_ipv6_hears_none_of_its_multicasts() {
    for lacks_ipv6 in [false, true] {
        let plans = [false, lacks_ipv6]
            .map(|lacks_ipv6| NetworkPlan { lacks_ipv6, ..NetworkPlan::default() });
        let network = &mut Network::with_plans(1, &plans.map(|plan| (link(1, 100), plan)));
        let [sender, receiver] =
            [0, 1].map(|host| bound(network.stack(host), Protocol::Udp, address("[::]:7")));
        network.stack(0).write_datagram(START, sender, b"", to(address("[ff02::1]:7"))).unwrap();
        network.run_for(SECOND);
        assert_eq!(network.stack(1).read_datagram(receiver).is_err(), lacks_ipv6);
    }
}
