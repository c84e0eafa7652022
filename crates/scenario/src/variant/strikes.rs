//! Writes down the strikes of a chaotic run as faults, which give that very run with no chaos.

use std::num::{NonZeroU32, NonZeroU64};

use syscalls::Sysno;
use tidelock_protocol::world::strike::{self, Cue, Files, Peers, Phase, Ports, Strike};
use tidelock_protocol::world::{HostFault, Impairment};
use tidelock_protocol::{HostId, Instant, Span};

use super::{DrawnFault, Variant};
use crate::checks::pattern;
use crate::document::units::{Count, Drawn, Fraction, Frequency, Quantity, Signed, Size, Time};
use crate::document::{Direction, Fault, Located, Signal, Words};
use crate::{Pattern, faults};

/// A strike as a run's trace has it.
#[derive(Clone, Debug)]
pub struct Struck {
    pub host: HostId,
    pub at: Instant,
    /// What the times of faults counted from in that run.
    pub origin: Instant,
    pub strike: Strike,
    /// If a line of output set it off: a pattern that the line matches, and which match it was.
    pub line: Option<(String, u64)>,
    /// The lines that were completed at that line's time.
    pub printed: Vec<Vec<u8>>,
}

impl Variant<'_> {
    /// The same run with its chaos written out. `strikes` are all those of this variant's run, and
    /// each host's are in the order of its trace.
    pub fn with_strikes(&self, mut strikes: Vec<Struck>) -> Self {
        let mut faults = self.faults.clone();
        // A notice is part of the run, so a fault that one brings stays as it is written, behind the entries before it.
        let last_kept = faults.iter().rposition(|drawn| drawn.fault.on_hosts.is_some());
        let rank = |place: usize| Some(place).filter(|&place| Some(place) <= last_kept);
        for (place, drawn) in faults.iter_mut().enumerate() {
            drawn.rank = rank(place).filter(|_| drawn.fault.is_triggered());
        }
        faults.retain(|drawn| !drawn.fault.is_set_off_by_victim());
        strikes.retain(|struck| !matches!(struck.strike.cue, Cue::Notice { .. }));
        // The faults that the scenario sets for a time stay as they are.
        let at_place = |(place, it): (_, &DrawnFault)| Located {
            value: it.fault.clone(),
            bytes: place..place,
        };
        let drawn = Vec::from_iter(self.faults.iter().enumerate().map(at_place));
        let (document, hosts) = (&self.scenario.document, &self.scenario.hosts);
        let mut planned = faults::host_events(document, hosts, &drawn).unwrap_or_default();
        strikes.retain(|Struck { host, at, origin, strike, .. }| {
            let Some(own) = planned.get_mut(host.index()).map(|it| &mut it.timed) else {
                return false;
            };
            let place = own.iter().position(|timed| {
                (timed.at - Instant::ZERO, timed.fault, Cue::Time)
                    == (*at - *origin, strike.fault, strike.cue)
            });
            place.map(|place| own.remove(place)).is_none()
        });
        strikes.sort_by_key(|struck| struck.at);
        let syncs = strikes.iter().filter(|struck| struck.strike.fault == HostFault::Sync);
        let began = syncs.chain(strikes.first()).map(|struck| struck.at);
        let began = began.fold(self.scenario.end_of_start(), Instant::max);
        // A record doesn't say whether a listed fault has made it.
        let is_all_chaos = !self.faults.iter().any(|drawn| drawn.fault.is_triggered());
        let awaited = |it: &DrawnFault| pattern::compile(it.fault.on_output.as_ref()?).ok();
        let patterns = Vec::from_iter(self.faults.iter().map(awaited));
        faults.extend(strikes.iter().map(|struck| {
            let entry = entry_behind(struck, &planned[struck.host.index()], &patterns);
            let must_strike = entry.and_then(|place| self.faults[place].fault.must_strike);
            let fault = Fault { must_strike, ..self.write(struck) };
            let (is_of_chaos, rank) = (entry.is_none(), entry.and_then(rank));
            let begins = Instant::ZERO + (struck.at - struck.origin);
            // Chaos chose the time, and a correct program need not survive the fault at another.
            let chaos_since = is_all_chaos.then(|| Instant::ZERO + (began - struck.origin));
            DrawnFault { window: begins..=begins, begins, chaos_since, is_of_chaos, rank, fault }
        }));
        faults.sort_by_key(|drawn| drawn.begins);
        Self { faults, chaos: None, ..self.clone() }
    }

    /// Without the occurrences that came too late in a run whose faults counted from `origin`.
    pub fn begun_at(mut self, origin: Instant) -> Self {
        self.faults.retain(|it| !faults::is_too_late(&self.scenario.document, &it.fault, origin));
        self
    }

    fn write(&self, Struck { host, at, origin, strike, line, .. }: &Struck) -> Fault {
        let time = |nanos| Some(Drawn::exactly(Time(nanos)));
        let mut fault = self.describe(*host, strike.fault);
        fault.hosts = words([self.host(*host).name.clone()]);
        fault.lasts = strike.lasts.and_then(|lasts| time(lasts.as_nanos()));
        match strike.cue {
            Cue::Time | Cue::Notice { .. } => fault.at = time((*at - *origin).as_nanos()),
            Cue::Call { site, pass } => {
                let name =
                    |number: u16| Sysno::new(number.into()).map_or("", |it| it.name()).into();
                *match site.phase {
                    Phase::Before => &mut fault.before_call,
                    Phase::Woken => &mut fault.woken_in,
                    Phase::After => &mut fault.after_call,
                } = words(site.calls.numbers().map(name));
                fault.nth = NonZeroU64::new(pass);
            }
            Cue::Output { delay } => {
                let (pattern, nth) = line.clone().unwrap_or_default();
                (fault.on_output, fault.nth) = (Some(unplaced(pattern)), NonZeroU64::new(nth));
                fault.delay = time(delay.as_nanos());
            }
        }
        fault
    }

    /// The keys that say what a fault does.
    fn describe(&self, host: HostId, fault: HostFault) -> Fault {
        let has_several = self.host(host).written(&self.scenario.document).processes.len() > 1;
        let place = |process: u32| has_several.then(|| unplaced(process.to_string()));
        let mut keys = Fault::new(faults::kind_of(fault));
        keys.process = fault.process().and_then(place);
        if fault.files() != Files::ALL {
            let patterns = faults::file_patterns(&self.scenario.document).remove(&fault.files());
            keys.files = patterns.cloned().map(unplaced);
        }
        if let Some((peers, direction, flows)) = fault.traffic() {
            keys.peers = self.names_of(peers);
            keys.direction = match direction {
                strike::Direction::In => Some(Direction::In),
                strike::Direction::Out => Some(Direction::Out),
                strike::Direction::Both => None,
            };
            keys.ports = match flows.ports {
                Ports::ALL => None,
                Ports { first, last } if first == last => words([first.to_string()]),
                Ports { first, last } => words([format!("{first}..{last}")]),
            };
            keys.connection = flows.connection.map(|number| Drawn::exactly(Count(number.into())));
        }
        match fault {
            HostFault::Kill { signal, grace, .. } => {
                let is_usual = grace == faults::usual_grace(Signal(signal));
                keys.signal = Some(Signal(signal)).filter(|&signal| signal != Signal::KILL);
                keys.grace = (!is_usual).then_some(Time(grace.as_nanos()));
            }
            HostFault::ClockJump { by_ns } => keys.by = signed(by_ns),
            HostFault::ClockSkew { parts_per_billion } => keys.rate = signed(parts_per_billion),
            HostFault::Throttle { cpu_speed } => {
                keys.cpu_speed = Some(Drawn::exactly(Frequency(cpu_speed)));
            }
            HostFault::GracefulRestart { signal, grace, .. } => {
                (keys.signal, keys.grace) = (Some(Signal(signal)), Some(Time(grace.as_nanos())));
            }
            HostFault::MemoryLimit { bytes, .. } => keys.size = Some(Drawn::exactly(Size(bytes))),
            HostFault::Impair { peers, by, .. } => {
                // Without `peers` it would stand for a change of the whole link.
                let end = peers.end.min(self.scenario.hosts.all.len() as u32);
                keys.peers = self.names_of(Peers { end, ..peers });
                keys.jitter = nonzero(Time(by.jitter.as_nanos()));
                [keys.loss, keys.duplication, keys.reordering] =
                    [by.loss, by.duplication, by.reordering]
                        .map(|chance| nonzero(Fraction(chance.0.into())));
                let has_latency = by.latency > Span::ZERO || by == Impairment::default();
                keys.latency = has_latency.then(|| Drawn::exactly(Time(by.latency.as_nanos())));
            }
            HostFault::SlowDisk { latency, .. } => {
                keys.latency = Some(Drawn::exactly(Time(latency.as_nanos())));
            }
            HostFault::Damage { draw, offset, bytes, .. } => {
                keys.draw = Some(Drawn::exactly(Count(draw.into())));
                (keys.offset, keys.bytes) = (offset, bytes.and_then(NonZeroU32::new));
            }
            HostFault::Roam { to, gap } => {
                keys.gap = Some(Drawn::exactly(Time(gap.as_nanos())));
                if let tidelock_protocol::world::network::Place::Behind(nat) = to {
                    keys.behind = self.names_of(Peers { first: nat.0, end: nat.0 + 1 });
                }
            }
            HostFault::Survey { peers } => keys.peers = self.names_of(peers),
            HostFault::FlakyDisk { share, draw, .. } => {
                keys.share = Some(Drawn::exactly(Fraction(share.0.into())));
                keys.draw = Some(Drawn::exactly(Count(draw.into())));
            }
            HostFault::SkewChoices { draw } => keys.draw = Some(Drawn::exactly(Count(draw.into()))),
            HostFault::Move => keys.new_address = Some(true),
            HostFault::HoldIn => keys.direction = Some(Direction::In),
            HostFault::HoldOut { peers } => {
                (keys.peers, keys.direction) = (self.names_of(peers), Some(Direction::Out));
            }
            HostFault::ShortRead { bytes } | HostFault::ShortWrite { bytes } => {
                keys.bytes = NonZeroU32::new(bytes);
            }
            HostFault::Crash
            | HostFault::Pause { .. }
            | HostFault::Restart { .. }
            | HostFault::OomKill { .. }
            | HostFault::Firewall { .. }
            | HostFault::Clog { .. }
            | HostFault::Reset { .. }
            | HostFault::DnsFailure
            | HostFault::HungDisk { .. }
            | HostFault::FileFault { .. }
            | HostFault::Wipe { .. }
            | HostFault::Disk(_)
            | HostFault::Repair
            | HostFault::DropCache
            | HostFault::Heal
            | HostFault::Quiet
            | HostFault::Upgrade { .. }
            | HostFault::Rollout { .. }
            | HostFault::Sync
            | HostFault::Evict
            | HostFault::Stall
            | HostFault::Starve => {}
        }
        keys
    }

    /// A group that is among the peers as a whole goes by its own name.
    fn names_of(&self, peers: Peers) -> Option<Located<Words>> {
        if peers == Peers::ALL {
            return None;
        }
        let (hosts, mut names, mut id) = (&self.scenario.hosts, Vec::new(), peers.first);
        while let Some(host) = hosts.all.get(id as usize).filter(|_| id < peers.end) {
            let key = host.key(&self.scenario.document);
            let group = hosts.named(key);
            let is_whole = group.start == id && group.end <= peers.end;
            names.push(if is_whole { key.value.clone() } else { host.name.clone() });
            id = if is_whole { group.end } else { id + 1 };
        }
        words(names)
    }
}

/// Where the entry is written whose call or line has set `struck` off. `planned` are its host's events,
/// and `patterns` what each entry waits for.
fn entry_behind(
    struck: &Struck,
    planned: &faults::HostEvents,
    patterns: &[Option<Pattern>],
) -> Option<usize> {
    let &Struck { at, strike, .. } = struck;
    let has_line = |pattern: &Pattern| struck.printed.iter().any(|line| pattern.is_match(line));
    let (_, &place) =
        planned.triggered.iter().zip(&planned.written_at).find(|&(trigger, &place)| {
            trigger.target.is_none()
                && faults::could_set_off(trigger, strike)
                && patterns[place].as_ref().is_none_or(has_line)
                && at < trigger.over_by
                && strike.lasts == trigger.lasts.map(|lasts| lasts.min(trigger.over_by - at))
        })?;
    Some(place)
}

fn nonzero<T: Quantity>(value: T) -> Option<Drawn<T>> {
    (value.number() != 0).then(|| Drawn::exactly(value))
}

fn signed<T: Quantity>(number: i64) -> Option<Drawn<Signed<T>>> {
    Some(Drawn::exactly(Signed::from_number(number.into())))
}

pub(super) fn words(words: impl IntoIterator<Item = String>) -> Option<Located<Words>> {
    Some(unplaced(Words::new(words.into_iter().collect())))
}

fn unplaced<T>(value: T) -> Located<T> {
    Located { value, bytes: 0..0 }
}
