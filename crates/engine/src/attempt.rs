//! The steps of one attempt at a world: place the hosts, launch them, supervise the workers, and confirm the packs.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use tidelock_inputs::Inputs;
use tidelock_protocol::Instant;
use tidelock_protocol::mailbox::Doorbell;
use tidelock_protocol::world::World;

use crate::allowance::Allowance;
use crate::attempted::Abort;
use crate::confirmation::Transcripts;
use crate::cores::Cores;
use crate::guests::{self, Guests};
use crate::memory::{self, Guard};
use crate::meter::CpuMeter;
use crate::parking::Parking;
use crate::placement::Placement;
use crate::router::Router;
use crate::run_state::{Findings, RunState};
use crate::shared_memory::{MailboxKey, SharedMemory};
use crate::snapshot::RunSnapshots;
use crate::{
    Attempted, Change, Error, MANY_HOSTS, Observers, Options, PackFailure, PackLimits, Packing,
    START_A_THREAD, Sink, Storage, Summary, cannot, density, kind_of, machine, world_in,
};

type Watch<'a> = dyn FnMut(Instant) -> ControlFlow<()> + 'a;

struct Attempt<'a> {
    table: &'a [u8],
    inputs: &'a Inputs,
    sink: &'a Sink<'a>,
    scratch_folder: &'a Path,
    observers: Observers<'a>,
    options: Options,
    packing: Option<Packing<'a>>,
    placement: &'a Placement<'a>,
    snapshots: Option<&'a RunSnapshots<'a>>,
    /// `None` unless packed hosts are to be confirmed.
    transcripts: Option<&'a Transcripts<'a>>,
}

/// What the supervising thread has seen of a run.
struct Supervised {
    guests_cpu: Duration,
    /// What the guests of a profiled run had used before they were killed.
    cpu_before_kill: Duration,
    was_short_of_memory: bool,
}

/// A run whose hosts have all come to its end. Its packs are still to be confirmed.
struct Simulated {
    summary: Summary,
    is_interrupted: bool,
    was_short_of_memory: bool,
}

/// Runs the world in `table` to its end. `watch` is told the virtual time that all hosts have
/// reached, and may interrupt the run. No guest is left when this returns.
pub fn run(
    table: &[u8],
    inputs: &Inputs,
    Storage { sink, scratch_folder, snapshots }: Storage<'_>,
    observers: Observers<'_>,
    options: Options,
    packing: Option<Packing<'_>>,
    watch: &mut Watch<'_>,
) -> Result<Attempted<Summary>, Error> {
    let world = world_in(table)?;
    let may_use_snapshots = observers.tap.is_none()
        && observers.excerpt.is_none()
        && !options.is_profiled
        && !options.notes_coverage;
    let snapshots = snapshots
        .filter(|_| may_use_snapshots)
        .map(|wanted| RunSnapshots::new(wanted, world, inputs, options, packing.as_ref(), watch))
        .transpose()?;
    let snapshots = snapshots.as_ref();
    let placement = &place(world, options, packing.as_ref(), snapshots)?;
    let confirms = packing.as_ref().is_some_and(|packing| packing.is_confirmed);
    let transcripts = (confirms && placement.packed_hosts() > 0)
        .then(|| Transcripts::new(placement, scratch_folder, options))
        .transpose()?;
    let _thrift = memory::thrift_for(options);
    let attempt = Attempt {
        table,
        inputs,
        sink,
        scratch_folder,
        observers,
        // A snapshot has no list of a host's peers.
        options: Options { bets_on_peers: options.bets_on_peers && snapshots.is_none(), ..options },
        packing,
        placement,
        snapshots,
        transcripts: transcripts.as_ref(),
    };
    Attempted::of(attempt.simulate(watch).and_then(|simulated| attempt.confirm(simulated, watch)))
}

fn place<'a>(
    world: World<'a>,
    options: Options,
    packing: Option<&Packing<'_>>,
    snapshots: Option<&RunSnapshots<'_>>,
) -> Result<Placement<'a>, Error> {
    let placement = match snapshots.and_then(RunSnapshots::packs) {
        Some(packs) => Placement::with_packs(world, packs),
        None => Placement::new(world, options, packing.map(|packing| packing.limits)),
    };
    let unpacked_hosts = u64::from(placement.processes.unpacked);
    if packing.is_some_and(|packing| unpacked_hosts > packing.max_unpacked_hosts) {
        return Err(Error::NeedsProcesses(unpacked_hosts));
    }
    Ok(placement)
}

impl Attempt<'_> {
    fn simulate(&self, watch: &mut Watch<'_>) -> Result<Simulated, Abort> {
        let Self { inputs, observers, options, placement, snapshots, .. } = *self;
        let (hosts, processes) = (placement.world.host_count(), placement.processes);
        machine::make_room_for(hosts, processes.count() as usize)?;
        let cores = Cores::claim(options.workers)?;
        let mut shared =
            SharedMemory::new(self.table, processes, options, self.scratch_folder, false)?;
        snapshots.map(|snapshots| snapshots.restore_common(&mut shared)).transpose()?;
        let shared = Arc::new(shared);
        let parking = Parking::new(shared.clone(), &shared.spill_file.folder, options.workers)?;
        inputs.count_processes(hosts as u64);
        let guests = Guests::launch(&shared, inputs, &cores)?;
        let storage = (self.sink, parking.pages());
        let mut state =
            RunState::new(placement, &shared, inputs, storage, observers, options, &cores);
        (state.transcripts, state.snapshots) = (self.transcripts, snapshots);
        snapshots.inspect(|snapshots| state.scheduler.pause_at(snapshots.next_pause()));
        Router::preload(&state)?;

        let supervised = self.supervise(&state, &guests, parking, watch)?;
        let abort = state.take_abort().map(|abort| self.doubt(abort, &state));
        let is_interrupted = state.is_interrupted();
        if abort.as_ref().map_or(is_interrupted, |abort| matches!(abort, Abort::Failed(_))) {
            self.show_last_output(&shared);
        }
        abort.map_or(Ok(()), Err)?;
        let summary = self.summarise(&state, &guests, &supervised);
        let was_short_of_memory = supervised.was_short_of_memory;
        Ok(Simulated { summary, is_interrupted, was_short_of_memory })
    }

    /// Starts the workers, and looks after the run until they have ended and no guest is left.
    fn supervise(
        &self,
        state: &RunState<'_>,
        guests: &Guests,
        parking: Parking,
        watch: &mut Watch<'_>,
    ) -> Result<Supervised, Error> {
        let Self { inputs, options, .. } = *self;
        let shared = state.shared;
        thread::scope(|scope| {
            // Whatever ends this closure, the reaper must then find no guest left.
            let kill = guests.kill_on_drop();
            let abort = |error: Error| state.abort(error);
            let reap = move || guests.reap(shared, &|| inputs.count_processes(1), &abort);
            let reaper = thread::Builder::new().name("reaper".into()).spawn_scoped(scope, reap);
            let reaper = reaper.map_err(cannot(START_A_THREAD))?;
            shared.allowance.set(0);
            for worker in 0..options.workers {
                let supervisor = thread::current();
                let work = move || {
                    state.work(worker);
                    supervisor.unpark();
                };
                if let Err(cause) =
                    thread::Builder::new().name("worker".into()).spawn_scoped(scope, work)
                {
                    state.abort(cannot(START_A_THREAD)(cause));
                }
            }
            let mut guard = Guard::new(options, Some((parking, guests.group)));
            self.watch_until_over(state, &mut guard, watch);
            shared.allowance.set(Allowance::UNLIMITED);
            let cpu_before_kill = options.is_profiled.then(guests::live_cpu);
            drop(kill);
            if let (Ok(()), Some(on_end)) = (state.check(), self.observers.on_end) {
                on_end().unwrap_or_else(|error| state.abort(Error::Trace(error)));
            }
            Ok(Supervised {
                guests_cpu: reaper.join().expect("the reaper doesn't panic"),
                cpu_before_kill: cpu_before_kill.unwrap_or(Duration::MAX),
                was_short_of_memory: guard.has_been_short,
            })
        })
    }

    fn watch_until_over(&self, state: &RunState<'_>, guard: &mut Guard, watch: &mut Watch<'_>) {
        let Self { options, snapshots, .. } = *self;
        let mut probe =
            (options.weighs_packing && self.packing.is_none()).then(density::Probe::start);
        while !state.is_over() {
            guard.is_lenient = snapshots.is_some_and(RunSnapshots::is_copying);
            guard.check(|| state.trim_mailboxes()).unwrap_or_else(|error| state.abort(error));
            state.call_for_visits();
            if let Some(probe) = &mut probe
                && probe.favours_packing(state)
                && let unpackable = { state.findings.lock().unpackable.clone() }
                && let Some(limits) =
                    PackLimits::if_most_are_packable(state.world, options, &unpackable)
            {
                state.abort(Change::Pack(limits));
            }
            snapshots.inspect(|snapshots| snapshots.give_sign_of_life());
            if let Some(on_sample) = self.observers.on_sample {
                state.shared.sampler.collect().into_iter().for_each(on_sample);
            }
            if watch(state.time()).is_break() {
                probe = None;
                if options.keeps_interrupted {
                    state.interrupt();
                } else {
                    state.abort(Error::Interrupted);
                }
            }
            thread::park_timeout(guard.period());
        }
    }

    /// An error may be due to a shortcut that the attempt has taken: a host's copy, merged pages, a snapshot or a pack. The next attempt
    /// then does without that. [Bets](crate::bets) come first, and were doubted when the error came.
    fn doubt(&self, mut abort: Abort, state: &RunState<'_>) -> Abort {
        if let Abort::Failed(Error::OverBudget(_) | Error::Machine(_) | Error::GuestLost(_)) = abort
            && let Some(change) = state.measurer.change_if_cut_short(state)
        {
            abort = change.into();
        }
        if abort.failure().is_some()
            && state.shared.control_block().lacks_mappings.load(Relaxed) != 0
            && state.shared.spill_file.merged_bytes() > 0
        {
            return Change::MergeNoPages.into();
        }
        if let Some(snapshots) = self.snapshots {
            abort = snapshots.blame(abort, state.shared);
        }
        self.doubt_packs(abort)
    }

    fn doubt_packs(&self, abort: Abort) -> Abort {
        let hosts = self.placement.world.host_count();
        let is_doubted = abort.failure().is_some()
            && self.placement.packed_hosts() > 0
            && self.packing.as_ref().is_some_and(|packing| packing.doubts_errors)
            && machine::make_room_for(hosts, hosts).is_ok();
        if is_doubted { Change::Unpack(PackFailure::NoResult).into() } else { abort }
    }

    fn show_last_output(&self, shared: &SharedMemory) {
        if self.observers.echo.is_some() {
            for mailbox in (0..self.placement.processes.mailboxes()).map(Doorbell) {
                self.observers.drain_echo(shared.mailbox(&mut MailboxKey::new(mailbox)));
            }
        }
    }

    fn summarise(&self, state: &RunState<'_>, guests: &Guests, seen: &Supervised) -> Summary {
        let (options, world, control_block) =
            (self.options, state.world, state.shared.control_block());
        let [inputs_cpu, sink_cpu, idle_cpu] =
            [&state.on_inputs, &state.in_sink, &state.idling].map(CpuMeter::total);
        let Findings { ticks, unpackable } = std::mem::take(&mut *state.findings.lock());
        let could_pack_more = options.weighs_packing
            && self.packing.as_ref().is_none_or(|packing| packing.limits.spared_hosts > 0);
        let is_dense = density::Sample::of(state, seen.guests_cpu).is_dense();
        let forking_cpu = Duration::from_nanos(control_block.forking_ns.load(Relaxed));
        Summary {
            end: state.end(),
            caveats: control_block.caveats().collect(),
            wakeups: state.wakeups.load(Relaxed),
            packed_hosts: self.placement.packed_hosts(),
            is_confirmed: false,
            snapshots: self.snapshots.map(RunSnapshots::report).unwrap_or_default(),
            parking: state.parked.report(),
            better_packed: (could_pack_more && is_dense)
                .then(|| PackLimits::if_most_are_packable(world, options, &unpackable))
                .flatten(),
            unpackable: (world.host_count() >= MANY_HOSTS)
                .then(|| unpackable.iter().map(|&host| kind_of(world, host)).collect()),
            measured: state.measurer.measured(),
            guests_cpu: seen.guests_cpu,
            life_cycle_cpu: forking_cpu + guests.killed_cpu().saturating_sub(seen.cpu_before_kill),
            inputs_cpu,
            sink_cpu,
            idle_cpu,
            costs: state.shared.costs(),
            ticks,
        }
    }

    fn confirm(&self, simulated: Simulated, watch: &mut Watch<'_>) -> Result<Summary, Abort> {
        let Simulated { summary, is_interrupted, was_short_of_memory } = simulated;
        let Some(transcripts) = self.transcripts.filter(|_| !is_interrupted) else {
            return Ok(summary);
        };
        // Nothing is parked while hosts are confirmed.
        let workers = if was_short_of_memory { 1 } else { self.options.workers };
        let options = Options { workers, ..self.options };
        let cpu = match transcripts.confirm(self.table, self.inputs, options, summary.end, watch) {
            Err(Abort::Failed(Error::Interrupted)) if options.keeps_interrupted => Duration::ZERO,
            confirmed => confirmed.map_err(|abort| self.doubt_packs(abort))?,
        };
        Ok(Summary { is_confirmed: true, guests_cpu: summary.guests_cpu + cpu, ..summary })
    }
}
