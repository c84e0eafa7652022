//! Settles what a run's own trace can't show, by a *control*: the same seed with one thing changed.
//!
//! A launcher whose daemon gave up makes the same calls as a step whose job is done. A wrapper that
//! passes on its server's status makes the same calls as one that passes on its cleanup's. But runs
//! are deterministic, so we can see what either would have done otherwise.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tidelock_engine::Error::{Guest, Machine};
use tidelock_protocol::record::{Call, Event, Hold, Record, Returned, State, Status};
use tidelock_protocol::world::World;
use tidelock_protocol::world::lifecycle::{GRACE_AFTER_DISK_ERROR, daemons_needed};
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_trace::summary::End;
use tidelock_trace::{Cursor, Draft, HostSummary, Manifest};

use crate::cause::{Cause, Causes, Failed, Way};
use crate::{Error, Result};

/// No more than this many wrappers of a run get a control.
const MAX_WRAPPERS: usize = 4;
/// A job that does the same work with and without faults takes the same time, to within this.
const JITTER: Span = Span::from_millis(100);
/// Where a manifest's settings have the [`Launchers`].
const LAUNCHERS: &str = "launchers";

/// Runs the world in a table, and keeps only its events.
pub type Simulate<'a> = dyn FnMut(&[u8]) -> Result<Draft> + 'a;
/// The same, but it keeps the calls too.
pub type SimulateInFull<'a> = dyn Fn(&[u8]) -> Result<Draft> + 'a;

/// A guest may do in a control what it never came to in the run, and be too much for the machine.
/// No other control may stand in then: a faster machine would have had this one's answer.
pub fn blame_control(mut error: Error) -> Error {
    if let Error::Engine(Guest(text) | Machine(text)) = &mut error {
        text.push_str("\nThat was in a control: the seed, run again with one thing changed.");
    }
    error
}

/// The processes, by their host's number and their place in its plan, that a control has shown to
/// leave daemons, and from when how many. A host that is replayed alone must be told of them.
#[derive(Default)]
pub struct Launchers(BTreeMap<(u32, u32), Vec<(Instant, u32)>>);

impl Launchers {
    pub fn of(manifest: &Manifest) -> Self {
        let listed = manifest.settings.get(LAUNCHERS).cloned();
        let listed = listed.and_then(|it| serde_json::from_value::<Vec<_>>(it).ok());
        Self(listed.into_iter().flatten().collect())
    }

    pub fn add_to(&self, settings: &mut serde_json::Value) {
        if !self.0.is_empty() {
            settings[LAUNCHERS] = serde_json::json!(Vec::from_iter(&self.0));
        }
    }

    /// Puts them into the plans of `table`.
    pub fn mark(&self, table: &mut Vec<u8>) {
        if !self.0.is_empty() {
            *table = world_in(table).with_plans(|host, plan| {
                for (place, process) in (0..).zip(&mut plan.processes) {
                    process.lifecycle.daemons =
                        self.0.get(&(host.0, place)).cloned().unwrap_or_default();
                }
            });
        }
    }

    /// Adds those that a run which `ended` then has left short of a daemon, and takes a number back where it
    /// has held a process down wrongly. If anything changes, the run must begin again.
    pub fn find_more(
        &mut self,
        world: World<'_>,
        hosts: &[HostSummary],
        ended: Instant,
        simulate: &mut Simulate<'_>,
    ) -> Result<bool> {
        let (mut doubts, known) = (Vec::new(), self.0.clone());
        for (host, summary) in world.hosts().zip(hosts) {
            for start in &summary.processes {
                let doubt = |&(at, left)| (host, start, at, Doubt::Lost { left });
                doubts.extend(start.doubtful_daemons.iter().map(doubt));
            }
        }
        for (&(host, place), daemons) in &known {
            let summary = &hosts[host as usize];
            for &(at, state) in summary.states.get(&place).into_iter().flatten() {
                // A number was found for another time, and perhaps in a run that has been abandoned.
                if state == State::HeldDown(Hold::Disk)
                    && daemons.iter().all(|it| it.0 != at)
                    && let needed @ 1.. = daemons_needed(daemons, at)
                    && let Some(start) =
                        summary.processes.iter().rfind(|it| it.planned == place && it.started < at)
                {
                    doubts.push((HostId(host), start, at, Doubt::HeldDown { needed }));
                }
            }
        }
        doubts.sort_by_key(|&(_, _, at, _)| at);
        // Most controls need no longer than the run took, and its stop time may be far later.
        for stop_time in BTreeSet::from([ended, world.stop_time()]) {
            if !doubts.is_empty() {
                let control = simulate(&world.without_faults(stop_time))?;
                doubts.retain(|&(host, start, at, doubt)| {
                    let (key, took) = ((host.0, start.planned), at - start.started);
                    let answer = daemons_after(&control.hosts[host.index()], start.planned, took);
                    let needed_now = self.0.get(&key).map_or(0, |it| daemons_needed(it, at));
                    match (doubt, answer) {
                        (Doubt::Lost { left }, Some(more)) if more > left && needed_now <= left => {
                            self.set(key, at, left + 1);
                        }
                        // The next run says how many were left, and that is then asked about.
                        (Doubt::HeldDown { needed }, Some(fewer)) if fewer < needed => {
                            self.set(key, at, 0);
                        }
                        _ => {}
                    }
                    answer.is_none()
                });
            }
        }
        Ok(self.0 != known)
    }

    fn set(&mut self, key: (u32, u32), from: Instant, needed: u32) {
        let daemons = self.0.entry(key).or_default();
        daemons.retain(|it| it.0 != from);
        daemons.insert(daemons.partition_point(|it| it.0 < from), (from, needed));
    }
}

/// What a launcher's run may have got wrong, after an error of the disk.
#[derive(Clone, Copy)]
enum Doubt {
    /// It went on with so many daemons.
    Lost { left: u32 },
    /// It was to start again, perhaps for having fewer daemons than these.
    HeldDown { needed: u32 },
}

/// How many daemons the process at `place` leaves that are still there after the time that it `took`
/// with faults. Nobody knows yet if it has not ended.
fn daemons_after(control: &HostSummary, place: u32, took: Span) -> Option<u32> {
    let last = control.processes.iter().rfind(|it| it.planned == place)?;
    last.end.as_ref().filter(|end| end.status != Status::Running)?;
    let by_then = last.daemons.iter().rfind(|it| it.0 <= last.started + took + JITTER);
    Some(by_then.or(last.daemons.first()).map_or(0, |it| it.1))
}

/// When the faults began whose errors may excuse an end `at` that time.
fn troubles_began(summary: &HostSummary, at: Instant) -> Instant {
    let mut faults = summary.faults_in_force.iter();
    let first = faults.find(|it| it.start <= at && at <= it.end.min(at) + GRACE_AFTER_DISK_ERROR);
    first.map_or(Instant::ZERO, |it| it.start)
}

/// What a host does, as far as masked frames leave that alone if they are only copied.
#[derive(PartialEq)]
enum Deed {
    Call { thread: u32, number: u16, result: Returned },
    Text { hash: u64 },
}

fn next_deed(records: &mut Cursor<'_>) -> Result<Option<Deed>> {
    while let Some(entry) = records.read()? {
        match entry.record {
            Record::Call(Call { thread, number, result, .. }) => {
                return Ok(Some(Deed::Call { thread, number, result }));
            }
            Record::Event(Event::Text { hash }) => return Ok(Some(Deed::Text { hash })),
            _ => {}
        }
    }
    Ok(None)
}

fn world_in(table: &[u8]) -> World<'_> {
    World::new(table).expect("the builder wrote it")
}

/// Finds out whether wrappers failed for their descendants' defects, and whether those answered the disk.
pub struct Wrappers<'a> {
    world: World<'a>,
    simulate: &'a mut Simulate<'a>,
    simulate_in_full: &'a SimulateInFull<'a>,
    controls: usize,
    /// By host, place in its plan, program and report.
    comes_anyway: BTreeMap<(HostId, Option<u32>, String, String), bool>,
    /// The latest host's controls, by when its disk becomes sound. Each has its stop time.
    sound: BTreeMap<(HostId, Instant), (Instant, HostSummary)>,
    /// Whether one that was to last for others too has given no result.
    has_overreached: bool,
    masked: Option<Draft>,
    /// The run, and that control, with their calls.
    in_full: Option<[Draft; 2]>,
}

/// A process that has failed, and one of its failed descendants.
#[derive(Clone, Copy)]
pub struct Wrapper<'a> {
    pub id: u32,
    pub end: &'a End,
    pub cause: &'a Cause,
    /// The place of that descendant among them. A control is the same up to there.
    pub place: usize,
}

impl<'a> Wrappers<'a> {
    pub fn new(
        world: World<'a>,
        simulate: &'a mut Simulate<'a>,
        simulate_in_full: &'a SimulateInFull<'a>,
    ) -> Self {
        Self {
            world,
            simulate,
            simulate_in_full,
            controls: 0,
            comes_anyway: BTreeMap::new(),
            sound: BTreeMap::new(),
            has_overreached: false,
            masked: None,
            in_full: None,
        }
    }

    /// The host's causes, less the reports that were only copied from files. In the control those are altered as they
    /// are read, while one that is made anew is not. That shows nothing if the host has then taken another course.
    pub fn without_copies(
        &mut self,
        host: HostId,
        summary: &HostSummary,
    ) -> Result<Option<Causes>> {
        let control = match &mut self.masked {
            Some(control) => control,
            none => none.insert((self.simulate)(
                &self.world.with_plans(|_, plan| plan.masks_frames = true),
            )?),
        };
        let other = &control.hosts[host.index()];
        if other.counts.syscalls != summary.counts.syscalls || other.processes != summary.processes
        {
            return Ok(None);
        }
        let streams = control.streams()?;
        Causes::read(streams.records(host, self.world.name(host)), &self.world.plan(host)).map(Some)
    }

    /// Whether the host makes the same calls and says the same with masked frames, as it does if they are only copied.
    /// A program that acts on such data may skip its defect, and write something else of the same length.
    pub fn ignores_masks(&mut self, host: HostId) -> Result<bool> {
        let simulate = |masks_frames| {
            (self.simulate_in_full)(&self.world.with_plans(|_, plan| {
                (plan.masks_frames, plan.hashes_texts) = (masks_frames, true);
            }))
        };
        let [plain, masked] = match &mut self.in_full {
            Some(both) => both,
            none => none.insert([simulate(false)?, simulate(true)?]),
        };
        let streams = [plain.streams()?, masked.streams()?];
        let [mut plain, mut masked] =
            streams.each_ref().map(|it| it.records(host, self.world.name(host)));
        loop {
            let deed = next_deed(&mut plain)?;
            let is_same = deed == next_deed(&mut masked)?;
            if !is_same || deed.is_none() {
                return Ok(is_same);
            }
        }
    }

    /// Whether a `report` that followed an error of the disk, `at` that time, also comes without any.
    pub fn comes_anyway(
        &mut self,
        (host, summary): (HostId, &HostSummary),
        at: Instant,
        cause: &Cause,
        report: &str,
    ) -> Result<bool> {
        let key = (host, cause.planned, cause.program.clone(), report.into());
        if let Some(&known) = self.comes_anyway.get(&key) {
            return Ok(known);
        }
        let since = troubles_began(summary, at);
        let control =
            (self.simulate)(&self.world.with_sound_disk(host, since, self.world.stop_time()))?;
        let streams = control.streams()?;
        let records = streams.records(host, self.world.name(host));
        let causes = Causes::read(records, &self.world.plan(host))?;
        let comes = causes.all().any(|(_, ended, it)| {
            ended >= since
                && (&it.program, it.planned) == (&cause.program, cause.planned)
                && it.owns_up_to(report)
        });
        Ok(*self.comes_anyway.entry(key).or_insert(comes))
    }

    /// The same host with no error of the disk, for at least as long as a process that gave up `at` that
    /// time may take to end anyway. The first to give up for a fault gets a control of its own, which is
    /// short. A later one lasts for others of `all` that are in doubt too, up to about twice as long after
    /// the fault: it may be costly to go on, or give no result.
    pub fn with_sound_disk(
        &mut self,
        (host, summary): (HostId, &HostSummary),
        at: Instant,
        all: &[Instant],
    ) -> Result<&HostSummary> {
        let since = troubles_began(summary, at);
        let end_for = |at| self.world.stop_time().min(at + GRACE_AFTER_DISK_ERROR);
        self.sound.retain(|&(other, _), _| other == host);
        let stop_time = match self.sound.get(&(host, since)) {
            None => Some(end_for(at)),
            Some(&(lasted, _)) if lasted >= end_for(at) => None,
            Some(_) if self.has_overreached => Some(end_for(at)),
            Some(_) => {
                let limit = at + (at - since) + GRACE_AFTER_DISK_ERROR;
                let alike = all.iter().filter(|&&it| it <= limit);
                let alike = alike.filter(|&&it| troubles_began(summary, it) == since);
                Some(end_for(alike.copied().fold(at, Instant::max)))
            }
        };
        if let Some(stop_time) = stop_time {
            let table = self.world.with_sound_disk(host, since, stop_time);
            let control = match (self.simulate)(&table) {
                // The shorter one has all that this process needs, so a faster machine has the same answer.
                Err(Error::Engine(Guest(_) | Machine(_))) if stop_time > end_for(at) => {
                    self.has_overreached = true;
                    return self.with_sound_disk((host, summary), at, all);
                }
                result => result?,
            };
            self.sound.insert((host, since), (stop_time, control.hosts[host.index()].clone()));
        }
        Ok(&self.sound[&(host, since)].1)
    }

    /// Whether the wrapper is known to fail for that descendant, and for nothing else that has failed.
    pub fn heeds(&mut self, host: HostId, wrapper: Wrapper<'_>) -> Result<bool> {
        if self.controls == MAX_WRAPPERS {
            return Ok(false);
        }
        self.controls += 1;
        let Wrapper { cause, place, .. } = wrapper;
        let (defect, later) = (&*cause.failed[place], &cause.failed[place + 1..]);
        // One that has become another program has got past where it failed.
        let fails = |control: &Cause| {
            control.program == cause.program
                && (matches!(control.status, Status::Exited(1..)) || control.status == cause.status)
        };
        let mut control = self.force(host, wrapper, &[defect])?;
        // A command that fails only in the control can't have been the reason.
        let after =
            control.iter().filter(|it| fails(it)).flat_map(|it| it.failed.iter().skip(place));
        let mut others = after.filter(|it| !defect.ancestors.contains(&it.id)).cloned();
        if let Some(new) = others.find(|new| later.iter().all(|it| it.way != new.way)) {
            control = self.force(host, wrapper, &[defect, &new])?;
        }
        let Some(control) = control.filter(|it| !fails(it)) else { return Ok(false) };
        // A later failure that is gone as well, if only by a shift in time, may have been the reason.
        let recurs = |way: &Way| control.failed.iter().skip(place).any(|it| it.way == *way);
        let gone = later.iter().filter(|it| !defect.ancestors.contains(&it.id) && !recurs(&it.way));
        Ok(match Vec::from_iter(gone)[..] {
            [] => true,
            [other] => self.force(host, wrapper, &[other])?.is_some_and(|control| {
                let others = cause.failed.iter().filter(|it| !Rc::ptr_eq(it, other));
                fails(&control)
                    && others.map(|it| &it.way).eq(control.failed.iter().map(|it| &it.way))
            }),
            _ => false,
        })
    }

    /// How the wrapper ends if these descendants succeed.
    fn force(
        &mut self,
        host: HostId,
        wrapper: Wrapper<'_>,
        forced: &[&Failed],
    ) -> Result<Option<Cause>> {
        let control = (self.simulate)(&self.world.with_plans(|other, plan| {
            if other == host {
                plan.forced_successes = forced.iter().map(|it| (it.id, it.at)).collect();
            }
        }))?;
        let streams = control.streams()?;
        let records = streams.records(host, self.world.name(host));
        Causes::follow(records, &self.world.plan(host), wrapper.id, forced[0].at)
    }
}
