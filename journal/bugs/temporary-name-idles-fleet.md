# A guest's `mkstemp` left every seed waiting

**Found by** a trial of a fleet with a program that saves its state by `mkstemp` and `rename`.

**How it showed.** In any folder of the root but `/tmp`, workers finished 0 of 29 seeds. An attached submitter made all 29 itself, one by one.

**Cause.** To create a file, a guest first asks whether its folder has that name. Each seed draws another, and a worker answers only what a run on the submitter's machine has asked.

**Fix.** When one run there has missed `state.a8Xk2q` and another `state.Zr01bb`, the sweep lists the *family* `state.*` (`inputs/src/family.rs`): the first 32 bits of the hash of each such name that the folder really has, which is usually none. Any other name of the family is then missing.
A run's own list of files is the same as before, and so is its digest. A family is an answer like any other: it is offered, confirmed on another machine, and compared when a sweep goes on.
`--detach` makes a second run before it leaves, and stores no result of it, since only two runs show which names are drawn.

| also considered | why not |
|---|---|
| List the folder whenever a name is missing in it | It uploads the names in `/home` and `/root`, which no guest has seen. And a new log in `/var/log`, or a report beside the scenario, would make the store refuse to go on |
| The same, only where a guest creates a file | The kernel would have to say so, and `/var/log/app.log` is created by many sweeps that are fine today |
| Guess from one name which part is random | `libssl.so.3` and `state.aXbkqT` look alike. A guess for every miss has both faults above, only more rarely |
| Let a worker take any unknown name that is being created for missing | It could overwrite nothing, but a plain run would find the real file, and get another digest |

**Test.** `tests/tests/workers/drawn_names.rs`.

**Cost.** A first `--detach` takes one more run's time, after its order is placed, unless its guests miss no path at all. An attached sweep's seeds wait for one run of the submitter's. A name that only later seeds draw still needs a submitter, for two runs.
Whoever can read the store can test a guess at a name of the family in that folder.
