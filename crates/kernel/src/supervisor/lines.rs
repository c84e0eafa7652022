//! Matches what guests write against the plan's [`LineWatch`]es, as they write it.

use tidelock_protocol::record::Stream;
use tidelock_protocol::world::lifecycle::{LineWatch, Meaning};

use super::{barrier, readiness};
use crate::chaos;
use crate::prelude::*;

/// For each stream that is in the middle of a line, the state of each pattern of each watch.
#[derive(Default)]
pub struct Lines(BTreeMap<(u32, Stream), Vec<u16>>);

/// The caller has written `bytes` to the `stream` that the trace files under `process`. Only
/// new ones can make it ready.
#[inline]
pub fn on_output(kernel: &mut Kernel, process: u32, stream: Stream, bytes: &[u8], is_new: bool) {
    if !kernel.plan.watches.is_empty() {
        let (lines, watches) = (&mut kernel.supervisor.lines, &kernel.plan.watches);
        let mut meanings = scan(lines, watches, process, stream, bytes);
        meanings.retain(|it| is_new || !matches!(it, Meaning::Ready(_)));
        meanings.into_iter().for_each(|it| act_on(kernel, it));
    }
}

pub fn on_abandoned_line(kernel: &mut Kernel, process: u32) {
    kernel.supervisor.lines.0.remove(&(process, Stream::Log));
}

/// Acts on what the whole `line` means and its rest didn't. What a process wrote before it failed
/// doesn't make the next one ready.
pub fn on_rejoined_line(kernel: &mut Kernel, line: &[u8], cut_bytes: usize) {
    let (head, rest) = line.split_at(cut_bytes);
    let [whole, head, rest] = [line, &[head, b"\n"].concat(), rest]
        .map(|line| scan(&mut Lines::default(), &kernel.plan.watches, 0, Stream::Log, line));
    for meaning in whole {
        let is_stale = matches!(meaning, Meaning::Ready(_)) && head.contains(&meaning);
        if !is_stale && !rest.contains(&meaning) {
            act_on(kernel, meaning);
        }
    }
}

fn act_on(kernel: &mut Kernel, meaning: Meaning) {
    match meaning {
        Meaning::Ready(place) if place == kernel.process().origin => {
            readiness::on_line(kernel, place);
        }
        Meaning::Ready(_) => {}
        Meaning::Failure => barrier::report_failure(kernel),
        Meaning::Trigger(place) => chaos::on_matching_line(kernel, place),
    }
}

/// Returns what the lines that `bytes` complete mean.
fn scan(
    lines: &mut Lines,
    watches: &[LineWatch],
    process: u32,
    stream: Stream,
    bytes: &[u8],
) -> Vec<Meaning> {
    let watches = watches.iter().filter(|it| it.reads_assertions == (stream == Stream::Assertions));
    let patterns = watches.clone().flat_map(|watch| &watch.patterns);
    let mut states = lines.0.remove(&(process, stream)).unwrap_or_default();
    states.resize(patterns.clone().count(), 0);
    let mut meanings = Vec::new();
    for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
        let text = piece.strip_suffix(b"\n");
        for (state, pattern) in states.iter_mut().zip(patterns.clone()) {
            *state = pattern.advance(*state, text.unwrap_or(piece));
        }
        if text.is_some() {
            let mut last_states = states.iter_mut().map(core::mem::take);
            for watch in watches.clone() {
                let own = watch.patterns.iter().zip(&mut last_states);
                let misses = own.filter(|(it, state)| !it.accepts[usize::from(*state)]).count();
                meanings.extend((misses == 0).then_some(watch.meaning));
            }
        }
    }
    if !bytes.ends_with(b"\n") {
        lines.0.insert((process, stream), states);
    }
    meanings
}
