//! A ledger on which a repair works before it mends the real one: the facts that were salvaged, in
//! memory, with the store's own inputs.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use tidelock_ledger::{ByteStream, Content, Cursor, Fact, Hash, Ledger, MemoryLedger, Page};
use tidelock_ledger::{Result, Topic};

pub struct Draft {
    pub facts: MemoryLedger,
    pub inputs: Arc<dyn Ledger>,
}

#[async_trait]
impl Ledger for Draft {
    async fn append(&self, facts: &[Fact]) -> Result<()> {
        self.facts.append(facts).await
    }

    async fn read(&self, topic: Topic, from: Cursor, wait: Duration) -> Result<Page> {
        self.facts.read(topic, from, wait).await
    }

    async fn put_input(&self, content: Content) -> Result<()> {
        self.inputs.put_input(content).await
    }

    async fn get_input(&self, hash: Hash) -> Result<ByteStream> {
        self.inputs.get_input(hash).await
    }
}
