//! Refuses writes while a node is full, well before Ceph would take it for that.
//!
//! Ceph parks a write to a full OSD for ever. Parked writes use up a gateway, which then serves no
//! reads, and a gateway that restarts can't make the writes that it needs to start. And Ceph learns
//! of a full disk seconds late, which a burst of writes can use to run the OSD out of space.

use std::thread::sleep;
use std::time::Duration;

use super::ceph::Ceph;
use super::plan::Plan;
use super::status::Published;

/// The gateways refuse writes once a node is this full.
pub const FULL_PERCENT: u64 = 90;
/// The least that a full disk has free, for the writes that are on their way.
const RESERVE_BYTES: u64 = 4 << 30;
/// Ceph's default, and S3's.
const MAX_PUT_BYTES: u64 = 5 << 30;
const PERIOD: Duration = Duration::from_millis(200);

/// The size of the OSD's file. That of a small node is larger than asked for, to hold the reserve.
pub fn file_bytes(size_bytes: u64) -> u64 {
    size_bytes.max((size_bytes / 100 * FULL_PERCENT + RESERVE_BYTES).next_multiple_of(1 << 20))
}

/// Of the size that was asked for.
pub fn used_percent(ceph: &Ceph) -> Option<u64> {
    let (used_bytes, file_bytes) = ceph.usage()?;
    let size_bytes =
        (file_bytes.saturating_sub(RESERVE_BYTES) / FULL_PERCENT * 100).min(file_bytes);
    (100 * used_bytes).checked_div(size_bytes)
}

/// Publishes how full this node is.
pub fn measure(ceph: &Ceph, status: &Published) {
    if let Some(percent) = used_percent(ceph) {
        status.change(|status| status.used_percent = Some(percent));
    }
}

/// Keeps this node's gateway shut to writes while any node is full. One that is away stays as full as
/// it last was, since it will have to take all that is written meanwhile.
pub fn keep(plan: &Plan, ceph: &Ceph) -> ! {
    let mut used_percents = vec![None; plan.nodes.len()];
    loop {
        for (known, status) in used_percents.iter_mut().zip(plan.statuses()) {
            *known = status.and_then(|it| it.used_percent).or(*known);
        }
        let is_full = used_percents.iter().any(|&it| it >= Some(FULL_PERCENT));
        ceph.set("gateway", "rgw_max_put_size", if is_full { 0 } else { MAX_PUT_BYTES }).ok();
        sleep(PERIOD);
    }
}
