//! Why a process died, as far as that is the same in every run that has the same bug: the text of
//! its failed assertion, panic or uncaught exception, and its own innermost frame.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use regex::{Regex, RegexSet};
use tidelock_protocol::record::{Event, FAULTED_HERE, Record, Status, Stream};
use tidelock_protocol::{Instant, Span};
use tidelock_trace::summary::End;
use tidelock_trace::{Cursor, Lines};

use crate::Result;
use crate::checks::excerpt;
use crate::defects::glibcs_checks;

const ABORTED: Status = Status::Signalled(6);
/// In this order. A program's stderr may have been sent to one of the others.
const SEARCHED: [Stream; 3] = [Stream::Stderr, Stream::Stdout, Stream::Log];
/// Of each of those, at least this much of the end is searched. Go's stack dumps are long.
const TAIL_BYTES: usize = 256 << 10;
const MAX_LINE_BYTES: usize = 1024;
/// A wrapper that fails this soon after its child, with any status, is taken to have failed for that reason.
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

/// The reports that a host's processes made before they ended.
#[derive(Default)]
pub struct Causes(BTreeMap<(u32, Instant), String>);

impl Causes {
    pub fn read(mut records: Cursor<'_>) -> Result<Self> {
        let mut lines = BTreeMap::<(u32, Stream), (Lines<()>, String)>::new();
        let mut reports = BTreeMap::new();
        // Whose output each descendant has written to, and for each of those the latest descendant's report.
        let (mut owners, mut inherited) = (BTreeMap::new(), BTreeMap::new());
        // Those of the process whose end is recorded next.
        let mut last_words = None;
        while let Some(entry) = records.read()? {
            match entry.record {
                Record::Event(Event::Output { process, writer, stream, bytes })
                    if SEARCHED.contains(&stream) =>
                {
                    owners.extend((writer != process).then_some((writer, process)));
                    // A wrapper that passes on its child's status has the child's reason too.
                    for id in [process].into_iter().chain((writer != process).then_some(writer)) {
                        let (lines, tail) = lines.entry((id, stream)).or_default();
                        lines.add((), entry.at, bytes).for_each(|line| append(tail, &line));
                    }
                }
                Record::Event(Event::LastWords { process, ancestor, bytes }) => {
                    owners.extend((ancestor != process).then_some((process, ancestor)));
                    let mut tail = String::new();
                    let bytes = bytes.strip_suffix(b"\n").unwrap_or(bytes);
                    bytes.split(|&byte| byte == b'\n').for_each(|line| append(&mut tail, line));
                    last_words = Some(tail);
                }
                Record::Event(Event::ProcessEnded { process, status, .. }) => {
                    let tails = SEARCHED.map(|stream| Some(lines.remove(&(process, stream))?.1));
                    let mut tails = [last_words.take()].into_iter().chain(tails).flatten();
                    let report = tails.find_map(|tail| last_report(&tail, status));
                    let has_failed = matches!(status, Status::Exited(1..));
                    let childs = inherited.remove(&process).filter(|_| has_failed);
                    let childs = childs.filter(|&(at, _)| entry.at <= at + WRAPPERS_DELAY);
                    let report = report.or(childs.map(|(_, report)| report));
                    let owner = owners.remove(&process).filter(|_| has_failed);
                    inherited.extend(owner.zip(report.clone().map(|report| (entry.at, report))));
                    reports.extend(report.map(|report| ((process, entry.at), report)));
                }
                // What a script and its children printed says nothing of the program that replaces it.
                Record::Event(Event::ProcessStarted { process, .. }) => {
                    SEARCHED.iter().for_each(|&stream| _ = lines.remove(&(process, stream)));
                    inherited.remove(&process);
                }
                _ => {}
            }
        }
        Ok(Self(reports))
    }

    /// What the process reported before it ended.
    pub fn reason(&self, process: u32, end: &End) -> Option<&str> {
        self.0.get(&(process, end.at)).map(String::as_str)
    }

    /// What to add to the signature of the end of a process. It is empty if nothing is known.
    pub fn of(&self, process: u32, end: &End) -> String {
        let frame = own_frame(&end.backtrace).map(|frame| format!(" at {frame}"));
        let report = self.reason(process, end).map(|report| format!(": {report}"));
        frame.into_iter().chain(report).collect()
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
fn last_report(stderr: &str, status: Status) -> Option<String> {
    static PATTERNS: LazyLock<[Regex; REPORTS.len()]> = LazyLock::new(|| {
        REPORTS.map(|it| Regex::new(&format!("(?m){}", it.pattern)).expect("valid"))
    });
    static VARYING: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"\b(0x)?[0-9a-f]*\d[0-9a-f]*\b|\d+").expect("valid"));
    let fitting = REPORTS.iter().zip(&*PATTERNS).filter(|(report, _)| {
        status == ABORTED || report.exits.iter().any(|&it| Status::Exited(it) == status)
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
            assert_eq!(last_report(&stderr, status).as_deref(), Some(expected));
            assert_eq!(last_report(&stderr, Status::Exited(7)), None, "it did not die of that");
        }
        let handled = "Traceback (most recent call last):\n  File \"/a.py\", line 4, in f\nKeyError: 1\nbye\n";
        assert_eq!(last_report(handled, Status::Exited(1)), None);
    }
}
