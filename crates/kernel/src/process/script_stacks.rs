//! Whose the stacks of Python and Node.js in a text are. One write may have a program's own beside those of
//! strangers: copies from an old log, or a peer's that the message of an exception quotes.

use core::ops::Range;

use tidelock_protocol::record::Event;

use crate::filesystem::sources::{self, Owner};
use crate::prelude::*;
use crate::task::Stage;

const HEADER: &str = "Traceback (most recent call last)";
/// How the lines end that chain a traceback to the one before it.
const LINKS: [&str; 2] = ["exception occurred:", "following exception:"];
/// A quote begins within so many lines of the name of its exception.
const MAX_LINES_BEFORE_QUOTE: usize = 2;

/// From one of Python's tracebacks to the next. The first is what comes before any.
struct Piece {
    range: Range<usize>,
    /// `None` if it names no script.
    is_own: Option<bool>,
    is_chained: bool,
}

pub fn has_own(kernel: &mut Kernel, text: &str) -> bool {
    pieces(kernel, text).iter().any(|it| it.is_own == Some(true))
}

/// The rest of `text`, if it has both the caller's own tracebacks and others.
pub fn without_strangers(kernel: &mut Kernel, text: &str) -> Option<String> {
    let pieces = if text.contains(HEADER) { pieces(kernel, text) } else { return None };
    let has = |is_own| pieces.iter().any(|it| it.is_own == Some(is_own));
    let kept = pieces.iter().map(|it| {
        let piece = &text[it.range.clone()];
        if it.is_own == Some(false) { &piece[exception_line(piece).end..] } else { piece }
    });
    (has(true) && has(false)).then(|| kept.collect())
}

/// The caller is about to write `text`. Records the tracebacks of strangers that an exception of its own quotes there.
pub fn note_quotes(kernel: &mut Kernel, text: &str) {
    if !kernel.spaces.memory_here().is_python || !text.contains(HEADER) {
        return;
    }
    // Earlier writes may have had the frames of that exception.
    let begun = kernel.thread().printed_chain.as_ref().and_then(|it| match it.stage {
        Stage::Frames(start) => Some([&it.text[start..], &it.line].concat()),
        _ => None,
    });
    let text = begun.unwrap_or_default() + text;
    let (mut follows_own, mut follows_quote) = (false, false);
    for Piece { range, is_own, is_chained } in pieces(kernel, &text) {
        let piece = &text[range];
        let exception = exception_line(piece);
        follows_quote =
            is_own == Some(false) && if is_chained { follows_quote } else { follows_own };
        follows_quote = follows_quote && !may_be_workers(kernel, piece);
        if follows_quote {
            let (process, bytes) = (kernel.pid().0, &piece.as_bytes()[..exception.end]);
            kernel.record_event(Event::Quoted { process, bytes });
        }
        follows_own = is_own == Some(true)
            && piece[exception.start..].matches(newline_of(piece)).count()
                <= MAX_LINES_BEFORE_QUOTE;
    }
}

/// Whether a `traceback` names code that runs on this host. Only its maker opens all of its sources.
fn may_be_workers(kernel: &mut Kernel, traceback: &str) -> bool {
    let mut paths =
        sources::frames(traceback).map(|it| it.0).filter(|it| sources::owner(it) != Owner::Python);
    paths.any(|it| {
        sources::is_own_script(kernel, it) || sources::find(kernel, it.as_bytes()).is_some()
    })
}

fn pieces(kernel: &mut Kernel, text: &str) -> Vec<Piece> {
    let space = kernel.spaces.memory_here();
    if space.scripts.is_empty() && !space.is_python {
        return Vec::new();
    }
    let (mut pieces, mut start) = (Vec::<Piece>::new(), 0);
    for end in text.match_indices(HEADER).map(|it| it.0).chain([text.len()]) {
        let before = text[..start].trim_end().trim_end_matches("\\n");
        let is_chained = LINKS.iter().any(|it| before.ends_with(it));
        let piece = &text[start..end];
        // Any program has Python's library, so such frames are of whoever has the rest of the chain.
        let is_strangers = is_chained
            && pieces.last().is_some_and(|it| it.is_own == Some(false))
            && sources::frames(piece).all(|it| sources::owner(it.0) == Owner::Python);
        let is_own = if is_strangers { Some(false) } else { is_of_own_scripts(kernel, piece) };
        pieces.push(Piece { range: start..end, is_own, is_chained });
        start = end;
    }
    // A stranger's exception has only a stranger's causes. But the program's own may follow one that quotes a stranger.
    for index in (1..pieces.len()).rev() {
        if pieces[index].is_chained && pieces[index].is_own == Some(false) {
            pieces[index - 1].is_own = Some(false);
        }
    }
    pieces
}

/// `None` if `text` names no script.
fn is_of_own_scripts(kernel: &mut Kernel, text: &str) -> Option<bool> {
    let nodes = text.split("    at ").skip(1).filter_map(|frame| {
        let frame = frame.split(['\n', '\\']).next()?.rsplit(['(', ' ']).next()?;
        frame.trim_start_matches("file://").split(':').next()
    });
    let paths = sources::frames(text).map(|it| it.0).chain(nodes);
    let mut paths = paths.filter(|it| sources::is_script(it.as_bytes())).peekable();
    paths.peek().is_some().then(|| paths.all(|it| sources::is_own_script(kernel, it)))
}

/// In JSON they are escaped.
fn newline_of(piece: &str) -> &'static str {
    if piece.strip_prefix(HEADER).is_some_and(|it| it.starts_with(":\\")) { "\\n" } else { "\n" }
}

/// The line after the last frame of a piece, without its newline. If there is none, the piece's end.
fn exception_line(piece: &str) -> Range<usize> {
    let newline = newline_of(piece);
    let mut at = piece.rfind("  File ").unwrap_or(piece.len());
    for line in piece[at..].split(newline) {
        // The members of a group of exceptions have a margin.
        if !line.trim_start_matches(' ').strip_prefix("| ").unwrap_or(line).starts_with(' ') {
            return at..at + line.find('\n').unwrap_or(line.len());
        }
        at += line.len() + newline.len();
    }
    piece.len()..piece.len()
}
