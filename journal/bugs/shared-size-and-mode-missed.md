# A stale size or mode in a shared volume passed

**How it showed.** Two appenders both got the size 0 from `lseek` or `fstat`. Two services both found a bit of a mode missing, and set it.

**Found by:** an independent test of import.

**Cause.** Those calls were no looks, and a host's own `chmod` excused even its earlier looks.

**Fix.** They are looks, and an equal change excuses a host only if it had not looked before.

**Test.** `containers.rs`: `a_size_or_a_mode_that_is_out_of_date_stops_the_run`.

**Cost.** [Programs that ask and ignore the answer](shared-idle-look-stops-run.md) stop again.
