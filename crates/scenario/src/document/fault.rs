//! A fault as it is written. A fault that was drawn has the same type, with every range narrowed
//! to one value, so that it can be written back into a scenario as it is.

use std::fmt;
use std::num::{NonZeroU32, NonZeroU64};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::distributions::{Choice, Pick, Spread};
use super::units::{Bandwidth, Count, Drawn, Fraction, Frequency, Signed, Size, Time};
use super::values::Signal;
use super::{Located, Words};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// Drops packets between `hosts` and `peers`.
    Partition,
    /// Puts `hosts` in a ring, in which each reaches only as many neighbours as give it a majority.
    Ring,
    /// Changes the hosts' links, or adds delay and loss to some of their traffic.
    Link,
    /// Makes the hosts' name look-ups fail.
    DnsFailure,
    /// Signals processes. Those that end of it start again when it is undone.
    Kill,
    /// Freezes processes.
    Pause,
    /// Kills processes and starts them again at once. With `signal` or `grace`, it first asks them to end.
    Restart,
    /// Cuts the hosts' power. Undone by a reboot.
    Crash,
    /// Steps the real-time clock.
    ClockJump,
    /// Makes clocks run fast or slow.
    ClockSkew,
    /// Changes the speed at which counted processes compute.
    Throttle,
    /// Makes writes that need room on the disk fail with ENOSPC.
    DiskFull,
    /// Makes writes to the disk fail with EIO, and reads of what was written.
    IoError,
    /// Makes syncs fail with EIO. What they should have written never reaches the disk.
    FailedSync,
    /// Makes changes to the disk, and syncs, fail with EROFS.
    ReadOnlyDisk,
    /// Lets a power cut leave pages half written.
    TornWrites,
    /// When it ends, restarts the processes that have met an error of the disk.
    Repair,
    /// When it ends, syncs and reboots the hosts on which a sync has failed, so that its loss shows.
    DropCache,
    /// Puts all that the hosts have written on their disks.
    Sync,
    /// Has the hosts themselves drop the packets that they exchange with `peers`.
    Firewall,
    /// Holds packets up in the hosts, and then lets them go in order.
    Hold,
    /// Stops the thread that sets it off.
    Stall,
    /// Lets the thread that sets it off run only when no other can.
    Starve,
    /// Cuts short the read from a TCP socket that sets it off.
    ShortRead,
    /// Cuts short the non-blocking write to a TCP socket that sets it off.
    ShortWrite,
    /// Resets TCP connections, whose ends live on.
    Reset,
    /// Makes each sync, each synchronous or direct transfer, and each read that misses the page cache take `latency`.
    SlowDisk,
    /// Makes those calls wait until it ends.
    HungDisk,
    /// Drops the clean pages from the page cache, so that reads of written files need the disk.
    Evict,
    /// Flips bits in one file that a host has written.
    Corrupt,
    /// Cuts one such file short.
    Truncate,
    /// Removes one such file.
    LoseFile,
    /// Cuts the hosts' power. They come back without what they had written.
    Wipe,
    /// Kills each process that outgrows `size`.
    MemoryLimit,
    /// Kills the largest of a process and its descendants.
    OomKill,
    /// Ends the faults that are in force on the hosts.
    Heal,
    /// Heals the hosts, and keeps chaos away from them.
    Quiet,
    /// Takes one host after another to one of their `versions`, and waits for each to be ready.
    Upgrade,
    /// Gives hosts or NATs another address, while their programs go on.
    NewAddress,
    /// Puts hosts `behind` another NAT, or none, while their programs go on.
    Move,
    /// Has hosts leave and come back all the time. That is a part of their life, and no fault.
    Churn,
    /// Has the Antithesis SDK's random choices favour a few outcomes.
    SkewChoices,
    /// Does no harm: the hosts count what they send to `peers`, and tell them. Chaos finds a group's hub so.
    Survey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    In,
    Out,
}

macro_rules! fault {
    ($($(#[$about:meta])* $key:ident: $value:ty,)*) => {
        #[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
        #[serde(deny_unknown_fields)]
        pub struct Fault {
            #[serde(rename = "do")]
            pub kind: FaultKind,
            $($(#[$about])* #[serde(skip_serializing_if = "Option::is_none")]
            pub $key: Option<$value>,)*
        }

        impl Fault {
            /// With no other key.
            pub(crate) fn new(kind: FaultKind) -> Self {
                Self { kind, $($key: None,)* }
            }
        }
    };
}

fault! {
    /// When it happens, once.
    at: Drawn<Time>,
    /// It happens again and again, at random times with this mean gap.
    every: Time,
    /// It happens when a thread is about to make this syscall, or the last of these two or three in a row.
    before_call: Located<Words>,
    /// The same, when the call has blocked and is about to go on.
    woken_in: Located<Words>,
    /// The same, when the call is over.
    after_call: Located<Words>,
    /// It happens when a line of output matches this regular expression.
    on_output: Located<String>,
    /// The hosts whose calls or lines set it off. By default each of `hosts` sets off its own.
    #[serde(default, deserialize_with = "super::words::hosts")]
    #[schemars(with = "Option<serde_json::Value>")]
    on_hosts: Located<Words>,
    /// Only at this pass of the call site, or this matching line, on each host. At each by default.
    nth: NonZeroU64,
    /// With `on_output`: this long after the line.
    delay: Drawn<Time>,
    /// With `every`, a call or a line: only within this range of times.
    between: Drawn<Time>,
    /// It is undone after this long. Otherwise it lasts.
    #[serde(rename = "for")]
    lasts: Drawn<Time>,
    /// Whether a sweep or a hunt fails if it strikes in no seed. True by default.
    must_strike: bool,
    /// Hosts, groups, ranges such as `peer0..peer9`, patterns such as `peer1*`, or `{ region: asia }`. All by default.
    #[serde(default, deserialize_with = "super::words::hosts")]
    #[schemars(with = "Option<serde_json::Value>")]
    hosts: Located<Words>,
    /// Only this many of the hosts, or this share of them, chosen anew each time.
    pick: Pick,
    /// The other side of a partition, or the other end of the packets. All other hosts by default.
    #[serde(default, deserialize_with = "super::words::hosts")]
    #[schemars(with = "Option<serde_json::Value>")]
    peers: Located<Words>,
    /// A partition drops only what `hosts` send.
    one_way: bool,
    /// Only what `hosts` receive, or only what they send.
    direction: Direction,
    /// Only traffic that has one of these ports at either end: `2380`, or `[53, 8000..8010]`.
    ports: Located<Words>,
    /// Only one of the TCP connections that are open then. The oldest is 1, and the count goes round.
    connection: Drawn<Count>,
    /// Only these files, and those below these directories. A `*` stands for any text.
    files: Located<Words>,
    /// An `io_error` or a `failed_sync` fails only this share of the calls: `5%`.
    share: Drawn<Fraction>,
    /// Where in its file the damage begins.
    offset: u64,
    /// Decides which file is damaged and where, which calls fail, the order of a ring, a skew, or whom a call or a line picks. Drawn from the seed by default.
    draw: Drawn<Count>,
    /// How many a short read or write moves, or how many of a file are corrupted or cut off.
    bytes: NonZeroU32,
    /// The limit on a process's memory: `256 MiB`.
    size: Drawn<Size>,
    latency: Drawn<Time>,
    jitter: Drawn<Time>,
    bandwidth: Drawn<Bandwidth>,
    /// In place of `hosts`: the ids or labels of the two nodes of an edge that has a bandwidth.
    edge: Located<Words>,
    bandwidth_up: Drawn<Bandwidth>,
    bandwidth_down: Drawn<Bandwidth>,
    loss: Drawn<Fraction>,
    duplication: Drawn<Fraction>,
    reordering: Drawn<Fraction>,
    /// A program's file name, or its place in the host's list, from 0. By default all, or the one
    /// that sets the fault off.
    process: Located<String>,
    /// The hosts come back from the power cut with other addresses, which DNS then gives.
    new_address: bool,
    /// The NAT, or group of NATs, that the hosts move behind. None by default.
    behind: Located<Words>,
    /// How long a host that moves, or gets a new address, has no link.
    gap: Drawn<Time>,
    /// SIGKILL by default, and SIGTERM for a graceful restart.
    signal: Signal,
    /// How long a process may take to end in answer to the signal. A later end is its own doing.
    grace: Time,
    /// The version that an upgrade leads to, or `original`.
    to: Located<String>,
    /// Only in an order for an upgrade: how long each host may take to be ready again.
    timeout: Time,
    /// How far the clock jumps: `-30s`.
    by: Drawn<Signed<Time>>,
    /// How much too fast the clock runs: `-200ppm`.
    rate: Drawn<Signed<Fraction>>,
    /// The speed of a throttled host: `200 MHz`.
    cpu_speed: Drawn<Frequency>,
    /// For churn: how long a host stays.
    online: Box<Spread<Time>>,
    /// For churn: how long it is then away. For ever by default.
    offline: Box<Spread<Time>>,
    /// For churn: `crash`, which is the default, or `stop`, or both with their shares.
    leave: Choice<crate::population::churn::Leave>,
    /// For churn: the share of returns at which a host has another address and a new disk.
    new_identity: Fraction,
}

impl Fault {
    /// The keys that are set, as they are written.
    /// Whether seeds differ in its times, its victims or its values.
    pub(crate) fn is_drawn(&self) -> bool {
        const WITHOUT_DRAWS: [&str; 7] =
            ["hosts", "peers", "on_hosts", "on_output", "process", "to", "between"];
        let written = serde_json::to_value(self).unwrap_or_default();
        let is_range = |(key, value): (&String, &serde_json::Value)| {
            !WITHOUT_DRAWS.contains(&key.as_str())
                && value.as_str().is_some_and(|text| text.contains(".."))
        };
        self.every.is_some()
            || self.pick.is_some()
            || self.names_region()
            || written.as_object().into_iter().flatten().any(is_range)
    }

    pub(crate) fn keys(&self) -> Vec<String> {
        let value = serde_json::to_value(self).unwrap_or_default();
        value.as_object().map(|map| map.keys().cloned().collect()).unwrap_or_default()
    }
}

/// One line that a scenario's `faults` list accepts.
impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&serde_json::to_string(self).map_err(|_| fmt::Error)?)
    }
}

impl FaultKind {
    /// Returns what a scenario writes after `do`.
    pub fn name(self) -> String {
        serde_json::json!(self).as_str().unwrap_or_default().into()
    }
}
