//! Says which stores a fleet has, and which inputs those need.
//!
//! It reads each fact of the ledger's outline once, and keeps some hundred bytes for each store.

mod account;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidelock_inputs::Hash;
use tidelock_ledger::{Body, Catalog, Cursor, Fact, Ledger, Result};
use tokio::sync::{Mutex, MutexGuard};

use self::account::{Account, Number, Numbers, read_document};
use crate::identity::name_with_id;

const DOCUMENTS_AT_ONCE: usize = 32;

/// A call that is dropped loses none of its reading.
pub struct Census {
    ledger: Arc<dyn Ledger>,
    state: Mutex<Counted>,
    /// Held while the definitions of ordered sweeps are read, so that no two callers read them all.
    reading: Mutex<()>,
}

/// An input that names others: a sweep's definition, or one of its large facts.
#[derive(Clone, Copy)]
struct Document {
    sweep: Hash,
    input: Hash,
}

/// What a [`Census`] has found of the keepers' inputs.
pub struct InputCount {
    /// The names of the sweeps that need an input which no keeper has.
    pub incomplete_sweeps: BTreeSet<String>,
    /// All other inputs that are needed. Every keeper should have them.
    pub kept: Vec<Hash>,
}

/// A store as the catalog describes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreEntry {
    /// With `@` and the start of its id, if several have that name.
    pub name: String,
    pub id: Hash,
    pub scenario: String,
    /// Who has placed its latest order.
    pub user: String,
    /// Unix times by the submitters' clocks.
    pub first_order_ms: Option<u64>,
    pub last_order_ms: Option<u64>,
    pub standing_orders: usize,
    #[serde(skip)]
    pub usage: Usage,
    /// The sweeps that have lost the race for its name. One would inherit the name if it outlasted the store.
    #[serde(skip)]
    pub rivals: Vec<Hash>,
}

/// What keepers have [noted](tidelock_ledger::Note) of a store's use.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// A hash of its withdrawn orders.
    pub orders: u64,
    /// A hash of the fleet's doubts and restores. Each may hide a use, or show that a note has a wrong date.
    pub doubts: u64,
    /// Whether they have noted any use of it.
    pub is_noted: bool,
    /// The activity and the time in their last note that it was idle.
    pub idle: Option<(u64, u64)>,
}

/// All that a census knows.
#[derive(Default)]
pub struct Counted {
    /// In the outline. A follower would hide which facts are inputs themselves.
    cursor: Cursor,
    /// Only the facts about the fleet as a whole.
    pub fleet: Catalog,
    numbers: Numbers,
    accounts: BTreeMap<Hash, Account>,
    /// The sweeps that have a document to be read.
    unread: BTreeSet<Hash>,
    deleted: HashSet<Hash>,
    cleared: HashSet<Hash>,
    /// The sweeps that are deleted, and still to be cleared away.
    pub uncleared: BTreeSet<Hash>,
    /// The inputs that deleted sweeps have named.
    pub released: HashSet<Hash>,
}

impl Census {
    pub fn new(ledger: Arc<dyn Ledger>) -> Self {
        Self { ledger, state: Mutex::default(), reading: Mutex::default() }
    }

    /// Returns its state once that has every fact which was committed before the call. It may lack what
    /// documents say.
    pub async fn now(&self) -> Result<MutexGuard<'_, Counted>> {
        let mut state = self.state.lock().await;
        let mut is_last = false;
        while !is_last {
            let page = self.ledger.read_outline(state.cursor, Duration::ZERO).await?;
            (state.cursor, is_last) = (page.next, page.is_last);
            for fact in page.facts {
                state.note(fact);
            }
        }
        Ok(state)
    }

    /// The same, with those documents that are `wanted` and can be read. To find that one is lost takes long while a
    /// keeper is silent, and holds up no other caller.
    async fn with(
        &self,
        wanted: fn(&Account, Document) -> bool,
    ) -> Result<MutexGuard<'_, Counted>> {
        let documents = self.now().await?.unread_documents(wanted);
        self.read(documents, &self.state).await?;
        Ok(self.state.lock().await)
    }

    async fn read(&self, documents: Vec<Document>, state: &Mutex<Counted>) -> Result<()> {
        let read = |document: Document| async move {
            if let Some(bytes) = read_document(&*self.ledger, document.input).await? {
                state.lock().await.note_document(document, &bytes);
            }
            Ok(())
        };
        stream::iter(documents).map(Ok).try_for_each_concurrent(DOCUMENTS_AT_ONCE, read).await
    }

    /// Returns its state with all the orders, of which some may be large facts.
    pub async fn with_orders(&self) -> Result<MutexGuard<'_, Counted>> {
        self.with(|_, document| document.input != document.sweep).await
    }

    /// Returns its state with all that the sweeps need which have had an order.
    pub async fn with_needs(&self) -> Result<MutexGuard<'_, Counted>> {
        let _alone = self.reading.lock().await;
        drop(self.with_orders().await?);
        self.with(|account, document| account.is_ordered && document.input == document.sweep).await
    }

    /// Returns those of `inputs` that a deleted sweep has named, and no kept sweep does. There are none while that
    /// can't be known.
    pub async fn unneeded(&self, mut inputs: Vec<Hash>) -> Result<Vec<Hash>> {
        let state = self.now().await?;
        inputs.retain(|input| state.released.contains(input));
        drop(state);
        if inputs.is_empty() {
            return Ok(inputs);
        }
        let state = self.with(|_, _| true).await?;
        if state.is_in_doubt() || state.accounts.values().any(Account::has_unknown_needs) {
            return Ok(Vec::new());
        }
        let is_needed = state.marks(state.accounts.values().flat_map(Account::named));
        inputs.retain(|&input| state.numbers.find(input).is_none_or(|it| !is_needed[it as usize]));
        Ok(inputs)
    }

    pub async fn count_inputs(&self) -> Result<InputCount> {
        let state = self.with_needs().await?;
        let ordered = || state.accounts.values().filter(|account| account.is_ordered);
        let needs = ordered().flat_map(|it| it.required().chain(it.builds.iter().copied()));
        let mut is_kept = state.marks(needs);
        let lacking = self.ledger.lacking_inputs(state.marked(&is_kept)).await?;
        for input in lacking.iter().filter_map(|&hash| state.numbers.find(hash)) {
            is_kept[input as usize] = false;
        }
        let lacks = |input: Number| !is_kept[input as usize];
        // Any one of a sweep's builds can make its expired runs again. A standing order names its own.
        let is_incomplete = |account: &&Account| {
            !lacking.is_empty() && account.required().any(lacks)
                || account.has_expired_runs && account.builds.iter().copied().all(lacks)
                || account.standing.iter().any(|(_, build)| build.is_some_and(lacks))
        };
        let names = ordered().filter(is_incomplete).filter_map(|it| it.name.as_deref());
        let incomplete_sweeps = names.map(String::from).collect();
        Ok(InputCount { incomplete_sweeps, kept: state.marked(&is_kept) })
    }

    /// Returns the inputs that the `facts` of a deleted `sweep` name.
    pub async fn inputs_of(&self, sweep: Hash, facts: Vec<Fact>) -> Result<Vec<Hash>> {
        let mut alone = Counted::default();
        for fact in facts.into_iter().filter(|fact| fact.mortal_sweep() == Some(sweep)) {
            alone.note(fact);
        }
        let (documents, alone) = (alone.unread_documents(|_, _| true), Mutex::new(alone));
        self.read(documents, &alone).await?;
        Ok(alone.into_inner().numbers.hashes)
    }
}

impl Counted {
    pub fn note(&mut self, fact: Fact) {
        let Some(sweep) = fact.sweep else { return self.fleet.apply(&fact) };
        match fact.body {
            Body::StoreDeleted(_) => {
                self.deleted.insert(sweep);
                self.accounts.remove(&sweep);
                self.unread.remove(&sweep);
                self.uncleared.extend((!self.cleared.contains(&sweep)).then_some(sweep));
            }
            Body::StoreCleared { inputs } => {
                self.cleared.insert(sweep);
                self.uncleared.remove(&sweep);
                self.released.extend(inputs.into_iter().map(|input| input.0));
            }
            _ if self.deleted.contains(&sweep) => {}
            body => {
                let account = self.accounts.entry(sweep).or_default();
                account.note(sweep, body, &mut self.numbers);
                self.unread.extend((!account.unread.is_empty()).then_some(sweep));
            }
        }
    }

    fn unread_documents(&mut self, wanted: fn(&Account, Document) -> bool) -> Vec<Document> {
        self.unread.retain(|sweep| !self.accounts[sweep].unread.is_empty());
        let mut documents = Vec::new();
        for &sweep in &self.unread {
            let account = &self.accounts[&sweep];
            let own = account.unread.iter().map(|&input| Document { sweep, input });
            documents.extend(own.filter(|&document| wanted(account, document)));
        }
        documents
    }

    fn note_document(&mut self, Document { sweep, input }: Document, bytes: &[u8]) {
        if let Some(account) = self.accounts.get_mut(&sweep) {
            account.note_document(sweep, input, bytes, &mut self.numbers);
        }
    }

    /// Returns for each number whether it is among `inputs`.
    fn marks(&self, inputs: impl Iterator<Item = Number>) -> Vec<bool> {
        let mut marks = vec![false; self.numbers.hashes.len()];
        for input in inputs {
            marks[input as usize] = true;
        }
        marks
    }

    fn marked(&self, marks: &[bool]) -> Vec<Hash> {
        let all = self.numbers.hashes.iter().zip(marks);
        all.filter_map(|(&hash, &is_marked)| is_marked.then_some(hash)).collect()
    }

    pub fn is_deleted(&self, sweep: Hash) -> bool {
        self.deleted.contains(&sweep)
    }

    /// Whether a sweep that is kept or deleted has named the input `hash`.
    pub fn is_input(&self, hash: Hash) -> bool {
        self.numbers.find(hash).is_some() || self.released.contains(&hash)
    }

    /// Whether the ledger may lack facts, so that nothing may be concluded from the lack of one.
    pub fn is_in_doubt(&self) -> bool {
        self.fleet.skipped_journals().next().is_some()
    }

    /// Lists the stores by their names. A sweep that has lost the race for a name is left out.
    pub fn stores(&self) -> Vec<StoreEntry> {
        let named =
            self.accounts.iter().filter_map(|(&id, it)| Some((it.name.as_deref()?, id, it)));
        let mut named = Vec::from_iter(named);
        named.sort_by_key(|&(name, _, account)| (name, !account.is_ordered));
        let (mut stores, doubts) = (Vec::new(), self.fleet.retentions().hash_of_doubts());
        for rivals in named.chunk_by(|one, next| one.0 == next.0) {
            let holders = rivals.partition_point(|(.., account)| account.is_ordered).max(1);
            for &(name, id, account) in &rivals[..holders] {
                stores.push(StoreEntry {
                    name: if holders > 1 { name_with_id(name, id) } else { name.into() },
                    id,
                    scenario: account.scenario.to_string(),
                    user: account.user.to_string(),
                    first_order_ms: account.first_order_ms,
                    last_order_ms: account.last_order_ms,
                    standing_orders: account.standing.len(),
                    usage: Usage { doubts, ..account.usage },
                    rivals: rivals[holders..].iter().map(|&(_, loser, _)| loser).collect(),
                });
            }
        }
        stores
    }
}
