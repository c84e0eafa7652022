//! One host of a stored run, without the others. A host is a function of the packets that reach
//! it, so once those are captured it can be run again for no more than its own cost.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, OnceLock, PoisonError};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tidelock_engine::{
    Attempted, HostSnapshot, Listener, Observers, SingleHost, SnapshotCache, Snapshots, TurnEnd,
};
use tidelock_inputs::{Calls, Inputs, Source};
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_trace::{Digest, HostHasher, Manifest, PastCheck, Publication, Run, Settings, Writer};

use crate::arrivals::{Arrivals, Capture, cache_key};
use crate::checks::unread::make_whole;
use crate::costs::stats_of;
use crate::metering::with_findings;
use crate::repeat::{Repeat, Rung};
use crate::{
    Attempt, Error, Options, PackMode, Recipe, Result, WarmState, check_processor, recipe,
    snapshot_cache, version, work_cache,
};

/// How far the host goes between two calls of a watcher.
const STRIDE: Span = Span::from_millis(250);

/// Is told the virtual time now and then, and may interrupt.
type Watch<'a> = dyn FnMut(Instant) -> ControlFlow<()> + 'a;

/// A stored run, and files that are still what it saw.
pub struct Original {
    pub recipe: Recipe,
    pub source: Source,
    pub kept: Kept,
}

pub enum Kept {
    Folder(Run),
    /// A bundle, or a folder that has no trace or none that this version can read.
    Bundle(Manifest),
}

impl Original {
    pub fn manifest(&self) -> &Manifest {
        match &self.kept {
            Kept::Folder(run) => run.manifest(),
            Kept::Bundle(manifest) => manifest,
        }
    }

    pub fn trace(&self) -> Option<&Run> {
        match &self.kept {
            Kept::Folder(run) => Some(run),
            Kept::Bundle(_) => None,
        }
    }

    /// Returns a table with which the run never has to begin again, the files that go with it, and the host of that `name`.
    pub(crate) fn table_and_host(&self, name: &str) -> Result<(Vec<u8>, Source, HostId)> {
        check_processor()?;
        let Original { recipe, source, .. } = self;
        // The kernel trusts its table, so it never gets the one that a stranger's run holds.
        let Attempt { resolved, source, .. } =
            Attempt::new(&recipe.scenario, recipe.seed, source.clone())?;
        let table = with_findings(resolved.world(), &self.manifest().settings);
        let host = World::new(&table).and_then(|world| world.resolve(name));
        let host = host.filter(|host| host.index() < self.manifest().hosts.len());
        let host =
            host.ok_or(tidelock_trace::Error::Unknown { kind: "host", name: name.into() })?;
        Ok((table, source, host))
    }

    /// Returns the cache for snapshots of this very run, if there is one, and their lineage.
    pub(crate) fn snapshots(&self) -> Option<(SnapshotCache, Digest)> {
        Some((snapshot_cache().ok()?, cache_key(self.manifest())))
    }

    /// Returns a check of each host's records before `until`, or none if there is no trace.
    pub(crate) fn past_checks(&self, until: Instant) -> Vec<Mutex<PastCheck<'_>>> {
        let Some(run) = self.trace().filter(|run| run.manifest().only_host().is_none()) else {
            return Vec::new();
        };
        run.hosts().into_iter().map(|host| PastCheck::new(run, host, until).into()).collect()
    }
}

pub struct Alone<'a> {
    pub original: &'a Original,
    pub host: HostId,
    table: Vec<u8>,
    source: Source,
    options: Options,
    /// The host is run only up to this time, or to the end if it is [`Instant::NEVER`].
    until: Instant,
    arrivals: Mutex<Option<Arrivals>>,
    /// Whether a capture in the cache is read through before it is used. That takes as long as the run is.
    pub checks_captures: bool,
    /// Running the host binds the calling thread to one processor, and a capture wants them all again.
    processors: Option<CpuSet>,
    /// A debugger starts the host again each time that it goes back.
    warm_state: Mutex<WarmState>,
    snapshots: OnceLock<Option<(SnapshotCache, Digest)>>,
}

impl<'a> Alone<'a> {
    /// Nothing after `last` is computed. If that is before the end, only [`Self::run_showing_accesses`] may be used.
    pub fn new(
        original: &'a Original,
        name: &str,
        last: Instant,
        options: Options,
    ) -> Result<Self> {
        let (table, source, host) = original.table_and_host(name)?;
        let end = original.manifest().ended_ns;
        let until = Some(last.min(end) + Span::from_nanos(1))
            .filter(|&until| until < end)
            .unwrap_or(Instant::NEVER);
        Ok(Self {
            original,
            host,
            table,
            source,
            options,
            until,
            arrivals: Mutex::default(),
            checks_captures: true,
            processors: sched_getaffinity(None).ok(),
            warm_state: Mutex::default(),
            snapshots: OnceLock::new(),
        })
    }

    pub fn plan(&self) -> tidelock_protocol::world::HostPlan {
        tidelock_protocol::world::World::new(&self.table)
            .expect("the builder wrote it")
            .plan(self.host)
    }

    pub fn name(&self) -> &str {
        &self.original.manifest().hosts[self.host.index()].name
    }

    /// What the host's digest was in the whole run.
    pub fn digest(&self) -> Digest {
        self.original.manifest().hosts[self.host.index()].digest
    }

    pub fn end(&self) -> Instant {
        self.original.manifest().ended_ns.min(self.until)
    }

    /// The host must be given no horizon beyond this.
    pub fn captured_until(&self) -> Instant {
        lock(&self.arrivals).as_ref().map_or(Instant::ZERO, |arrivals| arrivals.until)
    }

    /// Returns whether the cache has the packets that reach the host before `until`.
    pub fn find_capture(&self, until: Instant) -> bool {
        let (until, mut arrivals) = (self.whole_if_at_end(until), lock(&self.arrivals));
        if arrivals.as_ref().is_none_or(|arrivals| arrivals.until < until) {
            *arrivals =
                Arrivals::find(self.original.manifest(), self.host, until, self.checks_captures);
        }
        arrivals.is_some()
    }

    fn whole_if_at_end(&self, until: Instant) -> Instant {
        if until < self.original.manifest().ended_ns { until } else { Instant::NEVER }
    }

    /// Whether [`Self::capture`] has to run all the hosts.
    pub fn captures_by_running(&self) -> bool {
        self.trace_with_payloads().is_none()
    }

    /// No trace has all that an edge of the graph is handed and hands on, which is a packet with its sender and receiver.
    fn trace_with_payloads(&self) -> Option<&'a Run> {
        let has_edges =
            self.original.manifest().hosts.len() > self.original.recipe.scenario.host_count();
        self.original.trace().filter(|run| run.manifest().payloads && !has_edges)
    }

    /// Finds the packets that reach the host before `until`, and leaves them in the cache.
    pub fn capture(&self, until: Instant, watch: &mut Watch) -> Result<()> {
        let until = self.whole_if_at_end(until);
        let (capture, until) = match self.trace_with_payloads() {
            Some(run) => {
                // The capture is kept under the manifest, which a copy with another trace shares.
                run.require_undamaged()?;
                let capture = Capture::of_one(self.original.manifest(), self.host)?;
                capture.add_from(run, self.host)?;
                (capture, Instant::NEVER)
            }
            None => {
                let _only_costs_speed = self.processors.map(|all| sched_setaffinity(None, &all));
                let options = Options { until, keeps_payloads: false, ..self.options };
                let repeat = Repeat {
                    original: self.original,
                    table: &self.table,
                    options,
                    real_host: None,
                };
                (repeat.until_done(|rung| self.capture_by_running(rung, watch))?, until)
            }
        };
        *lock(&self.arrivals) = Some(capture.keep(until, |_| true).map_err(Error::Cache)?);
        Ok(())
    }

    /// Leaves the other hosts' packets in the cache too, if it has room for them.
    fn capture_by_running(&self, rung: Rung<'_>, watch: &mut Watch) -> Result<Attempted<Capture>> {
        let (manifest, until) = (self.original.manifest(), rung.options.until);
        let capture = Capture::of_one(manifest, self.host)?;
        let others = Capture::of_all_but(manifest, self.host)?;
        let hashers = Vec::from_iter(manifest.hosts.iter().map(|_| Mutex::<HostHasher>::default()));
        let tap = |host, packets: &[u8]| {
            let _only_costs_speed = others.add(host, packets);
            Ok(capture.add(host, packets)?)
        };
        // A part of a run has no digest, so its records are compared with the trace.
        let checks =
            if until < Instant::NEVER { self.original.past_checks(until) } else { Vec::new() };
        let differs = Vec::from_iter(manifest.hosts.iter().map(|_| AtomicBool::new(false)));
        let sink = |host: HostId, records: &[u8]| {
            if checks.get(host.index()).is_some_and(|check| lock(check).add(records).is_err()) {
                differs[host.index()].store(true, Relaxed);
            }
            hashers.get(host.index()).into_iter().for_each(|hasher| lock(hasher).add(records));
            Ok(())
        };
        let ran = tidelock_engine::run(
            &self.table,
            &self.inputs(Calls::Direct)?,
            tidelock_engine::Storage {
                sink: &sink,
                scratch_folder: &work_cache().map_err(Error::Cache)?,
                snapshots: None,
            },
            Observers { tap: Some(&tap), ..Observers::default() },
            rung.options,
            rung.packing,
            watch,
        )?;
        if let Attempted::Again(change) = ran {
            return Ok(Attempted::Again(change));
        }
        let is_right = |host: HostId| match until {
            Instant::NEVER => {
                lock(&hashers[host.index()]).digest() == manifest.hosts[host.index()].digest
            }
            _ => !differs[host.index()].load(Relaxed),
        };
        if !is_right(self.host) {
            return Err(Error::Diverged(self.name().into()));
        }
        let _only_costs_speed = others.keep(self.until, is_right);
        Ok(Attempted::Done(capture))
    }

    fn inputs(&self, calls: Calls) -> Result<Inputs> {
        lock(&self.warm_state).inputs(self.source.clone(), calls)
    }

    fn engine_options(&self) -> tidelock_engine::Options {
        let options = Options { keeps_payloads: false, ..self.options };
        Options { is_replay: true, pack_mode: PackMode::Never, ..options }
            .for_engine(&self.original.recipe.scenario, self.original.manifest().hosts.len())
    }

    /// The host with the code before each `syscall` left where it is, for breakpoints and steps. Call
    /// [`Self::capture`] first. Also returns the host's time and the note of its snapshot, which is the latest
    /// up to `until` that [`Self::save`] has made. Without one, those are zero and empty.
    pub fn start_for_debugging(&self, until: Instant) -> Result<(SingleHost, Instant, Vec<u8>)> {
        match self.restore(until)? {
            Some(restored) => Ok(restored),
            None => {
                Ok((self.start(Calls::InPlace, self.engine_options())?, Instant::ZERO, Vec::new()))
            }
        }
    }

    /// Saves a host that has paused, if there is room.
    pub fn save(&self, single_host: &mut SingleHost, note: &[u8]) -> Result<()> {
        if let Some((cache, lineage)) = self.snapshots() {
            single_host.save(cache, &lineage.0, note)?;
        }
        Ok(())
    }

    fn snapshots(&self) -> Option<&(SnapshotCache, Digest)> {
        self.snapshots.get_or_init(|| self.original.snapshots()).as_ref()
    }

    fn restore(&self, until: Instant) -> Result<Option<(SingleHost, Instant, Vec<u8>)>> {
        let Some((cache, lineage)) = self.snapshots() else { return Ok(None) };
        let (inputs, options) = (self.inputs(Calls::InPlace)?, self.engine_options());
        let snapshots = Snapshots { restores_until: until, ..Snapshots::new(cache, &lineage.0) };
        let world = World::new(&self.table).expect("the builder wrote it");
        let Some(mut snapshot) = HostSnapshot::find(snapshots, world, self.host, &inputs, options)
        else {
            return Ok(None);
        };
        let (at, note) = (snapshot.at(), std::mem::take(&mut snapshot.note));
        Ok(match self.start_at(Some(snapshot), inputs, options)? {
            Attempted::Done(single_host) => Some((single_host, at, note)),
            Attempted::Again(_) => None,
        })
    }

    fn start(&self, calls: Calls, options: tidelock_engine::Options) -> Result<SingleHost> {
        Ok(self.start_at(None, self.inputs(calls)?, options)?.require_done()?)
    }

    fn start_at(
        &self,
        snapshot: Option<HostSnapshot<'_>>,
        inputs: Inputs,
        options: tidelock_engine::Options,
    ) -> Result<Attempted<SingleHost>> {
        let since = snapshot.as_ref().map_or(Instant::ZERO, HostSnapshot::at);
        let arrivals = lock(&self.arrivals).as_ref().map(|arrivals| arrivals.open(since));
        let arrivals = arrivals.expect("the packets have been captured").map_err(Error::Cache)?;
        let options = tidelock_engine::Options { workers: 1, ..options };
        let folder = work_cache().map_err(Error::Cache)?;
        Ok(SingleHost::start_at(
            snapshot,
            &self.table,
            self.host,
            inputs,
            arrivals,
            &folder,
            options,
        )?)
    }

    /// Runs the host to the end, and returns its digest.
    pub fn run(&self, listener: &mut Listener, watch: &mut Watch) -> Result<Digest> {
        let single_host = self.start(Calls::Direct, self.engine_options())?;
        let mut hasher = HostHasher::default();
        let mut listener = |records: &[u8]| {
            hasher.add(records);
            listener(records)
        };
        self.run_to_end(single_host, &mut listener, watch)?;
        Ok(hasher.digest())
    }

    /// Runs the host with what its calls read and write in its stream, until `take` has had enough.
    pub fn run_showing_accesses(
        &self,
        take: &mut dyn FnMut(&[u8]) -> tidelock_trace::Result<ControlFlow<()>>,
    ) -> Result<()> {
        let options = tidelock_engine::Options { shows_accesses: true, ..self.engine_options() };
        let (single_host, mut last) = (self.start(Calls::Direct, options)?, None);
        let mut listener = |frames: &[u8]| match last.insert(take(frames)) {
            Ok(ControlFlow::Continue(())) => Ok(()),
            _ => Err(tidelock_engine::Error::Interrupted),
        };
        let ran = self.run_to_end(single_host, &mut listener, &mut |_| ControlFlow::Continue(()));
        if last.transpose()?.is_some_and(|flow| flow.is_break()) { Ok(()) } else { ran }
    }

    fn run_to_end(
        &self,
        mut single_host: SingleHost,
        listener: &mut Listener,
        watch: &mut Watch,
    ) -> Result<()> {
        let mut reached = Instant::ZERO;
        while reached < self.end() {
            reached = match single_host.run_until(self.end().min(reached + STRIDE), listener)? {
                TurnEnd::Paused { next_event } => next_event,
                _ => self.end(),
            };
            if watch(reached.min(self.end())).is_break() {
                return Err(tidelock_engine::Error::Interrupted.into());
            }
        }
        Ok(single_host.finish(self.end(), listener)?)
    }

    /// The same, and leaves a run at `out` in which the other hosts have no records.
    pub fn run_into(&self, out: &Path, watch: &mut Watch) -> Result<Digest> {
        let (started, writer) = (std::time::Instant::now(), Writer::create(out, &self.table)?);
        let mut store = |records: &[u8]| {
            let stored = writer.append(self.host, records);
            stored.map_err(|error| tidelock_engine::Error::Trace(error.into()))
        };
        let digest = self.run(&mut store, watch)?;
        let (mut draft, manifest) = (writer.finish()?, self.original.manifest());
        let settings = Settings {
            counted: manifest.settings.counted.clone(),
            watched: manifest.settings.watched.clone(),
            whole_files: manifest.settings.whole_files,
            only_host: Some(self.name().into()),
            ..recipe::attach(&self.original.recipe.scenario, &draft)?
        };
        if settings.whole_files {
            let world = World::new(&self.table).expect("the builder wrote it");
            make_whole(&mut draft, world, &self.inputs(Calls::Direct)?)?;
        }
        draft.publish(Publication {
            version: version().into(),
            verdict: manifest.verdict.clone(),
            caveats: manifest.caveats.clone(),
            ended: manifest.ended_ns,
            settings,
            inputs: manifest.inputs.clone(),
            stats: stats_of(manifest.ended_ns, started.elapsed()),
            durability: self.options.durability,
            ..Publication::default()
        })?;
        Ok(digest)
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
