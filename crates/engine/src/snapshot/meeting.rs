//! Where all of a run's workers meet, to restore a snapshot or to save one.

use parking_lot::{Condvar, Mutex};

use crate::run_state::RunState;
use crate::{Error, WATCH_PERIOD};

/// A barrier that lets go of the workers when the attempt is aborted.
#[derive(Default)]
pub struct Meeting {
    /// How often a worker has come, to this meeting and to all before.
    arrivals: Mutex<usize>,
    all_have_come: Condvar,
}

impl Meeting {
    /// Returns when all workers have come, and the last has done `work`.
    pub fn attend(&self, state: &RunState<'_>, work: impl FnOnce()) -> Result<(), Error> {
        let mut arrivals = self.arrivals.lock();
        *arrivals += 1;
        let complete = arrivals.next_multiple_of(state.cores.workers());
        if *arrivals == complete {
            work();
            self.all_have_come.notify_all();
        }
        while *arrivals < complete {
            state.check()?;
            self.all_have_come.wait_for(&mut arrivals, WATCH_PERIOD);
        }
        state.check()
    }
}
