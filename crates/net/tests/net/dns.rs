//! The resolver, as a client's library sees it.

use std::net::{Ipv6Addr, SocketAddr};

use proptest::prelude::*;
use tidelock_net::{Family, Protocol};
use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::zone::DEFAULT_RESOLVER;
use tidelock_protocol::{Instant, Span};

use crate::support::{Bytes, Network, link, to};

const A: u8 = 1;
const PTR: u8 = 12;
const MX: u8 = 15;
const AAAA: u8 = 28;

fn server() -> SocketAddr {
    SocketAddr::new(DEFAULT_RESOLVER.into(), 53)
}

fn query(name: &str, kind: u8) -> Vec<u8> {
    let labels =
        name.split('.').flat_map(|label| [label.len() as u8].into_iter().chain(label.bytes()));
    [0x12, 0x34, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0]
        .into_iter()
        .chain(labels)
        .chain([0, 0, kind, 0, 1])
        .collect()
}

fn exchange(fails_until: Instant, query: &[u8]) -> Option<Vec<u8>> {
    let mut network = Network::new(1, &[link(300, 1); 2]);
    network.nodes[0].strike(Instant::ZERO, HostFault::DnsFailure, fails_until);
    let socket = network.stack(0).open(Family::V4, Protocol::Udp);
    network.stack(0).write_datagram(Instant::ZERO, socket, query, to(server())).unwrap();
    network.run_for(Span::from_millis(1));
    assert_eq!(network.wires.sent, 0);
    network.stack(0).read_datagram(socket).ok().map(|(answer, _)| answer)
}

/// The response code, and the data of the one record, if there is one.
fn summarize(query: &[u8], answer: &[u8]) -> (u8, Option<Vec<u8>>) {
    assert_eq!((&answer[..3], &answer[12..query.len()]), (&[0x12, 0x34, 0x85][..], &query[12..]));
    (answer[3] & 0xf, (answer[7] == 1).then(|| answer[query.len() + 12..].to_vec()))
}

#[test]
fn names_and_addresses_resolve() {
    let v6: Ipv6Addr = "fd00::b00:2".parse().unwrap();
    let nibbles: String =
        format!("{:032x}", v6.to_bits()).chars().rev().flat_map(|digit| [digit, '.']).collect();
    let cases: [(&str, u8, u8, Option<&[u8]>); 8] = [
        ("HoSt1", A, 0, Some(&[11, 0, 0, 2])),
        ("host1", AAAA, 0, Some(&v6.octets())),
        ("host1", MX, 0, None),
        ("host2", A, 3, None),
        ("app.localhost", A, 0, Some(&[127, 0, 0, 1])),
        ("2.0.0.11.IN-ADDR.arpa", PTR, 0, Some(b"\x05host1\0")),
        ("3.0.0.11.in-addr.arpa", PTR, 3, None),
        (&format!("{nibbles}ip6.arpa"), PTR, 0, Some(b"\x05host1\0")),
    ];
    for (name, kind, code, data) in cases {
        let query = query(name, kind);
        let answer = exchange(Instant::ZERO, &query).unwrap();
        assert_eq!(summarize(&query, &answer), (code, data.map(Vec::from)), "{name}");
    }
}

#[test]
fn edns_is_answered_in_kind() {
    let mut query = query("host1", A);
    query[11] = 1;
    query.extend([0, 0, 41, 16, 0, 0, 0, 0, 0, 0, 0]);
    let answer = exchange(Instant::ZERO, &query).unwrap();
    assert_eq!(answer[6..12], [0, 1, 0, 0, 0, 1]);
    assert_eq!(answer[answer.len() - 11..][..3], [0, 0, 41]);
}

#[test]
fn a_fault_gives_server_failure() {
    let query = query("host1", A);
    let answer = exchange(Instant::NEVER, &query).unwrap();
    assert_eq!(summarize(&query, &answer), (2, None));
}

#[test]
fn queries_over_tcp_may_be_split_anywhere() {
    let mut network = Network::new(1, &[link(300, 1); 2]);
    let socket = network.stack(0).open(Family::V4, Protocol::Tcp);
    _ = network.stack(0).connect(Instant::ZERO, socket, server());
    let query = query("host1", A);
    for piece in [&[0, query.len() as u8], &query[..]].concat().repeat(2).chunks(17) {
        network.run_for(Span::from_millis(100));
        let now = network.now;
        network.stack(0).write(now, socket, piece).unwrap();
    }
    network.run_for(Span::from_millis(100));
    let now = network.now;
    let answer = exchange(Instant::ZERO, &query).unwrap();
    assert_eq!(
        network.stack(0).read(now, socket).unwrap(),
        [&[0, answer.len() as u8], &answer[..]].concat().repeat(2)
    );
}

proptest! {
    #[test]
    fn a_damaged_query_gets_an_answer_or_silence(damage in prop::collection::vec((0..23_usize, any::<u8>()), 0..4), length in 0..=23_usize) {
        let mut query = query("host1", A);
        damage.into_iter().for_each(|(offset, byte)| query[offset] = byte);
        let is_query = length >= 12 && query[2] & 0x80 == 0;
        prop_assert_eq!(exchange(Instant::ZERO, &query[..length]).is_some(), is_query);
    }
}
