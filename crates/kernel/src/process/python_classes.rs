//! Whether the name that ends a traceback is that of a kind of `AssertionError`. The program's sources
//! mostly tell. If a class has none, the interpreter's memory does.

use tidelock_protocol::record::Event;

use crate::filesystem::sources;
use crate::memory::{self, Module};
use crate::prelude::*;

/// Where a `PyTypeObject` has its name, the tuple of itself and all its bases, and its subclasses.
const TP_NAME: u64 = 24;
const TP_MRO: u64 = 344;
const TP_SUBCLASSES: u64 = 360;
/// Where a tuple has its items, before Python 3.14 and since.
const OB_ITEM: [u64; 2] = [24, 32];
const MAX_BASES: u64 = 32;
const MAX_NAME_BYTES: usize = 256;
/// Only so much of each mapping is searched.
const MAX_HEAP_BYTES: u64 = 256 << 20;
const CHUNK_BYTES: usize = 64 << 10;

/// The caller ends a traceback with this `line`. Records its class if that is a kind of `AssertionError`.
pub fn on_exception(kernel: &mut Kernel, line: &str) {
    let name = line.trim_end().split(':').next().unwrap_or_default();
    let is_name = (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(' ');
    if is_name
        && sources::is_new_class(kernel, name)
        && (sources::define_as_assertion(kernel, name)
            || is_assertion_in_memory(kernel, name) == Some(true))
    {
        kernel.record_event(Event::AssertionClass { name });
    }
}

/// The same for each traceback in a whole `text`, whose newlines may be escaped.
pub fn on_stacks(kernel: &mut Kernel, text: &str) {
    let mut is_in_frames = false;
    for line in text.split('\n').flat_map(|it| it.split("\\n")).filter(|it| !it.is_empty()) {
        if is_in_frames && !line.starts_with(' ') {
            on_exception(kernel, line.split('"').next().unwrap_or_default());
        }
        is_in_frames = line.starts_with("  File ") || is_in_frames && line.starts_with(' ');
    }
}

/// Whether the caller has exceptions of that `name`, and all of them are. Each has `BaseException` among its bases.
fn is_assertion_in_memory(kernel: &mut Kernel, name: &str) -> Option<bool> {
    let interpreter = interpreter(kernel)?;
    let mut builtin = |name: &str| {
        let variable = interpreter.export(kernel, &format!("PyExc_{name}"))?;
        word(kernel, variable.start.wrapping_add(interpreter.bias))
    };
    let (root, assertion) = (builtin("BaseException")?, builtin("AssertionError")?);
    if builtin(name).is_some() || word(kernel, assertion.wrapping_add(TP_SUBCLASSES))? == 0 {
        return None;
    }
    let mut is_found = false;
    for place in places_of(kernel, root) {
        let Some(bases) = bases_before(kernel, place) else { continue };
        if name_of(kernel, bases[0]).is_some_and(|it| last_part(&it) == last_part(name)) {
            if !bases.contains(&assertion) {
                return Some(false);
            }
            is_found = true;
        }
    }
    Some(is_found)
}

fn last_part(name: &str) -> &str {
    name.rsplit('.').next().unwrap_or_default()
}

/// The file that has CPython's code. That is a library, or else the program.
fn interpreter(kernel: &mut Kernel) -> Option<Module> {
    let space = kernel.spaces.memory_here();
    let program = space.executable.clone().filter(|_| space.is_python)?;
    let files = || space.iter().filter_map(|(pages, it)| Some((pages.start, it.dentry()?)));
    let is_library = |path: &[u8]| {
        path.rsplit(|&byte| byte == b'/').next().is_some_and(|it| it.starts_with(b"libpython3."))
    };
    let library = files().find(|it| is_library(&it.1.path()));
    let (start, _) = library.or_else(|| files().find(|it| it.1.is_same_file(&program)))?;
    memory::module_at(kernel, start)
}

/// The addresses in the caller's heaps that hold this `value`.
fn places_of(kernel: &mut Kernel, value: u64) -> Vec<u64> {
    let mappings = kernel.spaces.memory_here().iter();
    let heaps = mappings.filter(|it| it.1.is_committed() && it.1.dentry().is_none());
    let heaps = heaps.map(|(pages, _)| pages.start..pages.end.min(pages.start + MAX_HEAP_BYTES));
    let (mut words, mut places) = (vec![0_u64; CHUNK_BYTES / 8], Vec::new());
    for heap in Vec::from_iter(heaps) {
        for start in heap.clone().step_by(CHUNK_BYTES) {
            let words = &mut words[..CHUNK_BYTES.min((heap.end - start) as usize) / 8];
            if kernel.user.overhear(start, words.as_mut_bytes()).is_err() {
                break;
            }
            let found = (start..).step_by(8).zip(&*words).filter(|it| *it.1 == value);
            places.extend(found.map(|it| it.0).take(CHUNK_BYTES - places.len()));
        }
    }
    places
}

/// If `place` is in the tuple of a class and its bases, those up to there. The class points back to that tuple.
fn bases_before(kernel: &mut Kernel, place: u64) -> Option<Vec<u64>> {
    let mut bases = Vec::new();
    for item in (0..MAX_BASES).map(|index| place.wrapping_sub(8 * index)) {
        let class = word(kernel, item)?;
        bases.insert(0, class);
        let tuple = word(kernel, class.wrapping_add(TP_MRO))?;
        if OB_ITEM.contains(&item.wrapping_sub(tuple)) {
            return Some(bases);
        }
    }
    None
}

fn name_of(kernel: &mut Kernel, class: u64) -> Option<String> {
    let start = word(kernel, class.wrapping_add(TP_NAME))?;
    let bytes = (0..MAX_NAME_BYTES as u64).map_while(|index| {
        let mut byte = [0];
        read(kernel, start.wrapping_add(index), &mut byte)?;
        Some(byte[0]).filter(|&it| it != 0)
    });
    String::from_utf8(bytes.collect()).ok()
}

fn word(kernel: &mut Kernel, address: u64) -> Option<u64> {
    let mut word = 0_u64;
    read(kernel, address, word.as_mut_bytes()).map(|()| word)
}

fn read(kernel: &mut Kernel, address: u64, into: &mut [u8]) -> Option<()> {
    kernel.spaces.memory_here().at(address)?;
    kernel.user.overhear(address, into).ok()
}
