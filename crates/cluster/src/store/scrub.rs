//! Has every object read, and mended from the other copies, on a disk whose [seal](super::seal) failed.
//!
//! A copy of a running OSD's file can hold an object's record without its bytes, and OSDs compare only
//! their logs. So such a node serves, since Ceph's checksums keep it from serving anything wrong, but
//! publishes a [`Status::doubt`](super::status::Status::doubt) until each of its groups has had a deep
//! scrub. Only a group's primary can order that, so every node scrubs for all.
//!
//! A scrub counts only in the *interval* in which it was ordered. Ceph begins a new one whenever an OSD of
//! the group comes or goes, and then forgets the repairs that it has yet to make.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::Duration;

use super::ceph::{Ceph, GroupQuery};
use super::plan::Plan;
use super::port::Question;
use super::status::{Published, Stage};
use super::view::{Group, View};

const PERIOD: Duration = Duration::from_secs(1);

/// A scrub that has been ordered. It is over when the group has another stamp than it had then.
struct Order {
    interval: u64,
    stamp: String,
}

pub fn keep(plan: &Plan, index: usize, ceph: &Ceph, status: &Published) -> ! {
    let mut orders = BTreeMap::new();
    loop {
        sleep(PERIOD);
        let statuses = plan.statuses();
        let is_doubted = |node: &usize| statuses[*node].is_some_and(|it| it.doubt.is_some());
        let doubted: Vec<_> = (0..statuses.len()).filter(is_doubted).collect();
        // Nothing can be finished without a node, and a question can crash an OSD whose groups are peering.
        let all_serve = statuses.iter().all(|it| it.is_some_and(|it| it.stage == Stage::Serving));
        if doubted.is_empty() || !all_serve || status.get().yields_to.is_some() {
            continue;
        }
        for (id, state) in ceph.placement_groups().unwrap_or_default() {
            if state.starts_with("Started/Primary/Active")
                && let Some(query) = ceph.query(&id)
                && doubted.iter().any(|it| query.acting_recovery_backfill.contains(&it.to_string()))
                && !status.is_scrubbed(&id, query.interval())
                && advance(ceph, &id, &query, &mut orders)
            {
                status.note_scrub(id, query.interval());
            }
        }
        // If the OSD starts again meanwhile, the doubt is another.
        let doubt = status.get().doubt;
        if doubt.is_some() && is_over(index, &plan.views(Question::Daemons)) {
            status.change(|status| _ = status.doubt.take_if(|it| Some(*it) == doubt));
        }
    }
}

/// Returns whether the group has had its scrub and is sound. Otherwise orders one, if it is idle.
fn advance(
    ceph: &Ceph,
    id: &str,
    query: &GroupQuery,
    orders: &mut BTreeMap<String, Order>,
) -> bool {
    if !query.is("clean") || query.is("scrubbing") {
        return false;
    }
    let is_met =
        |it: Order| it.interval == query.interval() && it.stamp != query.deep_scrub_stamp();
    if orders.remove(id).is_some_and(is_met) && !query.is("inconsistent") {
        return true;
    }
    if let Some(query) = ceph.order_deep_scrub(id) {
        let order = Order { interval: query.interval(), stamp: query.deep_scrub_stamp().into() };
        orders.insert(id.into(), order);
    }
    false
}

/// By the map in which the node's OSD is up, so that each group's interval began after that started.
pub(super) fn is_over(index: usize, views: &[Option<View>]) -> bool {
    let all: Vec<_> = views.iter().flatten().filter_map(|view| view.copies.as_ref()).collect();
    let is_sound = |it: &Group| it.is_clean && it.is_scrubbed && it.members.contains(&index);
    let ours = views[index].as_ref().and_then(|view| view.copies.as_ref());
    ours.is_some_and(|it| it.all_are(&all, is_sound))
}
