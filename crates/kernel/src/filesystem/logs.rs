//! Files whose lines count as output, so that checks, readiness and faults can go by them.
//!
//! A line is copied into the trace as it is written. It therefore has a virtual time, and outlasts
//! rotation, truncation and power cuts. A file is a log from when it first has a name that the plan
//! lists, or a listed path leads to it through links, by whichever name it is written afterwards.
//! Only what guests write anew counts: [`Copies`] knows the bytes that were there, or in a log, before.

use linux_raw_sys::general::AT_SYMLINK_NOFOLLOW;
use tidelock_protocol::record::{Event, Status, Stream};
use tidelock_protocol::text::{last_line_start, newline_rest_bytes};

use super::dentry::Dentry;
use super::inode::Body;
use super::log_copies::{Copies, Place};
use super::persistence::descendants;
use super::walk::Walk;
use crate::hooks::Destination;
use crate::prelude::*;

/// An unfinished line is recorded as it is once it has this length.
const MAX_HELD_BYTES: usize = 32 << 10;
/// Of a line that was cut and then goes on.
const MAX_REJOINED_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Logs {
    /// Their inode numbers.
    files: BTreeSet<u64>,
    /// The paths at which a symbolic link has been seen that is listed, or may be a directory of what
    /// is listed. It may lead to a new file at any time.
    links: BTreeSet<Vec<u8>>,
    /// The line that each log ends in. Buffered writes to two logs would otherwise run into
    /// each other.
    unfinished: BTreeMap<u64, Unfinished>,
    /// The unfinished lines as the files have them, with the parts that have been recorded.
    tails: BTreeMap<u64, Tail>,
    /// For each process whose last record ends in the middle of a long line, the file that has it.
    long_lines: BTreeMap<u32, u64>,
    /// The places of the plan's patterns that some file has matched.
    matched: BTreeSet<usize>,
    copies: Copies,
}

/// What follows a log's last newline.
#[derive(Default)]
struct Tail {
    text: Vec<u8>,
    /// How much of it has been recorded as if it were a line, because its writer failed, or is a copy.
    cut_bytes: usize,
    /// Whether any of it is no copy.
    has_news: bool,
    /// The offset in the file at which it would go on.
    end: u64,
}

struct Unfinished {
    /// The last to add to it.
    process: u32,
    /// When that was.
    written: Instant,
    /// What has not been recorded yet.
    bytes: Vec<u8>,
    /// If it is so long that a part has been recorded, the process whose stream has that part.
    begun_by: Option<u32>,
    /// The offset in the file at which it would go on.
    end: u64,
}

impl Logs {
    pub(super) fn has(&self, file: &Dentry) -> bool {
        self.files.contains(&file.number)
    }

    /// `bytes` are no news. If they end in half a line, it is like one that was cut: news may complete it.
    fn pass_over(&mut self, file: u64, offset: u64, bytes: &[u8]) {
        if bytes.is_empty() {
            return;
        }
        let last_line = bytes.rsplit(|&byte| byte == b'\n').next().unwrap_or_default();
        let goes_on = |tail: &Tail| tail.end == offset && last_line.len() == bytes.len();
        let mut text = self.tails.remove(&file).filter(goes_on).unwrap_or_default().text;
        text.extend(last_line.iter().take(MAX_REJOINED_BYTES.saturating_sub(text.len())));
        if !text.is_empty() {
            let (cut_bytes, end) = (text.len(), offset + bytes.len() as u64);
            self.tails.insert(file, Tail { text, cut_bytes, has_news: false, end });
        }
    }
}

pub fn is_log(kernel: &Kernel, file: &Dentry) -> bool {
    kernel.filesystem.logs.has(file)
}

/// Whether `path` is `pattern`, in which each `*` stands for any text.
pub fn matches(pattern: &str, path: &[u8]) -> bool {
    let mut pieces = pattern.as_bytes().split(|&byte| byte == b'*');
    let Some(mut rest) = path.strip_prefix(pieces.next().unwrap_or_default()) else { return false };
    let Some(last) = pieces.next_back() else { return rest.is_empty() };
    for piece in pieces.filter(|piece| !piece.is_empty()) {
        let Some(at) = rest.windows(piece.len()).position(|it| it == piece) else { return false };
        rest = &rest[at + piece.len()..];
    }
    rest.ends_with(last)
}

/// The places of the plan's patterns that match `path`, or a directory above it.
fn patterns_for(kernel: &Kernel, path: &[u8]) -> Vec<usize> {
    let ends = (0..=path.len()).filter(|&end| path.get(end).is_none_or(|&byte| byte == b'/'));
    let is_match = |pattern| {
        ends.clone().any(|end| matches(pattern, if end == 0 { b"/" } else { &path[..end] }))
    };
    let patterns = kernel.plan.logs.iter().enumerate();
    patterns.filter(|(_, pattern)| is_match(pattern)).map(|(place, _)| place).collect()
}

fn is_installed(file: &Dentry) -> bool {
    file.regular().is_some_and(|regular| regular.content.borrow().image.is_installed())
}

/// `file` is about to be opened, and perhaps to be changed.
pub fn before_open(kernel: &mut Kernel, file: &Dentry, is_for_writing: bool) {
    if kernel.plan.logs.is_empty() || !is_installed(file) {
        return;
    }
    if is_for_writing {
        kernel.filesystem.logs.copies.note_installed(file.number, file.size());
    } else if !patterns_for(kernel, &file.path()).is_empty() {
        kernel.filesystem.logs.files.insert(file.number);
    }
}

/// `file` is about to get so many bytes that another host has appended, and that are no output of this one's.
pub(super) fn before_foreign_append(kernel: &mut Kernel, file: &Dentry, bytes: u64) {
    before_open(kernel, file, true);
    if !kernel.plan.logs.is_empty() {
        kernel.filesystem.logs.copies.note_foreign(file.number, file.size()..file.size() + bytes);
    }
}

/// `path` has led to `file`, which has been opened for writing.
pub fn on_open(kernel: &mut Kernel, fd: Fd, path: &[u8], file: &Dentry) {
    if kernel.plan.logs.is_empty() || file.regular().is_none() {
        return;
    }
    let link = Walk::find(kernel, fd, path, AT_SYMLINK_NOFOLLOW).ok();
    for name in link.iter().filter(|it| !it.is_same_file(file)).chain([file]) {
        adopt(kernel, &name.path(), file);
    }
    // The path may go through a link of the host's image, which no guest has made.
    if path.starts_with(b"/") && path.split(|&byte| byte == b'/').all(|name| name != b"..") {
        adopt(kernel, path, file);
    }
    for (path, target) in detours(kernel) {
        adopt_behind(kernel, &path, &target, file);
    }
}

/// `top`, and all that is below it, has been given a new path.
pub fn on_name(kernel: &mut Kernel, top: &Dentry) {
    if kernel.plan.logs.is_empty() {
        return;
    }
    for name in descendants(top).chain([top.clone()]) {
        let path = name.path();
        if !matches!(name.body, Body::Link(_)) {
            adopt(kernel, &path, &name);
        } else if !patterns_for(kernel, &path).is_empty() {
            // Its maker's root may not be the host's.
            let root = kernel.fs_context().root.clone();
            let follow = |dir| Walk::unchecked(kernel, &root).follow(dir, name.clone()).ok();
            name.parent().and_then(follow).inspect(|file| adopt(kernel, &path, file));
            kernel.filesystem.logs.links.insert(path);
        } else if is_under_a_star(kernel, &path)
            && find(kernel, &path).iter().all(|file| file.is_dir())
        {
            kernel.filesystem.logs.links.insert(path);
        }
    }
    for (path, target) in detours(kernel) {
        let from = if top.regular().is_some() { top } else { &target };
        for file in descendants(from).chain([from.clone()]) {
            adopt_behind(kernel, &path, &target, &file);
        }
    }
}

fn is_under_a_star(kernel: &Kernel, path: &[u8]) -> bool {
    let starts = kernel.plan.logs.iter().filter_map(|pattern| pattern.split_once('*'));
    starts.into_iter().any(|(start, _)| path.starts_with(start.as_bytes()))
}

/// The paths that are listed, or are above what is, and that lead elsewhere through links. Each comes
/// with what it leads to now.
fn detours(kernel: &mut Kernel) -> Vec<(Vec<u8>, Dentry)> {
    let without_stars = kernel.plan.logs.iter().map(|pattern| match pattern.split_once('*') {
        Some((start, _)) => start.rsplit_once('/').unwrap_or_default().0,
        None => pattern,
    });
    let mut paths = kernel.filesystem.logs.links.clone();
    paths
        .extend(without_stars.filter(|path| !path.is_empty()).map(|path| path.as_bytes().to_vec()));
    let targets = paths
        .into_iter()
        .flat_map(|path| core::iter::repeat(path.clone()).zip(find(kernel, &path)));
    targets.filter(|(path, target)| target.path() != *path).collect()
}

/// Adopts `file` under the name that it has because `path` leads to `target`, if it has one.
fn adopt_behind(kernel: &mut Kernel, path: &[u8], target: &Dentry, file: &Dentry) {
    if target.is_same_file(file) {
        adopt(kernel, path, file);
    } else if file.ancestry().any(|dir| dir.is_same_file(target)) {
        adopt(kernel, &[path, &file.path_below(Some(target))].concat(), file);
    }
}

/// What `path` leads to from the host's own root, and from each of a pod's containers'.
fn find(kernel: &mut Kernel, path: &[u8]) -> Vec<Dentry> {
    let roots = kernel.filesystem.all_roots().into_iter();
    roots.flat_map(|root| Walk::unchecked(kernel, &root).dentry(root.clone(), path, true)).collect()
}

/// Makes `file` a log if the plan lists `path`. What guests have put in it so far is recorded now.
fn adopt(kernel: &mut Kernel, path: &[u8], file: &Dentry) {
    let Some(regular) = file.regular() else { return };
    let matching = patterns_for(kernel, path);
    kernel.filesystem.logs.matched.extend(&matching);
    if matching.is_empty() || !kernel.filesystem.logs.files.insert(file.number) {
        return;
    }
    if regular.content.borrow().image.may_be_written_through_mapping() {
        on_shared_mapping(kernel, file);
    }
    // What a mapping has stored may lie anywhere.
    if regular.content.borrow().image.is_exposed() {
        kernel.filesystem.logs.copies.forget_file(file.number);
    }
    let (mut offset, mut buffer) = (0, vec![0; MAX_HELD_BYTES]);
    let is_written = !regular.content.borrow().image.is_installed();
    while let Some(data) = regular.known_data_from(offset).filter(|_| is_written) {
        let piece = &mut buffer[..MAX_HELD_BYTES.min((data.end - data.start) as usize)];
        let Ok(length @ 1..) = file.read_at(kernel.platform, data.start, piece) else { break };
        offset = data.start + length as u64;
        // Room that was only set aside is no output.
        if piece.iter().any(|&byte| byte != 0) {
            add_new_parts(kernel, file, data.start, &piece[..length]);
        }
    }
}

/// Stores into a mapping make no call, so no check would see them.
pub fn on_shared_mapping(kernel: &mut Kernel, file: &Dentry) {
    if kernel.filesystem.logs.has(file) {
        let path = file.path();
        let path = String::from_utf8_lossy(&path);
        let detail =
            format!("{path} may be written through a mapping: move it from `logs` to `keep`");
        kernel.stop("MappedLog", &detail);
    }
}

/// A call that began at `start` is about to get `bytes`, which are at `offset`.
pub fn on_read(kernel: &mut Kernel, file: &Dentry, start: u64, offset: u64, bytes: &[u8]) {
    if kernel.plan.logs.is_empty() || bytes.is_empty() {
        return;
    }
    let logs = &kernel.filesystem.logs;
    if logs.has(file) && (is_installed(file) || logs.copies.has_installed_bytes(file.number)) {
        kernel.on_old_log_read(bytes);
    }
    let process = kernel.pid();
    let source = (Place::File(file.number), kernel.filesystem.logs.has(file));
    kernel.filesystem.logs.copies.note_read(process, source, offset, bytes, offset == start);
}

/// The caller has written `bytes` to `file`. If it chose `offset` itself, and that is not where the
/// unfinished line ends, the log has been truncated or is being overwritten, and a new line begins.
pub fn on_write(kernel: &mut Kernel, file: &Dentry, offset: u64, bytes: &[u8], is_chosen: bool) {
    if bytes.is_empty() {
        return;
    }
    let process = kernel.pid();
    if kernel.filesystem.logs.has(file) {
        resume_line(kernel, file, offset);
    }
    let logs = &mut kernel.filesystem.logs;
    let is_copy = logs.copies.note_write(process, Place::File(file.number), offset, bytes);
    if !logs.has(file) {
        return;
    }
    if !is_copy {
        kernel.filesystem.logs.copies.note_news(file.number);
    }
    let logs = &kernel.filesystem.logs;
    if is_chosen && logs.unfinished.get(&file.number).is_some_and(|line| line.end != offset) {
        end_lines(kernel, |number, _| number == file.number);
    }
    add_new_parts(kernel, file, offset, bytes);
}

/// A log that has been cut short, or is overwritten, may go on at `offset` in the middle of an old line.
fn resume_line(kernel: &mut Kernel, file: &Dentry, offset: u64) {
    let logs = &kernel.filesystem.logs;
    let is_expected = logs.tails.get(&file.number).is_some_and(|tail| tail.end == offset);
    if is_expected || !logs.copies.is_written(file.number) || kernel.is_probe() {
        return;
    }
    let Some(regular) = file.regular() else { return };
    let start_within = |count: u64| {
        let mut bytes = vec![0; count.min(offset) as usize];
        let (start, image) = (offset - bytes.len() as u64, &mut regular.content.borrow_mut().image);
        image.peek(kernel.platform, start, &mut bytes).ok();
        // A hole is no part of a line, and nor is what came with the host and has never been read.
        bytes.rsplit(|byte| b"\n\0".contains(byte)).next().unwrap_or_default().to_vec()
    };
    if !start_within(1).is_empty() {
        let start = start_within(MAX_HELD_BYTES as u64);
        end_lines(kernel, |number, _| number == file.number);
        kernel.filesystem.logs.tails.remove(&file.number);
        kernel.filesystem.logs.pass_over(file.number, offset - start.len() as u64, &start);
    }
}

pub fn on_pipe_read(kernel: &mut Kernel, pipe: u64, offset: u64, bytes: &[u8]) {
    let (process, source) = (kernel.pid(), (Place::Pipe(pipe), false));
    kernel.filesystem.logs.copies.note_read(process, source, offset, bytes, true);
}

pub fn on_pipe_write(kernel: &mut Kernel, pipe: u64, offset: u64, bytes: &[u8]) {
    if !bytes.is_empty() {
        let process = kernel.pid();
        kernel.filesystem.logs.copies.note_write(process, Place::Pipe(pipe), offset, bytes);
    }
}

fn add_new_parts(kernel: &mut Kernel, file: &Dentry, offset: u64, bytes: &[u8]) {
    let part = |from: u64, to: u64| &bytes[(from - offset) as usize..(to - offset) as usize];
    let (mut done, end) = (offset, offset + bytes.len() as u64);
    for new in kernel.filesystem.logs.copies.new_parts(file.number, offset..end) {
        add_old_bytes(kernel, file, done, part(done, new.start));
        add_bytes(kernel, file, new.start, part(new.start, new.end));
        done = new.end;
    }
    add_old_bytes(kernel, file, done, part(done, end));
}

/// They are no news, but as a part of a line that has some.
fn add_old_bytes(kernel: &mut Kernel, file: &Dentry, offset: u64, bytes: &[u8]) {
    let logs = &kernel.filesystem.logs;
    let goes_on = logs.unfinished.contains_key(&file.number)
        || logs.tails.get(&file.number).is_some_and(|tail| tail.has_news && tail.end == offset);
    let first_line = bytes.split_inclusive(|&byte| byte == b'\n').next().filter(|_| goes_on);
    first_line.inspect(|line| add_bytes(kernel, file, offset, line));
    let done = first_line.map_or(0, <[u8]>::len);
    kernel.filesystem.logs.pass_over(file.number, offset + done as u64, &bytes[done..]);
}

/// If `bytes` complete a line that was cut, its rest is recorded as a line, and then the whole.
fn add_bytes(kernel: &mut Kernel, file: &Dentry, offset: u64, bytes: &[u8]) {
    if kernel.is_probe() {
        return;
    }
    let tail = kernel.filesystem.logs.tails.remove(&file.number);
    let mut tail = tail.filter(|it| it.cut_bytes == 0 || it.end == offset).unwrap_or_default();
    let mut done = 0;
    if tail.cut_bytes > 0 {
        let newline = bytes.iter().position(|&byte| byte == b'\n');
        if tail.text.len() + newline.unwrap_or(bytes.len()) >= MAX_REJOINED_BYTES {
            kernel.stop("LongLogLine", "a line of a log has over 1 MiB, and was cut or copied");
        } else if let Some(newline) = newline {
            done = newline + 1;
            hold_or_record(kernel, file, offset, &bytes[..done]);
            tail.text.extend(&bytes[..done]);
            record_rejoined(kernel, &tail.text, None);
            kernel.on_rejoined_line(&tail.text, tail.cut_bytes);
        }
    }
    if done < bytes.len() {
        hold_or_record(kernel, file, offset + done as u64, &bytes[done..]);
    }
    let last_line = bytes.rsplit(|&byte| byte == b'\n').next().unwrap_or_default();
    if last_line.len() < bytes.len() {
        tail = Tail::default();
    }
    tail.text.extend(last_line.iter().take(MAX_REJOINED_BYTES.saturating_sub(tail.text.len())));
    (tail.has_news, tail.end) = (true, offset + bytes.len() as u64);
    if !tail.text.is_empty() {
        kernel.filesystem.logs.tails.insert(file.number, tail);
    }
}

fn record_rejoined(kernel: &mut Kernel, line: &[u8], held_since: Option<Instant>) {
    for bytes in line.chunks(MAX_HELD_BYTES) {
        held_since.inspect(|&since| kernel.record_event(Event::HeldBack { since }));
        kernel.record_event(Event::Rejoined { bytes });
    }
}

fn hold_or_record(kernel: &mut Kernel, file: &Dentry, offset: u64, bytes: &[u8]) {
    let (process, unfinished) = (kernel.pid().0, &mut kernel.filesystem.logs.unfinished);
    let (mut lines, begun_by) =
        unfinished.remove(&file.number).map(|it| (it.bytes, it.begun_by)).unwrap_or_default();
    let line_start = Some(last_line_start(bytes)).filter(|&start| start > 0);
    let line_start = line_start.map_or(0, |start| lines.len() + start);
    lines.extend(bytes);
    let whole = line_start + newline_rest_bytes(&lines[line_start..]);
    let (writer, end) = (begun_by.unwrap_or(process), offset + bytes.len() as u64);
    if whole < lines.len() {
        let is_long = lines.len() - whole >= MAX_HELD_BYTES;
        let held_bytes = if is_long { 0 } else { lines.len() - whole };
        let bytes = lines.split_off(lines.len() - held_bytes);
        let begun_by = if is_long { Some(writer) } else { begun_by.filter(|_| line_start == 0) };
        let line = Unfinished { process, written: kernel.now, bytes, begun_by, end };
        kernel.filesystem.logs.unfinished.insert(file.number, line);
    }
    add_lines(kernel, writer, file.number, &lines);
}

/// The caller has sent this line to `/dev/log`.
pub fn on_syslog(kernel: &mut Kernel, line: &[u8]) {
    const NO_FILE: u64 = 0;
    let process = kernel.pid().0;
    if !kernel.is_probe() {
        kernel.on_text(Destination::Syslog, line);
        add_lines(kernel, process, NO_FILE, line);
    }
}

fn add_lines(kernel: &mut Kernel, writer: u32, file: u64, lines: &[u8]) {
    for bytes in lines.chunks(MAX_HELD_BYTES) {
        let is_after_a_break = record(kernel, writer, file, bytes, None);
        for bytes in is_after_a_break.then_some(&b"\n"[..]).into_iter().chain([bytes]) {
            kernel.on_output(Pid(writer), Stream::Log, bytes);
        }
    }
}

/// A process has one stream for all logs. Returns whether another log's long line had to be ended.
fn record(
    kernel: &mut Kernel,
    process: u32,
    file: u64,
    bytes: &[u8],
    held_since: Option<Instant>,
) -> bool {
    let long_lines = &mut kernel.filesystem.logs.long_lines;
    let breaks = long_lines.remove(&process).is_some_and(|other| other != file);
    let last_line = &bytes[last_line_start(bytes)..];
    long_lines.extend((newline_rest_bytes(last_line) < last_line.len()).then_some((process, file)));
    for bytes in breaks.then_some(&b"\n"[..]).into_iter().chain([bytes]) {
        held_since.inspect(|&since| kernel.record_event(Event::HeldBack { since }));
        kernel.record_event(Event::Output { process, writer: process, stream: Stream::Log, bytes });
    }
    breaks
}

/// The caller is ending. If it fails, its half of a line must not spoil the first line of its next start.
pub fn on_exit(kernel: &mut Kernel, status: Status) {
    let process = kernel.pid();
    let logs = &mut kernel.filesystem.logs;
    logs.copies.forget_reader(process);
    if status != Status::Exited(0) {
        end_lines(kernel, |_, line| line.process == process.0);
    }
}

/// No process will add to the unfinished lines: the power has failed, or the run is over.
pub fn flush(kernel: &mut Kernel) {
    let logs = &mut kernel.filesystem.logs;
    logs.copies.forget_readers();
    end_lines(kernel, |_, _| true);
}

/// Records lines that have no newline. Checks see those, but they set nothing off.
fn end_lines(kernel: &mut Kernel, is_over: impl Fn(u64, &Unfinished) -> bool) {
    let unfinished = &mut kernel.filesystem.logs.unfinished;
    let over = Vec::from_iter(unfinished.extract_if(.., |&file, line| is_over(file, line)));
    for (file, Unfinished { process, written, mut bytes, begun_by, .. }) in over {
        let process = begun_by.unwrap_or(process);
        bytes.push(b'\n');
        record(kernel, process, file, &bytes, Some(written));
        kernel.on_abandoned_line(Pid(process));
        let Some(tail) = kernel.filesystem.logs.tails.get_mut(&file) else { continue };
        if core::mem::replace(&mut tail.cut_bytes, tail.text.len()) > 0 {
            let whole = [&tail.text[..], b"\n"].concat();
            record_rejoined(kernel, &whole, Some(written));
        }
    }
}

/// A check on a log that was misspelt could never fail, so the verdict must hear of it.
pub fn record_unmatched(kernel: &mut Kernel) {
    for place in 0..kernel.plan.logs.len() {
        if !kernel.filesystem.logs.matched.contains(&place) {
            let pattern = &kernel.plan.logs[place];
            let warning = format!("no file that matches the log {pattern} was opened for writing");
            kernel.platform.warn(&warning);
            kernel.record_event(Event::LogUnopened { place: place as u32 });
        }
    }
}

#[test]
fn a_star_stands_for_any_text() {
    for (pattern, expected) in [
        ("/a/b.log", true),
        ("/a/b", false),
        ("*.log", true),
        ("/*/*b*g", true),
        ("/a/b.log*g", false),
    ] {
        assert_eq!(matches(pattern, b"/a/b.log"), expected, "{pattern}");
    }
}
