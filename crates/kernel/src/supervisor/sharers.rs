//! The other hosts that have a copy of one of this host's shared volumes, and when they get views of it.
//!
//! They get one when a service has finished. They get one of each change while the host is *followed*: in a quiet
//! period, once all its services have ended, and while a job runs that has waited for other services, as a last check does.

use tidelock_protocol::HostId;
use tidelock_protocol::notice::Notice;
use tidelock_protocol::record::{State, Status};
use tidelock_protocol::view;
use tidelock_protocol::world::HostPlan;
use tidelock_protocol::world::container::SharedChange;

use super::{notice, service};
use crate::filesystem::sharing::views;
use crate::prelude::*;

/// No engine starts two containers at the same instant. Replicas that did would never hear of each other in time.
const START_GAP: Span = Span::from_millis(17);
/// Each is in the trace once for every host. Later changes are missed, and stop a run that looks at them.
const MAX_TOLD: u64 = 8192;
/// The same for the bytes of views.
const MAX_SHOWN_BYTES: usize = 128 << 20;
const PIECE_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct Sharers {
    /// Each with the names of the volumes that it has.
    hosts: Vec<(HostId, BTreeSet<Vec<u8>>)>,
    told: u64,
    shown_bytes: usize,
    followers: BTreeSet<HostId>,
    /// The places of this host's own jobs that follow the others.
    jobs: BTreeSet<u32>,
    /// What has come so far of each host's next view.
    incoming: BTreeMap<HostId, Vec<u8>>,
}

fn volume_of(path: &[u8]) -> &[u8] {
    path.split(|&byte| byte == b'/').next().unwrap_or_default()
}

fn volumes(plan: &HostPlan) -> BTreeSet<Vec<u8>> {
    let paths = plan.files.iter().filter_map(|file| file.shared.as_ref());
    paths.map(|path| volume_of(path.as_bytes()).into()).collect()
}

pub fn find(kernel: &mut Kernel) {
    let (own, world) = (volumes(&kernel.plan), kernel.world);
    if !own.is_empty() {
        let others = world.hosts().filter(|&host| host != kernel.host);
        let others = others.map(|host| (host, volumes(&world.plan(host))));
        kernel.supervisor.sharers.hosts = others.filter(|(_, it)| !it.is_disjoint(&own)).collect();
    }
}

/// Returns how much longer this host's containers take to be created.
pub fn start_delay(kernel: &Kernel) -> Span {
    let earlier = kernel.supervisor.sharers.hosts.partition_point(|(host, _)| *host < kernel.host);
    Span::from_nanos(START_GAP.as_nanos() * earlier as u64)
}

pub fn tell_sharers(
    kernel: &mut Kernel,
    path: &[u8],
    change: SharedChange,
    bytes: &[u8],
) -> Option<u64> {
    let Sharers { hosts, told, .. } = &mut kernel.supervisor.sharers;
    let (number, is_time) = (*told, path.ends_with(b"/"));
    if !is_time {
        *told = Some(number + 1).filter(|&told| told <= MAX_TOLD)?;
    }
    let having = hosts.iter().filter(|(_, volumes)| volumes.contains(volume_of(path)));
    for host in Vec::from_iter(having.map(|(host, _)| *host)) {
        notice::send(kernel, host, Notice::Shared { number, path, change, bytes });
    }
    Some(number)
}

fn all(kernel: &Kernel) -> Vec<HostId> {
    kernel.supervisor.sharers.hosts.iter().map(|(host, _)| *host).collect()
}

/// The container at `place` may now be created. Returns how long it must wait for the views that it is to start with.
pub fn ask_for_views(kernel: &mut Kernel, place: u32) -> Span {
    let plan = service::view(kernel, place).1;
    let is_job = plan.may_exit || plan.expected != Status::Running;
    if !is_job || plan.lifecycle.after_barrier.is_none() {
        return Span::ZERO;
    }
    kernel.supervisor.sharers.jobs.insert(place);
    let mut wait = Span::ZERO;
    for host in all(kernel) {
        notice::send(kernel, host, Notice::Follow(true));
        let round_trip =
            notice::latency_to(kernel, host) + kernel.world.normal_latency(host, kernel.host);
        wait = wait.max(round_trip + Span::from_micros(1));
    }
    wait
}

/// The caller wakes the supervisor.
pub fn on_follow(kernel: &mut Kernel, source: HostId, wants_views: bool) {
    let followers = &mut kernel.supervisor.sharers.followers;
    _ = if wants_views { followers.insert(source) } else { followers.remove(&source) };
}

/// Those that wait for the service at `place` hear of its end only after this.
pub fn on_new_state(kernel: &mut Kernel, place: u32, state: State) {
    if kernel.supervisor.sharers.hosts.is_empty() || !is_over(state) {
        return;
    }
    show(kernel, true);
    let jobs = &mut kernel.supervisor.sharers.jobs;
    if jobs.remove(&place) && jobs.is_empty() {
        for host in all(kernel) {
            notice::send(kernel, host, Notice::Follow(false));
        }
    }
}

fn is_over(state: State) -> bool {
    matches!(state, State::Finished | State::Failed | State::ShutDown)
}

fn has_ended(kernel: &Kernel) -> bool {
    kernel.supervisor.services.iter().all(|service| service.recorded.is_some_and(is_over))
}

fn is_followed(kernel: &Kernel) -> bool {
    !kernel.supervisor.sharers.followers.is_empty() || super::is_quiet(kernel) || has_ended(kernel)
}

pub fn on_shared_change(kernel: &mut Kernel) {
    if is_followed(kernel) {
        super::wake_at(kernel, kernel.now);
    }
}

pub fn reconcile(kernel: &mut Kernel) {
    if views::has_news(kernel) && is_followed(kernel) {
        show(kernel, has_ended(kernel));
    }
}

fn show(kernel: &mut Kernel, is_final: bool) {
    let Sharers { hosts, shown_bytes, .. } = &kernel.supervisor.sharers;
    let (hosts, unspent_bytes) = (hosts.clone(), MAX_SHOWN_BYTES.saturating_sub(*shown_bytes));
    if hosts.is_empty() || !views::has_news(kernel) {
        return;
    }
    let whole = views::show(kernel, &mut (unspent_bytes / hosts.len()), is_final);
    for (host, volumes) in hosts {
        let own =
            Vec::from_iter(whole.iter().filter(|entry| volumes.contains(volume_of(&entry.path))));
        let bytes = if own.is_empty() { Vec::new() } else { view::encode(&own) };
        kernel.supervisor.sharers.shown_bytes += bytes.len();
        let mut pieces = bytes.chunks(PIECE_BYTES).peekable();
        while let Some(bytes) = pieces.next() {
            notice::send(kernel, host, Notice::View { bytes, is_last: pieces.peek().is_none() });
        }
    }
}

pub fn on_view(kernel: &mut Kernel, source: HostId, bytes: &[u8], is_last: bool) {
    let incoming = &mut kernel.supervisor.sharers.incoming;
    incoming.entry(source).or_default().extend_from_slice(bytes);
    if let Some(whole) = is_last.then(|| incoming.remove(&source)).flatten() {
        let Some(view) = view::decode(&whole) else {
            kernel.platform.give_up("a notice from another host is damaged")
        };
        views::take(kernel, source, &view);
    }
}
