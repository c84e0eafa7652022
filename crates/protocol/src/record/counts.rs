//! How much a host did. The encoder counts, so that the trace's writer needn't decode.

use core::ops::AddAssign;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::{Dropped, Event, Record, Returned};

const EAGAIN: u16 = 11;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
// Part of a chunk's label.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[serde(default)]
#[repr(C)]
pub struct Counts {
    pub syscalls: u64,
    /// Sent to other hosts.
    pub packets: u64,
    pub packets_dropped: u64,
    pub blocking_returns: u64,
    pub eagains: u64,
    /// Those that made no syscall.
    pub clock_reads: u64,
}

impl Counts {
    #[inline(always)]
    pub fn count(&mut self, record: &Record<'_>) {
        match record {
            Record::Call(call) => {
                self.syscalls += 1;
                self.blocking_returns += u64::from(call.blocked);
                self.eagains += u64::from(call.result == Returned::Errno(EAGAIN));
            }
            Record::ClockReads { count, .. } => {
                self.clock_reads = self.clock_reads.saturating_add(*count);
            }
            Record::Sent(sent) if sent.dropped == Some(Dropped::NoRoute) => {}
            Record::Sent(sent) => {
                self.packets += 1;
                self.packets_dropped += u64::from(sent.dropped.is_some());
            }
            Record::Received(received) => {
                self.packets_dropped += u64::from(received.dropped.is_some());
            }
            &Record::Event(Event::PowerCut { lost_packets }) => {
                self.packets_dropped += u64::from(lost_packets);
            }
            Record::Event(Event::Firewalled { .. }) => self.packets_dropped += 1,
            Record::Event(_) => {}
        }
    }
}

impl AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        let add = |total: &mut u64, more| *total = total.saturating_add(more);
        add(&mut self.syscalls, other.syscalls);
        add(&mut self.packets, other.packets);
        add(&mut self.packets_dropped, other.packets_dropped);
        add(&mut self.blocking_returns, other.blocking_returns);
        add(&mut self.eagains, other.eagains);
        add(&mut self.clock_reads, other.clock_reads);
    }
}
