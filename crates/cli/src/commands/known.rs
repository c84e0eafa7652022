use std::io::Write;
use std::path::{Path, PathBuf};
use std::{fs, io};

use tidelock_hunt::findings::Unmet;
use tidelock_hunt::{Entry, Known, Sorted, with_entries};
use tidelock_report::triage::{Finding, Triage};
use tidelock_untrusted::{Escaped, drafts, parent_of};

use crate::error::{Error, Exit, Result};
use crate::output::{conclude, label_if_hidden, write_file};
use crate::sweeping::{StoreAddress, known, log_warnings};

/// Keep the file of known failures that `--known` takes
#[derive(clap::Subcommand)]
pub enum KnownCommand {
    Add(Add),
}

/// Add a store's failures to the file. No other command writes to it
#[derive(clap::Args)]
#[command(after_help = "\
To take a failure out again, delete its entry.

Example:
  tidelock known add known.yaml night.store --failure 'stale read' --note 'issue 412'")]
pub struct Add {
    /// A YAML file, which is made if it doesn't exist
    file: PathBuf,
    #[command(flatten)]
    address: StoreAddress,
    /// Only this failure: its signature, or a part that no other has. It may be given several times [default: all]
    #[arg(long = "failure", value_name = "TEXT")]
    failures: Vec<String>,
    /// Words to show beside them, such as the number of an issue
    #[arg(long, value_name = "TEXT")]
    note: Option<String>,
}

impl KnownCommand {
    pub fn execute(self) -> Result<Exit> {
        let Self::Add(add) = self;
        add.execute()
    }
}

impl Add {
    fn execute(self) -> Result<Exit> {
        let exists = self.file.symlink_metadata().is_ok();
        let (text, known) = if exists { known::read_file(&self.file)? } else { Default::default() };
        log_warnings();
        let triage = self.address.with_sweep(async |sweep| {
            let (survey, _trouble) = sweep.survey().await?;
            let unmet = Unmet::of(survey.values(), false);
            Ok(Sorted::of(&sweep, survey.values(), &unmet, Some(&known)).triage)
        })?;
        let mut chosen = self.choose(&triage)?;
        chosen.retain(|finding| finding.known.is_none());
        let entry = |finding: &&Finding| Entry::new(finding, triage.runs, self.note.clone());
        let text = with_entries(&text, &Vec::from_iter(chosen.iter().map(entry)));
        let has_all = |read: Known| {
            chosen.iter().all(|finding| read.lists(&finding.signature, &finding.causes))
        };
        if !Known::parse(&text).is_ok_and(has_all) {
            let problem = format_args!("can't add to the list in {}", self.file.display());
            let help = "begin each entry with `- ` on a line of its own, and have no `[` or `...`";
            return Err(Error::new(Exit::BadInput, problem).help(help));
        }
        if !exists {
            write_file(&self.file, |out| Ok(out.write_all(text.as_bytes())?))?;
        } else if !chosen.is_empty() {
            replace(&self.file, &text)?;
        }
        let added =
            chosen.iter().map(|finding| format!("added: {}\n", Escaped::field(&finding.signature)));
        let added: String = added.collect();
        conclude(
            Exit::Passed,
            format_args!("{added}{} added to {}", chosen.len(), self.file.display()),
        )
    }

    /// An assertion that no run has met is added only by name, since a short hunt meets few.
    fn choose<'a>(&self, triage: &'a Triage) -> Result<Vec<&'a Finding>> {
        let all = Vec::from_iter(triage.findings.iter().map(|finding| finding.signature.clone()));
        let pick =
            |wanted: &String| crate::variants::pick_signature(&all, wanted, &self.address.store);
        let picked = self.failures.iter().map(pick).collect::<Result<Vec<_>>>()?;
        let is_chosen = |finding: &&Finding| {
            picked.contains(&finding.signature) || picked.is_empty() && finding.runs > 0
        };
        Ok(triage.findings.iter().filter(is_chosen).collect())
    }
}

/// Leaves either the old text or the new one. The file keeps its mode, and a link to it stays a link.
fn replace(path: &Path, text: &str) -> io::Result<()> {
    let path = fs::canonicalize(path)?;
    let mut draft = drafts::file_in(parent_of(&path))?;
    draft.write_all(text.as_bytes())?;
    label_if_hidden(draft.path())?;
    draft.as_file().set_permissions(path.metadata()?.permissions())?;
    draft.as_file().sync_all()?;
    Ok(draft.persist(&path).map(drop)?)
}
