//! `--junit`: a sweep's results as test cases, one for each check, each assertion and each other signature.

use std::collections::BTreeMap;
use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidelock_protocol::lower::exports::JUNIT;
use tidelock_report::junit::{Case, Standing, Suite};
use tidelock_report::triage::{NotSeen, Novelty, Triage};
use tidelock_scenario::check_signatures;
use tidelock_sweep::{History, Policy, Seeds, Sweep};
use tidelock_trace::Outcome;
use tidelock_untrusted::Escaped;

use super::findings::{self, Unmet};
use super::tested;
use crate::error::{Error, Exit, Result};
use crate::{json, output};

/// Of a signature's runs, this many get their command spelled out.
const COMMANDS: usize = 3;

#[derive(clap::Args)]
pub struct Junit {
    /// Also write the results as JUnit XML. It replaces no file but one that it has written
    #[arg(long, value_name = "FILE.xml")]
    junit: Option<PathBuf>,
}

/// The runs to report. It is called for each pass over them.
pub type Runs<'a> = &'a dyn Fn() -> Box<dyn Iterator<Item = Arc<History>> + 'a>;

impl Junit {
    /// Refuses a bad place before any work is done. An earlier report goes now, so that it can't pass for this one's.
    pub fn make_room(&self) -> Result<()> {
        if json::is_owed() && self.junit.as_deref().is_some_and(|path| path == "-") {
            let error = Error::new(Exit::BadInput, "--json and `--junit -` both want stdout");
            return Err(error.help("give --junit a file"));
        }
        let Some(path) = self.junit.as_deref().filter(|&path| path != "-") else { return Ok(()) };
        if is_ours(path) {
            fs::remove_file(path)?;
        }
        output::require_vacant(path)
    }

    pub fn is_wanted(&self) -> bool {
        self.junit.is_some()
    }

    /// `problems` are those of the store as a whole.
    pub fn write(
        &self,
        sweep: &Sweep,
        runs: Runs<'_>,
        policy: &Policy,
        problems: &[String],
        triage: &Triage,
    ) -> Result<()> {
        let Some(path) = &self.junit else { return Ok(()) };
        let (tested, mut cases) = (tested::count(runs()), failures(sweep, runs, policy, triage));
        let has_failure = cases.values().any(|case| case.standing == Standing::Failed);
        let unmet = Unmet::of(runs(), !problems.is_empty());
        // A failure may have kept the runs from getting as far.
        let of_unmet =
            if unmet.is_failure() && !has_failure { Standing::Failed } else { Standing::Skipped };
        let assertion = |name: &str| format!("assertion `{}`", Escaped::field(name));
        for name in &unmet.names {
            let title =
                if tested.assertions.contains_key(name) { assertion(name) } else { name.clone() };
            let mut findings = triage.findings.iter().filter(|finding| finding.known.is_some());
            let is_known = findings.any(|finding| finding.signature == Unmet::signature(name));
            let standing = if is_known { Standing::Skipped } else { of_unmet };
            cases.entry(title).or_insert(Case::new(standing, unmet.line("run", name)));
        }
        for NotSeen { signature, known, odds, .. } in triage.not_seen.iter().flatten() {
            let case = Case::new(Standing::Passed, format!("not seen: {odds}{known}"));
            cases.entry(Escaped::field(signature).to_string()).or_insert(case);
        }
        for (name, &count) in &tested.assertions {
            let standing = if count > 0 { Standing::Passed } else { Standing::Skipped };
            cases.entry(assertion(name)).or_insert(Case::new(
                standing,
                format!("reached in {count} of {} runs", tested.runs),
            ));
        }
        let has_passed = |run: &History| {
            findings::result_of(run).is_some_and(|result| result.outcome == Outcome::Passed)
        };
        let passes = runs().filter(|run| has_passed(run)).count();
        for signature in check_signatures(&sweep.definition.text) {
            let signature = Escaped::field(signature).to_string();
            if !cases.keys().any(|title| title.starts_with(&signature)) {
                let standing = if passes > 0 { Standing::Passed } else { Standing::Skipped };
                cases.insert(
                    signature,
                    Case::new(standing, format!("{passes} of {} runs passed", tested.runs)),
                );
            }
        }
        let totals = findings::totals(runs());
        let is_whole = problems.is_empty()
            && tested.runs > 0
            && runs().all(|run| findings::is_complete(&run, policy));
        let standing = match is_whole {
            true => Standing::Passed,
            false if has_failure && problems.is_empty() => Standing::Skipped,
            false => Standing::Error,
        };
        cases.insert(
            "every run has a result".into(),
            Case { standing, message: totals.clone(), details: problems.join("\n") },
        );

        let suite = Suite {
            name: &sweep.definition.file_name(),
            cpu: runs().fold(Default::default(), |sum, run| run.cost().saturating_add(sum)),
            output: &(tested::summary(&tested) + &triage.comparison() + &totals),
            tested: &tested,
            cases: &cases,
        };
        output::write_file(path, |out| Ok(suite.write(out)?))
    }
}

fn is_ours(path: &Path) -> bool {
    let mut start = [0; JUNIT.len()];
    path.symlink_metadata().is_ok_and(|metadata| metadata.is_file())
        && fs::File::open(path).and_then(|mut file| file.read_exact(&mut start)).is_ok()
        && start == JUNIT.as_bytes()
}

/// Returns a case for each signature, and for each reason why a run has no result. A known failure is skipped.
fn failures(
    sweep: &Sweep,
    runs: Runs<'_>,
    policy: &Policy,
    triage: &Triage,
) -> BTreeMap<String, Case> {
    let mut groups = BTreeMap::<String, (&str, Vec<u64>, Vec<String>)>::new();
    for run in runs() {
        for (status, cause) in findings::troubles(&run, policy) {
            // Other runs may have it as a known failure, which is skipped.
            let cause =
                if status == findings::UNCONFIRMED { format!("{status}: {cause}") } else { cause };
            let (_, seeds, commands) =
                groups.entry(cause).or_insert((status, Vec::new(), Vec::new()));
            seeds.push(run.name.seed);
            if commands.len() < COMMANDS {
                commands.extend(findings::replay_command(sweep, &run));
            }
        }
    }
    let findings =
        triage.findings.iter().map(|one| (Escaped::field(&one.signature).to_string(), one));
    let findings = BTreeMap::from_iter(findings);
    let case = |(cause, (status, seeds, mut commands)): (String, (&str, Vec<u64>, Vec<String>))| {
        let mut message = format!(
            "{status} in {} runs, of the seeds {:.20}",
            seeds.len(),
            Seeds::from_iter(seeds)
        );
        let mut standing = if status == "failed" { Standing::Failed } else { Standing::Error };
        if let Some(finding) = findings.get(&cause) {
            match (finding.standing, &finding.known) {
                (_, Some(record)) => message = format!("ongoing: {message}{record}"),
                (Some(Novelty::New), _) => message = format!("new: {message}"),
                _ => {}
            }
            if standing == Standing::Failed && finding.known.is_some() && !triage.are_runs_cut_short
            {
                standing = Standing::Skipped;
            }
            if let Some(smallest) = &finding.smallest {
                commands.retain(|command| *command != smallest.command);
                commands.insert(0, smallest.command.clone());
                commands.truncate(COMMANDS);
            }
            commands.push(finding.details());
        }
        (cause, Case { standing, message, details: commands.join("\n") })
    };
    groups.into_iter().map(case).collect()
}
