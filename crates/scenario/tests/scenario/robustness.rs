//! Whatever the text, the answer is a world or an error, never a panic.

use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::faults::{AT_RANDOM, with_faults};
use crate::format::FOR_SHADOW;
use crate::graphs::{edge, triangle};
use crate::try_resolve;

/// Words that reach past the YAML parser, into the corners of our own.
#[rustfmt::skip]
const WORDS: &[&str] = &[
    "", "0", "1", "-1", "4294967295", "18446744073709551615", "9223372036854775807ns", "1e99",
    "1e-99", ".", "..", "0..0", "0..4294967295", "1ns", "100%", "-100%..100%", "μs", "é", "null",
    "[", "]", "\"", "'", "{}", "[]", "*common", "&common", "\n", "#", "223.255.255.255", "h", "~/",
    "-9223372036854775807ns..9223372036854775807ns", "link", "partition", "clock_jump", "count",
];

fn word() -> impl Strategy<Value = String> {
    prop_oneof![4 => select(WORDS).prop_map(str::to_owned), 1 => "\\PC{0,6}"]
}

/// Replaces some of the text's words.
fn mutate(text: &str, changes: Vec<(Index, String)>) -> String {
    let separators = [' ', '\n', ',', ':', '"'];
    let mut pieces: Vec<String> = text.split_inclusive(separators).map(str::to_owned).collect();
    let words: Vec<usize> = (0..pieces.len()).filter(|&place| pieces[place].len() > 1).collect();
    for (place, word) in changes {
        let piece = &mut pieces[*place.get(&words)];
        piece.replace_range(..piece.trim_end_matches(separators).len(), &word);
    }
    pieces.concat()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000.max(ProptestConfig::default().cases), ..Default::default() })]

    #[test]
    fn any_text(text in "(?s).{0,200}") {
        let _ = try_resolve(&text, 1);
    }

    #[test]
    fn a_damaged_scenario_and_graph(changes in prop::collection::vec((any::<Index>(), word()), 1..4)) {
        let _ = try_resolve(&mutate(FOR_SHADOW, changes), 1);
    }

    #[test]
    fn a_damaged_graph(changes in prop::collection::vec((any::<Index>(), word()), 1..4), shortest: bool) {
        let edges = [edge(0, 0, 1), edge(0, 1, 2), edge(1, 2, 3), edge(0, 2, 9), "directed 0".into()];
        // Every line is indented, so that the damage stays inside the graph's block of YAML.
        let edges = mutate(&edges.join(" "), changes).replace('\n', "\n        ");
        let _ = try_resolve(&triangle(shortest, &[edges]), 1);
    }

    #[test]
    fn damaged_faults(changes in prop::collection::vec((any::<Index>(), word()), 1..3), seed: u64) {
        let _ = try_resolve(&mutate(&with_faults(AT_RANDOM), changes), seed);
    }
}

#[test]
fn aliases_that_expand_without_end_are_refused() {
    let level =
        |depth: u32| format!("x-{depth}: &a{depth} [{}]\n", format!("*a{},", depth - 1).repeat(9));
    let text = "x-0: &a0 a\n".to_owned() + &(1..30).map(level).collect::<String>() + FOR_SHADOW;
    assert!(try_resolve(&text, 1).is_err());
}

#[test]
fn deep_nesting_is_refused() {
    assert!(try_resolve(&format!("x-deep: {}", "[".repeat(100_000)), 1).is_err());
    assert!(try_resolve(&format!("x-deep:\n{}", "- ".repeat(100_000)), 1).is_err());
}
