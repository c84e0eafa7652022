//! Which sweep a store's name stands for. A name has room for only one, so that results of different
//! scenarios or programs can never mix.
//!
//! Each submitter stores its definition as an input, commits a fact that gives it the name, and reads the
//! ledger back. Of any number that start at once, the first in the ledger has the name. The others join its
//! sweep if they have the same definition, and are refused otherwise. If ledgers that were apart have each given
//! the name away, it is *split*, and each sweep is known as `NAME@ID`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use tidelock_inputs::Hash;
use tidelock_ledger::{Body, Content, Naming};

use crate::{Definition, Error, Result, Store, Sweep, contents};

pub const USE_ANOTHER: &str = "sweep into another store";
const ID_DIGITS: usize = 12;

impl Sweep {
    /// The sweep in `store`, if one has been started.
    pub async fn find(store: &Store) -> Result<Option<Self>> {
        Self::find_with(store, None).await
    }

    /// The same, but a damaged definition is restored if it is that of the `proposal`.
    pub async fn find_with(store: &Store, proposal: Option<&Definition>) -> Result<Option<Self>> {
        let Some((id, naming)) = named(store).await? else { return Ok(None) };
        match Self::at(store, id, naming.clone()).await {
            Err(error) if error.is_damage() => {
                let deletions =
                    store.ledger.catalog_of_name(store.name()).await?.deletions_of(store.name());
                let mut documents = (0..=2 * deletions).filter_map(|generation| {
                    Some(document_of(&Definition { generation, ..proposal?.as_held_in(store) }))
                });
                store
                    .ledger
                    .put_input(documents.find(|ours| ours.hash == id).ok_or(error)?)
                    .await?;
                Self::at(store, id, naming).await.map(Some)
            }
            sweep => sweep.map(Some),
        }
    }

    pub async fn open(store: &Store) -> Result<Self> {
        let help = "start one with `tidelock sweep SCENARIO --seeds FIRST..LAST`";
        if let Some(sweep) = Self::find(store).await? {
            return Ok(sweep);
        }
        Err(match store.ledger.catalog_of_name(store.name()).await?.deletions_of(store.name()) {
            0 => Error::refused(format!("{store} holds no sweep"), help),
            _ => Error::refused(format!("{store} has been deleted, and holds no sweep"), help),
        })
    }

    /// The sweep whose definition has that hash, whatever the store's name.
    pub async fn with_id(store: &Store, id: Hash) -> Result<Self> {
        let naming = store.catalog_of(id).await?.naming_of(id).cloned();
        Self::at(store, id, naming.ok_or_else(|| Error::Missing(format!("the sweep {id}")))?).await
    }

    async fn at(store: &Store, id: Hash, naming: Naming) -> Result<Self> {
        let definition = serde_json::from_slice(&store.ledger.document(id).await?);
        let definition = definition.map_err(|_| Error::Damaged(format!("the definition {id}")))?;
        let definition = Arc::new(Definition { path: naming.scenario.into(), ..definition });
        Ok(Self { store: store.clone(), id, start: naming.start, definition })
    }

    /// The fact that gives the sweep its name.
    pub fn naming(&self) -> Body {
        naming(&self.store, &self.definition, self.start)
    }

    /// Fails if a folder or a bucket has been emptied, or another has taken its place.
    pub async fn require_current(&self) -> Result<()> {
        match self.store.embedded() {
            Some(embedded) => Ok(embedded.log.require_current().await?),
            None => Ok(()),
        }
    }
}

impl Definition {
    /// Its sweep's id, for a `store` of which only inputs are left. Fails unless its definition is among those.
    pub(crate) async fn stored_id(&self, store: &Store) -> Result<Hash> {
        let id = document_of(&self.as_held_in(store)).hash;
        match contents::check(store, id).await {
            Err(error) if error.is_damage() => Err(Error::refused(
                format!("{store} has lost its journal, and has nothing whole of this sweep"),
                USE_ANOTHER,
            )),
            checked => checked.map(|_| id),
        }
    }

    /// Returns the document with which to start its sweep in `store`.
    pub async fn new_document(&self, store: &Store) -> Result<Content> {
        let catalog = store.ledger.catalog_of_name(store.name()).await?;
        let documents = (catalog.deletions_of(store.name())..)
            .map(|generation| document_of(&Definition { generation, ..self.as_held_in(store) }));
        let mut unused = documents.filter(|document| !catalog.is_deleted(document.hash));
        Ok(unused.next().expect("only so many are deleted"))
    }

    /// As `store` would hold it.
    pub fn as_held_in(&self, store: &Store) -> Definition {
        Definition { path: PathBuf::new(), name: store.name().into(), ..self.clone() }
    }
}

fn document_of(definition: &Definition) -> Content {
    Content::of_bytes(serde_json::to_vec(definition).expect("it is plain data"))
}

pub fn naming(store: &Store, definition: &Definition, start: u64) -> Body {
    let scenario = definition.path.to_string_lossy().into();
    Body::Named(Naming { name: store.name().into(), scenario, start })
}

/// Fails if the store has traces and no sweep, since it has then lost its journal.
pub async fn named(store: &Store) -> Result<Option<(Hash, Naming)>> {
    let look = async || {
        let catalog = store.ledger.catalog_of_name(store.name()).await?;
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

/// Whether a store's name on a fleet may have that `letter`.
pub fn is_letter_of_name(letter: char) -> bool {
    letter.is_alphanumeric() || "._-/".contains(letter)
}

/// How a sweep is known while its name is split.
pub fn name_with_id(name: &str, id: Hash) -> String {
    format!("{name}@{:.ID_DIGITS$}", id.to_string())
}

impl Store {
    /// Returns the sweeps that go if this store is deleted: its own, and those that have lost the race for its name.
    /// There are none if it has been deleted already.
    pub async fn sweeps_to_delete(&self) -> Result<Vec<Hash>> {
        let catalog = self.ledger.catalog_of_name(self.name()).await?;
        let holders = catalog.named(self.name());
        let Some((own, _)) = pick(holders.clone(), self)? else {
            let help = "`tidelock fleet stores` lists those that it has";
            let unknown = Error::refused(format!("the fleet has no store {self}"), help);
            return if catalog.deletions_of(self.name()) > 0 {
                Ok(Vec::new())
            } else {
                Err(unknown)
            };
        };
        let rivals = catalog.rivals_for(self.name()).map(|(sweep, _)| sweep);
        let losers = rivals.filter(|rival| holders.iter().all(|(holder, _)| holder != rival));
        Ok(BTreeSet::from_iter(losers.chain([own])).into_iter().collect())
    }
}

/// The one of `holders` that `store` stands for. Nobody chooses among several.
fn pick(mut holders: Vec<(Hash, &Naming)>, store: &Store) -> Result<Option<(Hash, Naming)>> {
    let (name, digits) = store.name_and_id();
    holders.retain(|(id, _)| id.to_string().starts_with(digits));
    let words = |(id, _): &(Hash, _)| name_with_id(name, *id);
    match holders[..] {
        [] if digits.is_empty() => Ok(None),
        [] => {
            Err(Error::refused(format!("the fleet has no sweep {store}"), "leave out @ and the id"))
        }
        [(id, naming)] => Ok(Some((id, naming.clone()))),
        _ => Err(Error::SplitName(holders.iter().map(words).collect())),
    }
}
