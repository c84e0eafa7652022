//! How much real memory a run takes: its processes' private pages, their page tables, and its memory files.
//!
//! Only `smaps_rollup` divides a page among the processes that share it since a fork, and to do that Linux walks
//! all their page tables. So a census adds up Linux's counters, which count such a page for each, and only for the
//! processes that have run. It asks what they share only if the sum is high enough to matter.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use rustc_hash::{FxHashMap, FxHashSet};
use rustix::time::{ClockId, clock_gettime};
use tidelock_protocol::layout::{CODE_BYTES, FIRST_MEMORY_FILE_FD};
use xxhash_rust::xxh3::xxh3_64;

use crate::guests::cpu_of_process;
use crate::machine::field_in;

/// In less processor time than this, a process can't grow by more than a few megabytes.
const MIN_CPU: Duration = Duration::from_millis(1);
/// Keeping up with what forked processes share takes at most this share of one processor.
const SHARING_SHARE: u32 = 200;
/// All guests share a copy of the shim's code and of the start of the world, which is no larger than this.
const MAX_COMMON_BYTES: u64 = CODE_BYTES + (8 << 20);
/// A process that shares this much more than that has forked, or was forked.
const FORKED_BYTES: u64 = 1 << 20;
/// All guests are measured once one has over this share of a sample's memory, and would stand for more than these bytes.
const OUTLIER_SHARE: u64 = 4;
const MAX_SAMPLING_ERROR_BYTES: u64 = 256 << 20;

pub struct Census {
    engine: (u32, Process),
    /// At most about this many guests are measured, and stand for the rest.
    sample: usize,
    guests: FxHashMap<u32, Process>,
    guest_count: usize,
    /// The sizes of the memory files, by inode.
    file_bytes: FxHashMap<u64, u64>,
    /// What every guest shares with the others.
    common_bytes: u64,
    next_look_at_sharing: Instant,
}

#[derive(Default)]
pub(crate) struct Process {
    /// The pages that are in no file, whoever else has them.
    private_bytes: u64,
    table_bytes: u64,
    /// Whether the last measurement found it larger by a quarter than the one before, as it is while it starts.
    pub is_growing: bool,
    /// The part of `private_bytes` that other processes answer for, once that has been asked.
    shared_bytes: Option<u64>,
    /// The memory files that it has open, with their inodes.
    files: Vec<(PathBuf, u64)>,
    /// Its processor time when it was last read, and when its files were last listed.
    read_at: Option<Duration>,
    listed_at: Duration,
}

impl Census {
    /// Of the process `engine` and all its guests.
    pub fn of(engine: u32) -> Self {
        Self::sampled(engine, usize::MAX)
    }

    pub fn sampled(engine: u32, sample: usize) -> Self {
        Self {
            engine: (engine, Process::default()),
            sample,
            guests: FxHashMap::default(),
            guest_count: 0,
            file_bytes: FxHashMap::default(),
            common_bytes: 0,
            next_look_at_sharing: Instant::now(),
        }
    }

    /// How many real processes the guests had at the last measurement.
    pub fn guest_count(&self) -> usize {
        self.guest_count
    }

    /// Returns the bytes that the run takes. An answer of up to `harmless_bytes` may be too high.
    pub fn measure(&mut self, harmless_bytes: u64) -> u64 {
        let children = children_of(self.engine.0);
        self.guest_count = children.len();
        // The sample stays the same for as long as the number of guests doesn't double.
        let stride = children.len().div_ceil(self.sample).next_power_of_two() as u64;
        let is_sampled = |pid: &u32| xxh3_64(&pid.to_le_bytes()).is_multiple_of(stride);
        let mut known = std::mem::take(&mut self.guests);
        self.guests.reserve(known.len());
        for pid in children.into_iter().filter(is_sampled) {
            let (mut guest, cpu) = (known.remove(&pid).unwrap_or_default(), cpu_of_process(pid));
            let old_bytes = self.own_bytes(&guest);
            // A process that has hardly begun is read as often as its time grows by an eighth.
            if guest.read_at.is_none_or(|read_at| cpu.abs_diff(read_at) > MIN_CPU.min(read_at / 8))
            {
                guest.read(pid, cpu, FIRST_MEMORY_FILE_FD, &mut self.file_bytes);
            }
            guest.is_growing = self.own_bytes(&guest) > old_bytes + old_bytes / 4;
            self.guests.insert(pid, guest);
        }
        self.read_engine();
        self.look_at_sharing(harmless_bytes);
        if stride > 1 && self.has_outlier(stride) {
            self.sample = usize::MAX;
            return self.measure(harmless_bytes);
        }
        self.total_bytes()
    }

    /// Whether one large guest weighs so much in the sample that it can't stand for `stride` guests.
    fn has_outlier(&self, stride: u64) -> bool {
        let sizes = self.guests.values().map(|guest| self.own_bytes(guest) + guest.table_bytes);
        let largest = sizes.clone().max().unwrap_or(0);
        largest > sizes.sum::<u64>() / OUTLIER_SHARE && largest * stride > MAX_SAMPLING_ERROR_BYTES
    }

    pub(crate) fn read_engine(&mut self) {
        let (pid, engine) = &mut self.engine;
        engine.read(*pid, cpu_of_process(*pid), 0, &mut self.file_bytes);
    }

    /// The engine has filled guests' pages, of which their own time shows nothing.
    pub(crate) fn forget_guests(&mut self) {
        self.guests.clear();
    }

    /// The same, at any cost.
    pub(crate) fn measure_exactly(&mut self) -> u64 {
        self.guests.clear();
        self.measure(0)
    }

    fn look_at_sharing(&mut self, harmless_bytes: u64) {
        // A sample's figure goes to other machines, where it may do harm. The look leaves no mark on the guest, which may yet fork.
        if self.sample != usize::MAX
            && self.common_bytes == 0
            && let Some((&pid, _)) = self.guests.iter().min_by_key(|(_, guest)| guest.private_bytes)
        {
            let mut smallest = Process::default();
            smallest.read_sharing(pid);
            self.common_bytes = smallest.shared_bytes.unwrap_or(0).min(MAX_COMMON_BYTES);
        }
        // The smallest guest shows what all have in common, and that is often enough.
        for most in [1, usize::MAX] {
            if self.total_bytes() > harmless_bytes {
                let unasked =
                    self.guests.iter_mut().filter(|(_, guest)| guest.shared_bytes.is_none());
                let mut unasked = Vec::from_iter(unasked);
                unasked.sort_by_key(|(_, guest)| guest.private_bytes);
                unasked.into_iter().take(most).for_each(|(&pid, guest)| guest.read_sharing(pid));
                let shared = self.guests.values().filter_map(|guest| guest.shared_bytes);
                self.common_bytes = shared.min().unwrap_or(0).min(MAX_COMMON_BYTES);
            }
        }
        if Instant::now() >= self.next_look_at_sharing {
            let (started, least_bytes) = (thread_cpu(), self.common_bytes + FORKED_BYTES);
            let forked =
                self.guests.iter_mut().filter(|(_, guest)| guest.shared_bytes > Some(least_bytes));
            forked.for_each(|(&pid, guest)| guest.read_sharing(pid));
            self.next_look_at_sharing = Instant::now() + (thread_cpu() - started) * SHARING_SHARE;
        }
    }

    /// Whether the guest shares pages since a fork, besides those that all guests have.
    pub(crate) fn has_forked(&self, guest: &Process) -> bool {
        guest.shared_bytes > Some(self.common_bytes + FORKED_BYTES)
    }

    /// The guest's share of the pages that are in no file.
    pub(crate) fn own_bytes(&self, guest: &Process) -> u64 {
        guest.private_bytes.saturating_sub(guest.shared_bytes.unwrap_or(self.common_bytes))
    }

    /// As of the last measurement, and of any [`Self::read_again`] since.
    pub(crate) fn total_bytes(&self) -> u64 {
        let engine = &self.engine.1;
        let mut guests_bytes = 0;
        let (mut met, mut common_files) =
            (FxHashSet::default(), FxHashSet::from_iter(engine.inodes()));
        for guest in self.guests.values() {
            guests_bytes += self.own_bytes(guest) + guest.table_bytes;
            // A file that is met twice is common to many, and so stands for no other.
            common_files.extend(guest.inodes().filter(|&inode| !met.insert(inode)));
        }
        let size = |inode| self.file_bytes.get(inode).copied().unwrap_or(0);
        guests_bytes += met.difference(&common_files).map(size).sum::<u64>();
        guests_bytes * self.guest_count as u64 / self.guests.len().max(1) as u64
            + common_files.iter().map(size).sum::<u64>()
            + engine.private_bytes
            + engine.table_bytes
    }

    /// The guests' own pages and their hosts' memory files, as of the last measurement.
    pub(crate) fn guests_bytes(&self) -> u64 {
        let engine = &self.engine.1;
        let of_files: u64 = FxHashSet::from_iter(engine.inodes())
            .iter()
            .filter_map(|inode| self.file_bytes.get(inode))
            .sum();
        self.total_bytes().saturating_sub(engine.private_bytes + engine.table_bytes + of_files)
    }

    pub(crate) fn guests(&self) -> impl Iterator<Item = (u32, &Process)> {
        self.guests.iter().map(|(&pid, guest)| (pid, guest))
    }

    pub(crate) fn guest(&self, pid: u32) -> Option<&Process> {
        self.guests.get(&pid)
    }

    /// The size of the guest's memory files, where its host's heap is.
    pub(crate) fn heap_bytes(&self, guest: &Process) -> u64 {
        guest.inodes().filter_map(|inode| self.file_bytes.get(&inode)).sum()
    }

    /// Some of the guest's pages have been parked.
    pub(crate) fn read_again(&mut self, pid: u32) {
        if let Some(guest) = self.guests.get_mut(&pid) {
            guest.read(pid, cpu_of_process(pid), FIRST_MEMORY_FILE_FD, &mut self.file_bytes);
        }
    }
}

impl Process {
    /// That of its first memory file, which all the processes of its host have.
    pub fn heap_inode(&self) -> Option<u64> {
        self.inodes().next()
    }

    fn inodes(&self) -> impl Iterator<Item = u64> {
        self.files.iter().map(|&(_, inode)| inode)
    }

    /// A memory file takes memory whether or not any process has touched its pages. Those from `first_fd` on
    /// are looked at.
    fn read(
        &mut self,
        pid: u32,
        cpu: Duration,
        first_fd: i32,
        file_bytes: &mut FxHashMap<u64, u64>,
    ) {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        [self.private_bytes, self.table_bytes] =
            ["RssAnon:", "VmPTE:"].map(|name| field_in(&status, name).unwrap_or(0) << 10);
        self.read_at = Some(cpu);
        if self.files.is_empty() || cpu > self.listed_at + self.listed_at / 4 {
            (self.files, self.listed_at) = (memory_files(pid, first_fd), cpu);
        }
        for (path, inode) in &self.files {
            if let Ok(file) = fs::metadata(path) {
                file_bytes
                    .insert(*inode, if file.ino() == *inode { file.blocks() * 512 } else { 0 });
            }
        }
    }

    fn read_sharing(&mut self, pid: u32) {
        let rollup = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).unwrap_or_default();
        let kib = field_in(&rollup, "Anonymous:").zip(field_in(&rollup, "Pss_Anon:"));
        self.shared_bytes =
            kib.map(|(all, own)| all.saturating_sub(own) << 10).or(self.shared_bytes);
    }
}

fn memory_files(pid: u32, first_fd: i32) -> Vec<(PathBuf, u64)> {
    let open = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    Vec::from_iter(open.filter_map(|entry| {
        entry.file_name().to_str()?.parse().ok().filter(|&fd: &i32| fd >= first_fd)?;
        fs::read_link(entry.path()).ok()?.to_str()?.strip_prefix("/memfd:")?;
        Some((entry.path(), fs::metadata(entry.path()).ok()?.ino()))
    }))
}

pub(crate) fn children_of(pid: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
    lists.collect::<String>().split_whitespace().filter_map(|pid| pid.parse().ok()).collect()
}

pub(crate) fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[test]
fn memory_that_is_touched_is_counted() {
    let block = std::hint::black_box(vec![1_u8; 64 << 20]);
    assert!(Census::of(std::process::id()).measure(0) >= block.len() as u64);
}

#[test]
fn one_large_guest_in_the_sample_counts_once() {
    use std::io::{Read, Write};
    use std::process::{Child, Command, Stdio};

    let script = "read go && held=$(yes | head -c 64000000) && echo && read end";
    let mut command = Command::new("sh");
    command.args(["-c", script]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let is_sampled = |guest: &Child| xxh3_64(&guest.id().to_le_bytes()).is_multiple_of(32);
    let mut guests = Vec::new();
    while guests.len() < 100 || !guests.last().is_some_and(is_sampled) {
        guests.push(command.spawn().unwrap());
    }
    let large = guests.last_mut().unwrap();
    large.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
    large.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let sampled = Census::sampled(std::process::id(), guests.len().div_ceil(16));
    let [sampled, whole] = [sampled, Census::of(std::process::id())].map(|mut census| {
        census.measure(0);
        census.guests_bytes()
    });
    for mut guest in guests {
        guest.wait().unwrap();
    }
    assert!(sampled < 2 * whole, "{sampled} {whole}");
}
