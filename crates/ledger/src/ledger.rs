//! The ledger as its clients see it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};

use crate::{Body, ByteStream, Catalog, Content, Error, Fact, Hash, Result, Subject, Topic};
use crate::{Follower, MAX_FACT_BYTES, OnDamage, checked, collect};

/// For a definition or a large fact, which is read into memory.
const MAX_DOCUMENT_BYTES: u64 = 1 << 30;

/// A place in one topic. Only the ledger that gave it knows what it means. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub position: u64,
    /// Lets a ledger tell a position that is not its own, in which case it reads from the start.
    pub check: u128,
}

#[derive(Clone, Debug, Default)]
pub struct Page {
    /// It may be empty, and may repeat facts.
    pub facts: Vec<Fact>,
    pub next: Cursor,
    /// Whether the pages so far hold every fact that was committed before this one was asked for.
    pub is_last: bool,
}

/// Each method rides out short outages by itself. Clients use the methods of `dyn Ledger` and a
/// [`Follower`], which also deal with large facts and check hashes.
#[async_trait]
pub trait Ledger: Send + Sync {
    /// Returns once all of `facts` are durable. If it fails or is dropped, any number of the first of them
    /// may be. None is larger than [`MAX_FACT_BYTES`].
    async fn append(&self, facts: &[Fact]) -> Result<()>;

    /// The durable facts of `topic` that follow `from`, a few megabytes at most. If there are none, it
    /// waits for some, no longer than `wait`.
    async fn read(&self, topic: Topic, from: Cursor, wait: Duration) -> Result<Page>;

    /// As [`read`](Self::read), for the facts of all topics that aren't [routine](Fact::is_routine). So one reader
    /// can watch every sweep, at a cost that doesn't grow with their runs. Only a keeper's duties can ask that.
    async fn read_outline(&self, _from: Cursor, _wait: Duration) -> Result<Page> {
        Err(Error::Refused("this ledger has no outline".into()))
    }

    /// Returns the durable facts of `sweep` that bear on `subject`, or on what their [leads](Fact::lead) lead to, as of
    /// one moment. Returns `None` if the caller must read all of [`Topic::Runs`] instead.
    async fn look_up(&self, _sweep: Hash, _subject: Subject) -> Result<Option<Vec<Fact>>> {
        Ok(None)
    }

    /// Whether it can [`read`](Self::read) the topics that are [excerpts](Topic::is_excerpt). A ledger of one sweep
    /// needs none.
    fn has_excerpts(&self) -> bool {
        false
    }

    /// For a caller that has stored these inputs, and has since committed a fact that names them. Returns `false` if
    /// it must store them again, because some were freed meanwhile with a deleted store that had them too. A caller may
    /// be killed before this, so that fact must be one that needs nothing yet: a name, an offer or a withdrawn order.
    async fn holds_inputs(&self, _hashes: Vec<Hash>) -> Result<bool> {
        Ok(true)
    }

    /// Returns once the input is durable. It takes the place of a damaged one with that hash.
    async fn put_input(&self, content: Content) -> Result<()>;

    /// The bytes that are kept under `hash`, unchecked, or [`Error::Missing`].
    async fn get_input(&self, hash: Hash) -> Result<ByteStream>;

    /// Those of `hashes` under which nothing is kept. It need not read the others.
    async fn lacking_inputs(&self, hashes: Vec<Hash>) -> Result<Vec<Hash>> {
        let mut lacking = Vec::new();
        for hash in hashes {
            match self.get_input(hash).await {
                Err(Error::Missing(_)) => lacking.push(hash),
                kept => drop(kept?),
            }
        }
        Ok(lacking)
    }
}

impl dyn Ledger {
    /// As [`append`](Ledger::append), for facts of any size.
    pub async fn commit(&self, mut facts: Vec<Fact>) -> Result<()> {
        for fact in &mut facts {
            fact.check()?;
            let bytes = fact.encode();
            if bytes.len() > MAX_FACT_BYTES {
                let content = Content::of_bytes(bytes);
                fact.body = Body::Large { input: content.hash, topic: fact.topic() };
                self.put_input(content).await?;
            }
        }
        if facts.is_empty() { Ok(()) } else { self.append(&facts).await }
    }

    /// An input, as a stream that ends in an error unless it has its hash.
    pub async fn input(&self, hash: Hash) -> Result<ByteStream> {
        Ok(checked(self.get_input(hash).await?, hash, &format!("the input {hash}")))
    }

    /// An input that is small enough for memory, checked.
    pub async fn document(&self, hash: Hash) -> Result<Vec<u8>> {
        collect(self.input(hash).await?, MAX_DOCUMENT_BYTES, &format!("the input {hash}")).await
    }

    /// Lists all sweeps, with their names and orders. On a fleet that may be very much.
    pub async fn catalog(self: &Arc<Self>) -> Result<Catalog> {
        self.excerpts(Catalog::default(), &[Topic::Catalog]).await
    }

    /// Returns a catalog with at least the facts about the fleet as a whole.
    pub async fn catalog_of_fleet(self: &Arc<Self>) -> Result<Catalog> {
        self.excerpts(Catalog::default(), &[Topic::Fleet]).await
    }

    /// Returns a catalog with at least the names and orders of `sweep`.
    pub async fn catalog_of(self: &Arc<Self>, sweep: Hash) -> Result<Catalog> {
        self.excerpts(Catalog::default(), &[Topic::Entry(sweep)]).await
    }

    /// Returns a catalog that can at least say which sweeps have `name`, or have had it.
    pub async fn catalog_of_name(self: &Arc<Self>, name: &str) -> Result<Catalog> {
        let catalog = self.excerpts(Catalog::default(), &[Topic::of_name(name)]).await?;
        let rivals = BTreeSet::from_iter(catalog.rivals_for(name).map(|(sweep, _)| sweep));
        // Orders matter only between rivals.
        if rivals.len() < 2 || !self.has_excerpts() {
            return Ok(catalog);
        }
        self.excerpts(catalog, &Vec::from_iter(rivals.into_iter().map(Topic::Entry))).await
    }

    async fn excerpts(self: &Arc<Self>, mut catalog: Catalog, topics: &[Topic]) -> Result<Catalog> {
        for &topic in if self.has_excerpts() { topics } else { &[Topic::Catalog] } {
            let mut follower = self.follow(topic).on_damage(OnDamage::GoOn);
            follower.catch_up(|fact| catalog.apply(&fact)).await?;
            catalog.damage.extend(follower.damage());
        }
        Ok(catalog)
    }

    pub fn follow(self: &Arc<Self>, topic: Topic) -> Follower {
        Follower::new(self.clone(), topic)
    }
}
