//! Finds the reports in a passage that a host has recorded, by the [table](tidelock_scenario::reports).

mod chains;
mod frames;
mod stacks;
mod tangles;
mod text;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{LazyLock, OnceLock};

use regex::{Regex, RegexBuilder};
use tidelock_protocol::Instant;
use tidelock_protocol::world::CROWDED_SPAN;
use tidelock_scenario::reports::{
    CAUSE, CHAIN_LINKS, EXEMPT_LINES, REPORTS, Reading, ReportKind, TRACEBACK,
};

pub use self::chains::{Catchers, reasons_of_groups};
use self::chains::{Chains, is_system_error};
pub use self::frames::SourcePlace;
pub use self::stacks::Stacks;
pub use self::text::plain;
use self::text::{lines_of, unwrapped, without_chatter};
use crate::evidence::Evidence;

/// Text that one thread wrote, with the time of the latest cue or change of writer.
pub struct Piece {
    pub at: Instant,
    pub thread: u32,
    pub text: Vec<u8>,
}

/// What a passage says of one report.
#[derive(Debug)]
pub struct Found {
    pub at: Instant,
    pub kind: &'static ReportKind,
    pub line: String,
    pub gist: String,
    pub place: Option<SourcePlace>,
    pub evidence: Evidence,
    /// Its traceback overlaps another.
    pub is_tangled: bool,
    /// It says that an exception has ended something, but not which.
    pub lacks_exception: bool,
    /// A correct program can write the same bytes.
    pub is_in_doubt: bool,
}

/// Classes and word boundaries are those of ASCII, which are far quicker to compile.
fn compile(pattern: &str) -> Regex {
    let pattern = pattern.replace(r"\b", r"(?-u:\b)").replace(r"\w", "[[:word:]]");
    let pattern = pattern.replace(r"\d", "[0-9]");
    RegexBuilder::new(&pattern).multi_line(true).build().expect("the table is valid")
}

/// Each thread's text is read by itself, if that tears no traceback and loses no match. Otherwise the threads
/// share a buffer, and write each other's lines, or parts of them. A report in either of those senses then counts.
///
/// `loose_ends` has those of the [`Chains`] of the process's passages so far.
pub fn reports_in(pieces: &[Piece], main_thread: u32, loose_ends: &mut Catchers) -> Vec<Found> {
    let threads = BTreeSet::from_iter(pieces.iter().map(|piece| piece.thread));
    let writers = Writers { main_thread, are_several: threads.len() > 1 };
    let read = |lines: &[Piece], only: Option<u32>| {
        let lines = without_chatter(lines, |line| only.is_none_or(|thread| thread == line.thread));
        read(&lines, writers, loose_ends)
    };
    let mut readings = vec![read(&lines_of(pieces, |_| 0), None)];
    if writers.are_several {
        let lines = lines_of(pieces, |piece| piece.thread);
        let apart = Vec::from_iter(threads.iter().map(|&thread| read(&lines, Some(thread))));
        let count = |readings: &[Findings], row| {
            readings.iter().flat_map(|findings| &findings.rows).filter(|&&own| own == row).count()
        };
        let is_whole = !apart.iter().any(|findings| findings.is_torn)
            && readings[0].rows.iter().all(|&row| count(&readings, row) <= count(&apart, row));
        let mut as_written = readings.remove(0);
        readings = if is_whole { apart } else { vec![read(&lines, None)] };
        let replaced = take_tangled(&mut readings, &as_written.reports);
        if is_whole {
            as_written.reports.retain(|found| replaced.contains_key(&found.gist));
            as_written.loose_ends.clear();
        }
        for found in &mut as_written.reports {
            found.is_in_doubt &= replaced.get(&found.gist) != Some(&false);
        }
        readings.push(as_written);
    }
    let (mut reports, mut known) = (Vec::new(), BTreeSet::new());
    let identity = |found: &Found| (found.at, found.line.clone(), found.place.clone());
    for mut findings in readings {
        let mut own = BTreeSet::new();
        findings.reports.retain(|found| {
            !known.contains(&identity(found))
                && own.insert((identity(found), found.evidence.clone()))
        });
        known.extend(own.into_iter().map(|(identity, _)| identity));
        reports.extend(findings.reports);
        loose_ends.extend(findings.loose_ends);
    }
    reports.sort_by_key(|found| found.at);
    reports
}

/// Threads that share a buffer write each other's frames, so only the text `as_written` has all of a tangle's. Takes the
/// reports that it has tangled out of the other `readings`, and returns for each gist whether all were in doubt.
fn take_tangled(readings: &mut [Findings], as_written: &[Found]) -> BTreeMap<String, bool> {
    let tangled = as_written.iter().filter(|found| found.is_tangled);
    let (tangled, mut taken) =
        (BTreeSet::from_iter(tangled.map(|found| &found.gist)), BTreeMap::new());
    for findings in readings {
        for found in findings.reports.extract_if(.., |found| tangled.contains(&found.gist)) {
            *taken.entry(found.gist).or_insert(true) &= found.is_in_doubt;
        }
    }
    taken
}

/// Returns the times of the pieces that another thread may have cut into: its own came right after, or theirs went on later.
pub fn overlaps(pieces: &[Piece]) -> impl Iterator<Item = Instant> {
    let pairs = pieces.iter().zip(pieces.iter().skip(1)).enumerate();
    let overlapping = pairs.filter(|&(place, (earlier, later))| {
        let goes_on = || pieces[place + 1..].iter().any(|piece| piece.thread == earlier.thread);
        earlier.thread != later.thread && (later.at < earlier.at + CROWDED_SPAN || goes_on())
    });
    overlapping.flat_map(|(_, (earlier, later))| [earlier.at, later.at])
}

/// The threads that wrote a passage.
#[derive(Clone, Copy)]
struct Writers {
    main_thread: u32,
    are_several: bool,
}

/// What some lines of a passage say if they are read by themselves.
struct Findings {
    reports: Vec<Found>,
    /// The row of each match, be it a report or not.
    rows: Vec<&'static ReportKind>,
    loose_ends: Catchers,
    is_torn: bool,
}

fn read(written: &[&Piece], writers: Writers, earlier: &Catchers) -> Findings {
    let has_main_thread = written.iter().any(|line| line.thread == writers.main_thread);
    let (lines, times) = unwrapped(written);
    let (text, mut start) = (lines.join("\n"), 0);
    let lines = Vec::from_iter(lines.iter().map(String::as_str));
    let Chains { links, rivals, loose_ends } = Chains::of(&lines, earlier);
    let mut matches = Vec::new();
    for (number, line) in lines.iter().enumerate() {
        let with_next = start + line.len() + lines.get(number + 1).map_or(0, |next| next.len() + 1);
        matches.push(first_match(line, &text[start..with_next]));
        start += line.len() + 1;
    }
    let stacks = Stacks::of(&lines);
    let passage =
        Passage { lines: &lines, times: &times, matches: &matches, stacks: &stacks, links, rivals };
    let mut reports = passage.endings(writers.are_several);
    reports.retain(|found| has_main_thread || found.kind.reading != Reading::Outermost);
    reports.extend((0..lines.len()).filter_map(|number| passage.report_at(number)));
    reports.sort_by_key(|found| found.at);
    let row_at = |number: usize| {
        let (kind, ..) = matches[number]?;
        (kind.reading != Reading::Outermost || passage.is_top_frame(number)).then_some(kind)
    };
    let rows = (0..lines.len()).filter_map(row_at).collect();
    Findings { reports, rows, loose_ends, is_torn: passage.is_torn() }
}

/// The row that a line matches, and where in the line that match is.
type Match = (&'static ReportKind, usize, usize);

fn first_match(line: &str, with_next: &str) -> Option<Match> {
    static PATTERNS: [OnceLock<Regex>; REPORTS.len()] = [const { OnceLock::new() }; REPORTS.len()];
    static EXEMPT: LazyLock<Regex> = LazyLock::new(|| compile(&EXEMPT_LINES.join("|")));
    let rows = REPORTS.iter().zip(&PATTERNS);
    let mut cued = rows.filter(|(kind, _)| kind.cues.iter().any(|cue| line.contains(cue)));
    let found = cued.find_map(|(kind, pattern)| {
        let found = pattern.get_or_init(|| compile(kind.pattern)).find(with_next)?;
        (found.start() < line.len()).then(|| (kind, found.start(), found.end().min(line.len())))
    });
    found.filter(|_| !EXEMPT.is_match(line))
}

struct Passage<'a> {
    lines: &'a [&'a str],
    times: &'a [Instant],
    matches: &'a [Option<Match>],
    stacks: &'a Stacks<'a>,
    /// The numbers of the lines with an exception that is an earlier link of a chain.
    links: BTreeSet<usize>,
    /// Those with one that may just as well be such a link.
    rivals: BTreeSet<usize>,
}

/// Leaves out the margin of a group of exceptions too.
fn trimmed(line: &str) -> &str {
    line.trim_start_matches([' ', '\t', '|']).trim_end()
}

fn is_indented(line: &str) -> bool {
    line.starts_with([' ', '\t'])
}

/// Whether `text` begins with the name of an exception. One in lower case must come `after_frame`.
fn is_exception(text: &str, after_frame: bool) -> bool {
    static NAME: LazyLock<Regex> = LazyLock::new(|| compile(r"^[[:alpha:]_][\w.<>$]*(: |$)"));
    let name = text.split(':').next().unwrap_or_default();
    NAME.is_match(text)
        && name.contains(char::is_lowercase)
        && (after_frame || name.starts_with(char::is_uppercase) || name.contains('.'))
}

/// The exception that the line of this `number` names, if it does.
fn exception_at<'a>(lines: &[&'a str], number: usize) -> Option<&'a str> {
    let line = lines[number];
    let text = line.trim_start_matches(' ').strip_prefix("| ").unwrap_or(line);
    is_exception(text, number > 0 && is_indented(lines[number - 1])).then_some(text)
}

/// What a line is to a traceback.
#[derive(Clone, Copy, PartialEq)]
enum Step {
    Heading,
    Frames,
    Exception,
    Link,
    /// The start or the end of the passage.
    Edge,
}

impl Passage<'_> {
    /// Whether a thread's end or a chain lacks one of its steps, which another thread may have written.
    fn is_torn(&self) -> bool {
        let mut steps = vec![Step::Edge];
        for (number, line) in self.lines.iter().enumerate() {
            let (headings, exception) = self.headings_and_exception(number);
            let facts = [
                (headings > 0, Step::Heading),
                (line.ends_with(TRACEBACK), Step::Frames),
                (exception.is_some(), Step::Exception),
                (CHAIN_LINKS.contains(&trimmed(line)), Step::Link),
            ];
            steps.extend(facts.into_iter().filter_map(|(holds, step)| holds.then_some(step)));
        }
        steps.push(Step::Edge);
        let has_heading = steps.contains(&Step::Heading)
            || (0..self.lines.len()).any(|number| self.is_top_frame(number));
        steps.windows(2).any(|pair| match (pair[0], pair[1]) {
            (Step::Heading | Step::Link, next) => !matches!(next, Step::Frames | Step::Exception),
            (earlier, Step::Link) => earlier != Step::Exception,
            (Step::Frames, next) => has_heading && next != Step::Exception,
            _ => false,
        })
    }

    /// How many ends of threads or tasks the line of this `number` announces, and the exception that it names.
    fn headings_and_exception(&self, number: usize) -> (usize, Option<&str>) {
        let line = self.lines[number];
        match self.matches[number] {
            Some((kind, start, end)) if kind.reading == Reading::Ending => {
                let headings = kind.cues.iter().map(|cue| line[start..end].matches(cue).count());
                let exception = Some(&line[end..]).filter(|rest| is_exception(rest, false));
                (headings.sum::<usize>().max(1), exception)
            }
            _ => (0, exception_at(self.lines, number)),
        }
    }

    fn is_likely_exception(&self, number: usize) -> bool {
        let name = self.lines[number].split(':').next().unwrap_or_default();
        name.ends_with("Error") || self.lines[..number].last().is_some_and(|line| is_indented(line))
    }

    fn is_top_frame(&self, number: usize) -> bool {
        let earlier = self.lines[..number].iter().rev();
        self.matches[number].is_some_and(|(kind, ..)| kind.reading == Reading::Outermost)
            && earlier
                .take_while(|line| !line.contains("File \""))
                .any(|line| line.ends_with(TRACEBACK))
    }

    /// What the line of this `number` says by itself, if it matches.
    fn found_at(&self, number: usize) -> Option<Found> {
        let ((kind, start, _), line) = (self.matches[number]?, self.lines[number]);
        let gist = line[start..]
            .trim_start_matches(|letter: char| !letter.is_alphabetic() && letter != '*');
        let (line, gist) = (trimmed(line).into(), gist.trim_end().into());
        Some(Found {
            at: self.times[number],
            kind,
            line,
            gist,
            place: None,
            evidence: Evidence::default(),
            is_tangled: false,
            lacks_exception: false,
            is_in_doubt: matches!(kind.reading, Reading::Outermost | Reading::Doubtful),
        })
    }

    fn report_at(&self, number: usize) -> Option<Found> {
        let ((kind, _, end), line) = (self.matches[number]?, self.lines[number]);
        let (mut found, next) = (self.found_at(number)?, self.lines.get(number + 1).unwrap_or(&""));
        match kind.reading {
            Reading::WithMessage if line.ends_with(':') => found.complete_with(next),
            Reading::UnlessChained if self.links.contains(&number) => return None,
            Reading::UnlessChained => {
                let mut later = self.lines[number + 1..].iter().map(|line| trimmed(line));
                let next = later.find(|line| !line.is_empty());
                found.is_in_doubt = self.rivals.contains(&number)
                    || next.is_some_and(|line| CHAIN_LINKS.contains(&line));
            }
            Reading::Ending | Reading::Outermost => return None,
            Reading::Exit | Reading::Doubtful => {
                found.complete_with(if end < line.len() { &line[end..] } else { next });
                if !found.is_in_doubt && self.is_of_the_system(number, &found.gist) {
                    return None;
                }
                if kind.reading == Reading::Exit {
                    return Some(
                        self.with_whole_term(found, number + usize::from(end == line.len())),
                    );
                }
            }
            _ => {}
        }
        Some(self.with_evidence(found, number))
    }

    /// Completes an exit value that begins on the line with this `number`. The stack is a part of it, and where its
    /// lines break depends on their numbers.
    fn with_whole_term(&self, mut found: Found, number: usize) -> Found {
        let rest = self.lines.iter().skip(number + 1).take_while(|line| is_indented(line));
        for line in rest {
            for text in [&mut found.line, &mut found.gist] {
                text.extend((!text.ends_with(',')).then_some(" "));
                *text += line.trim();
            }
        }
        found.evidence.add_message(&[&found.gist]);
        found
    }

    /// Gives what was `found` the place and the evidence of the line with this `number`. With no stack, even the
    /// words that a logger has put before the report count.
    fn with_evidence(&self, found: Found, number: usize) -> Found {
        let stacks::Reading { place, mut evidence, is_tangled } =
            self.stacks.read(number, &|other| self.matches[other].is_some());
        evidence.add_message(&[if evidence.has_stack() { &found.gist } else { &found.line }]);
        Found { place, evidence, is_tangled, ..found }
    }

    /// The reports of threads and tasks that have ended. Several may write at once, so which exception is
    /// whose can't be told. Each counts that comes before all have named one, and all tracebacks have ended.
    /// If it `may_be_mixed`, what seems to end a traceback may be another's line, so a likely rival counts too.
    fn endings(&self, may_be_mixed: bool) -> Vec<Found> {
        let (mut reports, mut waiting, mut latest) = (Vec::new(), VecDeque::new(), None);
        let (mut open_tracebacks, mut outermost, mut excused) = (0_usize, None, None);
        let reasons = reasons_of_groups(self.lines);
        for (number, line) in self.lines.iter().enumerate() {
            let (headings, exception) = self.headings_and_exception(number);
            waiting.extend(std::iter::repeat_n(number, headings));
            let reading = self.matches[number].map(|(kind, ..)| kind.reading);
            if self.is_top_frame(number) {
                outermost = Some(number);
            }
            open_tracebacks += usize::from(line.ends_with(TRACEBACK));
            excused = excused.filter(|_| open_tracebacks == 0);
            // Such a line is a report by itself, and may have other text before its exception.
            let is_told = !matches!(reading, None | Some(Reading::Ending | Reading::Outermost));
            let Some(exception) = exception.or((is_told && !is_indented(line)).then_some(line))
            else {
                continue;
            };
            let ends_traceback = open_tracebacks > 0;
            open_tracebacks = open_tracebacks.saturating_sub(1);
            let top_frame = outermost;
            outermost = outermost.filter(|_| open_tracebacks > 0);
            if self.links.contains(&number) {
                continue;
            }
            let heading = waiting.pop_front().or(latest);
            latest = heading.filter(|_| open_tracebacks > 0);
            let rival = excused.filter(|_| self.is_likely_exception(number));
            let heading = heading.or(top_frame).or(rival);
            if self.is_of_the_system(number, exception) {
                excused = excused.or(heading.filter(|_| may_be_mixed && ends_traceback));
            } else if !is_told
                && let Some(mut found) = heading.and_then(|heading| self.found_at(heading))
            {
                let reason = reasons.get(&number).copied();
                found.complete_with(reason.map_or(exception, |reason| trimmed(self.lines[reason])));
                reports.push(self.with_evidence(found, reason.unwrap_or(number)));
            }
        }
        let silent = waiting.pop_front().or(outermost);
        let silent = silent.and_then(|line| Some(self.with_evidence(self.found_at(line)?, line)));
        reports.extend(silent.map(|found| Found {
            lacks_exception: true,
            is_in_doubt: true,
            ..found
        }));
        reports
    }

    /// Java wraps an error of the system in exceptions of any kind, so the causes of this one count too.
    fn is_of_the_system(&self, number: usize, exception: &str) -> bool {
        let stack = self.lines[number + 1..].iter();
        let stack = stack.take_while(|line| is_indented(line) || line.starts_with(CAUSE));
        let causes = stack.filter_map(|line| line.strip_prefix(CAUSE));
        causes.chain([exception]).any(is_system_error)
    }
}

impl Found {
    fn complete_with(&mut self, message: &str) {
        if !message.trim().is_empty() {
            self.gist = message.trim().into();
            if !self.line.ends_with(&self.gist) {
                self.line = format!("{} {}", self.line, self.gist);
            }
        }
    }
}
