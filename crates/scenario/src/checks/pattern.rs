//! The regular expressions of checks. One that no line can match would let `must_not_print` pass
//! whatever is printed, so it is refused, even if only one of its alternatives is like that.

pub use regex::bytes::Regex as Pattern;
use regex::bytes::RegexBuilder;
use regex_syntax::ParserBuilder;
use regex_syntax::hir::{Hir, HirKind, Literal, Look};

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
    let syntax = ParserBuilder::new().utf8(false).build().parse(text);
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
        HirKind::Concat(parts) => parts.iter().find_map(obstacle).or_else(|| {
            parts.windows(2).any(|pair| is_inner_anchor(&pair[0], &pair[1])).then_some(ANCHOR)
        }),
    }
}

fn is_inner_anchor(left: &Hir, right: &Hir) -> bool {
    match (left.kind(), right.kind()) {
        (HirKind::Literal(Literal(text)), HirKind::Look(Look::Start)) => !text.ends_with(b"\r"),
        (HirKind::Look(Look::End), HirKind::Literal(Literal(text))) => !text.starts_with(b"\r"),
        _ => false,
    }
}
