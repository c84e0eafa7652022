//! Reads while full disks keep the keepers from running a cluster.
//!
//! An answer must lack no confirmed fact, and have none that only a minority holds. All the journals together
//! show that ([`readable`]). So does a majority of equal journals, if each has *served* since it was opened: it had
//! every fact then, and has only grown, so whichever of them has confirmed a later fact still has it.

use futures_util::future::join_all;

use super::Keeper;
use super::decision::{KeeperIndex, readable};
use super::facts::Facts;
use super::peers::ServedJournal;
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

    /// Returns the other keepers that answer and whose journals have served, with where those are.
    pub(super) async fn served_journals(&self) -> Vec<(KeeperIndex, Position)> {
        let ask =
            async |keeper| Some((keeper, self.peers.ask(keeper, &ServedJournal).await.ok()??));
        join_all(self.peers.others().map(ask)).await.into_iter().flatten().collect()
    }
}
