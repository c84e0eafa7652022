# The status counted a run as both running and queued

**How it showed.** After a worker had stood still for longer than a lease, the status, its page and the metric had one finished run too few for as long as that run lasted.
Two tests of the status failed by it on a starved machine.

**Cause.** A lapsed lease puts its run back in the queue, where it stays when the worker comes back. `order_status` added the sizes of sets that overlap.

**Fix.** Each run counts once: as running, else as waiting, else as queued.

**Test.** `workers::status::a_run_counts_once_when_its_worker_comes_back_after_a_lease`.

**Cost.** None.

**Found by** a study of the tests that fail by chance.
