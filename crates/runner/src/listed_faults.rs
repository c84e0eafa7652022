//! Which entries of the scenario's `faults` have struck in a run. One that strikes in no seed has
//! tested nothing, so each is a claim that some run of a sweep must meet.
//!
//! A strike's record doesn't name its entry, since chaos makes the same records with no list. So an
//! entry has struck if a strike has its effect and its cue.

use std::collections::BTreeMap;

use tidelock_protocol::record::{Event, Record};
use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::strike::{Cue, Strike, Trigger, TriggeredFault};
use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::{ListedFault, Resolved};
use tidelock_trace::{Draft, Verdict};

use crate::Result;
use crate::checks::lines;

const CLAIM: &str = " strikes";

/// The fault that `claim`, of a verdict's `sometimes`, is about, if it is about one.
pub fn fault_of_claim(claim: &str) -> Option<&str> {
    claim.strip_suffix(CLAIM).filter(|name| name.starts_with("fault ") && name.ends_with("`)"))
}

/// Adds a claim for each listed fault to the `verdict` of a run that went on until its `end`.
pub fn judge(
    resolved: &Resolved,
    draft: &Draft,
    end: Instant,
    verdict: &mut Verdict,
) -> Result<()> {
    let world = resolved.world();
    let origin = world.fault_origin().or(draft.hosts.iter().find_map(|host| host.fault_origin));
    let mut hosts = BTreeMap::<HostId, Strikes>::new();
    for fault in &resolved.listed_faults {
        let begins = origin.zip(fault.first_at).map(|(origin, at)| origin + (at - Instant::ZERO));
        let mut has_struck = begins.is_some_and(|at| at < end);
        for (host, trigger) in &fault.triggers {
            if !has_struck && !hosts.contains_key(host) {
                hosts.insert(*host, Strikes::read(resolved, draft, *host)?);
            }
            has_struck = has_struck || hosts[host].include(fault, trigger);
        }
        verdict.sometimes.insert(format!("{}{CLAIM}", fault.name), has_struck);
    }
    Ok(())
}

/// The strikes on one host that a call or a line has set off.
#[derive(Default)]
struct Strikes {
    all: Vec<(Instant, Strike)>,
    /// The lines that were printed when one of those was set off by a line.
    lines: BTreeMap<Instant, Vec<Vec<u8>>>,
}

impl Strikes {
    fn read(resolved: &Resolved, draft: &Draft, host: HostId) -> Result<Self> {
        let (streams, name, mut strikes) =
            (draft.streams()?, resolved.world().name(host), Self::default());
        let mut records = streams.records(host, name);
        while let Some(entry) = records.read()? {
            if let Record::Event(Event::Struck { strike, .. }) = entry.record {
                if let Cue::Output { delay } = strike.cue {
                    strikes.lines.insert(entry.at - delay, Vec::new());
                }
                strikes.all.extend((strike.cue != Cue::Time).then_some((entry.at, strike)));
            }
        }
        if !strikes.lines.is_empty() {
            lines::find(streams.records(host, name), |line| {
                strikes.lines.get_mut(&line.at)?.push(line.text);
                None::<()>
            })?;
        }
        Ok(strikes)
    }

    /// Whether one of them is the doing of `trigger`, which is a part of `listed`.
    fn include(&self, listed: &ListedFault, trigger: &TriggeredFault) -> bool {
        self.all.iter().any(|&(at, Strike { cue, fault, .. })| {
            let has_cue = || match (trigger.trigger, cue) {
                (Trigger::Call(awaited), Cue::Call { site, pass }) => {
                    site == awaited && trigger.nth.is_none_or(|nth| nth == pass)
                }
                (Trigger::Output { delay: awaited }, Cue::Output { delay }) => {
                    delay == awaited
                        && self.lines[&(at - delay)].iter().any(|line| listed.awaits(line))
                }
                _ => false,
            };
            is_effect_of(trigger.fault, fault) && has_cue()
        })
    }
}

/// Whether `struck` is the `planned` fault, which may have left open which process it strikes.
fn is_effect_of(planned: HostFault, struck: HostFault) -> bool {
    match struck {
        HostFault::Kill { process, .. }
        | HostFault::Pause { process }
        | HostFault::Restart { process } => planned.aimed_at(process) == struck,
        _ => planned == struck,
    }
}
