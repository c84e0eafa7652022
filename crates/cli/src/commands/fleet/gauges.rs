//! A fleet's status as Prometheus metrics.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use metrics::gauge;
use metrics_exporter_prometheus::PrometheusBuilder;
use tidelock_fleet::Plan;
use tidelock_fleet::audit::{Condition, Report};
use tokio::sync::watch;

use super::status::Overview;
use crate::error::Result;
use crate::sweeping::metrics::serve_page;

/// Each status has the audit check up to 1,000 sizes.
const PERIOD: Duration = Duration::from_secs(15);

pub async fn serve(plan: &Plan, address: SocketAddr) -> Result<Infallible> {
    let (sender, page) = watch::channel(render(&Overview::of(plan).await?));
    serve_page(address, move || page.borrow().clone()).await?;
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
        for work in overview.work.iter() {
            gauge!("tidelock_fleet_workers").set(work.workers as f64);
            for share in &work.shares {
                // The exporter takes two backslashes for one that is escaped already.
                let user = [("user", share.user.replace('\\', r"\\"))];
                gauge!("tidelock_user_jobs", &user).set(share.jobs as f64);
                gauge!("tidelock_user_queued_runs", &user).set(share.queued_runs as f64);
            }
        }
    });
    recorder.handle().render()
}

fn record_audit(report: &Report) {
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
    overview.work = Some(dispatch::Overview { workers: 0, window: 0, shares });
    let page = render(&overview);
    assert!(page.contains(r#"jobs{user="a\\b"}"#) && page.contains(r#"jobs{user="a\\\\b"}"#));
}
