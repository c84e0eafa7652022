//! Runs all the hosts of a stored run again, for a command that looks into it. Such a run stores nothing and is not judged,
//! but climbs the same ladder of [plans](crate::plan) as any other, so that it fits wherever its original does.

use tidelock_engine::{Attempted, Change, Packing};
use tidelock_protocol::HostId;
use tidelock_protocol::world::World;

use crate::metering::Hints;
use crate::packing::Packer;
use crate::plan::Plan;
use crate::{Options, Original, Result};

pub(crate) struct Repeat<'a> {
    pub original: &'a Original,
    /// It has the original's [findings](crate::metering::with_findings).
    pub table: &'a [u8],
    pub options: Options,
    /// A host that is never packed.
    pub real_host: Option<HostId>,
}

/// How to make one attempt.
pub(crate) struct Rung<'a> {
    pub options: tidelock_engine::Options,
    pub packing: Option<Packing<'a>>,
    pub uses_snapshots: bool,
}

impl Repeat<'_> {
    /// Each `attempt` must begin with nothing of what the last one has seen.
    pub fn until_done<T>(
        &self,
        mut attempt: impl FnMut(Rung<'_>) -> Result<Attempted<T>>,
    ) -> Result<T> {
        let Self { original, table, options, real_host } = *self;
        let world = World::new(table).expect("the builder wrote it");
        let packer = Packer::for_repeat(original, options, real_host);
        let options = Options { is_replay: true, makes_bets: false, ..options }
            .for_engine(&original.recipe.scenario, world.host_count());
        let options = tidelock_engine::Options { weighs_packing: false, ..options };
        let (mut hints, mut uses_snapshots) = (Hints::default(), true);
        let mut plan = Plan { packer, ..Plan::plain(&mut hints, options) };
        loop {
            let packing = plan.packer.as_ref().and_then(Packer::packing);
            let outcome =
                attempt(Rung { options: plan.restrict(options), packing, uses_snapshots });
            match plan.doubt(outcome, world, options)? {
                Attempted::Done(done) => return Ok(done),
                // It has been removed.
                Attempted::Again(Change::AvoidSnapshot { .. }) => {}
                Attempted::Again(Change::UseNoSnapshots { .. }) if uses_snapshots => {
                    uses_snapshots = false
                }
                // The original would have found that too, so this is another run.
                Attempted::Again(
                    change @ (Change::Meter { .. } | Change::WatchFirstStores { .. }),
                ) => {
                    return Err(change.refuse().into());
                }
                Attempted::Again(change) => plan.apply(change, world)?,
            }
        }
    }
}
