//! Runs a world only to learn which code its guests run.

use std::cell::RefCell;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;

use tidelock_inputs::{Covered, Inputs, Pool};
use tidelock_protocol::Instant;
use tidelock_trace::{Detail, Digest};

use crate::packing::Packer;
use crate::plan::Plan;
use crate::simulator::Simulator;
use crate::warm_state::patch_cache;
use crate::{Attempt, Options, PackMode, Result, WarmState, check_processor};

/// What one such run leaves for the next.
pub struct CoverageRunner {
    pool: Arc<Pool>,
    warm_state: WarmState,
}

impl CoverageRunner {
    pub fn new() -> Result<Self> {
        check_processor()?;
        Ok(Self { pool: Pool::with_coverage(patch_cache())?, warm_state: WarmState::default() })
    }

    /// Returns the run's digest and what it has run. It is not judged, and nothing stays in the `scratch` folder.
    pub fn run(
        &mut self,
        attempt: Attempt<'_>,
        scratch: &Path,
        workers: Option<usize>,
        watch: &mut dyn FnMut(Instant) -> ControlFlow<()>,
    ) -> Result<(Digest, Vec<Covered>)> {
        let (inputs, watch) =
            (&Inputs::new(attempt.source, self.pool.clone()), RefCell::new(watch));
        let hosts = attempt.resolved.world().host_count();
        let options = Options { workers, is_replay: true, ..Options::default() };
        let packer = Packer::if_needed(hosts, Options { pack_mode: PackMode::Auto, ..options });
        let options = options.for_engine(attempt.scenario, hosts);
        let mut simulator = Simulator {
            out: &scratch.join("run"),
            inputs,
            options: tidelock_engine::Options { notes_coverage: true, ..options },
            plan: Plan { packer, ..Plan::plain(&mut self.warm_state.hints, options) },
            on_guests_gone: None,
            part: attempt.part,
            pool: &mut self.warm_state.pool,
            watch: &|at| watch.borrow_mut()(at),
            onlooker: None,
            restarts: Vec::new(),
        };
        let simulated = simulator.run(&attempt.resolved.table, Detail::DigestOnly, None)?;
        Ok((simulated.draft.digest(), inputs.take_coverage()))
    }
}
