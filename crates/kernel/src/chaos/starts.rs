//! Numbers the steps of a process that has been started again, so that a rule can strike any one of them.
//!
//! A *step* is the first, second, fourth, eighth… pass of a call site in one start. So a site that a start
//! passes once has a step of its own, and a loop over a thousand records has only ten for each of its sites.

use syscalls::Sysno;
use tidelock_protocol::world::chaos::Steps;
use tidelock_protocol::world::strike::{Phase, Site};

use super::Chaos;
use super::rarity::Role;
use crate::prelude::*;

/// For this long after a restart, a process is taken to be recovering.
const RECOVERY: Span = Span::from_secs(1);
/// A start is taken to have at least so many steps, as before the host has seen one.
const LEAST_STEPS: u32 = 4;

/// Processes of one host that recover at the same time count as one start, from the latest restart.
#[derive(Default)]
pub struct Starts {
    began: Instant,
    /// By the site's key.
    passes: BTreeMap<u32, u32>,
    all: Counter,
    changes: Counter,
}

#[derive(Default)]
struct Counter {
    so_far: u32,
    /// In any one start.
    most: u32,
}

#[derive(Clone, Copy)]
pub struct Step {
    /// Tells one start from another.
    pub began: Instant,
    /// From 0.
    pub number: u32,
    /// How many steps the longest start has had.
    pub expected: u32,
}

/// One pass, as each kind of [`Steps`] counts it.
#[derive(Clone, Copy, Default)]
pub struct Position {
    all: Option<Step>,
    changes: Option<Step>,
}

impl Position {
    pub fn among(self, steps: Steps) -> Option<Step> {
        match steps {
            Steps::All => self.all,
            Steps::Changes => self.changes,
        }
    }
}

impl Counter {
    fn step(&mut self, began: Instant) -> Step {
        let number = self.so_far;
        self.so_far += 1;
        self.most = self.most.max(self.so_far);
        Step { began, number, expected: self.most.max(LEAST_STEPS) }
    }
}

/// Returns when the calling process was started again, if it is still recovering.
pub fn recovering_since(kernel: &mut Kernel) -> Option<Instant> {
    super::restarted_at(kernel).filter(|&at| kernel.now < at + RECOVERY)
}

/// The calling thread passes `site`, whose newest call is `call`.
pub fn count(kernel: &mut Kernel, site: Site, call: Sysno, role: Role) -> Position {
    let Some(began) = recovering_since(kernel) else { return Position::default() };
    if site.phase == Phase::After && !role.is_storage() || leaves_no_mark(call) {
        return Position::default();
    }
    let starts = &mut Chaos::of(kernel).starts;
    if starts.began < began {
        (starts.began, starts.all.so_far, starts.changes.so_far) = (began, 0, 0);
        starts.passes.clear();
    }
    let passes = starts.passes.entry(site.key()).or_default();
    *passes = passes.saturating_add(1);
    if !passes.is_power_of_two() {
        return Position::default();
    }
    let changes = (role != Role::Other).then(|| starts.changes.step(starts.began));
    Position { all: Some(starts.all.step(starts.began)), changes }
}

/// Whether `call` only sets its process up, as the loader and runtimes do. A fault just before such a call does
/// what a fault before the next call does.
fn leaves_no_mark(call: Sysno) -> bool {
    use Sysno::*;
    matches!(call, mmap | munmap | mprotect | madvise | brk | arch_prctl | prlimit64 | rseq)
        || matches!(call, rt_sigaction | rt_sigprocmask | sigaltstack)
        || matches!(call, set_tid_address | set_robust_list | getpid | gettid | getrandom)
}
