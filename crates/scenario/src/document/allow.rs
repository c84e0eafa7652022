//! An entry of a host's `allow`, as it is written and as a failure prints it.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::values::{LinePart, ProgramName, Signal};

/// An end of a process, or a report, that doesn't fail the run. Has one of `exit`, `signal`, `report` and `crash`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Allow {
    /// The file name of the program that ends or reports. Any by default.
    pub program: Option<ProgramName>,
    /// It exits with this status.
    pub exit: Option<u8>,
    /// It dies of this signal.
    pub signal: Option<Signal>,
    /// With `exit` or `signal`: a part of a line that its service wrote in its last second. `N` stands for a number.
    pub says: Option<LinePart>,
    /// A part of a report, such as that of a panic. `N` stands for a number.
    pub report: Option<LinePart>,
    /// Only if its whole message and its innermost frames have this fingerprint, which the failure prints.
    pub evidence: Option<String>,
    /// Any crash or report of the program, and an exit within a second of a report. If that ends its service, `restart` must start it again.
    pub crash: Option<bool>,
    /// Only if it gives up after this, though it doesn't name the error.
    pub after: Option<After>,
    /// What a stored verdict calls it, if it was written as a [retired](super::retired) key. A replay compares those names.
    #[serde(skip)]
    pub(crate) stored_name: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum After {
    /// An error from a fault of the disk.
    DiskError,
}

/// In YAML, on one line.
impl fmt::Display for Allow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { program, exit, signal, says, report, evidence, crash, after, .. } = self;
        let keys = [
            program.as_ref().map(|name| format!("program: {}", plain_or_quoted(&name.0))),
            exit.map(|code| format!("exit: {code}")),
            signal.map(|signal| format!("signal: {signal}")),
            says.as_ref().map(|part| format!("says: {}", quoted(&part.0))),
            report.as_ref().map(|part| format!("report: {}", quoted(&part.0))),
            evidence.as_ref().map(|fingerprint| format!("evidence: {}", quoted(fingerprint))),
            crash.map(|crash| format!("crash: {crash}")),
            after.map(|After::DiskError| "after: disk_error".into()),
        ];
        write!(f, "{{ {} }}", Vec::from_iter(keys.into_iter().flatten()).join(", "))
    }
}

fn plain_or_quoted(name: &str) -> String {
    let is_plain = name.starts_with(|first: char| first.is_ascii_alphabetic())
        && name.chars().all(|letter| letter.is_ascii_alphanumeric() || "._-".contains(letter))
        && !name.eq_ignore_ascii_case("null");
    if is_plain { name.into() } else { quoted(name) }
}

/// With an escape for whatever YAML forbids, or a terminal would not show as it is.
fn quoted(text: &str) -> String {
    let escaped = text.chars().map(|letter| match letter {
        '"' | '\\' => format!("\\{letter}"),
        ' '..='~' => letter.into(),
        _ if letter.is_alphanumeric() => letter.into(),
        _ => format!("\\U{:08X}", u32::from(letter)),
    });
    format!("\"{}\"", String::from_iter(escaped))
}
