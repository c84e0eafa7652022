//! Whether a variant still fails *in the same way*, and would pass once the bug is fixed.
//!
//! The signature is not always enough. Take the server away, or stop the run after a millisecond,
//! and any client fails to finish. So such a step also needs a **control**: the same hosts with no
//! faults, on a seed for which the whole scenario is free of the failure, must fail in no new way.
//! If there is no such seed, the failing host must not notice the step at all.
//!
//! *The same way* means the signature, and for a process also the innermost frames, the line of source, the last command and the
//! last line of output, leaving out words with digits. No step may add a new kind of failure before the one that is kept.
//! A control can't miss a host that is needed only during a fault, such as the third of three replicas. So while a fault strikes a host
//! that uses the network, its group stays, unless that fault is a delay which a correct program waits out.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::Variant;

use crate::race::Width;
use crate::trials::{Manner, Trial, Trials};
use crate::{Result, race};

/// The run's own seed is tried for a control, and then this many after it.
const OTHER_SEEDS: u64 = 3;

type IsNeedless<'a> = &'a dyn Fn() -> bool;

/// What a variant must show, beyond the signature.
#[derive(Clone, Copy)]
pub enum Proof {
    Signature,
    /// That the failure comes sooner.
    Sooner,
    /// That its seed, if it is a new one, doesn't fail without the faults.
    FaultMatters,
    /// That taking hosts away causes no failure.
    EnoughHosts,
    /// That the earlier end causes no failure: the control gets by with half the time.
    EnoughTime,
}

pub struct Judge<'a> {
    pub trials: Trials<'a>,
    pub original: Arc<Trial>,
    /// That of the original.
    seed: u64,
    /// The seed, and how the whole scenario came out with it.
    control: Option<(u64, Arc<Trial>)>,
    /// The hosts that used the network, in the original or in the control.
    talkers: BTreeSet<HostId>,
}

impl<'a> Judge<'a> {
    pub fn new(trials: Trials<'a>, original: Arc<Trial>, seed: u64) -> Self {
        Self { trials, talkers: original.talkers.clone(), original, seed, control: None }
    }

    pub fn has_control(&self) -> bool {
        self.control.is_some()
    }

    /// A second call makes no run, since the trials are known by then.
    pub fn find_control(&mut self, whole: &Variant<'_>) -> Result<()> {
        let seeds: Vec<u64> = (0..=OTHER_SEEDS).map(|it| whole.seed.wrapping_add(it)).collect();
        let found = race::first(
            &seeds,
            Width::growing(self.trials.launcher.jobs),
            |&seed, is_needless| {
                let trial = self.run_control(whole, seed, whole.stop_time, is_needless);
                trial.map(|trial| trial.map(|trial| (seed, trial)))
            },
        )?;
        self.control = found.map(|(_, control)| control);
        self.talkers.extend(self.control.iter().flat_map(|(_, trial)| &trial.talkers));
        Ok(())
    }

    /// The first of `variants` that can take the place of the one whose trial was `best`. So many tries have just been
    /// `in_vain`, and the more those are, the less is lost by trying many at once.
    pub fn first(
        &self,
        variants: &[Variant<'_>],
        proof: Proof,
        best: &Trial,
        in_vain: usize,
    ) -> Result<Option<(usize, Arc<Trial>)>> {
        let launcher = self.trials.launcher;
        let width = Width { at_first: 1 + in_vain / 2, at_most: launcher.jobs };
        race::first(variants, width, |variant, is_needless| {
            let manner = Manner {
                save_at: variant.times_shared_with(variants),
                more_workers: launcher.more_workers(variant.hosts.len(), launcher.jobs),
                ..Manner::default()
            };
            let trial = self.trials.run_as(variant, &manner, is_needless)?;
            let Some(trial) = trial.filter(|trial| trial.reproduces(&self.original)) else {
                return Ok(None);
            };
            let is_proven = match proof {
                Proof::Signature => true,
                Proof::Sooner => trial.failed_at() < best.failed_at(),
                Proof::FaultMatters if variant.seed == self.seed => true,
                Proof::FaultMatters => self
                    .run_control(variant, variant.seed, variant.stop_time, is_needless)?
                    .is_some(),
                Proof::EnoughHosts => {
                    let is_known =
                        |it| self.original.signatures.contains(it) || best.signatures.contains(it);
                    let all_time = variant.scenario().stop_time();
                    trial.signatures.iter().all(is_known)
                        && self.control_holds(variant, all_time, is_needless)?
                        && (self.has_control() || is_unchanged(&trial, best))
                }
                Proof::EnoughTime => {
                    let half = Instant::from_nanos(variant.stop_time.as_nanos() / 2);
                    trial.signatures.is_subset(&self.original.signatures)
                        && self.control_holds(variant, half, is_needless)?
                }
            };
            Ok(is_proven.then_some(trial))
        })
    }

    /// The control has no faults, so it can't miss a host that is needed only during one.
    pub fn may_have_enough_hosts(&self, variant: &Variant<'_>) -> bool {
        !variant.lacks_a_stand_in(&self.talkers)
    }

    /// Also true if there is no control.
    fn control_holds(
        &self,
        variant: &Variant<'_>,
        stop_time: Instant,
        is_needless: IsNeedless,
    ) -> Result<bool> {
        let Some((seed, whole)) = &self.control else { return Ok(true) };
        let trial = self.run_control(variant, *seed, stop_time, is_needless)?;
        Ok(trial.is_some_and(|trial| trial.is_no_worse_than(whole)))
    }

    /// `None` unless it is free of the target.
    fn run_control(
        &self,
        variant: &Variant<'_>,
        seed: u64,
        stop_time: Instant,
        is_needless: IsNeedless,
    ) -> Result<Option<Arc<Trial>>> {
        let mut control = variant.calm();
        (control.seed, control.stop_time) = (seed, stop_time);
        Ok(self.trials.run(&control, is_needless)?.filter(|it| it.is_control()))
    }
}

fn is_unchanged(trial: &Trial, best: &Trial) -> bool {
    trial.target == best.target && trial.outputs.is_subset(&best.outputs)
}
