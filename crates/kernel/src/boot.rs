//! Booting, and losing power.
//!
//! A power cut builds a new kernel, and moves into it only what outlasts one: the disk, the link,
//! the battery-backed clock, and the simulator's own state. So whatever a subsystem keeps is lost
//! unless it is named here.

use tidelock_protocol::HostId;
use tidelock_protocol::record::{Event, Status};
use tidelock_protocol::world::World;

use crate::prelude::*;
use crate::random::BootNumber;
use crate::timers::Timers;
use crate::wait::Waits;
use crate::{
    Platform, chaos, file, filesystem, ipc, memory_file, network, procfs, recorder, run, schedule,
    signal, socket, supervisor, task, time,
};

/// At each boot, the seed adds up to this much to the uptime at which the monotonic clock starts.
const UPTIME_SPREAD: Span = Span::from_secs(60 * 60);
/// A reboot skips up to this many process ids.
const PID_SPREAD: u64 = 1000;

impl Kernel {
    /// Boots a host in the calling process, which becomes its first, empty address space.
    pub fn boot(platform: &'static dyn Platform, world: World<'static>, host: HostId) -> Self {
        let mut kernel = Self::new(platform, world, host, BootNumber(0));
        kernel.chaos = chaos::Chaos::if_planned(&kernel.plan);
        kernel.network.stack.share_chunks(platform.shared_chunks());
        kernel.start_clocks();
        filesystem::pseudo::apply_network_sysctls(&mut kernel);
        supervisor::start(&mut kernel);
        kernel
    }

    fn new(
        platform: &'static dyn Platform,
        world: World<'static>,
        host: HostId,
        boot: BootNumber,
    ) -> Self {
        let plan = world.plan(host);
        let world = plan.fork.map_or(world, |fork| world.with_seed(fork.seed_before));
        let stream = |purpose| boot.stream(&world, host, purpose);
        let mut network = network::Network::new(world, host, &plan.network);
        network.stack.set_tenants(plan.tenants().map(|tenant| tenant.address).collect());
        Self {
            platform,
            world,
            host,
            boot,
            now: Instant::ZERO,
            quiet_until: Instant::ZERO,
            entropy: crate::random::Entropy::new(stream("entropy")),
            user: crate::user::UserMemory::new(platform),
            memory_file: memory_file::MemoryFile::new(platform),
            recorder: recorder::Recorder::new(platform),
            scheduler: schedule::Scheduler::new(stream),
            timers: Timers::default(),
            waits: Waits::default(),
            spaces: schedule::Spaces::default(),
            traps: Default::default(),
            footprints: Default::default(),
            host_residency: Default::default(),
            debugger: run::Debugger::default(),
            empty_polls: run::EmptyPolls::default(),
            meter: run::Meter::new(plan.metering),
            early_end: run::EarlyEnd::Free,
            supervisor: Box::new(supervisor::Supervisor::new(&plan)),
            chaos: None,

            tasks: task::Tasks::new(plan.hostname(), plan.first_pid),
            signals: signal::Signals::default(),
            clocks: time::Clocks::starting_at(plan.date),
            ipc: ipc::Ipc::default(),
            sysctl: Default::default(),

            files: file::OpenFiles::default(),
            terminals: file::terminal::Terminals::default(),
            rings: Default::default(),
            filesystem: filesystem::Filesystem::new(procfs::ROOTS),
            network,
            sockets: socket::Sockets::default(),
            plan,
        }
    }

    /// Only a timer's callback may call this, because no thread outlives it. Nothing is closed, so
    /// nothing is flushed and no peer hears of it.
    pub(crate) fn cut_power(&mut self) {
        self.record_waiting_threads();
        supervisor::end_all_lines(self);
        self.record_deaths();
        filesystem::crash(self);
        let lost_packets = self.network.crash(self.now);
        self.record_event(Event::PowerCut { lost_packets });

        let next = Self::new(self.platform, self.world, self.host, BootNumber(self.boot.0 + 1));
        let old = core::mem::replace(self, next);
        (self.now, self.memory_file, self.recorder) = (old.now, old.memory_file, old.recorder);
        (self.spaces, self.debugger, self.chaos) = (old.spaces, old.debugger, old.chaos);
        self.meter = old.meter.after_power_cut();
        if old.early_end == run::EarlyEnd::Held {
            self.early_end = run::EarlyEnd::Held;
            self.review_early_end_at(self.now);
        }
        self.scheduler.stay_busy_until(old.scheduler.busy_until());
        old.scheduler.threads().for_each(|(tid, it)| self.spaces.leave(it.space(), tid));
        (self.supervisor, self.network, self.clocks) = (old.supervisor, old.network, old.clocks);
        supervisor::amend_plan(self);
        self.chaos.iter_mut().for_each(|chaos| chaos.forget_threads());
        filesystem::mount(self, old.filesystem);
        // Process ids go on from where the last boot left them, so that each start has output files
        // of its own.
        let skipped = self.stream("pids").below(PID_SPREAD) as u32;
        self.tasks.count_on_from(&old.tasks, skipped);
    }

    pub(crate) fn restore_power(&mut self) {
        self.network.boot();
        self.start_clocks();
        filesystem::pseudo::apply_network_sysctls(self);
    }

    fn start_clocks(&mut self) {
        let extra_uptime = Span::from_nanos(self.stream("uptime").below(UPTIME_SPREAD.as_nanos()));
        self.clocks.boot(self.now, extra_uptime);
    }

    fn record_deaths(&mut self) {
        for pid in self.tasks.select(|process| !process.is_zombie()) {
            supervisor::on_power_cut(self, pid);
            let status = Status::Signalled(signal::Signal::SIGKILL.number());
            self.record_event(Event::ProcessEnded { process: pid.0, status, backtrace: "" });
        }
    }
}
