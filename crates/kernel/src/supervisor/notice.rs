//! Sends and receives [`Notice`]s: the one way in which a supervisor acts on another host.

use tidelock_net::Recall;
use tidelock_protocol::notice::{FIRST_SEQUENCE, Notice};
use tidelock_protocol::record::Event;
use tidelock_protocol::world::strike::Cue;
use tidelock_protocol::{Envelope, HostId};

use super::{barrier, faults, orders};
use crate::prelude::*;

pub fn latency_to(kernel: &Kernel, destination: HostId) -> Span {
    match destination == kernel.host {
        true => Span::ZERO,
        false => kernel.world.normal_latency(kernel.host, destination),
    }
}

/// A notice to the host itself arrives at once. Nothing that one causes happens before the
/// supervisor's timer fires, so this may be called in the middle of a syscall.
pub fn send(kernel: &mut Kernel, destination: HostId, notice: Notice<'_>) {
    send_within(kernel, latency_to(kernel, destination), destination, notice);
}

pub fn recall(kernel: &mut Kernel, packets: Vec<Recall>) {
    for Recall { destination, sequence, why, latency } in packets {
        send_within(kernel, latency, destination, Notice::Recall { sequence, why });
    }
}

fn send_within(kernel: &mut Kernel, latency: Span, destination: HostId, notice: Notice<'_>) {
    let envelope = Envelope {
        arrival: kernel.now + latency,
        sequence: FIRST_SEQUENCE + kernel.supervisor.notices_sent,
        source: kernel.host,
        destination,
    };
    kernel.supervisor.notices_sent += 1;
    if destination == kernel.host {
        return take(kernel, envelope, notice, kernel.now);
    }
    kernel.record_event(Event::NoticeSent { destination, notice });
    kernel.platform.send(envelope, &notice.encode(kernel.now));
}

#[cold]
pub fn receive(kernel: &mut Kernel, envelope: Envelope, bytes: &[u8]) {
    match Notice::decode(bytes) {
        Some((notice, sent)) => take(kernel, envelope, notice, sent),
        None => kernel.platform.give_up("a notice from another host is damaged"),
    }
}

fn take(kernel: &mut Kernel, envelope: Envelope, notice: Notice<'_>, sent: Instant) {
    let Envelope { source, sequence, .. } = envelope;
    kernel.record_event(Event::NoticeReceived { source, sequence, sent, notice });
    match notice {
        Notice::Arrive { barrier } => barrier::count(kernel, barrier),
        Notice::Hold { barrier } => return barrier::expect_another(kernel, barrier),
        Notice::Open { barrier } => {
            kernel.supervisor.open_barriers.insert(barrier);
            if kernel.plan.chaos.after_barrier == Some(barrier) {
                super::installation::sync_if_complete(kernel);
            }
        }
        Notice::BeginFaults { origin } => {
            kernel.world = kernel.world.with_faults_from(origin);
            let lost = kernel.network.begin_faults(origin);
            recall(kernel, lost);
            faults::schedule_plan(kernel, origin);
            super::installation::sync_if_complete(kernel);
        }
        Notice::Strike(timed) => faults::schedule(kernel, Cue::Notice { source }, timed),
        Notice::Shared { number, path, change, bytes } => {
            crate::filesystem::mirror::repeat(kernel, (source, number), path, change, bytes)
        }
        Notice::Surveyed { packets } => {
            return crate::chaos::note_survey(kernel, source, sent, packets);
        }
        Notice::View { bytes, is_last } => {
            return super::sharers::on_view(kernel, source, bytes, is_last);
        }
        Notice::Follow(wants) => super::sharers::on_follow(kernel, source, wants),
        Notice::Pod(state) => return kernel.network.follow_pod(source, state),
        Notice::Moved { address } => {
            return kernel.network.follow_move(kernel.now, source, address.into());
        }
        Notice::Roamed { address, behind } => {
            let was_in_reach = kernel.network.is_in_reach(source);
            kernel.network.follow_roaming((kernel.now, kernel.now), source, address.into(), behind);
            if !was_in_reach && kernel.network.is_in_reach(source) {
                super::absence::repeat_claims(kernel, source);
            }
            return;
        }
        Notice::Claim { address, is_held } => {
            kernel.network.follow_claim(source, address, is_held);
            kernel.network.announce_if_later(kernel.now, address, sent);
            return crate::network::flush(kernel);
        }
        Notice::Absent { address, from } => {
            return kernel.network.follow_absence(address.into(), from);
        }
        Notice::Recall { sequence, why } => {
            return kernel.network.expect_no_packet(source, sequence, why);
        }
        Notice::Task { order, task, words } => {
            orders::tasks::begin(kernel, source, order, task, words)
        }
        Notice::Output { order, stream, bytes } => {
            return orders::on_output(kernel, order, stream, bytes);
        }
        Notice::Outcome { order, outcome } => orders::on_outcome(kernel, order, source, outcome),
        Notice::EndRun { at, .. } => {
            kernel.supervisor.run_ends = kernel.supervisor.run_ends.min(at)
        }
    }
    super::wake_at(kernel, kernel.now);
}
