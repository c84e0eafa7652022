# Open: a parameter with `now()` and a fixed date fails its test

**How it shows.** The parameter `{"created": now(), "version": "2026-06-01"}` fails at setup with "has another value inside the simulation".

**Found by:** an independent test of [the fix for the real clock in parameters](plugin-carries-real-clock.md).

**Cause.** The fixed date looks like a reading of the clock on one side only, so the two digests without such readings differ.

**What was tried.** No code. To leave out dates near either clock, or to keep the inner value, would let a date that comes from a variable differ unseen, which is a false pass. The failure names the parameter, and making the time in the test's body avoids it.
