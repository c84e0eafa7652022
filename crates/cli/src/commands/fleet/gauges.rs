//! A fleet's status as Prometheus metrics.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use metrics::{counter, gauge};
use metrics_exporter_prometheus::PrometheusBuilder;
use tidelock_dispatch::WorkerState;
use tidelock_fleet::Plan;
use tidelock_fleet::audit::{Condition, Report};
use tidelock_fleet::keeper::Standing;
use tokio::sync::watch;

use super::status::{KeeperLine, Overview};
use crate::error::Result;
use crate::sweeping::metrics::serve_text;

/// Each status has the audit check up to 1,000 sizes.
pub const PERIOD: Duration = Duration::from_secs(15);

pub async fn serve(plan: &Plan, address: SocketAddr) -> Result<Infallible> {
    let (sender, page) = watch::channel(render(&Overview::of(plan).await?));
    serve_text(address, move || page.borrow().clone()).await?;
    loop {
        tokio::time::sleep(PERIOD).await;
        sender.send_replace(render(&Overview::of(plan).await?));
    }
}

/// Each page has a recorder of its own, so what is no longer known leaves no stale value.
fn render(overview: &Overview) -> String {
    let recorder = PrometheusBuilder::new().build_recorder();
    metrics::with_local_recorder(&recorder, || {
        gauge!("tidelock_fleet_whole").set(u8::from(overview.is_whole));
        overview.audit.iter().for_each(record_audit);
        overview.keepers.iter().for_each(record_keeper);
        overview.work.iter().for_each(record_work);
    });
    recorder.handle().render()
}

/// The exporter takes two backslashes for one that is escaped already.
fn label(text: &str) -> String {
    text.replace('\\', r"\\")
}

fn record_keeper(KeeperLine { name, status, .. }: &KeeperLine) {
    let name = [("keeper", name.clone())];
    let standing = status.as_ref().map(|status| &status.standing);
    gauge!("tidelock_keeper_serving", &name)
        .set(u8::from(standing.is_some_and(Standing::is_serving)));
    gauge!("tidelock_keeper_elected", &name).set(u8::from(standing == Some(&Standing::Elected)));
    if let Some(status) = status {
        counter!("tidelock_keeper_elections_total", &name).absolute(status.elections);
        gauge!("tidelock_keeper_facts", &name).set(status.facts as f64);
        gauge!("tidelock_keeper_journal_bytes", &name).set(status.journal_bytes as f64);
        gauge!("tidelock_keeper_disk_full", &name).set(u8::from(status.is_full));
    }
}

fn record_work(work: &tidelock_dispatch::Overview) {
    gauge!("tidelock_fleet_workers").set(work.workers as f64);
    gauge!("tidelock_fleet_window_jobs").set(work.window as f64);
    for state in WorkerState::ALL {
        let count = work.worker_list.iter().filter(|worker| worker.state == state).count();
        gauge!("tidelock_fleet_workers_by_state", "state" => state.name()).set(count as f64);
    }
    let certificates = work.worker_list.iter().filter_map(|worker| worker.certificate.as_ref());
    if let Some(first_s) = certificates.map(|certificate| certificate.expires_s).min() {
        gauge!("tidelock_fleet_certificate_expiry_timestamp_seconds").set(first_s as f64);
    }
    for share in &work.shares {
        let user = [("user", label(&share.user))];
        gauge!("tidelock_user_jobs", &user).set(share.jobs as f64);
        gauge!("tidelock_user_queued_runs", &user).set(share.queued_runs as f64);
    }
    for order in &work.orders {
        let name = [("store", label(&order.store)), ("order", label(&order.id))];
        gauge!("tidelock_order_runs", &name).set(order.runs as f64);
        if let Some(runs) = order.done_runs {
            gauge!("tidelock_order_done_runs", &name).set(runs as f64);
        }
        if let Some(seconds) = order.seconds_left {
            gauge!("tidelock_order_seconds_left", &name).set(seconds as f64);
        }
    }
}

fn record_audit(report: &Report) {
    gauge!("tidelock_fleet_stores").set(report.stores as f64);
    gauge!("tidelock_fleet_blobs").set(report.blobs as f64);
    gauge!("tidelock_fleet_unaudited_stores").set(report.unaudited_sweeps as f64);
    counter!("tidelock_fleet_repaired_copies_total").absolute(report.repaired_copies);
    counter!("tidelock_fleet_repaired_bytes_total").absolute(report.repaired_bytes);
    gauge!("tidelock_fleet_copies").set(report.copies as f64);
    gauge!("tidelock_fleet_unread_copies").set(report.unread_copies as f64);
    gauge!("tidelock_fleet_short_blobs").set(report.short_blobs as f64);
    gauge!("tidelock_fleet_lost_runs").set(report.lost_runs as f64);
    if let Some(seconds) = report.oldest_read_s {
        gauge!("tidelock_fleet_audit_age_seconds").set(seconds as f64);
    }
    for shelf in report.shelves.iter().filter(|shelf| shelf.condition != Condition::Retired) {
        let name = [("shelf", shelf.name.clone())];
        gauge!("tidelock_shelf_copies", &name).set(shelf.copies as f64);
        gauge!("tidelock_shelf_bytes", &name).set(shelf.bytes as f64);
        if let Some(bytes) = shelf.free_bytes {
            gauge!("tidelock_shelf_free_bytes", &name).set(bytes as f64);
        }
    }
}

#[test]
fn each_user_has_a_series_of_their_own() {
    use tidelock_dispatch::{self as dispatch, Share};
    let share = |user: &str| Share { user: user.into(), jobs: 0, queued_runs: 0 };
    let (shares, mut overview) = ([r"a\b", r"a\\b"].map(share).into(), Overview::default());
    overview.work = Some(dispatch::Overview { shares, ..Default::default() });
    let page = render(&overview);
    assert!(page.contains(r#"jobs{user="a\\b"}"#) && page.contains(r#"jobs{user="a\\\\b"}"#));
}
