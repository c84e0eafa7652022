# A write that was linked behind a worker's request raised `SIGPIPE`

**How it showed.** A write to a broken pipe or socket is linked behind a read with `IOSQE_ASYNC`, or behind an `fsync`. Linux 7.3 gives `EPIPE` and no signal. We raised `SIGPIPE` too.

**Cause.** Linux's worker goes on to the next request of a chain. Our `is_offloaded` didn't pass from one request to the next.

**Fix.** It passes on from each request that a worker would complete. A timeout or a poll that has waited is completed by its submitter, and so ends that.

**Test.** `chains` in the guest `io_uring_waiting`.

**Cost.** None.

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
