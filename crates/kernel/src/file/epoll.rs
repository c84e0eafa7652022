//! `epoll`. Each registration watches its file's channel, and an event puts it in the queue, so a
//! wait looks only at files on which something has happened.
//!
//! Being in the queue is a hint: readiness is asked again on the way out. A level-triggered
//! registration then goes to the back of the queue, and leaves it when it is found not ready.

use core::cell::RefCell;

use linux_raw_sys::general::{EPOLLET, EPOLLEXCLUSIVE, EPOLLONESHOT};
use slab::Slab;
use smallvec::SmallVec;
use syscalls::Sysno;
use tidelock_protocol::prefetch::{self, PrefetchBudget};

use super::Object;
use crate::prelude::*;
use crate::sysctl::Limit;
use crate::wait::{Waits, Watcher};

/// The longest chain of instances that watch one another.
const MAX_CHAIN: usize = 5;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
pub struct EpollEvent {
    pub events: u32,
    pub data: u64,
}

pub struct Epoll {
    channel: Channel,
    /// The uid against whose limit its registrations count.
    user: u32,
    state: RefCell<State>,
}

#[derive(Default)]
struct State {
    /// An id here is also the key under which the file's channel is watched.
    registrations: Slab<Registration>,
    /// A registration outlives its descriptor for as long as the file stays open.
    ids: BTreeMap<(Fd, FileId), usize>,
    queue: VecDeque<usize>,
}

#[derive(Clone, Copy)]
struct Registration {
    fd: Fd,
    file: FileId,
    channel: Channel,
    /// Empty once a one-shot has fired.
    interest: Events,
    request: EpollEvent,
    is_queued: bool,
    /// Its place among the channel's exclusive watchers, if it is one.
    place: u32,
}

impl Epoll {
    pub fn new(waits: &mut Waits, user: u32) -> Self {
        Self { channel: waits.channel(), user, state: RefCell::default() }
    }

    /// No host has the memory to reach the default, so only a lower limit is worth counting for.
    fn is_at_limit(&self, kernel: &Kernel) -> bool {
        let limit = kernel.sysctl.get(Limit::EpollMaxUserWatches);
        let epolls = kernel.files.iter().filter_map(|(_, open)| open.object_as::<Self>());
        let own = epolls.filter(|epoll| epoll.user == self.user);
        limit < Limit::EpollMaxUserWatches.default()
            && own.map(|epoll| epoll.state.borrow().ids.len() as u64).sum::<u64>() >= limit
    }

    /// `own` is this instance's open file, and `file` has a channel.
    pub fn add(
        &self,
        kernel: &mut Kernel,
        own: FileId,
        fd: Fd,
        file: FileId,
        request: EpollEvent,
    ) -> Result<(), Errno> {
        let channel = kernel.files[file].object.channel().ok_or(Errno::EPERM)?;
        if kernel.files[file].object_as::<Self>().is_some() {
            check_chain(kernel, own, file)?;
        }
        if self.find(fd, file).is_ok() {
            return Err(Errno::EEXIST);
        }
        if self.is_at_limit(kernel) {
            return Err(Errno::ENOSPC);
        }
        let registration = Registration {
            fd,
            file,
            channel,
            interest: Events::empty(),
            request,
            is_queued: false,
            place: kernel.waits.next_exclusive_place(channel),
        };
        let id = self.state.borrow_mut().registrations.insert(registration);
        self.state.borrow_mut().ids.insert((fd, file), id);
        self.arm(kernel, own, id, request);
        Ok(())
    }

    pub fn modify(
        &self,
        kernel: &mut Kernel,
        own: FileId,
        fd: Fd,
        file: FileId,
        request: EpollEvent,
    ) -> Result<(), Errno> {
        let id = self.find(fd, file)?;
        let old = self.registration(id);
        if old.request.events & EPOLLEXCLUSIVE != 0 {
            return Err(Errno::EINVAL);
        }
        kernel.waits.unwatch(old.channel, old.watcher(own, id));
        self.arm(kernel, own, id, request);
        Ok(())
    }

    pub fn delete(
        &self,
        waits: &mut Waits,
        own: FileId,
        fd: Fd,
        file: FileId,
    ) -> Result<(), Errno> {
        self.remove(waits, own, self.find(fd, file)?);
        Ok(())
    }

    fn find(&self, fd: Fd, file: FileId) -> Result<usize, Errno> {
        self.state.borrow().ids.get(&(fd, file)).copied().ok_or(Errno::ENOENT)
    }

    fn registration(&self, id: usize) -> Registration {
        self.state.borrow().registrations[id]
    }

    fn arm(&self, kernel: &mut Kernel, own: FileId, id: usize, request: EpollEvent) {
        let interest = Events::from_bits_truncate(request.events) | Events::ERR | Events::HUP;
        let registration = Registration { interest, request, ..self.registration(id) };
        self.state.borrow_mut().registrations[id] = registration;
        kernel.waits.watch(
            registration.channel,
            registration.watcher(own, id),
            interest & kernel.files[registration.file].relevant_events(),
        );
        if !registration.is_queued && !registration.events(kernel).is_empty() {
            self.mark_ready(kernel, id);
        }
    }

    fn remove(&self, waits: &mut Waits, own: FileId, id: usize) {
        let mut state = self.state.borrow_mut();
        let registration = state.registrations.remove(id);
        state.ids.remove(&(registration.fd, registration.file));
        if registration.is_queued {
            state.queue.retain(|&queued| queued != id);
        }
        waits.unwatch(registration.channel, registration.watcher(own, id));
    }

    fn mark_ready(&self, kernel: &mut Kernel, id: usize) {
        if !self.registration(id).interest.is_empty() {
            self.state.borrow_mut().enqueue(id);
            kernel.notify(self.channel, Events::READABLE);
        }
    }

    /// Writes at most `most` events. If there are none, the present call will wait for some.
    pub fn collect(
        &self,
        kernel: &mut Kernel,
        into: UserPtr<EpollEvent>,
        most: usize,
    ) -> Result<usize> {
        let mut ids = SmallVec::<[usize; 32]>::new();
        let mut events = SmallVec::<[EpollEvent; 32]>::new();
        while ids.len() < most
            && let Some((id, event)) = self.first_ready(kernel)
        {
            self.state.borrow_mut().queue.pop_front();
            ids.push(id);
            events.push(event);
        }
        if ids.is_empty() {
            kernel.wait_on(self.channel, Events::IN);
            return Ok(0);
        }
        let mut state = self.state.borrow_mut();
        let bytes = kernel.user.write_until_fault(into.address(), events.as_bytes());
        let (told, untold) = ids.split_at(bytes / size_of::<EpollEvent>());
        untold.iter().rev().for_each(|&id| state.queue.push_front(id));
        told.iter().for_each(|&id| state.after_report(id));
        if told.is_empty() { Err(Errno::EFAULT.into()) } else { Ok(told.len()) }
    }

    /// Drops from the head of the queue what is no longer ready.
    fn first_ready(&self, kernel: &mut Kernel) -> Option<(usize, EpollEvent)> {
        loop {
            let id = *self.state.borrow().queue.front()?;
            let registration = self.registration(id);
            let events = registration.events(kernel);
            if !events.is_empty() {
                return Some((id, EpollEvent { events: events.bits(), ..registration.request }));
            }
            let mut state = self.state.borrow_mut();
            state.queue.pop_front();
            state.registrations[id].is_queued = false;
        }
    }
}

impl State {
    fn enqueue(&mut self, id: usize) {
        if !core::mem::replace(&mut self.registrations[id].is_queued, true) {
            self.queue.push_back(id);
        }
    }

    fn after_report(&mut self, id: usize) {
        let registration = &mut self.registrations[id];
        registration.is_queued = false;
        if registration.request.events & EPOLLONESHOT != 0 {
            registration.interest = Events::empty();
        } else if registration.request.events & EPOLLET == 0 {
            self.enqueue(id);
        }
    }
}

impl Registration {
    fn watcher(&self, epoll: FileId, id: usize) -> Watcher {
        match self.request.events & EPOLLEXCLUSIVE {
            0 => Watcher::File(epoll, id as u64),
            _ => Watcher::Exclusive { place: self.place, epoll, key: id as u32 },
        }
    }

    fn events(&self, kernel: &mut Kernel) -> Events {
        kernel.files[self.file].object.clone().readiness(kernel, self.file) & self.interest
    }
}

impl Object for Epoll {
    fn details(&self, _: &Kernel) -> String {
        let line = |(_, registration): (usize, &Registration)| {
            let (fd, EpollEvent { events, data }) = (registration.fd.0, registration.request);
            let events = events | (Events::ERR | Events::HUP).bits();
            format!("tfd: {fd:8} events: {events:8x} data: {data:16x}\n")
        };
        self.state.borrow().registrations.iter().map(line).collect()
    }

    fn describe(&self, _: &Kernel) -> Vec<u8> {
        b"anon_inode:[eventpoll]".into()
    }

    fn seek(&self, _: &mut Kernel, _: FileId, _: i64, _: u32) -> SyscallResult {
        Ok(0)
    }

    fn channel(&self) -> Option<Channel> {
        Some(self.channel)
    }

    fn prefetch(&self, prefetch_budget: PrefetchBudget) {
        let State { registrations, queue, .. } = &*self.state.borrow();
        prefetch::ends(queue);
        let bytes = registrations.len() * size_of::<Registration>();
        if let Some(first) = registrations.get(0).filter(|_| prefetch_budget.has_room_for(bytes)) {
            prefetch::bytes(first, bytes);
        }
    }

    fn readiness(&self, kernel: &mut Kernel, _: FileId) -> Events {
        self.first_ready(kernel).map_or(Events::empty(), |_| Events::READABLE)
    }

    fn on_event(&self, kernel: &mut Kernel, key: u64, _: Events) {
        self.mark_ready(kernel, key as usize);
    }

    fn release(&self, kernel: &mut Kernel, own: FileId) {
        for (id, registration) in self.state.borrow().registrations.iter() {
            kernel.waits.unwatch(registration.channel, registration.watcher(own, id));
        }
    }
}

/// Whether a thread sleeps in `epoll_wait` on this instance. One that polls it doesn't count.
pub fn has_sleeper(kernel: &Kernel, epoll: FileId) -> bool {
    let waits = [Sysno::epoll_wait, Sysno::epoll_pwait, Sysno::epoll_pwait2].map(|it| it as u64);
    let Some(channel) = kernel.files[epoll].object.channel() else { return false };
    let mut calls =
        kernel.waits.threads(channel).filter_map(|tid| kernel.scheduler.get(tid)?.blocked_in());
    calls.any(|call| waits.contains(&call))
}

/// Ends every registration of `file`, which is being closed.
pub(super) fn forget(kernel: &mut Kernel, file: FileId, channel: Channel) {
    for (own, epoll, id) in instances_watching(kernel, channel) {
        if epoll.registration(id).file == file {
            epoll.remove(&mut kernel.waits, own, id);
        }
    }
}

fn instances_watching(
    kernel: &Kernel,
    channel: Channel,
) -> SmallVec<[(FileId, Rc<Epoll>, usize); 2]> {
    let followers = kernel.waits.followers(channel).filter(|&(_, key)| key != super::owner::KEY);
    followers
        .filter_map(|(own, key)| Some((own, kernel.files[own].object_as()?, key as usize)))
        .collect()
}

/// Whether `outer` may watch `inner`: not if that makes a cycle, or too long a chain.
fn check_chain(kernel: &Kernel, outer: FileId, inner: FileId) -> Result<(), Errno> {
    let as_instance = |file: FileId| kernel.files[file].object_as::<Epoll>();
    let watched = |epoll: &Epoll| epoll.state.borrow().ids.keys().map(|&(_, file)| file).collect();
    let watchers = |epoll: &Epoll| {
        instances_watching(kernel, epoll.channel).iter().map(|watcher| watcher.0).collect()
    };
    let levels = |start, next: &dyn Fn(&Epoll) -> Vec<FileId>| {
        let further = |level: &BTreeSet<FileId>| {
            let neighbours =
                level.iter().filter_map(|&file| as_instance(file)).flat_map(|epoll| next(&epoll));
            let further: BTreeSet<_> =
                neighbours.filter(|&file| as_instance(file).is_some()).collect();
            (!further.is_empty()).then_some(further)
        };
        core::iter::successors(Some([start].into()), further).collect::<Vec<_>>()
    };
    let (below, above) = (levels(inner, &watched), levels(outer, &watchers));
    let is_cycle = below.iter().any(|level| level.contains(&outer));
    if is_cycle || below.len() + above.len() > MAX_CHAIN { Err(Errno::ELOOP) } else { Ok(()) }
}
