# A stalled worker can store one job of old files in a store that kept only its head

**Still open.** It is what remains of [kept-head-keeps-old-files](kept-head-keeps-old-files.md).

**How it shows.** A worker stalls after its last look at the layers, and before its write. Somebody then empties the store but for `head.json`, or puts an
early copy back, and sweeps with other files. The worker wakes, and its runs count, so a seed can pass that fails with the store's files. `verify` names
such a run if it has a trace. It can't name one that was only screened. A store that is emptied of its head too is safe.

**Cause.** A record says which start of the sweep it belongs to, and not which layers it was made with. A store can't make one write depend on another object.

**Test.** `tests/known_bugs/verdicts/stalled-write-of-old-files/run.sh`.

**What was tried.** The look before the write, which leaves only this gap. A second look after the write would leave one too, and a worker that deleted
its record then would lose a confirmed result whenever a layer had only been damaged. What is left to try: each record names its layers, and readers pass
over one whose layers the store never had. That changes the format, and must outlast a repair, which rebuilds lost layers with other bytes.
