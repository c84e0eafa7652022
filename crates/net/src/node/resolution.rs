//! Which host gets the packets for a [claimed address](super::claims): Linux's neighbour cache, in `neigh_timer_handler`.
//!
//! The first packet waits while the claimants are asked, and the first to answer is the *holder*. Its answer is trusted
//! for a while. If the address is used after that, the holder is asked again, and is forgotten unless it answers. An
//! announcement replaces the holder at once.
//!
//! Two LANs may each have a holder of their own. So the first question goes only to the claimants on the LAN, and an
//! announcement from elsewhere only makes the host ask a holder on the LAN whether it is still there.

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;
use core::net::IpAddr;

use tidelock_protocol::record::Dropped;
use tidelock_protocol::{HostId, Instant, Span};

use super::neighbours::MAX_WAITING_PACKETS;
use super::{Node, Outside};
use crate::wire::{Discovery, DiscoveryKind};

/// Linux's `base_reachable_time`, `delay_first_probe_time` and `retrans_time`.
const TRUSTED: Span = Span::from_secs(30);
const FIRST_PROBE_DELAY: Span = Span::from_secs(5);
const PROBE_INTERVAL: Span = Span::from_secs(1);
/// Linux's `mcast_solicit` and `ucast_solicit`.
const PROBES: u8 = 3;

pub(super) enum Resolution {
    Holder(HostId),
    /// The packet is kept until somebody answers.
    Waiting,
}

#[derive(Default)]
pub(super) struct Cache {
    entries: BTreeMap<IpAddr, Entry>,
    /// One for each entry that is being asked about.
    timers: BTreeSet<(Instant, IpAddr)>,
}

#[derive(Default)]
struct Entry {
    holder: Option<HostId>,
    trusted_until: Instant,
    timer: Option<Instant>,
    probes_sent: u8,
    waiting: VecDeque<Vec<u8>>,
    /// Of the latest packet: see [`Node::is_for_network`], and whether its route has named the address as a neighbour.
    is_for_network: bool,
    is_on_link: bool,
}

impl Cache {
    pub fn next_deadline(&self) -> Instant {
        self.timers.first().map_or(Instant::NEVER, |&(due, _)| due)
    }

    pub fn holder_of(&self, address: IpAddr) -> Option<HostId> {
        self.entries.get(&address)?.holder
    }

    pub fn forget_holder(&mut self, address: IpAddr) {
        self.entries.entry(address).and_modify(|entry| entry.holder = None);
    }

    fn set_timer(&mut self, address: IpAddr, due: Option<Instant>) -> &mut Entry {
        let entry = self.entries.entry(address).or_default();
        if let Some(old) = core::mem::replace(&mut entry.timer, due) {
            self.timers.remove(&(old, address));
        }
        self.timers.extend(due.map(|due| (due, address)));
        entry
    }

    /// Ends the asking. Returns the packets that have waited for that.
    fn settle(
        &mut self,
        address: IpAddr,
        holder: Option<HostId>,
        trusted_until: Instant,
    ) -> VecDeque<Vec<u8>> {
        let entry = self.set_timer(address, None);
        (entry.holder, entry.trusted_until, entry.probes_sent) = (holder, trusted_until, 0);
        core::mem::take(&mut entry.waiting)
    }
}

impl Node<'_> {
    /// The host is sending `packet` to `address`, by a route that names this `neighbour`. Returns `None` if nobody claims it.
    #[inline]
    pub(super) fn resolve(
        &mut self,
        now: Instant,
        neighbour: Option<IpAddr>,
        address: IpAddr,
        packet: &[u8],
        outside: &mut impl Outside,
    ) -> Option<Resolution> {
        self.claims.as_ref().filter(|claims| claims.has_heard_of(address))?;
        self.resolve_claimed(now, neighbour, address, packet, outside)
    }

    #[inline(never)]
    fn resolve_claimed(
        &mut self,
        now: Instant,
        neighbour: Option<IpAddr>,
        address: IpAddr,
        packet: &[u8],
        outside: &mut impl Outside,
    ) -> Option<Resolution> {
        let is_for_network = self.is_for_network(neighbour, address);
        let known = self.claims().cache.entries.get(&address).map(|entry| entry.holder);
        let mut holder = known.flatten().filter(|&holder| self.is_in_reach(holder));
        let mut asked = None;
        if holder.is_none() {
            asked = Some(*self.claimants(address, is_for_network).first()?);
            // Until now the packets went to the host that the world gives the address to.
            holder = self.first_owner(address).filter(|_| known.is_none());
        }
        let cache = &mut self.claims().cache;
        let entry = cache.entries.entry(address).or_default();
        (entry.holder, entry.is_for_network, entry.is_on_link) =
            (holder, is_for_network, neighbour.is_some());
        let is_idle = entry.timer.is_none();
        if let Some(holder) = holder {
            if is_idle && entry.trusted_until <= now {
                cache.set_timer(address, Some(now + FIRST_PROBE_DELAY));
            }
            return Some(Resolution::Holder(holder));
        }
        entry.waiting.push_back(packet.into());
        if entry.waiting.len() > MAX_WAITING_PACKETS {
            let oldest = entry.waiting.pop_front()?;
            self.discard(asked?, &oldest, Dropped::QueueFull, outside);
        }
        if is_idle {
            self.probe(now, address);
        }
        Some(Resolution::Waiting)
    }

    pub(super) fn first_owner(&self, address: IpAddr) -> Option<HostId> {
        self.world.host_at(address).filter(|&owner| self.is_in_reach(owner))
    }

    /// The hosts to ask for an address that has no holder.
    fn candidates(&self, address: IpAddr, is_for_network: bool, is_first: bool) -> Vec<HostId> {
        let mut all = self.near_claimants(address);
        if all.is_empty() || !is_first {
            all = self.claimants(address, is_for_network);
        }
        all.extend(self.first_owner(address));
        all
    }

    fn probe(&mut self, now: Instant, address: IpAddr) {
        let entry = self.claims().cache.set_timer(address, Some(now + PROBE_INTERVAL));
        entry.probes_sent += 1;
        let is_first = entry.probes_sent == 1;
        let asked = match (entry.holder, entry.is_for_network) {
            (Some(holder), _) => Vec::from([holder]),
            (None, is_for_network) => self.candidates(address, is_for_network, is_first),
        };
        for peer in asked {
            self.tell(peer, DiscoveryKind::Question, address);
        }
    }

    /// Asks again, or gives up, wherever that is due.
    #[inline(never)]
    pub(super) fn probe_holders(&mut self, now: Instant, outside: &mut impl Outside) {
        while let cache = &mut self.claims().cache
            && let Some(&(_, address)) = cache.timers.first().filter(|(due, _)| *due <= now)
        {
            let Entry { probes_sent, is_on_link, .. } = cache.entries[&address];
            if probes_sent < PROBES {
                self.probe(now, address);
                continue;
            }
            for packet in cache.settle(address, None, now) {
                self.discard(self.host, &packet, Dropped::NoRoute, outside);
                if is_on_link && !self.is_router {
                    self.stack.report_host_unreachable(now, &packet);
                }
            }
        }
    }

    /// Forgets all holders if `eth0` has lost its link since the last call, as Linux's `neigh_ifdown` does.
    #[inline]
    pub(super) fn follow_link(&mut self, now: Instant, outside: &mut impl Outside) {
        if self.stack.take_link_loss() && self.claims.is_some() {
            self.forget_holders(now, outside);
        }
    }

    #[cold]
    fn forget_holders(&mut self, now: Instant, outside: &mut impl Outside) {
        for address in Vec::from_iter(self.claims().cache.entries.keys().copied()) {
            for packet in self.claims().cache.settle(address, None, now) {
                self.discard(self.host, &packet, Dropped::HostDown, outside);
            }
        }
    }

    /// A message has come off the downlink.
    #[inline(never)]
    pub(super) fn hear(&mut self, now: Instant, Discovery { kind, sender, target }: Discovery) {
        let Some(sender) = self.world.host_at(sender.into()).filter(|&it| self.is_in_reach(it))
        else {
            return;
        };
        if kind == DiscoveryKind::Announcement && self.first_owner(target).is_some() {
            let in_use = Entry { is_for_network: true, ..Entry::default() };
            self.claims().cache.entries.entry(target).or_insert(in_use);
        }
        let entry = self.claims().cache.entries.get(&target);
        let known = entry.map(|entry| (entry.holder, entry.is_for_network));
        let is_holder = known.is_some_and(|(holder, _)| holder == Some(sender));
        let trusted_until = match kind {
            DiscoveryKind::Question => {
                if self.stack.routing().is_on_ethernet(target) {
                    self.tell(sender, DiscoveryKind::Answer, target);
                }
                return;
            }
            DiscoveryKind::Answer if is_holder || matches!(known, Some((None, _))) => now + TRUSTED,
            DiscoveryKind::Announcement if !is_holder => {
                // The notice of this claim comes later, if a fault has made the path quicker.
                self.follow_claim(sender, target, true);
                let Some((holder, is_for_network)) = known else { return };
                if !self.claimants(target, is_for_network).contains(&sender) {
                    return;
                }
                let near = self.near_claimants(target);
                let keeps_to_lan = holder.map_or(!near.is_empty(), |holder| near.contains(&holder));
                if keeps_to_lan && !near.contains(&sender) {
                    if holder.is_some() && self.claims().cache.entries[&target].probes_sent == 0 {
                        self.probe(now, target);
                    }
                    return;
                }
                now
            }
            _ => return,
        };
        let claims = self.claims();
        let waiting = claims.cache.settle(target, Some(sender), trusted_until);
        claims.unsent.extend(waiting.into_iter().map(|packet| (Some(sender), packet)));
    }
}
