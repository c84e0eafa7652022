//! The accounts of pollers that are catching up, which `run::catch_up` opens.

use super::Scheduler;
use crate::prelude::*;

/// What a call costs that is paid from a credit. It isn't nothing, since the watchdog goes by the clock.
pub const FREE_CALL_COST: Span = Span::from_nanos(1);
/// A thread keeps its turn for so many free calls, which take about as long as one that is slowed.
const FREE_CALLS_A_TURN: u32 = 1 << 16;

/// What one thread may still do in next to no time, in units of work.
pub struct Credit {
    pub owner: (Pid, Tid),
    /// Whether it had polled for long without a wait, so that its loop was a job if it ends.
    pub may_be_job: bool,
    left: u64,
    call_weight: u64,
    /// Metered since its last call. Only at a call is that count the same in every run.
    metered: u64,
    calls_in_turn: u32,
}

impl Credit {
    pub fn new(owner: (Pid, Tid), may_be_job: bool, left: u64, call_weight: u64) -> Self {
        Self { owner, may_be_job, left, call_weight, metered: 0, calls_in_turn: 0 }
    }

    pub fn add_metered_work(&mut self, units: u64) {
        self.metered += units;
    }

    pub fn forget_metered_work(&mut self) {
        self.metered = 0;
    }

    /// Pays for as many of the `units` as it can, and returns the rest.
    pub fn cover(&mut self, units: u64) -> u64 {
        let covered = units.min(self.left);
        self.left -= covered;
        units - covered
    }
}

impl Scheduler {
    /// The current thread's credit.
    #[inline]
    pub fn credit(&mut self) -> Option<&mut Credit> {
        let tid = self.tid();
        self.credits.iter_mut().find(|credit| credit.owner.1 == tid)
    }

    pub(super) fn close_credit(&mut self) {
        let tid = self.tid();
        self.credits.retain(|credit| credit.owner.1 != tid);
    }

    /// Returns whether a credit has paid for the current thread's call. One that falls short is closed.
    #[cold]
    pub(super) fn pay_from_credit(&mut self) -> bool {
        let Some(credit) = self.credit() else { return false };
        let units = core::mem::take(&mut credit.metered) + credit.call_weight;
        credit.calls_in_turn += 1;
        let is_paid = credit.cover(units) == 0;
        if !is_paid {
            self.close_credit();
        }
        is_paid
    }

    /// Whether the running thread goes on though its turn would end. Else the slowed calls of another
    /// poller would use up the time in which it is to catch up.
    pub(super) fn keeps_turn(&mut self) -> bool {
        let is_current = self.running() == Some(self.tid());
        let Some(credit) = self.credit().filter(|_| is_current) else { return false };
        let is_kept = credit.calls_in_turn < FREE_CALLS_A_TURN && credit.left > 0;
        if !is_kept {
            credit.calls_in_turn = 0;
        }
        is_kept
    }
}
