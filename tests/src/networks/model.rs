//! A random network with random faults, and what the documentation says that they mean. It uses none
//! of Tidelock's own code, so that it can be its judge. Times are in nanoseconds.

use std::ops::Range;

use fastrand::Rng;
use serde_json::{Value, json};

pub const SECOND: u64 = 1_000_000_000;
const RATES: [u64; 7] = [64_001, 999_983, 1_000_000, 10_000_000, 123_456_789, SECOND, 100 * SECOND];

/// What a host has a value of, and a `link` fault can replace.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug)]
pub enum Property {
    Latency,
    Up,
    Down,
}

impl Property {
    const ALL: [Self; 3] = [Self::Latency, Self::Up, Self::Down];

    fn draw(self, random: &mut Rng) -> u64 {
        if self == Self::Latency { delay(random) } else { RATES[random.usize(..RATES.len())] }
    }

    fn write(self, value: u64, into: &mut Value) {
        let (key, unit) =
            [("latency", "ns"), ("bandwidth_up", "bit"), ("bandwidth_down", "bit")][self as usize];
        into[key] = format!("{value}{unit}").into();
    }
}

struct Host {
    node: usize,
    /// By [`Property`].
    values: [u64; 3],
}

pub struct Network {
    pub scenario: Value,
    hosts: Vec<Host>,
    /// The latency between each two nodes.
    routes: Vec<Vec<u64>>,
    /// In order of their starts.
    changes: Vec<(Range<u64>, usize, Property, u64)>,
    partitions: Vec<(Range<u64>, usize)>,
    /// The host that is a NAT, if there is one.
    nat: Option<usize>,
}

impl Network {
    /// Its hosts are `h0`, `h1` and so on, and have no processes yet.
    pub fn draw(random: &mut Rng) -> Self {
        // `programs/peers.h` counts from this date, and a network with a graph may get Shadow's.
        let general = json!({ "seed": random.u32(..), "date": "2027-01-01" });
        let scenario = json!({ "general": general, "faults": [] });
        let mut network = Self {
            scenario,
            hosts: vec![],
            routes: vec![vec![0]],
            changes: vec![],
            partitions: vec![],
            nat: None,
        };
        let defaults = match random.usize(..4) {
            0 => vec![[500_000, SECOND, SECOND]],
            kind => network.draw_graph(random, [1, 2, 5][kind - 1]),
        };
        for index in 0..random.usize(2..=6) {
            let node = random.usize(..defaults.len());
            let mut values = defaults[node];
            let mut host =
                json!({ "ip_addr": format!("11.0.0.{}", index + 1), "network_node_id": node });
            for property in Property::ALL {
                if random.u8(..10) < 6 {
                    values[property as usize] = property.draw(random);
                    property.write(values[property as usize], &mut host);
                }
            }
            if random.u8(..10) < 3 {
                host["jitter"] = format!("{}ns", delay(random)).into();
            }
            if random.u8(..10) < 2 {
                host["loss"] = "3%".into();
            }
            network.scenario["hosts"][format!("h{index}")] = host;
            network.hosts.push(Host { node, values });
        }
        network
    }

    /// Gives some hosts other queues, Reno or another LAN. Call it before any faults are drawn.
    ///
    /// Two things come only if streams `may_break`. The last host may become a NAT, and nothing can
    /// connect to those behind it. And the slowest downlinks may get a queue that isn't fair, where
    /// other flows can keep a handshake out, or make it wait, for longer than TCP's patience.
    pub fn draw_attachments(&mut self, seed: u64, may_break: bool) {
        let random = &mut Rng::with_seed(!seed);
        let last = self.hosts.len() - 1;
        self.nat = (may_break && last >= 2 && random.bool()).then_some(last);
        for index in self.hosts() {
            let host = &mut self.scenario["hosts"][format!("h{index}")];
            draw_attachment(random, host);
            if !may_break && self.hosts[index].values[Property::Down as usize] == RATES[0] {
                host["queue"] = Value::Null;
            }
            if self.nat == Some(index) {
                host["nat"] = draw_nat(random);
            } else if self.nat.is_some() && index > 0 && random.u8(..3) > 0 {
                host["behind"] = format!("h{last}").into();
            }
        }
    }

    /// Returns the values that each node gives its hosts.
    fn draw_graph(&mut self, random: &mut Rng, nodes: usize) -> Vec<[u64; 3]> {
        let (is_directed, is_shortest) = (random.bool(), random.u8(..10) < 7);
        let mut gml = format!("graph [ directed {} ", u8::from(is_directed));
        let defaults = Vec::from_iter(
            (0..nodes).map(|_| [0, Property::Up.draw(random), Property::Down.draw(random)]),
        );
        for (id, [_, up, down]) in defaults.iter().enumerate() {
            gml += &format!(
                r#"node [ id {id} host_bandwidth_up "{up} bit" host_bandwidth_down "{down} bit" ] "#
            );
        }
        let pairs = || (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
        let mut routes = vec![vec![u64::MAX; nodes]; nodes];
        for (from, to) in pairs() {
            for _ in 0..random.u8(1..=2) {
                let (latency, jitter) =
                    (delay(random), if random.u8(..8) == 0 { delay(random) } else { 0 });
                gml += &format!(
                    r#"edge [ source {from} target {to} latency "{latency} ns" jitter "{jitter} ns" ] "#
                );
                routes[from][to] = routes[from][to].min(latency);
                if !is_directed {
                    routes[to][from] = routes[to][from].min(latency);
                }
            }
        }
        // Floyd and Warshall's algorithm, but a node reaches itself only by its own loop.
        for via in (0..nodes).filter(|_| is_shortest) {
            for (from, to) in pairs().filter(|(from, to)| from != to) {
                routes[from][to] = routes[from][to].min(routes[from][via] + routes[via][to]);
            }
        }
        self.routes = routes;
        self.scenario["network"] = json!({ "use_shortest_path": is_shortest, "graph": { "type": "gml", "inline": gml + "]" } });
        defaults
    }

    /// Adds faults of the links and of the `others` kinds. Each starts `within`, and lasts up to `longest`.
    pub fn draw_faults(
        &mut self,
        random: &mut Rng,
        within: Range<u64>,
        longest: u64,
        others: &[&str],
    ) {
        let mut starts = Vec::from_iter((0..random.u8(..=16)).map(|_| random.u64(within.clone())));
        starts.sort_unstable();
        starts.dedup();
        for start in starts {
            let (host, shift) =
                (random.usize(..self.hosts.len()), [0, 0, 4, 12][random.usize(..4)]);
            let during = start..start + random.u64(1..=longest >> shift);
            let mut fault = link_fault(&during, host);
            match random.usize(..7 + others.len()) {
                kind @ 0..3 => {
                    let (property, value) = (Property::ALL[kind], Property::ALL[kind].draw(random));
                    property.write(value, &mut fault);
                    self.changes.push((during, host, property, value));
                }
                3 => (fault["duplication"], fault["reordering"]) = ("40%".into(), "40%".into()),
                4 => fault["jitter"] = format!("{}ns", random.u64(..2 * longest)).into(),
                5 => fault["loss"] = format!("{}%", random.u8(1..60)).into(),
                6 => {
                    fault["do"] = "partition".into();
                    self.partitions.push((during, host));
                }
                // A NAT has no process to pause or to kill.
                _ if self.nat == Some(host) => fault["do"] = "crash".into(),
                other => fault["do"] = others[other - 7].into(),
            }
            self.scenario["faults"].as_array_mut().expect("a list").push(fault);
        }
        self.draw_aimed_faults(
            &mut Rng::with_seed(!random.get_seed()),
            within,
            longest,
            others.contains(&"crash"),
        );
    }

    /// Adds faults of a pair, of some ports or of a connection. None makes a link faster, so the model needn't know them.
    fn draw_aimed_faults(
        &mut self,
        random: &mut Rng,
        within: Range<u64>,
        longest: u64,
        may_reset: bool,
    ) {
        for _ in 0..random.u8(..=4) {
            let (start, host) = (random.u64(within.clone()), random.usize(self.hosts()));
            let mut fault = link_fault(&(start..start + random.u64(1..=longest)), host);
            match random.u8(..3) {
                0 => fault["peers"] = format!("h{}", (host + 1) % self.hosts.len()).into(),
                1 => fault["ports"] = format!("{}..65535", random.u16(1..)).into(),
                _ => fault["connection"] = random.u8(1..).into(),
            }
            fault["direction"] = [None, Some("in"), Some("out")][random.usize(..3)].into();
            match random.u8(..5 + u8::from(may_reset)) {
                0 => fault["latency"] = format!("{}ns", random.u64(..longest)).into(),
                1 => (fault["duplication"], fault["reordering"]) = ("40%".into(), "40%".into()),
                2 => (fault["loss"], fault["jitter"]) = ("20%".into(), "20ms".into()),
                3 => fault["do"] = "hold".into(),
                4 => fault["do"] = "firewall".into(),
                _ => {
                    (fault["do"], fault["for"], fault["direction"]) =
                        ("reset".into(), Value::Null, Value::Null)
                }
            }
            self.scenario["faults"].as_array_mut().expect("a list").push(fault);
        }
    }

    /// Has one link's rate change again and again from `start` on, so that packets meet the changes.
    pub fn draw_flapping(&mut self, random: &mut Rng, start: u64) {
        let (host, link) = (random.usize(self.hosts()), Property::ALL[random.usize(1..3)]);
        for start in (start..).step_by(2_000_000).take(100) {
            let (during, rate) = (start..start + random.u64(1..4_000_000), link.draw(random));
            let mut fault = link_fault(&during, host);
            link.write(rate, &mut fault);
            self.changes.push((during, host, link, rate));
            self.scenario["faults"].as_array_mut().expect("a list").push(fault);
        }
        self.changes.sort_by_key(|(during, ..)| during.start);
    }

    /// Has each host run `program` until `stop_s`, given its index, the number of hosts and `more`.
    pub fn populate(&mut self, program: &str, more: &str, stop_s: u64) {
        self.scenario["general"]["stop_time"] = format!("{stop_s}s").into();
        for index in self.guests() {
            let arguments = format!("{index} {} {more}", self.hosts.len());
            self.scenario["hosts"][format!("h{index}")]["processes"] =
                json!([{ "path": program, "args": arguments, "expected_final_state": "running" }]);
        }
    }

    /// In half of the seeds, until `end_s`. Call it after the other draws, which it then leaves alone.
    pub fn draw_chaos(&mut self, random: &mut Rng, end_s: u64, with_failures: bool) {
        let may_fail = self.hosts().filter(|_| with_failures).map(|index| format!("h{index}"));
        let chaos = json!({
            "between": format!("10ms..{end_s}s"),
            "longest_delay": (["10ms", "100ms", "1s"][random.usize(..3)]),
            "longest_outage": "1s",
            // The guests' clocks are witnesses.
            "without": ["clock_jump", "clock_skew"],
            "may_fail": Vec::from_iter(may_fail),
        });
        if random.bool() {
            self.scenario["chaos"] = chaos;
        }
    }

    pub fn hosts(&self) -> Range<usize> {
        0..self.hosts.len()
    }

    /// The hosts that run a program.
    pub fn guests(&self) -> Range<usize> {
        0..self.nat.unwrap_or(self.hosts.len())
    }

    /// The least latency of the direct way, and of the one through the NAT, at any time within `span`.
    pub fn least_latency(&self, from: usize, to: usize, span: Range<u64>) -> u64 {
        let hop = |from, to| {
            self.moments(span.clone())
                .map(|at| self.latency(from, to, at))
                .min()
                .unwrap_or_default()
        };
        self.nat.map_or(u64::MAX, |nat| hop(from, nat) + hop(nat, to)).min(hop(from, to))
    }

    /// Of two faults that overlap, the later wins.
    pub fn value(&self, host: usize, property: Property, at: u64) -> u64 {
        let in_force =
            self.changes.iter().rfind(|it| it.0.contains(&at) && (it.1, it.2) == (host, property));
        in_force.map_or(self.hosts[host].values[property as usize], |change| change.3)
    }

    pub fn latency(&self, from: usize, to: usize, at: u64) -> u64 {
        let [first, last] = [from, to].map(|host| self.value(host, Property::Latency, at));
        first + self.routes[self.hosts[from].node][self.hosts[to].node] + last
    }

    pub fn is_cut_off(&self, host: usize, at: u64) -> bool {
        self.partitions.iter().any(|(during, cut)| *cut == host && during.contains(&at))
    }

    /// The start of `span`, and each time within it at which a value may change.
    pub fn moments(&self, span: Range<u64>) -> impl Iterator<Item = u64> {
        let edges = self.changes.iter().flat_map(|(during, ..)| [during.start, during.end]);
        [span.start].into_iter().chain(edges.filter(move |edge| span.contains(edge)))
    }
}

/// Gives a host's settings a random queue, congestion control and LAN, or leaves them the defaults.
pub fn draw_attachment(random: &mut Rng, host: &mut Value) {
    let limit = [json!(4), json!(50), json!(1000), json!("20 KiB")][random.usize(..4)].clone();
    match random.u8(..4) {
        0 => host["queue"] = json!({ "type": "fifo", "limit": limit }),
        1 => host["queue"] = json!({ "type": "codel", "limit": limit }),
        _ => {}
    }
    if random.bool() {
        host["congestion_control"] = "reno".into();
    }
    if random.u8(..5) == 0 {
        host["lan"] = ["other", "none"][random.usize(..2)].into();
    }
}

pub fn draw_nat(random: &mut Rng) -> Value {
    let mut one_of = |choices: &[&'static str]| choices[random.usize(..choices.len())];
    let dependences = ["endpoint_independent", "address_dependent", "address_and_port_dependent"];
    json!({
        "mapping": one_of(&dependences),
        "filtering": one_of(&dependences),
        "ports": one_of(&["preserve", "sequential", "random"]),
        "udp_timeout": one_of(&["1ms", "300ms", "2min"]),
        "tcp_timeout": one_of(&["1s", "2h"]),
        "unsolicited": one_of(&["drop", "reject"]),
        "hairpinning": random.bool(),
    })
}

fn link_fault(during: &Range<u64>, host: usize) -> Value {
    let [at, lasts] = [during.start, during.end - during.start].map(|time| format!("{time}ns"));
    json!({ "do": "link", "at": at, "for": lasts, "hosts": format!("h{host}") })
}

fn delay(random: &mut Rng) -> u64 {
    [1, 999, 10_000, 1_000_000, 5_000_000, 300_000_000, random.u64(1..SECOND / 10)]
        [random.usize(..7)]
}
