//! How much each flow has in a queue. Mostly there is only one, which then needs no map.

use alloc::collections::BTreeMap;
use alloc::collections::btree_map::Entry;

#[derive(Default)]
pub struct FlowBytes {
    /// The flow that last found the queue empty.
    first_flow: u64,
    first_bytes: u64,
    others: BTreeMap<u64, u64>,
}

impl FlowBytes {
    pub fn get(&self, flow: u64) -> u64 {
        match flow == self.first_flow {
            true => self.first_bytes,
            false if self.others.is_empty() => 0,
            false => self.others.get(&flow).copied().unwrap_or(0),
        }
    }

    pub fn add(&mut self, flow: u64, bytes: u64) {
        if self.first_bytes == 0 && self.others.is_empty() {
            self.first_flow = flow;
        }
        match flow == self.first_flow {
            true => self.first_bytes += bytes,
            false => *self.others.entry(flow).or_default() += bytes,
        }
    }

    pub fn remove(&mut self, flow: u64, bytes: u64) {
        if flow == self.first_flow {
            self.first_bytes -= bytes;
        } else if let Entry::Occupied(mut held) = self.others.entry(flow) {
            *held.get_mut() -= bytes;
            if *held.get() == 0 {
                held.remove();
            }
        }
    }
}
