//! A NAT against what Linux's did with the same random forwards and packets. `tests/programs/routes/random_nat.py` has made
//! the record, and says how to read it. `tests/tests/routes_on_linux.rs` checks it against this machine's Linux.

use std::net::SocketAddr;

use tidelock_net::wire::{self, Fragment, IpHeader};
use tidelock_net::{Family, Outside, Protocol};
use tidelock_protocol::record::Record;
use tidelock_protocol::world::network::NatPlan;
use tidelock_protocol::{Envelope, HostId, Span};

use crate::nats::{CONE, INSIDE, NAT, SERVER, behind};
use crate::support::{Bytes, Network};

const RECORD: &str = include_str!("../../../../tests/programs/routes/random_nat.linux");
const STEP: Span = Span::from_millis(100);
const SYN: u8 = 0x02;
const ACK: u8 = 0x10;

/// A packet's source and destination.
type Ends = [SocketAddr; 2];

#[derive(Default)]
struct Capture(Vec<Vec<u8>>);

impl Outside for Capture {
    fn send(&mut self, _: Envelope, packet: &[u8]) {
        self.0.push(packet.into());
    }

    fn record(&mut self, _: &Record) {}
}

fn host_of(internal_port: u16) -> usize {
    INSIDE[usize::from(internal_port == 5002)]
}

/// Adds a forward by UPnP, or deletes it.
pub fn ask(network: &mut Network, action: &str, protocol: &str, [external, internal]: [u16; 2]) {
    let (host, now) = (host_of(internal), network.now);
    let body = format!(
        "<NewExternalPort>{external}</NewExternalPort><NewProtocol>{}</NewProtocol>\
         <NewInternalPort>{internal}</NewInternalPort><NewInternalClient>{}</NewInternalClient>",
        protocol.to_uppercase(),
        network.v4(host, 0).ip(),
    );
    let stack = network.stack(host);
    let (id, gateway) =
        (stack.open(Family::V4, Protocol::Tcp), stack.routing().attachment().gateway);
    stack.connect(now, id, (gateway, 5000).into()).unwrap_err();
    network.run_for(STEP);
    let request = format!("POST /control HTTP/1.1\r\nSOAPAction: \"urn#{action}\"\r\n\r\n{body}");
    network.stack(host).write(now + STEP, id, request.as_bytes()).unwrap();
    network.run_for(STEP);
    let answer = network.stack(host).read(now + STEP * 2, id).unwrap();
    assert!(answer.starts_with(b"HTTP/1.1 200"), "{}", answer.escape_ascii());
}

fn packets(protocol: &str, [from, to]: Ends, flags: u8, size: u16, mtu: usize) -> Vec<Vec<u8>> {
    let mut payload = [from.port(), to.port()].map(u16::to_be_bytes).concat();
    if protocol == "tcp" {
        payload.extend([0; 8].into_iter().chain([5 << 4, flags]).chain([0; 6]));
    } else {
        payload.extend((8 + size).to_be_bytes());
        payload.resize(8 + usize::from(size), 0);
    }
    let header = IpHeader {
        source: from.ip(),
        destination: to.ip(),
        protocol: if protocol == "tcp" { wire::TCP } else { wire::UDP },
        traffic_class: 0,
        hop_limit: 64,
        fragment: None,
        may_fragment: true,
    };
    let joined = |(header, piece): (IpHeader, &[u8])| {
        let mut packet = Vec::new();
        header.emit(&mut packet, piece.len());
        [&packet, piece].concat()
    };
    if header.bytes() + payload.len() <= mtu {
        return vec![joined((header, &payload))];
    }
    let whole = Fragment { identification: 1, offset_bytes: 0, more: false };
    wire::fragments(header, whole, &payload, mtu).map(joined).collect()
}

/// Returns the ends of what the NAT sends on, and the lengths of its fragments.
fn cross(network: &mut Network, sent: &[Vec<u8>]) -> Option<(Ends, Vec<usize>)> {
    let source = network.world.host_at(IpHeader::parse(&sent[0])?.0.source)?;
    let envelope =
        Envelope { arrival: network.now, sequence: 0, source, destination: HostId(NAT as u32) };
    let mut capture = Capture::default();
    for packet in sent {
        network.nodes[NAT].arrive(envelope, packet, &mut capture);
    }
    network.now += STEP;
    network.nodes[NAT].advance(network.now, &mut capture);
    let (header, payload) = IpHeader::parse(capture.0.first()?)?;
    let port = |at: usize| u16::from_be_bytes([payload[at], payload[at + 1]]);
    let ends = [(header.source, port(0)).into(), (header.destination, port(2)).into()];
    Some((ends, capture.0.iter().map(Vec::len).collect()))
}

fn exchange(network: &mut Network, words: &[&str]) -> String {
    let [way, protocol, from, to, age, size, mtu] = *words else { panic!("{words:?}") };
    let [from, to, size, mtu] = [from, to, size, mtu].map(|word| word.parse::<u16>().unwrap());
    let ends = match way {
        "in" => [network.v4(SERVER, from), network.v4(NAT, to)],
        _ => [network.v4(host_of(from), from), network.v4(SERVER, to)],
    };
    let [asks, answers] = if age == "new" { [SYN, SYN | ACK] } else { [ACK; 2] };
    let request = cross(network, &packets(protocol, ends, asks, size, mtu.into()));
    let Some(([source, destination], lengths)) = request else { return "nothing".into() };
    let answer = cross(network, &packets(protocol, [destination, source], answers, 0, mtu.into()));
    let Some((answer, _)) = answer else { return "no answer".into() };
    let is_another = way == "in" && source.port() != from;
    let shown = if is_another { "another".into() } else { source.port().to_string() };
    let [back_from, back_to] = answer.map(|end| end.port());
    format!("{shown} to {} in {lengths:?}, answer {back_from} to {back_to}", destination.port())
}

#[test]
fn random_forwards_and_packets_are_translated_as_on_linux() {
    let seeds = Vec::from_iter(RECORD.split("seed ").skip(1));
    assert!(seeds.len() >= 20);
    for seed in seeds {
        let plan = NatPlan { has_upnp: true, udp_timeout: CONE.tcp_timeout, ..CONE };
        let (network, mut internal_ports) = (&mut behind(plan), [0; 1 << 13]);
        for line in seed.lines().skip(1) {
            let (request, on_linux) = line.split_once(" => ").unwrap_or((line, ""));
            let words = Vec::from_iter(request.split(' '));
            let external: u16 = words[2].parse().unwrap();
            let internal = &mut internal_ports[usize::from(external)];
            match words[0] {
                "forward" => {
                    *internal = words[3].parse().unwrap();
                    ask(network, "AddPortMapping", words[1], [external, *internal]);
                }
                "unforward" => ask(network, "DeletePortMapping", words[1], [external, *internal]),
                _ => {
                    assert_eq!(
                        exchange(network, &words),
                        on_linux,
                        "at `{request}` of seed {seed:.2}"
                    )
                }
            }
        }
    }
}
