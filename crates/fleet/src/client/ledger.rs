//! The ledger, through whichever keeper serves.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Body, Method, RequestBuilder, Response, StatusCode};
use tidelock_ledger::{
    ByteStream, Content, Cursor, Error, Event, Fact, Hash, Ledger, Page, Result, Subject, Topic,
};
use tracing::warn;

use super::receipts::Proof;
use super::{Attempt, CALL_TIMEOUT, Client, Fill, Miss};
use crate::wire::{
    self, Appended, BATCH_BYTES, LookUp, Position, Read, Receipt, SignedPage, Voucher,
};
use crate::{Server, audit};

/// How often a download may break off without having got further.
const FRUITLESS_DOWNLOADS: u32 = 3;
/// A keeper may have to ask the others for each.
const HASHES_AT_ONCE: usize = 1000;
const WAIT_FOR_NEWS: Duration = Duration::from_secs(20);

#[async_trait]
impl Ledger for Client {
    async fn append(&self, facts: &[Fact]) -> Result<()> {
        // The layers come first, so that a rollback just after the commit finds receipts for them.
        for sweep in BTreeSet::from_iter(facts.iter().filter_map(sweep_of_result)) {
            self.keep_layers(Topic::Inputs(sweep)).await?;
        }
        let encoded: Vec<Bytes> = facts.iter().map(|fact| fact.encode().into()).collect();
        let mut rest = facts;
        for batch in Vec::from_iter(wire::batches(&encoded, BATCH_BYTES)) {
            let body = wire::encode(&batch);
            let (answer, told) = self
                .post(wire::APPEND, CALL_TIMEOUT, &|request| request.body(body.clone()))
                .await?;
            let Appended { signature, ledger, ties } = wire::decode(&answer)?;
            let facts = rest.split_off(..batch.len()).expect("a batch is a part of them");
            let inputs =
                self.inputs_to_keep(facts.iter().filter_map(wire::needed_input).collect()).await;
            let proof = Proof {
                receipt: Receipt { facts: batch.to_vec(), voucher: Voucher { signature, ties } },
                page_end: None,
                inputs,
            };
            self.keep(Told { before: told, now: ledger, proof: Some(proof) }).await?;
        }
        Ok(())
    }

    async fn read(&self, topic: Topic, from: Cursor, wait: Duration) -> Result<Page> {
        let (page, told) = self.ask_for_page(topic, from, wait).await?;
        self.keep(told).await?;
        Ok(page)
    }

    async fn look_up(&self, sweep: Hash, subject: Subject) -> Result<Option<Vec<Fact>>> {
        let kept = self.receipts.kept(Topic::Runs(sweep));
        let body = wire::encode(&LookUp { sweep, subject, kept });
        let fill = |request: RequestBuilder| request.body(body.clone());
        // A keeper of an earlier version takes the path for a duty's, which only the elected keeper may deny.
        let (answer, before) = match self
            .post(wire::LOOK_UP, CALL_TIMEOUT, &|request| self.relayed(fill(request)))
            .await
        {
            Err(Error::Refused(text)) if text == StatusCode::NOT_FOUND.to_string() => {
                return Ok(None);
            }
            answer => answer?,
        };
        let Some(signed) = wire::decode(&answer)? else { return Ok(None) };
        let (page, told) = self.open_page(signed, before, None).await?;
        self.keep(told).await.map(|()| Some(page.facts))
    }

    fn has_excerpts(&self) -> bool {
        true
    }

    async fn holds_inputs(&self, hashes: Vec<Hash>) -> Result<bool> {
        for batch in hashes.chunks(HASHES_AT_ONCE) {
            let body = wire::encode(&batch);
            let fill = |request: RequestBuilder| request.body(body.clone());
            if !wire::decode::<bool>(&self.post(wire::HOLD_INPUTS, CALL_TIMEOUT, &fill).await?.0)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn put_input(&self, content: Content) -> Result<()> {
        self.on_any_keeper(|keeper| self.bring_input(keeper, &content)).await
    }

    async fn get_input(&self, hash: Hash) -> Result<ByteStream> {
        let bytes = match self.open_input_or_mirror(hash).await {
            Err(missing @ Error::Missing(_)) => return self.bring_back(hash).await.ok_or(missing),
            opened => opened?,
        };
        let download = Download { client: self.clone(), hash, bytes, given: 0, received: 0 };
        let next = async |mut download: Download| {
            Ok(download.next().await?.map(|piece| (piece, download)))
        };
        Ok(stream::try_unfold(download, next).boxed())
    }

    async fn lacking_inputs(&self, hashes: Vec<Hash>) -> Result<Vec<Hash>> {
        let mut lacking = Vec::new();
        for batch in hashes.chunks(HASHES_AT_ONCE) {
            let body = wire::encode(&batch);
            let fill = |request: RequestBuilder| request.body(body.clone());
            let (answer, _) = self.post(wire::LACKING_INPUTS, CALL_TIMEOUT, &fill).await?;
            lacking.extend(wire::decode::<Vec<Hash>>(&answer)?);
        }
        Ok(lacking)
    }
}

/// What an answer adds to the receipts.
struct Told {
    before: Vec<Position>,
    now: Position,
    proof: Option<Proof>,
}

impl Client {
    /// Gets a receipt for each fact of `topic` as it comes, and so notices a rollback at once. Returns when a call fails.
    /// It writes nothing until the topic has a fact.
    pub(crate) async fn keep_receipts_for(&self, topic: Topic) -> Result<Infallible> {
        let mut from = self.receipts.kept(topic);
        loop {
            let (page, told) = self.ask_for_page(topic, from, WAIT_FOR_NEWS).await?;
            from = page.next;
            if from != Cursor::default() {
                self.keep(told).await?;
            }
        }
    }

    async fn ask_for_page(
        &self,
        topic: Topic,
        from: Cursor,
        wait: Duration,
    ) -> Result<(Page, Told)> {
        let kept = self.receipts.kept(topic);
        let body = wire::encode(&Read { topic, from, kept, wait });
        let timeout = wait.saturating_add(CALL_TIMEOUT);
        let (answer, before) =
            self.post(wire::READ, timeout, &|request| request.body(body.clone())).await?;
        // The receipts for earlier pages may have been deleted meanwhile.
        let leaves_no_gap = from == kept || from == Cursor::default();
        self.open_page(wire::decode(&answer)?, before, leaves_no_gap.then_some(topic)).await
    }

    /// With its receipt, there are receipts for the topic that it `completes` up to the page's end.
    async fn open_page(
        &self,
        signed: SignedPage,
        before: Vec<Position>,
        completes: Option<Topic>,
    ) -> Result<(Page, Told)> {
        let page = signed.decode()?;
        let SignedPage { facts, signature, ties, next, ledger: now, .. } = signed;
        let mut proof = None;
        if let Some(signature) = signature {
            let inputs = self
                .inputs_to_keep(page.facts.iter().filter_map(wire::needed_input).collect())
                .await;
            let page_end = completes.map(|topic| (topic, next));
            proof = Some(Proof {
                receipt: Receipt { facts, voucher: Voucher { signature, ties } },
                page_end,
                inputs,
            });
        }
        Ok((page, Told { before, now, proof }))
    }

    /// Keeps what an answer has told, and gets receipts for the layers without which it can't be restored.
    async fn keep(&self, Told { before, now, proof }: Told) -> Result<()> {
        let needs = proof.as_ref().map(|proof| proof.receipt.voucher.ties.needs.clone());
        self.receipts.note(before, now, proof).await;
        for (topic, end) in needs.unwrap_or_default() {
            if self.receipts.kept(topic) != end {
                self.keep_layers(topic).await?;
            }
        }
        Ok(())
    }

    async fn keep_layers(&self, topic: Topic) -> Result<()> {
        let mut from = self.receipts.has_folder().then(|| self.receipts.kept(topic));
        while let Some(cursor) = from {
            let (page, told) = self.ask_for_page(topic, cursor, Duration::ZERO).await?;
            self.receipts.note(told.before, told.now, told.proof).await;
            from = (!page.is_last).then_some(page.next);
        }
        Ok(())
    }

    /// Uploads `content` unless `keeper` has it. No rollback bears on that, so no position is sent.
    pub(super) async fn bring_input(&self, keeper: &Server, content: &Content) -> Attempt<()> {
        let path = &input_path(content.hash);
        let upload = |request: RequestBuilder| {
            request.header(CONTENT_LENGTH, content.bytes).body(Body::wrap_stream(content.stream()))
        };
        match self.send_once(keeper, Method::POST, path, &[], &|request| request).await {
            Err(Miss::Final(Error::Missing(_))) => {
                self.send_once(keeper, Method::PUT, path, &[], &upload).await.map(drop)
            }
            spread => spread.map(drop),
        }
    }

    /// Returns the receipts' copy of an input that the keepers lack, and offers it to them.
    async fn bring_back(&self, hash: Hash) -> Option<ByteStream> {
        if self.receipts.lacks_input(hash) {
            return None;
        }
        let mut kept = self.receipts.inputs();
        let content =
            tidelock_ledger::blocking(move || kept.find(|input| input.hash == hash)).await?;
        if let Err(error) = self.put_input(content.clone()).await {
            warn!("can't give the keepers back the input {hash}: {error}");
        }
        Some(content.stream())
    }

    /// Returns those of the inputs that the receipts lack. One that can't be had is for its user to report.
    async fn inputs_to_keep(&self, hashes: Vec<Hash>) -> Vec<Vec<u8>> {
        let mut inputs = Vec::new();
        for hash in hashes.into_iter().filter(|&hash| self.receipts.lacks_input(hash)) {
            inputs.extend((self as &dyn Ledger).document(hash).await.ok());
        }
        inputs
    }

    async fn open_input_or_mirror(&self, hash: Hash) -> Result<ByteStream> {
        let Some(shelves) = &self.shared.mirrors else { return self.open_input(hash).await };
        let answer =
            self.ask_for_input(hash, &|request| request.header(wire::IF_SMALL, "yes")).await?;
        if answer.status() != wire::LARGE {
            return Ok(wire::byte_stream(answer));
        }
        if let Some((shelf, copy)) = audit::mirror(self, hash).await {
            let read = async {
                let file = tempfile::tempfile().map_err(Error::io("make a temporary file"))?;
                Content::receive(shelves.get(&shelf, &copy, None).await?, hash, file, "a mirror")
                    .await
            };
            match read.await {
                Ok(content) => return Ok(content.stream()),
                Err(error) => warn!(%error, "reading an input from the keepers instead"),
            }
        }
        self.open_input(hash).await
    }

    async fn open_input(&self, hash: Hash) -> Result<ByteStream> {
        self.ask_for_input(hash, &|request| request).await.map(wire::byte_stream)
    }

    async fn ask_for_input(&self, hash: Hash, fill: &Fill<'_>) -> Result<Response> {
        let path = &input_path(hash);
        Ok(self.on_any_keeper(|keeper| self.send(keeper, Method::GET, path, fill)).await?.0)
    }
}

/// The sweep of a fact that may be a result.
fn sweep_of_result(fact: &Fact) -> Option<Hash> {
    match &fact.body {
        tidelock_ledger::Body::Attempt(attempt)
            if matches!(attempt.event, Event::Ran(_) | Event::Screened(_)) =>
        {
            fact.sweep
        }
        tidelock_ledger::Body::Large { topic: Topic::Runs(sweep), .. } => Some(*sweep),
        _ => None,
    }
}

fn input_path(hash: Hash) -> String {
    format!("{}/{hash}", wire::INPUTS)
}

/// An input on its way, which goes on from another keeper if one fails.
struct Download {
    client: Client,
    hash: Hash,
    bytes: ByteStream,
    /// How many bytes have been passed on.
    given: usize,
    /// How many have come from the present keeper.
    received: usize,
}

impl Download {
    async fn next(&mut self) -> Result<Option<Bytes>> {
        let mut failures = 0;
        loop {
            match self.bytes.try_next().await {
                Ok(Some(piece)) => {
                    self.received += piece.len();
                    if self.received > self.given {
                        let fresh =
                            self.received - std::mem::replace(&mut self.given, self.received);
                        return Ok(Some(piece.slice(piece.len() - fresh..)));
                    }
                }
                Err(_) if failures < FRUITLESS_DOWNLOADS => {
                    (self.bytes, self.received) = (self.client.open_input(self.hash).await?, 0);
                    failures += 1;
                }
                ended => return ended,
            }
        }
    }
}
