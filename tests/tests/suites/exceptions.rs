//! The cases of a suite that are known not to pass inside Tidelock, from `suites/NAME.exceptions`.
//!
//! The file is a list of paragraphs. Each has a reason, in lines that start with `#`, and then a
//! line for each case, in which `*` stands for any text.

use std::fs;

use glob::Pattern;
use tidelock_tests::root;

pub struct Exceptions {
    patterns: Vec<Pattern>,
}

impl Exceptions {
    pub fn of(suite: &str) -> Self {
        let path = root().join(format!("tests/suites/{suite}.exceptions"));
        let text = fs::read_to_string(path).expect("the suite has a list of exceptions");
        let mut patterns = Vec::new();
        for paragraph in text.split("\n\n") {
            assert!(paragraph.starts_with('#'), "these have no reason:\n{paragraph}");
            for line in paragraph.lines().filter(|line| !line.starts_with('#')) {
                patterns.push(Pattern::new(line).expect("a pattern"));
            }
        }
        Self { patterns }
    }

    pub fn excuses(&self, case: &str) -> bool {
        self.patterns.iter().any(|pattern| pattern.matches(case))
    }

    /// The lines that match none of `failing`.
    pub fn needless(&self, failing: &[&String]) -> Vec<&str> {
        let is_needed = |pattern: &Pattern| failing.iter().any(|case| pattern.matches(case));
        self.patterns.iter().filter(|pattern| !is_needed(pattern)).map(Pattern::as_str).collect()
    }
}
