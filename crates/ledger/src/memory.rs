//! A ledger and shelves in memory, for tests.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::watch;

use crate::{BlobCopy, ByteStream, Content, Cursor, DeletionOrder, Error, Fact, Hash, Id};
use crate::{Ledger, MAX_FACT_BYTES, Page, Result, Shelves, Topic, collect};

const PAGE_FACTS: usize = 1000;

#[derive(Debug, Default)]
pub struct MemoryLedger {
    facts: watch::Sender<Vec<Fact>>,
    inputs: Mutex<BTreeMap<Hash, Bytes>>,
}

impl MemoryLedger {
    /// In the order of their commits.
    pub fn facts(&self) -> Vec<Fact> {
        self.facts.borrow().clone()
    }

    /// For a test to look at, or to damage.
    pub fn inputs(&self) -> MutexGuard<'_, BTreeMap<Hash, Bytes>> {
        self.inputs.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn page(&self, is_wanted: impl Fn(&Fact) -> bool, from: Cursor, wait: Duration) -> Page {
        let (start, mut facts) = (from.position as usize, self.facts.subscribe());
        let has_news = |all: &Vec<Fact>| all[start..].iter().any(&is_wanted);
        if !wait.is_zero() {
            tokio::time::timeout(wait, facts.wait_for(has_news)).await.ok();
        }
        let all = facts.borrow();
        let end = all.len().min(start + PAGE_FACTS);
        Page {
            facts: all[start..end].iter().filter(|fact| is_wanted(fact)).cloned().collect(),
            next: Cursor { position: end as u64, check: 0 },
            is_last: end == all.len(),
        }
    }
}

#[async_trait]
impl Ledger for MemoryLedger {
    async fn append(&self, facts: &[Fact]) -> Result<()> {
        assert!(facts.iter().all(|fact| fact.encode().len() <= MAX_FACT_BYTES));
        self.facts.send_modify(|all| all.extend_from_slice(facts));
        Ok(())
    }

    async fn read(&self, topic: Topic, from: Cursor, wait: Duration) -> Result<Page> {
        Ok(self.page(|fact| fact.topics().any(|its| its == topic), from, wait).await)
    }

    async fn read_outline(&self, from: Cursor, wait: Duration) -> Result<Page> {
        Ok(self.page(|fact| !fact.is_routine(), from, wait).await)
    }

    async fn put_input(&self, content: Content) -> Result<()> {
        let bytes = collect(content.stream(), content.bytes, "an input").await?;
        self.inputs().insert(content.hash, bytes.into());
        Ok(())
    }

    async fn get_input(&self, hash: Hash) -> Result<ByteStream> {
        let bytes = self.inputs().get(&hash).cloned();
        let bytes = bytes.ok_or_else(|| Error::Missing(format!("the input {hash}")))?;
        Ok(Content::of_bytes(bytes).stream())
    }
}

/// Puts a copy of each blob on each of its shelves.
#[derive(Debug)]
pub struct MemoryShelves {
    names: Vec<String>,
    copies: Mutex<BTreeMap<Id, Bytes>>,
}

impl MemoryShelves {
    pub fn new(names: &[&str]) -> Self {
        Self { names: names.iter().map(|&name| name.into()).collect(), copies: Mutex::default() }
    }

    /// For a test to look at, or to damage.
    pub fn copies(&self) -> MutexGuard<'_, BTreeMap<Id, Bytes>> {
        self.copies.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[async_trait]
impl Shelves for MemoryShelves {
    async fn store(&self, blob: Content, _is_precious: bool) -> Result<Vec<BlobCopy>> {
        let bytes = Bytes::from(collect(blob.stream(), blob.bytes, "a blob").await?);
        let copies = self.names.iter().map(|shelf| BlobCopy::new(shelf, blob.hash, blob.bytes));
        let copies = Vec::from_iter(copies);
        self.copies().extend(copies.iter().map(|copy| (copy.id, bytes.clone())));
        Ok(copies)
    }

    async fn read(&self, copy: &BlobCopy, range: Option<Range<u64>>) -> Result<ByteStream> {
        let bytes = self.copies().get(&copy.id).cloned();
        let bytes = bytes.ok_or_else(|| Error::Missing(copy.key()))?;
        let Range { start, end } = range.unwrap_or(0..copy.bytes);
        if bytes.len() as u64 != copy.bytes || start > end || end > copy.bytes {
            return Err(Error::Damaged(copy.key()));
        }
        Ok(Content::of_bytes(bytes.slice(start as usize..end as usize)).stream())
    }

    async fn delete(&self, order: &DeletionOrder) -> Result<()> {
        self.copies().remove(&order.copy().id);
        Ok(())
    }
}
