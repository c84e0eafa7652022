//! A scenario with smaller groups. Its run is a new one, and owes nothing to the original's.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use tidelock_protocol::HostId;

use super::{DrawnFault, Variant};
use crate::faults;

/// No group gets smaller than this, which is the least that can lose a member and keep a majority.
const MIN_GROUP: usize = 3;

impl Variant<'_> {
    /// The scenario with about `hosts` hosts, taken from each group in proportion. Its faults are as
    /// they were written, so each seed draws them anew. An argument or a variable that was the count
    /// of a group follows that count.
    pub fn scaled_to(&self, hosts: usize) -> Self {
        let (document, all) = (&self.scenario.document, &self.scenario.hosts);
        let kept = document.hosts.0.iter().flat_map(|(key, _)| {
            let ids = all.named(key);
            let count = (ids.len() * hosts / all.all.len()).max(MIN_GROUP);
            ids.take(count).map(HostId)
        });
        let kept: BTreeSet<_> = kept.flat_map(|id| all.gateways(id).chain([id])).collect();
        let as_written = document.faults.iter().map(|fault| DrawnFault {
            fault: fault.value.clone(),
            chaos_since: None,
            is_of_chaos: false,
            rank: None,
            begins: fault.start(),
            window: faults::window(document, fault),
        });
        let mut variant = Self {
            hosts: Vec::from_iter(kept),
            faults: as_written.collect(),
            reseeds: Vec::new(),
            follows_counts: true,
            ..self.clone()
        };
        variant.chaos.iter_mut().for_each(|chaos| chaos.branches.clear());
        variant
    }

    /// Changes the words of a written `process` that are a group's count, alone or after `=`.
    pub(super) fn follow_counts(&self, process: &mut Value) {
        let groups =
            self.scenario.document.hosts.0.iter().map(|(key, _)| self.scenario.hosts.named(key));
        let counts = Vec::from_iter(groups.map(|ids| (ids.len(), self.split(ids).0)));
        let follow = |word: &mut Value| {
            let text = word.as_str().unwrap_or_default();
            let (name, number) = text.split_at(text.rfind('=').map_or(0, |at| at + 1));
            if let Some((_, new)) =
                counts.iter().find(|(old, new)| old != new && number == old.to_string())
            {
                *word = json!(format!("{name}{new}"));
            }
        };
        process["args"].as_array_mut().into_iter().flatten().for_each(follow);
        process["environment"].as_object_mut().into_iter().flatten().for_each(|it| follow(it.1));
    }
}
