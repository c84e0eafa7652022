//! What handlers and subsystems ask of the scheduler: who is calling, what its call is to wait for
//! and to remember, and whom an event wakes.

use tidelock_protocol::record::Event;

use super::{Call, Scheduler, ThreadContext};
use crate::platform::CpuState;
use crate::prelude::*;
use crate::time::Deadline;
use crate::wait::Watcher;

/// What [`Kernel::notify`] asks of `file`, about the watchers that are open files.
pub trait WatchingFiles {
    /// Something has happened on a channel that `file` watches under `key`.
    fn on_file_event(&mut self, file: FileId, key: u64, events: Events);
    /// Whether a thread sleeps in `epoll_wait` on this instance.
    fn epoll_has_sleeper(&self, epoll: FileId) -> bool;
}

impl Kernel {
    /// The calling thread. Meaningless in a timer's callback.
    pub fn tid(&self) -> Tid {
        self.scheduler.tid()
    }

    pub(crate) fn pid(&self) -> Pid {
        self.scheduler.pid()
    }

    pub(crate) fn context(&mut self) -> &mut ThreadContext {
        self.scheduler.current()
    }

    /// The call that is being handled.
    pub(crate) fn call(&mut self) -> &mut Call {
        self.context().call.as_mut().expect("a call is being handled")
    }

    /// The current thread's vector registers and segment bases, to read or to change.
    pub(crate) fn cpu_state(&mut self) -> &mut CpuState {
        self.cpu_state_of(self.tid())
    }

    /// The same for any thread of this address space.
    pub(crate) fn cpu_state_of(&mut self, tid: Tid) -> &mut CpuState {
        self.spaces.unload_cpu(&mut self.scheduler, self.platform);
        &mut self.scheduler.context_of(tid).cpu
    }

    /// For an instruction that reads the clock.
    pub(crate) fn charge_for_time_stamp(&mut self) {
        self.recorder.count_clock_reads(self.tid(), 1, self.now);
        self.scheduler.charge_clock_read(None, self.now, &mut self.recorder);
    }

    /// Has a blocked thread try its call again. Harmless for any other thread.
    pub(crate) fn wake(&mut self, tid: Tid) {
        self.scheduler.wake(tid);
    }

    /// The same at a later time.
    pub fn wake_thread_at(&mut self, tid: Tid, at: Instant) {
        Scheduler::wake_at(tid, at, &mut self.timers);
    }

    /// Tells all who watch `channel` for any of `events`.
    pub(crate) fn notify(&mut self, channel: Channel, events: Events) {
        match *self.waits.watchers(channel) {
            [] => {}
            [(_, interest)] if !interest.intersects(events) => {}
            [(Watcher::Thread(tid), _)] => self.wake(tid),
            [(Watcher::File(file, key), _)] => self.on_file_event(file, key, events),
            _ => self.notify_several(channel, events),
        }
    }

    /// Telling one watcher may change the list, so this goes through a copy.
    #[inline(never)]
    fn notify_several(&mut self, channel: Channel, events: Events) {
        let interested = self.waits.interested(channel, events);
        for &watcher in &interested {
            match watcher {
                Watcher::Thread(tid) => self.wake(tid),
                Watcher::File(file, key) => self.on_file_event(file, key, events),
                Watcher::Exclusive { .. } => {}
            }
        }
        if let Some(Watcher::Exclusive { .. }) = interested.first() {
            self.notify_exclusive(&interested, events);
        }
    }

    /// Tells exclusive watchers, the oldest first, until one has a thread to wake. The end of a
    /// stream is for all to see.
    #[cold]
    fn notify_exclusive(&mut self, newest_first: &[Watcher], events: Events) {
        let is_for_all = events.intersects(Events::HUP | Events::RDHUP | Events::ERR);
        for &watcher in newest_first.iter().rev() {
            if let Watcher::Exclusive { epoll, key, .. } = watcher {
                let has_sleeper = self.epoll_has_sleeper(epoll);
                self.on_file_event(epoll, key.into(), events);
                if has_sleeper && !is_for_all {
                    break;
                }
            }
        }
    }

    /// If the present attempt at a call blocks, `channel` ends the wait.
    pub(crate) fn wait_on(&mut self, channel: Channel, interest: Events) {
        self.scheduler.attempt.wanted.push((channel, interest));
    }

    /// If the present attempt at a call blocks, it is tried again no later than `deadline`.
    pub(crate) fn wake_at(&mut self, deadline: Instant) {
        let attempt = &mut self.scheduler.attempt;
        attempt.deadline = attempt.deadline.min(deadline);
    }

    /// Waits for one channel with no deadline, as `read` does.
    pub(crate) fn block_on(&mut self, channel: Channel, interest: Events) -> Error {
        self.wait_on(channel, interest);
        Error::Block(Interruption::Restartable)
    }

    /// Runs the part of a call that may block. `enter` reads all that Linux reads once, and is
    /// called in the first attempt only. If `attempt` blocks, it gets the same state next time, with
    /// whatever progress it has noted there. The state is dropped when the call ends for any reason.
    ///
    /// Uses may nest if their types of state differ.
    #[inline(always)]
    pub(crate) fn with_state<State: 'static, T>(
        &mut self,
        enter: impl FnOnce(&mut Self) -> Result<State>,
        attempt: impl FnOnce(&mut Self, &mut State) -> Result<T>,
    ) -> Result<T> {
        let (mut kept, mut fresh) = (self.scheduler.attempt.held.take::<State>(), None);
        let state = match &mut kept {
            Some(kept) => &mut **kept,
            None => fresh.insert(enter(self)?),
        };
        let outcome = attempt(self, state);
        if let Err(Error::Block(_)) = outcome
            && let Some(state) = kept.or_else(|| fresh.map(Box::new))
        {
            self.scheduler.attempt.held.keep(state);
        }
        outcome
    }

    /// Has every [`Kernel::with_state`] that is nested in the present one enter anew.
    pub(crate) fn forget_inner_states(&mut self) {
        self.scheduler.attempt.held.forget_states();
    }

    /// The call's timeout, which `read` gives in the first attempt. It needs no allocation, and
    /// outlasts a stop if the call blocks with [`Interruption::ResumesUnlessHandled`].
    #[inline]
    pub(crate) fn call_deadline(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<Deadline>,
    ) -> Result<Deadline> {
        let deadline = self.scheduler.attempt.held.deadline.map_or_else(|| read(self), Ok)?;
        self.scheduler.attempt.held.deadline = Some(deadline);
        Ok(deadline)
    }

    /// Whether the scenario asks us to do without `feature`.
    pub(crate) fn is_absent(&self, feature: &str) -> bool {
        self.plan.absent.iter().any(|absent| absent == feature)
    }

    /// The same for a feature that we lack. Only those can be covered by a pattern, so that it takes
    /// no working call away.
    pub(crate) fn may_do_without(&self, feature: &str) -> bool {
        let mut prefixes = self.plan.absent.iter().filter_map(|absent| absent.strip_suffix('*'));
        self.is_absent(feature) || prefixes.any(|prefix| feature.starts_with(prefix))
    }

    /// A call is recorded when it returns, so this is for a thread whose call never will.
    pub(crate) fn record_if_waiting(&mut self, tid: Tid) {
        let Some(context) = self.scheduler.get(tid) else { return };
        if let Some(call) = context.call().filter(|call| call.has_waited()) {
            let event = Event::Waiting {
                process: context.pid().0,
                thread: tid.0,
                number: call.short_number(),
                arguments: call.declared_arguments(),
                since: call.started,
            };
            self.record_event(event);
        }
    }

    /// Stops the run with a named error, such as `TooManyProcesses`, once the present step ends.
    pub(crate) fn stop(&mut self, name: &str, detail: &str) {
        let running = self.scheduler.running().and_then(|tid| self.scheduler.get(tid));
        let call = running.and_then(|context| context.call);
        self.stop_in(call.as_ref(), name, detail);
    }

    pub(crate) fn stop_in(&mut self, call: Option<&Call>, name: &str, feature: &str) {
        if self.scheduler.is_stopped() {
            return;
        }
        self.scheduler.stop();
        self.record_event(Event::Stopped {
            name,
            feature,
            process: self.pid().0,
            thread: self.tid().0,
            number: call.map(Call::short_number),
            arguments: call.map(Call::declared_arguments).unwrap_or_default(),
        });
    }
}
