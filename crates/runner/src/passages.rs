//! Finds the reports in a passage that a host has recorded, by the [table](tidelock_scenario::reports).

use std::sync::LazyLock;

use regex::{Regex, RegexBuilder};
use tidelock_scenario::reports::{
    CAUSE, CHAIN_LINKS, EXEMPT_LINES, REPORTS, Reading, ReportKind, SYSTEM_ERRORS,
};

/// What a passage says of one report.
#[derive(Debug)]
pub struct Found {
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
    static DECORATION: LazyLock<Regex> = LazyLock::new(|| compile(r"\x1b\[[0-9;]*[mK]|\r"));
    let text = String::from_utf8_lossy(text);
    match text.contains(['\x1b', '\r']) {
        true => DECORATION.replace_all(&text, "").into_owned(),
        false => text.into_owned(),
    }
}

/// JSON and syslog each keep a whole stack on one line.
fn unescaped(text: &[u8]) -> String {
    let escapes = [("\\n", "\n"), ("\\t", "\t"), ("\\\"", "\""), ("#012", "\n"), ("#011", "\t")];
    escapes.iter().fold(plain(text), |text, (escape, meaning)| text.replace(escape, meaning))
}

pub fn reports_in(passage: &[u8]) -> Vec<Found> {
    let text = unescaped(passage);
    let (lines, mut start) = (Vec::from_iter(text.split('\n')), 0);
    let mut matches = Vec::new();
    for (number, line) in lines.iter().enumerate() {
        let with_next = start + line.len() + lines.get(number + 1).map_or(0, |next| next.len() + 1);
        matches.push(first_match(line, &text[start..with_next]));
        start += line.len() + 1;
    }
    let passage = Passage { lines: &lines, matches: &matches };
    (0..lines.len()).filter_map(|number| passage.report_at(number)).collect()
}

/// The row that a line matches, and where in the line that match is.
type Match = (&'static ReportKind, usize, usize);

fn first_match(line: &str, with_next: &str) -> Option<Match> {
    static PATTERNS: [std::sync::OnceLock<Regex>; REPORTS.len()] =
        [const { std::sync::OnceLock::new() }; REPORTS.len()];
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
    matches: &'a [Option<Match>],
}

/// Leaves out the margin of a group of exceptions too.
fn trimmed(line: &str) -> &str {
    line.trim_start_matches([' ', '\t', '|']).trim_end()
}

fn is_indented(line: &str) -> bool {
    line.starts_with([' ', '\t'])
}

impl Passage<'_> {
    fn report_at(&self, number: usize) -> Option<Found> {
        let ((kind, start, end), line) = (self.matches[number]?, self.lines[number]);
        let from_match =
            line[start..].trim_start_matches(|it: char| !it.is_alphabetic() && it != '*');
        let mut found = Found {
            kind,
            line: trimmed(line).into(),
            gist: from_match.trim_end().into(),
            place: self.place_near(number),
            lacks_exception: false,
        };
        match kind.reading {
            Reading::WithMessage if line.ends_with(':') => {
                found.complete_with(self.lines.get(number + 1).copied().unwrap_or_default());
            }
            Reading::UnlessChained if self.is_chained(number) => return None,
            Reading::Ending => match self.exception_after(number, &line[end..]) {
                // An exception that is a report by itself is not told twice.
                Some((at, _)) if at > number && self.matches[at].is_some() => return None,
                Some((at, exception)) if self.is_of_the_system(at, exception) => return None,
                Some((at, exception)) if at == number => found.gist = exception.into(),
                Some((at, exception)) => {
                    found.complete_with(exception);
                    found.place = self.place_near(at);
                }
                None => found.lacks_exception = true,
            },
            _ => {}
        }
        Some(found)
    }

    fn is_chained(&self, number: usize) -> bool {
        let mut later = self.lines[number + 1..].iter().map(|line| trimmed(line));
        later.find(|line| !line.is_empty()).is_some_and(|line| CHAIN_LINKS.contains(&line))
    }

    /// The exception that has ended something, and the number of its line. It is the `rest` of the line that
    /// says so, a term on the next line, or else the last link of the chain that follows.
    fn exception_after<'a>(&'a self, number: usize, rest: &'a str) -> Option<(usize, &'a str)> {
        static NAMED: LazyLock<Regex> = LazyLock::new(|| compile(r"^[\w.<>]+(: |$)"));
        if !rest.trim().is_empty() {
            return Some((number, rest.trim()));
        }
        let mut later = self.lines.iter().copied().enumerate().skip(number + 1);
        later.find(|&(at, line)| {
            // Before a traceback come such lines as `future: …`.
            let may_be_one =
                is_indented(self.lines[at - 1]) || line.starts_with(char::is_uppercase);
            at == number + 1 && line.starts_with('{')
                || may_be_one && NAMED.is_match(line) && !self.is_chained(at)
        })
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
            self.line = format!("{} {}", self.line, self.gist);
        }
    }
}
