//! Wait queues. A [`Channel`] names something that can be waited for, like a wait channel in Unix.
//! It is only a number: it costs nothing while nobody watches it, and needs no freeing.

use hashbrown::HashTable;
use linux_raw_sys::general;
use smallvec::SmallVec;
use tidelock_protocol::prefetch;

use crate::prelude::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Channel(u64);

impl Channel {
    /// Announces every signal that becomes pending on the host.
    pub const SIGNALS: Self = Self(0);
    /// For a file that can be polled, but whose readiness never changes.
    pub const SILENT: Self = Self(u64::MAX);

    /// Unique on the host, so it can serve as an inode number.
    pub fn number(self) -> u64 {
        self.0
    }

    fn hash(self) -> u64 {
        self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}

bitflags::bitflags! {
    /// The bits are those of `POLL*` and `EPOLL*`.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Events: u32 {
        const IN = general::POLLIN;
        const PRI = general::POLLPRI;
        const OUT = general::POLLOUT;
        const ERR = general::POLLERR;
        const HUP = general::POLLHUP;
        const NVAL = general::POLLNVAL;
        const RDNORM = general::POLLRDNORM;
        const RDBAND = general::POLLRDBAND;
        const WRNORM = general::POLLWRNORM;
        const WRBAND = general::POLLWRBAND;
        const RDHUP = general::POLLRDHUP;

        const READABLE = Self::IN.bits() | Self::RDNORM.bits();
        const WRITABLE = Self::OUT.bits() | Self::WRNORM.bits();
        /// What every socket announces when it gets room, and all but TCP's then show.
        const ROOM = Self::WRITABLE.bits() | Self::WRBAND.bits();
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Watcher {
    /// A blocked thread. It watches until it next runs.
    Thread(Tid),
    /// An open file that follows another, as `epoll` does, and its own key for the other.
    File(FileId, u64),
    /// The same for `EPOLLEXCLUSIVE`. Those with the lower `place` are told first.
    Exclusive { place: u32, epoll: FileId, key: u32 },
}

#[derive(Default)]
pub struct Waits {
    /// Nothing that a guest can see depends on its order.
    watched: HashTable<Watched>,
    channels: u64,
}

struct Watched {
    channel: Channel,
    /// Sorted, and never empty.
    watchers: SmallVec<[(Watcher, Events); 1]>,
}

impl Waits {
    pub fn channel(&mut self) -> Channel {
        self.channels += 1;
        Channel(self.channels)
    }

    /// `ERR` and `HUP` are always of interest.
    pub fn watch(&mut self, channel: Channel, watcher: Watcher, interest: Events) {
        let entry =
            self.watched.entry(channel.hash(), |it| it.channel == channel, |it| it.channel.hash());
        let Watched { watchers, .. } =
            entry.or_insert_with(|| Watched { channel, watchers: SmallVec::new() }).into_mut();
        match watchers.binary_search_by_key(&watcher, |known| known.0) {
            Ok(place) => watchers[place].1 |= interest,
            Err(place) => watchers.insert(place, (watcher, interest | Events::ERR | Events::HUP)),
        }
    }

    pub fn unwatch(&mut self, channel: Channel, watcher: Watcher) {
        if let Ok(mut entry) = self.watched.find_entry(channel.hash(), |it| it.channel == channel)
            && let watchers = &mut entry.get_mut().watchers
            && let Ok(place) = watchers.binary_search_by_key(&watcher, |known| known.0)
        {
            watchers.remove(place);
            if watchers.is_empty() {
                entry.remove();
            }
        }
    }

    pub fn is_waiting(&self, channel: Channel, tid: Tid) -> bool {
        self.watchers(channel).binary_search_by_key(&Watcher::Thread(tid), |known| known.0).is_ok()
    }

    /// The open files that watch `channel`, with their keys.
    pub fn followers(&self, channel: Channel) -> impl Iterator<Item = (FileId, u64)> {
        self.watchers(channel).iter().filter_map(|&(watcher, _)| match watcher {
            Watcher::File(file, key) => Some((file, key)),
            Watcher::Exclusive { epoll, key, .. } => Some((epoll, key.into())),
            Watcher::Thread(_) => None,
        })
    }

    pub fn threads(&self, channel: Channel) -> impl Iterator<Item = Tid> {
        self.watchers(channel).iter().map_while(|&(watcher, _)| match watcher {
            Watcher::Thread(tid) => Some(tid),
            _ => None,
        })
    }

    /// The place behind all of `channel`'s exclusive watchers.
    pub fn next_exclusive_place(&self, channel: Channel) -> u32 {
        match self.watchers(channel).last() {
            Some((Watcher::Exclusive { place, .. }, _)) => place.saturating_add(1),
            _ => 0,
        }
    }

    /// Those who watch `channel` for any of `events`: as on Linux, the newest first.
    #[inline]
    pub fn interested(&self, channel: Channel, events: Events) -> SmallVec<[Watcher; 4]> {
        (self.watchers(channel).iter().rev())
            .filter(|(_, interest)| interest.intersects(events))
            .map(|&(watcher, _)| watcher)
            .collect()
    }

    /// In no fixed order, so only for checks.
    pub fn all_watchers(&self) -> impl Iterator<Item = Watcher> {
        self.watched.iter().flat_map(|it| &it.watchers).map(|&(watcher, _)| watcher)
    }

    pub fn prefetch(&self, channel: Channel) {
        self.watched.iter_hash(channel.hash()).take(1).for_each(prefetch::value);
    }

    #[inline]
    pub fn watchers(&self, channel: Channel) -> &[(Watcher, Events)] {
        self.watched.find(channel.hash(), |it| it.channel == channel).map_or(&[], |it| &it.watchers)
    }
}
