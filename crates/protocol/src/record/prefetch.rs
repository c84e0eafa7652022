//! Prefetches the parts of the [`Encoder`] that a turn's records are likely to touch.

use super::encode::own_port_first;
use super::flow::Flow;
use super::model::THREADS;
use super::{Encoder, ports_of};
use crate::HostId;
use crate::prefetch::{self, PrefetchBudget};

impl Encoder {
    pub fn prefetch(&self, budget: PrefetchBudget) {
        let model = &self.model;
        self.out.prefetch();
        prefetch::slice(model.templates.commonest());
        budget.table(self.flows.places());
        budget.table(&model.written_flows);
        if budget.has_calls {
            prefetch::value(&model.threads[model.clock_reads[2] as usize % THREADS]);
            // Every event leads to several kinds of call.
            prefetch::slice(self.calls.places());
            let latest = self.latest_calls.iter().filter_map(|&it| model.calls.get(it as usize));
            latest.for_each(prefetch::value);
        }
    }

    /// Prefetches what it takes to record this packet's arrival, and a reply to it.
    pub fn prefetch_for(&self, source: HostId, packet: &[u8]) {
        if let Some(slot) = self.flows.get(Flow::key(source.0, own_port_first(ports_of(packet)))) {
            prefetch::value(&self.model.flows[slot]);
        }
    }
}
