//! Reads all of a host's streams of text, and says what it has found. It knows nothing of the kernel.

use alloc::collections::btree_map::Entry;
use core::ops::Range;

use tidelock_protocol::record::{HISTORY_PREFIX, Stream};
use tidelock_protocol::text::{ESCAPE, finder};
use tidelock_protocol::world::Cue;
use tidelock_protocol::world::lifecycle::{LAST_WORDS_SPAN, LineWatch, Meaning};

use super::cutter::{Cutter, first_newline, last_line_start};
use super::passage::{Line, Passage, Role, for_each_part, is_indented};
use super::sieve::{Hit, Sieve};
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
}

pub enum Finding {
    /// A whole line of an output matches a watch.
    Watched(Meaning),
    /// This file has got a line that is the sign of readiness of the service at `place`.
    Sign {
        file: u64,
        place: u32,
    },
    /// A line of a history has gone where no check looks.
    StrayHistory(Pid),
    Passage(Passage, Source),
}

#[derive(Clone, Copy)]
enum Needle {
    Report(Role),
    /// See [`Cue::is_indentation`].
    Indentation(Role),
    /// The watch at this place in the plan may match the line.
    Watch(u32),
    History,
}

pub struct Reader {
    streams: BTreeMap<Source, Flow>,
    matcher: Matcher,
    /// The [quotations](Cue::is_quotation) among the cues.
    pub quoted: Vec<Box<[u8]>>,
}

struct Flow {
    cutter: Cutter,
    latest: Writer,
    /// That writer has ended, and the flow is kept only for its last words or its unfinished line.
    is_ended: bool,
    /// How much of the unfinished line was there when another process went on with it.
    seam: usize,
    /// The same for each time that another thread of one process did, and who had written until then.
    pieces: Vec<(usize, Tid)>,
}

struct Matcher {
    sieve: Sieve<Needle>,
    /// The places of the watches that the sieve can't vouch for, so that each line is put to them.
    unsieved: Vec<u32>,
    /// Those that may go on.
    passages: BTreeMap<(Author, Source), Passage>,
    findings: Vec<Finding>,
}

/// Whose lines a passage takes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Author {
    Process(Pid),
    Thread(Tid),
}

/// The lines of one write.
struct Lines<'a> {
    /// The end of the stream, and where in that they are.
    text: &'a [u8],
    range: Range<usize>,
    /// The [seam](Flow::seam) of the first.
    seam: usize,
    /// Its [pieces](Flow::pieces).
    pieces: &'a [(usize, Tid)],
    source: Source,
    writer: Writer,
    watches: &'a [LineWatch],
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
    fn may_have_reports(self) -> bool {
        !matches!(
            self,
            Self::Traced(_, Stream::Log | Stream::Assertions)
                | Self::Untraced(_, Destination::Elsewhere(_))
        )
    }

    fn has_last_words(self) -> bool {
        matches!(self, Self::Untraced(..)) && self.may_have_reports()
    }

    fn is_file(self) -> bool {
        matches!(self, Self::Untraced(_, Destination::File { .. }))
    }

    fn is_lost_to_checks(self) -> bool {
        use Destination::{Elsewhere, File};
        matches!(self, Self::Untraced(_, File { is_log: false, .. } | Elsewhere(_)))
    }

    /// What a line that matches `watch` would mean here.
    fn finding_for(self, watch: &LineWatch) -> Option<Finding> {
        match (self, watch.meaning) {
            (Self::Traced(_, stream), meaning) => (watch.reads_assertions
                == (stream == Stream::Assertions))
                .then_some(Finding::Watched(meaning)),
            (Self::Untraced(_, Destination::File { number, .. }), Meaning::Ready(place)) => {
                (!watch.reads_assertions).then_some(Finding::Sign { file: number, place })
            }
            _ => None,
        }
    }
}

impl Reader {
    pub fn new(cues: &[Cue<'_>], watches: &[LineWatch], has_history: bool) -> Self {
        let (quoted, cues) = cues.iter().partition::<Vec<&Cue<'_>>, _>(|cue| cue.is_quotation());
        let quoted = quoted.iter().map(|cue| cue.text.as_bytes().into()).collect();
        let of_reports = cues.into_iter().map(|cue @ &Cue { text, begins, takes, is_shared }| {
            let role = Role { begins, carries_on: !begins, takes, is_shared };
            let needle = match cue.is_indentation() {
                true => Needle::Indentation(Role { carries_on: true, ..role }),
                false => Needle::Report(role),
            };
            (text.as_bytes().into(), needle)
        });
        let (mut needles, mut unsieved) = (Vec::from_iter(of_reports), Vec::new());
        needles.extend(has_history.then(|| (HISTORY_PREFIX.into(), Needle::History)));
        for (place, watch) in (0..).zip(watches) {
            let cues = watch.cues();
            needles.extend(cues.iter().map(|cue| (cue[..].into(), Needle::Watch(place))));
            unsieved.extend(cues.is_empty().then_some(place));
        }
        let (sieve, passages, findings) = (Sieve::new(needles), BTreeMap::new(), Vec::new());
        Self {
            streams: BTreeMap::new(),
            matcher: Matcher { sieve, unsieved, passages, findings },
            quoted,
        }
    }

    pub fn take_findings(&mut self) -> Vec<Finding> {
        core::mem::take(&mut self.matcher.findings)
    }

    pub fn add(&mut self, watches: &[LineWatch], source: Source, writer: Writer, bytes: &[u8]) {
        if self.streams.len() >= MAX_STREAMS && !self.streams.contains_key(&source) {
            self.make_room(watches, writer.at);
        }
        let fresh = || Flow {
            cutter: Cutter::new(source.max_line_bytes()),
            latest: writer,
            is_ended: false,
            seam: 0,
            pieces: Vec::new(),
        };
        let flow = self.streams.entry(source).or_insert_with(fresh);
        let begun_bytes = flow.cutter.unfinished().1.len();
        if flow.latest.process != writer.process {
            flow.cutter.flush();
            flow.seam = flow.cutter.unfinished().1.len();
            flow.pieces.clear();
        } else if flow.latest.thread != writer.thread
            && flow.pieces.last().map_or(0, |&(end, _)| end) < begun_bytes
        {
            flow.pieces.push((begun_bytes, flow.latest.thread));
        }
        (flow.latest, flow.is_ended) = (writer, false);
        flow.cutter.add(
            bytes,
            source.has_last_words().then_some((writer.at, writer.second_began)),
            |text, range| {
                let seam = core::mem::take(&mut flow.seam);
                let pieces = &core::mem::take(&mut flow.pieces);
                self.matcher.read(&Lines { text, range, seam, pieces, source, writer, watches });
            },
        );
    }

    fn make_room(&mut self, watches: &[LineWatch], now: Instant) {
        let untraced = self.streams.iter().filter(|it| matches!(it.0, Source::Untraced(..)));
        let stalest = untraced.min_by_key(|(source, flow)| {
            (!source.is_file() && now <= flow.latest.at + LAST_WORDS_SPAN, flow.latest.at)
        });
        if let Some(source) = stalest.map(|(source, _)| *source)
            && let Some(mut flow) = self.streams.remove(&source)
        {
            self.matcher.end_flow(watches, source, &mut flow);
            self.matcher.end_passages(|_, other, _| other == source);
        }
    }

    /// The unfinished line of `source` gets no newline.
    pub fn forget(&mut self, source: Source) {
        self.streams.remove(&source);
    }

    pub fn end_thread(&mut self, thread: Tid) {
        let ended = [Author::Thread(thread), Author::Process(Pid(thread.0))];
        self.matcher.passages.values_mut().for_each(|passage| passage.on_thread_end(thread));
        self.matcher.end_passages(|author, _, _| ended.contains(&author));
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
                self.matcher.end_flow(watches, source, flow);
            }
            match source {
                _ if !flow.is_ended => true,
                Source::Traced(..) => !flow.cutter.unfinished().1.is_empty(),
                Source::Untraced(..) => since <= flow.latest.at,
            }
        });
        self.matcher.end_passages(|_, _, passage| is_over(passage.process));
    }

    /// What the processes of `service` have written `since` then and the trace lacks, in order of time.
    pub fn take_last_words(
        &mut self,
        service: u32,
        since: Instant,
    ) -> Vec<(Instant, Pid, Vec<u8>)> {
        let own = self.streams.iter_mut().filter(|(source, flow)| {
            source.has_last_words() && flow.latest.service == service && since <= flow.latest.at
        });
        let (mut own, mut words) = (Vec::from_iter(own), Vec::new());
        own.sort_by_key(|(source, flow)| (source.is_file(), core::cmp::Reverse(flow.latest.at)));
        // Neither files nor the standard errors of many processes may crowd out the others.
        let (others, files) = own.into_iter().partition::<Vec<_>, _>(|it| !it.0.is_file());
        for (_, flow) in
            [others, files].into_iter().flat_map(|it| it.into_iter().take(MAX_LAST_STREAMS))
        {
            let runs = flow.cutter.take_last_words(since).into_iter();
            words.extend(runs.map(|(at, text)| (at, flow.latest.process, text)));
        }
        words.sort_by_key(|(at, ..)| *at);
        words
    }
}

impl Matcher {
    /// A line with no newline may be a report, but it sets nothing off.
    fn end_flow(&mut self, watches: &[LineWatch], source: Source, flow: &mut Flow) {
        if !core::mem::replace(&mut flow.is_ended, true) {
            flow.cutter.flush();
            let (text, range) = flow.cutter.unfinished();
            let watches = if source.is_file() { watches } else { &[] };
            self.read(&Lines {
                text,
                range,
                seam: flow.seam,
                pieces: &flow.pieces,
                source,
                writer: flow.latest,
                watches,
            });
        }
    }

    fn end_passages(&mut self, is_over: impl Fn(Author, Source, &Passage) -> bool) {
        let over = self.passages.extract_if(.., |key, passage| is_over(key.0, key.1, passage));
        self.findings.extend(
            over.map(|((_, source), passage)| Finding::Passage(passage.finished(), source)),
        );
    }

    /// Skips to the lines that have a needle, unless a watch or a passage wants them all.
    fn read(&mut self, lines: &Lines<'_>) {
        let text = &lines.text[lines.range.clone()];
        let hits = self.sieve.find(text);
        let mut unsieved = self.unsieved.iter().filter_map(|&it| lines.watches.get(it as usize));
        // Colours may cut a watch's cue in two.
        let is_coloured = !lines.watches.is_empty() && finder(ESCAPE).find(text).is_some();
        let is_watched =
            is_coloured || unsieved.any(|watch| lines.source.finding_for(watch).is_some());
        let (mut start, mut hits) = (0, &hits[..]);
        while start < text.len() {
            if !is_watched && self.open_passage(lines).is_none() {
                let Some(hit) = hits.first() else { return };
                start += last_line_start(&text[start..hit.at]);
            }
            let end = first_newline(&text[start..]).map_or(text.len(), |length| start + length);
            let own;
            (own, hits) = hits.split_at(hits.partition_point(|hit| hit.at < end));
            self.watch(lines, &text[start..end], own, is_coloured);
            // A report begins a line of its own, though another process has left one unfinished.
            let is_at_seam = |hit: &Hit<Needle>| {
                hit.at == lines.seam && matches!(hit.meaning, Needle::Report(_))
            };
            if start < lines.seam && own.iter().any(is_at_seam) {
                let (before, after) = own.split_at(own.partition_point(|hit| hit.at < lines.seam));
                self.follow(lines, start..lines.seam, before);
                self.follow(lines, lines.seam..end, after);
            } else {
                self.follow(lines, start..end, own);
            }
            start = end + 1;
        }
    }

    fn watch(&mut self, lines: &Lines<'_>, line: &[u8], hits: &[Hit<Needle>], asks_all: bool) {
        let mut places = Vec::from_iter(0..if asks_all { lines.watches.len() as u32 } else { 0 });
        for hit in hits {
            if let Needle::Watch(place) = hit.meaning {
                places.push(place);
            }
        }
        if !places.is_empty() {
            places.extend(&self.unsieved);
            places.sort_unstable();
            places.dedup();
        }
        let places = if places.is_empty() { &self.unsieved } else { &places };
        for watch in places.iter().filter_map(|&place| lines.watches.get(place as usize)) {
            self.findings.extend(lines.source.finding_for(watch).filter(|_| watch.matches(line)));
        }
        if lines.source.is_lost_to_checks()
            && line.starts_with(HISTORY_PREFIX)
            && hits.iter().any(|hit| matches!(hit.meaning, Needle::History))
        {
            self.findings.push(Finding::StrayHistory(lines.writer.process));
        }
    }

    /// Adds the line at this `place` among the `lines` to its writer's passage, or begins or ends one.
    fn follow(&mut self, lines: &Lines<'_>, place: Range<usize>, hits: &[Hit<Needle>]) {
        let &Lines { source, writer, .. } = lines;
        let (before, rest) = lines.text.split_at(lines.range.start + place.start);
        let line = &rest[..place.len()];
        if !source.may_have_reports() || source.is_file() && line.contains(&0) {
            return;
        }
        let own = lines.pieces.iter().filter(|(end, _)| place.start < *end && *end <= place.end);
        let pieces = Vec::from_iter(own.map(|&(end, thread)| (end - place.start, thread)));
        let is_mixed = pieces.iter().any(|&(_, thread)| thread != writer.thread);
        let begins_piece = |at| at == 0 || pieces.iter().any(|&(end, _)| end == at);
        let mut cues = Vec::new();
        for hit in hits {
            let at = hit.at - place.start;
            match hit.meaning {
                Needle::Report(role) if role.begins || begins_piece(at) => cues.push((at, role)),
                Needle::Indentation(role)
                    if cues.is_empty() && !is_indented(line) && !begins_piece(at) =>
                {
                    cues.push((at, role));
                }
                _ => {}
            }
        }
        for_each_part(line, &cues, |part, role| {
            let pieces = if is_mixed && part.len() == line.len() { &pieces[..] } else { &[] };
            let line = Line {
                text: part,
                role,
                at: writer.at,
                writer: writer.thread,
                has_siblings: writer.has_siblings,
                is_alone: place.start == 0,
                pieces,
            };
            self.place(lines, &line, before);
        });
    }

    /// A line that several threads wrote goes to a passage that they share, so that each can finish its own.
    fn place(&mut self, lines: &Lines<'_>, line: &Line<'_>, before: &[u8]) {
        let &Lines { source, writer, .. } = lines;
        let shared = (Author::Process(writer.process), source);
        let has_shared = self.passages.contains_key(&shared);
        let is_shared = match line.role {
            Some(role) if role.begins => role.is_shared || line.is_mixed(),
            Some(_) => false,
            None => has_shared && line.is_mixed(),
        };
        while let Some(key) = self.open_passage(lines)
            && let Entry::Occupied(mut open) = self.passages.entry(key)
        {
            if (key == shared || !is_shared) && open.get().is_continued_by(line) {
                return open.get_mut().add(line);
            }
            if (key == shared || !has_shared) && open.get_mut().hold(line) {
                return;
            }
            self.findings.push(Finding::Passage(open.remove().finished(), source));
        }
        if line.role.is_some_and(|role| role.begins) {
            let key = if is_shared { shared } else { (Author::Thread(writer.thread), source) };
            self.passages.insert(key, Passage::new(writer.process, line, before));
        }
    }

    /// The one that the next of these `lines` may belong to. A thread finishes its own first.
    fn open_passage(&self, &Lines { source, writer, .. }: &Lines<'_>) -> Option<(Author, Source)> {
        let authors = [Author::Thread(writer.thread), Author::Process(writer.process)];
        authors
            .map(|author| (author, source))
            .into_iter()
            .find(|key| self.passages.contains_key(key))
    }
}
