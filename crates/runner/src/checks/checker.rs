//! A real program of the user's that judges a run's outputs.
//!
//! It works on a copy of `hosts/`, so nothing it does there changes the run. Running out of real
//! time says more about the machine than about the run, so that gives no result, not a failure.

use std::io::{self, PipeReader, Read};
use std::os::unix::fs::symlink;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use rustix::fs::{Access, access};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process_group, waitid};
use tidelock_protocol::HostId;
use tidelock_scenario::Checker;
use tidelock_trace::layout;

use super::{Evidence, excerpt};
use crate::{Error, Result};

const KEPT_BYTES: u64 = 16 << 10;
const SHOWN_LINES: usize = 20;
const POLL: Duration = Duration::from_millis(2);
/// For the output's end, which a descendant that left the process group can put off for ever.
const LAST_WORDS: Duration = Duration::from_secs(5);

/// So that a missing checker is found before the run, and not after it.
pub fn look_for(checker: &Checker) -> Result<()> {
    let folders = env::var_os("PATH").unwrap_or_default();
    // An absolute path replaces the folder that it is joined to.
    let mut places = env::split_paths(&folders).map(|folder| folder.join(&checker.program));
    match places.any(|path| path.is_file() && access(&path, Access::EXEC_OK).is_ok()) {
        true => Ok(()),
        false => Err(Error::NoChecker(checker.program.clone())),
    }
}

/// What is wrong with the run, if the checker finds anything.
pub fn run(
    checker: &Checker,
    hosts: &[HostId],
    evidence: &mut Evidence<'_>,
) -> Result<Option<String>> {
    let failed = |cause| Error::Checker { program: checker.program.clone(), cause };
    let outputs = copy_outputs(hosts, evidence).map_err(failed)?;
    let (mut child, said) = start(checker, outputs.path(), evidence).map_err(failed)?;
    let said = listen(said);
    let waited = wait(&child, checker, evidence);
    // It has not been reaped, so its group's id is still its own.
    kill_process_group(Pid::from_child(&child), Signal::KILL).ok();
    let status = child.wait().map_err(failed)?;
    waited?;
    if status.signal() == Some(Signal::KILL.as_raw()) {
        return Err(failed(io::Error::other("it was killed, perhaps for want of memory")));
    }
    Ok((!status.success()).then(|| {
        let said = said.recv_timeout(LAST_WORDS).unwrap_or_default();
        let said = String::from_utf8_lossy(&said);
        let lines = said.lines().take(SHOWN_LINES);
        lines.fold(status.to_string(), |text, line| text + "\n  " + &excerpt(line))
    }))
}

fn start(
    checker: &Checker,
    folder: &Path,
    evidence: &Evidence<'_>,
) -> io::Result<(Child, PipeReader)> {
    let (reader, writer) = io::pipe()?;
    let child = Command::new(&checker.program)
        .args(&checker.arguments)
        .current_dir(folder)
        .env("TIDELOCK_SEED", evidence.resolved.world().seed().to_string())
        .env("TIDELOCK_SCENARIO_FOLDER", &checker.scenario_folder)
        .stdin(Stdio::null())
        .stdout(writer.try_clone()?)
        .stderr(writer)
        .process_group(0)
        .spawn()?;
    Ok((child, reader))
}

/// Keeps the beginning, and drains the rest so that the checker never waits for us.
fn listen(mut output: PipeReader) -> mpsc::Receiver<Vec<u8>> {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let mut kept = Vec::new();
        (&mut output).take(KEPT_BYTES).read_to_end(&mut kept)?;
        sender.send(kept).ok();
        io::copy(&mut output, &mut io::sink())
    });
    receiver
}

fn wait(child: &Child, checker: &Checker, evidence: &mut Evidence<'_>) -> Result<()> {
    let started = Instant::now();
    let has_ended = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    while matches!(waitid(WaitId::Pid(Pid::from_child(child)), has_ended), Ok(None)) {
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
    Ok(())
}

/// Beside the run, where there was room for the original.
fn copy_outputs(hosts: &[HostId], evidence: &Evidence<'_>) -> io::Result<tempfile::TempDir> {
    let run = evidence.draft.path();
    let copy = tempfile::TempDir::with_prefix_in(".tidelock-", run.parent().unwrap_or(run))?;
    for &host in hosts {
        let name = evidence.resolved.world().name(host);
        copy_tree(&run.join(layout::HOSTS).join(name), &copy.path().join(name))?;
    }
    Ok(copy)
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
