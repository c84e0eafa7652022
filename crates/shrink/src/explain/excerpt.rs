//! A large run is searched in an *excerpt*: only the hosts that carry the failing host's data are run, and are
//! given the packets that the others sent them before a future's time. From then on the others are silent.
//! That is the whole run with those hosts' packets held back for ever, at the cost of the few.
//!
//! An excerpt only leads the way. What it finds is put to the proof in whole runs.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufWriter, Write};
use std::rc::Rc;

use tempfile::NamedTempFile;
use tidelock_protocol::notice::Notice;
use tidelock_protocol::{HostId, Instant, mailbox};

use super::suspects::{Sent, Suspect};
use super::{Conclusion, Explainer, Future, INSTANT, Narrowed, earlier, has_failure};
use crate::Result;
use crate::trials::{Cast, Manner};

/// With fewer hosts, a cast would be too much of the whole.
const MIN_HOSTS: usize = 128;
/// A cast gets one in so many of all packets. One that leads astray shows a host that it lacks, which the next gets too.
const SHARES: [usize; 4] = [32, 32, 32, 6];

pub struct Excerpt {
    /// In order.
    cast: Vec<HostId>,
    /// What the others sent them, framed as in a mailbox.
    packets: Vec<u8>,
    /// The events that the cast can notice, in order of time.
    pub suspects: Vec<Suspect>,
}

impl Explainer<'_, '_> {
    /// A failure at the end may be that something has not happened, which silent hosts would cause.
    pub(super) fn suits_excerpt(&self) -> bool {
        self.whole.hosts.len() >= MIN_HOSTS
            && self.short_end < Instant::NEVER
            && self.events.failing.is_some()
    }

    /// Returns `None` if no excerpt could be made, or if each has led astray.
    pub(super) fn search_excerpts(&mut self) -> Result<Option<Narrowed>> {
        let hosts = self.whole.hosts.len();
        let Some(failing) = self.events.failing.filter(|_| self.suits_excerpt()) else {
            return Ok(None);
        };
        let within = [self.origin.max(earlier(self.latest, self.short_span())), self.latest];
        let suspects = self.aside(|this| this.events.suspects(within[0], within[1], true))?;
        let arrivals = suspects.iter().filter(|suspect| suspect.event.host == failing);
        let mut needed = BTreeSet::from_iter(arrivals.filter_map(sender).chain([failing]));
        let mut tried = BTreeSet::new();
        for share in SHARES {
            let cast = choose_cast(&suspects, hosts, &needed, suspects.len() / share);
            let Some(cast) = cast.filter(|cast| tried.insert(cast.clone())) else { continue };
            self.excerpt = self.record(cast, &suspects)?.map(Rc::new);
            let found = self.excerpt.is_some().then(|| self.search(Future::Held, within));
            let excerpt = self.excerpt.take();
            let Some(found) = found.transpose()? else { break };
            if found.conclusion == Conclusion::Shown || self.runs_left() == 0 {
                self.found.excerpt_hosts = excerpt.as_ref().map(|excerpt| excerpt.cast.len());
                self.found_in = excerpt;
                return Ok(Some(found));
            }
            // The cast can't do without what this host sent last.
            needed.extend(found.suspects.iter().filter_map(sender));
        }
        Ok(None)
    }

    fn record(&mut self, cast: Vec<HostId>, suspects: &[Suspect]) -> Result<Option<Excerpt>> {
        let file = NamedTempFile::new_in(self.trials.launcher.scratch)?;
        let recorded = Some(Cast::Recorded(cast.clone(), file.path().into()));
        let manner = Manner { cast: recorded, ..self.manner(1, None) };
        for end in [self.failed_at + INSTANT, Instant::NEVER] {
            let trial = self.trials.run_as(&self.whole.ending_by(end), &manner, &|| false)?;
            self.count(&trial);
            if has_failure(&trial) {
                let is_noticed =
                    |suspect: &&Suspect| cast.binary_search(&suspect.event.host).is_ok();
                let suspects = suspects.iter().filter(is_noticed).copied().collect();
                return Ok(Some(Excerpt { suspects, cast, packets: fs::read(&file)? }));
            }
        }
        Ok(None)
    }
}

impl Excerpt {
    pub fn has(&self, host: HostId) -> bool {
        self.cast.binary_search(&host).is_ok()
    }

    /// Writes the packets that were sent before `at` to `file`.
    pub fn until(&self, at: Instant, file: &NamedTempFile) -> Result<Cast> {
        let later =
            &self.suspects[self.suspects.partition_point(|suspect| suspect.event.at < at)..];
        let mut first_unsent = Vec::new();
        for Sent { source, sequence } in later.iter().filter_map(|suspect| suspect.event.sent) {
            first_unsent.resize(first_unsent.len().max(source.index() + 1), u64::MAX);
            first_unsent[source.index()] = sequence.min(first_unsent[source.index()]);
        }
        let mut out = BufWriter::with_capacity(1 << 20, file);
        for (envelope, packet) in mailbox::packets(&self.packets) {
            let is_sent = match envelope.holds_notice() {
                true => Notice::decode(packet).is_some_and(|(_, sent)| sent < at),
                false => first_unsent
                    .get(envelope.source.index())
                    .is_none_or(|&first| envelope.sequence < first),
            };
            if is_sent {
                mailbox::frame(&envelope, packet, |parts| {
                    parts.iter().try_for_each(|part| out.write_all(part))
                })?;
            }
        }
        out.flush()?;
        Ok(Cast::Alone(self.cast.clone(), file.path().into()))
    }
}

fn sender(suspect: &Suspect) -> Option<HostId> {
    Some(suspect.event.sent?.source)
}

/// Returns the `needed` hosts, and the most suspect of the others until those have about so many `events`.
/// `None` if the cast would have more than half of all.
fn choose_cast(
    suspects: &[Suspect],
    hosts: usize,
    needed: &BTreeSet<HostId>,
    events: usize,
) -> Option<Vec<HostId>> {
    let (mut cast, mut totals) = (needed.clone(), vec![(0.0, 0); hosts]);
    for Suspect { event, weight } in suspects {
        let (suspicion, count) = &mut totals[event.host.index()];
        (*suspicion, *count) = (*suspicion + weight, *count + 1);
    }
    let mut ranked = Vec::from_iter((0..).map(HostId).zip(&totals));
    let usual = suspects.len() / hosts + 1;
    let rank = |&(suspicion, count): &(f64, usize)| suspicion / (count + usual) as f64;
    ranked.sort_by(|left, right| rank(right.1).total_cmp(&rank(left.1)));
    let mut room = events;
    for (host, &(_, count)) in ranked {
        if count <= room && cast.insert(host) {
            room -= count;
        }
    }
    let size: usize = cast.iter().map(|host| totals[host.index()].1).sum();
    (size * 2 <= suspects.len()).then(|| cast.into_iter().collect())
}
