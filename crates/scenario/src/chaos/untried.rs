//! What a scenario keeps its chaos from trying, so that a hunt that finds nothing is not taken for more than it is.

use std::collections::BTreeSet;

use serde_json::json;
use tidelock_protocol::HostId;

use super::Bounds;
use super::failures::{Pool, pools};
use super::kinds::{self, KINDS};
use crate::Scenario;
use crate::document::units::Time;
use crate::document::{Chaos, FaultKind, Preset};

/// So many groups or hosts are named.
const SHOWN_NAMES: usize = 6;

#[derive(Default)]
pub struct Untried {
    /// A phrase for each thing that the scenario rules out, with the key that does.
    ruled_out: Vec<String>,
    /// The kinds of failure that chaos may draw.
    possible: Vec<FaultKind>,
}

impl Untried {
    pub fn of(scenario: &Scenario) -> Self {
        let Some(chaos) = &scenario.document.chaos else { return Self::default() };
        let bounds = Bounds::new(scenario, chaos);
        let pools = pools(&bounds, 0).unwrap_or_default();
        let mut ruled_out = match pools.is_empty() {
            true => {
                vec!["kills, power cuts, partitions and all other failures (`may_fail`)".into()]
            }
            false => limits(&bounds, &pools),
        };
        let left_out = listed(chaos.without.iter().map(|kind| kind.name()));
        ruled_out.extend(left_out.map(|names| format!("{names} (`without`)")));
        let traits = pools.iter().flat_map(|pool| kinds::possible(&bounds, &pool.members));
        let mut possible = Vec::from_iter(traits.flat_map(|traits| traits.written_as).copied());
        // The record of a ring's strike says only that it is a firewall.
        possible.retain(|kind| *kind != FaultKind::Ring && !chaos.without.contains(kind));
        Self { ruled_out, possible }
    }

    /// `has_struck` tells whether a kind of fault has struck in any run.
    pub fn phrases(&self, has_struck: impl Fn(FaultKind) -> bool) -> Vec<String> {
        let missed = self.possible.iter().filter(|&&kind| !has_struck(kind));
        let missed = listed(missed.map(|kind| kind.name()));
        let missed = missed.map(|names| format!("{names} (allowed, but struck in no run)"));
        self.ruled_out.iter().cloned().chain(missed).collect()
    }
}

fn limits(bounds: &Bounds<'_>, pools: &[Pool]) -> Vec<String> {
    let mut phrases = Vec::from_iter(spared_hosts(bounds, pools));
    phrases.extend(pools.iter().filter_map(|pool| too_many(bounds, pool)));
    let longest = bounds.longest_outage.min((bounds.between.end - bounds.between.start) / 2);
    let key =
        if longest < bounds.longest_outage { "half of `between`" } else { "`longest_outage`" };
    phrases.push(format!("an outage of more than {} ({key})", Time(longest.as_nanos())));
    let Chaos { may_stay, failures, also, .. } = bounds.chaos;
    if !may_stay {
        phrases.push("a failure that never ends (`may_stay`)".into());
    }
    let named = [failures.as_deref().unwrap_or(&Preset::USUAL), also].concat();
    let presets = KINDS.iter().map(|traits| traits.preset).filter(|preset| !named.contains(preset));
    let presets = presets.filter_map(|preset| json!(preset).as_str().map(String::from));
    phrases.extend(listed(presets).map(|names| format!("the presets {names} (`also`)")));
    phrases
}

fn spared_hosts(bounds: &Bounds<'_>, pools: &[Pool]) -> Option<String> {
    let may_fail =
        |host: HostId| pools.iter().any(|pool| pool.members.binary_search(&host).is_ok());
    let spared = (0..).map(HostId).zip(&bounds.hosts.all).filter(|&(id, _)| !may_fail(id));
    let names = spared.map(|(_, host)| {
        let key = host.key(bounds.document);
        let is_split = bounds.hosts.named(key).any(|other| may_fail(HostId(other)));
        if is_split { host.name.clone() } else { key.value.clone() }
    });
    Some(format!("failures of {} (`may_fail`)", some_of(names)?))
}

fn too_many(bounds: &Bounds<'_>, pool: &Pool) -> Option<String> {
    let names =
        pool.members.iter().map(|member| bounds.hosts.all[member.index()].key(bounds.document));
    let (names, size) = (some_of(names.map(|key| key.value.clone()))?, pool.members.len() as u64);
    let at_most = pool.at_most;
    (at_most < size).then(|| {
        format!("more than {at_most} of the {size} hosts of {names} failing at once (`at_most`)")
    })
}

/// In order, and each once. Returns `None` if there are none.
fn listed(names: impl Iterator<Item = String>) -> Option<String> {
    let names = Vec::from_iter(BTreeSet::from_iter(names));
    (!names.is_empty()).then(|| names.join(", "))
}

/// The same, with no more than [`SHOWN_NAMES`].
fn some_of(names: impl Iterator<Item = String>) -> Option<String> {
    let names = BTreeSet::from_iter(names);
    let more = names.len().saturating_sub(SHOWN_NAMES);
    let shown = listed(names.into_iter().take(SHOWN_NAMES))?;
    Some(if more > 0 { format!("{shown} and {more} more") } else { shown })
}
