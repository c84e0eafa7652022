//! Reads while full disks keep the keepers from running a cluster.
//!
//! An answer must lack no confirmed fact, and have none that only a minority holds. All the journals together
//! show that ([`readable`]). So does a majority of equal journals, if each has *served* since it was opened: it had
//! every fact then, and has only grown, so whichever of them has confirmed a later fact still has it.

use std::sync::Arc;

use futures_util::future::join_all;

use super::Keeper;
use super::decision::{KeeperIndex, Phase, Report, is_full, readable};
use super::facts::{Facts, RESERVE_BYTES};
use super::peers::ServedJournal;
use super::voter::ROUND_BYTES;
use crate::wire::Position;

impl Keeper {
    /// Returns the position up to which `facts` may be read now, if any.
    pub(super) async fn readable(&self, facts: &Facts) -> Option<Position> {
        if let Some(mine) = facts.served_position() {
            let others = self.served_journals().await;
            let holds_it = |keeper| keeper == self.peers.me || others.contains(&(keeper, mine));
            if self.peers.clocks.is_quorum(holds_it) {
                return Some(mine);
            }
        }
        let reports = self.peers.reports(self.report()).await;
        readable(self.peers.me, &reports, |position| facts.has_been_at(position))
    }

    /// Whether a voter that can't serve must leave its cluster, because a full keeper has. Its vote is kept for
    /// the day that the silent return, unless it has no room for their next round either, or a keeper that waits
    /// has facts which it lacks. Journals are read only once they are equal, and a voter merges none.
    pub(super) async fn holds_up_reads(
        &self,
        facts: &Arc<Facts>,
        reports: &[Option<Report>],
    ) -> bool {
        let phase = |keeper: KeeperIndex| reports[keeper].as_ref().map(|report| &report.phase);
        let keepers = || 0..reports.len();
        let voters = keepers().filter(|&it| matches!(phase(it), Some(Phase::Voting { .. })));
        if voters.count() >= self.peers.majority() || !keepers().any(|it| is_full(it, reports)) {
            return false;
        }
        let is_ahead = |&(keeper, position): &(KeeperIndex, Position)| {
            matches!(phase(keeper), Some(Phase::Waiting(_))) && !facts.has_been_at(position)
        };
        facts.make_room(&[], RESERVE_BYTES + ROUND_BYTES as u64).await.is_err()
            || self.served_journals().await.iter().any(is_ahead)
    }

    /// Returns the other keepers that answer and whose journals have served, with where those are.
    pub(super) async fn served_journals(&self) -> Vec<(KeeperIndex, Position)> {
        let ask =
            async |keeper| Some((keeper, self.peers.ask(keeper, &ServedJournal).await.ok()??));
        join_all(self.peers.others().map(ask)).await.into_iter().flatten().collect()
    }
}
