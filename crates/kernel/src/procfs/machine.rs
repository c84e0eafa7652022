//! The top of `/proc`: the host as a whole.

use tidelock_protocol::layout::PAGE_BYTES;

use super::Shape::{self, *};
use super::{Subject, block, line, process, sysctl};
use crate::filesystem::{Mounted, Volume, mount_table};
use crate::ipc;
use crate::memory::{HOST_BYTES, free_bytes};
use crate::prelude::*;
use crate::process::usage;
use crate::task::{RELEASE, VERSION};
use crate::time::{self, Clock};

pub static PROC: Shape = Dir(&[
    ("", Each(process::HOSTS_INIT, &process::INIT)),
    ("", Each(process::PROCESSES, &process::PROCESS)),
    (
        "cgroups",
        Fixed(
            "#subsys_name\thierarchy\tnum_cgroups\tenabled\ncpuset\t0\t1\t1\ncpu\t0\t1\t1\ncpuacct\t0\t1\t1\nmemory\t0\t1\t1\npids\t0\t1\t1",
        ),
    ),
    ("cmdline", Fixed("root=/dev/sda1 rw")),
    ("cpuinfo", Composed(|kernel, _| Ok(crate::cpu::cpuinfo(kernel.plan.cpus).into()))),
    ("diskstats", Composed(block::statistics)),
    (
        "filesystems",
        Fixed("nodev\tsysfs\nnodev\ttmpfs\nnodev\tproc\nnodev\tcgroup2\nnodev\tdevpts\n\text4"),
    ),
    ("loadavg", Composed(load)),
    (
        "locks",
        Composed(|kernel, _| {
            Ok(kernel.filesystem.lock_listing(&kernel.waits, kernel.view()).into())
        }),
    ),
    ("meminfo", Composed(memory)),
    ("modules", Fixed("")),
    ("mounts", Link(|_, _| Ok(b"self/mounts".into()))),
    ("net", Link(|_, _| Ok(b"self/net".into()))),
    ("partitions", Composed(block::partitions)),
    ("self", Link(|kernel, _| Ok(format!("{}", kernel.view().show(kernel.pid().0)).into()))),
    ("stat", Composed(activity)),
    ("swaps", Fixed("Filename\t\t\t\tType\t\tSize\t\tUsed\t\tPriority")),
    ("sys", Dir(sysctl::ENTRIES)),
    (
        "thread-self",
        Link(|kernel, _| {
            let [pid, tid] = [kernel.pid().0, kernel.tid().0].map(|id| kernel.view().show(id));
            Ok(format!("{pid}/task/{tid}").into())
        }),
    ),
    ("uptime", Composed(uptime)),
    (
        "version",
        Composed(|_, _| line(format_args!("Linux version {RELEASE} (tidelock) {VERSION}"))),
    ),
    ("vmstat", Composed(paging)),
    ("buddyinfo", Composed(free_blocks)),
    ("zoneinfo", Composed(zones)),
    (
        "interrupts",
        Composed(|kernel, _| per_cpu(kernel, 4, &[("LOC", "   Local timer interrupts")])),
    ),
    (
        "softirqs",
        Composed(|kernel, _| per_cpu(kernel, 12, &SOFT_INTERRUPTS.map(|name| (name, "")))),
    ),
    ("schedstat", Composed(scheduling)),
    (
        "sysvipc",
        Dir(&[
            ("msg", Composed(|kernel, _| Ok(ipc::messages::listing(kernel).into()))),
            ("sem", Composed(|kernel, _| Ok(ipc::semaphores::listing(kernel).into()))),
            ("shm", Composed(|kernel, _| Ok(ipc::shared::listing(kernel).into()))),
        ]),
    ),
    (
        "tty",
        Dir(&[
            ("drivers", Fixed(TERMINAL_DRIVERS)),
            ("driver", Dir(&[])),
            ("ldisc", Dir(&[])),
            ("ldiscs", Fixed("n_tty       0")),
        ]),
    ),
    ("bus", Dir(&[])),
    ("driver", Dir(&[])),
    ("fs", Dir(&[])),
    ("irq", Dir(&[])),
    (
        "",
        Rows(lines! {
            Fixed {
                "consoles": "", "dma": "", "iomem": "", "ioports": "", "misc": "", "execdomains": "0-0\tLinux           \t[kernel]",
                "devices": "Character devices:\n  1 mem\n  5 /dev/tty\n  5 /dev/ptmx\n136 pts\n\nBlock devices:\n  8 sd",
            }
        }),
    ),
    ("", Lacking("key-users keys kpagecount kpageflags pagetypeinfo timer_list vmallocinfo")),
]);

const TERMINAL_DRIVERS: &str = "\
/dev/tty             /dev/tty        5       0 system:/dev/tty
/dev/ptmx            /dev/ptmx       5       2 system
pty_slave            /dev/pts      136 0-1048575 pty:slave
pty_master           /dev/ptm      128 0-1048575 pty:master";

const SOFT_INTERRUPTS: [&str; 10] =
    ["HI", "TIMER", "NET_TX", "NET_RX", "BLOCK", "IRQ_POLL", "TASKLET", "SCHED", "HRTIMER", "RCU"];

fn free_pages(kernel: &mut Kernel) -> Result<u64> {
    Ok(free_bytes(kernel)? / PAGE_BYTES)
}

/// A column of zeros for each processor. Each row has a name, of at most `width`, and a description.
fn per_cpu(kernel: &Kernel, width: usize, rows: &[(&str, &str)]) -> Result<Vec<u8>> {
    let cpus: String = (0..kernel.plan.cpus).map(|cpu| format!("CPU{cpu:<8}")).collect();
    let zeros = format!(" {:>10}", 0).repeat(kernel.plan.cpus as usize);
    let rows: String =
        rows.iter().map(|(name, meaning)| format!("{name:>width$}:{zeros}{meaning}\n")).collect();
    Ok(format!("{:1$}{cpus}\n{rows}", "", width + 8).into())
}

fn scheduling(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    let cpus: String =
        (0..kernel.plan.cpus).map(|cpu| format!("\ncpu{cpu} 0 0 0 0 0 0 0 0 0")).collect();
    line(format_args!("version 15\ntimestamp {}{cpus}", uptime_ticks(kernel)))
}

pub fn paging(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    const UNUSED: &str = "nr_inactive_anon nr_active_anon nr_inactive_file nr_active_file nr_unevictable \
        nr_mlock nr_slab_reclaimable nr_slab_unreclaimable nr_anon_pages nr_mapped nr_file_pages nr_dirty \
        nr_writeback nr_shmem nr_dirtied nr_written pgpgin pgpgout pswpin pswpout pgalloc_normal pgfree \
        pgactivate pgdeactivate pgfault pgmajfault pgsteal_kswapd pgsteal_direct pgscan_kswapd \
        pgscan_direct oom_kill";
    let unused: String = UNUSED.split(' ').map(|name| format!("\n{name} 0")).collect();
    line(format_args!("nr_free_pages {}{unused}", free_pages(kernel)?))
}

/// All that is free is in blocks of the highest order.
fn free_blocks(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    line(format_args!(
        "Node 0, zone   Normal {}{:>6} ",
        "     0 ".repeat(10),
        free_pages(kernel)? >> 10
    ))
}

fn zones(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    let (all, free) = (HOST_BYTES / PAGE_BYTES, free_pages(kernel)?);
    let rows =
        [("min", 0), ("low", 0), ("high", 0), ("spanned", all), ("present", all), ("managed", all)];
    let rows = rows.map(|(name, pages)| format!("        {name:<8} {pages}\n")).concat();
    line(format_args!(
        "Node 0, zone   Normal\n  pages free     {free}\n{rows}        protection: (0, 0, 0, 0, 0)"
    ))
}

fn uptime_ticks(kernel: &Kernel) -> u64 {
    time::ticks(kernel.clock(Clock::Monotonic))
}

/// Returns how long each processor has been busy, and idle. They share the host's CPU time evenly.
fn processor_ticks(kernel: &mut Kernel) -> (u64, u64) {
    let busy = time::ticks(usage::of_host(kernel).time / u64::from(kernel.plan.cpus));
    // Work is charged in lumps, and no counter may go back for that.
    let idle = uptime_ticks(kernel).saturating_sub(busy).max(kernel.tasks.usage().idle_ticks);
    kernel.tasks.usage().idle_ticks = idle;
    (busy, idle)
}

fn uptime(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    let (up, idle) =
        (uptime_ticks(kernel), processor_ticks(kernel).1 * u64::from(kernel.plan.cpus));
    line(format_args!("{}.{:02} {}.{:02}", up / 100, up % 100, idle / 100, idle % 100))
}

fn load(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    let newest = kernel.tasks.threads().last().map_or(0, |(tid, _)| kernel.view().show(tid.0));
    line(format_args!("0.00 0.00 0.00 1/{} {newest}", kernel.tasks.threads().len()))
}

fn activity(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    let (cpus, (busy, idle)) = (u64::from(kernel.plan.cpus), processor_ticks(kernel));
    let each: String =
        (0..cpus).map(|cpu| format!("cpu{cpu} {busy} 0 0 {idle} 0 0 0 0 0 0\n")).collect();
    let switches = usage::of_host(kernel).counters.switches();
    let booted = (kernel.realtime() - kernel.clock(Clock::Monotonic)).as_secs();
    line(format_args!(
        "cpu  {} 0 0 {} 0 0 0 0 0 0\n{each}intr 0\nctxt {switches}\nbtime {booted}\nprocesses {}\n\
         procs_running 1\nprocs_blocked 0\nsoftirq 0 0 0 0 0 0 0 0 0 0 0",
        busy * cpus,
        idle * cpus,
        kernel.tasks.threads().len(),
    ))
}

fn memory(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    let row =
        |(name, bytes): (&str, u64)| format!("{:<15} {:>8} kB\n", format!("{name}:"), bytes >> 10);
    let unused = [
        "Buffers",
        "Cached",
        "SwapCached",
        "Active",
        "Inactive",
        "Active(anon)",
        "Inactive(anon)",
        "Active(file)",
        "Inactive(file)",
        "Unevictable",
        "Mlocked",
        "SwapTotal",
        "SwapFree",
        "Dirty",
        "Writeback",
        "AnonPages",
        "Mapped",
        "Shmem",
        "KReclaimable",
        "Slab",
        "SReclaimable",
        "SUnreclaim",
        "KernelStack",
        "PageTables",
        "Committed_AS",
        "VmallocTotal",
        "VmallocUsed",
        "VmallocChunk",
        "AnonHugePages",
    ];
    let free = free_bytes(kernel)?;
    let whole = [("MemTotal", HOST_BYTES), ("MemFree", free), ("MemAvailable", free)];
    let rows = whole
        .into_iter()
        .chain(unused.map(|name| (name, 0)))
        .chain([("CommitLimit", HOST_BYTES / 2)]);
    line(format_args!(
        "{}HugePages_Total:       0\nHugePages_Free:        0\nHugePages_Rsvd:        0\n\
         HugePages_Surp:        0\nHugepagesize:       2048 kB\nHugetlb:               0 kB",
        rows.map(row).collect::<String>(),
    ))
}

pub fn mounts(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    list_mounts(kernel, |&Mounted { volume, .. }| {
        [format!("{} ", source(volume)), format!(" {} rw,noatime 0 0", volume.format().0)]
    })
}

pub fn mount_statistics(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    list_mounts(kernel, |&Mounted { volume, .. }| {
        let (source, format) = (source(volume), volume.format().0);
        [format!("device {source} mounted on "), format!(" with fstype {format}")]
    })
}

pub fn mount_details(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    list_mounts(kernel, |&Mounted { id, parent_id, volume, .. }| {
        let (major, minor) = (volume.device() >> 8, volume.device() & 0xff);
        let after = format!(" rw,noatime - {} {} rw", volume.format().0, source(volume));
        [format!("{id} {parent_id} {major}:{minor} / "), after]
    })
}

/// `around` gives what stands before and after a mount's path on its line.
fn list_mounts(kernel: &Kernel, around: impl Fn(&Mounted) -> [String; 2]) -> Result<Vec<u8>> {
    let mut text = Vec::new();
    for mount in mount_table(kernel) {
        let [before, after] = around(&mount);
        text.extend(before.bytes());
        for byte in mount.path {
            match byte {
                b' ' | b'\t' | b'\n' | b'\\' => text.extend(format!("\\{byte:03o}").bytes()),
                _ => text.push(byte),
            }
        }
        text.extend(after.bytes().chain(*b"\n"));
    }
    Ok(text)
}

fn source(volume: Volume) -> &'static str {
    if volume == Volume::Disk { "/dev/sda1" } else { volume.format().0 }
}
