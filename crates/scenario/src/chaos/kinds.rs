//! The kinds of failure: how often chaos draws each, and which faults it is made of.

use std::ops::Range;

use tidelock_protocol::random::Random;
use tidelock_protocol::world::chaos::Aim;
use tidelock_protocol::world::network::Place;
use tidelock_protocol::world::strike::{Direction, Files, Flows, Peers};
use tidelock_protocol::world::{Chance, Damage, DiskFault, HostFault, Impairment};
use tidelock_protocol::{HostId, Span};

use super::sets::Runs;
use super::{Bounds, log_uniform, pick};
use crate::Edition;
use crate::document::{FaultKind, Preset, Signal};
use crate::faults::ring::{self, Ring};
use crate::faults::{hold, usual_grace};

const MIN_JUMP: Span = Span::from_millis(2);
/// In parts per billion. A bad crystal is off by 100 ppm, and a clock that is being slewed by 5%.
const SKEW: Range<u64> = 100_000..50_000_000;
/// A slow link or disk adds between these shares of the longest outage.
const SLOWNESS_SHARE: Range<u64> = 8..1000;
/// A lossy link drops one packet in so many.
const PACKETS_PER_LOSS: Range<u64> = 2..50;
/// A flaky disk fails one call in so many.
const CALLS_PER_ERROR: Range<u64> = 2..32;
/// A larger ring is shuffled in so many stretches.
const RING_STRETCHES: usize = 32;
/// A throttled processor is so many times slower.
const SLOWDOWN: Range<u64> = 2..50;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Kill,
    PowerCut,
    Restart,
    Pause,
    Throttle,
    Partition,
    Clog,
    BadLink,
    Reset,
    NoNames,
    DiskError,
    SlowDisk,
    HungDisk,
    Clock,
    Damage,
    Wipe,
    OutOfMemory,
    Ring,
    ReadOnlyDisk,
    FlakyDisk,
    SlowReads,
    NewAddress,
}

pub(super) struct Traits {
    pub kind: Kind,
    pub preset: Preset,
    /// The kind is left out if `without` names all of these.
    pub written_as: &'static [FaultKind],
    /// Its weight as the failure of a round.
    pub weight: Weight,
    /// Its weight as a second fault of the same victim.
    pub weight_as_second: u64,
    /// Its weight as a [long outage](super::outages). Kinds that leave the victim its memory have the most.
    pub weight_as_long: u64,
    /// Its weight as a failure [during a recovery](super::recoveries).
    pub weight_in_start: u64,
}

#[derive(Clone, Copy)]
pub(super) enum Weight {
    InEverySeed(u64),
    /// A round of one kind is lost to the others, so the kinds that find less get seeds of their own.
    InSomeSeeds(u64),
    /// Only a few seeds have the kinds that vary another kind, and then have them all.
    Seldom(u64),
}

#[rustfmt::skip]
pub(super) const KINDS: [Traits; 22] = {
    use FaultKind as F;
    use Weight::*;
    const fn row(kind: Kind, preset: Preset, written_as: &'static [F], weight: Weight, weight_as_second: u64, weight_as_long: u64, weight_in_start: u64) -> Traits {
        Traits { kind, preset, written_as, weight, weight_as_second, weight_as_long, weight_in_start }
    }
    [
        row(Kind::Kill,         Preset::Crashes,  &[F::Kill],                                InEverySeed(3),  0, 2, 6),
        row(Kind::PowerCut,     Preset::Crashes,  &[F::Crash],                               InEverySeed(5),  0, 2, 8),
        row(Kind::Restart,      Preset::Restarts, &[F::Restart],                             InSomeSeeds(6),  0, 2, 1),
        row(Kind::Pause,        Preset::Pauses,   &[F::Pause],                               InEverySeed(2),  0, 3, 1),
        row(Kind::Throttle,     Preset::Pauses,   &[F::Throttle],                            InSomeSeeds(1),  2, 0, 0),
        row(Kind::Partition,    Preset::Network,  &[F::Firewall],                            InEverySeed(6),  2, 5, 1),
        row(Kind::Clog,         Preset::Network,  &[F::Hold],                                InSomeSeeds(4),  3, 4, 0),
        row(Kind::BadLink,      Preset::Network,  &[F::Link],                                InSomeSeeds(2),  3, 0, 0),
        row(Kind::Reset,        Preset::Network,  &[F::Reset],                               InSomeSeeds(2),  3, 0, 1),
        row(Kind::NoNames,      Preset::Network,  &[F::DnsFailure],                          InSomeSeeds(1),  1, 0, 0),
        row(Kind::DiskError,    Preset::Disks,    &[F::DiskFull, F::IoError, F::FailedSync], InEverySeed(2),  0, 1, 3),
        row(Kind::SlowDisk,     Preset::Disks,    &[F::SlowDisk],                            InSomeSeeds(1),  2, 0, 0),
        row(Kind::HungDisk,     Preset::Disks,    &[F::HungDisk],                            InSomeSeeds(6),  1, 2, 0),
        row(Kind::Clock,        Preset::Clocks,   &[F::ClockJump, F::ClockSkew],             InSomeSeeds(1),  2, 0, 0),
        row(Kind::Damage,       Preset::Damage,   &[F::Corrupt, F::Truncate, F::LoseFile],   InEverySeed(12), 0, 3, 3),
        row(Kind::Wipe,         Preset::Wipes,    &[F::Wipe],                                InEverySeed(12), 0, 3, 2),
        row(Kind::OutOfMemory,  Preset::Memory,   &[F::OomKill],                             InEverySeed(4),  0, 3, 3),
        row(Kind::Ring,         Preset::Network,  &[F::Ring],                                Seldom(3),       0, 1, 0),
        row(Kind::ReadOnlyDisk, Preset::Disks,    &[F::ReadOnlyDisk],                        Seldom(1),       0, 0, 1),
        row(Kind::FlakyDisk,    Preset::Disks,    &[F::IoError, F::FailedSync],              Seldom(2),       0, 0, 1),
        row(Kind::SlowReads,    Preset::Disks,    &[F::SlowDisk, F::HungDisk],               Seldom(1),       1, 0, 1),
        row(Kind::NewAddress,   Preset::Roaming,  &[F::NewAddress],                          InEverySeed(4),  2, 0, 1),
    ]
};

/// The kinds that the scenario permits, and that can have an effect on these `members`.
pub(super) fn possible<'a>(
    bounds: &'a Bounds<'_>,
    members: &'a [HostId],
) -> impl Iterator<Item = &'static Traits> + Clone {
    let has_effect = |traits: &Traits| match traits {
        Traits { kind: Kind::Ring, .. } => members.len() >= ring::MIN_HOSTS,
        Traits { preset: Preset::Network, .. } => bounds.hosts.all.len() > 1,
        Traits { kind: Kind::Throttle, .. } => bounds.counted_speed(members).is_some(),
        _ => true,
    };
    KINDS.iter().filter(move |traits| bounds.permits(traits.kind) && has_effect(traits))
}

/// Whom a failure strikes.
#[derive(Clone, Copy)]
pub(super) struct Target<'a> {
    pub bounds: &'a Bounds<'a>,
    /// The hosts that share one `at_most`.
    pub members: &'a [HostId],
    /// Those of them that may fail now, in order of id.
    pub victims: &'a [HostId],
    /// The one of those that is to carry the faults out.
    pub victim: HostId,
    /// A fault of the network cuts the victim off from all its fellows, and not just from some or in one connection.
    pub is_total: bool,
}

impl Kind {
    /// Whether the harm stays when the failure is over, for as long as the system takes to mend it.
    pub(super) fn loses_data(self) -> bool {
        matches!(self, Self::Damage | Self::Wipe)
    }

    /// Whether a short failure of this kind is no more than the delays that every host has.
    pub(super) fn only_delays(self) -> bool {
        use Kind::*;
        matches!(self, Clog | BadLink | SlowDisk | HungDisk | SlowReads | Throttle)
    }

    /// Whether a process usually starts again after it.
    pub(super) fn restarts(self) -> bool {
        use Kind::*;
        matches!(self, Kill | PowerCut | Restart | DiskError | Damage | Wipe | OutOfMemory)
    }

    /// The kind of fault that it can't do without, besides one that it is written as. Linux makes a disk
    /// read-only only after an error.
    pub(super) fn needs(self) -> Option<FaultKind> {
        match self {
            Self::Ring => Some(FaultKind::Firewall),
            Self::ReadOnlyDisk => Some(FaultKind::IoError),
            Self::SlowReads => Some(FaultKind::Evict),
            _ => None,
        }
    }

    /// Whether it can last to the end of the run.
    pub(super) fn can_stay(self) -> bool {
        use Kind::*;
        matches!(self, Kill | PowerCut | Pause | Partition | BadLink | SlowDisk | HungDisk)
    }

    /// Where it strikes, if the seed would aim a failure at `usual`.
    pub(super) fn aim(self, usual: Aim, random: &mut Random) -> Aim {
        match self {
            Self::DiskError | Self::ReadOnlyDisk | Self::FlakyDisk => {
                pick(random, &[Aim::Storage, usual])
            }
            Self::Ring => Aim::Once,
            Self::Partition | Self::Pause | Self::Clog => pick(random, &[Aim::Once, usual]),
            _ if self.only_delays() || self == Self::NoNames => Aim::Once,
            _ => usual,
        }
    }

    /// What one strike does, in a round with this `outage`.
    pub(super) fn faults(
        self,
        target: Target,
        outage: Span,
        random: &mut Random,
    ) -> Vec<HostFault> {
        let Bounds { longest_outage, fragile_files, .. } = *target.bounds;
        let (process, files) = (HostFault::ANY_PROCESS, Files::ALL);
        let slowness = |random: &mut Random| {
            let Range { start, end } = SLOWNESS_SHARE;
            log_uniform(random, longest_outage / end, longest_outage / start)
        };
        match self {
            Self::Kill => {
                let signal = Signal::KILL;
                vec![HostFault::Kill { process, signal: signal.0, grace: usual_grace(signal) }]
            }
            Self::PowerCut if random.below(2) == 0 => vec![HostFault::Crash],
            Self::PowerCut => vec![HostFault::Disk(DiskFault::TornWrites), HostFault::Crash],
            Self::Restart => {
                // A short grace ends in a kill, which the scenario may have ruled out.
                let grace = if target.bounds.permits(Self::Kill) { outage } else { longest_outage };
                vec![HostFault::GracefulRestart { process, signal: Signal::TERM.0, grace }]
            }
            Self::Pause => vec![HostFault::Pause { process }],
            Self::Throttle => {
                let slowdown = random.log_uniform(SLOWDOWN.start, SLOWDOWN.end);
                let speed = target.bounds.counted_speed(target.members).unwrap_or(0);
                vec![HostFault::Throttle { cpu_speed: speed.div_ceil(slowdown) }]
            }
            Self::Partition => target.for_some_peers(random, |peers, direction| {
                HostFault::Firewall { peers, direction, flows: Flows::ALL }
            }),
            Self::Clog => {
                let flows =
                    if target.is_total { Flows::ALL } else { one_connection_or_all(random) };
                let traffic =
                    target.for_some_peers(random, |peers, direction| (peers, direction, flows));
                traffic.into_iter().flat_map(hold).collect()
            }
            Self::BadLink => {
                let latency = slowness(random);
                let one_in = random.log_uniform(PACKETS_PER_LOSS.start, PACKETS_PER_LOSS.end);
                let (loss, sound) =
                    (Chance(Chance::ALWAYS.0 / one_in as u32), Impairment::default());
                let slow = Impairment { latency, ..sound };
                let wild = Impairment {
                    jitter: latency,
                    loss,
                    duplication: loss,
                    reordering: loss,
                    ..slow
                };
                let by = pick(random, &[slow, Impairment { loss, ..sound }, wild]);
                target.for_some_peers(random, |peers, direction| HostFault::Impair {
                    peers,
                    direction,
                    flows: Flows::ALL,
                    by,
                })
            }
            Self::Reset => {
                let flows = one_connection_or_all(random);
                vec![HostFault::Reset { peers: Peers::ALL, flows }]
            }
            Self::NoNames => vec![HostFault::DnsFailure],
            Self::DiskError => {
                let errors = [DiskFault::Full, DiskFault::IoError, DiskFault::FailedSync];
                with_repair(HostFault::Disk(pick(random, &errors)))
            }
            Self::ReadOnlyDisk => with_repair(HostFault::Disk(DiskFault::ReadOnly)),
            Self::FlakyDisk => {
                let fault = pick(random, &[DiskFault::IoError, DiskFault::FailedSync]);
                let one_in = random.log_uniform(CALLS_PER_ERROR.start, CALLS_PER_ERROR.end);
                let share = Chance(Chance::ALWAYS.0 / one_in as u32);
                with_repair(HostFault::FlakyDisk { fault, files, share, draw: 0 })
            }
            Self::SlowReads => {
                let kind = pick(random, &[Self::SlowDisk, Self::HungDisk]);
                [vec![HostFault::Evict], kind.faults(target, outage, random)].concat()
            }
            Self::Ring => {
                let Bounds { hosts, edition, .. } = *target.bounds;
                let stretches =
                    if edition > Edition::UntilFormat11 { RING_STRETCHES } else { usize::MAX };
                Ring::in_stretches(hosts, target.members, random.draw(), stretches)
                    .firewalls(hosts, target.victim)
            }
            Self::SlowDisk => vec![HostFault::SlowDisk { latency: slowness(random), files }],
            Self::HungDisk => vec![HostFault::HungDisk { files }],
            Self::Clock => vec![wrong_clock(longest_outage, random)],
            Self::Damage => {
                // Most programs read their files only when they start.
                let stop = pick(random, &[Some(Self::Kill), Some(Self::PowerCut), None]);
                let stop = stop.filter(|&kind| target.bounds.permits(kind));
                let mut faults =
                    stop.map_or(Vec::new(), |kind| kind.faults(target, outage, random));
                let damage = pick(
                    random,
                    &[Damage::Corrupt, Damage::Corrupt, Damage::Truncate, Damage::Lose],
                );
                faults.push(HostFault::Damage {
                    damage,
                    files: fragile_files,
                    draw: 0,
                    offset: None,
                    bytes: None,
                });
                faults
            }
            Self::Wipe => vec![HostFault::Wipe { files: fragile_files }],
            Self::NewAddress => vec![HostFault::Roam { to: Place::Same, gap: Span::ZERO }],
            Self::OutOfMemory => vec![HostFault::OomKill { process }],
        }
    }
}

fn with_repair(error: HostFault) -> Vec<HostFault> {
    // No damage may outlast the round: neither a program that refuses all work for good, nor a page
    // that only the cache has.
    let mut faults = vec![error];
    faults.extend(
        (error.disk_fault() == Some(DiskFault::FailedSync)).then_some(HostFault::DropCache),
    );
    faults.push(HostFault::Repair);
    faults
}

fn wrong_clock(longest_jump: Span, random: &mut Random) -> HostFault {
    let sign = pick(random, &[-1, 1]);
    if random.below(2) == 0 {
        let by = log_uniform(random, MIN_JUMP, longest_jump);
        return HostFault::ClockJump { by_ns: sign * by.as_nanos() as i64 };
    }
    HostFault::ClockSkew {
        parts_per_billion: sign * random.log_uniform(SKEW.start, SKEW.end) as i64,
    }
}

fn one_connection_or_all(random: &mut Random) -> Flows {
    Flows { connection: pick(random, &[None, Some(1)]), ..Flows::ALL }
}

impl Target<'_> {
    /// Draws a part of the network, and gives a fault for each run of ids in it. Each victim carries
    /// out its own, so they can be aimed like any other failure.
    fn for_some_peers<T>(
        self,
        random: &mut Random,
        fault: impl Fn(Peers, Direction) -> T,
    ) -> Vec<T> {
        let (everyone, victims) = (Runs::all(self.bounds.hosts.all.len()), Runs::of(self.victims));
        let fellows = Runs::of(self.members).without(&victims);
        let peers = match random.below(8) {
            // The victims still reach each other.
            0..2 => everyone.without(&victims),
            // Clients still reach them.
            2..5 => fellows,
            // The rest of the group reaches both sides, as a bridge.
            5..7 if self.is_total => fellows,
            5..7 if !fellows.is_empty() => {
                let count = random.log_uniform(1, (fellows.len() / 2).max(1));
                fellows.part(random.below(fellows.len() - count + 1), count)
            }
            _ => Runs::default(),
        };
        let ways = [Direction::Both, Direction::Both, Direction::In, Direction::Out];
        let direction = pick(random, &ways);
        if peers.is_empty() || peers.len() == everyone.len() {
            return vec![fault(Peers::ALL, direction)];
        }
        peers
            .0
            .into_iter()
            .map(|run| fault(Peers { first: run.start, end: run.end }, direction))
            .collect()
    }
}
