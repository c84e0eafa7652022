//! Gives the lines of a history that a relay such as `tee` has printed the times at which their clients
//! wrote them to its pipe. A late stamp on an invocation would blame a correct store, and one on a completion would hide a stale read.
//! So a line that goes any other way, and could come out late, leaves the history undecided.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_consistency::Printed;
use tidelock_protocol::record::{Event, Status, Stream};
use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::ORDER_COMMAND;

use super::copies::{Filed, first_unprinted};

/// These make no operations of their own. Any other program's line may be one, though it has read the same text.
const RELAYS: [&str; 3] = ["cat", "dd", "tee"];

const ELSEWHERE: &str = "writes it to something that is no output, log or pipe";

/// Its number, and when it got its first line of a history.
type PipeId = (u64, Instant);

#[derive(Default)]
pub struct Relays {
    pipes: BTreeMap<PipeId, Pipe>,
    /// The pieces so far of a long line.
    line: Vec<u8>,
    /// The processes that run one of the [`RELAYS`].
    readers: BTreeMap<u32, Reader>,
    /// When a line first went a way that can't be followed, and which.
    first_stray: Option<(Instant, String)>,
    /// When each relay first wrote a copy to a file or a device, and where that had begun.
    spills: BTreeMap<u32, (Instant, BTreeSet<PipeId>)>,
    /// What others have written to files that are no logs.
    filed: Vec<Filed>,
    /// The processes that have ended of their own accord.
    exited: BTreeSet<u32>,
    /// The file name of each process's program.
    programs: BTreeMap<u32, String>,
    /// The processes that have run the command which gives an order.
    pub orderers: BTreeSet<u32>,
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
                let name = program.rsplit('/').next().unwrap_or(program);
                self.programs.insert(process, name.into());
                self.orderers.extend((program == ORDER_COMMAND).then_some(process));
                if RELAYS.contains(&name) {
                    self.readers.insert(process, Reader::default());
                }
            }
            Event::HistoryRead { reader, pipe, since } => match self.readers.get_mut(&reader) {
                Some(relay) => _ = relay.pipes.insert((pipe, since)),
                None => self.note_stray(
                    at,
                    reader,
                    "reads it from a pipe, and is no `cat`, `dd` or `tee`",
                ),
            },
            Event::ProcessEnded { process, status: Status::Exited(_), .. } => {
                self.exited.insert(process);
            }
            Event::StrayHistory { writer, file, line } if !self.spills.contains_key(&writer) => {
                let pipes = self.readers.get(&writer).into_iter().flat_map(|relay| &relay.pipes);
                let carried = pipes
                    .filter_map(|id| self.pipes.get(id))
                    .flat_map(|pipe| pipe.carried.values());
                match BTreeSet::from_iter(carried.flat_map(|(_, origins)| origins).copied()) {
                    origins if !origins.is_empty() => _ = self.spills.insert(writer, (at, origins)),
                    _ if line.is_empty() => self.note_stray(at, writer, ELSEWHERE),
                    _ => self.filed.push(Filed { at, writer, file, line: line.into() }),
                }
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

    fn note_stray(&mut self, at: Instant, process: u32, deed: &str) {
        self.first_stray = self.first_stray.take().or_else(|| Some((at, self.tell(process, deed))));
    }

    fn tell(&self, process: u32, deed: &str) -> String {
        let program = self.programs.get(&process).map_or("process", String::as_str);
        format!("{program}.{process} {deed}")
    }

    /// Returns the first line in a file that is not just a copy of one that was `printed`. Any may have come out
    /// again if a relay has printed lines that it got from no pipe.
    fn first_only_filed(&self, printed: &[(Stream, Printed)]) -> Option<&Filed> {
        let first = self.filed.first()?;
        let mut programs = printed.iter().filter_map(|(_, line)| self.programs.get(&line.writer));
        match programs.any(|program| program == "tail" || RELAYS.contains(&program.as_str())) {
            true => Some(first),
            false => first_unprinted(&self.filed, printed, &self.exited),
        }
    }

    /// When a line first went where it can't be followed, and how. A second copy of one that was `printed` does no harm.
    pub fn first_stray(&self, printed: &[(Stream, Printed)]) -> Option<(Instant, String)> {
        let filed = self.first_only_filed(printed);
        let filed = filed.map(|copy| (copy.at, self.tell(copy.writer, ELSEWHERE)));
        let is_lost = |origin: &PipeId| self.pipes[origin].outlets == [None; 2];
        let spill = self.spills.values().find(|(_, origins)| origins.iter().any(is_lost));
        let spill = spill.map(|(at, _)| (*at, format!("a relay only {ELSEWHERE}")));
        self.first_stray.clone().into_iter().chain(spill).chain(filed).min()
    }

    /// Leaves only the lines that a relay has printed.
    pub fn forget_strays(&mut self) {
        (self.first_stray, self.spills, self.filed) = Default::default();
        self.pipes.retain(|_, pipe| pipe.outlets != [None; 2]);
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
    pub fn originals(&self, host: HostId) -> impl Iterator<Item = (Stream, Printed)> {
        let relayed =
            self.pipes.values().flat_map(|&Pipe { mut outlets, ref originals, .. }| {
                if outlets == [None; 2] {
                    outlets[0] = originals.first().map(|(_, writer, _)| (*writer, Stream::Stdout));
                }
                outlets.into_iter().flatten().map(move |outlet| (outlet, originals.clone()))
            });
        relayed.flat_map(move |((pid, stream), lines)| {
            lines
                .into_iter()
                .map(move |(at, writer, line)| (stream, Printed { at, host, pid, writer, line }))
        })
    }
}
