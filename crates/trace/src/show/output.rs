//! What the chosen hosts printed, merged by virtual time. A line is timed by its end, so lines
//! that were written in pieces stay whole.

use std::io::{self, Write};

use serde::Serialize;
use tidelock_protocol::record::{Event, Record, Stream};
use tidelock_protocol::{HostId, Instant};

use super::{Style, write_json_line};
use crate::{Filter, Lines, Result, Run};

#[derive(Serialize)]
struct Row<'a> {
    time_ns: Instant,
    host: &'a str,
    pid: u32,
    stream: Stream,
    text: &'a str,
}

pub fn output(run: &Run, filter: &Filter, style: Style, out: &mut dyn Write) -> Result<()> {
    let mut write =
        |(host, pid, stream): (HostId, u32, Stream), at, line: &[u8]| -> io::Result<()> {
            if !filter.covers(at) {
                return Ok(());
            }
            let host = run.name(host);
            let text = &String::from_utf8_lossy(line);
            match style {
                Style::Text => writeln!(out, "{at} {host} [{pid}] {}: {text}", stream.name()),
                Style::Json => write_json_line(out, &Row { time_ns: at, host, pid, stream, text }),
            }
        };
    // A line may have begun, or may go on, at any time outside the filter's.
    let always = Filter { hosts: filter.hosts.clone(), ..Filter::default() };
    let pieces = run.merged(&always, |host, entry| match entry.record {
        Record::Event(Event::Output { process, stream, bytes, .. })
            if filter.has_process(process) =>
        {
            Some(((host, process, stream), entry.at, bytes.to_vec()))
        }
        _ => None,
    })?;

    let mut lines = Lines::default();
    for piece in pieces {
        let (writer, at, bytes) = piece?;
        lines.add(writer, at, &bytes).try_for_each(|line| write(writer, at, &line))?;
    }
    Ok(lines.unfinished().try_for_each(|(at, writer, line)| write(writer, at, &line))?)
}
