//! What a thread has used besides CPU time, for `getrusage` and `/proc`.

use core::ops::{Add, AddAssign};

use syscalls::Sysno;
use tidelock_protocol::record::Returned;

use crate::prelude::*;

#[derive(Clone, Copy, Default)]
pub struct Counters {
    /// How often it has blocked or stopped.
    pub voluntary_switches: u64,
    /// How often another thread has taken its place.
    pub involuntary_switches: u64,
    pub reads: Transfers,
    pub writes: Transfers,
    /// The part of `writes` that went to files on the disk.
    pub disk_bytes: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Transfers {
    pub calls: u64,
    pub bytes: u64,
}

impl Counters {
    pub fn switches(&self) -> u64 {
        self.voluntary_switches + self.involuntary_switches
    }

    /// Counts a call as Linux's `task_io_accounting` does, which leaves out `send`, `recv` and `splice`.
    /// Returns how many bytes it has written.
    #[inline]
    pub fn note_call(&mut self, call: Sysno, result: Returned) -> u64 {
        use Sysno::*;
        let is_copy = matches!(call, sendfile | copy_file_range);
        let reads = is_copy || matches!(call, read | pread64 | readv | preadv | preadv2);
        let writes = is_copy || matches!(call, write | pwrite64 | writev | pwritev | pwritev2);
        let bytes = match result {
            _ if !reads && !writes => return 0,
            Returned::Errno(errno) if i32::from(errno) == Errno::EBADF.into_raw() => return 0,
            Returned::Value(bytes) => bytes,
            _ => 0,
        };
        if reads {
            self.reads = self.reads + Transfers { calls: 1, bytes };
        }
        if writes {
            self.writes = self.writes + Transfers { calls: 1, bytes };
        }
        if writes { bytes } else { 0 }
    }
}

impl Add for Transfers {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { calls: self.calls + other.calls, bytes: self.bytes + other.bytes }
    }
}

impl AddAssign for Counters {
    fn add_assign(&mut self, other: Self) {
        self.voluntary_switches += other.voluntary_switches;
        self.involuntary_switches += other.involuntary_switches;
        (self.reads, self.writes) = (self.reads + other.reads, self.writes + other.writes);
        self.disk_bytes += other.disk_bytes;
    }
}
