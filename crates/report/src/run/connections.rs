//! The connections worth a look: the last ones of hosts that failed, those that are open but have
//! stopped making progress, and the busiest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use rayon::prelude::*;
use serde::Serialize;
use tidelock_protocol::record::Dropped;
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_trace::headers::{Tcp, Transport};
use tidelock_trace::{AddressPattern, Connection, Filter, Result, Run};

use super::flow::Flow;
use super::host::Scan;

const MAX_SUSPECT: usize = 20;
const MAX_STALLED: usize = 60;
const MAX_BUSIEST: usize = 15;
/// A silence counts if it is this much longer than two round trips.
const MIN_SILENCE: Span = Span::from_secs(1);
/// A run of an older format is shown as its own build showed it, with an abandoned connect still open.
const FIRST_FORMAT_WITH_ABANDONED: u64 = 10;
/// A diagram shows so many packets up to the last progress, and so many after it.
const PACKETS_BEFORE: usize = 20;
const PACKETS_AFTER: usize = 14;

#[derive(Serialize)]
pub struct Connections {
    total: usize,
    total_stalled: usize,
    suspect: Vec<Shown>,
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
    /// The silence is more than round trips explain.
    is_silent: bool,
    packets: Vec<Arrow>,
    /// When another connection took over its ports.
    #[serde(skip)]
    until: Instant,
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
            for (&(source, destination), flows) in &scan.flows {
                let Some(peer) = scans.get(flows[0].peer.index()) else { continue };
                let back = peer.flows.get(&(destination, source)).map_or(&[][..], Vec::as_slice);
                let ends = [(host, source.port()), (flows[0].peer, destination.port())];
                let opened_here = pair(flows, back, source < destination);
                all.extend(
                    opened_here
                        .map(|(flow, other, until)| Shown::new(run, ends, flow, other, until)),
                );
            }
        }

        let mut suspect: Vec<&Shown> =
            all.iter().filter(|it| it.lead(suspects).is_some()).collect();
        suspect.sort_by_key(|it| it.lead(suspects));
        let mut stalled: Vec<&Shown> =
            all.iter().filter(|it| it.is_silent && it.closed_ns.is_none()).collect();
        stalled.sort_by_key(|it| Reverse((it.is_stuck(), it.silence_ns)));
        let mut busiest: Vec<&Shown> = all.iter().collect();
        busiest.sort_by_key(|it| Reverse(it.ends[0].bytes + it.ends[1].bytes));
        let draw = |chosen: &[&Shown], count| -> Result<_> {
            chosen.par_iter().take(count).map(|it| it.with_packets(run)).collect()
        };
        Ok(Self {
            total: all.len(),
            total_stalled: stalled.len(),
            suspect: draw(&suspect, MAX_SUSPECT)?,
            stalled: draw(&stalled, MAX_STALLED)?,
            busiest: draw(&busiest, MAX_BUSIEST)?,
        })
    }
}

/// Of the connections that two ports have had, those that were opened from the side of `flows`. Each comes
/// with its answer among those that go `back`, and the time at which the next connection began.
fn pair<'a>(
    flows: &'a [Flow],
    back: &'a [Flow],
    wins_ties: bool,
) -> impl Iterator<Item = (&'a Flow, Option<&'a Flow>, Instant)> {
    let sides = flows.iter().map(|it| (it, true)).chain(back.iter().map(|it| (it, false)));
    let mut by_time = Vec::from_iter(sides);
    by_time.sort_by_key(|&(flow, is_ours)| (flow.opened, is_ours != wins_ties));
    let mut rest = by_time.into_iter().peekable();
    let connections = std::iter::from_fn(move || {
        let (first, is_ours) = rest.next()?;
        let answer = rest.next_if(|it| it.1 != is_ours).map(|it| it.0);
        let until = rest.peek().map_or(Instant::NEVER, |it| it.0.opened);
        Some(is_ours.then_some((first, answer, until)))
    });
    connections.flatten()
}

impl Shown {
    fn new(
        run: &Run,
        ends: [(HostId, u16); 2],
        flow: &Flow,
        other: Option<&Flow>,
        until: Instant,
    ) -> Self {
        let abandoned = flow
            .abandoned_by(run.manifest().ended_ns)
            .filter(|_| run.manifest().format >= FIRST_FORMAT_WITH_ABANDONED);
        let end = |(host, port), own: Option<&Flow>, opposite| End {
            host,
            port,
            bytes: own.map_or(0, |it| it.bytes),
            retransmissions: own.map_or(0, |it| it.retransmissions),
            needs: own.filter(|_| abandoned.is_none()).and_then(|it| it.needs(opposite)),
        };
        let flows = || [Some(flow), other].into_iter().flatten();
        let progressed_ns = flows().map(|it| it.progressed).fold(flow.opened, Instant::max);
        let is_over =
            flows().any(|it| it.was_reset) || flows().filter(|it| it.closed.is_some()).count() == 2;
        let closes = flows().filter_map(|it| it.closed).filter(|_| is_over);
        let closed_ns = closes.map(|closed| (closed < progressed_ns, closed)).min().map(|it| it.1);
        let closed_ns = closed_ns.or(abandoned.map(|due| due.min(until).max(progressed_ns)));
        let closed_ns = closed_ns.or((until < Instant::NEVER).then_some(until.max(progressed_ns)));
        let silence_ns = closed_ns.unwrap_or(run.manifest().ended_ns) - progressed_ns;
        // A close that is under way is not silence.
        let closing = flows().filter_map(|it| it.closed).filter(|_| !is_over).max();
        let closing_for = closing.map_or(Span::MAX, |since| run.manifest().ended_ns - since);
        let latency = run.world().path(ends[0].0, ends[1].0, progressed_ns).latency;
        Self {
            ends: [end(ends[0], Some(flow), other), end(ends[1], other, Some(flow))],
            opened_ns: flow.opened,
            progressed_ns,
            silence_ns,
            closed_ns,
            is_silent: silence_ns.min(closing_for) > MIN_SILENCE + latency * 4,
            packets: Vec::new(),
            until,
        }
    }

    /// If one of its hosts failed after it was opened: when, and how long after it was closed.
    fn lead(&self, suspects: &BTreeMap<HostId, Instant>) -> Option<(Instant, Span)> {
        let failed = *self.ends.iter().filter_map(|end| suspects.get(&end.host)).min()?;
        (self.opened_ns <= failed).then(|| (failed, failed - self.closed_ns.unwrap_or(failed)))
    }

    /// Rather than idle.
    fn is_stuck(&self) -> bool {
        self.ends.iter().any(|end| end.needs.is_some())
    }

    fn with_packets(&self, run: &Run) -> Result<Self> {
        let ends = self.ends.each_ref();
        let ends = ends.map(|end| AddressPattern { host: Some(end.host), port: Some(end.port) });
        let filter = Filter {
            from: self.opened_ns.max(self.progressed_ns - Span::from_secs(30)),
            to: self.until - Span::from_nanos(1),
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
