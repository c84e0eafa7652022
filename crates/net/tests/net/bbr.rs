//! BBR and pacing, against what Linux does on the same paths (journal/tcp-tuning.md).

use tidelock_net::Options;
use tidelock_protocol::world::network::CongestionControl::{Bbr, Cubic};
use tidelock_protocol::world::network::{Qdisc, QueueLimit};
use tidelock_protocol::world::{Chance, Conditions};

use crate::queues::{bottleneck, measure, measure_with};
use crate::support::{Flow, Network, at_millis, link, run_flows};

/// 10 Mbit/s and a round trip of 40 ms, which hold 33 segments.
fn path(queue_packets: u32, loss_percent: u32, senders: usize) -> Network {
    let narrow = Conditions { loss: Chance(loss_percent * 10_000_000), ..link(10, 10) };
    let queue = Qdisc::Fifo(QueueLimit::Packets(queue_packets));
    bottleneck(queue, narrow, &vec![link(10, 1000); senders])
}

fn against_cubic(queue_packets: u32) -> Vec<f64> {
    let options =
        |host| Options { congestion_control: [Bbr, Cubic][host - 1], ..Options::default() };
    measure_with(path(queue_packets, 0, 2), options).0
}

#[test]
fn bbr_fills_a_path_and_leaves_a_long_queue_empty() {
    let (rates, rtt_ms) = measure(path(300, 0, 1), Bbr);
    assert!((9.2..9.7).contains(&rates[0]) && rtt_ms < 60, "{rates:?} {rtt_ms}");
}

#[test]
fn random_loss_hardly_slows_bbr() {
    for (loss_percent, cubic) in [(1, 2.4..3.4), (5, 0.8..1.4)] {
        let rate = |control| measure(path(300, loss_percent, 1), control).0[0];
        assert!(rate(Bbr) > 8.8 && cubic.contains(&rate(Cubic)), "{loss_percent}%");
    }
}

#[test]
fn flows_of_bbr_share_a_queue() {
    let (rates, _) = measure(path(300, 0, 3), Bbr);
    assert!(rates.iter().all(|rate| (2.7..3.6).contains(rate)), "{rates:?}");
}

#[test]
fn bbr_starves_cubic_in_a_short_queue_and_yields_in_a_long_one() {
    let (short, long) = (against_cubic(15), against_cubic(300));
    assert!(short[0] > 8.0 && (2.3..4.0).contains(&long[0]), "{short:?} {long:?}");
}

#[test]
fn no_flow_exceeds_its_pacing_rate() {
    for congestion_control in [Bbr, Cubic] {
        let options =
            |_| Options { congestion_control, max_pacing_rate: 250_000, ..Options::default() };
        let (rates, rtt_ms) = measure_with(path(300, 0, 1), options);
        assert!((1.9..2.01).contains(&rates[0]) && rtt_ms < 45, "{rates:?} {rtt_ms}");
    }
}

/// Its pacing then leaves nothing in flight between two segments, which is no pause of the program's.
#[test]
fn bbr_speeds_up_again_after_a_dip() {
    let change = |millis, megabits| Conditions { since: at_millis(millis), ..link(1, megabits) };
    let timeline = [link(1, 20), change(5_000, 1), change(25_000, 20)];
    let network = &mut Network::with_timelines(1, &[&timeline, &[link(1, 20)]]);
    let (address, options) =
        (network.v4(0, 1), Options { congestion_control: Bbr, ..Options::default() });
    let mut flows = [Flow::new(network, [(1, usize::MAX), (0, 0)], address, 128 << 10, options)];
    let [before, after] = [30_000, 40_000].map(|millis| {
        run_flows(network, &mut flows, at_millis(millis));
        flows[0].server.received
    });
    let megabits = (after - before) * 8 / 10_000_000;
    assert!(megabits >= 18, "{megabits}");
}

#[test]
fn a_change_from_bbr_within_a_recovery_leaves_a_modest_window() {
    let network = &mut path(300, 2, 1);
    let (address, options) =
        (network.v4(0, 1), Options { congestion_control: Bbr, ..Options::default() });
    let mut flows = [Flow::new(network, [(1, usize::MAX), (0, 0)], address, 128 << 10, options)];
    let (id, mut has_changed) = (flows[0].client.socket.unwrap(), false);
    for millis in 1000..3000 {
        run_flows(network, &mut flows, at_millis(millis));
        let (now, stack) = (network.now, network.stack(1));
        let info = stack.tcp_info(now, id);
        assert!(info.cwnd < 10_000, "{}", info.cwnd);
        if info.ca_state == 3 && !core::mem::replace(&mut has_changed, true) {
            stack.configure(now, id, |options| options.congestion_control = Cubic);
        }
    }
    assert!(has_changed);
}
