//! Random runs whose true spans are known. Their lines are paired and judged, and the outcome is held against the truth.

use std::collections::BTreeMap;
use std::path::Path;

use tidelock_protocol::random::Random;
use tidelock_protocol::record::Event;
use tidelock_protocol::{Instant, Span};
use tidelock_scenario::{Requirement, Scenario};
use tidelock_trace::Verdict;

use super::downtime::Downtime;
use super::host::{Gathered, HostFindings, Mark};

/// The measure's hosts. One more, after them, is the source.
const PEERS: usize = 3;
const BOUND_MS: u64 = 1000;
const ROUND_MS: u64 = 10_000;
const ROUNDS: u64 = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Workload {
    /// All peers answer the source.
    Broadcast,
    /// The peers take turns to publish, and the others answer.
    Gossip,
    /// The publisher answers too.
    GossipWithEcho,
    /// Each peer answers its own line.
    Requests,
    RequestsOnSameHost,
}

#[derive(Clone, Copy, Debug)]
struct Setup {
    workload: Workload,
    /// How many ids there are before they come again. With 0, the patterns have no group.
    ids: u64,
    has_within: bool,
}

/// A run's lines and outages, and what truly happened in it.
#[derive(Debug, Default)]
struct Log {
    /// The host, the time, the id and whether it is a start.
    lines: Vec<(usize, u64, u64, bool)>,
    /// For each peer that leaves for good, when.
    departures: BTreeMap<usize, u64>,
    ended_ms: u64,
    samples_ms: Vec<u64>,
    /// Some host that was up has left a line unanswered for longer than the bound.
    is_wrong: bool,
    /// Some span gave no sample, or some line was repeated.
    is_untidy: bool,
}

fn time(ms: u64) -> Instant {
    Instant::ZERO + Span::from_millis(ms)
}

impl Setup {
    fn scenario(self) -> Scenario {
        let group = if self.ids > 0 { "(.)" } else { "" };
        let within = if self.has_within { "within: 1s" } else { "" };
        let same_host = self.workload == Workload::RequestsOnSameHost;
        let text = format!(
            "general: {{ stop_time: 100s }}
hosts: {{ peer: {{ count: {PEERS}, processes: [{{ path: /node }}] }}, source: {{ processes: [{{ path: /node }}] }} }}
measures: {{ m: {{ from: 'a{group}', to: 'b{group}', hosts: peer, same_host: {same_host}, {within} }} }}
checks: [{{ measure: m, max: ..1s, reached: 100%.. }}]"
        );
        Scenario::parse(&text, Path::new("/s.yaml"), &BTreeMap::new()).unwrap()
    }

    /// The first round is always whole, since it is what shows who answers whom.
    fn draw(self, random: &mut Random) -> Log {
        let ended_ms = (ROUNDS - 1) * ROUND_MS + random.log_uniform(1, ROUND_MS);
        let mut log = Log { ended_ms, ..Log::default() };
        if random.below(3) == 0 {
            let at = (1 + random.below(ROUNDS - 1)) * ROUND_MS + random.log_uniform(1, ROUND_MS);
            log.departures.insert(random.below(PEERS as u64) as usize, at);
        }
        for round in 0..ROUNDS {
            let (id, start) = (round % self.ids.max(1), round * ROUND_MS);
            let (publisher, peers) = (round as usize % PEERS, 0..PEERS);
            let others = peers.clone().filter(|&peer| peer != publisher);
            let questions: Vec<(usize, Vec<usize>)> = match self.workload {
                Workload::Broadcast => vec![(PEERS, peers.collect())],
                Workload::Gossip => vec![(publisher, others.collect())],
                Workload::GossipWithEcho => vec![(publisher, peers.collect())],
                _ => peers.map(|peer| (peer, vec![peer])).collect(),
            };
            for (asker, answerers) in questions {
                if log.print(asker, start, id, true, random) {
                    for host in answerers {
                        log.answer(host, start, id, random);
                    }
                }
            }
        }
        log
    }
}

impl Log {
    fn end_of(&self, host: usize) -> u64 {
        self.departures.get(&host).map_or(self.ended_ms, |&at| at.min(self.ended_ms))
    }

    /// Returns whether the host was there to print the line. It may print it twice.
    fn print(
        &mut self,
        host: usize,
        at: u64,
        id: u64,
        is_start: bool,
        random: &mut Random,
    ) -> bool {
        if at >= self.end_of(host) {
            return false;
        }
        let is_repeated = random.below(60) == 0;
        self.lines.extend(vec![(host, at, id, is_start); 1 + usize::from(is_repeated)]);
        self.is_untidy |= is_repeated && is_start;
        true
    }

    fn answer(&mut self, host: usize, start: u64, id: u64, random: &mut Random) {
        let delay = match random.below(40) {
            0 if start > 0 => 100 * ROUND_MS,
            1 if start > 0 => BOUND_MS + random.log_uniform(1, 3 * ROUND_MS),
            _ => 1 + random.below(BOUND_MS),
        };
        self.is_wrong |= delay.min(self.end_of(host).saturating_sub(start)) > BOUND_MS;
        if self.print(host, start + delay, id, false, random) {
            self.samples_ms.push(delay);
        } else {
            self.is_untidy = true;
        }
    }

    fn findings(&self, host: usize) -> HostFindings {
        let own = self.lines.iter().filter(|line| line.0 == host);
        let mark =
            |&(_, at, id, is_start): &_| Mark { at: time(at), id: [id as u8].into(), is_start };
        let mut marks = Vec::from_iter(own.map(mark));
        marks.sort_by_key(|mark| mark.at);
        let mut downtime = Downtime::default();
        if let Some(&at) = self.departures.get(&host).filter(|&&at| at < self.ended_ms) {
            downtime.observe(time(at), &Event::Leaves { crashes: true });
        }
        HostFindings { downtime, gathered: vec![Gathered { marks, ..Gathered::default() }] }
    }

    /// Asserts that a wrong run doesn't pass, and that a tidy and right one does, with its true figures.
    fn check(&self, setup: Setup, scenario: &Scenario) {
        let (checks, ended) = (scenario.checks(), time(self.ended_ms));
        let Requirement::Measure { bounds, .. } = &checks[0].requirement else { unreachable!() };
        let hosts = Vec::from_iter((0..=PEERS).map(|host| self.findings(host)));
        let taken = super::summarise(&scenario.measures()[0], 0, &hosts, ended);
        let mut verdict = Verdict::default();
        super::judge((&checks[0], checks), &taken, bounds, ended, &mut verdict);
        let (failures, measured) = (&verdict.failures, &taken.measured);
        if self.is_wrong {
            assert!(!failures.is_empty(), "{setup:?} {self:?} {measured:?}");
        } else if !self.is_untidy {
            assert!(failures.is_empty(), "{setup:?} {self:?} {failures:?}");
            let (count, sum) = (self.samples_ms.len() as u64, self.samples_ms.iter().sum::<u64>());
            assert_eq!(measured.tally.count, count, "{setup:?} {self:?}");
            assert!((measured.mean * count as f64 / 1e6 - sum as f64).abs() < 1e-3);
        }
    }
}

#[test]
fn no_span_that_is_lost_late_or_repeated_lets_a_wrong_run_pass() {
    use Workload::*;
    let mut random = Random::new(1, "test", "spans");
    for workload in [Broadcast, Gossip, GossipWithEcho, Requests, RequestsOnSameHost] {
        for (ids, has_within) in
            [0, 1, 2, ROUNDS].into_iter().flat_map(|ids| [(ids, false), (ids, true)])
        {
            let setup = Setup { workload, ids, has_within };
            let (scenario, mut wrong, mut right) = (setup.scenario(), 0, 0);
            for _ in 0..2000 {
                let log = setup.draw(&mut random);
                log.check(setup, &scenario);
                wrong += u32::from(log.is_wrong);
                right += u32::from(!log.is_wrong && !log.is_untidy);
            }
            assert!(wrong > 100 && right > 100, "{setup:?}: {wrong} {right}");
        }
    }
}
