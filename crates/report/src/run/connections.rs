//! The connections worth a look: the last ones of hosts that failed, those that wait for the network and have
//! stopped making progress, and the busiest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use rayon::prelude::*;
use serde::Serialize;
use tidelock_protocol::record::Dropped;
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_trace::connections::Conversation;
use tidelock_trace::headers::{Tcp, Transport};
use tidelock_trace::{AddressPattern, Connection, Filter, Result, Run};

const MAX_SUSPECT: usize = 20;
const MAX_STALLED: usize = 60;
const MAX_BUSIEST: usize = 15;
/// A silence counts if it is this much longer than two round trips.
const MIN_SILENCE: Span = Span::from_secs(1);
/// A diagram shows so many packets up to the last progress, and so many after it.
const PACKETS_BEFORE: usize = 20;
const PACKETS_AFTER: usize = 14;

#[derive(Serialize)]
pub struct Connections {
    total: usize,
    /// Those that are open and silent. Unless it is stuck, such a one is only idle.
    total_stalled: usize,
    total_stuck: usize,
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
    /// The ends of the opener's own leg, whose packets are drawn. The second may be a NAT.
    drawn: [(HostId, u16); 2],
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
    pub fn choose(
        run: &Run,
        conversations: &[Conversation<'_>],
        suspects: &BTreeMap<HostId, Instant>,
    ) -> Result<Self> {
        let all =
            Vec::from_iter(conversations.iter().map(|conversation| Shown::new(run, conversation)));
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
            total_stuck: stalled.iter().filter(|it| it.is_stuck()).count(),
            suspect: draw(&suspect, MAX_SUSPECT)?,
            stalled: draw(&stalled, MAX_STALLED)?,
            busiest: draw(&busiest, MAX_BUSIEST)?,
        })
    }
}

impl Shown {
    fn new(run: &Run, conversation: &Conversation<'_>) -> Self {
        let &Conversation { sides, first_leg, opened, progressed, closed, until, .. } =
            conversation;
        let end = |place: usize| End {
            host: sides[place].host,
            port: sides[place].port,
            bytes: sides[place].flow.map_or(0, |flow| flow.bytes),
            retransmissions: sides[place].flow.map_or(0, |flow| flow.retransmissions),
            needs: conversation.needs(place),
        };
        let ended = run.manifest().ended_ns;
        let silence_ns = closed.unwrap_or(ended) - progressed;
        // A close that is under way is not silence.
        let closing_for = conversation.closing_since().map_or(Span::MAX, |since| ended - since);
        let latency = run.world().path(sides[0].host, sides[1].host, progressed).latency;
        Self {
            ends: [end(0), end(1)],
            opened_ns: opened,
            progressed_ns: progressed,
            silence_ns,
            closed_ns: closed,
            is_silent: silence_ns.min(closing_for) > MIN_SILENCE + latency * 4,
            packets: Vec::new(),
            drawn: [
                (first_leg.sender, first_leg.source.port()),
                (first_leg.next, first_leg.destination.port()),
            ],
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
        let ends =
            self.drawn.map(|(host, port)| AddressPattern { host: Some(host), port: Some(port) });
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
