//! The connections worth a look: those that stopped making progress, and the busiest.
//!
//! A program that gives up on a silent connection closes it. So a closed connection is listed too
//! if one of its hosts failed, with the silence that came before the close.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use rayon::prelude::*;
use serde::Serialize;
use tidelock_protocol::record::Dropped;
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_trace::headers::{Tcp, Transport};
use tidelock_trace::{Connection, Endpoint, Filter, Result, Run};

use super::flow::Flow;
use super::host::Scan;

const MAX_STALLED: usize = 60;
const MAX_BUSIEST: usize = 15;
/// A silence counts if it is this much longer than two round trips.
const LEAST_SILENCE: Span = Span::from_secs(1);
/// A diagram shows so many packets up to the last progress, and so many after it.
const PACKETS_BEFORE: usize = 20;
const PACKETS_AFTER: usize = 14;

#[derive(Serialize)]
pub struct Connections {
    total: usize,
    total_stalled: usize,
    stalled: Vec<Shown>,
    busiest: Vec<Shown>,
}

#[derive(Clone, Serialize)]
struct Shown {
    /// The one that opened it is first.
    ends: [End; 2],
    opened_ns: Instant,
    progressed_ns: Instant,
    silence_ns: Span,
    closed_ns: Option<Instant>,
    is_suspect: bool,
    packets: Vec<Arrow>,
}

#[derive(Clone, Serialize)]
struct End {
    host: HostId,
    port: u16,
    bytes: u64,
    retransmissions: u64,
    needs: Option<String>,
}

#[derive(Clone, Serialize)]
struct Arrow {
    /// Which end sent it.
    from: usize,
    sent_ns: Instant,
    delivered_ns: Option<Instant>,
    dropped: Option<&'static str>,
    label: String,
}

impl Connections {
    pub fn choose(run: &Run, scans: &[Scan], suspects: &BTreeMap<HostId, Instant>) -> Result<Self> {
        let mut all = Vec::new();
        for (host, scan) in run.hosts().into_iter().zip(scans) {
            for (&(source, destination), flow) in &scan.flows {
                let Some(peer) = scans.get(flow.peer.index()) else { continue };
                let other = peer.flows.get(&(destination, source));
                if other.is_none_or(|other| (flow.opened, source) < (other.opened, destination)) {
                    let ends = [(host, source.port()), (flow.peer, destination.port())];
                    let mut shown = Shown::new(ends, flow, other, run.manifest().ended_ns);
                    shown.is_suspect = ends.iter().any(|(host, _)| suspects.contains_key(host));
                    all.push(shown);
                }
            }
        }

        let mut stalled: Vec<&Shown> = all.iter().filter(|it| it.is_stalled(run)).collect();
        stalled.sort_by_key(|it| Reverse((it.is_suspect, it.is_stuck(), it.silence_ns)));
        let mut busiest: Vec<&Shown> = all.iter().collect();
        busiest.sort_by_key(|it| Reverse(it.ends[0].bytes + it.ends[1].bytes));
        let draw = |chosen: &[&Shown], count| -> Result<_> {
            chosen.par_iter().take(count).map(|it| it.with_packets(run)).collect()
        };
        Ok(Self {
            total: all.len(),
            total_stalled: stalled.len(),
            stalled: draw(&stalled, MAX_STALLED)?,
            busiest: draw(&busiest, MAX_BUSIEST)?,
        })
    }
}

impl Shown {
    fn new(ends: [(HostId, u16); 2], flow: &Flow, other: Option<&Flow>, ended: Instant) -> Self {
        let end = |(host, port), own: Option<&Flow>, opposite| End {
            host,
            port,
            bytes: own.map_or(0, |it| it.bytes),
            retransmissions: own.map_or(0, |it| it.retransmissions),
            needs: own.and_then(|it| it.needs(opposite)),
        };
        let flows = || [Some(flow), other].into_iter().flatten();
        let progressed_ns = flows().map(|it| it.progressed).fold(flow.opened, Instant::max);
        let is_over =
            flows().any(|it| it.was_reset) || flows().filter(|it| it.closed.is_some()).count() == 2;
        let closes = flows().filter_map(|it| it.closed).filter(|_| is_over);
        let closed_ns = closes.map(|closed| (closed < progressed_ns, closed)).min().map(|it| it.1);
        Self {
            ends: [end(ends[0], Some(flow), other), end(ends[1], other, Some(flow))],
            opened_ns: flow.opened,
            progressed_ns,
            silence_ns: closed_ns.unwrap_or(ended) - progressed_ns,
            closed_ns,
            is_suspect: false,
            packets: Vec::new(),
        }
    }

    fn is_stalled(&self, run: &Run) -> bool {
        let [first, second] = self.ends.each_ref().map(|end| end.host);
        let latency = run.world().path(first, second, self.progressed_ns).latency;
        (self.closed_ns.is_none() || self.is_suspect)
            && self.silence_ns > LEAST_SILENCE + latency * 4
    }

    /// Rather than idle.
    fn is_stuck(&self) -> bool {
        self.ends.iter().any(|end| end.needs.is_some())
    }

    fn with_packets(&self, run: &Run) -> Result<Self> {
        let ends = self.ends.each_ref();
        let ends = ends.map(|end| Endpoint { host: Some(end.host), port: Some(end.port) });
        let filter = Filter {
            from: self.opened_ns.max(self.progressed_ns - Span::from_secs(30)),
            connection: Some(Connection(ends)),
            ..Filter::default()
        };
        let (mut before, mut after) = (VecDeque::new(), Vec::new());
        run.journeys(&filter, |journey| {
            if journey.sent <= self.progressed_ns {
                before.push_back(journey);
                before.drain(..before.len().saturating_sub(PACKETS_BEFORE));
            } else if after.len() < PACKETS_AFTER {
                after.push(journey);
            }
            Ok(())
        })?;
        let arrows = before.into_iter().chain(after).filter_map(|journey| {
            let Transport::Tcp(tcp) = journey.headers()?.transport else { return None };
            Some(Arrow {
                from: usize::from(journey.source != self.ends[0].host),
                sent_ns: journey.sent,
                delivered_ns: journey.down.map(|down| down.end),
                dropped: journey.dropped.map(Dropped::name),
                label: label(&tcp, journey.payload_bytes),
            })
        });
        Ok(Self { packets: arrows.collect(), ..self.clone() })
    }
}

fn label(tcp: &Tcp, payload_bytes: usize) -> String {
    let data = format!("{payload_bytes} bytes");
    let is_bare = !(tcp.syn || tcp.fin || tcp.reset) && payload_bytes == 0;
    let words = [
        (tcp.syn, "SYN"),
        (payload_bytes > 0, &data),
        (tcp.fin, "FIN"),
        (tcp.reset, "RST"),
        (tcp.acknowledgment.is_some() && (is_bare || tcp.syn), "ACK"),
        (tcp.window == 0 && !tcp.reset, "window 0"),
    ];
    words
        .iter()
        .filter_map(|&(applies, word)| applies.then_some(word))
        .collect::<Vec<_>>()
        .join(", ")
}
