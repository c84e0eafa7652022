//! The calls of the chosen hosts, in order of their returns. Text has what happened between the
//! calls too; JSON has one line for each call and no others.

use std::borrow::Cow;
use std::io::Write;

use serde::Serialize;
use tidelock_protocol::record::{Call, Event, Record, Returned};
use tidelock_protocol::{HostId, Instant};

use super::call::{Argument, Invocation, Signatures, call_name, errno_name};
use super::named::{Named, Peers};
use super::printer::print;
use super::{Line, Style, write_json_line};
use crate::read::Item;
use crate::{Entry, Filter, Result, Run};

#[derive(Serialize)]
struct Row<'a> {
    time_ns: Instant,
    host: &'a str,
    /// The record's place in the host's stream.
    record: u64,
    pid: u32,
    tid: u32,
    name: Cow<'static, str>,
    number: u16,
    args: Vec<Argument<'a>>,
    /// Only from a replay: what each argument points to, as in the text form.
    #[serde(skip_serializing_if = "Option::is_none")]
    pointees: Option<Vec<Option<String>>>,
    /// `HOST:PORT`, if a descriptor that it takes or accepts is a connection to another host.
    #[serde(skip_serializing_if = "Option::is_none")]
    peer: Option<String>,
    /// -1 with an errno, and null if the call never returned.
    result: Option<i64>,
    errno: Option<Cow<'static, str>>,
    started_ns: Instant,
    blocked: bool,
    /// The call was blocked until its thread or the run ended, and has the time of that.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    still_waiting: bool,
    data_hash: Option<String>,
}

/// A record that is to be listed. Calls are nearly all of them, and are formatted after the merge, so that
/// one busy host has all processors too.
enum Listed {
    Call { host: HostId, number: u64, at: Instant, call: Call<'static>, text: Box<[u8]> },
    Other(String),
}

impl Item for Listed {
    fn heap_bytes(&self) -> usize {
        match self {
            Self::Call { text, .. } => text.len(),
            Self::Other(line) => line.len(),
        }
    }
}

pub fn syscalls(
    run: &Run,
    filter: &Filter,
    signatures: Signatures,
    style: Style,
    out: &mut dyn Write,
) -> Result<()> {
    let peers = &Peers::read(run, filter);
    let line_of = |host, entry: &Entry<'_>| {
        line(&Line { run, signatures, host, entry, accesses: None }, peers, filter, style)
    };
    let pick = |host, entry: &Entry<'_>| match *entry {
        Entry { number, at, record: Record::Call(call), .. } => {
            let Call {
                process,
                thread,
                number: which,
                arguments,
                started,
                blocked,
                result,
                data_hash,
                other_hash,
                text,
            } = call;
            let call = Call {
                process,
                thread,
                number: which,
                arguments,
                started,
                blocked,
                result,
                data_hash,
                other_hash,
                text: &[],
            };
            is_wanted(filter, signatures, &entry.record).then(|| Listed::Call {
                host,
                number,
                at,
                call,
                text: text.into(),
            })
        }
        _ => line_of(host, entry).map(Listed::Other),
    };
    let format = |listed, out: &mut Vec<u8>| match listed {
        Listed::Call { host, number, at, call, text } => {
            let call = Call { text: &text, ..call };
            let entry = &Entry { number, at, record: Record::Call(call), chunk_hash: None };
            let line = Line { run, signatures, host, entry, accesses: None };
            match style {
                Style::Text => writeln!(out, "{}", Named { line: &line, peers }),
                Style::Json => write_json_line(out, &row(&line, peers, &call)),
            }
        }
        Listed::Other(line) => writeln!(out, "{line}"),
    };
    print(out, format, |emit| run.merged(filter, pick, emit))
}

/// `None` if the list doesn't have the record.
pub(super) fn line(
    line: &Line<'_>,
    peers: &Peers,
    filter: &Filter,
    style: Style,
) -> Option<String> {
    match (style, &line.entry.record) {
        (_, record) if !is_wanted(filter, line.signatures, record) => None,
        (Style::Text, _) => Some(Named { line, peers }.to_string()),
        (Style::Json, Record::Call(call)) => Some(json(line, peers, call)),
        (
            Style::Json,
            &Record::Event(Event::Waiting { process, thread, number, arguments, since }),
        ) => {
            let call = Call {
                process,
                thread,
                number,
                arguments,
                started: since,
                blocked: true,
                result: Returned::Never,
                data_hash: None,
                other_hash: 0,
                text: &[],
            };
            Some(json(line, peers, &call))
        }
        (Style::Json, _) => None,
    }
}

fn json(line: &Line<'_>, peers: &Peers, call: &Call<'_>) -> String {
    serde_json::to_string(&row(line, peers, call)).expect("a row is plain data")
}

fn row<'a>(line: &Line<'a>, peers: &Peers, call: &Call<'a>) -> Row<'a> {
    let (result, errno) = match call.result {
        Returned::Value(value) => (Some(value as i64), None),
        Returned::Errno(errno) => (Some(-1), Some(errno_name(errno))),
        Returned::Never => (None, None),
    };
    let invocation = Invocation::of(line.signatures, call);
    let pointees = line.memory(call).map(|memory| {
        let arguments = invocation.arguments().enumerate();
        arguments.map(|(place, argument)| invocation.pointee(place, argument, memory)).collect()
    });
    Row {
        time_ns: line.entry.at,
        host: line.run.name(line.host),
        record: line.entry.number,
        pid: call.process,
        tid: call.thread,
        name: call_name(call.number),
        number: call.number,
        args: invocation.arguments().collect(),
        pointees,
        peer: peers.of_call(line, call),
        result,
        errno,
        started_ns: call.started,
        blocked: call.blocked,
        still_waiting: matches!(line.entry.record, Record::Event(Event::Waiting { .. })),
        data_hash: call.data_hash.map(|hash| hash.to_string()),
    }
}

/// Whether a list of calls shows `record`.
pub(super) fn is_wanted(filter: &Filter, signatures: Signatures, record: &Record<'_>) -> bool {
    let has_call = |invocation: Invocation<'_>| {
        let names = |wanted| {
            invocation.arguments().any(|it| matches!(it, Argument::Descriptor(fd) if fd == wanted))
        };
        (filter.calls.is_empty() || filter.calls.contains(&invocation.number))
            && filter.descriptor.is_none_or(names)
    };
    let shows_events = filter.calls.is_empty() && filter.descriptor.is_none();
    match *record {
        Record::Call(ref call @ Call { process, .. }) => {
            filter.has_process(process) && has_call(Invocation::of(signatures, call))
        }
        Record::Event(Event::Waiting { process, number, arguments, .. }) => {
            let invocation = Invocation { signatures, number, arguments, text: &[] };
            filter.has_process(process) && has_call(invocation)
        }
        Record::Event(
            Event::ProcessStarted { process, .. }
            | Event::ProcessEnded { process, .. }
            | Event::Signal { process, .. }
            | Event::Spinning { process, .. }
            | Event::Counted { process, .. }
            | Event::Ordered { process, .. }
            | Event::Supervised { process, .. }
            | Event::Stopped { process, .. },
        ) => shows_events && filter.has_process(process),
        Record::Event(
            Event::Fault { .. }
            | Event::Struck { .. }
            | Event::DiskFilled
            | Event::NeedsFirstStores
            | Event::TriggerMissed
            | Event::Leaves { .. }
            | Event::Returns { .. }
            | Event::TargetFound { .. }
            | Event::NoticeSent { .. }
            | Event::NoticeReceived { .. },
        ) => shows_events,
        Record::Event(Event::Retired { process, is_listed, .. }) => {
            is_listed && shows_events && process.is_none_or(|process| filter.has_process(process))
        }
        // These name only a thread, and a process's first thread has the process's number.
        Record::ClockReads { thread, .. } => shows_events && filter.has_process(thread),
        Record::Event(
            Event::Output { .. }
            | Event::File { .. }
            | Event::FileData { .. }
            | Event::Unchanged { .. }
            | Event::Unread { .. }
            | Event::PowerCut { .. }
            | Event::Firewalled { .. }
            | Event::LinkFaultMet { .. }
            | Event::Broadcast { .. }
            | Event::PacketKept { .. }
            | Event::Tunnelled { .. }
            | Event::PacketReleased { .. }
            | Event::HeldBack { .. }
            | Event::Rejoined { .. }
            | Event::PipedHistory { .. }
            | Event::HistoryRead { .. }
            | Event::StrayHistory { .. }
            | Event::Passage { .. }
            | Event::NeverWoken { .. }
            | Event::Said { .. }
            | Event::Unflushed { .. }
            | Event::MayHoldOutput { .. }
            | Event::Scraped { .. }
            | Event::LogUnopened { .. }
            | Event::Shared { .. }
            | Event::ExitSite { .. }
            | Event::Ending { .. }
            | Event::Accessed { .. },
        )
        | Record::Sent(_)
        | Record::Received(_) => false,
    }
}
