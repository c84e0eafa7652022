//! The lines of the composer's output that say what became of each command. The verdict and `shrink` read them.

use core::fmt;

const WORDS: [(Deed, &str); 7] = [
    (Deed::Found, "found"),
    (Deed::Awaited, "awaited"),
    (Deed::Started, "started"),
    (Deed::Ended, "ended"),
    (Deed::Overdue, "overdue"),
    (Deed::Killed, "killed"),
    (Deed::Skipped, "skipped"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deed {
    Found,
    /// The composer waits for it: a `finally_` command that is to start once the drivers have ended.
    Awaited,
    Started,
    /// It has come to its own end, with any status.
    Ended,
    /// It is an `anytime_` command, or an old driver, that has had its [time](crate::OVERDUE_MS) after the faults, and is about to be killed.
    Overdue,
    /// The composer has ended it, or it has gone down with its container.
    Killed,
    /// It was to start, but its container has ended for good.
    Skipped,
}

/// It reads `12.345s started bank/parallel_driver_pay in client/0`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Line<'a> {
    pub at_ms: u64,
    pub deed: Deed,
    /// `TEMPLATE/NAME`.
    pub command: &'a str,
    /// `HOST/PLACE`.
    pub container: &'a str,
}

impl<'a> Line<'a> {
    pub fn parse(text: &'a str) -> Option<Self> {
        let (time, rest) = text.split_once("s ")?;
        let (word, rest) = rest.split_once(' ')?;
        let (command, container) = rest.rsplit_once(" in ")?;
        let &(deed, _) = WORDS.iter().find(|(_, known)| *known == word)?;
        Some(Self { at_ms: time.replace('.', "").parse().ok()?, deed, command, container })
    }
}

impl fmt::Display for Line<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { at_ms, deed, command, container } = *self;
        let word = WORDS.iter().find(|(known, _)| *known == deed).map_or("", |(_, word)| word);
        write!(f, "{}.{:03}s {word} {command} in {container}", at_ms / 1000, at_ms % 1000)
    }
}

#[test]
fn a_line_reads_as_it_was_written() {
    let line =
        Line { at_ms: 12_045, deed: Deed::Killed, command: "a b/first_s in t", container: "db0/1" };
    assert_eq!(Line::parse(&alloc::format!("{line}")), Some(line));
    assert_eq!(Line::parse(crate::READY), None);
}
