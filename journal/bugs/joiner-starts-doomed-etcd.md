# A keeper started an etcd that was bound to exit

**Found by** the test of keepers under chaos, whose keys are drawn anew each time.

**How it showed.** The run failed, since a keeper's etcd exited with "incompatible with current running cluster". No fact was lost, and the keeper joined at its next try.

**Cause.** The keeper came 0.6 s after the others had begun to serve. A keeper whose sponsor gave no version left etcd to try, and by the times that is what happened; the log does not say. But [no etcd can join such a cluster](cluster-never-gets-version.md).

**Fix.** It waits until there is a version. An etcd still exits so if all other members go away just as it starts, and is then started again.

**Test.** `no_fact_is_lost_to_power_cuts_disk_errors_partitions_or_clocks` in `tests/tests/keepers/simulated.rs`, when its draws come to that.
