//! How long the search of a history may take. Steps are counted and not timed, so that the verdict
//! is the same on every machine.

use std::ops::ControlFlow;

/// For the whole history, whichever of its keys need them.
const SHARED_STEPS: usize = 20_000_000;
/// Each key brings its own share, so that a hard key can't starve the others.
const STEPS_PER_OPERATION: usize = 2000;
const STEPS_BETWEEN_POLLS: usize = 1 << 16;

pub struct Budget<'a> {
    steps_left: usize,
    steps_since_poll: usize,
    watch: &'a mut dyn FnMut() -> ControlFlow<()>,
    pub is_interrupted: bool,
}

impl<'a> Budget<'a> {
    pub fn new(watch: &'a mut dyn FnMut() -> ControlFlow<()>) -> Self {
        Self { steps_left: SHARED_STEPS, steps_since_poll: 0, watch, is_interrupted: false }
    }

    pub fn add_share(&mut self, operations: usize) {
        self.steps_left += operations * STEPS_PER_OPERATION;
    }

    /// Returns whether the search may go on.
    pub fn spend(&mut self, steps: usize) -> bool {
        self.steps_left = self.steps_left.saturating_sub(steps);
        self.steps_since_poll += steps;
        if self.steps_since_poll >= STEPS_BETWEEN_POLLS {
            self.steps_since_poll = 0;
            self.is_interrupted |= (self.watch)().is_break();
        }
        self.steps_left > 0 && !self.is_interrupted
    }
}
