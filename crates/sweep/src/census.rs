//! Compares the inputs that a fleet's sweeps need with those that its keepers have.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_inputs::{Hash, Listing};
use tidelock_ledger::{Body, Catalog, Error, Follower, Ledger, Result, Topic};
use tokio::sync::Mutex;

use crate::Definition;

const SWEEPS_AT_ONCE: usize = 32;

/// It reads each fact once, and a count that is dropped loses none of its reading.
pub struct InputCensus {
    ledger: Arc<dyn Ledger>,
    state: Mutex<State>,
}

struct State {
    follower: Follower,
    catalog: Catalog,
    sweeps: BTreeMap<Hash, Needs>,
}

struct Needs {
    layers: Follower,
    /// It has the sweep's id once the definition has been read.
    inputs: BTreeSet<Hash>,
}

impl InputCensus {
    pub fn new(ledger: Arc<dyn Ledger>) -> Self {
        let (follower, (catalog, sweeps)) = (ledger.follow(Topic::Catalog), Default::default());
        Self { ledger, state: State { follower, catalog, sweeps }.into() }
    }

    /// The names of the sweeps of which an input is missing.
    pub async fn incomplete_sweeps(&self) -> Result<BTreeSet<String>> {
        let State { follower, catalog, sweeps } = &mut *self.state.lock().await;
        follower.catch_up(|fact| catalog.apply(&fact)).await?;
        let is_ordered = |sweep: &Hash| catalog.orders_of(*sweep).next().is_some();
        for sweep in catalog.sweeps().into_iter().filter(is_ordered) {
            let layers = self.ledger.follow(Topic::Inputs(sweep));
            sweeps.entry(sweep).or_insert(Needs { layers, inputs: BTreeSet::new() });
        }
        let reads = sweeps.iter_mut().map(|(&sweep, needs)| needs.catch_up(sweep, &self.ledger));
        let reads = stream::iter(Vec::from_iter(reads)).buffer_unordered(SWEEPS_AT_ONCE);
        reads.try_collect::<()>().await?;

        let needed = sweeps.values().flat_map(|needs| &needs.inputs).copied();
        let needed = BTreeSet::from_iter(needed).into_iter().collect();
        let lacking = BTreeSet::from_iter(self.ledger.lacking_inputs(needed).await?);
        let is_incomplete = |(sweep, needs): &(&Hash, &Needs)| {
            !needs.inputs.contains(sweep) || !needs.inputs.is_disjoint(&lacking)
        };
        let namings = sweeps.iter().filter(is_incomplete).map(|(id, _)| catalog.naming_of(*id));
        Ok(namings.flatten().map(|naming| naming.name.clone()).collect())
    }
}

impl Needs {
    /// What this version can't parse names no input. The sweep's own commands report that.
    async fn catch_up(&mut self, sweep: Hash, ledger: &Arc<dyn Ledger>) -> Result<()> {
        let Self { layers, inputs } = self;
        if !inputs.contains(&sweep) {
            let document = match ledger.document(sweep).await {
                Err(Error::Missing(_)) => return Ok(()),
                document => document?,
            };
            let definition: Definition = serde_json::from_slice(&document).unwrap_or_default();
            inputs.extend(definition.inputs.contents().into_keys());
            inputs.extend(definition.files().chain([sweep]));
        }
        let note = |fact: tidelock_ledger::Fact| {
            if let Body::Inputs { listing, .. } = fact.body {
                let listing: Listing = serde_json::from_str(&listing).unwrap_or_default();
                inputs.extend(listing.contents().into_keys());
            }
        };
        layers.catch_up(note).await
    }
}
