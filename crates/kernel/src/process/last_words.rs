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
/// CPython's functions that run a whole module, and that end the line of a message for `sys.exit`.
const RUNS_MODULE: &str = "PyEval_EvalCode";
const ENDS_MESSAGE: &str = "PySys_WriteStderr";
/// A message that comes sooner than this after a traceback may well be its handler's, after a cleanup.
const CLEANUP_TIME: Span = Span::from_secs(1);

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
    let (writer, at) = (kernel.tid(), kernel.now);
    if bytes.split(|&byte| byte == b'\n').any(|line| line.ends_with(TRACEBACK)) {
        kernel.process().handled_traceback =
            backtrace::return_into(kernel, RUNS_MODULE).map(|return_slot| HandledTraceback {
                writer,
                at,
                return_slot,
                has_waited: false,
                has_other_reason: false,
            });
    } else if let Some(traceback) = kernel.process().handled_traceback
        && (traceback.writer == writer && traceback.has_waited && at > traceback.at + CLEANUP_TIME)
        && has_returned(kernel, traceback.return_slot)
        && backtrace::return_into(kernel, ENDS_MESSAGE).is_some()
    {
        kernel.process().handled_traceback =
            Some(HandledTraceback { has_other_reason: true, ..traceback });
    }
}

fn has_returned(kernel: &Kernel, (slot, address): (u64, u64)) -> bool {
    let mut word = [0; 8];
    kernel.user.overhear(slot, &mut word).is_ok() && u64::from_le_bytes(word) != address
}

/// A call that has blocked is returning.
pub fn note_wait(kernel: &mut Kernel) {
    let tid = kernel.tid();
    let process = kernel.tasks.process_mut(kernel.pid());
    if let Some(traceback) = process.and_then(|it| it.handled_traceback.as_mut()) {
        traceback.has_waited |= traceback.writer == tid;
    }
}
