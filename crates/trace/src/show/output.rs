//! What the chosen hosts printed, merged by virtual time. A line is timed by its end, so lines
//! that were written in pieces stay whole.

use std::collections::BTreeSet;
use std::io::Write;

use serde::Serialize;
use tidelock_protocol::record::{Event, Record, Stream};
use tidelock_protocol::{HostId, Instant};

use super::printer::print;
use super::{Style, write_json_line};
use crate::{Entry, Filter, Lines, Result, Run};

#[derive(Serialize)]
struct Row<'a> {
    time_ns: Instant,
    host: &'a str,
    pid: u32,
    stream: Stream,
    text: &'a str,
}

/// A process's stream.
type Writer = (HostId, u32, Stream);
/// A line, or a piece of output.
type Text = (Writer, Instant, Vec<u8>);

pub fn output(run: &Run, filter: &Filter, style: Style, out: &mut dyn Write) -> Result<()> {
    let format = |((host, pid, stream), at, line): Text, out: &mut Vec<u8>| {
        let (host, text) = (run.name(host), &String::from_utf8_lossy(&line));
        match style {
            Style::Text => writeln!(out, "{at} {host} [{pid}] {}: {text}", stream.name()),
            Style::Json => write_json_line(out, &Row { time_ns: at, host, pid, stream, text }),
        }
    };
    print(out, format, |emit| {
        lines(run, filter, |line| if filter.covers(line.1) { emit(line) } else { Ok(()) })
    })
}

/// Gives `take` the lines that end by the filter's last time. One may have begun at any time before.
fn lines(run: &Run, filter: &Filter, mut take: impl FnMut(Text) -> Result<()>) -> Result<()> {
    let pick = |host, entry: &Entry<'_>| match entry.record {
        Record::Event(Event::Output { process, stream, bytes, .. })
            if filter.has_process(process) =>
        {
            Some(((host, process, stream), entry.at, bytes.to_vec()))
        }
        _ => None,
    };
    let mut lines = Lines::default();
    run.merged(&Filter { from: Instant::ZERO, ..filter.clone() }, pick, |(writer, at, bytes)| {
        lines.add(writer, at, &bytes).try_for_each(|line| take((writer, at, line)))
    })?;

    // Only the hosts that have begun a line are read further, to see whether it goes on.
    let hosts = BTreeSet::from_iter(lines.writers_in_a_line().map(|&(host, ..)| host));
    let mut continued = BTreeSet::new();
    if !hosts.is_empty() {
        let later = Filter { hosts: Vec::from_iter(hosts), from: filter.to, ..Filter::default() };
        run.merged(&later, pick, |(writer, at, _)| {
            continued.extend((at > filter.to).then_some(writer));
            Ok(())
        })?;
    }
    let mut last = lines.unfinished().filter(|(_, writer, _)| !continued.contains(writer));
    last.try_for_each(|(at, writer, line)| take((writer, at, line)))
}
