# An upgrade didn't wait for a server that daemonizes

**How it showed.** All hosts went down within milliseconds.

**Cause.** The rollout left out each process that is expected to exit, as a launcher is.

**Fix.** It waits for every changed process. The host leaves out only a step that has never finished, such as a workload.

**Test.** `an_upgrade_waits_for_a_daemon_and_its_launcher_but_not_for_a_workload` in `tests/tests/unheard.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
