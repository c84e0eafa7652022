//! A trace for <https://ui.perfetto.dev>, in the Trace Event format. Each host is shown as a
//! process, with a track for each of its threads and for each direction of its link. An arrow
//! joins a packet's two crossings.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use serde_json::{Value, json};
use tidelock_protocol::lower::exports;
use tidelock_protocol::record::{Crossing, Dropped, Event, Received, Record};
use tidelock_protocol::{HostId, Instant};

use super::printer::print;
use super::syscalls::is_wanted;
use super::{Line, Signatures, call_name};
use crate::read::Item;
use crate::{Downlink, Entry, Filter, Result, Run};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Track {
    Events,
    Uplink,
    Downlink,
    Thread(u32),
}

/// One element of the file's array, before it is formatted.
struct Element {
    is_first: bool,
    host: HostId,
    content: Content,
}

enum Content {
    Metadata(Value),
    Record(Shown),
}

struct Shown {
    name: String,
    start: Instant,
    /// `None` for what takes no time.
    end: Option<Instant>,
    track: usize,
    /// Which end of a packet's arrow is here, and the packet's source and number.
    arrow: Option<(&'static str, HostId, u64)>,
    detail: String,
    number: u64,
}

impl Item for Element {
    fn heap_bytes(&self) -> usize {
        if let Content::Record(shown) = &self.content {
            shown.name.len() + shown.detail.len()
        } else {
            0
        }
    }
}

struct Timeline<'a> {
    run: &'a Run,
    emit: &'a mut dyn FnMut(Element) -> Result<()>,
    is_empty: bool,
    /// The present host's tracks, in the order of their numbers.
    tracks: Vec<Track>,
    /// Tracks are numbered across all hosts, as real threads would be.
    earlier_tracks: usize,
}

pub fn perfetto(
    run: &Run,
    filter: &Filter,
    signatures: Signatures,
    out: &mut dyn Write,
) -> Result<()> {
    out.write_all(exports::PERFETTO.as_bytes())?;
    out.write_all(br#""displayTimeUnit":"ns","traceEvents":["#)?;
    print(out, Element::format, |emit| {
        let timeline =
            Timeline { run, emit, is_empty: true, tracks: Vec::new(), earlier_tracks: 0 };
        add_hosts(timeline, filter, signatures)
    })?;
    Ok(out.write_all(b"\n]}\n")?)
}

fn add_hosts(mut timeline: Timeline<'_>, filter: &Filter, signatures: Signatures) -> Result<()> {
    let run = timeline.run;
    let hosts: BTreeSet<HostId> = run.cursors(filter).map(|(host, _)| host).collect();
    for (host, mut cursor) in run.cursors(filter) {
        timeline.begin_host(host)?;
        let uncrossed = uncrossed(run, host, filter)?;
        while let Some(mut entry) = cursor.read()? {
            if let Record::Received(received) = &mut entry.record {
                *received =
                    *uncrossed.get(&(received.source, received.sequence)).unwrap_or(received);
            }
            let wanted = match entry.record {
                Record::Sent(_) | Record::Received(_) => true,
                Record::Event(Event::Output { process, .. }) => filter.has_process(process),
                Record::ClockReads { .. } => false,
                ref record => is_wanted(filter, signatures, record),
            };
            if wanted && filter.covers(entry.at) {
                timeline
                    .add(&Line { run, signatures, host, entry: &entry, accesses: None }, &hosts)?;
            }
        }
    }
    Ok(())
}

/// The packets that never crossed a host's downlink, by their source and number.
fn uncrossed(
    run: &Run,
    host: HostId,
    filter: &Filter,
) -> Result<BTreeMap<(HostId, u64), Received>> {
    let (mut downlink, mut all) = (Downlink::default(), BTreeMap::new());
    let keyed = |it: Received| it.down.is_none().then_some(((it.source, it.sequence), it));
    let mut cursor = run.records_between(host, filter.from, Instant::NEVER);
    // Fates become certain in the order of the records.
    let mut uncertain = 0_usize;
    while let Some(Entry { at, record, .. }) = cursor.read()? {
        if at > filter.to && uncertain == 0 {
            return Ok(all);
        }
        uncertain += usize::from(at <= filter.to && matches!(record, Record::Received(_)));
        let certain = downlink.observe(at, &record);
        all.extend(certain.inspect(|_| uncertain = uncertain.saturating_sub(1)).filter_map(keyed));
    }
    all.extend(downlink.finish(run.manifest().ended_ns).filter_map(keyed));
    Ok(all)
}

fn microseconds(nanos: u64) -> f64 {
    nanos as f64 / 1000.0
}

impl Element {
    fn format(self, out: &mut Vec<u8>) -> io::Result<()> {
        let mut event = match self.content {
            Content::Metadata(event) => event,
            Content::Record(shown) => shown.into_event(),
        };
        event["pid"] = (self.host.index() + 1).into();
        out.write_all(if self.is_first { b"\n" } else { b",\n" })?;
        Ok(serde_json::to_writer(out, &event)?)
    }
}

impl Shown {
    fn into_event(self) -> Value {
        let Self { name, start, end, track, arrow, detail, number } = self;
        let ts = microseconds(start.as_nanos());
        let mut event = match end.map(|end| microseconds((end - start).as_nanos())) {
            Some(dur) => json!({"ph": "X", "name": name, "ts": ts, "dur": dur}),
            None => json!({"ph": "i", "s": "t", "name": name, "ts": ts}),
        };
        if let Some((end, source, sequence)) = arrow {
            event["bind_id"] = format!("{:#x}", (u64::from(source.0) + 1) << 40 ^ sequence).into();
            event[end] = true.into();
        }
        event["args"] = json!({"detail": detail, "record": number});
        event["tid"] = track.into();
        event
    }
}

impl Timeline<'_> {
    fn begin_host(&mut self, host: HostId) -> Result<()> {
        self.earlier_tracks += std::mem::take(&mut self.tracks).len();
        let name = self.run.name(host);
        self.write(
            host,
            Content::Metadata(json!({"ph": "M", "name": "process_name", "args": {"name": name}})),
        )
    }

    fn add(&mut self, line: &Line<'_>, hosts: &BTreeSet<HostId>) -> Result<()> {
        let (host, at, text) = (line.host, line.entry.at, format!("{line:#}"));
        let packet = |peer: HostId, crossing: Option<Crossing>, dropped: Option<Dropped>| {
            let name = dropped.map_or(line.run.name(peer), |reason| reason.name());
            (name.to_owned(), crossing.map_or(at, |link| link.start), crossing.map(|link| link.end))
        };
        let (track, (name, start, end)) = match line.entry.record {
            Record::Call(call) => (
                Track::Thread(call.thread),
                (call_name(call.number).into(), call.started, Some(at)),
            ),
            Record::Event(Event::Waiting { thread, number, since, .. }) => {
                (Track::Thread(thread), (call_name(number).into(), since, Some(at)))
            }
            Record::Sent(it) => (Track::Uplink, packet(it.destination, it.up, it.dropped)),
            Record::Received(it) => (Track::Downlink, packet(it.source, it.down, it.dropped)),
            _ => (Track::Events, (text.clone(), at, None)),
        };
        let arrow = match line.entry.record {
            Record::Sent(it) if it.dropped.is_none() && hosts.contains(&it.destination) => {
                Some(("flow_out", host, it.sequence))
            }
            Record::Received(it) if it.down.is_some() && hosts.contains(&it.source) => {
                Some(("flow_in", it.source, it.sequence))
            }
            _ => None,
        };
        let (track, number) = (self.number(host, track)?, line.entry.number);
        self.write(
            host,
            Content::Record(Shown { name, start, end, track, arrow, detail: text, number }),
        )
    }

    /// Names the track if it is new.
    fn number(&mut self, host: HostId, track: Track) -> Result<usize> {
        let known = self.tracks.iter().rposition(|&it| it == track);
        let before = self.run.manifest().hosts.len() + self.earlier_tracks;
        let number = before + known.unwrap_or(self.tracks.len()) + 1;
        if known.is_none() {
            self.tracks.push(track);
            let name = match track {
                Track::Events => "events".into(),
                Track::Uplink => "uplink".into(),
                Track::Downlink => "downlink".into(),
                Track::Thread(thread) => format!("thread {thread}"),
            };
            let args = json!({"name": name});
            self.write(
                host,
                Content::Metadata(
                    json!({"ph": "M", "name": "thread_name", "tid": number, "args": args}),
                ),
            )?;
        }
        Ok(number)
    }

    fn write(&mut self, host: HostId, content: Content) -> Result<()> {
        (self.emit)(Element { is_first: std::mem::take(&mut self.is_empty), host, content })
    }
}
