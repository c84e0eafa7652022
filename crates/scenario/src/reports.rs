//! The table of reports: the lines that no correct program writes. The manual prints it, in docs/reports.md.
//!
//! Hosts get only its [`cues`], which cost nothing to prepare, and record the lines that have one. The verdict
//! matches the patterns against those.

use tidelock_protocol::world::Cue;

/// A row of the table.
#[derive(Debug, PartialEq, Eq)]
pub struct ReportKind {
    pub name: &'static str,
    /// Whose report it is.
    pub origin: &'static str,
    /// `^` and `$` match at the ends of each line, and the report is the line in which a match begins.
    pub pattern: &'static str,
    /// That line has one of these. A host's search slows down if any has fewer than seven bytes.
    pub cues: &'static [&'static str],
    /// How many of the next lines that are not indented it may need.
    pub takes: u8,
    pub reading: Reading,
}

/// What the neighbours of a matching line have to do with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reading {
    Alone,
    /// The next line has its message, if this one ends with a colon.
    WithMessage,
    /// The next report of its process replaces it, if that has the same name.
    Heading,
    /// It doesn't count if a [`CHAIN_LINKS`] line follows it.
    UnlessChained,
    /// It says that an exception has ended something, and counts unless that is one of the [`SYSTEM_ERRORS`].
    /// The exception comes later, perhaps among the lines of other threads.
    Ending,
    /// The same, but the exception is the rest of the line, or else the next one.
    Exit,
    /// If it is the first frame of a [`TRACEBACK`], an exception has reached the top of the program. That counts
    /// as an [`Ending`](Self::Ending) if the main thread wrote it, and is left waiting for the others.
    Outermost,
    /// It says that an exception has ended a thread, as [`Exit`](Self::Exit) does. But the table lacks that runtime's
    /// errors of the system, so the report is always in doubt.
    Doubtful,
}

impl Reading {
    /// Whether another thread's line may pass for its exception, or its link of a chain may go astray.
    pub fn depends_on_neighbours(self) -> bool {
        matches!(self, Self::Ending | Self::UnlessChained)
    }
}

/// With these lines Python goes on from one exception of a chain to the next.
pub const CHAIN_LINKS: [&str; 2] = [
    "During handling of the above exception, another exception occurred:",
    "The above exception was the direct cause of the following exception:",
];
/// With this Python begins the frames of each exception.
pub const TRACEBACK: &str = "Traceback (most recent call last):";
/// With this Java goes on from an exception to its cause.
pub const CAUSE: &str = "Caused by: ";

/// The exceptions by which a thread learns that the system or a peer has failed it.
pub const SYSTEM_ERRORS: &[&str] = &[
    r"^[\w.$]*(Connect(or|ion(Refused|Reset|Aborted|Closed(OK)?|Dropped|Los[st]|Fail(ed|ure))?)?|Time(out|dOut)|BrokenPipe|EOF|IncompleteRead|MaxRetry|RemoteDisconnected)(Error|Exception)?(:|$)",
    r"^OSError\b|^KeyboardInterrupt$|^[\w.]+: (<urlopen error )?\[Errno -?\d+\]",
    r"^java\.(io\.(Unchecked)?IO|net\.(Socket|UnknownHost|NoRouteToHost|PortUnreachable|Bind))Exception\b",
    r"^java\.(io\.SyncFailed|nio\.(channels\.\w*Close\w*|file\.FileSystem))Exception\b",
    r"\{error, ?(closed|timeout|nxdomain|econn\w+|e(host|net)unreach|etimedout|epipe|enospc|eio)\}",
];
/// A line that matches one of these is no report.
pub const EXEMPT_LINES: &[&str] = &[
    // Node.js says so of a server that has gone.
    r"\bTypeError: (fetch failed|terminated)$",
    // A traceback quotes lines of source code.
    r"^( *\| )? {4,}(except|raise|assert|class) ",
];

const fn kind(
    (name, origin): (&'static str, &'static str),
    pattern: &'static str,
    cues: &'static [&'static str],
    (takes, reading): (u8, Reading),
) -> ReportKind {
    ReportKind { name, origin, pattern, cues, takes, reading }
}

const ALONE: (u8, Reading) = (0, Reading::Alone);

/// The first row that matches a line has it.
pub const REPORTS: &[ReportKind] = &[
    kind(("panic", "Rust"), r"\bpanicked at ", &["panicked at "], (1, Reading::WithMessage)),
    kind(
        ("panic", "Go"),
        r#"(^|[\s"])panic: |\bpanic serving |^fatal error: "#,
        &["panic: ", "panic serving ", "fatal error: "],
        ALONE,
    ),
    kind(
        ("panic", "Go, recovered"),
        concat!(
            r"\bruntime error: (invalid memory|index out|slice bounds|integer divide)",
            r"|\bassignment to entry in nil map|\binterface conversion: |\(PANIC=\w+ method: "
        ),
        &["runtime error: ", "entry in nil map", "interface conversion: ", "(PANIC="],
        ALONE,
    ),
    kind(
        ("assertion", "C, C++"),
        r"\bAssertion ([`'].* failed|failed(:|$))",
        &["Assertion"],
        ALONE,
    ),
    kind(
        ("assertion", "Java, Node.js, Python"),
        r#"\bAssertionError(: | \[)|(^( *\| )?|\.)AssertionError("|</|$)"#,
        &["Assertion"],
        ALONE,
    ),
    kind(
        ("sanitizer", "Clang, GCC"),
        r"\b(ERROR|WARNING): \w+Sanitizer: ",
        &["Sanitizer: "],
        (0, Reading::Heading),
    ),
    kind(("sanitizer", "Clang, GCC"), r"\bSUMMARY: \w+Sanitizer: ", &["Sanitizer: "], ALONE),
    kind(
        ("undefined behaviour", "Clang, GCC"),
        r"\d: runtime error: ",
        &["runtime error: "],
        ALONE,
    ),
    kind(("data race", "Go"), r"\bWARNING: DATA RACE$", &["DATA RACE"], ALONE),
    kind(
        ("corrupt memory", "glibc"),
        concat!(
            r"\b(free|[mc]alloc|realloc|munmap_chunk|malloc_consolidate)\(\): (invalid|double|corrupted|unaligned) ",
            r"|\bdouble free or corruption |\bcorrupted (size vs\. prev_size|double-linked list)",
            r"|\*\*\* .* \*\*\*: terminated"
        ),
        &["(): invalid", "(): unaligned", "double free", "corrupted ", "***: terminated"],
        ALONE,
    ),
    kind(
        ("mistake", "Java"),
        r"\bjava\.lang\.(NullPointer|\w*IndexOutOfBounds|ClassCast|Arithmetic)Exception\b",
        &["NullPointerEx", "OutOfBoundsEx", "ClassCastEx", "ArithmeticEx"],
        ALONE,
    ),
    kind(
        ("mistake", "Node.js"),
        r"\b(Type|Range|Reference)Error(: | \[).*\n +at ",
        &["TypeError", "RangeError", "ReferenceError"],
        ALONE,
    ),
    kind(
        ("mistake", "Python"),
        r#"^( *\| )?(Key|Index|Type)Error(: |"|</|$)"#,
        &["KeyError", "IndexError", "TypeError"],
        (0, Reading::UnlessChained),
    ),
    kind(
        ("mistake", "Node.js, Python"),
        r#"^( *\| )?(Name|Attribute|UnboundLocal|ZeroDivision|Recursion|Range|Reference)Error(: |"|</|$)"#,
        &[
            "NameError",
            "AttributeError",
            "UnboundLocalError",
            "ZeroDivisionError",
            "RecursionError",
            "RangeError",
            "ReferenceError",
        ],
        ALONE,
    ),
    kind(
        ("end of a thread", "Java, Python"),
        r#"(\bException in thread ".*?" )+|\bException (in thread .*:$|(ignored in thread|occurred during processing).*\nTraceback)"#,
        &["Exception in thread ", "Exception ignored in thread", "Exception occurred during"],
        (24, Reading::Ending),
    ),
    kind(
        ("end of a task", "Python"),
        r"\b(exception was never retrieved|Exception in callback |Unhandled exception in (client|event)|Fatal error: protocol\.).*\n(\w+: |Traceback)",
        &[
            "was never retrieved",
            "Exception in callback",
            "Unhandled exception in",
            "Fatal error: protocol",
        ],
        (24, Reading::Ending),
    ),
    kind(
        ("end of the main thread", "Python"),
        r#"\bFile ".*", line \d+, in (<module>|_run_module_as_main)$"#,
        &[", in <module>", "_run_module_as_main"],
        (1, Reading::Outermost),
    ),
    kind(
        ("end of a process", "Python"),
        r#"\bTraceback \(most recent call last\):\n[ |]*File ".*/multiprocessing/process\.py", line \d+, in _bootstrap$"#,
        &[TRACEBACK],
        (0, Reading::Ending),
    ),
    kind(
        ("end of a process", "Erlang"),
        r"\bError in process <.* with exit value: ?|^( +|escript: )exception error: ",
        &["with exit value:", "exception error: "],
        (1, Reading::Exit),
    ),
    kind(
        ("end of a thread", "Perl"),
        r"\bThread \d+ terminated abnormally: ?",
        &["terminated abnormally:"],
        (0, Reading::Doubtful),
    ),
    kind(
        ("end of a thread", "Ruby"),
        r"#<Thread:.*> terminated with exception.*:$",
        &["terminated with exception"],
        (1, Reading::Doubtful),
    ),
];

/// What hosts look for, and the words with digits in the `quotes` by which `allow` names reports.
pub fn cues<'a>(quotes: impl IntoIterator<Item = &'a str>) -> Vec<Cue<'a>> {
    let beginnings = REPORTS.iter().flat_map(|kind| {
        kind.cues.iter().map(|&text| Cue {
            text,
            begins: true,
            takes: kind.takes,
            is_shared: matches!(kind.reading, Reading::Ending | Reading::Outermost),
        })
    });
    // A link has a heading and an exception to come. Go's stack begins with some frames of its runtime.
    let sequels = [(CHAIN_LINKS[0], 2), (CHAIN_LINKS[1], 2), (CAUSE, 0), ("goroutine ", 4)];
    let sequels = sequels.map(|(text, takes)| Cue { text, begins: false, takes, is_shared: false });
    let words = quotes.into_iter().flat_map(|quote| {
        quote.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_')
    });
    let words = words.map(|text| Cue { text, begins: false, takes: 0, is_shared: false });
    let mut cues = Vec::from_iter(words.filter(Cue::is_quotation));
    cues.extend(beginnings.chain(sequels));
    cues.push(Cue { text: TRACEBACK, begins: true, takes: 0, is_shared: true });
    // The traceback with which a process ends needs its exception.
    cues.push(Cue { text: "multiprocessing/process.py", begins: true, takes: 1, is_shared: true });
    // Behind a margin, seven lines lead from a frame to the next traceback of its chain.
    let frames = ["  File \"", "  File \\\""];
    cues.extend(frames.map(|text| Cue { text, begins: true, takes: 7, is_shared: false }));
    cues.sort_by_key(|cue| cue.text);
    cues.dedup();
    cues
}
