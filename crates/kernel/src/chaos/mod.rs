//! Faults that are set off by what a host's programs do, and chaos, which draws such faults.
//!
//! The rest of the kernel reports calls ([`calls`]), TCP transfers ([`short`]) and output ([`lines`]).
//! Two parties may answer with a [`Strike`]: the scenario's own list ([`triggers`]) and chaos's
//! [`rules`]. Both go through [`strike`], and choosing has no effect on the host, so nothing shows
//! which of the two chose. That is why a chaotic run can be written down as a list of faults.
//!
//! A host with neither has no [`Chaos`], and pays one comparison for each report.

mod calls;
mod choices;
mod lines;
mod ranks;
mod rarity;
mod rules;
mod short;
mod starts;
mod triggers;

use tidelock_protocol::HostId;
use tidelock_protocol::notice::Notice;
use tidelock_protocol::record::Event;
use tidelock_protocol::world::strike::Strike;
use tidelock_protocol::world::{HostFault, HostPlan, TimedFault};

pub use self::calls::{after_call, before_attempt, on_synchronous_write};
pub use self::choices::skew_choice;
pub use self::lines::on_output;
pub use self::ranks::note_survey;
pub use self::rules::{follow_plan, next_event, strike_on_time};
pub use self::short::{cut_read, cut_write};
pub use self::triggers::on_matching_line;
use crate::id_map::IdMap;
use crate::prelude::*;
use crate::supervisor;

/// It stands outside the simulated machine, and outlasts power cuts.
pub struct Chaos {
    sites: rarity::Sites,
    rules: rules::Rules,
    triggers: triggers::Triggers,
    lines: lines::Lines,
    starts: starts::Starts,
    surveys: ranks::Surveys,
    threads: IdMap<Tid, calls::ThreadState>,
}

impl Chaos {
    pub fn if_planned(plan: &HostPlan) -> Option<Box<Self>> {
        (!plan.chaos.rules.is_empty() || !plan.triggered.is_empty()).then(|| {
            Box::new(Self {
                sites: rarity::Sites::default(),
                rules: rules::Rules::default(),
                triggers: triggers::Triggers::new(&plan.triggered),
                lines: lines::Lines::default(),
                starts: starts::Starts::default(),
                surveys: ranks::Surveys::default(),
                threads: IdMap::default(),
            })
        })
    }

    pub fn forget_thread(&mut self, tid: Tid) {
        self.threads.remove(tid);
    }

    /// A power cut has ended them all.
    pub fn forget_threads(&mut self) {
        self.threads = IdMap::default();
    }

    /// What chaos knows of the calling thread.
    fn thread(kernel: &mut Kernel) -> &mut calls::ThreadState {
        let tid = kernel.tid();
        Self::of(kernel).threads.get_or_default(tid)
    }

    fn of(kernel: &mut Kernel) -> &mut Self {
        kernel.chaos.as_mut().expect("only a host with chaos gets this far")
    }
}

/// Carries out a strike that the calling thread has set off, and that begins at `at`.
fn strike(kernel: &mut Kernel, at: Instant, strike: Strike) {
    let origin = kernel.process().origin;
    let strike = Strike { fault: strike.fault.aimed_at(origin), ..strike };
    let until = strike.lasts.map_or(Instant::NEVER, |lasts| at + lasts);
    match strike.fault {
        HostFault::Stall => {
            record(kernel, strike);
            supervisor::note_stall(kernel, until);
            stall(kernel, until);
        }
        HostFault::Starve => {
            record(kernel, strike);
            kernel.context().starve(until);
        }
        HostFault::ShortRead { .. } | HostFault::ShortWrite { .. } => {
            short::prepare(kernel, strike)
        }
        _ => {
            let is_due = at == kernel.now;
            Chaos::thread(kernel).awaits_supervisor |= is_due;
            supervisor::strike_at(kernel, at, strike);
        }
    }
}

/// When the calling process was last started, unless that was its first start.
fn restarted_at(kernel: &mut Kernel) -> Option<Instant> {
    let origin = kernel.process().origin;
    supervisor::restarted_at(kernel, origin)
}

/// Returns the `draw` of the newest skew of choices that is in force, which has thereby met its target.
fn meet_skew(kernel: &mut Kernel) -> Option<u32> {
    let draws = supervisor::faults_in_force(kernel).filter_map(|fault| match fault {
        HostFault::SkewChoices { draw } => Some(draw),
        _ => None,
    });
    let draw = draws.last()?;
    supervisor::on_target_found(kernel, HostFault::SkewChoices { draw });
    Some(draw)
}

/// When a notice that is sent now reaches `target`.
fn arrival_at(kernel: &Kernel, target: HostId) -> Instant {
    kernel.now + supervisor::notice::latency_to(kernel, target)
}

/// Has `target`, which may be this very host, carry out a fault that the calling thread has set off.
fn send(kernel: &mut Kernel, target: HostId, fault: TimedFault) {
    let is_due = fault.at == kernel.now;
    Chaos::thread(kernel).awaits_supervisor |= is_due;
    supervisor::notice::send(kernel, target, Notice::Strike(fault));
}

/// Stalls the calling thread.
fn stall(kernel: &mut Kernel, until: Instant) {
    let until = kernel.scheduler.stall(kernel.tid(), until, &mut kernel.timers);
    let process = kernel.process();
    process.stalled_until = process.stalled_until.max(until);
}

fn record(kernel: &mut Kernel, strike: Strike) {
    kernel.record_event(Event::Struck { strike, thread: Some(kernel.tid().0) });
}
