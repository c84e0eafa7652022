//! The entries of `faults` with what each has become in one seed, so that a run can tell which have struck.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use tidelock_protocol::world::strike::{Cue, Strike, Trigger, TriggeredFault};
use tidelock_protocol::world::{MetChange, TimedFault};
use tidelock_protocol::{HostId, Instant};

use super::HostEvents;
use super::layout::Layout;
use crate::Pattern;
use crate::checks::pattern;
use crate::document::{Document, Fault, FaultKind, Located};
use crate::error::Result;
use crate::hosts::Hosts;

pub struct ListedFault {
    /// Its place in the list and its kind, as in "fault 2 (`do: kill`)".
    pub name: String,
    pub kind: FaultKind,
    layout: Arc<Layout>,
    /// Its places in that.
    laid_out: Vec<usize>,
    /// What hosts carry out at a time. The network's faults have no such parts.
    pub timed: Vec<(HostId, TimedFault)>,
    /// What waits for its call or its line.
    pub triggers: Vec<(HostId, TriggeredFault)>,
    /// Whether it is a claim that some run of a sweep must meet.
    pub must_strike: bool,
    on_output: Option<Located<String>>,
    pattern: OnceLock<Option<Pattern>>,
}

impl ListedFault {
    /// Whether it is behind one of the changes of links that packets have `met`, which are in order.
    /// `has_power` says whether a host is ever up in a time, which counts from the origin of faults.
    pub fn is_met_on_links(
        &self,
        met: &[MetChange],
        has_power: impl Fn(HostId, Range<Instant>) -> bool,
    ) -> bool {
        self.laid_out.iter().any(|&place| self.layout.is_met(place, met, &has_power))
    }

    /// Whether its `on_output` matches `line`.
    pub fn awaits(&self, line: &[u8]) -> bool {
        let pattern = self.pattern.get_or_init(|| pattern::compile(self.on_output.as_ref()?).ok());
        pattern.as_ref().is_some_and(|pattern| pattern.is_match(line))
    }
}

/// Whether `strike` has the cue and the effect of `planned`, which may have left open which process it strikes.
pub fn could_set_off(planned: &TriggeredFault, Strike { cue, fault, .. }: Strike) -> bool {
    let has_cue = match (planned.trigger, cue) {
        (Trigger::Call(awaited), Cue::Call { site, pass }) => {
            site == awaited && planned.nth.is_none_or(|nth| nth == pass)
        }
        (Trigger::Output { delay: awaited }, Cue::Output { delay }) => delay == awaited,
        _ => false,
    };
    has_cue && fault.process().map_or(planned.fault, |it| planned.fault.aimed_at(it)) == fault
}

/// `drawn` are in order of time, and `events` are those of each host.
pub fn listed(
    document: &Document,
    hosts: &Hosts,
    drawn: &[Located<Fault>],
    events: &[HostEvents],
) -> Result<Vec<ListedFault>> {
    let laid_out = drawn.iter().filter(|fault| fault.is_laid_out());
    let layout = Arc::new(Layout::new(hosts, laid_out.clone())?);
    // An entry is known by where it is written. Those that YAML's aliases repeat count as one.
    let (mut listed, mut places) = (Vec::new(), HashMap::new());
    for (number, fault) in (1..).zip(&document.faults) {
        places.entry(fault.bytes.start).or_insert_with(|| {
            let number = number
                + document
                    .churn
                    .iter()
                    .filter(|churn| churn.bytes.start < fault.bytes.start)
                    .count();
            let kind = serde_json::json!(fault.kind);
            listed.push(ListedFault {
                name: format!("fault {number} (`do: {}`)", kind.as_str().unwrap_or_default()),
                kind: fault.kind,
                layout: layout.clone(),
                laid_out: Vec::new(),
                timed: Vec::new(),
                triggers: Vec::new(),
                must_strike: fault.must_strike != Some(false),
                on_output: fault.on_output.clone(),
                pattern: OnceLock::new(),
            });
            listed.len() - 1
        });
    }
    for (place, fault) in laid_out.enumerate() {
        listed[places[&fault.bytes.start]].laid_out.push(place);
    }
    for (host, events) in (0..).map(HostId).zip(events) {
        for (&timed, written_at) in events.timed.iter().zip(&events.timed_written_at) {
            listed[places[written_at]].timed.push((host, timed));
        }
        for (&trigger, written_at) in events.triggered.iter().zip(&events.written_at) {
            listed[places[written_at]].triggers.push((host, trigger));
        }
    }
    Ok(listed)
}
