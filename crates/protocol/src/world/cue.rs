//! What a host knows of the table of reports: the words without which no pattern of it can match.

use serde::{Deserialize, Serialize};

use crate::Span;

/// Threads that share a buffer write each other's lines, so for this long after a cue no count says whose are owed.
/// A stack is printed within a few turns of the scheduler.
pub const CROWDED_SPAN: Span = Span::from_millis(100);

/// A host records each line that has a cue, with the lines that belong to it, as a *passage*. Those are
/// the indented lines on either side, as many others as its cues take, and all up to an indented line that its
/// thread writes within [`CROWDED_SPAN`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
// A format describes its types by name, and a strike has a `Cue` too.
#[serde(rename = "LineCue")]
pub struct Cue<'a> {
    /// Not empty, and with no newline.
    pub text: &'a str,
    /// Otherwise it only carries a passage on, and only from the start of a line.
    pub begins: bool,
    /// How many of the next lines that are not indented belong to the passage.
    pub takes: u8,
    /// Whether the passage takes the lines of all threads of its process, and not only its writer's. Threads
    /// that share a buffer write each other's lines.
    pub is_shared: bool,
}

impl Cue<'_> {
    /// Whether the text begins with a space. Such a cue shows an indented line behind a logger's margin. So it counts
    /// only as the first cue of a line that is not indented, and also carries a passage on.
    pub fn is_indentation(&self) -> bool {
        self.text.starts_with(' ')
    }

    /// Whether the text has a digit. Such a cue is a word that `allow` quotes, and is not searched for: it only
    /// keeps passages apart that differ in nothing but their numbers.
    pub fn is_quotation(&self) -> bool {
        self.text.bytes().any(|byte| byte.is_ascii_digit())
    }
}
