//! `execution: auto`: a host is counted from the point at which one of its processes has done `WORK_LIMIT` units
//! of work within one [`WORK_PERIOD`] of virtual time, without moving new data. That is a *stretch*. [Printing](is_printing)
//! doesn't end one. A [`Doubling`] is counted sooner, and so are a long [step](super::stretch) that its thread times,
//! [`MAX_PARKINGS`] and a process that sets a timer on CPU time. Only the host's past decides.
//!
//! Native code counts nothing, so the work is known only while the process is *metered*: it then runs from
//! translations, which no guest can tell. Real time decides when that begins, and never the result:
//!
//! - The watchdog's ticks give the most work that any processor could have done natively. Each stands for all the
//!   time since the one before, even if it lands in the shim or in Linux. Once that is
//!   `SUSPICIOUS_WORK`, the rest of the stretch is metered.
//! - If the two together stay below the limit, so did the true work, and there is nothing to do.
//! - Otherwise the engine runs the host again alone, to measure the part that went unmetered. That needs its packets,
//!   and a call since metering began, to mark the place. The count is then exact.
//! - Failing that, the attempt begins again, with the host metered from the start of that period.
//! - To spare a large run that, a host that has had a long stretch meters each [restart](super::restarts) of its services.
//!
//! A screen [runs code in place](crate::Platform::runs_code_in_place), and meters no stretch. It begins again when
//! one has lasted as long as ordinary code takes to reach the limit.

use syscalls::Sysno;
use tidelock_protocol::HostId;
use tidelock_protocol::counted::{
    Execution, MAX_WORK_A_NANOSECOND, Metering, Onset, WORK_PERIOD, WorkQuestion, start_of_period,
};
use tidelock_protocol::record::{Event, Record};
use tidelock_protocol::world::World;

use super::Next;
use super::doubling::Doubling;
use super::exposure::Exposure;
use super::stretch::Stretch;
use super::unfinished::LONG_COMPUTATION;
use crate::file::Output;
use crate::id_map::IdMap;
use crate::memory;
use crate::platform::Registers;
use crate::prelude::*;
use crate::process::backtrace;
use crate::schedule::Call;

/// Catching so many native cycles takes about a second of real time, so they too have a host counted if they come
/// within one [`PARKING_PERIOD`].
const MAX_PARKINGS: u32 = 64;
const PARKING_PERIOD: Span = Span::from_millis(250);
/// So many frames name the loop.
const FRAMES: usize = 3;

/// It outlasts a power cut.
pub struct Meter {
    phase: Phase,
    /// Only those that have had a tick or have been metered, so which are here depends on real time.
    pub(super) stretches: IdMap<SpaceId, Stretch>,
    /// The latest period in which a thread was parked, and how often that was.
    parkings: (Instant, u32),
    doubling: Option<Doubling>,
    /// The thread that was timing its work when the host came to be counted, until its next call.
    calibrating: Option<Tid>,
    /// The ticks have bounded all work before this period, in which the host was restored. Else no snapshot is saved.
    trusted_until: Instant,
    pub(super) exposure: Exposure,
    /// The origins that are planned as `native`, and have a process with a timer on CPU time. They have become `auto`.
    timed_origins: BTreeSet<u32>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Native,
    /// Some process may have to be metered.
    Metering,
    Counted,
}

impl Meter {
    pub fn new(metering: Metering) -> Self {
        let phase = if is_planned(metering) { Phase::Metering } else { Phase::Native };
        Self {
            phase,
            stretches: IdMap::default(),
            parkings: Default::default(),
            doubling: None,
            calibrating: None,
            trusted_until: Instant::ZERO,
            exposure: Exposure::default(),
            timed_origins: BTreeSet::new(),
        }
    }

    /// Threads' numbers may be given out again.
    pub fn after_power_cut(self) -> Self {
        Self { doubling: None, calibrating: None, ..self }
    }

    /// Whether a thread must pass [`Kernel::heed_meter`] before it runs.
    #[inline]
    pub(super) fn is_active(&self) -> bool {
        self.phase != Phase::Native
    }

    /// The same for a thread that has already been running.
    #[inline]
    pub(super) fn is_metering(&self) -> bool {
        self.phase == Phase::Metering
    }

    pub(super) fn begin_metering(&mut self) {
        if self.phase == Phase::Native {
            self.phase = Phase::Metering;
        }
    }

    pub(super) fn work_for(&self, question: WorkQuestion) -> u64 {
        self.stretches
            .get(SpaceId(question.space))
            .map_or(0, |stretch| stretch.work_in(question.since))
    }

    /// The process in `space` has moved new data or has ended.
    #[inline]
    pub(super) fn end_stretch(&mut self, space: SpaceId) {
        if !self.stretches.is_empty() {
            self.stretches.remove(space);
        }
    }
}

/// Whether `call` writes to stdout or stderr, by any descriptor. A loop that waits may say so as often as it likes.
#[inline]
pub(super) fn is_printing(kernel: &mut Kernel, call: &Call) -> bool {
    let fd = Fd(call.arguments[0] as i32);
    let mut is_output = || {
        let file = kernel.process().descriptors.get(fd).map(|entry| entry.file);
        file.is_ok_and(|file| kernel.files[file].is::<Output>())
    };
    (call.number == Sysno::write as u64 || call.number == Sysno::writev as u64)
        && (matches!(fd.0, 1 | 2) || is_output())
}

fn is_planned(metering: Metering) -> bool {
    matches!(metering, Metering::From(_) | Metering::OnlyFrom(_) | Metering::Known(Some(_)))
}

impl Kernel {
    /// The host has been restored as it was `at` that time, in a run of this `world`. Returns its id.
    ///
    /// Work that went unmetered can't be counted afterwards, and what was metered has earned no ticks. So metering
    /// that has begun goes on, and any other begins no sooner than with the next period.
    pub fn resume(&mut self, world: World<'static>, at: Instant) -> HostId {
        let before = self.plan.metering;
        self.adopt(world);
        self.meter.exposure.forget_clock();
        self.meter.trusted_until = start_of_period(at, WORK_PERIOD);
        self.plan.metering = match (before, self.plan.metering) {
            (Metering::From(start), _) if start < at => before,
            (_, Metering::From(start)) => Metering::From(start.max(at)),
            (_, wanted) => wanted,
        };
        if is_planned(self.plan.metering) {
            self.meter.begin_metering();
        }
        self.host
    }

    /// What the scenario says for `pid` or for its ancestor, unless a timer on CPU time has overruled that.
    pub(super) fn setting_of(&self, pid: Pid) -> Execution {
        let origin = self.tasks.process(pid).expect("a process with a thread is live").origin;
        match self.plan.processes[origin as usize].execution {
            Execution::Native if self.meter.timed_origins.contains(&origin) => Execution::Auto,
            execution => execution,
        }
    }

    pub(super) fn execution(&self) -> Execution {
        match self.setting_of(self.pid()) {
            Execution::Auto if self.meter.phase == Phase::Counted => Execution::Counted,
            execution => execution,
        }
    }

    pub(super) fn period(&self) -> Instant {
        start_of_period(self.now, WORK_PERIOD)
    }

    #[inline]
    fn stretch(&mut self) -> &mut Stretch {
        let (since, is_timed) = (self.period(), self.context().pace.is_timing_a_step());
        let stretch = self.meter.stretches.get_or_default(self.spaces.here());
        stretch.advance(since, self.now, is_timed);
        stretch
    }

    /// The onset that an earlier run has shown, if the clock has come to it.
    fn known_onset(&self) -> Option<Onset> {
        let Metering::Known(onset) = self.plan.metering else { return None };
        onset.filter(|onset| onset.at == self.now)
    }

    /// Whether all the work that decides is being metered.
    fn is_count_exact(&self) -> bool {
        let (period, stretch) = (self.period(), self.meter.stretches.get(self.spaces.here()));
        matches!(self.plan.metering, Metering::From(start) | Metering::OnlyFrom(start) if start <= period)
            || self.known_onset().is_some()
            || stretch.is_some_and(|stretch| stretch.is_measured_in(period))
    }

    /// Whether what the running thread does up to its next call belongs to a stretch.
    pub(super) fn is_in_stretch(&self) -> bool {
        self.execution() == Execution::Auto
    }

    /// Whether the running thread is to be metered.
    pub fn is_metered(&mut self) -> bool {
        self.meter.is_metering()
            && (self.is_count_exact()
                || self.doubling().is_some()
                || self.stretch().is_suspicious())
            && self.is_in_stretch()
    }

    fn doubling(&mut self) -> Option<&mut Doubling> {
        let tid = self.tid();
        self.meter.doubling.as_mut().filter(|doubling| doubling.tid == tid)
    }

    /// The running thread reads the clock, with this stack pointer.
    #[inline]
    pub(super) fn note_clock_read(&mut self, rsp: u64) {
        let reads = self.context().pace.count_read_in_row(rsp);
        if self.context().pace.is_timing_a_step() {
            let (tid, platform) = (self.tid(), self.platform);
            self.meter.exposure.begin_timed_step(tid, || platform.real_cpu_time());
        }
        if let Some(doubling) = Doubling::begin(self.tid(), reads)
            && self.doubling().is_none()
            && !self.runs_generated_code_in_place()
            && self.execution() == Execution::Auto
            && !matches!(self.plan.metering, Metering::Known(_))
        {
            (self.meter.doubling, self.meter.phase) = (Some(doubling), Phase::Metering);
        }
    }

    /// The current thread is about to run. Returns whether it has been doubling its work.
    fn follow_doubling(&mut self) -> bool {
        let reads = self.context().pace.reads_in_row();
        if self.doubling().is_some_and(|doubling| !doubling.go_on(reads)) {
            self.meter.doubling = None;
        }
        self.doubling().is_some_and(|doubling| doubling.is_proved())
    }

    /// The running thread is to be parked. Real time has decided how many turns of its cycle it has made, so its
    /// stretch is forgotten, and the parking counts in its place.
    pub(super) fn meter_parking(&mut self) {
        let (tid, period) = (self.tid(), start_of_period(self.now, PARKING_PERIOD));
        self.meter.doubling.take_if(|doubling| doubling.tid == tid);
        self.meter.end_stretch(self.spaces.here());
        if self.is_in_stretch() && !self.has_parked_too_often() {
            let (since, parkings) = self.meter.parkings;
            self.meter.parkings = (period, if since == period { parkings + 1 } else { 1 });
        }
        if self.has_parked_too_often() {
            self.meter.begin_metering();
        }
    }

    fn has_parked_too_often(&self) -> bool {
        self.meter.parkings.1 == MAX_PARKINGS
    }

    /// The running thread's process has had so many more `ticks`, each of which stands for this much real time.
    /// They cover all its time until now. Returns whether the thread is to be metered for that reason.
    pub fn suspect(&mut self, ticks: u32, tick: Span) -> bool {
        let is_excused = matches!(self.plan.metering, Metering::OnlyFrom(_));
        if is_excused || self.is_count_exact() || !self.is_in_stretch() {
            return false;
        }
        if self.platform.runs_code_in_place() {
            if self.stretch().add_time_in_place(tick * u64::from(ticks)) {
                self.platform.begin_again_metered(self.period());
            }
            return false;
        }
        self.stretch().add_ticks(ticks, tick.as_nanos() * MAX_WORK_A_NANOSECOND);
        self.note_exposure();
        let is_suspicious = self.stretch().is_suspicious();
        if is_suspicious {
            self.meter.phase = Phase::Metering;
            self.add_metered_work(0);
        }
        // A debugger comes first, since metering would lift the guards of its watchpoints.
        is_suspicious && !self.is_watched()
    }

    #[inline]
    fn note_exposure(&mut self) {
        let (period, work) = self.stretch().most_work();
        self.meter.exposure.note_stretch(period, work);
    }

    /// Some process has had unseen time that [could hide a limit](Self::could_hide_limit). Doesn't return if that could have
    /// had the host counted.
    pub fn distrust_ticks(&self) {
        let since = self.meter.trusted_until;
        if self.plan.processes.iter().any(|process| process.execution == Execution::Auto)
            && !self.platform.runs_code_in_place()
            && !matches!(self.plan.metering, Metering::Known(_) | Metering::OnlyFrom(_))
            && !matches!(self.plan.metering, Metering::From(start) if start <= since)
        {
            self.platform.begin_again_metered(since);
        }
    }

    /// The running thread has been metered for so many `units`.
    pub fn add_metered_work(&mut self, units: u64) {
        if self.doubling().is_some_and(|doubling| !doubling.add_work(units)) {
            self.meter.doubling = None;
        }
        let stretch = self.stretch();
        stretch.add_metered(units);
        if stretch.may_be_near_limit() {
            self.settle_count();
        }
        self.note_exposure();
    }

    /// The running thread's stretch may be near its limit.
    #[cold]
    fn settle_count(&mut self) {
        if !self.is_count_exact() && !matches!(self.plan.metering, Metering::Known(_)) {
            let (platform, SpaceId(space), since) =
                (self.platform, self.spaces.here(), self.period());
            self.stretch().measure_beginning(|until| {
                platform.measure_work(WorkQuestion { space, since, until })
            });
        }
        if self.stretch().may_be_at_limit() {
            self.require_exact_count();
        }
    }

    /// Doesn't return if the count may decide something, and isn't exact.
    fn require_exact_count(&self) {
        if !self.is_count_exact() && !matches!(self.plan.metering, Metering::Known(_)) {
            self.platform.begin_again_metered(self.period());
        }
    }

    /// Whether the running thread, which is metered, must be parked or else [pass the limit](Self::pass_limit).
    pub fn is_at_limit(&mut self) -> bool {
        match self.known_onset() {
            Some(onset) => {
                onset.thread == self.tid().0 && self.stretch().work_of_step() >= onset.work
            }
            None if self.is_count_exact() => self.stretch().is_at_limit(),
            None => self.stretch().may_be_near_limit(),
        }
    }

    /// Returns whether the host is to be counted. If not, the running thread goes on as it was.
    pub fn pass_limit(&mut self) -> bool {
        self.require_exact_count();
        let is_exact = self.is_count_exact();
        if !is_exact {
            self.meter.end_stretch(self.spaces.here());
        }
        is_exact
    }

    /// The running thread has passed the limit between two calls.
    pub(super) fn interrupt_at_limit(&mut self, registers: &Registers) {
        self.context().interrupt(registers);
        self.user.begin_call(Default::default());
        self.scheduler.end_idleness();
        let work = self.stretch().work_of_step();
        self.begin_counting(work);
    }

    /// `work` is that of the [`Onset`].
    fn begin_counting(&mut self, work: u64) {
        let is_calibrating = self.context().pace.is_timing_itself();
        self.meter.calibrating = is_calibrating.then_some(self.tid());
        if !self.has_parked_too_often() {
            self.context().pace.computed = LONG_COMPUTATION;
        }
        let frames = backtrace::capture(self);
        self.count_from_here(work, &String::from_iter(frames.split_inclusive('\n').take(FRAMES)));
    }

    /// The running thread has set a timer on the CPU time of `pid`, which native work never takes. So even
    /// `execution: native` gives way.
    pub(super) fn count_for_cpu_timer(&mut self, pid: Pid) {
        let Some(process) = self.tasks.process(pid).filter(|process| process.is_alive()) else {
            return;
        };
        if self.setting_of(pid) == Execution::Native {
            self.meter.timed_origins.insert(process.origin);
        }
        if self.setting_of(pid) == Execution::Auto && self.meter.phase != Phase::Counted {
            self.count_from_here(0, "");
        }
    }

    fn count_from_here(&mut self, work: u64, backtrace: &str) {
        let (Pid(process), Tid(thread)) = (self.pid(), self.tid());
        (self.meter.phase, self.meter.doubling) = (Phase::Counted, None);
        self.meter.stretches = IdMap::default();
        let event = Event::Counted { process, thread, work, backtrace };
        self.recorder.record(self.now, &Record::Event(event));
    }

    /// Whether [`Self::heed_meter`] would only have the running thread go on metered.
    #[inline]
    pub(super) fn stays_metered(&mut self) -> bool {
        let is_plain = self.meter.doubling.is_none()
            && !self.has_parked_too_often()
            && !matches!(self.plan.metering, Metering::Known(_))
            && self.is_in_stretch()
            && !self.is_watched();
        let is_exact = self.is_count_exact();
        let stretch = self.stretch();
        is_plain && (is_exact || stretch.is_suspicious()) && !stretch.may_be_near_limit()
    }

    /// The current thread is about to run its own code. Returns how, unless that is as usual.
    #[cold]
    pub(super) fn heed_meter(&mut self) -> Option<Next> {
        if self.follow_doubling() || self.has_parked_too_often() && self.is_in_stretch() {
            self.begin_counting(0);
        } else if self.is_metered() && self.is_at_limit() && self.pass_limit() {
            let work = self.stretch().work_of_step();
            self.begin_counting(work);
        }
        if self.is_counted() && !self.spaces.memory_here().is_counted {
            self.show_breakpoints(self.spaces.here(), false);
            memory::count_running_program(self);
        }
        if self.is_metered() {
            return self.run_metered();
        }
        if self.meter.is_metering() && !is_planned(self.plan.metering) {
            let since = self.period();
            if self.meter.doubling.is_none()
                && !self.has_parked_too_often()
                && !self.meter.stretches.iter().any(|(_, stretch)| stretch.is_suspicious_in(since))
            {
                self.meter.phase = Phase::Native;
            }
        }
        None
    }

    /// `None` if a debugger comes first. It gives way where the count must be that of a run without it.
    pub(super) fn run_metered(&mut self) -> Option<Next> {
        if self.known_onset().is_some() {
            self.show_breakpoints(self.spaces.here(), false);
            memory::send_calls_direct(self);
        } else if self.is_watched() {
            return None;
        }
        Some(Next::Meter)
    }

    /// A loop that times itself has seen its work take no time, and may have set itself billions of `pause`s to
    /// make up for that. Those are got through quickly.
    pub(super) fn hastens_pauses(&self) -> bool {
        let calibrating = self.meter.calibrating.and_then(|tid| self.scheduler.get(tid));
        calibrating.is_some_and(|context| context.space() == self.spaces.here())
    }

    /// The running thread, which is counted, makes a call.
    pub(super) fn end_calibration(&mut self) {
        let tid = self.tid();
        self.meter.calibrating.take_if(|calibrating| *calibrating == tid);
    }
}
