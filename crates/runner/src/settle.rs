//! Begins a run again until its controls have nothing more to put into its plans.

use tidelock_engine::Summary;
use tidelock_trace::Draft;

use crate::controls::Simulate;
use crate::naps::{Control, Jobs};
use crate::{Profile, Result};

type Ended = (Draft, Summary, Option<Profile>);

pub struct Settled {
    /// The one that controls start from. It gives this run.
    pub table: Vec<u8>,
    pub ended: Ended,
    pub jobs: Jobs,
    pub metered: Option<Control>,
    /// Why it had to begin again, each time.
    pub restarts: Vec<String>,
}

/// Runs the world in the table `plain`. If it is `given` jobs, it has no others.
pub fn settle(
    plain: &[u8],
    given: Option<Jobs>,
    run: &dyn Fn(&[u8]) -> Result<Ended>,
    control: &mut Simulate<'_>,
) -> Result<Settled> {
    let (seeks_jobs, mut jobs) = (given.is_none(), given.unwrap_or_default());
    let (mut metered, mut restarts) = (None, Vec::new());
    loop {
        let mut table = plain.to_vec();
        jobs.mark(&mut table);
        let ended = run(&table)?;
        let hosts = &ended.0.hosts;
        metered = Control::of(&table, hosts, metered, control)?;
        if !(seeks_jobs && metered.as_ref().is_some_and(|it| jobs.find_more(it))) {
            return Ok(Settled { table, ended, jobs, metered, restarts });
        }
        restarts.push("a daemon that had seemed to wait was doing a job".into());
    }
}
