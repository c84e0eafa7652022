//! Generated code that runs *in place*, outside the cache. A page that is watched, and that the
//! [`scan`](crate::scan) finds clean, is *opened*: it becomes executable until its watch ends. So no page is ever
//! writable and executable at once. Opening changes no byte of it, so its guest can't tell where it runs.

use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::profile::Cost;
use xxhash_rust::xxh3::xxh3_64;

use crate::Process;
use crate::cache::Cache;
use crate::decode::{code, page_of};
use crate::scan::{MARGIN_BYTES, Verdict, Window};

/// The last scan of a page.
#[derive(Clone, Copy)]
pub struct Scan {
    /// Of its window. Most watches end with no change, and then it needs no other.
    hash: u64,
    verdict: Verdict,
    /// How often it has been asked for since the window changed.
    uses: u32,
}

impl Cache {
    /// Control has come to `entry`, and needs the page of `address`. Returns whether the processor itself
    /// may now run that.
    pub fn open(&mut self, address: u64, entry: u64, process: &mut impl Process) -> bool {
        let page = page_of(address);
        let Ok(kind) = self.watch(page, process) else { return false };
        if !kind.may_be_opened || kind.is_aliased {
            return kind.runs_natively;
        }
        if self.page(page).is_open {
            return true;
        }
        if self.scan(page, entry, process) != Verdict::Clean {
            return false;
        }
        self.change_page(page, |page| page.is_open = true);
        process.let_run(page);
        true
    }

    fn scan(&mut self, page: u64, entry: u64, process: &mut impl Process) -> Verdict {
        let before = process.code_page(page.wrapping_sub(PAGE_BYTES)).map_or(0, |_| MARGIN_BYTES);
        let after = process.code_page(page + PAGE_BYTES).map_or(0, |_| MARGIN_BYTES);
        let (start, end) = (page - before as u64, before + PAGE_BYTES as usize);
        let bytes = code(start, end + after);
        let hash = xxh3_64(bytes);
        let last = self.page(page).scan.filter(|last| last.hash == hash);
        let uses = last.map_or(1, |last| last.uses.saturating_add(1));
        let is_settled =
            |last: &Scan| last.verdict != Verdict::Unexplained || !uses.is_power_of_two();
        let verdict = last.filter(is_settled).map(|last| last.verdict).unwrap_or_else(|| {
            process.count(Cost::Scans);
            let window = Window { bytes, page: before..end, traps_cpuid: process.traps_cpuid() };
            let entries = self.block_starts(page).chain([entry]);
            window.judge(entries.map(|entry| entry.wrapping_sub(start) as usize))
        });
        self.change_page(page, |page| page.scan = Some(Scan { hash, verdict, uses }));
        verdict
    }
}
