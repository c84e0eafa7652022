//! Which role may commit which kind of fact.

use bytes::Bytes;
use tidelock_ledger::{Body, Error, Event, Fact, MAX_FACT_BYTES, Result, collect};

use super::inputs::Inputs;
use crate::wire::refused;
use crate::{Member, Role};

/// A large fact is read into a keeper's memory to be checked.
const MAX_LARGE_FACT_BYTES: u64 = 256 << 20;
/// A worker's is one result, which holds some 250,000 assertions at this size.
const MAX_RESULT_BYTES: u64 = 16 << 20;

/// Fails unless `encoded` is a well-formed fact that `member` may commit.
pub async fn check(member: &Member, encoded: &Bytes, inputs: &Inputs) -> Result<()> {
    let role = member.role;
    if encoded.len() > MAX_FACT_BYTES {
        return Err(refused("a fact is too large"));
    }
    let mut fact = Fact::decode(encoded)?;
    fact.check()?;
    if let Body::Large { input, .. } = fact.body {
        let max_bytes = match role {
            Role::Keeper | Role::Owner => MAX_LARGE_FACT_BYTES,
            Role::Worker => MAX_RESULT_BYTES,
            Role::Reader | Role::Shelf => return Err(forbidden(role, "commit such a fact")),
        };
        let content = inputs.obtain(input).await?;
        if content.bytes > max_bytes {
            return Err(refused("a fact is too large"));
        }
        let large = Fact::decode(&collect(content.stream(), content.bytes, "a large fact").await?)?;
        large.check_against(&fact)?;
        fact = large;
    }
    // An order with no policy only notes which seeds were asked for, and takes no share.
    if let Body::Order(order) = &fact.body
        && !order.policy.is_empty()
    {
        member.may_order_for(&order.user).map_err(refused)?;
    }
    may_commit(role, &fact).then_some(()).ok_or_else(|| forbidden(role, "commit such a fact"))
}

/// `deed` completes "may not …".
pub fn forbidden(role: Role, deed: &str) -> Error {
    refused(format_args!("the fleet's file is for the role {role}, which may not {deed}"))
}

fn may_commit(role: Role, fact: &Fact) -> bool {
    match (role, &fact.body) {
        (Role::Keeper, _) => true,
        (Role::Owner, Body::ShelfJoined { .. } | Body::ShelfRetired { .. }) => false,
        (Role::Owner, Body::JournalSkipped(_) | Body::JournalMerged(_) | Body::Deleted { .. }) => {
            false
        }
        // Or else the thief of one plan could shut out everybody else.
        (Role::Owner, Body::Revoked(_)) => false,
        (Role::Owner, Body::Note(_)) => false,
        // The elected keeper commits these at an owner's call, once it has checked that.
        (Role::Owner, Body::StoreDeleted(_) | Body::StoreCleared { .. } | Body::Retention(_)) => {
            false
        }
        (Role::Owner, _) => true,
        // A worker says what it has run and stored. It orders no run and no deletion, and gives no input.
        (Role::Worker, _) if fact.sweep.is_none() => false,
        (Role::Worker, Body::Attempt(attempt)) => {
            !matches!(attempt.event, Event::Forgiven(_) | Event::Doubted { .. })
        }
        (Role::Worker, Body::Blob(_) | Body::Copy(_) | Body::Lost { .. }) => true,
        (Role::Worker, Body::Continues { .. }) => true,
        (Role::Worker | Role::Reader | Role::Shelf, _) => false,
    }
}
