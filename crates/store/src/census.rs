//! Says which inputs a fleet's sweeps need, and compares those with what its keepers have.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_inputs::{Hash, Listing};
use tidelock_ledger::{Body, Catalog, Cursor, Fact, Follower, Ledger, OnDamage, Reading};
use tidelock_ledger::{Order, Reason, Result, Topic};
use tokio::sync::Mutex;

use crate::Definition;

const SWEEPS_AT_ONCE: usize = 32;

/// It reads each fact of the ledger's outline once, and a count that is dropped loses none of its reading.
pub struct InputCensus {
    ledger: Arc<dyn Ledger>,
    state: Mutex<State>,
}

/// What an [`InputCensus`] has found.
pub struct InputCount {
    /// The names of the sweeps that need an input which no keeper has.
    pub incomplete_sweeps: BTreeSet<String>,
    /// All other inputs that are needed. Every keeper should have them.
    pub kept: BTreeSet<Hash>,
}

struct State {
    follower: Follower,
    catalog: Catalog,
    /// In the outline. A [`Follower`] would hide which facts are inputs themselves.
    cursor: Cursor,
    sweeps: BTreeMap<Hash, Needs>,
}

/// The inputs that one sweep's facts name.
struct Needs {
    sweep: Hash,
    /// Its definition, its files and its large facts.
    inputs: BTreeSet<Hash>,
    /// Those of them that name others, and are still to be read.
    unread: BTreeSet<Hash>,
    given_up: BTreeSet<Hash>,
    has_expired_runs: bool,
}

impl InputCensus {
    pub fn new(ledger: Arc<dyn Ledger>) -> Self {
        let follower = ledger.follow(Topic::Catalog).on_damage(OnDamage::GoOn);
        let (catalog, cursor, sweeps) = Default::default();
        Self { ledger, state: State { follower, catalog, cursor, sweeps }.into() }
    }

    pub async fn count(&self) -> Result<InputCount> {
        let state = &mut *self.state.lock().await;
        state.catch_up(&self.ledger).await?;
        let State { follower, catalog, sweeps, .. } = &*state;
        let ordered = || sweeps.values().filter(|needs| needs.is_ordered(catalog));
        let builds =
            |sweep| Vec::from_iter(catalog.orders_of(sweep).filter_map(|order| order.build));
        let of_sweep = |needs: &Needs| Vec::from_iter(needs.each().chain(builds(needs.sweep)));
        let needed = BTreeSet::from_iter(ordered().flat_map(of_sweep));
        let lacking = self.ledger.lacking_inputs(needed.iter().copied().collect()).await?;
        let kept = &needed - &lacking.into_iter().collect();

        // Any one of a sweep's builds can make its expired runs again. A standing order names its own.
        let is_incomplete = |needs: &&Needs| {
            let has_build = builds(needs.sweep).iter().any(|build| kept.contains(build));
            needs.each().any(|input| !kept.contains(&input)) || needs.has_expired_runs && !has_build
        };
        let incomplete = ordered().filter(is_incomplete).map(|needs| needs.sweep);
        let lacks_build = |order: &Order| order.build.is_some_and(|build| !kept.contains(&build));
        let stranded = catalog.standing().filter(|(_, order)| lacks_build(order));
        let incomplete = incomplete.chain(stranded.map(|(sweep, _)| sweep));
        let incomplete = incomplete.chain(follower.damage().filter_map(|fact| fact.sweep));
        let names = incomplete.filter_map(|sweep| Some(catalog.naming_of(sweep)?.name.clone()));
        Ok(InputCount { incomplete_sweeps: names.collect(), kept })
    }
}

impl State {
    async fn catch_up(&mut self, ledger: &Arc<dyn Ledger>) -> Result<()> {
        let Self { follower, catalog, cursor, sweeps } = self;
        follower.catch_up(|fact| catalog.apply(&fact)).await?;
        let mut is_last = false;
        while !is_last {
            let page = ledger.read_outline(*cursor, Duration::ZERO).await?;
            (*cursor, is_last) = (page.next, page.is_last);
            for fact in page.facts {
                let Some(sweep) = fact.sweep else { continue };
                let needs = sweeps.entry(sweep).or_insert_with(|| Needs::new(sweep));
                if fact.topic() != Topic::Catalog {
                    needs.note(fact);
                }
            }
        }
        let open = sweeps.values_mut().filter(|it| !it.unread.is_empty() && it.is_ordered(catalog));
        let reads = Vec::from_iter(open.map(|needs| needs.read_documents(ledger)));
        stream::iter(reads).buffer_unordered(SWEEPS_AT_ONCE).try_collect().await
    }
}

impl Needs {
    fn new(sweep: Hash) -> Self {
        Self {
            sweep,
            inputs: [sweep].into(),
            unread: [sweep].into(),
            given_up: BTreeSet::new(),
            has_expired_runs: false,
        }
    }

    fn each(&self) -> impl Iterator<Item = Hash> {
        self.inputs.difference(&self.given_up).copied()
    }

    fn is_ordered(&self, catalog: &Catalog) -> bool {
        catalog.orders_of(self.sweep).next().is_some()
    }

    async fn read_documents(&mut self, ledger: &Arc<dyn Ledger>) -> Result<()> {
        for input in self.unread.clone() {
            match ledger.document(input).await.into() {
                Reading::Sound(document) => self.note_document(input, &document),
                Reading::Damaged(_) => {}
                Reading::Unknown(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// What this version can't parse names no input. The sweep's own commands report that.
    fn note_document(&mut self, input: Hash, document: &[u8]) {
        self.unread.remove(&input);
        if input == self.sweep {
            let definition: Definition = serde_json::from_slice(document).unwrap_or_default();
            self.inputs.extend(definition.inputs.contents().into_keys().chain(definition.files()));
        } else if let Ok(fact) = Fact::decode(document) {
            self.note(fact);
        }
    }

    fn note(&mut self, fact: Fact) {
        match fact.body {
            Body::Inputs { listing, .. } => {
                let listing: Listing = serde_json::from_str(&listing).unwrap_or_default();
                self.inputs.extend(listing.contents().into_keys());
            }
            Body::Large { input, topic } => {
                self.inputs.insert(input);
                self.unread.extend(matches!(topic, Topic::Inputs(_)).then_some(input));
            }
            Body::LargeGivenUp { input, .. } => _ = self.given_up.insert(input),
            Body::Delete { reason: Reason::Expired, .. } => self.has_expired_runs = true,
            _ => {}
        }
    }
}
