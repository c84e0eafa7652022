//! Some entries of `faults` do no harm, and a correct program needs them: the `restart` that ends a
//! `kill`, the `sync` before a `crash`, or the `clock_jump` that sets the date.
//! A variant without them would fail whatever the program.

use std::collections::BTreeSet;

use tidelock_protocol::{HostId, Instant};

use super::{DrawnFault, Variant};
use crate::document::units::Quantity;
use crate::document::{Fault, FaultKind, Signal};
use crate::faults;

impl DrawnFault {
    pub(super) fn sets_date(&self) -> bool {
        let Fault { kind, lasts, at, .. } = &self.fault;
        *kind == FaultKind::ClockJump
            && lasts.is_none()
            && at.is_some()
            && *self.window.end() == Instant::ZERO
    }
}

impl Variant<'_> {
    /// With the faults that `is_wanted`, given the place of each. What ends one of those stays with it,
    /// and so does the date.
    pub fn with_faults(&self, is_wanted: impl Fn(usize, &DrawnFault) -> bool) -> Self {
        let is_wanted = self.faults.iter().enumerate().map(|(place, it)| is_wanted(place, it));
        let is_wanted = Vec::from_iter(is_wanted);
        let remedies = self.remedies(&is_wanted);
        let mut variant = self.clone();
        let mut places = 0..;
        variant.faults.retain(|_| places.next().is_some_and(|it| is_wanted[it] || remedies[it]));
        variant
    }

    /// For each fault, whether it sets the date or ends another.
    pub(super) fn all_remedies(&self) -> Vec<bool> {
        self.remedies(&vec![true; self.faults.len()])
    }

    fn remedies(&self, is_wanted: &[bool]) -> Vec<bool> {
        use FaultKind::*;

        let mut remedies = Vec::from_iter(self.faults.iter().map(DrawnFault::sets_date));
        let may_end = |drawn: &DrawnFault| is_lasting(&drawn.fault) && !drawn.sets_date();
        let mut by_time = Vec::from_iter(self.faults.iter().enumerate());
        by_time
            .retain(|(_, it)| may_end(it) || matches!(it.fault.kind, Restart | Repair | DropCache));
        by_time.sort_by_key(|(_, drawn)| drawn.start());
        for &(place, harm) in by_time.iter().filter(|(_, drawn)| may_end(drawn)) {
            if !is_wanted[place] && !remedies[place] {
                continue;
            }
            // A failed sync needs two: a `repair` for the process, and a `drop_cache` for the pages.
            let mut processes = self.targets(&harm.fault);
            let mut caches =
                if harm.fault.kind == FailedSync { processes.clone() } else { BTreeSet::new() };
            for &(other, later) in by_time.iter().filter(|(other, _)| *other != place) {
                if processes.is_empty() && caches.is_empty() {
                    break;
                }
                if ends(later, harm) {
                    let struck =
                        if later.fault.kind == DropCache { &mut caches } else { &mut processes };
                    let reached = self.targets(&later.fault);
                    remedies[other] |= !reached.is_disjoint(struck);
                    // Of faults that a call or a line sets off, nobody knows which comes first.
                    if !harm.fault.is_triggered() && !later.fault.is_triggered() {
                        struck.retain(|target| !reached.contains(target));
                    }
                }
            }
        }
        let heals = |drawn: &DrawnFault| matches!(drawn.fault.kind, Heal | Quiet);
        for (place, heal) in self.faults.iter().enumerate().filter(|(_, drawn)| heals(drawn)) {
            remedies[place] = self.faults.iter().zip(is_wanted).any(|(harm, &is_wanted)| {
                let may_be_in_force = harm.fault.is_triggered()
                    || heal.fault.is_triggered()
                    || harm.start() <= heal.start()
                        && harm.fault.end().is_none_or(|end| heal.start() < end);
                is_wanted && !heals(harm) && !harm.sets_date() && may_be_in_force
            });
        }
        for (place, sync) in
            self.faults.iter().enumerate().filter(|(_, drawn)| drawn.fault.kind == Sync)
        {
            let mut kept =
                (0..self.faults.len()).filter(|&other| is_wanted[other] || remedies[other]);
            remedies[place] = kept.any(|other| self.guards_against(sync, &self.faults[other]));
        }
        remedies
    }

    /// Whether `harm` may take back what `sync` has put on the disk, if that is left out.
    fn guards_against(&self, sync: &DrawnFault, harm: &DrawnFault) -> bool {
        use FaultKind::*;

        matches!(harm.fault.kind, Crash | Wipe | FailedSync)
            && (harm.fault.is_triggered() || sync.start() <= harm.start())
            && !self.targets(&sync.fault).is_disjoint(&self.targets(&harm.fault))
    }

    /// The hosts that a fault may strike, each with the place of a process if it strikes those.
    fn targets(&self, fault: &Fault) -> BTreeSet<(HostId, Option<u32>)> {
        let hosts = self.scenario.hosts.select(fault.hosts.as_ref()).unwrap_or_default();
        let hosts = hosts.into_iter().filter(|id| self.hosts.binary_search(id).is_ok());
        if !matches!(fault.kind, FaultKind::Kill | FaultKind::OomKill | FaultKind::Restart) {
            return hosts.map(|id| (id, None)).collect();
        }
        let of_host = |id| {
            let processes = &self.host(id).written(&self.scenario.document).processes;
            faults::matching(processes, fault.process.as_ref()).map(move |it| (id, Some(it)))
        };
        hosts.flat_map(of_host).collect()
    }
}

/// Whether its harm stays until another fault ends it.
fn is_lasting(fault: &Fault) -> bool {
    use FaultKind::*;

    match fault.kind {
        Kill | ClockJump | ClockSkew | Throttle | OomKill => fault.lasts.is_none(),
        Link => fault.lasts.is_none() && fault.is_laid_out(),
        // A process may stop at an error of the disk.
        DiskFull | IoError | FailedSync | ReadOnlyDisk => true,
        _ => false,
    }
}

fn ends(later: &DrawnFault, harm: &DrawnFault) -> bool {
    use FaultKind::*;

    let lasts = later.fault.lasts.map(|lasts| lasts.low.span());
    let is_in_time =
        later.fault.is_triggered() || later.start() + lasts.unwrap_or_default() >= harm.start();
    let step = |it: &DrawnFault| it.fault.by.map_or(0, |by| by.low.number());
    is_in_time
        && match (harm.fault.kind, later.fault.kind) {
            (Kill | OomKill, Restart)
            | (DiskFull | IoError | FailedSync | ReadOnlyDisk, Repair) => true,
            (FailedSync, DropCache) => true,
            (Kill, Kill) => {
                harm.fault.signal.is_some_and(Signal::stops)
                    && later.fault.signal == Some(Signal::CONTINUE)
            }
            (ClockJump, ClockJump) => lasts.is_none() && step(later) == -step(harm),
            (Link, Link) => lasts.is_none() && later.fault.is_laid_out(),
            (ClockSkew, ClockSkew) | (Throttle, Throttle) => lasts.is_none(),
            _ => false,
        }
}
