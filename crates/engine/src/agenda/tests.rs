//! Toy hosts under the real agenda, with workers that finish in any order. Each event sends a
//! packet, whose arrival is an event again, so one late packet changes all that follows.

use std::collections::BTreeSet;

use proptest::prelude::*;
use tidelock_protocol::random::Random;

use super::*;

const END: Instant = Instant::from_nanos(3_000);

#[derive(Clone, Debug, Default, PartialEq)]
struct Toy {
    due: BTreeSet<Instant>,
    done: Vec<Instant>,
}

struct World<'a> {
    latencies: &'a [Latency],
    /// This host stops at its first event from this time on.
    failure: (HostId, Instant),
    toys: Vec<Toy>,
    /// No packet may arrive before these.
    reached: Vec<Instant>,
}

impl World<'_> {
    fn take_turn(&mut self, turn: Turn, agenda: &mut Agenda) {
        let own = turn.host.index();
        let mut horizon = turn.lone_horizon;
        while let Some(now) = self.toys[own].due.first().copied().filter(|&now| now < horizon) {
            self.toys[own].due.remove(&now);
            self.toys[own].done.push(now);
            if turn.host == self.failure.0 && now >= self.failure.1 {
                return agenda.stop(turn.host, now);
            }
            let mut random = Random::new(now.as_nanos(), "toy", &own.to_string());
            let to = random.below(self.toys.len() as u64) as usize;
            let delay = self.latencies[own].out + self.latencies[to].back;
            let arrival = now + delay + Span::from_nanos(random.below(3));
            if to != own {
                assert!(arrival >= self.reached[to], "a packet arrives in a host's past");
                horizon = horizon.min(arrival + turn.echo);
                agenda.expect(HostId(to as u32), arrival);
            }
            self.toys[to].due.insert(arrival);
        }
        self.reached[own] = self.reached[own].max(horizon);
        agenda.expect(turn.host, self.toys[own].due.first().copied().unwrap_or(Instant::NEVER));
    }
}

fn simulate(
    latencies: &[Latency],
    failure: Instant,
    workers: usize,
    is_strict: bool,
    luck: u64,
) -> Vec<Toy> {
    let toy = Toy { due: [Instant::ZERO].into(), done: Vec::new() };
    let (toys, reached) = (vec![toy; latencies.len()], vec![Instant::ZERO; latencies.len()]);
    let mut world = World { latencies, failure: (HostId(0), failure), toys, reached };
    let mut agenda = Agenda::new(latencies, END, workers, is_strict);
    let (mut turns, mut luck) = (vec![Vec::new(); workers], Random::new(luck, "", ""));
    let mut awake: Vec<usize> = (0..workers).collect();
    while !agenda.is_done() {
        assert!(!awake.is_empty(), "every worker sleeps, with work left");
        let place = luck.below(awake.len() as u64) as usize;
        let (worker, mut roused) = (awake[place], Vec::new());
        turns[worker].iter().for_each(|&turn| world.take_turn(turn, &mut agenda));
        let took = |turn: Turn| (turn.host, Duration::from_micros(1 << luck.below(16)));
        agenda.release(worker, turns[worker].drain(..).map(took));
        agenda.claim(worker, &mut turns[worker], &mut roused);
        for turn in &turns[worker] {
            world.reached[turn.host.index()] = world.reached[turn.host.index()].max(turn.horizon);
        }
        if turns[worker].is_empty() {
            awake.swap_remove(place);
        }
        awake.append(&mut roused);
    }
    world.toys
}

proptest! {
    #[test]
    fn every_schedule_agrees_with_strict_lockstep_on_one_worker(
        parts in prop::collection::vec((1..200_u64, 1..200_u64), 1..12),
        failure in (0..6_000_u64).prop_map(Instant::from_nanos),
        workers in 1..6_usize,
        is_strict: bool,
        luck: u64,
    ) {
        let latency = |&(out, back)| Latency { out: Span::from_nanos(out), back: Span::from_nanos(back) };
        let latencies: Vec<_> = parts.iter().map(latency).collect();
        let reference = simulate(&latencies, failure, 1, true, 0);
        prop_assert_eq!(simulate(&latencies, failure, workers, is_strict, luck), reference);
    }
}
