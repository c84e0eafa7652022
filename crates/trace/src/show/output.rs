//! What the chosen hosts printed, merged by virtual time. A line is timed by its end, so lines
//! that were written in pieces stay whole.

use std::collections::BTreeSet;
use std::io::{self, Write};

use serde::Serialize;
use tidelock_protocol::record::{Event, Record, Stream};
use tidelock_protocol::{HostId, Instant};

use super::printer::print;
use super::{Style, write_json_line};
use crate::read::Item;
use crate::{Digest, Entry, Filter, Lines, Result, Run};

#[derive(Serialize)]
struct Row<'a> {
    #[serde(flatten)]
    label: Option<&'a Label>,
    time_ns: Instant,
    host: &'a str,
    pid: u32,
    stream: Stream,
    text: &'a str,
}

/// Says which of a store's runs a line is from.
#[derive(Serialize)]
pub struct Label {
    #[serde(rename = "run")]
    pub name: String,
    pub seed: u64,
    pub digest: Digest,
}

pub struct OutputLine {
    pub at: Instant,
    pub host: HostId,
    pub pid: u32,
    pub stream: Stream,
    pub text: Vec<u8>,
}

impl Item for OutputLine {
    fn heap_bytes(&self) -> usize {
        self.text.len()
    }
}

impl OutputLine {
    pub fn write(
        &self,
        run: &Run,
        label: Option<&Label>,
        style: Style,
        out: &mut Vec<u8>,
    ) -> io::Result<()> {
        let &Self { at, host, pid, stream, .. } = self;
        let (host, text) = (run.name(host), &String::from_utf8_lossy(&self.text));
        match style {
            Style::Text => {
                label.iter().try_for_each(|label| write!(out, "{} ", label.name))?;
                writeln!(out, "{at} {host} [{pid}] {}: {text}", stream.name())
            }
            Style::Json => {
                write_json_line(out, &Row { label, time_ns: at, host, pid, stream, text })
            }
        }
    }
}

pub fn output(run: &Run, filter: &Filter, style: Style, out: &mut dyn Write) -> Result<()> {
    matching_output(run, filter, &|_| true, style, out)
}

/// The same, with only the lines whose text `is_wanted`.
pub fn matching_output(
    run: &Run,
    filter: &Filter,
    is_wanted: &(dyn Fn(&[u8]) -> bool + Sync),
    style: Style,
    out: &mut dyn Write,
) -> Result<()> {
    let format = |line: OutputLine, out: &mut Vec<u8>| line.write(run, None, style, out);
    print(out, format, |emit| {
        output_lines(run, filter, |line| if is_wanted(&line.text) { emit(line) } else { Ok(()) })
    })
}

/// Gives `take` the lines that end within the filter's times. One may have begun at any time before.
pub fn output_lines(
    run: &Run,
    filter: &Filter,
    mut take: impl FnMut(OutputLine) -> Result<()>,
) -> Result<()> {
    let mut take = |((host, pid, stream), at, text)| {
        if filter.covers(at) { take(OutputLine { at, host, pid, stream, text }) } else { Ok(()) }
    };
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
