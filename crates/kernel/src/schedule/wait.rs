//! Who waits for what. A [`Channel`] is only a name: it costs nothing while nobody watches it,
//! and needs no freeing.

use core::ops::RangeInclusive;

use crate::file;
use crate::prelude::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Channel(u64);

impl Channel {
    /// Announces every signal that becomes pending on the host.
    pub const SIGNALS: Self = Self(0);

    /// Unique on the host, so it can serve as an inode number.
    pub fn number(self) -> u64 {
        self.0
    }
}

bitflags::bitflags! {
    /// The bits are those of `POLL*` and `EPOLL*`.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Events: u32 {
        const IN = 0x1;
        const PRI = 0x2;
        const OUT = 0x4;
        const ERR = 0x8;
        const HUP = 0x10;
        const NVAL = 0x20;
        const RDNORM = 0x40;
        const RDBAND = 0x80;
        const WRNORM = 0x100;
        const WRBAND = 0x200;
        const RDHUP = 0x2000;

        const READABLE = Self::IN.bits() | Self::RDNORM.bits();
        const WRITABLE = Self::OUT.bits() | Self::WRNORM.bits();
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Watcher {
    /// A blocked thread. It watches until it next runs.
    Thread(Tid),
    /// An open file that follows another, as `epoll` does, and its own key for the other.
    File(FileId, u64),
}

#[derive(Default)]
pub struct Waits {
    watchers: BTreeMap<(Channel, Watcher), Events>,
    channels: u64,
}

impl Waits {
    pub fn channel(&mut self) -> Channel {
        self.channels += 1;
        Channel(self.channels)
    }

    /// `ERR` and `HUP` are always of interest.
    pub fn watch(&mut self, channel: Channel, watcher: Watcher, interest: Events) {
        *self.watchers.entry((channel, watcher)).or_insert(Events::ERR | Events::HUP) |= interest;
    }

    pub fn unwatch(&mut self, channel: Channel, watcher: Watcher) {
        self.watchers.remove(&(channel, watcher));
    }

    pub fn is_waiting(&self, channel: Channel, tid: Tid) -> bool {
        self.watchers.contains_key(&(channel, Watcher::Thread(tid)))
    }

    /// The open files that watch `channel`, with their keys.
    pub fn followers(&self, channel: Channel) -> impl Iterator<Item = (FileId, u64)> {
        self.watchers.range(Self::all_of(channel)).filter_map(|(&(_, watcher), _)| match watcher {
            Watcher::File(file, key) => Some((file, key)),
            Watcher::Thread(_) => None,
        })
    }

    pub fn is_watched(&self, channel: Channel) -> bool {
        self.watchers.range(Self::all_of(channel)).next().is_some()
    }

    fn all_of(channel: Channel) -> RangeInclusive<(Channel, Watcher)> {
        (channel, Watcher::Thread(Tid(0)))..=(channel, Watcher::File(FileId::MAX, u64::MAX))
    }
}

impl Kernel {
    /// Tells all who watch `channel` for any of `events`: as on Linux, the newest first.
    pub(crate) fn notify(&mut self, channel: Channel, events: Events) {
        let interested: smallvec::SmallVec<[Watcher; 4]> = (self.waits.watchers)
            .range(Waits::all_of(channel))
            .rev()
            .filter(|(_, interest)| interest.intersects(events))
            .map(|(&(_, watcher), _)| watcher)
            .collect();
        for watcher in interested {
            match watcher {
                Watcher::Thread(tid) => self.wake(tid),
                Watcher::File(file, key) => file::on_event(self, file, key, events),
            }
        }
    }

    /// If the present attempt at a call blocks, `channel` ends the wait.
    pub(crate) fn wait_on(&mut self, channel: Channel, interest: Events) {
        self.scheduler.wanted.push((channel, interest));
    }

    /// If the present attempt at a call blocks, it is tried again no later than `deadline`.
    pub(crate) fn wake_at(&mut self, deadline: Instant) {
        self.scheduler.deadline = self.scheduler.deadline.min(deadline);
    }

    /// Waits for one channel with no deadline, as `read` does.
    pub(crate) fn block_on(&mut self, channel: Channel, interest: Events) -> Error {
        self.wait_on(channel, interest);
        Error::Block(Interruption::Restartable)
    }
}
