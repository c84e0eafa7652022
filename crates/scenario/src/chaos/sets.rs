//! Drawing sets of hosts. A fault names one run of consecutive ids, so a victim needs as many faults as its peers
//! have runs. Sets are therefore drawn as a few runs, and computed with as such.

use std::ops::Range;

use tidelock_protocol::HostId;
use tidelock_protocol::random::Random;

use crate::Edition;

/// More hosts than this are chosen in so many stretches.
const MAX_STRETCHES: u64 = 8;

/// Returns `count` of the `items`, in ascending order.
pub(super) fn sample<T: Ord>(mut items: Vec<T>, count: u64, random: &mut Random) -> Vec<T> {
    let mut next = || items.swap_remove(random.below(items.len() as u64) as usize);
    let mut chosen = Vec::from_iter((0..count).map(|_| next()));
    chosen.sort_unstable();
    chosen
}

/// Returns `count` of the `hosts`, in order of id. Each host has the same chance.
pub(super) fn choose(
    hosts: &[HostId],
    count: u64,
    edition: Edition,
    random: &mut Random,
) -> Vec<HostId> {
    if count <= MAX_STRETCHES || edition <= Edition::UntilFormat11 {
        return sample(hosts.into(), count, random);
    }
    let all = hosts.len() as u64;
    let mut cuts = |total: u64| {
        let mut cuts = Vec::from_iter((1..MAX_STRETCHES).map(|_| random.below(total + 1)));
        cuts.extend([0, total]);
        cuts.sort_unstable();
        cuts
    };
    // Stretches and gaps take turns around a ring.
    let (stretches, gaps) = (cuts(count), cuts(all - count));
    let turn = random.below(all);
    let places =
        stretches.windows(2).zip(gaps).flat_map(|(ends, gap)| ends[0] + gap..ends[1] + gap);
    let mut chosen = Vec::from_iter(places.map(|place| hosts[((place + turn) % all) as usize]));
    chosen.sort_unstable();
    chosen
}

/// A set of hosts, as ascending runs of ids with gaps between them.
#[derive(Clone, Default)]
pub(super) struct Runs(pub Vec<Range<u32>>);

impl Runs {
    /// The `hosts` are in order of id. This takes a search for each run, and no step for each host.
    pub fn of(mut hosts: &[HostId]) -> Self {
        let mut runs = Vec::new();
        while let Some(first) = hosts.first() {
            let (mut known, mut beyond) = (1, hosts.len() + 1);
            while beyond - known > 1 {
                let length = known.midpoint(beyond);
                if (hosts[length - 1].0 - first.0) as usize == length - 1 {
                    known = length;
                } else {
                    beyond = length;
                }
            }
            runs.push(first.0..first.0 + known as u32);
            hosts = &hosts[known..];
        }
        Self(runs)
    }

    pub fn all(hosts: usize) -> Self {
        Self(Vec::from_iter(std::iter::once(0..hosts as u32)))
    }

    pub fn len(&self) -> u64 {
        self.0.iter().map(|run| run.len() as u64).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn without(&self, others: &Self) -> Self {
        let mut rest = Vec::new();
        for run in &self.0 {
            let mut start = run.start;
            for other in
                others.0.iter().filter(|other| other.start < run.end && run.start < other.end)
            {
                rest.push(start..other.start);
                start = other.end;
            }
            rest.push(start..run.end);
        }
        rest.retain(|run| !run.is_empty());
        Self(rest)
    }

    /// Returns `count` hosts, after the first `skipped`.
    pub fn part(&self, mut skipped: u64, mut count: u64) -> Self {
        let mut part = Vec::new();
        for run in &self.0 {
            let passed = skipped.min(run.len() as u64);
            let taken = count.min(run.len() as u64 - passed);
            (skipped, count) = (skipped - passed, count - taken);
            if taken > 0 {
                part.push(run.start + passed as u32..run.start + (passed + taken) as u32);
            }
        }
        Self(part)
    }

    pub fn hosts(&self) -> Vec<HostId> {
        self.0.iter().cloned().flatten().map(HostId).collect()
    }
}

#[test]
fn runs_agree_with_lists() {
    for seed in 0..500 {
        let mut random = Random::new(seed, "", "");
        let mut draw = || {
            let count = random.below(21);
            sample(Vec::from_iter((0..20).map(HostId)), count, &mut random)
        };
        let (some, others) = (draw(), draw());
        let rest = Runs::of(&some).without(&Runs::of(&others));
        let listed = Vec::from_iter(some.iter().copied().filter(|host| !others.contains(host)));
        assert_eq!(rest.0, Runs::of(&listed).0);
        assert_eq!(rest.hosts(), listed);
        assert!(rest.0.windows(2).all(|pair| pair[0].end < pair[1].start));
        assert_eq!(rest.part(2, 3).hosts(), Vec::from_iter(listed.into_iter().skip(2).take(3)));
    }
}

#[test]
fn many_hosts_are_chosen_evenly_and_in_few_runs() {
    let (hosts, mut times) = (Vec::from_iter((0..100).map(HostId)), [0; 100]);
    for seed in 0..2000 {
        let chosen = choose(&hosts, 30, Edition::Current, &mut Random::new(seed, "", ""));
        assert!(chosen.len() == 30 && chosen.is_sorted_by(|one, next| one < next));
        assert!(Runs::of(&chosen).0.len() as u64 <= MAX_STRETCHES + 1);
        for host in chosen {
            times[host.index()] += 1;
        }
    }
    assert!(times.iter().all(|times| (500..700).contains(times)), "{times:?}");
}
