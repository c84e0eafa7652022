//! Whether a variant still fails *in the same way*.
//!
//! The signature is not always enough. Take the server away, or stop the run after a millisecond,
//! and any client fails to finish. So such a step also needs a **control**: the same hosts with no
//! faults, on a seed for which the whole scenario is free of the failure, must still be free of it.
//! If there is no such seed, the failing host must not notice the step at all.

use std::sync::Arc;

use tidelock_protocol::Instant;
use tidelock_scenario::Variant;

use crate::trials::{Trial, Trials};
use crate::{Result, race};

/// The run's own seed is tried for a control, and then this many after it.
const OTHER_SEEDS: u64 = 3;

/// What a variant must show, beyond the signature.
#[derive(Clone, Copy)]
pub enum Proof {
    Signature,
    /// That the failure comes sooner.
    Sooner,
    /// That taking hosts away is not itself the cause.
    EnoughHosts,
    /// That the earlier end is not itself the cause: the control gets by with half the time.
    EnoughTime,
}

pub struct Judge<'a> {
    pub trials: Trials<'a>,
    pub signature: String,
    pub control_seed: Option<u64>,
}

impl Judge<'_> {
    pub fn find_control(&mut self, whole: &Variant<'_>) -> Result<()> {
        let seeds: Vec<u64> = (0..=OTHER_SEEDS).map(|it| whole.seed.wrapping_add(it)).collect();
        let found = race::first(&seeds, self.trials.launcher.jobs, |&seed, is_needless| {
            let is_free = self.is_control_free(whole, seed, whole.stop_time, is_needless);
            is_free.map(|is_free| is_free.then_some(seed))
        })?;
        self.control_seed = found.map(|(_, seed)| seed);
        Ok(())
    }

    /// The first of `variants` that can take the place of the one whose trial was `best`.
    pub fn first(
        &self,
        variants: &[Variant<'_>],
        proof: Proof,
        best: &Trial,
    ) -> Result<Option<(usize, Arc<Trial>)>> {
        race::first(variants, self.trials.launcher.jobs, |variant, is_needless| {
            let trial = self.trials.run(variant, is_needless)?;
            let Some(trial) =
                trial.filter(|it| it.verdict.signature.as_ref() == Some(&self.signature))
            else {
                return Ok(None);
            };
            let is_proven = match (proof, self.control_seed) {
                (Proof::Signature, _) => true,
                (Proof::Sooner, _) => failed_at(&trial) < failed_at(best),
                (_, None) => is_unchanged(&trial, best),
                (Proof::EnoughHosts, Some(seed)) => {
                    self.is_control_free(variant, seed, variant.stop_time, is_needless)?
                }
                (Proof::EnoughTime, Some(seed)) => {
                    let half = Instant::from_nanos(variant.stop_time.as_nanos() / 2);
                    self.is_control_free(variant, seed, half, is_needless)?
                }
            };
            Ok(is_proven.then_some(trial))
        })
    }

    fn is_control_free(
        &self,
        variant: &Variant<'_>,
        seed: u64,
        stop_time: Instant,
        is_needless: &dyn Fn() -> bool,
    ) -> Result<bool> {
        let mut control = variant.clone();
        (control.seed, control.stop_time, control.faults) = (seed, stop_time, Vec::new());
        let trial = self.trials.run(&control, is_needless)?;
        Ok(trial.is_some_and(|trial| trial.is_free_of(&self.signature)))
    }
}

/// A checker's failure has no time.
pub fn failed_at(trial: &Trial) -> Instant {
    trial.first_failure().and_then(|failure| failure.at_ns).unwrap_or(Instant::NEVER)
}

fn is_unchanged(trial: &Trial, best: &Trial) -> bool {
    trial.first_failure() == best.first_failure() && trial.outputs == best.outputs
}
