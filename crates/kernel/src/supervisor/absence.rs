//! Tells other hosts whom to ask for the addresses that programs add, and when nobody answers for a host's own
//! address any more, so that they get `EHOSTUNREACH`.

use core::net::IpAddr;

use tidelock_protocol::HostId;
use tidelock_protocol::notice::Notice;

use super::notice;
use crate::prelude::*;

/// A neighbour goes on trusting what it knows for Linux's `base_reachable_time` and `delay_first_probe_time`.
/// So a shorter outage gives only timeouts.
const STILL_TRUSTED: Span = Span::from_secs(30 + 5);

/// The host won't answer at its present address `until` then. It has no power, perhaps since an earlier fault.
pub fn begin(kernel: &mut Kernel, until: Instant) {
    let from = kernel.supervisor.faults.silent_since + STILL_TRUSTED;
    if from < until {
        kernel.supervisor.faults.is_known_absent = true;
        announce(kernel, from);
    }
}

/// The host has its power again.
pub fn end(kernel: &mut Kernel) {
    if core::mem::take(&mut kernel.supervisor.faults.is_known_absent) {
        announce(kernel, Instant::NEVER);
    }
}

/// `eth0` has got `address`, or has lost it.
pub fn claim(kernel: &mut Kernel, address: IpAddr, is_new: bool) {
    let is_held = kernel.network.stack.routing().is_on_ethernet(address);
    if is_held == is_new && kernel.network.may_claim(address) {
        for host in kernel.network.hosts_in_reach() {
            notice::send(kernel, host, Notice::Claim { address, is_held });
        }
        if is_held {
            kernel.network.announce(kernel.now, address);
            crate::network::flush(kernel);
        }
    }
}

/// Tells `host`, which has just come within reach, of the addresses that programs have added.
pub fn repeat_claims(kernel: &mut Kernel, host: HostId) {
    for address in kernel.network.own_claims() {
        notice::send(kernel, host, Notice::Claim { address, is_held: true });
    }
}

fn announce(kernel: &mut Kernel, from: Instant) {
    let address = kernel.network.stack.addresses().0.to_bits();
    for neighbour in Vec::from_iter(kernel.network.subnet()) {
        notice::send(kernel, neighbour, Notice::Absent { address, from });
    }
}
