//! Tables with many entries. Each test takes a second or two, and minutes or hours if an event costs work for every entry.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use tidelock_net::routing::{Address, InterfaceKind};
use tidelock_net::wire::{self, IpHeader};
use tidelock_net::{Error, Family, Protocol, Room, SocketId, Stack};
use tidelock_protocol::{Instant, Span};

use crate::sockets::stack;
use crate::support::{address, bound};

const NOW: Instant = Instant::ZERO;

fn connect(stack: &mut Stack, peer: SocketAddr) -> Option<SocketId> {
    let id = stack.open(Family::V4, Protocol::Tcp);
    if stack.connect(NOW, id, peer) == Err(Error::AddressNotAvailable) {
        stack.close(NOW, id);
        return None;
    }
    Some(id)
}

#[test]
fn a_client_without_ports_is_refused_at_once_and_gets_each_that_comes_free() {
    let (stack, peer) = (&mut stack(), address("11.0.0.2:80"));
    let holder = bound(stack, Protocol::Tcp, address("0.0.0.0:40000"));
    let mut all = Vec::from_iter(core::iter::from_fn(|| connect(stack, peer)));
    assert_eq!(all.len(), 28_231);
    assert!((0..1_000_000).all(|_| connect(stack, peer).is_none()));
    assert!(connect(stack, address("11.0.0.2:81")).is_some());
    stack.close(NOW, holder);
    all.push(connect(stack, peer).unwrap());
    for count in [1, 7, 2000, 1] {
        for id in all.drain(..count) {
            stack.close(NOW, id);
        }
        all.extend(core::iter::from_fn(|| connect(stack, peer)));
        assert_eq!(all.len(), 28_232);
    }
}

#[test]
fn the_mtu_of_each_of_many_paths_is_learnt_and_forgotten() {
    let (stack, mut packet) = (&mut stack(), Vec::new());
    let peers =
        (0..100_000).map(|number| SocketAddr::from((Ipv4Addr::from_bits(12 << 24 | number), 80)));
    let all = Vec::from_iter(peers.map(|peer| {
        let id = stack.open(Family::V4, Protocol::Tcp);
        stack.configure(NOW, id, |options| options.syn_retries = 99);
        stack.connect(NOW, id, peer).unwrap_err();
        id
    }));
    let full = stack.tcp_info(NOW, all[0]).snd_mss;
    let mut now = NOW;
    while stack.poll_transmit(now, Room::ForAll, &mut packet) {
        let (syn, _) = IpHeader::parse(&packet).unwrap();
        let (source, destination) = (syn.destination, syn.source);
        let mut complaint = Vec::new();
        IpHeader { source, destination, protocol: wire::ICMP, ..syn }
            .emit(&mut complaint, 8 + packet.len());
        complaint.extend([3, 4, 0, 0, 0, 0, 2, 64].iter().chain(&packet));
        stack.handle_packet(now, &complaint);
        now += Span::from_micros(1);
    }
    assert!(all.iter().all(|&id| stack.tcp_info(now, id).path_mtu == 576));
    while now < NOW + Span::from_secs(601) {
        now = stack.next_deadline();
        stack.handle_timeout(now);
    }
    assert!(
        all.iter()
            .map(|&id| stack.tcp_info(now, id))
            .all(|it| (it.path_mtu, it.snd_mss) == (1500, full))
    );
}

#[test]
fn a_device_with_thousands_of_addresses_goes_with_all_its_routes() {
    let v4 = |number| IpAddr::from(Ipv4Addr::from_bits(10 << 24 | number));
    let v6 = |number| IpAddr::from(Ipv6Addr::from_bits(0x2001 << 112 | u128::from(number)));
    for (address_of, bits) in [(v4 as fn(u32) -> IpAddr, 32), (v4, 16), (v6, 128), (v6, 64)] {
        stack().reconfigure(NOW, |routing| {
            let before = routing.routes().to_vec();
            let index = routing.add_interface("many", InterfaceKind::Dummy);
            routing.change_interface(index, |interface| interface.is_up = true);
            for number in 1..=3000 {
                routing.add_address(Address::new(index, address_of(number), bits), false).unwrap();
            }
            assert!(routing.routes().len() > 3000);
            routing.remove_interface(index);
            assert!(routing.routes() == before);
        });
    }
}
