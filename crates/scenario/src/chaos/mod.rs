//! Draws the rules of chaos for each host. The hosts draw the strikes themselves, by those rules,
//! because most depend on what their programs do.
//!
//! Branches divide a run into *epochs*, each with a seed of its own. An epoch's rules are drawn as if
//! it were the last, and then cut off where the next begins. So a branch changes nothing before it.

mod choices;
mod delays;
mod failures;
mod kinds;
mod mix;
mod outages;
mod recoveries;
mod sets;
mod untried;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidelock_protocol::random::Random;
use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::chaos::{Aim, ChaosPlan, Harm, Rule};
use tidelock_protocol::world::strike::Files;
use tidelock_protocol::{HostId, Instant, Span};

use self::kinds::{KINDS, Kind};
pub use self::untried::Untried;
use crate::document::units::{Drawn, Time};
use crate::document::{Branch, Chaos, Document, Execution, FaultKind, Preset};
use crate::error::{Mistake, Result};
use crate::faults::{kind_of, quiet_start};
use crate::frozen::Draw;
use crate::hosts::Hosts;
use crate::network::Network;
use crate::{Edition, Fork, Scenario};

const DEFAULT_LONGEST_DELAY: Span = Span::from_secs(1);
const DEFAULT_LONGEST_OUTAGE: Span = Span::from_secs(10);
/// If nothing says when the hosts are ready, they get this long to start, or a twentieth of the run.
pub const TIME_TO_START: Span = Span::from_millis(500);
/// A process that is due after this share of the run joins late on purpose.
const STARTUP_SHARE: u64 = 5;
/// Lengths are drawn in whole microseconds.
const MIN_LONGEST: Time = Time(100_000);

/// What a run adds to its scenario. With a seed, it names the run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Course {
    /// There is chaos from the start, even if the scenario asks for none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub chaos: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub branches: Vec<Branch>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fork: Option<Fork>,
}

/// A scenario's chaos with its defaults filled in.
struct Bounds<'a> {
    edition: Edition,
    document: &'a Document,
    network: &'a Network,
    chaos: &'a Chaos,
    hosts: &'a Hosts,
    longest_delay: Span,
    longest_outage: Span,
    between: Range<Instant>,
    /// Those that damage and wipes may strike.
    fragile_files: Files,
}

impl<'a> Bounds<'a> {
    fn new(scenario: &'a Scenario, chaos: &'a Chaos) -> Self {
        let Scenario { document, hosts, network, .. } = scenario;
        Self {
            edition: scenario.edition,
            document,
            network,
            chaos,
            hosts,
            longest_delay: longest_delay(document),
            longest_outage: chaos.longest_outage.map_or(DEFAULT_LONGEST_OUTAGE, Time::span),
            between: between(document, chaos),
            fragile_files: chaos
                .files
                .as_ref()
                .map_or(Files::ALL, |patterns| Files::of(&patterns.0)),
        }
    }

    fn permits(&self, kind: Kind) -> bool {
        let Chaos { failures, also, without, .. } = self.chaos;
        let usual = failures.as_deref().unwrap_or(&Preset::USUAL);
        KINDS.iter().any(|traits| {
            traits.kind == kind
                && (usual.contains(&traits.preset) || also.contains(&traits.preset))
                && traits.written_as.iter().any(|name| !without.contains(name))
        }) && kind.needs().is_none_or(|needed| !without.contains(&needed))
    }

    /// The least speed of those of the `hosts` that run a counted process, if any does.
    fn counted_speed(&self, hosts: &[HostId]) -> Option<u64> {
        let document = self.document;
        let speed = |id: &HostId| {
            let host = self.hosts.all[id.index()].written(document);
            let is_counted = |process| document.execution(host, process) == Execution::Counted;
            let written = document.setting(host, |given| given.cpu_speed);
            let speed = written.map_or(crate::resolve::DEFAULT_CPU_SPEED, |speed| speed.low.0);
            host.processes.iter().any(is_counted).then_some(speed)
        };
        hosts.iter().filter_map(speed).min()
    }
}

struct Epoch {
    seed: u64,
    /// Its own part of [`Bounds::between`].
    time: Range<Instant>,
    /// The start of [`Bounds::between`].
    since: Instant,
    /// A seed chooses the same kinds, scales and rates in any epoch of any run. In a branch, the
    /// strikes themselves are drawn from this, which differs with the time and with the run's seed.
    luck: Option<u64>,
}

impl Epoch {
    fn stream(&self, owner: &str, purpose: &str) -> Random {
        Random::new(self.seed, owner, &format!("chaos from {}: {purpose}", self.since))
    }
}

impl Course {
    pub(crate) fn apply_to(&self, document: &mut Document) {
        document.general.fork = self.fork.or(document.general.fork);
        let written = document.chaos.as_ref().map_or(&[][..], |chaos| &chaos.branches);
        let reseeds = document.general.reseeds.get_or_insert_with(|| written.into());
        reseeds.extend(&self.branches);
        reseeds.retain(|branch| branch.seed.is_some());
        reseeds.sort_by_key(|branch| branch.at);
        if document.chaos.is_none() && !self.chaos && self.branches.is_empty() {
            return;
        }
        if document.chaos.is_some() || self.chaos {
            wait_for_readiness(document);
        }
        let calm = (!self.chaos).then_some(Branch { at: Instant::ZERO, seed: None });
        let unasked = || Chaos { branches: Vec::from_iter(calm), ..Chaos::default() };
        let chaos = document.chaos.get_or_insert_with(unasked);
        chaos.branches.extend(&self.branches);
        chaos.branches.sort_by_key(|branch| branch.at);
    }
}

/// Unless the scenario says what to wait for, chaos waits for the processes that start early. The
/// setting stays when chaos is written out as faults, because the hosts' notices are part of the run.
fn wait_for_readiness(document: &mut Document) {
    let mut processes = document.hosts.0.iter().flat_map(|(_, host)| &host.processes);
    let general = &mut document.general;
    if general.faults_after.is_none() && processes.any(|process| process.ready.is_some()) {
        general.startup_time.get_or_insert(Time(general.stop_time.0 / STARTUP_SHARE));
    }
}

pub fn validate(document: &Document, hosts: &Hosts) -> Result<()> {
    let Some(chaos) = &document.chaos else { return Ok(()) };
    if chaos.may_fail.as_ref().is_some_and(|names| !names.0.is_empty()) {
        hosts.select(chaos.may_fail.as_ref())?;
    }
    let names_failures = chaos.failures.is_some() || !chaos.also.is_empty() || chaos.may_stay;
    if names_failures && chaos.may_fail.is_none() {
        let help = "name the hosts that they may strike, as in `may_fail: [db]`";
        return Err(Mistake::new(0..0, "chaos has failures, but no host may fail", help));
    }
    let mut presets = chaos.failures.iter().flatten().chain(&chaos.also);
    if let Some(files) = &chaos.files
        && !presets.any(|preset| matches!(preset, Preset::Damage | Preset::Wipes))
    {
        let help = "add `also: [damage]` or `also: [wipes]`";
        return Err(files.mistake("chaos has no failure that strikes these files", help));
    }
    if [chaos.longest_delay, chaos.longest_outage].iter().flatten().any(|&it| it < MIN_LONGEST) {
        let help = format!("make `longest_delay` and `longest_outage` at least {MIN_LONGEST}");
        return Err(Mistake::new(0..0, "chaos has too little room", help));
    }
    if chaos.without.contains(&FaultKind::Partition) {
        let help = "chaos makes its partitions with each host's own `firewall`: name that";
        return Err(Mistake::new(0..0, "`without` can't name `partition`", help));
    }
    match (&chaos.between, quiet_start(document)) {
        (Some(between), _) if between.low == between.high => {
            Err(between.mistake("`between` needs two times", "write a range, such as `10s..60s`"))
        }
        (Some(between), quiet) if between.low >= quiet => {
            let help = format!("begin before {quiet}: the stop time, less the quiet period");
            Err(between.mistake("chaos would come too late", help))
        }
        _ => Ok(()),
    }
}

/// The hosts to which chaos may give other addresses.
pub fn roaming_hosts(scenario: &Scenario) -> Result<Vec<HostId>> {
    let chaos = scenario.document.chaos.as_ref();
    let chaos = chaos.filter(|chaos| Bounds::new(scenario, chaos).permits(Kind::NewAddress));
    let names = chaos.and_then(|chaos| chaos.may_fail.as_ref()).filter(|names| !names.0.is_empty());
    names.map_or(Ok(Vec::new()), |names| scenario.hosts.select(Some(names)))
}

/// Whether chaos may wipe or damage some hosts, and spares others that may fail.
pub fn may_lose_data(scenario: &Scenario) -> bool {
    let Some(chaos) = &scenario.document.chaos else { return false };
    let bounds = Bounds::new(scenario, chaos);
    let spares_some = |pools: Vec<failures::Pool>| {
        pools.iter().any(|pool| pool.at_most < pool.members.len() as u64)
    };
    KINDS.iter().any(|traits| traits.kind.loses_data() && bounds.permits(traits.kind))
        && failures::pools(&bounds, 0).is_ok_and(spares_some)
}

pub fn longest_delay(document: &Document) -> Span {
    let written = document.chaos.as_ref().and_then(|chaos| chaos.longest_delay);
    written.map_or(DEFAULT_LONGEST_DELAY, Time::span)
}

/// When chaos may strike. Every strike is over by the end.
pub fn between(document: &Document, chaos: &Chaos) -> Range<Instant> {
    let (length, quiet) = (document.general.stop_time.span(), quiet_start(document).instant());
    if let Some(Drawn { low, high }) = chaos.between.as_deref() {
        return low.instant()..high.instant().min(quiet);
    }
    let end = if document.general.quiet_period.0 > 0 { quiet } else { quiet - length / 5 };
    Instant::ZERO + Span::from_micros(TIME_TO_START.min(length / 20).as_micros())..end
}

/// With `between` written out, since its default would move with the stop time.
pub fn with_fixed_window(document: &Document, chaos: Chaos) -> Chaos {
    let window = between(document, &chaos);
    let [low, high] =
        [window.start, window.end].map(|it| crate::document::units::Time(it.as_nanos()));
    Chaos {
        between: Some(crate::document::Located { value: Drawn { low, high }, bytes: 0..0 }),
        ..chaos
    }
}

/// For each host.
pub fn plans(scenario: &Scenario, seed: u64) -> Result<Vec<ChaosPlan>> {
    let &Scenario { edition, ref document, ref hosts, .. } = scenario;
    let mut rules = vec![Vec::<Rule>::new(); hosts.all.len()];
    let Some(chaos) = &document.chaos else { return Ok(vec![ChaosPlan::default(); rules.len()]) };
    let bounds = Bounds::new(scenario, chaos);
    let fork = document.general.fork;
    let mut pools = failures::pools(&bounds, fork.map_or(seed, |fork| fork.seed))?;
    let mut own_victims = fork.filter(|fork| fork.leaves_to_seeds(Draw::Fragile));
    let epochs = epochs(seed, fork, &chaos.branches, &bounds.between);
    let first = epochs.first().filter(|_| !chaos.without.contains(&FaultKind::Sync));
    let sync = first.map(|epoch| (epoch.time.start, bounds.between.end));
    let mut terms_of_failing = vec![(None, None); rules.len()];
    for pool in &pools {
        let restarts = (edition > Edition::UntilFormat9).then(|| pool.restart_limit(&bounds));
        for host in &pool.members {
            terms_of_failing[host.index()] = (sync, restarts);
        }
    }
    for epoch in epochs {
        if own_victims.take_if(|fork| fork.at() <= epoch.time.start).is_some() {
            pools.iter_mut().for_each(|pool| pool.draw_fragile(edition, seed));
        }
        delays::draw(&bounds, &epoch, &mut rules);
        choices::draw(scenario, &bounds, &epoch, &mut rules);
        pools.iter_mut().for_each(|pool| pool.draw(&bounds, &epoch, &mut rules));
    }
    let is_left_out = |kind| {
        let needs_reboot = kind == FaultKind::DropCache;
        chaos.without.contains(&kind) || needs_reboot && chaos.without.contains(&FaultKind::Crash)
    };
    for (host, rules) in hosts.all.iter().zip(&mut rules) {
        if host.written(document).nat.is_some() {
            rules.retain_mut(|rule| fit_to_nat(rule, bounds.permits(Kind::PowerCut)));
        }
    }
    let plan = |(mut rules, (syncs_installation, restarts)): (Vec<Rule>, _)| {
        rules.retain_mut(|rule| {
            rule.faults.retain(|&fault| !is_left_out(kind_of(fault)));
            rule.faults.iter().any(|it| {
                !matches!(it, HostFault::Repair | HostFault::DropCache | HostFault::Evict)
            })
        });
        rules.sort_by_key(|rule| rule.from);
        let (since, longest_delay) = (bounds.between.start, bounds.longest_delay);
        let spares_first_starts = document.general.startup_time.is_some();
        ChaosPlan {
            since,
            after_barrier: None,
            spares_first_starts,
            spares_first_steps: edition > Edition::UntilFormat11,
            syncs_installation,
            longest_delay,
            longest_outage: (edition > Edition::UntilFormat11).then_some(bounds.longest_outage),
            restarts,
            rules,
        }
    };
    Ok(rules.into_iter().zip(terms_of_failing).map(plan).collect())
}

/// A NAT has no process or disk to fail, and no call or line to aim at. So its failures come at random
/// times, and each is a partition, a new address or a reboot. Returns whether the rule is of any use to a NAT.
fn fit_to_nat(rule: &mut Rule, may_reboot: bool) -> bool {
    let is_kept = rule.harm == Harm::Failure && !matches!(rule.aim, Aim::Recovery | Aim::Step(_));
    if rule.aim != Aim::Once {
        rule.aim = Aim::Time;
    }
    let fits = |fault| matches!(fault, &(HostFault::Firewall { .. } | HostFault::Roam { .. }));
    if !rule.faults.iter().all(fits) {
        rule.faults = vec![HostFault::Crash];
        return is_kept && may_reboot;
    }
    is_kept
}

/// Those that have any chaos. `branches` are in order of time.
fn epochs(
    seed: u64,
    fork: Option<Fork>,
    branches: &[Branch],
    between: &Range<Instant>,
) -> Vec<Epoch> {
    let seed_at = |at| fork.filter(|fork| at < fork.at()).map_or(seed, |fork| fork.seed);
    // Each begins at some time, with the chaos of a branch or else with the run's own.
    let mut starts = vec![(Instant::ZERO, None)];
    starts.extend(branches.iter().map(|branch| (branch.at, Some(branch))));
    if let Some(fork) = fork {
        let place = starts.partition_point(|&(at, _)| at <= fork.at());
        starts.insert(place, (fork.at(), starts[place - 1].1));
    }
    let ends = starts.iter().skip(1).map(|&(at, _)| at).chain([Instant::NEVER]);
    let epoch = |(&(at, branch), end): (&(Instant, Option<&Branch>), Instant)| {
        let time = at.max(between.start)..end.min(between.end);
        let luck =
            branch.map(|branch| Random::new(seed_at(at), "", &format!("branch {branch}")).draw());
        let seed = branch.map_or(Some(seed_at(at)), |branch| branch.seed)?;
        Some(Epoch { seed, time, since: between.start, luck })
            .filter(|epoch| !epoch.time.is_empty())
    };
    starts.iter().zip(ends).filter_map(epoch).collect()
}

fn pick<T: Copy>(random: &mut Random, choices: &[T]) -> T {
    choices[random.below(choices.len() as u64) as usize]
}

/// Each doubling of the range is about as likely as the next.
fn log_uniform(random: &mut Random, least: Span, most: Span) -> Span {
    Span::from_micros(random.log_uniform(least.min(most).as_micros(), most.as_micros()))
}
