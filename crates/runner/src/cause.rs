//! Why a process died, as far as that is the same in every run that has the same bug: the text of
//! its failed assertion, panic or uncaught exception, and its own innermost frame.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use regex::{Regex, RegexSet};
use tidelock_protocol::record::{Action, Event, FAULTED_HERE, Record, Status, Stream};
use tidelock_protocol::{Instant, Span};
use tidelock_trace::summary::{End, Excuse};
use tidelock_trace::{Cursor, Lines};

use crate::Result;
use crate::checks::excerpt;
use crate::defects::{self, glibcs_checks};

const ABORTED: Status = Status::Signalled(6);
/// In this order. A program's stderr may have been sent to one of the others.
const SEARCHED: [Stream; 3] = [Stream::Stderr, Stream::Stdout, Stream::Log];
/// Of each of those, at least this much of the end is searched. Go's stack dumps are long.
const TAIL_BYTES: usize = 256 << 10;
const MAX_LINE_BYTES: usize = 1024;
/// The signature of a wrapper that fails this soon after a descendant has that one's reason. No
/// verdict depends on it.
const WRAPPERS_DELAY: Span = Span::from_secs(1);

/// How a language's runtime reports a fatal error on stderr.
struct CrashFormat {
    /// `place` is where it happened. What happened is `fixed`, or `text` if its numbers may vary.
    pattern: &'static str,
    /// It exits with one of these afterwards, unless it aborts.
    exits: &'static [u8],
}

/// AddressSanitizer's, LeakSanitizer's, ThreadSanitizer's, and that of an older MemorySanitizer.
const SANITIZERS_EXITS: &[u8] = &[1, 23, 66, 77];

/// Only the patterns for Python have this.
const PYTHONS_FRAME: &str = "  File ";

const REPORTS: [CrashFormat; 14] = [
    // assert() in glibc, and in musl.
    CrashFormat {
        pattern: r"^.*?: (?<place>\S+:\d+): .*?(?<fixed>Assertion .* failed)\.$",
        exits: &[],
    },
    CrashFormat { pattern: r"^(?<fixed>Assertion failed: .*)$", exits: &[] },
    // glibc writes at once, even in the middle of a line, and a handler of the abort may print more.
    CrashFormat { pattern: concat!(r"(?<text>", glibcs_checks!(), ")"), exits: &[] },
    // A program's own last words in that style.
    CrashFormat {
        pattern: r"^(?<text>\w+\(\): .*|double free .*|corrupted .*|\*\*\* .* \*\*\*.*)\n\z",
        exits: &[],
    },
    // GCC's UndefinedBehaviorSanitizer has no summary.
    CrashFormat { pattern: r"^(?<place>\S+:\d+:\d+): (?<text>runtime error: .*)", exits: &[1] },
    CrashFormat {
        pattern: r"^terminate called after throwing an instance of (?<text>.*(?:\n +what.*)?)",
        exits: &[],
    },
    CrashFormat {
        pattern: r"^SUMMARY: (?:(?<text>\w+Sanitizer: \d+ byte.*)|(?<fixed>\w+Sanitizer: .*))$",
        exits: SANITIZERS_EXITS,
    },
    // Rust. A panic that can't unwind is followed by a second, which says no more than that.
    CrashFormat {
        pattern: r"^thread '.* panicked at (?<place>.*):\n(?<text>.*)(?:(?s:.*)\npanic in a .*)?",
        exits: &[101],
    },
    // Go lists the innermost frames first, and those of its runtime are not the program's own.
    CrashFormat {
        pattern: r"^(?<text>(?:panic|fatal error): .*)(?:(?s:.*?)^goroutine .*\n(?:(?:panic\(|runtime\.).*\n.*\n)*.*\n\t(?<place>\S+))?",
        exits: &[2],
    },
    // Python. A traceback that anything follows was uncaught only if it begins at the outermost frame.
    CrashFormat {
        pattern: r#"^Traceback .*\n  File (?:.* in (?:<module>|_run_module_as_main)\n(?:  .*\n)*  File (?<place>".*", line \d+).*|(?<top>".*", line \d+), in <module>)\n(?:    .*\n|  \[.*\n)*(?<text>\w.*)$"#,
        exits: &[1],
    },
    // The last exception of a group.
    CrashFormat {
        pattern: r#"^  \+ Exception Group .*\n  \|   File .* in (?:<module>|_run_module_as_main)\n(?: +[|+].*\n)* +\|   File (?<place>".*", line \d+).*\n(?: +\|     .*\n)* +\| (?<text>\w.*)$"#,
        exits: &[1],
    },
    CrashFormat {
        pattern: r#"^  File (?<place>".*", line \d+).*\n(?:    .*\n)*(?<text>\w.*)\n\z"#,
        exits: &[1],
    },
    // Java.
    CrashFormat {
        pattern: r#"^Exception in thread "main" (?<text>.*)\n(?:\tat (?:java|jdk)\..*\n)*(?:\tat (?<place>.*))?"#,
        exits: &[1],
    },
    // Node.js points into the line that threw, and ends with its version. Its own frames say `node:`.
    CrashFormat {
        pattern: r"^ *\^+\n\n?(?<text>.+)\n(?:(?:\S.*|    at .*\bnode:.*)\n)*(?:    at (?<place>.*?)(?: \{)?\n)?(?s:.*?)^Node\.js v.*\n\z",
        exits: &[1],
    },
];

/// What is known of why a host's processes failed, by their ids and the times of their ends.
#[derive(Default)]
pub struct Causes(BTreeMap<(u32, Instant), Cause>);

#[derive(Default)]
pub struct Cause {
    /// What the process itself reported.
    pub reason: Option<String>,
    /// A report that may or may not be why it failed: of an exception that it handled before it went
    /// on, or one that a descendant has only relayed to its output.
    pub possible_reason: Option<String>,
    pub suspects: Option<Suspects>,
    of_recent_descendant: Option<String>,
}

/// The descendants that a process may have failed for, if one of them has reported a defect.
pub struct Suspects {
    /// The last that did.
    pub defect: Failed,
    /// The last to fail after that one, other than its ancestors.
    pub rival: Option<Failed>,
    ancestors: Vec<u32>,
}

/// A process that exited with a failure.
#[derive(Clone)]
pub struct Failed {
    pub id: u32,
    pub at: Instant,
    pub status: Status,
    pub program: String,
    pub reason: Option<String>,
    is_defect: bool,
}

/// The ends of the streams that are [`SEARCHED`].
#[derive(Default)]
struct Tails([(Lines<()>, String); SEARCHED.len()]);

impl Tails {
    fn add(&mut self, at: Instant, stream: Stream, bytes: &[u8]) {
        if let Some(place) = SEARCHED.iter().position(|&it| it == stream) {
            let (lines, tail) = &mut self.0[place];
            lines.add((), at, bytes).for_each(|line| append(tail, &line));
        }
    }

    fn texts(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|(_, tail)| tail.as_str())
    }
}

/// A process, since it began its present program. What a script and its children did says nothing
/// of the program that replaces it.
#[derive(Default)]
struct Living {
    program: String,
    ancestors: Vec<u32>,
    written: Tails,
    /// What others have written to its stdout.
    relayed: Tails,
    last_words: String,
    has_given_up: bool,
    /// Whether it has outlived its last traceback, and then whether it has given another reason.
    outlived_traceback: Option<bool>,
    suspects: Option<Suspects>,
    descendants_reasons: BTreeSet<String>,
    latest_reason: Option<(Instant, String)>,
}

impl Living {
    fn cause(self, at: Instant, status: Status) -> Cause {
        let report = |heeds_tracebacks| {
            let mut tails = [self.last_words.as_str()].into_iter().chain(self.written.texts());
            tails.find_map(|tail| last_report(tail, status, heeds_tracebacks))
        };
        let reason = report(self.outlived_traceback.is_none());
        let handled = (self.outlived_traceback == Some(false)).then(|| report(true)).flatten();
        let relayed = self.relayed.texts().find_map(|tail| last_report(tail, status, true));
        let relayed = relayed.filter(|it| !self.descendants_reasons.contains(it));
        let has_failed = matches!(status, Status::Exited(1..));
        let recent = self.latest_reason.filter(|it| has_failed && at <= it.0 + WRAPPERS_DELAY);
        Cause {
            reason,
            possible_reason: handled.or(relayed),
            suspects: self.suspects.filter(|_| has_failed),
            of_recent_descendant: recent.map(|(_, reason)| reason),
        }
    }

    fn note_descendant(&mut self, failed: &Failed, ancestors: &[u32]) {
        if let Some(reason) = &failed.reason {
            self.descendants_reasons.insert(reason.clone());
            self.latest_reason = Some((failed.at, reason.clone()));
        }
        if failed.is_defect {
            let (defect, ancestors) = (failed.clone(), ancestors.into());
            self.suspects = Some(Suspects { defect, rival: None, ancestors });
        } else if let Some(suspects) = &mut self.suspects
            && !suspects.ancestors.contains(&failed.id)
        {
            suspects.rival = Some(failed.clone());
        }
    }
}

impl Causes {
    pub fn read(mut records: Cursor<'_>) -> Result<Self> {
        let (mut living, mut causes) = (BTreeMap::<u32, Living>::new(), BTreeMap::new());
        while let Some(entry) = records.read()? {
            let (at, Record::Event(event)) = (entry.at, entry.record) else { continue };
            match event {
                Event::ProcessStarted { process, parent, program, .. } => {
                    let inherited = || {
                        let all = living.get(&parent).into_iter().flat_map(|it| &it.ancestors);
                        all.chain([&parent]).copied().filter(|id| living.contains_key(id)).collect()
                    };
                    let ancestors =
                        living.get(&process).map_or_else(inherited, |it| it.ancestors.clone());
                    let program = excerpt(program.rsplit('/').next().unwrap_or(program));
                    living.insert(process, Living { program, ancestors, ..Living::default() });
                }
                Event::Output { process, writer, stream, bytes } => {
                    living.entry(writer).or_default().written.add(at, stream, bytes);
                    if writer != process
                        && stream == Stream::Stdout
                        && let Some(owner) = living.get_mut(&process)
                    {
                        owner.relayed.add(at, stream, bytes);
                    }
                }
                Event::LastWords { process, bytes } => {
                    let tail = &mut living.entry(process).or_default().last_words;
                    let bytes = bytes.strip_suffix(b"\n").unwrap_or(bytes);
                    bytes.split(|&byte| byte == b'\n').for_each(|line| append(tail, line));
                }
                Event::Supervised { process, action: Action::GaveUp, .. } => {
                    living.entry(process).or_default().has_given_up = true;
                }
                Event::OutlivedTraceback { process, has_other_reason } => {
                    living.entry(process).or_default().outlived_traceback = Some(has_other_reason);
                }
                Event::ProcessEnded { process: id, status, .. } => {
                    let process = living.remove(&id).unwrap_or_default();
                    let (program, ancestors) = (process.program.clone(), process.ancestors.clone());
                    let excuse =
                        if process.has_given_up { Excuse::GaveUp } else { Excuse::Restart };
                    let cause = process.cause(at, status);
                    if matches!(status, Status::Exited(1..)) {
                        let reason = cause.reason.clone();
                        let is_defect =
                            reason.as_ref().is_some_and(|it| defects::shows_one(it, Some(excuse)));
                        let failed = Failed { id, at, status, program, reason, is_defect };
                        for ancestor in &ancestors {
                            if let Some(ancestor) = living.get_mut(ancestor) {
                                ancestor.note_descendant(&failed, &ancestors);
                            }
                        }
                    }
                    if cause.likeliest_reason().is_some() || cause.suspects.is_some() {
                        causes.insert((id, at), cause);
                    }
                }
                _ => {}
            }
        }
        Ok(Self(causes))
    }

    pub fn get(&self, process: u32, end: &End) -> Option<&Cause> {
        self.0.get(&(process, end.at))
    }

    /// What to add to the signature of the end of a process. It is empty if nothing is known.
    pub fn of(&self, process: u32, end: &End) -> String {
        let frame = own_frame(&end.backtrace).map(|frame| format!(" at {frame}"));
        let report = self.get(process, end).and_then(Cause::likeliest_reason);
        frame.into_iter().chain(report.map(|report| format!(": {report}"))).collect()
    }
}

impl Cause {
    fn likeliest_reason(&self) -> Option<&String> {
        [&self.reason, &self.possible_reason, &self.of_recent_descendant]
            .into_iter()
            .flatten()
            .next()
    }
}

fn append(tail: &mut String, line: &[u8]) {
    if tail.len() > 2 * TAIL_BYTES {
        tail.drain(..tail.floor_char_boundary(TAIL_BYTES));
    }
    tail.push_str(&String::from_utf8_lossy(&line[..line.len().min(MAX_LINE_BYTES)]));
    tail.push('\n');
}

/// The last report in `stderr` that would end a process with `status`.
fn last_report(stderr: &str, status: Status, heeds_tracebacks: bool) -> Option<String> {
    static PATTERNS: LazyLock<[Regex; REPORTS.len()]> = LazyLock::new(|| {
        REPORTS.map(|it| Regex::new(&format!("(?m){}", it.pattern)).expect("valid"))
    });
    static VARYING: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"\b(0x)?[0-9a-f]*\d[0-9a-f]*\b|\d+").expect("valid"));
    let fitting = REPORTS.iter().zip(&*PATTERNS).filter(|(report, _)| {
        (status == ABORTED || report.exits.iter().any(|&it| Status::Exited(it) == status))
            && (heeds_tracebacks || !report.pattern.contains(PYTHONS_FRAME))
    });
    let found = fitting.filter_map(|(_, pattern)| pattern.captures_iter(stderr).last());
    let found = found.max_by_key(|found| found.get_match().start())?;
    let text = found.name("text").map(|text| VARYING.replace_all(text.as_str(), "N"));
    let text = text.as_deref().or(found.name("fixed").map(|it| it.as_str()))?;
    let place = found
        .name("place")
        .or(found.name("top"))
        .map(|place| format!(" ({})", excerpt(place.as_str())));
    let report = excerpt(text) + &place.unwrap_or_default();
    Some(Vec::from_iter(report.split_whitespace()).join(" "))
}

/// The innermost frame that is in a file, and not in a runtime library. A handler that raises a
/// fault's signal again is the same for all faults, so its frames don't count.
fn own_frame(backtrace: &str) -> Option<&str> {
    static FOREIGN: LazyLock<RegexSet> = LazyLock::new(|| {
        let libraries =
            r"/(ld|lib(c|m|pthread|gcc_s|(std)?c\+\+(abi)?|unwind|[atlm]san|ubsan))[-.][^/]*$";
        RegexSet::new([r"^0x", libraries]).expect("valid")
    });
    let frames: Vec<&str> = backtrace.lines().collect();
    let fault = frames.iter().rposition(|frame| frame.ends_with(FAULTED_HERE)).unwrap_or(0);
    let mut frames = frames[fault..].iter().map(|frame| frame.trim_end_matches(FAULTED_HERE));
    let in_a_file = frames.clone().find(|frame| !frame.starts_with("0x"));
    frames.find(|frame| !FOREIGN.is_match(frame)).or(in_a_file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_runtimes_report_is_found_and_loses_its_numbers() {
        let cases = [
            (
                "a: a.c:7: main: Assertion `n > 2' failed.\n",
                ABORTED,
                "Assertion `n > 2' failed (a.c:7)",
            ),
            ("free(): invalid pointer\n", ABORTED, "free(): invalid pointer"),
            (
                "terminate called after throwing an instance of 'E'\n  what():  term 12\n",
                ABORTED,
                "'E' what(): term N",
            ),
            (
                "\nthread 'main' (9) panicked at src/a.rs:3:5:\nslot 17 is at 0x7f0a\nnote: run\n",
                Status::Exited(101),
                "slot N is at N (src/a.rs:3:5)",
            ),
            (
                "panic: index 5\n\ngoroutine 1 [running]:\npanic({0x1})\n\t/go/panic.go:8 +0x2\n\
                 main.f()\n\t/app/f.go:12 +0x1d\nmain.main()\n\t/app/main.go:3 +0x1\n",
                Status::Exited(2),
                "panic: index N (/app/f.go:12)",
            ),
            (
                "Traceback (most recent call last):\n  File \"/a.py\", line 9, in <module>\n    f()\n  \
                 File \"/a.py\", line 4, in f\n    assert x\n           ^\nAssertionError: 3 lost\n",
                Status::Exited(1),
                "AssertionError: N lost (\"/a.py\", line 4)",
            ),
            (
                "Traceback (most recent call last):\n  File \"/a.py\", line 9, in <module>\n    f()\n  \
                 File \"/a.py\", line 4, in f\n    raise e\nValueError: differ\n  mine\nshutting down\n",
                Status::Exited(1),
                "ValueError: differ (\"/a.py\", line 4)",
            ),
            (
                "  + Exception Group Traceback (most recent call last):\n  |   File \"/a.py\", line 9, in <module>\n  \
                 |     f()\n  | ExceptionGroup: errors (1 sub-exception)\n  +-+---- 1 ----\n    \
                 | Traceback (most recent call last):\n    |   File \"/a.py\", line 2, in g\n    \
                 |     raise e\n    | ValueError: stale\n    +--------\n",
                Status::Exited(1),
                "ValueError: stale (\"/a.py\", line 2)",
            ),
            (
                "SUMMARY: ThreadSanitizer: data race a.c:3 in f\n====\nThreadSanitizer: reported 1 warnings\n",
                Status::Exited(66),
                "ThreadSanitizer: data race a.c:3 in f",
            ),
            (
                "SUMMARY: AddressSanitizer: 50 byte(s) leaked in 5 allocation(s).\n",
                Status::Exited(1),
                "AddressSanitizer: N byte(s) leaked in N allocation(s).",
            ),
            (
                "Exception in thread \"main\" java.lang.Error: x\n\tat java.base/a.B.c(B.java:1)\n\
                 \tat App.main(App.java:5)\n",
                Status::Exited(1),
                "java.lang.Error: x (App.main(App.java:5))",
            ),
            (
                "node:buffer:366\n  throw e\n        ^\n\nTypeError [BAD]: got 3\n    \
                 at Buffer.from (node:buffer:366:9)\n    at hex (/a.js:12:41)\n    at /a.js:20:1 {\n  \
                 code: 'BAD'\n}\n\nNode.js v24.1.0\n",
                Status::Exited(1),
                "TypeError [BAD]: got N (hex (/a.js:12:41))",
            ),
        ];
        for (stderr, status, expected) in cases {
            let stderr = format!("starting\n{stderr}");
            assert_eq!(last_report(&stderr, status, true).as_deref(), Some(expected));
            assert_eq!(
                last_report(&stderr, Status::Exited(7), true),
                None,
                "it did not die of that"
            );
        }
        let handled = "Traceback (most recent call last):\n  File \"/a.py\", line 4, in f\nKeyError: 1\nbye\n";
        assert_eq!(last_report(handled, Status::Exited(1), true), None);
    }
}
