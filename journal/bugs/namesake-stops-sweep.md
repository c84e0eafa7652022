# A file that no guest had asked for stopped a sweep

**Found by** an independent test of fleets and sweeps, before any release had it.

**How it showed.** A guest wrote a log with a random name, such as `/scenario/a8Xk2q.log`. The user then saved `sweep.log` beside the scenario, and the same command was refused with 2: `a file such as /scenario/*.log has been added or removed`.
With `mktemp tmpXXXXXX` the pattern is `*`, so a new `NOTES` or `out/` did the same. `2d8b3755` goes on in both cases.

**Cause.** Every sweep listed [the family of such names](temporary-name-idles-fleet.md), and a family is compared like any other answer.

**Fix.** Only a sweep on a fleet lists families. In a folder or a bucket the runs are made beside the scenario's files, so none waits for an answer.
If such a sweep goes on without its scenario, a seed that draws a new name is `waiting`, as it was in `2d8b3755`.

**Test.** `a_new_file_that_is_only_named_like_those_that_guests_draw_stops_no_sweep` in `odd_stores.rs`.

**What is left.** A fleet's sweep is still refused: `tests/known_bugs/operator/namesake-stops-fleet-sweep`. Remove the file, or leave out the scenario.
To ignore the addition would be wrong. The store's family would tell workers that `sweep.log` is missing, and a seed that did ask for it would get another digest than its plain run.
A fix must take that one name out of the family for later runs, and show from each stored run's own list that none has missed it. That has not been tried.

It takes four parts. A further layer lists the new name as an exception to its family, and a listing rules a name out only if no such layer has it. Workers read the layers again before each job of a sweep that has a family.
The submitter reads each stored run's list before it adds that layer, and refuses if a run has no trace. And it reads the lists of runs that were under way meanwhile, on whichever later command first sees them.
Narrowing a family to the lengths that were drawn would pass the script, but `report.log` would still stop the sweep, and names of varying length would leave seeds waiting.
