use std::ops::ControlFlow;
use std::path::PathBuf;

use tidelock_report::comparison::{Comparison, Finding, Variant, least_seeds};
use tidelock_scenario::{Course, Scenario, Setting};
use tidelock_sweep::{Choice, History, Proposal, Seeds, Settled, Submitter};
use tidelock_untrusted::Escaped;

use super::sweep::Progress;
use crate::error::{Error, Exit, Result};
use crate::output::{self, advise, note};
use crate::sweeping::{SessionOptions, findings, log_warnings, unless_refused, until_interrupted};

const MAX_VARIANTS: usize = 64;

/// Run variants of a scenario with the same seeds, and say which measures differ
#[derive(clap::Args)]
#[command(after_help = "\
Each variant is held against the first, and is a sweep in a store of its own, below --store. Stopped and started
again, or given more seeds, it goes on where it was. Exits with 1 if a seed failed or a figure is undecided.

Examples:
  tidelock compare net.yaml --set fanout=4,8 --seeds 1..20 --store fanout --report fanout.html
  tidelock compare net.yaml --set node=old/node,new/node --store builds --fail-on-difference
  tidelock compare tcp.yaml quic.yaml --store transports --json")]
pub struct Compare {
    /// YAML files with `measures`. Each is a variant
    #[arg(required = true, value_name = "SCENARIO")]
    scenario: Vec<PathBuf>,
    /// A variant for each value of one of the scenario's `parameters`; \, is a comma within a value
    #[arg(long = "set", value_name = "NAME=A,B")]
    settings: Vec<Setting>,
    /// Such as 1..50, which includes both ends, or 7,41
    #[arg(long, value_name = "FIRST..LAST", default_value = "1..20")]
    seeds: Seeds,
    /// Have chaos, as if the scenario said `chaos: true`
    #[arg(long)]
    chaos: bool,
    /// How sure it is that noise alone has made none of the differences that are claimed
    #[arg(long, value_name = "PERCENT", default_value = "95", value_parser = confidence)]
    confidence: f64,
    /// Exit with 1 if any difference is shown
    #[arg(long)]
    fail_on_difference: bool,
    /// Write a web page with the intervals and the distributions
    #[arg(long, value_name = "FILE.html")]
    report: Option<PathBuf>,
    /// Print a JSON object for each figure
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    session: SessionOptions,
}

/// A variant that is yet to be swept.
struct Candidate {
    label: String,
    session: SessionOptions,
    proposal: Proposal,
}

fn confidence(text: &str) -> std::result::Result<f64, &'static str> {
    let percent = text.trim_end_matches('%').parse::<f64>().ok();
    let percent = percent.filter(|percent| (50.0..=99.9).contains(percent));
    percent.map(|percent| percent / 100.0).ok_or("write a number from 50 to 99.9")
}

impl Compare {
    pub fn execute(mut self) -> Result<Exit> {
        self.session.default_store(&self.scenario[0], "compare")?;
        if let Some(report) = self.report.as_deref().filter(|&path| path != "-") {
            output::require_vacant(report)?;
        }
        let candidates = self.candidates()?;
        let least = least_seeds(candidates.len(), self.confidence);
        if self.seeds.len() < least {
            note(format_args!("warning: it takes {least} seeds to show any difference"));
        }
        log_warnings();
        let (mut variants, mut troubles, mut exit) = (Vec::new(), Vec::new(), Exit::Passed);
        for candidate in &candidates {
            advise(format_args!("{}, in {}", candidate.label, candidate.session.store()));
            let Settled { survey, policy, refusal } = until_interrupted(self.sweep(candidate))?;
            let is_unmet = findings::Unmet::of(survey.values(), refusal.is_some()).is_failure();
            let own =
                findings::status_of_all(survey.values(), &policy, is_unmet, &Default::default());
            let own = unless_refused(own.into(), refusal);
            if own != Exit::Passed {
                troubles.push(format!(
                    "{}: {}",
                    candidate.label,
                    findings::totals(survey.values())
                ));
            }
            exit = if exit == Exit::Passed { own } else { exit };
            let runs = findings::measures_of(survey.values())
                .filter(|(run, _)| run.branches.is_empty() && self.seeds.contains(run.seed));
            let runs = runs.map(|(run, measures)| (run.seed, measures)).collect();
            variants.push(Variant { label: candidate.label.clone(), runs });
        }

        let comparison = Comparison::of(&variants, self.confidence);
        let text = if self.json { comparison.json_lines() } else { comparison.text() };
        output::print(|out| Ok(out.write_all(text.as_bytes())?))?;
        for trouble in &troubles {
            note(format_args!("failed: {trouble}"));
        }
        if let Some(path) = &self.report {
            let page = Escaped::lines(comparison.page(&troubles));
            output::write_file(path, |out| Ok(write!(out, "{page}")?))?;
        }
        let fails = comparison.differences.iter().any(|difference| match difference.verdict {
            Finding::Undecided => true,
            Finding::Higher | Finding::Lower => self.fail_on_difference,
            Finding::NoDifferenceShown => false,
        });
        Ok(if exit == Exit::Passed && fails { Exit::Failed } else { exit })
    }

    /// Reads all variants before any is run, so that a mistake in the last wastes nothing.
    fn candidates(&self) -> Result<Vec<Candidate>> {
        let (mut candidates, mut first_measures) = (Vec::new(), None);
        let combinations = combinations(&self.settings)?;
        if !(2..=MAX_VARIANTS).contains(&(self.scenario.len() * combinations.len())) {
            return Err(wrong_count());
        }
        if self.session.screen {
            let error = Error::new(Exit::BadInput, "a screen's times are not exact");
            return Err(error.help("leave --screen out"));
        }
        for path in &self.scenario {
            for (settings, varied) in &combinations {
                let course = Course { chaos: self.chaos, ..Course::default() };
                let scenario = Scenario::load_with(path, settings)?.on_course(course)?;
                if scenario.fork().is_some() || self.session.forking.is_given() {
                    let problem = "the seeds of a fork share one start, whose noise would pass for a difference";
                    let error = Error::new(Exit::BadInput, problem);
                    return Err(error.help("leave out --fork-at, and the scenario's `fork`"));
                }
                let measures = scenario.measures().iter();
                let mut measures =
                    Vec::from_iter(measures.map(|one| (one.name.clone(), one.scale.dimension)));
                measures.sort_by(|one, other| one.0.cmp(&other.0));
                if measures.is_empty()
                    || *first_measures.get_or_insert(measures.clone()) != measures
                {
                    let error = Error::new(
                        Exit::BadInput,
                        format_args!("{} has nothing to compare", path.display()),
                    );
                    return Err(error.help("give each variant the same `measures`"));
                }
                let file = (self.scenario.len() > 1).then(|| path.display().to_string());
                let label = Vec::from_iter(file.iter().chain(varied).map(String::as_str)).join(" ");
                let session = self.session.below(&store_of(candidates.len(), &label))?;
                let proposal = session.propose(scenario, Choice::of_seeds(&self.seeds))?;
                candidates.push(Candidate { label, session, proposal });
            }
        }
        Ok(candidates)
    }

    async fn sweep(&self, Candidate { session, proposal, .. }: &Candidate) -> Result<Settled> {
        let policy = session.policy();
        let session = session.open(Some(proposal), false).await?;
        let (workers, runner) = (session.workers().await?, session.runner().await?);
        let mut submitter =
            Submitter::attach(&session.sweep, workers, runner, &self.seeds, policy, false).await?;
        Progress::complete(&mut submitter, |_: &History| ControlFlow::Continue(())).await?;
        Ok(submitter.settle().await?)
    }
}

fn wrong_count() -> Error {
    Error::new(Exit::BadInput, format_args!("a comparison has from 2 to {MAX_VARIANTS} variants"))
        .help("give --set NAME=A,B, or two scenarios")
}

/// Returns each combination of the values, with the text of those settings that have more than one.
fn combinations(settings: &[Setting]) -> Result<Vec<(Vec<Setting>, Vec<String>)>> {
    let mut all = vec![(Vec::new(), Vec::new())];
    for Setting { name, value } in settings {
        let hidden = value.replace("\\,", "\0");
        let values = Vec::from_iter(hidden.split(',').map(|value| value.replace('\0', ",")));
        if all.len() * values.len() > MAX_VARIANTS {
            return Err(wrong_count());
        }
        for (settings, varied) in std::mem::take(&mut all) {
            for value in &values {
                let (mut settings, mut varied) = (settings.clone(), varied.clone());
                settings.push(Setting { name: name.clone(), value: value.clone() });
                varied.extend((values.len() > 1).then(|| format!("{name}={value}")));
                all.push((settings, varied));
            }
        }
    }
    Ok(all)
}

/// Returns a name that suits a folder, a bucket and a fleet. The number keeps equal labels apart.
fn store_of(place: usize, label: &str) -> String {
    let words = label.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    let words = Vec::from_iter(words.filter(|word| !word.is_empty())).join("-");
    format!("{}-{words:.60}", place + 1)
}
