//! Where the bytes of one extent lie. They start in the memory file, and can leave it in two ways.
//!
//! - The pages of a file that nobody maps go one by one to the run's page store, which keeps equal ones once.
//!   A write replaces such a page by one in the memory file.
//! - A mapping needs its pages in a row. So a mapped file moves for good to *windows*, which are ranges of a
//!   real file. ext4 allows a file only 256 extents' worth, so each window is taken when it is first
//!   needed, and is as long as all those before it.

use alloc::collections::BTreeMap;
use alloc::rc::Rc;
use alloc::vec;
use alloc::vec::Vec;
use core::cell::RefCell;
use core::mem::take;
use core::ops::Range;

use rangemap::RangeSet;
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::mailbox::PART_BYTES;
use tidelock_protocol::spill::SpilledPage;

use super::spill::Spiller;
use super::table::PageTable;
use crate::lent_page::Lender;
use crate::page::{page_down, page_up};
use crate::platform::Platform;

const FIRST_WINDOW_BYTES: u64 = 4 << 20;
const MIN_SAMPLED_BYTES: u64 = 16 << 10;

pub struct Contents {
    platform: &'static dyn Platform,
    spiller: Rc<Spiller>,
    /// Its part of the memory file.
    home: Range<u64>,
    /// It holds a file of the host's disk. What is memory on Linux stays memory here.
    may_be_spilled: bool,
    /// The pages that may be other than zeros there, if it may be spilled.
    held: RangeSet<u64>,
    /// As much of that as the platform counts.
    counted_bytes: u64,
    /// These are holes at home, and there are none once it has windows.
    spilled: PageTable,
    was_spilled: bool,
    /// How often it has been asked for a sample since it was last written.
    looks: u32,
    /// The place of each window that has been needed, by the offset at which it starts.
    windows: Option<BTreeMap<u64, u64>>,
}

/// The offsets that share a window with `offset`.
fn window_around(offset: u64) -> Range<u64> {
    match offset {
        ..FIRST_WINDOW_BYTES => 0..FIRST_WINDOW_BYTES,
        _ => 1 << offset.ilog2()..2 << offset.ilog2(),
    }
}

impl Contents {
    pub fn new(spiller: Rc<Spiller>, home: Range<u64>, may_be_spilled: bool) -> Self {
        let (held, counted_bytes, spilled, was_spilled, windows) = Default::default();
        let platform = spiller.platform;
        Self {
            platform,
            spiller,
            home,
            may_be_spilled,
            held,
            counted_bytes,
            spilled,
            was_spilled,
            looks: 0,
            windows,
        }
    }

    pub fn was_spilled(&self) -> bool {
        self.was_spilled
    }

    fn length(&self) -> u64 {
        self.home.end - self.home.start
    }

    /// Up to the result, the places of the bytes from `offset` on follow each other.
    pub fn end_of_run(&self, offset: u64) -> u64 {
        if self.windows.is_some() { window_around(offset).end } else { u64::MAX }
    }

    /// `bytes`, cut at the ends of runs.
    fn runs(&self, mut bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> + use<> {
        let has_windows = self.windows.is_some();
        core::iter::from_fn(move || {
            let end = if has_windows { window_around(bytes.start).end } else { u64::MAX };
            let run = bytes.start..end.min(bytes.end);
            bytes.start = run.end;
            (!run.is_empty()).then_some(run)
        })
    }

    /// The platform's offset for `offset`. `None` if its window has never been needed, and so is zeros.
    fn place_of(&self, offset: u64) -> Option<u64> {
        let Some(windows) = &self.windows else { return Some(self.home.start + offset) };
        let start = window_around(offset).start;
        Some(windows.get(&start)? + (offset - start))
    }

    /// The same, with a new window if need be. If the run has none left, those bytes are at home.
    pub fn place_for(&mut self, offset: u64) -> u64 {
        let Some(windows) = &mut self.windows else { return self.home.start + offset };
        let Range { start, end } = window_around(offset);
        let open = || self.platform.open_window(end - start).unwrap_or(self.home.start + start);
        *windows.entry(start).or_insert_with(open) + (offset - start)
    }

    pub fn read(&self, offset: u64, into: &mut [u8]) {
        let (end, mut done) = (offset + into.len() as u64, offset);
        let within = |from, to| (from - offset) as usize..(to - offset) as usize;
        for (start, page) in self.spilled.around(offset..end) {
            let (from, to) = (start.max(offset), end.min(start + PAGE_BYTES));
            self.read_in_place(done, &mut into[within(done, from)]);
            self.platform.read_spilled(page, (from - start) as usize, &mut into[within(from, to)]);
            done = to;
        }
        self.read_in_place(done, &mut into[within(done, end)]);
    }

    fn read_in_place(&self, offset: u64, into: &mut [u8]) {
        for run in self.runs(offset..offset + into.len() as u64) {
            let part = &mut into[(run.start - offset) as usize..(run.end - offset) as usize];
            match self.place_of(run.start) {
                Some(place) => self.platform.read_memory_file(place, part),
                None => part.fill(0),
            }
        }
    }

    pub fn write(&mut self, offset: u64, from: &[u8]) {
        self.looks = 0;
        self.will_replace(offset..offset + from.len() as u64);
        self.write_in_place(offset, from);
        self.hold(offset..offset + from.len() as u64);
    }

    fn write_in_place(&mut self, offset: u64, from: &[u8]) {
        for run in self.runs(offset..offset + from.len() as u64) {
            let part = &from[(run.start - offset) as usize..(run.end - offset) as usize];
            self.platform.write_memory_file(self.place_for(run.start), part);
        }
    }

    /// Releases the spilled pages around `bytes`. Those of which a part is to stay come home first.
    fn will_replace(&mut self, bytes: Range<u64>) {
        if self.spilled.is_empty() {
            return;
        }
        let mut rest = bytes.clone();
        while !rest.is_empty() {
            let Some((start, page)) = self.spilled.around(rest.clone()).next() else { break };
            rest.start = start + PAGE_BYTES;
            if start < bytes.start || bytes.end < start + PAGE_BYTES {
                self.copy_back(start, page);
                self.hold(start..start + PAGE_BYTES);
            }
            self.spilled.set(start, None);
            self.spiller.release(page);
        }
    }

    fn copy_back(&mut self, offset: u64, page: SpilledPage) {
        let mut bytes = vec![0; PAGE_BYTES as usize];
        self.platform.read_spilled(page, 0, &mut bytes);
        self.write_in_place(offset, &bytes);
    }

    pub fn erase(&mut self, bytes: Range<u64>) {
        self.will_replace(bytes.clone());
        for run in self.runs(bytes.clone()) {
            if let Some(place) = self.place_of(run.start) {
                self.platform.erase_memory_file(place..place + (run.end - run.start));
            }
        }
    }

    /// The whole pages among `bytes` are zeros, and take no memory.
    pub fn let_go(&mut self, bytes: Range<u64>) {
        let pages = page_up(bytes.start)..page_down(bytes.end);
        if !pages.is_empty() && !self.held.is_empty() {
            let freed_bytes = pages.end - pages.start - self.unheld_bytes(&pages);
            self.set_count(self.counted_bytes.saturating_sub(freed_bytes));
            self.held.remove(pages);
        }
    }

    pub fn skip_hole(&self, offset: u64) -> u64 {
        let rest = offset..self.length().max(offset);
        let spilled = self.spilled.around(rest.clone()).next();
        let end = spilled.map_or(rest.end, |(start, _)| offset.max(start));
        let data_in = |run: Range<u64>| {
            let place = self.place_of(run.start)?;
            let hole_bytes = self.platform.skip_memory_file_hole(place) - place;
            (hole_bytes < run.end - run.start).then(|| run.start + hole_bytes)
        };
        self.runs(offset..end).find_map(data_in).unwrap_or(end)
    }

    fn unheld_bytes(&self, pages: &Range<u64>) -> u64 {
        self.held.gaps(pages).map(|gap| gap.end - gap.start).sum()
    }

    /// These bytes may take memory from now on.
    pub fn hold(&mut self, bytes: Range<u64>) {
        let is_held = || self.held.get(&bytes.start).is_some_and(|run| bytes.end <= run.end);
        if self.may_be_spilled && self.windows.is_none() && !bytes.is_empty() && !is_held() {
            let pages = page_down(bytes.start)..page_up(bytes.end);
            self.set_count(self.counted_bytes + self.unheld_bytes(&pages));
            self.held.insert(pages);
        }
    }

    pub fn counted_bytes(&self) -> u64 {
        self.counted_bytes
    }

    fn set_count(&mut self, bytes: u64) {
        if bytes != self.counted_bytes {
            self.platform.count_file_bytes(bytes as i64 - self.counted_bytes as i64);
            self.counted_bytes = bytes;
        }
    }

    /// Returns a page from the middle of what is in memory, at the second call since the last write, the fourth, the
    /// eighth and so on. A small file gives none.
    pub fn sample_at_rest(&mut self) -> Option<Vec<u8>> {
        self.looks = self.looks.saturating_add(1);
        if self.looks == 1
            || !self.looks.is_power_of_two()
            || self.counted_bytes < MIN_SAMPLED_BYTES
        {
            return None;
        }
        let longest = self.held.iter().max_by_key(|run| run.end - run.start)?;
        let mut page = vec![0; PAGE_BYTES as usize];
        self.read(page_down(longest.start.midpoint(longest.end)), &mut page);
        Some(page)
    }

    /// Even what can't leave memory is counted only until the next spill, or each write would cause one.
    pub fn stop_counting(&mut self) {
        self.set_count(0);
    }

    /// Gives `keep` whatever is at home, piece by piece, and frees its memory.
    fn leave_home(&mut self, mut keep: impl FnMut(&mut Self, u64, &[u8])) {
        let (home, mut buffer) = (self.home.start, vec![0; PART_BYTES]);
        for run in take(&mut self.held) {
            let mut place = self.platform.skip_memory_file_hole(home + run.start);
            while place < home + run.end {
                place = page_down(place);
                let end = (home + run.end).min(place + PART_BYTES as u64);
                let piece = &mut buffer[..(end - place) as usize];
                self.platform.read_memory_file(place, piece);
                self.platform.erase_memory_file(place..end);
                keep(self, place - home, piece);
                place = self.platform.skip_memory_file_hole(end);
            }
        }
    }

    /// Nothing may have it mapped.
    pub fn spill(&mut self) {
        self.was_spilled = true;
        self.leave_home(|contents, offset, piece| {
            let pages = piece.chunks(PAGE_BYTES as usize).zip(contents.platform.spill(piece));
            for (start, (bytes, spilled)) in (offset..).step_by(PAGE_BYTES as usize).zip(pages) {
                if spilled.is_some() {
                    contents.spilled.set(start, spilled);
                } else if bytes != [0; PAGE_BYTES as usize] {
                    contents.write_in_place(start, bytes);
                    contents.held.insert(start..start + PAGE_BYTES);
                }
            }
        });
    }

    pub fn move_to_windows(&mut self) {
        if self.windows.is_some() {
            return;
        }
        self.windows = Some(BTreeMap::new());
        self.stop_counting();
        self.leave_home(Self::write_in_place);
        for (start, page) in take(&mut self.spilled).around(0..self.length()) {
            self.copy_back(start, page);
            self.spiller.release(page);
        }
    }
}

impl Lender for RefCell<Contents> {
    fn read(&self, offset: u64, into: &mut [u8]) {
        self.borrow().read(offset, into);
    }
}

impl Drop for Contents {
    fn drop(&mut self) {
        self.erase(0..self.length());
        self.stop_counting();
        for (start, place) in self.windows.take().into_iter().flatten() {
            if !self.home.contains(&place) {
                self.platform.close_window(place..place + (window_around(start).end - start));
            }
        }
    }
}
