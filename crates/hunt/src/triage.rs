//! Sorts a store's runs by their failures. All but the examples comes from the ledger, in one pass.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use tidelock_report::triage::{Finding, Novelty, SharedFault, SmallestRun, Triage};
use tidelock_sweep::{History, RunResult, State, Sweep};
use tidelock_trace::Digest;

use crate::Known;
use crate::findings::{Unmet, replay_command, result_of};

/// So many of a failure's runs are read, the smallest for its example and the others for their texts.
const SAMPLED_RUNS: usize = 5;

/// A store's failures, and the runs from which their examples can be read.
pub struct Sorted {
    pub triage: Triage,
    /// For each of the findings, the smallest first.
    pub(crate) samples: Vec<Vec<Arc<History>>>,
}

#[derive(Default)]
struct Group {
    runs: u64,
    /// What it follows from in all its runs so far.
    follows: Option<String>,
    /// The kinds that have struck in all of them.
    faults: Vec<String>,
    smallest: BTreeMap<Size, Arc<History>>,
}

/// Whether another failure came first, the kinds of fault, and the processor time. The digest settles a tie.
type Size = (bool, usize, u64, Digest);

impl Group {
    fn add(&mut self, signature: &str, history: &Arc<History>, result: &RunResult) {
        let (cause, struck) = (result.consequences.get(signature), &result.tested.faults);
        if self.runs == 0 {
            (self.follows, self.faults) = (cause.cloned(), struck.iter().cloned().collect());
        }
        self.runs += 1;
        self.follows.take_if(|follows| Some(&*follows) != cause);
        self.faults.retain(|kind| struck.contains(kind));
        if matches!(history.state(), State::Finished(_)) {
            let size =
                (result.failures[0] != signature, struck.len(), result.cpu_us, result.digest);
            self.smallest.insert(size, history.clone());
            if self.smallest.len() > SAMPLED_RUNS {
                self.smallest.pop_last();
            }
        }
    }
}

impl Sorted {
    /// An assertion that is `unmet` is a finding that no run has. It counts only if no new failure may be its cause.
    pub fn of(
        sweep: &Sweep,
        histories: impl Iterator<Item = Arc<History>>,
        unmet: &Unmet,
        known: Option<&Known>,
    ) -> Self {
        let (mut groups, mut struck) = (BTreeMap::<String, Group>::new(), BTreeMap::new());
        let mut triage = Triage::default();
        for history in histories {
            let Some(result) = result_of(&history) else { continue };
            triage.runs += 1;
            for kind in &result.tested.faults {
                *entry(&mut struck, kind) += 1_u64;
            }
            for signature in &result.failures {
                entry(&mut groups, signature).add(signature, &history, result);
            }
        }
        if let Some(known) = known
            && unmet.is_failure()
            && groups.keys().all(|signature| known.excuses(signature))
        {
            groups.extend(unmet.signatures().map(|signature| (signature, Group::default())));
        }
        let findings = groups.into_iter().map(|(signature, group)| {
            let shared = group.faults.into_iter().map(|kind| SharedFault {
                in_other_runs: [struck[&kind], triage.runs]
                    .map(|runs| runs.saturating_sub(group.runs)),
                kind,
            });
            let mut shared_faults = Vec::from_iter(shared);
            shared_faults.sort_by_key(|fault| fault.in_other_runs);
            let record = known.map(|known| known.record(&signature).cloned());
            let finding = Finding {
                standing: record.as_ref().map(|record| match record {
                    Some(_) => Novelty::Ongoing,
                    None => Novelty::New,
                }),
                known: record.flatten(),
                signature,
                runs: group.runs,
                follows: group.follows,
                shared_faults,
                smallest: group.smallest.first_key_value().map(|(&(_, _, cpu_us, digest), run)| {
                    SmallestRun {
                        seed: run.name.seed,
                        seed_text: run.name.seed.to_string(),
                        digest: digest.to_string(),
                        cpu_s: cpu_us as f64 / 1e6,
                        command: replay_command(sweep, run).unwrap_or_default(),
                    }
                }),
                ..Finding::default()
            };
            (finding, Vec::from_iter(group.smallest.into_values()))
        });
        let mut findings = Vec::from_iter(findings);
        findings.sort_by_key(|(finding, _)| {
            (finding.standing, finding.follows.is_some(), Reverse(finding.runs))
        });
        let samples;
        (triage.findings, samples) = findings.into_iter().unzip();
        if let Some(known) = known {
            known.add_absent(&mut triage);
        }
        Self { triage, samples }
    }
}

/// As [`BTreeMap::entry`], but it copies a key only once.
fn entry<'a, T: Default>(map: &'a mut BTreeMap<String, T>, key: &str) -> &'a mut T {
    if !map.contains_key(key) {
        map.insert(key.into(), T::default());
    }
    map.get_mut(key).expect("it is there now")
}
