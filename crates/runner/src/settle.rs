//! Begins a run again until its controls have nothing more to put into its plans.

use tidelock_engine::Summary;
use tidelock_protocol::world::World;
use tidelock_trace::Draft;

use crate::controls::{Launchers, Simulate};
use crate::naps::{Control, Jobs};
use crate::{Profile, Result};

type Ended = (Draft, Summary, Option<Profile>);

pub struct Settled {
    /// The one that controls start from. It gives this run.
    pub table: Vec<u8>,
    pub ended: Ended,
    pub launchers: Launchers,
    pub jobs: Jobs,
    pub metered: Option<Control>,
    /// Why it had to begin again, each time.
    pub restarts: Vec<String>,
}

/// Runs the world in the table `plain`. If it is `given` jobs, it has no others.
///
/// If its faults were written out from a `chaotic` table that still gives the same run, the controls are
/// that one's, and so is the verdict.
pub fn settle(
    plain: &[u8],
    chaotic: Option<&[u8]>,
    given: Option<Jobs>,
    run: &dyn Fn(&[u8]) -> Result<Ended>,
    control: &mut Simulate<'_>,
) -> Result<Settled> {
    let world = World::new(plain).expect("the builder wrote it");
    let (seeks_jobs, mut jobs) = (given.is_none(), given.unwrap_or_default());
    let (mut launchers, mut metered, mut restarts) = (Launchers::default(), None, Vec::new());
    loop {
        let marked = |table: &[u8]| {
            let mut table = table.to_vec();
            launchers.mark(&mut table);
            jobs.mark(&mut table);
            table
        };
        let (mut table, chaotic) = (marked(plain), chaotic.map(marked));
        let ended = run(&table)?;
        let (draft @ Draft { hosts, .. }, summary, _) = &ended;
        if launchers.find_more(world, hosts, summary.end, control)? {
            restarts.push("a process lacked a daemon that it leaves if no fault strikes".into());
            continue;
        }
        if let Some(chaotic) = chaotic
            && control(&chaotic)?.digest() == draft.digest()
        {
            table = chaotic;
        }
        metered = Control::of(&table, hosts, metered, control)?;
        if !(seeks_jobs && metered.as_ref().is_some_and(|it| jobs.find_more(it))) {
            return Ok(Settled { table, ended, launchers, jobs, metered, restarts });
        }
        // A run that is given these jobs knows nothing of what went on without them.
        launchers = Launchers::default();
        restarts.push("a daemon that had seemed to wait was doing a job".into());
    }
}
