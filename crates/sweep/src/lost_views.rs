//! Makes runs again to find out which files they saw, when damage has taken the store's list of those.

use std::collections::BTreeMap;

use tidelock_inputs::{Hash, Listing};

use crate::choice::{self, ALLOW_FILES};
use crate::identity::USE_ANOTHER;
use crate::layers::view_of;
use crate::simulator::Ending;
use crate::{Error, Result, RunName, Runner, Survey};

impl Runner {
    /// Makes one run for each unfounded view, and adds its files to the bundle. Fails unless it has that view again.
    pub(crate) async fn restore_unfounded_views(&self, survey: &Survey) -> Result<()> {
        let Some(origin) = &self.origin else { return Ok(()) };
        let (views, mut runs) = (survey.unfounded_views(), BTreeMap::<Hash, RunName>::new());
        for history in survey.values().take_while(|_| !views.is_empty()) {
            if let Some(view) = history.view().filter(|view| views.contains(view))
                && runs.get(&view).is_none_or(|run| !origin.choice.includes(run))
            {
                runs.insert(view, history.name.clone());
            }
        }
        // The others can look only where the chosen runs have.
        let mut runs = Vec::from_iter(runs);
        runs.sort_by_key(|(_, run)| !origin.choice.includes(run));
        for (view, run) in runs {
            let seen = match self.dry_run(run.clone(), self.bundle.listing().await?).await? {
                Ok(seen) => seen,
                // The store has that answer, but this machine hasn't confirmed it.
                Err(Ending::Unrecorded(input)) if self.bundle.can_answer(&input).await? => {
                    return Err(choice::refusal(&run, input.path));
                }
                Err(_) => Listing::default(),
            };
            if view_of(&seen) != view {
                return Err(self.other_files(&run));
            }
            self.bundle.add(&run, &seen, origin).await?;
        }
        Ok(())
    }

    fn other_files(&self, run: &RunName) -> Error {
        let loss =
            format!("{} has lost the list of the files that seed {run} saw", self.sweep.store);
        match self.sees_origin(run) {
            true => Error::refused(
                format!("{loss}, and that seed sees other files here"),
                format!("put back the files that the sweep was started with, or {USE_ANOTHER}"),
            ),
            false => Error::Unasked {
                problem: loss,
                help: format!("ask for that seed too; or, {ALLOW_FILES}"),
            },
        }
    }
}
