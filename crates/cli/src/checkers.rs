//! The user's permission to run checkers that come from a run, a bundle or a store. They are
//! programs of whoever made that, and run on the real machine.

use tidelock_scenario::{Scenario, checker_commands};

use crate::error::{Error, Exit, Result};

#[derive(Clone, Copy, clap::Args)]
pub struct Checkers {
    // Gives a verdict to a run that would be `unchecked`. Off because a stranger's checker can do
    // whatever you can. Turn it on if you trust its author. See journal/verdicts.md.
    /// Run the stored scenario's checkers on this machine, outside the simulation, with your rights
    #[arg(long)]
    pub allow_checkers: bool,
}

impl Checkers {
    /// Refuses the text of a stored scenario if it has checkers that are not allowed.
    pub fn admit(self, scenario: &str) -> Result<()> {
        match self.withheld(scenario) {
            None => Ok(()),
            Some(problem) => Err(Error::new(Exit::BadInput, problem)
                .help("if you trust whoever made it, give --allow-checkers")),
        }
    }

    /// Says which commands of a stored scenario are not run, if there are any.
    pub fn withheld(self, scenario: &str) -> Option<String> {
        let commands = Some(checker_commands(scenario)).filter(|it| !it.is_empty())?;
        let problem = "the stored scenario has checkers, which run outside the simulation:";
        (!self.allow_checkers).then(|| format!("{problem}\n  {}", commands.join("\n  ")))
    }

    pub fn apply_to(self, scenario: &mut Scenario) {
        if self.allow_checkers {
            scenario.allow_checkers();
        }
    }
}
