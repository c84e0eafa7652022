//! Guests' output on the terminal: while a run goes on, or the last lines of one that gave no result.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

use tidelock_protocol::echo::Header;
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant};
use tidelock_trace::Lines;

use crate::output::note;

const LAST_LINES_PER_HOST: usize = 5;
const LAST_LINES: usize = 40;

pub struct Console {
    names: Vec<String>,
    follows: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By host, process and stream.
    lines: Lines<(HostId, u32, u32)>,
    /// Whole lines that have not been shown.
    held: Vec<(Instant, HostId, Vec<u8>)>,
}

impl Console {
    pub fn new(world: World<'_>, follows: bool) -> Self {
        let names = world.hosts().map(|host| world.name(host).into()).collect();
        Self { names, follows, state: Mutex::default() }
    }

    pub fn add(&self, Header { at, host, process, stream, .. }: Header, text: &[u8]) {
        let State { lines, held } = &mut *self.state.lock().unwrap_or_else(PoisonError::into_inner);
        for line in lines.add((host, process, stream), at, text) {
            match self.follows {
                true => self.show(at, host, &line),
                false => held.push((at, host, line)),
            }
        }
    }

    /// Shows what is left: the lines that have no end, and those that were held.
    pub fn finish(&self) {
        let State { lines, mut held } =
            std::mem::take(&mut *self.state.lock().unwrap_or_else(PoisonError::into_inner));
        held.extend(lines.unfinished().map(|(at, (host, ..), line)| (at, host, line)));
        held.sort_by_key(|&(at, host, _)| (at, host));
        let mut counts = BTreeMap::<HostId, usize>::new();
        let mut is_among_last = |host| {
            *counts.entry(host).and_modify(|count| *count += 1).or_insert(1) <= LAST_LINES_PER_HOST
        };
        let last = held.iter().rev().filter(|it| self.follows || is_among_last(it.1));
        let last = Vec::from_iter(last.take(if self.follows { usize::MAX } else { LAST_LINES }));
        if !self.follows && !last.is_empty() {
            note("note: the last lines that hosts printed:");
        }
        last.into_iter().rev().for_each(|(at, host, line)| self.show(*at, *host, line));
    }

    fn show(&self, at: Instant, host: HostId, line: &[u8]) {
        let name = self.names.get(host.index()).map_or("?", String::as_str);
        note(format_args!("{at} {name}: {}", String::from_utf8_lossy(line).trim_end_matches('\r')));
    }
}
