//! FIFO and CoDel, and Reno beside CUBIC, against what theory says of them.

use tidelock_net::{Options, Protocol};
use tidelock_protocol::record::Dropped;
use tidelock_protocol::world::network::{CongestionControl, NetworkPlan, Qdisc, QueueLimit};
use tidelock_protocol::world::{Chance, Conditions};
use tidelock_protocol::{Instant, Span};

use crate::support::{Bytes, Flow, Network, at_millis, bound, link, run_flows, to};

const CODEL: Qdisc = Qdisc::Codel {
    limit: QueueLimit::Packets(1000),
    target: Span::from_millis(5),
    interval: Span::from_millis(100),
};

/// Host 0 has the queue and the slow link, and each other host sends to it.
pub fn bottleneck(queue: Qdisc, receiver: Conditions, senders: &[Conditions]) -> Network {
    let senders = senders.iter().map(|&link| (link, NetworkPlan::default()));
    let receiver = (receiver, NetworkPlan { queue, ..NetworkPlan::default() });
    Network::with_plans(1, &Vec::from_iter([receiver].into_iter().chain(senders)))
}

/// Sends a packet of 1,500 bytes after each `gap`. Returns the times of sending of those that are dropped.
fn flood(network: &mut Network, packets: usize, gap: Span) -> Vec<Instant> {
    let (source, destination) = (network.v4(1, 7), network.v4(0, 7));
    bound(network.stack(0), Protocol::Udp, destination);
    let id = bound(network.stack(1), Protocol::Udp, source);
    let is_dropped = |_| {
        let (now, before) = (network.now, network.wires.dropped.len());
        network.stack(1).write_datagram(now, id, &[0; 1472], to(destination)).unwrap();
        network.run_for(gap);
        (network.wires.dropped.len() > before).then_some(now)
    };
    (0..packets).filter_map(is_dropped).collect()
}

#[test]
fn a_fifo_holds_its_limit_behind_the_packet_that_is_crossing() {
    for (limit, held) in [(QueueLimit::Packets(10), 10), (QueueLimit::Bytes(10_000), 6)] {
        let network = &mut bottleneck(Qdisc::Fifo(limit), link(0, 1), &[link(0, 1000)]);
        assert_eq!(flood(network, 50, Span::from_micros(20)).len(), 50 - 1 - held);
        assert!(network.wires.dropped.iter().all(|&why| why == Dropped::QueueFull));
    }
}

#[test]
fn codel_drops_by_its_control_law() {
    // A packet takes 1 ms on the link, and one comes each 0.5 ms.
    let network = &mut bottleneck(CODEL, link(0, 12), &[link(0, 1000)]);
    let dropped = flood(network, 1000, Span::from_micros(500));
    // A packet would have left the queue after all those before it that weren't dropped.
    let leaving_ms =
        dropped.iter().zip(0..).map(|(sent, earlier)| sent.as_nanos() / 500_000 - earlier);
    // The delay reaches the target at 10 ms. The first drop is an interval later.
    let mut expected_ms = 110.0;
    for (count, actual_ms) in (1..).zip(leaving_ms) {
        assert!((actual_ms as f64 - expected_ms).abs() <= 1.0, "drop {count} at {actual_ms} ms");
        expected_ms += 100.0 / f64::from(count).sqrt();
    }
    assert!(dropped.len() > 20 && network.wires.dropped.iter().all(|&why| why == Dropped::Codel));
}

/// Each sender's goodput in Mbit/s over 50 s, after 10 s, and the first one's mean round trip in ms.
pub fn measure(network: Network, control: CongestionControl) -> (Vec<f64>, u64) {
    measure_with(network, |_| Options { congestion_control: control, ..Options::default() })
}

/// The same, with each sending host's options.
pub fn measure_with(mut network: Network, options: impl Fn(usize) -> Options) -> (Vec<f64>, u64) {
    let mut flows = Vec::from_iter((1..network.nodes.len()).map(|host| {
        let address = network.v4(0, host as u16);
        Flow::new(&mut network, [(host, usize::MAX), (0, 0)], address, 128 << 10, options(host))
    }));
    run_flows(&mut network, &mut flows, at_millis(10_000));
    let before = Vec::from_iter(flows.iter().map(|flow| flow.server.received));
    let mut total_rtt_ms = 0;
    for tenths in 101..=600 {
        run_flows(&mut network, &mut flows, at_millis(100 * tenths));
        let (now, id) = (network.now, flows[0].client.socket.unwrap());
        total_rtt_ms += network.stack(1).tcp_info(now, id).rtt.as_millis();
    }
    let rate =
        |(flow, before): (&Flow, usize)| (flow.server.received - before) as f64 * 8e-6 / 50.0;
    (flows.iter().zip(before).map(rate).collect(), total_rtt_ms / 500)
}

#[test]
fn codel_keeps_the_delay_low_where_a_long_fifo_bloats() {
    let through =
        |queue| measure(bottleneck(queue, link(5, 20), &[link(5, 1000)]), CongestionControl::Cubic);
    let (rates, rtt_ms) = through(CODEL);
    assert!(rates[0] > 18.0 && rtt_ms < 30, "{rates:?} {rtt_ms}");
    let (rates, rtt_ms) = through(Qdisc::Fifo(QueueLimit::Packets(500)));
    assert!(rates[0] > 18.0 && rtt_ms > 200, "{rates:?} {rtt_ms}");
}

#[test]
fn with_almost_no_queue_reno_fills_three_quarters_of_a_link_and_cubic_more() {
    let queue = Qdisc::Fifo(QueueLimit::Packets(12));
    let share =
        |control| measure(bottleneck(queue, link(25, 20), &[link(25, 1000)]), control).0[0] / 19.3;
    let (reno, cubic) = (share(CongestionControl::Reno), share(CongestionControl::Cubic));
    assert!((0.70..0.85).contains(&reno) && cubic > 0.85, "{reno} {cubic}");
}

#[test]
fn reno_follows_the_formula_of_mathis() {
    let lossy = Conditions { loss: Chance(2_000_000), ..link(25, 1000) };
    // One flow meets only some 35 losses, so it takes several for a mean. The constant is for random loss.
    let (rates, _) =
        measure(bottleneck(Qdisc::Fair, lossy, &[link(25, 1000); 16]), CongestionControl::Reno);
    let expected = 1448.0 * 8e-6 / 0.1 * 1.31 / 0.002_f64.sqrt();
    let mean = rates.iter().sum::<f64>() / 16.0;
    assert!((0.9..1.1).contains(&(mean / expected)), "{mean} of {expected}");
}

#[test]
fn behind_a_fifo_the_shorter_round_trip_gets_the_most() {
    let network = bottleneck(
        Qdisc::Fifo(QueueLimit::Packets(100)),
        link(5, 20),
        &[link(5, 1000), link(95, 1000)],
    );
    let (rates, _) = measure(network, CongestionControl::Reno);
    assert!(rates[0] > 2.5 * rates[1] && rates[0] + rates[1] > 18.0, "{rates:?}");
}
