//! What the kernel and the translator tell each other about a guest whose work is counted.

use serde::{Deserialize, Serialize};

use crate::{Instant, Span};

/// Whether a process runs from translations whose work takes virtual time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Execution {
    Native,
    Counted,
    /// Native, until its host has computed for too long while its clock hardly moved.
    Auto,
}

/// How long a thread may run before the kernel sees it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slice {
    /// It runs until a block starts, after at least this much work. Not zero, and below 2³⁰.
    pub work: u32,
    /// The thread then runs this many more instructions, so that it may be preempted before any.
    pub cut: u32,
    /// It then runs up to this many more, until it is about to make an unlocked [`Update`].
    pub seek: u32,
    /// Whether it is then followed for a while, to see if it only goes round in a cycle.
    pub is_probed: bool,
    /// Whether it has just been parked. It is then followed from its first instruction, and only for as long as it
    /// changes no memory, or else for one `period`. If that brings it back, it runs `cut` instructions more.
    pub is_retry: bool,
    /// With this, a retry that doesn't come back is followed on into its next cycle, if that is near. It then runs so
    /// many instructions more, less whole periods.
    pub trailed_cut: Option<u32>,
    /// That of the [`Cycle`] in which it was parked.
    pub period: u32,
    /// Whether `pause` weighs no more than any other instruction.
    pub hastens_pauses: bool,
}

impl Slice {
    /// One that ends where a block starts, after at least this much `work`.
    pub const fn of(work: u32) -> Self {
        Self {
            work,
            cut: 0,
            seek: 0,
            is_probed: false,
            is_retry: false,
            trailed_cut: None,
            period: 0,
            hastens_pauses: false,
        }
    }
}

/// A loop of states that only something outside its thread can end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cycle {
    /// Its instructions, or zero if they weren't counted.
    pub period: u32,
    pub changes: Changes,
    /// If it has been followed all the way from another cycle: a hash of where it has stored, and what was there.
    pub trail: Option<u64>,
}

/// What a thread in a [`Cycle`] has done to memory since it was last parked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Changes {
    None,
    /// It has never left the cycle, which undoes its own stores.
    Cyclic,
    #[default]
    Unknown,
}

/// No processor does more of the work that a native guest's translations count: 12 units in a cycle, at 5 GHz.
pub const MAX_WORK_A_NANOSECOND: u64 = 60;
/// A host with `execution: auto` is counted once a process has done this much of that work within one
/// [`WORK_PERIOD`], without moving new data. That is 2.5 s of making an RSA key. See journal/work-limit.md.
pub const WORK_LIMIT: u64 = 24_000_000_000;
/// A host that stays just below the limit is 10 to 20 times slower than real time.
pub const WORK_PERIOD: Span = Span::from_millis(500);
/// A process is metered once it may have done this much of the [`WORK_LIMIT`], which is after 320 ms of real time.
pub const SUSPICIOUS_WORK: u64 = 19_200_000_000;
/// The named error that a host records at the end of the run, if one of its threads is still computing.
pub const UNFINISHED_COMPUTATION: &str = "UnfinishedComputation";

/// When a host's native processes are *metered*, which means that they run from translations to learn
/// whether the host must be counted. Unless it is a wrong [`Self::Known`], this changes nothing that the host does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Metering {
    /// When one has computed for some real time. If it goes on for long, the attempt must begin again.
    #[default]
    OnSuspicion,
    /// The same, and always from this time on.
    From(Instant),
    /// An earlier run has shown where the host begins to be counted, if anywhere.
    Known(Option<Onset>),
    /// Always from this time on, and never before. The host is run alone to answer a [`WorkQuestion`].
    OnlyFrom(Instant),
}

/// Asks how much work a stretch had had before the clock came to `until`. A host can't know that of a stretch that
/// began unmetered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkQuestion {
    /// The address space of its process.
    pub space: u32,
    /// The start of its period.
    pub since: Instant,
    pub until: Instant,
}

/// CPU time of one process that no tick has stood for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnseenTime {
    /// The process had it at this time of its host's, or later.
    pub since: Instant,
    pub most: Span,
}

/// The point from which a host is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Onset {
    pub at: Instant,
    pub thread: u32,
    /// What that thread's process had done since the clock came to that time.
    pub work: u64,
}

/// Returns the start of the `period` that has `time`, if the first began at time zero.
pub fn start_of_period(time: Instant, period: Span) -> Instant {
    Instant::ZERO + period * (time.as_nanos() / period.as_nanos())
}

/// A page that the guest may execute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CodePage {
    pub is_writable: bool,
    /// Whether its bytes can change with no write to its own addresses: through a second mapping,
    /// by another process, or by a write to its file.
    pub is_aliased: bool,
    /// Whether it also runs outside the code cache, at moments that real time decides.
    pub runs_natively: bool,
}

/// The memory that an instruction loads, changes and stores with no lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Update {
    pub address: u64,
    /// At most eight.
    pub bytes: u8,
}
