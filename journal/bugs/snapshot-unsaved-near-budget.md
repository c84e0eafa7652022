# A snapshot is sometimes not saved near the memory budget

This is still open.

**How it showed.** `restoring_does_not_outrun_the_guard_of_memory` failed now and then on a loaded machine, with some 465 MiB, which is what its programs take when no snapshot is restored.
Its first run, of eight `hoarder 25 fork 1` in 270 MiB, can say that it "needs about 273 MiB", begin again, and save nothing. The release of `2d8b375` did so in 3 runs of 14.

**Found by:** a run of the tests.

**Cause.** Not known. A worker's choice of processor was suspected, and makes no difference. The guard is lenient only while pages are being copied, so it may be looking just after that.
