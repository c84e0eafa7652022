//! The records that are neither calls nor packets.

use core::fmt;

use serde::{Deserialize, Serialize};

use super::{Action, Arguments, Circumstances, in_bulk};
use crate::notice::Notice;
use crate::world::strike::Strike;
use crate::world::{HostFault, MetChange};
use crate::{HostId, Instant};

/// Whatever is rare enough to be stored as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event<'a> {
    /// Recorded again, with the new program, when the process execs.
    ProcessStarted {
        process: u32,
        parent: u32,
        /// The place in the host's list of processes, if the scenario started this one.
        planned: Option<u32>,
        program: &'a str,
    },
    ProcessEnded {
        process: u32,
        status: Status,
        backtrace: &'a str,
    },
    /// A signal was delivered.
    Signal {
        process: u32,
        thread: u32,
        number: u8,
    },
    /// `process` is the one that the scenario started, whichever of its descendants is the `writer`.
    /// Logs and assertions are files, and so are filed under a writer.
    Output {
        process: u32,
        writer: u32,
        stream: Stream,
        #[serde(serialize_with = "in_bulk")]
        bytes: &'a [u8],
    },
    /// A fault of the scenario took effect.
    Fault {
        text: &'a str,
    },
    /// A thread was found calling again and again with nothing changing.
    Spinning {
        process: u32,
        thread: u32,
        number: Option<u16>,
    },
    /// A thread was still blocked when the run ended.
    Waiting {
        process: u32,
        thread: u32,
        number: u16,
        arguments: Arguments,
        since: Instant,
    },
    /// The host stopped the run with a named error, such as `UnsupportedSyscall`.
    Stopped {
        name: &'a str,
        feature: &'a str,
        process: u32,
        thread: u32,
        number: Option<u16>,
        arguments: Arguments,
    },
    /// A piece of the working directory at the end of the run. A folder comes before what it
    /// holds, and a file's pieces come in order; what they skip is a hole. A link's `bytes` are
    /// its target.
    File {
        #[serde(serialize_with = "in_bulk")]
        path: &'a [u8],
        kind: FileKind,
        mode: u16,
        offset: u64,
        #[serde(serialize_with = "in_bulk")]
        bytes: &'a [u8],
    },
    /// What the supervisor of the process at `planned` in the host's list did. `process` is the
    /// one concerned, which may be a descendant, or 0 if there is none.
    Supervised {
        planned: u32,
        process: u32,
        action: Action,
    },
    /// The host lost its power, and with it the packets that had not yet crossed its downlink.
    PowerCut {
        lost_packets: u32,
    },
    NoticeSent {
        destination: HostId,
        #[serde(borrow)]
        notice: Notice<'a>,
    },
    /// Timed by its arrival.
    NoticeReceived {
        source: HostId,
        sequence: u64,
        sent: Instant,
        #[serde(borrow)]
        notice: Notice<'a>,
    },
    /// A fault begins, whether the scenario lists it or chaos drew it. `thread` is given if the
    /// fault strikes only that thread.
    Struck {
        strike: Strike,
        thread: Option<u32>,
    },
    /// Never stored. A replay that is asked to has this after each attempt at a call, with each
    /// [`Access`](crate::call::Access) that the attempt made.
    Accessed {
        thread: u32,
        #[serde(serialize_with = "in_bulk")]
        accesses: &'a [u8],
    },
    /// A piece of a line of a log whose parts were recorded as lines of their own, because a writer
    /// failed and another went on with it. It comes right after the last part.
    Rejoined {
        #[serde(serialize_with = "in_bulk")]
        bytes: &'a [u8],
    },
    /// At the end of the run, no file that matches the log at this place in the host's list has been
    /// opened for writing.
    LogUnopened {
        place: u32,
    },
    /// The output that follows is a line of a log that never got its newline. It was held
    /// back in case more would come, and had been whole `since` then.
    HeldBack {
        since: Instant,
    },
    /// The one call or line that could set off a listed fault has come before faults may begin.
    TriggerMissed,
    /// A firewall drops a packet that has crossed the downlink, and that had arrived before it began.
    Firewalled {
        source: HostId,
        sequence: u64,
    },
    /// A process of the scenario is about to exit with an error. The `hash` is of its innermost frames,
    /// and of the command that it has just run.
    ExitSite {
        process: u32,
        hash: u16,
    },
    /// Follows the pieces of a [`Event::File`]. Where those have zeros, from `offset` on, the file has bytes
    /// of this input that no guest of the host has read.
    Unread {
        offset: u64,
        length: u64,
        #[serde(serialize_with = "in_bulk")]
        input: &'a [u8],
        input_offset: u64,
    },
    /// A line of a history has gone into a pipe, which has had such lines `since` that time.
    /// A long one has several records in a row, and the last ends with its newline.
    PipedHistory {
        writer: u32,
        pipe: u64,
        since: Instant,
        #[serde(serialize_with = "in_bulk")]
        bytes: &'a [u8],
    },
    /// A process has read from such a pipe.
    HistoryRead {
        reader: u32,
        pipe: u64,
        since: Instant,
    },
    /// A process has written a line of a history to a file that is no log, or its first to a socket or a device.
    StrayHistory {
        writer: u32,
        /// The inode number of a file, and the beginning of the line. Anything else has neither, nor have old formats.
        #[serde(default)]
        file: u64,
        #[serde(default)]
        line: &'a [u8],
    },
    /// Lines that may be a report: one with a [cue](crate::world::Cue), written `since` then, and its
    /// neighbours. A process's later ones are left out if they differ only in their numbers.
    Passage {
        process: u32,
        /// Who wrote this piece, which may be a part of a line. Old formats have 0.
        #[serde(default)]
        thread: u32,
        since: Instant,
        /// The next record has more of it, from another thread or from a cue that was written later.
        goes_on: bool,
        #[serde(serialize_with = "in_bulk")]
        text: &'a [u8],
        /// As in [`Event::Said`].
        #[serde(default, serialize_with = "in_bulk")]
        unlisted: &'a [u8],
    },
    /// A process with a passage is over, and its main thread was never woken from a futex with no timeout.
    NeverWoken {
        process: u32,
    },
    /// Comes before an end, and has lines that a process of that service wrote `since` then, in its last second.
    /// They went to a file, to syslog, or to a standard error that is no output.
    Said {
        process: u32,
        since: Instant,
        #[serde(serialize_with = "in_bulk")]
        bytes: &'a [u8],
        /// The path of that file, if it is neither a log nor the writer's standard error, or [`DISCARDED`](super::DISCARDED). Old formats have none.
        #[serde(default, serialize_with = "in_bulk")]
        unlisted: &'a [u8],
    },
    /// The host is counted from here on, since this thread has computed for too long at these innermost
    /// frames. There are none if it has set a timer on CPU time. The `work` is that of its
    /// [`Onset`](crate::counted::Onset).
    Counted {
        process: u32,
        thread: u32,
        work: u64,
        backtrace: &'a str,
    },
    /// For the first time, a call gets `ENOSPC` because the disk is no larger.
    DiskFilled,
    /// For the first time in some program, an answer depends on which private pages have had a store.
    NeedsFirstStores,
    /// Stands for the [`Event::File`] of a regular file's bytes. It has a chunk to itself, whose payload those
    /// bytes are. So they needn't be stored in the trace as well as in the host's folder.
    FileData {
        #[serde(serialize_with = "in_bulk")]
        path: &'a [u8],
        mode: u16,
        offset: u64,
        length: u64,
        /// Their whole [`DataHash`](super::DataHash).
        hash: u64,
    },
    /// A fault that [needs a target](HostFault::needs_target) has first met a process, a packet, a connection or a file.
    TargetFound {
        fault: HostFault,
    },
    /// No host records this. It stands for an event of an old format that has no counterpart here.
    Retired {
        process: Option<u32>,
        /// Whether it is shown between a host's calls.
        is_listed: bool,
        text: &'a str,
        #[serde(serialize_with = "in_bulk")]
        stored: &'a [u8],
    },
    /// A process gives an [order](crate::order::Request::text). It is carried out unless there is a `refusal`.
    Ordered {
        process: u32,
        #[serde(serialize_with = "in_bulk")]
        text: &'a [u8],
        refusal: Option<&'a str>,
    },
    /// As [`Event::File`], for what the host has left as it was installed. Only a checker gets that.
    Unchanged {
        #[serde(serialize_with = "in_bulk")]
        path: &'a [u8],
        kind: FileKind,
        mode: u16,
        offset: u64,
        #[serde(serialize_with = "in_bulk")]
        bytes: &'a [u8],
        /// Unless this is empty, the file's bytes before `offset` are those of this input.
        #[serde(serialize_with = "in_bulk")]
        input: &'a [u8],
    },
    /// `path` is empty or begins with a slash, and lies in the shared file at `place` in the host's plan.
    Shared {
        place: u32,
        #[serde(serialize_with = "in_bulk")]
        path: &'a [u8],
        usage: crate::world::container::SharedUse,
    },
    /// One of this host's packets has met a fault in a link's timeline, as none of them had since that change.
    LinkFaultMet {
        change: MetChange,
    },
    /// A fault keeps a packet that has crossed the downlink from the host's stack.
    PacketKept {
        source: HostId,
        sequence: u64,
    },
    /// Comes before the end of a service's process that fails, or that is a [main process](Action::BecomesMain).
    Ending {
        process: u32,
        circumstances: Circumstances,
        /// The path of the input that is its program, or nothing if a guest has made or changed that file.
        input: &'a str,
        /// With an `input`, the file names of its first two arguments.
        #[serde(borrow)]
        names: [&'a str; 2],
    },
    /// The stack gets a packet that was kept.
    PacketReleased {
        source: HostId,
        sequence: u64,
    },
    /// A piece of what a process has printed, the last of it `since` then, and will never flush to its stdout.
    /// Only a host with a `must_not_print` records this.
    Unflushed {
        process: u32,
        since: Instant,
        #[serde(serialize_with = "in_bulk")]
        bytes: &'a [u8],
    },
    /// The host leaves, by the scenario's churn. Unless it `crashes`, its processes are first asked to end.
    Leaves {
        crashes: bool,
    },
    /// The host is back. If it `is_new`, it has another address, and its disk is as it was installed.
    Returns {
        is_new: bool,
    },
    /// A piece of the lines of a measure's metric, in the page that was asked for `since` then. A scrape that
    /// fails has one empty piece.
    Scraped {
        measure: &'a str,
        since: Instant,
        #[serde(serialize_with = "in_bulk")]
        lines: &'a [u8],
    },
    /// A program has read a packet that the host has sent by a tunnel, or has written one for the host to receive.
    /// The packet has `length` bytes, and begins with `headers`.
    Tunnelled {
        device: &'a str,
        is_sent: bool,
        length: u32,
        #[serde(serialize_with = "in_bulk")]
        headers: &'a [u8],
    },
    /// A process that has asked whether its stdout is a terminal ends without an exit, and may not have flushed its lines.
    /// Only a host with a `must_not_print` records this.
    MayHoldOutput {
        process: u32,
        program: &'a str,
    },
    /// The host's next `copies` packets are one broadcast, and share a crossing of the uplink. Its address doesn't show
    /// that, since a subnet that programs have added may end at any address.
    Broadcast {
        copies: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Exited(u8),
    Signalled(u8),
    /// It was still running when the run ended.
    Running,
}

impl Status {
    /// Whether this is a death by a fault signal or an abort: `SIGILL`, `SIGTRAP`, `SIGABRT`,
    /// `SIGBUS`, `SIGFPE`, `SIGSEGV` or `SIGSYS`.
    pub const fn is_crash(self) -> bool {
        matches!(self, Self::Signalled(4..=8 | 11 | 31))
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Exited(code) => write!(f, "exited with {code}"),
            Self::Signalled(number) => write!(f, "killed by signal {number}"),
            Self::Running => f.write_str("still running"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stream {
    Stdout,
    Stderr,
    /// A copy of what is written to an [`ASSERTIONS_FILE`](crate::world::ASSERTIONS_FILE).
    Assertions,
    /// A copy of the lines that are written to one of the host's [logs](crate::world::HostPlan::logs),
    /// and what is sent to `/dev/log`.
    Log,
}

impl Stream {
    pub const fn name(self) -> &'static str {
        match self {
            Self::Stdout => "stdout",
            Self::Stderr => "stderr",
            Self::Assertions => "assertions",
            Self::Log => "log",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileKind {
    Regular,
    Directory,
    Link,
}
