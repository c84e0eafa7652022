//! About how much memory a run and its guests take.

use std::fs;

/// Of thousands of guests, this many are measured and stand for the rest.
const SAMPLE: usize = 32;

pub fn of_family(pid: u32) -> u64 {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists = threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok());
    let lists: String = lists.collect();
    let guests: Vec<u32> = lists.split_whitespace().filter_map(|it| it.parse().ok()).collect();
    let stride = guests.len().div_ceil(SAMPLE).max(1);
    let sampled: u64 = guests.iter().step_by(stride).map(|&guest| of_process(guest)).sum();
    of_process(pid) + sampled * stride as u64
}

/// Its share of its pages, and its page tables.
fn of_process(pid: u32) -> u64 {
    let field = |file: &str, name: &str| -> Option<u64> {
        let text = fs::read_to_string(format!("/proc/{pid}/{file}")).ok()?;
        text.split_once(name)?.1.split_whitespace().next()?.parse().ok()
    };
    let share_kib = field("smaps_rollup", "\nPss:").or_else(|| field("status", "\nVmRSS:"));
    (share_kib.unwrap_or(0) + field("status", "\nVmPTE:").unwrap_or(0)) << 10
}

#[test]
fn memory_that_is_touched_is_counted() {
    let block = std::hint::black_box(vec![1_u8; 64 << 20]);
    assert!(of_family(std::process::id()) >= block.len() as u64);
}
