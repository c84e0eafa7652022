//! Matches what guests write against the plan's [`LineWatch`]es, as they write it.

use tidelock_protocol::record::Stream;
use tidelock_protocol::world::lifecycle::{LineWatch, Meaning};

use super::{barrier, readiness};
use crate::chaos;
use crate::prelude::*;

/// For each stream that is in the middle of a line, the state of each pattern of each watch.
#[derive(Default)]
pub struct Lines(BTreeMap<(u32, Stream), Vec<u16>>);

/// The caller has written `bytes` to the `stream` that the trace files under `process`.
#[inline]
pub fn on_output(kernel: &mut Kernel, process: u32, stream: Stream, bytes: &[u8]) {
    if !kernel.plan.watches.is_empty() {
        for meaning in
            scan(&mut kernel.supervisor.lines, &kernel.plan.watches, process, stream, bytes)
        {
            match meaning {
                Meaning::Ready(place) if place == kernel.process().origin => {
                    readiness::become_ready(kernel, place);
                }
                Meaning::Ready(_) => {}
                Meaning::Failure => barrier::report_failure(kernel),
                Meaning::Trigger(place) => chaos::on_matching_line(kernel, place),
            }
        }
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
