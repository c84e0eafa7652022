//! Keys that earlier releases had. A user's file is refused, with what to write in their place. The
//! text of a stored run can't be edited, so it is read as if that had been done.

use super::values::{LinePart, ProgramName};
use super::{Allow, Document, Located};
use crate::error::{Mistake, Result};

/// The parser knows these, but they are suggested to nobody.
pub const KEYS: [&str; 3] = ["may_crash", "harmless_reports", "jobs"];

/// A place at which a scenario has one of those keys.
pub struct Retired {
    key: Located<&'static str>,
    help: String,
}

/// Moves the two short forms of one host, or of the defaults, to the end of its `allow`.
pub fn into_allow(
    allow: &mut Option<Vec<Located<Allow>>>,
    may_crash: Option<Located<Vec<String>>>,
    harmless_reports: Option<Located<Vec<LinePart>>>,
) -> Vec<Retired> {
    let crashes = may_crash.map(|names| {
        let entry = |name: &String| {
            // A name that no file can have has never permitted anything.
            let program = name.parse().unwrap_or_else(|_| ProgramName("(no program)".into()));
            let program = (name != "*").then_some(program);
            (name.clone(), Allow { program, crash: Some(true), ..Allow::default() })
        };
        ("may_crash", Vec::from_iter(names.iter().map(entry)), names.bytes)
    });
    let reports = harmless_reports.map(|parts| {
        let entry = |part: &LinePart| {
            (part.0.clone(), Allow { report: Some(part.clone()), ..Allow::default() })
        };
        ("harmless_reports", Vec::from_iter(parts.iter().map(entry)), parts.bytes)
    });
    let mut found = Vec::new();
    for (key, entries, bytes) in crashes.into_iter().chain(reports) {
        let texts = Vec::from_iter(entries.iter().map(|(_, entry)| entry.to_string()));
        let help = match (texts.join(", "), &allow) {
            (none, _) if none.is_empty() => "delete it".into(),
            (list, None) => format!("write `allow: [{list}]` in its place"),
            (list, Some(_)) => format!("delete it, and add to the `allow` beside it: {list}"),
        };
        for (item, entry) in entries {
            let value = Allow { stored_name: Some(format!("{item:?} in `{key}`")), ..entry };
            allow.get_or_insert_default().push(Located { value, bytes: bytes.clone() });
        }
        found.push(Retired { key: Located { value: key, bytes }, help });
    }
    found
}

impl Retired {
    /// For a key that has no effect, whose value is at `place`.
    pub fn without_effect<T>(key: &'static str, place: Located<T>) -> Self {
        let help = "delete it: it has no effect".into();
        Self { key: Located { value: key, bytes: place.bytes }, help }
    }
}

impl Document {
    pub(super) fn migrate(&mut self) {
        let jobs = self.general.jobs.take();
        self.retired.extend(jobs.map(|jobs| Retired::without_effect("jobs", jobs)));
        let defaults = self.host_option_defaults.iter_mut();
        self.retired.extend(defaults.flat_map(|defaults| defaults.migrate()));
        for (_, host) in &mut self.hosts.0 {
            self.retired.extend(host.migrate());
            self.retired.extend(host.host_options.iter_mut().flat_map(|options| options.migrate()));
        }
    }

    /// For a file that the user has named, and so can edit.
    pub fn refuse_retired_keys(&self) -> Result<()> {
        let Some(Retired { key, help }) = self.retired.first() else { return Ok(()) };
        Err(Mistake::new(key.bytes.clone(), format!("`{}` is gone since 0.11.0", key.value), help))
    }
}
