//! `verify` passes honest packets, and catches one that cheats by a nanosecond.

use tidelock_protocol::record::Event;
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_trace::{FORMAT, Manifest, Problem, layout, verify};

use crate::fixture::*;

const NANOSECOND: Span = Span::from_nanos(1);

fn problems(at: Instant, how: Mischief) -> Vec<Problem> {
    let mut script = Script::chat(false);
    script.send(ALICE, CAROL, at, &segment(ALICE, CAROL, 1, 1, &[0; 1460]), how);
    verify(&script.store().path).unwrap().problems
}

#[test]
fn honest_packets_pass() {
    assert_eq!(problems(millis(100), Mischief::default()), []);
    for payloads in [false, true] {
        let found = verify(&crate::writing::busy(payloads).store().path).unwrap();
        assert_eq!((found.packets, found.problems), (40_000, vec![]));
    }
}

#[test]
fn a_packet_that_is_early_or_was_never_sent_is_caught() {
    let early = Mischief { early: NANOSECOND, ..Mischief::default() };
    assert!(matches!(problems(millis(100), early)[..], [Problem::Latency(_)]));
    let unsent = Mischief { unsent: true, ..Mischief::default() };
    assert!(matches!(problems(millis(100), unsent)[..], [Problem::Latency(_)]));
}

#[test]
fn a_link_that_is_too_quick_is_caught() {
    let up = problems(millis(100), Mischief { quicker_up: NANOSECOND, ..Mischief::default() });
    assert!(matches!(&up[..], [Problem::Bandwidth(text)] if text.contains("uplink of alice")));
    let down = problems(millis(100), Mischief { quicker_down: NANOSECOND, ..Mischief::default() });
    assert!(matches!(&down[..], [Problem::Bandwidth(text)] if text.contains("downlink of carol")));
}

#[test]
fn a_link_is_held_to_the_lowest_rate_while_a_packet_crosses() {
    assert_eq!(problems(SLOWDOWN, Mischief::default()).len(), 2);
    assert_eq!(problems(SLOWDOWN - NANOSECOND, Mischief::default()).len(), 2);
    let last_chance = SLOWDOWN - Span::from_micros(1500);
    assert_eq!(problems(last_chance + NANOSECOND, Mischief::default()).len(), 2);
    let uplink_in_time = problems(last_chance, Mischief::default());
    assert!(matches!(&uplink_in_time[..], [Problem::Bandwidth(text)] if text.contains("downlink")));
}

/// Whether `verify` objects to two packets for `group` that share a crossing of Alice's uplink, in a run of this `format`.
/// The record says that they are a broadcast of so many `copies`.
fn overloads(format: u64, group: [u8; 4], copies: Option<u32>, second: (HostId, &[u8])) -> bool {
    let mut script = Script::new(false);
    if let Some(copies) = copies {
        script.event(ALICE, millis(100), Event::Broadcast { copies });
    }
    for (host, payload) in [(BOB, &b"hello"[..]), second] {
        let mut packet = segment(ALICE, BOB, 1, 1, payload);
        packet[16..20].copy_from_slice(&group);
        script.send(ALICE, host, millis(100), &packet, Mischief::default());
    }
    let stored = script.store();
    let manifest = Manifest { format, ..Manifest::read(&stored.path).unwrap() };
    let path = stored.path.join(layout::MANIFEST);
    std::fs::remove_file(&path).unwrap();
    std::fs::write(path, manifest.to_bytes()).unwrap();
    let problems = verify(&stored.path).unwrap().problems;
    problems.iter().any(|problem| problem.to_string().contains("uplink of alice"))
}

const COPY: (HostId, &[u8]) = (CAROL, b"hello");

#[test]
fn only_copies_of_one_multicast_or_broadcast_for_different_hosts_may_share_the_uplink() {
    let groups = [([239, 1, 1, 1], None), ([11, 0, 0, 255], Some(2)), ([11, 0, 0, 3], Some(2))];
    for (group, copies) in groups {
        assert!(!overloads(FORMAT, group, copies, COPY));
        assert!(overloads(FORMAT, group, copies, (CAROL, b"other")));
        assert!(overloads(FORMAT, group, copies, (BOB, b"hello")));
    }
}

#[test]
fn packets_that_are_no_part_of_a_broadcast_may_not_share_the_uplink() {
    for address in [[11, 0, 0, 2], [11, 0, 0, 200], [11, 0, 0, 255]] {
        assert!(overloads(FORMAT, address, None, COPY));
        assert!(overloads(FORMAT, address, Some(1), COPY));
    }
}

#[test]
fn an_old_formats_broadcasts_are_known_by_their_address() {
    assert!(!overloads(11, [239, 1, 1, 1], None, COPY));
    assert!(!overloads(11, [11, 0, 0, 255], None, COPY));
    assert!(overloads(11, [11, 0, 0, 200], None, COPY));
    assert!(overloads(11, [11, 0, 0, 2], None, COPY));
}
