//! What a hold does when its target could fill the link.

use tidelock_net::{Family, Protocol};
use tidelock_protocol::world::strike::{Direction, Flows, Peers};
use tidelock_protocol::world::{HostFault, Impairment};
use tidelock_protocol::{HostId, Instant, Span};

use crate::support::{Bytes, Flow, Network, at_millis, bound, link, run_flows, to};

const SINK: Peers = Peers::only(HostId(1));
const HOLDS: [HostFault; 2] = [
    HostFault::HoldOut { peers: SINK },
    HostFault::Clog { peers: SINK, direction: Direction::Both, flows: Flows::ALL },
];

/// Host 0 sends host 1 as many datagrams as it can for so many milliseconds, and then waits as long. It also
/// sends host 2 one every 10 ms. Returns how many of the first are lost, and the longest wait of each kind.
fn flood(network: &mut Network, millis: u64, late_from: Instant) -> (usize, [Span; 2]) {
    let ends = [1, 2].map(|host| {
        let address = network.v4(host, 9);
        let sender = network.stack(0).open(Family::V4, Protocol::Udp);
        (sender, address, bound(network.stack(host), Protocol::Udp, address))
    });
    let (mut missing, mut longest) = (0, [Span::ZERO; 2]);
    for step in 0..2 * millis {
        let now = network.now;
        let mut send = |end: usize, copies| {
            let stamps = now.as_nanos().to_be_bytes().repeat(copies);
            network.stack(0).write_datagram(now, ends[end].0, &stamps, to(ends[end].1)).is_ok()
        };
        assert!(step % 10 > 0 || send(1, 1));
        missing += (0..).take_while(|_| step < millis && send(0, 175)).count();
        network.run_for(Span::from_millis(1));
        for end in [0, 1] {
            while let Ok((bytes, incoming)) = network.stack(end + 1).read_datagram(ends[end].2) {
                let sent = Instant::from_nanos(u64::from_be_bytes(*bytes.first_chunk().unwrap()));
                missing -= usize::from(end == 0);
                if end == 1 || sent >= late_from {
                    longest[end] = longest[end].max(incoming.arrival - sent);
                }
            }
        }
    }
    (missing, longest)
}

#[test]
fn a_held_flood_loses_nothing_delays_no_other_peer_and_soon_flows_as_before() {
    for hold in HOLDS {
        let network = &mut Network::new(1, &[link(1, 10); 3]);
        network.nodes[0].strike(Instant::ZERO, hold, at_millis(1000));
        let (lost, [later, other]) = flood(network, 4000, at_millis(2500));
        // A full send buffer takes 106 ms on this link, and all datagram sockets share one queue.
        assert_eq!(lost, 0);
        assert!(
            later < Span::from_millis(120) && other < Span::from_millis(350),
            "{later} {other}"
        );
    }
}

#[test]
fn held_connections_leave_the_link_to_the_others() {
    for hold in HOLDS {
        let network = &mut Network::new(1, &[link(1, 1); 3]);
        let mut flows = Vec::from_iter((1..=20).map(|port| Flow::bulk(network, 0, 1, port)));
        flows.push(Flow::bulk(network, 0, 2, 1));
        let mut received_by = |network: &mut Network, millis| {
            run_flows(network, &mut flows, at_millis(millis));
            Vec::from_iter(flows.iter().map(|flow| flow.server.received))
        };
        let before = received_by(network, 1000);
        network.nodes[0].strike(network.now, hold, at_millis(3000));
        let (during, after) = (received_by(network, 3000), received_by(network, 9000));
        assert!(during[20] - before[20] > 220_000, "{during:?}");
        assert!(
            during.iter().zip(&after).all(|(during, after)| after - during > 10_000),
            "{after:?}"
        );
    }
}

#[test]
fn a_socket_goes_on_sending_to_others_through_a_long_hold_on_one_peer() {
    let network = &mut Network::new(1, &[link(1, 1); 3]);
    network.nodes[0].strike(Instant::ZERO, HOLDS[1], Instant::NEVER);
    let (socket, held) = (network.stack(0).open(Family::V4, Protocol::Udp), network.v4(1, 9));
    for _ in 0..3000 {
        let now = network.now;
        assert_eq!(network.stack(0).write_datagram(now, socket, &[0; 500], to(held)), Ok(()));
        network.run_for(Span::from_millis(100));
    }
}

#[test]
fn latency_that_is_added_to_incoming_packets_drops_none() {
    let network = &mut Network::new(1, &[link(1, 1000); 3]);
    let by = Impairment { latency: Span::from_millis(700), ..Impairment::default() };
    let (peers, direction, flows) = (Peers::only(HostId(0)), Direction::In, Flows::ALL);
    let fault = HostFault::Impair { peers, direction, flows, by };
    network.nodes[1].strike(Instant::ZERO, fault, Instant::NEVER);
    assert_eq!(flood(network, 800, Instant::NEVER).0, 0);
}

/// Each peer gets 45% of the link. The second hold outlasts all the room that there is.
#[test]
fn a_busy_socket_serves_its_other_peer_in_time_throughout_a_hold() {
    for (hold, megabits, millis) in [(HOLDS[0], 25, 3000), (HOLDS[1], 1000, 1400)] {
        let network = &mut Network::new(1, &[link(1, megabits); 3]);
        network.nodes[0].strike(Instant::ZERO, hold, Instant::NEVER);
        let peers = [1, 2].map(|host| network.v4(host, 9));
        let sender = network.stack(0).open(Family::V4, Protocol::Udp);
        let receiver = bound(network.stack(2), Protocol::Udp, peers[1]);
        let (each_milli, mut under_way) = (megabits / 25, 0);
        for _ in 0..millis {
            let now = network.now;
            for peer in (0..each_milli).flat_map(|_| peers) {
                let sent = network.stack(0).write_datagram(now, sender, &[0; 1400], to(peer));
                assert_eq!(sent, Ok(()), "at {now}");
            }
            under_way += each_milli;
            network.run_for(Span::from_millis(1));
            while network.stack(2).read_datagram(receiver).is_ok() {
                under_way -= 1;
            }
            assert!(under_way <= 4 * each_milli, "{under_way} at {now}");
        }
    }
}
