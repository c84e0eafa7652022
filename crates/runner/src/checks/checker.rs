//! A real program of the user's that judges a run's outputs.
//!
//! It runs from copies of its pinned files, and works on a copy of `hosts/`, so nothing it does
//! there changes the run. Running out of real time, or being killed from outside, says more about
//! the machine than about the run, so that gives no result, and not a failure. So does a program that
//! is not installed.

use std::io::{self, BufWriter, PipeReader, Read, Write};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Component, Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use rustix::fs::{Access, access};
use rustix::process::{Pid, Signal, kill_process_group};
use tempfile::TempDir;
use tidelock_consistency::{Anomaly, AnomalyKind, History, write_json};
use tidelock_inputs::Fact;
use tidelock_protocol::HostId;
use tidelock_protocol::world::HOSTS_FOLDER;
use tidelock_scenario::{Checker, Scenario};
use tidelock_trace::{FORMAT, layout};
use tidelock_untrusted::private::temporary_folder;

use super::decoys::Decoys;
use super::room::{MIN_DISK_BYTES, free_bytes, has_room};
use super::unpinned::Unpinned;
use super::unread::{Completed, Watched};
use super::unseen::{Allowance, Opened, Unseen};
use super::withheld::{HISTORY_VARIABLE, Withheld};
use super::{Evidence, excerpt, history};
use crate::{Error, Result, user_cache};

const KEPT_BYTES: u64 = 16 << 10;
const SHOWN_LINES: usize = 20;
const POLL: Duration = Duration::from_millis(2);
/// For the output's end, which a descendant that left the process group can put off for ever.
const LAST_WORDS: Duration = Duration::from_secs(5);
/// The signals that come from the machine or its operator, and not from a program's own fault.
const OUTSIDE_SIGNALS: [Signal; 7] = [
    Signal::HUP,
    Signal::INT,
    Signal::QUIT,
    Signal::KILL,
    Signal::TERM,
    Signal::XCPU,
    Signal::XFSZ,
];
/// The statuses by which `env`, a shell and the dynamic linker say that they couldn't start a program.
const NOT_STARTED: [i32; 2] = [126, 127];
/// How often a checker is run again because another program has walked through its copies.
const MAX_REPEATS: u32 = 5;
const ELF_MAGIC: &[u8] = b"\x7fELF";

/// So that a missing checker is found before the run, and not after it.
pub fn look_for(checker: &Checker, scenario: &Scenario) -> Result<()> {
    let folders = env::var_os("PATH").unwrap_or_default();
    // An absolute path replaces the folder that it is joined to.
    let mut places = env::split_paths(&folders).map(|folder| folder.join(&checker.program));
    let is_there = match pinned_program(checker, scenario) {
        Some(bytes) => bytes.starts_with(b"#!") || bytes.starts_with(ELF_MAGIC),
        None if !checker.is_installed() => false,
        None => places.any(|path| path.is_file() && access(&path, Access::EXEC_OK).is_ok()),
    };
    if is_there { Ok(()) } else { Err(Error::NoChecker(checker.program.clone())) }
}

fn pinned_program<'a>(checker: &Checker, scenario: &'a Scenario) -> Option<&'a [u8]> {
    checker.files.get(&checker.program).map(|name| &*scenario.side_files()[name])
}

/// What is wrong with the run, if the checker finds anything. One that wasn't shown all the hosts'
/// files can fail a run, but not pass it.
pub fn run(
    checker: &Checker,
    hosts: &[HostId],
    evidence: &mut Evidence<'_>,
) -> Result<Option<Anomaly>> {
    run_within(Allowance::FIRST, MAX_REPEATS, checker, hosts, evidence)
}

fn run_within(
    allowance: Allowance,
    repeats: u32,
    checker: &Checker,
    hosts: &[HostId],
    evidence: &mut Evidence<'_>,
) -> Result<Option<Anomaly>> {
    let failed = |cause| Error::Checker { program: checker.program.clone(), cause };
    // A program that walks through one place may leave the other alone.
    let cache = ((MAX_REPEATS - repeats) % 2 == 1).then(user_cache).flatten();
    let cache = cache.filter(|cache| has_room(cache));
    let copies = Copies::make(checker, hosts, evidence, allowance, cache).map_err(failed)?;
    let withheld = match history_of(hosts, evidence)? {
        Ok(history) => copies.write_history(&history).map(|()| None).map_err(failed)?,
        Err(anomaly) => Some(Withheld::at(&copies.history(), &anomaly.text).map_err(failed)?),
    };
    let unpinned =
        Unpinned::watch(checker, &copies.of(&checker.scenario_folder)).map_err(failed)?;
    let group = ProcessGroup::create().map_err(failed)?;
    let had_room = copies.has_room();
    let (mut child, said) = start(checker, &copies, &group, evidence).map_err(failed)?;
    let waited = wait(&mut child, checker, &copies, evidence);
    drop(group);
    // It may have left the group.
    let status = child.kill().and_then(|()| child.wait()).map_err(failed)?;
    // On a stand-in it may have done anything, even hung.
    let (opened, unpinned) = (copies.unseen.opened().map_err(failed)?, unpinned.first_opened());
    let (unpinned, completed) =
        (unpinned.map_err(failed)?, copies.watched.opened().map_err(failed)?);
    let has_opened_any = !opened.is_empty()
        || unpinned.is_some()
        || !completed.is_empty()
        || withheld.as_ref().map_or(Ok(false), Withheld::was_opened).map_err(failed)?;
    if has_opened_any && copies.decoys.were_opened() {
        drop((copies, withheld));
        let problem = "a program keeps walking through the folder around its copies, so what it read is unknown";
        let repeats = repeats.checked_sub(1).ok_or_else(|| failed(io::Error::other(problem)))?;
        return run_within(allowance, repeats, checker, hosts, evidence);
    }
    if let Some(path) = unpinned {
        let text = format!("the checker opened {path:?}, which is not pinned: list it in `files`");
        return Ok(Some(Anomaly { kind: AnomalyKind::Undecided, name: None, place: None, text }));
    }
    if let Some(path) = copies.unseen.first_withheld(&opened) {
        if allowance == Allowance::FIRST {
            drop(copies);
            return run_within(Allowance::LAST, repeats, checker, hosts, evidence);
        }
        copies.unseen.record_folders(evidence.inputs)?;
        let text = format!(
            "the checker could not be shown all of {path:?}, in a bind of the project: have it name what it needs there"
        );
        return Ok(Some(Anomaly { kind: AnomalyKind::Undecided, name: None, place: None, text }));
    }
    let lacking = copies.record_inputs(&opened, completed, checker, evidence)?;
    let had_room = waited? && had_room && copies.has_room();
    if was_killed_from_outside(status) {
        return Err(failed(io::Error::other(format!("it was killed from outside ({status})"))));
    }
    if !had_room {
        let problem = "the disk is nearly full, or was while it ran, so its answer is no verdict";
        return Err(failed(io::Error::new(io::ErrorKind::StorageFull, problem)));
    }
    let complaint = (!status.success()).then(|| {
        let said = said.recv_timeout(LAST_WORDS).unwrap_or_default();
        let said = String::from_utf8_lossy(&said);
        let said = said.replace(&*copies.files().to_string_lossy(), "(pinned)");
        let said = said.replace(&*copies.history().to_string_lossy(), "$TIDELOCK_HISTORY");
        let lines = said.lines().take(SHOWN_LINES);
        lines.fold(status.to_string(), |text, line| text + "\n  " + &excerpt(line))
    });
    if let Some(text) = &complaint
        && status.code().is_some_and(|code| NOT_STARTED.contains(&code))
    {
        let problem = format!("it, or a program that it needs, could not be started: {text}");
        return Err(failed(io::Error::new(io::ErrorKind::NotFound, problem)));
    }
    let lack = lacking.map(|path| format!("the checker could not be shown {:?}", excerpt(path)));
    let found = match (complaint, withheld) {
        (complaint, Some(history))
            if history.was_wanted(checker, evidence.scenario).map_err(failed)? =>
        {
            let said = complaint.map(|text| text + "\n  ").unwrap_or_default();
            Some((AnomalyKind::Undecided, said + &history.reason))
        }
        (Some(text), _) => Some((AnomalyKind::Violation, text)),
        (None, _) => lack.map(|text| (AnomalyKind::Undecided, text)),
    };
    Ok(found.map(|(kind, text)| Anomaly { kind, name: None, place: None, text }))
}

fn history_of(
    hosts: &[HostId],
    evidence: &Evidence<'_>,
) -> Result<std::result::Result<History, Anomaly>> {
    let (world, streams) = (evidence.resolved.world(), evidence.draft.streams()?);
    let clients = hosts.iter().filter(|host| evidence.draft.hosts[host.index()].may_have_history);
    let records = clients.map(|&host| (host, streams.records(host, world.name(host))));
    Ok(history::read(records, FORMAT)?)
}

/// A shell whose command is killed exits with 128 plus the signal's number.
fn was_killed_from_outside(status: ExitStatus) -> bool {
    let number = status.signal().or(status.code().map(|code| code - 128));
    OUTSIDE_SIGNALS.iter().any(|signal| Some(signal.as_raw()) == number)
}

/// A process group that is killed when this is dropped, and also if we are killed first: its leader
/// is a shell that waits for the end of a pipe from us.
struct ProcessGroup(Child);

impl ProcessGroup {
    fn create() -> io::Result<Self> {
        let mut leader = Command::new("/bin/sh");
        leader.args(["-c", "trap '' HUP INT TERM; read line; kill -s KILL 0"]).process_group(0);
        leader.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(Self)
    }

    fn id(&self) -> Pid {
        Pid::from_child(&self.0)
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // The leader has not been reaped, so the id is still this group's.
        kill_process_group(self.id(), Signal::KILL).ok();
        self.0.wait().ok();
    }
}

fn start(
    checker: &Checker,
    copies: &Copies,
    group: &ProcessGroup,
    evidence: &Evidence<'_>,
) -> io::Result<(Child, mpsc::Receiver<Vec<u8>>)> {
    // A binary may find its libraries by its own path, so it runs in place while it is unchanged.
    let is_unchanged_binary = |pinned: &[u8]| {
        pinned.starts_with(ELF_MAGIC) && fs::read(&checker.program).is_ok_and(|now| now == pinned)
    };
    let program = match pinned_program(checker, evidence.scenario) {
        Some(pinned) if !is_unchanged_binary(pinned) => copies.of(&checker.program),
        _ => checker.program.clone(),
    };
    let (reader, writer) = io::pipe()?;
    let said = listen(reader)?;
    let child = Command::new(program)
        .args(&checker.arguments)
        .current_dir(copies.outputs())
        .env("TIDELOCK_SEED", evidence.resolved.world().seed().to_string())
        .env("TIDELOCK_SCENARIO_FOLDER", copies.of(&checker.scenario_folder))
        .env(HISTORY_VARIABLE, copies.history())
        .envs(copies.temporary.iter().map(|folder| ("TMPDIR", folder)))
        .stdin(Stdio::null())
        .stdout(writer.try_clone()?)
        .stderr(writer)
        .process_group(group.id().as_raw_nonzero().get())
        .spawn()?;
    Ok((child, said))
}

/// Keeps the beginning, and drains the rest so that the checker never waits for us.
fn listen(mut output: PipeReader) -> io::Result<mpsc::Receiver<Vec<u8>>> {
    let (sender, receiver) = mpsc::channel();
    thread::Builder::new().spawn(move || {
        let mut kept = Vec::new();
        (&mut output).take(KEPT_BYTES).read_to_end(&mut kept)?;
        sender.send(kept).ok();
        io::copy(&mut output, &mut io::sink())
    })?;
    Ok(receiver)
}

/// Returns whether the checker had room whenever that was looked at. A tool that meets a full disk may clean up after itself.
fn wait(
    child: &mut Child,
    checker: &Checker,
    copies: &Copies,
    evidence: &mut Evidence<'_>,
) -> Result<bool> {
    let (started, mut had_room) = (Instant::now(), true);
    while matches!(child.try_wait(), Ok(None)) {
        had_room &= copies.writable_folders().all(|folder| free_bytes(&folder) >= MIN_DISK_BYTES);
        if (evidence.watch)().is_break() {
            return Err(tidelock_engine::Error::Interrupted.into());
        }
        if started.elapsed() > checker.timeout {
            let problem = format!(
                "it had not ended after {:?}; if it needs longer, give the check a `timeout`",
                checker.timeout
            );
            let cause = io::Error::new(io::ErrorKind::TimedOut, problem);
            return Err(Error::Checker { program: checker.program.clone(), cause });
        }
        thread::sleep(POLL);
    }
    Ok(had_room)
}

/// A temporary folder with the hosts' outputs and the checker's pinned files.
struct Copies {
    folder: PathBuf,
    decoys: Decoys,
    _around: TempDir,
    /// It stands in for the machine's temporary folder, if that is full, read-only or relative.
    temporary: Option<PathBuf>,
    /// A file of the hosts' that isn't there.
    lacking: Option<String>,
    watched: Watched,
    unseen: Unseen,
}

impl Copies {
    /// Makes the copies `elsewhere`, or else beside the run, where there was room for the original.
    fn make(
        checker: &Checker,
        hosts: &[HostId],
        evidence: &Evidence<'_>,
        allowance: Allowance,
        elsewhere: Option<PathBuf>,
    ) -> io::Result<Self> {
        let run = std::path::absolute(evidence.draft.path())?;
        let parent = elsewhere.as_deref().or(run.parent()).unwrap_or(&run);
        let _around = temporary_folder(parent, ".tidelock-")?;
        let (decoys, folder) = Decoys::lay(_around.path())?;
        let is_fit = env::temp_dir().is_absolute() && has_room(&env::temp_dir());
        let temporary = (!is_fit).then(|| folder.join("tmp"));
        temporary.as_ref().map(fs::create_dir).transpose()?;
        let (watched, unseen, mut partial) = (Watched::default(), Unseen::default(), Vec::new());
        let mut copies =
            Self { folder, decoys, _around, temporary, lacking: None, watched, unseen };
        fs::create_dir(copies.outputs())?;
        for &host in hosts {
            let name = evidence.resolved.world().name(host);
            let (copy, home) = (copies.outputs().join(name), format!("{HOSTS_FOLDER}/{name}"));
            copy_tree(&run.join(layout::HOSTS).join(name), &copy)?;
            let (outputs, left_out) = (copies.outputs(), &evidence.draft.left_out[host.index()]);
            for left_out in [left_out, &left_out.add_unchanged(&copy)?] {
                let lacking = left_out.restore(&copy, &home)?;
                for (path, file) in &left_out.unread {
                    copies.watched.add(
                        &outputs,
                        format!("{name}/{path}"),
                        file,
                        evidence.inputs,
                    )?;
                }
                copies.lacking = copies.lacking.or(lacking.map(|path| format!("{name}/{path}")));
            }
            let folders = left_out.partial_folders().into_iter();
            partial.extend(folders.map(|(path, folder)| (Path::new(name).join(path), folder)));
        }
        let sources = (evidence.source, evidence.inputs);
        copies.unseen = Unseen::fill(&copies.outputs(), partial, sources, allowance)?;
        fs::create_dir_all(copies.of(&checker.scenario_folder))?;
        for (original, name) in &checker.files {
            let copy = copies.of(original);
            copy.parent().map(fs::create_dir_all).transpose()?;
            fs::write(&copy, &evidence.scenario.side_files()[name])?;
            fs::set_permissions(&copy, PermissionsExt::from_mode(0o700))?;
        }
        Ok(copies)
    }

    /// Adds to the run's inputs those that the checker has read. Returns a file that it could not be shown.
    fn record_inputs<'a>(
        &'a self,
        opened: &Opened,
        completed: Vec<&'a Completed>,
        checker: &Checker,
        evidence: &Evidence<'_>,
    ) -> Result<Option<&'a String>> {
        let failed = |cause| Error::Checker { program: checker.program.clone(), cause };
        let changed = |input| failed(io::Error::other(format!("{input} changed while it ran")));
        let mut lacking = self.lacking.as_ref();
        for Completed { path, input, shown } in completed {
            let fact = evidence.inputs.record_content(input)?;
            if shown.as_ref() != Some(&fact) {
                return Err(changed(input.clone()));
            }
            lacking = lacking.or((!matches!(fact, Fact::Blake3(_))).then_some(path));
        }
        self.unseen
            .record(opened, evidence.inputs)?
            .map_or(Ok(lacking), |input| Err(changed(input)))
    }

    fn has_room(&self) -> bool {
        self.writable_folders().all(|folder| has_room(&folder))
    }

    fn writable_folders(&self) -> impl Iterator<Item = PathBuf> {
        [self.folder.clone()].into_iter().chain(self.temporary.is_none().then(env::temp_dir))
    }

    fn outputs(&self) -> PathBuf {
        self.folder.join(layout::HOSTS)
    }

    fn history(&self) -> PathBuf {
        self.folder.join("history.jsonl")
    }

    fn write_history(&self, history: &History) -> io::Result<()> {
        let mut file = BufWriter::new(fs::File::create(self.history())?);
        write_json(history, &mut file)?;
        file.flush()
    }

    fn files(&self) -> PathBuf {
        self.folder.join("pinned")
    }

    /// The copies lie as the originals did, so that relative paths between them still hold.
    fn of(&self, original: &Path) -> PathBuf {
        let names = original.components().filter(|it| matches!(it, Component::Normal(_)));
        names.fold(self.files(), |path, name| path.join(name))
    }
}

/// Links are copied as they are: those of a run only lead downwards.
fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    let kind = fs::symlink_metadata(from)?.file_type();
    if kind.is_symlink() {
        return symlink(fs::read_link(from)?, to);
    }
    if !kind.is_dir() {
        return tidelock_untrusted::copy_sparse(from, to);
    }
    fs::create_dir(to)?;
    fs::read_dir(from)?.try_for_each(|entry| {
        let name = entry?.file_name();
        copy_tree(&from.join(&name), &to.join(name))
    })
}
