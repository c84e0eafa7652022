//! A fleet's orders and workers, as `fleet status` prints them.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidelock_dispatch::{Certificate, OrderStatus, Overview, Share, WorkerState, WorkerStatus};
use tidelock_untrusted::Escaped;

/// Workers that are alike share a line, which names so many of them.
const NAMED_WORKERS: usize = 3;

pub fn write(out: &mut Formatter, work: &Overview) -> fmt::Result {
    let Overview { workers, window, shares, orders, worker_list, stall } = work;
    writeln!(out, "{workers} workers, which may have {window} jobs at a time")?;
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    for worker in worker_list {
        alike
            .entry((&worker.version, &worker.certificate, &worker.refusals))
            .or_default()
            .push(worker);
    }
    for workers in alike.values() {
        write_workers(out, workers)?;
    }
    for Share { user, jobs, queued_runs } in shares {
        let user = Escaped::field(user);
        writeln!(out, "user   {user} has {jobs} jobs, and about {queued_runs} runs queued")?;
    }
    for order in orders {
        write_order(out, order)?;
    }
    if let Some(stall) = stall {
        writeln!(out, "no run finishes, since the workers' {}", Escaped::field(stall.to_string()))?;
    }
    Ok(())
}

fn write_workers(out: &mut Formatter, workers: &[&WorkerStatus]) -> fmt::Result {
    let WorkerStatus { version, certificate, refusals, .. } = workers[0];
    let names = Vec::from_iter(workers.iter().take(NAMED_WORKERS).map(|worker| &*worker.name));
    write!(out, "worker {}", Escaped::field(names.join(", ")))?;
    if workers.len() > NAMED_WORKERS {
        write!(out, " and {} more", workers.len() - NAMED_WORKERS)?;
    }
    let count = |state: WorkerState| {
        let count = workers.iter().filter(|worker| worker.state == state).count();
        (count > 0).then(|| format!("{count} {}", state.name()))
    };
    let states = Vec::from_iter(WorkerState::ALL.into_iter().filter_map(count)).join(", ");
    write!(out, ": {states}; Tidelock {}", Escaped::field(version))?;
    if let Some(Certificate { name, due_s, expires_s }) = certificate {
        write!(out, "; group {}", Escaped::field(name))?;
        let now_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        if now_s >= *due_s {
            write!(
                out,
                ", whose certificate EXPIRES in {}",
                roughly(expires_s.saturating_sub(now_s))
            )?;
        }
    }
    writeln!(out)?;
    for (store, reason) in refusals {
        writeln!(out, "       refuses {}: it {}", Escaped::field(store), Escaped::field(reason))?;
    }
    Ok(())
}

fn write_order(out: &mut Formatter, order: &OrderStatus) -> fmt::Result {
    let OrderStatus { runs, running_runs, priority, .. } = order;
    let [store, kind, user] = [&order.store, &order.kind, &order.user].map(Escaped::field);
    write!(out, "order  {store}: a {kind} of {user}")?;
    if *priority != 0 {
        write!(out, ", priority {priority}")?;
    }
    match order.done_runs {
        Some(done) => write!(out, "; {done} of {runs} runs done, {running_runs} running")?,
        None => write!(out, "; {runs} runs, which a new keeper is still counting")?,
    }
    if order.waiting_runs > 0 {
        write!(out, ", {} waiting for a submitter or a fit machine", order.waiting_runs)?;
    }
    if let Some(rate) = order.runs_per_hour {
        write!(out, "; {rate} an hour")?;
    }
    if let Some(seconds) = order.seconds_left {
        write!(out, ", about {} left", roughly(seconds))?;
    }
    if let Some(refusal) = &order.refusal {
        write!(out, "; no worker may run it: {}", Escaped::field(refusal))?;
    }
    writeln!(out)
}

/// Gives the two largest units.
fn roughly(seconds: u64) -> String {
    let exactly = humantime::format_duration(Duration::from_secs(seconds)).to_string();
    Vec::from_iter(exactly.split(' ').take(2)).join(" ")
}
