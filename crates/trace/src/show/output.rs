//! What the chosen hosts printed, merged by virtual time. A line is timed by its end, so lines
//! that were written in pieces stay whole.

use std::collections::BTreeMap;
use std::io::{self, Write};

use serde::Serialize;
use tidelock_protocol::record::{Event, Record, Stream};
use tidelock_protocol::{HostId, Instant};

use super::{Style, write_json_line};
use crate::{Filter, Result, Run};

/// A longer line is shown in parts.
const MAX_LINE_BYTES: usize = 1 << 20;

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
            let host = run.name(host);
            let text = &String::from_utf8_lossy(line.strip_suffix(b"\n").unwrap_or(line));
            match style {
                Style::Text => writeln!(out, "{at} {host} [{pid}] {}: {text}", stream.name()),
                Style::Json => write_json_line(out, &Row { time_ns: at, host, pid, stream, text }),
            }
        };
    let pieces = run.merged(filter, |host, entry| match entry.record {
        Record::Event(Event::Output { process, stream, bytes }) if filter.has_process(process) => {
            Some(((host, process, stream), entry.at, bytes.to_vec()))
        }
        _ => None,
    })?;

    let mut unfinished: BTreeMap<_, (Instant, Vec<u8>)> = BTreeMap::new();
    for piece in pieces {
        let (writer, at, bytes) = piece?;
        for part in bytes.split_inclusive(|&byte| byte == b'\n') {
            let (_, mut line) = unfinished.remove(&writer).unwrap_or_default();
            line.extend_from_slice(part);
            if line.ends_with(b"\n") || line.len() >= MAX_LINE_BYTES {
                write(writer, at, &line)?;
            } else {
                unfinished.insert(writer, (at, line));
            }
        }
    }
    Ok(unfinished.into_iter().try_for_each(|(writer, (at, line))| write(writer, at, &line))?)
}
