//! Gives the lines of a history that a relay such as `tee` has printed the times at which their clients
//! wrote them to its pipe. A late stamp on an invocation would blame a correct store, and one on a completion would hide a stale read.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_consistency::Printed;
use tidelock_protocol::record::{Event, Stream};
use tidelock_protocol::{HostId, Instant};

/// These make no operations of their own. Any other program's line may be one, though it has read the same text.
const RELAYS: [&str; 3] = ["cat", "dd", "tee"];

/// Its number, and when it got its first line of a history.
type PipeId = (u64, Instant);

#[derive(Default)]
pub struct Relays {
    pipes: BTreeMap<PipeId, Pipe>,
    /// The pieces so far of a long line.
    line: Vec<u8>,
    /// The processes that run one of the [`RELAYS`].
    readers: BTreeMap<u32, Reader>,
}

#[derive(Default)]
struct Pipe {
    /// The lines that began here, with their times and their writers.
    originals: Vec<(Instant, u32, Vec<u8>)>,
    /// For each text that it has carried, how often, and the pipes where that began.
    carried: BTreeMap<Vec<u8>, (usize, BTreeSet<PipeId>)>,
    /// The process and the stream in which a copy of an original has come out: in an output, and in a log.
    outlets: [Option<(u32, Stream)>; 2],
}

#[derive(Default)]
struct Reader {
    pipes: BTreeSet<PipeId>,
    /// How often it has passed each text on to each place. Any more of them are its own.
    copies: BTreeMap<(Place, Vec<u8>), usize>,
    has_own_lines: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Pipe(PipeId),
    Output(Stream),
}

impl Relays {
    pub fn note(&mut self, at: Instant, event: &Event<'_>) {
        match *event {
            Event::ProcessStarted { process, program, .. } => {
                self.readers.remove(&process);
                if program.rsplit('/').next().is_some_and(|name| RELAYS.contains(&name)) {
                    self.readers.insert(process, Reader::default());
                }
            }
            Event::HistoryRead { reader, pipe, since } => {
                self.readers.entry(reader).and_modify(|it| _ = it.pipes.insert((pipe, since)));
            }
            Event::PipedHistory { writer, pipe, since, bytes } => {
                self.line.extend_from_slice(bytes);
                if self.line.pop_if(|it| *it == b'\n').is_none() {
                    return;
                }
                let bytes = &std::mem::take(&mut self.line)[..];
                let mut origins = self.origins(writer, Place::Pipe((pipe, since)), bytes);
                let known = self.pipes.entry((pipe, since)).or_default();
                if origins.is_empty() {
                    known.originals.push((at, writer, bytes.into()));
                    origins.insert((pipe, since));
                }
                let carried = known.carried.entry(bytes.into()).or_default();
                carried.0 += 1;
                carried.1.extend(origins);
            }
            _ => {}
        }
    }

    /// Where a `line` began, if its `writer` has only copied it to that `place`.
    fn origins(&mut self, writer: u32, place: Place, line: &[u8]) -> BTreeSet<PipeId> {
        let Some(reader) = self.readers.get_mut(&writer) else { return BTreeSet::new() };
        let others = reader.pipes.iter().filter(|it| Place::Pipe(**it) != place);
        let read = Vec::from_iter(others.filter_map(|it| self.pipes.get(it)?.carried.get(line)));
        if !read.is_empty() {
            let copies = reader.copies.entry((place, line.into())).or_default();
            if *copies < read.iter().map(|it| it.0).sum() {
                *copies += 1;
                return read.into_iter().flat_map(|it| &it.1).copied().collect();
            }
        }
        reader.has_own_lines = true;
        BTreeSet::new()
    }

    /// A last line with no newline has no record in its pipe. If `writer` is a mere relay, this is who wrote it.
    pub fn client_of(&self, writer: u32) -> Option<u32> {
        let reader = self.readers.get(&writer).filter(|it| !it.has_own_lines)?;
        let carried = reader.pipes.iter().filter_map(|it| self.pipes.get(it));
        let origins = carried.flat_map(|it| it.carried.values()).flat_map(|it| &it.1);
        let last = origins.filter_map(|it| self.pipes.get(it)?.originals.last());
        last.max_by_key(|it| it.0).map(|it| it.1)
    }

    /// Whether this is a copy. Its original then counts in its place, with all others of that pipe.
    pub fn take_copy(&mut self, stream: Stream, printed: &Printed) -> bool {
        let origins = self.origins(printed.writer, Place::Output(stream), &printed.line);
        for origin in &origins {
            let outlets = &mut self.pipes.entry(*origin).or_default().outlets;
            outlets[usize::from(stream == Stream::Log)].get_or_insert((printed.pid, stream));
        }
        !origins.is_empty()
    }

    /// Those that a relay still had when it ended are among them, since their operations have happened.
    pub fn originals(self, host: HostId) -> impl Iterator<Item = (Stream, Printed)> {
        let relayed = self.pipes.into_values().flat_map(|Pipe { outlets, originals, .. }| {
            outlets.into_iter().flatten().map(move |outlet| (outlet, originals.clone()))
        });
        relayed.flat_map(move |((pid, stream), lines)| {
            lines
                .into_iter()
                .map(move |(at, writer, line)| (stream, Printed { at, host, pid, writer, line }))
        })
    }
}
