//! What the source of a Python program says of the frames in its tracebacks. A lookup that fails beside
//! `except KeyError:` prints the same as one that fails beside `finally:`, and only that one is a defect.

use tidelock_protocol::record::Event;

use super::Dentry;
use super::inode::Access;
use super::walk::Walk;
use crate::prelude::*;

const FRAME: &str = "  File ";
const MAX_FRAMES: usize = 1 << 13;
const MAX_MARK_BYTES: u64 = 16;
const MAX_SCRIPTS: usize = 1 << 15;
const MAX_DEPTH: usize = 16;
const MAX_BASES: usize = 16;
const MAX_SOURCE_BYTES: usize = 1 << 20;

/// The caller prints `bytes`. Records which exceptions each frame among them is ready for, the first time.
pub fn on_output(kernel: &mut Kernel, bytes: &[u8]) {
    for (path, line) in bytes.utf8_chunks().flat_map(|chunk| frames(chunk.valid())) {
        let known = &mut kernel.filesystem.printed_frames;
        if known.len() < MAX_FRAMES && known.insert((path.into(), line)) {
            look_up(kernel, path, line);
        }
    }
}

/// The caller has opened `path`. Python does so after it has printed a frame of a compiled module.
pub fn on_open(kernel: &mut Kernel, path: &[u8]) {
    // A module that has no source was compiled somewhere else, so only its name is known.
    let compiled = Some(path).filter(|it| it.ends_with(b".pyc")).and_then(|path| {
        let mut names = path.rsplit(|&byte| byte == b'/');
        names.next().filter(|_| names.next() != Some(b"__pycache__"))
    });
    if let Some(path) = compiled.or(Some(path).filter(|it| is_javas(it) || is_script(it))) {
        let space = kernel.spaces.memory_here();
        let opened = if is_javas(path) { &mut space.classes } else { &mut space.scripts };
        if opened.len() < MAX_SCRIPTS {
            Rc::make_mut(opened).insert(path.into());
        }
    }
    let unread = &mut kernel.filesystem.unread_frames;
    if !unread.is_empty()
        && let Ok(path) = str::from_utf8(path)
    {
        let frames = (path.into(), 0)..=(path.into(), usize::MAX);
        for (_, line) in Vec::from_iter(unread.extract_if(frames, |_| true)) {
            look_up(kernel, path, line);
        }
    }
}

/// Whether a frame with this `path` is of the caller's code. Node.js opens a script to run it, and Python at the
/// latest to quote it, unless that has only its bytecode, or takes it from an archive whose path begins this one.
pub fn is_own_script(kernel: &mut Kernel, path: &str) -> bool {
    let space = kernel.spaces.memory_here();
    if space.scripts.contains(path.as_bytes()) {
        return true;
    }
    let compiled = format!("{}c", path.rsplit('/').next().unwrap_or_default());
    let mut archives = path.match_indices('/').skip(1).take(MAX_DEPTH).map(|it| &path[..it.0]);
    space.is_python
        && (space.scripts.contains(compiled.as_bytes())
            || archives.any(|it| find(kernel, it.as_bytes()).is_some()))
}

/// Whether this is the first time that the host prints an exception of that `name`.
pub fn is_new_class(kernel: &mut Kernel, name: &str) -> bool {
    let known = &mut kernel.filesystem.printed_classes;
    known.len() < MAX_FRAMES && known.insert(name.into())
}

/// Whether the sources that the caller has opened define the class of that `name` as a kind of `AssertionError`.
pub fn define_as_assertion(kernel: &mut Kernel, name: &str) -> bool {
    // Each class that the program's sources define, with its file and its bases.
    let mut classes = Vec::<(&str, String, String)>::new();
    let scripts = kernel.spaces.memory_here().scripts.clone();
    let paths = scripts.iter().filter_map(|it| str::from_utf8(it).ok());
    for path in paths.filter(|it| is_script(it.as_bytes()) && owner(it) != Owner::Python) {
        let source = read(kernel, path).unwrap_or_default();
        for rest in String::from_utf8_lossy(&source).split("class ").skip(1) {
            let parts = rest.split(':').next().and_then(|head| head.split_once('('));
            classes.extend(parts.map(|it| (path, it.0.trim().into(), it.1.into())));
        }
    }
    // The main script's classes have no module before their names, but perhaps a function or a class.
    let own_name = |name: &str| String::from(name.rsplit('.').next().unwrap_or_default());
    let scope = name.rsplit_once('.').and_then(|it| it.0.split('.').next());
    let is_in_scope = |path: &str| {
        scope.is_none_or(|it| {
            path.split(['/', '.']).any(|part| part == it)
                || name.contains("<locals>")
                || it.starts_with(char::is_uppercase)
        })
    };
    let mut kinds = vec![own_name(name)];
    for index in 0..MAX_BASES {
        let Some(kind) = kinds.get(index).cloned() else { break };
        if index > 0 && kind == "AssertionError" {
            return true;
        }
        let mut found =
            classes.iter().filter(|it| it.1 == kind && (index > 0 || is_in_scope(it.0)));
        // Two classes of one name may differ.
        if let Some((.., bases)) = found.next().filter(|first| found.all(|it| it.2 == first.2)) {
            kinds.extend(bases.split([',', ')']).map(|it| own_name(it.trim())));
        }
    }
    false
}

/// Whether that line is in a `try` that is ready for any exception.
pub fn catches_all(kernel: &mut Kernel, path: &str, line: usize) -> bool {
    let source = read(kernel, path).unwrap_or_default();
    let clauses = caught_at(&String::from_utf8_lossy(&source), line);
    clauses.split("except").skip(1).any(|it| {
        let mut names = it.split([' ', '(', ')', ',']);
        it.trim().is_empty() || names.any(|it| it == "Exception" || it == "BaseException")
    })
}

/// Whose code a file of Python's is. Each calls the next one's only as a callback.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    Python,
    Package,
    Program,
}

pub fn owner(path: &str) -> Owner {
    if path.contains("/site-packages/") || path.contains("/dist-packages/") {
        Owner::Package
    } else if ["/lib/python3.", "/lib64/python3.", "<frozen "].iter().any(|it| path.contains(it)) {
        Owner::Python
    } else {
        Owner::Program
    }
}

/// Whether a stack of Python's or of Node.js's may name this `path`.
pub fn is_script(path: &[u8]) -> bool {
    path.starts_with(b"/")
        && [".py", ".js", ".mjs", ".cjs"].iter().any(|it| path.ends_with(it.as_bytes()))
}

fn is_javas(path: &[u8]) -> bool {
    [".class", ".jar", ".java", "/libjvm.so"].iter().any(|it| path.ends_with(it.as_bytes()))
}

fn look_up(kernel: &mut Kernel, path: &str, line: usize) {
    let Some(source) = read(kernel, path) else {
        kernel.filesystem.unread_frames.insert((path.into(), line));
        return;
    };
    let exceptions = &caught_at(&String::from_utf8_lossy(&source), line);
    if exceptions.contains("Error") {
        let place = &format!("\"{path}\", line {line}");
        kernel.record_event(Event::Catches { place, exceptions });
    }
}

/// The path and the line of each. In JSON their quotes are escaped.
pub fn frames(text: &str) -> impl Iterator<Item = (&str, usize)> {
    let text = if text.contains(FRAME) { text } else { "" };
    text.split(FRAME).skip(1).filter_map(|frame| {
        let (path, rest) = frame.trim_start_matches('\\').strip_prefix('"')?.split_once('"')?;
        let line = rest.strip_prefix(", line ")?.split(|it: char| !it.is_ascii_digit()).next()?;
        Some((path.trim_end_matches('\\'), line.parse().ok()?)).filter(|_| path.len() < 1024)
    })
}

/// Anybody can print a path, so a file that no guest has opened is left alone. Else it would be uploaded.
pub fn find(kernel: &mut Kernel, path: &[u8]) -> Option<Dentry> {
    let file = Walk::find_known(kernel, path).ok()?;
    file.require(kernel.credentials(), Access::READ).ok()?;
    file.regular().is_some_and(|it| !it.content.borrow().image.is_unread()).then_some(file)
}

fn read(kernel: &mut Kernel, path: &str) -> Option<Vec<u8>> {
    let file = find(kernel, path.as_bytes())?;
    let size = file.size() as usize;
    let mut source = (size <= MAX_SOURCE_BYTES).then(|| vec![0; size])?;
    file.read_at(kernel.platform, 0, &mut source).ok().map(|_| source)
}

/// What the `except` clauses name, of each `try` whose body has this `line` in the same function. A clause that
/// ends the program doesn't count.
fn caught_at(source: &str, line: usize) -> String {
    let lines = source.lines().map(|it| {
        let code = it.split('#').next().unwrap_or_default();
        (code.len() - code.trim_start().len(), code.trim())
    });
    let (lines, mut depth, mut caught) = (Vec::from_iter(lines), usize::MAX, String::new());
    for (index, &(indent, code)) in lines.iter().enumerate().take(line).rev() {
        if code.is_empty() || indent >= depth {
            continue;
        }
        depth = indent;
        if code.starts_with("def ") || code.starts_with("async def ") {
            break;
        }
        let rest = lines[index + 1..].iter().filter(|it| !it.1.is_empty());
        // Where the latest clause begins in `caught`, and how far its body is indented.
        let (mut is_in_clause, mut clause, mut body) = (false, None, None);
        for &(indent, mut text) in rest.take_while(|_| code.starts_with("try:")) {
            if indent == depth && text.starts_with("except") {
                (is_in_clause, clause, body) = (true, Some(caught.len()), None);
            }
            if is_in_clause {
                caught.extend(text.split(':').take(1).chain([" "]));
                is_in_clause = !text.contains(':');
                text = text.split_once(':').unwrap_or_default().1;
            } else if indent <= depth {
                break;
            } else if indent != *body.get_or_insert(indent) {
                continue;
            }
            if let Some(start) = clause.filter(|_| text.split(';').any(is_exit)) {
                caught.truncate(start);
            }
        }
    }
    caught.chars().take(1024).collect()
}

fn is_exit(statement: &str) -> bool {
    let exits = ["exit(", "sys.exit(", "os._exit(", "os.abort(", "raise SystemExit"];
    exits.iter().any(|it| statement.trim_start().starts_with(it))
}

/// Changes a letter in each frame of a stack among `bytes`, so that it is nobody's own. A program is left as it is,
/// and so is a file that may have a report of this very run, which perhaps only its copy brings to light.
pub fn mask_frames(kernel: &Kernel, file: &Dentry, bytes: &mut [u8]) {
    if is_script(&file.path())
        || is_javas(&file.path())
        || kernel.filesystem.files_with_new_frames.contains(&file.number)
        || file.regular().is_some_and(|it| it.content.borrow().image.was_mapped_shared())
    {
        return;
    }
    for place in Vec::from_iter(letters_of_frames(bytes)) {
        bytes[place].make_ascii_uppercase();
    }
}

/// The caller says `text`, which may be a report. A copy of masked frames has the hash of their original.
pub fn hash_text(kernel: &mut Kernel, text: &[u8]) {
    if kernel.plan.hashes_texts {
        let hash = xxhash_rust::xxh3::xxh3_64(&text.to_ascii_lowercase());
        kernel.record_event(Event::Text { hash });
    }
}

/// The caller has written `bytes` at `offset` in a run whose old frames are masked. An error of the disk excuses a new one.
pub fn note_new_frames(kernel: &mut Kernel, file: &Dentry, offset: u64, bytes: &[u8]) {
    // Earlier writes may have begun the frame, or ended it.
    let end = offset + bytes.len() as u64;
    let sides = [
        offset.saturating_sub(MAX_MARK_BYTES)..offset,
        end..file.size().clamp(end, end + MAX_MARK_BYTES),
    ];
    let [before, after] = sides.map(|side| {
        let mut text = vec![0; (side.end - side.start) as usize];
        if let Some(regular) = file.regular() {
            regular.content.borrow_mut().image.peek(kernel.platform, side.start, &mut text).ok();
        }
        text
    });
    let old = letters_of_frames(&before).chain(letters_of_frames(&after)).count();
    let text = [&before, bytes, &after].concat();
    if letters_of_frames(&text).nth(old).is_some() && !kernel.may_give_up() {
        kernel.filesystem.files_with_new_frames.insert(file.number);
    }
}

/// For each frame among `bytes`, the place of a letter that makes it one.
fn letters_of_frames(bytes: &[u8]) -> impl Iterator<Item = usize> {
    const BEFORE_LINE: [&str; 7] =
        [".rs:", ".go:", ".js:", ".mjs:", ".cjs:", ".py\", line ", ".py\\\", line "];
    const BEFORE_CLASS: [&str; 2] = ["\tat ", "\\tat "];
    (1..bytes.len()).filter(|&end| bytes[end].is_ascii_alphanumeric()).filter_map(|end| {
        let marks = if bytes[end].is_ascii_digit() { &BEFORE_LINE[..] } else { &BEFORE_CLASS };
        let mark = marks.iter().find(|it| bytes[..end].ends_with(it.as_bytes()))?;
        Some(end - mark.len() + usize::from(mark.starts_with('\\')) + 1)
    })
}

#[test]
fn only_the_body_of_a_try_is_ready_for_what_its_clauses_name() {
    let source = "try:\n def f():\n  a\n if b:\n\n  try: c\n  except A: d\n\
                  # except B:\nexcept (C,\n  D\n) as e:\n g\nfinally:\n h\ni";
    let caught =
        |line| Vec::from_iter(caught_at(source, line).matches(char::is_uppercase)).concat();
    assert_eq!([3, 4, 6, 7, 12, 14, 15].map(caught), ["", "CD", "ACD", "CD", "", "", ""]);
}
