# A restart's delay never went back

**How it showed.** A service with `on-failure:N` stayed down ever longer, though each start had lasted.

**Found by:** an independent test of import.

**Cause.** The delay doubled with each retry that had ever been used.

**Fix.** As in Docker, a start of 10 s brings back the first delay. A Job's keeps growing.

**Test.** `containers.rs`: `a_restarts_delay_grows_only_while_starts_are_short`.

**Cost.** None.
