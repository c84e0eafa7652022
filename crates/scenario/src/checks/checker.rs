//! A check that runs a real program, and the files that the program needs.
//!
//! Those files are read once, with the scenario, and kept among its side files. The program is later
//! run from copies of them, so no edit or rebuild can change a verdict in the middle of a sweep, and
//! a file that was not pinned is missing rather than quietly different.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::mentions;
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
    /// What its command and scripts spell that may be paths of the hosts' files.
    pub mentioned_paths: BTreeSet<String>,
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
            mentioned_paths: mentions::paths(&arguments.join(" ")).into_iter().collect(),
            timeout: timeout.unwrap_or(DEFAULT_TIMEOUT),
        };
        let mut wanted = mentioned(&arguments.join(" "), "", read);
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
            let beside = &name[..name.rfind('/').map_or(0, |slash| slash + 1)];
            // Node.js reads the nearest of these before it runs a file.
            let first_line = bytes.split(|&byte| byte == b'\n').next().unwrap_or_default();
            let is_for_node = path
                .extension()
                .is_some_and(|end| ["js", "cjs", "mjs"].iter().any(|known| end == *known))
                || is_script && first_line.trim_ascii_end().ends_with(b"node");
            if is_for_node {
                let folders =
                    beside.match_indices('/').map(|(slash, _)| &beside[..=slash]).chain([""]);
                wanted.extend(folders.map(|folder| format!("{folder}package.json")));
            }
            if is_script {
                let script = String::from_utf8_lossy(&bytes);
                wanted.extend(mentioned(&script, beside, read));
                self.mentioned_paths.extend(mentions::paths(&script));
            }
            self.files.insert(path, name);
        }
    }
}

/// The file that an entry of `files` names, or all the files below the folder that it names.
fn expand(entry: &Located<String>, read: &mut ReadSideFile<'_>) -> Result<Vec<String>> {
    let name = entry.trim_end_matches('/');
    if let Some(files) = files_below(name, read) {
        return Ok(files);
    }
    read(name).map(|_| vec![name.to_owned()]).map_err(|error| {
        let help = "name a file or a folder, relative to the scenario";
        entry.mistake(format!("can't read `{name}`: {error}"), help)
    })
}

fn files_below(folder: &str, read: &mut ReadSideFile<'_>) -> Option<Vec<String>> {
    let listing = read(&format!("{folder}{WHOLE_FOLDER}")).ok()?;
    Some(String::from_utf8_lossy(&listing).lines().map(|file| format!("{folder}/{file}")).collect())
}

/// The files that a command or a script may mean. Each name is tried in the scenario's folder, and `beside` the script.
fn mentioned(text: &str, beside: &str, read: &mut ReadSideFile<'_>) -> Vec<String> {
    let in_both = |name: String| [format!("{beside}{name}"), name];
    let folders = mentions::folders(text).into_iter().flat_map(in_both);
    let below = folders.flat_map(|name| files_below(&name, read).unwrap_or_else(|| vec![name]));
    below.chain(mentions::files(text).into_iter().flat_map(in_both)).collect()
}
