//! A keeper while it is a member of one cluster.
//!
//! etcd only puts facts in order: each *block* of them is a new value of one key. Every voter
//! follows that key, and syncs what it reads in its journal. Before a keeper tells anybody anything
//! it makes a *round*: it has etcd take the blocks that wait, or else name the latest, and has a
//! majority of all keepers confirm that their journals hold exactly the facts up to there. All
//! requests that arrive during one round share the next. Which keepers make a majority also depends on
//! their clocks (`clocks`).

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::{BoxFuture, Shared, join_all};
use tidelock_ledger::{Error, Id, Result};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, info, warn};

use super::decision::{Founding, KeeperIndex};
use super::etcd::{Change, Etcd, Revision, Watched};
use super::facts::{Facts, RESERVE_BYTES};
use super::merge::Merge;
use super::peers::{Confirm, Mark, Peers};
use crate::wire::{self, Position};

const BLOCKS_KEY: &str = "blocks";
/// etcd takes 1.5 MiB at most, and keeps its last 5,000 entries in memory.
const BLOCK_BYTES: usize = 256 << 10;
pub const ROUND_BYTES: usize = 2 << 20;
const WAITING_REQUESTS: usize = 4096;
/// A round must find its mark among so many.
const RECENT_MARKS: usize = 4096;
const MESSAGES_PER_SYNC: usize = 64;
/// With no request for so long, a keeper makes a round anyway, to know whether it could serve.
const IDLE_INTERVAL: Duration = Duration::from_millis(500);
const SYNC_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub struct Voter {
    pub cluster: Founding,
    pub etcd: Etcd,
    pub facts: Arc<Facts>,
    /// Ends when clients need no longer wait for the shelves' receipts. The first client begins it.
    pub opening: std::sync::OnceLock<Shared<BoxFuture<'static, ()>>>,
    /// The note that the cluster was founded on copies, if this keeper is to commit that.
    pub note_of_restore: Option<Bytes>,
    peers: Peers,
    /// Where the journal has lately been, the latest last. It is never empty.
    marks: watch::Sender<VecDeque<Mark>>,
    requests: mpsc::Sender<Request>,
    /// The outcome of the last round.
    confirmed: watch::Sender<Option<Mark>>,
    /// When the last round began that has succeeded.
    current_at: watch::Sender<Option<Instant>>,
    /// The number of the last round that has asked the other keepers, and its mark.
    asked: watch::Sender<(u64, Mark)>,
    /// For each keeper, the number of the last round that it has confirmed.
    answered: watch::Sender<Vec<u64>>,
}

pub struct Request {
    facts: Vec<Bytes>,
    reply: oneshot::Sender<Result<Position>>,
}

impl Voter {
    /// `facts` must be exactly those of `mark`. Nothing happens until it is [`run`](Self::run).
    pub fn new(
        cluster: Founding,
        etcd: Etcd,
        facts: Arc<Facts>,
        peers: Peers,
        mark: Mark,
        note_of_restore: Option<Bytes>,
    ) -> (Arc<Self>, mpsc::Receiver<Request>) {
        assert_eq!(facts.position(), mark.ledger, "a keeper catches up before it votes");
        let (requests, receiver) = mpsc::channel(WAITING_REQUESTS);
        let voter = Self {
            marks: watch::Sender::new([mark].into()),
            opening: Default::default(),
            note_of_restore,
            confirmed: watch::Sender::new(None),
            current_at: watch::Sender::new(None),
            asked: watch::Sender::default(),
            answered: watch::Sender::new(vec![0; peers.all.len()]),
            cluster,
            etcd,
            facts,
            peers,
            requests,
        };
        (Arc::new(voter), receiver)
    }

    /// Returns if the journal can take no more. Once it is dropped, nothing more is confirmed.
    pub async fn run(&self, requests: mpsc::Receiver<Request>) -> Error {
        let askers = join_all(self.peers.others().map(|keeper| self.keep_asking(keeper)));
        let rounds = async { tokio::join!(self.make_rounds(requests), askers).0 };
        tokio::select! {
            error = self.follow() => error,
            never = rounds => match never {},
        }
    }

    /// Returns once `facts` are synced on a majority, with a position that holds them and every fact
    /// that anybody was told before this call.
    pub async fn commit(&self, facts: Vec<Bytes>) -> Result<Position> {
        let (reply, answer) = oneshot::channel();
        let has_left = || wire::unavailable("it has left its cluster");
        let request = Request { facts: self.facts.lacking(facts), reply };
        self.requests.send(request).await.map_err(|_| has_left())?;
        answer.await.map_err(|_| has_left())?
    }

    /// Returns a confirmed position with every fact that anybody was told before this call.
    pub async fn barrier(&self) -> Result<Position> {
        self.commit(Vec::new()).await
    }

    pub fn is_serving(&self) -> bool {
        self.confirmed().is_some()
    }

    /// Whether the journal may lack a fact that was confirmed over `lag` ago.
    pub fn may_lag_by(&self, lag: Duration) -> bool {
        self.current_at.borrow().is_none_or(|time| time.elapsed() > lag)
    }

    pub fn confirmed(&self) -> Option<Mark> {
        *self.confirmed.borrow()
    }

    /// Where this keeper's own journal is, confirmed or not.
    pub fn mark(&self) -> Mark {
        *self.marks.borrow().back().expect("there is always a mark")
    }

    /// Returns when `is_there` holds, which is tried each time that the journal has grown.
    pub async fn until(&self, is_there: impl Fn() -> bool) {
        let mut marks = self.marks.subscribe();
        while !is_there() {
            marks.changed().await.expect("the sender is in `self`");
        }
    }

    async fn reach(&self, revision: Revision) -> Result<()> {
        let reached = timeout(SYNC_TIMEOUT, self.until(|| self.mark().revision >= revision));
        reached.await.map_err(|_| wire::unavailable("its journal lags"))
    }

    /// Answers another keeper's round.
    pub async fn confirm(&self, Confirm { cluster, mark }: Confirm) -> Result<Mark> {
        if cluster != self.cluster {
            return Err(wire::unavailable("it is in another cluster"));
        }
        self.reach(mark.revision).await?;
        let holds = self.facts.has_been_at(mark.ledger) && !self.facts.has_failed();
        holds.then(|| self.mark()).ok_or_else(|| wire::unavailable("its journal differs"))
    }

    async fn make_rounds(&self, mut requests: mpsc::Receiver<Request>) -> Infallible {
        loop {
            let pause = if self.is_serving() { IDLE_INTERVAL } else { RETRY_PAUSE };
            let mut next = timeout(pause, requests.recv()).await.ok().flatten();
            let (mut facts, mut replies, mut bytes) = (Vec::new(), Vec::new(), 0);
            while let Some(request) = next {
                bytes += request.facts.iter().map(Bytes::len).sum::<usize>();
                facts.extend(request.facts);
                replies.push(request.reply);
                next = (bytes < ROUND_BYTES).then(|| requests.try_recv().ok()).flatten();
            }
            let began = Instant::now();
            let outcome = self.round(&facts).await;
            if outcome.is_ok() {
                self.current_at.send_replace(Some(began));
            }
            match (self.confirmed.send_replace(outcome.as_ref().ok().copied()), &outcome) {
                (None, Ok(mark)) => info!(facts = mark.ledger.facts(), "serving"),
                (Some(_), Err(error)) => warn!("can't serve: {error}"),
                _ => {}
            }
            if outcome.is_err() {
                // Those that wait had better try another keeper.
                replies.extend(
                    std::iter::from_fn(|| requests.try_recv().ok()).map(|request| request.reply),
                );
            }
            for reply in replies {
                reply
                    .send(outcome.as_ref().map(|mark| mark.ledger).map_err(wire::unavailable))
                    .ok();
            }
        }
    }

    async fn round(&self, facts: &[Bytes]) -> Result<Mark> {
        let clocks = &self.peers.clocks;
        let readings = clocks.readings();
        let mut revision =
            if facts.is_empty() { self.etcd.last_change(BLOCKS_KEY).await? } else { 0 };
        for block in wire::batches(facts, BLOCK_BYTES) {
            let nonce = u128::from_le_bytes(Id::random().0) as u64;
            revision = self.etcd.put(BLOCKS_KEY, &wire::encode(&(block, nonce))).await?;
        }
        self.reach(revision).await?;
        let mark = self.marks.borrow().iter().rfind(|mark| mark.revision == revision).copied();
        let mark = mark.ok_or_else(|| wire::unavailable("it has only just caught up"))?;

        let number = self.asked.borrow().0 + 1;
        self.asked.send_replace((number, mark));
        self.answered.send_modify(|answers| answers[self.peers.me] = number);
        let mut answered = self.answered.subscribe();
        let quorum =
            answered.wait_for(|answers| clocks.is_quorum(|keeper| answers[keeper] >= number));
        let has_quorum = timeout(SYNC_TIMEOUT, quorum).await.is_ok();
        let answers = self.answered.borrow().clone();
        if has_quorum {
            clocks.settle(number, readings, &answers);
            self.facts.note_serving();
            Ok(mark)
        } else if answers.iter().filter(|&&answer| answer >= number).count() < self.peers.majority()
        {
            Err(wire::unavailable("no majority of the keepers answers"))
        } else {
            let problem =
                "a keeper's machine was frozen or has gone back, so more keepers must answer";
            warn!("{problem}");
            Err(wire::unavailable(problem))
        }
    }

    /// Succeeds once `keeper` has the facts of `mark`, and no others but those of later blocks. It may have
    /// others if etcd has forgotten a block, by the vote of a member that has gone back.
    async fn ask(&self, keeper: KeeperIndex, mark: Mark) -> Result<()> {
        let theirs =
            self.peers.ask(keeper, &Confirm { cluster: self.cluster.clone(), mark }).await?;
        if theirs.ledger == mark.ledger {
            return Ok(());
        }
        self.reach(theirs.revision).await?;
        let is_later = self.marks.borrow().iter().rev().any(|ours| *ours == theirs);
        is_later.then_some(()).ok_or_else(|| wire::unavailable("its journal differs"))
    }

    /// Asks `keeper` about the latest round, one question at a time, so a silent one holds up nothing.
    async fn keep_asking(&self, keeper: KeeperIndex) {
        let mut asked = self.asked.subscribe();
        loop {
            let is_new = |&(number, _): &(u64, Mark)| number > self.answered.borrow()[keeper];
            let (number, mark) = *asked.wait_for(is_new).await.expect("the sender is in `self`");
            match self.ask(keeper, mark).await {
                Ok(()) => self.answered.send_modify(|answers| answers[keeper] = number),
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn follow(&self) -> Error {
        loop {
            if let Err(error) = self.follow_until_compacted().await {
                if matches!(error, Error::Io { .. }) {
                    return error;
                }
                debug!("can't follow etcd: {error}");
            } else if let Err(error) = self.catch_up().await {
                warn!("can't catch up: {error}");
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn follow_until_compacted(&self) -> Result<()> {
        let watch = self.etcd.watch(BLOCKS_KEY, self.mark().revision).await?;
        let mut watch = pin!(watch.ready_chunks(MESSAGES_PER_SYNC));
        while let Some(messages) = watch.next().await {
            let mut changes = Vec::new();
            for message in messages {
                match message? {
                    Watched::Changes(more) => changes.extend(more),
                    Watched::Compacted => return Ok(()),
                }
            }
            self.apply(changes).await?;
        }
        Err(wire::unavailable("etcd ended a watch"))
    }

    async fn apply(&self, changes: Vec<Change>) -> Result<()> {
        let blocks = changes.iter().map(|change| wire::decode::<(Vec<Bytes>, u64)>(&change.value));
        let (blocks, nonces): (Vec<_>, Vec<_>) = blocks.collect::<Result<_>>()?;
        self.facts.make_room(&blocks, RESERVE_BYTES).await?;
        let marks = changes.iter().zip(self.facts.append(blocks).await?).zip(nonces);
        self.note(marks.map(|((change, ledger), nonce)| Mark {
            revision: change.revision,
            ledger,
            nonce,
        }));
        Ok(())
    }

    fn note(&self, new: impl IntoIterator<Item = Mark>) {
        self.marks.send_modify(|marks| {
            marks.extend(new);
            marks.drain(..marks.len().saturating_sub(RECENT_MARKS));
        });
    }

    /// Takes the blocks that etcd has forgotten from the journal of a voter that has them.
    async fn catch_up(&self) -> Result<()> {
        let mut failure = wire::unavailable("no other keeper is ahead");
        for keeper in self.peers.others() {
            match Merge::new(&self.peers, keeper, &self.facts).pull_from_voter(&self.cluster).await
            {
                Ok(mark)
                    if mark.revision > self.mark().revision
                        && mark.ledger == self.facts.position() =>
                {
                    info!(from = self.peers.name(keeper), "caught up");
                    self.note([mark]);
                    return Ok(());
                }
                Ok(_) => {}
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }
}
