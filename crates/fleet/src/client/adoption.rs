//! Receipts in a folder that is named by a fleet's id, where earlier versions kept them.
//!
//! Any plan may claim any id. So those receipts become a fleet's only when one of its keepers has
//! shown that it can sign one of them, which it can even if its ledger has lost everything.

use std::path::PathBuf;
use std::sync::Arc;

use reqwest::{Method, RequestBuilder};
use tidelock_ledger::{Hash, blocking};
use tokio::sync::OnceCell;
use tracing::warn;

use super::receipts::Receipts;
use super::{Attempt, CALL_TIMEOUT, Client, Miss};
use crate::Server;
use crate::wire::{self, Receipt};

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
        // The keeper sees this receipt's facts, so it is the one that tells the least.
        let receipts = adoption.earlier.all_but_layers();
        let smallest = blocking(|| receipts.min_by_key(|receipt| wire::encode(receipt).len()));
        let Some(receipt) = smallest.await else {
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

    async fn can_sign(&self, keeper: &Server, receipt: &Receipt, authority: Hash) -> Attempt<bool> {
        let body = wire::encode(&(&receipt.facts, &receipt.voucher.ties));
        let fill = |request: RequestBuilder| request.body(body.clone()).timeout(CALL_TIMEOUT);
        let proof = wire::proof_of(&receipt.voucher.signature, authority);
        match self.send_once(keeper, Method::POST, wire::PROOF, &[], &fill).await {
            Ok(Some(response)) => Ok(wire::bytes(response).await? == proof),
            Ok(None) | Err(Miss::Final(_)) => Ok(false),
            Err(miss) => Err(miss),
        }
    }
}
