//! A *fork* makes a run another seed's until some time, so that many seeds can share one start. What that
//! seed has drawn for later is drawn again from the run's own, given that it has not happened yet.

use std::fmt;
use std::ops::Not;
use std::str::FromStr;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidelock_protocol::random::Random;
use tidelock_protocol::world::{Conditions, ForkPlan, Reseed};
use tidelock_protocol::{HostId, Instant};

use crate::document::units::{Drawn, Time};
use crate::document::{Branch, Fault, FaultKind, Located};
use crate::error::Result;
use crate::faults::{self, Splice, Timelines};
use crate::{Scenario, resolve};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Fork {
    /// Until this time, the run is the same for all seeds.
    pub(crate) at: Time,
    /// The seed whose run that is.
    pub(crate) seed: u64,
    /// `{seed}` is each run's own. The processes that have it start no sooner than the fork.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub(crate) own_seed: bool,
    /// The same for `{pick:…}`.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub(crate) own_picks: bool,
    /// From the fork on, each run draws the hosts that chaos may wipe or damage.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub(crate) own_victims: bool,
}

/// What `--fork-at` takes.
#[derive(Clone, Copy, Debug)]
pub enum ForkTime {
    At(Instant),
    Ready,
}

impl Fork {
    pub fn new(at: Instant, seed: u64) -> Self {
        Self {
            at: Time(at.as_nanos()),
            seed,
            own_seed: false,
            own_picks: false,
            own_victims: false,
        }
    }

    pub fn at(self) -> Instant {
        self.at.instant()
    }
}

impl Drawn<Time> {
    /// What is left of the range from `since` on.
    pub(crate) fn rest(self, since: Time) -> Option<Self> {
        (self.high >= since).then_some(Self { low: self.low.max(since), high: self.high })
    }
}

impl Scenario {
    /// That of the course, or else the scenario's own.
    pub fn fork(&self) -> Option<Fork> {
        self.document.general.fork
    }

    /// When chaos or the last of the processes may begin, whichever is later.
    pub(crate) fn end_of_start(&self) -> Instant {
        let processes = self.document.hosts.0.iter().flat_map(|(_, host)| &host.processes);
        let starts =
            processes.filter_map(|process| Some(process.start_time.as_ref()?.low.instant()));
        starts.fold(self.time_of_chaos().start, Instant::max)
    }

    pub(crate) fn draw_faults(&self, seed: u64) -> Result<Vec<Located<Fault>>> {
        faults::draw(self.edition, &self.document, &self.hosts, seed, self.splice()?)
    }

    /// What is normal for each host after the fork, unless all links stay as they are.
    pub(crate) fn new_links(&self, seed: u64) -> Result<Option<Vec<Conditions>>> {
        let Some(Splice { fork, links_at }) = self.splice()? else { return Ok(None) };
        let [old, new] = [fork.seed, seed].map(|seed| resolve::normal_links(self, seed));
        let dated = new.iter().map(|&link| Conditions { since: links_at.instant(), ..link });
        Ok((old != new).then(|| dated.collect()))
    }

    pub(crate) fn fork_plan(&self, seed: u64) -> Option<ForkPlan> {
        use FaultKind::*;

        let (fork, document) = (self.fork()?, &self.document);
        let may_lose_power = !document.churn.is_empty()
            || document.chaos.iter().any(|chaos| chaos.may_fail.is_some())
            || document
                .faults
                .iter()
                .any(|fault| matches!(fault.kind, Crash | Wipe | DropCache | FailedSync));
        Some(ForkPlan { at: fork.at(), seed_before: fork.seed, seed_after: seed, may_lose_power })
    }

    /// Each depends on the seed that the run has at its time. So the last before a fork is repeated at the fork.
    pub(crate) fn reseeds(&self, seed: u64) -> Vec<Reseed> {
        let reseed = |at: Instant, branch: &Branch| {
            let seed = self.fork().filter(|fork| at < fork.at()).map_or(seed, |fork| fork.seed);
            Reseed { at, key: Random::new(seed, "", &format!("reseed {branch} at {at}")).draw() }
        };
        let branches = self.document.general.reseeds.as_deref().unwrap_or_default();
        let mut all = Vec::from_iter(branches.iter().map(|branch| reseed(branch.at, branch)));
        if let Some(fork) = self.fork()
            && let earlier @ 1.. = branches.partition_point(|branch| branch.at < fork.at())
        {
            all.insert(earlier, reseed(fork.at(), &branches[earlier - 1]));
        }
        all
    }

    fn splice(&self) -> Result<Option<Splice>> {
        let Some(fork) = self.fork() else { return Ok(None) };
        let mut drawn = faults::draw(self.edition, &self.document, &self.hosts, fork.seed, None)?;
        drawn.retain(|_| self.document.general.faults_after.is_none());
        let timelines = Timelines::new(&self.hosts, &drawn)?;
        let booked_until = |(host, normal): (HostId, _)| {
            let links = timelines.of(host, normal).into_iter().map(|now| (now.since, now.link));
            tidelock_net::booked_until(self.network.plans[host.index()].queue, links, fork.at())
        };
        let hosts = (0..).map(HostId).zip(resolve::normal_links(self, fork.seed));
        let links_at = hosts.map(booked_until).fold(fork.at(), Instant::max);
        Ok(Some(Splice { fork, links_at: Time(links_at.as_nanos()) }))
    }
}

/// `TIME:SEED`, as a manifest has it, and then `+seed`, `+picks` and `+victims` for what is each run's own.
impl fmt::Display for Fork {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Branch { at: self.at(), seed: Some(self.seed) }.fmt(f)?;
        for (word, is_own) in
            [("seed", self.own_seed), ("picks", self.own_picks), ("victims", self.own_victims)]
        {
            if is_own {
                write!(f, "+{word}")?;
            }
        }
        Ok(())
    }
}

impl FromStr for Fork {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut words = text.split('+');
        let Branch { at, seed } = words.next().unwrap_or_default().parse()?;
        let mut fork = Self::new(at, seed.ok_or("a fork needs a seed")?);
        for word in words {
            match word {
                "seed" => fork.own_seed = true,
                "picks" => fork.own_picks = true,
                "victims" => fork.own_victims = true,
                _ => return Err(format!("a fork has no `{word}`")),
            }
        }
        Ok(fork)
    }
}

impl FromStr for ForkTime {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "ready" => Ok(Self::Ready),
            _ => match text.parse::<Time>() {
                Ok(time) => Ok(Self::At(time.instant())),
                Err(_) => Err("write a time, such as `90s`, or `ready`".into()),
            },
        }
    }
}
