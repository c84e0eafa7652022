//! A model of the monitors behind the real [`admits_monitor`]. Any node may be the next to take a step,
//! so pauses, stalls and cuts are all orders of steps: a node that takes none keeps its old beliefs,
//! and tells them to whoever asks later. No quorum may ever form that lacks the newest commit.

use super::*;

/// A disk that has the newest commit. Older ones count down to 0, which is also an empty disk.
type Version = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Said {
    AtGate(Version),
    /// A node may announce itself at any time, so nothing here depends on its first look. One that
    /// looks while it is still starting is a special case of this.
    Announced,
    /// The set of its quorum's members, or 0 for none. `round` tells their elections apart.
    Running {
        quorum: u8,
        round: u8,
        is_settled: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Monitor<const N: usize> {
    disk: Version,
    says: Said,
    /// The answers that its look has had so far.
    heard: [Option<Said>; N],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct World<const N: usize>([Monitor<N>; N]);

#[derive(Clone, Copy)]
struct Model {
    newest: Version,
    /// Whether anything may happen between two answers of one look.
    has_slow_looks: bool,
    /// Whether nobody restarts, and nodes announce themselves and withdraw as the real ones do.
    is_calm: bool,
}

impl<const N: usize> Monitor<N> {
    fn new(disk: Version, says: Said) -> Self {
        Self { disk, says, heard: [None; N] }
    }

    fn at_gate(disk: Version) -> Self {
        Self::new(disk, Said::AtGate(disk))
    }

    fn quorum(&self) -> Option<u8> {
        if let Said::Running { quorum, .. } = self.says { Some(quorum) } else { None }
    }
}

impl Said {
    fn view(self) -> Option<View> {
        match self {
            Self::AtGate(version) => waiting(version.into()),
            Self::Announced => view_at(Stage::MonitorAnnounced),
            Self::Running { quorum: 0, .. } => view_at(Stage::MonitorAdmitted),
            Self::Running { quorum, round, is_settled } => {
                let say = if is_settled { leading } else { voting };
                say(u64::from(round) << 8 | u64::from(quorum), &members(quorum).collect::<Vec<_>>())
            }
        }
    }

    fn age(&mut self) {
        if let Self::AtGate(version) = self {
            *version = version.saturating_sub(1);
        }
    }
}

impl Model {
    fn start<const N: usize>(self) -> World<N> {
        World([Monitor::at_gate(self.newest); N])
    }

    fn steps<const N: usize>(self, world: &World<N>) -> Vec<World<N>> {
        let mut next = Vec::new();
        for node in 0..N {
            for monitor in self.restarts(world, node).chain(self.gate_steps(world, node)) {
                next.push(*world);
                next.last_mut().unwrap().0[node] = monitor;
            }
        }
        for quorum in running_majorities(world) {
            next.push(elect(*world, quorum));
            if members(quorum).all(|it| world.0[it].quorum() == Some(quorum)) {
                next.push(self.commit(*world, quorum));
            }
        }
        next
    }

    /// With any disk, as long as one copy of the newest commit survives.
    fn restarts<const N: usize>(
        self,
        world: &World<N>,
        node: usize,
    ) -> impl Iterator<Item = Monitor<N>> {
        let is_elsewhere = (0..N).any(|other| other != node && world.0[other].disk == self.newest);
        (if is_elsewhere { 0 } else { self.newest }..=self.newest)
            .map(Monitor::at_gate)
            .filter(move |_| !self.is_calm)
    }

    fn gate_steps<const N: usize>(self, world: &World<N>, me: usize) -> Vec<Monitor<N>> {
        let monitor = world.0[me];
        let admits =
            |heard: [Option<Said>; N]| admits_monitor(me, &heard.map(|it| it.and_then(Said::view)));
        let all_now = world.0.map(|it| Some(it.says));
        match monitor.says {
            Said::AtGate(_) if self.is_calm && !admits(all_now) => return Vec::new(),
            Said::AtGate(_) => return vec![Monitor::new(monitor.disk, Said::Announced)],
            Said::Running { .. } => return Vec::new(),
            Said::Announced => {}
        }
        let mut heard = if self.has_slow_looks { monitor.heard } else { all_now };
        heard[me] = Some(Said::AtGate(monitor.disk));
        let mut next = Vec::new();
        for other in (0..N).filter(|&other| heard[other].is_none()) {
            next.push(monitor);
            next.last_mut().unwrap().heard[other] = Some(world.0[other].says);
        }
        // The look may end now, and those who haven't answered are then silent.
        if admits(heard) {
            next.push(Monitor::new(
                monitor.disk,
                Said::Running { quorum: 0, round: 0, is_settled: false },
            ));
        } else if next.is_empty() {
            next.push(Monitor::at_gate(monitor.disk));
        }
        next
    }

    fn commit<const N: usize>(self, mut world: World<N>, quorum: u8) -> World<N> {
        for monitor in &mut world.0 {
            monitor.disk = monitor.disk.saturating_sub(1);
            monitor.heard.iter_mut().flatten().chain([&mut monitor.says]).for_each(Said::age);
        }
        members(quorum).for_each(|it| world.0[it].disk = self.newest);
        if let Said::Running { is_settled, .. } =
            &mut world.0[quorum.trailing_zeros() as usize].says
        {
            *is_settled = true;
        }
        world
    }

    fn is_right<const N: usize>(self, world: &World<N>) -> bool {
        running_majorities(world).all(|it| members(it).any(|it| world.0[it].disk == self.newest))
    }

    fn explore<const N: usize>(self) {
        let all = explore(self.start::<N>(), |it| self.steps(it), |it| self.is_right(it));
        // The gate does open: each node joins a quorum of the others with an empty disk.
        let has_joined = |world: &World<N>, node: usize| {
            world.0.iter().all(|it| it.quorum().is_some()) && world.0[node].disk == 0
        };
        assert!((0..N).all(|node| all.iter().any(|world| has_joined(world, node))));
        println!("{N} monitors: {} states", all.len());
    }
}

/// Its round is the first that no look has heard of, so that there are only so many states.
fn elect<const N: usize>(mut world: World<N>, quorum: u8) -> World<N> {
    let is_heard_of = |round| {
        let mut heard = world.0.iter().flat_map(|it| it.heard).flatten();
        heard.any(|it| matches!(it, Said::Running { quorum: q, round: r, .. } if (q, r) == (quorum, round)))
    };
    let round = (0..=u8::MAX).find(|&round| !is_heard_of(round)).unwrap();
    members(quorum)
        .for_each(|it| world.0[it].says = Said::Running { quorum, round, is_settled: false });
    world
}

fn running_majorities<const N: usize>(world: &World<N>) -> impl Iterator<Item = u8> + use<N> {
    let running: u8 = (0..N).filter(|&it| world.0[it].quorum().is_some()).map(|it| 1 << it).sum();
    (0..1 << N).filter(move |set: &u8| set & !running == 0 && set.count_ones() as usize > N / 2)
}

#[test]
fn three_monitors_never_fork_in_any_order_of_events() {
    Model { newest: 2, has_slow_looks: true, is_calm: false }.explore::<3>();
}

#[test]
fn five_monitors_never_fork_in_any_order_of_events() {
    Model { newest: 1, has_slow_looks: false, is_calm: false }.explore::<5>();
}

/// There are too many of these orders to try all.
#[test]
fn five_monitors_never_fork_in_a_sample_of_orders_with_slow_looks() {
    let mut model = Model { newest: 2, has_slow_looks: true, is_calm: false };
    let (mut world, mut dice) = (model.start::<5>(), blake3::Hasher::new().finalize_xof());
    let mut admissions = 0;
    for _ in 0..300_000 {
        let mut draw = [0; 2];
        dice.fill(&mut draw);
        // If restarts were as likely as other steps, hardly any look would end.
        model.is_calm = draw[0] >= 64;
        let next = model.steps(&world);
        let next = next[usize::from(draw[1]) % next.len()];
        assert!(model.is_right(&next), "{world:?}\n{next:?}");
        admissions +=
            (0..5).filter(|&it| world.0[it].quorum() < next.0[it].quorum().map(|_| 0)).count();
        world = next;
    }
    assert!(admissions > 10_000, "{admissions}");
}
