//! The parts of a signature: which service failed, where, and with which words. They should be the
//! same in every run that has the same bug. Whether a run passes depends only on the [`fatal_message`].

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use regex::{Regex, RegexSet};
use tidelock_protocol::record::{FAULTED_HERE, HISTORY_PREFIX, Status};
use tidelock_protocol::world::HOSTS_FOLDER;
use tidelock_protocol::world::lifecycle::LAST_WORDS_SPAN;
use tidelock_protocol::{Instant, Span};
use tidelock_scenario::without_numbers;
use tidelock_trace::summary::End;

use crate::checks::excerpt;
use crate::passages::reasons_of_groups;
use crate::transcript::{Report, Said};

const ABORTED: Status = Status::Signalled(6);
/// A line that is older than this when a process ends is about that end only if its words say so.
pub const LAST_MOMENT: Span = Span::from_millis(100);
/// Lines that are this close together are one message. A thousand calls fit in between, but hardly a wait.
const ONE_BREATH: Span = Span::from_millis(2);
/// A fatal line is among the last so many, not counting a stack's. PostgreSQL writes four after it.
const LAST_LINES: usize = 6;
/// The words of a fatal line, the surest first.
const ALARMS: [&str; 2] = [
    r"(?i)\b(fatal|panic(ked)?|emerg|crit(ical)?)\b|^ *what\(\): ",
    r"(?i)(error|exception)\b|^terminate called|^\w+\(\): |^\*\*\* |^double free |^corrupted ",
];
static ALARM: LazyLock<[Regex; 2]> =
    LazyLock::new(|| ALARMS.map(|words| Regex::new(words).expect("valid")));
static LEAVING: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)\b(aborting|exiting|giving up|shutting down|stopping|terminating)\b")
        .expect("valid")
});
/// Their names say nothing of a service.
const SHELLS: [&str; 6] = ["sh", "ash", "bash", "dash", "ksh", "zsh"];

/// `HOST/PROGRAM`, without the numbers that tell a group's hosts apart.
pub fn service_name(host: &str, program: &str) -> String {
    let group = host.replace(|letter: char| letter.is_ascii_digit(), "");
    match group.trim_matches(['-', '.', '_']) {
        "" => program.into(),
        group if group == program || SHELLS.contains(&program) => group.into(),
        group => format!("{group}/{program}"),
    }
}

/// The line of `last_words` that is likeliest to say why `process` came to its `end`. One that only announces
/// the end, as `[ERROR] Aborting` does, gives way to the alarm before it.
pub fn fatal_line<'a>(last_words: &'a [Said], process: u32, end: &End) -> Option<&'a str> {
    let fatal = find_fatal(last_words, process, end)?;
    let says_why = |said: &&Said| {
        let mut words = without_stamp(&said.text).split(|letter: char| !letter.is_alphabetic());
        words.any(|word| !word.is_empty() && !is_alarming(word) && !LEAVING.is_match(word))
    };
    let earlier = last_words.iter().rev().skip_while(|&said| !std::ptr::eq(said, fatal));
    let mut alarms = earlier.filter(|said| !is_of_stack(said) && is_alarming(&said.text));
    let reason =
        (LEAVING.is_match(&fatal.text) && !says_why(&fatal)).then(|| alarms.find(says_why));
    Some(without_stamp(&reason.flatten().unwrap_or(fatal).text))
}

/// Whether `text` has a word such as `fatal` or `error`.
pub fn is_alarming(text: &str) -> bool {
    ALARM.iter().any(|words| words.is_match(text))
}

/// The lines of `last_words` that give the reason for an `end`: the fatal line, or else the last, with those
/// of the same breath before it, and all after it. A warning is no reason, unless it is the last word.
pub fn fatal_message<'a>(
    last_words: &'a [Said],
    process: u32,
    end: &End,
    held_up: Span,
    errors: &Regex,
) -> impl Iterator<Item = &'a str> + use<'a> {
    static WARNING: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"(?i)\bwarn(ing)?\b").expect("valid"));
    let fatal = find_fatal(last_words, process, end).filter(|said| is_alarm(said, errors));
    let announcement = announcement(last_words, process, errors);
    let fatal_at =
        fatal.or(last_words.last()).into_iter().chain(announcement).map(|said| said.at).min();
    let breath = fatal_at.map_or(Span::ZERO, |at| breath_before(last_words, at, held_up));
    let reasons = last_words.iter().enumerate().filter(move |(number, said)| {
        Some(said.at + breath) >= fatal_at
            && (number + 1 == last_words.len() || !WARNING.is_match(&said.text))
    });
    reasons.map(|(_, said)| said.text.as_str())
}

/// Whether it has a word such as `fatal` or `error`. The names of the `errors` have those too, and don't count.
pub fn is_alarm(said: &Said, errors: &Regex) -> bool {
    let rest = errors.replace_all(&said.text, "");
    !is_of_stack(said) && is_alarming(&rest)
}

/// The alarm among the `last_words` of `process` that says that its service will end. A later alarm of the same
/// writer, or of `process`, gives another reason.
pub fn announcement<'a>(last_words: &'a [Said], process: u32, errors: &Regex) -> Option<&'a Said> {
    let mut writers = BTreeSet::new();
    let alarms = last_words.iter().enumerate().rev().filter(|(_, said)| is_alarm(said, errors));
    alarms
        .filter(|(_, said)| !writers.contains(&process) && writers.insert(said.process))
        .find_map(|(number, said)| announces_end(&last_words[number..]).then_some(said))
}

/// How long the breath is that ends `at` this time. To print a stack takes none of it.
pub fn breath_before(words: &[Said], at: Instant, held_up: Span) -> Span {
    let mut breath = ONE_BREATH + held_up;
    for [earlier, later] in words.array_windows().rev().filter(|[_, later]| later.at <= at) {
        let gap = later.at - earlier.at;
        if at <= later.at + breath && gap <= ONE_BREATH && is_of_stack(later) {
            breath += gap;
        }
    }
    breath
}

/// Whether it is a detail, or one of the lines of Go's stacks that aren't indented.
fn is_of_stack(said: &Said) -> bool {
    static OF_GO: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"^(goroutine \d.*:|created by .*|\S+\([0-9a-fx{}?_., ]*\))$").expect("valid")
    });
    said.is_detail || OF_GO.is_match(&said.text)
}

/// An indented line is a detail if it begins as a frame does, or stands beneath a frame or an error of its writer.
/// Any other is a line in its own right, as those of a logger that indents all its lines are.
pub fn mark_details(words: &mut [Said]) {
    static FRAME: LazyLock<Regex> = LazyLock::new(|| {
        let words = r#"at |from |File "|\.\.\. \d|[|+^~]"#;
        let numbers = r"#\d|\d+[:#] |\[?0x|\S+\.[a-z]+:\d+( \+0x.*)?$";
        Regex::new(&format!(r"^\s+({words}|{numbers}|$)")).expect("valid")
    });
    // For each writer, the indentation of the lines that its next may stand beneath, and whether they have details.
    let mut headings = BTreeMap::<u32, Vec<(usize, bool)>>::new();
    for said in words.iter_mut().filter(|said| !said.text.is_empty()) {
        let (line, above) = (&said.text, headings.entry(said.process).or_default());
        let indentation = line.len() - line.trim_start().len();
        above.retain(|&(margin, _)| margin < indentation);
        let is_beneath = above.last().is_some_and(|&(_, has_details)| has_details);
        said.is_detail = (is_beneath || FRAME.is_match(line)) && !line.contains("what(): ");
        above.push((indentation, is_of_stack(said) || is_alarming(line)));
    }
}

/// Whether the first breath of these `words` says that the program will end, however long that then takes.
fn announces_end(words: &[Said]) -> bool {
    let mut breath = words.iter().take_while(|said| said.at <= words[0].at + ONE_BREATH);
    breath.any(|said| ALARM[0].is_match(&said.text) || LEAVING.is_match(&said.text))
}

pub fn find_fatal<'a>(last_words: &'a [Said], process: u32, end: &End) -> Option<&'a Said> {
    let is_abort = match end.status {
        Status::Exited(_) => false,
        ABORTED => true,
        _ => return None,
    };
    // The others of a service go on when one of them aborts.
    let own = Vec::from_iter(last_words.iter().filter(|said| !is_abort || said.process == process));
    let reasons = reasons_of_groups(&Vec::from_iter(own.iter().map(|said| said.text.as_str())));
    let lines = own.into_iter().enumerate().rev().filter_map(|(number, said)| {
        (is_prose(said) || reasons.values().any(|&reason| reason == number)).then_some(said)
    });
    let lines = Vec::from_iter(lines.take(LAST_LINES));
    let unheld_end = end.at.min(end.last_second + LAST_WORDS_SPAN);
    let (recent, older) =
        lines.split_at(lines.partition_point(|said| unheld_end <= said.at + LAST_MOMENT));
    let alarming = |lines: &[&'a Said]| {
        ALARM.iter().find_map(|words| lines.iter().copied().find(|said| words.is_match(&said.text)))
    };
    let last = recent.first().copied().filter(|_| !is_abort);
    alarming(recent).or(last).or_else(|| alarming(older))
}

/// Whether it has words, and is neither a part of a stack nor an operation of a history.
pub fn is_prose(said @ Said { text: line, .. }: &Said) -> bool {
    !is_of_stack(said)
        && line.contains(char::is_alphabetic)
        && !line.as_bytes().starts_with(HISTORY_PREFIX)
}

/// The line without the times and ids that a logger has put before it.
pub fn without_stamp(line: &str) -> &str {
    static STAMP: LazyLock<Regex> = LazyLock::new(|| {
        let names =
            "Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec|Mon|Tue|Wed|Thu|Fri|Sat|Sun|UTC|GMT";
        let stamp = format!(r"^\s*(?:(?:[\[<(]?[A-Z]?\d[!-~]{{0,32}}|\[?(?:{names})|[-#*|])\s+)*");
        Regex::new(&stamp).expect("valid")
    });
    &line[STAMP.find(line).map_or(0, |stamp| stamp.end())..]
}

/// The `text` with `./` for the folder of any host.
pub fn without_own_folder(text: &str) -> Cow<'_, str> {
    static HOSTS_OWN: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(&format!("{HOSTS_FOLDER}/[^/ ]+/")).expect("valid"));
    HOSTS_OWN.replace_all(text, "./")
}

/// A line as signatures have it.
pub fn describe_line(line: &str) -> String {
    excerpt(&without_numbers(without_stamp(line)))
}

/// A report as signatures have it.
pub fn describe_report(report: &Report) -> String {
    let place = report.place.as_ref().map(|place| format!(" ({})", excerpt(&place.lasting)));
    describe_line(&report.gist) + &place.unwrap_or_default()
}

/// The frames that are in a file, and not in a runtime library, the innermost first. A handler that raises a
/// fault's signal again is the same for all faults, so its frames don't count.
pub fn own_frames(backtrace: &str) -> Vec<&str> {
    static FOREIGN: LazyLock<RegexSet> = LazyLock::new(|| {
        let libraries =
            r"/(ld|lib(c|m|pthread|gcc_s|(std)?c\+\+(abi)?|unwind|[atlm]san|ubsan))[-.][^/]*$";
        RegexSet::new([r"^0x", libraries]).expect("valid")
    });
    let frames: Vec<&str> = backtrace.lines().collect();
    let fault = frames.iter().rposition(|frame| frame.ends_with(FAULTED_HERE)).unwrap_or(0);
    let frames = frames[fault..].iter().map(|frame| frame.trim_end_matches(FAULTED_HERE));
    let in_a_file = frames.clone().find(|frame| !frame.starts_with("0x"));
    let own = Vec::from_iter(frames.filter(|frame| !FOREIGN.is_match(frame)));
    if own.is_empty() { Vec::from_iter(in_a_file) } else { own }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loggers_stamp_is_left_out() {
        for (line, expected) in [
            ("1000:M 01 Jan 2000 00:00:07.120 # Bad file format", "Bad file format"),
            ("2000-01-01 00:00:07.120 UTC [1003] FATAL:  no slot 17", "FATAL: no slot N"),
            ("[1000] 2000/01/01 00:00:07.000001 [FTL] not writable", "[FTL] not writable"),
            ("F0101 00:00:07.120 raft.cc:12] lost at 0x7f0a", "raft.cc:N] lost at N"),
            (r#"{"ts":7.12,"msg":"lost a write"}"#, r#"{"ts":N.N,"msg":"lost a write"}"#),
        ] {
            assert_eq!(describe_line(line), expected);
        }
    }

    #[test]
    fn a_service_is_named_alike_on_all_hosts_of_its_group() {
        let names = [("db12", "postgres"), ("etcd-1", "etcd"), ("cache", "sh"), ("7", "sh")];
        let names = names.map(|(host, program)| service_name(host, program));
        assert_eq!(names, ["db/postgres", "etcd", "cache", "sh"]);
    }
}
