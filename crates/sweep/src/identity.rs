//! Which sweep a store holds. A store has room for only one, so that results of different scenarios
//! or programs can never mix.
//!
//! Each submitter stores its definition under that definition's hash, and then tries to create the
//! store's *head*, which names a definition, with an atomic put-if-absent. Of any number of
//! submitters that start at once, exactly one succeeds. The others join its sweep if they have the
//! same definition, and are refused otherwise.
//!
//! The definition doesn't cover the files that guests come to read later. So the head also has a
//! random number, the *start*, and a record counts only if it has the same. A worker that still
//! holds the files of the store's earlier sweep can therefore add nothing to the new one.

use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidelock_inputs::Hash;

use crate::sweep::RANGES;
use crate::{Definition, Error, Proposal, Result, Store, Sweep, contents};

pub(crate) const HEAD: &str = "head.json";
pub(crate) const DEFINITIONS: &str = "sweep";
const STARTS: &str = "starts";
pub(crate) const USE_ANOTHER: &str = "sweep into another store";

/// `sweep` is the hash of the definition. `scenario` says where the sweep was started, which is not
/// part of its identity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Head {
    pub sweep: Hash,
    pub start: Option<u64>,
    pub scenario: PathBuf,
}

impl Head {
    /// If the store has had a head before, the new one keeps its start, and so its results.
    async fn new(sweep: Hash, proposal: &Proposal, store: &Store) -> Result<Self> {
        let start = match &store.list(STARTS).await?[..] {
            [only] => only.key.rsplit('/').next().and_then(|number| number.parse().ok()),
            _ => None,
        };
        let scenario = proposal.definition.path.to_string_lossy().into_owned().into();
        Ok(Self { sweep, start: start.or(Some(fastrand::u64(..))), scenario })
    }

    async fn instance(&self, store: &Store) -> Result<Hash> {
        let (Self { sweep, start, .. }, imprint) = (self, store.imprint(HEAD).await?);
        Ok(Hash::of(format!("{sweep} {start:?} {imprint}").as_bytes()))
    }

    async fn read(store: &Store) -> Result<Option<Self>> {
        match store.get_claim(HEAD).await {
            Err(Error::Missing(_)) if store.list(RANGES).await?.is_empty() => Ok(None),
            // Seeds are asked for only once there is a head, so it is either new or lost.
            Err(Error::Missing(_)) => store.get_claim(HEAD).await.map(Some),
            head => head.map(Some),
        }
    }

    fn definition_key(&self) -> String {
        format!("{DEFINITIONS}/{}.json", self.sweep)
    }
}

impl Sweep {
    /// The sweep in `store`, if one has been started.
    pub async fn find(store: &Store) -> Result<Option<Self>> {
        match Head::read(store).await? {
            Some(head) => Self::at(store, head).await.map(Some),
            None => Ok(None),
        }
    }

    /// As [`find`](Self::find), for workers that poll for a sweep to begin. It lists nothing, and
    /// so can't tell a lost head from a store that is still empty.
    pub async fn find_cheaply(store: &Store) -> Result<Option<Self>> {
        if store.head(HEAD).await?.is_some() { Self::find(store).await } else { Ok(None) }
    }

    pub async fn open(store: &Store) -> Result<Self> {
        let help = "start one with `tidelock sweep SCENARIO --seeds FIRST..LAST`";
        let none = || Error::refused(format!("{store} holds no sweep"), help);
        Self::find(store).await?.ok_or_else(none)
    }

    async fn at(store: &Store, head: Head) -> Result<Self> {
        let (id, definition) = store.get_json(&head.definition_key()).await?;
        Ok(Self {
            store: store.clone(),
            id,
            start: head.start,
            instance: head.instance(store).await?,
            latest_provenance: Arc::default(),
            definition: Arc::new(Definition { path: head.scenario, ..definition }),
        })
    }

    /// Fails if the store has been emptied, or another has taken its place.
    pub(crate) async fn require_current(&self) -> Result<()> {
        let is_current = async {
            let store = self.store.reopened();
            let head: Head = store.get_claim(HEAD).await?;
            Ok((head.sweep, head.start) == (self.id, self.start))
        };
        match is_current.await {
            Ok(true) | Err(Error::Damaged(_)) => Ok(()),
            Ok(false) | Err(Error::Missing(_)) => Err(Error::Replaced(self.store.to_string())),
            Err(error) => Err(error),
        }
    }

    /// Starts the sweep that is proposed, or joins it if it has been started. Whether the files that
    /// guests read are the same is for each [`crate::Runner`] to find.
    pub async fn propose(store: &Store, proposal: &Proposal) -> Result<Self> {
        let definition = Definition { path: PathBuf::new(), ..proposal.definition.clone() };
        let id = Hash::of(&serde_json::to_vec(&definition).expect("it is plain data"));
        let ours = Head::new(id, proposal, store).await?;
        let sweep = match Self::find(store).await {
            Ok(Some(sweep)) => sweep,
            Ok(None) => Self::start(store, proposal, &definition, ours).await?,
            Err(error) if error.is_damage() && is_only_definition(store, &ours).await? => {
                store.put_json(DEFINITIONS, &definition).await?;
                if store.get_claim::<Head>(HEAD).await.is_err_and(|error| error.is_damage()) {
                    store.replace_claim(HEAD, &ours).await?;
                }
                Self::open(store).await?
            }
            Err(error) => return Err(error),
        };
        sweep.definition.require_this_version()?;
        if let Some(it) = sweep.definition.difference(&definition) {
            return Err(Error::refused(format!("{store} holds a sweep of {it}"), USE_ANOTHER));
        }
        if let Some(start) = sweep.start {
            store.put(&format!("{STARTS}/{start}"), Default::default()).await?;
        }
        Ok(sweep)
    }

    async fn start(
        store: &Store,
        proposal: &Proposal,
        definition: &Definition,
        ours: Head,
    ) -> Result<Self> {
        for file in &proposal.files {
            contents::put(store, file).await?;
        }
        contents::put_all(store, &definition.inputs, &proposal.origin.source).await?;
        store.put_json(DEFINITIONS, definition).await?;
        let head = store.claim(HEAD, &ours).await?;
        if head.sweep != ours.sweep {
            store.delete(&ours.definition_key()).await?;
        }
        Self::at(store, head).await
    }
}

/// Whether the store can only have been started with `ours`, going by whatever is left of it.
async fn is_only_definition(store: &Store, ours: &Head) -> Result<bool> {
    match Head::read(store).await {
        Ok(head) => Ok(head.is_some_and(|head| head.sweep == ours.sweep)),
        Err(error) if error.is_damage() => {
            let definitions = store.list(DEFINITIONS).await?;
            Ok(definitions.into_iter().map(|it| it.key).eq([ours.definition_key()]))
        }
        Err(error) => Err(error),
    }
}
