//! Toy hosts under the real scheduler. Each event sends a packet, whose arrival is an event again, so
//! one late packet changes all that follows.

use std::collections::BTreeSet;

use proptest::prelude::*;
use tidelock_protocol::random::Random;

use super::*;
use crate::parker::Parker;

const PACKS: usize = 5;
const END: Instant = Instant::from_nanos(3_000);

#[derive(Debug, Default)]
struct Toy {
    due: BTreeSet<Instant>,
    done: Vec<Instant>,
    /// No packet may arrive before this.
    reached: Instant,
}

struct World<'a> {
    latencies: &'a [Latency],
    /// The first host stops at its first event from this time on.
    failure: Instant,
    toys: Vec<Mutex<Toy>>,
    /// How many of the hosts are packed.
    packed: u32,
    /// By pack: the worker that has turns in it.
    runners: Mutex<[Option<usize>; PACKS]>,
    scheduler: Scheduler,
    /// What a path takes beyond its uplink and downlink, by the receiver's region and then by the sender's.
    distances: Vec<Vec<Span>>,
}

fn pack_of(host: HostId, packed: u32) -> Option<usize> {
    (host.0 < packed).then_some(host.index() % PACKS)
}

impl<'a> World<'a> {
    fn new(
        latencies: &'a [Latency],
        failure: Instant,
        workers: usize,
        packed: u32,
        is_strict: bool,
    ) -> Self {
        let toy = |_| Mutex::new(Toy { due: [Instant::ZERO].into(), ..Toy::default() });
        let scheduler =
            Scheduler::new(latencies, END, workers, |host| pack_of(host, packed), is_strict);
        let toys = latencies.iter().map(toy).collect();
        let distances = vec![vec![Span::ZERO]];
        Self { latencies, failure, toys, packed, runners: Mutex::default(), scheduler, distances }
    }

    fn region_of(&self, host: usize) -> usize {
        host % self.distances.len()
    }

    fn with_regions(self) -> Self {
        let region_of = (0..self.toys.len()).map(|host| self.region_of(host)).collect();
        let regions = Regions::new(region_of, self.distances.clone(), self.latencies);
        Self { scheduler: Scheduler::with_regions(self.latencies, END, regions), ..self }
    }

    fn take_turn(&self, turn: Turn) {
        let own = turn.host.index();
        let mut horizon = turn.lone_horizon;
        let next_event = loop {
            let mut toy = self.toys[own].lock();
            let now = toy.due.first().copied().unwrap_or(Instant::NEVER);
            if now >= horizon {
                toy.reached = toy.reached.max(horizon);
                break now;
            }
            toy.due.remove(&now);
            toy.done.push(now);
            toy.reached = toy.reached.max(now);
            drop(toy);
            if own == 0 && now >= self.failure {
                return self.scheduler.stop(turn.host, now);
            }
            let mut random = Random::new(now.as_nanos(), "toy", &own.to_string());
            let to = random.below(self.toys.len() as u64) as usize;
            let delay = self.latencies[own].uplink
                + self.latencies[to].downlink
                + self.distances[self.region_of(to)][self.region_of(own)];
            let arrival = now + delay + Span::from_nanos(random.below(3));
            let mut receiver = self.toys[to].lock();
            receiver.due.insert(arrival);
            if to != own {
                assert!(arrival >= receiver.reached, "a packet arrives in a host's past");
                drop(receiver);
                horizon = horizon.min(arrival + turn.min_reply_delay);
                self.scheduler.expect(HostId(to as u32), arrival);
            }
        };
        self.scheduler.expect(turn.host, next_event);
    }

    /// Runs a worker's turns and claims the next. Returns the workers that it wakes.
    fn work(&self, worker: usize, turns: &mut Vec<Turn>, luck: &mut Random) -> Vec<usize> {
        turns.iter().for_each(|&turn| self.take_turn(turn));
        self.runners
            .lock()
            .iter_mut()
            .for_each(|runner| _ = runner.take_if(|runner| *runner == worker));
        if luck.below(8) == 0 {
            self.scheduler.balancer.set_active(1 + luck.below(8) as usize);
        }
        for turn in turns.iter().filter(|_| luck.below(8) == 0) {
            self.scheduler.expect_slow_start(turn.host, turn.since + Span::from_nanos(500));
        }
        let took = |turn: Turn| (turn.host, Duration::from_micros(1 << luck.below(16)));
        self.scheduler.release(worker, turns.drain(..).map(took));
        let mut woken = Vec::new();
        self.scheduler.claim(worker, turns, &mut woken);
        for turn in turns {
            if let Some(pack) = pack_of(turn.host, self.packed) {
                assert_eq!(
                    *self.runners.lock()[pack].get_or_insert(worker),
                    worker,
                    "two workers run a pack"
                );
            }
            let mut toy = self.toys[turn.host.index()].lock();
            toy.reached = toy.reached.max(turn.horizon);
        }
        woken
    }

    /// One worker at a time, in any order.
    fn run_in_steps(self, mut luck: Random) -> Vec<Vec<Instant>> {
        let mut turns = vec![Vec::new(); self.scheduler.bounds.workers().len()];
        let mut awake: Vec<usize> = (0..turns.len()).collect();
        while let lbts = self.scheduler.lbts()
            && lbts != Instant::NEVER
        {
            assert!(!awake.is_empty(), "every worker sleeps, with work left");
            let place = luck.below(awake.len() as u64) as usize;
            let mut woken = self.work(awake[place], &mut turns[awake[place]], &mut luck);
            if turns[awake[place]].is_empty() {
                awake.swap_remove(place);
            }
            awake.append(&mut woken);
            self.scheduler.queues.iter().for_each(|queue| queue.lock().check_invariants());
            assert!(self.scheduler.lbts() >= lbts, "the LBTS has fallen");
        }
        self.history()
    }

    /// A wake-up that is lost hangs it.
    fn run_in_threads(self, luck: &Random) -> Vec<Vec<Instant>> {
        let parkers: Vec<Parker> =
            self.scheduler.bounds.workers().map(|_| Parker::default()).collect();
        let work = |worker: usize| {
            let (mut turns, mut luck) = (Vec::new(), luck.clone());
            while self.scheduler.lbts() != Instant::NEVER {
                self.work(worker, &mut turns, &mut luck)
                    .iter()
                    .for_each(|&it| parkers[it].unpark());
                if turns.is_empty() && self.scheduler.lbts() != Instant::NEVER {
                    parkers[worker].park(false);
                }
            }
            parkers.iter().for_each(Parker::unpark);
        };
        let work_or_abort = |worker| {
            // The others would wait for it for ever.
            let attempt = std::panic::AssertUnwindSafe(|| work(worker));
            std::panic::catch_unwind(attempt).unwrap_or_else(|_| std::process::abort());
        };
        std::thread::scope(|scope| {
            (0..parkers.len()).for_each(|worker| drop(scope.spawn(move || work_or_abort(worker))));
        });
        self.history()
    }

    fn history(self) -> Vec<Vec<Instant>> {
        self.toys.into_iter().map(|toy| toy.into_inner().done).collect()
    }
}

proptest! {
    #[test]
    fn every_schedule_agrees_with_strict_lockstep_on_one_worker(
        parts in prop::collection::vec((prop_oneof![0..3_u64, 0..200_u64], 1..200_u64), 1..24),
        failure in (0..6_000_u64).prop_map(Instant::from_nanos),
        workers in 1..9_usize,
        packed in prop_oneof![0..1_u32, 0..24_u32],
        is_strict: bool,
        luck: u64,
    ) {
        let latency = |&(uplink, downlink)| Latency { uplink: Span::from_nanos(uplink), downlink: Span::from_nanos(downlink) };
        let latencies: Vec<_> = parts.iter().map(latency).collect();
        let (world, luck) = (|| World::new(&latencies, failure, workers, packed, is_strict), Random::new(luck, "", ""));
        let reference = World::new(&latencies, failure, 1, 0, true).run_in_steps(luck.clone());
        prop_assert_eq!(&world().run_in_threads(&luck), &reference);
        prop_assert_eq!(world().run_in_steps(luck), reference);
    }

    #[test]
    fn regions_agree_with_strict_lockstep(
        parts in prop::collection::vec((0..9_u64, 1..9_u64), 4..24),
        distances in prop::array::uniform4(prop::array::uniform4(prop_oneof![0..9_u64, 0..900_u64])),
        luck: u64,
    ) {
        let latency = |&(uplink, downlink)| Latency { uplink: Span::from_nanos(uplink), downlink: Span::from_nanos(downlink) };
        let (latencies, luck) = (Vec::from_iter(parts.iter().map(latency)), Random::new(luck, "", ""));
        let distances = Vec::from(distances.map(|row| Vec::from(row.map(Span::from_nanos))));
        let strict = || World { distances: distances.clone(), ..World::new(&latencies, Instant::NEVER, 1, 0, true) };
        prop_assert_eq!(strict().with_regions().run_in_steps(luck.clone()), strict().run_in_steps(luck));
    }
}
