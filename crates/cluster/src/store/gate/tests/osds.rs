//! A model of one placement group, which lies on the first three nodes, behind the real
//! [`is_superseded`], [`have_peered`] and [`judge`]. As in [`monitors`](super::monitors), an OSD that
//! takes no step keeps its old map. The pools are taken to be held while an OSD is peering. The group
//! may never serve without the newest write, nor be called whole while a copy lacks it.

use super::*;

const HOLDERS: u8 = 0b111;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Osd {
    phase: Phase,
    has_newest: bool,
    /// How many of the maps that any node still has are newer than its own.
    map_age: u8,
    /// If it is the primary by that map: the members, and whether they serve.
    leads: Option<(u8, bool)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Stopped,
    Peering,
    CaughtUp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct World<const N: usize> {
    osds: [Osd; N],
    /// Those that served last. Ceph takes the word of any one of them.
    witnesses: u8,
    has_denied_a_write: bool,
}

impl<const N: usize> World<N> {
    fn views(&self) -> [Option<View>; N] {
        std::array::from_fn(|node| {
            let osd = self.osds[node];
            let stage = match osd.phase {
                Phase::Stopped => return view_at(Stage::Starting),
                Phase::Peering => Stage::OsdPeering,
                Phase::CaughtUp => Stage::Serving,
            };
            let group = osd.leads.map(|(set, is_active)| Group {
                is_active,
                is_clean: is_active && set == HOLDERS,
                is_scrubbed: false,
                members: members(set).collect(),
            });
            let groups = (node < 3).then(|| ("1.0".to_owned(), group)).into_iter().collect();
            let mut view = voting(4, &[0, 1, 2])?;
            view.copies = Some(Copies { epoch: 99 - u64::from(osd.map_age), groups });
            (view.status.stage, view.has_gateway) = (stage, true);
            Some(view)
        })
    }

    fn steps(&self) -> Vec<Self> {
        let (mut next, views) = (Vec::new(), self.views());
        for (node, osd) in self.osds.into_iter().enumerate() {
            let with = |osd| {
                let mut world = *self;
                world.osds[node] = osd;
                world
            };
            let stopped = Osd { phase: Phase::Stopped, map_age: 0, leads: None, ..osd };
            next.push(with(stopped));
            if (0..3).any(|other| other != node && self.osds[other].has_newest) {
                next.push(with(Osd { has_newest: false, ..stopped }));
            }
            match osd.phase {
                Phase::Stopped if is_superseded(node, &views) => {
                    next.push(with(Osd { phase: Phase::CaughtUp, ..osd }).tell(1 << node));
                }
                Phase::Stopped => {
                    next.push(with(Osd { phase: Phase::Peering, ..osd }).tell(1 << node))
                }
                Phase::Peering if have_peered(&views) => {
                    next.push(with(Osd { phase: Phase::CaughtUp, ..osd }));
                }
                _ => {}
            }
            if osd.map_age > 0 {
                next.push(with(Osd { map_age: 0, leads: None, ..osd }));
            }
        }
        let runs = |node: usize| self.osds[node].phase != Phase::Stopped;
        let sets = (1..=HOLDERS).filter(|&set| members(set).all(runs) && set & self.witnesses != 0);
        next.extend(sets.map(|set| self.peer(set)));
        next.into_iter().map(Self::renumber_maps).collect()
    }

    /// Makes a new map, which only these have.
    fn tell(mut self, set: u8) -> Self {
        self.osds.iter_mut().filter(|it| it.phase != Phase::Stopped).for_each(|it| it.map_age += 1);
        members(set).for_each(|node| (self.osds[node].map_age, self.osds[node].leads) = (0, None));
        self
    }

    /// They compare their logs, and confirm a write if they are enough.
    fn peer(&self, set: u8) -> Self {
        let is_held = self.osds.iter().any(|it| it.phase == Phase::Peering);
        let is_active = set.count_ones() >= if is_held { 3 } else { 2 };
        let has_newest = members(set).any(|node| self.osds[node].has_newest);
        let mut world = self.tell(set);
        world.osds[set.trailing_zeros() as usize].leads = Some((set, is_active));
        if is_active {
            (world.witnesses, world.has_denied_a_write) = (set, !has_newest);
            world.osds.iter_mut().for_each(|osd| osd.has_newest = false);
        }
        members(set).for_each(|node| world.osds[node].has_newest = has_newest);
        world
    }

    /// Only their order matters, and so there are only so many states.
    fn renumber_maps(mut self) -> Self {
        let ages = self.osds.iter().fold(1_u16, |ages, osd| ages | 1 << osd.map_age);
        for osd in &mut self.osds {
            osd.map_age = (ages & ((1 << osd.map_age) - 1)).count_ones() as u8;
        }
        self
    }

    fn is_called_whole(&self) -> bool {
        judge(&self.views(), &[1]).iter().all(|it| it.condition == Condition::Serving)
    }

    fn is_right(&self) -> bool {
        let is_whole = self.osds[..3].iter().all(|it| it.has_newest);
        !self.has_denied_a_write && (is_whole || !self.is_called_whole())
    }

    fn explore() {
        let osd =
            |node| Osd { phase: Phase::Stopped, has_newest: node < 3, map_age: 0, leads: None };
        let start =
            Self { osds: std::array::from_fn(osd), witnesses: HOLDERS, has_denied_a_write: false };
        let all = explore(start, Self::steps, Self::is_right);
        assert!(all.iter().any(Self::is_called_whole));
        assert!(all.iter().any(|world| is_superseded(0, &world.views())));
        println!("{N} OSDs: {} states", all.len());
    }
}

#[test]
fn three_osds_never_deny_a_write_or_seem_whole_too_early_in_any_order_of_events() {
    World::<3>::explore();
}

#[test]
fn five_osds_never_deny_a_write_or_seem_whole_too_early_in_any_order_of_events() {
    World::<5>::explore();
}
