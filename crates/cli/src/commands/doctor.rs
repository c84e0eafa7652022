use std::ops::ControlFlow;
use std::path::PathBuf;

use tidelock_runner::{Attempt, Options, source_of};
use tidelock_scenario::Scenario;
use tidelock_trace::{Durability, Outcome};
use tidelock_untrusted::private::temporary_folder;

use crate::error::{Exit, Result};
use crate::output::{advise, conclude};

/// Check that this machine can run simulations, or a certain scenario
#[derive(clap::Args)]
#[command(after_help = "\
Exits with 2 if the scenario has a mistake, and with 4 if the machine lacks something.

Example:
  tidelock doctor examples/driftnet/full.yaml")]
pub struct Doctor {
    /// A YAML file
    scenario: Option<PathBuf>,
    #[command(flatten)]
    settings: crate::arguments::Settings,
}

impl Doctor {
    pub fn execute(self) -> Result<Exit> {
        let mut findings = Vec::new();
        let mut hosts = 1;
        if let Some(path) = &self.scenario {
            let scenario = self.settings.load(path)?;
            scenario.notices().iter().for_each(|notice| advise(format_args!("note: {notice}")));
            let attempt = Attempt::new(&scenario, scenario.seed(), source_of(&scenario)?)?;
            hosts = attempt.resolved().world().host_count();
            findings.push((format!("the scenario, with {hosts} hosts"), None));
        }
        let processor = tidelock_runner::check_processor().err();
        findings.push(("processor".into(), processor.map(|error| error.to_string())));
        let needs = tidelock_engine::machine::needs(hosts, hosts);
        findings.extend(needs.into_iter().map(|need| (need.what.into(), need.problem)));
        findings.push(("a trial run".into(), trial().err().map(|error| error.to_string())));
        findings.push((format!("the shim, {}", tidelock_engine::Build::get().shim_kind), None));

        let is_fit = findings.iter().all(|(_, problem)| problem.is_none());
        let lines = findings.iter().map(|(what, problem)| match problem {
            None => format!("ok      {what}"),
            Some(problem) => format!("FAILED  {what}: {problem}"),
        });
        let exit = if is_fit { Exit::Passed } else { Exit::NoResult };
        conclude(exit, lines.collect::<Vec<_>>().join("\n"))
    }
}

/// Runs the one program that is sure to be here, this one, as a guest.
fn trial() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let folder = temporary_folder(&std::env::temp_dir(), "tidelock-")?;
    let program = std::env::current_exe()?;
    let text = format!(
        "general: {{ stop_time: 1s }}\n\
         hosts: {{ trial: {{ processes: [{{ path: {program:?}, args: --version }}] }} }}"
    );
    let scenario = Scenario::parse(&text, &folder.path().join("trial.yaml"), &Default::default())?;
    let options = Options { durability: Durability::Scratch, ..Options::default() };
    let attempt = Attempt::new(&scenario, 1, source_of(&scenario)?)?;
    let finished =
        attempt.run(&folder.path().join("run"), options, &mut |_| ControlFlow::Continue(()))?;
    match finished.manifest.verdict {
        verdict if verdict.outcome == Outcome::Passed => Ok(()),
        verdict => Err(verdict.signature.unwrap_or_default().into()),
    }
}
