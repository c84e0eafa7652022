//! All that the report learns from one pass over one host's records.

use std::collections::VecDeque;
use std::net::Ipv4Addr;

use serde::Serialize;
use tidelock_protocol::record::{Crossing, Event, Received, Record, Sent, Status, Stream};
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_runner::faults_of_link;
use tidelock_trace::connections::HostFlows;
use tidelock_trace::show::{Described, Line, Signatures, link_changes};
use tidelock_trace::{Downlink, Entry, HostSummary, Result, Run};

use super::lane::Lane;
use super::output::Output;
use super::shown_strikes::is_shown;
use super::timeline::{Sampler, Traffic};

const MAX_WAITING: usize = 8;
const LAST_CALLS: usize = 16;

pub struct Scan {
    pub host: HostView,
    pub summary: HostSummary,
    pub traffic: Traffic,
    pub faults: Vec<(Instant, String)>,
    pub fault_sampler: Sampler,
    /// The copies of a multicast or a broadcast share one crossing.
    last_up: Option<Crossing>,
}

/// What the page knows of a host.
#[derive(Serialize)]
pub struct HostView {
    name: String,
    address: Ipv4Addr,
    syscalls: u64,
    up: Link,
    down: Link,
    processes: Vec<String>,
    /// The calls that were blocked when the run ended.
    waiting: Vec<String>,
    /// If it failed, the calls before that.
    last_calls: Vec<String>,
    pub output: Output,
    pub lane: Lane,
}

#[derive(Default, Serialize)]
struct Link {
    /// At the start.
    bits_per_second: u64,
    bytes: u64,
    busy_ns: Span,
    longest_wait_ns: Span,
    drops: u64,
}

impl Scan {
    pub fn of(
        run: &Run,
        signatures: Signatures,
        id: HostId,
        output_bytes: usize,
        failed_at: Option<Instant>,
        focus: Instant,
    ) -> Result<(Self, HostFlows)> {
        let (mut scan, mut flows) = (Self::new(run, id, focus), HostFlows::new(id));
        let (mut strikes, mut later_output) = (Vec::new(), Output::default());
        let (mut last_calls, mut downlink) = (VecDeque::new(), Downlink::default());
        let ended = run.manifest().ended_ns;
        let mut cursor = run.records(id);
        while let Some(entry) = cursor.read()? {
            let Entry { at, record, .. } = entry;
            scan.summary.observe(at, &record);
            flows.observe(at, &record);
            downlink.observe(at, &record).for_each(|packet| scan.received(&packet));
            match record {
                Record::Call(_) => scan.traffic.count_call(at),
                Record::Event(Event::Struck { strike, .. }) => strikes.push((at, strike)),
                _ => {}
            }
            match record {
                Record::Call(_) if failed_at.is_some_and(|failed_at| at <= failed_at) => {
                    last_calls.push_back((at, entry.number));
                    last_calls.drain(..last_calls.len().saturating_sub(LAST_CALLS));
                }
                Record::Sent(sent) => scan.sent(at, &sent, ended),
                Record::Event(Event::Output { stream, bytes, .. })
                    if stream != Stream::Assertions =>
                {
                    let output =
                        if at <= focus { &mut scan.host.output } else { &mut later_output };
                    output.push(at, stream, bytes, output_bytes);
                }
                Record::Event(Event::Fault { text }) if scan.fault_sampler.keeps(at) => {
                    scan.faults.push((at, text.into()));
                }
                // Chaos's delays are far too many for the timeline, and the supervisor tells of the rest.
                Record::Event(Event::Struck { strike, thread })
                    if strike.fault.traffic().is_some() && scan.fault_sampler.keeps(at) =>
                {
                    scan.faults.push((at, Described { run, strike, thread }.to_string()));
                }
                Record::Event(Event::ProcessEnded { status: Status::Running, .. }) => {}
                // Those calls were cut short, and don't wait when the run ends.
                Record::Event(Event::ProcessEnded { .. } | Event::ProcessStarted { .. }) => {
                    scan.host.waiting.clear();
                }
                Record::Event(Event::Waiting { .. }) if scan.host.waiting.len() < MAX_WAITING => {
                    let line = Line { run, signatures, host: id, entry: &entry, accesses: None };
                    scan.host.waiting.push(format!("{line:#}"));
                }
                _ => {}
            }
        }
        downlink.finish(ended).for_each(|packet| scan.received(&packet));
        scan.host.last_calls = describe_records(run, signatures, id, last_calls)?;
        scan.describe_processes();
        scan.host.output.append(later_output);
        scan.host.lane.add_services(&scan.summary, ended);
        strikes.retain(|&(at, strike)| is_shown(&scan.summary, at, strike));
        scan.host.lane.add_faults(faults_of_link(run.world_of(id), id, ended), &strikes, ended);
        Ok((scan, flows))
    }

    fn new(run: &Run, id: HostId, focus: Instant) -> Self {
        let rates = run.world().link(id, Instant::ZERO);
        let host = HostView {
            name: run.name(id).into(),
            address: run.world().ipv4(id),
            syscalls: 0,
            up: Link { bits_per_second: rates.up_bits_per_second, ..Link::default() },
            down: Link { bits_per_second: rates.down_bits_per_second, ..Link::default() },
            processes: Vec::new(),
            waiting: Vec::new(),
            last_calls: Vec::new(),
            output: Output::default(),
            lane: Lane::default(),
        };
        let traffic = Traffic::new(run.manifest().ended_ns);
        let summary = HostSummary::default();
        let (faults, fault_sampler) =
            (link_changes(run, id), Sampler::new(run.manifest().ended_ns, focus));
        Self { host, summary, traffic, faults, fault_sampler, last_up: None }
    }

    fn received(&mut self, &Received { arrival, length, down, dropped, .. }: &Received) {
        self.host.down.observe(arrival, length.into(), down, dropped.is_some());
        self.traffic.count_packet(arrival, 0, dropped.is_some());
    }

    fn sent(&mut self, at: Instant, sent: &Sent<'_>, ended: Instant) {
        let up = sent.up.filter(|&up| self.last_up.replace(up) != Some(up) && up.end <= ended);
        let (bytes, is_dropped) = (sent.packet.length(), sent.dropped.is_some());
        self.host.up.observe(at, bytes, up, is_dropped);
        self.traffic.count_packet(at, up.map_or(0, |_| bytes as u64), is_dropped);
    }

    fn describe_processes(&mut self) {
        self.host.syscalls = self.summary.counts.syscalls;
        let planned = self.summary.processes.iter().map(|it| (it.label(), it.end.as_ref()));
        let crashed = self.summary.descendants.iter();
        let crashed = crashed.filter(|child| {
            child.end.status.is_crash()
                || child.collection.is_none()
                || child.end.circumstances.is_some_and(|facts| facts.is_server())
        });
        let crashed =
            crashed.map(|child| (format!("{}.{}", child.end.program, child.id), Some(&child.end)));
        let described = planned.chain(crashed).map(|(label, end)| match end {
            Some(end) if end.status == Status::Running => format!("{label} {}", end.status),
            Some(end) => format!("{label} {} at {}\n{}", end.status, end.at, end.backtrace),
            None => label,
        });
        self.host.processes = described.map(|text| text.trim_end().into()).collect();
    }
}

/// `wanted` has the times and numbers of records, in order.
fn describe_records(
    run: &Run,
    signatures: Signatures,
    host: HostId,
    mut wanted: VecDeque<(Instant, u64)>,
) -> Result<Vec<String>> {
    let from = wanted.front().map_or(Instant::NEVER, |&(at, _)| at);
    let (mut cursor, mut lines) = (run.records_between(host, from, Instant::NEVER), Vec::new());
    while !wanted.is_empty()
        && let Some(entry) = cursor.read()?
    {
        if wanted.pop_front_if(|&mut (_, number)| number == entry.number).is_some() {
            lines.push(format!(
                "{} {:#}",
                entry.at,
                Line { run, signatures, host, entry: &entry, accesses: None }
            ));
        }
    }
    Ok(lines)
}

impl Link {
    fn observe(&mut self, ready: Instant, bytes: usize, crossing: Option<Crossing>, dropped: bool) {
        self.drops += u64::from(dropped);
        if let Some(Crossing { start, end }) = crossing {
            self.bytes += bytes as u64;
            self.busy_ns += end - start;
            self.longest_wait_ns = self.longest_wait_ns.max(start - ready);
        }
    }
}
