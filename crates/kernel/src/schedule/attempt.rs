//! An attempt at a call, and what a blocked call owns between its attempts.
//!
//! A handler has no stack to sleep on, so it is called again each time that its thread is woken.
//! Linux, though, reads a call's descriptors, flags, timeout and arguments once, and other threads
//! may change any of them while it sleeps. So the first attempt takes them, and later attempts are
//! given what it took. A call that never blocks allocates nothing here, and counts no reference.

use core::any::{Any, TypeId};

use smallvec::SmallVec;
use syscalls::Sysno;
use tidelock_protocol::prefetch;
use tidelock_protocol::record::Returned;

use super::{Call, Scheduler, pace};
use crate::prelude::*;
use crate::time::Deadline;
use crate::timers::Timers;
use crate::user::UserMemory;
use crate::wait::{Waits, Watcher};

/// The key of a file that is held for its own sake, and not for a descriptor.
const NO_DESCRIPTOR: Fd = Fd(i32::MIN);

type NamedFiles = SmallVec<[(Fd, FileId); 2]>;

/// What the present attempt at a call has asked for.
pub(super) struct Attempt {
    /// If it blocks, these end the wait, and so does `deadline`.
    pub wanted: Vec<(Channel, Events)>,
    pub deadline: Instant,
    /// The descriptors that it has looked up, which it will hold if it blocks.
    named: NamedFiles,
    pub held: Held,
}

impl Attempt {
    #[inline]
    pub fn clear_requests(&mut self) {
        self.wanted.clear();
        self.named.clear();
        self.deadline = Instant::NEVER;
    }
}

impl Default for Attempt {
    fn default() -> Self {
        let (wanted, named, held) = Default::default();
        Self { wanted, deadline: Instant::NEVER, named, held }
    }
}

#[derive(Default)]
pub(super) struct Held {
    /// Each is a reference, which keeps the file open even if the descriptor is closed.
    files: NamedFiles,
    pub deadline: Option<Deadline>,
    /// At most one of each type.
    states: Vec<Box<dyn Any>>,
}

/// The strings that a call has read, which its record shows when it ends.
struct Strings(Vec<u8>);

impl Held {
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        self.files.iter().map(|&(_, file)| file)
    }

    #[inline]
    pub fn forget_states(&mut self) {
        if !self.states.is_empty() {
            self.states.clear();
        }
    }

    /// For [`Self::prefetch_states`].
    pub fn prefetch_list(&self) {
        prefetch::slice(&self.states);
    }

    pub fn prefetch_states(&self) {
        self.states.iter().for_each(|state| {
            prefetch::bytes((&raw const **state).cast::<u8>(), size_of_val(&**state))
        });
    }

    #[inline]
    pub fn take<State: 'static>(&mut self) -> Option<Box<State>> {
        if self.states.is_empty() {
            None
        } else {
            self.search(TypeId::of::<State>())?.downcast().ok()
        }
    }

    #[inline(never)]
    fn search(&mut self, wanted: TypeId) -> Option<Box<dyn Any>> {
        let place = self.states.iter().rposition(|state| (**state).type_id() == wanted)?;
        Some(self.states.swap_remove(place))
    }

    #[inline(never)]
    pub fn keep(&mut self, state: Box<dyn Any>) {
        self.states.push(state);
    }
}

impl Scheduler {
    /// `call` is the current thread's.
    #[inline]
    pub fn begin_attempt(&mut self, call: &Call, timers: &mut Timers, waits: &mut Waits) {
        debug_assert!(self.attempt.held.files.is_empty(), "the last attempt has not ended");
        if call.has_waited() {
            self.stop_waiting(self.tid(), timers, waits);
            self.swap_held();
        }
        self.attempt.clear_requests();
    }

    /// The file that `fd` named in an earlier attempt.
    #[inline]
    pub fn held_file(&self, fd: Fd) -> Option<FileId> {
        let mut held = self.attempt.held.files.iter();
        held.find(|held| held.0 == fd && fd != NO_DESCRIPTOR).map(|held| held.1)
    }

    /// The first file that the present call asked for.
    #[inline]
    pub fn first_file(&self) -> Option<FileId> {
        let Attempt { held, named, .. } = &self.attempt;
        held.files.first().or(named.first()).map(|named| named.1)
    }

    #[inline]
    pub fn note_lookup(&mut self, fd: Fd, file: FileId) {
        self.attempt.named.push((fd, file));
    }

    /// Gives a reference to the present call, until it ends.
    pub fn hold_file(&mut self, file: FileId) {
        self.attempt.held.files.push((NO_DESCRIPTOR, file));
    }

    /// The same, and has `fd` name that file meanwhile.
    pub fn hold_file_as(&mut self, fd: Fd, file: FileId) {
        self.attempt.held.files.push((fd, file));
    }

    /// The present attempt has blocked. Its call comes to own all that the attempt has only looked
    /// at, and `retain` is to count each reference to a file that it so gains.
    pub fn hold_all(&mut self, user: &mut UserMemory, mut retain: impl FnMut(FileId)) {
        let Attempt { held, named, .. } = &mut self.attempt;
        for &(fd, file) in named.iter() {
            retain(file);
            held.files.push((fd, file));
        }
        if !user.text().is_empty() {
            held.take::<Strings>();
            held.keep(Box::new(Strings(user.text().into())));
        }
    }

    /// Has the current thread sleep until something that its attempt asked for has happened. `call`
    /// is its call as that attempt left it.
    pub fn block(&mut self, call: Call, now: Instant, timers: &mut Timers, waits: &mut Waits) {
        let (tid, deadline) = (self.tid(), self.attempt.deadline);
        for &(channel, interest) in &self.attempt.wanted {
            waits.watch(channel, Watcher::Thread(tid), interest);
        }
        let timer = (deadline != Instant::NEVER).then(|| Self::wake_at(tid, deadline, timers));
        self.swap_held();
        self.end_idleness();
        let mut channels = core::mem::take(&mut self.attempt.wanted);
        self.change(tid, |context| {
            let wait = &mut context.wait;
            assert!(wait.channels.is_empty() && wait.timer.is_none(), "a thread waits twice");
            core::mem::swap(&mut wait.channels, &mut channels);
            wait.timer = timer;
            context.is_blocked = true;
            context.leave_processor();
            context.pace.note_wait(call.number, now, deadline);
            context.call = Some(Call { has_blocked: true, ..call });
        });
        self.attempt.wanted = channels;
    }

    /// The caller's process is stopping. As on Linux, the call gives up all that it holds, and
    /// starts anew when the process is continued.
    pub fn set_aside(&mut self, call: Call) {
        let keeps_deadline = call.interruption == Interruption::ResumesUnlessHandled;
        self.current().held.deadline = self.attempt.held.deadline.filter(|_| keeps_deadline);
        self.current().call = Some(Call { has_blocked: false, was_stopped: true, ..call });
    }

    /// For the record of a call that has blocked, whose last attempt may have read no string.
    pub fn recall_strings(&mut self, user: &mut UserMemory) {
        if let Some(strings) = self.attempt.held.take::<Strings>() {
            user.recall_text(strings.0);
        }
    }

    /// Returns `result` to the current thread, unless that has ended. `syscall` is `None` for a call
    /// that we lack, and `hash` covers the data that the call moved. Returns whether the thread may be
    /// [idle](super::idle).
    #[inline]
    pub fn end_call(
        &mut self,
        call: &Call,
        syscall: Option<Sysno>,
        (result, hash): (Returned, u64),
        is_socket: impl FnOnce(FileId) -> bool,
    ) -> bool {
        self.note_call();
        let (tid, file) = (self.tid(), self.first_file());
        let Some(context) = self.get_mut(tid) else { return false };
        let mut is_fresh_work = false;
        if let Returned::Value(value) = result
            && let Some(syscall) = syscall.filter(|&syscall| pace::is_work(syscall, value))
        {
            let fingerprint = call.subject() ^ value.rotate_left(40) ^ hash;
            if pace::is_allocation(syscall) {
                context.pace.note_allocation(fingerprint);
            } else {
                is_fresh_work = context.pace.note_work(fingerprint, || file.is_some_and(is_socket));
            }
        }
        let may_be_idle = context.may_be_idle();
        context.end_call(result);
        self.fresh_work += u64::from(is_fresh_work);
        if self.running() == Some(tid) {
            self.count_against_turn();
        }
        may_be_idle
    }

    /// What the end of any call means to the other threads, whichever path it has taken.
    #[inline]
    pub fn note_call(&mut self) {
        self.churn.note_headway();
    }

    /// The part of [`Self::end_call`] that applies to a read of the clock.
    pub fn return_from_call(&mut self, result: Returned) {
        let Some(context) = self.get_mut(self.tid()) else { return };
        context.end_call(result);
        if self.running() == Some(self.tid()) {
            self.count_against_turn();
        }
    }

    /// Drops the states that the present attempt has not left to its call.
    #[inline]
    pub fn end_attempt(&mut self) {
        self.attempt.held.deadline = None;
        self.attempt.held.forget_states();
    }

    /// The same for its references to files, which the caller must release.
    #[inline]
    pub fn pop_held_file(&mut self) -> Option<FileId> {
        self.attempt.held.files.pop().map(|(_, file)| file)
    }
}
