//! A model of the hold, behind the real [`admits_osd`] and [`releases_pools`]. One node returns and
//! another releases the pools. Either may be silent in any look of the other's, a look's two halves may
//! be far apart, and a command may reach the leader at any time. The pools must stay held while an OSD
//! that has not caught up runs.

use super::*;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Step {
    #[default]
    Idle,
    Announced,
    Posted,
    /// The other's answer, if it gave one.
    Asked(Option<(Stage, bool)>),
    /// The returning node takes the hold, and the other's monitor has the lower default.
    Acting,
    /// Only the returning node gets here.
    OsdRuns,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    /// Of the returning node, and of the releasing one.
    steps: [Step; 2],
    has_notice: [bool; 2],
    is_held: bool,
}

impl World {
    fn answer(&self, node: usize) -> (Stage, bool) {
        match (node, self.steps[node]) {
            (0, Step::Idle) => (Stage::CaughtUp, true),
            (0, Step::Acting | Step::OsdRuns) => (Stage::OsdPeering, true),
            (0, _) => (Stage::OsdAtGate, true),
            (_, step) => (Stage::Serving, step == Step::Idle),
        }
    }

    fn steps(&self, heeds_notices: [bool; 2]) -> Vec<Self> {
        // A command arrives, while either monitor leads.
        let mut next = vec![Self { is_held: true, ..*self }];
        next.push(Self { is_held: self.steps[1] != Step::Acting, ..*self });
        for (me, other) in [(0, 1), (1, 0)] {
            let mut go = |step, has_notice| {
                let mut world = *self;
                (world.steps[me], world.has_notice[me]) = (step, has_notice);
                next.push(world);
            };
            let ours = self.has_notice[me];
            // It has finished, given up or restarted. Or an old notice is posted again.
            go(Step::Idle, ours);
            go(self.steps[me], true);
            match self.steps[me] {
                Step::Idle => {
                    go(Step::Idle, false);
                    go(Step::Announced, ours);
                }
                Step::Announced => go(Step::Posted, true),
                Step::Posted => {
                    go(Step::Asked(None), ours);
                    go(Step::Asked(Some(self.answer(other))), ours);
                }
                Step::Asked(answer) => {
                    let status =
                        |(stage, holds_pools)| Status { stage, holds_pools, ..Status::default() };
                    let nodes = [Some(status(self.answer(me))), answer.map(status)];
                    let has_notice = |_| heeds_notices[me] && self.has_notice[other];
                    let may = match me {
                        0 => admits_osd(&nodes, has_notice),
                        _ => releases_pools(&nodes, |_| false, has_notice),
                    };
                    go(if may { Step::Acting } else { Step::Posted }, ours);
                }
                Step::Acting if me == 0 && self.is_held => go(Step::OsdRuns, ours),
                _ => {}
            }
        }
        next
    }

    fn explore(heeds_notices: [bool; 2]) -> Vec<Self> {
        let is_right = |it: &Self| it.is_held || it.steps[0] != Step::OsdRuns;
        explore(Self::default(), |it| it.steps(heeds_notices), is_right)
    }
}

#[test]
fn the_pools_stay_held_in_any_order_of_events_whoever_is_silent() {
    let all = World::explore([true; 2]);
    assert!(all.iter().any(|it| it.steps[0] == Step::OsdRuns));
    assert!(all.iter().any(|it| it.steps[1] == Step::Acting));
}

#[test]
#[should_panic = "newest first"]
fn a_silent_node_may_be_releasing_the_pools() {
    World::explore([false, true]);
}

#[test]
#[should_panic = "newest first"]
fn a_silent_node_may_need_the_pools_held() {
    World::explore([true, false]);
}
