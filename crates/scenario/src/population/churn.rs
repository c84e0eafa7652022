//! Churn: hosts leave and come back, by lengths of stay that are drawn before the run.
//!
//! It is written among the `faults`, but is none: a document keeps it apart, and each host's plan has its
//! own absences. Each stay has a stream of its own, which depends only on the seed, the host's name and its number.
//!
//! A new identity takes the next of four other addresses, and so does the host's own router.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use tidelock_protocol::random::Random;
use tidelock_protocol::world::lifecycle::{Absence, Leaving};
use tidelock_protocol::{HostId, Instant, Span};

use crate::document::distributions::{Alternative, Spread};
use crate::document::units::{Fraction, Time};
use crate::document::{Document, Fault, Located, Signal};
use crate::error::Result;
use crate::hosts::Hosts;
use crate::{Edition, Scenario, faults};

const KEYS: [&str; 10] = [
    "do",
    "hosts",
    "pick",
    "between",
    "online",
    "offline",
    "leave",
    "new_identity",
    "signal",
    "grace",
];
const MAX_ABSENCES: usize = 10_000;
/// No stay and no absence is shorter, whatever is drawn.
const LEAST_TIME: Span = Span::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Leave {
    Crash,
    Stop,
}

impl FromStr for Leave {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "crash" => Ok(Self::Crash),
            "stop" => Ok(Self::Stop),
            _ => Err(format!("`{text}` is no way to leave; write `crash` or `stop`")),
        }
    }
}

impl fmt::Display for Leave {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Self::Crash { "crash" } else { "stop" })
    }
}

impl Alternative for Leave {}

pub fn validate(document: &Document, hosts: &Hosts) -> Result<()> {
    for churn in &document.churn {
        if let Some(stray) = churn.keys().iter().find(|key| !KEYS.contains(&key.as_str())) {
            let help = format!("remove it: churn takes {}", KEYS[1..].join(", "));
            return Err(churn.mistake(format!("`{stray}` doesn't go with churn"), help));
        }
        let candidates = candidates(document, hosts, churn)?;
        let may_stop =
            churn.leave.iter().flat_map(|ways| ways.alternatives()).any(|&way| way == Leave::Stop);
        let pick = churn.pick.map(|pick| pick.among(candidates.len()).high.0 as usize);
        let (message, help) = if churn.online.is_none() {
            (
                "churn needs the length of a stay",
                "add `online`, such as `online: { median: 10min, p90: 2h }`",
            )
        } else if churn.new_identity.is_some() && churn.offline.is_none() {
            (
                "with no `offline`, no host comes back with a new identity",
                "add `offline`, or remove `new_identity`",
            )
        } else if (churn.signal.is_some() || churn.grace.is_some()) && !may_stop {
            ("`signal` and `grace` are for hosts that stop", "add `leave: stop`")
        } else if churn.signal.is_some_and(|signal| !signal.asks_to_end()) {
            (
                "this signal doesn't ask a program to end",
                "use SIGTERM, SIGINT or SIGQUIT, or `leave: crash`",
            )
        } else if churn.between.is_some_and(|times| times.low == times.high) {
            ("`between` needs two times", "write a range, such as `10s..60s`")
        } else if !churn.names_region() && pick.is_some_and(|most| most > candidates.len()) {
            ("there aren't that many hosts to pick from", "pick fewer, or a share such as `30%`")
        } else {
            continue;
        };
        return Err(churn.mistake(message, help));
    }
    Ok(())
}

/// With no `hosts`, they are all that run a process.
fn candidates(document: &Document, hosts: &Hosts, churn: &Located<Fault>) -> Result<Vec<HostId>> {
    let Some(churn) = hosts.without_regions(document, churn)? else { return Ok(Vec::new()) };
    let mut all = hosts.select(churn.hosts.as_ref())?;
    all.retain(|id| {
        churn.hosts.is_some() || !hosts.all[id.index()].written(document).processes.is_empty()
    });
    Ok(all)
}

impl Scenario {
    /// Returns each entry of churn with the hosts that follow it. A host follows the first that takes it.
    pub(crate) fn churning_hosts(&self, seed: u64) -> Result<Vec<(&Located<Fault>, Vec<HostId>)>> {
        let (document, hosts, seed) =
            (&self.document, &self.hosts, self.seed_of(crate::frozen::Draw::Churners, seed));
        let (mut entries, mut is_taken) = (Vec::new(), vec![false; hosts.all.len()]);
        for churn in &document.churn {
            let mut chosen = candidates(document, hosts, churn)?;
            let count = churn
                .pick
                .map(|pick| pick.among(chosen.len()).draw(&mut Random::new(seed, "", "churners")));
            chosen.retain(|id| !is_taken[id.index()]);
            if let Some(count) = count {
                // By lot, so that a variant with other hosts or another share picks nearly the same.
                chosen.sort_by_cached_key(|id| {
                    Random::new(seed, &hosts.all[id.index()].name, "lot").draw()
                });
                chosen.truncate(count.0 as usize);
                chosen.sort_unstable();
            }
            for id in &chosen {
                is_taken[id.index()] = true;
            }
            entries.push((churn, chosen));
        }
        Ok(entries)
    }

    /// Returns the hosts that may come back with a new identity, and their own routers.
    pub(crate) fn renewing_hosts(&self, seed: u64) -> Result<BTreeSet<HostId>> {
        let entries = self.churning_hosts(seed)?.into_iter();
        let hosts =
            entries.filter(|(churn, _)| churn.new_identity.is_some()).flat_map(|(_, hosts)| hosts);
        Ok(hosts.flat_map(|host| [host, self.hosts.outside_of(host)]).collect())
    }

    /// Returns each host's absences, in order of time. The scenario's hosts must be those of `seed`.
    pub(crate) fn absences(&self, seed: u64) -> Result<Vec<Vec<Absence>>> {
        let seed_at =
            |at: Instant| self.fork().filter(|fork| at < fork.at()).map_or(seed, |fork| fork.seed);
        let mut all = vec![Vec::new(); self.hosts.all.len()];
        for (churn, chosen) in self.churning_hosts(seed)? {
            for id in chosen {
                let name = &self.hosts.all[id.index()].name;
                let stream = |at, purpose: &str| Random::new(seed_at(at), name, purpose);
                all[id.index()] = absences_of(churn, self.edition, self.stop_time(), stream)?;
            }
        }
        for host in (0..all.len() as u32).map(HostId) {
            let router = self.hosts.outside_of(host);
            if all[router.index()].is_empty() {
                all[router.index()] = all[host.index()].iter().filter_map(of_router).collect();
            }
        }
        Ok(all)
    }
}

/// A new identity has a new public address, so the host's router is replaced too. That waits until the host
/// has halted, or is about to come back.
fn of_router(absence: &Absence) -> Option<Absence> {
    let from = absence.halts_by.min(absence.until - LEAST_TIME / 2) + Span::from_nanos(1);
    absence.renews_identity.then_some(Absence {
        from,
        halts_by: from,
        leaving: Leaving::Crash,
        ..*absence
    })
}

/// `stream` gives the random stream for something that is decided at some time.
fn absences_of(
    churn: &Located<Fault>,
    edition: Edition,
    stop_time: Instant,
    stream: impl Fn(Instant, &str) -> Random,
) -> Result<Vec<Absence>> {
    let (mut arrival, end) = churn
        .between
        .map_or((Instant::ZERO, stop_time), |times| (times.low.instant(), times.high.instant()));
    let signal = churn.signal.unwrap_or(Signal::TERMINATE);
    let grace = churn.grace.map_or(faults::usual_grace(signal), Time::span);
    let mut absences = Vec::new();
    while absences.len() < MAX_ABSENCES {
        let stream = |at, what| stream(at, &format!("{what} {}", absences.len()));
        let end_of = |what, start: Instant, lengths: Option<&Spread<Time>>| {
            let length = |lengths: &Spread<Time>| {
                lengths.draw(&mut stream(start, what)).span().max(LEAST_TIME)
            };
            lengths.map_or(Instant::NEVER, |lengths| start + length(lengths))
        };
        let from = end_of("stay", arrival, churn.online.as_deref());
        if from >= end.min(stop_time) {
            return Ok(absences);
        }
        arrival = end_of("absence", from, churn.offline.as_deref());
        let way = churn.leave.as_ref().map(|ways| *ways.draw(&mut stream(from, "way to leave")));
        let chance = churn.new_identity.map_or(0, |share| share.0);
        let stop = Leaving::Stop { signal: signal.0, grace };
        let (leaving, wait) = match way {
            None | Some(Leave::Crash) => (Leaving::Crash, Span::ZERO),
            _ if edition <= Edition::UntilFormat11 => (stop, grace.min((arrival - from) / 2)),
            _ => (stop, grace),
        };
        absences.push(Absence {
            from,
            halts_by: from + wait,
            until: arrival,
            leaving,
            renews_identity: stream(from, "identity").below(Fraction::WHOLE.0) < chance,
        });
        if arrival >= stop_time {
            return Ok(absences);
        }
    }
    let message = format!("a host would leave more than {MAX_ABSENCES} times");
    Err(churn.mistake(message, "make `online` or `offline` longer"))
}
