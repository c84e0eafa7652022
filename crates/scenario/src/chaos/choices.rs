//! The rule that skews the random choices of workloads that use the Antithesis SDK.

use tidelock_protocol::HostId;
use tidelock_protocol::world::chaos::{Aim, Harm, Rule};
use tidelock_protocol::world::{Chance, HostFault};

use super::{Bounds, Epoch};
use crate::resolve::hears_assertions;
use crate::{Edition, Scenario};

/// The skew begins within about this share of the time for chaos, once the hosts are ready.
const WAIT_SHARE: u64 = 200;

/// In half of the seeds, gives all hosts that are heard by the SDK's library the same skew, until chaos is over.
pub(super) fn draw(
    scenario: &Scenario,
    bounds: &Bounds<'_>,
    epoch: &Epoch,
    rules: &mut [Vec<Rule>],
) {
    let random = &mut epoch.stream("", "choices");
    if bounds.edition <= Edition::UntilFormat10 || random.below(2) == 0 {
        return;
    }
    let length = bounds.between.end - bounds.between.start;
    let rule = Rule {
        harm: Harm::Nuisance,
        aim: Aim::Time,
        faults: vec![HostFault::SkewChoices { draw: random.draw() as u32 }],
        gap: length / WAIT_SHARE,
        max_chance: Chance::ALWAYS,
        shortest: length,
        longest: length,
        from: epoch.time.start,
        until: epoch.time.end,
        over_by: bounds.between.end,
        seed: random.draw(),
        rank: None,
    };
    for (host, rules) in (0..).map(HostId).zip(rules) {
        if hears_assertions(scenario, host) {
            rules.push(rule.clone());
        }
    }
}
