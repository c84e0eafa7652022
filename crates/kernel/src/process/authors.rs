//! Whether a report of a defect is the work of the process that writes it. A runtime or a hook may send one to
//! any descriptor, but so does a program that only copies or stores such text. The author's own
//! code has the places that the report names, and a copier's doesn't.

use core::ops::Range;

use super::script_stacks;
use crate::filesystem::{Dentry, sources};
use crate::prelude::*;
use crate::task::JavasStack;

const PANICKED: &str = "panicked at ";
/// A program in Rust has its library's words, or links to it. No other is searched for each place that it copies.
const RUSTS_LIBRARY: [&[u8]; 2] = [b"panicked at", b"libstd-"];
/// A sanitizer's runtime has the name of this option.
const SANITIZERS_OPTION: &[u8] = b"log_exe_name";
/// Where Go has its goroutines' stacks, if it has the race detector. That runs on the thread's own.
const GOS_HEAP: Range<u64> = 0xc0 << 32..0xe0 << 32;
/// The packages that any program in Java has.
const JAVAS_LIBRARY: [&str; 5] = ["java.", "javax.", "jdk.", "sun.", "com.sun."];
const CHUNK_BYTES: usize = 64 << 10;
const MAX_CONSTANT_BYTES: usize = 1024;
const MAX_UNPROVEN_CLASSES: usize = 256;
/// A larger mapping is the heap of Java's objects, and not one of `malloc`'s.
const MAX_HEAP_BYTES: u64 = 256 << 20;
const MAX_REMEMBERED: usize = 1 << 13;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Report {
    /// The thread's next writes to that descriptor have the rest.
    Begun,
    Whole,
}

/// The caller's own report in `text`, which it is about to write.
pub fn own_report(kernel: &mut Kernel, text: &str) -> Option<Report> {
    if is_bare_headline(text) || is_sanitizers(kernel, text) {
        return Some(Report::Begun);
    }
    // A stream that is buffered by lines has the message of a panic in its next write.
    let report = if text.ends_with(":\n") { Report::Begun } else { Report::Whole };
    has_rusts_panic(kernel, text).then_some(report)
}

/// Java and Rust write these words by themselves, before they format the rest. A copier writes lines or blocks.
fn is_bare_headline(text: &str) -> bool {
    text.len() < MAX_CONSTANT_BYTES
        && (text.starts_with("Exception in thread \"") && text.ends_with("\" ")
            || text.trim_end_matches('\'').ends_with(PANICKED))
        && !text.trim_start().contains('\n')
}

/// A sanitizer makes its own calls, while the program beside it goes through the C library, or is in Go.
fn is_sanitizers(kernel: &mut Kernel, text: &str) -> bool {
    let is_report = text.starts_with("SUMMARY: ")
        || text.starts_with("WARNING: DATA RACE")
        || text.lines().next().is_some_and(|it| it.contains(": runtime error: "));
    is_report && !GOS_HEAP.contains(&kernel.context().registers.rsp) && {
        let place = kernel.context().registers.rip;
        let caller = kernel.spaces.memory_here().at(place).and_then(|it| it.1.dentry().cloned());
        caller.is_some_and(|file| has_constant(kernel, &file, SANITIZERS_OPTION))
    }
}

/// For each place that can panic, a program has a `Location`: the address and the length of its
/// path, its line and its column.
fn has_rusts_panic(kernel: &mut Kernel, text: &str) -> bool {
    text.contains(PANICKED)
        && RUSTS_LIBRARY.iter().any(|it| is_in_program(kernel, it))
        && text.split(PANICKED).skip(1).filter_map(|it| it.split_once(".rs:")).any(
            |(before, after)| {
                let path = [before.rsplit(' ').next().unwrap_or_default(), ".rs"].concat();
                let mut location = Vec::from((path.len() as u64).to_le_bytes());
                let numbers = after.split(|it: char| it != ':' && !it.is_ascii_digit()).next();
                let numbers = numbers.unwrap_or_default().split(':').take(2);
                location.extend(numbers.map_while(|it| it.parse().ok()).flat_map(u32::to_le_bytes));
                location.len() > size_of::<u64>()
                    && is_in_program(kernel, path.as_bytes())
                    && is_in_program(kernel, &location)
            },
        )
}

/// Whether `text` has a stack of the caller's own code, though perhaps for a failure that it has handled.
pub fn has_own_stack(kernel: &mut Kernel, text: &str) -> bool {
    script_stacks::has_own(kernel, text) || has_gos_panic(kernel, text)
}

/// Whether `text` has a report or a stack of the caller's own, in any language.
pub fn has_any_own(kernel: &mut Kernel, text: &str) -> bool {
    has_rusts_panic(kernel, text)
        || has_own_stack(kernel, text)
        || innermost_class(text).is_some_and(|it| has_class(kernel, it))
}

/// Any program in Go has the files of the standard library.
fn has_gos_panic(kernel: &mut Kernel, text: &str) -> bool {
    let after_panic = ["\npanic(", "\\npanic("].into_iter().filter(|_| text.contains("panic("));
    after_panic.flat_map(|it| text.split(it).skip(1)).any(|stack| {
        let stack = stack.replace("\\t", "\t");
        let frames = stack.split('\t').skip(1);
        let paths = frames.map_while(|it| Some(&it[..it.find(".go:")? + ".go".len()]));
        let paths = Vec::from_iter(paths.take_while(|it| !it.contains([' ', '\n'])));
        paths.iter().any(|it| !it.contains("runtime/") && !it.contains("net/http/"))
            && paths.iter().all(|it| is_in_program(kernel, it.as_bytes()))
    })
}

/// What `text` adds to a stack of the caller's own code in Java. The exception comes before the frames
/// that tell, so it is held back.
pub fn javas_stack(kernel: &mut Kernel, text: &str) -> Option<String> {
    if kernel.spaces.memory_here().classes.is_empty() {
        return None;
    }
    let goes_on = text.starts_with('\t') || text.starts_with("Caused by: ") || text == "\n";
    let stack = match &mut kernel.thread().javas_stack {
        _ if !goes_on => text.into(),
        JavasStack::Own => return Some(text.into()),
        JavasStack::Unknown(held) if held.len() < CHUNK_BYTES => core::mem::take(held) + text,
        JavasStack::Unproven(class) => {
            let class = class.clone();
            hold_unproven(kernel, class, text);
            return None;
        }
        _ => return None,
    };
    let (known, own) = match innermost_class(&stack) {
        Some(class) if has_class(kernel, class) => (JavasStack::Own, Some(stack)),
        Some(class) => (hold_unproven(kernel, class.replace('.', "/"), &stack), None),
        None => (JavasStack::Unknown(stack), None),
    };
    kernel.thread().javas_stack = known;
    own
}

/// Keeps the latest stacks of each class.
fn hold_unproven(kernel: &mut Kernel, class: String, text: &str) -> JavasStack {
    let stacks = &mut kernel.process().unproven_stacks;
    if stacks.len() == MAX_UNPROVEN_CLASSES && !stacks.contains_key(&class) {
        stacks.pop_first();
    }
    let held = stacks.entry(class.clone()).or_default();
    if held.len() > CHUNK_BYTES {
        held.drain(..held.floor_char_boundary(held.len() - CHUNK_BYTES / 2));
    }
    held.push_str(text);
    JavasStack::Unproven(class)
}

/// The stacks whose classes the caller has loaded, wherever from.
pub fn take_proven_stacks(kernel: &mut Kernel) -> Vec<String> {
    let (mut unproven, mut proven) =
        (core::mem::take(&mut kernel.process().unproven_stacks), Vec::new());
    if unproven.is_empty() {
        return proven;
    }
    let mut is_sought = [false; 256];
    unproven
        .keys()
        .filter(|it| (1..256).contains(&it.len()))
        .for_each(|it| is_sought[it.len()] = true);
    let heaps = kernel.spaces.memory_here().iter().filter(|(pages, mapping)| {
        mapping.is_committed()
            && mapping.dentry().is_none()
            && pages.end - pages.start <= MAX_HEAP_BYTES
    });
    let mut chunk = vec![0; CHUNK_BYTES + 8 + is_sought.len()];
    for heap in Vec::from_iter(heaps.map(|it| it.0.clone())) {
        for start in heap.clone().step_by(CHUNK_BYTES) {
            let length = chunk.len().min((heap.end - start) as usize);
            if unproven.is_empty() || kernel.user.overhear(start, &mut chunk[..length]).is_err() {
                break;
            }
            let names = symbols(&chunk[..length], &is_sought);
            proven.extend(names.filter_map(|it| unproven.remove(str::from_utf8(it).ok()?)));
        }
    }
    proven
}

/// What may be HotSpot's symbols in an aligned part of its `heap`, if their lengths are sought. It has one for each class.
/// A name follows its length in two bytes, with the low one first. Text, a Java string and a class file have something else there.
fn symbols<'a>(heap: &'a [u8], is_sought: &[bool; 256]) -> impl Iterator<Item = &'a [u8]> {
    let places =
        (0..heap.len() - 1).filter(|&at| is_sought[usize::from(heap[at])] && heap[at + 1] == 0);
    places.flat_map(move |at| {
        // In Java 11 and 8 a symbol begins with its length, and a count of references and a hash come before its name.
        let may_be_old = at % 8 == 0 && heap.get(at + 2..at + 4) != Some(&[0, 0]);
        let distances = if may_be_old { &[2, 6, 8][..] } else { &[2] };
        distances.iter().filter_map(move |it| heap.get(at + it..)?.get(..heap[at].into()))
    })
}

/// A frame is `at MODULE/CLASS.METHOD(FILE:LINE)` after a tab, which is escaped in JSON.
fn innermost_class(stack: &str) -> Option<&str> {
    let frames = ["\tat ", "\\tat "].into_iter().flat_map(|it| stack.split(it).skip(1));
    frames
        .filter_map(|it| Some(it.split_once('(')?.0.rsplit('/').next()?.rsplit_once('.')?.0))
        .find(|class| !JAVAS_LIBRARY.iter().any(|it| class.starts_with(it)))
}

/// Whether the caller has opened that class, its source, or an archive that lists it.
fn has_class(kernel: &mut Kernel, class: &str) -> bool {
    let file = class.replace('.', "/") + ".class";
    let source = class.split('$').next().and_then(|it| it.rsplit('.').next()).unwrap_or_default();
    let names = [&file, &format!("{source}.java")];
    kernel.spaces.memory_here().classes.clone().iter().any(|path| {
        let mut folders = names.iter().filter_map(|it| path.strip_suffix(it.as_bytes()));
        folders.any(|it| it.is_empty() || it.ends_with(b"/"))
            || path.ends_with(b".jar")
                && sources::find(kernel, path)
                    .is_some_and(|archive| has_constant(kernel, &archive, file.as_bytes()))
    })
}

fn is_in_program(kernel: &mut Kernel, constant: &[u8]) -> bool {
    let program = kernel.spaces.memory_here().executable.clone();
    program.is_some_and(|file| has_constant(kernel, &file, constant))
}

fn has_constant(kernel: &mut Kernel, file: &Dentry, constant: &[u8]) -> bool {
    let key = (file.number, Vec::from(constant));
    if let Some(&is_there) = kernel.spaces.memory_here().sought_constants.get(&key) {
        return is_there;
    }
    if constant.len() > MAX_CONSTANT_BYTES {
        return false;
    }
    let mut chunk = vec![0; CHUNK_BYTES + constant.len()];
    let is_there = (0..file.size()).step_by(CHUNK_BYTES).any(|offset| {
        let length = file.read_at(kernel.platform, offset, &mut chunk).unwrap_or(0);
        contains(&chunk[..length], constant)
    });
    let known = &mut kernel.spaces.memory_here().sought_constants;
    if known.len() == MAX_REMEMBERED {
        known.clear();
    }
    known.insert(key, is_there);
    is_there
}

pub fn contains(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|it| it[0] == part[0] && it == part)
}

#[test]
fn a_symbol_is_found_in_each_versions_form_and_a_string_is_not() {
    let is_found =
        |head: &[u8]| symbols(&[head, b"a/B"].concat(), &[true; 256]).any(|it| it == b"a/B");
    let heads: [&[u8]; 5] = [
        b"\x01\0hh\x03\0",
        b"\x03\0\x01\0hh",
        b"\x03\0\x01\0hash",
        b"\x03\0\0\0",
        b"\x03\0\0\0\0\0\0\0",
    ];
    assert_eq!(heads.map(is_found), [true, true, true, false, false]);
}
