//! Parks guests' cold pages in the [`store`], to make room. [`crate::memory`] says when, and
//! [`tidelock_protocol::parking`] how a process is visited. This decides whom to visit.
//!
//! Parking knows only real processes, and a host can't tell that it happens.

mod account;
mod desk;
mod history;
mod lists;
mod resident;
mod round;
mod store;
mod visit;

use std::cmp::Reverse;
use std::path::Path;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::process::Pid;
use rustix::thread::futex;
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::parking::DESKS;

pub use self::account::{ParkedPages, ParkingReport};
pub use self::history::RESTLESS_RETURNS;
pub use self::resident::{MapsLine, PM_FILE, PM_MMAP_EXCLUSIVE, PM_PRESENT};
use self::round::{Call, Part};
pub use self::store::{Key, PACKED_BYTES, PageStore, StoreIndex, pack_page, unpack_page};
use self::visit::{Choice, Outcome};
use crate::census::Census;
use crate::shared_memory::SharedMemory;
use crate::spill::SpillFile;
use crate::{Error, cannot};

/// A visit costs about as much as parking this many bytes does.
const MIN_GAIN_BYTES: u64 = 32 * PAGE_BYTES;
/// The new pages of a process that is still growing fast are expected to stay away for this long.
const STAY_WHILE_STARTING_MS: u32 = 1_000;
/// What Linux keeps for a real mapping: its `vm_area_struct`, an `anon_vma_chain` and a share of a tree.
const BYTES_PER_MAPPING: u64 = 300;

/// Is told when parking, or saving a snapshot, begins and ends. An allocator that keeps what is freed should give it back meanwhile,
/// since their lists come and go in all sizes.
pub static THRIFT: OnceLock<fn(bool)> = OnceLock::new();

/// [`THRIFT`] is on for as long as any of these lives.
pub struct Thrift(());

static THRIFTS: Mutex<usize> = Mutex::new(0);

impl Thrift {
    pub fn begin() -> Self {
        Self::count(1);
        Self(())
    }

    fn count(change: isize) {
        let mut count = THRIFTS.lock();
        *count = count.wrapping_add_signed(change);
        THRIFT.get().inspect(|set_thrift| set_thrift(*count > 0));
    }
}

impl Drop for Thrift {
    fn drop(&mut self) {
        Self::count(-1);
    }
}

/// A part as its last visit left it.
#[derive(Clone, Copy, Default)]
struct Visited {
    /// When that was, or when the part was first seen.
    at_ms: u32,
    /// The process that spoke for it.
    pid: u32,
    list: u32,
    resident_bytes: u64,
    mappings: u64,
}

/// A part as a census sees it.
#[derive(Default)]
struct Seen {
    pids: Vec<u32>,
    resident_bytes: u64,
    is_starting: bool,
}

/// A process, or a host's heap.
pub struct Taker {
    pub host: String,
    /// `None` for a heap.
    pub program: Option<String>,
    /// What it takes, with what it has parked.
    pub bytes: u64,
}

pub struct Parking {
    pages: Arc<ParkedPages>,
    visited: FxHashMap<Part, Visited>,
    threads: usize,
    /// It lives from the first shortage on.
    thrift: Option<Thrift>,
    /// When the run began, had it never been held.
    epoch: Arc<Mutex<Instant>>,
    /// How often pages that keep coming back have been seen to do so.
    pub restless_pages: u64,
}

/// Holds the guests up while it lasts, so that they take no more, and leave the workers' processors to parking.
pub struct Hold {
    pages: Arc<ParkedPages>,
    epoch: Arc<Mutex<Instant>>,
    since: Instant,
}

impl Drop for Hold {
    fn drop(&mut self) {
        let is_holding = &self.pages.board().is_holding;
        is_holding.store(0, Release);
        futex::wake(is_holding, futex::Flags::empty(), i32::MAX as u32)
            .expect("the board is mapped");
        *self.epoch.lock() += self.since.elapsed();
        self.pages.report.lock().held += self.since.elapsed();
    }
}

impl Parking {
    /// To be made before the guests are launched, which open its store.
    pub fn new(shared: Arc<SharedMemory>, folder: &Path, threads: usize) -> Result<Self, Error> {
        let pages =
            ParkedPages::new(shared, folder).map_err(cannot("make a file for parked pages"))?;
        Ok(Self {
            pages: Arc::new(pages),
            visited: FxHashMap::default(),
            threads: threads.min(DESKS),
            thrift: None,
            epoch: Arc::new(Mutex::new(Instant::now())),
            restless_pages: 0,
        })
    }

    pub fn pages(&self) -> Arc<ParkedPages> {
        self.pages.clone()
    }

    pub fn shared(&self) -> Arc<SharedMemory> {
        self.pages.shared.clone()
    }

    /// Tells processes the time, with which they mark the pages that come back.
    pub fn tick(&self) {
        self.pages.board().now_ms.store(self.epoch.lock().elapsed().as_millis() as u32, Relaxed);
    }

    pub fn hold(&self) -> Hold {
        self.pages.board().is_holding.store(1, Release);
        Hold { pages: self.pages(), epoch: self.epoch.clone(), since: Instant::now() }
    }

    /// Begins a round that is to park about `wanted_bytes` of the pages that are expected to stay away for `stay_ms`, or
    /// all of them. The parts that have been left alone longest go first. Returns false if no part is worth a visit.
    pub fn plan(&mut self, group: Pid, census: &Census, stay_ms: u32, wanted_bytes: u64) -> bool {
        if self.thrift.is_none() {
            self.thrift = Some(Thrift::begin());
            SpillFile::tighten(&self.pages.shared.control_block().spill);
        }
        let (now_ms, seen, mut calls) = (self.pages.now_ms(), parts(census), Vec::new());
        self.visited.retain(|part, _| seen.contains_key(part));
        let lists = self.pages.lists.lock();
        for (part, Seen { mut pids, resident_bytes, is_starting }) in seen {
            let visited =
                self.visited.entry(part).or_insert(Visited { at_ms: now_ms, ..Visited::default() });
            visited.resident_bytes = visited.resident_bytes.min(resident_bytes);
            let (away, back) = lists
                .get(visited.list)
                .map_or((0, &[][..]), |history| (history.away.len() as u64, &history.back));
            let cold_pages = back.iter().filter(|back| back.expected_stay_ms(now_ms) >= stay_ms);
            // Growth may be of pages that the last visit parked, and those can't have stayed away for longer.
            let mut growth_bytes = resident_bytes - visited.resident_bytes;
            if now_ms.wrapping_sub(visited.at_ms) < stay_ms {
                growth_bytes = growth_bytes.saturating_sub(away * PAGE_BYTES);
            }
            if is_starting && stay_ms > STAY_WHILE_STARTING_MS {
                growth_bytes = 0;
            }
            let gain_bytes = growth_bytes + cold_pages.count() as u64 * PAGE_BYTES;
            let least_bytes =
                if stay_ms == 0 { PAGE_BYTES } else { MIN_GAIN_BYTES.max(resident_bytes / 16) };
            if gain_bytes >= least_bytes {
                pids.sort_by_key(|&pid| pid != visited.pid);
                let call = Call { part, pids, choice: Choice::Cold { stay_ms } };
                calls.push(((visited.at_ms, Reverse(gain_bytes)), call));
            }
        }
        drop(lists);
        calls.sort_by_key(|&(rank, _)| rank);
        let has_calls = !calls.is_empty();
        let calls = calls.into_iter().map(|(_, call)| call).collect();
        self.pages.begin_round(group, calls, wanted_bytes);
        has_calls
    }

    /// Begins a round that parks all pages of the processes that share some since a fork. No other round takes those.
    pub fn plan_for_forks(&self, group: Pid, census: &Census) {
        let forked = census.guests().filter(|(_, guest)| census.has_forked(guest));
        let call = |pid| Call { part: Part::Process(pid), pids: vec![pid], choice: Choice::All };
        self.pages.begin_round(group, forked.map(|(pid, _)| call(pid)).collect(), u64::MAX);
    }

    pub fn is_round_over(&self) -> bool {
        self.pages.is_round_over()
    }

    /// Brings the `census` up to date with the visits that have been made. Returns how many pages they have parked.
    pub fn collect(&mut self, census: &mut Census) -> u64 {
        let (at_ms, mut pages) = (self.pages.now_ms(), 0);
        for (part, outcome) in self.pages.take_outcomes() {
            let Some(Outcome { pid, list, mappings, parked_pages, restless_pages, .. }) = outcome
            else {
                continue;
            };
            census.read_again(pid);
            let resident_bytes = census.guest(pid).map_or(0, |guest| match part {
                Part::Process(_) => census.own_bytes(guest),
                Part::Heap(_) => census.heap_bytes(guest),
            });
            self.visited.insert(part, Visited { at_ms, pid, list, resident_bytes, mappings });
            self.restless_pages += restless_pages;
            pages += parked_pages;
        }
        pages
    }

    /// Makes the round's visits on threads of its own. The caller has all the desks.
    pub fn finish_round(&self) -> Result<(), Error> {
        let work = |index| {
            while self.pages.make_next_call(index, None)? {}
            Ok(())
        };
        thread::scope(|scope| {
            let start = |index| {
                let thread = thread::Builder::new().name("parking".into());
                thread.spawn_scoped(scope, move || work(index)).ok()
            };
            let helpers = Vec::from_iter(
                (1..self.threads).take_while(|_| self.pages.has_calls()).filter_map(start),
            );
            let results = helpers.into_iter().map(|it| it.join().expect("a visit doesn't panic"));
            std::iter::once(work(0)).chain(results).collect()
        })
    }

    /// For `--disturb`: has any pages of any process parked, whatever it is doing. That is left to the workers if it
    /// `may_wait`.
    pub fn disturb(&self, group: Pid, may_wait: bool) -> Result<(), Error> {
        let _no_errands = self.pages.shared.parking_turn.write();
        let guests = crate::census::children_of(std::process::id());
        let call = fastrand::choice(guests).map(|pid| {
            let part = if fastrand::u8(..3) == 0 { Part::Heap(0) } else { Part::Process(pid) };
            Call { part, pids: vec![pid], choice: Choice::Random }
        });
        self.pages.add_to_round(group, call);
        if !may_wait {
            while self.pages.make_next_call(0, None)? {}
        }
        Ok(())
    }

    /// Asks every process what it runs. The caller has all the desks.
    pub fn programs(&self, group: Pid, census: &Census) -> Vec<Taker> {
        let seen = parts(census);
        let call = |(&part, seen): (&Part, &Seen)| Call {
            part,
            pids: seen.pids.clone(),
            choice: Choice::Nothing,
        };
        self.pages.take_outcomes();
        self.pages.begin_round(group, seen.iter().map(call).collect(), u64::MAX);
        let _only_for_a_message = self.finish_round();
        let (outcomes, lists) = (self.pages.take_outcomes(), self.pages.lists.lock());
        Vec::from_iter(outcomes.into_iter().filter_map(|(part, outcome)| {
            let Outcome { names, list, .. } = outcome?;
            let parked_bytes = lists.get(list)?.away.len() as u64 * PAGE_BYTES;
            let text = |name: &[u8]| {
                String::from_utf8_lossy(name).trim_end_matches('\0').escape_debug().to_string()
            };
            Some(Taker {
                host: text(&names.host),
                program: matches!(part, Part::Process(_)).then(|| text(&names.program)),
                bytes: seen[&part].resident_bytes + parked_bytes,
            })
        }))
    }

    /// The processor time that parking has cost the guests.
    pub fn guests_cpu(&self) -> Duration {
        Duration::from_nanos(self.pages.board().spent_ns.load(Relaxed))
    }

    pub fn store_bytes(&self) -> u64 {
        self.pages.store.file_bytes()
    }

    /// The memory that parking takes, and that no process is charged for.
    pub fn hidden_bytes(&self) -> u64 {
        let is_in_memory = || {
            rustix::fs::fstatfs(self.pages.store.file())
                .is_ok_and(|disk| disk.f_type == libc::TMPFS_MAGIC)
        };
        let store_bytes = Some(self.store_bytes()).filter(|&bytes| bytes > 0 && is_in_memory());
        let mappings: u64 = self.visited.values().map(|visited| visited.mappings).sum();
        store_bytes.unwrap_or(0) + mappings * BYTES_PER_MAPPING
    }
}

fn parts(census: &Census) -> FxHashMap<Part, Seen> {
    let mut parts = FxHashMap::<Part, Seen>::default();
    for (pid, guest) in census.guests() {
        let (resident_bytes, is_starting) = (census.own_bytes(guest), guest.is_growing);
        parts.insert(Part::Process(pid), Seen { pids: vec![pid], resident_bytes, is_starting });
        if let Some(inode) = guest.heap_inode() {
            let heap = parts.entry(Part::Heap(inode)).or_default();
            heap.pids.push(pid);
            heap.resident_bytes = census.heap_bytes(guest);
            heap.is_starting |= is_starting;
        }
    }
    parts
}
