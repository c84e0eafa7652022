//! What the name of a file in a template says about it.

use alloc::vec::Vec;

const HELPER: &str = "helper_";
const PREFIXES: [(&str, Kind); 7] = [
    ("first_", Kind::First),
    ("parallel_driver_", Kind::Parallel),
    ("serial_driver_", Kind::Serial),
    ("singleton_driver_", Kind::Singleton),
    ("anytime_", Kind::Anytime),
    ("eventually_", Kind::Eventually),
    ("finally_", Kind::Finally),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    First,
    Parallel,
    Serial,
    Singleton,
    Anytime,
    Eventually,
    Finally,
}

impl Kind {
    /// `command` is `TEMPLATE/NAME`.
    pub fn of(command: &str) -> Option<Self> {
        if let Entry::Command(kind) = Entry::of(command) { Some(kind) } else { None }
    }

    pub fn is_driver(self) -> bool {
        matches!(self, Self::Parallel | Self::Serial | Self::Singleton)
    }

    /// Whether it ends a run.
    pub fn is_last(self) -> bool {
        matches!(self, Self::Eventually | Self::Finally)
    }
}

/// What a file in the folder of the templates is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    Command(Kind),
    Helper,
    /// It has a command's name, but lies in no template.
    Stray,
    /// Its name nearly begins with this prefix.
    Misspelt(&'static str),
    Other,
}

impl Entry {
    /// `path` is `TEMPLATE/NAME`, or a bare name.
    pub fn of(path: &str) -> Self {
        let (template, name) = path.split_once('/').unwrap_or(("", path));
        if template.starts_with(HELPER) || name.starts_with(HELPER) {
            return Self::Helper;
        }
        if let Some(&(_, kind)) = PREFIXES.iter().find(|(prefix, _)| name.starts_with(prefix)) {
            return if template.is_empty() { Self::Stray } else { Self::Command(kind) };
        }
        let name = name.to_ascii_lowercase().replace('-', "_");
        let near =
            PREFIXES.iter().find(|(prefix, _)| slips(prefix, &name) <= prefix.len() / 10 + 1);
        near.map_or(Self::Other, |(prefix, _)| Self::Misspelt(prefix))
    }
}

/// Returns the least Levenshtein distance between `prefix` and a beginning of `name`.
fn slips(prefix: &str, name: &str) -> usize {
    let mut row = Vec::from_iter(0..=prefix.len());
    let mut least = prefix.len();
    for written in name.bytes() {
        let mut diagonal = row[0];
        row[0] += 1;
        for (place, wanted) in prefix.bytes().enumerate() {
            let replaced = diagonal + usize::from(written != wanted);
            diagonal = row[place + 1];
            row[place + 1] = replaced.min(row[place] + 1).min(diagonal + 1);
        }
        least = least.min(row[prefix.len()]);
    }
    least
}

#[test]
fn a_name_tells_commands_from_slips_and_from_other_files() {
    for (path, entry) in [
        ("bank/serial_driver_pay.py", Entry::Command(Kind::Serial)),
        ("bank/helper_first_x", Entry::Helper),
        ("helper_files/first_x", Entry::Helper),
        ("finally_audit", Entry::Stray),
        ("bank/paralel_driver_pay", Entry::Misspelt("parallel_driver_")),
        ("bank/Parallel-Driver-pay", Entry::Misspelt("parallel_driver_")),
        ("bank/finaly_audit", Entry::Misspelt("finally_")),
        ("bank/README.md", Entry::Other),
        ("bank/fixtures.py", Entry::Other),
        ("bank/list_accounts.sh", Entry::Other),
        ("bank/runtime.py", Entry::Other),
    ] {
        assert_eq!(Entry::of(path), entry, "{path}");
    }
}
