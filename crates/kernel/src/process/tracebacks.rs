//! Python's tracebacks for what a program has not caught, but a library has. A framework that prints what a
//! handler has raised, and goes on, has no words in common with any other. But a traceback begins
//! at the frame that caught it, and the paths tell whose code that is.

use tidelock_protocol::record::Event;

use super::{authors, python_classes};
use crate::filesystem::sources;
use crate::prelude::*;
use crate::task::{PrintedChain, Stage};

const TRACEBACK: &str = "Traceback (most recent call last):";
const LINKS: [&str; 2] = ["During handling of the above ", "The above exception was the direct "];
const MAX_CHAIN_BYTES: usize = 64 << 10;
/// These functions catch an exception only to hand it to the program, as a job's result or to a handler.
const CARRIERS: [(&str, &str); 10] = [
    ("/concurrent/futures/thread.py", "run"),
    ("/concurrent/futures/process.py", "_process_worker"),
    ("/multiprocessing/pool.py", "worker"),
    ("/multiprocessing/managers.py", "serve_client"),
    ("/flask/app.py", "full_dispatch_request"),
    ("/starlette/_exception_handler.py", "wrapped_app"),
    ("/django/core/handlers/base.py", "_get_response"),
    ("/rest_framework/views.py", "dispatch"),
    ("/tenacity/__init__.py", "__call__"),
    // What passes this ends the program, and is judged with its exit.
    ("", "<module>"),
];

/// The caller prints `text`, which may be any part of a traceback. The trace may have it as a report already.
pub fn follow(kernel: &mut Kernel, text: &str, is_reported: bool) {
    if !kernel.spaces.memory_here().is_python
        || kernel.thread().printed_chain.is_none() && !text.contains(TRACEBACK)
    {
        return;
    }
    let mut chain = kernel.thread().printed_chain.take().unwrap_or_default();
    // A log in JSON has a whole traceback in one string.
    let is_escaped = text.split(TRACEBACK).skip(1).any(|it| it.starts_with("\\n"));
    let unescaped = is_escaped.then(|| text.replace("\\n", "\n").replace("\\\"", "\""));
    let mut is_due = false;
    for part in unescaped.as_deref().unwrap_or(text).split_inclusive('\n') {
        chain.line.push_str(part);
        if !part.ends_with('\n') {
            break;
        }
        let line = core::mem::take(&mut chain.line);
        let begins = line.trim_end().ends_with(TRACEBACK);
        chain.stage = match chain.stage {
            Stage::Linked if begins => Stage::Frames(chain.text.len()),
            Stage::Frames(start) if !begins && !line.starts_with(' ') => {
                python_classes::on_exception(kernel, &line);
                is_due = !is_reported && has_escaped(kernel, &chain.text[start..]);
                Stage::Ended
            }
            Stage::Ended if LINKS.iter().any(|it| line.starts_with(it)) => {
                is_due = false;
                Stage::Linked
            }
            stage @ Stage::Frames(_) if !begins => stage,
            stage if line.trim().is_empty() => stage,
            _ => {
                report(kernel, &chain, core::mem::take(&mut is_due));
                chain.text.clear();
                if begins { Stage::Frames(0) } else { Stage::Over }
            }
        };
        chain.text.push_str(&line);
    }
    report(kernel, &chain, is_due);
    if chain.stage != Stage::Over && chain.text.len() + chain.line.len() < MAX_CHAIN_BYTES
        || chain.line.ends_with(TRACEBACK)
    {
        kernel.thread().printed_chain = Some(chain);
    }
}

fn report(kernel: &mut Kernel, chain: &PrintedChain, is_due: bool) {
    if is_due && authors::has_own_stack(kernel, &chain.text) {
        let (process, since) = (kernel.pid().0, kernel.now);
        let (follows_disk_error, bytes) = (kernel.may_give_up(), chain.text.as_bytes());
        sources::on_output(kernel, bytes);
        kernel.record_event(Event::Uncaught { process, since, follows_disk_error, bytes });
    }
}

/// Whether a frame is in a function of a program that was given with `-c`. Text that a library has evaluated is called
/// `<string>` too, but shows as a top level, a comprehension, or a special method such as `dataclasses` makes.
fn has_inline_function(kernel: &mut Kernel, traceback: &str) -> bool {
    const GENERATED: &str = "init repr hash eq lt le gt ge setattr delattr";
    let memory = kernel.spaces.memory_here();
    let frames = traceback.lines().filter(|it| it.contains("File \"<string>\""));
    let mut functions = frames.filter_map(|it| Some(it.rsplit_once(", in ")?.1));
    memory.has_inline_program
        && functions.any(|name| {
            match name.strip_prefix("__").and_then(|it| it.strip_suffix("__")) {
                Some(it) if GENERATED.split(' ').any(|known| known == it) => {
                    memory.was_started_with(format!("{name}(").as_bytes())
                }
                _ => !name.starts_with('<') || name == "<lambda>",
            }
        })
}

/// Whether the exception has left the code that a library had called, with no handler of that code's to stop it.
fn has_escaped(kernel: &mut Kernel, traceback: &str) -> bool {
    let mut frames = sources::frames(traceback);
    let Some((catcher, line)) = frames.next() else { return false };
    let function = traceback.lines().find_map(|it| it.split_once(", in ")).unwrap_or_default().1;
    let is_inline = has_inline_function(kernel, traceback);
    let has_owner = |path: &str| !path.starts_with('<') || is_inline && path == "<string>";
    !CARRIERS.iter().any(|it| catcher.ends_with(it.0) && function == it.1)
        && frames.any(|(it, _)| has_owner(it) && sources::owner(it) > sources::owner(catcher))
        // Else that is only where a task began, whose result the program has printed.
        && sources::catches_all(kernel, catcher, line)
}
