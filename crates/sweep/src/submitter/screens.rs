//! Once a screen has disagreed with its exact run, no screened pass of that store can be believed. So the
//! submitter screens no more, and waits for those passes to be made again. A dispatcher sees to that even with no submitter.

use tracing::warn;

use super::Submitter;
use crate::{History, State};

impl Submitter {
    /// Stops screening if `history` gives cause.
    pub(super) fn heed_screen_of(&mut self, history: &History) {
        let Some(disagreement) = history.disagreement().filter(|_| self.policy.screens) else {
            return;
        };
        warn!(
            "screening stops, since {}; the seeds that only a screen has passed are made again",
            disagreement.describe(&history.name)
        );
        (self.policy.screens, self.has_stale_order) = (false, true);
    }

    /// Makes outstanding the passes that rest on a screen. The watcher has seen them, and sees again only one that fails.
    pub(super) fn doubt_screened_passes(&mut self) {
        let fold = self.feed.fold.clone();
        for history in fold.lock().survey.values() {
            if matches!(history.state(), State::Screened(result) if !result.is_exact())
                && self.follows(&history.name)
                && self.outstanding.insert(history.name.clone())
            {
                self.shown_early.insert(history.name.clone());
            }
        }
    }
}
