//! What a process tells its standard error, as far as the verdict needs it and the trace lacks it.
//!
//! Python prints the same traceback whether or not the exception was handled. Only the stack shows
//! which it is: the interpreter reports an uncaught one after the program's code has returned.

use super::backtrace;
use crate::file::Output;
use crate::prelude::*;
use crate::task::HandledTraceback;
use crate::user::IoVec;

/// At least this much is kept of a standard error that leads elsewhere.
const LAST_WORDS_BYTES: usize = 32 << 10;
const TRACEBACK: &[u8] = b"Traceback (most recent call last):";
/// CPython's function that runs a whole module.
const RUNS_MODULE: &str = "PyEval_EvalCode";

/// The caller is about to write `text` to its standard error. If that is closed, or leads to `/dev/null`
/// or to a disk that is failing, the verdict must still learn of a defect that it reports.
pub fn note_error_text(kernel: &mut Kernel, fd: Fd, text: IoVec) {
    let mut bytes = vec![0; text.length.min(LAST_WORDS_BYTES as u64) as usize];
    let start = text.base.wrapping_add(text.length - bytes.len() as u64);
    if kernel.user.overhear(start, &mut bytes).is_err() {
        return;
    }
    follow_tracebacks(kernel, &bytes);
    if !kernel.usable_file(fd).is_ok_and(|file| kernel.files[file].is::<Output>()) {
        let words = &mut kernel.process().last_words;
        words.extend(bytes);
        if words.len() > 2 * LAST_WORDS_BYTES {
            words.drain(..words.len() - LAST_WORDS_BYTES);
        }
    }
}

fn follow_tracebacks(kernel: &mut Kernel, bytes: &[u8]) {
    if bytes.split(|&byte| byte == b'\n').any(|line| line.ends_with(TRACEBACK)) {
        let traceback = HandledTraceback { writer: kernel.tid(), has_waited: false };
        let is_handled = backtrace::is_within(kernel, RUNS_MODULE);
        kernel.process().handled_traceback = is_handled.then_some(traceback);
    }
}

/// A call that has blocked is returning.
pub fn note_wait(kernel: &mut Kernel) {
    let tid = kernel.tid();
    let process = kernel.tasks.process_mut(kernel.pid());
    if let Some(traceback) = process.and_then(|it| it.handled_traceback.as_mut()) {
        traceback.has_waited |= traceback.writer == tid;
    }
}
