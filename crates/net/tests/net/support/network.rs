//! Nodes joined as the engine joins them, in one process.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};

use tidelock_net::{Node, Outside, Stack};
use tidelock_protocol::record::{Crossing, Dropped, Record};
use tidelock_protocol::world::network::NetworkPlan;
use tidelock_protocol::world::{Conditions, HostEntry, HostPlan, Link, World, WorldBuilder};
use tidelock_protocol::{Envelope, HostId, Instant, Span};

pub fn link(latency_millis: u64, megabits: u64) -> Conditions {
    let rate = megabits * 1_000_000;
    Conditions::clean(
        Span::from_millis(latency_millis),
        Link { up_bits_per_second: rate, down_bits_per_second: rate },
    )
}

/// A packet on one direction of a link.
pub struct Carried {
    pub bytes: usize,
    pub crossing: Crossing,
}

#[derive(Default)]
pub struct Wires {
    in_flight: BTreeMap<(Instant, HostId, u64), (Envelope, Vec<u8>)>,
    /// Of all packets that are sent, counting from zero, those to lose.
    pub doomed: Vec<usize>,
    pub sent: usize,
    pub dropped: Vec<Dropped>,
    /// If set, these fill with every host's crossings.
    pub uplinks: Option<Vec<Carried>>,
    pub downlinks: Option<Vec<Carried>>,
}

impl Outside for Wires {
    fn send(&mut self, envelope: Envelope, packet: &[u8]) {
        if !self.doomed.contains(&self.sent) {
            self.in_flight.insert(envelope.order(), (envelope, packet.to_vec()));
        }
        self.sent += 1;
    }

    fn record(&mut self, record: &Record) {
        let (log, bytes, crossing, dropped) = match record {
            Record::Sent(sent) => (&mut self.uplinks, sent.packet.length(), sent.up, sent.dropped),
            Record::Received(got) => {
                (&mut self.downlinks, got.length.into(), got.down, got.dropped)
            }
            Record::Event(_) => return,
            other => panic!("a node recorded {other:?}"),
        };
        self.dropped.extend(dropped);
        if let Some((log, crossing)) = log.as_mut().zip(crossing) {
            log.push(Carried { bytes, crossing });
        }
    }
}

/// Host `n` is called `hostN`, and has the address `11.0.0.1` plus `n`.
pub struct Network {
    pub now: Instant,
    pub world: World<'static>,
    pub nodes: Vec<Node<'static>>,
    pub wires: Wires,
}

impl Network {
    pub fn new(seed: u64, links: &[Conditions]) -> Self {
        Self::with_timelines(seed, &links.iter().map(std::slice::from_ref).collect::<Vec<_>>())
    }

    pub fn with_timelines(seed: u64, timelines: &[&[Conditions]]) -> Self {
        Self::build(seed, timelines, &vec![NetworkPlan::default(); timelines.len()])
    }

    pub fn with_plans(seed: u64, hosts: &[(Conditions, NetworkPlan)]) -> Self {
        let timelines = Vec::from_iter(hosts.iter().map(|host| std::slice::from_ref(&host.0)));
        Self::build(seed, &timelines, &Vec::from_iter(hosts.iter().map(|host| host.1.clone())))
    }

    fn build(seed: u64, timelines: &[&[Conditions]], plans: &[NetworkPlan]) -> Self {
        let mut builder = WorldBuilder::new(seed, Instant::NEVER);
        for (index, timeline) in (0..).zip(timelines) {
            let plan = HostPlan {
                name: format!("host{index}"),
                network: plans[usize::from(index)].clone(),
                ..HostPlan::default()
            };
            builder.add_host(HostEntry {
                plan: &plan,
                address: Ipv4Addr::new(11, 0, 0, 1 + index),
                node: 0,
                timeline,
            });
        }
        let world = World::new(builder.build().leak()).unwrap();
        let nodes =
            world.hosts().map(|host| Node::new(world, host, &plans[host.index()])).collect();
        Self { now: Instant::ZERO, world, nodes, wires: Wires::default() }
    }

    pub fn stack(&mut self, host: usize) -> &mut Stack {
        &mut self.nodes[host].stack
    }

    pub fn v4(&self, host: usize, port: u16) -> SocketAddr {
        SocketAddr::new(self.world.ipv4(HostId(host as u32)).into(), port)
    }

    pub fn v6(&self, host: usize, port: u16) -> SocketAddr {
        SocketAddr::new(self.world.ipv6(HostId(host as u32)).into(), port)
    }

    /// Goes to the next event, unless that is after `limit`. Returns the host that it was on.
    pub fn step(&mut self, limit: Instant) -> Option<usize> {
        for node in self.nodes.iter_mut().filter(|node| !node.stack.is_quiet()) {
            node.flush(self.now, &mut self.wires);
        }
        let (deadline, host) = self.nodes.iter().map(Node::next_deadline).zip(0..).min().unwrap();
        let arrival = self.wires.in_flight.keys().next().map_or(Instant::NEVER, |order| order.0);
        if deadline.min(arrival) > limit {
            self.now = limit;
            return None;
        }
        self.now = self.now.max(deadline.min(arrival));
        if deadline <= arrival {
            self.nodes[host].advance(self.now, &mut self.wires);
            return Some(host);
        }
        let (envelope, packet) = self.wires.in_flight.pop_first().unwrap().1;
        self.nodes[envelope.destination.index()].arrive(envelope, &packet, &mut self.wires);
        Some(envelope.destination.index())
    }

    pub fn run_for(&mut self, span: Span) {
        let limit = self.now + span;
        while self.step(limit).is_some() {}
    }
}
