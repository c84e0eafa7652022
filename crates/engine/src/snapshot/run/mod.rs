//! Snapshots of a whole run. All workers restore one before their first turns, and all meet to save one whenever the
//! scheduler has come to a pause. Each takes one group after another.

mod saving;

use std::collections::VecDeque;
use std::io;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tidelock_inputs::Inputs;
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant};

use super::cache::{Draft, Index, Name};
use super::errand::{Caller, Errand};
use super::group::Group;
use super::image::Traffic;
use super::maker::Maker;
use super::meeting::Meeting;
use super::pages::Blob;
use super::restore::Restorer;
use super::{Family, Found, Snapshots, unusable};
use crate::attempted::Abort;
use crate::parking::{ParkedPages, Thrift};
use crate::placement::Pack;
use crate::router::Router;
use crate::run_state::RunState;
use crate::shared_memory::SharedMemory;
use crate::traps::wall_clock;
use crate::{Change, Error, Options, Packing};

/// A snapshot with fewer bytes of pages is copied whole, and none is left parked in its file.
const MIN_PARKED_BYTES: u64 = 64 << 20;

/// What a run has done with snapshots.
#[derive(Clone, Debug, Default)]
pub struct SnapshotReport {
    pub restored_at: Option<Instant>,
    pub saved_at: Vec<Instant>,
    /// The bytes of all pages of the last of those, as they were in memory.
    pub saved_bytes: u64,
    /// Why it saved no more, if something went wrong.
    pub failure: Option<String>,
    /// The real time that each took. Finding includes reading the inputs, as any run must.
    pub finding: Duration,
    pub restoring: Duration,
    pub saving: Duration,
}

pub struct RunSnapshots<'a> {
    wanted: Snapshots<'a>,
    family: Family<'a>,
    /// Whether the run restores any snapshot, or means to save one.
    is_in_use: bool,
    /// Whether a guest's end is to be laid to the snapshot, which may hold an earlier accident. A test is to see it.
    doubts_guests: bool,
    memory_budget_bytes: Option<u64>,
    /// The snapshot at which the run begins, until it has been restored.
    found: RwLock<Option<Found>>,
    /// Its name, and the number of the file in which its pages are left, if they are.
    parked_in: Option<(Name, u32)>,
    /// The next snapshot, if one is to come. It takes the hosts' records as they are made.
    draft: RwLock<Option<Draft>>,
    /// By host.
    records: Vec<Mutex<Vec<Blob>>>,
    progress: Mutex<Progress>,
    /// Whether the workers have met for a pause, and not at the end, and whether they are to save.
    is_pause: AtomicBool,
    is_saving: AtomicBool,
    next_group: AtomicUsize,
    meeting: Meeting,
}

#[derive(Default)]
struct Progress {
    /// The times that are still to come, in order.
    times: VecDeque<Instant>,
    /// What the cache had when the run began. None of it was of more use than what was found.
    passed_over: Vec<Name>,
    maker: Option<Maker>,
    /// The real time of all turns since the last snapshot, and the last guess of what one costs.
    busy: Duration,
    cost: Duration,
    /// When the present saving or restoring began.
    began: Duration,
    groups: Vec<(usize, Group)>,
    hosts: Vec<(HostId, Traffic)>,
    report: SnapshotReport,
    thrift: Option<Thrift>,
}

impl<'a> RunSnapshots<'a> {
    /// Looks for the snapshot at which the run is to begin, and gives `inputs` its answers.
    pub fn new(
        wanted: Snapshots<'a>,
        world: World<'a>,
        inputs: &Inputs,
        options: Options,
        packing: Option<&Packing<'_>>,
        watch: &mut dyn FnMut(Instant) -> ControlFlow<()>,
    ) -> Result<Self, Error> {
        let packing =
            packing.map(|packing| (format!("{:?}", packing.limits), packing.is_confirmed));
        let family = Family::new(
            wanted.cache,
            world,
            options,
            (wanted.lineage, wanted.keeps_records, packing),
        );
        let end = world.stop_time().min(options.until);
        let mut times = Vec::from_iter(
            wanted.save_at.iter().copied().filter(|&at| Instant::ZERO < at && at < end),
        );
        times.sort_unstable();
        times.dedup();

        let (latest, mut began) = (wanted.restores_until.min(end), wall_clock());
        let (mut found, mut maker) = (None, None);
        if let Some(&last) = times.last().filter(|&&last| wanted.waits_for_others && last <= latest)
        {
            found = family.find(last..=last, inputs);
            if found.is_none()
                && let Ok(file) = wanted.cache.lock_file(family.name(last))
            {
                let awaited = Maker::become_or_await(file, || watch(Instant::ZERO));
                (maker, began) =
                    (awaited.continue_value().ok_or(Error::Interrupted)?, wall_clock());
            }
        }
        let passed_over = wanted.cache.list(family.hash);
        let found = found.or_else(|| family.find(Instant::ZERO..=latest, inputs));
        let restored_at = found.as_ref().map(|found| found.name.at);
        times.retain(|&at| Some(at) > restored_at);

        let report = SnapshotReport {
            restored_at,
            finding: wall_clock() - began,
            ..SnapshotReport::default()
        };
        let began = wall_clock();
        let mut progress = Progress {
            times: times.into(),
            passed_over,
            maker,
            began,
            report,
            thrift: found.is_some().then(Thrift::begin),
            ..Progress::default()
        };
        let draft = progress.next_draft(&family, found.as_ref().map(|found| &found.index));
        let parked_in = found.as_ref().and_then(|Found { name, index, reader }| {
            let is_large = index.image.pages().count() as u64 * PAGE_BYTES >= MIN_PARKED_BYTES;
            let is_wanted = if options.is_disturbed { fastrand::bool() } else { is_large };
            Some((*name, reader.largest_file().filter(|_| is_wanted)?))
        });
        Ok(Self {
            parked_in,
            wanted,
            family,
            is_in_use: found.is_some() || draft.is_some(),
            doubts_guests: found.is_some() && wanted.keeps_records && !options.is_disturbed,
            memory_budget_bytes: options.memory_budget_bytes,
            found: found.into(),
            draft: draft.into(),
            records: world.hosts().map(|_| Mutex::default()).collect(),
            progress: progress.into(),
            is_pause: false.into(),
            is_saving: false.into(),
            next_group: 0.into(),
            meeting: Meeting::default(),
        })
    }

    /// A restored run has the packs of its snapshot.
    pub fn packs(&self) -> Option<Vec<Pack>> {
        self.found.read().as_ref().map(|found| found.index.image.packs.clone())
    }

    /// No guest has been launched yet.
    pub fn restore_common(&self, shared: &mut SharedMemory) -> Result<(), Abort> {
        let found = self.found.read();
        let Some(found) = &*found else { return Ok(()) };
        if let Some((_, number)) = self.parked_in {
            ParkedPages::offer_snapshot(shared, found.reader.file(number));
        }
        found.restore_common(shared).map_err(|error| self.blame(error.into(), shared))
    }

    /// Returns what to make of the `abort` that has ended the attempt.
    pub fn blame(&self, abort: Abort, shared: &SharedMemory) -> Abort {
        if let Some((name, _)) = self.parked_in
            && shared.control_block().parking.is_snapshot_damaged.load(Relaxed) != 0
            && matches!(abort, Abort::Failed(Error::GuestLost(_)))
        {
            self.wanted.cache.remove(name);
            return Change::AvoidSnapshot { at: name.at, cause: "a page is damaged".into() }.into();
        }
        match (abort, &*self.found.read_recursive()) {
            (Abort::Failed(Error::Machine(cause) | Error::OverBudget(cause)), _)
                if self.is_in_use =>
            {
                Change::UseNoSnapshots { cause }.into()
            }
            (abort, Some(found)) => found.blame(abort, self.wanted.cache),
            (Abort::Failed(Error::Guest(cause) | Error::GuestLost(cause)), None)
                if self.doubts_guests =>
            {
                Change::UseNoSnapshots { cause }.into()
            }
            (abort, None) => abort,
        }
    }

    pub fn next_pause(&self) -> Instant {
        self.progress.lock().next_pause()
    }

    /// Whether a snapshot is being saved or restored.
    pub fn is_copying(&self) -> bool {
        self.is_saving.load(Relaxed) || self.found.read().is_some()
    }

    pub fn report(&self) -> SnapshotReport {
        self.progress.lock().report.clone()
    }

    /// For those who wait for this run's last snapshot.
    pub fn give_sign_of_life(&self) {
        self.progress
            .try_lock()
            .inspect(|progress| progress.maker.iter().for_each(Maker::give_sign_of_life));
    }

    /// Gives `work` the groups that no other worker takes, each with its number and its hosts.
    fn share_groups(
        &self,
        state: &RunState<'_>,
        worker: usize,
        mut work: impl FnMut(usize, &[HostId], Errand<'_>) -> Result<(), Abort>,
    ) -> Result<(), Abort> {
        let caller = Caller {
            shared: state.shared,
            worker,
            cpu: state.cores.of(worker),
            check: &|| state.check(),
        };
        let count = state.placement.processes.count() as usize;
        let stride = spreading_stride(count);
        while let index = self.next_group.fetch_add(1, Relaxed)
            && index < count
            && let number = index * stride % count
            && let Some(hosts) = state.placement.hosts_of_process(number)
        {
            state.check()?;
            state.forget_processor_of(hosts[0]);
            work(
                number,
                hosts,
                Errand::new(caller, state.placement.doorbell_of(hosts[0]), hosts[0]),
            )?;
        }
        Ok(())
    }

    /// Each worker calls this before its first turn.
    pub fn restore(
        &self,
        state: &RunState<'_>,
        worker: usize,
        router: &mut Router<'_>,
    ) -> Result<(), Abort> {
        let found = self.found.read();
        let Some(Found { name, index, reader }) = &*found else { return Ok(()) };
        let load = |blob| reader.load_bytes(blob).map_err(unusable);
        let number = self.parked_in.map(|(_, number)| number);
        let number = number.filter(|&number| state.parked.adopt_snapshot(reader.file(number)));
        let parking = number.map(|number| (&*state.parked, number));
        let restorer = Restorer { reader, parking, at: name.at };
        self.share_groups(state, worker, |number, hosts, errand| {
            restorer.restore(&index.image.groups[number], errand)?;
            for &host in hosts {
                let Traffic { records, in_flight, transcript } = &index.image.hosts[host.index()];
                records.iter().try_for_each(|frames| state.give_to_sink(host, &load(frames)?))?;
                self.records[host.index()].lock().clone_from(records);
                router.post(&load(in_flight)?).ok_or_else(|| state.damaged(host))?;
                // The scheduler gives each host a first turn, after which it hears of these packets.
                router.route(&mut Vec::new())?;
                if let Some(transcripts) = state.transcripts {
                    let unwritten = &mut state.hosts[host.index()].access.lock().unwritten;
                    transcript.iter().try_for_each(|piece| {
                        transcripts.add_packets(host, unwritten, &load(piece)?)
                    })?;
                }
            }
            Ok(())
        })?;
        reader.helpers.lend(state.cores.of(worker));
        drop(found);
        Ok(self.meeting.attend(state, || {
            *self.found.write() = None;
            let mut progress = self.progress.lock();
            progress.report.restoring = wall_clock() - progress.began;
            progress.thrift = None;
        })?)
    }
}

/// Returns a stride by which all numbers below `count` come up once, and any first few are spread evenly, as a forecast
/// of the snapshot's size needs.
fn spreading_stride(count: usize) -> usize {
    let is_coprime = |stride: &usize| {
        (2..=*stride).all(|factor| !(stride.is_multiple_of(factor) && count.is_multiple_of(factor)))
    };
    ((count * 618 / 1000).max(1)..).find(is_coprime).expect("one more than `count` is coprime")
}

impl Progress {
    fn next_pause(&self) -> Instant {
        self.times.front().copied().unwrap_or(Instant::NEVER)
    }

    fn fail(&mut self, cause: &io::Error) {
        self.report.failure.get_or_insert_with(|| cause.to_string());
        self.maker = None;
    }

    /// Begins the snapshot that follows the `latest`, if one is to come.
    fn next_draft(&mut self, family: &Family<'_>, latest: Option<&Index>) -> Option<Draft> {
        if self.times.is_empty() {
            self.maker.take().iter_mut().for_each(|maker| maker.has_succeeded = true);
            return None;
        }
        family.cache.draft(latest).inspect_err(|cause| self.fail(cause)).ok()
    }
}
