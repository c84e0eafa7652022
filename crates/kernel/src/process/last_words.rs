//! What a process tells its standard error, as far as the verdict needs it and the trace lacks it.
//!
//! Python prints the same traceback whether or not the exception was handled. Only the stack shows
//! which it is: the interpreter reports an uncaught one after the program's code has returned. A write that
//! only empties a buffer shows neither where nor when its traceback was printed.

use tidelock_protocol::record::{Event, Status};

use super::authors::{self, Report, contains};
use super::{backtrace, parting, python_classes, script_stacks, tracebacks};
use crate::file::Output;
use crate::filesystem::sources;
use crate::memory::long_texts;
use crate::prelude::*;
use crate::socket::Socket;
use crate::task::{Traceback, Uncaught};
use crate::user::IoVec;

pub const STDERR: Fd = Fd(2);
/// At least this much is kept of a standard error that leads elsewhere.
const LAST_WORDS_BYTES: usize = 32 << 10;
const LOG_HEAD_BYTES: usize = 32;
const TRACEBACK: &[u8] = b"Traceback (most recent call last):";
/// Stands for the report of a Python that has nowhere to print it. The verdict knows the name.
const UNPRINTED: &[u8] = b"UnprintedError: some exception ended Python, whose stderr was closed";
/// How a report begins of what has ended a thread of Python or Java, of a panic in Rust, and of a sanitizer.
const HEADLINES: [&[u8]; 4] =
    [b"Exception in thread ", b"thread '", b"SUMMARY: ", b"WARNING: DATA RACE"];
/// Python says so of an exception that it can't raise, as in a finalizer.
const IGNORED: &[u8] = b"Exception ignored ";
/// These may follow something else in the first line, such as a logger's prefix.
const MARKS: [&[u8]; 11] = [
    // GCC's UndefinedBehaviorSanitizer, and `assert` in glibc, whose abort a handler may catch.
    b": runtime error: ",
    b": Assertion `",
    // What has ended a task, a callback or a request in the libraries of Python and Go.
    b" exception was never retrieved",
    b"Exception in callback ",
    b"Unhandled exception in event loop",
    b"Unhandled exception in client_connected_cb",
    b"Unhandled exception in thread started by",
    b"Fatal error: protocol.",
    b"Exception occurred during processing of request",
    IGNORED,
    b": panic serving ",
];
/// Ends a report of Python's `socketserver`.
const SOCKETSERVERS_RULE: &[u8] = &[b'-'; 40];
/// CPython's function that runs a whole module.
const RUNS_MODULE: &str = "PyEval_EvalCode";
/// The one that runs any Python code, such as a `sys.excepthook`.
const RUNS_CODE: &str = "_PyEval_EvalFrameDefault";
/// The one that runs exit handlers, and empties the buffers.
const FINALIZES: &str = "Py_FinalizeEx";
/// The one that carries out a `sys.exit`.
const EXITS: &str = "Py_Exit";
/// The one that reports an uncaught exception, in Python 3.8 and later.
const DISPLAYS: &str = "_PyErr_Display";

/// The caller is about to write `texts`, which may be a report of a defect. The verdict must learn of that, also if
/// its standard error is closed, leads to `/dev/null` or to a disk that is failing, or is another descriptor.
///
/// Their end is heard in any case, but otherwise only what the call can move. The rest will be offered again.
pub fn note_error_texts(kernel: &mut Kernel, fd: Fd, texts: &[IoVec]) {
    let mut left = texts.iter().fold(0_u64, |sum, it| sum.saturating_add(it.length));
    let mut room = if left > LAST_WORDS_BYTES as u64 { max_bytes_moved(kernel, fd) } else { left };
    for &text in texts {
        left = left.saturating_sub(text.length);
        if room > 0 || left < LAST_WORDS_BYTES as u64 {
            note_error_text(kernel, fd, text, room);
        }
        room = room.saturating_sub(text.length);
    }
}

fn has_blocked(kernel: &mut Kernel) -> bool {
    kernel.context().call().is_some_and(|it| it.has_blocked)
}

/// A write that will wait is heard whole at its first attempt, and so needn't be at the later ones.
fn max_bytes_moved(kernel: &mut Kernel, fd: Fd) -> u64 {
    let is_again = has_blocked(kernel);
    let file = kernel.usable_file(fd).ok().map(|it| &kernel.files[it]);
    let partial = file.filter(|it| is_again || it.is_nonblocking());
    partial.and_then(|it| it.object.max_write_bytes()).unwrap_or(Buffer::MAX_BYTES) as u64
}

fn note_error_text(kernel: &mut Kernel, fd: Fd, mut text: IoVec, room: u64) {
    if text.length > LAST_WORDS_BYTES as u64 {
        text = note_all_but_end(kernel, fd, text, room);
    }
    let length = text.length.min(LAST_WORDS_BYTES as u64) as usize;
    let start = text.base.wrapping_add(text.length - length as u64);
    let is_heard = is_stderr(kernel, fd) || is_text(kernel, start, length);
    if !is_heard && is_accepted(kernel, fd) != Some(false) {
        return;
    }
    let mut bytes = vec![0; length];
    match kernel.user.overhear(start, &mut bytes) {
        Ok(()) if is_heard => {
            // The headers of HTTP are text, though its body may be packed.
            if is_accepted(kernel, fd) == Some(false) && str::from_utf8(&bytes).is_err() {
                parting::note_message(kernel, bytes.clone());
            }
            note_text(kernel, fd, bytes);
        }
        Ok(()) => parting::note_message(kernel, bytes),
        Err(_) => {}
    }
}

/// Hears `room` bytes of a long `text` piece by piece, unless it is for a socket. Returns what is left.
fn note_all_but_end(kernel: &mut Kernel, fd: Fd, mut text: IoVec, room: u64) -> IoVec {
    if has_blocked(kernel) || is_accepted(kernel, fd).is_some() {
        return text;
    }
    let end = text.base.saturating_add(room);
    while text.length > long_texts::PIECE_BYTES as u64 && text.base < end {
        // Nothing is written from beyond a bad page.
        if kernel.user.overhear(text.base, &mut [0]).is_err() {
            break;
        }
        let mut length = long_texts::PIECE_BYTES;
        if is_stderr(kernel, fd) || is_text(kernel, text.base, length) {
            let mut bytes = vec![0; length];
            if kernel.user.overhear(text.base, &mut bytes).is_err() {
                break;
            }
            length = long_texts::end_of(&bytes);
            bytes.truncate(length);
            note_text(kernel, fd, bytes);
        }
        text = IoVec {
            base: text.base.saturating_add(length as u64),
            length: text.length - length as u64,
        };
    }
    text
}

/// The caller is about to send `message`. One for syslog or journald is a line of its log. Any other may be a call
/// or a reply, in which a correct program passes on a failure.
pub fn note_message(kernel: &mut Kernel, fd: Fd, message: &Buffer) {
    let head = overhear(kernel, message, LOG_HEAD_BYTES);
    if is_for_syslog(&head) || is_for_journald(&head) {
        let mut line = overhear(kernel, message, LAST_WORDS_BYTES);
        line.pop_if(|it| *it == 0);
        line.pop_if(|it| *it == b'\n');
        line.push(b'\n');
        note_text(kernel, fd, line);
    } else if is_accepted(kernel, fd) == Some(false) {
        parting::note_message(kernel, overhear(kernel, message, LAST_WORDS_BYTES));
    }
}

/// The first bytes of `message`, or none if they can't be read.
fn overhear(kernel: &Kernel, message: &Buffer, limit: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    for range in message.ranges() {
        let start = bytes.len();
        bytes.resize(start + (range.length as usize).min(limit - start), 0);
        if bytes.len() > start && kernel.user.overhear(range.base, &mut bytes[start..]).is_err() {
            return Vec::new();
        }
    }
    bytes
}

/// Such a message begins with its priority, as in `<11>`. On a stream its length may come before that.
fn is_for_syslog(head: &[u8]) -> bool {
    fn after_number(bytes: &[u8], end: u8) -> Option<&[u8]> {
        let digits = bytes.iter().position(|it| !it.is_ascii_digit())?;
        (digits > 0 && bytes[digits] == end).then(|| &bytes[digits + 1..])
    }
    let head = after_number(head, b' ').unwrap_or(head);
    head.strip_prefix(b"<").is_some_and(|it| after_number(it, b'>').is_some())
}

/// Such a message is a list of fields, and begins with one of these.
fn is_for_journald(head: &[u8]) -> bool {
    let name = head.split(|it| b"=\n".contains(it)).next().unwrap_or_default();
    ["MESSAGE", "PRIORITY", "SYSLOG_IDENTIFIER", "CODE_FILE"].iter().any(|it| it.as_bytes() == name)
}

fn is_stderr(kernel: &mut Kernel, fd: Fd) -> bool {
    fd == STDERR || kernel.thread().other_stderr == Some(fd)
}

fn note_text(kernel: &mut Kernel, fd: Fd, bytes: Vec<u8>) {
    sources::hash_text(kernel, &bytes);
    let text = String::from_utf8_lossy(&bytes);
    // That is how syslog keeps a message on one line.
    if text.contains("#012") {
        return note_text(kernel, fd, text.replace("#012", "\n").replace("#011", "\t").into());
    }
    script_stacks::note_quotes(kernel, &text);
    let report = authors::own_report(kernel, &text);
    if !is_stderr(kernel, fd) {
        if report == Some(Report::Begun) || is_pythons_stderr(kernel, &bytes) {
            kernel.thread().other_stderr = Some(fd);
        } else if report.is_none() {
            // A server that tells its client of a failure has handled that.
            if is_accepted(kernel, fd) == Some(true) {
                return;
            }
            let own = script_stacks::without_strangers(kernel, &text);
            let bytes = own.map_or(bytes, String::into_bytes);
            let text = String::from_utf8_lossy(&bytes);
            let has_stack = authors::has_own_stack(kernel, &text);
            tracebacks::follow(kernel, &text, is_marked(first_line(&bytes)));
            if has_stack {
                note_logged(kernel, fd, &bytes);
            } else if let Some(stack) = authors::javas_stack(kernel, &text) {
                note_logged(kernel, fd, stack.as_bytes());
            }
            if kernel.spaces.memory_here().is_python
                && (has_stack || text.contains("Error") && !text.trim_end().contains('\n'))
                && !is_in_trace(kernel, fd)
            {
                parting::note_log(kernel, bytes);
            }
            return;
        }
    }
    follow_tracebacks(kernel, &bytes);
    let begins = begin_if_uncaught(kernel, &bytes, report);
    let is_reported = kernel.thread().uncaught.is_some();
    tracebacks::follow(kernel, &text, is_reported);
    follow_uncaught(kernel, &bytes, begins);
    if !is_in_trace(kernel, fd) {
        sources::on_output(kernel, &bytes);
        let words = &mut kernel.process().last_words;
        words.extend(bytes);
        if words.len() > 2 * LAST_WORDS_BYTES {
            words.drain(..words.len() - LAST_WORDS_BYTES);
        }
    }
}

fn is_in_trace(kernel: &mut Kernel, fd: Fd) -> bool {
    kernel.usable_file(fd).is_ok_and(|file| kernel.files[file].is::<Output>())
}

/// `None` if it is no socket.
fn is_accepted(kernel: &mut Kernel, fd: Fd) -> Option<bool> {
    let socket =
        kernel.usable_file(fd).ok().and_then(|file| kernel.files[file].object_as::<Socket>());
    socket.map(|it| it.is_accepted)
}

/// The caller logs a stack of its own on `fd`, which is not its standard error.
fn note_logged(kernel: &mut Kernel, fd: Fd, bytes: &[u8]) {
    let (process, since, follows_disk_error) = (kernel.pid().0, kernel.now, kernel.may_give_up());
    if !is_in_trace(kernel, fd) {
        sources::on_output(kernel, bytes);
        kernel.record_event(Event::LoggedStack { process, bytes });
    }
    if is_marked(first_line(bytes)) {
        kernel.record_event(Event::Uncaught { process, since, follows_disk_error, bytes });
    }
}

/// A forked child answers for its parent's mappings only if it fails.
fn search_mapped_logs(kernel: &mut Kernel, status: Status) {
    let has_failed = status.is_crash() || matches!(status, Status::Exited(1..));
    for log in kernel.spaces.memory_here().mapped_logs.clone().values() {
        if has_failed || status == Status::Exited(0) && log.mapper == kernel.pid() {
            log.for_each_new_stack(kernel, note_mapped);
        }
    }
}

fn note_mapped(kernel: &mut Kernel, text: &str) {
    sources::hash_text(kernel, text.as_bytes());
    let text = text.replace("#012", "\n").replace("#011", "\t");
    let text = script_stacks::without_strangers(kernel, &text).unwrap_or(text);
    if authors::has_any_own(kernel, &text) {
        let (process, bytes) = (kernel.pid().0, text.as_bytes());
        sources::on_output(kernel, bytes);
        python_classes::on_stacks(kernel, &text);
        kernel.record_event(Event::LoggedStack { process, bytes });
    }
}

fn first_line(bytes: &[u8]) -> &[u8] {
    bytes.trim_ascii_start().split(|&byte| byte == b'\n').next().unwrap_or_default()
}

fn is_marked(line: &[u8]) -> bool {
    MARKS.iter().any(|it| contains(line, it))
}

/// Most other data shows in its first bytes that it is no text, which spares us from searching it.
fn is_text(kernel: &Kernel, start: u64, length: usize) -> bool {
    let head = &mut [0; 32][..length.min(32)];
    kernel.user.overhear(start, head).is_ok()
        && head.iter().all(|it| *it >= b' ' || b"\t\n\r\x1b".contains(it))
}

/// Whether Python writes these `bytes` to `sys.stderr` for an uncaught exception, or a `sys.excepthook` does.
fn is_pythons_stderr(kernel: &mut Kernel, bytes: &[u8]) -> bool {
    if !kernel.spaces.memory_here().is_python || !contains(bytes, TRACEBACK) {
        return false;
    }
    let is_main = kernel.tid().0 == kernel.pid().0;
    let mut is_within = |function| backtrace::is_within(kernel, function);
    if is_within(DISPLAYS) {
        kernel.thread().uncaught = None;
        if !is_main {
            begin_uncaught(kernel, false);
        }
        return true;
    }
    is_main && !is_within(RUNS_MODULE) && is_within(RUNS_CODE) && !is_within(FINALIZES)
}

fn follow_tracebacks(kernel: &mut Kernel, bytes: &[u8]) {
    let lines = || bytes.rsplit(|&byte| byte == b'\n').filter(|line| !line.is_empty());
    let Some(later_lines) = lines().position(|line| line.ends_with(TRACEBACK)) else { return };
    let is_last = lines().take(later_lines).filter(|line| line[0] != b' ').count() <= 1;
    let is_main = kernel.tid().0 == kernel.pid().0;
    let mut is_within = |function| backtrace::is_within(kernel, function);
    let traceback = if !is_main {
        None
    } else if is_within(RUNS_MODULE) {
        is_last.then_some(Traceback::Handled)
    } else {
        let is_fresh = later_lines == 0
            || is_within(DISPLAYS)
            || is_last && is_within(RUNS_CODE) && !is_within(FINALIZES);
        is_fresh.then_some(Traceback::Uncaught)
    };
    kernel.process().traceback = traceback;
}

fn begin_uncaught(kernel: &mut Kernel, has_no_chain: bool) {
    kernel.thread().uncaught =
        Some(Uncaught { since: kernel.now, room: LAST_WORDS_BYTES, has_no_chain });
}

/// A failure that ends only a thread, or nothing, leaves no exit to be judged by.
fn begin_if_uncaught(kernel: &mut Kernel, bytes: &[u8], report: Option<Report>) -> bool {
    let line = first_line(bytes);
    let begins = report.is_some()
        || HEADLINES.iter().any(|it| line.starts_with(it))
        || is_marked(line)
        || line == TRACEBACK
            && kernel.thread().uncaught.is_none()
            && kernel.process().traceback == Some(Traceback::Uncaught)
            && backtrace::is_within(kernel, DISPLAYS)
            && !backtrace::is_within(kernel, FINALIZES);
    if begins {
        begin_uncaught(kernel, contains(line, IGNORED));
    }
    begins
}

fn follow_uncaught(kernel: &mut Kernel, bytes: &[u8], begins: bool) {
    let line = first_line(bytes);
    if let Some(uncaught @ Uncaught { since, room, has_no_chain }) = kernel.thread().uncaught.take()
    {
        // A thread that runs on may later print exceptions that it has handled.
        let is_exception = !begins
            && bytes.first().is_some_and(u8::is_ascii_alphabetic)
            && bytes.ends_with(b"\n")
            && line != TRACEBACK;
        if has_no_chain && is_exception && contains(bytes, TRACEBACK) {
            return;
        }
        let is_whole = is_marked(line) && contains(bytes, TRACEBACK)
            || line == SOCKETSERVERS_RULE
            || has_no_chain && is_exception;
        let room = room.checked_sub(bytes.len()).filter(|_| !is_whole);
        kernel.thread().uncaught = room.map(|room| Uncaught { room, ..uncaught });
        let (process, follows_disk_error) = (kernel.pid().0, kernel.may_give_up());
        kernel.record_event(Event::Uncaught { process, since, follows_disk_error, bytes });
    }
}

/// The caller is exiting. A Python that began with no standard error prints no uncaught exception, but only
/// for one does it return 1 from `main`.
pub fn note_exit(kernel: &mut Kernel, status: Status) {
    search_mapped_logs(kernel, status);
    for stack in authors::take_proven_stacks(kernel) {
        let (process, bytes) = (kernel.pid().0, stack.as_bytes());
        kernel.record_event(Event::LoggedStack { process, bytes });
    }
    if status.is_crash() || matches!(status, Status::Exited(1..)) {
        parting::record(kernel);
    }
    let process = kernel.process();
    if status == Status::Exited(1)
        && process.lacks_stderr
        && process.traceback.is_none()
        && kernel.spaces.memory_here().is_python
        && ![EXITS, RUNS_CODE].into_iter().any(|it| backtrace::is_within(kernel, it))
    {
        let process = kernel.pid().0;
        kernel.record_event(Event::LastWords { process, bytes: UNPRINTED });
    }
}

/// A call that has blocked is returning.
pub fn note_wait(kernel: &mut Kernel) {
    let (pid, tid) = (kernel.pid(), kernel.tid());
    if let Some(process) = kernel.tasks.process_mut(pid).filter(|_| tid.0 == pid.0) {
        process.traceback.take_if(|it| *it == Traceback::Handled);
    }
}
