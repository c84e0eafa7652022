# The slower of two daemons lost its grace

**How it showed.** In a graceful restart, a store was killed the moment that its exporter had ended, and was blamed for what it lost.

**Cause.** The first leader to answer took the service down.

**Fix.** A stop waits for all who were signalled, or for its grace. See [the design](../one-life-cycle.md).

**Test.** `a_server_has_the_same_life_in_every_shape` in `tests/tests/shapes.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
