//! Which hosts are metered, to learn whether they must be counted (`kernel/src/run/meter.rs`), and which have
//! their first stores watched (`shim/src/first_stores.rs`).
//!
//! [`Hints`] only spare a run from beginning again, so a wrong one costs time and changes no result. They are kept
//! in the user's cache, for the scenario's later runs. Onsets are what a run has found, for its replays.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};

use serde::{Deserialize, Serialize};
use tidelock_engine::{HostKind, Options, kind_of};
use tidelock_protocol::Instant;
use tidelock_protocol::counted::{Metering, Onset, WORK_PERIOD, start_of_period};
use tidelock_protocol::world::World;
use tidelock_trace::{HostSummary, Settings};

use crate::memo_file::MemoFile;

/// Metering slows a host, so a hint is dropped after so many runs in a row in which no such host was counted.
const MAX_IDLE_RUNS: u32 = 16;
/// Under `--disturb`, one host in so many is metered throughout.
const HOSTS_A_DISTURBANCE: u64 = 4;

/// Once a run has begun again for so many kinds of host, it guesses that all need the same.
const MAX_KINDS_ONE_BY_ONE: usize = 3;

#[derive(Default)]
pub struct Hints {
    metered: BTreeMap<HostKind, Hint>,
    watched: BTreeSet<HostKind>,
    /// Whether a client has been written to by a host that it hadn't written to.
    pub(crate) has_strangers: bool,
    /// That of the present scenario.
    file: MemoFile,
    /// Whether the file has hints, or has had some.
    is_on_file: bool,
}

/// What the file holds: the kinds that are metered, those that are watched, and whether there are strangers.
type Memo = (Vec<(HostKind, Hint)>, BTreeSet<HostKind>, bool);

/// What is done for all hosts, in place of beginning again for each of many kinds.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Blanket {
    watches: bool,
    metered_from: Option<Instant>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Hint {
    from: Instant,
    /// The one host that has needed it. Once a second has, it goes for all that run the same programs.
    only: Option<String>,
    idle_runs: u32,
}

impl Hints {
    /// Adds the hints of `file`, which also gets all that is learnt from now on.
    pub(crate) fn recall(&mut self, file: MemoFile) {
        if file == self.file {
            return;
        }
        let memo: Option<Memo> = file.read();
        (self.file, self.is_on_file) = (file, memo.is_some());
        let (metered, watched, has_strangers) = memo.unwrap_or_default();
        self.has_strangers = has_strangers;
        self.metered.extend(metered);
        self.watched.extend(watched);
    }

    fn keep(&mut self) {
        self.file.write(&(Vec::from_iter(&self.metered), &self.watched, self.has_strangers));
        self.is_on_file = true;
    }

    /// No later run of the scenario bets on peers.
    pub(crate) fn expect_strangers(&mut self) {
        self.has_strangers = true;
        self.keep();
    }

    /// Returns what is guessed for all hosts, if these are the hints that one run's attempts have shown.
    pub(crate) fn blanket(&self) -> Blanket {
        let first = self.metered.values().map(|hint| hint.from).min();
        Blanket {
            watches: self.watched.len() >= MAX_KINDS_ONE_BY_ONE,
            metered_from: first.filter(|_| self.metered.len() >= MAX_KINDS_ONE_BY_ONE),
        }
    }

    /// Keeps only the `proved` ones, in the cache too.
    pub(crate) fn reduce_to(&mut self, proved: &Self) {
        (self.metered, self.watched) = (proved.metered.clone(), proved.watched.clone());
        if self.is_on_file {
            self.keep();
        }
    }

    /// Returns the table of `world` with these hints, the `blanket`, and the hints that follow from the settings of the
    /// `original` of a replay. Returns `None` if there are none.
    pub fn mark(
        &self,
        world: World<'_>,
        original: Option<&Settings>,
        blanket: Blanket,
        Options { is_disturbed, runs_code_in_place, .. }: Options,
    ) -> Option<Vec<u8>> {
        let original =
            original.filter(|found| !found.counted.is_empty() || !found.watched.is_empty());
        let is_empty =
            self.metered.is_empty() && self.watched.is_empty() && blanket == Blanket::default();
        if original.is_none() && !is_disturbed && is_empty {
            return None;
        }
        let random = RandomState::new();
        Some(world.with_plans(|host, plan| {
            let kind = kind_of(world, host);
            plan.watches_first_stores = blanket.watches
                || self.watched.contains(&kind)
                || original.is_some_and(|found| found.watched.contains(&host.0));
            let is_for_host =
                |hint: &&Hint| hint.only.as_ref().is_none_or(|name| *name == plan.name);
            let hint = self.metered.get(&kind).filter(is_for_host);
            let onset = original.and_then(|found| found.counted.get(&host.0));
            let is_drawn =
                is_disturbed && random.hash_one(host.0).is_multiple_of(HOSTS_A_DISTURBANCE);
            let starts = [
                hint.map(|hint| hint.from),
                blanket.metered_from,
                onset.map(|onset| start_of_period(onset.at, WORK_PERIOD)),
                is_drawn.then_some(Instant::ZERO),
            ];
            if let Some(start) = starts.into_iter().flatten().min().filter(|_| !runs_code_in_place)
            {
                plan.metering = Metering::From(start);
            }
        }))
    }

    /// The host with this `name` should have been metered `from` that time. It is from now on.
    pub fn learn(&mut self, world: World<'_>, name: &str, from: Instant) {
        self.add_metered(world, name, from);
        self.keep();
    }

    fn add_metered(&mut self, world: World<'_>, name: &str, from: Instant) {
        let kind = kind_of(world, world.resolve(name).expect("the engine has named a host"));
        let hint = self.metered.entry(kind).or_insert(Hint {
            from,
            only: Some(name.into()),
            idle_runs: 0,
        });
        hint.only.take_if(|only| only != name);
        (hint.from, hint.idle_runs) = (hint.from.min(from), 0);
    }

    /// The host with this `name` should have been watched. It is from now on, as are all that run the same programs.
    pub fn watch(&mut self, world: World<'_>, name: &str) {
        self.watched
            .insert(kind_of(world, world.resolve(name).expect("the engine has named a host")));
        self.keep();
    }

    /// A run of `world` has ended with these `hosts`, under a blanket that has hidden which of them needed it.
    pub(crate) fn learn_from_all(&mut self, world: World<'_>, hosts: &[HostSummary]) {
        for (host, summary) in world.hosts().zip(hosts) {
            if summary.needs_first_stores {
                self.watched.insert(kind_of(world, host));
            }
            if let Some(counted) = &summary.counted {
                let from = start_of_period(counted.onset.at, WORK_PERIOD);
                self.add_metered(world, world.name(host), from);
            }
        }
        self.keep();
    }

    /// A run of `world` has ended with these `hosts`.
    pub fn age(&mut self, world: World<'_>, hosts: &[HostSummary]) {
        if self.metered.is_empty() {
            return;
        }
        for hint in self.metered.values_mut() {
            hint.idle_runs = hint.idle_runs.saturating_add(1);
        }
        for host in world.hosts().filter(|host| hosts[host.index()].counted.is_some()) {
            if let Some(hint) = self.metered.get_mut(&kind_of(world, host)) {
                hint.idle_runs = 0;
            }
        }
        self.metered.retain(|_, hint| hint.idle_runs <= MAX_IDLE_RUNS);
        if self.is_on_file {
            self.keep();
        }
    }
}

/// Where each host, by its number, began to be counted.
pub fn onsets_among(hosts: &[HostSummary]) -> BTreeMap<u32, Onset> {
    (0..).zip(hosts).filter_map(|(id, host)| Some((id, host.counted.as_ref()?.onset))).collect()
}

/// The numbers of the hosts that had to be watched.
pub fn watched_among(hosts: &[HostSummary]) -> BTreeSet<u32> {
    (0..).zip(hosts).filter_map(|(id, host)| host.needs_first_stores.then_some(id)).collect()
}

/// The table of `world`, in which each host knows from the start what a run with these `settings` has found.
pub fn with_findings(world: World<'_>, settings: &Settings) -> Vec<u8> {
    world.with_plans(|host, plan| {
        plan.metering = Metering::Known(settings.counted.get(&host.0).copied());
        plan.watches_first_stores = settings.watched.contains(&host.0);
    })
}
