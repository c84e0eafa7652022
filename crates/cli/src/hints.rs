//! Most first runs fail because a program gives up at once. This says what it printed last, and
//! looks for the commonest reasons. They are guesses, so they are shown and never stored.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidelock_protocol::lower::SCRATCH_DIRS;
use tidelock_protocol::record::Status;
use tidelock_protocol::world::{HostFault, SCENARIO_FOLDER};
use tidelock_trace::{HostSummary, Run, layout};

const LAST_LINES: usize = 5;
const LAST_BYTES: u64 = 1024;
const MAX_SYSLOG_HOSTS: usize = 3;
const LOG_ERR: u8 = 3;

/// About the run's first failure, if that is the end of a process.
pub fn after_failure(
    folder: &Path,
    hosts: &[HostSummary],
    scenario_folder: &Path,
) -> Option<Vec<String>> {
    let run = Run::open(folder).ok()?;
    let failure = run.manifest().verdict.failures.first()?;
    let name = failure.host.as_ref()?;
    let host = run.world().resolve(name)?;
    let (process, end) = hosts[host.index()].processes.iter().find_map(|process| {
        Some((process, process.end.as_ref().filter(|end| Some(end.at) == failure.at_ns)?))
    })?;
    let label = process.label();
    let mut hints = Vec::new();
    for stream in ["stdout", "stderr"] {
        let path = folder.join(layout::HOSTS).join(name).join(format!("{label}.{stream}"));
        if let Some(lines) = last_lines(&path).ok().filter(|lines| !lines.is_empty()) {
            hints.push(format!("note: {} ends with:{lines}", path.display()));
            hints.extend(hidden_file(&lines, &run.manifest().inputs));
            hints.extend(reads_own_code(&lines));
            hints.extend(distrusts_date(&lines));
        }
    }
    let plan = run.world().plan(host);
    let planned = plan.processes.get(process.planned as usize)?;
    let values = planned.arguments.iter().skip(1).filter_map(|word| word.rsplit('=').next());
    hints.extend(values.clone().find_map(|value| misplaced_file(value, scenario_folder)));
    hints.extend(values.clone().find_map(|value| eclipsed_file(value, scenario_folder)));
    if plan.faults.iter().any(|timed| timed.fault.cuts_power() && timed.at < end.at) {
        hints
            .push(format!("note: {name} had crashed, and so may have lost what it had not synced"));
    }
    let is_limit = |fault| matches!(fault, HostFault::MemoryLimit { .. });
    let is_kill = [Status::Signalled(9), Status::Exited(128 + 9)].contains(&end.status);
    if is_kill && plan.possible_faults().any(is_limit) {
        let run = folder.display();
        hints.push(format!(
            "note: {name} has a `memory_limit`; `tidelock trace faults {run}` shows who outgrew it"
        ));
    }
    if !plan.chaos.rules.is_empty() {
        let (run, longest) =
            (folder.display(), Duration::from_nanos(plan.chaos.longest_delay.as_nanos()));
        hints.push(format!(
            "note: chaos delayed hosts by up to {longest:?} at a time; `tidelock trace faults {run}` lists what it did"
        ));
    }
    if end.status == Status::Exited(0) {
        hints.push(format!(
            "help: if {} puts itself in the background, give it its option to stay in the foreground",
            process.program
        ));
    }
    Some(hints)
}

/// Patches break a program that checks or copies its own code.
fn reads_own_code(last_lines: &str) -> Option<String> {
    let lines = last_lines.to_lowercase();
    let help = "help: a program that reads its own code sees Tidelock's patches; give it `execution: counted`";
    ["self-test", "self test", "selftest", "integrity test", "valgrind"]
        .iter()
        .any(|word| lines.contains(word))
        .then(|| help.into())
}

/// A certificate that was made after the scenario's date, or that has expired by then.
fn distrusts_date(last_lines: &str) -> Option<String> {
    let lines = last_lines.to_lowercase();
    let help = "help: the hosts' clocks start at the scenario's `general.date`; set it to a time at which the certificate is valid";
    ["not yet valid", "notvalidyet", "notyetvalid", "certificate has expired"]
        .iter()
        .any(|words| lines.contains(words))
        .then(|| help.into())
}

/// A daemon that gives up often tells only syslog, while the script that started it succeeds and
/// some other host fails. This is the gravest of the last messages of each of a few hosts.
pub fn syslog_errors(folder: &Path) -> impl Iterator<Item = String> {
    entries_of(&folder.join(layout::HOSTS))
        .into_iter()
        .filter_map(|host| {
            let logs =
                entries_of(&host).into_iter().filter(|it| it.extension() == Some("log".as_ref()));
            let (_, path, line) = logs.filter_map(gravest_message).min()?;
            Some(format!("note: {} has an error that went to syslog:\n  {line}", path.display()))
        })
        .take(MAX_SYSLOG_HOSTS)
}

fn entries_of(folder: &Path) -> BTreeSet<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}

/// A message begins with `<PRIORITY>`, whose lowest three bits are its severity (RFC 5424).
fn gravest_message(log: PathBuf) -> Option<(u8, PathBuf, String)> {
    let lines = last_lines(&log).ok()?;
    let messages = lines.lines().filter_map(|line| {
        let (priority, text) = line.trim_start().strip_prefix('<')?.split_once('>')?;
        Some((priority.parse::<u8>().ok()? % 8, text))
    });
    let (severity, text) = messages.min_by_key(|message| message.0)?;
    (severity <= LOG_ERR).then(|| (severity, log, text.to_owned()))
}

/// Each on a new line, and with nothing that a terminal would obey.
fn last_lines(path: &Path) -> io::Result<String> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LAST_BYTES)))?;
    file.read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<&str> = text.lines().collect();
    let last = &lines[lines.len().saturating_sub(LAST_LINES)..];
    Ok(last.iter().map(|line| "\n  ".to_owned() + &line.replace(char::is_control, " ")).collect())
}

/// An argument that names a file beside the scenario by a path that a guest can't follow.
fn misplaced_file(value: &str, scenario_folder: &Path) -> Option<String> {
    let real = scenario_folder.join(value);
    let name = real.strip_prefix(scenario_folder).ok().filter(|_| real.is_file())?.display();
    Some(format!(
        "help: a process starts in a folder of its own; \
         to it, `{value}` beside the scenario is `{SCENARIO_FOLDER}/{name}`"
    ))
}

/// An argument that climbs out of the scenario's folder, to a name that the root has too.
fn eclipsed_file(value: &str, scenario_folder: &Path) -> Option<String> {
    let from_scenario = value.strip_prefix("../../../")?;
    let rest = from_scenario.trim_start_matches("../");
    let levels = (from_scenario.len() - rest.len()) / "../".len();
    let is_the_roots = Path::new("/").join(rest.split('/').next()?).exists();
    (levels > 0 && is_the_roots && scenario_folder.join(from_scenario).exists()).then(|| {
        format!(
            "help: to a process, `{value}` is the system's `/{rest}`; add `{from_scenario}` to \
             `include` under `general`, and write `/outside/{levels}/{rest}`"
        )
    })
}

/// A path in `last_words` that the machine has in a scratch folder, and that no guest was shown.
fn hidden_file(last_words: &str, inputs: &serde_json::Value) -> Option<String> {
    let is_separator = |letter: char| letter.is_whitespace() || "\"'‘’=:;,()[]`".contains(letter);
    last_words.split(is_separator).find_map(|word| {
        let path = Path::new(word);
        let folder = SCRATCH_DIRS.iter().find(|it| path.starts_with(it) && word != **it)?;
        (path.exists() && inputs.get(word).is_none()).then(|| {
            format!(
                "help: a guest's {folder} starts empty; \
                 to let it find `{word}`, add that to `include` under `general`"
            )
        })
    })
}
