//! Starts the programs that fetch images.

use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use rustix::io::Errno;
use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};

/// Returns a command that reads nothing, and is killed if the calling thread ends first.
#[allow(unsafe_code)]
pub fn helper(program: &str) -> Command {
    let (mut command, parent) = (Command::new(program), getpid());
    let die_with_parent = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(parent) { Ok(()) } else { Err(Errno::SRCH.into()) }
    };
    // SAFETY: the closure makes two syscalls, which touch no memory.
    unsafe { command.stdin(Stdio::null()).pre_exec(die_with_parent) };
    command
}
