//! A sweep's seeds, as lines for people and for scripts.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::path::Path;
use std::sync::Arc;

use serde_json::value::{RawValue, to_raw_value};
use tidelock_report::SeedOutcome;
use tidelock_report::triage::{Novelty, Triage};
use tidelock_runner::is_about_input;
use tidelock_scenario::Branch;
use tidelock_sweep::{History, Policy, RunName, RunResult, Seeds, State, Survey, Sweep};
use tidelock_trace::{Digest, Outcome};
use tidelock_untrusted::Escaped;

use crate::tested;
use crate::verdicts;
use crate::{Known, Status};

/// The status of a failure that a screen has had, and the exact run of its seed has not.
pub const UNCONFIRMED: &str = "unconfirmed";

/// How the signature of a doubt ends.
const UNDECIDED: &str = " could not be decided";

/// One word for where a seed stands.
pub fn status(state: &State) -> &'static str {
    match state {
        State::Pending => "pending",
        State::Waiting(_) => "waiting",
        State::SetAside(_) => "set aside",
        State::Screened(_) => "screened",
        State::Expired(_) => "expired",
        State::Unreachable(_) => "unreachable",
        State::Lost(_) => "lost",
        State::Diverged(_) => "NONDETERMINISTIC",
        State::Finished(result) => match result.outcome {
            Outcome::Passed => "passed",
            Outcome::Failed => "failed",
            Outcome::Stopped => "stopped",
            Outcome::Unchecked | Outcome::Interrupted => "unchecked",
            Outcome::Undecided => "undecided",
        },
    }
}

/// Every reason why it has not passed. Each is the same for seeds that have the same trouble.
pub fn causes(state: &State) -> Vec<String> {
    raw_causes(state).iter().map(|cause| Escaped::field(cause).to_string()).collect()
}

/// The same, each with its status. A run that has a result may still lack what `policy` asks for.
pub fn troubles(history: &History, policy: &Policy) -> Vec<(&'static str, String)> {
    let state = history.state();
    let has_result = !results(&state).is_empty() || history.is_lost();
    let given_up = history.given_up(policy).filter(|_| has_result).map(State::SetAside);
    let of = |state| causes(&state).into_iter().map(move |cause| (status(&state), cause));
    let unconfirmed = history.unconfirmed_failures().into_iter();
    let unconfirmed = unconfirmed.map(|cause| (UNCONFIRMED, Escaped::field(cause).to_string()));
    [state].into_iter().chain(given_up).flat_map(of).chain(unconfirmed).collect()
}

/// Returns a line for each failure of these runs that only a screen has had, and one if their screened passes
/// can't be believed.
pub fn unconfirmed(runs: impl Iterator<Item = Arc<History>>) -> Vec<String> {
    let (mut lines, mut refutation, mut screened) = (Vec::new(), None, 0);
    for run in runs {
        refutation = refutation.or_else(|| Some(run.disagreement()?.describe(&run.name)));
        screened += usize::from(matches!(run.state(), State::Screened(pass) if !pass.is_exact()));
        for cause in run.unconfirmed_failures() {
            lines.push(format!("{UNCONFIRMED}: only the screen of seed {} had: {cause}", run.name));
        }
    }
    if let Some(refutation) = refutation.filter(|_| screened > 0) {
        lines.push(format!(
            "{UNCONFIRMED}: {screened} screened passes need exact runs, since {refutation}"
        ));
    }
    lines
}

/// The causes without escaping, as a guest or a worker wrote them. Only JSON and HTML can show
/// those safely.
fn raw_causes(state: &State) -> Vec<String> {
    match state {
        State::Pending | State::Screened(_) | State::Expired(_) => Vec::new(),
        State::Waiting(look) => vec![format!("{} is not in the sweep's bundle", look.path)],
        State::Unreachable(_) => vec!["no shelf shows a copy of its trace".into()],
        State::Lost(_) => vec!["no copy of its trace is left".into()],
        State::SetAside(reason) => vec![(*reason).into()],
        State::Diverged(results) if results.len() == 1 => {
            vec!["a second run looked at a path that the first had not".into()]
        }
        State::Diverged(results) if have_one_digest(results) => {
            vec!["two runs had the same digest, and a checker judged them differently".into()]
        }
        State::Diverged(_) => vec!["two runs gave different digests".into()],
        State::Finished(result) => result.failures.clone(),
    }
}

fn have_one_digest(results: &[&RunResult]) -> bool {
    results.iter().all(|result| result.digest == results[0].digest)
}

pub fn results<'a>(state: &State<'a>) -> Vec<&'a RunResult> {
    match state {
        State::Finished(result)
        | State::Screened(result)
        | State::Expired(result)
        | State::Unreachable(result) => {
            vec![result]
        }
        State::Diverged(results) => results.clone(),
        _ => Vec::new(),
    }
}

/// Those of its results, or the one that a lost run must have when it is made again.
pub fn digests(state: &State) -> Vec<Digest> {
    match state {
        State::Lost(result) => vec![result.digest],
        State::Screened(result) if !result.is_exact() => Vec::new(),
        state => results(state).iter().map(|result| result.digest).collect(),
    }
}

pub fn result_of(history: &History) -> Option<&RunResult> {
    results(&history.state()).first().copied()
}

/// How the names of its fetched runs begin. The scenario's name may be a stranger's, so this is one plain word.
pub fn stem_of(sweep: &Sweep) -> String {
    let name = sweep.definition.file_name();
    let stem = Path::new(&name).file_stem().unwrap_or_default().to_string_lossy();
    let is_plain = |index, it: char| it.is_ascii_alphanumeric() || index > 0 && ".-".contains(it);
    stem.char_indices().map(|(index, it)| if is_plain(index, it) { it } else { '_' }).collect()
}

/// The command that looks into it, if it has a trace.
pub fn replay_command(sweep: &Sweep, history: &History) -> Option<String> {
    let (seed, store) = (history.name.seed, sweep.store.words());
    let stem = stem_of(sweep);
    let fetch = format!("tidelock fetch {store} --seed {seed}");
    match history.state() {
        State::Finished(result) if !history.name.branches.is_empty() => {
            let run = format!("{stem}-{}.run", history.name);
            Some(format!(
                "{fetch} --digest {:.12} --out {run} && tidelock replay {run}",
                result.digest
            ))
        }
        State::Finished(_) => {
            Some(format!("{fetch} --out {stem}-{seed}.run && tidelock replay {stem}-{seed}.run"))
        }
        State::Diverged(results) if !have_one_digest(&results) => {
            let [a, b] =
                [0, results.len() - 1].map(|place| format!("{:.12}", results[place].digest));
            let fetches = [&a, &b].map(|it| format!("{fetch} --digest {it} --out {it}.run"));
            Some(format!("{} && tidelock diff {a}.run {b}.run", fetches.join(" && ")))
        }
        _ => None,
    }
}

/// A finished seed as JSON. For a million of these, the maps of `json!` would take over a second.
#[derive(serde::Serialize)]
struct FinishedLine<'a> {
    branches: &'a [Branch],
    cause: Option<&'a String>,
    confirmed: bool,
    cpu_s: f64,
    /// With reruns, and attempts that gave no result.
    cpu_total_s: f64,
    digest: Digest,
    failures: &'a [String],
    /// What all the store's runs say of each of its failures.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    findings: Vec<&'a RawValue>,
    finished_ms: u64,
    outcome: Outcome,
    run_ms: u64,
    seed: u64,
    /// For `jq` and JavaScript, which round large numbers.
    seed_text: String,
    /// With `--known`, if it has a failure: `ongoing` if all its failures are known, and otherwise `new`.
    #[serde(skip_serializing_if = "Option::is_none")]
    standing: Option<Novelty>,
    started_ms: u64,
    state: &'static str,
    /// The failures that only a screen of it has had.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    unconfirmed: BTreeSet<&'a String>,
    undecided: bool,
    worker: &'a str,
}

/// Any other seed as JSON.
#[derive(serde::Serialize)]
struct UnfinishedLine<'a> {
    branches: &'a [Branch],
    cause: Option<String>,
    digests: Vec<Digest>,
    seed: u64,
    seed_text: String,
    state: String,
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    unconfirmed: BTreeSet<&'a String>,
}

/// A store's findings as JSON, by their signatures.
pub struct FindingsJson<'a>(BTreeMap<&'a str, Box<RawValue>>);

impl<'a> From<&'a Triage> for FindingsJson<'a> {
    fn from(triage: &'a Triage) -> Self {
        let json = |finding| to_raw_value(finding).expect("it is plain data");
        Self(triage.findings.iter().map(|finding| (&*finding.signature, json(finding))).collect())
    }
}

/// Only a finished seed has an `outcome`.
pub fn to_json(
    history: &History,
    findings: &FindingsJson<'_>,
    known: Option<&Known>,
) -> Box<RawValue> {
    let (&RunName { seed, ref branches }, state) = (&history.name, history.state());
    let unconfirmed = history.unconfirmed_failures();
    let State::Finished(result) = state else {
        let line = UnfinishedLine {
            branches,
            cause: raw_causes(&state).into_iter().next(),
            digests: digests(&state),
            seed,
            seed_text: seed.to_string(),
            state: standing_for_scripts(&state).0,
            unconfirmed,
        };
        return to_raw_value(&line).expect("it is plain data");
    };
    let (outcome, failures) = for_scripts(result.outcome, &result.failures, &result.sometimes);
    let line = FinishedLine {
        branches,
        cause: failures.first(),
        confirmed: history.was_rerun(),
        cpu_s: result.cpu_us as f64 / 1e6,
        cpu_total_s: history.cost().as_secs_f64(),
        digest: result.digest,
        failures: &failures,
        findings: failures
            .iter()
            .filter_map(|signature| Some(&**findings.0.get(&**signature)?))
            .collect(),
        finished_ms: result.finished_ms,
        outcome,
        run_ms: result.run_ms,
        seed,
        seed_text: seed.to_string(),
        standing: known
            .filter(|_| history.has_failed())
            .map(|known| if known.is_news(history) { Novelty::New } else { Novelty::Ongoing }),
        started_ms: result.started_ms,
        state: "finished",
        unconfirmed,
        undecided: outcome != result.outcome,
        worker: &result.worker,
    };
    to_raw_value(&line).expect("it is plain data")
}

/// Returns a finished seed's `outcome` and `failures`, or else its `state` and no failures.
pub fn standing_for_scripts(state: &State) -> (String, Vec<String>) {
    let State::Finished(result) = state else {
        return (status(state).to_lowercase().replace(' ', "_"), Vec::new());
    };
    let (outcome, failures) = for_scripts(result.outcome, &result.failures, &result.sometimes);
    (outcome.to_string(), failures)
}

/// Scripts know three outcomes, and a run with a check that was not made is no pass.
pub fn for_scripts(
    outcome: Outcome,
    failures: &[String],
    sometimes: &BTreeMap<String, bool>,
) -> (Outcome, Vec<String>) {
    match outcome {
        Outcome::Passed | Outcome::Failed | Outcome::Stopped => (outcome, failures.to_vec()),
        Outcome::Unchecked | Outcome::Interrupted => {
            (Outcome::Failed, vec!["a check was skipped".into()])
        }
        Outcome::Undecided => {
            let unmet = sometimes.iter().filter(|&(it, met)| !met && is_about_input(it));
            (Outcome::Failed, unmet.map(|(claim, _)| Unmet::signature(claim)).collect())
        }
    }
}

pub fn for_report(sweep: &Sweep, history: &History) -> tidelock_report::Seed {
    let state = history.state();
    let outcome = match state {
        State::Finished(result) => result.outcome.into(),
        State::Screened(_) => SeedOutcome::Screened,
        State::Expired(_) => SeedOutcome::Expired,
        State::Diverged(_) => SeedOutcome::Diverged,
        _ => SeedOutcome::Unfinished,
    };
    let replay = replay_command(sweep, history).unwrap_or_default();
    tidelock_report::Seed {
        seed: history.name.seed,
        outcome,
        signatures: raw_causes(&state),
        replay,
    }
}

/// The seeds that have not passed, under each of their causes, then the lines of `comparison`, and the totals.
pub fn summary(
    sweep: &Sweep,
    survey: &Survey,
    policy: &Policy,
    unmet: &Unmet,
    comparison: &str,
) -> String {
    /// Of a cause's seeds, this many get their command spelled out.
    const COMMANDS: usize = 10;
    let mut groups = BTreeMap::<_, Vec<RunName>>::new();
    for history in survey.values() {
        let history = &*history;
        for trouble in troubles(history, policy) {
            if !result_of(history).is_some_and(|run| verdicts::is_consequence(run, &trouble.1)) {
                groups.entry(trouble).or_default().push(history.name.clone());
            }
        }
    }
    let mut text = String::new();
    for ((status, cause), members) in groups {
        let seeds = Seeds::from_iter(members.iter().map(|run| run.seed));
        let noun = if members.len() == 1 { "seed" } else { "seeds" };
        writeln!(text, "{status}: {cause}\n  {} {noun}: {seeds:.20}", members.len()).ok();
        let members = || members.iter().map(|run| survey.history(run));
        text += &verdicts::consequences(members(), &cause);
        for command in members().take(COMMANDS).filter_map(|run| replay_command(sweep, &run)) {
            writeln!(text, "  {command}").ok();
        }
        if members().all(|history| history.given_up(policy).is_some()) {
            text += "  --retry tries again\n";
        }
    }
    text += &verdicts::allowed(survey.values());
    text += &tested::summary(&tested::count(survey.values()));
    unmet.lines().fold(text, |text, line| text + &line + "\n")
        + comparison
        + &totals(survey.values())
}

/// The assertions that must be met sometimes, and that no result has met.
#[derive(Default)]
pub struct Unmet {
    pub names: Vec<String>,
    /// Some run has no result here, and may be the one that meets them.
    pub is_undecided: bool,
}

impl Unmet {
    /// `is_partial` if some runs were left out of `histories`.
    pub fn of(histories: impl Iterator<Item = impl Borrow<History>>, is_partial: bool) -> Self {
        let (mut is_met, mut is_undecided) = (BTreeMap::<String, bool>::new(), is_partial);
        // The checks that no result so far has decided. If that is known of a few runs, it must not excuse them all.
        let mut open_checks = None::<Vec<String>>;
        for history in histories {
            let results = results(&history.borrow().state());
            is_undecided |= results.is_empty();
            for RunResult { failures, .. } in &results {
                let open = open_checks.get_or_insert_with(|| failures.clone());
                open.retain(|signature| {
                    undecided_check(signature).is_some() && failures.contains(signature)
                });
            }
            for (name, met) in results.iter().flat_map(|result| &result.sometimes) {
                match is_met.get_mut(name) {
                    Some(is_met) => *is_met |= met,
                    None => _ = is_met.insert(name.clone(), *met),
                }
            }
        }
        is_met.retain(|_, is_met| !*is_met);
        let open_checks =
            open_checks.iter().flatten().filter_map(|signature| undecided_check(signature));
        let claims = open_checks.map(|check| format!("{check} has an answer"));
        Self { names: is_met.into_keys().chain(claims).collect(), is_undecided }
    }

    pub fn is_failure(&self) -> bool {
        !self.names.is_empty() && !self.is_undecided
    }

    /// The same, but for the assertions that are `known` to be unmet.
    pub fn is_new_failure(&self, known: &Known) -> bool {
        self.is_failure() && self.signatures().any(|signature| known.record(&signature).is_none())
    }

    pub fn signatures(&self) -> impl Iterator<Item = String> {
        self.names.iter().map(|name| Self::signature(name))
    }

    /// Returns the name under which it can be known that no run meets `claim`.
    pub fn signature(claim: &str) -> String {
        format!("not met: {claim}")
    }

    pub fn lines(&self) -> impl Iterator<Item = String> {
        self.names.iter().map(|name| self.line("seed", name))
    }

    /// `noun` is what a run is called.
    pub fn line(&self, noun: &str, name: &str) -> String {
        match (self.is_undecided, tidelock_runner::fault_of_claim(name)) {
            (true, Some(fault)) => {
                format!("undecided: {fault} may strike only in a {noun} without a result")
            }
            (false, Some(fault)) => format!("failed: {fault} struck in no {noun}"),
            (true, None) => {
                format!("undecided: only a {noun} without a result may meet {}", Self::words(name))
            }
            (false, None) => format!("failed: no {noun} met {}", Self::words(name)),
        }
    }

    /// Tells a program's assertion from what a check needs before it can judge.
    pub(crate) fn words(claim: &str) -> String {
        match is_about_input(claim) {
            true => format!("the condition for a verdict, that {}", claim.escape_debug()),
            false => format!("the assertion {claim:?}"),
        }
    }
}

/// Returns words such as ``check `fresh` `` if the `signature` says that this check could not be decided.
fn undecided_check(signature: &str) -> Option<&str> {
    signature.strip_suffix(UNDECIDED).filter(|check| check.starts_with("check `"))
}

pub fn totals(histories: impl Iterator<Item = impl Borrow<History>>) -> String {
    let (mut counts, mut reruns, mut noun) = (BTreeMap::<_, usize>::new(), 0, "seeds");
    for history in histories {
        let history = history.borrow();
        *counts.entry(status(&history.state())).or_default() += 1;
        reruns += usize::from(history.was_rerun());
        noun = if history.name.branches.is_empty() { noun } else { "runs" };
    }
    let all: usize = counts.values().sum();
    let counts: Vec<_> = counts.iter().map(|(status, count)| format!("{count} {status}")).collect();
    format!("{all} {noun}: {}; {reruns} run twice to compare", counts.join(", "))
}

/// Whether it has all that `policy` asks for, but for a rerun that is still to come.
pub fn is_complete(history: &History, policy: &Policy) -> bool {
    let state = history.state();
    !matches!(state, State::Unreachable(_))
        && !results(&state).is_empty()
        && history.given_up(policy).is_none()
}

/// What these runs come to, of a sweep or of a hunt. `has_unmet_assertion` is about them all.
pub fn status_of_all(
    runs: impl Iterator<Item = Arc<History>>,
    policy: &Policy,
    has_unmet_assertion: bool,
    known: &Known,
) -> Status {
    let (mut has_stopped, mut are_complete) = (false, None);
    for run in runs {
        if known.is_exceeded_by(&run) {
            return Status::Failed;
        }
        has_stopped |= result_of(&run).is_some_and(|result| result.outcome == Outcome::Stopped);
        *are_complete.get_or_insert(true) &= is_complete(&run, policy);
    }
    if has_stopped {
        Status::Stopped
    } else if are_complete != Some(true) {
        Status::NoResult
    } else if has_unmet_assertion {
        Status::Failed
    } else {
        Status::Passed
    }
}

/// In order. A store may ask for millions of seeds, so their empty histories are made one at a time.
pub fn with_pending<'a>(
    survey: &'a Survey,
    seeds: &'a Seeds,
) -> impl Iterator<Item = Arc<History>> {
    let pending = seeds.iter().map(RunName::from).filter(|name| !survey.contains(name));
    let (mut pending, mut attempted) = (pending.peekable(), survey.values().peekable());
    std::iter::from_fn(move || {
        let is_next = |run: &Arc<History>| pending.peek().is_none_or(|name| run.name < *name);
        let history = attempted.next_if(is_next);
        history.or_else(|| pending.next().map(History::of).map(Arc::new))
    })
}

/// Returns what each run with one result has measured. That is in the ledger, so a run needs no trace.
pub fn measures_of(
    runs: impl Iterator<Item = Arc<History>>,
) -> impl Iterator<Item = (tidelock_sweep::RunName, Vec<tidelock_trace::Measured>)> {
    runs.filter_map(|run| match results(&run.state())[..] {
        [result] => Some((run.name.clone(), result.measures.clone())),
        _ => None,
    })
}
