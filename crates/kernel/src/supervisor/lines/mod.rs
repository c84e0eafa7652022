//! All that a host does with the text that its guests write.
//!
//! Each stream of writes is [cut into lines](cutter), and [sieved](sieve) once for the cues of the world's
//! table of reports and of the plan's watches. A line that a watch matches sets something off. One with
//! the cue of a report is recorded as a [passage], for the verdict to judge. Nothing here knows a
//! language or a logger. Text that was never written is [read from its buffer](unflushed).

mod cutter;
mod holders;
mod matcher;
mod passage;
mod quotations;
mod reader;
mod sieve;
mod syslog;
#[cfg(test)]
mod tests;
mod unflushed;

use tidelock_protocol::record::{DISCARDED, Event, Status, Stream};
use tidelock_protocol::world::lifecycle::{LineWatch, Meaning};

use self::passage::Passage;
pub use self::reader::Words;
use self::reader::{Finding, PathOf, Reader, Source, Writer};
pub use self::unflushed::before_call as note_unflushed_text;
use super::{barrier, readiness, servers, service};
use crate::chaos;
use crate::hooks::Destination;
use crate::prelude::*;
use crate::task::Owner;

/// To record more different passages from outside the output would only fill the trace.
const MAX_PASSAGES_BYTES: usize = 64 << 20;
/// A shorter passage counts as this long.
const MIN_PASSAGE_BYTES: usize = 256;
const MAX_FINGERPRINTS: usize = MAX_PASSAGES_BYTES / MIN_PASSAGE_BYTES;

#[derive(Default)]
pub struct Lines {
    /// Made for the first text.
    reader: Option<Box<Reader>>,
    /// Those of the passages that have been recorded for each process's present program.
    fingerprints: BTreeSet<(Pid, u64)>,
    passages_bytes: usize,
    /// The processes that have had a passage recorded, and still have their main thread.
    authors: BTreeSet<Pid>,
    /// The processes of which the trace says that they have written a stray line of a history.
    strays: BTreeSet<Pid>,
    unflushed: unflushed::Unflushed,
    holders: holders::Holders,
}

/// The caller has written `bytes` to the `stream` that the trace files under `process`.
pub fn on_output(kernel: &mut Kernel, process: Pid, stream: Stream, bytes: &[u8]) {
    if matches!(stream, Stream::Stdout | Stream::Stderr) || !kernel.plan.watches.is_empty() {
        let writer = caller(kernel);
        read(kernel, Source::Traced(process, stream), &Vec::new, writer, bytes);
    }
}

/// The same for any other `destination` but a regular file.
pub fn on_text(kernel: &mut Kernel, destination: Destination, bytes: &[u8]) {
    let bytes = if destination == Destination::Syslog { syslog::message(bytes) } else { bytes };
    on_file_text(kernel, destination, &Vec::new, bytes);
}

/// The same for the regular `file` at `path`. Returns whether the bytes have a sign of readiness.
pub fn on_file_text(
    kernel: &mut Kernel,
    file: Destination,
    path: PathOf<'_>,
    bytes: &[u8],
) -> bool {
    let writer = caller(kernel);
    !super::is_probe(kernel)
        && read(kernel, Source::Untraced(writer.process, file), path, writer, bytes)
}

fn caller(kernel: &mut Kernel) -> Writer {
    let service = kernel.process().origin;
    let second_began = service::view(kernel, service).0.start.holds.last_second_began(kernel.now);
    // A program that has closed its old log is not copying that, though it may well write one of its lines again.
    let copied = kernel.process().latest_input.clone().filter(|read| {
        kernel.files.is_open(read.file)
            && kernel.files[read.file]
                .dentry
                .as_ref()
                .is_some_and(|file| file.number == read.number)
    });
    Writer {
        process: kernel.pid(),
        thread: kernel.tid(),
        has_siblings: kernel.process().threads.len() > 1,
        service,
        at: kernel.now,
        second_began,
        latest_input: copied.map_or((0, 0), |read| (read.bytes.start, read.bytes.end)),
    }
}

fn read(
    kernel: &mut Kernel,
    source: Source,
    path: PathOf<'_>,
    writer: Writer,
    bytes: &[u8],
) -> bool {
    let platform = kernel.platform;
    let Kernel { supervisor, world, plan, .. } = kernel;
    let fresh = || {
        let read_inputs =
            Box::new(move |offset, into: &mut [u8]| platform.read_input(offset, into));
        Box::new(Reader::new(&world.cues(), &plan.watches, plan.has_history_check, read_inputs))
    };
    let reader = supervisor.lines.reader.get_or_insert_with(fresh);
    reader.add(&plan.watches, source, path, writer, bytes);
    let mut has_sign = false;
    for finding in reader.take_findings() {
        if let Finding::Sign { place, .. } = finding {
            has_sign = true;
            // A log passes over what looks like a copy. But the service must not be blamed for that.
            if matches!(source, Source::Untraced(_, Destination::File { is_log: true, .. }))
                && readiness::may_repeat_sign(kernel, place)
            {
                set_off(kernel, Meaning::Ready(place));
            }
        }
        act_on(kernel, finding);
    }
    if kernel.supervisor.lines.passages_bytes > MAX_PASSAGES_BYTES {
        let detail = "files have got 64 MiB, or 250,000, of different lines that look like reports: have the program log less";
        kernel.stop("TooManyReports", detail);
    }
    has_sign
}

/// Tells the reader of something else than text, if there has been any.
fn tell(kernel: &mut Kernel, news: impl FnOnce(&mut Reader, &[LineWatch])) {
    let Some(reader) = &mut kernel.supervisor.lines.reader else { return };
    news(reader, &kernel.plan.watches);
    reader.take_findings().into_iter().for_each(|finding| act_on(kernel, finding));
}

pub fn on_abandoned_line(kernel: &mut Kernel, process: Pid) {
    tell(kernel, |reader, _| reader.forget(Source::Traced(process, Stream::Log)));
}

/// The caller is about to become another program, and the trace must first have the reports of this one.
pub fn on_exec(kernel: &mut Kernel) {
    let process = kernel.pid();
    end_callers_lines(kernel);
    holders::forget_caller(kernel);
    let own = (process, 0)..=(process, u64::MAX);
    kernel.supervisor.lines.fingerprints.extract_if(own, |_| true).for_each(drop);
}

/// Returns when the last second of the caller's service began.
fn end_callers_lines(kernel: &mut Kernel) -> Instant {
    let (process, place) = (kernel.pid(), kernel.process().origin);
    let began = service::view(kernel, place).0.start.holds.last_second_began(kernel.now);
    tell(kernel, |reader, watches| reader.end_processes(watches, began, |other| other == process));
    began
}

pub fn on_thread_end(kernel: &mut Kernel, thread: Tid) {
    tell(kernel, |reader, _| reader.end_thread(thread));
    if kernel.supervisor.lines.authors.remove(&Pid(thread.0)) {
        record_vain_wait(kernel, Pid(thread.0));
    }
}

/// A runtime whose main thread has failed may wait for the other threads, and so never exit.
fn record_vain_wait(kernel: &mut Kernel, Pid(process): Pid) {
    if kernel.tasks.thread_or_zombie(Tid(process)).is_some_and(|main| main.futex.is_unanswered) {
        kernel.record_event(Event::NeverWoken { process });
    }
}

/// The caller's process is ending. The verdict may ask what its service has just said, unless this is only
/// a child's success, or the success that the scenario expects.
pub fn on_last_line(kernel: &mut Kernel, status: Status) {
    let (process, place) = (kernel.pid(), kernel.process().origin);
    let began = end_callers_lines(kernel);
    kernel.supervisor.lines.strays.remove(&process);
    if kernel.plan.has_forbidden_lines {
        unflushed::update(kernel);
        unflushed::record(kernel, |(other, _)| other == process);
        holders::on_end(kernel, status);
    }
    let is_child = kernel.process().guardian() != Pid::INIT;
    let (service, plan) = service::view(kernel, place);
    let is_plain = status == Status::Exited(0)
        && (is_child || plan.expects(status) && service.start.disk_error.is_none());
    if status.is_crash() || !is_plain && kernel.process().owner == Owner::Service {
        record_words(kernel, place, began);
        if kernel.process().history.began_mute {
            let (since, unlisted) = (kernel.now, DISCARDED.as_bytes());
            kernel.record_event(Event::Said { process: process.0, since, bytes: b"", unlisted });
        }
    }
}

/// No process will write any more: the power is failing, or the run is over.
pub fn end_all_lines(kernel: &mut Kernel) {
    tell(kernel, |reader, watches| reader.end_processes(watches, Instant::NEVER, |_| true));
    unflushed::record(kernel, |_| true);
    holders::record(kernel, |_| true);
    for process in core::mem::take(&mut kernel.supervisor.lines.authors) {
        record_vain_wait(kernel, process);
    }
}

/// Records what the service has written since its last second `began`, and the trace still lacks.
fn record_words(kernel: &mut Kernel, place: u32, began: Instant) {
    let stderr = kernel.process().descriptors.get(Fd(2)).ok();
    let file_of = |file: FileId| Some(kernel.files[file].dentry.as_ref()?.number);
    let ending = stderr.map(|open| (kernel.pid(), file_of(open.file)));
    let reader = kernel.supervisor.lines.reader.as_mut();
    let words = reader.map(|reader| reader.take_last_words(place, began, ending));
    for Words { at: since, writer: Pid(process), text, unlisted } in words.unwrap_or_default() {
        kernel.record_event(Event::Said { process, since, bytes: &text, unlisted: &unlisted });
    }
}

/// Acts on what the whole `line` means and its rest didn't. What a process wrote before it failed
/// doesn't make the next one ready.
pub fn on_rejoined_line(kernel: &mut Kernel, line: &[u8], cut_bytes: usize) {
    let line = line.strip_suffix(b"\n").unwrap_or(line);
    let (head, rest) = line.split_at(cut_bytes);
    let news = kernel.plan.watches.iter().filter(|watch| {
        let is_stale = matches!(watch.meaning, Meaning::Ready(_)) && watch.matches(head);
        !watch.reads_assertions && watch.matches(line) && !watch.matches(rest) && !is_stale
    });
    for meaning in Vec::from_iter(news.map(|watch| watch.meaning)) {
        set_off(kernel, meaning);
    }
}

fn act_on(kernel: &mut Kernel, finding: Finding) {
    match finding {
        Finding::Watched(meaning) => set_off(kernel, meaning),
        Finding::Sign { file, place } => readiness::on_sign_in_file(kernel, file, place),
        Finding::RelayedSign { place } => servers::on_ready_line(kernel, place),
        Finding::StrayHistory(source, line) => record_stray(kernel, source, &line),
        Finding::Passage(passage, source) => record_passage(kernel, &passage, source),
    }
}

fn record_stray(kernel: &mut Kernel, source: Source, line: &[u8]) {
    let Source::Untraced(process @ Pid(writer), destination) = source else { return };
    if let Destination::File { number: file, .. } = destination {
        kernel.record_event(Event::StrayHistory { writer, file, line });
    } else if kernel.supervisor.lines.strays.insert(process) {
        kernel.record_event(Event::StrayHistory { writer, file: 0, line: b"" });
    }
}

fn set_off(kernel: &mut Kernel, meaning: Meaning) {
    match meaning {
        Meaning::Ready(place)
            if (place, Owner::Service) == (kernel.process().origin, kernel.process().owner) =>
        {
            readiness::on_line(kernel, place);
        }
        Meaning::Ready(_) => {}
        Meaning::Failure => barrier::report_failure(kernel),
        Meaning::Arrival(reached) => barrier::arrive(kernel, reached),
        Meaning::Trigger(place) => chaos::on_matching_line(kernel, place),
    }
}

/// A flood of one passage costs one record, and hides no other.
fn record_passage(kernel: &mut Kernel, passage: &Passage, source: Source) {
    let lines = &mut kernel.supervisor.lines;
    let fingerprint =
        passage.fingerprint(lines.reader.as_ref().map_or(&[], |reader| &reader.quoted));
    if lines.fingerprints.len() >= MAX_FINGERPRINTS {
        lines.fingerprints.clear();
    }
    let has_overflowed = lines.passages_bytes > MAX_PASSAGES_BYTES && kernel.scheduler.is_stopped();
    if has_overflowed || !lines.fingerprints.insert((passage.process, fingerprint)) {
        return;
    }
    // The trace has the output anyway, and has a limit for that.
    if matches!(source, Source::Untraced(..)) {
        lines.passages_bytes += passage.text.len().max(MIN_PASSAGE_BYTES);
    }
    lines.authors.insert(passage.process);
    passage.events().for_each(|event| kernel.record_event(event));
}
