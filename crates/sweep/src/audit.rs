//! Checks all that a store holds: the bundle, every record, and every run as `verify RUN` would.

use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_inputs::Listing;
use tidelock_trace::Error::OtherBuild;
use tidelock_untrusted::private::temporary_folder;

use crate::attempt::{Part, RunCopy};
use crate::error::cannot;
use crate::layers::Layers;
use crate::{CheckLevel, History, Result, State, Sweep, blocking, contents, traces};

/// Each takes as much temporary space as the run has.
const PARALLEL_RUNS: usize = 4;

#[derive(Clone, Debug, Default)]
pub struct Audit {
    pub inputs: usize,
    pub runs: usize,
    pub packets: u64,
    /// Empty if all is well.
    pub problems: Vec<String>,
    /// Another build has made traces that this one can't read, so only their files were checked.
    pub other_build: Option<String>,
    /// What the guests of the runs saw, for one seed.
    pub(crate) seen: Vec<Listing>,
}

impl Sweep {
    /// `progress` is told how much has been checked, and of how much.
    pub async fn audit(&self, progress: &dyn Fn(usize, usize)) -> Result<Audit> {
        let mut audit = Audit::default();
        let mut layers = audit.unless_damaged(Layers::read(self).await)?;
        for hash in layers.iter().flat_map(Layers::contents) {
            let checked = contents::check(&self.store, hash).await;
            audit.inputs += audit.unless_damaged(checked)?.iter().count();
        }
        audit.unless_damaged(self.requested().await)?;
        let survey = self.survey(None, CheckLevel::Quick).await?;
        let seeds = stream::iter(survey.values()).map(|history| self.audit_seed(history));
        let mut seeds = seeds.buffered(PARALLEL_RUNS);
        for (done, seed) in (1..).zip(survey.keys()) {
            let Audit { runs, packets, problems, other_build, seen, .. } =
                seeds.try_next().await?.unwrap_or_default();
            if let Some(layers) = &mut layers {
                let problem = audit.unless_damaged(layers.disagreement(&seen).await)?.flatten();
                audit.problems.extend(problem.map(|problem| format!("seed {seed}: {problem}")));
            }
            audit.runs += runs;
            audit.packets += packets;
            audit.problems.extend(problems);
            audit.other_build = audit.other_build.or(other_build);
            progress(done, survey.len());
        }
        Ok(audit)
    }

    /// A copy may have been collected since it was listed, so a problem counts only if it stays.
    pub(crate) async fn audit_seed(&self, history: &History) -> Result<Audit> {
        let audit = self.audit_listed(history).await?;
        if audit.problems.is_empty() {
            return Ok(audit);
        }
        self.audit_listed(&self.history(&history.name).await?).await
    }

    pub(crate) async fn audit_listed(&self, history: &History) -> Result<Audit> {
        let mut audit = Audit::default();
        // A worker that commits after its parts were collected leaves a record that is of no use.
        let is_late = |copy| history.supersedes(copy);
        let damage = history.damage.iter().filter(|it| !it.incomplete.is_some_and(is_late));
        let damage = damage.filter(|it| !it.is_of_unlisted || history.copies().next().is_none());
        audit.problems.extend(damage.map(|damage| damage.problem.clone()));
        if let State::Diverged(_) = history.state() {
            audit.problems.push("it is not deterministic: its runs differ".into());
        }
        for (copy, result) in history.copies() {
            let checked = self.verify_copy(copy, &result.parts, &mut audit).await;
            audit.unless_damaged(checked)?;
        }
        audit.problems.iter_mut().for_each(|it| *it = format!("seed {}: {it}", history.name));
        Ok(audit)
    }

    async fn verify_copy(&self, copy: RunCopy, parts: &[Part], audit: &mut Audit) -> Result<()> {
        let folder = temporary_folder(&std::env::temp_dir(), ".tidelock-");
        let folder = folder.map_err(cannot("write in", &std::env::temp_dir()))?;
        let manifest = traces::download(&self.store, copy, parts, folder.path()).await?;
        match blocking(move || tidelock_trace::verify(folder.path())).await {
            Ok(found) => {
                audit.runs += 1;
                audit.packets += found.packets;
                audit.problems.extend(found.problems.iter().map(ToString::to_string));
            }
            // In a sweep of this build, no run has that excuse.
            Err(OtherBuild(_)) if self.definition.require_this_version().is_ok() => {
                audit.problems.push("its trace is another build's".into());
            }
            Err(OtherBuild(build)) => audit.other_build = Some(build),
            Err(error) => return Err(error.into()),
        }
        audit.seen.push(traces::inputs_of(&manifest)?);
        Ok(())
    }
}

impl Audit {
    /// Damage is a finding. Any other error means that the check couldn't be made.
    fn unless_damaged<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(error) if error.is_damage() => self.problems.push(error.to_string()),
            result => return result.map(Some),
        }
        Ok(None)
    }
}
