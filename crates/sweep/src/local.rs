//! A sweep on one machine: a dispatcher and its one worker, in the submitter's process.

use std::sync::Arc;

use async_trait::async_trait;

use crate::admission::JobSlot;
use crate::dispatch::{Allowed, Answer, Assignment, Call, Desk, Report};
use crate::feed::Feed;
use crate::worker::{Executor, Line, Stay, Worker};
use crate::{Error, Result, Runner};

pub(crate) struct Local {
    pub desk: Arc<Desk>,
    /// It tells the desk what it reads.
    pub feed: Arc<Feed>,
    pub runner: Runner,
}

impl Local {
    /// Works until it is dropped, which ends its runs, or until it can't go on.
    pub async fn serve(self: Arc<Self>) -> Error {
        // All that this process does is for the one sweep, even between its jobs.
        let _billed = self.runner.begin_work();
        let workplace = self.runner.workplace.clone();
        // The command has refused checkers that it may not run, and one run is always tried.
        let profile =
            workplace.profile(Allowed::of_version(tidelock_runner::version(), true), None);
        let worker = Worker::new(workplace, profile, self.clone(), self.clone());
        tokio::select! {
            never = self.desk.run() => match never {},
            served = worker.serve(Stay::default(), futures_util::stream::pending()) => served.expect_err("nothing stops it"),
        }
    }
}

#[async_trait]
impl Line for Local {
    async fn call(&self, call: Call) -> Result<Answer> {
        Ok(self.desk.call(call).await)
    }
}

#[async_trait]
impl Executor for Local {
    async fn execute(&self, assignment: &Assignment, slot: JobSlot) -> Result<Report> {
        let report = self.runner.execute(assignment, slot).await?;
        self.feed.catch_up().await.map(|()| report)
    }

    /// A worker that dies with its dispatcher is never on trial.
    async fn acquit(&self, _: &Assignment) {}
}
