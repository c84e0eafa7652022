//! The regular expressions of checks. One that no line can match would let `must_not_print` pass
//! whatever is printed, so it is refused, even if only one of its alternatives is like that.

pub use regex::bytes::Regex as Pattern;
use regex::bytes::RegexBuilder;
use regex_syntax::ParserBuilder;
use regex_syntax::hir::{Class, Hir, HirKind, Literal, Look};

use crate::document::Located;
use crate::error::Result;

const NEWLINE: &str = "it is matched against one line at a time, without the newline; \
                       in YAML, write `>-` and not `>` or `|`";
const ANCHOR: &str = "`^` and `$` match only at the ends of a line; put `\\` before a plain one";

pub fn compile(text: &Located<String>) -> Result<Pattern> {
    // So that `$` also ends a line of a network protocol, before its carriage return.
    let pattern = RegexBuilder::new(text).multi_line(true).crlf(true).build().map_err(|error| {
        let error = error.to_string();
        let cause = error.rsplit("error: ").next().unwrap_or_default();
        text.mistake(format!("bad regular expression: {cause}"), "put `\\` before a plain ( [ or {")
    })?;
    refuse_impossible(text).map(|()| pattern)
}

pub fn refuse_impossible(text: &Located<String>) -> Result<()> {
    let syntax = ParserBuilder::new().utf8(false).multi_line(true).crlf(true).build().parse(text);
    match syntax.ok().as_ref().and_then(obstacle) {
        Some(help) => Err(text.mistake("this pattern has a part that can never match", help)),
        None => Ok(()),
    }
}

/// Why no line can match some part of `syntax` that isn't optional.
fn obstacle(syntax: &Hir) -> Option<&'static str> {
    match syntax.kind() {
        HirKind::Empty | HirKind::Look(_) => None,
        HirKind::Literal(Literal(bytes)) => bytes.contains(&b'\n').then_some(NEWLINE),
        HirKind::Class(class) => class.is_empty().then_some("it has an empty class of characters"),
        HirKind::Repetition(repeated) => obstacle(&repeated.sub).filter(|_| repeated.min > 0),
        HirKind::Capture(group) => obstacle(&group.sub),
        HirKind::Alternation(choices) => choices.iter().find_map(obstacle),
        HirKind::Concat(parts) => parts.iter().find_map(obstacle),
    }
    .or_else(|| (Moves::of(syntax) == Moves::NONE).then_some(ANCHOR))
}

/// What anchors care about at a place in a line, as bits. `^` can't match after any text but a carriage
/// return, and after `$` only a carriage return can be taken.
const AFTER_TEXT: usize = 1;
const AFTER_END: usize = 2;

/// For each such state before a part of a pattern, the set of states that it can leave.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Moves([u8; 4]);

impl Moves {
    const NONE: Self = Self([0; 4]);

    fn of(syntax: &Hir) -> Self {
        let stay = Self::by(Some);
        match syntax.kind() {
            HirKind::Look(Look::Start | Look::StartLF | Look::StartCRLF) => {
                Self::by(|state| (state & AFTER_TEXT == 0).then_some(state))
            }
            HirKind::Look(Look::End | Look::EndLF | Look::EndCRLF) => {
                Self::by(|state| Some(state | AFTER_END))
            }
            HirKind::Empty | HirKind::Look(_) => stay,
            HirKind::Literal(Literal(bytes)) => bytes
                .iter()
                .map(|&byte| Self::taking(byte.into(), byte.into()))
                .fold(stay, Self::then),
            HirKind::Class(Class::Bytes(class)) => class
                .iter()
                .map(|it| Self::taking(it.start().into(), it.end().into()))
                .fold(Self::NONE, Self::or),
            HirKind::Class(Class::Unicode(class)) => class
                .iter()
                .map(|it| Self::taking(it.start().into(), it.end().into()))
                .fold(Self::NONE, Self::or),
            HirKind::Capture(group) => Self::of(&group.sub),
            HirKind::Concat(parts) => parts.iter().map(Self::of).fold(stay, Self::then),
            HirKind::Alternation(choices) => {
                choices.iter().map(Self::of).fold(Self::NONE, Self::or)
            }
            HirKind::Repetition(repeated) => {
                // With four states, more turns than four reach nothing new.
                let once = Self::of(&repeated.sub);
                let turn = |turn| if turn < repeated.min { once } else { once.or(stay) };
                (0..repeated.max.unwrap_or(4).min(4)).map(turn).fold(stay, Self::then)
            }
        }
    }

    fn by(next: impl Fn(usize) -> Option<usize>) -> Self {
        Self(std::array::from_fn(|state| next(state).map_or(0, |next| 1 << next)))
    }

    /// Takes one character of those from `first` to `last`.
    fn taking(first: u32, last: u32) -> Self {
        let has_return = (first..=last).contains(&b'\r'.into());
        let text = Self::by(|state| (state & AFTER_END == 0).then_some(AFTER_TEXT));
        match (has_return, first == last) {
            (true, true) => Self::by(|_| Some(0)),
            (true, false) => Self::by(|_| Some(0)).or(text),
            (false, _) => text,
        }
    }

    fn or(self, other: Self) -> Self {
        Self(std::array::from_fn(|state| self.0[state] | other.0[state]))
    }

    fn then(self, next: Self) -> Self {
        Self(self.0.map(|set| {
            (0..4).filter(|state| set & 1 << state != 0).fold(0, |all, state| all | next.0[state])
        }))
    }
}
