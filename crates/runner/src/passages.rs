//! Finds the reports in a passage that a host has recorded, by the [table](tidelock_scenario::reports).

use std::collections::{BTreeSet, VecDeque};
use std::sync::{LazyLock, OnceLock};

use regex::{Regex, RegexBuilder};
use tidelock_protocol::Instant;
use tidelock_scenario::reports::{
    CAUSE, CHAIN_LINKS, EXEMPT_LINES, REPORTS, Reading, ReportKind, SYSTEM_ERRORS, TRACEBACK,
};

/// What a passage says of one report.
#[derive(Debug)]
pub struct Found {
    pub at: Instant,
    pub kind: &'static ReportKind,
    pub line: String,
    pub gist: String,
    pub place: Option<String>,
    /// It says that an exception has ended something, but not which.
    pub lacks_exception: bool,
}

/// Classes and word boundaries are those of ASCII, which are far quicker to compile.
fn compile(pattern: &str) -> Regex {
    let pattern = pattern.replace(r"\b", r"(?-u:\b)").replace(r"\w", "[[:word:]]");
    let pattern = pattern.replace(r"\d", "[0-9]");
    RegexBuilder::new(&pattern).multi_line(true).build().expect("the table is valid")
}

/// `text` with no colours and no carriage returns.
pub fn plain(text: &[u8]) -> String {
    static DECORATION: LazyLock<Regex> = LazyLock::new(|| compile(r"\x1b\[[0-9;]*[mK]|\x1b\(B|\r"));
    let text = String::from_utf8_lossy(text);
    match text.contains(['\x1b', '\r']) {
        true => DECORATION.replace_all(&text, "").into_owned(),
        false => text.into_owned(),
    }
}

/// JSON, however deeply nested, and syslog each keep a whole stack on one line. After a carriage return a
/// line begins anew.
fn unescaped(text: &[u8]) -> String {
    static ESCAPES: LazyLock<[(Regex, &str); 3]> = LazyLock::new(|| {
        [(r"\r+\n?|(\\+r)?\\+n|#012", "\n"), (r"\\+t|#011", "\t"), (r#"\\+""#, "\"")]
            .map(|(escape, meaning)| (compile(escape), meaning))
    });
    let text = ESCAPES
        .iter()
        .fold(String::from_utf8_lossy(text).into_owned(), |text, (escape, meaning)| {
            escape.replace_all(&text, *meaning).into_owned()
        });
    plain(text.as_bytes())
}

/// Each of the passage's `pieces` is whole lines, and has its own time.
pub fn reports_in(pieces: &[(Instant, Vec<u8>)]) -> Vec<Found> {
    let (mut text, mut times) = (String::new(), Vec::new());
    for (at, piece) in pieces {
        let piece = unescaped(piece);
        times.extend(piece.matches('\n').map(|_| *at));
        text += &piece;
    }
    let (lines, mut start) = (Vec::from_iter(text.split('\n').take(times.len())), 0);
    let mut matches = Vec::new();
    for (number, line) in lines.iter().enumerate() {
        let with_next = start + line.len() + lines.get(number + 1).map_or(0, |next| next.len() + 1);
        matches.push(first_match(line, &text[start..with_next]));
        start += line.len() + 1;
    }
    let passage =
        Passage { lines: &lines, times: &times, matches: &matches, links: links_in(&lines) };
    let mut reports = passage.endings();
    reports.extend((0..lines.len()).filter_map(|number| passage.report_at(number)));
    reports.sort_by_key(|found| found.at);
    reports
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
    /// The numbers of the lines with an exception that is an earlier link of a chain.
    links: BTreeSet<usize>,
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

/// Each line that links two exceptions takes the latest one. Other threads' lines may come between.
fn links_in(lines: &[&str]) -> BTreeSet<usize> {
    let (mut exceptions, mut links) = (Vec::new(), BTreeSet::new());
    for (number, line) in lines.iter().enumerate() {
        if CHAIN_LINKS.contains(&trimmed(line)) {
            links.extend(exceptions.pop());
        } else if exception_at(lines, number).is_some() {
            exceptions.push(number);
        }
    }
    links
}

impl Passage<'_> {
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
            place: self.place_near(number),
            lacks_exception: false,
        })
    }

    fn report_at(&self, number: usize) -> Option<Found> {
        let ((kind, _, end), line) = (self.matches[number]?, self.lines[number]);
        let (mut found, next) = (self.found_at(number)?, self.lines.get(number + 1).unwrap_or(&""));
        match kind.reading {
            Reading::WithMessage if line.ends_with(':') => found.complete_with(next),
            Reading::UnlessChained if self.links.contains(&number) => return None,
            Reading::Ending => return None,
            Reading::Exit => {
                found.complete_with(if end < line.len() { &line[end..] } else { next });
                return Some(found).filter(|found| !self.is_of_the_system(number, &found.gist));
            }
            _ => {}
        }
        Some(found)
    }

    /// The reports of threads and tasks that have ended. Several may write at once, so which exception is
    /// whose can't be told. Each counts that comes before all have named one, and all tracebacks have ended.
    fn endings(&self) -> Vec<Found> {
        let (mut reports, mut waiting, mut latest) = (Vec::new(), VecDeque::new(), None);
        let mut open_tracebacks = 0_usize;
        for (number, line) in self.lines.iter().enumerate() {
            let mut exception = exception_at(self.lines, number);
            if let Some((kind, start, end)) =
                self.matches[number].filter(|row| row.0.reading == Reading::Ending)
            {
                let headings = kind.cues.iter().map(|cue| line[start..end].matches(cue).count());
                waiting.extend(std::iter::repeat_n(number, headings.sum::<usize>().max(1)));
                exception = Some(&line[end..]).filter(|rest| is_exception(rest, false));
            }
            open_tracebacks += usize::from(line.ends_with(TRACEBACK));
            // Such a line is a report by itself, and may have other text before its exception.
            let is_told = self.matches[number].is_some_and(|row| row.0.reading != Reading::Ending);
            let Some(exception) = exception.or((is_told && !is_indented(line)).then_some(line))
            else {
                continue;
            };
            open_tracebacks = open_tracebacks.saturating_sub(1);
            if self.links.contains(&number) {
                continue;
            }
            let heading = waiting.pop_front().or(latest);
            latest = heading.filter(|_| open_tracebacks > 0);
            if !is_told
                && !self.is_of_the_system(number, exception)
                && let Some(mut found) = heading.and_then(|heading| self.found_at(heading))
            {
                found.complete_with(exception);
                reports.push(Found { place: self.place_near(number), ..found });
            }
        }
        let silent = waiting.front().and_then(|&heading| self.found_at(heading));
        reports.extend(silent.map(|found| Found { lacks_exception: true, ..found }));
        reports
    }

    /// Java wraps an error of the system in exceptions of any kind, so the causes of this one count too.
    fn is_of_the_system(&self, number: usize, exception: &str) -> bool {
        static SYSTEM: LazyLock<Regex> = LazyLock::new(|| compile(&SYSTEM_ERRORS.join("|")));
        let stack = self.lines[number + 1..].iter();
        let stack = stack.take_while(|line| is_indented(line) || line.starts_with(CAUSE));
        let causes = stack.filter_map(|line| line.strip_prefix(CAUSE));
        causes.chain([exception]).any(|exception| SYSTEM.is_match(exception))
    }

    /// Where in the source the report on this line arose: as the line says, or the frames before or after it.
    fn place_near(&self, number: usize) -> Option<String> {
        static PATTERNS: LazyLock<[Regex; 3]> = LazyLock::new(|| {
            let own = r"panicked at (\S+:\d+)|(\S+:\d+): (?:.*: Assertion|runtime error)";
            let before = r#"^[ |]*File (".*", line \d+)"#;
            let after = r"^\s+at (.*?)(?: \{)?$|^\t(/\S+\.go:\d+)";
            [own, before, after].map(compile)
        });
        let [own, before, after] = &*PATTERNS;
        let find = |pattern: &Regex, line: &str| {
            Some(pattern.captures(line)?.iter().skip(1).flatten().next()?.as_str().to_owned())
        };
        let is_foreign = |place: &str| {
            ["java.", "jdk."].iter().any(|start| place.starts_with(start))
                || ["node:", "/src/runtime/", "/src/net/http/"]
                    .iter()
                    .any(|part| place.contains(part))
        };
        let mut earlier = self.lines[..number].iter().rev().take_while(|line| is_indented(line));
        let later = self.lines[number + 1..].iter().filter_map(|line| find(after, line));
        find(own, self.lines[number])
            .or_else(|| earlier.find_map(|line| find(before, line)))
            .or_else(|| later.into_iter().find(|place| !is_foreign(place)))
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
