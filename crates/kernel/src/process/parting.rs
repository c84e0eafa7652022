//! What a process says just before it fails, in a way that would be harmless if it served on. A worker sends
//! the stack of a failed job with the same calls as a dying server sends its own, and only what follows differs.

use syscalls::Sysno;
use tidelock_protocol::record::{Event, Returned};

use super::packed::{self, Streams};
use super::{authors, python_classes, script_stacks};
use crate::filesystem::sources;
use crate::memory::long_texts;
use crate::prelude::*;
use crate::socket::Socket;
use crate::task::{Parting, Traceback};

/// How long a process may take to deliver its report, and to clean up.
const AFTER_MESSAGE: Span = Span::from_secs(10);
/// Servers log bad input all the time, so its handler must be plainly on its way out, and deal with no peer.
const AFTER_LOG: Span = Span::from_millis(500);
/// A lock, or the timer of a runtime, is waited for in turns up to this long. A longer wait is for an event.
const MAX_TURN: Span = Span::from_millis(1500);
const MAX_TEXTS: usize = 8;
/// A shorter message has no stack, but may end a packed one.
const MIN_MESSAGE_BYTES: usize = 32;
/// Strings of Python's pickle are sought only in so much of a message, since they can overlap.
const MAX_PICKLE_BYTES: usize = 32 << 10;

/// The caller sends `message` on a socket that it has not accepted. It is searched only if the process fails.
pub fn note_message(kernel: &mut Kernel, message: Vec<u8>) {
    sources::hash_text(kernel, &message);
    let parting = &mut kernel.process().parting;
    if core::mem::take(&mut parting.has_waited)
        && !packed::lack_chunks(parting.messages.iter().map(|it| &it.1[..]))
    {
        parting.messages.clear();
        parting.logs.clear();
    }
    if is_long(&message)
        || packed::is_chunk(&message)
        || parting.messages.back().is_some_and(|it| is_long(&it.1))
    {
        let until = kernel.now + AFTER_MESSAGE;
        hold(&mut kernel.process().parting.messages, until, message);
    }
}

/// The caller logs an exception to a file of its own.
pub fn note_log(kernel: &mut Kernel, text: Vec<u8>) {
    let until = kernel.now + AFTER_LOG;
    let parting = &mut kernel.process().parting;
    parting.has_waited &= !parting.messages.is_empty();
    hold(&mut parting.logs, until, text);
}

fn hold(texts: &mut VecDeque<(Instant, Vec<u8>)>, until: Instant, text: Vec<u8>) {
    texts.push_back((until, text));
    while texts.len() > 2 * MAX_TEXTS
        || texts.iter().filter(|it| is_long(&it.1)).count() > MAX_TEXTS
    {
        texts.pop_front();
    }
}

fn is_long(message: &[u8]) -> bool {
    message.len() >= MIN_MESSAGE_BYTES
}

/// A call is returning, perhaps after a `wait`. A process that has turned to a peer in vain has another reason to fail.
#[inline]
pub fn note_return(
    kernel: &mut Kernel,
    call: Option<Sysno>,
    fd: Fd,
    wait: Option<Span>,
    result: Returned,
) {
    use Sysno::*;
    let pid = kernel.pid();
    let is_idle = |it: &Parting| it.messages.is_empty() && it.logs.is_empty();
    if kernel.tasks.process_mut(pid).is_none_or(|it| is_idle(&it.parting)) {
        return;
    }
    let (waited, is_accepted) = (wait.is_some(), is_accepted(kernel, fd));
    let receives = matches!(call, Some(recvfrom | recvmsg | read | readv)) && is_accepted.is_some();
    // With no descriptors it only sleeps.
    let has_polled = waited
        && (matches!(call, Some(poll | ppoll | epoll_wait | epoll_pwait | epoll_pwait2))
            || matches!(call, Some(select | pselect6)) && fd.0 > 0);
    let is_vain = match (result, call) {
        (Returned::Errno(_), Some(futex)) => wait > Some(MAX_TURN),
        (Returned::Errno(_), Some(connect)) => true,
        (Returned::Errno(number), _) => waited || is_about_peer(Errno::new(number.into())),
        (Returned::Value(0), _) => has_polled || receives && is_accepted == Some(false),
        _ => false,
    };
    if waited || is_vain {
        note_wait(kernel, pid, is_vain);
    }
    let replies =
        matches!(call, Some(sendto | sendmsg | write | writev)) && is_accepted == Some(true);
    if (has_polled || receives || replies || matches!(call, Some(connect | accept | accept4)))
        && let Some(process) = kernel.tasks.process_mut(pid)
    {
        process.parting.logs.clear();
    }
}

pub fn note_wait(kernel: &mut Kernel, pid: Pid, is_vain: bool) {
    if let Some(process) = kernel.tasks.process_mut(pid) {
        process.parting.has_waited = true;
        if is_vain {
            process.parting.messages.clear();
            process.parting.logs.clear();
        }
    }
}

pub fn is_about_peer(errno: Errno) -> bool {
    matches!(
        errno,
        Errno::ECONNREFUSED
            | Errno::ECONNRESET
            | Errno::EPIPE
            | Errno::ETIMEDOUT
            | Errno::EHOSTUNREACH
            | Errno::ENETUNREACH
            | Errno::EINPROGRESS
    )
}

/// `None` if it is no socket. The descriptor is looked up beside the call, which may be over.
fn is_accepted(kernel: &mut Kernel, fd: Fd) -> Option<bool> {
    let pid = kernel.pid();
    let file = kernel.tasks.process_mut(pid).and_then(|it| Some(it.descriptors.get(fd).ok()?.file));
    file.and_then(|it| kernel.files[it].object_as::<Socket>()).map(|it| it.is_accepted)
}

/// The caller's process is failing. An uncaught exception shows why, with all that has led to it.
pub fn record(kernel: &mut Kernel) {
    if kernel.process().traceback == Some(Traceback::Uncaught) {
        return;
    }
    let (parting, process) = (core::mem::take(&mut kernel.process().parting), kernel.pid().0);
    let now = kernel.now;
    let recent = |texts: VecDeque<_>| {
        texts.into_iter().filter_map(move |(until, text)| (now <= until).then_some(text))
    };
    for bytes in recent(parting.logs) {
        kernel.record_event(Event::PartingWords { process, bytes: &bytes });
    }
    let messages = Vec::from_iter(recent(parting.messages));
    let streams = Streams::in_messages(messages.iter().map(Vec::as_slice));
    for message in messages.into_iter().chain(streams.unpack()) {
        for text in texts_in(&message) {
            for text in core::iter::once(text).chain(sentrys_exception(text).as_deref()) {
                record_if_own(kernel, text);
            }
        }
    }
}

fn record_if_own(kernel: &mut Kernel, text: &str) {
    let own = script_stacks::without_strangers(kernel, text);
    let text = own.as_deref().unwrap_or(text);
    if authors::has_any_own(kernel, text) {
        python_classes::on_stacks(kernel, text);
        for bytes in long_texts::pieces(text.as_bytes()) {
            kernel.record_event(Event::PartingWords { process: kernel.pid().0, bytes });
        }
    }
}

/// An event for Sentry has no traceback, but its parts as JSON. This makes one of the last exception,
/// which the others have led to.
fn sentrys_exception(event: &str) -> Option<String> {
    fn values<'a>(json: &'a str, key: &'a str) -> impl Iterator<Item = &'a str> {
        json.split(key)
            .skip(1)
            .filter_map(|it| it.trim_start().strip_prefix('"')?.split(['"', '\\']).next())
    }
    let exceptions = event.split_once("\"exception\":")?.1.split("\"threads\":").next()?;
    let (head, frames) = exceptions.rsplit_once("\"stacktrace\":")?;
    let key = ["\"abs_path\":", "\"filename\":"].into_iter().find(|it| frames.contains(it))?;
    let lines = frames.split("\"lineno\":").skip(1);
    let lines = lines.filter_map(|it| it.trim_start().split([',', '}']).next());
    let mut text = String::from("Traceback (most recent call last):\n");
    text.extend(
        values(frames, key)
            .zip(lines)
            .map(|(path, line)| format!("  File \"{path}\", line {line}\n")),
    );
    let (kind, message) = (values(head, "\"type\":").last()?, values(head, "\"value\":").last()?);
    Some(format!("{text}{kind}: {message}\n"))
}

/// The runs of text in a message of any format. Python's pickle has letters after a string, but
/// `X` and the length before it.
fn texts_in(message: &[u8]) -> Vec<&str> {
    let head = &message[..message.len().min(MAX_PICKLE_BYTES)];
    let pickled = (0..head.len()).filter_map(|at| {
        let (length, rest) = head[at..].strip_prefix(b"X")?.split_first_chunk()?;
        rest.get(..u32::from_le_bytes(*length) as usize)
    });
    let runs = pickled
        .chain([message])
        .flat_map(<[u8]>::utf8_chunks)
        .flat_map(|chunk| chunk.valid().split(|it: char| it < ' ' && !"\t\n\r\x1b".contains(it)));
    runs.filter(|it| it.len() >= MIN_MESSAGE_BYTES).collect()
}
