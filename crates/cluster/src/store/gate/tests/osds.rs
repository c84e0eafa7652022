//! A model of one placement group, which lies on the first three nodes, behind the real
//! [`is_superseded`], [`have_peered`], [`StandIns`] and [`judge`]. As in
//! [`monitors`](super::monitors), an OSD that takes no step keeps its old map. The pools are held while
//! an OSD is peering, as [`holds`](super::holds) shows. The group
//! may never serve without the newest write, nor be called whole while a copy lacks it.

use super::*;

const HOLDERS: u8 = 0b111;
/// The epoch that a look before an OSD's start is given. Every map has a later one.
const FOUND: u64 = 5;

/// The real rules, and some that would wait less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Rules {
    Real,
    /// Any peer that has caught up stands in for an absent OSD.
    AnyPeerStandsIn,
    /// A primary stands in even by a map from before the returning OSD's last run.
    AnyMapWillDo,
    /// While the third node is away, its copy is made again on the fourth.
    CopiesMove,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Osd {
    phase: Phase,
    has_newest: bool,
    /// How many of the maps that any node still has are newer than its own.
    map_age: u8,
    /// If it is the primary by that map: the members, whether they serve, and the holders that have
    /// been up since.
    leads: Option<(u8, bool, u8)>,
    /// The primary that it found before it started, unless that is outdated.
    stand_in: Option<u8>,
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
    rules: Rules,
}

impl<const N: usize> World<N> {
    /// Those that may return while another is absent. With all of them, five OSDs have 13 million states.
    const RETURNING: u8 = if N < 5 { HOLDERS } else { 1 };

    fn views(&self) -> [Option<View>; N] {
        std::array::from_fn(|node| {
            let osd = self.osds[node];
            let stage = match osd.phase {
                Phase::Stopped => return view_at(Stage::Starting),
                Phase::Peering => Stage::OsdPeering,
                Phase::CaughtUp => Stage::Serving,
            };
            let group = osd.leads.map(|(set, is_active, _)| Group {
                is_active,
                is_clean: is_active && set == HOLDERS,
                members: members(set).collect(),
            });
            let groups = (node < 3).then(|| ("1.0".to_owned(), group)).into_iter().collect();
            let mut view = voting(4, &[0, 1, 2])?;
            view.copies = Some(Copies { epoch: 99 - u64::from(osd.map_age), groups });
            (view.status.stage, view.has_gateway) = (stage, true);
            Some(view)
        })
    }

    /// The map of each primary, with the holders that have been up since. Those whose views don't
    /// count by it may as well be silent.
    fn maps(&self) -> impl Iterator<Item = (OsdMap, u8)> {
        self.osds.iter().filter_map(|primary| {
            let (set, _, up_since) = primary.leads?;
            let mut map = map(99 - u64::from(primary.map_age), 1, [FOUND; N].into_iter());
            members(HOLDERS & !set).for_each(|node| map.osds[node].up = 0);
            Some((map, up_since))
        })
    }

    fn find_stand_ins(&self, me: usize, views: &[Option<View>]) -> Vec<usize> {
        if self.rules == Rules::AnyPeerStandsIn {
            return (0..3).filter(|&node| self.osds[node].phase == Phase::CaughtUp).collect();
        }
        let is_recent = |it: &(_, u8)| it.1 >> me & 1 == 0 || self.rules == Rules::AnyMapWillDo;
        let found = self.maps().filter(is_recent).filter_map(|it| StandIns::find(me, views, &it.0));
        found.flat_map(|it| it.by_group.into_values()).collect()
    }

    /// A node that has no copy of the group may go on at any time.
    fn does_without_the_absent(&self, me: usize, views: &[Option<View>]) -> bool {
        let by_group = self.osds[me].stand_in.map(|node| ("1.0".to_owned(), node.into()));
        let stand_ins = StandIns { epoch: FOUND, by_group: by_group.into_iter().collect() };
        me >= 3 || self.maps().any(|(map, _)| stand_ins.have_peered_with(me, views, &map))
    }

    fn steps(&self) -> Vec<Self> {
        let (mut next, views) = (Vec::new(), self.views());
        for (node, osd) in self.osds.into_iter().enumerate() {
            let with = |osd| {
                let mut world = *self;
                world.osds[node] = osd;
                world
            };
            let caught_up = Osd { phase: Phase::CaughtUp, stand_in: None, ..osd };
            let stopped =
                Osd { phase: Phase::Stopped, map_age: 0, leads: None, stand_in: None, ..osd };
            if osd.phase == Phase::Stopped && Self::RETURNING >> node & 1 == 1 {
                let found = self.find_stand_ins(node, &views).into_iter();
                next.extend(found.map(|it| with(Osd { stand_in: Some(it as u8), ..osd })));
            }
            next.push(with(stopped));
            if (0..3).any(|other| other != node && self.osds[other].has_newest) {
                next.push(with(Osd { has_newest: false, ..stopped }));
            }
            match osd.phase {
                Phase::Stopped if is_superseded(node, &views) => {
                    next.push(with(caught_up).boot(node));
                }
                Phase::Stopped => next.push(with(Osd { phase: Phase::Peering, ..osd }).boot(node)),
                Phase::Peering
                    if have_peered(&views) || self.does_without_the_absent(node, &views) =>
                {
                    next.push(with(caught_up));
                }
                _ => {}
            }
            if osd.map_age > 0 {
                next.push(with(Osd { map_age: 0, leads: None, ..osd }));
            }
        }
        let runs = |node: usize| self.osds[node].phase != Phase::Stopped;
        let moved = (self.rules == Rules::CopiesMove).then_some(0b1011);
        let sets = (1..=HOLDERS)
            .chain(moved)
            .filter(|&set| members(set).all(runs) && set & self.witnesses != 0);
        next.extend(sets.map(|set| self.peer(set)));
        next.into_iter().map(Self::renumber_maps).collect()
    }

    fn boot(mut self, node: usize) -> Self {
        self.osds
            .iter_mut()
            .for_each(|osd| osd.stand_in = osd.stand_in.filter(|&it| it != node as u8));
        self.tell(1 << node)
    }

    /// Makes a new map, which only these have.
    fn tell(mut self, set: u8) -> Self {
        self.osds.iter_mut().filter(|it| it.phase != Phase::Stopped).for_each(|it| it.map_age += 1);
        let leads = self.osds.iter_mut().filter_map(|it| it.leads.as_mut());
        leads.for_each(|(members, _, up_since)| *up_since |= set & Self::RETURNING & !*members);
        members(set).for_each(|node| (self.osds[node].map_age, self.osds[node].leads) = (0, None));
        self
    }

    /// They compare their logs, and confirm a write if they are enough.
    fn peer(&self, set: u8) -> Self {
        let is_held = self.osds.iter().any(|it| it.phase == Phase::Peering);
        let is_active = set.count_ones() >= if is_held { 3 } else { 2 };
        let has_newest = members(set).any(|node| self.osds[node].has_newest);
        let mut world = self.tell(set);
        if is_active {
            (world.witnesses, world.has_denied_a_write) = (set, !has_newest);
            world.osds.iter_mut().for_each(|osd| osd.has_newest = false);
        }
        world.osds[set.trailing_zeros() as usize].leads = Some((set, is_active, 0));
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
        judge(&self.views()).iter().all(|it| it.condition == Condition::Serving)
    }

    fn is_right(&self) -> bool {
        let is_whole = self.osds[..3].iter().all(|it| it.has_newest);
        !self.has_denied_a_write
            && (is_whole || self.rules != Rules::Real || !self.is_called_whole())
    }

    fn explore(rules: Rules) {
        let osd = |node| Osd {
            phase: Phase::Stopped,
            has_newest: node < 3,
            map_age: 0,
            leads: None,
            stand_in: None,
        };
        let start = Self {
            osds: std::array::from_fn(osd),
            witnesses: HOLDERS,
            has_denied_a_write: false,
            rules,
        };
        let all = explore(start, Self::steps, Self::is_right);
        assert!(all.iter().any(Self::is_called_whole));
        assert!(all.iter().any(|world| is_superseded(0, &world.views())));
        let returns_alone = |world: &Self| {
            let [first, _, third, ..] = world.osds.map(|it| it.phase)[..] else { return false };
            (first, third, world.witnesses) == (Phase::Peering, Phase::Stopped, HOLDERS)
                && world.does_without_the_absent(0, &world.views())
        };
        assert!(all.iter().any(returns_alone));
        println!("{N} OSDs: {} states", all.len());
    }
}

#[test]
fn three_osds_never_deny_a_write_or_seem_whole_too_early_in_any_order_of_events() {
    World::<3>::explore(Rules::Real);
}

#[test]
fn four_osds_never_deny_a_write_or_seem_whole_too_early_in_any_order_of_events() {
    World::<4>::explore(Rules::Real);
}

#[test]
fn five_osds_never_deny_a_write_or_seem_whole_too_early_in_any_order_of_events() {
    World::<5>::explore(Rules::Real);
}

/// The peer was paused, the other two went on, and one of those died while the other was rolled back.
#[test]
#[should_panic = "has_denied_a_write: true"]
fn a_peer_that_has_not_peered_since_cannot_stand_in_for_an_absent_osd() {
    World::<3>::explore(Rules::AnyPeerStandsIn);
}

/// The peer had peered alone in an earlier outage, and has been paused ever since.
#[test]
#[should_panic = "has_denied_a_write: true"]
fn a_peer_cannot_stand_in_by_an_old_map() {
    World::<3>::explore(Rules::AnyMapWillDo);
}

/// A lagging OSD, a rolled-back one and the new one are three, so a hold doesn't stop them.
#[test]
#[should_panic = "has_denied_a_write: true"]
fn copies_that_move_defeat_the_hold() {
    World::<4>::explore(Rules::CopiesMove);
}
