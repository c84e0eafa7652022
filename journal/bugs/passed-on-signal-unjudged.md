# A server's answer to a signal from its dying script was not judged

**How it showed.** After `cd dir && server &`, it failed or hung in its shutdown, and passed.

**Cause.** It counted as left over.

**Fix.** It is told as a leader is, and judged alike.

**Test.** `a_server_has_its_grace_and_is_judged_however_the_signal_reaches_it` in `tests/tests/starts.rs`.

**Cost.** Not measured.

**Found by:** an independent test of the new life cycle.
