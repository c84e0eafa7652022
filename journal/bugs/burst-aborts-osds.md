# A burst of writes ran small OSDs out of space (K75)

**How it showed.** On disks of 1 GiB the OSDs aborted with `ENOSPC`, until they were given larger ones.

**Cause.** Ceph learns how full a disk is seconds late, and the last 5% of such a disk are 50 MB.

**Fix.** The gateways [refuse writes](full-blocks-reads.md) at 90%, and a node that is that full has at least 4 GiB free in its file, whatever its size.

**Test.** `a_store_that_a_burst_has_filled_refuses_writes_and_is_read_also_after_a_restart` in `tests/tests/gate.rs` fills 1 GiB with 30 writers at once,
and no daemon may end.

**Cost.** The sparse file of a node below 40 GiB is up to 4 GiB larger than `--size-gib`. One that exists grows at its next start.

**Found by** the review that began this round of fixes (K75).
