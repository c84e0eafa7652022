//! A sweep on one machine: a dispatcher and its one worker, in the submitter's process.

use std::sync::Arc;

use async_trait::async_trait;
use tokio::sync::{Mutex, mpsc};

use crate::admission::JobSlot;
use crate::dispatch::{Allowed, Answer, Assignment, Call, Desk, Report, Scope};
use crate::worker::{Executor, Line, Worker};
use crate::{Error, History, Result, Runner, Watch};

/// The dispatcher knows no other store, so any name will do.
pub(crate) const STORE: &str = "";

pub(crate) struct Local {
    pub desk: Desk,
    runner: Runner,
    watch: Mutex<Watch>,
    news: mpsc::UnboundedSender<Vec<History>>,
}

impl Local {
    /// Also returns what its worker adds to the store.
    pub fn new(runner: Runner, watch: Watch) -> (Arc<Self>, mpsc::UnboundedReceiver<Vec<History>>) {
        let (news, receiver) = mpsc::unbounded_channel();
        (
            Arc::new(Self { desk: Desk::new(Scope::Process), runner, watch: watch.into(), news }),
            receiver,
        )
    }

    /// Reads what the ledger has gained, and tells the dispatcher and the submitter.
    pub async fn catch_up(&self) -> Result<Vec<History>> {
        let mut watch = self.watch.lock().await;
        let changed = watch.catch_up().await?;
        self.desk.tell(|dispatcher, now| {
            changed.iter().for_each(|history| dispatcher.learn(STORE, history.clone(), now));
        });
        self.news.send(changed.clone()).ok();
        Ok(changed)
    }

    /// Works until it is dropped, which ends its runs, or until it can't go on.
    pub async fn serve(self: Arc<Self>) -> Error {
        let workplace = self.runner.workplace.clone();
        // The command has refused checkers that it may not run, and one run is always tried.
        let profile = workplace.profile(Allowed::own_build(true), true);
        let worker = Worker::new(workplace, profile, self.clone(), self.clone());
        tokio::select! {
            never = self.desk.run() => match never {},
            served = worker.serve(std::future::pending()) => served.expect_err("nothing stops it"),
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
        self.catch_up().await?;
        Ok(report)
    }

    /// A worker that dies with its dispatcher is never on trial.
    async fn acquit(&self, _: &Assignment) {}
}
