//! Compiles a regular expression to the table that a host steps through as its guests write.

use std::cmp::Reverse;
use std::collections::HashMap;

use regex_automata::dfa::{Automaton, StartKind, dense};
use regex_automata::nfa::thompson;
use regex_automata::util::{start, syntax};
use regex_syntax::hir::literal::Extractor;
use regex_syntax::hir::{Hir, HirKind};
use tidelock_protocol::world::lifecycle::LinePattern;

use crate::checks::refuse_impossible;
use crate::document::Located;
use crate::error::Result;

/// Every host that watches for the pattern holds a copy. This also keeps states within 16 bits.
const MAX_BYTES: usize = 256 << 10;
/// A shorter cue is in most lines, and a longer one than the second is found no faster.
const MIN_CUE_BYTES: usize = 2;
const AMPLE_CUE_BYTES: usize = 7;
const MAX_CUES: usize = 32;

/// [`compile`] for a pattern that the scenario gives.
pub fn for_hosts(text: &Located<String>) -> Result<LinePattern> {
    refuse_impossible(text)?;
    compile(text).map_err(|cause| {
        let help = "put `\\` before a plain ( [ or {; keep classes to ASCII, and repeats short";
        text.mistake(format!("hosts can't watch for this regular expression: {cause}"), help)
    })
}

/// Patterns that all match a line only if the check's pattern `text` does, whose classes are those
/// of Unicode. If its table would be too large, they watch only the lines that are all ASCII.
pub fn for_check(text: &Located<String>) -> Result<Vec<LinePattern>> {
    if let Ok(exact) = compile_with(text, true) {
        return Ok(vec![exact]);
    }
    Ok(vec![for_hosts(text)?, compile(r"\A[\x00-\x7f]*\z").expect("it is valid")])
}

/// Matches the lines that `pattern` doesn't.
pub fn negated(pattern: LinePattern) -> LinePattern {
    LinePattern {
        accepts: pattern.accepts.iter().map(|accepts| !accepts).collect(),
        cues: Vec::new(),
        ..pattern
    }
}

/// Classes such as `\w` are those of ASCII, or the tables would be hundreds of times as large.
pub fn compile(text: &str) -> Result<LinePattern, String> {
    compile_with(text, false)
}

fn compile_with(text: &str, is_unicode: bool) -> Result<LinePattern, String> {
    let syntax = syntax::Config::new().unicode(is_unicode).utf8(false).multi_line(true).crlf(true);
    let limits = dense::Config::new().dfa_size_limit(Some(MAX_BYTES));
    let automaton = dense::Builder::new()
        .configure(
            limits.determinize_size_limit(Some(64 * MAX_BYTES)).start_kind(StartKind::Unanchored),
        )
        .syntax(syntax)
        .thompson(thompson::Config::new().utf8(false).nfa_size_limit(Some(4 * MAX_BYTES)))
        .build(text)
        .map_err(|error| innermost_cause(&error))?;
    let first = automaton.start_state(&start::Config::new()).map_err(|error| error.to_string())?;

    let classes = automaton.byte_classes();
    let columns = Vec::from_iter(classes.representatives(..).filter_map(|unit| unit.as_u8()));
    let (mut states, mut numbers) = (vec![first], HashMap::from([(first, 0)]));
    let mut transitions = Vec::new();
    while let Some(&state) = states.get(transitions.len()) {
        // A line that has matched stays so.
        let has_matched = automaton.is_match_state(state);
        let follow = |&byte: &u8| {
            let next = if has_matched { state } else { automaton.next_state(state, byte) };
            *numbers.entry(next).or_insert_with(|| {
                states.push(next);
                states.len() as u16 - 1
            })
        };
        transitions.push(columns.iter().map(follow).collect());
    }
    let accepts = |&state: &_| {
        automaton.is_match_state(state) || automaton.is_match_state(automaton.next_eoi_state(state))
    };
    Ok(LinePattern {
        classes: (0..=u8::MAX).map(|byte| classes.get(byte)).collect(),
        transitions,
        accepts: states.iter().map(accepts).collect(),
        cues: syntax::parse_with(text, &syntax)
            .ok()
            .and_then(|tree| cues_of(&tree))
            .unwrap_or_default(),
    })
}

/// Texts of which each match of `tree` has one, as long and as few as can be found. A host steps only the
/// lines that have one through the table.
fn cues_of(tree: &Hir) -> Option<Vec<Vec<u8>>> {
    let merit = |cues: &Vec<Vec<u8>>| {
        let shortest = cues.iter().map(Vec::len).min();
        (shortest.min(Some(AMPLE_CUE_BYTES)), Reverse(cues.len()), shortest)
    };
    let inner = match tree.kind() {
        HirKind::Capture(group) => cues_of(&group.sub),
        HirKind::Repetition(repeated) if repeated.min > 0 => cues_of(&repeated.sub),
        HirKind::Alternation(choices) => {
            choices.iter().map(cues_of).collect::<Option<Vec<_>>>().map(|all| all.concat())
        }
        HirKind::Concat(parts) => {
            let ends =
                (1..parts.len()).map(|start| beginnings(&Hir::concat(parts[start..].to_vec())));
            ends.chain(parts.iter().map(cues_of)).flatten().max_by_key(merit)
        }
        _ => None,
    };
    inner.into_iter().chain(beginnings(tree)).max_by_key(merit)
}

/// The texts with which a match of `tree` can begin, unless they are many, or one is no use as a cue.
fn beginnings(tree: &Hir) -> Option<Vec<Vec<u8>>> {
    let found = Extractor::new().limit_total(MAX_CUES).extract(tree);
    let texts = Vec::from_iter(found.literals()?.iter().map(|text| text.as_bytes().to_vec()));
    let is_useful = |text: &Vec<u8>| text.len() >= MIN_CUE_BYTES && !text.contains(&b'\n');
    (!texts.is_empty() && texts.iter().all(is_useful)).then_some(texts)
}

fn innermost_cause(error: &dyn std::error::Error) -> String {
    let text = error.source().map_or_else(|| error.to_string(), innermost_cause);
    text.rsplit("error: ").next().unwrap_or_default().to_owned()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use regex::bytes::RegexBuilder;

    proptest! {
        #[test]
        fn agrees_with_the_library_however_the_line_is_cut(
            text in r"(a|b|\\d|\\w\+|\.\*|\^|\$|\\b|\[\^a\]|\||é|\(ab\)\?){0,6}",
            line in "[ab1 é\r]{0,8}",
            cut in 0..16_usize,
        ) {
            let reference =
                RegexBuilder::new(&text).unicode(false).multi_line(true).crlf(true).build().unwrap();
            let (pattern, line) = (super::compile(&text).unwrap(), line.as_bytes());
            let (head, tail) = line.split_at(cut.min(line.len()));
            let state = pattern.advance(pattern.advance(0, head), tail);
            prop_assert_eq!(pattern.accepts[usize::from(state)], reference.is_match(line));
            let has_cue = pattern.cues.iter().any(|cue| line.windows(cue.len()).any(|part| part == cue));
            prop_assert!(has_cue || pattern.cues.is_empty() || !reference.is_match(line));
        }
    }
}
