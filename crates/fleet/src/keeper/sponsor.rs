//! What a voter does for a keeper that joins, whose own etcd is no member yet.

use tidelock_ledger::Result;

use super::Keeper;
use super::decision::Phase;
use super::etcd::Member;
use super::peers::{Admission, Admit, WhatAreYouDoing};
use super::voter::Voter;
use crate::wire::unavailable;

/// Replaces the joiner's old member by a learner. An etcd that joins must resolve every member's name, so a
/// silent keeper that has none loses its member too. It joins anew if it returns.
pub async fn admit(
    keeper: &Keeper,
    voter: &Voter,
    Admit { joiner, nameless }: Admit,
) -> Result<Admission> {
    let peers = &keeper.peers;
    let owner = |member: &Member| {
        let owner = (0..peers.all.len()).find(|&keeper| peers.etcd_url(keeper) == member.peer_url);
        owner.ok_or_else(|| unavailable("etcd has a member that is not in the plan"))
    };
    // This proves that a majority votes without the joiner, and brings the list of members up to date.
    voter.barrier().await?;
    for member in voter.etcd.members().await? {
        let owner = owner(&member)?;
        // etcd has room for one learner, and this one's keeper may have died.
        if member.is_learner && owner != joiner {
            let report = peers.ask(owner, &WhatAreYouDoing).await;
            if report
                .is_ok_and(|report| matches!(report.phase, Phase::Joining | Phase::Voting { .. }))
            {
                return Err(unavailable(format_args!("{} is joining first", peers.name(owner))));
            }
        }
        let is_gone =
            nameless.contains(&owner) && peers.ask(owner, &WhatAreYouDoing).await.is_err();
        if member.is_learner || owner == joiner || is_gone {
            voter.etcd.remove_member(member.id).await?;
        }
    }
    let (learner, members) = voter.etcd.add_learner(&peers.etcd_url(joiner)).await?;
    Ok(Admission {
        cluster: voter.cluster.clone(),
        learner,
        members: members.iter().map(owner).collect::<Result<_>>()?,
        index: voter.etcd.applied_index().await?,
    })
}

/// Gives `learner` its vote, unless it has that already.
pub async fn promote(voter: &Voter, learner: u64) -> Result<()> {
    let members = voter.etcd.members().await?;
    if members.iter().any(|member| member.id == learner && !member.is_learner) {
        return Ok(());
    }
    voter.etcd.promote(learner).await
}
