//! How far slowed calls have put each process behind, and the credits with which `run::catch_up` lets it
//! make that up. The accounts are not a thread's, since a runtime may move a job from one thread to another.

use super::Scheduler;
use crate::prelude::*;

/// A thread keeps its turn for so many free calls, which take about as long as one that is slowed.
const FREE_CALLS_A_TURN: u32 = 1 << 16;
/// So long a time without a slowed call ends a streak.
pub const BREAK: Span = Span::from_millis(8);
/// A call that does work weighs as much as so many polls, and one more for every so many bytes.
const POLLS_A_TRANSFER: u64 = 10;
const BYTES_A_POLL: u64 = 10;

#[derive(Clone, Copy, Default)]
pub struct Lag {
    /// What slowing has cost, less the time between slowed calls, in which Linux might only have waited for longer.
    pub behind: Span,
    /// What it has cost since the last [`BREAK`].
    pub streak: Span,
    /// When its last slowed call began, and what all the host's had cost by then.
    last: (Instant, Span),
}

impl Lag {
    /// Within a streak, nothing is made up during the slowed calls of any process.
    fn at(self, now: Instant, slowed: Span) -> Self {
        let gap = now - self.last.0;
        let (streak, lost) =
            if gap < BREAK { (self.streak, slowed - self.last.1) } else { Default::default() };
        let made_up = gap.max(lost) - lost;
        Self { behind: self.behind.max(made_up) - made_up, streak, last: (now, slowed) }
    }
}

/// What one process may still do in next to no time.
#[derive(Default)]
pub struct Credit {
    /// In units of work.
    pub left: u64,
    pub call_weight: u64,
    pub call_cost: Span,
    /// The thread to name if the loop ends, which it may do freely after a short streak.
    pub job: Option<Tid>,
    /// The calls from this time on show whether the loop has gone on.
    pub tail_from: Instant,
    pub calls_in_tail: u32,
    /// Metered since the last call. Only at a call is that count the same in every run.
    pub metered: u64,
    pub calls_in_turn: u32,
}

impl Credit {
    /// Pays for as many of the `units` as it can, and returns the rest.
    pub fn cover(&mut self, units: u64) -> u64 {
        let covered = units.min(self.left);
        self.left -= covered;
        units - covered
    }

    pub(super) fn cover_transfer(&mut self, bytes: u64) {
        self.cover((POLLS_A_TRANSFER + bytes / BYTES_A_POLL).saturating_mul(self.call_weight));
    }
}

impl Scheduler {
    pub fn lags(&self, now: Instant) -> impl Iterator<Item = (Pid, Lag)> {
        self.lags.iter().map(move |(&pid, lag)| (pid, lag.at(now, self.slowed)))
    }

    /// Returns whether no catching up was planned for that time yet.
    pub fn plan_catch_up(&mut self, at: Instant) -> bool {
        self.catch_ups.insert(at)
    }

    pub fn give_credit(&mut self, pid: Pid, credit: Credit) {
        self.credits.insert(pid, credit);
    }

    pub fn credits(&self) -> &BTreeMap<Pid, Credit> {
        &self.credits
    }

    /// The current process loses `time` in a slowed call. Returns how far behind it was before.
    pub fn fall_behind(&mut self, time: Span, now: Instant) -> Span {
        let slowed = self.slowed;
        self.slowed += time;
        if !self.lags.contains_key(&self.pid()) {
            self.lags.retain(|_, lag| lag.at(now, slowed).behind > Span::ZERO);
        }
        let lag = self.lags.entry(self.pid()).or_default();
        let Lag { behind, streak, .. } = lag.at(now, slowed);
        *lag = Lag { behind: behind + time, streak: streak + time, last: (now, slowed) };
        behind
    }

    /// The current process's credit.
    #[inline]
    pub fn credit(&mut self) -> Option<&mut Credit> {
        self.credits.get_mut(&self.pid())
    }

    /// The current process is proved to be waiting.
    pub(super) fn forget_lag(&mut self) {
        self.lags.remove(&self.pid());
        self.credits.remove(&self.pid());
    }

    /// Returns the cost of the current thread's call, if a credit pays for it. One that is used up is closed.
    #[cold]
    pub(super) fn pay_from_credit(&mut self, now: Instant) -> Option<Span> {
        let credit = self.credit()?;
        let units = core::mem::take(&mut credit.metered) + credit.call_weight;
        credit.calls_in_turn += 1;
        credit.calls_in_tail += u32::from(now >= credit.tail_from);
        let cost = credit.call_cost;
        if credit.cover(units) > 0 {
            self.credits.remove(&self.pid());
        }
        Some(cost)
    }

    /// Whether the running thread goes on though its turn would end. Else the slowed calls of another
    /// process would use up the time in which it is to catch up.
    #[cold]
    pub(super) fn keeps_turn(&mut self) -> bool {
        let has_rival = self.running() == Some(self.tid())
            && self.other_ready().any(|other| other.pid != self.pid());
        let Some(credit) = self.credit().filter(|_| has_rival) else { return false };
        let is_kept = credit.calls_in_turn < FREE_CALLS_A_TURN && credit.left > 0;
        if !is_kept {
            credit.calls_in_turn = 0;
        }
        is_kept
    }

    /// In the run's last instant, lets the processes with a credit run at once, and no other.
    pub fn run_only_credited(&mut self, now: Instant) {
        self.cancel_cost(now);
        for (tid, pid) in Vec::from_iter(self.threads().map(|(tid, context)| (tid, context.pid))) {
            let is_credited = self.credits.contains_key(&pid);
            self.change(tid, |context| {
                context.is_working = !is_credited;
                if let Some(call) = &mut context.call {
                    call.started = call.started.min(now);
                }
            });
        }
    }
}
