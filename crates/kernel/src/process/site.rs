//! Where a process is in its program when it exits, so that two bugs with one exit status can be told
//! apart. A script's stack is the same everywhere, so the command that it has just run counts too.

use tidelock_protocol::record::{Event, innermost_frames};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::backtrace;
use crate::prelude::*;

/// A child that ended longer ago than this says nothing of where its parent is.
const RECENT: Span = Span::from_millis(10);

/// Numbers are left out, since they differ from run to run.
pub fn hash_command(arguments: &[Vec<u8>]) -> u64 {
    let words = arguments.iter().flat_map(|it| it.split(|byte| !byte.is_ascii_alphanumeric()));
    let words = words.filter(|word| !word.is_empty() && !word.iter().any(u8::is_ascii_digit));
    words.fold(0, |hash, word| xxh3_64_with_seed(word, hash))
}

/// The caller's process is ending.
pub fn on_end(kernel: &mut Kernel, has_failed: bool) {
    let (pid, now) = (kernel.pid(), kernel.now);
    let process = kernel.process();
    let childs = process.last_child.filter(|&(at, _)| now <= at + RECENT).map(|it| it.1);
    // A subshell stands for its own last command.
    let (command, parent) = (process.command.or(childs), process.guardian());
    if let Some((command, parent)) = command.zip(kernel.tasks.process_mut(parent)) {
        parent.last_child = Some((now, command));
    }
    if has_failed && kernel.place_in_plan(pid).is_some() {
        let add = |hash, frame: &str| xxh3_64_with_seed(frame.as_bytes(), hash);
        let hash = innermost_frames(&backtrace::capture(kernel)).fold(childs.unwrap_or(0), add);
        kernel.record_event(Event::ExitSite { process: pid.0, hash: hash as u16 });
    }
}
