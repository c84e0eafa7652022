# A file that no guest had asked for stopped a fleet's sweep

**Found by** an independent test of fleets and sweeps, before any release had it.

**How it showed.** Guests drew names such as `/scenario/a8Xk2q.log`. The user saved `sweep.log` there, and the same command was refused with 2.

**Cause.** A fleet's store lists [the family of such names](temporary-name-idles-fleet.md), and a family was compared like any other answer. To ignore the addition would be wrong:
the family tells workers that `sweep.log` is missing, so a seed that did ask for it would get another digest than its plain run.

**Fix.** The submitter reads each stored run's own list, and then adds a layer with an *exception*: the family no longer answers for that name. A seed that asks for it waits for a submitter, as for any new path.
A worker reads the layers again before it commits, and drops a job that has missed an excepted name. The submitter reads the runs that came in meanwhile. A member that is removed changes nothing, since a family never answered for it.

Narrowing a family to the lengths that were drawn would have passed the bug's script, but `report.log` would still have stopped the sweep.

**Tests.** The last two in `workers/drawn_names.rs`.

**What is left.** A store with a screened or expired run is still refused, since nothing shows what that run has missed. The first command reads every trace, which for a large store takes long.
A worker that stands still between its last look at the layers and its commit can store one run that has missed the file. `verify` names that run.
