//! What to do when two nodes can't reach each other, while a third reaches both.
//!
//! Ceph never settles that. Each of the two says that the other is dead, and the third that both are
//! alive, so writes wait for ever. One of the two therefore stands aside: it pauses its daemons until
//! the link works again, or the other is gone. To the gate that is a pause like any other, so a
//! wrong decision here costs time and nothing else.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::net::{Ipv4Addr, TcpStream};
use std::thread::sleep;
use std::time::{Duration, Instant};

use super::plan::{MONITOR_PORT, OSD_PORTS, Plan};
use super::port::{Question, TIMEOUT};
use super::status::{Published, Stage, Status};

const PERIOD: Duration = Duration::from_millis(300);
/// A node changes its mind only when this many looks in a row say so, over at least [`PATIENCE`]. What
/// others say of a node that has just gone silent is out of date for a moment.
const LOOKS: u32 = 4;
const PATIENCE: Duration = Duration::from_secs(4);

/// Keeps [`Status::osd_ports`], [`Status::reaches`] and [`Status::yields_to`] true.
pub fn keep(plan: &Plan, me: usize, status: &Published) -> ! {
    let (mut doubts, mut last_sure) = (0, Instant::now());
    loop {
        let osd_ports = osd_ports(plan.nodes[me]).unwrap_or_default();
        status.change(|status| status.osd_ports = osd_ports);
        let mut nodes = plan.ask_all(|node| look_at(plan, node));
        status.change(|status| status.reaches = reached(&nodes));
        nodes[me] = Some(status.get());
        let peer = peer_to_yield_to(me, &nodes).map(|peer| plan.nodes[peer]);
        if peer.is_some() != status.get().yields_to.is_some() {
            doubts += 1;
        } else {
            (doubts, last_sure) = (0, Instant::now());
        }
        if doubts == 0 || doubts >= LOOKS && last_sure.elapsed() >= PATIENCE {
            status.change(|status| status.yields_to = peer);
            (doubts, last_sure) = (0, Instant::now());
        }
        sleep(PERIOD);
    }
}

/// The kernel takes connections for paused daemons too, so only their node can tell that it hangs.
fn is_working(node: &Status) -> bool {
    node.stage >= Stage::CaughtUp && !node.is_hung
}

fn reached(nodes: &[Option<Status>]) -> u16 {
    let working = (0..nodes.len()).filter(|&it| nodes[it].as_ref().is_some_and(is_working));
    working.map(|node| 1 << node).sum()
}

/// A firewall may let the status through and not Ceph, so a working node counts as silent unless its
/// daemons take a connection too. If they are down for everybody, that breaks no link.
fn look_at(plan: &Plan, node: usize) -> io::Result<Status> {
    let status: Status = plan.ask(node, Question::Status)?;
    let ports = status.osd_ports.into_iter().flatten().chain([MONITOR_PORT]);
    for port in ports.filter(|_| is_working(&status)) {
        TcpStream::connect_timeout(&(plan.nodes[node], port).into(), TIMEOUT)?;
    }
    Ok(status)
}

/// The OSD takes the first that are free, and moves to others whenever it was wrongly given up.
fn osd_ports(address: Ipv4Addr) -> io::Result<[Option<u16>; 4]> {
    let ours = format!(" {:08X}:", u32::from_ne_bytes(address.octets()));
    let sockets = BufReader::new(File::open("/proc/self/net/tcp")?).lines().map_while(Result::ok);
    // Those that listen come first.
    let listeners = sockets.skip(1).take_while(|line| line.contains(":0000 0A "));
    let port = |line: String| u16::from_str_radix(line.split_once(&ours)?.1.get(..4)?, 16).ok();
    let mut ports = listeners.filter_map(port).filter(|port| OSD_PORTS.contains(port));
    Ok(std::array::from_fn(|_| ports.next()))
}

/// Of the two ends of a broken link, one that is still returning yields. Or else that with more broken
/// links does, or else the later in the plan. `nodes` is what they answered to this one.
fn peer_to_yield_to(me: usize, nodes: &[Option<Status>]) -> Option<usize> {
    let reach = |peer: usize| {
        let others = nodes.iter().enumerate().filter(move |&(index, _)| index != peer);
        others.filter_map(move |(_, node)| Some(node.as_ref()?.reaches >> peer & 1 == 1))
    };
    let is_reached = |node| reach(node).any(|it| it);
    // A link may also refuse new connections in one direction alone.
    let is_lost = |&peer: &usize| {
        peer != me
            && is_reached(peer)
            && nodes[peer].is_none_or(|it| it.reaches >> me & 1 == 0 && is_reached(me))
    };
    let lost: Vec<usize> = (0..nodes.len()).filter(is_lost).collect();
    let is_returning = nodes[me].is_none_or(|it| it.stage < Stage::CaughtUp);
    let broken_links = |peer| reach(peer).filter(|it| !it).count().max(1);
    lost.iter().copied().find(|&peer| is_returning || (lost.len(), me) > (broken_links(peer), peer))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn yielding(count: usize, dead: &[usize], broken: &[(usize, usize)]) -> Vec<usize> {
        let both_ways = broken.iter().flat_map(|&(one, other)| [(one, other), (other, one)]);
        yielding_one_way(count, dead, &both_ways.collect::<Vec<_>>())
    }

    fn yielding_one_way(count: usize, dead: &[usize], broken: &[(usize, usize)]) -> Vec<usize> {
        let works = |from, to| !dead.contains(&to) && !broken.contains(&(from, to));
        let status = |node| {
            let reaches = (0..count).filter(|&peer| works(node, peer)).map(|it| 1 << it).sum();
            Status { stage: Stage::Serving, reaches, ..Status::default() }
        };
        let look = |me| Vec::from_iter((0..count).map(|it| works(me, it).then(|| status(it))));
        let yields = |me: &usize| !dead.contains(me) && peer_to_yield_to(*me, &look(*me)).is_some();
        (0..count).filter(yields).collect()
    }

    #[test]
    fn one_end_of_any_broken_link_yields() {
        for count in 3..=9 {
            for (low, high) in (0..count).flat_map(|high| (0..high).map(move |low| (low, high))) {
                assert_eq!(yielding(count, &[], &[(low, high)]), [high]);
                assert_eq!(yielding_one_way(count, &[], &[(low, high)]), [high]);
                assert_eq!(yielding_one_way(count, &[], &[(high, low)]), [high]);
            }
        }
        assert_eq!(yielding(5, &[0], &[(1, 2)]), [2]);
    }

    #[test]
    fn a_node_with_several_broken_links_yields_alone() {
        assert_eq!(yielding(5, &[], &[(0, 2), (0, 3), (0, 4)]), [0]);
        assert_eq!(yielding(5, &[], &[(0, 1), (1, 2)]), [1]);
    }

    #[test]
    fn nobody_yields_to_a_node_whose_disk_hangs() {
        for is_hung in [false, true] {
            let sound = Status { stage: Stage::Serving, ..Status::default() };
            let first = Status { is_hung, ..sound };
            let seeing = |nodes: [_; 3]| Some(Status { reaches: reached(&nodes), ..sound });
            let second = seeing([None, Some(sound), Some(sound)]);
            let third = seeing([Some(first), Some(sound), Some(sound)]);
            assert_eq!(peer_to_yield_to(1, &[None, second, third]), (!is_hung).then_some(0));
        }
    }

    #[test]
    fn nobody_yields_to_a_node_that_is_dead_or_cut_off_from_all() {
        assert_eq!(yielding(3, &[], &[]), [0; 0]);
        assert_eq!(yielding(3, &[0], &[]), [0; 0]);
        assert_eq!(yielding(3, &[1], &[(1, 2)]), [0; 0]);
        assert_eq!(yielding(3, &[], &[(0, 1), (0, 2)]), [0; 0]);
    }
}
