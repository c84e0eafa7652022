//! Ports, addresses and loopback, on one host.

use std::collections::BTreeSet;

use tidelock_net::{Error, Family, Fault, Options, Protocol, Room, SendFlags, SocketId, Stack};
use tidelock_protocol::Instant;
use tidelock_protocol::random::Random;

use crate::support::{Bytes, address, bound};

const NOW: Instant = Instant::ZERO;

pub fn stack() -> Stack {
    Stack::new(
        [11, 0, 0, 1].into(),
        "fd00::b00:1".parse().unwrap(),
        Random::new(1, "host", "ports"),
    )
}

fn listen(stack: &mut Stack, at: &str, options: Options) -> Result<SocketId, Error> {
    let id = stack.open(if address(at).is_ipv4() { Family::V4 } else { Family::V6 }, Protocol::Tcp);
    stack.configure(NOW, id, |own| *own = options);
    stack.bind(id, address(at))?;
    stack.listen(id, 1000)?;
    Ok(id)
}

fn connect(stack: &mut Stack, to: &str) -> Result<SocketId, Error> {
    let id = stack.open(Family::V4, Protocol::Tcp);
    assert_eq!(stack.connect(NOW, id, address(to)), Err(Error::InProgress));
    stack.connect(NOW, id, address(to)).map(|()| id)
}

#[test]
fn listeners_conflict_where_their_addresses_overlap() {
    let plain = Options::default();
    let (v6_only, reuse_address, reuse_port) = (
        Options { v6_only: true, ..plain },
        Options { reuse_address: true, ..plain },
        Options { reuse_port: true, ..plain },
    );
    for (first, second, options, conflicts) in [
        ("0.0.0.0:80", "127.0.0.1:80", plain, true),
        ("11.0.0.1:80", "127.0.0.1:80", plain, false),
        ("[::]:80", "0.0.0.0:80", plain, true),
        ("[::]:80", "0.0.0.0:80", v6_only, false),
        ("[::ffff:127.0.0.1]:80", "127.0.0.1:80", plain, true),
        ("[::1]:80", "0.0.0.0:80", plain, false),
        ("0.0.0.0:80", "0.0.0.0:80", reuse_address, true),
        ("0.0.0.0:80", "0.0.0.0:80", reuse_port, false),
    ] {
        let stack = &mut stack();
        listen(stack, first, options).unwrap();
        let error = listen(stack, second, options).err();
        assert_eq!(error, conflicts.then_some(Error::AddressInUse), "{first} then {second}");
    }
}

#[test]
fn a_socket_that_has_connected_never_listens_nor_the_reverse() {
    let (stack, nobody) = (&mut stack(), address("127.0.0.1:1"));
    let refused = stack.open(Family::V4, Protocol::Tcp);
    assert_eq!(stack.connect(NOW, refused, nobody), Err(Error::InProgress));
    assert_eq!(stack.connect(NOW, refused, nobody), Err(Error::ConnectionRefused));
    let listener = listen(stack, "127.0.0.1:80", Options::default()).unwrap();
    let client = connect(stack, "127.0.0.1:80").unwrap();
    let (accepted, _) = stack.accept(listener).unwrap();
    for id in [refused, client, accepted] {
        stack.disconnect(NOW, id);
        assert_eq!(stack.listen(id, 1), Err(Error::Invalid));
        assert_eq!(stack.connect(NOW, id, nobody), Err(Error::InProgress));
    }
    stack.disconnect(NOW, listener);
    assert_eq!(stack.connect(NOW, listener, nobody), Err(Error::Invalid));
    assert_eq!(stack.listen(listener, 1), Ok(()));
}

#[test]
fn another_hosts_address_is_not_available() {
    assert_eq!(
        listen(&mut stack(), "11.0.0.2:80", Options::default()),
        Err(Error::AddressNotAvailable)
    );
}

#[test]
fn a_dual_stack_listener_sees_mapped_addresses() {
    let stack = &mut stack();
    let listener = listen(stack, "[::]:80", Options::default()).unwrap();
    let client = connect(stack, "127.0.0.1:80").unwrap();
    let (server, peer) = stack.accept(listener).unwrap();
    assert_eq!(stack.local_address(server), address("[::ffff:127.0.0.1]:80"));
    assert_eq!(
        peer,
        address(&format!("[::ffff:127.0.0.1]:{}", stack.local_address(client).port()))
    );
}

#[test]
fn loopback_delivers_within_the_call() {
    let stack = &mut stack();
    assert_eq!(connect(stack, "11.0.0.1:80"), Err(Error::ConnectionRefused));
    let listener = listen(stack, "0.0.0.0:80", Options::default()).unwrap();
    let client = connect(stack, "11.0.0.1:80").unwrap();
    let (server, _) = stack.accept(listener).unwrap();
    stack.write(NOW, client, b"hello").unwrap();
    stack.close(NOW, client);
    assert_eq!(
        [stack.read(NOW, server), stack.read(NOW, server)],
        [Ok(b"hello".to_vec()), Ok(vec![])]
    );
    assert_eq!(
        [stack.write(NOW, server, b"a"), stack.write(NOW, server, b"b")],
        [Ok(1), Err(Error::BrokenPipe)]
    );
    assert!(!stack.poll_transmit(NOW, Room::ForAll, &mut Vec::new()));
}

#[test]
fn a_fault_loses_no_data() {
    let stack = &mut stack();
    let listener = listen(stack, "0.0.0.0:80", Options::default()).unwrap();
    let client = connect(stack, "127.0.0.1:80").unwrap();
    let (server, _) = stack.accept(listener).unwrap();
    assert_eq!(stack.send(NOW, client, 5, SendFlags::default(), |_| Err(Fault)), Err(Error::Fault));
    stack.write(NOW, client, b"hello").unwrap();
    assert_eq!(stack.receive(NOW, server, 5, None, |_| Err(Fault)), Err(Error::Fault));
    assert_eq!(stack.read(NOW, server).unwrap(), b"hello");
}

#[test]
fn listeners_on_one_port_share_its_connections() {
    let stack = &mut stack();
    let options = Options { reuse_port: true, ..Options::default() };
    let listeners = [(); 4].map(|()| listen(stack, "0.0.0.0:80", options).unwrap());
    (0..400).for_each(|_| _ = connect(stack, "127.0.0.1:80").unwrap());
    let queued = listeners.map(|listener| stack.tcp_info(NOW, listener).unacknowledged);
    assert!(queued.iter().all(|count| (70..130).contains(count)), "{queued:?}");
}

#[test]
fn loopback_reuses_ports_in_time_wait() {
    let stack = &mut stack();
    let listener = listen(stack, "0.0.0.0:80", Options::default()).unwrap();
    for _ in 0..40_000 {
        let client = connect(stack, "127.0.0.1:80").unwrap();
        let (server, _) = stack.accept(listener).unwrap();
        stack.close(NOW, client);
        stack.close(NOW, server);
    }
}

#[test]
fn chosen_ports_are_distinct() {
    let stack = &mut stack();
    let ports: BTreeSet<_> = (0..3000)
        .map(|_| {
            let id = bound(stack, Protocol::Udp, address("0.0.0.0:0"));
            stack.local_address(id).port()
        })
        .collect();
    assert_eq!(ports.len(), 3000);
    assert!(ports.iter().all(|port| (32_768..61_000).contains(port)));
}

#[test]
fn each_address_has_all_the_ephemeral_ports() {
    let stack = &mut stack();
    let mut bind = |at| {
        let id = stack.open(Family::V4, Protocol::Tcp);
        stack.bind(id, address(at))
    };
    (32_768..=60_999).for_each(|_| bind("127.0.0.2:0").unwrap());
    assert_eq!(bind("127.0.0.2:0"), Err(Error::AddressInUse));
    assert_eq!(bind("0.0.0.0:0"), Err(Error::AddressInUse));
    assert_eq!(bind("127.0.0.3:0"), Ok(()));
}

#[test]
fn a_raw_socket_of_ipv6_takes_no_mapped_address() {
    let stack = &mut stack();
    let raw = stack.open_raw(Family::V6, tidelock_net::wire::ICMPV6);
    assert_eq!(stack.bind(raw, address("[::ffff:127.0.0.1]:0")), Err(Error::AddressNotAvailable));
}
