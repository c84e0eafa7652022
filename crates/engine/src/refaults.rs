//! How much page cache a run needs for its [merged pages](crate::merging).
//!
//! They are a mapping of a file, so Linux counts them as spare, and evicts them before anything that could be parked.
//! So room is kept for each page that is merged. But nothing tells whether such a page is in use. So parked pages that keep
//! coming back take that room away, and major faults win it back. See journal/merged-pages-in-the-page-cache.md.

use std::fs;
use std::mem::{replace, take};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tidelock_protocol::layout::PAGE_BYTES;

use crate::census::{children_of, thread_cpu};

/// Looking at the guests takes at most this share of one processor.
const LOOK_SHARE: u32 = 50;
/// A page that comes back shows that more than itself have been sent away, or soon will be.
const PAGES_A_FAULT: u64 = 8;
/// A run is given up if its guests wait for the disk so many times as long as they compute, while the merged pages come
/// back several times over, or for a whole [`LONG_WAIT`].
const MAX_WAIT_FACTOR: u32 = 2;
const MAX_TURNOVERS: u64 = 4;
/// What a major fault takes on a quick disk. The true wait would also count the machine's other load.
const FAULT_TIME: Duration = Duration::from_micros(100);
/// Fewer faults than this are soon over.
const MIN_THRASHING_FAULTS: u64 = 1 << 18;
/// On a slow disk they are not, so this time with at least so many faults is judged too.
const LONG_WAIT: Duration = Duration::from_secs(60);
const MIN_SLOW_FAULTS: u64 = 1 << 14;

#[derive(Clone, Copy, Default)]
pub(crate) struct Situation {
    pub merged_bytes: u64,
    /// What the page cache may take, and how near to that a run may come before it is watched.
    pub spare_bytes: u64,
    pub margin_bytes: u64,
    /// How often parked pages have come back soon.
    pub restless_pages: u64,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    faults: u64,
    user_time: Duration,
}

#[derive(Default)]
pub(crate) struct Refaults {
    /// By guest, at the last look. It is empty while the merged pages fit.
    known: FxHashMap<u32, Usage>,
    next_look: Option<Instant>,
    /// Since the merged pages last fitted, or thrashing was last ruled out.
    recent: Usage,
    recent_since: Option<Instant>,
    /// What [`Self::look`] was told then.
    merged_bytes: u64,
    restless_pages: u64,
    wanted_bytes: u64,
    is_thrashing: bool,
}

impl Refaults {
    /// The memory that is to be left to the page cache.
    pub fn wanted_bytes(&self) -> u64 {
        self.wanted_bytes
    }

    pub fn is_thrashing(&self) -> bool {
        self.is_thrashing
    }

    pub fn look(&mut self, memory: Situation) {
        if memory.merged_bytes == 0 || self.next_look.is_some_and(|at| Instant::now() < at) {
            return;
        }
        let (started, mut used) = (thread_cpu(), Usage::default());
        if memory.spare_bytes < memory.merged_bytes + memory.margin_bytes {
            used = self.read_guests();
        } else {
            self.known.clear();
        }
        self.next_look = Some(Instant::now() + (thread_cpu() - started) * LOOK_SHARE);
        self.add(used, memory, Instant::now());
    }

    /// Returns what the guests of the last look have used since.
    fn read_guests(&mut self) -> Usage {
        let (before, mut used) = (take(&mut self.known), Usage::default());
        for pid in children_of(std::process::id()) {
            let Some(now) = usage_of(pid) else { continue };
            let before = before.get(&pid).unwrap_or(&now);
            used.faults += now.faults.saturating_sub(before.faults);
            used.user_time += now.user_time.saturating_sub(before.user_time);
            self.known.insert(pid, now);
        }
        used
    }

    fn add(&mut self, used: Usage, memory: Situation, now: Instant) {
        let Situation { merged_bytes, spare_bytes, restless_pages, .. } = memory;
        let new_bytes = merged_bytes - replace(&mut self.merged_bytes, merged_bytes);
        let returns = restless_pages - replace(&mut self.restless_pages, restless_pages);
        let [won_bytes, lost_bytes] =
            [used.faults, returns].map(|pages| pages * PAGES_A_FAULT * PAGE_BYTES);
        self.wanted_bytes = (self.wanted_bytes + new_bytes + won_bytes)
            .saturating_sub(lost_bytes)
            .min(merged_bytes);
        if spare_bytes >= merged_bytes {
            (self.recent, self.recent_since) = Default::default();
            return;
        }
        self.recent.faults += used.faults;
        self.recent.user_time += used.user_time;
        let is_long = now - *self.recent_since.get_or_insert(now) >= LONG_WAIT;
        let many_faults = MIN_THRASHING_FAULTS.max(merged_bytes / PAGE_BYTES * MAX_TURNOVERS);
        if is_long || self.recent.faults > many_faults {
            let Usage { faults, user_time } = take(&mut self.recent);
            self.recent_since = Some(now);
            self.is_thrashing = faults >= MIN_SLOW_FAULTS
                && FAULT_TIME.mul_f64(faults as f64) > user_time * MAX_WAIT_FACTOR;
        }
    }
}

fn usage_of(pid: u32) -> Option<Usage> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The name may hold anything, and is followed by the third field.
    let fields = stat.rsplit_once(')')?.1.split_ascii_whitespace();
    let field = |number: usize| fields.clone().nth(number - 3)?.parse::<u64>().ok();
    let user_ms = field(14)? * 1000 / rustix::param::clock_ticks_per_second();
    Some(Usage { faults: field(12)?, user_time: Duration::from_millis(user_ms) })
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    fn usage(bytes: u64, user_s: u64) -> Usage {
        Usage { faults: bytes / PAGE_BYTES, user_time: Duration::from_secs(user_s) }
    }

    #[test]
    fn room_goes_to_the_kind_of_page_that_keeps_coming_back() {
        let (mut refaults, quarter) = (Refaults::default(), GIB / 4 / PAGES_A_FAULT);
        let mut memory = Situation { merged_bytes: GIB, ..Situation::default() };
        refaults.add(usage(0, 1), memory, Instant::now());
        assert_eq!(refaults.wanted_bytes(), GIB);
        memory.restless_pages = 2 * quarter / PAGE_BYTES;
        refaults.add(usage(0, 1), memory, Instant::now());
        assert_eq!(refaults.wanted_bytes(), GIB / 2);
        refaults.add(usage(quarter, 1), memory, Instant::now());
        assert_eq!(refaults.wanted_bytes(), GIB / 4 * 3);
        refaults.add(usage(GIB, 1), memory, Instant::now());
        assert_eq!(refaults.wanted_bytes(), GIB);
    }

    #[test]
    fn a_run_thrashes_only_if_its_merged_pages_do_not_fit_and_it_mostly_waits_for_them() {
        for (user_s, spare_bytes, thrashes) in [(1, 0, true), (100, 0, false), (1, GIB, false)] {
            let mut refaults = Refaults::default();
            let memory = Situation { merged_bytes: GIB, spare_bytes, ..Situation::default() };
            refaults.add(usage(3 * GIB, user_s), memory, Instant::now());
            assert!(!refaults.is_thrashing());
            refaults.add(usage(3 * GIB, user_s), memory, Instant::now());
            assert_eq!(refaults.is_thrashing(), thrashes);
        }
    }

    #[test]
    fn on_a_slow_disk_that_is_found_after_a_minute() {
        let memory = Situation { merged_bytes: GIB, ..Situation::default() };
        for (bytes, thrashes) in [(GIB / 8, true), (GIB / 128, false)] {
            let (mut refaults, start) = (Refaults::default(), Instant::now());
            refaults.add(usage(bytes, 0), memory, start);
            assert!(!refaults.is_thrashing());
            refaults.add(usage(bytes, 0), memory, start + LONG_WAIT);
            assert_eq!(refaults.is_thrashing(), thrashes);
        }
    }
}
