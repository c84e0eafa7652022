//! Failures, with what it takes to say which of them follow from another. That only orders what is
//! shown: none is dropped, and whether a run passes doesn't depend on it.

use std::collections::BTreeMap;

use tidelock_protocol::world::lifecycle::LAST_WORDS_SPAN;
use tidelock_protocol::{HostId, Instant};
use tidelock_trace::{Failure, HostSummary};

pub struct Finding {
    pub failure: Failure,
    /// The host, and the place in its plan, of the service that it is about.
    pub service: Option<(HostId, u32)>,
    pub symptom: Symptom,
    /// That service should be serving, and from now on is not.
    pub leaves_service_down: bool,
}

/// Whether a failure may be for want of another service.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Symptom {
    /// No peer's absence explains a crash, a report or a wrong answer.
    Defect,
    /// A process exits with no report.
    Exit,
    /// Something did not happen in time.
    Wait,
}

impl Finding {
    /// One that is about no one service.
    pub fn new(failure: Failure, symptom: Symptom) -> Self {
        Self { failure, service: None, symptom, leaves_service_down: false }
    }

    fn time(&self) -> Instant {
        self.failure.at_ns.unwrap_or(Instant::NEVER)
    }

    /// Whether it may be for want of the service that the `earlier` one has left down.
    fn misses(&self, earlier: &Self, hosts: &[HostSummary]) -> bool {
        let has_called = |((caller, _), (server, _)): ((HostId, u32), (HostId, u32))| {
            hosts[caller.index()].destinations.contains(&server)
        };
        earlier.time() < self.time()
            && match self.symptom {
                Symptom::Defect => false,
                Symptom::Exit => self.service.zip(earlier.service).is_some_and(has_called),
                Symptom::Wait => true,
            }
    }
}

/// The failures in order of time. Each that follows from another names the first of that chain.
pub fn fold(mut findings: Vec<Finding>, hosts: &[HostSummary]) -> Vec<Failure> {
    findings.sort_by_key(Finding::time);
    let (mut latest_of_service, mut outages) = (BTreeMap::new(), Vec::new());
    for place in 0..findings.len() {
        let finding = &findings[place];
        let own = finding.service.and_then(|service| latest_of_service.insert(service, place));
        let own = own.filter(|&earlier| {
            finding.symptom == Symptom::Wait
                || finding.time() <= findings[earlier].time() + LAST_WORDS_SPAN
        });
        let missed = || outages.iter().copied().find(|&at| finding.misses(&findings[at], hosts));
        let first = own.or_else(missed).map(|cause| {
            let Failure { follows, signature, .. } = &findings[cause].failure;
            follows.as_ref().unwrap_or(signature).clone()
        });
        outages.extend(finding.leaves_service_down.then_some(place));
        let failure = &mut findings[place].failure;
        failure.follows = first.filter(|first| *first != failure.signature);
    }
    findings.into_iter().map(|finding| finding.failure).collect()
}
