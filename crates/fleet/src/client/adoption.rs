//! Receipts in a folder that is named by a fleet's id, where earlier versions kept them.
//!
//! Any plan may claim any id. So those receipts become a fleet's only when one of its keepers has
//! shown that it can sign one of them, which it can even if its ledger has lost everything. It sees that one's facts,
//! so each must be a fact that it has itself shown, or that holds nothing but hashes and random ids.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use reqwest::{Method, RequestBuilder};
use tidelock_ledger::{Body, Cursor, Fact, Hash, Topic, blocking};
use tokio::sync::OnceCell;
use tracing::warn;

use super::receipts::Receipts;
use super::{Attempt, CALL_TIMEOUT, Client, Miss};
use crate::Server;
use crate::wire::{self, Read, Receipt, SignedPage};

pub(super) struct Adoption {
    earlier: Arc<Receipts>,
    authority: Hash,
    decided: OnceCell<()>,
}

impl Adoption {
    /// Returns `None` if there is no such `folder`.
    pub fn of(folder: PathBuf, authority: Hash) -> Option<Arc<Self>> {
        let earlier = folder.exists().then(|| Receipts::new(Some(folder)))?;
        Some(Arc::new(Self { earlier, authority, decided: OnceCell::new() }))
    }
}

impl Client {
    /// Takes over the earlier receipts if `keeper` proves them to be its fleet's. It asks only once.
    pub(super) async fn adopt_receipts(&self, keeper: &Server) -> Attempt<()> {
        let Some(adoption) = &self.adoption else { return Ok(()) };
        adoption.decided.get_or_try_init(|| self.decide(adoption, keeper)).await.copied()
    }

    async fn decide(&self, adoption: &Adoption, keeper: &Server) -> Attempt<()> {
        let Some(receipt) = self.harmless_receipt(adoption, keeper).await? else {
            // Another process may have moved them since this one began.
            self.receipts.load_told();
            return Ok(());
        };
        if self.can_sign(keeper, &receipt, adoption.authority).await? {
            let (own, earlier) = (self.receipts.clone(), adoption.earlier.clone());
            if let Err(error) = blocking(move || own.take_over(&earlier)).await {
                warn!("can't take over the receipts of an earlier version: {error}");
            }
        }
        Ok(())
    }

    /// Returns an earlier receipt that tells `keeper` nothing. If all would, it says how to move them by hand.
    async fn harmless_receipt(
        &self,
        adoption: &Adoption,
        keeper: &Server,
    ) -> Attempt<Option<Receipt>> {
        let mut receipts = adoption.earlier.all_but_layers();
        let (Some(first), rest) = blocking(|| (receipts.next(), receipts)).await else {
            return Ok(None);
        };
        let shown = self.catalog_of(keeper).await?;
        let is_harmless = move |receipt: &Receipt| {
            receipt.facts.iter().all(|fact| shown.contains(fact) || is_opaque(fact))
        };
        let receipt = blocking(|| [first].into_iter().chain(rest).find(is_harmless)).await;
        if let (None, Some(earlier), Some(own)) =
            (&receipt, adoption.earlier.folder(), self.receipts.folder())
        {
            warn!(
                "an earlier version has receipts for a fleet with this id, which these keepers lack. If this is \
                 that fleet, its ledger has gone back: to mend it, copy all that is in {} into {}",
                earlier.display(),
                own.display()
            );
        }
        Ok(receipt)
    }

    async fn catalog_of(&self, keeper: &Server) -> Attempt<HashSet<Bytes>> {
        let (mut facts, mut from) = (HashSet::new(), Cursor::default());
        loop {
            let read =
                Read { topic: Topic::Catalog, from, kept: Cursor::default(), wait: Duration::ZERO };
            let Some(answer) = self.ask_untold(keeper, wire::READ, wire::encode(&read)).await?
            else {
                return Ok(facts);
            };
            let page: SignedPage = wire::decode(&answer)?;
            facts.extend(page.facts);
            if page.is_last {
                return Ok(facts);
            }
            from = page.next;
        }
    }

    async fn can_sign(&self, keeper: &Server, receipt: &Receipt, authority: Hash) -> Attempt<bool> {
        let body = wire::encode(&(&receipt.facts, &receipt.voucher.ties));
        let proof = wire::proof_of(&receipt.voucher.signature, authority);
        Ok(self.ask_untold(keeper, wire::PROOF, body).await? == Some(proof))
    }

    /// Calls `keeper` without naming any position. Returns `None` if it refuses.
    async fn ask_untold(&self, keeper: &Server, path: &str, body: Bytes) -> Attempt<Option<Bytes>> {
        let fill = |request: RequestBuilder| request.body(body.clone()).timeout(CALL_TIMEOUT);
        match self.send_once(keeper, Method::POST, path, &[], &fill).await {
            Ok(Some(response)) => Ok(Some(wire::bytes(response).await?)),
            Ok(None) | Err(Miss::Final(_)) => Ok(None),
            Err(miss) => Err(miss),
        }
    }
}

/// Whether the encoded `fact` has only a sweep's hash and random ids. Each sweep that was waited for leaves one.
fn is_opaque(fact: &[u8]) -> bool {
    Fact::decode(fact).is_ok_and(|fact| matches!(fact.body, Body::Withdrawn { .. }))
}
