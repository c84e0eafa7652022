//! Runs a world: starts a real process for each host or pack of hosts, gives the hosts their turns on parallel
//! workers, and carries packets between them. It never looks inside a packet or a call, and
//! nothing that it decides can change what a host does.

mod allowance;
mod attempted;
mod beats;
mod bets;
mod binary;
mod census;
mod confirmation;
mod cores;
mod crowding;
mod density;
mod early_starts;
mod guests;
mod inbound;
mod interruption;
pub mod machine;
mod measuring;
pub mod memory;
mod merging;
mod meter;

mod packet_log;
mod parker;
mod parking;
mod peers;
mod placement;
mod requests;
mod router;
mod run_state;
mod sampling;
mod scheduler;
mod shared_memory;
mod shell;
mod single_host;
mod snapshot;
mod spill;
mod spool;
mod stash;
mod traps;
mod worker;

use std::collections::BTreeSet;
use std::io;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use tidelock_inputs::Inputs;
pub use tidelock_protocol::home::MANY_HOSTS;
use tidelock_protocol::mailbox::{Caveat, Doorbell, Mailbox};
use tidelock_protocol::profile::{Activity, Cost};
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant, echo};

pub use crate::attempted::{Attempted, Change};
pub use crate::binary::Build;
use crate::confirmation::Transcripts;
use crate::cores::Cores;
pub use crate::cores::unclaimed_processors;
pub use crate::early_starts::last_early_start;
use crate::guests::Guests;
pub use crate::guests::reaped_cpu;
use crate::meter::CpuMeter;
use crate::parking::Parking;
pub use crate::parking::ParkingReport;
use crate::placement::Placement;
pub use crate::placement::{HostKind, PackFailure, PackLimits, kind_of};
use crate::run_state::{Findings, RunState};
pub use crate::sampling::Sample;
pub use crate::scheduler::stop_delay;
use crate::shared_memory::{MailboxKey, SharedMemory};
pub use crate::shell::Shell;
pub use crate::single_host::{Listener, SingleHost, TurnEnd};
use crate::snapshot::RunSnapshots;
pub use crate::snapshot::{HostSnapshot, SnapshotCache, SnapshotReport, Snapshots};
pub use crate::traps::can_trap_cpuid;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub workers: usize,
    /// All hosts advance together, in windows no longer than the smallest latency.
    pub strict_lockstep: bool,
    /// Whether hosts may run further than is known to be safe, at the risk of [`Change::StartNoHostEarly`] and
    /// [`Change::RunNoHostAhead`].
    pub makes_bets: bool,
    /// Whether it may also be bet that clients hear only from their peers, at the risk of [`Change::BetOnNoPeers`].
    pub bets_on_peers: bool,
    /// The run ends here if that is before its stop time. Until then no host can tell.
    pub until: Instant,
    /// If the watcher interrupts, each host writes its last records wherever it is, and the run is no error.
    pub keeps_interrupted: bool,
    pub keeps_payloads: bool,
    /// Hosts record no call and no packet, which leaves enough to tell whether the run passes.
    pub records_only_events: bool,
    /// Hosts also record what calls read and write, which makes their streams no trace of the run.
    pub shows_accesses: bool,
    /// Hosts tell the inputs which code they run.
    pub notes_coverage: bool,
    /// The [`Echo`] is given all output as it is written.
    pub follows_output: bool,
    pub uses_cpuid_faulting: bool,
    /// Generated code runs untranslated, and no stretch is metered, so the run is no result. It needs
    /// [`can_trap_cpuid`]. A long stretch or a counted host ends it with [`Error::NeedsMetering`].
    pub runs_code_in_place: bool,
    /// Without it, a guest that comes from a trampoline is sent back to trap.
    pub uses_fast_path: bool,
    pub is_profiled: bool,
    /// Hosts cut their horizons short, and send themselves watchdog ticks, at random.
    pub is_disturbed: bool,
    /// Whether a run that isn't wholly packed is to find out if packing would cost less.
    pub weighs_packing: bool,
    /// The real CPU time that a host may use while its clock hardly moves, before the attempt is given up.
    pub cpu_budget: Duration,
    /// The real memory that the run may take, if that is less than the machine has.
    pub memory_budget_bytes: Option<u64>,
}

/// Leave to pack hosts.
pub struct Packing<'a> {
    pub limits: &'a PackLimits,
    /// Whether an error is to be [`PackFailure::NoResult`], if the machine has room for real processes.
    pub doubts_errors: bool,
    /// Whether the packed hosts are run again in real processes. Without that, the run is a result only if
    /// its digest is that of an exact one.
    pub is_confirmed: bool,
    /// If more hosts than this need real processes, the run is [`Error::NeedsProcesses`].
    pub max_unpacked_hosts: u64,
}

pub type SinkError = Box<dyn std::error::Error + Send + Sync>;

/// Takes a host's next records. Calls for one host never overlap.
pub type Sink<'a> = dyn Fn(HostId, &[u8]) -> Result<(), SinkError> + Sync + 'a;

/// Where a run puts what it doesn't keep in memory.
pub struct Storage<'a> {
    pub sink: &'a Sink<'a>,
    /// For files that have no name and end with the run: parked pages, and the packets that reach packed hosts.
    pub scratch_folder: &'a Path,
    /// A run with a [tap](Observers::tap), an excerpt, coverage or a profile uses none.
    pub snapshots: Option<Snapshots<'a>>,
}

/// Is given pieces of guests' output: all of it if the run is followed, and otherwise each host's last,
/// if the attempt ends with no result.
pub type Echo<'a> = dyn Fn(echo::Header, &[u8]) + Sync + 'a;

/// Only the hosts of the `cast` are given packets. Those from the others are known beforehand.
#[derive(Clone, Copy)]
pub struct Excerpt<'a> {
    /// In order.
    pub cast: &'a [HostId],
    /// Framed as in a mailbox.
    pub packets: &'a [u8],
}

/// Those who look on, besides the sink.
#[derive(Clone, Copy, Default)]
pub struct Observers<'a> {
    /// Is given the packets that reach each host, in order, framed as in a mailbox.
    pub tap: Option<&'a Sink<'a>>,
    pub echo: Option<&'a Echo<'a>>,
    /// Is told now and then which hosts have the turn.
    pub on_sample: Option<&'a (dyn Fn(Sample) + Sync)>,
    pub shell: Option<Shell<'a>>,
    pub excerpt: Option<Excerpt<'a>>,
    /// Is called when the sink has had all records, while Linux is busy ending the guests.
    pub on_end: Option<&'a (dyn Fn() -> Result<(), SinkError> + Sync)>,
}

#[derive(Clone, Debug)]
pub struct Summary {
    /// The stop time, or sooner if a host has stopped or the run was [interrupted](Options::keeps_interrupted).
    pub end: Instant,
    pub caveats: Vec<Caveat>,
    pub wakeups: u64,
    pub packed_hosts: usize,
    /// Whether those were run again in real processes.
    pub is_confirmed: bool,
    pub snapshots: SnapshotReport,
    pub parking: ParkingReport,
    /// If the run has weighed packing, and that would have cost less: what could not have been packed.
    pub better_packed: Option<PackLimits>,
    /// With [many hosts](MANY_HOSTS): the kinds that have met an obstacle to packing.
    pub unpackable: Option<BTreeSet<HostKind>>,
    /// The hosts of which a copy was run to measure their work, and the start of that period.
    pub measured: Vec<(HostId, Instant)>,
    pub guests_cpu: Duration,
    /// The part of that before their first turns and after their last, in a profiled run.
    pub life_cycle_cpu: Duration,
    /// What the workers of a profiled run used on answering about files, in the sink, and idling.
    pub inputs_cpu: Duration,
    pub sink_cpu: Duration,
    pub idle_cpu: Duration,
    /// How often the guests have taken each slow path, by [`Cost`].
    pub costs: [u64; Cost::NAMES.len()],
    /// For each host of a profiled run, by [`tidelock_protocol::profile::Activity`].
    pub ticks: Vec<[u32; Activity::COUNT]>,
}

impl Observers<'_> {
    fn drain_echo(&self, mailbox: &mut Mailbox) {
        let mut pieces = mailbox.echo.contents();
        while let (Some(echo), Some((header, text))) = (self.echo, echo::take(&mut pieces)) {
            echo(header, text);
        }
        mailbox.echo.clear();
    }
}

/// Why an attempt has no result.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("interrupted")]
    Interrupted,
    #[error("{0}")]
    Machine(String),
    #[error("{0}")]
    Guest(String),
    /// A guest's process has ended because the machine killed it, or refused it something.
    #[error("{0}")]
    GuestLost(String),
    /// The run needs more memory than its scenario allows.
    #[error("{0}")]
    OverBudget(String),
    #[error("{0} hosts need real processes, which is more than the run was allowed")]
    NeedsProcesses(u64),
    /// The attempt needs this change, and its caller can't begin again. [`run`] gives [`Attempted::Again`] instead.
    #[error("{0}")]
    Abandoned(Change),
    #[error(transparent)]
    Input(#[from] tidelock_inputs::Error),
    #[error("can't store the trace")]
    Trace(#[source] SinkError),
    #[error("can't {what}: {cause}")]
    System { what: &'static str, cause: io::Error },
}

fn cannot<E: Into<io::Error>>(what: &'static str) -> impl FnOnce(E) -> Error {
    move |cause| Error::System { what, cause: cause.into() }
}

fn world_in(table: &[u8]) -> Result<World<'_>, Error> {
    World::new(table).ok_or(Error::Machine("the world's table is damaged".into()))
}

fn catch_panic(work: impl FnOnce() -> Result<(), Error>) -> Result<(), Error> {
    let bug = |_| Error::Machine("a worker panicked, which is a bug in Tidelock".into());
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(work)).map_err(bug)?
}

const START_A_THREAD: &str = "start a thread (see `ulimit -u` and kernel.pid_max)";

/// `watch` is called at least this often.
const WATCH_PERIOD: Duration = Duration::from_millis(50);

/// Runs the world in `table` to its end. `watch` is told the virtual time that all hosts have
/// reached, and may interrupt the run. No guest is left when this returns.
pub fn run(
    table: &[u8],
    inputs: &Inputs,
    storage: Storage<'_>,
    observers: Observers<'_>,
    options: Options,
    packing: Option<Packing<'_>>,
    watch: &mut dyn FnMut(Instant) -> ControlFlow<()>,
) -> Result<Attempted<Summary>, Error> {
    Attempted::of(attempt(table, inputs, storage, observers, options, packing, watch))
}

fn attempt(
    table: &[u8],
    inputs: &Inputs,
    Storage { sink, scratch_folder, snapshots }: Storage<'_>,
    observers: Observers<'_>,
    options: Options,
    packing: Option<Packing<'_>>,
    watch: &mut dyn FnMut(Instant) -> ControlFlow<()>,
) -> Result<Summary, Error> {
    let world = world_in(table)?;
    let weighs_packing = options.weighs_packing && packing.is_none();
    let spares_hosts = packing.as_ref().is_some_and(|packing| packing.limits.spared_hosts > 0);
    let snapshots = snapshots
        .filter(|_| {
            observers.tap.is_none()
                && observers.excerpt.is_none()
                && !options.is_profiled
                && !options.notes_coverage
        })
        .map(|wanted| RunSnapshots::new(wanted, world, inputs, options, packing.as_ref(), watch))
        .transpose()?;
    let snapshots = snapshots.as_ref();
    let placement = match snapshots.and_then(RunSnapshots::packs) {
        Some(packs) => Placement::with_packs(world, packs),
        None => Placement::new(world, options, packing.as_ref().map(|packing| packing.limits)),
    };
    let unpacked_hosts = u64::from(placement.processes.unpacked);
    if packing.as_ref().is_some_and(|packing| unpacked_hosts > packing.max_unpacked_hosts) {
        return Err(Error::NeedsProcesses(unpacked_hosts));
    }
    let packing = packing.filter(|_| placement.packed_hosts() > 0);
    let doubts_errors = packing.as_ref().is_some_and(|it| it.doubts_errors);
    let packing = packing.filter(|packing| packing.is_confirmed);
    let doubt = |error| {
        let has_room = || machine::make_room_for(world.host_count(), world.host_count()).is_ok();
        match error {
            Error::Interrupted | Error::Abandoned(_) => error,
            _ if doubts_errors && has_room() => Change::Unpack(PackFailure::NoResult).into(),
            _ => error,
        }
    };
    let transcripts =
        packing.map(|_| Transcripts::new(&placement, scratch_folder, options)).transpose()?;
    machine::make_room_for(world.host_count(), placement.processes.count() as usize)?;
    let cores = Cores::claim(options.workers)?;
    let mut shared = SharedMemory::new(table, placement.processes, options, scratch_folder, false)?;
    snapshots.map(|snapshots| snapshots.restore_common(&mut shared)).transpose()?;
    let shared = Arc::new(shared);
    let parking = Parking::new(shared.clone(), &shared.spill_file.folder, options.workers)?;
    inputs.count_processes(world.host_count() as u64);
    let guests = Guests::launch(&shared, inputs, &cores)?;
    // A snapshot has no list of a host's peers.
    let options =
        Options { bets_on_peers: options.bets_on_peers && snapshots.is_none(), ..options };
    let mut state = RunState::new(
        &placement,
        &shared,
        inputs,
        (sink, parking.pages()),
        observers,
        options,
        &cores,
    );
    (state.transcripts, state.snapshots) = (transcripts.as_ref(), snapshots);
    snapshots.inspect(|snapshots| state.scheduler.pause_at(snapshots.next_pause()));
    router::Router::preload(&state)?;

    let mut cpu_before_kill = Duration::ZERO;
    let mut was_short_of_memory = false;
    let _thrift = memory::thrift_for(options);
    let mut guests_cpu = thread::scope(|scope| {
        // Whatever ends this closure, the reaper must then find no guest left.
        let _kill = guests.kill_on_drop();
        let reap = || guests.reap(&shared, &|| inputs.count_processes(1), &|it| state.abort(it));
        let reaper = thread::Builder::new().name("reaper".into()).spawn_scoped(scope, reap);
        let reaper = reaper.map_err(cannot(START_A_THREAD))?;
        let supervisor = thread::current();
        shared.allowance.set(0);
        for worker in 0..options.workers {
            let (state, supervisor) = (&state, supervisor.clone());
            let work = move || {
                state.work(worker);
                supervisor.unpark();
            };
            if let Err(cause) =
                thread::Builder::new().name("worker".into()).spawn_scoped(scope, work)
            {
                state.abort(cannot(START_A_THREAD)(cause));
            }
        }
        let mut guard = memory::Guard::new(options, Some((parking, guests.group)));
        let mut probe = weighs_packing.then(density::Probe::start);
        while !state.is_over() {
            guard.is_lenient = snapshots.is_some_and(RunSnapshots::is_copying);
            guard.check(|| state.trim_mailboxes()).unwrap_or_else(|error| state.abort(error));
            state.call_for_visits();
            if let Some(probe) = &mut probe
                && probe.favours_packing(&state)
                && let unpackable = { state.findings.lock().unpackable.clone() }
                && let Some(limits) = PackLimits::if_most_are_packable(world, options, &unpackable)
            {
                state.abort(Change::Pack(limits).into());
            }
            snapshots.inspect(|snapshots| snapshots.give_sign_of_life());
            if let Some(on_sample) = observers.on_sample {
                shared.sampler.collect().into_iter().for_each(on_sample);
            }
            if watch(state.time()).is_break() {
                probe = None;
                match options.keeps_interrupted {
                    true => state.interrupt(),
                    false => state.abort(Error::Interrupted),
                }
            }
            thread::park_timeout(guard.period());
        }
        shared.allowance.set(allowance::Allowance::UNLIMITED);
        was_short_of_memory = guard.has_been_short;
        cpu_before_kill = options.is_profiled.then(guests::live_cpu).unwrap_or(Duration::MAX);
        drop(_kill);
        if let (Ok(()), Some(on_end)) = (state.check(), observers.on_end) {
            on_end().unwrap_or_else(|error| state.abort(Error::Trace(error)));
        }
        Ok::<_, Error>(reaper.join().expect("the reaper doesn't panic"))
    })?;
    let (costs, parking) = (state.shared.costs(), state.parked.report());
    let is_dense = density::Sample::of(&state, guests_cpu).is_dense();
    let wakeups = state.wakeups.load(Relaxed);
    let [inputs_cpu, sink_cpu, idle_cpu] =
        [&state.on_inputs, &state.in_sink, &state.idling].map(CpuMeter::total);
    let Findings { ticks, unpackable } = std::mem::take(&mut *state.findings.lock());
    let forking_cpu = Duration::from_nanos(shared.control_block().forking_ns.load(Relaxed));
    let life_cycle_cpu = forking_cpu + guests.killed_cpu().saturating_sub(cpu_before_kill);
    let is_interrupted = state.is_interrupted();
    let (measured, cut_short) =
        (state.measurer.measured(), state.measurer.change_if_cut_short(&state));
    let blame_copy = |error| match (error, cut_short) {
        (Error::OverBudget(_) | Error::Machine(_) | Error::GuestLost(_), Some(change)) => {
            change.into()
        }
        (error, _) => error,
    };
    let show_last_output = || {
        for mailbox in (0..placement.processes.mailboxes()).map(Doorbell) {
            observers.drain_echo(shared.mailbox(&mut MailboxKey::new(mailbox)));
        }
    };
    let blame = |error| {
        snapshots.into_iter().fold(error, |error, snapshots| snapshots.blame(error, &shared))
    };
    let end = state.into_result().map_err(blame_copy).map_err(blame).map_err(doubt).inspect_err(
        |error| {
            if observers.echo.is_some() && !matches!(error, Error::Abandoned(_)) {
                show_last_output();
            }
        },
    )?;
    is_interrupted.then(show_last_output);
    let better_packed = (options.weighs_packing && is_dense && (weighs_packing || spares_hosts))
        .then(|| PackLimits::if_most_are_packable(world, options, &unpackable))
        .flatten();
    let unpackable = (world.host_count() >= MANY_HOSTS)
        .then(|| unpackable.iter().map(|&host| kind_of(world, host)).collect());
    let packed_hosts = placement.packed_hosts();
    let caveats = shared.control_block().caveats().collect();
    drop((shared, cores));
    let is_confirmed = transcripts.is_some() && !is_interrupted;
    if let Some(transcripts) = transcripts.filter(|_| !is_interrupted) {
        // Nothing is parked while hosts are confirmed.
        let workers = if was_short_of_memory { 1 } else { options.workers };
        let options = Options { workers, ..options };
        guests_cpu += match transcripts.confirm(table, inputs, options, end, watch) {
            Err(Error::Interrupted) if options.keeps_interrupted => Duration::ZERO,
            confirmed => confirmed.map_err(doubt)?,
        };
    }
    Ok(Summary {
        end,
        caveats,
        wakeups,
        packed_hosts,
        is_confirmed,
        snapshots: snapshots.map(RunSnapshots::report).unwrap_or_default(),
        parking,
        better_packed,
        unpackable,
        measured,
        guests_cpu,
        life_cycle_cpu,
        inputs_cpu,
        sink_cpu,
        idle_cpu,
        costs,
        ticks,
    })
}
