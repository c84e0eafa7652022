//! Keeps what has been simulated when the user interrupts a run, as a folder that is no result.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use tidelock_engine::Error::{Interrupted, System};
use tidelock_inputs::Inputs;
use tidelock_scenario::Scenario;
use tidelock_trace::{Draft, Manifest, Outcome, Publication, Verdict};

use crate::{Result, recipe, version};

const LOOK_PERIOD: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub struct Interruption<'a> {
    pub has_come: &'a AtomicBool,
    /// Is called once the folder is in place. A check may still be busy then, and for hours.
    pub on_kept: &'a (dyn Fn(&Manifest) + Sync),
}

impl Interruption<'_> {
    /// Returns the answer of `judge`, unless the interruption comes first. Then `keep` is called without delay.
    pub(crate) fn during<T>(
        self,
        judge: impl FnOnce() -> Result<T>,
        keep: impl FnOnce() -> Result<Manifest> + Send,
    ) -> Result<T> {
        std::thread::scope(|scope| {
            let (judging, judged) = mpsc::channel::<()>();
            let look_out = move || -> Result<()> {
                let mut is_judging = true;
                while !self.has_come.load(Relaxed) {
                    if !is_judging {
                        return Ok(());
                    }
                    is_judging = judged.recv_timeout(LOOK_PERIOD) == Err(RecvTimeoutError::Timeout);
                }
                (self.on_kept)(&keep()?);
                Err(Interrupted.into())
            };
            let thread = std::thread::Builder::new().spawn_scoped(scope, look_out);
            let thread = thread.map_err(|cause| System { what: "start a thread", cause })?;
            let answer =
                if self.has_come.load(Relaxed) { Err(Interrupted.into()) } else { judge() };
            drop(judging);
            thread.join().expect("storing a run doesn't panic").and(answer)
        })
    }
}

/// Stores a draft that has no verdict. `known` says how far it has got.
pub(crate) fn publish(
    draft: &Draft,
    scenario: &Scenario,
    inputs: &Inputs,
    known: Publication,
) -> Result<Manifest> {
    Ok(draft.publish(Publication {
        version: version().into(),
        verdict: Verdict { outcome: Outcome::Interrupted, ..Verdict::default() },
        settings: recipe::attach(scenario, draft)?,
        inputs: serde_json::json!(inputs.listing().without_prepared()),
        ..known
    })?)
}
