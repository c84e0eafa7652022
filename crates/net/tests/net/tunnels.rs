//! No packet in a tunnel and no change of the tables harms a stack, and a transfer outlasts both.

use core::net::IpAddr;

use proptest::prelude::*;
use tidelock_net::routing::{ALL_INTERFACES, Address, InterfaceKind, TunnelMode};
use tidelock_net::wire::{self, Fragment, IpHeader};
use tidelock_net::{ETHERNET_INDEX, Family, Options, Protocol, Stack};
use tidelock_protocol::Span;

use crate::support::{Flow, Network, address, at_millis, bound, link, run_flows};

/// Returns the index of a tunnel that has the addresses 10.`number`.0.1 and fd0`number`::1.
fn add_tunnel(stack: &mut Stack, number: u8, mtu: u32) -> u32 {
    stack.reconfigure(at_millis(0), |routing| {
        let kind = InterfaceKind::Tunnel(TunnelMode::default());
        let index = routing.add_interface(&format!("t{number}"), kind);
        routing.change_interface(index, |tunnel| (tunnel.is_up, tunnel.mtu) = (true, mtu));
        for is_v4 in [true, false] {
            let own = Address::new(index, host(is_v4, number, 1), if is_v4 { 24 } else { 64 });
            _ = routing.add_address(own, false);
        }
        routing.spread_settings(ALL_INTERFACES, |settings| {
            (settings.forwards.v4, settings.forwards.v6) = (true, true)
        });
        index
    })
}

fn host(is_v4: bool, network: u8, last: u8) -> IpAddr {
    match is_v4 {
        true => [10, network, 0, last].into(),
        false => [0xfd00 + u16::from(network), 0, 0, 0, 0, 0, 0, last.into()].into(),
    }
}

/// One with true checksums, so that it gets past the first checks. It may be an ICMP error about another.
fn packet() -> impl Strategy<Value = Vec<u8>> {
    let protocol = || prop::sample::select(&[1_u8, 6, 17, 44, 58, 89][..]);
    let ends = || [(1..4_u8, 0..3_u8), (1..4_u8, 0..3_u8)];
    let fragment = proptest::option::weighted(0.2, (0..3_u16, any::<bool>()));
    let byte = prop_oneof![Just(0), 0..5_u8, Just(53), any::<u8>()];
    let body = (prop::collection::vec(byte, 0..40), 0..1600_usize, any::<bool>());
    (any::<[bool; 2]>(), [protocol(), protocol()], ends(), 0..3_u8, fragment, body).prop_map(
        |(
            [is_v4, may_fragment],
            protocols,
            ends,
            hop_limit,
            fragment,
            (mut body, more, quotes),
        )| {
            let [source, destination] = ends.map(|(network, last)| host(is_v4, network, last));
            let fragment = fragment.map(|(place, more)| Fragment {
                identification: 1,
                offset_bytes: place * 32_760,
                more,
            });
            let [protocol, quoted_protocol] = protocols;
            let (traffic_class, may_fragment) = (0, may_fragment && is_v4);
            let header = IpHeader {
                source,
                destination,
                protocol,
                traffic_class,
                hop_limit,
                fragment,
                may_fragment,
            };
            let mut packet = Vec::new();
            if quotes && body.len() >= 8 {
                IpHeader {
                    source: destination,
                    destination: source,
                    protocol: quoted_protocol,
                    ..header
                }
                .emit(&mut packet, more);
                body.splice(8..8, packet.clone());
            }
            body.resize(body.len() + more, 0);
            header.emit(&mut packet, body.len());
            packet.extend(body);
            wire::fill_checksums(&mut packet);
            packet
        },
    )
}

proptest! {
    #[test]
    fn no_packet_in_a_tunnel_breaks_a_router(
        packets in prop::collection::vec((packet(), 0..3000_usize, any::<u8>()), 0..12),
        mtu in prop_oneof![68..100_u32, 1280..1500_u32],
    ) {
        let mut network = Network::new(1, &[link(1, 1)]);
        let stack = network.stack(0);
        let tunnels = [add_tunnel(stack, 1, 1500), add_tunnel(stack, 2, mtu)];
        bound(stack, Protocol::Udp, address("[::]:53"));
        let listener = bound(stack, Protocol::Tcp, address("[::]:53"));
        stack.listen(listener, 1).unwrap();
        stack.open_raw(Family::V4, 89);
        for (mut packet, place, byte) in packets {
            stack.write_tunnel(at_millis(0), tunnels[0], &packet);
            packet.get_mut(place % 64).into_iter().for_each(|old| *old = byte);
            wire::fill_checksums(&mut packet);
            for segment in wire::segments(&packet, place).into_iter().flatten().chain([packet]) {
                stack.write_tunnel(at_millis(0), tunnels[0], &segment);
            }
            while let Some(forwarded) = stack.read_tunnel(tunnels[1]) {
                prop_assert!(forwarded.len() <= mtu as usize && wire::verified(&forwarded).is_some());
            }
        }
        network.run_for(Span::from_secs(3600));
    }

    #[test]
    fn a_stream_arrives_whole_while_its_mtu_changes(
        seed: u64,
        changes in prop::collection::vec((0..2_usize, 100..=1500_u32, 1..80_u64), 1..8),
    ) {
        const BYTES: usize = 300_000;
        let mut network = Network::new(seed, &[link(10, 10); 2]);
        let server = network.v4(1, 80);
        let mut flows = [Flow::new(&mut network, [(0, BYTES), (1, BYTES)], server, 9000, Options::default())];
        for (host, mtu, millis) in changes {
            let (now, until) = (network.now, network.now + Span::from_millis(millis));
            network.stack(host).reconfigure(now, |routing| {
                routing.change_interface(ETHERNET_INDEX, |ethernet| ethernet.mtu = mtu);
            });
            run_flows(&mut network, &mut flows, until);
        }
        run_flows(&mut network, &mut flows, at_millis(3_600_000));
        prop_assert_eq!((flows[0].server.received, flows[0].client.received), (BYTES, BYTES));
    }
}
