//! The ledger as one voter serves it, to clients and to its own duties.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tidelock_ledger::{
    ByteStream, Content, Cursor, Error, Fact, Hash, Ledger, Page, Result, Topic,
};
use tokio::time::{Instant, sleep, timeout};

use super::Keeper;
use super::voter::Voter;
use crate::wire::{self, BATCH_BYTES, Read, Receipt, Restored, Signature, SignedPage};

const MAX_WAIT: Duration = Duration::from_secs(60);
/// A duty's call is repeated for so long. Its term ends sooner if the keeper can't serve.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct OwnLedger {
    pub keeper: Arc<Keeper>,
    pub voter: Arc<Voter>,
}

impl OwnLedger {
    pub fn of(keeper: &Arc<Keeper>, voter: &Arc<Voter>) -> Arc<dyn Ledger> {
        Arc::new(Self { keeper: keeper.clone(), voter: voter.clone() })
    }

    /// Only facts that have been confirmed may be signed.
    pub fn sign(&self, facts: &[Bytes]) -> Signature {
        let key = self.keeper.derive_key("Tidelock 2027 signatures of receipts");
        *blake3::keyed_hash(&key, &wire::encode(&facts)).as_bytes()
    }

    pub async fn page(&self, Read { topic, from, kept, wait }: Read) -> Result<SignedPage> {
        let facts = &self.voter.facts;
        if !wait.is_zero() {
            timeout(wait.min(MAX_WAIT), self.voter.until(|| facts.has_more(topic, from)))
                .await
                .ok();
        }
        let ledger = self.voter.barrier().await?;
        let page = facts.read_topic(topic, from, kept, ledger).await?;
        let signature = (!page.is_kept && !page.facts.is_empty()).then(|| self.sign(&page.facts));
        Ok(SignedPage {
            facts: page.facts,
            signature,
            next: page.next,
            is_last: page.is_last,
            ledger,
        })
    }

    /// Commits the facts of those `receipts` that a keeper has signed, whoever offers them.
    pub async fn restore(&self, receipts: Vec<Receipt>) -> Result<Restored> {
        // `blake3::Hash` compares in constant time.
        let is_genuine =
            |receipt: &Receipt| blake3::Hash::from(self.sign(&receipt.facts)) == receipt.signature;
        let (genuine, forged): (Vec<_>, Vec<_>) = receipts.into_iter().partition(is_genuine);
        self.voter.barrier().await?;
        let lacking = self
            .voter
            .facts
            .lacking(genuine.into_iter().flat_map(|receipt| receipt.facts).collect());
        let facts = lacking.len() as u64;
        Ok(Restored {
            facts,
            forged: forged.len() as u64,
            ledger: self.voter.commit(lacking).await?,
        })
    }
}

async fn patiently<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    let give_up = Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Err(Error::Unavailable(_)) if Instant::now() < give_up => sleep(RETRY_PAUSE).await,
            outcome => return outcome,
        }
    }
}

#[async_trait]
impl Ledger for OwnLedger {
    async fn append(&self, facts: &[Fact]) -> Result<()> {
        let facts: Vec<Bytes> = facts.iter().map(|fact| fact.encode().into()).collect();
        for batch in Vec::from_iter(wire::batches(&facts, BATCH_BYTES)) {
            patiently(|| self.voter.commit(batch.to_vec())).await?;
        }
        Ok(())
    }

    async fn read(&self, topic: Topic, from: Cursor, wait: Duration) -> Result<Page> {
        let kept = Cursor::default();
        patiently(|| self.page(Read { topic, from, kept, wait })).await?.decode()
    }

    async fn put_input(&self, content: Content) -> Result<()> {
        self.keeper.inputs.receive(content.hash, content.stream()).await?;
        patiently(|| self.keeper.inputs.spread(content.hash)).await
    }

    async fn get_input(&self, hash: Hash) -> Result<ByteStream> {
        Ok(patiently(|| self.keeper.inputs.obtain(hash)).await?.stream())
    }

    async fn lacking_inputs(&self, hashes: Vec<Hash>) -> Result<Vec<Hash>> {
        patiently(|| self.keeper.inputs.lacking(&hashes)).await
    }
}
