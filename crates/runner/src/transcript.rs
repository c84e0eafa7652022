//! What a host's processes have said, as far as the verdict asks: their reports, and their last words.
//!
//! Only output and listed logs are what they said. Text in an *unlisted* file may be data, and is kept apart.
//! So is what went to `/dev/null`, except for the end of a process that was given no other standard error, and
//! for the wrappers of a server that was given none.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use tidelock_protocol::record::{Action, DISCARDED, Event, Record, Status, Stream};
use tidelock_protocol::text::is_control;
use tidelock_protocol::world::lifecycle::LAST_WORDS_SPAN;
use tidelock_protocol::{Instant, Span};
use tidelock_scenario::reports::{Reading, ReportKind};
use tidelock_trace::summary::{Command, End};
use tidelock_trace::{Cursor, Lines};

use crate::checks::excerpt;
use crate::evidence::Evidence;
use crate::passages::{self, Found, Piece};
use crate::{Result, cause};

/// Of each of a service's streams, at least so much of the end may be among its last words.
const TAIL_BYTES: usize = 256 << 10;
/// So many of the latest reports are among the last words, however much has been written since.
const MAX_LATEST_REPORTS: usize = 64;
/// Fewer bytes after a binary header are no message.
const MIN_FRAMED_BYTES: usize = 16;

#[derive(Default)]
pub struct Transcript {
    /// Those that count, in order of time.
    pub reports: Vec<Report>,
    /// By the process that ended, and when.
    last_words: BTreeMap<(u32, Instant), Vec<Said>>,
    /// The same, for what went to each unlisted file.
    filed: BTreeMap<(u32, Instant), BTreeMap<Rc<str>, Vec<Said>>>,
    /// The same, for the process's ancestors that were alive.
    ancestors: BTreeMap<(u32, Instant), Vec<u32>>,
    /// The same, for how long faults have held up its service in its last second.
    holds: BTreeMap<(u32, Instant), Span>,
}

#[derive(Clone, Debug)]
pub struct Report {
    pub at: Instant,
    pub process: u32,
    /// Its file name.
    pub program: String,
    /// The place of its service in the host's plan.
    pub planned: Option<u32>,
    pub kind: &'static ReportKind,
    /// The line that matches, joined with the one that completes it, such as a panic's message.
    pub line: String,
    /// The part of that which says what has happened, with no logger's prefix and no thread's name.
    pub gist: String,
    /// Where in the source, if the lines around it say so.
    pub place: Option<passages::SourcePlace>,
    pub evidence: Evidence,
    /// A correct program can write the same bytes.
    pub is_in_doubt: bool,
    /// The path of the file that got it, if that is unlisted.
    pub unlisted: Option<Rc<str>>,
}

/// A line, and who wrote it.
#[derive(Clone, Debug)]
pub struct Said {
    pub at: Instant,
    pub process: u32,
    pub text: String,
    /// It is an indented part of a stack, or of the error above it.
    pub is_detail: bool,
    /// The same for a line and the next if one write has finished the first and begun the second.
    pub batch: Option<usize>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Outlet {
    /// All that an [`Event::Said`] has of logs, and of standard errors that are no output.
    Untraced,
    Output(Stream),
    Unlisted(Rc<str>),
}

#[derive(Clone, Default)]
struct Process {
    program: String,
    planned: Option<u32>,
    parent: u32,
    has_ended: bool,
    /// It has ended as a server that was started with its standard error discarded.
    was_mute_server: bool,
}

/// The latest writes to one of a service's streams, each with its time and its writer.
#[derive(Default)]
struct Tail {
    writes: VecDeque<(Instant, u32, Vec<u8>)>,
    bytes: usize,
}

#[derive(Default)]
struct Reader {
    processes: BTreeMap<u32, Process>,
    judged: BTreeSet<(Instant, u32)>,
    /// By the service, and where the text went.
    tails: BTreeMap<(Option<u32>, Outlet), Tail>,
    /// Each process's reports, and whether each lacks its exception.
    reports: BTreeMap<u32, Vec<(Report, bool)>>,
    /// The pieces so far of one that goes on.
    passage: Vec<Piece>,
    /// By the process, where the exceptions were caught that a later link may belong to.
    loose_ends: BTreeMap<u32, passages::Catchers>,
    /// The processes whose main thread was left waiting for the others.
    never_woken: BTreeSet<u32>,
    /// The service and the time of each report that may have lines of several threads.
    mixed: BTreeSet<(Option<u32>, Instant)>,
    latest_reports: VecDeque<Report>,
    /// When the last second of the next end began, if faults have stretched it.
    held_second: Option<Instant>,
    /// Whether the next end follows an error of the disk.
    gives_up: bool,
    /// Whether the next end is that of a process which was started with its standard error discarded.
    is_mute: bool,
    /// It has no reports yet.
    transcript: Transcript,
}

impl Transcript {
    /// `judged` has the time and the process of each end whose last words are wanted.
    pub fn read(mut records: Cursor<'_>, judged: BTreeSet<(Instant, u32)>) -> Result<Self> {
        let mut reader = Reader { judged, ..Reader::default() };
        while let Some(entry) = records.read()? {
            if let Record::Event(event) = entry.record {
                reader.follow(entry.at, event);
            }
        }
        let mut reports = Vec::from_iter(reader.reports.into_values().flatten().map(|it| it.0));
        reports.retain(|report| {
            report.kind.reading != Reading::Outermost
                || reader.never_woken.contains(&report.process)
        });
        // Threads may share a buffer, so no call shows whose a line was. Nor does a relay's copy of their lines.
        for report in
            reports.iter_mut().filter(|report| report.kind.reading.depends_on_neighbours())
        {
            let (service, at) = (report.planned, report.at);
            let near = (service, second_before(at))..=(service, at + LAST_WORDS_SPAN);
            report.is_in_doubt |= reader.mixed.range(near).next().is_some();
        }
        // What a process has also said aloud raises no question.
        let identity =
            |report: &Report| (report.process, report.gist.clone(), report.place.clone());
        let aloud =
            BTreeSet::from_iter(reports.iter().filter(|it| it.unlisted.is_none()).map(identity));
        reports.retain(|report| report.unlisted.is_none() || !aloud.contains(&identity(report)));
        reports.sort_by_key(|report| report.at);
        for words in reader.transcript.last_words.values_mut() {
            cause::mark_details(words);
        }
        Ok(Self { reports, ..reader.transcript })
    }

    /// By how much faults have stretched the last second of `process`, even if its start is younger than that.
    pub fn held_up(&self, process: u32, end: &End) -> Span {
        self.holds.get(&(process, end.at)).copied().unwrap_or_default()
    }

    /// The lines that the whole service of `process` wrote in the second before that ended `at` this time,
    /// oldest first. There are none for a child whose exit is its parent's business, unless it gives up.
    pub fn last_words(&self, process: u32, end: &End) -> &[Said] {
        let words = self.last_words.get(&(process, end.at)).map_or(&[][..], Vec::as_slice);
        &words[words.partition_point(|said| said.at < end.last_second)..]
    }

    /// The unlisted files that got text in that second.
    pub fn unlisted_files(&self, process: u32, end: &End) -> impl Iterator<Item = &str> {
        let files = self.filed.get(&(process, end.at)).into_iter().flatten();
        let began = end.last_second;
        files
            .filter(move |(_, words)| words.iter().any(|said| began <= said.at))
            .map(|(file, _)| &**file)
    }

    /// The [last words](Self::last_words) as they would be if `logs` listed this `file`.
    pub fn last_words_with(&self, process: u32, end: &End, file: Option<&str>) -> Vec<Said> {
        let filed = file.and_then(|file| self.filed.get(&(process, end.at))?.get(file));
        let filed = filed.into_iter().flatten().filter(|said| end.last_second <= said.at);
        let mut words = Vec::from_iter(filed.chain(self.last_words(process, end)).cloned());
        words.sort_by_key(|said| said.at);
        cause::mark_details(&mut words);
        words
    }

    /// Whether `process` was a descendant of `ancestor` at its `end`. That is known of those that have last words.
    pub fn descends_from(&self, process: u32, end: &End, ancestor: u32) -> bool {
        self.ancestors.get(&(process, end.at)).is_some_and(|all| all.contains(&ancestor))
    }
}

impl Report {
    /// Whether it counts as said, if `logs` lists this `file` too.
    pub fn is_said_with(&self, file: Option<&str>) -> bool {
        self.unlisted.is_none() || self.unlisted.as_deref() == file
    }
}

impl Said {
    fn new(at: Instant, process: u32, line: &[u8]) -> Self {
        Self { at, process, text: passages::plain(line), is_detail: false, batch: None }
    }
}

fn second_before(at: Instant) -> Instant {
    Instant::from_nanos(at.as_nanos().saturating_sub(LAST_WORDS_SPAN.as_nanos()))
}

/// A process may frame what it sends to a collector of logs, as those of PostgreSQL do on their standard error.
fn without_header(line: &[u8]) -> &[u8] {
    let text = line.rsplit(|&byte| is_control(byte)).next().unwrap_or_default();
    if line.contains(&0) && text.len() >= MIN_FRAMED_BYTES { text } else { line }
}

fn path_of(unlisted: &[u8]) -> Option<Rc<str>> {
    (!unlisted.is_empty()).then(|| String::from_utf8_lossy(unlisted).into())
}

impl Process {
    fn is_alive(&self) -> bool {
        !self.has_ended
    }
}

impl Reader {
    fn process(&self, id: u32) -> Process {
        self.processes.get(&id).cloned().unwrap_or_default()
    }

    fn follow(&mut self, at: Instant, event: Event<'_>) {
        match event {
            Event::ProcessStarted { process, parent, planned, program } => {
                let before_exec = self.processes.get(&process).filter(|known| known.is_alive());
                let elder = before_exec.or(self.processes.get(&parent));
                let planned = planned.or_else(|| elder?.planned);
                let program = excerpt(program.rsplit('/').next().unwrap_or(program));
                self.processes
                    .insert(process, Process { program, planned, parent, ..Process::default() });
            }
            Event::Output {
                writer,
                stream: stream @ (Stream::Stdout | Stream::Stderr),
                bytes,
                ..
            } => {
                self.keep(Outlet::Output(stream), at, writer, bytes.to_vec());
            }
            Event::Said { bytes: [], unlisted, .. } if unlisted == DISCARDED.as_bytes() => {
                self.is_mute = true;
            }
            Event::Said { process, since, bytes, unlisted } => {
                let lines = bytes.strip_suffix(b"\n").unwrap_or(bytes).split(|&byte| byte == b'\n');
                let lines = &Vec::from_iter(lines.map(without_header)).join(&b'\n')[..];
                let outlet = path_of(unlisted).map_or(Outlet::Untraced, Outlet::Unlisted);
                self.keep(outlet, since, process, [lines, b"\n"].concat());
            }
            Event::Passage { process, thread, since, goes_on, text, unlisted } => {
                self.passage.push(Piece { at: since, thread, text: text.to_vec() });
                if !goes_on {
                    let pieces = std::mem::take(&mut self.passage);
                    let service = self.process(process).planned;
                    self.mixed.extend(passages::overlaps(&pieces).map(|at| (service, at)));
                    let loose_ends = self.loose_ends.entry(process).or_default();
                    let found = passages::reports_in(&pieces, process, loose_ends);
                    for found in found {
                        self.add_report(process, found, path_of(unlisted));
                    }
                }
            }
            Event::Supervised { process, action: Action::Executes, .. } => {
                self.processes.entry(process).or_default().planned =
                    Some(Command::place_of(process));
            }
            Event::Ending { process, circumstances, .. } if self.is_mute => {
                self.processes.entry(process).or_default().was_mute_server =
                    circumstances.is_server();
            }
            Event::NeverWoken { process } => self.never_woken.extend([process]),
            Event::ProcessEnded { status: Status::Running, .. } => {}
            Event::Supervised { action: Action::LastSecondBegan(began), .. } => {
                self.held_second = Some(began)
            }
            Event::Supervised { action: Action::GaveUp, .. } => self.gives_up = true,
            Event::ProcessEnded { process, status, .. } => self.end(process, at, status),
            _ => {}
        }
    }

    fn keep(&mut self, outlet: Outlet, at: Instant, writer: u32, bytes: Vec<u8>) {
        let planned = self.processes.get(&writer).and_then(|process| process.planned);
        // A host has set its own limits to what else it tells of.
        let is_output = matches!(outlet, Outlet::Output(_));
        let tail = self.tails.entry((planned, outlet)).or_default();
        while is_output
            && tail.bytes > TAIL_BYTES
            && let Some((.., old)) = tail.writes.pop_front()
        {
            tail.bytes -= old.len();
        }
        tail.bytes += bytes.len();
        tail.writes.push_back((at, writer, bytes));
    }

    fn add_report(&mut self, process: u32, found: Found, unlisted: Option<Rc<str>>) {
        let Found {
            at,
            kind,
            line,
            mut gist,
            mut place,
            mut evidence,
            lacks_exception,
            is_in_doubt,
            ..
        } = found;
        let Process { program, planned, .. } = self.process(process);
        let own = self.reports.entry(process).or_default();
        let heading = own.pop_if(|(last, _)| {
            (last.kind.reading, last.kind.name) == (Reading::Heading, kind.name)
                && kind.reading != Reading::Heading
                && last.unlisted == unlisted
        });
        // A summary names the innermost frame, which may be a library's, by the folder of one build.
        if let Some((heading, _)) = heading.filter(|(heading, _)| heading.evidence.has_stack()) {
            let words = gist.split(' ').take_while(|word| !word.contains(['/', '.', '+']));
            gist = Vec::from_iter(words).join(" ");
            (place, evidence) = (heading.place, heading.evidence);
        }
        let report = Report {
            at,
            process,
            program,
            planned,
            kind,
            line,
            gist,
            place,
            evidence,
            is_in_doubt,
            unlisted,
        };
        own.push((report.clone(), lacks_exception));
        if kind.reading != Reading::Outermost && report.unlisted.is_none() {
            self.latest_reports.truncate(MAX_LATEST_REPORTS - 1);
            self.latest_reports.push_front(report);
        }
    }

    fn end(&mut self, id: u32, at: Instant, status: Status) {
        // A process that is killed in the middle of a traceback has not said what ended its thread.
        if matches!(status, Status::Signalled(_)) && !status.is_crash() {
            self.reports.entry(id).and_modify(|own| {
                own.retain(|(report, lacks_exception)| {
                    !lacks_exception || report.at + LAST_WORDS_SPAN < at
                });
            });
        }
        let Process { planned, parent, .. } = self.process(id);
        let usual = second_before(at);
        let since = self.held_second.take().unwrap_or(usual);
        let is_mute = std::mem::take(&mut self.is_mute);
        if std::mem::take(&mut self.gives_up)
            || status.is_crash()
            || self.judged.contains(&(at, id))
            || !self.processes.get(&parent).is_some_and(Process::is_alive)
        {
            for (_, tail) in self.tails.iter_mut().filter(|((service, _), _)| *service == planned) {
                while let Some((.., old)) = tail.writes.pop_front_if(|write| write.0 < since) {
                    tail.bytes -= old.len();
                }
            }
            self.tails.retain(|_, tail| !tail.writes.is_empty());
            let (words, filed) = self.last_words_of(planned, since, is_mute);
            let living = |id: &u32| self.processes.get(id).filter(|process| process.is_alive());
            let ancestors = std::iter::successors(Some(parent), |id| Some(living(id)?.parent));
            let ancestors = ancestors.take(self.processes.len()).collect();
            self.transcript.holds.insert((id, at), usual - since.min(usual));
            self.transcript.last_words.insert((id, at), words);
            self.transcript.filed.insert((id, at), filed);
            self.transcript.ancestors.insert((id, at), ancestors);
        }
        if planned == Some(Command::place_of(id)) {
            self.tails.retain(|(service, _), _| *service != planned);
        }
        self.processes.entry(id).and_modify(|process| process.has_ended = true);
    }

    fn last_words_of(
        &self,
        planned: Option<u32>,
        since: Instant,
        is_mute: bool,
    ) -> (Vec<Said>, BTreeMap<Rc<str>, Vec<Said>>) {
        let is_recent = |at: Instant| since <= at;
        let (mut cutter, mut lines) = (Lines::default(), Vec::new());
        // For each stream, the batch of the line that it has begun.
        let (mut batches, mut count) = (BTreeMap::new(), 0);
        for ((_, outlet), tail) in self.tails.iter().filter(|((service, _), _)| *service == planned)
        {
            for &(at, writer, ref bytes) in tail.writes.iter().filter(|write| is_recent(write.0)) {
                let stream = (writer, outlet);
                let batch = Some(*batches.entry(stream).or_insert(count));
                lines.extend(cutter.add(stream, at, bytes).map(|text| (at, stream, batch, text)));
                if bytes.ends_with(b"\n") {
                    batches.remove(&stream);
                }
                count += 1;
            }
        }
        for (at, stream, text) in cutter.unfinished() {
            lines.push((at, stream, batches.get(&stream).copied(), text));
        }
        lines.retain(|(.., text)| !text.contains(&0));
        let (mut words, mut filed) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (at, (writer, outlet), batch, text) in lines {
            let is_heard = || is_mute || self.process(writer).was_mute_server;
            let place = match outlet {
                Outlet::Unlisted(file) if **file == *DISCARDED && is_heard() => &mut words,
                Outlet::Unlisted(file) => filed.entry(file.clone()).or_default(),
                _ => &mut words,
            };
            place.push(Said { batch, ..Said::new(at, writer, &text) });
        }
        // A long dump may have crowded out the report with which it began.
        let reports = self.latest_reports.iter().rev();
        for report in reports.filter(|report| report.planned == planned && is_recent(report.at)) {
            if !words.iter().any(|said| said.text.contains(&report.gist)) {
                words.push(Said::new(report.at, report.process, report.line.as_bytes()));
            }
        }
        words.sort_by_key(|said| said.at);
        (words, filed)
    }
}
