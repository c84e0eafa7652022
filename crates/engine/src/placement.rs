//! Which hosts get a real process of their own, and which are packed together into one.
//!
//! Hosts that run the same programs are of one kind, and a kind is packed whole or not at all. Any
//! worker may run a pack, but only one at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use tidelock_protocol::HostId;
use tidelock_protocol::counted::Metering;
use tidelock_protocol::home::Home;
use tidelock_protocol::mailbox::{Doorbell, Obstacle, Processes};
use tidelock_protocol::world::{HostPlan, World};

use crate::attempted::Abort;
use crate::{Change, Options, machine};

/// A small program has some 35 mappings, and a real process may have only `vm.max_map_count`.
const MAPPINGS_PER_PROCESS: u64 = 50;
/// Packing a kind that is rarer than one host in so many gains less than a restart might cost.
const MAX_RARITY: usize = 100;
/// The hosts of a pack can't run in parallel. So with several workers, a kind is packed only if it
/// has this many hosts for each, which evens out the packs' loads. That leaves out servers, which
/// are few and busy.
const MIN_HOSTS_PER_WORKER: usize = 64;

/// With more packs than workers, a worker that has finished with one finds another that is free.
const SHARES_PER_WORKER: usize = 3;
/// Smaller packs than this would spare few switches.
const MIN_HOSTS_PER_SHARE: usize = 48;

/// What attempts have shown about packing a scenario.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackLimits {
    /// The kinds of host that need real processes.
    unpackable: BTreeSet<HostKind>,
    /// How many simulated processes one pack may hold, if the usual number was too many.
    max_processes: Option<usize>,
    /// The cause may well be the machine's, so it is not kept for other runs.
    #[serde(skip)]
    is_off: bool,
    /// So many hosts keep real processes, and so need no confirmation.
    #[serde(skip)]
    pub spared_hosts: usize,
    /// So does this one, whatever its kind.
    #[serde(skip)]
    pub real_host: Option<HostId>,
}

/// The paths of the programs that a host runs.
pub type HostKind = BTreeSet<String>;

/// Why an attempt with packs has been given up.
#[derive(Debug)]
pub enum PackFailure {
    Host {
        kind: HostKind,
        obstacle: Obstacle,
        pack_processes: usize,
    },
    /// Nothing confirms an error, and any neighbour's wild pointer may have caused it.
    NoResult,
}

impl PackFailure {
    /// Whether it says something of the programs, and not only of this machine at this moment.
    pub fn is_lasting(&self) -> bool {
        matches!(self, Self::Host { obstacle, .. } if *obstacle != Obstacle::ReceivesTooMuch)
    }
}

impl fmt::Display for PackFailure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self::Host { kind, obstacle, .. } = self else {
            return write!(f, "it had no result while it was packed");
        };
        let programs = Vec::from_iter(kind.iter().map(String::as_str)).join(" and ");
        write!(f, "a host that runs {programs} can't stay packed: {}", obstacle.text())
    }
}

impl PackLimits {
    pub fn exclude(&mut self, kinds: BTreeSet<HostKind>) {
        self.unpackable.extend(kinds);
    }

    /// Adds what an attempt has found, after which all that can be packed is.
    pub fn take_over(&mut self, found: &Self) {
        self.exclude(found.unpackable.clone());
        self.spared_hosts = 0;
    }

    /// Whether both keep the same kinds out of packs, and have packs of the same size.
    pub fn is_like(&self, other: &Self) -> bool {
        (&self.unpackable, self.max_processes) == (&other.unpackable, other.max_processes)
    }

    /// Afterwards the same failure can't happen again.
    pub fn learn(&mut self, failure: &PackFailure) {
        match failure {
            PackFailure::Host {
                obstacle: Obstacle::PackIsFull,
                pack_processes: many @ 2..,
                ..
            } => {
                self.max_processes = Some(many / 2);
            }
            PackFailure::Host { kind, .. } => _ = self.unpackable.insert(kind.clone()),
            PackFailure::NoResult => self.is_off = true,
        }
    }

    /// Returns the limits that follow from these `unpackable` hosts, if most hosts would still be packed.
    pub(crate) fn if_most_are_packable(
        world: World<'_>,
        options: Options,
        unpackable: &[HostId],
    ) -> Option<Self> {
        let unpackable = unpackable.iter().map(|&host| kind_of(world, host)).collect();
        let limits = Self { unpackable, ..Self::default() };
        let packed_hosts = Placement::new(world, options, Some(&limits)).packed_hosts();
        (2 * packed_hosts > world.host_count()).then_some(limits)
    }
}

pub fn kind_of(world: World<'_>, host: HostId) -> HostKind {
    kind_and_homes(world.plan(host)).0
}

fn kind_and_homes(plan: HostPlan) -> (HostKind, Vec<Home>) {
    plan.processes.into_iter().map(|process| (process.path, process.home)).unzip()
}

pub struct Placement<'a> {
    pub world: World<'a>,
    pub processes: Processes,
    /// By host: the doorbell of its real process.
    doorbells: Vec<Doorbell>,
    unpacked: Vec<HostId>,
    pub packs: Vec<Pack>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Pack {
    /// Hosts are dealt into shares, and each share fills as few packs as it can.
    share: usize,
    hosts: Vec<HostId>,
    homes: BTreeSet<usize>,
}

impl Pack {
    fn processes(&self) -> usize {
        self.homes.len()
    }
}

impl<'a> Placement<'a> {
    /// With no `limits`, nothing is packed.
    pub fn new(world: World<'a>, options: Options, limits: Option<&PackLimits>) -> Self {
        let Some(limits) = limits.filter(|limits| !limits.is_off) else {
            return Self::with_packs(world, Vec::new());
        };
        let place = |aim| Self::with_packs(world, fill_packs(world, options, limits, aim));
        let quickest = place(Aim::Speed);
        if machine::has_processes_for(quickest.processes.count() as usize) {
            quickest
        } else {
            place(Aim::FewestProcesses)
        }
    }

    pub fn with_packs(world: World<'a>, packs: Vec<Pack>) -> Self {
        let packed: usize = packs.iter().map(|pack| pack.hosts.len()).sum();
        let processes =
            Processes { unpacked: (world.host_count() - packed) as u32, packs: packs.len() as u32 };
        let mut doorbells = vec![None; world.host_count()];
        for (number, pack) in (processes.unpacked..).zip(&packs) {
            pack.hosts
                .iter()
                .for_each(|host| doorbells[host.index()] = Some(processes.doorbell(number)));
        }
        let unpacked = world.hosts().filter(|host| doorbells[host.index()].is_none()).collect();
        let mut own = (0..).map(|number| processes.doorbell(number));
        let doorbells =
            doorbells.into_iter().flat_map(|doorbell| doorbell.or_else(|| own.next())).collect();
        Self { world, processes, doorbells, unpacked, packs }
    }

    pub fn doorbell_of(&self, host: HostId) -> Doorbell {
        self.doorbells[host.index()]
    }

    /// The hosts that begin in the real process with this `number`, if there is one.
    pub fn hosts_of_process(&self, number: usize) -> Option<&[HostId]> {
        match number.checked_sub(self.unpacked.len()) {
            None => Some(&self.unpacked[number..=number]),
            Some(pack) => Some(&self.packs.get(pack)?.hosts),
        }
    }

    /// Returns the number of the host's pack.
    pub fn pack_of(&self, host: HostId) -> Option<usize> {
        self.processes.pack_at(self.doorbell_of(host))
    }

    /// Says that `host`, which is packed, can't stay so.
    pub fn failure(&self, host: HostId, obstacle: Obstacle) -> Abort {
        let pack_processes = self.pack_of(host).map_or(0, |pack| self.packs[pack].processes());
        let kind = kind_of(self.world, host);
        Change::Unpack(PackFailure::Host { kind, obstacle, pack_processes }).into()
    }

    pub fn packed_hosts(&self) -> usize {
        self.doorbells.len() - self.processes.unpacked as usize
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Aim {
    /// Hosts that are rare, or are to be spared, keep real processes.
    Speed,
    FewestProcesses,
}

fn fill_packs(world: World<'_>, options: Options, limits: &PackLimits, aim: Aim) -> Vec<Pack> {
    let mut kinds = BTreeMap::<HostKind, Vec<_>>::new();
    for (host, plan) in world.hosts().map(|host| (host, world.plan(host))) {
        // A host that is to be metered will probably be counted, and would then have to leave its pack.
        if !plan.watches_first_stores
            && limits.real_host != Some(host)
            && (matches!(plan.metering, Metering::OnSuspicion | Metering::Known(None))
                || options.is_disturbed)
        {
            let (kind, homes) = kind_and_homes(plan);
            kinds.entry(kind).or_default().push((host, homes));
        }
    }
    // A disturbed run is a test, and is to pack whatever it can.
    let is_shared_out = options.workers > 1 && !options.is_disturbed;
    let min_hosts = if is_shared_out { MIN_HOSTS_PER_WORKER * options.workers } else { 0 };
    let min_hosts = min_hosts.max(world.host_count() / MAX_RARITY);
    kinds.retain(|kind, _| !limits.unpackable.contains(kind));
    if aim == Aim::Speed {
        kinds.retain(|_, hosts| hosts.len() >= min_hosts);
        spare_busiest(&mut kinds, world.host_count(), limits.spared_hosts);
    }

    let usual = (machine::max_mappings() / MAPPINGS_PER_PROCESS) as usize;
    let max_processes = limits.max_processes.unwrap_or(usual).min(Home::COUNT);
    let most_shares = if options.workers > 1 { SHARES_PER_WORKER * options.workers } else { 1 };
    let packed: usize = kinds.values().map(Vec::len).sum();
    let shares = (packed / MIN_HOSTS_PER_SHARE).clamp(options.workers, most_shares);
    let mut packs = Vec::new();
    for hosts in kinds.values() {
        let small = hosts.iter().enumerate().filter(|(_, (_, homes))| homes.len() <= max_processes);
        for (place, (host, homes)) in small {
            // Neighbours are dealt to different packs, since the busiest often come first.
            let pack = pack_with_room(&mut packs, place % shares, homes, max_processes);
            pack.hosts.push(*host);
            pack.homes.extend(homes.iter().map(|home| home.index()));
        }
    }
    packs
}

/// Takes hosts out of the `kinds` until so many of all the `hosts` are `spared`. A host's confirmation costs what its
/// traffic does, and the busiest are usually the first of the rarest kind.
fn spare_busiest<T>(kinds: &mut BTreeMap<HostKind, Vec<T>>, hosts: usize, spared: usize) {
    let mut kinds = Vec::from_iter(kinds.values_mut());
    kinds.sort_by_key(|members| members.len());
    let packed: usize = kinds.iter().map(|members| members.len()).sum();
    let mut left = spared.saturating_sub(hosts - packed);
    for members in kinds {
        left -= members.drain(..left.min(members.len())).len();
    }
}

fn pack_with_room<'a>(
    packs: &'a mut Vec<Pack>,
    share: usize,
    homes: &[Home],
    max_processes: usize,
) -> &'a mut Pack {
    let has_room = |pack: &Pack| {
        pack.share == share
            && pack.processes() + homes.len() <= max_processes
            && homes.iter().all(|home| !pack.homes.contains(&home.index()))
    };
    let place = packs.iter().position(has_room).unwrap_or_else(|| {
        packs.push(Pack { share, hosts: Vec::new(), homes: BTreeSet::new() });
        packs.len() - 1
    });
    &mut packs[place]
}
