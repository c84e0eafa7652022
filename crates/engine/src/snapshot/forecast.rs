//! Foretells the size of a snapshot from its first parts, so that one which can't fit is given up early.
//!
//! A sample can't say how many pages are equal. So the pages that are still to come are expected to cost what the latest
//! have, and not what the first did, among which were those that many processes have.

/// The snapshot is judged each time that this share of its pages has been stored, from the second time on.
const STEPS: u64 = 32;

#[derive(Default)]
pub struct Forecast {
    expected_pages: u64,
    pages: u64,
    /// The pages, and the file's size, at the end of each step.
    marks: Vec<(u64, u64)>,
}

impl Forecast {
    pub fn new(expected_pages: u64) -> Self {
        Self { expected_pages, ..Self::default() }
    }

    /// So many more `pages` have been stored, and the file has `bytes`. At the end of a step, returns its likely size.
    pub fn add(&mut self, pages: u64, bytes: u64) -> Option<u64> {
        self.pages += pages;
        let last_mark = self.marks.last().map_or(0, |&(pages, _)| pages);
        if self.pages >= self.expected_pages || self.pages - last_mark < self.expected_pages / STEPS
        {
            return None;
        }
        self.marks.push((self.pages, bytes));
        // The later half of what has been stored.
        let (old_pages, old_bytes) = self.marks[(self.marks.len() / 2).checked_sub(1)?];
        let bytes_a_page = bytes.saturating_sub(old_bytes) / (self.pages - old_pages).max(1);
        Some(bytes + bytes_a_page * (self.expected_pages - self.pages))
    }
}

#[test]
fn the_pages_that_all_processes_share_count_once() {
    let mut forecast = Forecast::new(3200);
    assert_eq!(forecast.add(100, 400_000), None);
    assert_eq!(forecast.add(50, 450_000), None);
    assert_eq!(forecast.add(50, 500_000), Some(3_500_000));
    assert_eq!(forecast.add(3000, 3_500_000), None);
}
