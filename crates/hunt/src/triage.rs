//! Sorts a store's runs by their failures. All but the examples comes from the ledger, in one pass.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidelock_report::triage::{Finding, Novelty, SharedFault, SmallestRun, Triage};
use tidelock_sweep::{History, RunResult, State, Sweep};
use tidelock_trace::{Digest, Outcome};

use crate::Known;
use crate::findings::{Unmet, replay_command, result_of};

/// So many of a failure's runs are read, the smallest for its example and the others for their texts.
const SAMPLED_RUNS: usize = 5;

/// A bug may be set off in more than one way, so a fault need be in only so many of its runs.
const SHARED_PERCENT: u64 = 75;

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
    /// What it follows from in each run that the known failures don't account for. `None` stands for nothing.
    unlisted: BTreeSet<Option<String>>,
    /// In how many of them each kind has struck.
    faults: BTreeMap<String, u64>,
    smallest: BTreeMap<Size, Arc<History>>,
}

/// Whether it is known in that run, whether another failure came first, the kinds of fault, and the processor time.
/// The digest settles a tie.
type Size = (bool, bool, usize, u64, Digest);

impl Group {
    fn add(
        &mut self,
        signature: &str,
        history: &Arc<History>,
        result: &RunResult,
        is_listed: bool,
    ) {
        let (cause, struck) = (result.consequences.get(signature), &result.tested.faults);
        if self.runs == 0 {
            self.follows = cause.cloned();
        }
        self.runs += 1;
        self.unlisted.extend((!is_listed).then(|| cause.cloned()));
        self.follows.take_if(|follows| Some(&*follows) != cause);
        for kind in struck {
            *entry(&mut self.faults, kind) += 1;
        }
        if matches!(history.state(), State::Finished(_)) {
            let size = (
                is_listed,
                result.failures[0] != signature,
                struck.len(),
                result.cpu_us,
                result.digest,
            );
            self.smallest.insert(size, history.clone());
            if self.smallest.len() > SAMPLED_RUNS {
                self.smallest.pop_last();
            }
        }
    }
}

/// Returns the kinds that struck in most of the `group`'s runs. The first set those runs apart the most from the
/// others, of `all` the store's. `struck` counts the kinds in all of them.
fn shared_faults(group: &Group, struck: &BTreeMap<String, u64>, all: u64) -> Vec<SharedFault> {
    let others = all.saturating_sub(group.runs);
    let common =
        group.faults.iter().filter(|&(_, &runs)| runs * 100 >= group.runs * SHARED_PERCENT);
    let mut shared = Vec::from_iter(common.map(|(kind, &runs)| SharedFault {
        kind: kind.clone(),
        in_its_runs: [runs, group.runs],
        in_other_runs: [struck[kind].saturating_sub(runs), others],
    }));
    let share = |[part, whole]: [u64; 2]| part as f64 / whole.max(1) as f64;
    let excess = |fault: &SharedFault| share(fault.in_its_runs) - share(fault.in_other_runs);
    shared.sort_by(|left, right| excess(right).total_cmp(&excess(left)));
    shared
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
        let (mut triage, mut passes, mut has_news) = (Triage::default(), 0, false);
        for history in histories {
            let Some(result) = result_of(&history) else { continue };
            triage.runs += 1;
            passes += u64::from(result.outcome == Outcome::Passed);
            has_news |= known.is_some_and(|known| !known.news(&result.failures).is_empty());
            for kind in &result.tested.faults {
                *entry(&mut struck, kind) += 1_u64;
            }
            for (place, signature) in result.failures.iter().enumerate() {
                let is_listed =
                    known.is_some_and(|known| known.lists(signature, &result.failures[..place]));
                entry(&mut groups, signature).add(signature, &history, result, is_listed);
            }
        }
        if known.is_some() && unmet.is_failure() && !has_news {
            groups.extend(unmet.signatures().map(|signature| (signature, Group::default())));
        }
        let findings = groups.into_iter().map(|(signature, group)| {
            let shared_faults = shared_faults(&group, &struck, triage.runs);
            let record =
                known.map(|known| known.record(&signature).filter(|_| group.unlisted.is_empty()));
            let finding = Finding {
                standing: record.as_ref().map(|record| match record {
                    Some(_) => Novelty::Ongoing,
                    None => Novelty::New,
                }),
                known: record.flatten(),
                signature,
                runs: group.runs,
                follows: group.follows,
                causes: group.unlisted.into_iter().collect::<Option<_>>().unwrap_or_default(),
                shared_faults,
                smallest: group.smallest.first_key_value().map(|(&(.., cpu_us, digest), run)| {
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
            known.add_absent(&mut triage, passes);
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
