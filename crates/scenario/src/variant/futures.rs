//! Variants that are the same run until some time, and then go another way.
//!
//! `origin` is the time of the run from which the scenario's faults count.

use serde_json::json;
use tidelock_protocol::{HostId, Instant, Span};

use super::strikes::words;
use super::{DrawnFault, Variant};
use crate::document::units::{Drawn, Time};
use crate::document::{Branch, Direction, Fault, FaultKind};
use crate::{Error, chaos};

impl Variant<'_> {
    /// No fault begins from `at` on, whatever sets it off, unless it ends an earlier one.
    pub fn calm_from(&self, at: Instant, origin: Instant) -> Self {
        let mut variant = self.with_no_cue_from(at, origin);
        let lands_later = |drawn: &DrawnFault| {
            let Fault { delay, on_hosts, kind, .. } = &drawn.fault;
            delay.is_some() || on_hosts.is_some() || *kind == FaultKind::Upgrade
        };
        // Futures that can't differ keep one text, so that they are run once.
        if self.chaos.is_some()
            || self.scenario.has_orders()
            || variant.faults.iter().any(lands_later)
        {
            variant.calm_from = Some(self.calm_from.map_or(at, |earlier| earlier.min(at)));
        }
        variant
    }

    /// Nothing that happens from `at` on sets off a listed fault or a strike of chaos, unless that ends an earlier one.
    pub fn with_no_cue_from(&self, at: Instant, origin: Instant) -> Self {
        let since_origin = Instant::ZERO + (at.max(origin) - origin);
        let mut variant = self.with_faults(|_, drawn| drawn.fault.start() < since_origin);
        let remedies = variant.all_remedies();
        let harms = variant.faults.iter_mut().zip(remedies).filter(|(_, is_remedy)| !is_remedy);
        for (DrawnFault { fault, .. }, _) in harms.filter(|it| it.0.fault.is_triggered()) {
            let end = fault.between.map_or(since_origin, |it| it.high.instant().min(since_origin));
            let [low, high] = [fault.start(), end].map(|time| Time(time.as_nanos()));
            fault.between = Some(Drawn { low, high });
        }
        variant.branch(Branch { at, seed: None });
        variant
    }

    /// From `at` on, faults, chaos and the programs' random bytes are drawn from `seed`. A scenario that
    /// draws no fault gets chaos's delays, or its races could not go another way.
    pub fn redrawn_from(&self, at: Instant, origin: Instant, seed: u64) -> Result<Self, Error> {
        let (mut variant, since_origin) = (self.clone(), Instant::ZERO + (at.max(origin) - origin));
        let is_past = |drawn: &DrawnFault| {
            drawn.fault.is_triggered() || drawn.sets_date() || drawn.start() < since_origin
        };
        variant.faults.retain(is_past);
        let redrawn = Self::whole(self.scenario, seed)?.faults;
        let text = |drawn: &DrawnFault| drawn.fault.to_string();
        let is_fixed = redrawn.iter().map(text).eq(self.faults.iter().map(text));
        variant.faults.extend(redrawn.into_iter().filter(|drawn| !is_past(drawn)));
        if variant.chaos.is_none() && is_fixed {
            let calm = vec![Branch { at: Instant::ZERO, seed: None }];
            let delays = crate::document::Chaos { branches: calm, ..Default::default() };
            variant.chaos = Some(chaos::with_fixed_window(&self.scenario.document, delays));
        }
        let branch = Branch { at, seed: Some(seed) };
        variant.branch(branch);
        variant.reseeds.retain(|earlier| earlier.at < at);
        variant.reseeds.push(branch);
        Ok(variant)
    }

    /// Every host keeps what it sends from `at` on, for so long.
    pub fn holding_packets(self, at: Instant, origin: Instant, lasts: Span) -> Self {
        let hold = Fault { direction: Some(Direction::Out), ..Fault::new(FaultKind::Hold) };
        self.holding(hold, at, origin, lasts)
    }

    /// From `at` on, nothing that has that `port` at either end reaches the programs of `host`.
    pub fn deaf_to(self, host: HostId, port: u16, at: Instant, origin: Instant) -> Self {
        let hold = Fault {
            direction: Some(Direction::In),
            hosts: words([self.host(host).name.clone()]),
            ports: words([port.to_string()]),
            ..Fault::new(FaultKind::Hold)
        };
        let lasts = self.stop_time.max(at) - at;
        self.holding(hold, at, origin, lasts)
    }

    fn holding(mut self, hold: Fault, at: Instant, origin: Instant, lasts: Span) -> Self {
        let begins = Instant::ZERO + (at.max(origin) - origin);
        let fault = Fault {
            at: Some(Drawn::exactly(Time(begins.as_nanos()))),
            lasts: Some(Drawn::exactly(Time(lasts.as_nanos()))),
            ..hold
        };
        self.faults.push(DrawnFault {
            fault,
            begins,
            window: begins..=begins,
            chaos_since: None,
            is_of_chaos: false,
            rank: None,
        });
        self
    }

    /// The same run for as long as both last, with an end at `at` if it can have one so early. It need
    /// not be valid.
    pub fn ending_by(&self, at: Instant) -> Self {
        // The failures of chaos are drawn to fit its window.
        let failures = self.chaos.as_ref().filter(|chaos| chaos.may_fail.is_some());
        let window = failures.and_then(|chaos| chaos.between.as_ref());
        match window.map_or(at, |window| at.max(window.high.instant())) {
            end if end >= self.stop_time => self.clone(),
            end => Self { stop_time: end, quiet_period: Span::ZERO, ..self.clone() },
        }
    }

    /// The faults that change links. Unlike strikes, they leave no record in a host's trace. Each comes
    /// with its hosts, and with its text.
    pub fn faults_of_network(&self) -> impl Iterator<Item = (Instant, Vec<HostId>, String)> {
        let all = self.faults.iter().map(|drawn| &drawn.fault);
        all.filter(|fault| fault.is_laid_out()).map(|fault| {
            let hosts = self.scenario.hosts.select(fault.hosts.as_ref()).unwrap_or_default();
            (fault.start(), hosts, super::write::flow(&json!(fault)))
        })
    }

    /// The times that are set for listed faults, one for each.
    pub fn set_times(&self) -> impl Iterator<Item = Instant> {
        self.faults.iter().filter(|drawn| !drawn.fault.is_triggered()).map(DrawnFault::start)
    }

    /// Returns the times at which a snapshot of this variant is likely to serve others of `all`, which it is among:
    /// that of a fork, and the first fault in which those with its seed and its hosts differ.
    pub fn times_shared_with(&self, all: &[Variant<'_>]) -> Vec<Instant> {
        let is_kin = |other: &&Variant<'_>| {
            (other.seed, other.stop_time, &other.hosts) == (self.seed, self.stop_time, &self.hosts)
        };
        let outline = |drawn: &DrawnFault| {
            (drawn.start(), drawn.fault.kind, drawn.fault.lasts, drawn.fault.nth)
        };
        let departure = |other: &Variant<'_>| {
            let pairs = self.faults.iter().zip(&other.faults);
            let alike = pairs.take_while(|(ours, theirs)| outline(ours) == outline(theirs)).count();
            self.faults
                .get(alike)
                .into_iter()
                .chain(other.faults.get(alike))
                .map(DrawnFault::start)
                .min()
        };
        let (fork, first) = (
            self.scenario.fork().map(crate::Fork::at),
            all.iter().filter(is_kin).filter_map(departure).min(),
        );
        fork.into_iter().chain(first.filter(|&at| at > fork.unwrap_or_default())).collect()
    }

    fn branch(&mut self, branch: Branch) {
        if let Some(chaos) = &mut self.chaos {
            chaos.branches.retain(|earlier| earlier.at < branch.at);
            chaos.branches.push(branch);
        }
    }
}
