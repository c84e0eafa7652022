//! What each kind of fault does to a host when it begins, and when it ends.

use core::net::Ipv4Addr;

use tidelock_protocol::notice::Notice;
use tidelock_protocol::record::Event;
use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::strike::{Cue, Files, Strike};

use crate::filesystem::{self, damage, disk};
use crate::prelude::*;
use crate::supervisor::orders::tasks::on_miss;
use crate::supervisor::{
    self, absence, fork, healing, memory, notice, orders, roaming, scrapes, service, strikes,
    targets, upgrade,
};
use crate::{settime, time};

/// Begins a fault that is a part of another, and so has no record of its own.
pub fn begin_part(kernel: &mut Kernel, fault: HostFault) {
    begin(kernel, Strike { cue: Cue::Time, fault, lasts: None }, Instant::NEVER);
}

pub(super) fn begin(
    kernel: &mut Kernel,
    strike @ Strike { cue, fault, .. }: Strike,
    until: Instant,
) {
    match fault {
        HostFault::Kill { process, signal, .. } if service::is_in_service(kernel, process) => {
            record(kernel, &format!("kill {} with signal {signal}", name(kernel, process)));
            if strikes::kill(kernel, process, fault, until) {
                targets::hit_service(kernel, process, fault);
            }
        }
        HostFault::Kill { .. } => on_miss(kernel, strike),
        HostFault::Restart { process } | HostFault::GracefulRestart { process, .. }
            if !service::is_restartable(kernel, process) =>
        {
            on_miss(kernel, strike)
        }
        HostFault::Restart { process } => {
            restart(kernel, process, false);
            targets::hit_service(kernel, process, fault);
        }
        HostFault::Pause { process } => {
            kernel.supervisor.faults.keep(fault, until);
            follow_pauses(kernel, process);
            targets::aim_at_service(kernel, process, strike);
        }
        HostFault::GracefulRestart { process, signal, grace } => {
            record(kernel, &format!("restart {} with signal {signal}", name(kernel, process)));
            strikes::restart_gracefully(kernel, process, signal, grace);
            if until < Instant::NEVER {
                kernel.supervisor.faults.keep(HostFault::Kill { process, signal, grace }, until);
            }
            targets::hit_service(kernel, process, fault);
        }
        HostFault::MemoryLimit { process, bytes } => {
            kernel.supervisor.faults.keep(fault, until);
            record(kernel, &format!("limit {} to {} KiB", name(kernel, process), bytes >> 10));
            targets::aim_at_service(kernel, process, strike);
            memory::enforce_on_all(kernel, process);
        }
        HostFault::OomKill { process } => {
            if !memory::kill_largest(kernel, process, until) {
                on_miss(kernel, strike);
            }
        }
        HostFault::Crash => crash(kernel, cue, until),
        HostFault::Roam { to, gap } => match roaming::roam(kernel, to, gap) {
            Some(text) => record(kernel, &text),
            None => on_miss(kernel, strike),
        },
        HostFault::Wipe { files } => {
            crash(kernel, cue, until);
            wipe(kernel, strike, files);
        }
        HostFault::Move => {
            crash(kernel, cue, until);
            absence::begin(kernel, Instant::NEVER);
            if let Some(address) = next_address(kernel) {
                record(kernel, &format!("move to {address}"));
                move_to(kernel, address);
            }
        }
        HostFault::ClockJump { by_ns } => {
            // A step stops at 1970 or 2232, and only the step that was made is taken back.
            let realtime = kernel.realtime().as_nanos();
            let room = time::Clocks::LATEST_STEP.as_nanos().saturating_sub(realtime) as i64;
            let by_ns = by_ns.clamp(0_i64.saturating_sub_unsigned(realtime), room);
            if until < Instant::NEVER {
                kernel.supervisor.faults.keep(HostFault::ClockJump { by_ns }, until);
            }
            jump(kernel, by_ns);
        }
        HostFault::ClockSkew { .. } => {
            kernel.supervisor.faults.keep(fault, until);
            follow_skews(kernel);
        }
        HostFault::Throttle { cpu_speed } => {
            kernel.supervisor.faults.keep(fault, until);
            record(kernel, &format!("throttle to {cpu_speed} Hz begins"));
            targets::aim_at_processors(kernel, fault);
        }
        HostFault::Firewall { flows, .. }
        | HostFault::Clog { flows, .. }
        | HostFault::Impair { flows, .. }
        | HostFault::Reset { flows, .. } => {
            if kernel.network.strike(kernel.now, fault, until) {
                targets::hit(kernel, fault);
            } else if flows.connection.is_some() || matches!(fault, HostFault::Reset { .. }) {
                on_miss(kernel, strike);
            }
        }
        HostFault::DnsFailure => {
            kernel.supervisor.faults.keep(fault, until);
            record(kernel, "DNS fails");
            kernel.network.strike(kernel.now, fault, until);
        }
        HostFault::Disk(_)
        | HostFault::FileFault { .. }
        | HostFault::FlakyDisk { .. }
        | HostFault::SlowDisk { .. }
        | HostFault::HungDisk { .. } => {
            kernel.supervisor.faults.keep(fault, until);
            targets::expect(kernel, fault);
            record_disk_fault(kernel, fault, "begins");
        }
        HostFault::Damage { .. } => {
            if let Some(text) = damage::strike(kernel, fault) {
                targets::hit(kernel, fault);
                record(kernel, &text);
            } else {
                on_miss(kernel, strike);
            }
        }
        HostFault::Repair | HostFault::DropCache => kernel.supervisor.faults.keep(fault, until),
        HostFault::Heal => healing::heal(kernel),
        HostFault::Quiet => {
            healing::heal(kernel);
            kernel.supervisor.faults.keep(fault, until);
            // A line may have set off a strike whose delay is not over yet.
            kernel
                .supervisor
                .faults
                .coming
                .retain(|&(at, strike)| until <= at || !matches!(strike.cue, Cue::Output { .. }));
        }
        HostFault::Upgrade { version, signal, grace } => {
            upgrade::begin(kernel, version, signal, grace)
        }
        HostFault::Rollout { order } => orders::roll_out(kernel, order),
        HostFault::Sync => disk::sync_all(kernel),
        HostFault::Evict => {
            record(kernel, "evict the clean pages");
            // Only a lack of memory for the lost pages can fail this, and those then stay cached.
            disk::faults::drop_caches(kernel).ok();
        }
        HostFault::SkewChoices { .. } => {
            kernel.supervisor.faults.keep(fault, until);
            targets::expect(kernel, fault);
        }
        HostFault::Survey { peers } => {
            kernel.supervisor.faults.keep(fault, until);
            kernel.network.begin_survey(peers);
        }
        HostFault::HoldIn | HostFault::HoldOut { .. } => {
            if kernel.network.strike(kernel.now, fault, until) {
                targets::hit(kernel, fault);
            }
        }
        // These strike the thread that sets them off, at once.
        HostFault::Stall
        | HostFault::Starve
        | HostFault::ShortRead { .. }
        | HostFault::ShortWrite { .. } => {}
    }
}

pub(super) fn end(kernel: &mut Kernel, fault: HostFault) {
    match fault {
        HostFault::Kill { process, signal, .. } => {
            record(kernel, &format!("end the kill of {}", name(kernel, process)));
            strikes::undo_signal(kernel, process, signal);
        }
        HostFault::Pause { process } => follow_pauses(kernel, process),
        HostFault::Crash if may_power_on(kernel) => {
            record(kernel, "reboot");
            power_on(kernel);
        }
        HostFault::ClockJump { by_ns } => jump(kernel, by_ns.saturating_neg()),
        HostFault::ClockSkew { .. } => follow_skews(kernel),
        HostFault::Throttle { cpu_speed } => {
            record(kernel, &format!("throttle to {cpu_speed} Hz ends"))
        }
        HostFault::DnsFailure if kernel.supervisor.faults.until(fault).is_none() => {
            record(kernel, "DNS works")
        }
        HostFault::Repair => repair(kernel),
        HostFault::Survey { peers } => {
            let packets = kernel.network.end_survey(peers);
            for peer in kernel.world.hosts().filter(|&host| peers.contains(host)) {
                notice::send(kernel, peer, Notice::Surveyed { packets });
            }
        }
        HostFault::DropCache if kernel.supervisor.faults.has_lost_pages => {
            record(kernel, "sync and reboot, to drop the pages that were lost");
            disk::sync_all(kernel);
            power_off(kernel, Cue::Time);
            kernel.restore_power();
        }
        HostFault::MemoryLimit { process, .. } => {
            record(kernel, &format!("end the limit on the memory of {}", name(kernel, process)));
        }
        HostFault::Disk(_)
        | HostFault::FileFault { .. }
        | HostFault::FlakyDisk { .. }
        | HostFault::SlowDisk { .. }
        | HostFault::HungDisk { .. }
            if kernel.supervisor.faults.until(fault).is_none() =>
        {
            record_disk_fault(kernel, fault, "ends");
            disk::delays::wake_waiters(kernel);
        }
        // No other kind of fault is kept.
        _ => {}
    }
}

fn crash(kernel: &mut Kernel, cue: Cue, until: Instant) {
    kernel.supervisor.faults.keep(HostFault::Crash, until);
    if core::mem::take(&mut kernel.supervisor.is_powered) {
        scrapes::on_power_cut(kernel);
        record(kernel, "crash");
        kernel.supervisor.faults.silent_since = kernel.now;
        power_off(kernel, cue);
    }
    absence::begin(kernel, until);
}

fn wipe(kernel: &mut Kernel, strike: Strike, files: Files) {
    if files == Files::ALL {
        record(kernel, "wipe the disk");
        lose_disk(kernel);
    } else if damage::wipe_files(kernel, files) {
        targets::hit(kernel, strike.fault);
        record(kernel, &format!("wipe {}", kernel.plan.patterns_of(files).join(", ")));
    } else {
        on_miss(kernel, strike);
    }
}

/// The host has no power.
pub fn lose_disk(kernel: &mut Kernel) {
    damage::wipe_disk(kernel);
    kernel.supervisor.places().for_each(|place| service::lose_disk(kernel, place));
}

pub fn next_address(kernel: &Kernel) -> Option<Ipv4Addr> {
    roaming::address_for(
        kernel,
        kernel.supervisor.faults.moves,
        kernel.network.gateway_of(kernel.host),
    )
}

pub fn move_to(kernel: &mut Kernel, address: Ipv4Addr) {
    kernel.supervisor.faults.moves += 1;
    filesystem::renew_hosts_file(kernel, address);
    for host in kernel.world.hosts() {
        notice::send(kernel, host, Notice::Moved { address: address.to_bits() });
    }
}

fn may_power_on(kernel: &Kernel) -> bool {
    let faults = &kernel.supervisor.faults;
    !kernel.supervisor.is_powered
        && faults.until(HostFault::Crash).is_none()
        && !faults.churn.is_away()
}

/// Boots the host, unless a crash or an absence still keeps it off.
pub fn power_on(kernel: &mut Kernel) {
    if may_power_on(kernel) {
        kernel.supervisor.is_powered = true;
        absence::end(kernel);
        kernel.restore_power();
    }
}

pub fn power_off(kernel: &mut Kernel, cue: Cue) {
    kernel.cut_power();
    fork::rekey(kernel);
    // A real sync outlasts the packets that were sent before it, and ours take no time. If those were
    // lost, no cut could fall between an answer and the sync that should have come first.
    if !matches!(cue, Cue::Call { .. }) {
        let lost = kernel.network.recall_all(kernel.now);
        notice::recall(kernel, lost);
    }
    kernel.supervisor.timer = None;
    orders::lose_power(kernel);
    kernel.supervisor.faults.has_lost_pages = false;
    kernel.supervisor.places().for_each(|place| service::lose_power(kernel, place));
}

fn repair(kernel: &mut Kernel) {
    for process in kernel.supervisor.places() {
        let service = service::view(kernel, process).0;
        if service.start.disk_error.is_some() && !service.is_pending() {
            restart(kernel, process, true);
        }
    }
}

fn restart(kernel: &mut Kernel, place: u32, ends_outage: bool) {
    if service::is_restartable(kernel, place) {
        record(kernel, &format!("restart {}", name(kernel, place)));
        strikes::restart(kernel, place, ends_outage);
    }
}

fn follow_pauses(kernel: &mut Kernel, place: u32) {
    let is_paused = kernel.supervisor.faults.pause(place);
    if strikes::set_paused(kernel, place, is_paused) {
        let verb = if is_paused { "pause" } else { "resume" };
        record(kernel, &format!("{verb} {}", name(kernel, place)));
    }
}

fn jump(kernel: &mut Kernel, by_ns: i64) {
    let sign = if by_ns < 0 { '-' } else { '+' };
    record(kernel, &format!("clock jump of {sign}{}", Span::from_nanos(by_ns.unsigned_abs())));
    let nanos = kernel.realtime().as_nanos().saturating_add_signed(by_ns);
    settime::set_realtime(kernel, Span::from_nanos(nanos));
}

fn follow_skews(kernel: &mut Kernel) {
    let parts_per_billion = kernel.supervisor.faults.skew();
    record(kernel, &format!("clock skew of {parts_per_billion} ppb"));
    settime::set_skew(kernel, parts_per_billion);
}

fn name(kernel: &Kernel, place: u32) -> &str {
    service::file_name(&kernel.plan.processes[place as usize].path)
}

fn record_disk_fault(kernel: &mut Kernel, fault: HostFault, verb: &str) {
    let mut text = String::from(supervisor::disk::name_of(fault).unwrap_or_default());
    if let HostFault::SlowDisk { latency, .. } = fault {
        text += &format!(" by {latency}");
    }
    if let HostFault::FlakyDisk { .. } = fault {
        text += " of some calls";
    }
    if let patterns @ [_, ..] = kernel.plan.patterns_of(fault.files()) {
        text += &format!(" for {}", patterns.join(", "));
    }
    record(kernel, &format!("{text} {verb}"));
}

pub fn record(kernel: &mut Kernel, text: &str) {
    kernel.record_event(Event::Fault { text });
}
