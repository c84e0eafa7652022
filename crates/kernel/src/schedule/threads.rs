//! Which thread runs. The seed decides: a thread keeps the processor for a random number of
//! calls, and its successor is drawn from those that are ready.

use core::mem::offset_of;

use tidelock_protocol::prefetch;
use tidelock_protocol::random::Random;
use tidelock_protocol::record::{Event, Record};

use super::attempt::Attempt;
use super::context::TaskWork;
use super::pace::{CallPricing, Tariff};
use super::work::Cpu;
use super::{Call, ThreadContext};
use crate::id_map::IdMap;
use crate::prelude::*;
use crate::recorder::Recorder;
use crate::timers::{TimerId, Timers};
use crate::wait::{Waits, Watcher};

/// A turn lasts 1, 2, 4, … calls, each of this many lengths being as likely as the others.
const TURN_LENGTHS: u64 = 8;

pub struct Scheduler {
    contexts: IdMap<Tid, ThreadContext>,
    /// Every thread that can run is either here, once, or `running`.
    ready: Vec<Tid>,
    /// Whose turn it is.
    running: Option<Tid>,
    /// The thread on whose behalf the kernel is running: Linux's `current`. It stays set if that
    /// thread blocks or ends during its own call.
    current: (Pid, Tid),
    calls_left_in_turn: u64,
    /// When the cost of the last call has been paid.
    busy_until: Instant,
    is_stopped: bool,
    /// Whose turn is next, and how long it lasts.
    random: Random,
    /// What varies the cost of reading the clock.
    jitter: Random,
    /// How many calls threads have made, and how many of those moved new data or changed something.
    calls: u64,
    pub(super) fresh_work: u64,
    /// Only whether this has changed means anything. See [`super::idle`].
    pub(super) disturbances: u64,
    /// The threads that nap, and until when.
    pub(super) napping: Vec<(Tid, Instant)>,
    /// The timers that were armed for naps, some of which have been cut short.
    pub(super) nap_ends: BTreeMap<Instant, Tid>,

    pub(super) attempt: Attempt,
    /// Parked threads, none of which can make progress until another thread has run. Each has the
    /// earliest time at which it may be retried.
    pub(super) parked: Vec<(Tid, Instant)>,
    /// How many steps may have changed guests' memory. See [`super::park`].
    pub(super) steps: u64,
    pub(super) lull: super::park::Lull,
    pub(super) churn: super::churn::Churn,
    /// Parkings are short until then.
    pub(super) handing_over_until: Instant,
    /// Empty until counted work needs them.
    pub(super) cpus: Vec<Cpu>,
    /// Where counted threads are preempted.
    pub(super) preemption: Random,
}

/// What the thread whose turn it is needs next.
pub enum Step {
    /// To be in this real process.
    Switch(SpaceId),
    Work(TaskWork),
    /// Another attempt at the call that it is in.
    Call,
    /// To go back to its own code.
    Return,
}

impl Scheduler {
    /// `stream` gives the random stream for a purpose.
    pub fn new(stream: impl Fn(&'static str) -> Random) -> Self {
        Self {
            contexts: IdMap::default(),
            ready: Vec::new(),
            running: None,
            current: (Pid(0), Tid(0)),
            calls_left_in_turn: 0,
            busy_until: Instant::ZERO,
            is_stopped: false,
            random: stream("threads"),
            jitter: stream("clock jitter"),
            calls: 0,
            fresh_work: 0,
            disturbances: 0,
            napping: Vec::new(),
            nap_ends: BTreeMap::new(),
            attempt: Attempt::default(),
            parked: Vec::new(),
            steps: 0,
            lull: Default::default(),
            churn: Default::default(),
            handing_over_until: Instant::ZERO,
            cpus: Vec::new(),
            preemption: stream("preemption"),
        }
    }

    /// `stream` gives the new random stream for a purpose.
    pub fn rekey(&mut self, stream: impl Fn(&str) -> Random) {
        [self.random, self.jitter, self.preemption] =
            ["threads", "clock jitter", "preemption"].map(stream);
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    pub fn busy_until(&self) -> Instant {
        self.busy_until
    }

    pub fn calls(&self) -> u64 {
        self.calls
    }

    pub fn fresh_work(&self) -> u64 {
        self.fresh_work
    }

    /// The current thread. Meaningless in a timer's callback.
    #[inline]
    pub fn tid(&self) -> Tid {
        self.current.1
    }

    #[inline]
    pub fn pid(&self) -> Pid {
        self.current.0
    }

    #[inline]
    pub fn current(&mut self) -> &mut ThreadContext {
        self.context_of(self.tid())
    }

    /// Whose turn it is.
    pub fn running(&self) -> Option<Tid> {
        self.running
    }

    /// The host does nothing more.
    pub fn stop(&mut self) {
        self.is_stopped = true;
    }

    /// No thread runs before `end`.
    pub fn stay_busy_until(&mut self, end: Instant) {
        self.busy_until = self.busy_until.max(end);
    }

    /// The thread that ran last is likely to run next.
    pub fn prefetch(&self) {
        prefetch::bytes(self.ready.as_ptr(), 1);
        prefetch::bytes(self.attempt.wanted.as_ptr(), 1);
        if let Some(context) = self.contexts.recent() {
            prefetch::lines(context, offset_of!(ThreadContext, cpu) / prefetch::LINE_BYTES + 1);
        }
    }

    /// The files that that thread is blocked on.
    pub fn awaited_files(&self) -> impl Iterator<Item = FileId> {
        self.contexts.recent().into_iter().flat_map(|context| context.held.files())
    }

    /// The second round: what that thread waits for.
    pub fn prefetch_awaited(&self, waits: &Waits) {
        let Some(context) = self.contexts.recent() else { return };
        context.held.prefetch_list();
        if let Some(&(channel, _)) = context.wait.channels.first() {
            waits.prefetch(channel);
        }
        context.held.prefetch_states();
    }

    pub fn get(&self, tid: Tid) -> Option<&ThreadContext> {
        self.contexts.get(tid)
    }

    pub fn get_mut(&mut self, tid: Tid) -> Option<&mut ThreadContext> {
        self.contexts.get_mut(tid)
    }

    pub(super) fn context_of(&mut self, tid: Tid) -> &mut ThreadContext {
        self.get_mut(tid).expect("the thread is live")
    }

    /// Swaps the files and states that a call holds between the running attempt and the blocked
    /// thread: in when an attempt begins, and out when it blocks. The other side is empty, but its
    /// allocations are reused.
    pub(super) fn swap_held(&mut self) {
        let context = self.contexts.get_mut(self.current.1).expect("the thread is live");
        core::mem::swap(&mut context.held, &mut self.attempt.held);
    }

    pub fn threads(&self) -> impl Iterator<Item = (Tid, &ThreadContext)> {
        self.contexts.iter()
    }

    /// Linux is about to interrupt every processor, which none takes in the middle of an instruction.
    pub fn interrupt_processors(&mut self) {
        if !self.cpus.is_empty() {
            for tid in Vec::from_iter(self.threads().map(|(tid, _)| tid)) {
                self.context_of(tid).undo_half_update();
            }
        }
    }

    /// A thread may be on another processor from now on.
    pub fn migrate(&mut self, tid: Tid) {
        self.change(tid, |context| context.was_switched_out = true);
    }

    /// Adds a thread that is ready to run.
    pub fn add(&mut self, tid: Tid, context: ThreadContext) {
        assert!(self.get(tid).is_none() && context.can_run(), "a new thread is new and ready");
        self.contexts.insert(tid, context);
        self.ready.push(tid);
    }

    /// Removes a thread, whatever it is doing.
    pub fn remove(
        &mut self,
        tid: Tid,
        timers: &mut Timers,
        waits: &mut Waits,
    ) -> Box<ThreadContext> {
        self.stop_waiting(tid, timers, waits);
        let context = self.contexts.remove(tid).expect("the thread is live");
        if context.can_run() {
            self.withdraw(tid);
        }
        self.disturb();
        self.churn.note_headway();
        self.steps += 1;
        context
    }

    /// When a thread can next take a step.
    #[inline]
    pub fn next_turn(&self, now: Instant) -> Instant {
        match self.running.is_some() || !self.ready.is_empty() {
            true => self.busy_until.max(now),
            false => Instant::NEVER,
        }
    }

    pub fn has_other_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// The threads that are ready, but for the running one.
    pub(super) fn other_ready(&self) -> impl Iterator<Item = &ThreadContext> {
        self.ready.iter().filter_map(|&tid| self.get(tid))
    }

    /// Call it only at the [next turn](Self::next_turn). Unless the thread whose turn it is belongs
    /// to another real process than `here`, it becomes the current one.
    #[inline]
    pub fn next_step(&mut self, here: SpaceId, timers: &mut Timers) -> Step {
        if !self.parked.is_empty() {
            self.plan_retries(timers);
        }
        let tid = self.running.unwrap_or_else(|| self.start_turn());
        let context = self.contexts.get_mut(tid).expect("the thread is live");
        assert!(context.can_run(), "a thread that cannot run has the turn");
        if context.space != here {
            return Step::Switch(context.space);
        }
        if self.current.1 != tid && !core::mem::replace(&mut context.was_switched_out, true) {
            context.counters.involuntary_switches += 1;
        }
        self.current = (context.pid, tid);
        let step = match context.task_work.take().or_else(|| context.take_async_work()) {
            Some(work) => Step::Work(work),
            None if context.call.is_some() => Step::Call,
            None => Step::Return,
        };
        self.steps += u64::from(!context.parking.is_retry_to_come);
        context.parking.is_retry_to_come &= !matches!(step, Step::Return);
        if !context.is_idle() {
            self.disturb();
        }
        step
    }

    fn start_turn(&mut self) -> Tid {
        let choice = self.random.below(self.ready.len() as u64);
        self.calls_left_in_turn = 1 << self.random.below(TURN_LENGTHS);
        *self.running.insert(self.ready.swap_remove(choice as usize))
    }

    /// Keeps the host's processor busy with a call, or with an instruction that costs as much as
    /// `least`. Returns until when.
    #[inline]
    pub fn charge(
        &mut self,
        least: Span,
        call: Option<&Call>,
        now: Instant,
        recorder: &mut Recorder,
    ) -> Instant {
        self.charge_by(call, now, recorder, |pace, subject, tariff, _| {
            pace.charge(least, subject, tariff)
        })
    }

    #[inline]
    pub fn charge_clock_read(
        &mut self,
        call: Option<&Call>,
        now: Instant,
        recorder: &mut Recorder,
    ) -> Instant {
        self.end_idleness();
        self.charge_by(call, now, recorder, CallPricing::charge_clock_read)
    }

    #[inline]
    fn charge_by(
        &mut self,
        call: Option<&Call>,
        now: Instant,
        recorder: &mut Recorder,
        price: impl FnOnce(&mut CallPricing, u64, Tariff, &mut Random) -> Span,
    ) -> Instant {
        let tariff = self.tariff();
        let pace = &mut self.contexts.get_mut(self.current.1).expect("the thread is live").pace;
        let cost = price(pace, call.map_or(0, Call::subject), tariff, &mut self.jitter);
        if pace.take_report() {
            self.report_spinning(call.map(Call::short_number), now, recorder);
        }
        self.calls += u64::from(call.is_some());
        self.busy_until = now + cost;
        self.busy_until
    }

    /// A slowed call holds up every thread that is ready, so all of those must allow it.
    #[inline]
    fn tariff(&mut self) -> Tariff {
        match self.current().may_be_slowed && self.other_ready().all(|other| other.may_be_slowed) {
            true => Tariff::Rising,
            false => Tariff::Fixed,
        }
    }

    #[cold]
    #[inline(never)]
    fn report_spinning(&self, number: Option<u16>, now: Instant, recorder: &mut Recorder) {
        let (Pid(process), Tid(thread)) = self.current;
        recorder.record(now, &Record::Event(Event::Spinning { process, thread, number }));
    }

    /// The current thread, whose turn it is, has made a call. One that spins gets no second.
    pub fn count_against_turn(&mut self) {
        if self.current().pace.is_spinning() {
            self.end_turn();
        } else if !self.ready.is_empty() {
            self.calls_left_in_turn -= 1;
            if self.calls_left_in_turn == 0 {
                self.end_turn();
            }
        }
    }

    /// Lets another thread go first, if any is ready.
    pub fn end_turn(&mut self) {
        if !self.ready.is_empty()
            && let Some(tid) = self.running.take()
        {
            self.start_turn();
            self.ready.push(tid);
        }
    }

    /// Ends the current thread's turn, unless its last call has done so: the turn would come back.
    pub fn give_way(&mut self) {
        if self.running == Some(self.tid()) {
            self.end_turn();
        }
    }

    /// Has a blocked thread try its call again. Harmless for any other thread.
    pub fn wake(&mut self, tid: Tid) {
        self.change(tid, |context| context.is_blocked = false);
    }

    /// The same at a later time.
    pub fn wake_at(tid: Tid, at: Instant, timers: &mut Timers) -> TimerId {
        timers.arm(at, |kernel, tid| kernel.scheduler.wake(Tid(tid as u32)), tid.0.into())
    }

    pub fn set_suspended(&mut self, tid: Tid, is_suspended: bool) {
        self.change(tid, |context| {
            if is_suspended && !context.is_suspended {
                context.leave_processor();
                context.undo_half_update();
            }
            context.is_suspended = is_suspended;
        });
    }

    /// Has a thread run `task_work` next, even if it is blocked, suspended or stalled.
    pub fn divert(&mut self, tid: Tid, task_work: impl FnOnce(&mut Kernel) + 'static) {
        self.change(tid, |context| {
            context.task_work = Some(Box::new(task_work));
            (context.is_blocked, context.is_suspended) = (false, false);
            context.is_working = false;
            context.end_stall();
        });
    }

    /// Withdraws all that a thread has registered for by blocking.
    pub fn stop_waiting(&mut self, tid: Tid, timers: &mut Timers, waits: &mut Waits) {
        let Some(context) = self.get_mut(tid) else { return };
        if let Some(timer) = context.wait.timer.take() {
            timers.cancel(timer);
        }
        for (channel, _) in context.wait.channels.drain(..) {
            waits.unwatch(channel, Watcher::Thread(tid));
        }
    }

    /// Changes a thread, and moves it in or out of the run queue to match.
    pub(super) fn change(&mut self, tid: Tid, change: impl FnOnce(&mut ThreadContext)) {
        let Some(context) = self.get_mut(tid) else { return };
        let could_run = context.can_run();
        change(context);
        match (could_run, context.can_run()) {
            (false, true) => self.ready.push(tid),
            (true, false) => self.withdraw(tid),
            _ => {}
        }
    }

    pub fn check_invariants(&self, waits: &Waits) {
        let mut queued: Vec<Tid> = self.ready.iter().copied().chain(self.running).collect();
        queued.sort();
        let runnable = self.threads().filter(|(_, it)| it.can_run()).map(|(tid, _)| tid);
        assert_eq!(queued, Vec::from_iter(runnable), "the run queue holds those that can run");
        for (tid, context) in self.threads() {
            let is_registered = |&(channel, _): &_| waits.is_waiting(channel, tid);
            assert!(context.wait.channels.iter().all(is_registered), "{tid:?} would not be woken");
            let is_in_call = context.call.is_some();
            assert!(is_in_call || context.held_files().count() == 0, "{tid:?} holds files");
            assert!(is_in_call || context.is_parked() || !context.is_blocked, "{tid:?} is stuck");
        }
        let waiting = waits.all_watchers().filter(|it| matches!(it, Watcher::Thread(_)));
        let channels =
            self.threads().flat_map(|(tid, it)| it.wait.channels.iter().map(move |it| (tid, it.0)));
        assert_eq!(waiting.count(), BTreeSet::from_iter(channels).len(), "a wait is left over");
    }

    fn withdraw(&mut self, tid: Tid) {
        if self.running.take_if(|running| *running == tid).is_none() {
            let place = self.ready.iter().position(|&ready| ready == tid);
            self.ready.remove(place.expect("a thread that could run was ready"));
        }
    }
}
