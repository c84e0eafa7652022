//! Ways to make drawn faults milder or easier to read. Each is a step towards an end, so a search
//! that takes them one after another stops.

use tidelock_protocol::{Instant, Span};

use super::{DrawnFault, Variant};
use crate::document::units::{Drawn, Time};
use crate::document::{Fault, FaultKind, Located, Words};

const MILLISECOND_NS: u64 = 1_000_000;
const SECOND_NS: u64 = 1_000_000_000;

/// The kinds of which chaos makes thousands, apart from pauses, which may be failures too.
pub const DELAYS: [FaultKind; 6] = [
    FaultKind::Survey,
    FaultKind::Starve,
    FaultKind::ShortRead,
    FaultKind::ShortWrite,
    FaultKind::Stall,
    FaultKind::Hold,
];

/// Each takes one of its changes from a `link` fault, and says whether it had that.
const LINK_CHANGES: [fn(&mut Fault) -> bool; 8] = [
    |fault| fault.latency.take().is_some(),
    |fault| fault.jitter.take().is_some(),
    |fault| fault.bandwidth.take().is_some(),
    |fault| fault.bandwidth_up.take().is_some(),
    |fault| fault.bandwidth_down.take().is_some(),
    |fault| fault.loss.take().is_some(),
    |fault| fault.duplication.take().is_some(),
    |fault| fault.reordering.take().is_some(),
];

impl Variant<'_> {
    /// Each differs in one way, and only in the fault at `place`. The boldest come first.
    pub fn with_simpler_fault(&self, place: usize) -> Vec<Self> {
        let drawn @ DrawnFault { fault, window, .. } = &self.faults[place];
        if self.all_remedies()[place] {
            return Vec::new();
        }
        let simpler = [
            self.with_fewer_hosts(fault),
            with_fewer_changes(fault),
            retimed(fault),
            loosened(drawn),
        ];
        let variant = |fault| {
            let mut variant = self.clone();
            variant.faults[place].fault = fault;
            variant
        };
        simpler
            .into_iter()
            .flatten()
            .filter(|it| it.is_triggered() || window.contains(&it.start()))
            .map(variant)
            .collect()
    }

    /// Returns none if it has no delays.
    pub fn without_delays(&self) -> Vec<Self> {
        let plain = self.with_faults(|_, drawn| !DELAYS.contains(&drawn.fault.kind));
        // With the delays gone, calls are passed at other times, so the failures may do better by time.
        let mut timed = plain.clone();
        timed.faults.iter_mut().for_each(|drawn| drawn.fault = by_time(drawn));
        if plain.faults.len() < self.faults.len() { vec![plain, timed] } else { Vec::new() }
    }

    /// Without all delays, and then without one kind of fault at a time. Halving the list can't do
    /// that, since the few faults that matter lie among the others.
    pub fn with_fewer_kinds(&self) -> Vec<Self> {
        let without =
            |kinds: &[FaultKind]| self.with_faults(|_, it| !kinds.contains(&it.fault.kind));
        let mut kinds = Vec::from(DELAYS);
        for DrawnFault { fault, .. } in &self.faults {
            kinds.extend((!kinds.contains(&fault.kind)).then_some(fault.kind));
        }
        let mut variants = self.without_delays();
        variants.extend(kinds.iter().map(|&kind| without(&[kind])));
        variants.retain(|variant| variant.faults.len() < self.faults.len());
        variants
    }

    /// A fault often matters only because a stall has kept its host at some call. Each of these has
    /// that fault at the call itself, in place of both: first alone, and then among the rest.
    pub fn with_stall_merged(&self) -> Vec<Self> {
        let (mut variants, remedies) = (Vec::new(), self.all_remedies());
        for (place, later) in self.faults.iter().enumerate().rev().filter(|it| !remedies[it.0]) {
            let mut earlier = self.faults[..place].iter().enumerate().rev();
            let Some((stall, fault)) = earlier.find_map(|(at, it)| Some((at, merged(it, later)?)))
            else {
                continue;
            };
            let mut variant = self.clone();
            variant.faults[stall].fault = fault;
            variant.faults.remove(place);
            variants.extend([variant.with_faults(|it, _| it == stall), variant]);
        }
        variants
    }

    /// Faults that differ only in their hosts, and come at one time, are written as one.
    pub fn with_twins_merged(&self) -> Self {
        let apart_from_hosts =
            |fault: &Fault| serde_json::json!(Fault { hosts: None, ..fault.clone() });
        let mut variant = self.clone();
        variant.faults.dedup_by(
            |DrawnFault { fault: later, .. }, DrawnFault { fault: first, .. }| {
                let are_twins = first.at.is_some()
                    && !matches!(first.kind, FaultKind::Partition | FaultKind::Ring)
                    && apart_from_hosts(first) == apart_from_hosts(later);
                match (&mut first.hosts, &later.hosts) {
                    (Some(names), Some(more))
                        if are_twins && !more.0.iter().any(|name| names.0.contains(name)) =>
                    {
                        names.value.0.extend(more.0.clone());
                        true
                    }
                    _ => false,
                }
            },
        );
        variant
    }

    /// How much earlier all the faults can be, with none outside its window.
    pub fn room_before_faults(&self) -> Span {
        let movable = self.faults.iter().filter(|it| !it.sets_date());
        movable.map(|it| it.fault.start() - *it.window.start()).min().unwrap_or_default()
    }

    /// `by` is at most [`Self::room_before_faults`].
    pub fn with_faults_earlier(&self, by: Span) -> Self {
        let mut variant = self.clone();
        let movable = variant.faults.iter_mut().filter(|it| !it.sets_date());
        for DrawnFault { fault, .. } in movable.filter(|it| it.fault.at.is_some()) {
            fault.at = exactly(fault.start().as_nanos() - by.as_nanos());
        }
        variant
    }

    fn with_fewer_hosts(&self, fault: &Fault) -> Vec<Fault> {
        let mut struck = self.scenario.hosts.select(fault.hosts.as_ref()).unwrap_or_default();
        struck.retain(|id| self.hosts.binary_search(id).is_ok());
        if struck.len() < 2 {
            return Vec::new();
        }
        let halves = struck.chunks(struck.len().div_ceil(2)).map(|half| {
            let names = Words::new(half.iter().map(|&id| self.host(id).name.clone()).collect());
            Fault { hosts: Some(Located { value: names, bytes: 0..0 }), ..fault.clone() }
        });
        halves.collect()
    }
}

fn with_fewer_changes(fault: &Fault) -> Vec<Fault> {
    let without = |take: &fn(&mut Fault) -> bool| {
        let mut fault = fault.clone();
        take(&mut fault).then_some(fault)
    };
    let fewer: Vec<Fault> = LINK_CHANGES.iter().filter_map(without).collect();
    if fewer.len() > 1 { fewer } else { Vec::new() }
}

/// A strike of chaos names one pass of a long call site, which moves whenever an earlier strike is
/// left out. This names only the call, and the time at which chaos struck. A listed fault stays as it is,
/// since it must also strike a fixed program, which may get there at another time.
pub(super) fn loosened(DrawnFault { fault, begins, is_of_chaos, .. }: &DrawnFault) -> Vec<Fault> {
    if !is_of_chaos || fault.nth.is_none() || fault.between.is_some() || *begins == Instant::ZERO {
        return Vec::new();
    }
    let mut loose = Fault { nth: None, ..fault.clone() };
    for calls in [&mut loose.before_call, &mut loose.woken_in, &mut loose.after_call] {
        calls.iter_mut().for_each(|it| it.value.0 = Vec::from_iter(it.value.0.pop()));
    }
    let cue_ns = begins.as_nanos().saturating_sub(fault.delay.map_or(0, |delay| delay.low.0));
    let low = Time(cue_ns - cue_ns % MILLISECOND_NS);
    let within = |ms: u64| Some(Drawn { low, high: Time(low.0 + ms * MILLISECOND_NS) });
    Vec::from([50, 1].map(|ms| Fault { between: within(ms), ..loose.clone() }))
}

/// One fault that does what both do, if `later` strikes a host that `stall` is keeping at a call.
/// Two stalls in a row make one that is as long as both.
fn merged(stall: &DrawnFault, later: &DrawnFault) -> Option<Fault> {
    let lasts = |it: &DrawnFault| it.fault.lasts.map_or(Span::ZERO, |lasts| lasts.low.span());
    let names = |it: &DrawnFault| it.fault.hosts.as_ref().map(|names| names.0.clone());
    let end = stall.start() + lasts(stall);
    if stall.fault.kind != FaultKind::Stall
        || later.start() > end + Span::from_nanos(MILLISECOND_NS)
        || names(stall) != names(later)
        || later.fault.on_hosts.is_some()
    {
        return None;
    }
    let Fault { before_call, woken_in, after_call, nth, between, .. } = stall.fault.clone();
    let untimed = Fault { at: None, on_output: None, delay: None, ..later.fault.clone() };
    let fault = Fault { before_call, woken_in, after_call, nth, between, ..untimed };
    match fault.kind {
        FaultKind::Stall if later.start() >= end => {
            Some(Fault { lasts: exactly((lasts(stall) + lasts(later)).as_nanos()), ..fault })
        }
        kind => (!DELAYS.contains(&kind)).then_some(fault),
    }
}

/// A strike of chaos that a call or a line set off, at the time at which that happened.
pub(super) fn by_time(DrawnFault { fault, begins, .. }: &DrawnFault) -> Fault {
    if fault.nth.is_none() || fault.on_hosts.is_some() || *begins == Instant::ZERO {
        return fault.clone();
    }
    let mut timed =
        Fault { at: exactly(begins.as_nanos()), nth: None, delay: None, ..fault.clone() };
    (timed.before_call, timed.woken_in, timed.after_call) = (None, None, None);
    Fault { on_output: None, between: None, ..timed }
}

/// Shorter, or in whole seconds.
fn retimed(fault: &Fault) -> Vec<Fault> {
    let whole = |nanos: u64| nanos - nanos % SECOND_NS;
    let mut retimed = Vec::new();
    if let Some(lasts_ns) = fault.lasts.map(|lasts| lasts.low.0) {
        let mut shorter =
            [lasts_ns / 8, lasts_ns / 2, lasts_ns / 4 * 3, lasts_ns].map(whole).to_vec();
        shorter.retain(|shorter_ns| (1..lasts_ns).contains(shorter_ns));
        retimed.extend(shorter.into_iter().map(|ns| Fault { lasts: exactly(ns), ..fault.clone() }));
    }
    let at_ns = fault.start().as_nanos();
    if whole(at_ns) != at_ns && fault.at.is_some() {
        let rounded = [whole(at_ns), whole(at_ns) + SECOND_NS];
        retimed.extend(rounded.map(|ns| Fault { at: exactly(ns), ..fault.clone() }));
    }
    retimed
}

fn exactly(nanos: u64) -> Option<Drawn<Time>> {
    Some(Drawn::exactly(Time(nanos)))
}
