//! The processor time that is no run's own: that of watching and storing runs, and of runs that left no record.
//!
//! A hunt ends when its runs have cost its core time, so no sweep may pay for another, or for a worker's idleness.
//! Each sweep has an [`Account`], which its next result takes over. The process's own time can't be told apart by
//! sweep, so a sweep pays for it only while it alone has work here.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use crate::feed::lock;

/// What one sweep has cost this process, and no result has told yet.
#[derive(Default)]
pub(crate) struct Account {
    unbilled_us: AtomicU64,
}

/// Charges this process's own processor time to accounts.
pub(crate) struct Billing {
    own_cpu: fn() -> Duration,
    state: Mutex<State>,
}

struct State {
    /// What `own_cpu` last gave.
    settled: Duration,
    /// The account of each [`Work`].
    at_work: Vec<Arc<Account>>,
}

/// A sweep has work here for as long as this lasts.
pub(crate) struct Work<'a> {
    billing: &'a Billing,
    account: Arc<Account>,
}

impl Account {
    pub fn charge(&self, cpu: Duration) {
        self.unbilled_us.fetch_add(cpu.as_micros() as u64, Relaxed);
    }
}

impl Billing {
    pub fn new(own_cpu: fn() -> Duration) -> Self {
        Self { own_cpu, state: State { settled: own_cpu(), at_work: Vec::new() }.into() }
    }

    pub fn begin(&self, account: &Arc<Account>) -> Work<'_> {
        self.settle().at_work.push(account.clone());
        Work { billing: self, account: account.clone() }
    }

    /// Empties `account`, and returns what it held.
    pub fn collect(&self, account: &Account) -> Duration {
        drop(self.settle());
        Duration::from_micros(account.unbilled_us.swap(0, Relaxed))
    }

    fn settle(&self) -> MutexGuard<'_, State> {
        let mut state = lock(&self.state);
        let now = (self.own_cpu)();
        let used = now.saturating_sub(std::mem::replace(&mut state.settled, now));
        if let Some((first, others)) = state.at_work.split_first()
            && others.iter().all(|other| Arc::ptr_eq(first, other))
        {
            first.charge(used);
        }
        state
    }
}

impl Drop for Work<'_> {
    fn drop(&mut self) {
        let at_work = &mut self.billing.settle().at_work;
        let place = at_work.iter().position(|account| Arc::ptr_eq(account, &self.account));
        at_work.swap_remove(place.expect("`begin` has added it"));
    }
}

#[test]
fn a_sweep_pays_neither_for_idleness_nor_for_another() {
    static CPU_S: AtomicU64 = AtomicU64::new(0);
    let spend = |seconds| CPU_S.fetch_add(seconds, Relaxed);
    let billing = Billing::new(|| Duration::from_secs(CPU_S.load(Relaxed)));
    let (ann, bob) = (Arc::<Account>::default(), Arc::<Account>::default());
    spend(1000);
    let anns_jobs = [billing.begin(&ann), billing.begin(&ann)];
    spend(1);
    let _bobs_job = billing.begin(&bob);
    spend(100);
    drop(anns_jobs);
    spend(10);
    let owed = [&bob, &ann, &bob].map(|account| billing.collect(account).as_secs());
    assert_eq!(owed, [10, 1, 0]);
}
