//! Tells a process that has given up from one that has met a defect of its own, by the reason that
//! it reported. Its exit status can't: Python exits with 1 for a refused connection and for a failed
//! assertion, and glibc aborts for a failed `assert` and for a corrupt heap.

use std::sync::LazyLock;

use regex::{Regex, RegexSet};
use tidelock_trace::summary::Excuse;

use crate::checks::excerpt;

/// The messages of glibc's checks of the heap and the stack. A program's own may look much the same:
/// `write(): No space left on device`, or `corrupted page`.
macro_rules! glibcs_checks {
    () => {
        concat!(
            r"(?:(?:free|[mc]alloc|realloc|memalign|m(?:un|re)map_chunk|malloc_consolidate|_int_\w+|tcache_\w+)",
            r" ?\(\): (?:invalid|double|corrupted|unaligned|memory|too|mismatching|unsorted|(?:small|large)bin) ",
            r"|double free or corruption |corrupted (?:size vs\. prev_size|double-linked list)",
            r"|invalid fastbin entry |Fatal glibc error: |\*\*\* [^*]* \*\*\*: terminated).*"
        )
    };
}
pub(crate) use glibcs_checks;

/// What would be a crash, or worse, if a sanitizer, the allocator or the runtime had not noticed it.
const CRASHES: &[&str] = &[
    r"^\w+Sanitizer\b|^runtime error: |^DATA RACE",
    concat!("^", glibcs_checks!()),
    // Go.
    r"^panic: runtime error: |^panic: (assignment to entry in nil map|send on closed channel)",
    r"^fatal error: (concurrent map|all goroutines are asleep|unexpected signal|fault|sync: )",
    // Rust.
    r"^(index out of bounds: |(range \w+|slice) index |attempt to .*(overflow|zero)).*\.rs:\d+",
    r"^java\.lang\.(NullPointer|\w*IndexOutOfBounds|ClassCast|Arithmetic)Exception\b",
];

/// Whatever their messages mention, these pass on no error.
const ASSERTIONS: &[&str] = &[
    r"^[\w.]*Assertion|^assertion (failed|`)",
    r"^(Key|Attribute|Name|Index|UnboundLocal|Reference)Error\b",
    r"^TypeError: Cannot ((read|set|create|destructure) propert|assign to |use 'in' operator)",
    r"^TypeError: .* is not (a function|a constructor|iterable)\b",
    r"^internal error: entered unreachable code|^not (yet )?implemented",
    r"^panic: ((?i:assert\b|assertion|invariant|bug\b)|[aA]ssert[A-Z_])",
];

/// A program's other findings that something is not as it must be.
const BROKEN_INVARIANTS: &[&str] = &[
    // Panics in Go and Rust.
    r"^panic: |^fatal error: |\.rs(:\d+)+\)$",
    // The exceptions by which Python, Node.js and Java report a mistake in the program.
    r"^(Type|UnboundLocal|Index|ZeroDivision|Recursion|Reference|Range)Error\b",
    // The kernel's name for one that may be any of them.
    r"^UnprintedError: ",
    r"^java\.(lang\.(IllegalState|StackOverflow)|util\.(ConcurrentModification|NoSuchElement))",
];

/// An error from the system or a peer, which `unwrap` or `panic(err)` only passes on.
const PASSED_ON: &[&str] = &[
    r"\bOs \{ code: |\(os error |\bkind: (UnexpectedEof|TimedOut|Uncategorized)|\bElapsed\(",
    r"(?i)connection (refused|reset|closed)|broken pipe|no such host|no route to host",
    r"(?i)network is unreachable|i/o timeout|deadline exceeded|address already in use",
    r"(?i)no space left|input/output error|^panic: (unexpected )?EOF",
    r"(?i)connection timed out|\blookup \S+.*: (server misbehaving|temporary failure in name resolution)",
    // How HTTP clients say that their server has gone or is silent: Go's, Node.js's, and Rust's reqwest.
    r#""https?://[^"]*": ((unexpected )?EOF|http: server closed idle|net/http: TLS handshake timeout)"#,
    r"^TypeError: (fetch failed|terminated($| \())",
    r"\bhyper::Error\(IncompleteMessage\)|\bsource: TimedOut\b",
];

/// What Rust says of another thread's panic, which has had a report of its own.
const ECHOES: &[&str] =
    &["value: Any { .. }", ": PoisonError", ": JoinError::Panic", "a scoped thread panicked"];

pub fn is_echo(report: &str) -> bool {
    ECHOES.iter().any(|it| report.contains(it))
}

/// A reason as signatures have it, with no number in its `text` that may vary.
pub fn describe(text: &str, place: Option<&str>) -> String {
    static VARYING: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"\b(0x)?[0-9a-f]*\d[0-9a-f]*\b|\d+").expect("valid"));
    with_place(&VARYING.replace_all(text, "N"), place)
}

pub fn with_place(text: &str, place: Option<&str>) -> String {
    let place = place.map(|place| format!(" ({})", excerpt(place)));
    Vec::from_iter((excerpt(text) + &place.unwrap_or_default()).split_whitespace()).join(" ")
}

/// Whether `reason` takes away the `excuse` for an end. After an error of the disk any deliberate stop
/// is correct, even by an assertion that the write succeeds, and a child's is no more than a doubt.
pub fn shows_one(reason: &str, excuse: Option<Excuse>) -> bool {
    static SETS: LazyLock<[RegexSet; 4]> = LazyLock::new(|| {
        [CRASHES, ASSERTIONS, BROKEN_INVARIANTS, PASSED_ON]
            .map(|it| RegexSet::new(it).expect("valid"))
    });
    let [is_crash, is_assertion, is_broken, is_passed_on] =
        SETS.each_ref().map(|set| set.is_match(reason));
    let may_stop = matches!(excuse, Some(Excuse::GaveUp | Excuse::Child));
    is_crash || !may_stop && (is_assertion || is_broken && !is_passed_on)
}

/// One of the defects among these `reports` that the fewest excuses cover.
pub fn gravest(reports: impl Iterator<Item = String>) -> Option<String> {
    reports.filter(|it| shows_one(it, None)).max_by_key(|it| shows_one(it, Some(Excuse::GaveUp)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crash_is_never_excused_and_a_broken_invariant_only_by_the_disk() {
        let (crash, broken, neither) = ([true, true], [false, true], [false, false]);
        for (reason, expected) in [
            ("free(): double free detected in tcache N", crash),
            ("AddressSanitizer: heap-use-after-free a.c:9 in main", crash),
            (
                "panic: runtime error: invalid memory address or nil pointer dereference (a.go:1)",
                crash,
            ),
            ("index out of bounds: the len is N but the index is N (src/a.rs:3:5)", crash),
            ("java.lang.NullPointerException (App.main(App.java:5))", crash),
            ("runtime error: signed integer overflow: N + N (a.c:3:5)", crash),
            ("malloc(): corrupted top size", crash),
            ("*** stack smashing detected ***: terminated", crash),
            ("AssertionError: lost after a connection reset", broken),
            ("assertion `left == right` failed: after a broken pipe (src/a.rs:3:5)", broken),
            ("KeyError: 'connection refused'", broken),
            ("write(): No space left on device", neither),
            ("Assertion `n == 512' failed (a.c:7)", broken),
            ("AssertionError: two leaders (\"/a.py\", line 4)", broken),
            ("AssertionError [ERR_ASSERTION]: two leaders (/a.js:1:1)", broken),
            ("java.lang.AssertionError (App.main(App.java:5))", broken),
            ("assertion failed: term > N (src/a.rs:3:5)", broken),
            ("panic: two leaders (/app/f.go:12)", broken),
            ("panic: dial tcp N.N.N.N:N: connect: connection refused (/app/f.go:12)", neither),
            ("called `Result::unwrap()` on an `Err` value: Os { code: N } (src/a.rs:3:5)", neither),
            ("panic: Get \"http://db:N/\": EOF (/app/f.go:12)", neither),
            ("panic: Get \"http://db:N/\": malformed HTTP status code (/app/f.go:12)", broken),
            ("panic: reading the journal: EOF (/app/f.go:12)", broken),
            ("panic: dial tcp: lookup db on N.N.N.N:N: server misbehaving (/app/f.go:12)", neither),
            ("panic: read tcp N.N.N.N:N: read: connection timed out (/app/f.go:12)", neither),
            ("TypeError: Cannot create property 'code' on string 'connection timed out'", broken),
            ("internal error: entered unreachable code: source: TimedOut (src/a.rs:3:5)", broken),
            ("not yet implemented: handle Os { code: N } (src/a.rs:3:5)", broken),
            ("panic: invariant: lost a write after Get \"http://db/\": EOF (/f.go:12)", broken),
            ("panic: asserting leadership: connection refused (/f.go:12)", neither),
            ("panic: assertEqual: lost after connection reset (/f.go:12)", broken),
            ("panic: AssertionError: lost after connection reset (/f.go:12)", broken),
            ("IndexError: no reply N after connection reset", broken),
            ("TypeError: on.connection closed is not a function (/a.js:1:1)", broken),
            ("TypeError: Cannot destructure property 'a' of 'on.connection closed'", broken),
            ("TypeError: terminated", neither),
            ("TypeError: terminated is not a function (/a.js:1:1)", broken),
            ("value: Error(SendRequest, hyper::Error(IncompleteMessage)) (src/a.rs:3:5)", neither),
            ("value: reqwest::Error { kind: Body, source: TimedOut } (src/a.rs:3:5)", neither),
            ("ConnectionRefusedError: [Errno N] Connection refused (\"/a.py\", line 4)", neither),
            ("RuntimeError: the database is not up yet (\"/a.py\", line 4)", neither),
        ] {
            let found = [Excuse::GaveUp, Excuse::Restart].map(|it| shows_one(reason, Some(it)));
            assert_eq!(found, expected, "{reason}");
        }
    }
}
