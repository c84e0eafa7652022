//! Spreads the verification of a store over its workers. A worker reports only the runs that it has
//! found intact. Every other run, whether it is damaged or no worker got to it, is checked by the
//! process that asked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, interval};
use tracing::warn;

use crate::queue::{Job, Lane, Policy, Purpose, Queue};
use crate::{Result, RunName, Runner, Survey};

const POLICY: Policy = Policy {
    keeps_passing: true,
    rerun_percent: 0.0,
    lease: Duration::from_secs(10),
    notes_moments: false,
};
const CHECK_PERIOD: Duration = Duration::from_secs(1);
/// Jobs or answers that are lost this often are not sent again.
const MAX_ROUNDS: usize = 3;

/// A worker's answer about one record object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vouched {
    record: String,
    /// Tells this audit's answers from those to an earlier one.
    ticket: u64,
    /// Where the worker has read it. A snapshot may pass for the original, and so share its queue.
    place: String,
    /// The runs that are whole, each with the number of its packets.
    runs: Vec<(RunName, u64)>,
}

/// For each record object, the runs that workers have vouched for.
pub(crate) type Vouchers = BTreeMap<String, BTreeMap<RunName, u64>>;

impl Runner {
    pub(crate) async fn vouch(&self, record: &str, ticket: u64) -> Result<Vouched> {
        let mut runs = Vec::new();
        for history in self.sweep.read_key(record).await.unwrap_or_default() {
            let Ok(audit) = self.sweep.audit_listed(&history).await else { continue };
            let agrees = matches!(self.bundle.disagreement(&audit.seen).await, Ok(None));
            if agrees && audit.runs == 1 && audit.problems.is_empty() {
                runs.push((history.name, audit.packets));
            }
        }
        Ok(Vouched { record: record.into(), ticket, place: self.sweep.store.place(), runs })
    }
}

/// `progress` is told how many record objects have been checked, and of how many.
pub(crate) async fn ask_workers(
    queue: &dyn Queue,
    place: &str,
    survey: &Survey,
    progress: &dyn Fn(usize, usize),
) -> Vouchers {
    let entries = survey.values().flat_map(|history| &history.entries);
    let records = entries.filter(|entry| entry.has_trace).map(|entry| &*entry.object.key);
    let mut vouchers = Vouchers::new();
    if let Err(error) = gather(queue, place, records.collect(), &mut vouchers, progress).await {
        warn!("{error}; checking the rest here");
    }
    vouchers
}

async fn gather(
    queue: &dyn Queue,
    place: &str,
    mut unanswered: BTreeSet<&str>,
    vouchers: &mut Vouchers,
    progress: &dyn Fn(usize, usize),
) -> Result<()> {
    let (mut heartbeat, mut checks) = (queue.listen(None).await?, interval(CHECK_PERIOD));
    let (ticket, all) = (fastrand::u64(..), unanswered.len());
    let (mut heard, mut rounds, mut has_opened) = (Instant::now(), 0, false);
    while !unanswered.is_empty() && heard.elapsed() < 2 * POLICY.lease {
        tokio::select! {
                    biased;
                    Some(heartbeat) = heartbeat.next() => {
                        heard = Instant::now();
                        let Some(it) = heartbeat.vouched.filter(|it| it.ticket == ticket) else { continue };
                        if unanswered.remove(&*it.record) {
                            let runs = it.runs.into_iter().filter(|_| it.place == place);
        vouchers.insert(it.record, runs.collect());
                            progress(vouchers.len(), all);
                        }
                    }
                    _ = checks.tick() => match queue.backlog().await {
                        Ok(Some(1..)) | Err(_) if rounds > 0 => {}
                        _ if rounds == MAX_ROUNDS => break,
                        backlog => {
                            if backlog?.is_none() {
                                queue.reset(POLICY.lease).await?;
                                has_opened = true;
                            }
                            let verify = |&it: &&str| Purpose::Verify { record: it.into(), ticket };
                            let jobs = unanswered.iter().map(|it| Job::new(Vec::new(), verify(it), POLICY));
                            queue.send(&jobs.collect::<Vec<_>>(), Lane::Back).await?;
                            (heard, rounds) = (Instant::now(), rounds + 1);
                        }
                    },
                }
    }
    if !unanswered.is_empty() {
        warn!("no worker has checked {} records; checking them here", unanswered.len());
    }
    // A sweep that was started meanwhile may have added jobs that nobody would send again.
    if has_opened && queue.backlog().await? <= Some(unanswered.len() as u64) {
        queue.close().await?;
    }
    Ok(())
}
