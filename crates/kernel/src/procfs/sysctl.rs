//! `/proc/sys`. It tells how the simulated kernel behaves, so that most of it can't be changed.

use super::Shape::{self, *};
use super::{Table, line, sysctl_net};
use crate::filesystem::disk;
use crate::filesystem::pseudo::{Subject, Tuning};
use crate::memory;
use crate::prelude::*;
use crate::sysctl::Limit;
use crate::task::{Limits, RELEASE, VERSION};

pub const ENTRIES: Table = &[
    ("fs", Dir(FILES)),
    ("kernel", Dir(KERNEL)),
    ("net", Dir(sysctl_net::ENTRIES)),
    ("user", Dir(USER)),
    ("vm", Dir(MEMORY)),
];

const FILES: Table = &[
    ("file-max", Ceiling("9223372036854775807", 65_536)),
    (
        "file-nr",
        Composed(|kernel, _| {
            line(format_args!("{}\t0\t{}", kernel.files.iter().count(), i64::MAX))
        }),
    ),
    (
        "inotify",
        Dir(&[
            ("max_queued_events", Obeyed("16384")),
            ("max_user_instances", Tuned(&Limit::InotifyMaxUserInstances)),
            ("max_user_watches", Tuned(&Limit::InotifyMaxUserWatches)),
        ]),
    ),
    ("nr_open", Composed(|_, _| line(Limits::MAX_DESCRIPTORS))),
    ("pipe-max-size", Obeyed("1048576")),
    ("protected_hardlinks", Obeyed("0")),
    ("protected_symlinks", Obeyed("0")),
    ("suid_dumpable", Obeyed("0")),
    ("aio-nr", Composed(|kernel, _| line(memory::aio_events(kernel)))),
    ("epoll", Dir(&[("max_user_watches", Tuned(&Limit::EpollMaxUserWatches))])),
    ("aio-max-nr", Tuned(&Limit::AioMaxNr)),
    ("mount-max", Ceiling("100000", 1024)),
    (
        "mqueue",
        Dir(lines! {
            Obeyed {
                "msg_default": "10", "msg_max": "10", "msgsize_default": "8192", "msgsize_max": "8192",
                "queues_max": "256",
            }
        }),
    ),
    (
        "",
        Rows(lines! {
            Fixed {
                "dentry-state": "0\t0\t45\t0\t0\t0", "inode-nr": "0\t0", "inode-state": "0\t0\t0\t0\t0\t0\t0",
            }
            Setting {
                "overflowgid": "65534", "overflowuid": "65534",
            }
            Obeyed {
                "dir-notify-enable": "1", "lease-break-time": "45", "leases-enable": "1",
                "pipe-user-pages-hard": "0", "pipe-user-pages-soft": "0", "protected_fifos": "0",
                "protected_regular": "0",
            }
        }),
    ),
];

const KERNEL: Table = &[
    ("cap_last_cap", Composed(|_, _| line(linux_raw_sys::general::CAP_LAST_CAP))),
    ("core_pattern", Setting("core")),
    ("core_uses_pid", Setting("0")),
    ("domainname", Composed(|kernel, _| line(kernel.tasks.names().domain.escape_ascii()))),
    ("hostname", Composed(|kernel, _| line(kernel.hostname().escape_ascii()))),
    ("ngroups_max", Fixed("65536")),
    ("osrelease", Fixed(RELEASE)),
    ("ostype", Fixed("Linux")),
    ("pid_max", Composed(|_, _| line(Pid::END))),
    (
        "random",
        Dir(&[
            ("boot_id", Composed(|kernel, _| uuid(boot_id(kernel)))),
            ("entropy_avail", Fixed("256")),
            ("poolsize", Fixed("256")),
            ("urandom_min_reseed_secs", Setting("60")),
            ("write_wakeup_threshold", Setting("256")),
            (
                "uuid",
                Composed(|kernel, _| {
                    uuid(
                        u128::from(kernel.entropy().draw()) << 64
                            | u128::from(kernel.entropy().draw()),
                    )
                }),
            ),
        ]),
    ),
    ("randomize_va_space", Obeyed("0")),
    ("shmall", Tuned(&Limit::ShmAll)),
    ("shmmax", Tuned(&Limit::ShmMax)),
    ("threads-max", Composed(|_, _| line(Pid::END))),
    ("version", Fixed(VERSION)),
    (
        "keys",
        Dir(&[
            ("gc_delay", Setting("300")),
            ("maxbytes", Ceiling("20000", 20_000)),
            ("maxkeys", Ceiling("200", 200)),
            ("root_maxbytes", Ceiling("25000000", 20_000)),
            ("root_maxkeys", Ceiling("1000000", 200)),
        ]),
    ),
    (
        "pty",
        Dir(&[
            ("max", Obeyed("4096")),
            ("nr", Composed(|kernel, _| line(kernel.terminals.numbers().count()))),
            ("reserve", Setting("0")),
        ]),
    ),
    ("seccomp", Dir(&[("", Lacking("actions_avail actions_logged"))])),
    (
        "",
        Rows(lines! {
            Fixed {
                "arch": "x86_64", "bootloader_type": "0", "bootloader_version": "0",
            }
            Setting {
                "auto_msgmni": "0", "core_pipe_limit": "0", "ctrl-alt-del": "0", "dmesg_restrict": "1",
                "kptr_restrict": "1", "max_lock_depth": "1024", "nmi_watchdog": "0", "numa_balancing": "0",
                "oops_limit": "10000", "overflowgid": "65534", "overflowuid": "65534", "panic": "0",
                "panic_on_oops": "0", "panic_on_warn": "0", "panic_print": "0",
                "poweroff_cmd": "/sbin/poweroff", "print-fatal-signals": "0", "printk": "4\t4\t1\t7",
                "printk_delay": "0", "printk_ratelimit": "5", "printk_ratelimit_burst": "10",
                "sched_child_runs_first": "0", "sched_rt_period_us": "1000000", "sched_rt_runtime_us": "950000",
                "tainted": "0", "timer_migration": "1", "warn_limit": "0",
            }
            Obeyed {
                "msgmax": "8192", "msgmnb": "16384", "msgmni": "32000", "sem": "32000\t1024000000\t500\t32000",
                "shm_rmid_forced": "0", "shmmni": "32000", "sched_rr_timeslice_ms": "100",
                "sysctl_writes_strict": "1",
            }
        }),
    ),
    (
        "",
        Lacking("cad_pid sched_deadline_period_max_us sched_deadline_period_min_us usermodehelper"),
    ),
];

const MEMORY: Table = &[
    (
        "dirty_expire_centisecs",
        Composed(|kernel, _| line(kernel.plan.dirty_expire.as_millis() / 10)),
    ),
    ("drop_caches", Control(|_, _| line(0), drop_caches)),
    ("max_map_count", Tuned(&Limit::MaxMapCount)),
    ("mmap_min_addr", Obeyed("65536")),
    ("nr_hugepages", Obeyed("0")),
    ("overcommit_memory", Obeyed("1")),
    ("overcommit_ratio", Setting("50")),
    ("swappiness", Setting("60")),
    (
        "",
        Rows(lines! {
            Setting {
                "admin_reserve_kbytes": "8192", "compact_memory": "", "compaction_proactiveness": "20",
                "dirty_background_bytes": "0", "dirty_background_ratio": "10", "dirty_bytes": "0",
                "dirty_ratio": "20", "dirtytime_expire_seconds": "43200", "extfrag_threshold": "500",
                "hugetlb_shm_group": "0", "laptop_mode": "0", "lowmem_reserve_ratio": "256\t256\t32\t0\t0",
                "min_free_kbytes": "67584", "min_slab_ratio": "5", "min_unmapped_ratio": "1",
                "mmap_rnd_bits": "28", "numa_stat": "1", "numa_zonelist_order": "Node", "oom_dump_tasks": "1",
                "oom_kill_allocating_task": "0", "overcommit_kbytes": "0", "page-cluster": "3",
                "page_lock_unfairness": "5", "panic_on_oom": "0", "percpu_pagelist_high_fraction": "0",
                "stat_interval": "1", "user_reserve_kbytes": "131072", "vfs_cache_pressure": "100",
                "watermark_boost_factor": "15000", "watermark_scale_factor": "10", "zone_reclaim_mode": "0",
            }
            Obeyed {
                "dirty_writeback_centisecs": "500", "legacy_va_layout": "0",
                "nr_hugepages_mempolicy": "0", "nr_overcommit_hugepages": "0",
            }
        }),
    ),
    ("", Lacking("stat_refresh")),
];

const USER: Table = &[
    ("", Rows(NAMESPACES)),
    ("max_inotify_instances", Tuned(&Limit::InotifyMaxUserInstances)),
    ("max_inotify_watches", Tuned(&Limit::InotifyMaxUserWatches)),
];

/// No user namespace is allowed. The other limits are never reached, since to make a namespace stops the run.
const NAMESPACES: Table = lines! {
    Obeyed {
        "max_cgroup_namespaces": "65536", "max_ipc_namespaces": "65536", "max_mnt_namespaces": "65536",
        "max_net_namespaces": "65536", "max_pid_namespaces": "65536", "max_time_namespaces": "65536",
        "max_user_namespaces": "0", "max_uts_namespaces": "65536",
    }
};

impl Tuning for Limit {
    fn get(&self, kernel: &mut Kernel) -> u64 {
        kernel.sysctl.get(*self)
    }

    fn set(&self, kernel: &mut Kernel, value: u64) -> bool {
        kernel.sysctl.set(*self, value);
        true
    }
}

/// RFC 9562, version 4.
fn uuid(bits: u128) -> Result<Vec<u8>> {
    let digits = format!("{:032x}", bits & !(0xf << 76 | 0x3 << 62) | 0x4 << 76 | 0x2 << 62);
    line([0..8, 8..12, 12..16, 16..20, 20..32].map(|group| &digits[group]).join("-"))
}

fn boot_id(kernel: &Kernel) -> u128 {
    let mut bytes = [0; 16];
    kernel.stream("boot id").fill(&mut bytes);
    u128::from_le_bytes(bytes)
}

/// 1 and 3 drop the page cache, 2 drops only dentries and inodes, and 4 silences the log.
fn drop_caches(kernel: &mut Kernel, _: Subject, text: &[u8]) -> Result<()> {
    match text.trim_ascii() {
        b"1" | b"3" => Ok(disk::faults::drop_caches(kernel)?),
        b"2" | b"4" => Ok(()),
        _ => Err(Errno::EINVAL.into()),
    }
}
