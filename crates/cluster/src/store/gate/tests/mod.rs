//! The rules by example, and then against every order of events in models of [`monitors`] and [`osds`].

mod monitors;
mod osds;

use std::collections::{HashMap, VecDeque};
use std::fmt::Debug;
use std::hash::Hash;

use super::*;
use crate::store::ceph::Quorum;
use crate::store::health::{Condition, judge};
use crate::store::view::Copies;

/// Visits every state that `steps` can reach, and returns them. Panics with a shortest way to one that
/// is wrong.
fn explore<S: Copy + Debug + Eq + Hash>(
    start: S,
    steps: impl Fn(&S) -> Vec<S>,
    is_right: impl Fn(&S) -> bool,
) -> Vec<S> {
    let (mut parents, mut queue) = (HashMap::from([(start, None)]), VecDeque::from([start]));
    while let Some(state) = queue.pop_front() {
        if !is_right(&state) {
            let way = std::iter::successors(Some(state), |it| parents[it]);
            panic!("newest first:\n{}", way.map(|it| format!("{it:?}\n")).collect::<String>());
        }
        for next in steps(&state) {
            parents.entry(next).or_insert_with(|| {
                queue.push_back(next);
                Some(state)
            });
        }
    }
    parents.into_keys().collect()
}

/// The nodes of a set that has a bit for each.
fn members(set: u8) -> impl Iterator<Item = usize> + Clone {
    (0..8).filter(move |node| set >> node & 1 == 1)
}

fn at(stage: Stage) -> Option<Status> {
    Some(Status { stage, holds_pools: true, ..Status::default() })
}

fn view_at(stage: Stage) -> Option<View> {
    at(stage).map(|status| View { status, ..View::default() })
}

fn waiting(version: u64) -> Option<View> {
    view_at(Stage::MonitorAtGate([version, 0, 0]))
}

fn voting(election: u64, members: &[usize]) -> Option<View> {
    let quorum = Some(Quorum { election, members: members.into() });
    view_at(Stage::Serving).map(|view| View { quorum, ..view })
}

fn leading(election: u64, members: &[usize]) -> Option<View> {
    let mut view = voting(election, members)?;
    view.status.settled_election = Some(election);
    Some(view)
}

fn admitted(views: &[Option<View>]) -> Vec<usize> {
    let stage = |index: usize| views[index].as_ref().map(|it| it.status.stage);
    let waits = |index| matches!(stage(index), Some(Stage::MonitorAtGate(_)));
    (0..views.len()).filter(|&index| waits(index) && admits_monitor(index, views)).collect()
}

#[test]
fn monitors_of_two_stores_never_meet() {
    let of = |lineage, mut view: Option<View>| {
        view.as_mut()?.status.lineage = Some(lineage);
        view
    };
    let (leader, peon) = (of(1, leading(4, &[0, 1, 2])), of(1, voting(4, &[0, 1, 2])));
    let beside_a_quorum =
        |last| [leader.clone(), peon.clone(), peon.clone(), of(2, waiting(99)), last];
    assert_eq!(admitted(&beside_a_quorum(of(1, waiting(3)))), [4]);
    assert_eq!(admitted(&beside_a_quorum(waiting(0))), [4]);
    assert_eq!(admitted(&[of(1, waiting(5)), of(2, waiting(99)), waiting(0)]), [0; 0]);
    assert_eq!(admitted(&[of(1, waiting(5)), waiting(0), waiting(0)]), [0, 1]);
}

#[test]
fn a_monitor_joins_a_quorum_of_others_but_never_completes_one_unchecked() {
    assert_eq!(admitted(&[leading(4, &[0, 1]), voting(4, &[0, 1]), waiting(0)]), [2]);
    let (leader, peon) = (leading(4, &[0, 1, 2]), voting(4, &[0, 1, 2]));
    assert_eq!(admitted(&[leader, peon.clone(), peon, None, waiting(0)]), [4]);
    assert!(admitted(&[None, waiting(5), waiting(3)]).is_empty());
    assert!(admitted(&[None, view_at(Stage::Serving), waiting(9)]).is_empty());
    assert_eq!(admitted(&[view_at(Stage::Serving), waiting(3), waiting(9)]), [2]);
}

#[test]
fn claims_to_be_in_a_quorum_count_only_if_it_is_one_settled_quorum_of_others() {
    let refuses = |first, second| admitted(&[first, second, waiting(0)]).is_empty();
    assert!(refuses(leading(6, &[0, 2]), voting(4, &[0, 1, 2])));
    assert!(refuses(leading(6, &[0, 1]), voting(4, &[0, 1])));
    assert!(refuses(leading(4, &[0, 1, 2]), voting(4, &[0, 1, 2])));
    assert!(refuses(voting(4, &[0, 1]), voting(4, &[0, 1])));
    let mut settled_before = leading(4, &[0, 1]);
    settled_before.as_mut().unwrap().status.settled_election = Some(2);
    assert!(refuses(settled_before, voting(4, &[0, 1])));
}

/// Nodes pass the gate one at a time, in every order that the rule allows.
#[test]
fn no_majority_runs_without_the_freshest_monitor() {
    fn pass(views: Vec<Option<View>>, running: Vec<u64>, versions: &[u64]) {
        let has_majority = running.len() > views.len() / 2;
        assert_eq!(has_majority, admitted(&views).is_empty());
        assert!(!has_majority || running.iter().max() == versions.iter().max());
        for index in admitted(&views) {
            let mut next = views.clone();
            next[index] = view_at(Stage::MonitorAdmitted);
            pass(next, [&running[..], &[versions[index]]].concat(), versions);
        }
    }
    for count in 3..=5 {
        for case in 0..3_u64.pow(count) {
            let versions: Vec<_> = (0..count).map(|it| case / 3_u64.pow(it) % 3).collect();
            pass(versions.iter().copied().map(waiting).collect(), Vec::new(), &versions);
        }
    }
}

#[test]
fn an_osd_waits_for_all_others_and_the_pools_wait_for_it() {
    let (serving, at_gate) = (at(Stage::Serving), at(Stage::OsdAtGate));
    assert!(admits_osd(&[serving, at_gate, at_gate]) && !admits_osd(&[serving, None, at_gate]));
    let releasing = serving.map(|it| Status { holds_pools: false, ..it });
    assert!(!admits_osd(&[releasing, at_gate, at_gate]));
    let releases = |third, is_trusted, is_up| {
        let first = serving.map(|it| Status { is_trusted, ..it });
        releases_pools(&[first, serving, third], |index| index < 2 || is_up)
    };
    let (starting, peering) = (at(Stage::Starting), at(Stage::OsdPeering));
    assert!(!releases(at_gate, true, false) && !releases(peering, true, false));
    assert!(releases(starting, false, false) && !releases(starting, false, true));
    assert!(!releases(None, false, false) && !releases(None, true, true));
    assert!(releases(None, true, false));
}

/// Node 0 is the primary of the one group.
fn views(is_active: bool, members: &[usize]) -> Vec<Option<View>> {
    let is_clean = is_active && members.len() == 3;
    let group = Group { is_active, is_clean, is_scrubbed: true, members: members.into() };
    let view = |group| {
        let copies = Some(Copies { epoch: 9, groups: [("1.0".to_owned(), group)].into() });
        voting(4, &[0, 1, 2]).map(|view| View { copies, has_gateway: true, ..view })
    };
    vec![view(Some(group)), view(None), view(None)]
}

fn copies(view: &mut Option<View>) -> &mut Copies {
    view.as_mut().unwrap().copies.as_mut().unwrap()
}

fn elect_again(view: &mut Option<View>) {
    view.as_mut().unwrap().quorum.as_mut().unwrap().election += 2;
}

#[test]
fn a_node_is_superseded_only_if_all_others_serve_without_it_and_by_the_same_map() {
    let with = |node: usize, change: fn(&mut Option<View>)| {
        let mut views = views(true, &[0, 1]);
        change(&mut views[node]);
        is_superseded(2, &views)
    };
    assert!(with(2, |ours| *ours = None));
    assert!(!with(1, |view| *view = None));
    assert!(!with(1, |view| copies(view).epoch += 1));
    assert!(!with(1, elect_again));
    assert!(!with(1, |view| view.as_mut().unwrap().status.stage = Stage::OsdPeering));
    assert!(!with(0, |primary| copies(primary).groups.clear()));
    assert!(!is_superseded(2, &views(true, &[0, 1, 2])));
    assert!(!is_superseded(2, &views(false, &[0, 1])));
}

#[test]
fn peering_takes_every_copy() {
    assert!(have_peered(&views(false, &[0, 1, 2])) && !have_peered(&views(true, &[0, 1])));
}

#[test]
fn a_store_is_whole_only_if_all_say_so_of_one_election_and_one_map() {
    use Condition::*;
    let with = |node: usize, change: fn(&mut Option<View>)| {
        let mut views = views(true, &[0, 1, 2]);
        change(&mut views[node]);
        judge(&views, &[1]).into_iter().map(|it| it.condition).collect::<Vec<_>>()
    };
    assert_eq!(with(0, |_| ()), [Serving; 3]);
    assert_eq!(with(0, |view| *view = None), [Silent, Degraded, Degraded]);
    assert_eq!(with(1, |view| copies(view).epoch += 1), [Degraded; 3]);
    assert_eq!(with(1, elect_again), [NoQuorum, Serving, NoQuorum]);
    assert_eq!(with(1, |view| view.as_mut().unwrap().copies = None)[1], OsdDown);
    assert_eq!(with(1, |view| view.as_mut().unwrap().has_gateway = false)[1], GatewaySilent);
    assert_eq!(with(1, |view| view.as_mut().unwrap().status.doubt = Some(7))[1], Scrubbing);
    assert!(judge(&views(true, &[0, 1]), &[1]).iter().all(|it| it.condition == Degraded));
}

#[test]
fn a_store_is_not_whole_while_a_group_is_on_no_disk() {
    use Condition::*;
    let having = |ids: &[&str]| {
        let mut views = views(true, &[0, 1, 2]);
        for copies in views.iter_mut().map(copies) {
            let group = copies.groups["1.0"].clone();
            copies.groups = ids.iter().map(|id| (id.to_string(), group.clone())).collect();
        }
        views
    };
    let conditions =
        |views: Vec<_>| judge(&views, &[1, 2]).iter().map(|it| it.condition).collect::<Vec<_>>();
    assert_eq!(conditions(having(&["1.0", "2.0", "2.1"])), [Serving; 3]);
    assert_eq!(conditions(having(&["1.0", "1.1", "2.0", "10.0"])), [Serving; 3]);
    for ids in [&["1.0", "2.0"][..], &["2.0", "2.1"], &["1.0", "2.1", "3.0"], &[]] {
        assert_eq!(conditions(having(ids)), [Lost; 3], "{ids:?}");
    }
    // A node that is silent may have it.
    let mut views = having(&["1.0", "2.0"]);
    views[2] = None;
    assert_eq!(conditions(views), [Serving, Serving, Silent]);
}

#[test]
fn a_doubt_ends_only_with_scrubs_that_the_node_took_part_in_by_its_own_map() {
    use crate::store::scrub::is_over;
    let with = |node: usize, change: fn(&mut Option<View>)| {
        let mut views = views(true, &[0, 1, 2]);
        change(&mut views[node]);
        is_over(2, &views)
    };
    fn group(primary: &mut Option<View>) -> &mut Group {
        copies(primary).groups.values_mut().flatten().next().unwrap()
    }
    assert!(with(0, |_| ()));
    assert!(!with(0, |primary| *primary = None) && !with(2, |ours| *ours = None));
    assert!(!with(2, |ours| copies(ours).epoch += 1));
    assert!(!with(0, |primary| group(primary).is_scrubbed = false));
    assert!(!with(0, |primary| group(primary).is_clean = false));
    assert!(!with(0, |primary| group(primary).members = vec![0, 1, 3]));
}
