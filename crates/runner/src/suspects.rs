//! The defects that a process has mentioned, in any thread and at any time. If it then ends, one of them
//! may be why, whatever status or last words it chooses: a handler that prints an exception, cleans up
//! and exits makes the same calls as a program that has gone on, and stops for something else.
//!
//! Only Python's exceptions can be shown to be harmless: the links of a chain, and some in a program's own log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use regex::Regex;

use crate::checks::excerpt;
use crate::defects::{self, describe, glibcs_checks};

/// Where a report may begin in a line, unless that is a `quoted` line of source code. No part may look
/// far ahead and then fail, which takes quadratic time. So the end of a `condition` is checked apart.
const MENTION: &str = concat!(
    r"(?<quoted>(?:new|raise|except) )?(?-u:\b)(?<start>",
    r#"(?:[a-z_]\w*\.)*\w*(?:Error|Exception)(?:$|[:("\\]| \[)"#,
    r"|Assertion (?:failed|(?<condition>))|panic: ",
    r"|runtime error: (?:invalid memory|index out|slice bounds|integer divide)",
    r")|(?:^SUMMARY: |:\d+:\d+: )(?<check>\w+Sanitizer: |runtime error: )",
    r"|^WARNING: (?<race>DATA RACE)$",
    r"|(?<heap>",
    glibcs_checks!(),
    ")",
);
/// An older Rust, and the crate `log-panics`, put the place after the text, which may have more lines.
const PANIC: &str = concat!(
    r"panicked at (?:(?:'(?<text>.*)'[,:] )?(?<place>\S+\.rs:\d+(?::\d+)?)",
    r"|'(?<first_line>.*))",
);
const FRAME: &str = r#"^  File (?<place>".*", line \d+)(?:, in (?<function>.*))?"#;
const TRACEBACK: &str = "Traceback (most recent call last):";
const AS_CONTEXT: &str = "During handling of the above exception, another exception occurred:";
const AS_CAUSE: &str = "The above exception was the direct cause of the following exception:";
/// Python code catches these to reject bad input.
const BAD_INPUT: [&str; 4] = ["KeyError", "IndexError", "TypeError", "ZeroDivisionError"];

/// What the `except` clauses name around the places in a host's tracebacks.
pub type Clauses = BTreeMap<String, String>;

/// Reads the lines of one stream.
#[derive(Default)]
pub struct Suspects {
    /// It is a program's own log, to which no runtime reports.
    pub is_own_log: bool,
    found: BTreeSet<String>,
    /// The exceptions that are harmless if the source agrees, each with the place that has caught it.
    expected: BTreeSet<(String, String)>,
    /// The latest, which the next lines may show to be harmless.
    pending: Option<Pending>,
    /// The frames so far of a Python traceback.
    traceback: Option<Traceback>,
    /// Where Rust has panicked, if the message is still to come.
    panic_place: Option<String>,
    last_line: String,
    /// The line before Go's latest stack.
    headline: String,
}

struct Pending {
    report: String,
    traceback: Traceback,
    /// The line that has made it a link of a chain.
    link: Option<&'static str>,
}

#[derive(Default)]
struct Traceback {
    /// The function that caught the exception, and the one that this called.
    catcher: Option<String>,
    callee: Option<String>,
    outermost_place: String,
    /// The innermost frame's.
    function: String,
    place: Option<String>,
    is_at_raise: bool,
}

impl Traceback {
    fn is_caught_at_once(&self) -> bool {
        self.callee.as_ref().is_none_or(|it| it.starts_with("__get"))
    }

    fn add(&mut self, line: &str) {
        static FRAMES: LazyLock<Regex> = LazyLock::new(|| Regex::new(FRAME).expect("valid"));
        let Some(frame) = FRAMES.captures(line) else {
            self.is_at_raise |= line.starts_with("    raise ") || line.contains(": raise ");
            return;
        };
        self.function = frame.name("function").map_or("", |it| it.as_str()).into();
        (self.place, self.is_at_raise) = (Some(frame["place"].into()), false);
        if self.catcher.is_none() {
            self.outermost_place = frame["place"].into();
        }
        let slot = if self.catcher.is_none() { &mut self.catcher } else { &mut self.callee };
        slot.get_or_insert_with(|| self.function.clone());
    }
}

impl Pending {
    /// Whether the program seems ready for this exception, whose handler has met the one with the `next`
    /// traceback. Python code tries a lookup to see whether it works, and turns bad input into errors of
    /// its own. A cleanup that fails on the way out of a defect does neither.
    fn was_expected(&self, next: &Traceback) -> bool {
        let (catcher, is_caught_at_once) =
            (&self.traceback.catcher, self.traceback.is_caught_at_once());
        let is_translated = self.link == Some(AS_CAUSE)
            || next.is_at_raise && catcher.as_ref() == Some(&next.function);
        match self.report.split([':', ' ']).next() {
            _ if self.link.is_none() => false,
            Some("KeyError" | "IndexError") => is_caught_at_once || is_translated,
            Some("AttributeError") => is_caught_at_once,
            Some("TypeError" | "ZeroDivisionError") => is_caught_at_once && is_translated,
            _ => false,
        }
    }
}

impl Suspects {
    pub fn add(&mut self, line: &str) {
        // A log in JSON has a whole traceback in one string.
        if self.traceback.is_none() && line.contains("\\n") {
            let text = line.replace("\\\"", "\"").replace("\\t", "\t");
            return text.split("\\n").for_each(|line| self.add(line));
        }
        if line.contains("#012") {
            return line.replace("#011", "\t").split("#012").for_each(|line| self.add(line));
        }
        // The members of a group of exceptions have a margin.
        let line = line.trim_start_matches(' ').strip_prefix("| ").unwrap_or(line).trim_end();
        if line.ends_with(TRACEBACK) {
            self.traceback = Some(Traceback::default());
        } else if let Some(traceback) = self.traceback.as_mut().filter(|_| line.starts_with(' ')) {
            traceback.add(line);
        } else if let Some(traceback) = self.traceback.take_if(|_| is_exception(line)) {
            let link = self.pending.take_if(|it| it.was_expected(&traceback));
            self.expected.extend(link.map(|it| (it.report, it.traceback.outermost_place)));
            self.hold(describe(line, traceback.place.as_deref()), traceback);
        } else if let Some(link) = [AS_CONTEXT, AS_CAUSE].into_iter().find(|&it| it == line) {
            self.pending.iter_mut().for_each(|it| it.link = Some(link));
        } else if !line.is_empty() {
            self.traceback = None;
            self.add_text(line);
        }
    }

    fn add_text(&mut self, line: &str) {
        static PATTERNS: LazyLock<[Regex; 2]> =
            LazyLock::new(|| [MENTION, PANIC].map(|it| Regex::new(it).expect("valid")));
        let [mentions, panics] = &*PATTERNS;
        if line.starts_with("Caused by: ") {
            // Java wraps an error of the system in exceptions of any kind.
            self.pending.take_if(|it| !is_defect(&format!("{} {line}", it.report)));
        } else if !line.starts_with(char::is_whitespace) {
            self.settle();
        }
        let mut reports = Vec::new();
        if let Some(place) = self.panic_place.take() {
            reports.push(describe(line, Some(&place)));
        } else if let Some(panic) = panics.captures(line) {
            let place = panic.name("place").map(|it| it.as_str());
            match panic.name("text").or(panic.name("first_line")) {
                Some(text) => reports.push(describe(text.as_str(), place)),
                None => self.panic_place = place.map(String::from),
            }
        } else if line.starts_with("goroutine ") {
            self.headline = std::mem::take(&mut self.last_line);
        } else if line.starts_with("panic(") && !self.headline.is_empty() {
            reports.push(describe(&format!("panic: {}", self.headline), None));
        } else if mentions.is_match(line) {
            let found = mentions.captures_iter(line).filter(|it| it.name("quoted").is_none());
            let found =
                found.filter(|it| it.name("condition").is_none() || line.ends_with(" failed."));
            let found = found.filter_map(|it| it.iter().skip(1).flatten().next());
            // A defect's report ends where the next one begins, so that what excuses one excuses no other.
            let mut end = line.len();
            for mention in Vec::from_iter(found).into_iter().rev() {
                let mut text = excerpt(&line[mention.start()..end]);
                // An item of a list that Python has printed.
                if let Some(at) = text.find("), ").filter(|_| mention.as_str().ends_with('(')) {
                    text.truncate(at + 1);
                }
                let report = describe(&text, None);
                if is_defect(&report) {
                    reports.push(report);
                    end = mention.start();
                }
            }
            reports.reverse();
        }
        for report in reports.into_iter().filter(|it| is_defect(it) && !defects::is_echo(it)) {
            self.hold(report, Traceback::default());
        }
        self.last_line.clear();
        self.last_line.push_str(line);
    }

    fn hold(&mut self, report: String, traceback: Traceback) {
        self.settle();
        self.pending = is_defect(&report).then_some(Pending { report, traceback, link: None });
    }

    fn settle(&mut self) {
        let Some(Pending { report, traceback, .. }) = self.pending.take() else { return };
        let is_for_input = BAD_INPUT.iter().any(|it| report.starts_with(it));
        if self.is_own_log && is_for_input && traceback.is_caught_at_once() {
            self.expected.insert((report, traceback.outermost_place));
        } else {
            self.found.insert(report);
        }
    }

    /// All so far.
    pub fn finish(&mut self, clauses: &Clauses) -> BTreeSet<String> {
        self.settle();
        let links =
            self.expected.iter().filter(|(report, place)| !is_caught(report, place, clauses));
        links.map(|it| &it.0).chain(&self.found).cloned().collect()
    }
}

/// Whether a clause at `place` names the exception's kind. One that catches all may be a cleanup.
fn is_caught(report: &str, place: &str, clauses: &Clauses) -> bool {
    let kind = report.split([':', ' ']).next().unwrap_or_default();
    let family = match kind {
        "KeyError" | "IndexError" => "LookupError",
        "ZeroDivisionError" => "ArithmeticError",
        _ => kind,
    };
    // The interpreter's own modules have no file.
    place.starts_with("\"<frozen ")
        || clauses.get(place).is_some_and(|it| it.contains(kind) || it.contains(family))
}

fn is_defect(report: &str) -> bool {
    defects::shows_one(report, None)
}

/// Whether it can end a traceback, unlike a line that another thread has put in between.
fn is_exception(line: &str) -> bool {
    let name = line.split(": ").next().unwrap_or_default();
    !name.is_empty() && name.chars().all(|it| it.is_alphanumeric() || "._<>".contains(it))
}
