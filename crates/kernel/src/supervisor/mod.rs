//! Starts the scenario's processes, and carries out the faults that strike the host itself.
//!
//! Each process of the scenario is a [`Service`], which alone knows whether it is due, held down,
//! finished or to be started again. A fault never starts a process: it holds one down for a while,
//! and [`reconcile`] starts whatever should be running and isn't. So faults may overlap in any way.
//! Each [`state`] that a service enters goes into the trace, as do the [`facts`] of each [`ending`], which the verdict judges.
//!
//! The supervisor stands outside the simulated machine, and outlasts its power cuts. It acts from
//! one timer, when no thread is running. The rest of the kernel tells it of exits, output and ports,
//! and the supervisors of other hosts reach it by [`notice`]s.

pub mod absence;
mod amendments;
pub mod barrier;
mod bus_errors;
mod calm;
mod churn;
mod container;
mod daemons;
mod dialogue;
mod disk;
mod ending;
mod facts;
mod family;
mod faults;
mod fork;
mod future;
mod healing;
mod holds;
pub mod installation;
mod lines;
mod memory;
pub mod notice;
pub mod orders;
mod readiness;
mod roaming;
mod scrapes;
mod sequel;
mod servers;
mod service;
mod sharers;
pub mod shell;
mod state;
mod stops;
mod strikes;
mod targets;
mod upgrade;

use tidelock_protocol::world::HostPlan;
use tidelock_protocol::world::strike::Strike;

pub use self::amendments::amend_plan;
pub use self::bus_errors::note_bus_error;
pub use self::disk::{disk_faults, is_server_with_disk_error, note_disk_error, note_disk_wait};
pub use self::ending::{on_exit, on_power_cut};
pub use self::facts::{on_collected, record_last_seconds};
use self::faults::Faults;
pub use self::faults::enqueue;
pub use self::healing::is_quiet;
pub use self::lines::{
    end_all_lines, note_unflushed_text, on_abandoned_line, on_exec, on_file_text, on_last_line,
    on_output, on_rejoined_line, on_text, on_thread_end,
};
pub use self::memory::{on_full_container, on_memory_growth};
pub use self::notice::receive;
pub use self::readiness::{on_file_read, on_old_log_read, on_port, on_send};
pub use self::servers::may_write_ready_line;
use self::service::Service;
pub use self::sharers::{on_shared_change, tell_sharers};
pub use self::strikes::on_continued;
pub use self::targets::meet as on_target_found;
use crate::chaos;
use crate::prelude::*;
use crate::task::Owner;
use crate::timers::TimerId;

pub struct Supervisor {
    /// One for each process in the host's plan.
    services: Vec<Service>,
    faults: Faults,
    is_powered: bool,
    pod: container::pod::Pod,
    timer: Option<TimerId>,
    /// When it next has something to do, apart from faults. Its timer may fire sooner, for chaos to choose.
    due: Instant,
    lines: lines::Lines,
    signed_files: readiness::SignedFiles,
    orders: orders::Orders,
    scrapers: Vec<scrapes::Scraper>,
    /// The places in the plan of the versions that wait for their services to end.
    coming_versions: VecDeque<u32>,
    amendments: Vec<amendments::Amendment>,
    notices_sent: u64,
    sharers: sharers::Sharers,
    /// How many have arrived at each barrier that this host collects, less those that have held it.
    arrivals: BTreeMap<u32, i64>,
    open_barriers: BTreeSet<u32>,
    has_reported_failure: bool,
    has_forked: bool,
    /// The time of the latest `sync` that chaos has made, or is going to.
    installed_at: Instant,
    /// When all hosts stop, if that is before the stop time.
    run_ends: Instant,
    shell: shell::Stage,
}

impl Supervisor {
    pub fn throttled_speed(&self) -> Option<u64> {
        self.faults.throttled_speed()
    }

    pub fn new(plan: &HostPlan) -> Self {
        Self {
            services: plan.processes.iter().map(|_| Service::default()).collect(),
            faults: Faults::default(),
            is_powered: true,
            pod: container::pod::Pod::default(),
            timer: None,
            due: Instant::NEVER,
            lines: lines::Lines::default(),
            signed_files: readiness::SignedFiles::new(),
            notices_sent: 0,
            sharers: sharers::Sharers::default(),
            orders: orders::Orders::default(),
            scrapers: plan.scrapes.iter().map(scrapes::Scraper::new).collect(),
            coming_versions: VecDeque::new(),
            amendments: Vec::new(),
            arrivals: BTreeMap::new(),
            open_barriers: BTreeSet::new(),
            has_reported_failure: false,
            has_forked: false,
            installed_at: Instant::ZERO,
            run_ends: Instant::NEVER,
            shell: shell::Stage::Unheard,
        }
    }

    /// The place in the plan for which `pid` was started, unless it is only a descendant.
    pub fn place_of(&self, pid: Pid) -> Option<u32> {
        self.services.iter().position(|service| service.pid() == Some(pid)).map(|it| it as u32)
    }

    /// Whether the first timer of that time is the supervisor's.
    pub fn wakes_at(&self, at: Instant) -> bool {
        self.timer.is_some_and(|timer| timer.at == at)
    }

    pub fn is_open(&self, barrier: u32) -> bool {
        self.open_barriers.contains(&barrier)
    }

    fn places(&self) -> core::ops::Range<u32> {
        0..self.services.len() as u32
    }
}

pub fn start(kernel: &mut Kernel) {
    sharers::find(kernel);
    if !kernel.plan.spare_addresses.is_empty() {
        kernel.network.follow_move(kernel.now, kernel.host, kernel.world.ipv4(kernel.host));
    }
    if kernel.plan.may_lose_power() || kernel.world.fault_origin().is_none() {
        kernel.network.prepare_to_recall();
    }
    kernel.world.fault_origin().into_iter().for_each(|it| faults::schedule_plan(kernel, it));
    installation::sync_if_complete(kernel);
    wake_at(kernel, Instant::ZERO);
}

/// Has a fault begin at `at`, before any thread runs again if that is now.
pub fn strike_at(kernel: &mut Kernel, at: Instant, strike: Strike) {
    faults::enqueue(kernel, at, strike);
    wake_at(kernel, at);
}

/// Whether the caller belongs to a readiness probe or to the user's shell, whose text counts for nothing.
pub fn is_probe(kernel: &Kernel) -> bool {
    let owner = kernel.tasks.process(kernel.pid()).map(|process| process.owner);
    matches!(owner, Some(Owner::Probe(_) | Owner::Shell))
}

/// A fault keeps the calling thread from running `until` then.
pub fn note_stall(kernel: &mut Kernel, until: Instant) {
    let (now, place) = (kernel.now, kernel.process().origin);
    service::service(kernel, place).start.holds.add(now..until, now);
}

/// Oldest first.
pub fn faults_in_force(
    kernel: &Kernel,
) -> impl Iterator<Item = tidelock_protocol::world::HostFault> {
    kernel.supervisor.faults.in_force().map(|(fault, _)| fault)
}

/// The places in the plan of the processes whose code can run.
pub fn active_places(kernel: &Kernel) -> Vec<u32> {
    kernel.supervisor.places().filter(|&place| service::view(kernel, place).0.is_active()).collect()
}

/// When the process at `place` was last started, unless that was its first start.
pub fn restarted_at(kernel: &Kernel, place: u32) -> Option<Instant> {
    kernel.supervisor.services.get(place as usize)?.restarted_at
}

/// Has [`reconcile`] run no later than `at`.
pub fn wake_at(kernel: &mut Kernel, at: Instant) {
    kernel.supervisor.due = kernel.supervisor.due.min(at);
    wake_for_chaos(kernel, at);
}

/// Has chaos choose no later than `at`.
pub fn wake_for_chaos(kernel: &mut Kernel, at: Instant) {
    if at < kernel.supervisor.timer.map_or(Instant::NEVER, |timer| timer.at) {
        let timer = kernel.timers.arm_first(at, |kernel, _| wake(kernel));
        kernel.supervisor.timer.replace(timer).into_iter().for_each(|it| kernel.timers.cancel(it));
    }
}

/// If chaos chooses nothing, not even a napping thread may notice.
fn wake(kernel: &mut Kernel) {
    kernel.supervisor.timer = None;
    shell::wake(kernel);
    if kernel.supervisor.run_ends <= kernel.now || kernel.scheduler.is_stopped() {
        return kernel.scheduler.stop();
    }
    chaos::strike_on_time(kernel);
    if kernel.supervisor.due.min(faults::next_event(kernel)) <= kernel.now {
        kernel.supervisor.due = Instant::NEVER;
        kernel.scheduler.disturb();
        reconcile(kernel);
    }
    arm(kernel);
}

fn arm(kernel: &mut Kernel) {
    let due = kernel.supervisor.due.min(faults::next_event(kernel));
    wake_for_chaos(kernel, due.min(chaos::next_event(kernel)));
    wake_for_chaos(kernel, kernel.supervisor.shell.next_event());
}

/// Brings the host to the state that the plan and the faults call for now.
fn reconcile(kernel: &mut Kernel) {
    fork::reconcile(kernel);
    churn::reconcile(kernel);
    faults::advance(kernel);
    kernel.supervisor.places().for_each(|place| service::end_if_due(kernel, place));
    upgrade::reconcile(kernel);
    for place in kernel.supervisor.places() {
        service::reconcile(kernel, place);
        readiness::reconcile(kernel, place);
        container::reconcile(kernel, place);
        state::settle(kernel, place);
    }
    sharers::reconcile(kernel);
    orders::reconcile(kernel);
    scrapes::reconcile(kernel);
    wake_at(kernel, next_event(kernel).min(scrapes::next_event(kernel)));
}

fn next_event(kernel: &Kernel) -> Instant {
    let of_services = kernel.supervisor.places().map(|place| service::next_event(kernel, place));
    let own =
        [fork::next_event(kernel), orders::tasks::next_event(kernel), kernel.supervisor.run_ends];
    of_services.chain(own).fold(kernel.supervisor.pod.next_event(), Instant::min)
}
