//! Files whose lines count as output, so that checks, readiness and faults can go by them.
//!
//! A line is copied into the trace as it is written. It therefore has a virtual time, and outlasts
//! rotation, truncation and power cuts. A file is a log from when it first has a name that the plan
//! lists, or a listed path leads to it through links, by whichever name it is written afterwards.

use linux_raw_sys::general::AT_SYMLINK_NOFOLLOW;
use tidelock_protocol::record::{Event, Stream};

use super::dentry::Dentry;
use super::inode::Body;
use super::persistence::descendants;
use super::walk::Walk;
use crate::prelude::*;

/// An unfinished line is recorded as it is once it has this length.
const MAX_HELD_BYTES: usize = 32 << 10;

#[derive(Default)]
pub struct Logs {
    /// Their inode numbers.
    files: BTreeSet<u64>,
    /// The listed paths at which a symbolic link has been seen. It may lead to a new file at any time.
    links: BTreeSet<Vec<u8>>,
    /// The line that each log ends in. Buffered writes to two logs would otherwise run into
    /// each other.
    unfinished: BTreeMap<u64, Unfinished>,
    /// For each process whose last record ends in the middle of a long line, the file that has it.
    long_lines: BTreeMap<u32, u64>,
    /// The places of the plan's patterns that some file has matched.
    matched: BTreeSet<usize>,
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
    pub fn has(&self, file: &Dentry) -> bool {
        self.files.contains(&file.number)
    }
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

/// `path` has led to `file`, which has been opened for writing.
pub fn on_open(kernel: &mut Kernel, fd: Fd, path: &[u8], file: &Dentry) {
    if kernel.plan.logs.is_empty() || file.regular().is_none() {
        return;
    }
    let link = Walk::find(kernel, fd, path, AT_SYMLINK_NOFOLLOW).ok();
    for name in link.iter().filter(|it| !it.is_same_file(file)).chain([file]) {
        adopt(kernel, &name.path(), file);
    }
    // A link of the host's image may never be looked up by a guest.
    let exact = kernel.plan.logs.iter().filter(|pattern| !pattern.contains('*'));
    for path in Vec::from_iter(exact.map(|pattern| pattern.as_bytes().to_vec())) {
        if find(kernel, &path).is_some_and(|found| found.is_same_file(file)) {
            adopt(kernel, &path, file);
        }
    }
}

/// `top`, and all that is below it, has been given a new path.
pub fn on_name(kernel: &mut Kernel, top: &Dentry) {
    if kernel.plan.logs.is_empty() {
        return;
    }
    for name in descendants(top).chain([top.clone()]) {
        let path = name.path();
        match (&name.body, name.parent()) {
            (Body::Link(_), Some(dir)) if !patterns_for(kernel, &path).is_empty() => {
                let root = kernel.fs_context().root.clone();
                if let Ok(file) = Walk::unchecked(kernel, &root).follow(dir, name.clone()) {
                    adopt(kernel, &path, &file);
                }
                kernel.filesystem.logs.links.insert(path);
            }
            _ => adopt(kernel, &path, &name),
        }
    }
    for path in kernel.filesystem.logs.links.clone() {
        find(kernel, &path).inspect(|file| adopt(kernel, &path, file));
    }
}

/// What `path` leads to from the host's own root.
fn find(kernel: &mut Kernel, path: &[u8]) -> Option<Dentry> {
    let (root, _) = kernel.filesystem.top.clone()?;
    Walk::unchecked(kernel, &root).dentry(root.clone(), path, true).ok()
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
    let (mut offset, mut piece) = (0, vec![0; MAX_HELD_BYTES]);
    let is_written = !regular.content.borrow().image.is_installed();
    while let Some(data) = regular.data_from(offset).filter(|_| is_written) {
        let Ok(length @ 1..) = file.read_at(kernel.platform, data.start, &mut piece) else { break };
        on_write(kernel, file, data.start, &piece[..length]);
        offset = data.start + length as u64;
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

/// A writer is about to write at `offset`, of its own choice. Unless that is where the unfinished line
/// ends, the log has been truncated or is being overwritten, and a new line begins.
pub fn on_seek(kernel: &mut Kernel, file: &Dentry, offset: u64) {
    let unfinished = kernel.filesystem.logs.unfinished.get(&file.number);
    let Some(line) = unfinished.filter(|line| line.end != offset) else { return };
    if let Some(process) = line.begun_by {
        kernel.on_output(Pid(process), Stream::Log, b"\n");
    }
    end_lines(kernel, |number, _| number == file.number);
}

pub fn on_write(kernel: &mut Kernel, file: &Dentry, offset: u64, bytes: &[u8]) {
    if kernel.is_probe() {
        return;
    }
    let (process, unfinished) = (kernel.pid().0, &mut kernel.filesystem.logs.unfinished);
    let (mut lines, begun_by) =
        unfinished.remove(&file.number).map(|it| (it.bytes, it.begun_by)).unwrap_or_default();
    lines.extend(bytes);
    let (writer, end) = (begun_by.unwrap_or(process), offset + bytes.len() as u64);
    let whole = lines.iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1);
    if whole < lines.len() {
        let is_long = lines.len() - whole >= MAX_HELD_BYTES;
        let bytes = if is_long { Vec::new() } else { lines.split_off(whole) };
        let begun_by = if is_long { Some(writer) } else { begun_by.filter(|_| whole == 0) };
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
    long_lines.extend((!bytes.ends_with(b"\n")).then_some((process, file)));
    let output = |bytes| Event::Output { process, writer: process, stream: Stream::Log, bytes };
    let held_back = held_since.map(|since| Event::HeldBack { since });
    for event in
        [breaks.then(|| output(b"\n")), held_back, Some(output(bytes))].into_iter().flatten()
    {
        kernel.record_event(event);
    }
    breaks
}

/// The caller is dying of a signal, or exits with an error. Its half of a line must not spoil the first line of its next start.
pub fn on_failure(kernel: &mut Kernel) {
    let process = kernel.pid().0;
    end_lines(kernel, |_, line| line.process == process);
}

/// Nothing more will be added to the unfinished lines: the power has failed, or the run is over.
pub fn flush(kernel: &mut Kernel) {
    end_lines(kernel, |_, _| true);
}

fn end_lines(kernel: &mut Kernel, is_over: impl Fn(u64, &Unfinished) -> bool) {
    let unfinished = &mut kernel.filesystem.logs.unfinished;
    let over = Vec::from_iter(unfinished.extract_if(.., |&file, line| is_over(file, line)));
    for (file, Unfinished { process, written, mut bytes, begun_by, .. }) in over {
        bytes.push(b'\n');
        record(kernel, begun_by.unwrap_or(process), file, &bytes, Some(written));
    }
}

/// A check on a log that was misspelt could never fail, so the user must hear of it.
pub fn warn_of_unmatched(kernel: &Kernel) {
    for (place, pattern) in kernel.plan.logs.iter().enumerate() {
        if !kernel.filesystem.logs.matched.contains(&place) {
            kernel
                .platform
                .warn(&format!("no file that matches the log {pattern} was opened for writing"));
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
