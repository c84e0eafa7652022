//! Reads all of a host's streams of text, and says what it has found. It knows nothing of the kernel.

use core::mem::take;

use tidelock_protocol::record::{DISCARDED, Stream};
use tidelock_protocol::text::{WideLine, WideLines};
use tidelock_protocol::world::Cue;
use tidelock_protocol::world::lifecycle::{LAST_WORDS_SPAN, LineWatch, Meaning};

use super::cutter::Cutter;
use super::matcher::{Lines, Matcher, Matches};
use super::passage::Passage;
use super::quotations::ReadInputs;
use crate::hooks::Destination;
use crate::prelude::*;

/// With more streams of text that the trace lacks, the one that has been silent longest is ended.
const MAX_STREAMS: usize = 256;
/// The last words of a service are those of so many of its streams.
const MAX_LAST_STREAMS: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    /// One that the trace files under this process, whoever writes to it.
    Traced(Pid, Stream),
    /// What this process itself writes there.
    Untraced(Pid, Destination),
}

#[derive(Clone, Copy)]
pub struct Writer {
    pub process: Pid,
    pub thread: Tid,
    /// Its process has other threads.
    pub has_siblings: bool,
    /// The place of its service in the plan.
    pub service: u32,
    pub at: Instant,
    /// What the service has written before this time can no longer be among its last words.
    pub second_began: Instant,
    /// The offsets between which the run's inputs have the bytes that the process has read from them last, if
    /// that file is still open.
    pub latest_input: (u64, u64),
}

/// Finds the path of a stream's file. That is done once for each stream.
pub type PathOf<'a> = &'a dyn Fn() -> Vec<u8>;

/// A run of lines that may be among a service's last.
pub struct Words {
    pub at: Instant,
    pub writer: Pid,
    pub text: Vec<u8>,
    /// The path of the file that got them, if that is [unlisted](Source::is_unlisted). Else [`DISCARDED`], or empty.
    pub unlisted: Rc<[u8]>,
}

pub enum Finding {
    /// A whole line of an output matches a watch.
    Watched(Meaning),
    /// This file has got a line that is the sign of readiness of the service at `place`.
    Sign {
        file: u64,
        place: u32,
    },
    /// The same for a pipe, or what stands in for one.
    RelayedSign {
        place: u32,
    },
    /// A line of a history has gone where no check looks.
    StrayHistory(Source, Vec<u8>),
    Passage(Passage, Source),
}

pub struct Reader {
    streams: BTreeMap<Source, Flow>,
    shrunk_at: Instant,
    matcher: Matcher,
    /// The [quotations](Cue::is_quotation) among the cues.
    pub quoted: Vec<Box<[u8]>>,
}

struct Flow {
    source: Source,
    /// The path of its file, if that is [unlisted](Source::is_unlisted), and else empty.
    unlisted: Rc<[u8]>,
    /// The same for a file that would be unlisted, if it weren't its writer's standard error.
    stderr_file: Rc<[u8]>,
    cutter: Cutter,
    wide: WideLines,
    /// The text of those.
    decoded: Cutter,
    matches: Matches,
    latest: Writer,
    /// That writer has ended, and the flow is kept only for its last words or its unfinished line.
    is_ended: bool,
    /// It has been written since the reader last shrank the silent streams.
    has_news: bool,
    /// How much of the unfinished line was there when another process went on with it.
    seam: usize,
    /// The same for each time that another thread of one process did, and who had written until then.
    pieces: Vec<(usize, Tid)>,
}

impl Source {
    /// A host may have many files with no newline, but has few outputs.
    pub fn max_line_bytes(self) -> usize {
        match self {
            Self::Traced(..) => 1 << 20,
            Self::Untraced(..) => 64 << 10,
        }
    }

    /// What goes to a log was searched on its way to the file, or to syslog.
    pub fn may_have_reports(self) -> bool {
        use Destination::{Elsewhere, PipedStdout, Relay};
        !matches!(
            self,
            Self::Traced(_, Stream::Log | Stream::Assertions)
                | Self::Untraced(_, Elsewhere(_) | PipedStdout | Relay(_))
        )
    }

    fn has_last_words(self) -> bool {
        use Destination::{Elsewhere, Relay};
        !matches!(self, Self::Traced(..) | Self::Untraced(_, Elsewhere(_) | Relay(_)))
    }

    pub fn is_file(self) -> bool {
        matches!(self, Self::Untraced(_, Destination::File { .. }))
    }

    /// Whether it is a file that is neither in `logs` nor its writer's standard error, and so may hold data.
    pub fn is_unlisted(self) -> bool {
        matches!(self, Self::Untraced(_, Destination::File { is_log: false, is_stderr: false, .. }))
    }

    /// Returns the writer and the number of a file that counts only as that writer's standard error.
    fn stderr_file(self) -> Option<(Pid, u64)> {
        let Self::Untraced(writer, Destination::File { number, is_log, is_stderr }) = self else {
            return None;
        };
        (is_stderr && !is_log).then_some((writer, number))
    }

    fn is_discarded(self) -> bool {
        matches!(self, Self::Untraced(_, Destination::Discarded))
    }

    pub fn is_lost_to_checks(self) -> bool {
        use Destination::{Elsewhere, File};
        matches!(self, Self::Untraced(_, File { is_log: false, .. } | Elsewhere(_)))
    }

    /// What a line that matches `watch` would mean here.
    pub fn finding_for(self, watch: &LineWatch) -> Option<Finding> {
        match (self, watch.meaning) {
            (Self::Traced(_, stream), meaning) => (watch.reads_assertions
                == (stream == Stream::Assertions))
                .then_some(Finding::Watched(meaning)),
            (Self::Untraced(_, Destination::File { number, .. }), Meaning::Ready(place)) => {
                (!watch.reads_assertions).then_some(Finding::Sign { file: number, place })
            }
            (Self::Untraced(_, Destination::Relay(_)), Meaning::Ready(place)) => {
                (!watch.reads_assertions).then_some(Finding::RelayedSign { place })
            }
            _ => None,
        }
    }
}

impl Reader {
    pub fn new(
        cues: &[Cue<'_>],
        watches: &[LineWatch],
        has_history: bool,
        read_inputs: ReadInputs,
    ) -> Self {
        let (quoted, cues) = cues.iter().partition::<Vec<&Cue<'_>>, _>(|cue| cue.is_quotation());
        let quoted = quoted.iter().map(|cue| cue.text.as_bytes().into()).collect();
        Self {
            streams: BTreeMap::new(),
            shrunk_at: Instant::ZERO,
            matcher: Matcher::new(cues, watches, has_history, read_inputs),
            quoted,
        }
    }

    pub fn take_findings(&mut self) -> Vec<Finding> {
        take(&mut self.matcher.findings)
    }

    pub fn add(
        &mut self,
        watches: &[LineWatch],
        source: Source,
        path: PathOf<'_>,
        writer: Writer,
        bytes: &[u8],
    ) {
        let is_new = !self.streams.contains_key(&source);
        if is_new && self.streams.len() >= MAX_STREAMS {
            self.make_room(watches, writer.at);
        }
        if is_new || writer.at > self.shrunk_at + LAST_WORDS_SPAN {
            self.shrink_silent_streams(writer);
        }
        let flow = self.streams.entry(source).or_insert_with(|| Flow::new(source, path, writer));
        flow.change_writer(writer);
        let (offset, mut done) = (flow.wide.bytes(), 0);
        for line in flow.wide.add(bytes) {
            let end = line.place.end - offset;
            flow.add_narrow(&mut self.matcher, watches, &bytes[done..end.max(done)]);
            flow.add_wide(&mut self.matcher, watches, line);
            done = end.max(done);
        }
        flow.add_narrow(&mut self.matcher, watches, &bytes[done..]);
    }

    /// A program may write hundreds of files and delete them, and each stream has held up to 250 KiB. A stream
    /// that has been written since the last call, and lately, is likely to need its room again.
    fn shrink_silent_streams(&mut self, writer: Writer) {
        self.shrunk_at = writer.at;
        for flow in self.streams.values_mut() {
            if take(&mut flow.has_news) && writer.at <= flow.latest.at + LAST_WORDS_SPAN {
                continue;
            }
            for cutter in [&mut flow.cutter, &mut flow.decoded] {
                if flow.latest.service == writer.service {
                    cutter.forget_times_before(writer.second_began);
                }
                cutter.shrink();
            }
            flow.wide.shrink();
        }
    }

    fn make_room(&mut self, watches: &[LineWatch], now: Instant) {
        let untraced = self.streams.iter().filter(|it| matches!(it.0, Source::Untraced(..)));
        let stalest = untraced.min_by_key(|(source, flow)| {
            let is_recent = now <= flow.latest.at + LAST_WORDS_SPAN;
            (is_recent && !source.is_unlisted(), flow.latest.at)
        });
        if let Some((&source, _)) = stalest {
            self.end_stream(watches, source);
        }
    }

    fn end_stream(&mut self, watches: &[LineWatch], source: Source) {
        if let Some(mut flow) = self.streams.remove(&source) {
            flow.end(&mut self.matcher, watches);
            self.matcher.end_source(source);
        }
    }

    /// The unfinished line of `source` gets no newline.
    pub fn forget(&mut self, source: Source) {
        self.streams.remove(&source);
    }

    pub fn end_thread(&mut self, thread: Tid) {
        self.matcher.end_thread(thread);
    }

    /// The processes that are `over` write no more. What they have written `since` that time is kept.
    pub fn end_processes(
        &mut self,
        watches: &[LineWatch],
        since: Instant,
        is_over: impl Fn(Pid) -> bool,
    ) {
        self.streams.retain(|&source, flow| {
            if is_over(flow.latest.process) {
                flow.end(&mut self.matcher, watches);
            }
            match source {
                _ if !flow.is_ended => true,
                Source::Traced(..) => !flow.cutter.unfinished().range.is_empty(),
                Source::Untraced(..) => since <= flow.latest.at,
            }
        });
        self.matcher.end_processes(is_over);
    }

    /// What the processes of `service` have written `since` then and the trace lacks, in order of time. `ending` has
    /// the process that ends, and the file to which its descriptor 2 leads, unless it has closed that. A file that it has
    /// given up for another standard error is unlisted.
    pub fn take_last_words(
        &mut self,
        service: u32,
        since: Instant,
        ending: Option<(Pid, Option<u64>)>,
    ) -> Vec<Words> {
        let own = self.streams.iter_mut().filter(|(source, flow)| {
            source.has_last_words() && flow.latest.service == service && since <= flow.latest.at
        });
        let (mut own, mut words) = (Vec::from_iter(own), Vec::new());
        // Of logs, unlisted files and the standard errors of many processes, none may crowd out the others.
        let kind =
            |source: &Source| (source.is_file(), source.is_unlisted(), source.is_discarded());
        own.sort_by_key(|(source, flow)| (kind(source), core::cmp::Reverse(flow.latest.at)));
        for alike in own.chunk_by_mut(|first, second| kind(first.0) == kind(second.0)) {
            for (source, flow) in alike.iter_mut().take(MAX_LAST_STREAMS) {
                let discarded = source.is_discarded().then(|| DISCARDED.as_bytes().into());
                let former = source.stderr_file().filter(|&(writer, file)| {
                    ending.is_some_and(|(own, stderr)| own == writer && Some(file) != stderr)
                });
                let former = former.map(|_| flow.stderr_file.clone());
                let unlisted = discarded.or(former).unwrap_or_else(|| flow.unlisted.clone());
                for (at, text) in flow.take_last_words(since) {
                    words.push(Words {
                        at,
                        writer: flow.latest.process,
                        text,
                        unlisted: unlisted.clone(),
                    });
                }
            }
        }
        words.sort_by_key(|words| words.at);
        words
    }
}

impl Flow {
    fn new(source: Source, path: PathOf<'_>, writer: Writer) -> Self {
        Self {
            source,
            unlisted: if source.is_unlisted() { path().into() } else { Rc::default() },
            stderr_file: if source.stderr_file().is_some() { path().into() } else { Rc::default() },
            cutter: Cutter::new(source.max_line_bytes()),
            wide: WideLines::default(),
            decoded: Cutter::new(source.max_line_bytes()),
            matches: Matches::default(),
            latest: writer,
            is_ended: false,
            has_news: false,
            seam: 0,
            pieces: Vec::new(),
        }
    }

    fn change_writer(&mut self, writer: Writer) {
        let begun_bytes = self.cutter.unfinished().range.len();
        if self.latest.process != writer.process {
            self.seam = begun_bytes;
            self.pieces.clear();
        } else if self.latest.thread != writer.thread
            && self.pieces.last().map_or(0, |&(end, _)| end) < begun_bytes
        {
            self.pieces.push((begun_bytes, self.latest.thread));
        }
        (self.latest, self.is_ended, self.has_news) = (writer, false, true);
    }

    /// What a [`Cutter`] needs to know of text that can become last words.
    fn time(&self) -> Option<(Instant, Instant)> {
        self.source.has_last_words().then_some((self.latest.at, self.latest.second_began))
    }

    fn add_narrow(&mut self, matcher: &mut Matcher, watches: &[LineWatch], bytes: &[u8]) {
        let (source, writer, matches) = (self.source, self.latest, &self.matches);
        let (time, unlisted) = (self.time(), &self.unlisted);
        self.cutter.add(bytes, time, |cut| {
            let (seam, pieces) = (take(&mut self.seam), &take(&mut self.pieces));
            matcher.read(&Lines { cut, seam, pieces, source, unlisted, writer, watches, matches });
        });
    }

    fn add_wide(&mut self, matcher: &mut Matcher, watches: &[LineWatch], line: WideLine) {
        let (source, time, matches) = (self.source, self.time(), &self.matches);
        let (writer, seam, pieces) = (self.latest, 0, &[][..]);
        let (cut, unlisted) = (self.decoded.unfinished(), &self.unlisted);
        let lines = Lines { cut, seam, pieces, source, unlisted, writer, watches, matches };
        for reading in line.text.iter().chain(&line.rivals) {
            matcher.watch_wide(&lines, reading, line.newline);
        }
        let Some(mut text) = line.text else { return };
        text.push(b'\n');
        self.decoded.add(&text, time, |cut| {
            matcher.read(&Lines {
                cut,
                seam,
                pieces,
                source,
                unlisted,
                writer,
                watches: &[],
                matches,
            });
        });
    }

    /// A line with no newline may be a report, but it sets nothing off.
    fn end(&mut self, matcher: &mut Matcher, watches: &[LineWatch]) {
        if core::mem::replace(&mut self.is_ended, true) {
            return;
        }
        let Self { source, latest: writer, seam, ref pieces, ref matches, ref unlisted, .. } =
            *self;
        let watches = if source.is_file() { watches } else { &[] };
        let cut = self.cutter.unfinished();
        matcher.read(&Lines { cut, seam, pieces, source, unlisted, writer, watches, matches });
        if let Some(line) = self.wide.unfinished() {
            self.add_wide(matcher, watches, line);
            self.wide.forget();
        }
    }

    fn take_last_words(&mut self, since: Instant) -> Vec<(Instant, Vec<u8>)> {
        let mut words = self.cutter.take_last_words(since);
        words.extend(self.decoded.take_last_words(since));
        words
    }
}
