//! How the engine and the hosts take turns, through shared memory.
//!
//! Each host has a [`Mailbox`], and each host and each worker has a [`Doorbell`], which is a futex.
//! A worker writes a [`TurnCommand`] and the due packets into the mailboxes of several hosts, and
//! rings the first host's doorbell. A host that has reached its horizon writes a [`TurnReport`] and
//! rings the next, and the last one rings the worker:
//!
//! ```text
//!   worker ──► host A ──► host B ──► host C ──► worker
//! ```
//!
//! A host may also ring the worker in the middle of its turn to ask for something, such as a file,
//! and is then rung back. A mailbox belongs to its host from the moment that its doorbell is rung
//! until the host rings another, and to the worker at all other times. So it needs no lock.
//!
//! Hosts that are packed into one real process share one doorbell and a row of mailboxes. The
//! worker fills those in order for whichever of the hosts are to run, so a mailbox keeps nothing
//! between turns.
//!
//! A real process is made when its first turn comes, by the worker's *forker*: a process that does nothing else.
//! Whoever rings a doorbell and finds it [unborn](Doorbell::UNBORN) rings the forker too, with that doorbell.
//! So a process starts on the processor that runs it, while all that the fork wrote is in the cache.

use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicU32, AtomicU64};

use zerocopy::{FromBytes, IntoBytes};

use crate::layout::{CONTROL_BLOCK, MAILBOX};
use crate::lower::Answer;
use crate::{Envelope, HostId, Instant, Span, prefetch};

/// The part of the run's memory that all parties write.
#[repr(C)]
pub struct ControlBlock {
    pub setup: Setup,
    /// Where the shim keeps its state, among the [`PLACES`](crate::layout::PLACES). The first process reads it once.
    pub place: AtomicU64,
    pub tallies: [crate::profile::Tally; 32],
    /// The processor time that the forkers have used.
    pub forking_ns: AtomicU64,
    /// How many of the [`Processes`] have been made. The forker that is asked for the last one becomes it,
    /// and dismisses the others.
    pub processes_started: AtomicU32,
    /// How many more real processes the run may have. A fork takes one, and the engine gives it back.
    pub spare_processes: AtomicU32,
    /// Nonzero once the user has interrupted a run that is to be kept. A host that sees it stops where it is.
    pub is_interrupted: AtomicU32,
    /// Nonzero once a process has ended because Linux refused it a real mapping.
    pub lacks_mappings: AtomicU32,
    /// A bit for each [`Caveat`] that some host has met.
    caveats: AtomicU32,
    pub parking: crate::parking::Board,
    pub spill: crate::spill::Account,
    /// The engine's descriptors of the [mirrors](crate::layout::MAX_MIRRORS) of the inputs, and then zeros.
    pub mirrors: [AtomicU32; crate::layout::MAX_MIRRORS],
    /// One for each mailbox, and then one for each worker and its forker. Zero unless it has been rung
    /// or is unborn; see [`Doorbell::ring`].
    pub doorbells: [AtomicU32; ControlBlock::DOORBELLS],
}

/// Written once, before the first guest process starts.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Setup {
    pub world_bytes: u64,
    /// The real CPU time that a host may use while its clock hardly moves.
    pub cpu_budget: Span,
    /// The real kernel looks at CPU timers no more often than this.
    pub jiffy: Span,
    pub processes: Processes,
    pub workers: u32,
    pub engine_pid: u32,
    pub keeps_payloads: bool,
    pub records_only_events: bool,
    pub shows_accesses: bool,
    pub notes_coverage: bool,
    /// The worker is to be given each piece of [`crate::echo`] at once.
    pub follows_output: bool,
    pub uses_fast_path: bool,
    pub uses_cpuid_faulting: bool,
    /// Generated code runs untranslated, and no stretch is metered.
    pub runs_code_in_place: bool,
    pub merges_pages: bool,
    pub is_profiled: bool,
    /// Hosts cut their horizons short, and send themselves watchdog ticks, at random.
    pub is_disturbed: bool,
    /// The one mailbox serves each host in turn, with a new real process. All of a host's processes exit after
    /// its last turn.
    pub forks_for_each_host: bool,
}

/// The real processes with which a run starts. Those of the unpacked hosts are numbered first.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Processes {
    pub unpacked: u32,
    pub packs: u32,
}

impl Processes {
    /// A worker runs at most this many hosts in a batch, so that their mailboxes stay in its cache.
    pub const MAILBOXES_PER_PACK: u32 = 128;

    pub fn count(self) -> u32 {
        self.unpacked + self.packs
    }

    pub fn mailboxes(self) -> u32 {
        self.doorbell(self.count()).0
    }

    /// The doorbell of the process with this number, which is that of its first mailbox.
    pub fn doorbell(self, number: u32) -> Doorbell {
        let packs_before = number.saturating_sub(self.unpacked);
        Doorbell(number - packs_before + packs_before * Self::MAILBOXES_PER_PACK)
    }

    /// The doorbell of the worker with this number.
    pub fn worker(self, number: u32) -> Doorbell {
        Doorbell(self.mailboxes() + 2 * number)
    }

    /// Which of the packs has the mailbox that goes with `doorbell`, if any does.
    pub fn pack_at(self, doorbell: Doorbell) -> Option<usize> {
        Some((doorbell.0.checked_sub(self.unpacked)? / Self::MAILBOXES_PER_PACK) as usize)
    }
}

/// Why a host can't be packed. Like a [`Caveat`], it is no part of the digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    Forks = 1,
    NoHome,
    LeavesHome,
    StackLeavesHome,
    /// The real process may have no more mappings or descriptors. No one host is to blame.
    PackIsFull,
    Counted,
    /// The engine finds these two, when it checks a packed run.
    Differs,
    ReceivesTooMuch,
}

impl Obstacle {
    pub fn from_word(word: u32) -> Option<Self> {
        let all = [
            Self::Forks,
            Self::NoHome,
            Self::LeavesHome,
            Self::StackLeavesHome,
            Self::PackIsFull,
            Self::Counted,
        ];
        all.into_iter().find(|&obstacle| obstacle as u32 == word)
    }

    pub const fn text(self) -> &'static str {
        match self {
            Self::Forks => "it forks",
            Self::NoHome => {
                "it starts another program, is sanitized, or isn't position-independent"
            }
            Self::LeavesHome => "it maps too much memory, or at addresses of its own choice",
            Self::StackLeavesHome => "a huge stack frame has reached another process's addresses",
            Self::Differs => {
                "it does otherwise in a real process, so a wild pointer may have reached a neighbour"
            }
            Self::ReceivesTooMuch => "there is no room to keep its packets, for running it again",
            Self::Counted => "its execution is counted",
            Self::PackIsFull => "its pack has run out of mappings or descriptors",
        }
    }
}

impl ControlBlock {
    pub const DOORBELLS: usize = 130_000;
    /// The most hosts in a run. Each has a doorbell, and each worker has two of the rest.
    pub const MAX_HOSTS: usize = Self::DOORBELLS - 1_000;

    pub fn note(&self, caveat: Caveat) {
        self.caveats.fetch_or(1 << caveat as u32, Relaxed);
    }

    pub fn caveats(&self) -> impl Iterator<Item = Caveat> {
        let bits = self.caveats.load(Relaxed);
        Caveat::ALL.into_iter().filter(move |&caveat| bits & 1 << caveat as u32 != 0)
    }
}

/// A reason why another machine may not repeat a run. It is a fact about this machine, so the kernel
/// never learns of it, and it is no part of the digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Caveat {
    BeyondModel,
}

impl Caveat {
    const ALL: [Self; 1] = [Self::BeyondModel];

    pub const fn text(self) -> &'static str {
        match self {
            Self::BeyondModel => {
                "a guest used AVX-512 or APX, which the simulated processor lacks, \
                 so another machine may give another digest; build it with -march=x86-64-v3"
            }
        }
    }
}

/// The index of a futex in the [`ControlBlock`]. A host's doorbell also identifies its mailbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(transparent)]
pub struct Doorbell(pub u32);

impl Doorbell {
    /// The value of a doorbell whose real process has not been made yet.
    pub const UNBORN: u32 = u32::MAX;

    /// The doorbell of this worker's forker. That begins by ringing the worker, with its process id as the value.
    pub const fn forker(self) -> Self {
        Self(self.0 + 1)
    }

    /// The value that this doorbell's owner stores in a doorbell that it rings, so that the sleeper
    /// knows who woke it. It is never zero.
    pub const fn ring(self) -> u32 {
        self.0 + 1
    }
}

pub const INBOX_BYTES: usize = 256 << 10;
/// A program, or a reply to a debugger, crosses in parts of this size.
pub const PART_BYTES: usize = 64 << 10;

/// Any bytes are a valid mailbox, because a guest's wild write can put any there.
#[repr(C)]
pub struct Mailbox {
    pub command: TurnCommand,
    pub report: TurnReport,
    /// Grows with the real time of the host's turns, also during one (`engine/src/beats.rs`).
    pub beats: AtomicU32,
    /// The packets that arrive before the horizon, in order.
    pub inbox: Queue<INBOX_BYTES>,
    pub outbox: Queue<{ 256 << 10 }>,
    pub records: Queue<{ 256 << 10 }>,
    pub echo: Queue<{ crate::echo::QUEUE_BYTES }>,
    /// The path that the host asks about, and the worker's answer.
    pub path: Queue<{ 64 << 10 }>,
    pub answer: [u64; Answer::WORDS],
    /// A part of a file that a guest has written, for the worker to patch or to spill.
    pub part: Queue<PART_BYTES>,
    /// Text for the user, which is no part of the trace.
    pub warning: Queue<{ 8 << 10 }>,
    /// A debugger's request, or what the host tells the debugger.
    pub debugger: Queue<PART_BYTES>,
}

const _: () = assert!(size_of::<Mailbox>() as u64 <= MAILBOX.bytes);
const _: () = assert!(size_of::<ControlBlock>() as u64 <= CONTROL_BLOCK.bytes);

#[derive(Clone, Copy)]
#[repr(C)]
pub struct TurnCommand {
    pub horizon: Instant,
    /// No reply to a packet arrives sooner than this after the packet itself does. Whenever the
    /// host sends a packet, it lowers its horizon to that time.
    pub min_reply_delay: Span,
    /// Nonzero if the run ends at the horizon, and the host is only to write its last records.
    pub is_last: u32,
    /// Nonzero if the turn is only for one of the errands of [`crate::snapshot`].
    pub errand: u32,
    /// Nonzero if the inbox was too small for all that arrives before the horizon.
    pub has_more_packets: u32,
    /// Nonzero if the host is only to answer the [`crate::debug::Request`] in `debugger`.
    pub has_request: u32,
    /// Nonzero if no other host runs, so that nobody would read the outbox.
    pub drops_packets: u32,
    /// Nonzero if the horizon lies past the time of a [shell](crate::shell).
    pub reaches_shell: u32,
    pub host: HostId,
    /// The horizon allows for this host's replies already, so a packet for it lowers nothing. If there is no
    /// such peer, this is `host` itself.
    pub trusted_peer: HostId,
    /// Whom to ring when the turn is over. A pack's own doorbell means that it goes on with its
    /// next mailbox.
    pub next: Doorbell,
    pub worker: Doorbell,
    /// The processor on which all of the worker's hosts run.
    pub cpu: u32,
}

#[derive(Clone, Copy)]
#[repr(C)]
pub struct TurnReport {
    /// One of the constants below.
    pub status: u32,
    /// The real process that listens for the host's doorbell.
    pub pid: u32,
    pub time: Instant,
    /// What is asked of the worker: a question about `path`, or a real process's id.
    pub question: u64,
    /// Zero, or the first [`Obstacle`] that the host has met.
    pub obstacle: u32,
    /// How many records the host made in its turn, which tells the engine what the turn cost.
    pub records: u32,
    /// Nonzero if `Mailbox::records` holds frames. In most turns it doesn't, and stays untouched.
    pub has_frames: u32,
    /// How many IP sockets the host has open, or `u32::MAX` if it has ever bound one.
    pub client_sockets: u32,
}

impl TurnReport {
    /// The worker writes this with each command.
    pub const NOT_YET: u32 = 0;
    /// The host has reached its horizon, and its next event is at `time`.
    pub const PAUSED: u32 = 1;
    /// The host met a named error at `time`.
    pub const STOPPED: u32 = 2;
    /// The worker is to empty the outbox and the records, refill an empty inbox, and ring back.
    pub const NEEDS_EXCHANGE: u32 = 3;
    /// The worker is to answer `question` about `path`, and ring back.
    pub const NEEDS_ANSWER: u32 = 4;
    /// The worker is to show the text in `warning`, and ring back.
    pub const HAS_WARNING: u32 = 5;
    /// The host rests at the [`crate::debug::Halt`] in `debugger`.
    pub const HALTED: u32 = 6;
    /// `debugger` holds the next part of the reply to a request. An empty one is the last.
    pub const REPLIED: u32 = 7;
    /// `part` holds the next part of a program that a guest has written. An empty part is the last:
    /// the worker is to patch the whole, and give it as the answer. It rings back after each part.
    pub const SENDS_PROGRAM: u32 = 8;
    /// The mailbox's `part` has [basic blocks](crate::coverage::BasicBlock) that have run.
    pub const SENDS_COVERAGE: u32 = 47;
    /// The worker is to move the process in `question` to the order's processor, and ring back.
    pub const NEEDS_MOVE: u32 = 9;
    /// A packed host has met `obstacle`, and can't go on.
    pub const CANNOT_BE_PACKED: u32 = 10;
    /// The host can't go on, since it should have been metered from the instant in `question`.
    pub const NEEDS_METERING: u32 = 11;
    /// The worker is to replace the [`WorkQuestion`](crate::counted::WorkQuestion) in `part` with an `Option<u64>`, and ring back.
    pub const NEEDS_WORK_MEASURED: u32 = 13;
    /// The host can't go on, since its first stores into private pages should have been watched.
    pub const NEEDS_FIRST_STORES: u32 = 12;
    /// The worker is to put the count of the [`crate::parking::OwnPages`] in `part` into `question`, and ring back.
    pub const NEEDS_OWN_PAGES: u32 = 21;
    /// The parts that were sent are no program but an [`order::Request`](crate::order::Request). The
    /// worker is to read that, put the first part of its answer in `part`, and ring back.
    pub const NEEDS_ORDER_READ: u32 = 40;
    /// The same for the next part. An empty one is the last.
    pub const NEEDS_NEXT_PART: u32 = 41;
    /// The worker is to answer the [`crate::spill::Request`] in `question`, and ring back.
    pub const NEEDS_DISK: u32 = 20;
    /// The worker is to replace the [`crate::shell::Message`] in `part` with its reply, and ring back.
    pub const TELLS_SHELL: u32 = 50;
}

/// Bytes that one side appends and the other consumes. It starts over whenever it is emptied, so
/// that a quiet host only ever touches its first page.
#[repr(C)]
pub struct Queue<const BYTES: usize> {
    start: u32,
    end: u32,
    bytes: [u8; BYTES],
}

impl<const BYTES: usize> Default for Queue<BYTES> {
    fn default() -> Self {
        Self { start: 0, end: 0, bytes: [0; BYTES] }
    }
}

impl<const BYTES: usize> Queue<BYTES> {
    pub fn contents(&self) -> &[u8] {
        self.bytes.get(self.start as usize..self.end as usize).unwrap_or_default()
    }

    /// For appending so many bytes.
    #[inline(always)]
    pub fn prefetch_room(&self, bytes: usize) {
        let end = self.bytes.as_ptr().wrapping_add(self.end as usize);
        prefetch::lines(end, bytes / prefetch::LINE_BYTES + 1);
    }

    /// The bytes after the contents. Nobody reads them before writing them.
    pub fn room(&mut self) -> &mut [u8] {
        self.bytes.get_mut(self.end as usize..).unwrap_or_default()
    }

    pub fn clear(&mut self) {
        (self.start, self.end) = (0, 0);
    }

    /// Drops all but the last `bytes`, and moves those to the start.
    pub fn keep_last(&mut self, bytes: usize) {
        let (end, bytes) = ((self.end as usize).min(BYTES), bytes.min(self.contents().len()));
        self.bytes.copy_within(end - bytes..end, 0);
        (self.start, self.end) = (0, bytes as u32);
    }

    /// Replaces the contents. It is left empty if there is no room.
    #[must_use]
    pub fn set(&mut self, bytes: &[u8]) -> bool {
        self.clear();
        self.push(&[bytes])
    }

    /// Appends all the parts, or none if there is no room.
    #[must_use]
    pub fn push(&mut self, parts: &[&[u8]]) -> bool {
        let mut end = self.end as usize;
        for part in parts {
            let Some(room) = self.bytes.get_mut(end..end + part.len()) else { return false };
            room.copy_from_slice(part);
            end += part.len();
        }
        self.end = end as u32;
        true
    }

    #[must_use]
    pub fn push_packet(&mut self, envelope: Envelope, packet: &[u8]) -> bool {
        frame(&envelope, packet, |parts| self.push(parts))
    }

    pub fn first_envelope(&self) -> Option<Envelope> {
        Envelope::read_from_prefix(self.contents()).ok().map(|(envelope, _)| envelope)
    }

    pub fn first_packet(&self) -> Option<(Envelope, &[u8])> {
        split_packet(self.contents()).map(|(envelope, packet, _)| (envelope, packet))
    }

    pub fn drop_packet(&mut self) {
        if let Some((envelope, packet)) = self.first_packet() {
            self.start += (size_of_val(&envelope) + size_of::<u32>() + packet.len()) as u32;
        }
    }
}

/// Gives `write` the parts that stand for a packet in a queue.
#[inline]
pub fn frame<T>(envelope: &Envelope, packet: &[u8], write: impl FnOnce(&[&[u8]]) -> T) -> T {
    write(&[envelope.as_bytes(), (packet.len() as u32).as_bytes(), packet])
}

/// The packets that [`frame`] has framed.
#[inline]
pub fn packets(mut frames: &[u8]) -> impl Iterator<Item = (Envelope, &[u8])> + Clone {
    core::iter::from_fn(move || {
        let (envelope, packet, rest) = split_packet(frames)?;
        frames = rest;
        Some((envelope, packet))
    })
}

/// The first of the packets that [`frame`] has framed, and the frames after it.
#[inline]
pub fn split_packet(frames: &[u8]) -> Option<(Envelope, &[u8], &[u8])> {
    let (envelope, rest) = Envelope::read_from_prefix(frames).ok()?;
    let (length, rest) = u32::read_from_prefix(rest).ok()?;
    let (packet, rest) = rest.split_at_checked(length as usize)?;
    Some((envelope, packet, rest))
}
