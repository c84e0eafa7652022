//! A process makes one run at a time, so a command that makes several starts this program again for them, as `run-for ROLE`.
//! Such a child reads a line of JSON from stdin for each request, and writes one to stdout for each reply.

use std::io::{self, BufRead, Write};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use rustix::process::{Signal, set_parent_process_death_signal};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The hidden subcommand.
pub const COMMAND: &str = "run-for";

/// Returns the command for a child in this `role`, with pipes for its requests and its replies.
pub fn command(role: &str) -> Command {
    // This is still the same program after a rebuild has replaced the file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("tidelock").args([COMMAND, role]).stdin(Stdio::piped()).stdout(Stdio::piped());
    command
}

/// Starts a child that gets only this one `request`.
pub fn start(mut command: Command, request: &impl Serialize) -> io::Result<std::process::Child> {
    let (line, mut child) = (line_of(request)?, command.spawn()?);
    // If the child has died already, its status says more than this error would.
    child.stdin.take().expect("`command` has piped it").write_all(&line).ok();
    Ok(child)
}

pub fn line_of(message: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    Ok(line)
}

/// Returns this child's requests. From now on it is sent `signal` when the thread that started it ends.
pub fn requests<T: DeserializeOwned>(
    signal: Signal,
) -> io::Result<impl Iterator<Item = io::Result<T>>> {
    set_parent_process_death_signal(Some(signal))?;
    Ok(io::stdin().lock().lines().map(|line| Ok(serde_json::from_str(&line?)?)))
}

/// Returns the request of a child that [`start`] has started. It may tidy up if its parent ends first.
pub fn only_request<T: DeserializeOwned>() -> io::Result<T> {
    requests(Signal::TERM)?.next().unwrap_or(Err(io::ErrorKind::UnexpectedEof.into()))
}

pub fn reply(message: &impl Serialize) -> io::Result<()> {
    io::stdout().write_all(&line_of(message)?)
}
