//! A failure's *evidence*: its whole message, and the innermost frames of each failing stack and each cause.
//!
//! A title quotes one line and one place, which are guesses. Two failures count as the same only if their evidence is
//! the same too, so a wrong guess here should make evidence longer, and never shorter.

use std::collections::BTreeSet;

use tidelock_scenario::without_numbers;
use tidelock_trace::Failure;
use xxhash_rust::xxh3::xxh3_64;

use crate::cause::{without_own_folder, without_stamp};
use crate::checks::excerpt;

/// So many of the program's frames count in a stack. The innermost are often helpers that many bugs share, and with
/// each further one a bug has more signatures, one for each way to reach it.
pub const OWN_FRAMES: usize = 3;
/// A failure's text shows so many parts of its evidence.
const SHOWN_PARTS: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Evidence {
    messages: BTreeSet<String>,
    /// Each has its innermost frame first.
    stacks: BTreeSet<Vec<String>>,
}

/// A runtime may break its lines elsewhere once a number has grown, so no gap counts.
fn squeezed(text: &str) -> String {
    text.split_whitespace().collect()
}

impl Evidence {
    /// Adds one message, of which lines that repeat count once.
    pub fn add_message(&mut self, lines: &[&str]) {
        let lasting = |line: &&str| without_numbers(&without_own_folder(without_stamp(line)));
        let mut lines = Vec::from_iter(lines.iter().map(lasting).filter(|line| !line.is_empty()));
        lines.dedup();
        self.messages.extend((!lines.is_empty()).then(|| lines.join(" ")));
    }

    pub fn add_stack<'a>(&mut self, frames: impl IntoIterator<Item = &'a str>) {
        let frames = Vec::from_iter(frames.into_iter().map(|one| without_own_folder(one).into()));
        self.stacks.extend((!frames.is_empty()).then_some(frames));
    }

    pub fn add(&mut self, other: &Self) {
        self.messages.extend(other.messages.iter().cloned());
        self.stacks.extend(other.stacks.iter().cloned());
    }

    pub fn has_stack(&self) -> bool {
        !self.stacks.is_empty()
    }

    /// Whether the two may be parts of one account, since one has no stack that the other lacks.
    pub fn goes_with(&self, other: &Self) -> bool {
        self.stacks.is_subset(&other.stacks) || other.stacks.is_subset(&self.stacks)
    }

    /// Returns the text by which a signature and an entry of `allow` name it.
    pub fn fingerprint(&self) -> String {
        let messages = BTreeSet::from_iter(self.messages.iter().map(|message| squeezed(message)));
        let stacks = self.stacks.iter().map(|frames| frames.join("\t"));
        let text = Vec::from_iter(messages.into_iter().chain(stacks)).join("\n");
        format!("{:08x}", xxh3_64(text.as_bytes()) as u32)
    }

    /// Has the signature and the text of `failure` show whatever its title leaves out.
    pub fn complete(&self, failure: &mut Failure) {
        let title = squeezed(&without_own_folder(&failure.signature));
        let is_untold = |part: &String| !title.contains(&squeezed(part));
        let stacks = self.stacks.iter().filter(|frames| frames.iter().any(is_untold));
        let messages = self.messages.iter().filter(|message| is_untold(message)).cloned();
        let parts = Vec::from_iter(stacks.map(|frames| frames.join(" < ")).chain(messages));
        if !parts.is_empty() {
            failure.add_fingerprint(&self.fingerprint());
        }
        for part in parts.iter().take(SHOWN_PARTS) {
            failure.text += &format!("\n  evidence: {}", excerpt(part));
        }
    }
}
