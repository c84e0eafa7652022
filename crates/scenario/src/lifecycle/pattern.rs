//! Compiles a regular expression to the table that a host steps through as its guests write.

use std::collections::HashMap;

use regex_automata::dfa::{Automaton, StartKind, dense};
use regex_automata::nfa::thompson;
use regex_automata::util::{start, syntax};
use tidelock_protocol::world::lifecycle::LinePattern;

use crate::checks::refuse_impossible;
use crate::document::Located;
use crate::error::Result;

/// Every host that watches for the pattern holds a copy. This also keeps states within 16 bits.
const MAX_BYTES: usize = 256 << 10;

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
    LinePattern { accepts: pattern.accepts.iter().map(|accepts| !accepts).collect(), ..pattern }
}

/// Classes such as `\w` are those of ASCII, or the tables would be hundreds of times as large.
pub fn compile(text: &str) -> Result<LinePattern, String> {
    compile_with(text, false)
}

fn compile_with(text: &str, is_unicode: bool) -> Result<LinePattern, String> {
    let limits = dense::Config::new().dfa_size_limit(Some(MAX_BYTES));
    let automaton = dense::Builder::new()
        .configure(
            limits.determinize_size_limit(Some(64 * MAX_BYTES)).start_kind(StartKind::Unanchored),
        )
        .syntax(syntax::Config::new().unicode(is_unicode).utf8(false).multi_line(true).crlf(true))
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
    })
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
        }
    }
}
