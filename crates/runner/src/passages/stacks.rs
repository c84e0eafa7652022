//! Finds the message and the stacks that belong to the line of a failure.

use std::ops::Range;
use std::sync::LazyLock;

use regex::Regex;
use tidelock_scenario::reports::{CHAIN_LINKS, TRACEBACK};

use super::frames::{self, Frame, Owner, Row, SourcePlace};
use super::tangles::{Tangle, tangles};
use super::{compile, exception_at, is_indented, trimmed};
use crate::evidence::{Evidence, OWN_FRAMES};

/// Some lines of one writer, with their frames.
pub struct Stacks<'a> {
    lines: &'a [&'a str],
    rows: Vec<Row>,
    tangles: Vec<Tangle>,
}

/// What a failure's line and its neighbours say.
#[derive(Default)]
pub struct Reading {
    /// The place for its title.
    pub place: Option<SourcePlace>,
    /// All but the line itself.
    pub evidence: Evidence,
    pub is_tangled: bool,
}

/// Whether the `line` introduces another stack of the same failure: that of a cause, of the other side of a race or
/// a deadlock, of an earlier `free`, of a further leak, or of a member of a group.
fn is_cause(line: &str) -> bool {
    static CAUSE: LazyLock<Regex> = LazyLock::new(|| {
        compile(concat!(
            r"^\s*(Caused by:|Suppressed: |\[cause\]: |Previous (atomic )?(read|write) |freed by thread |\+-)",
            r"|irect leak of \d| acquired here while "
        ))
    });
    CAUSE.is_match(line)
}

/// Whether a logger has begun another message with this `line`.
fn is_stamped(line: &str) -> bool {
    static STAMP: LazyLock<Regex> =
        LazyLock::new(|| compile(r"^(\{.*|[^-+ \t].{0,24})?\d\d:\d\d:\d\d"));
    STAMP.is_match(line)
}

/// Returns the `frames`, which begin with the innermost, down to the first of the program, and the program's next few.
/// All count if none seems to be the program's.
fn innermost<'a>(frames: &[&'a Frame]) -> Vec<&'a Frame> {
    let handlers = frames.iter().rposition(|frame| frame.is_panic).map_or(0, |panic| panic + 1);
    let (mut kept, mut own) = (Vec::<&Frame>::new(), 0);
    for &frame in &frames[handlers..] {
        let is_new = kept.iter().all(|other| other.place.lasting != frame.place.lasting);
        if is_new && own < OWN_FRAMES && (own == 0 || frame.owner == Owner::Program) {
            own += usize::from(frame.owner == Owner::Program);
            kept.push(frame);
        }
    }
    kept
}

impl<'a> Stacks<'a> {
    pub fn of(lines: &'a [&'a str]) -> Self {
        let rows = frames::rows(lines);
        Self { lines, tangles: tangles(lines, &rows), rows }
    }

    /// Reads around the line with this `number`. The lines for which `is_rival` holds begin other failures.
    pub fn read(&self, number: usize, is_rival: &dyn Fn(usize) -> bool) -> Reading {
        let mut reading = Reading::default();
        if let Some(place) = SourcePlace::on_line(self.lines[number]) {
            reading.evidence.add_stack([place.lasting.as_str()]);
            reading.place = Some(place);
        }
        if let Some(tangle) = self.tangles.iter().find(|tangle| tangle.rows.contains(&number)) {
            let frames = Vec::from_iter(&tangle.frames);
            if tangle.is_one_stack {
                reading.place = frames.first().map(|frame| frame.place.clone());
                reading.add_stack(&frames);
            } else {
                reading.evidence.add_stack(frames.iter().map(|frame| frame.place.lasting.as_str()));
            }
            return Reading { is_tangled: true, ..reading };
        }
        let has_traceback = self.read_chain(number, &mut reading);
        self.read_on(number + 1, has_traceback, is_rival, &mut reading);
        reading
    }

    /// Whether the line with this `number` begins with the name of an exception.
    pub fn names_exception(&self, number: usize) -> bool {
        exception_at(&self.lines[number..=number], 0).is_some()
    }

    /// Whether one of Python's tracebacks ends just above the line with this `number`.
    pub fn follows_traceback(&self, number: usize) -> bool {
        self.traceback_before(number).is_some()
    }

    /// Returns the lines after that with this `number` which may be more of its message, and `were_written_with` it.
    /// If they lead to a stack, there are none, since [`read`](Self::read) has them.
    pub fn rest_of_message(
        &self,
        number: usize,
        were_written_with: impl Fn(usize) -> bool,
    ) -> Vec<&'a str> {
        let rest = (number + 1..self.lines.len()).filter(|&row| were_written_with(row));
        let rest = Vec::from_iter(rest.take_while(|&row| {
            let line = self.lines[row];
            !is_stamped(line) && !line.ends_with(TRACEBACK) && !CHAIN_LINKS.contains(&trimmed(line))
        }));
        if rest.iter().all(|&row| self.is_text(row)) {
            rest.into_iter().map(|row| self.lines[row]).collect()
        } else {
            Vec::new()
        }
    }

    /// Returns the first row and the frames of the traceback that ends above the line with this `number`.
    fn traceback_before(&self, number: usize) -> Option<(usize, Vec<&Frame>)> {
        let start = (0..number).rev().find(|&row| self.is_text(row)).map_or(0, |row| row + 1);
        let frames = self.frames(start..number);
        frames.first()?.is_of_python.then_some((start, frames))
    }

    /// Adds the traceback before the exception on the line with this `number`, and the earlier links of its chain.
    /// Returns whether there is such a traceback.
    fn read_chain(&self, mut number: usize, reading: &mut Reading) -> bool {
        let mut has_traceback = false;
        while let Some((start, frames)) = self.traceback_before(number) {
            reading.place.get_or_insert_with(|| frames[0].place.clone());
            reading.add_stack(&frames);
            has_traceback = true;
            let mut earlier = (0..start).rev().filter(|&row| {
                !trimmed(self.lines[row]).is_empty() && !self.lines[row].ends_with(TRACEBACK)
            });
            let Some(link) =
                earlier.next().filter(|&row| CHAIN_LINKS.contains(&trimmed(self.lines[row])))
            else {
                break;
            };
            let after_frames = earlier.clone().find(|&row| !self.is_text(row)).map(|row| row + 1);
            let Some(exception) = after_frames.or(earlier.next()) else { break };
            let message = (exception..link)
                .take_while(|&row| row == exception || !is_stamped(self.lines[row]));
            reading.evidence.add_message(&Vec::from_iter(message.map(|row| self.lines[row])));
            number = exception;
        }
        has_traceback
    }

    /// Adds the rest of the message that goes on at `start`, its stack, and those of its causes.
    fn read_on(
        &self,
        mut start: usize,
        has_traceback: bool,
        is_rival: &dyn Fn(usize) -> bool,
        reading: &mut Reading,
    ) {
        // Where every thread is stuck, each has failed.
        let wants_all = self.lines[start - 1].contains("all goroutines are asleep");
        let (mut is_first, mut has_own_frame) = (!has_traceback, has_traceback);
        let mut follows_traceback = has_traceback;
        loop {
            let begins_another = |&row: &usize| {
                let line = self.lines[row];
                !is_indented(line)
                    && !is_cause(line)
                    && (is_rival(row) || line.ends_with(TRACEBACK) || !is_first && is_stamped(line))
            };
            let rest = start..self.lines.len();
            let end = rest.clone().find(|row| !self.is_text(*row) || begins_another(row));
            let text = &self.lines[start..end.unwrap_or(rest.end)];
            let stack_start = start + text.len();
            let stack_end = (stack_start..rest.end).find(|&row| self.is_text(row));
            let frames = self.frames(stack_start..stack_end.unwrap_or(rest.end));

            let cause = text.iter().position(|line| is_cause(line));
            if follows_traceback {
                reading
                    .evidence
                    .add_message(&words_of(&text[..cause.unwrap_or(text.len())], false));
            }
            if let Some(message) = if is_first { Some(text) } else { cause.map(|at| &text[at..]) } {
                reading.evidence.add_message(&words_of(message, !frames.is_empty()));
            } else if has_own_frame && !wants_all {
                return;
            }
            if frames.is_empty() {
                return;
            }
            let kept = reading.add_stack(&frames);
            let titled = kept.iter().find(|frame| frame.owner != Owner::Runtime);
            reading.place = reading.place.take().or(titled.map(|frame| frame.place.clone()));
            has_own_frame |= titled.is_some();
            (start, is_first) = (stack_end.unwrap_or(rest.end), false);
            follows_traceback = frames[0].is_of_python;
            if follows_traceback {
                reading.evidence.add_message(&self.lines[start..rest.end.min(start + 1)]);
            }
        }
    }

    fn is_text(&self, row: usize) -> bool {
        matches!(self.rows[row], Row::Text)
    }

    /// Returns the frames in these `rows`, the innermost first.
    fn frames(&self, rows: Range<usize>) -> Vec<&Frame> {
        let mut frames = Vec::new();
        for row in &self.rows[rows] {
            if let Row::Frame(frame) = row {
                frames.push(frame);
            }
        }
        if frames.first().is_some_and(|frame| frame.is_of_python) {
            frames.reverse();
        }
        frames
    }
}

/// Returns those lines of a `text` that say what went wrong. A stack's heading only says which thread met it first, and
/// with no stack to end it, a message goes as far as its last indented line.
fn words_of<'a>(text: &[&'a str], has_stack: bool) -> Vec<&'a str> {
    let own = text.iter().copied().take_while(|line| !is_stamped(line));
    let mut words = Vec::from_iter(own.filter(|line| !trimmed(line).is_empty()));
    if has_stack {
        words.pop_if(|line| line.trim_end().ends_with(':'));
    } else {
        let last = words.iter().rposition(|line| is_indented(line) || is_cause(line));
        words.truncate(last.map_or(0, |last| last + 1));
    }
    words
}

impl Reading {
    /// Returns those of the `frames` that it has added.
    fn add_stack<'a>(&mut self, frames: &[&'a Frame]) -> Vec<&'a Frame> {
        let kept = innermost(frames);
        self.evidence.add_stack(kept.iter().map(|frame| frame.place.lasting.as_str()));
        kept
    }
}

#[test]
fn a_place_lasts_without_the_number_of_its_line() {
    for (text, number, exact, lasting) in [
        ("db: log.c:18: append: Assertion `n' failed.", 0, "log.c:18", "log.c, in append"),
        ("thread 'a' panicked at src/a.rs:3:5:", 0, "src/a.rs:3:5", "src/a.rs:N:5"),
        ("AssertionError\n\tat A.work(A.java:9)", 0, "A.work(A.java:9)", "A.work(A.java)"),
        ("AssertionError\n\tat A.f(A.java:9) ~[a:1]", 0, "A.f(A.java:9) ~[a:1]", "A.f(A.java)"),
        ("Error: a\n   at A.F() in /a.cs:line 9", 0, "A.F() in /a.cs:line 9", "A.F() in /a.cs"),
        ("TypeError: a\n    at f (/a.js:7:2)", 0, "f (/a.js:7:2)", "f (/a.js:N:2)"),
        ("panic: a\nmain.(*L).f(0x1)\n\t/a.go:3 +0x1", 0, "/a.go:3", "a.go, in main.(*L).f"),
        (
            "ERROR: a\n    #0 0x1 in free (/a+0x1)\n    #1 0x2 in f(int, int) /b/a.cc:3",
            0,
            "/b/a.cc:3",
            "a.cc, in f(int, int)",
        ),
        (
            "  File \"a.py\", line 4, in f\n    assert a\n    ^^^\nAssertionError",
            3,
            "\"a.py\", line 4",
            "\"a.py\", in f: assert a",
        ),
    ] {
        let lines = Vec::from_iter(text.lines());
        let place = Stacks::of(&lines).read(number, &|_| false).place.unwrap();
        assert_eq!((&*place.to_string(), &*place.lasting), (exact, lasting));
    }
}
