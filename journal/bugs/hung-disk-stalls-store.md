# One hung disk stopped all writes of the store

**How it showed.** `fsfreeze` on the file system of one node of three. The other two took no write until the thaw, 240 s later. No data was lost.

**Cause.** The hung monitor left the quorum, but still took clients and answered their keepalives. The other nodes started their stranded daemons again and again, and each time one of a
gateway's clients chose that monitor anew.

**Fix** (`store/watchdog.rs`). Each node writes and flushes one byte of `disk-probe` every second. While that takes over 10 s, it keeps its monitor and its OSD paused, and Ceph gives them up as it does
any silent daemon. No rule of the gate has changed. With a frozen file system, writes now went on after about 20 s, and the store was whole 3 s after the thaw.

**Test.** `the_others_go_on_while_a_disk_hangs` in `tests/tests/gate.rs`.

**Cost.** One small flush a second. A disk that is merely slow pauses the daemons for what a write takes beyond 10 s. At loads of up to 990, the slowest of 864 such writes took 0.9 s.
A store whose three disks all hung for 14 s of every 23 still started.

**What it rests on.** The probe must hang with the rest. It doesn't if only some sectors hang, or if `mon` or `osd` lies on another file system. Pausing needs `pidfd_open`, of Linux 5.3.

**Found by** an independent tester who broke a whole fleet.
