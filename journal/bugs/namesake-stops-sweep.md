# A file that no guest had asked for stopped a sweep

**Found by** an independent test of fleets and sweeps, before any release had it.

**How it showed.** A guest wrote a log with a random name, such as `/scenario/a8Xk2q.log`. The user then saved `sweep.log` beside the scenario, and the same command was refused with 2: `a file such as /scenario/*.log has been added or removed`.
With `mktemp tmpXXXXXX` the pattern is `*`, so a new `NOTES` or `out/` did the same. `2d8b3755` goes on in both cases.

**Cause.** Every sweep listed [the family of such names](temporary-name-idles-fleet.md), and a family is compared like any other answer.

**Fix.** Only a sweep on a fleet lists families. In a folder or a bucket the runs are made beside the scenario's files, so none waits for an answer.
If such a sweep goes on without its scenario, a seed that draws a new name is `waiting`, as it was in `2d8b3755`.

**Test.** `a_new_file_that_is_only_named_like_those_that_guests_draw_stops_no_sweep` in `odd_stores.rs`.

**What is left.** A fleet's sweep was still refused, until [its own fix](namesake-stops-fleet-sweep.md).
