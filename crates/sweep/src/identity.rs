//! Which sweep a store's name stands for. A name has room for only one, so that results of different
//! scenarios or programs can never mix.
//!
//! Each submitter stores its definition as an input, commits a fact that gives it the name, and reads the
//! ledger back. Of any number that start at once, the first in the ledger has the name. The others join its
//! sweep if they have the same definition, and are refused otherwise. If ledgers that were apart have each given
//! the name away, it is *split*, and each sweep is known as `NAME@ID`.

use std::path::PathBuf;
use std::sync::Arc;

use tidelock_inputs::Hash;
use tidelock_ledger::{Body, Content, Fact, Naming};

use crate::{Definition, Error, Proposal, Result, Store, Sweep, contents};

pub(crate) const USE_ANOTHER: &str = "sweep into another store";
const ID_DIGITS: usize = 12;

impl Sweep {
    /// The sweep in `store`, if one has been started.
    pub async fn find(store: &Store) -> Result<Option<Self>> {
        Self::find_with(store, None).await
    }

    /// The same, but a damaged definition is restored if it is that of the `proposal`.
    pub(crate) async fn find_with(
        store: &Store,
        proposal: Option<&Proposal>,
    ) -> Result<Option<Self>> {
        let Some((id, naming)) = named(store).await? else { return Ok(None) };
        match Self::at(store, id, naming.clone()).await {
            Err(error) if error.is_damage() => {
                let document = proposal.map(|proposal| document_of(&proposal.definition_in(store)));
                store
                    .ledger
                    .put_input(document.filter(|ours| ours.hash == id).ok_or(error)?)
                    .await?;
                Self::at(store, id, naming).await.map(Some)
            }
            sweep => sweep.map(Some),
        }
    }

    pub async fn open(store: &Store) -> Result<Self> {
        let help = "start one with `tidelock sweep SCENARIO --seeds FIRST..LAST`";
        let none = || Error::refused(format!("{store} holds no sweep"), help);
        Self::find(store).await?.ok_or_else(none)
    }

    /// The sweep whose definition has that hash, whatever the store's name.
    pub async fn with_id(store: &Store, id: Hash) -> Result<Self> {
        let naming = store.ledger.catalog().await?.naming_of(id).cloned();
        Self::at(store, id, naming.ok_or_else(|| Error::Missing(format!("the sweep {id}")))?).await
    }

    async fn at(store: &Store, id: Hash, naming: Naming) -> Result<Self> {
        let definition = serde_json::from_slice(&store.ledger.document(id).await?);
        let definition = definition.map_err(|_| Error::Damaged(format!("the definition {id}")))?;
        let definition = Arc::new(Definition { path: naming.scenario.into(), ..definition });
        Ok(Self { store: store.clone(), id, start: naming.start, definition })
    }

    /// The fact that gives the sweep its name.
    pub(crate) fn naming(&self) -> Body {
        naming(&self.store, &self.definition, self.start)
    }

    /// Fails if a folder or a bucket has been emptied, or another has taken its place.
    pub(crate) async fn require_current(&self) -> Result<()> {
        match self.store.embedded() {
            Some(embedded) => Ok(embedded.log.require_current().await?),
            None => Ok(()),
        }
    }

    /// Starts the sweep that is proposed, or joins it if it has been started. Whether the files that
    /// guests read are the same is for each [`crate::Runner`] to find.
    pub async fn propose(store: &Store, proposal: &Proposal) -> Result<Self> {
        let definition = proposal.definition_in(store);
        let sweep = match Self::find_with(store, Some(proposal)).await? {
            Some(sweep) => sweep,
            None => start(store, proposal, document_of(&definition)).await?,
        };
        sweep.definition.require_this_version()?;
        match sweep.definition.difference(&definition) {
            Some(other) => {
                Err(Error::refused(format!("{store} holds a sweep of {other}"), USE_ANOTHER))
            }
            None => Ok(sweep),
        }
    }
}

impl Proposal {
    /// Its sweep's id, for a `store` of which only inputs are left. Fails unless its definition is among those.
    pub(crate) async fn stored_id(&self, store: &Store) -> Result<Hash> {
        let id = document_of(&self.definition_in(store)).hash;
        match contents::check(store, id).await {
            Err(error) if error.is_damage() => Err(Error::refused(
                format!("{store} has lost its journal, and has nothing whole of this sweep"),
                USE_ANOTHER,
            )),
            checked => checked.map(|_| id),
        }
    }

    /// As `store` would hold it.
    fn definition_in(&self, store: &Store) -> Definition {
        Definition { path: PathBuf::new(), name: store.name().into(), ..self.definition.clone() }
    }
}

fn document_of(definition: &Definition) -> Content {
    Content::of_bytes(serde_json::to_vec(definition).expect("it is plain data"))
}

pub(crate) fn naming(store: &Store, definition: &Definition, start: u64) -> Body {
    let scenario = definition.path.to_string_lossy().into();
    Body::Named(Naming { name: store.name().into(), scenario, start })
}

/// Fails if the store has traces and no sweep, since it has then lost its journal.
pub(crate) async fn named(store: &Store) -> Result<Option<(Hash, Naming)>> {
    let look = async || {
        let catalog = store.ledger.catalog().await?;
        pick(catalog.named(store.name()), store)
    };
    match (look().await?, store.embedded()) {
        // A blob is stored only once there is a sweep, so that is either new or lost.
        (None, Some(embedded)) if !embedded.shelved().await?.is_empty() => {
            look().await?.ok_or_else(|| Error::Missing("the journal".into())).map(Some)
        }
        (named, _) => Ok(named),
    }
}

/// The one of `holders` that `store` stands for. Nobody chooses among several.
fn pick(mut holders: Vec<(Hash, &Naming)>, store: &Store) -> Result<Option<(Hash, Naming)>> {
    let (name, digits) = store.name_and_id();
    holders.retain(|(id, _)| id.to_string().starts_with(digits));
    let words = |(id, _): &(Hash, _)| format!("{name}@{:.ID_DIGITS$}", id.to_string());
    match holders[..] {
        [] if digits.is_empty() => Ok(None),
        [] => {
            Err(Error::refused(format!("the fleet has no sweep {store}"), "leave out @ and the id"))
        }
        [(id, naming)] => Ok(Some((id, naming.clone()))),
        _ => Err(Error::SplitName(holders.iter().map(words).collect())),
    }
}

/// Returns the sweep that has got the name, which may be another's.
async fn start(store: &Store, proposal: &Proposal, document: Content) -> Result<Sweep> {
    for file in proposal.origin.side_files.iter() {
        contents::put(store, file).await?;
    }
    contents::put_all(store, &proposal.definition.inputs, &proposal.origin.source).await?;
    let fact =
        Fact::of_sweep(document.hash, naming(store, &proposal.definition, fastrand::u64(..)));
    store.ledger.put_input(document).await?;
    store.ledger.commit(vec![fact]).await?;
    Sweep::find(store).await?.ok_or_else(|| Error::Replaced(store.to_string()))
}
