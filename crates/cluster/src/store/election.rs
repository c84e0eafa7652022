//! Finds out when the monitors that an election has brought together have all caught up.
//!
//! Ceph commits only what the whole quorum has accepted, and a monitor accepts only when it has all that
//! came before. So the leader's node watches for a commit, and then publishes the election as settled.

use std::thread::sleep;
use std::time::Duration;

use super::ceph::Ceph;
use super::status::Published;

const PERIOD: Duration = Duration::from_millis(100);
/// The count of wins starts anew with the monitor, so after this many periods it is not relied on.
const MAX_SKIPPED: usize = 50;

/// To ask a monitor for its role costs all of them a write, and to read its counters doesn't.
pub fn keep_settling(ceph: &Ceph, status: &Published) -> ! {
    let wins = || ceph.monitor_counter("mon", "election_win");
    loop {
        let known = wins();
        settle(ceph, status);
        (0..MAX_SKIPPED).take_while(|_| wins() == known).for_each(|_| sleep(PERIOD));
    }
}

fn settle(ceph: &Ceph, status: &Published) {
    let Some((quorum, true)) = ceph.role() else { return };
    let commits = || ceph.monitor_counter("paxos", "commit");
    let Some(before) = commits() else { return };
    while status.get().settled_election != Some(quorum.election) {
        sleep(PERIOD);
        let has_committed = commits() > Some(before);
        // The monitor notes this question in the cluster's audit log, so there is something to commit.
        if ceph.quorum().as_ref() != Some(&quorum) {
            return;
        } else if has_committed {
            status.change(|status| status.settled_election = Some(quorum.election));
        }
    }
}
