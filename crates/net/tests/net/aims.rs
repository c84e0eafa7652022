//! A fault touches only its target, and only for its time. Random faults strike host 0, and a model that knows
//! nothing of queues or fragments says what becomes of each datagram.
//!
//! Faults begin at the start of a step, datagrams are sent 30 ms into it, and faults end 60 ms into it.

use std::ops::Range;

use tidelock_net::{Family, Protocol, SocketId};
use tidelock_protocol::random::Random;
use tidelock_protocol::world::strike::{Direction, Flows, Peers, Ports};
use tidelock_protocol::world::{HostFault, Impairment};
use tidelock_protocol::{HostId, Instant, Span};

use crate::support::{Bytes, Network, at_millis, bound, link, to};

const STEP_MS: u64 = 100;
const STEPS: u64 = 30;
/// What the links may add.
const SLACK_MS: u64 = 25;

/// In milliseconds, as all times here.
type Time = Range<u64>;

#[derive(Debug)]
struct Plan {
    faults: Vec<(HostFault, Time)>,
    outage: Option<Time>,
}

/// Datagrams that host 0 exchanges with a peer, one in each step.
#[derive(Clone, Copy, Debug)]
struct Stream {
    way: Direction,
    peer: u32,
    port: u16,
    is_v6: bool,
    bytes: usize,
}

fn draw_fault(random: &mut Random) -> HostFault {
    let peers =
        [Peers::ALL, Peers::only(HostId(1)), Peers::only(HostId(2))][random.below(3) as usize];
    let direction = [Direction::In, Direction::Out, Direction::Both][random.below(3) as usize];
    let port = 1 + random.below(3) as u16;
    let ports = if port == 3 { Ports::ALL } else { Ports { first: port, last: port } };
    let flows = Flows { ports, connection: None };
    let latency = Span::from_millis(STEP_MS * (1 + random.below(4)));
    match random.below(7) {
        0 => HostFault::Firewall { peers, direction, flows },
        1 => HostFault::Impair {
            peers,
            direction,
            flows,
            by: Impairment { latency, ..Impairment::default() },
        },
        2 => HostFault::HoldIn,
        3 => HostFault::HoldOut { peers },
        _ => HostFault::Clog { peers, direction, flows },
    }
}

fn draw_time(random: &mut Random, most_steps: u64) -> Time {
    let start = random.below(STEPS - 10) * STEP_MS;
    start..start + random.below(most_steps) * STEP_MS + 60
}

impl Stream {
    fn is_target_of(self, fault: HostFault) -> bool {
        let (peers, direction, flows) = match fault {
            HostFault::HoldIn => (Peers::ALL, Direction::In, Flows::ALL),
            HostFault::HoldOut { peers } => (peers, Direction::Out, Flows::ALL),
            _ => fault.traffic().unwrap(),
        };
        peers.contains(HostId(self.peer))
            && [self.way, Direction::Both].contains(&direction)
            && flows.ports.contains(self.port)
    }

    /// The sender and the receiver.
    fn hosts(self) -> (usize, usize) {
        if self.way == Direction::Out { (0, self.peer as usize) } else { (self.peer as usize, 0) }
    }

    fn destination(self, network: &Network) -> std::net::SocketAddr {
        let address = if self.is_v6 { Network::v6 } else { Network::v4 };
        address(network, self.hosts().1, self.port)
    }

    fn listen(self, network: &mut Network) -> SocketId {
        let address = self.destination(network);
        bound(network.stack(self.hosts().1), Protocol::Udp, address)
    }

    fn send(self, network: &mut Network, step: u8) {
        let (now, destination) = (network.now, self.destination(network));
        let stack = network.stack(self.hosts().0);
        let id = stack.open(if self.is_v6 { Family::V6 } else { Family::V4 }, Protocol::Udp);
        stack.write_datagram(now, id, &vec![step; self.bytes], to(destination)).unwrap();
        stack.close(now, id);
    }
}

impl Plan {
    fn draw(random: &mut Random) -> Self {
        let faults = (0..=random.below(5)).map(|_| (draw_fault(random), draw_time(random, 12)));
        Self {
            faults: faults.collect(),
            outage: (random.below(3) == 0).then(|| draw_time(random, 3)),
        }
    }

    fn in_force(&self, stream: Stream, at: u64) -> impl Iterator<Item = (HostFault, u64)> {
        let aimed = self.faults.iter().filter(move |(fault, _)| stream.is_target_of(*fault));
        aimed.filter(move |(_, time)| time.contains(&at)).map(|(fault, time)| (*fault, time.end))
    }

    /// The last end of the faults in force `at` that time that `holds` picks, or else that time.
    fn after(&self, stream: Stream, at: u64, holds: fn(HostFault) -> bool) -> u64 {
        let ends = self.in_force(stream, at).filter(|&(fault, _)| holds(fault));
        ends.map(|(_, end)| end).max().unwrap_or(at)
    }

    fn delay(&self, stream: Stream, at: u64) -> u64 {
        let added = |(fault, _)| match fault {
            HostFault::Impair { by, .. } => by.latency.as_millis(),
            _ => 0,
        };
        self.in_force(stream, at).map(added).sum()
    }

    /// When the datagram that is sent at `sent` arrives, if it does.
    fn arrival(&self, stream: Stream, sent: u64) -> Option<u64> {
        use HostFault::{Clog, Firewall, HoldIn, HoldOut};
        let passes = |at| {
            let mut faults = self.in_force(stream, at);
            faults.all(|(fault, _)| !matches!(fault, Firewall { .. })).then_some(at)
        };
        let (mut at, mut awaits_delay) = (passes(sent)?, stream.way == Direction::In);
        loop {
            let heard = self.after(stream, at, |fault| fault == HoldIn);
            let mut next = heard;
            if heard == at {
                next = self.after(stream, passes(at)?, |fault| {
                    matches!(fault, Clog { .. } | HoldOut { .. })
                });
                next += u64::from(std::mem::take(&mut awaits_delay)) * self.delay(stream, at);
            }
            if std::mem::replace(&mut at, next) == next {
                break;
            }
        }
        let is_lost = self.outage.as_ref().is_some_and(|down| sent < down.end && down.start <= at);
        (!is_lost).then(|| at + u64::from(stream.way == Direction::Out) * self.delay(stream, at))
    }

    /// For each stream, the steps whose datagrams have arrived, and when.
    fn run(&self, seed: u64, streams: &[Stream]) -> Vec<Vec<(u8, u64)>> {
        let network = &mut Network::new(seed, &[link(1, 1000); 3]);
        let mut sockets = Vec::from_iter(streams.iter().map(|stream| stream.listen(network)));
        let mut arrivals = vec![Vec::new(); streams.len()];
        let outage = self.outage.clone().unwrap_or(u64::MAX..u64::MAX);
        for now in (0..2 * STEPS * STEP_MS).step_by(10) {
            for (fault, time) in self.faults.iter().filter(|(_, time)| time.start == now) {
                network.nodes[0].strike(network.now, *fault, at_millis(time.end));
            }
            if now == outage.start {
                network.nodes[0].crash(network.now);
            } else if now == outage.end {
                network.nodes[0].boot();
            }
            let is_up = |host| host != 0 || !outage.contains(&now);
            for ((stream, socket), arrivals) in streams.iter().zip(&mut sockets).zip(&mut arrivals)
            {
                let (sender, receiver) = stream.hosts();
                if now == outage.end && receiver == 0 {
                    *socket = stream.listen(network);
                }
                if now % STEP_MS == 30 && now < STEPS * STEP_MS && is_up(sender) {
                    stream.send(network, (now / STEP_MS) as u8);
                }
                while is_up(receiver)
                    && let Ok((bytes, incoming)) = network.stack(receiver).read_datagram(*socket)
                {
                    arrivals.push((bytes[0], (incoming.arrival - Instant::ZERO).as_millis()));
                }
            }
            network.run_for(Span::from_millis(10));
        }
        arrivals
    }
}

#[test]
fn each_datagram_meets_the_faults_that_are_aimed_at_it_and_no_others() {
    for seed in 0..300 {
        let random = &mut Random::new(seed, "", "aims");
        let plan = Plan::draw(random);
        let streams = Vec::from_iter((0..8).map(|bits: u32| Stream {
            way: if bits & 1 == 0 { Direction::In } else { Direction::Out },
            peer: 1 + (bits >> 1 & 1),
            port: 1 + (bits >> 2) as u16,
            is_v6: u64::from(bits >> 1 & 1) == seed % 2,
            bytes: [10, 3000][random.below(2) as usize],
        }));
        for (&stream, mut arrivals) in streams.iter().zip(plan.run(seed, &streams)) {
            let due = |step| Some((step, plan.arrival(stream, u64::from(step) * STEP_MS + 30)?));
            let expected = Vec::from_iter((0..STEPS as u8).filter_map(due));
            let delays = |&(fault, _): &_| {
                matches!(fault, HostFault::Impair { .. }) && stream.is_target_of(fault)
            };
            // Holds keep the order, but datagrams pass each other where a delay ends.
            if plan.faults.iter().any(delays) {
                arrivals.sort_unstable();
            }
            let agree = |(&(step, at), &(wanted, due)): (&(u8, u64), &(u8, u64))| {
                step == wanted && (due..due + SLACK_MS).contains(&at)
            };
            assert!(
                arrivals.len() == expected.len() && arrivals.iter().zip(&expected).all(agree),
                "seed {seed}, {stream:?}, {plan:?}\n got {arrivals:?}\n not {expected:?}"
            );
        }
    }
}
