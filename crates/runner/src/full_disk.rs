//! Failures that follow a disk that has filled up, with no fault to blame.

use tidelock_protocol::world::{HostPlan, World};
use tidelock_trace::{Failure, HostSummary};

/// Has each such failure say so. Returns the error that stops the run instead, if the scenario did not
/// choose the size of that disk: no program is to be blamed for our default.
pub fn explain(
    world: World<'_>,
    hosts: &[HostSummary],
    failures: &mut [Failure],
) -> Option<Failure> {
    let filled = world.hosts().zip(hosts).filter_map(|(id, host)| Some((host.disk_filled?, id)));
    let mut filled =
        Vec::from_iter(filled.map(|(at, id)| (at, world.name(id), world.plan(id).disk_bytes)));
    filled.sort();
    let mut unchosen = None;
    for failure in failures {
        let mut earlier =
            filled.iter().filter(|(at, ..)| failure.at_ns.is_none_or(|end| *at <= end));
        unchosen = unchosen.or(earlier.clone().find(|(.., bytes)| bytes.is_none()));
        let own = earlier.clone().find(|(_, host, _)| failure.host.as_deref() == Some(host));
        if let Some((at, host, _)) = own.or(earlier.next()) {
            failure.text += &format!("\n  {host} had filled its `disk_size` at {at}");
        }
    }
    unchosen.map(|&(at, host, _)| {
        let signature = "DiskFull: a failure followed a full disk of the default size";
        let text = format!(
            "{signature}\n  host:    {host}\n  time:    {at}\n\
             A host has {} GiB, unless you give it another `disk_size`.",
            HostPlan::DEFAULT_DISK_BYTES >> 30
        );
        Failure::new(Some(host.into()), Some(at), text, signature.into())
    })
}
