//! gdb steps over a line one instruction at a time, and so never gets out of a loop that waits for
//! another thread: such a loop is parked only while it runs freely.
//!
//! So if a thread stops again and again with the same registers, it is stepped once round its loop,
//! and then let go. If it next enters the kernel in a state of that loop, it has been parked, and all
//! that gdb has missed are rounds that changed nothing. Otherwise the host goes back to where it was.

use std::collections::HashSet;

use tidelock_protocol::debug::{Processor, Request};
use tidelock_protocol::{Instant, Span};

use crate::Result;
use crate::replay::{Goal, Leg, Traps};
use crate::reverse::Reverse;
use crate::session::Session;

/// After so many stops with registers that were seen before, a loop is looked at. Each look that is in
/// vain makes that so many times more.
const REPEATS: u64 = 32;
const REPEATS_GROWTH: u64 = 4;
const MAX_LOOP_STEPS: usize = 4096;

type Registers = [u64; 17];

/// The stops of one thread, since it last left the kernel.
#[derive(Default)]
pub struct Spins {
    of: Option<(Instant, u32)>,
    seen: HashSet<Registers>,
    repeats: u64,
    looks: u32,
}

impl Spins {
    /// Is called at each stop, before the process goes on.
    pub fn leave(&mut self, session: &mut Session<'_>) -> Result<()> {
        let Some(halt) = session.replay.own_halt() else { return Ok(()) };
        if self.of != Some((halt.at, halt.thread)) {
            *self = Self { of: Some((halt.at, halt.thread)), ..Self::default() };
        }
        let Some(start) = registers(session, halt.thread)? else { return Ok(()) };
        if self.seen.len() > MAX_LOOP_STEPS {
            self.seen.clear();
        }
        self.repeats += u64::from(!self.seen.insert(start));
        if self.repeats < REPEATS * REPEATS_GROWTH.pow(self.looks) {
            return Ok(());
        }
        let position = session.replay.position.clone();
        if park(session, halt.thread, start)? {
            *self = Self::default();
            return Ok(());
        }
        self.looks += 1;
        Reverse::return_to(session, &position)
    }
}

fn registers(session: &mut Session<'_>, thread: u32) -> Result<Option<Registers>> {
    let processor: Option<Processor> = session.ask(Request::Registers { thread })?;
    Ok(processor.map(|processor| processor.general))
}

/// Returns whether `thread`, which is halted with the registers `start`, stayed in a loop until the
/// kernel took over.
fn park(session: &mut Session<'_>, thread: u32, start: Registers) -> Result<bool> {
    let (traps, horizon) = (Traps::default(), session.now() + Span::from_nanos(1));
    let mut round = HashSet::from([start]);
    for steps in 0.. {
        let step = Goal { stepping: Some(thread), leg: None };
        let has_stepped = session.replay.advance(&traps, step, horizon)?.1 == Some(Leg::Step);
        match registers(session, thread)?.filter(|_| has_stepped && steps < MAX_LOOP_STEPS) {
            Some(state) if state == start => break,
            Some(state) => _ = round.insert(state),
            None => return Ok(false),
        }
    }
    session.replay.advance(
        &traps,
        Goal { stepping: None, leg: Some(Leg::Exit(thread)) },
        horizon,
    )?;
    Ok(registers(session, thread)?.is_some_and(|state| round.contains(&state)))
}
