//! The processor time of a command whose children make runs, including the runs that are still going.

use std::time::Duration;

use super::read;
use crate::census::children_of;
use crate::guests::{cpu_of_process, reaped_cpu};

/// Returns what this process, its children and their guests and checkers have used so far.
pub fn cpu_of_family() -> Duration {
    let own = std::process::id();
    reaped_cpu() + cpu_of_process(own) + children_of(own).into_iter().map(cpu_of_tree).sum()
}

/// Returns what the process `pid` and its descendants have used so far.
pub fn cpu_of_tree(pid: u32) -> Duration {
    // Any more are taken for guests, which have no children, and may be too many to ask.
    const FEW: usize = 16;
    let (reaped, children) = (reaped_by(pid).unwrap_or_default(), children_of(pid));
    let of_child = if children.len() <= FEW { cpu_of_tree } else { cpu_of_process };
    reaped + cpu_of_process(pid) + children.into_iter().map(of_child).sum()
}

/// Returns the sum of `cutime` and `cstime`, which are fields 16 and 17 in `proc_pid_stat(5)`.
fn reaped_by(pid: u32) -> Option<Duration> {
    let stat = read(format!("/proc/{pid}/stat"))?;
    let fields = stat.rsplit_once(')')?.1.split_whitespace().skip(13).take(2);
    let ticks = fields.map(|field| field.parse::<u64>().ok()).sum::<Option<u64>>()?;
    Some(Duration::from_secs(ticks) / rustix::param::clock_ticks_per_second() as u32)
}
