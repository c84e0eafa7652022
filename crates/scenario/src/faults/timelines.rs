//! The faults that change the network, as a timeline of conditions for each host's link. Where two
//! faults change the same thing, the one that began later wins for as long as it lasts.

use tidelock_protocol::world::{Chance, Conditions};
use tidelock_protocol::{HostId, Instant, Span};

use crate::document::{Fault, FaultKind, Located};
use crate::error::Result;
use crate::hosts::Hosts;

/// Each costs about 150 bytes of the world's table.
const MAX_EFFECTS: usize = 10_000_000;

/// What one fault does to one host's link, and for how long.
#[derive(Clone, Copy)]
struct Effect<'a> {
    fault: &'a Fault,
    cuts_out: u64,
    cuts_in: u64,
}

pub struct Timelines<'a> {
    /// For each host, in order of their start.
    effects: Vec<Vec<Effect<'a>>>,
    /// When each bit of the masks of cuts is free again.
    cut_ends: [Instant; 64],
    count: usize,
}

impl<'a> Timelines<'a> {
    pub fn new(hosts: &Hosts, drawn: &'a [Located<Fault>]) -> Result<Self> {
        let effects = vec![Vec::new(); hosts.all.len() + hosts.edges.len()];
        let mut timelines = Self { effects, cut_ends: [Instant::ZERO; 64], count: 0 };
        for fault in drawn.iter().filter(|fault| fault.is_laid_out()) {
            let targets = hosts.links_of(fault)?;
            match fault.kind {
                FaultKind::Partition => timelines.partition(hosts, fault, &targets)?,
                _ => timelines.add(&targets, Effect { fault, cuts_out: 0, cuts_in: 0 }),
            }
            if timelines.count > MAX_EFFECTS {
                let help = "make them rarer, or aim them at fewer hosts";
                return Err(fault.mistake("the faults change links too many times", help));
            }
        }
        Ok(timelines)
    }

    fn partition(
        &mut self,
        hosts: &Hosts,
        fault: &'a Located<Fault>,
        side: &[HostId],
    ) -> Result<()> {
        let peers = super::other_side(hosts, fault)?;
        let outward = self.take_bit(fault)?;
        let inward = if fault.one_way == Some(true) { 0 } else { self.take_bit(fault)? };
        self.add(side, Effect { fault, cuts_out: outward, cuts_in: inward });
        self.add(&peers, Effect { fault, cuts_out: inward, cuts_in: outward });
        Ok(())
    }

    fn take_bit(&mut self, fault: &Located<Fault>) -> Result<u64> {
        // A bit that passed on at once would hide, from a host in both, that one cut ends and another begins.
        let long_free =
            self.cut_ends.iter().position(|&end| end < fault.start() || end == Instant::ZERO);
        let free = long_free.or_else(|| self.cut_ends.iter().position(|&end| end <= fault.start()));
        let bit = free.ok_or_else(|| {
            let help = "end them sooner with `for`, or make them rarer";
            fault.mistake("more than 32 partitions would be in force at once", help)
        })?;
        self.cut_ends[bit] = fault.end().unwrap_or(Instant::NEVER);
        Ok(1 << bit)
    }

    fn add(&mut self, hosts: &[HostId], effect: Effect<'a>) {
        hosts.iter().for_each(|host| self.effects[host.index()].push(effect));
        self.count += hosts.len();
    }

    /// The timeline of a host whose link is otherwise `normal`.
    pub fn of(&self, host: HostId, normal: Conditions) -> Vec<Conditions> {
        let effects = &self.effects[host.index()];
        let edges =
            effects.iter().flat_map(|effect| [Some(effect.fault.start()), effect.fault.end()]);
        let mut times: Vec<Instant> = edges.flatten().chain([Instant::ZERO]).collect();
        times.sort_unstable();
        times.dedup();

        let mut coming = effects.iter().peekable();
        let mut in_force = Vec::new();
        let conditions_from = |since: Instant| {
            while let Some(effect) = coming.next_if(|effect| effect.fault.start() <= since) {
                in_force.push(effect);
            }
            in_force.retain(|effect| effect.fault.end().is_none_or(|end| end > since));
            in_force.iter().fold(Conditions { since, ..normal }, |before, effect| effect.on(before))
        };
        // With the normal conditions first, even a fault at time zero shows as a change.
        let is_struck_at_once = effects.first().is_some_and(|it| it.fault.start() == Instant::ZERO);
        let before = is_struck_at_once.then_some(normal);
        before.into_iter().chain(times.into_iter().map(conditions_from)).collect()
    }
}

impl Effect<'_> {
    fn on(&self, mut conditions: Conditions) -> Conditions {
        let fault = self.fault;
        conditions.cuts_out |= self.cuts_out;
        conditions.cuts_in |= self.cuts_in;
        // An edge is a host that a packet enters and leaves, so it has half of each effect.
        let legs = if fault.edge.is_some() { 2 } else { 1 };
        let link = &mut conditions.link;
        for (given, value) in [
            (
                fault.bandwidth_up.or(fault.bandwidth).filter(|_| legs == 1),
                &mut link.up_bits_per_second,
            ),
            (fault.bandwidth_down.or(fault.bandwidth), &mut link.down_bits_per_second),
        ] {
            *value = given.map_or(*value, |given| given.low.0);
        }
        for (given, value) in
            [(fault.latency, &mut conditions.latency), (fault.jitter, &mut conditions.jitter)]
        {
            *value = given.map_or(*value, |given| Span::from_nanos(given.low.0.div_ceil(legs)));
        }
        for (given, value) in [
            (fault.loss, &mut conditions.loss),
            (fault.duplication, &mut conditions.duplication),
            (fault.reordering, &mut conditions.reordering),
        ] {
            *value = given.map_or(*value, |given| {
                if legs == 1 { given.low.chance() } else { half_of(given.low.chance()) }
            });
        }
        conditions
    }
}

/// The chance that comes to `whole` if it is met twice.
fn half_of(whole: Chance) -> Chance {
    let always = u64::from(Chance::ALWAYS.0);
    Chance((always - ((always - u64::from(whole.0)) * always).isqrt()) as u32)
}
