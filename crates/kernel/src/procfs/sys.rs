//! `/sys`, as far as runtimes and allocators read it: processors of one core each in one package
//! and one memory node, no huge pages, and a control group whose only limit is a container's on memory.

use super::Shape::{self, *};
use super::{Series, Subject, Table, block, line, machine, network};
use crate::filesystem::Volume;
use crate::filesystem::device::FIRST_TERMINAL;
use crate::memory::{HOST_BYTES, footprint_bytes, free_bytes, measure_host};
use crate::prelude::*;
use crate::process::create::limited_pids;
use crate::process::usage;

pub static TERMINALS: Shape = Dir(&[("", Each(OPEN_TERMINALS, &Device(FIRST_TERMINAL)))]);

pub static SYS: Shape = Dir(&[
    ("block", Dir(block::DISKS)),
    ("bus", Dir(&[])),
    ("class", Dir(CLASSES)),
    ("dev", Dir(&[("block", Dir(block::BY_NUMBER)), ("char", Dir(&[]))])),
    ("devices", Dir(&[("platform", Dir(&[])), ("system", Dir(SYSTEM))])),
    ("firmware", Dir(&[])),
    ("fs", Dir(&[("cgroup", Mount(Volume::Cgroup, &Dir(CONTROL_GROUP)))])),
    ("kernel", Dir(&[("mm", Dir(MEMORY))])),
    ("module", Dir(&[])),
]);

const CLASSES: Table = &[
    ("block", Dir(block::BY_NAME)),
    ("hwmon", Dir(&[])),
    ("net", Dir(network::INTERFACES)),
    ("power_supply", Dir(&[])),
    ("thermal", Dir(&[])),
];

const SYSTEM: Table = &[
    ("clocksource", Dir(&[("clocksource0", Dir(CLOCK_SOURCE))])),
    ("cpu", Dir(PROCESSORS)),
    ("node", Dir(NODES)),
];

const CLOCK_SOURCE: Table =
    &[("available_clocksource", Fixed("tsc ")), ("current_clocksource", Fixed("tsc"))];

const MEMORY: Table =
    &[("hugepages", Dir(&[])), ("transparent_hugepage", Dir(TRANSPARENT_HUGE_PAGES))];

const TRANSPARENT_HUGE_PAGES: Table = &[
    ("defrag", Fixed("always defer defer+madvise madvise [never]")),
    ("enabled", Fixed("always madvise [never]")),
    ("hpage_pmd_size", Fixed("2097152")),
    ("khugepaged", Dir(KHUGEPAGED)),
    ("shmem_enabled", Fixed("always within_size advise [never] deny force")),
    ("use_zero_page", Setting("1")),
];

const KHUGEPAGED: Table = lines! {
    Setting {
        "alloc_sleep_millisecs": "60000", "defrag": "0", "max_ptes_none": "0", "max_ptes_shared": "256",
        "max_ptes_swap": "64", "pages_to_scan": "4096", "scan_sleep_millisecs": "10000",
    }
    Fixed {
        "full_scans": "0", "pages_collapsed": "0",
    }
};

const PROCESSORS: Table = &[
    ("cpu", Each(EACH_PROCESSOR, &Dir(PROCESSOR))),
    ("isolated", Composed(|_, _| line(""))),
    ("kernel_max", Fixed("8191")),
    ("offline", Composed(|_, _| line(""))),
    ("online", ALL_PROCESSORS),
    ("possible", ALL_PROCESSORS),
    ("present", ALL_PROCESSORS),
    ("smt", Dir(&[("active", Fixed("0")), ("control", Fixed("notsupported"))])),
    ("vulnerabilities", Dir(&[])),
];

const PROCESSOR: Table = &[
    ("cache", Dir(CACHES)),
    ("node0", Link(|_, _| Ok(b"../../node/node0".into()))),
    ("online", Fixed("1")),
    ("topology", Dir(TOPOLOGY)),
];

const TOPOLOGY: Table = &[
    ("cluster_cpus", OWN_MASK),
    ("cluster_cpus_list", OWN_NUMBER),
    ("cluster_id", OWN_NUMBER),
    ("core_cpus", OWN_MASK),
    ("core_cpus_list", OWN_NUMBER),
    ("core_id", OWN_NUMBER),
    ("core_siblings", FULL_MASK),
    ("core_siblings_list", ALL_PROCESSORS),
    ("die_cpus", FULL_MASK),
    ("die_cpus_list", ALL_PROCESSORS),
    ("die_id", Fixed("0")),
    ("package_cpus", FULL_MASK),
    ("package_cpus_list", ALL_PROCESSORS),
    ("physical_package_id", Fixed("0")),
    ("thread_siblings", OWN_MASK),
    ("thread_siblings_list", OWN_NUMBER),
];

macro_rules! cache {
    ($level:literal, $kind:literal, $kib:literal, $ways:literal, $sharing:expr) => {
        Dir(&[
            ("coherency_line_size", Fixed("64")),
            ("level", Composed(|_, _| line($level))),
            ("number_of_sets", Composed(|_, _| line($kib * 1024 / 64 / $ways))),
            ("physical_line_partition", Fixed("1")),
            ("size", Composed(|_, _| line(format_args!("{}K", $kib)))),
            ("type", Fixed($kind)),
            ("ways_of_associativity", Composed(|_, _| line($ways))),
            ("", Rows($sharing)),
        ])
    };
}

/// Those that `cpuid` tells of.
const CACHES: Table = &[
    ("index0", cache!(1, "Data", 32, 8, PRIVATE)),
    ("index1", cache!(1, "Instruction", 32, 8, PRIVATE)),
    ("index2", cache!(2, "Unified", 512, 8, PRIVATE)),
    ("index3", cache!(3, "Unified", 8192, 16, SHARED)),
];
const PRIVATE: Table =
    &[("id", OWN_NUMBER), ("shared_cpu_list", OWN_NUMBER), ("shared_cpu_map", OWN_MASK)];
const SHARED: Table =
    &[("id", Fixed("0")), ("shared_cpu_list", ALL_PROCESSORS), ("shared_cpu_map", FULL_MASK)];

const NODES: Table = &[
    (
        "node0",
        Dir(&[
            ("cpulist", ALL_PROCESSORS),
            ("cpumap", FULL_MASK),
            ("distance", Fixed("10")),
            (
                "cpu",
                Each(
                    EACH_PROCESSOR,
                    &Link(|_, it| Ok(format!("../../cpu/cpu{}", it.number).into())),
                ),
            ),
            ("hugepages", Dir(&[])),
            ("meminfo", Composed(node_memory)),
            ("numastat", Fixed(NODE_COUNTERS)),
            ("vmstat", Composed(machine::paging)),
        ]),
    ),
    ("has_cpu", Fixed("0")),
    ("has_memory", Fixed("0")),
    ("has_normal_memory", Fixed("0")),
    ("online", Fixed("0")),
    ("possible", Fixed("0")),
];

const NODE_COUNTERS: &str =
    "numa_hit 0\nnuma_miss 0\nnuma_foreign 0\ninterleave_hit 0\nlocal_node 0\nother_node 0";

const CONTROL_GROUP: Table = &[
    ("cgroup.controllers", Fixed("cpuset cpu memory pids")),
    ("cpu.max", Composed(cpu_limit)),
    ("cpu.weight", Fixed("100")),
    ("cpuset.cpus.effective", ALL_PROCESSORS),
    ("cpuset.mems.effective", Fixed("0")),
    ("cpu.stat", Composed(cpu_statistics)),
    ("memory.current", Composed(|kernel, _| line(used_bytes(kernel)))),
    ("memory.peak", Composed(peak_memory)),
    ("memory.high", Fixed("max")),
    (
        "memory.max",
        Composed(|kernel, _| memory_limit(kernel).map_or(line("max"), |(_, bytes)| line(bytes))),
    ),
    ("memory.swap.max", Fixed("max")),
    (
        "pids.max",
        Composed(|kernel, _| limited_pids(kernel).map_or(line("max"), |(_, most)| line(most))),
    ),
    (
        "cgroup.procs",
        Composed(|kernel, _| members(kernel, kernel.tasks.processes().map(|(pid, _)| pid.0))),
    ),
    (
        "cgroup.threads",
        Composed(|kernel, _| members(kernel, kernel.tasks.threads().map(|(tid, _)| tid.0))),
    ),
    (
        "pids.current",
        Composed(|kernel, _| {
            line(limited_pids(kernel).map_or(kernel.tasks.threads().len() + 1, |(used, _)| used))
        }),
    ),
    ("pids.peak", Composed(|kernel, _| line(kernel.tasks.usage().peak_threads + 1))),
    ("memory.stat", Composed(memory_statistics)),
    (
        "",
        Rows(lines! {
            Fixed {
                "cgroup.events": "populated 1\nfrozen 0", "cgroup.freeze": "0", "cgroup.max.depth": "0",
                "cgroup.max.descendants": "0", "cgroup.stat": "nr_descendants 0\nnr_dying_descendants 0",
                "cgroup.subtree_control": "", "cgroup.type": "domain", "cpu.idle": "0", "cpu.max.burst": "0",
                "cpu.weight.nice": "0", "cpuset.cpus": "", "cpuset.mems": "",
                "memory.events": "low 0\nhigh 0\nmax 0\noom 0\noom_kill 0", "memory.low": "0",
                "memory.min": "0", "memory.oom.group": "0", "memory.swap.current": "0",
                "memory.swap.high": "max", "pids.events": "max 0",
            }
        }),
    ),
    (
        "",
        Lacking(
            "cgroup.kill cpuset.cpus.partition memory.events.local memory.numa_stat memory.reclaim
            memory.swap.events",
        ),
    ),
];

const ALL_PROCESSORS: Shape = Composed(|kernel, _| line(list(kernel, |_| true)));
const FULL_MASK: Shape = Composed(|kernel, _| line(mask(kernel, |_| true)));
const OWN_MASK: Shape = Composed(|kernel, subject| line(mask(kernel, |cpu| cpu == subject.number)));
const OWN_NUMBER: Shape = Composed(|_, subject| line(subject.number));

const OPEN_TERMINALS: Series = Series {
    list: |kernel, _| kernel.terminals.numbers().collect(),
    find: |kernel, subject, number| {
        kernel.terminals.numbers().any(|it| it == number).then_some(Subject { number, ..subject })
    },
};

const EACH_PROCESSOR: Series = Series {
    list: |kernel, _| (0..kernel.plan.cpus).collect(),
    find: |kernel, subject, number| {
        (number < kernel.plan.cpus).then_some(Subject { number, ..subject })
    },
};

/// A set of processors, as in `0-3,6`.
pub fn list(kernel: &Kernel, includes: impl Fn(u32) -> bool) -> String {
    let members: Vec<u32> = (0..kernel.plan.cpus).filter(|&cpu| includes(cpu)).collect();
    let runs = members.chunk_by(|left, right| left + 1 == *right).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => format!("{}", run[0]),
    });
    runs.collect::<Vec<_>>().join(",")
}

/// A set of processors, as in `1,0000004f`.
pub fn mask(kernel: &Kernel, includes: impl Fn(u32) -> bool) -> String {
    let cpus = kernel.plan.cpus;
    let words = (0..cpus).step_by(32).rev().map(|first| {
        let bits = (cpus - first).min(32);
        let word = (0..bits).fold(0, |word, bit| word | u32::from(includes(first + bit)) << bit);
        format!("{word:0digits$x}", digits = bits.div_ceil(4) as usize)
    });
    words.collect::<Vec<_>>().join(",")
}

fn node_memory(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    let free = free_bytes(kernel)?;
    let rows = [("MemTotal:", HOST_BYTES), ("MemFree:", free), ("MemUsed:", HOST_BYTES - free)];
    Ok(rows
        .map(|(name, bytes)| format!("Node 0 {name:<15} {:>8} kB\n", bytes >> 10))
        .concat()
        .into())
}

/// Process 1 is built in, so no table has it.
fn members(kernel: &Kernel, ids: impl Iterator<Item = u32>) -> Result<Vec<u8>> {
    let ids = kernel.view().show_all([Pid::INIT.0].into_iter().chain(ids));
    Ok(ids.iter().map(|id| format!("{id}\n")).collect::<String>().into())
}

fn cpu_statistics(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    let micros = usage::of_host(kernel).time.as_micros();
    line(format_args!(
        "usage_usec {micros}\nuser_usec {micros}\nsystem_usec 0\nnr_periods 0\nnr_throttled 0\nthrottled_usec 0"
    ))
}

/// Returns the place and the limit of the reader's container, if that has one.
fn memory_limit(kernel: &Kernel) -> Option<(u32, u64)> {
    let place = kernel.tasks.process(kernel.pid())?.origin;
    let container = kernel.plan.processes[place as usize].lifecycle.container.as_ref()?;
    Some((place, container.memory_limit_bytes?))
}

fn cpu_limit(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    let place = kernel.process().origin as usize;
    let container = kernel.plan.processes[place].lifecycle.container.as_ref();
    match container.and_then(|container| container.cpu_max) {
        Some([quota_us, period_us]) => line(format!("{quota_us} {period_us}")),
        None => line("max 100000"),
    }
}

fn used_bytes(kernel: &mut Kernel) -> u64 {
    match memory_limit(kernel) {
        Some((place, _)) => footprint_bytes(kernel, place),
        None => measure_host(kernel, 0),
    }
}

fn peak_memory(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    measure_host(kernel, 0);
    line(kernel.tasks.usage().peak_bytes)
}

fn memory_statistics(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    const NAMES: &str = "anon file kernel kernel_stack pagetables sock shmem file_mapped file_dirty \
        file_writeback swapcached inactive_anon active_anon inactive_file active_file unevictable \
        slab_reclaimable slab_unreclaimable slab pgfault pgmajfault";
    let used_bytes = used_bytes(kernel);
    let value = |name| if matches!(name, "anon" | "active_anon") { used_bytes } else { 0 };
    Ok(NAMES.split(' ').map(|name| format!("{name} {}\n", value(name))).collect::<String>().into())
}
