# A crashed daemon counted as finished

**How it showed.** A server that had daemonized crashed. Neither its `restart: on_failure` nor a reboot started it again, `order ready` succeeded, and with `may_crash`
the run passed.

**Cause.** The policy was only for the process that was started. A daemon's end finished the service, whatever its status.

**Fix.** A daemon's failure is its start's, even if it comes before the launcher exits. `may_crash` covers it only if the service starts again. See [the
design](../one-life-cycle.md).

**Test.** `a_server_has_the_same_life_in_every_shape` in `tests/tests/shapes.rs`. `a_crashed_daemon_is_not_ready_and_a_reboot_starts_it_again` in `tests/tests/starts.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
