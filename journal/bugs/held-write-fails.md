# An OSD confirmed a write that seccomp had made fail

**How it showed.** In review of [the stamp](snapshot-beneath-stalled-node.md). `SIGHUP`, which Debian sends each night to rotate logs, reached a thread whose `pwritev` was held. The call failed with `EINTR`.
Ceph logged that, and confirmed 52 more writes on a log with a hole in it. Where the call was a flush, the OSD aborted. A stamper that was killed made `pwritev` fail too, with `ENOSYS`.

**Cause.** A write to a file is never interrupted, but a held one is. And BlueFS ignores the result of a buffered write.

**Fix** (`store/stamp.rs`). The filter keeps the OSD from catching the three signals that it would survive. `SIGHUP` is ignored, since the log is never reopened, and `SIGINT` and `SIGTERM` kill.
The OSD keeps the filter's descriptor open, so calls wait when the stamper is gone, and Linux then kills the OSD through a pipe.

**Tests.** `no_signal_makes_a_held_call_fail` and `an_osd_dies_with_its_stamper_before_a_call_can_fail` in `store/disk.rs`.

**Cost.** `SIGTERM` ends an OSD as a crash would, which is how its node ends it anyway.

**Found by** a review of the code; whose is not recorded.
