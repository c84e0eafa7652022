//! Why a process died, as far as that is the same in every run that has the same bug: the text of
//! its failed assertion, panic or uncaught exception, and its own innermost frame.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::rc::Rc;
use std::sync::LazyLock;

use regex::{Regex, RegexSet, bytes};
use tidelock_protocol::record::{Action, Event, FAULTED_HERE, Record, Status, Stream};
use tidelock_protocol::world::HostPlan;
use tidelock_protocol::{Instant, Span};
use tidelock_trace::summary::{End, Excuse};
use tidelock_trace::{Cursor, Lines};

use crate::Result;
use crate::checks::excerpt;
use crate::defects::{self, describe, glibcs_checks};
use crate::suspects::{Clauses, Suspects};

const ABORTED: Status = Status::Signalled(6);
/// In this order. A program's stderr may have been sent to one of the others.
const SEARCHED: [Stream; 3] = [Stream::Stderr, Stream::Stdout, Stream::Log];
/// Of each of those, at least this much of the end is searched. Go's stack dumps are long.
const TAIL_BYTES: usize = 256 << 10;
const MAX_QUOTES: usize = 32;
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
/// 120 replaces any other status if the last flush of stdout fails.
const PYTHONS_EXITS: &[u8] = &[1, 120];

const REPORTS: [CrashFormat; 15] = [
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
    // Go's race detector has no summary either.
    CrashFormat { pattern: r"^WARNING: (?<fixed>DATA RACE)$", exits: SANITIZERS_EXITS },
    // Rust, or a hook. A panic that can't unwind is followed by a second, which says no more than that.
    CrashFormat {
        pattern: r"^.*?\bpanicked at (?<place>.*):\n(?<text>.*)(?:(?s:.*)\npanic in a .*)?",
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
        exits: PYTHONS_EXITS,
    },
    // The last exception of a group.
    CrashFormat {
        pattern: r#"^  \+ Exception Group .*\n  \|   File .* in (?:<module>|_run_module_as_main)\n(?: +[|+].*\n)* +\|   File (?<place>".*", line \d+).*\n(?: +\|     .*\n)* +\| (?<text>\w.*)$"#,
        exits: PYTHONS_EXITS,
    },
    CrashFormat {
        pattern: r#"^  File (?<place>".*", line \d+).*\n(?:    .*\n)*(?<text>\w.*)\n\z"#,
        exits: PYTHONS_EXITS,
    },
    // Java.
    CrashFormat {
        pattern: r#"^Exception in thread "main" (?<text>.*)\n(?:\tat (?:java|jdk)\..*\n)*(?:\tat (?<place>.*)\n)?(?:(?:\t.*\n|Caused by: .*\n)*Caused by: (?<cause>.*))?"#,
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

pub struct Cause {
    pub status: Status,
    /// The program that it ran last, and the place in the host's plan that it descends from.
    pub program: String,
    pub planned: Option<u32>,
    /// What the process itself reported.
    pub reason: Option<String>,
    /// A defect that may or may not be why it ended: one that it has mentioned at some time, or that a
    /// descendant has only relayed to its output.
    pub possible_reason: Option<String>,
    /// The last report that fits its status, though it may not be why. Only its signature has that.
    last_report: Option<String>,
    /// The defects that its runtime has reported, unless its end is judged by them.
    pub outlived: Vec<Outlived>,
    has_given_up: bool,
    /// Its descendants that exited with a failure, in that order.
    pub failed: Vec<Rc<Failed>>,
}

pub struct Outlived {
    pub at: Instant,
    pub report: String,
    /// By an error of the disk.
    pub is_excused: bool,
}

/// A process that exited with a failure.
pub struct Failed {
    pub id: u32,
    pub at: Instant,
    pub ancestors: Vec<u32>,
    pub way: Way,
}

/// What is the same when a command fails again, or in another run.
#[derive(PartialEq, Eq)]
pub struct Way {
    program: String,
    status: u8,
    reason: Option<String>,
}

/// What is kept of one stream.
#[derive(Default)]
struct Tail {
    lines: Lines<()>,
    text: String,
    suspects: Suspects,
}

impl Tail {
    fn add(&mut self, at: Instant, bytes: &[u8], assertions: &Assertions) {
        for line in self.lines.add((), at, bytes) {
            let line = with_base_class(without_colours(&line), assertions);
            append(&mut self.text, &line);
            self.suspects.add(&String::from_utf8_lossy(&line));
        }
    }

    fn suspects(&mut self, clauses: &Clauses) -> BTreeSet<String> {
        let unfinished = take(&mut self.lines).unfinished();
        for (.., line) in unfinished {
            self.suspects.add(&String::from_utf8_lossy(&without_colours(&line)));
        }
        self.suspects.finish(clauses)
    }
}

/// The latest tracebacks of strangers that a process has quoted.
#[derive(Default)]
struct Quotes(VecDeque<String>);

impl Quotes {
    fn add(&mut self, bytes: &[u8]) {
        let quote = String::from_utf8_lossy(bytes).into_owned();
        self.0.retain(|it| *it != quote);
        self.0.truncate(MAX_QUOTES - 1);
        self.0.push_front(quote);
    }

    fn leave_out<'a>(&self, bytes: &'a [u8]) -> Cow<'a, [u8]> {
        if self.0.is_empty() {
            return bytes.into();
        }
        let text = String::from_utf8_lossy(bytes).into_owned();
        self.0.iter().fold(text, |text, quote| text.replace(quote, "")).into_bytes().into()
    }
}

/// The names of a host's own subclasses of Python's `AssertionError`.
type Assertions = BTreeSet<Vec<u8>>;

/// Puts that name before an exception of such a class, at the start of `line` or after an escaped newline.
fn with_base_class<'a>(line: Cow<'a, [u8]>, assertions: &Assertions) -> Cow<'a, [u8]> {
    static NAME: LazyLock<bytes::Regex> = LazyLock::new(|| {
        bytes::Regex::new(r"(?:^|\\n|#012)([\w.<>]+)(?:$|[:#\\])").expect("valid")
    });
    if assertions.is_empty() {
        return line;
    }
    let mut names = NAME.captures_iter(&line).filter_map(|it| it.get(1));
    let Some(name) = names.find(|it| assertions.contains(it.as_bytes())) else { return line };
    [&line[..name.start()], b"AssertionError: ", &line[name.start()..]].concat().into()
}

fn without_colours(line: &[u8]) -> Cow<'_, [u8]> {
    static COLOUR: LazyLock<bytes::Regex> =
        LazyLock::new(|| bytes::Regex::new(r"\x1b\[[0-9;]*m").expect("valid"));
    COLOUR.replace_all(line, b"")
}

/// A process, since it began its present program. What a script and its children did is never surely
/// the reason of the program that replaces it.
#[derive(Default)]
struct Living {
    program: String,
    planned: Option<u32>,
    ancestors: Vec<u32>,
    /// The streams that are [`SEARCHED`].
    written: [Tail; SEARCHED.len()],
    /// What others have written to its stdout.
    relayed: Tail,
    last_words: Tail,
    /// The stacks that it has logged elsewhere.
    logged: Tail,
    parting_words: Tail,
    quotes: Quotes,
    /// The defects that its earlier programs have mentioned, and on stderr its children that succeeded.
    inherited: BTreeSet<String>,
    /// Its runtimes' reports, by when they began, and whether each followed an error of the disk.
    uncaught: BTreeMap<Instant, (Tail, bool)>,
    has_given_up: bool,
    is_ended_by_fault: bool,
    ends_in_traceback: bool,
    failed: Vec<Rc<Failed>>,
}

impl Living {
    fn cause(mut self, status: Status, plan: &HostPlan, clauses: &Clauses) -> Cause {
        let report = |with_tracebacks| {
            let mut tails = [&self.last_words].into_iter().chain(&self.written);
            tails.find_map(|tail| last_report(&tail.text, status, with_tracebacks))
        };
        let is_heeded =
            |report: &String| !plan.harmless_reports.iter().any(|it| report.contains(it));
        let (reason, fitting) = (report(self.ends_in_traceback).filter(is_heeded), report(true));
        let relayed = last_report(&self.relayed.text, status, true)
            .filter(|report| self.failed.iter().all(|it| it.way.reason.as_ref() != Some(report)));
        let last_report = fitting.or(relayed.clone());
        // Its last words may no longer reach back to a thread's report.
        let uncaught = self.uncaught.values_mut().flat_map(|it| it.0.suspects(clauses));
        let uncaught = Vec::from_iter(uncaught);
        let suspects = relayed.into_iter().chain(uncaught).chain(self.take_suspects(clauses));
        let possible_reason = defects::gravest(suspects.filter(is_heeded));
        // A final state may expect a report that ends the process, but says nothing of any other.
        let is_expected = reason.is_none()
            && self.planned.is_some_and(|it| plan.processes[it as usize].expects(status));
        let has_failed = status.is_crash() || matches!(status, Status::Exited(1..));
        let mut outlived =
            self.outlived(has_failed && !is_expected && !self.is_ended_by_fault, clauses);
        outlived.retain(|it| is_heeded(&it.report));
        let Self { program, planned, has_given_up, failed, .. } = self;
        Cause {
            status,
            program,
            planned,
            reason,
            possible_reason,
            last_report,
            outlived,
            has_given_up,
            failed,
        }
    }

    fn outlived(&mut self, is_end_judged: bool, clauses: &Clauses) -> Vec<Outlived> {
        let mut outlived = Vec::new();
        for (at, (mut tail, follows_disk_error)) in take(&mut self.uncaught) {
            // An error of the disk excuses nothing that came before it.
            if !is_end_judged || self.has_given_up && !follows_disk_error {
                let excuse = follows_disk_error.then_some(Excuse::GaveUp);
                for report in tail.suspects(clauses) {
                    let is_excused = !defects::shows_one(&report, excuse);
                    outlived.push(Outlived { at, report, is_excused });
                }
            }
        }
        outlived
    }

    fn take_suspects(&mut self, clauses: &Clauses) -> BTreeSet<String> {
        let elsewhere = [&mut self.last_words, &mut self.logged, &mut self.parting_words];
        let tails = self.written.iter_mut().chain(elsewhere);
        tails.flat_map(|it| it.suspects(clauses)).chain(take(&mut self.inherited)).collect()
    }
}

impl Causes {
    pub fn read(records: Cursor<'_>, plan: &HostPlan) -> Result<Self> {
        let mut causes = BTreeMap::new();
        Self::find(records, plan, |id, at, cause| {
            let mut descendants = cause.failed.iter().map(|it| &it.way.reason);
            if cause.likeliest_reason(at).or(cause.possible_reason.as_ref()).is_some()
                || descendants.any(Option::is_some)
                || !cause.outlived.is_empty()
            {
                causes.insert((id, at), cause);
            }
        })?;
        Ok(Self(causes))
    }

    /// How the process that has this `id` at the time `since` ends, whether or not it fails.
    pub fn follow(
        records: Cursor<'_>,
        plan: &HostPlan,
        id: u32,
        since: Instant,
    ) -> Result<Option<Cause>> {
        let mut found = None;
        Self::find(records, plan, |other, at, cause| {
            if other == id && at >= since {
                found.get_or_insert(cause);
            }
        })?;
        Ok(found)
    }

    /// Tells `visit` of the end of each process, and last of those that still run.
    fn find(
        mut records: Cursor<'_>,
        plan: &HostPlan,
        mut visit: impl FnMut(u32, Instant, Cause),
    ) -> Result<()> {
        let (mut living, mut clauses) = (BTreeMap::<u32, Living>::new(), Clauses::new());
        let mut assertions = Assertions::new();
        while let Some(entry) = records.read()? {
            let (at, Record::Event(event)) = (entry.at, entry.record) else { continue };
            match event {
                Event::ProcessStarted { process, parent, planned, program } => {
                    let inherited = || {
                        let all = living.get(&parent).into_iter().flat_map(|it| &it.ancestors);
                        all.chain([&parent]).copied().filter(|id| living.contains_key(id)).collect()
                    };
                    let ancestors: Vec<u32> =
                        living.get(&process).map_or_else(inherited, |it| it.ancestors.clone());
                    let planned =
                        planned.or_else(|| living.get(&process).or(living.get(&parent))?.planned);
                    let program = excerpt(program.rsplit('/').next().unwrap_or(program));
                    let mut old = living.remove(&process).unwrap_or_default();
                    let (inherited, uncaught) = (old.take_suspects(&clauses), old.uncaught);
                    let started = Living {
                        program,
                        planned,
                        ancestors,
                        inherited,
                        uncaught,
                        ..Living::default()
                    };
                    living.insert(process, started);
                }
                Event::Quoted { process, bytes } => {
                    living.entry(process).or_default().quotes.add(bytes);
                }
                Event::Output { process, writer, stream, bytes } => {
                    let bytes = &living.entry(writer).or_default().quotes.leave_out(bytes);
                    if let Some(place) = SEARCHED.iter().position(|&it| it == stream) {
                        living.entry(writer).or_default().written[place].add(
                            at,
                            bytes,
                            &assertions,
                        );
                    }
                    if writer != process
                        && stream == Stream::Stdout
                        && let Some(owner) = living.get_mut(&process)
                    {
                        owner.relayed.add(at, bytes, &assertions);
                    }
                }
                Event::LastWords { process, bytes } => {
                    let Living { quotes, last_words: tail, .. } =
                        living.entry(process).or_default();
                    let bytes = &quotes.leave_out(bytes);
                    tail.add(at, bytes.strip_suffix(b"\n").unwrap_or(bytes), &assertions);
                    tail.add(at, b"\n", &assertions);
                }
                Event::LoggedStack { process, bytes } => {
                    let tail = &mut living.entry(process).or_default().logged;
                    tail.suspects.is_own_log = true;
                    tail.add(at, bytes, &assertions);
                    tail.add(at, b"\n", &assertions);
                }
                Event::PartingWords { process, bytes } => {
                    let tail = &mut living.entry(process).or_default().parting_words;
                    tail.add(at, bytes, &assertions);
                    tail.add(at, b"\n", &assertions);
                }
                Event::Supervised { process, action: Action::GaveUp, .. } => {
                    living.entry(process).or_default().has_given_up = true;
                }
                Event::Supervised { process, action: Action::EndedByFault, .. } => {
                    living.entry(process).or_default().is_ended_by_fault = true;
                }
                Event::Uncaught { process, since, follows_disk_error, bytes } => {
                    let Living { quotes, uncaught: reports, .. } =
                        living.entry(process).or_default();
                    let bytes = &quotes.leave_out(bytes);
                    reports.entry(since).or_insert((Tail::default(), follows_disk_error)).0.add(
                        at,
                        bytes,
                        &assertions,
                    );
                }
                Event::Catches { place, exceptions } => {
                    clauses.insert(place.into(), exceptions.into());
                }
                Event::AssertionClass { name } => _ = assertions.insert(name.into()),
                Event::EndsInTraceback { process } => {
                    living.entry(process).or_default().ends_in_traceback = true;
                }
                Event::ProcessEnded { process: id, status, .. } => {
                    let mut process = living.remove(&id).unwrap_or_default();
                    let ancestors = process.ancestors.clone();
                    // What it has put on stdout may be any text, such as an old log.
                    if status == Status::Exited(0)
                        && !plan.lets_crash(&process.program)
                        && let Some(parent) = ancestors.last().and_then(|id| living.get_mut(id))
                    {
                        let [stderr, ..] = &mut process.written;
                        parent.inherited.extend(stderr.suspects(&clauses));
                        parent.inherited.extend(process.inherited.iter().cloned());
                    }
                    let excuse =
                        if process.has_given_up { Excuse::GaveUp } else { Excuse::Restart };
                    let cause = process.cause(status, plan, &clauses);
                    if let Status::Exited(status @ 1..) = status {
                        let mut reasons = cause.reason.iter().chain(&cause.possible_reason);
                        let defect = reasons.find(|it| defects::shows_one(it, Some(excuse)));
                        let reason = defect.or(cause.reason.as_ref()).cloned();
                        let way = Way { program: cause.program.clone(), status, reason };
                        let failed = Rc::new(Failed { id, at, ancestors, way });
                        for ancestor in &failed.ancestors {
                            living.entry(*ancestor).and_modify(|it| it.failed.push(failed.clone()));
                        }
                    }
                    visit(id, at, cause);
                }
                _ => {}
            }
        }
        for (id, process) in living {
            visit(id, Instant::NEVER, process.cause(Status::Running, plan, &clauses));
        }
        Ok(())
    }

    /// Each with the id of its process, and the time of its end.
    pub fn all(&self) -> impl Iterator<Item = (u32, Instant, &Cause)> {
        self.0.iter().map(|(&(id, at), cause)| (id, at, cause))
    }

    pub fn get(&self, process: u32, end: &End) -> Option<&Cause> {
        self.0.get(&(process, end.at))
    }

    /// What to add to the signature of the end of a process. It is empty if nothing is known.
    pub fn of(&self, process: u32, end: &End) -> String {
        let frame = own_frame(&end.backtrace).map(|frame| format!(" at {frame}"));
        let report = self.get(process, end).and_then(|it| it.likeliest_reason(end.at));
        frame.into_iter().chain(report.map(|report| format!(": {report}"))).collect()
    }
}

impl Cause {
    /// Whether it has reported that, with no error of the disk to excuse it.
    pub fn owns_up_to(&self, report: &str) -> bool {
        let mut reasons = self.reason.iter().chain(&self.possible_reason);
        let has_failed = self.status.is_crash() || matches!(self.status, Status::Exited(1..));
        has_failed && !self.has_given_up && reasons.any(|it| it == report)
            || self.outlived.iter().any(|it| !it.is_excused && it.report == report)
    }

    fn likeliest_reason(&self, at: Instant) -> Option<&String> {
        let has_failed = matches!(self.status, Status::Exited(1..));
        let recent = self.failed.iter().rev();
        let mut recent = recent.take_while(|it| has_failed && at <= it.at + WRAPPERS_DELAY);
        let own = self.reason.as_ref().or(self.last_report.as_ref());
        own.or_else(|| recent.find_map(|it| it.way.reason.as_ref()))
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
fn last_report(stderr: &str, status: Status, with_tracebacks: bool) -> Option<String> {
    static PATTERNS: LazyLock<[Regex; REPORTS.len()]> = LazyLock::new(|| {
        REPORTS.map(|it| Regex::new(&format!("(?m){}", it.pattern)).expect("valid"))
    });
    let fitting = REPORTS.iter().zip(&*PATTERNS).filter(|(report, _)| {
        (status == ABORTED || report.exits.iter().any(|&it| Status::Exited(it) == status))
            && (with_tracebacks || !report.pattern.contains("  File "))
    });
    let found = fitting.filter_map(|(_, pattern)| {
        pattern.captures_iter(stderr).max_by_key(|it| !defects::is_echo(&it[0]))
    });
    let found = found.max_by_key(|found| found.get_match().start())?;
    let part = |name| found.name(name).map(|it| it.as_str());
    let place = part("place").or(part("top"));
    let report = match part("text") {
        Some(text) => describe(text, place),
        None => defects::with_place(part("fixed")?, place),
    };
    let cause = part("cause").map(|cause| format!(", caused by {}", describe(cause, None)));
    Some(report + &cause.unwrap_or_default())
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
