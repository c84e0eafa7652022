//! What `/proc` says of a running engine and its guests. A process that has gone counts as nothing.

use std::fs;

use anyhow::Result;

pub fn children_of(parent: u32) -> Result<Vec<u32>> {
    let pids = fs::read_dir("/proc")?.flatten();
    let pids = pids.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    Ok(pids.filter(|&pid| field(pid, "status", "PPid:") == Some(parent.into())).collect())
}

/// Of all of the engine's threads, and of all guests.
pub fn cpu_s(engine: u32) -> Result<f64> {
    let threads = fs::read_dir(format!("/proc/{engine}/task"))?.flatten().map(|entry| entry.path());
    let guests = children_of(engine)?.into_iter().map(|pid| format!("/proc/{pid}").into());
    let running_ns = threads.chain(guests).filter_map(|folder| {
        fs::read_to_string(folder.join("schedstat")).ok()?.split(' ').next()?.parse::<f64>().ok()
    });
    Ok(running_ns.sum::<f64>() / 1e9)
}

/// Its page tables, and its share of the memory that it maps. That includes all that a guest maps.
/// Real files are left out: among thousands, a process's share of them is next to nothing.
pub fn bytes_of(pid: u32) -> u64 {
    private_bytes_of(pid) + (field(pid, "smaps_rollup", "Pss_Shmem:").unwrap_or(0) << 10)
}

/// The same without shared memory.
pub fn private_bytes_of(pid: u32) -> u64 {
    let parts_kib = [field(pid, "smaps_rollup", "Pss_Anon:"), field(pid, "status", "VmPTE:")];
    parts_kib.into_iter().flatten().sum::<u64>() << 10
}

fn field(pid: u32, file: &str, name: &str) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{pid}/{file}")).ok()?;
    text.split_whitespace().skip_while(|&word| word != name).nth(1)?.parse().ok()
}
