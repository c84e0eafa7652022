//! The host's one disk, `sda`, whose first partition fills it and holds the root file system. It is a
//! solid-state disk with no volatile cache. Its counters stay at zero.

use super::Shape::{self, *};
use super::{Subject, Table, line};
use crate::filesystem::{Volume, room};
use crate::prelude::*;

/// Each device's minor number and name.
const DEVICES: [(u32, &str); 2] = [(0, "sda"), (1, "sda1")];
const COUNTERS: &str = "0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0";

/// `/sys/block`.
pub const DISKS: Table = &[("sda", Dir(DISK))];

/// `/sys/class/block`.
pub const BY_NAME: Table = &[
    ("sda", Link(|_, _| Ok(b"../../block/sda".into()))),
    ("sda1", Link(|_, _| Ok(b"../../block/sda/sda1".into()))),
];

/// `/sys/dev/block`.
pub const BY_NUMBER: Table = &[
    ("8:0", Link(|_, _| Ok(b"../../block/sda".into()))),
    ("8:1", Link(|_, _| Ok(b"../../block/sda/sda1".into()))),
];

const DISK: Table = &[
    ("dev", Fixed("8:0")),
    ("device", Dir(&[("model", Fixed("Disk")), ("vendor", Fixed("Tidelock"))])),
    ("hidden", Fixed("0")),
    ("queue", Dir(QUEUE)),
    ("removable", Fixed("0")),
    ("sda1", Dir(PARTITION)),
    ("slaves", Dir(&[])),
    ("uevent", Fixed("MAJOR=8\nMINOR=0\nDEVNAME=sda\nDEVTYPE=disk")),
    ("", Rows(COMMON)),
];

const PARTITION: Table = &[
    ("dev", Fixed("8:1")),
    ("partition", Fixed("1")),
    ("start", Fixed("0")),
    ("uevent", Fixed("MAJOR=8\nMINOR=1\nDEVNAME=sda1\nDEVTYPE=partition\nPARTN=1")),
    ("", Rows(COMMON)),
];

const COMMON: Table = &[
    ("alignment_offset", Fixed("0")),
    ("discard_alignment", Fixed("0")),
    ("holders", Dir(&[])),
    ("inflight", Fixed("       0        0")),
    ("ro", Fixed("0")),
    ("size", Composed(|kernel, _| line(room::total_bytes(kernel, Volume::Disk) / 512))),
    ("stat", Fixed(COUNTERS)),
];

const QUEUE: Table = lines! {
    Fixed {
        "chunk_sectors": "0", "dax": "0", "discard_granularity": "0", "discard_max_bytes": "0",
        "discard_max_hw_bytes": "0", "discard_zeroes_data": "0", "dma_alignment": "511", "fua": "0",
        "hw_sector_size": "512", "logical_block_size": "512", "max_discard_segments": "1",
        "max_hw_sectors_kb": "1280", "max_integrity_segments": "0", "max_segment_size": "65536",
        "max_segments": "128", "minimum_io_size": "512", "nr_zones": "0", "optimal_io_size": "0",
        "physical_block_size": "512", "write_same_max_bytes": "0", "write_zeroes_max_bytes": "0",
        "zone_write_granularity": "0", "zoned": "none",
    }
    Setting {
        "add_random": "0", "io_poll": "0", "io_poll_delay": "-1", "iostats": "1", "max_sectors_kb": "1280",
        "nomerges": "0", "nr_requests": "256", "read_ahead_kb": "128", "rotational": "0", "rq_affinity": "1",
        "scheduler": "[none]", "stable_writes": "0", "wbt_lat_usec": "0",
    }
    Obeyed {
        "write_cache": "write through",
    }
};

/// `/proc/diskstats`.
pub fn statistics(_: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    Ok(DEVICES.map(|(minor, name)| format!("   8 {minor:>7} {name} {COUNTERS}\n")).concat().into())
}

/// `/proc/partitions`.
pub fn partitions(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    let blocks = room::total_bytes(kernel, Volume::Disk) >> 10;
    let rows = DEVICES.map(|(minor, name)| format!("\n   8 {minor:>8} {blocks:>10} {name}"));
    line(format_args!("major minor  #blocks  name\n{}", rows.concat()))
}
