//! Next hops as objects of their own, which routes name by a number: Linux's `net/ipv4/nexthop.c`. A route keeps a copy
//! of the hops that its object stands for, so a look-up knows nothing of objects.

use alloc::boxed::Box;
use alloc::vec::Vec;

use super::{Entry, Insertion, NextHop, Prefix, Route, RouteKind, Routing};
use crate::{Error, Family};

#[derive(Clone, PartialEq, Eq)]
pub struct NextHopObject {
    pub id: u32,
    /// A group has none.
    pub family: Option<Family>,
    pub protocol: u8,
    pub target: Target,
}

#[derive(Clone, PartialEq, Eq)]
pub enum Target {
    Hop(NextHop),
    Blackhole,
    /// Other objects, none of them a group, each with its weight less one.
    Group(Box<[(u32, u8)]>),
}

impl Routing {
    /// By their numbers.
    pub fn next_hop_objects(&self) -> impl Iterator<Item = &NextHopObject> {
        self.next_hop_objects.values()
    }

    /// An `id` of zero asks for a free one.
    pub fn add_next_hop_object(
        &mut self,
        mut new: NextHopObject,
        how: Insertion,
    ) -> Result<(), Error> {
        let target_of = |id| self.next_hop_objects.get(&id).map(|object| &object.target);
        let is_group = |target: &Target| matches!(target, Target::Group(_));
        match &new.target {
            Target::Hop(hop) => {
                let any =
                    if new.family == Some(Family::V6) { [0_u8; 16].into() } else { [0; 4].into() };
                self.complete(&Route::to(Prefix::around(any, 0)), *hop)?;
            }
            Target::Group(members) => {
                let is_single =
                    |&(id, _): &(u32, u8)| target_of(id).is_some_and(|it| !is_group(it));
                (!members.is_empty() && members.iter().all(is_single))
                    .then_some(())
                    .ok_or(Error::Invalid)?;
            }
            Target::Blackhole => {}
        }
        match target_of(new.id) {
            Some(_) if !how.replaces => return Err(Error::Exists),
            Some(old) if is_group(old) != is_group(&new.target) => return Err(Error::Invalid),
            None if how.replaces && !how.creates => return Err(Error::NoEntry),
            _ => {}
        }
        if new.id == 0 {
            new.id = (1..=u32::MAX).find(|&id| target_of(id).is_none()).ok_or(Error::Invalid)?;
        }
        self.note(Entry::NextHop(new.clone()), false);
        self.next_hop_objects.insert(new.id, new);
        self.follow_next_hop_objects();
        Ok(())
    }

    /// Removes the objects that `is_meant`, the groups that this leaves empty, and their routes. Returns whether there was one.
    pub fn remove_next_hop_objects(&mut self, is_meant: impl Fn(&NextHopObject) -> bool) -> bool {
        let mut gone = Vec::from_iter(
            self.next_hop_objects.extract_if(.., |_, it| is_meant(it)).map(|it| it.1),
        );
        let is_gone = |id| gone.iter().any(|object| object.id == id);
        let emptied = Vec::from_iter(self.next_hop_objects.extract_if(.., |_, object| {
            let Target::Group(members) = &mut object.target else { return false };
            *members = members.iter().copied().filter(|&(id, _)| !is_gone(id)).collect();
            members.is_empty()
        }));
        gone.extend(emptied.into_iter().map(|(_, object)| object));
        for object in &gone {
            self.note(Entry::NextHop(object.clone()), true);
        }
        if !gone.is_empty() {
            self.follow_next_hop_objects();
        }
        !gone.is_empty()
    }

    /// `route`, with the hops of the object that it names. `None` if there is no such object.
    pub(super) fn with_hops_of_object(&self, route: Route) -> Option<Route> {
        let target_of = |id| self.next_hop_objects.get(&id).map(|object| &object.target);
        let own = [(route.next_hop_id, 0)];
        let members = if let Target::Group(members) = target_of(route.next_hop_id)? {
            &members[..]
        } else {
            &own
        };
        let mut hops = members.iter().filter_map(|&(id, extra_weight)| match target_of(id)? {
            Target::Hop(hop) => Some(NextHop { extra_weight, ..*hop }),
            _ => None,
        });
        let first = hops.next();
        let kind = if first.is_some() { RouteKind::Unicast } else { RouteKind::Blackhole };
        Some(Route {
            kind,
            hop: first.unwrap_or(NextHop::by(0)),
            more_hops: hops.collect(),
            ..route
        })
    }

    fn follow_next_hop_objects(&mut self) {
        for old in core::mem::take(&mut self.routes) {
            let new = if old.next_hop_id == 0 {
                Some(old.clone())
            } else {
                self.with_hops_of_object(old.clone())
            };
            if new.as_ref() != Some(&old) {
                self.note(Entry::Route(new.clone().unwrap_or(old)), new.is_none());
            }
            self.routes.extend(new);
        }
    }
}
