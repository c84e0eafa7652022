//! The three built-in entries of `allow`, which keep common scripts passing. The list is frozen.
//!
//! Each is for the file that the machine or the image has installed, and not for a name.

use tidelock_protocol::lower::split_image;
use tidelock_protocol::record::Status;
use tidelock_scenario::ORDER_COMMAND;
use tidelock_trace::summary::{Descendant, Installed};

/// Their status 1 says that they have found nothing.
const SEARCHERS: [&str; 10] =
    ["egrep", "fgrep", "grep", "pgrep", "pidof", "printenv", "rg", "test", "which", "zgrep"];
/// These, and the searchers, write for as long as anybody reads.
const FILTERS: [&str; 11] =
    ["cat", "cmp", "cut", "diff", "find", "head", "ps", "seq", "tail", "tr", "yes"];
const SHELLS: [&str; 5] = ["bash", "busybox", "dash", "sh", "zsh"];
const INTERPRETERS: [&str; 6] = ["java", "node", "perl", "php", "python", "ruby"];
const TOOL_FOLDERS: [&str; 4] = ["/bin/", "/sbin/", "/usr/bin/", "/usr/sbin/"];
/// Where a link in one of those may lead.
const LIBRARY_FOLDERS: [&str; 3] = ["/lib/", "/usr/lib/", "/usr/libexec/"];
const SIGPIPE: u8 = 13;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BuiltIn {
    NothingFound,
    TimedOut,
    ReaderGone,
}

impl BuiltIn {
    /// Returns the entry for a status that had these `owners`, in order. An exit must be silent all the way.
    /// Only subshells hand the entry on: any other program may have a reason of its own for the same status.
    pub fn for_status_of(owners: &[&Descendant]) -> Option<Self> {
        let (first, passers) = owners.split_first()?;
        let is_subshell = |it: &&Descendant| it.is_fork && !it.is_daemon() && runs_any(it, &SHELLS);
        if !passers.iter().all(is_subshell) {
            return None;
        }
        let is_any = |tools: &[&str]| runs_any(first, tools);
        let is_silent = owners.iter().all(|owner| {
            owner.end.circumstances.is_some_and(|circumstances| !circumstances.deeds.has_written)
        });
        match first.end.status {
            Status::Exited(1) if is_silent && is_any(&SEARCHERS) => Some(Self::NothingFound),
            Status::Exited(124) if is_silent && is_any(&["timeout"]) => Some(Self::TimedOut),
            Status::Signalled(SIGPIPE) if is_any(&SEARCHERS) || is_any(&FILTERS) => {
                Some(Self::ReaderGone)
            }
            _ => None,
        }
    }

    /// As summaries count it.
    pub fn name(self) -> &'static str {
        match self {
            Self::NothingFound => "a silent 1 from `grep` or its like, which is built in",
            Self::TimedOut => "a silent 124 from `timeout`, which is built in",
            Self::ReaderGone => "a filter's SIGPIPE, which is built in",
        }
    }
}

/// Whether the program at `path` is one of the system's that runs no code of the user's. Scripts often let those fail.
pub fn is_systems_tool(path: &str) -> bool {
    path == ORDER_COMMAND
        || name_in_tool_folder(path).is_some_and(|name| {
            let name =
                name.trim_end_matches(|letter: char| letter.is_ascii_digit() || letter == '.');
            name == "busybox" || !SHELLS.contains(&name) && !INTERPRETERS.contains(&name)
        })
}

fn runs_any(process: &Descendant, tools: &[&str]) -> bool {
    process.installed.iter().flat_map(tool_names).any(|name| tools.contains(&name))
}

/// Returns the names of the system's tools that this program is: that of its file, of the link by which it was
/// started, and of its applet.
fn tool_names(Installed { input, path, names }: &Installed) -> Vec<&str> {
    let file = &input[split_image(input.as_bytes()).0.len()..];
    if !TOOL_FOLDERS.iter().chain(&LIBRARY_FOLDERS).any(|folder| file.starts_with(folder)) {
        return Vec::new();
    }
    let mut tools = Vec::from_iter([file, path].into_iter().filter_map(name_in_tool_folder));
    if tools.first() == Some(&"busybox") {
        tools.extend(names.iter().map(String::as_str).find(|name| *name != "busybox"));
    }
    tools
}

fn name_in_tool_folder(path: &str) -> Option<&str> {
    TOOL_FOLDERS.iter().find_map(|folder| path.strip_prefix(folder))
}
