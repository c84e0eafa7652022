//! Gives the lines of a history that a relay such as `tee` has printed the times at which their clients
//! wrote them to its pipe. A late stamp on an invocation would blame a correct store, and one on a completion would hide a stale read.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_consistency::Printed;
use tidelock_protocol::record::{Event, Stream};
use tidelock_protocol::{HostId, Instant};

/// Its number, and when it got its first line of a history.
type PipeId = (u64, Instant);

#[derive(Default)]
pub struct Relays {
    pipes: BTreeMap<PipeId, Pipe>,
    /// The pipes that each process has read.
    readers: BTreeMap<u32, BTreeSet<PipeId>>,
    /// The pieces so far of a long line.
    line: Vec<u8>,
}

#[derive(Default)]
struct Pipe {
    /// The lines that began here, with their times and their writers.
    originals: Vec<(Instant, u32, Vec<u8>)>,
    /// For each text that it has carried, the pipes where that began.
    origins: BTreeMap<Vec<u8>, BTreeSet<PipeId>>,
    /// The process and the stream in which a copy of an original has come out.
    outlet: Option<(u32, Stream)>,
}

impl Relays {
    pub fn note(&mut self, at: Instant, event: &Event<'_>) {
        match *event {
            Event::ProcessStarted { process, .. } => _ = self.readers.remove(&process),
            Event::HistoryRead { reader, pipe, since } => {
                self.readers.entry(reader).or_default().insert((pipe, since));
            }
            Event::PipedHistory { writer, pipe, since, bytes } => {
                self.line.extend_from_slice(bytes);
                if self.line.pop_if(|it| *it == b'\n').is_none() {
                    return;
                }
                let bytes = &std::mem::take(&mut self.line)[..];
                let mut origins = self.origins(writer, bytes);
                let known = self.pipes.entry((pipe, since)).or_default();
                if origins.is_empty() {
                    known.originals.push((at, writer, bytes.into()));
                    origins.insert((pipe, since));
                }
                known.origins.entry(bytes.into()).or_default().extend(origins);
            }
            _ => {}
        }
    }

    /// Where a `line` began, if its `writer` has only copied it.
    fn origins(&self, writer: u32, line: &[u8]) -> BTreeSet<PipeId> {
        let read = self.readers.get(&writer).into_iter().flatten();
        read.filter_map(|it| self.pipes.get(it)?.origins.get(line)).flatten().copied().collect()
    }

    /// Whether this is a copy. Its original then counts in its place, with all others of that pipe.
    pub fn take_copy(&mut self, stream: Stream, printed: &Printed) -> bool {
        let origins = self.origins(printed.writer, &printed.line);
        for origin in &origins {
            let outlet = &mut self.pipes.entry(*origin).or_default().outlet;
            if outlet.is_none_or(|it| it.1 == Stream::Log && stream != Stream::Log) {
                *outlet = Some((printed.pid, stream));
            }
        }
        !origins.is_empty()
    }

    /// Those that a relay still had when it ended are among them, since their operations have happened.
    pub fn originals(self, host: HostId) -> impl Iterator<Item = (Stream, Printed)> {
        let relayed = self.pipes.into_values().filter_map(|it| Some((it.outlet?, it.originals)));
        relayed.flat_map(move |((pid, stream), lines)| {
            lines
                .into_iter()
                .map(move |(at, writer, line)| (stream, Printed { at, host, pid, writer, line }))
        })
    }
}
