use std::path::PathBuf;

use tidelock_fleet::Revoker;

use super::{bad_input, unanswered};
use crate::error::{Exit, Result};
use crate::output::{conclude, note};
use crate::sweeping::{log_warnings, until_interrupted};

/// Shut out every plan that a user or a group of workers has had so far, for good
#[derive(clap::Args)]
#[command(after_help = "\
It exits with 0 once every server refuses those plans and has cut their connections. It exits with 1
if some server hasn't confirmed that, and names it. With no name it repeats all earlier revocations.
To give the same name a new plan, pass it to `fleet plan` again.

Examples:
  tidelock fleet revoke plans alice
  tidelock fleet revoke plans owner worker reader    # fleet.json, worker.json and reader.json")]
pub struct Revoke {
    /// The folder that `fleet plan` wrote, with its authority.json
    folder: PathBuf,
    /// As they were given to `fleet plan`
    names: Vec<String>,
}

impl Revoke {
    pub fn execute(self) -> Result<Exit> {
        log_warnings();
        let revoker = Revoker::record(&self.folder, &self.names).map_err(bad_input)?;
        let untold = until_interrupted(async {
            let help = "no server refuses those plans yet, so run this again";
            revoker.commit().await.map_err(|error| unanswered(error).help(help))?;
            revoker.tell_servers().await.map_err(unanswered)
        })?;
        for (server, error) in &untold {
            if let tidelock_ledger::Error::Refused(_) = error {
                note(format_args!(
                    "warning: {server} admits revoked plans until it is upgraded ({error})"
                ));
            } else {
                note(format_args!(
                    "warning: {server} hasn't confirmed it, and may admit revoked plans for two more minutes ({error})"
                ));
            }
        }
        let names = Vec::from_iter(revoker.revocations.iter().map(|revoked| &*revoked.name));
        let names = if names.is_empty() { "nobody".into() } else { names.join(", ") };
        let exit = if untold.is_empty() { Exit::Passed } else { Exit::Failed };
        conclude(exit, format_args!("the ledger has revoked the earlier plans of {names}"))
    }
}
