//! A check that runs a real program, and the files that the program needs.
//!
//! Those files are read once, with the scenario, and kept among its side files. The program is later
//! run from copies of them, so no edit or rebuild can change a verdict in the middle of a sweep, and
//! a file that was not pinned is missing rather than quietly different.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use regex::Regex;

use crate::ReadSideFile;
use crate::document::{self, Located, Words};
use crate::error::Result;
use crate::places::{self, WHOLE_FOLDER};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(120);
/// Programs here belong to the machine, as do the interpreters and libraries of all checkers.
const SYSTEM_FOLDERS: [&str; 4] = ["/usr/bin", "/usr/sbin", "/bin", "/sbin"];

/// A real program that is run on the outputs, and must exit with 0.
#[derive(Clone, Debug)]
pub struct Checker {
    /// Absolute, or a bare name.
    pub program: PathBuf,
    pub arguments: Vec<String>,
    pub scenario_folder: PathBuf,
    /// The names of its pinned side files, by the absolute path that each was read from.
    pub files: BTreeMap<PathBuf, String>,
    /// In real time.
    pub timeout: Duration,
}

impl Checker {
    pub(super) fn read(
        check: &document::Check,
        command: &Located<Words>,
        folder: &Path,
        read: &mut ReadSideFile<'_>,
    ) -> Result<Self> {
        let empty = || command.mistake("the command is empty", "name a program");
        let (name, arguments) = command.0.split_first().ok_or_else(empty)?;
        let timeout = check.timeout.as_ref().map(|timeout| Duration::from_nanos(timeout.0));
        let mut checker = Self {
            program: if name.contains('/') { places::real_path(folder, name) } else { name.into() },
            arguments: arguments.to_vec(),
            scenario_folder: folder.into(),
            files: BTreeMap::new(),
            timeout: timeout.unwrap_or(DEFAULT_TIMEOUT),
        };
        let mut wanted = mentions(&arguments.join(" "), "");
        wanted.extend((!checker.is_installed()).then(|| name.clone()));
        for entry in &check.files {
            wanted.extend(expand(entry, read)?);
        }
        checker.pin(wanted, read);
        Ok(checker)
    }

    /// Whether the program is the machine's own, and so is not pinned.
    pub fn is_installed(&self) -> bool {
        let is_in = |folder: &&str| self.program.parent() == Some(folder.as_ref());
        self.program.is_relative() || SYSTEM_FOLDERS.iter().any(is_in)
    }

    /// Pins those of `wanted` that exist, and the files that the scripts among them mention.
    fn pin(&mut self, mut wanted: Vec<String>, read: &mut ReadSideFile<'_>) {
        while let Some(name) = wanted.pop() {
            let path = places::real_path(&self.scenario_folder, &name);
            if self.files.contains_key(&path) {
                continue;
            }
            let Ok(bytes) = read(&name) else { continue };
            let is_script = bytes.starts_with(b"#!")
                || path.extension().is_some_and(|it| it == "py" || it == "sh");
            if is_script {
                let beside = &name[..name.rfind('/').map_or(0, |slash| slash + 1)];
                wanted.extend(mentions(&String::from_utf8_lossy(&bytes), beside));
            }
            self.files.insert(path, name);
        }
    }
}

/// The file that an entry of `files` names, or all the files below the folder that it names.
fn expand(entry: &Located<String>, read: &mut ReadSideFile<'_>) -> Result<Vec<String>> {
    let name = entry.trim_end_matches('/');
    if let Ok(listing) = read(&format!("{name}{WHOLE_FOLDER}")) {
        let listing = String::from_utf8_lossy(&listing);
        return Ok(listing.lines().map(|file| format!("{name}/{file}")).collect());
    }
    read(name).map(|_| vec![name.to_owned()]).map_err(|error| {
        let help = "name a file or a folder, relative to the scenario";
        entry.mistake(format!("can't read `{name}`: {error}"), help)
    })
}

/// What might be files in a command or a script: words with a dot or a slash, and Python's imports.
/// Each is tried in the scenario's folder, and `beside` the script.
fn mentions(text: &str, beside: &str) -> Vec<String> {
    static WORD: LazyLock<Regex> = LazyLock::new(|| {
        let word = r"(?m)^\s*#.*|\b(?:import|from) +(?<module>[\w.]+)|\$\w+|(?<path>[\w.+/-]+)";
        Regex::new(word).expect("it is valid")
    });
    let names = WORD.captures_iter(text).filter_map(|word| {
        let module = word.name("module").map(|it| it.as_str().replace('.', "/") + ".py");
        let path = word.name("path").map(|it| it.as_str()).filter(|it| it.contains(['.', '/']));
        Some(module.as_deref().or(path)?.trim_start_matches('/').to_owned())
    });
    let names = names.filter(|name| !name.is_empty() && !name.ends_with('/'));
    names.flat_map(|name| [format!("{beside}{name}"), name]).collect()
}
