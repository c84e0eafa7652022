//! A host's own part of the scenario. Every path is as guests see it.

use alloc::string::String;
use alloc::vec::Vec;
use core::net::Ipv4Addr;

use serde::{Deserialize, Serialize};

use super::Chance;
use super::chaos::ChaosPlan;
use super::conditions::Impairment;
use super::lifecycle::{Barrier, Collection, Lifecycle, LineWatch, Version};
use super::network::NetworkPlan;
use super::strike::{Direction, Files, Flows, Peers, TriggeredFault};
use crate::counted::{Execution, Metering};
use crate::home::Home;
use crate::order::Order;
use crate::record::Status;
use crate::time::StartDate;
use crate::{Instant, Span};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostPlan {
    pub name: String,
    /// What the host calls itself, if that isn't its name.
    pub hostname: Option<String>,
    pub working_directory: String,
    pub date: StartDate,
    /// The path of its image in the lower layer, or empty if it has the root that all hosts share.
    pub image: String,
    /// In order of path.
    pub files: Vec<PlannedFile>,
    /// What is written to files with these paths counts as output. Here and in `kept`, a `*` stands
    /// for any text.
    pub logs: Vec<String>,
    /// What the host has written at or below these paths is stored at the end, as are its logs.
    pub kept: Vec<String>,
    /// Whether what its programs assert goes into the trace.
    pub hears_assertions: bool,
    /// A folder of the lower layer. The working directory starts with its contents.
    pub template: Option<String>,
    /// The scenario names a root folder or an image, whose accounts are no part of the machine.
    pub has_own_root: bool,
    /// Each start of a container gets a new root, and all hosts are told whether this one is ready.
    pub is_pod: bool,
    pub cpus: u32,
    /// The units of counted work that each of them does in a second. Not zero.
    pub cpu_speed: u64,
    /// For how long a thread that was not counted at first may compute, and neither sleep nor move new data.
    pub cpu_budget: Span,
    /// Who owns the working directory.
    pub uid: u32,
    /// The supplementary groups of its processes, in order.
    pub groups: Vec<u32>,
    /// Further users, each with a group of its name.
    pub accounts: Vec<String>,
    /// How long a file may stay dirty before it is written back.
    pub dirty_expire: Span,
    /// The size of its disk, if the scenario gives one.
    pub disk_bytes: Option<u64>,
    /// Features to report as missing, such as `io_uring_setup` or `setsockopt:TCP_FASTOPEN`.
    pub absent: Vec<String>,
    /// What the buffers of IP sockets start as, in place of Linux's defaults.
    pub send_buffer: Option<SocketBuffer>,
    pub receive_buffer: Option<SocketBuffer>,
    pub network: NetworkPlan,
    /// The statuses that don't end a run early, since the scenario may allow them. `None` stands for all.
    pub tolerated_statuses: Vec<Option<Status>>,
    /// The first process id of the first boot.
    pub first_pid: u32,
    /// In the scenario's order, which is not always that of their start times.
    pub processes: Vec<ProcessPlan>,
    /// In order of time, which counts from the world's origin of faults.
    pub faults: Vec<TimedFault>,
    pub triggered: Vec<TriggeredFault>,
    /// What an upgrade may take the host to. The first, if there are any, is the original.
    pub versions: Vec<Version>,
    /// The listed upgrades that this host takes from one host to the next.
    pub rollouts: Vec<Order>,
    /// On a host that may give orders: as much of the scenario, in YAML, as it takes to read one.
    pub roster: String,
    /// The faults that notices may bring.
    pub foreign_faults: Vec<HostFault>,
    /// The patterns for which each [`Files`] of a fault stands. They are matched like those of `kept`.
    pub fault_files: Vec<(Files, Vec<String>)>,
    /// The addresses that the host takes in turn, one at each [`HostFault::Move`].
    pub spare_addresses: Vec<Ipv4Addr>,
    pub chaos: ChaosPlan,
    /// In order of time. No two touch.
    pub absences: Vec<super::lifecycle::Absence>,
    /// The barriers of which this host is the collector.
    pub collections: Vec<Collection>,
    pub watches: Vec<LineWatch>,
    pub scrapes: Vec<super::Scrape>,
    /// Whether a check reads the history that its processes print.
    pub has_history_check: bool,
    /// Whether a `must_not_print` reads its lines.
    pub has_forbidden_lines: bool,
    /// A stored table always has the default.
    pub metering: Metering,
    /// Whether the first store into each private page is to be seen. It is false in a stored table.
    pub watches_first_stores: bool,
    /// Where to report a failure, if the first one is to end the run.
    pub when_failed: Option<Barrier>,
    /// What ends the run once its clients are done. A long computation holds it.
    pub early_end: Option<Barrier>,
    pub fork: Option<super::ForkPlan>,
    /// In order of time.
    pub reseeds: Vec<Reseed>,
    /// The settings that each boot begins with, by their paths below `/proc/sys`.
    pub sysctls: Vec<(String, String)>,
    /// Only in a control: from when faults of the disk have no effect.
    pub sound_disk_from: Option<Instant>,
    /// Only in a control: the programs to which their stdout seems to be a terminal, so that they flush each line.
    pub terminal_programs: Vec<String>,
    /// From when a strike begins only if it is set for a time, or ends an earlier one.
    pub calm_from: Option<Instant>,
    /// Whether a checker is to see its files.
    pub has_checker: bool,
    /// The paths that those checkers spell, if it has any bind. A `*` stands for any text.
    pub checked_paths: Vec<String>,
}

impl HostPlan {
    pub const DEFAULT_DISK_BYTES: u64 = 4 << 30;
}

/// From `at` on, the random bytes that programs ask for come from a stream with this `key`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reseed {
    pub at: Instant,
    pub key: u64,
}

/// Something that is laid over the host's root before anything runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedFile {
    /// Absolute.
    pub path: String,
    pub source: FileSource,
    pub mode: Option<u16>,
    pub owner: Option<FileOwner>,
    /// It is a copy of the volume with this name, or of the part that follows a slash.
    pub shared: Option<String>,
    /// The run stops once the mount holds more.
    pub size_bytes: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileOwner {
    /// Of a user and of a group.
    Ids(u32, u32),
    /// One of the host's accounts, whose numbers only its kernel knows.
    Account(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileSource {
    /// The file or directory that a host with no image would find at this path.
    Bind(String),
    Text(String),
    /// The root's own directory, or an empty one if it has none.
    Directory,
    /// An empty directory that is in memory.
    Tmpfs,
    /// As `Directory`, but mounted, and on the disk wherever it lies.
    Volume,
    /// A shared library through which programs report assertions.
    AssertionLibrary,
    /// The root of a [tenant](super::container::Tenant), from the image at this path of the lower layer.
    Image(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SocketBuffer {
    /// As `getsockopt` reports it.
    pub bytes: u32,
    /// Whether TCP may let it grow.
    pub autotunes: bool,
}

impl HostPlan {
    pub fn hostname(&self) -> &str {
        self.hostname.as_ref().unwrap_or(&self.name)
    }

    /// Returns the place of the process beside which a command from outside runs.
    pub fn main_place(&self) -> usize {
        let mut containers = self.processes.iter().map(|process| &process.lifecycle.container);
        containers.position(|own| own.as_ref().is_some_and(|own| own.is_main)).unwrap_or(0)
    }

    pub fn has_counted_process(&self) -> bool {
        self.processes.iter().any(|process| process.execution == Execution::Counted)
    }

    /// Whether a fault or churn may cut the host's power. If none may, it needn't track unsynced writes.
    pub fn may_lose_power(&self) -> bool {
        self.possible_faults().any(|fault| fault.cuts_power() || fault == HostFault::DropCache)
            || self.fork.is_some_and(|fork| fork.may_lose_power)
            || !self.absences.is_empty()
    }

    /// Whether a guest may come to notice what the device holds, and what only the page cache does.
    pub fn must_follow_device(&self) -> bool {
        self.may_lose_power()
            || self.possible_faults().any(|fault| {
                fault.disk_fault() == Some(DiskFault::FailedSync)
                    || matches!(fault, HostFault::SlowDisk { .. } | HostFault::HungDisk { .. })
            })
    }

    /// Every fault that the scenario lists for the host, or that chaos may draw.
    pub fn possible_faults(&self) -> impl Iterator<Item = HostFault> {
        let drawn = self.chaos.rules.iter().flat_map(|rule| rule.faults.iter().copied());
        let timed = self.faults.iter().map(|timed| timed.fault);
        let own = self.triggered.iter().filter(|triggered| triggered.target.is_none());
        let foreign = self.foreign_faults.iter().copied();
        timed.chain(own.map(|triggered| triggered.fault)).chain(foreign).chain(drawn)
    }

    /// There are none for [`Files::ALL`].
    pub fn patterns_of(&self, files: Files) -> &[String] {
        self.fault_files.iter().find(|(key, _)| *key == files).map_or(&[], |(_, patterns)| patterns)
    }
}

/// Two placeholders, each with the character that stands for it in a process's arguments and variables until
/// the process starts. Unicode keeps these characters for such uses, and the import of manifests takes others.
/// The first is for IPv4, and the second for IPv6.
pub const CURRENT_ADDRESSES: [(&str, char); 2] =
    [("current_address", '\u{fdee}'), ("current_address6", '\u{fdef}')];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessPlan {
    /// Absolute.
    pub path: String,
    /// The first is the program's name.
    pub arguments: Vec<String>,
    /// Each is `NAME=value`.
    pub environment: Vec<String>,
    /// Where it starts, if not in the host's working directory.
    pub directory: Option<String>,
    pub uid: u32,
    pub gid: u32,
    /// Tells it from the host's other processes, as its place does. But none that starts later changes it.
    pub rank: i32,
    pub home: Home,
    /// It goes for its descendants too.
    pub execution: Execution,
    pub start: Instant,
    pub shutdown: Option<Shutdown>,
    /// The state in which the scenario expects the process to be at the end of the run.
    pub expected: Status,
    /// An exit with 0 is as good as that state.
    pub may_exit: bool,
    pub lifecycle: Lifecycle,
}

impl ProcessPlan {
    pub fn expects(&self, status: Status) -> bool {
        status == self.expected || self.may_exit && status == Status::Exited(0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shutdown {
    pub at: Instant,
    pub signal: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimedFault {
    pub at: Instant,
    /// The fault is undone after this long. With `None` it lasts.
    pub lasts: Option<Span>,
    pub fault: HostFault,
}

/// `process` is a place in [`HostPlan::processes`]. The host's supervisor decides what faults that
/// overlap amount to.
#[rustfmt::skip]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostFault {
    /// Signals the process. If it ends in answer, within `grace`, it is down while the fault lasts.
    Kill { process: u32, signal: u8, grace: Span },
    /// Freezes the process and its descendants.
    Pause { process: u32 },
    /// Kills the process and its descendants, and starts it again.
    Restart { process: u32 },
    /// Cuts the power: processes and connections vanish, and unsynced writes are lost.
    Crash,
    /// Steps `CLOCK_REALTIME`.
    ClockJump { by_ns: i64 },
    /// The host's clocks run this much fast, or slow.
    ClockSkew { parts_per_billion: i64 },
    /// The host's processors have this speed in place of [`HostPlan::cpu_speed`].
    Throttle { cpu_speed: u64 },
    /// The host itself drops packets that it exchanges with some peers.
    Firewall { peers: Peers, direction: Direction, #[serde(default)] flows: Flows },
    /// Packets cross the downlink, but the host sees none of them until the fault ends.
    HoldIn,
    /// The host keeps what it sends to some peers, and sends it in order when the fault ends.
    HoldOut { peers: Peers },
    /// The thread that sets the fault off doesn't run.
    Stall,
    /// The thread that sets the fault off runs only when no other can.
    Starve,
    /// The call that sets the fault off gets no more than this from a TCP socket.
    ShortRead { bytes: u32 },
    /// The same for what it gives to one without blocking.
    ShortWrite { bytes: u32 },
    /// The host's disk misbehaves while the fault lasts.
    Disk(DiskFault),
    /// When it ends, each process that has met an error of the disk since its start is restarted.
    Repair,
    /// When it ends, a host on which a sync has failed is synced and rebooted. Until then its page
    /// cache shows pages that the disk lacks, and a restarted process would take them for durable.
    DropCache,
    /// All that the host has written goes to its disk.
    Sync,
    /// The host keeps these packets, and lets them go in order when the fault ends. All others pass.
    Clog { peers: Peers, direction: Direction, flows: Flows },
    /// These packets have a worse path.
    Impair { peers: Peers, direction: Direction, flows: Flows, by: Impairment },
    /// These TCP connections fail with `ECONNRESET`, and their peers are sent a reset.
    Reset { peers: Peers, flows: Flows },
    /// The host's name look-ups fail.
    DnsFailure,
    /// Each call that waits for the device takes this much longer.
    SlowDisk { latency: Span, files: Files },
    /// Each call that waits for the device goes on waiting until the fault ends.
    HungDisk { files: Files },
    /// As `Disk`, for some files alone.
    FileFault { fault: DiskFault, files: Files },
    /// Harms one of the files that the host has written. `draw` decides which, and where if nothing else does.
    Damage { damage: Damage, files: Files, draw: u32, offset: Option<u64>, bytes: Option<u32> },
    /// As `Crash`, and the host loses what it has written of these files. If that is all of them, its disk is
    /// as it was installed, and its processes begin again as at the first boot.
    Wipe { files: Files },
    /// As `Crash`, and the host comes back with the next of its spare addresses. Each `bind` that then fails
    /// for its first address is recorded as a [target](crate::record::Event::TargetFound).
    Move,
    /// Signals the process, and kills it if it hasn't ended within `grace`. It starts again as soon as it has
    /// ended, but not while the fault lasts, if that has an end.
    GracefulRestart { process: u32, signal: u8, grace: Span },
    /// The process, or a descendant, is killed as soon as it has committed more memory than this.
    MemoryLimit { process: u32, bytes: u64 },
    /// Of the process and its descendants, the one that has committed the most memory is killed.
    OomKill { process: u32 },
    /// Ends the faults that are in force on the host.
    Heal,
    /// As `Heal`, and chaos draws no strike while it lasts.
    Quiet,
    /// Takes the host to one of [`HostPlan::versions`], by a graceful restart of the processes that change.
    Upgrade { version: u32, signal: u8, grace: Span },
    /// The host sends upgrades to one host after another, by one of [`HostPlan::rollouts`].
    Rollout { order: u32 },
    /// The host takes the next of its addresses in that place, after a `gap` with no link. Its programs go on.
    Roam { to: super::network::Place, gap: Span },
    /// It does no harm. The host counts the packets that it sends to these peers while the survey lasts, and
    /// then tells each peer the count. Chaos finds the hub of a group in this way.
    Survey { peers: Peers },
    /// As `FileFault`, for a share of the calls. `draw` decides which.
    FlakyDisk { fault: DiskFault, files: Files, share: Chance, draw: u32 },
    /// The page cache loses the clean pages that nothing maps, as when memory is short.
    Evict,
    /// Choices that the Antithesis SDK makes among a few things mostly fall alike. `draw` decides how.
    SkewChoices { draw: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Damage {
    /// One bit flips in each of so many bytes, or in one.
    Corrupt,
    /// The file is cut off at the offset, or loses so many bytes.
    Truncate,
    Lose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskFault {
    /// Whatever needs a new block or a new name fails with `ENOSPC`.
    Full,
    /// Writes fail with `EIO`, and so do reads of files that guests have written.
    IoError,
    /// Syncs fail with `EIO`. As on Linux, their pages then count as clean and are never written.
    FailedSync,
    /// A power cut may leave a page with only some of its sectors written.
    TornWrites,
    /// Changes and syncs fail with `EROFS`, as after ext4's `errors=remount-ro`.
    ReadOnly,
}

impl DiskFault {
    /// As a scenario writes it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Full => "disk_full",
            Self::IoError => "io_error",
            Self::FailedSync => "failed_sync",
            Self::TornWrites => "torn_writes",
            Self::ReadOnly => "read_only_disk",
        }
    }
}

impl HostFault {
    /// Stands for the process that sets a fault off, or for one that chaos picks.
    pub const ANY_PROCESS: u32 = u32::MAX;

    /// With `place` for [`Self::ANY_PROCESS`].
    pub fn aimed_at(mut self, place: u32) -> Self {
        if let Some(process) = self.process_mut().filter(|process| **process == Self::ANY_PROCESS) {
            *process = place;
        }
        self
    }

    /// The process at which it is aimed, if it is aimed at one.
    pub fn process(mut self) -> Option<u32> {
        self.process_mut().copied()
    }

    fn process_mut(&mut self) -> Option<&mut u32> {
        match self {
            Self::Kill { process, .. }
            | Self::Pause { process }
            | Self::Restart { process }
            | Self::GracefulRestart { process, .. }
            | Self::MemoryLimit { process, .. }
            | Self::OomKill { process } => Some(process),
            _ => None,
        }
    }

    /// The files at which it is aimed.
    pub fn files(self) -> Files {
        match self {
            Self::SlowDisk { files, .. }
            | Self::HungDisk { files }
            | Self::FileFault { files, .. }
            | Self::FlakyDisk { files, .. }
            | Self::Damage { files, .. }
            | Self::Wipe { files } => files,
            _ => Files::ALL,
        }
    }

    /// The packets at which it is aimed, if it picks some.
    pub fn traffic(self) -> Option<(Peers, Direction, Flows)> {
        match self {
            Self::Firewall { peers, direction, flows }
            | Self::Clog { peers, direction, flows }
            | Self::Impair { peers, direction, flows, .. } => Some((peers, direction, flows)),
            Self::Reset { peers, flows } => Some((peers, Direction::Both, flows)),
            _ => None,
        }
    }

    /// How it makes the disk fail, for all files or for some.
    pub fn disk_fault(self) -> Option<DiskFault> {
        match self {
            Self::Disk(fault) | Self::FileFault { fault, .. } => Some(fault),
            Self::FlakyDisk { fault, .. } => Some(fault),
            _ => None,
        }
    }

    /// Whether it ends the faults that are in force on its host.
    pub fn heals(self) -> bool {
        matches!(self, Self::Heal | Self::Quiet)
    }

    /// Whether a process may have to start again for it.
    pub fn may_restart(self) -> bool {
        self.cuts_power()
            || matches!(
                self,
                Self::Kill { .. }
                    | Self::Restart { .. }
                    | Self::GracefulRestart { .. }
                    | Self::OomKill { .. }
                    | Self::Repair
                    | Self::DropCache
            )
    }

    pub fn cuts_power(self) -> bool {
        matches!(self, Self::Crash | Self::Wipe { .. } | Self::Move)
    }

    /// Whether it is aimed at a port, a connection, a file or a living process, which may not exist. Such a fault has had no
    /// effect until [`Event::TargetFound`](crate::record::Event::TargetFound) says so.
    pub fn may_miss(self) -> bool {
        matches!(self, Self::Reset { .. } | Self::Damage { .. } | Self::OomKill { .. })
            || self.files() != Files::ALL
            || self.traffic().is_some_and(|(.., flows)| flows != Flows::ALL)
    }
}
