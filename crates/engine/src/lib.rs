//! Runs a world: starts a real process for each host or pack of hosts, gives the hosts their turns on parallel
//! workers, and carries packets between them. It never looks inside a packet or a call, and
//! nothing that it decides can change what a host does.

mod allowance;
mod attempt;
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
mod refaults;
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
use std::path::Path;
use std::time::Duration;

pub use tidelock_protocol::home::MANY_HOSTS;
use tidelock_protocol::mailbox::{Caveat, Mailbox};
use tidelock_protocol::profile::{Activity, Cost};
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant, echo};

pub use crate::attempt::run;
use crate::attempted::Abort;
pub use crate::attempted::{Attempted, Change, LostBet};
pub use crate::binary::Build;
pub use crate::cores::unclaimed_processors;
pub use crate::early_starts::last_early_start;
pub use crate::guests::reaped_cpu;
pub use crate::parking::ParkingReport;
pub use crate::placement::{HostKind, PackFailure, PackLimits, kind_of};
pub use crate::sampling::Sample;
pub use crate::scheduler::stop_delay;
pub use crate::shell::Shell;
pub use crate::single_host::{Listener, SingleHost, TurnEnd};
pub use crate::snapshot::{HostSnapshot, SnapshotCache, SnapshotReport, Snapshots};
pub use crate::traps::can_trap_cpuid;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub workers: usize,
    /// All hosts advance together, in windows no longer than the smallest latency.
    pub strict_lockstep: bool,
    /// Whether hosts may run further than is known to be safe, at the risk of [`Change::MakeNoBets`].
    pub makes_bets: bool,
    /// Whether it may also be bet that clients hear only from their peers, at the risk of [`Change::BetOnNoPeers`].
    pub bets_on_peers: bool,
    /// Whether equal pages may be kept once, at the risk of [`Change::MergeNoPages`].
    pub merges_pages: bool,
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
    /// [`can_trap_cpuid`]. A long stretch or a counted host ends it with [`Change::Meter`].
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
    /// The attempt would have to begin again for this reason, and its caller can't do that.
    #[error("{0}")]
    CannotBeginAgain(String),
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

fn catch_panic(work: impl FnOnce() -> Result<(), Abort>) -> Result<(), Abort> {
    let bug = |_| Error::Machine("a worker panicked, which is a bug in Tidelock".into());
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(work)).map_err(bug)?
}

const START_A_THREAD: &str = "start a thread (see `ulimit -u` and kernel.pid_max)";

/// `watch` is called at least this often.
const WATCH_PERIOD: Duration = Duration::from_millis(50);
