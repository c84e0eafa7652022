//! The promises about latency and bandwidth, and what faults do to packets.

use proptest::prelude::*;
use tidelock_net::{Error, Protocol, SocketId};
use tidelock_protocol::record::Dropped;
use tidelock_protocol::world::{Conditions, Link};
use tidelock_protocol::{HostId, Instant, Span};

use crate::support::{Bytes, Flow, Network, address, at_millis, bound, link, run_flows, to};

fn timeline() -> impl Strategy<Value = [Conditions; 2]> {
    let conditions = || {
        (1..50_u64, 100_000..1_000_000_000_u64, 100_000..1_000_000_000_u64, 0..10_u32).prop_map(
            |(latency, up, down, shift)| {
                let link =
                    Link { up_bits_per_second: up >> shift, down_bits_per_second: down >> shift };
                Conditions::clean(Span::from_millis(latency), link)
            },
        )
    };
    (conditions(), conditions(), 1..20_u64).prop_map(|(first, second, millis)| {
        [first, Conditions { since: at_millis(millis), ..second }]
    })
}

proptest! {
    #[test]
    fn packets_take_their_time_one_after_another(
        sender in timeline(),
        receiver in timeline(),
        lengths in prop::collection::vec(0..1472_usize, 1..40),
    ) {
        let mut network = Network::with_timelines(1, &[&sender, &receiver]);
        (network.wires.uplinks, network.wires.downlinks) = (Some(Vec::new()), Some(Vec::new()));
        let [socket, _] = [0, 1].map(|host| bound(network.stack(host), Protocol::Udp, address("0.0.0.0:7")));
        for &length in &lengths {
            network.stack(0).write_datagram(Instant::ZERO, socket, &vec![0; length], to(address("11.0.0.2:7"))).unwrap();
        }
        network.run_for(Span::from_secs(100_000));
        let (world, up, down) = (network.world, network.wires.uplinks.unwrap(), network.wires.downlinks.unwrap());
        prop_assert_eq!((up.len(), down.len()), (lengths.len(), lengths.len()));
        for (host, carried) in [(HostId(0), &up), (HostId(1), &down)] {
            prop_assert!(carried.is_sorted_by(|first, second| first.crossing.end <= second.crossing.start));
            for packet in carried {
                let links = [packet.crossing.start, packet.crossing.end - Span::from_nanos(1)].map(|at| world.link(host, at));
                let [first, last] = links.map(|link| if host.0 == 0 { link.up_bits_per_second } else { link.down_bits_per_second });
                let rate = first.min(last);
                let (nanos, needed) = ((packet.crossing.end - packet.crossing.start).as_nanos(), packet.bytes as u64 * 8_000_000_000);
                prop_assert!((nanos - 1) * rate < needed && needed <= nanos * rate);
            }
        }
        let mut arrivals: Vec<_> = up.iter().map(|packet| packet.crossing.end).map(|end| end + world.path(HostId(0), HostId(1), end).latency).collect();
        arrivals.sort();
        prop_assert!(arrivals.iter().zip(&down).all(|(&arrival, packet)| arrival <= packet.crossing.start));
    }
}

/// Host 0 sends so many full datagrams at once. Returns the socket of host 1 that they are for.
fn burst(network: &mut Network, count: usize) -> SocketId {
    let [sender, receiver] =
        [0, 1].map(|host| bound(network.stack(host), Protocol::Udp, address("0.0.0.0:7")));
    let (stack, outgoing) = (network.stack(0), to(address("11.0.0.2:7")));
    for _ in 0..count {
        stack.write_datagram(Instant::ZERO, sender, &[0; 1472], outgoing).unwrap();
    }
    receiver
}

#[test]
fn a_link_recovers_as_soon_as_its_rate_does() {
    let fast = link(10, 100);
    let crawling = Conditions { link: Link { up_bits_per_second: 1, ..fast.link }, ..fast };
    let timeline = [crawling, Conditions { since: at_millis(500), ..fast }];
    let mut network = Network::with_timelines(1, &[&timeline, &[fast]]);
    let receiver = burst(&mut network, 1);
    network.run_for(Span::from_secs(1));
    let (_, incoming) = network.stack(1).read_datagram(receiver).unwrap();
    assert_eq!(incoming.arrival - at_millis(520), Span::from_micros(240));
}

#[test]
fn a_host_drops_none_of_its_own_when_its_rate_falls() {
    let fast = link(10, 1000);
    let slow = Conditions { since: at_millis(1), ..link(10, 1) };
    let mut network = Network::with_timelines(1, &[&[fast, slow], &[fast]]);
    network.wires.uplinks = Some(Vec::new());
    let (stack, outgoing) = (network.stack(0), to(address("11.0.0.2:7")));
    for port in 1..=4 {
        let sender = bound(stack, Protocol::Udp, address(&format!("0.0.0.0:{port}")));
        for _ in 0..50 {
            stack.write_datagram(Instant::ZERO, sender, &[0; 1472], outgoing).unwrap();
        }
    }
    network.run_for(Span::from_secs(10));
    assert_eq!(network.wires.uplinks.unwrap().iter().filter(|it| it.bytes == 1500).count(), 200);
}

#[test]
fn a_downlink_drops_what_its_queue_cannot_hold() {
    let mut network = Network::new(1, &[link(10, 1000), link(10, 1)]);
    let receiver = burst(&mut network, 90);
    network.run_for(Span::from_secs(2));
    assert_eq!(std::iter::from_fn(|| network.stack(1).read_datagram(receiver).ok()).count(), 66);
    assert_eq!(network.wires.dropped, [Dropped::QueueFull; 24]);
}

#[test]
fn a_small_message_does_not_wait_behind_a_bulk_flow() {
    let mut network = Network::new(1, &[link(10, 10), link(10, 100)]);
    let [sender, receiver] =
        [0, 1].map(|host| bound(network.stack(host), Protocol::Udp, address("0.0.0.0:7")));
    let mut flows = [Flow::bulk(&mut network, 0, 1, 80)];
    run_flows(&mut network, &mut flows, at_millis(5000));
    network
        .stack(0)
        .write_datagram(at_millis(5000), sender, b"hello", to(address("11.0.0.2:7")))
        .unwrap();
    network.run_for(Span::from_millis(30));
    assert!(network.stack(1).read_datagram(receiver).is_ok());
    assert_eq!(network.wires.dropped, []);
}

/// Host 0 has 100 Mbit/s down and 1 up.
fn asymmetric() -> Network {
    let fast = link(10, 100);
    let home = Conditions { link: Link { up_bits_per_second: 1_000_000, ..fast.link }, ..fast };
    Network::new(1, &[home, fast])
}

/// Host 0 sends a datagram every 200 ms, and each must arrive before the next. `busy` runs the
/// network until the time that it is given.
fn assert_heartbeats_pass(network: &mut Network, mut busy: impl FnMut(&mut Network, Instant)) {
    let [sender, receiver] =
        [0, 1].map(|host| bound(network.stack(host), Protocol::Udp, address("0.0.0.0:7")));
    for millis in (0..4000).step_by(200) {
        let outgoing = to(address("11.0.0.2:7"));
        network.stack(0).write_datagram(at_millis(millis), sender, b"hi", outgoing).unwrap();
        busy(network, at_millis(millis + 200));
        assert!(network.stack(1).read_datagram(receiver).is_ok(), "sent at {millis} ms");
    }
}

#[test]
fn the_acknowledgments_of_a_download_leave_room_for_heartbeats() {
    let mut network = asymmetric();
    let mut flows = [Flow::bulk(&mut network, 1, 0, 80)];
    assert_heartbeats_pass(&mut network, |network, until| run_flows(network, &mut flows, until));
    assert!(flows[0].server.received > 30_000_000, "{}", flows[0].server.received);
}

#[test]
fn the_answers_to_a_flood_leave_room_for_heartbeats() {
    let mut network = asymmetric();
    let flooder = bound(network.stack(1), Protocol::Udp, address("0.0.0.0:8"));
    assert_heartbeats_pass(&mut network, |network, until| {
        while network.now < until {
            let (now, outgoing) = (network.now, to(address("11.0.0.1:9")));
            network.stack(1).write_datagram(now, flooder, &[0; 500], outgoing).unwrap();
            network.run_for(Span::from_millis(1));
        }
    });
    assert!(network.wires.dropped.contains(&Dropped::QueueFull));
}

#[test]
fn closed_sockets_leave_only_so_many_datagrams_waiting() {
    let mut network = Network::new(1, &[link(10, 1), link(10, 100)]);
    for _ in 0..2 {
        let (now, stack) = (network.now, network.stack(0));
        for _ in 0..3000 {
            let socket = bound(stack, Protocol::Udp, address("0.0.0.0:0"));
            stack.write_datagram(now, socket, &[0; 1400], to(address("11.0.0.2:7"))).unwrap();
            stack.close(now, socket);
        }
        network.run_for(Span::from_secs(15));
        assert_eq!(std::mem::take(&mut network.wires.dropped), [Dropped::QueueFull; 2000]);
    }
}

#[test]
fn a_rebooted_host_resets_its_old_peers() {
    let mut network = Network::new(1, &[link(10, 10); 2]);
    let mut flows = [Flow::bulk(&mut network, 0, 1, 80)];
    run_flows(&mut network, &mut flows, at_millis(1000));
    network.nodes[1].crash(at_millis(1000));
    network.run_for(Span::from_secs(1));
    let client = flows[0].client.socket.unwrap();
    assert!(network.wires.dropped.contains(&Dropped::HostDown));
    assert_eq!(network.stack(0).take_error(client), None);
    network.nodes[1].boot();
    network.run_for(Span::from_secs(5));
    assert_eq!(network.stack(0).take_error(client), Some(Error::BrokenPipe));
}

#[test]
fn a_packet_to_nobody_is_recorded() {
    let mut network = Network::new(1, &[link(10, 10)]);
    let socket = bound(network.stack(0), Protocol::Udp, address("0.0.0.0:7"));
    network.stack(0).write_datagram(Instant::ZERO, socket, b"", to(address("8.8.8.8:53"))).unwrap();
    network.run_for(Span::from_secs(1));
    assert_eq!(network.wires.dropped, [Dropped::NoRoute]);
}

#[test]
fn datagrams_reach_their_socket_at_the_pace_of_the_link() {
    let mut network = Network::new(1, &[link(10, 1000), link(10, 100)]);
    let receiver = burst(&mut network, 20);
    network.run_for(Span::from_secs(1));
    for count in 1..=20 {
        let (_, incoming) = network.stack(1).read_datagram(receiver).unwrap();
        assert_eq!(incoming.arrival - at_millis(20), Span::from_micros(12 + 120 * count));
    }
}
