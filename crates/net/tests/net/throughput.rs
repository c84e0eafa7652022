//! Flows fill their links, and share them.

use tidelock_net::Options;
use tidelock_protocol::Span;
use tidelock_protocol::world::network::{CongestionControl, NetworkPlan};
use tidelock_protocol::world::{Chance, Conditions};

use crate::support::{Flow, Network, at_millis, link, run_flows};

/// Of a full packet's 1,500 bytes, 1,448 are data.
const BEST_PERCENT: f64 = 96.6;

/// Each flow's goodput in Mbit/s, over `secs` that follow `warm_up_secs`.
fn goodputs(
    links: &[Conditions],
    pairs: &[(usize, usize)],
    warm_up_secs: u64,
    secs: u64,
) -> Vec<f64> {
    let mut network = Network::new(1, links);
    let open = |(&(client, server), port)| Flow::bulk(&mut network, client, server, port);
    let mut flows: Vec<_> = pairs.iter().zip(80..).map(open).collect();
    run_flows(&mut network, &mut flows, at_millis(warm_up_secs * 1000));
    let before: Vec<_> = flows.iter().map(|flow| flow.server.received).collect();
    run_flows(&mut network, &mut flows, at_millis((warm_up_secs + secs) * 1000));
    let rate = |(flow, before): (&Flow, usize)| {
        (flow.server.received - before) as f64 * 8e-6 / secs as f64
    };
    flows.iter().zip(before).map(rate).collect()
}

/// Jain's index: 1 for equal shares.
fn fairness(rates: &[f64]) -> f64 {
    rates.iter().sum::<f64>().powi(2)
        / (rates.len() as f64 * rates.iter().map(|rate| rate * rate).sum::<f64>())
}

/// Mbit/s and each host's latency, wherever Linux's default buffers hold a round trip of data.
const FILLABLE: [(u64, u64); 10] = [
    (1, 5),
    (1, 50),
    (1, 300),
    (10, 5),
    (10, 50),
    (10, 300),
    (100, 5),
    (100, 25),
    (100, 50),
    (1000, 5),
];

fn assert_fills(links: impl Fn(u64, u64) -> [Conditions; 2]) {
    let percents = FILLABLE.map(|(megabits, latency)| {
        let (warm_up_secs, secs) = (1 + latency / 10, (300 / megabits).clamp(1, 60));
        100.0 * goodputs(&links(megabits, latency), &[(0, 1)], warm_up_secs, secs)[0]
            / megabits as f64
    });
    // A hole that is filled just after the start releases data that came before it.
    assert!(
        percents.iter().all(|percent| (90.0..BEST_PERCENT + 5.0).contains(percent)),
        "{percents:.1?}"
    );
}

#[test]
fn a_flow_fills_two_equal_links() {
    assert_fills(|megabits, latency| [link(latency, megabits); 2]);
}

#[test]
fn a_flow_fills_a_slow_uplink() {
    assert_fills(|megabits, latency| [link(latency, megabits), link(latency, 10_000)]);
}

#[test]
fn a_flow_fills_a_slow_downlink() {
    assert_fills(|megabits, latency| [link(latency, 10_000), link(latency, megabits)]);
}

#[test]
fn a_flow_fills_a_link_with_jitter() {
    let jittery = Conditions { jitter: Span::from_millis(5), ..link(20, 20) };
    let rate = goodputs(&[jittery, link(20, 20)], &[(0, 1)], 10, 20)[0];
    assert!(rate > 18.0, "{rate}");
}

#[test]
fn flows_both_ways_fill_both_directions() {
    let rates = goodputs(&[link(10, 10); 2], &[(0, 1), (1, 0)], 2, 20);
    assert!(rates.iter().all(|&rate| rate > 9.0), "{rates:?}");
}

#[test]
fn flows_share_an_uplink_evenly_whatever_their_round_trips() {
    let links = [link(5, 20), link(5, 100), link(50, 100), link(150, 100)];
    let rates = goodputs(&links, &[(0, 1), (0, 2), (0, 3)], 10, 20);
    assert!(rates.iter().sum::<f64>() > 19.0 && fairness(&rates) > 0.99, "{rates:?}");
}

#[test]
fn flows_share_a_downlink() {
    for (megabits, senders) in [(1, 1), (10, 10), (10, 1000), (50, 100)] {
        let mut links = [link(10, senders); 5];
        links[0] = link(10, megabits);
        let rates = goodputs(&links, &[(1, 0), (2, 0), (3, 0), (4, 0)], 10, 50);
        assert!(
            rates.iter().sum::<f64>() > 0.9 * megabits as f64 && fairness(&rates) > 0.9,
            "{rates:?}"
        );
    }
}

/// Mathis et al. give 1.22 segments a round trip, over the root of the loss rate.
#[test]
fn random_loss_costs_what_it_costs_reno() {
    for (per_billion, loss) in [(1_000_000, 0.001_f64), (10_000_000, 0.01)] {
        let lossy = Conditions { loss: Chance(per_billion), ..link(10, 100) };
        let rate = goodputs(&[lossy, link(10, 100)], &[(0, 1)], 10, 100)[0];
        let model = 1.22 * 1448.0 * 8e-6 / 0.040 / loss.sqrt();
        assert!((0.7..1.5).contains(&(rate / model)), "{rate} against {model}");
    }
}

#[test]
fn a_distant_flow_gets_its_share_of_a_downlink() {
    let links = [link(5, 20), link(5, 100), link(25, 100), link(100, 100)];
    let rates = goodputs(&links, &[(1, 0), (2, 0), (3, 0)], 10, 50);
    assert!(rates.iter().sum::<f64>() > 18.0 && fairness(&rates) > 0.9, "{rates:?}");
}

/// Returns the size of the receiver's buffer after a transfer of so many seconds, from host 0 to host 1.
fn tuned_buffer_bytes(hosts: [(Conditions, Option<u32>); 2], options: Options, secs: u64) -> u32 {
    let plans = hosts.map(|(link, mtu)| (link, NetworkPlan { mtu, ..NetworkPlan::default() }));
    let network = &mut Network::with_plans(1, &plans);
    let address = network.v4(1, 80);
    let mut flows = [Flow::new(network, [(0, usize::MAX), (1, 0)], address, 32 << 10, options)];
    run_flows(network, &mut flows, at_millis(secs * 1000));
    network.stack(1).queues(flows[0].server.socket.unwrap()).receive_capacity
}

#[test]
fn the_receive_buffer_grows_from_any_size_and_with_any_segments() {
    for initial_receive_buffer_bytes in [4096, 16_384, 131_072] {
        for mtus in [[None, None], [Some(576), None], [None, Some(576)]] {
            let options = Options { initial_receive_buffer_bytes, ..Options::default() };
            let bytes = tuned_buffer_bytes(mtus.map(|mtu| (link(40, 30), mtu)), options, 12);
            assert!(bytes > 1 << 20, "{initial_receive_buffer_bytes}, {mtus:?}: {bytes}");
        }
    }
}

#[test]
fn the_receive_buffer_grows_to_twice_what_the_longest_and_fastest_path_holds() {
    let options = Options {
        congestion_control: CongestionControl::Bbr,
        max_receive_buffer_bytes: 512 << 20,
        max_send_buffer_bytes: 128 << 20,
        ..Options::default()
    };
    let bytes = tuned_buffer_bytes([(link(300, 1000), None); 2], options, 24);
    assert!(bytes > 256 << 20, "{bytes}");
}
