# `restart: always` killed a healthy daemon

**How it showed.** Redis with `--daemonize yes` was killed every 100 ms, and its client was blamed.

**Cause.** The launcher's exit set the policy off before anybody had looked for daemons.

**Fix.** A policy applies only when the start is over. See [the design](../one-life-cycle.md).

**Test.** `a_server_has_the_same_life_in_every_shape` in `tests/tests/shapes.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
