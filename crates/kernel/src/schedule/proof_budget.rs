//! Rations the hashing of memory that proves a thread idle, so that it costs little beside the calls that are made
//! or saved. Only virtual time and sizes count, since a proof decides when the thread rests.

use super::pace::POLL_COST;
use crate::prelude::*;

/// How much memory may be hashed for each call in vain. Each unpaid proof halves that.
const BYTES_A_CALL: u64 = 16 << 10;
const MAX_UNPAID_PROOFS: u64 = 24;
/// A proof about so much memory takes as much real time as a poll.
const BYTES_AS_DEAR_AS_A_POLL: u64 = 1 << 10;

#[derive(Default)]
pub struct ProofBudget {
    /// Those that have failed, or whose naps have saved less than they cost.
    unpaid_proofs: u64,
    /// How long the thread must nap to pay for one, and how much of that it has done.
    price: Span,
    napped: Span,
}

impl ProofBudget {
    /// Returns how much memory may be hashed after so many undisturbed `calls`.
    pub fn affordable_bytes(&self, calls: u64) -> u64 {
        (calls * BYTES_A_CALL) >> self.unpaid_proofs
    }

    /// A proof about so many `bytes` begins.
    pub fn spend(&mut self, bytes: u64) {
        self.unpaid_proofs = MAX_UNPAID_PROOFS.min(self.unpaid_proofs + 1);
        self.price = POLL_COST * (bytes / BYTES_AS_DEAR_AS_A_POLL);
    }

    /// The thread has napped for this `time`, in place of polling.
    pub(super) fn earn(&mut self, time: Span) {
        let (napped_ns, price_ns) = ((self.napped + time).as_nanos(), self.price.as_nanos().max(1));
        self.unpaid_proofs = self.unpaid_proofs.saturating_sub(napped_ns / price_ns);
        self.napped = Span::from_nanos(napped_ns % price_ns);
    }
}
