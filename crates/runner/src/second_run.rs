//! Generated code may hold the bytes of `rdrand` where a trap would spoil an operand, and nothing tells
//! whether they run. Such a run counts only if a second simulation gives the same digest. If not, it
//! begins again, and stops where those bytes first become able to run.

use tidelock_engine::Summary;
use tidelock_protocol::mailbox::Caveat;
use tidelock_protocol::world::World;
use tidelock_trace::{Draft, Manifest};

use crate::Result;
use crate::controls::Simulate;

/// Where a manifest's settings say that it differed. A host that is replayed alone must be told.
const DIFFERED: &str = "second_run_differed";

#[derive(Default)]
pub struct SecondRun {
    has_differed: bool,
}

impl SecondRun {
    pub fn of(manifest: &Manifest) -> Self {
        Self { has_differed: manifest.settings.get(DIFFERED).is_some() }
    }

    pub fn add_to(&self, settings: &mut serde_json::Value) {
        if self.has_differed {
            settings[DIFFERED] = true.into();
        }
    }

    /// Puts what it has shown into the plans of `table`.
    pub fn mark(&self, table: &mut Vec<u8>) {
        if self.has_differed {
            let world = World::new(table).expect("the builder wrote it");
            *table = world.with_plans(|_, plan| plan.stops_at_unwatched_code = true);
        }
    }

    /// Makes it, if the `first` run of `table` calls for it. If it differs, the run must begin again.
    pub fn differs(
        &mut self,
        table: &[u8],
        first: &Draft,
        summary: &Summary,
        simulate: &mut Simulate<'_>,
    ) -> Result<bool> {
        let differs = summary.caveats.contains(&Caveat::UnwatchedCode)
            && simulate(table)?.digest() != first.digest();
        self.has_differed |= differs;
        Ok(differs)
    }
}
