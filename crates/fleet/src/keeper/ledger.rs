//! The ledger as one keeper serves it, to clients and to its own duties.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tidelock_ledger::{
    Body, ByteStream, Content, Cursor, Error, Fact, Hash, Ledger, Page, Result, Topic,
};
use tokio::time::{Instant, sleep, timeout};

use super::deletion::wall_clock_ms;
use super::facts::{Facts, Reader, TopicPage};
use super::index::{Entry, Part};
use super::voter::Voter;
use super::{Keeper, State};
use crate::wire::{self, BATCH_BYTES, LookUp, Position, Read, SignedPage, Ties, Voucher};

const MAX_WAIT: Duration = Duration::from_secs(60);
/// With no cluster no fact can come, so a reader soon asks again.
const READ_ONLY_WAIT: Duration = Duration::from_secs(2);
/// A duty's call is repeated for so long. Its term ends sooner if the keeper can't serve.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const READ_ONLY: &str = "it answers only reads, as keepers' disks are full";

#[derive(Clone)]
pub struct OwnLedger {
    pub(super) keeper: Arc<Keeper>,
    pub facts: Arc<Facts>,
    /// `None` while full disks keep the keepers from founding a cluster.
    pub(super) voter: Option<Arc<Voter>>,
}

impl OwnLedger {
    pub(super) fn of(keeper: &Arc<Keeper>, voter: &Arc<Voter>) -> Arc<Self> {
        Arc::new(Self {
            keeper: keeper.clone(),
            facts: voter.facts.clone(),
            voter: Some(voter.clone()),
        })
    }

    /// Fails unless the keeper has lately been able to answer.
    pub(super) fn for_client(keeper: &Arc<Keeper>) -> Result<Self> {
        let state = keeper.state.borrow().clone();
        if let State::Waiting { facts, is_read_only: true, .. } = state {
            return Ok(Self { keeper: keeper.clone(), facts, voter: None });
        }
        let voter = keeper.voter()?;
        if !voter.is_serving() {
            return Err(wire::unavailable("it can't reach a majority of the keepers"));
        }
        Ok(Self { keeper: keeper.clone(), facts: voter.facts.clone(), voter: Some(voter) })
    }

    /// As [`Voter::commit`]. With no cluster, it succeeds only for no facts.
    pub async fn commit(&self, facts: Vec<Bytes>) -> Result<Position> {
        if let Some(voter) = &self.voter {
            return voter.commit(facts).await;
        }
        if !facts.is_empty() {
            return Err(wire::unavailable(READ_ONLY));
        }
        self.keeper
            .readable(&self.facts)
            .await
            .ok_or_else(|| wire::unavailable("another keeper may have facts that it lacks"))
    }

    /// The number of its cluster's founding.
    pub(super) fn founding(&self) -> Result<u64> {
        let voter = self.voter.as_ref().ok_or_else(|| wire::unavailable(READ_ONLY))?;
        Ok(voter.cluster.number())
    }

    /// Returns `facts`, with each use of a store after the notes that say in which founding it was made.
    pub(super) fn with_notes(&self, facts: &[Bytes]) -> Result<Vec<Bytes>> {
        let mut all = Vec::new();
        for fact in facts {
            if Fact::sweep_if_routine(fact, drop).is_none() {
                let (founding, now_ms) = (self.founding()?, wall_clock_ms());
                let notes = Fact::decode_checksummed(fact)?.notes_of_use(founding, now_ms);
                all.extend(notes.iter().map(|note| Bytes::from(note.encode())));
            }
            all.push(fact.clone());
        }
        Ok(all)
    }

    /// As [`Voter::barrier`].
    pub async fn barrier(&self) -> Result<Position> {
        self.commit(Vec::new()).await
    }

    /// Returns once the journal has every fact that was confirmed over `lag` ago. That takes a round only if the keeper
    /// has stood still, or its rounds are that slow.
    pub async fn catch_up_to_within(&self, lag: Duration) -> Result<()> {
        if self.voter.as_ref().is_some_and(|voter| voter.may_lag_by(lag)) {
            self.barrier().await?;
        }
        Ok(())
    }

    /// Fails if the confirmed position `ledger` has the deletion of a sweep that one of `facts` is about.
    pub fn require_kept(&self, facts: &[Bytes], ledger: Position) -> Result<()> {
        for fact in facts.iter().take_while(|_| ledger.deletions() > 0) {
            if let Some(sweep) = Entry::of(0, fact)?.mortal_sweep()
                && self.facts.is_deleted(sweep, ledger)?
            {
                // A client before 0.11.0 gives the same scenario under the same name the same id.
                let is_start = matches!(Fact::decode_checksummed(fact)?.body, Body::Named(_));
                let help = "to use its name again, upgrade Tidelock, or else take another name";
                let deleted = Error::deleted();
                return Err(if is_start {
                    wire::refused(format!("{deleted}; {help}"))
                } else {
                    deleted
                });
            }
        }
        Ok(())
    }

    /// Signs `facts`, which must lie within the confirmed position `ledger`.
    pub fn vouch(
        &self,
        facts: &[Bytes],
        follows: Option<(Topic, Cursor)>,
        ledger: Position,
    ) -> Result<Voucher> {
        let topics: BTreeSet<_> = facts.iter().map(layers_of).collect::<Result<_>>()?;
        let mut ties = Ties { needs: Vec::new(), follows };
        for topic in topics.into_iter().flatten() {
            ties.needs.extend(self.facts.end_of(topic, ledger)?.map(|end| (topic, end)));
        }
        Ok(Voucher { signature: self.signature(facts, &ties).into(), ties })
    }

    pub fn signature(&self, facts: &[Bytes], ties: &Ties) -> blake3::Hash {
        let key = self.keeper.derive_key("Tidelock 2027 signatures of receipts");
        let is_untied = *ties == Ties::default();
        blake3::keyed_hash(
            &key,
            &if is_untied { wire::encode(&facts) } else { wire::encode(&(facts, ties)) },
        )
    }

    /// Returns when the journal has more than `count` facts, confirmed or not.
    pub async fn until_more_than(&self, count: u64) {
        match &self.voter {
            Some(voter) => voter.until(|| self.facts.position().count > count).await,
            None => std::future::pending().await,
        }
    }

    /// Also returns the confirmed position within which the page lies.
    async fn unsigned_page(
        &self,
        part: Part,
        (from, reader): (Cursor, Reader),
        wait: Duration,
    ) -> Result<(TopicPage, Position)> {
        let has_more = || self.facts.has_more(part, from, reader);
        match &self.voter {
            _ if wait.is_zero() || has_more() => {}
            Some(voter) => _ = timeout(wait.min(MAX_WAIT), voter.until(has_more)).await,
            None => sleep(wait.min(READ_ONLY_WAIT)).await,
        }
        let ledger = self.barrier().await?;
        Ok((self.facts.read_part(part, from, reader, ledger).await?, ledger))
    }

    /// A duty keeps no receipts, so its pages need no signatures.
    async fn own_page(&self, part: Part, from: Cursor, wait: Duration) -> Result<Page> {
        let read = || self.unsigned_page(part, (from, Reader::Duty), wait);
        let (TopicPage { facts, next, is_last, .. }, _) = patiently(read).await?;
        let facts = facts.iter().map(|fact| Fact::decode_checksummed(fact));
        Ok(Page { facts: facts.collect::<Result<_>>()?, next, is_last })
    }

    pub async fn page(&self, Read { topic, from, kept, wait }: Read) -> Result<SignedPage> {
        let (page, ledger) =
            self.unsigned_page(Part::Topic(topic), (from, Reader::Client { kept }), wait).await?;
        let follows = matches!(topic, Topic::Inputs(_)).then_some((topic, page.start));
        self.sign(page, follows, ledger)
    }

    pub async fn page_about(&self, question: LookUp) -> Result<Option<SignedPage>> {
        let (LookUp { sweep, subject, kept }, ledger) = (question, self.barrier().await?);
        let page = self.facts.look_up((sweep, subject), kept, ledger).await?;
        page.map(|page| self.sign(page, None, ledger)).transpose()
    }

    fn sign(
        &self,
        page: TopicPage,
        follows: Option<(Topic, Cursor)>,
        ledger: Position,
    ) -> Result<SignedPage> {
        let is_news = !page.is_kept && !page.facts.is_empty();
        let voucher = is_news.then(|| self.vouch(&page.facts, follows, ledger)).transpose()?;
        Ok(SignedPage {
            facts: page.facts,
            signature: voucher.as_ref().map(|voucher| voucher.signature),
            ties: voucher.map(|voucher| voucher.ties).unwrap_or_default(),
            next: page.next,
            is_last: page.is_last,
            ledger,
        })
    }
}

/// If `fact` is about a sweep's runs, returns the topic of that sweep's layers.
pub(super) fn layers_of(fact: &Bytes) -> Result<Option<Topic>> {
    Ok(match Fact::decode_checksummed(fact)?.topic() {
        Topic::Runs(sweep) => Some(Topic::Inputs(sweep)),
        _ => None,
    })
}

pub(super) async fn patiently<T, F: Future<Output = Result<T>>>(
    attempt: impl Fn() -> F,
) -> Result<T> {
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
            patiently(|| self.commit(batch.to_vec())).await?;
        }
        Ok(())
    }

    async fn read(&self, topic: Topic, from: Cursor, wait: Duration) -> Result<Page> {
        self.own_page(Part::Topic(topic), from, wait).await
    }

    async fn read_outline(&self, from: Cursor, wait: Duration) -> Result<Page> {
        self.own_page(Part::Outline, from, wait).await
    }

    fn has_excerpts(&self) -> bool {
        true
    }

    async fn put_input(&self, content: Content) -> Result<()> {
        self.keeper.inputs.receive(content.hash, content.stream()).await?;
        patiently(|| self.keeper.inputs.spread(content.hash)).await
    }

    async fn get_input(&self, hash: Hash) -> Result<ByteStream> {
        patiently(|| self.keeper.inputs.read(hash)).await
    }

    async fn lacking_inputs(&self, hashes: Vec<Hash>) -> Result<Vec<Hash>> {
        patiently(|| self.keeper.inputs.lacking(&hashes)).await
    }
}
