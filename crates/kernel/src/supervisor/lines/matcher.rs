//! Puts whole lines to the plan's watches, and gathers those with the cue of a report into passages.

use alloc::collections::btree_map::Entry;
use core::cell::RefCell;
use core::ops::Range;

use tidelock_protocol::record::HISTORY_PREFIX;
use tidelock_protocol::text::{
    ESCAPE, STRAY_LINE_BYTES, finder, has_wide_units, last_line_start, newline_rest_bytes,
};
use tidelock_protocol::world::Cue;
use tidelock_protocol::world::lifecycle::{LAST_WORDS_SPAN, LineWatch};

use super::cutter::{Cut, first_newline};
use super::passage::{Line, Passage, Role, for_each_part, is_indented};
use super::quotations::{Quotations, ReadInputs};
use super::reader::{Finding, Source, Writer};
use super::sieve::{Hit, Sieve};
use crate::prelude::*;

/// Fewer bytes beside a NUL may be a single wide character.
const MIN_NARROW_BYTES: usize = 7;

/// For the place of each watch, the offset in one stream of the newline at which it last matched.
pub type Matches = RefCell<BTreeMap<u32, usize>>;

#[derive(Clone, Copy)]
enum Needle {
    Report(Role),
    /// See [`Cue::is_indentation`].
    Indentation(Role),
    /// The watch at this place in the plan may match the line.
    Watch(u32),
    History,
}

pub struct Matcher {
    sieve: Sieve<Needle>,
    /// The places of the watches that the sieve can't vouch for, so that each line is put to them.
    unsieved: Vec<u32>,
    /// Those that may go on.
    passages: BTreeMap<(Author, Source), Passage>,
    quotations: Quotations,
    pub findings: Vec<Finding>,
}

/// Whose lines a passage takes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Author {
    Process(Pid),
    Thread(Tid),
}

/// The lines of one write.
pub struct Lines<'a> {
    pub cut: Cut<'a>,
    /// How much of the first was there when another process went on with it.
    pub seam: usize,
    /// The same for each time that another thread of one process did, and who had written until then.
    pub pieces: &'a [(usize, Tid)],
    pub source: Source,
    /// The path of its file, if that is [unlisted](Source::is_unlisted), and else empty.
    pub unlisted: &'a Rc<[u8]>,
    pub writer: Writer,
    pub watches: &'a [LineWatch],
    pub matches: &'a Matches,
}

impl Matcher {
    pub fn new(
        cues: Vec<&Cue<'_>>,
        watches: &[LineWatch],
        has_history: bool,
        read_inputs: ReadInputs,
    ) -> Self {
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
        Self { sieve, unsieved, passages, quotations: Quotations::new(read_inputs), findings }
    }

    pub fn end_thread(&mut self, thread: Tid) {
        let ended = [Author::Thread(thread), Author::Process(Pid(thread.0))];
        self.passages.values_mut().for_each(|passage| passage.on_thread_end(thread));
        self.end_passages(|author, _, _| ended.contains(&author));
    }

    pub fn end_source(&mut self, source: Source) {
        self.end_passages(|_, other, _| other == source);
    }

    pub fn end_processes(&mut self, is_over: impl Fn(Pid) -> bool) {
        self.end_passages(|_, _, passage| is_over(passage.process));
        self.quotations.end_processes(is_over);
    }

    fn end_passages(&mut self, is_over: impl Fn(Author, Source, &Passage) -> bool) {
        let over = self.passages.extract_if(.., |key, passage| is_over(key.0, key.1, passage));
        self.findings.extend(
            over.map(|((_, source), passage)| Finding::Passage(passage.finished(), source)),
        );
    }

    /// Puts a `reading` of the line that has this `newline` to all watches.
    pub fn watch_wide(&mut self, lines: &Lines<'_>, reading: &[u8], newline: usize) {
        let places = 0..lines.watches.len() as u32;
        self.findings.extend(places.filter_map(|place| lines.ask(place, reading, newline)));
    }

    /// Skips to the lines that have a needle, unless a watch or a passage wants them all.
    pub fn read(&mut self, lines: &Lines<'_>) {
        let text = &lines.cut.text[lines.cut.range.clone()];
        let hits = self.sieve.find(text);
        let mut unsieved = self.unsieved.iter().filter_map(|&it| lines.watches.get(it as usize));
        // Colours or NULs may cut a watch's cue in two.
        let hides_cues = !lines.watches.is_empty()
            && [ESCAPE, 0].into_iter().any(|byte| finder(byte).find(text).is_some());
        let is_watched =
            hides_cues || unsieved.any(|watch| lines.source.finding_for(watch).is_some());
        let (mut start, mut hits) = (0, &hits[..]);
        while start < text.len() {
            if !is_watched && self.open_passage(lines).is_none() {
                let Some(hit) = hits.first() else { return };
                start += last_line_start(&text[start..hit.at]);
            }
            let end = first_newline(&text[start..]).map_or(text.len(), |length| start + length);
            let own;
            (own, hits) = hits.split_at(hits.partition_point(|hit| hit.at < end));
            self.watch(lines, start..end, own, hides_cues);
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

    fn watch(
        &mut self,
        lines: &Lines<'_>,
        place: Range<usize>,
        hits: &[Hit<Needle>],
        asks_all: bool,
    ) {
        let newline = lines.cut.offset + lines.cut.range.start + place.end;
        let line = lines.at(place);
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
        self.findings.extend(places.iter().filter_map(|&place| lines.ask(place, line, newline)));
        if lines.source.is_lost_to_checks()
            && line.starts_with(HISTORY_PREFIX)
            && hits.iter().any(|hit| matches!(hit.meaning, Needle::History))
        {
            let beginning = line[..line.len().min(STRAY_LINE_BYTES)].to_vec();
            self.findings.push(Finding::StrayHistory(lines.source, beginning));
        }
    }

    /// Follows the line at this `place` among the `lines`, unless it is a file's binary data, or wide text, which
    /// is followed once it is decoded.
    fn follow(&mut self, lines: &Lines<'_>, place: Range<usize>, hits: &[Hit<Needle>]) {
        let rest_bytes = newline_rest_bytes(lines.at(place.clone()));
        let place = place.start + rest_bytes..place.end;
        let line = lines.at(place.clone());
        let has_nul = finder(0).find(line).is_some();
        let is_narrow = !has_nul && rest_bytes == 0
            || hits.iter().any(|hit| matches!(hit.meaning, Needle::Report(_)))
            || line.len() >= MIN_NARROW_BYTES && !has_wide_units(line);
        if is_narrow && !(has_nul && lines.source.is_file()) {
            self.follow_text(lines, place, hits);
        }
    }

    /// Adds the text at this `place` to its writer's passage, or begins or ends one.
    fn follow_text(&mut self, lines: &Lines<'_>, place: Range<usize>, hits: &[Hit<Needle>]) {
        let &Lines { source, writer, .. } = lines;
        let (before, rest) = lines.cut.text.split_at(lines.cut.range.start + place.start);
        let line = &rest[..place.len()];
        if !source.may_have_reports() {
            return;
        }
        let own = lines.pieces.iter().filter(|(end, _)| place.start < *end && *end <= place.end);
        let pieces = Vec::from_iter(own.map(|&(end, thread)| (end - place.start, thread)));
        let is_mixed = pieces.iter().any(|&(_, thread)| thread != writer.thread);
        let begins_piece = |at| at == 0 || pieces.iter().any(|&(end, _)| end == at);
        let mut cues = Vec::new();
        for hit in hits.iter().filter(|hit| place.contains(&hit.at)) {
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
        let (start, end) = writer.latest_input;
        if !cues.is_empty()
            && source.is_unlisted()
            && self.quotations.has(writer.process, start..end, line)
        {
            cues.clear();
        }
        for_each_part(line, &cues, |part, role| {
            let pieces = if is_mixed && part.len() == line.len() { &pieces[..] } else { &[] };
            let line = Line {
                text: part,
                role,
                at: writer.at,
                held_up: writer.at - writer.at.min(writer.second_began + LAST_WORDS_SPAN),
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
            self.passages
                .insert(key, Passage::new(writer.process, lines.unlisted.clone(), line, before));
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

impl Lines<'_> {
    fn at(&self, place: Range<usize>) -> &[u8] {
        &self.cut.text[self.cut.range.start..][place]
    }

    /// What a `reading` means to the watch at this `place`, unless another with the same `newline` has meant that.
    fn ask(&self, place: u32, reading: &[u8], newline: usize) -> Option<Finding> {
        let watch = self.watches.get(place as usize)?;
        self.source.finding_for(watch).filter(|_| {
            watch.matches(reading)
                && self.matches.borrow_mut().insert(place, newline) != Some(newline)
        })
    }
}
