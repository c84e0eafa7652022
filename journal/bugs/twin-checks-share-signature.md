# Two checks shared a signature

**How it showed.** With a cache's stale read listed as known, the database's passed too, since both checks were called `linearizable`.

**Cause.** A default name left out `hosts`, `from`, `by` and `at_least`, and nothing parted namesakes.

**Fix.** Namesakes get their other keys in their names, also if the user gave the name. That is written into the document, so a shrunk scenario keeps it. Refusing them was weighed, but would stop scenarios that work. Other checks, and those of old runs, keep their names.

**Test.** `crates/scenario/tests/scenario/names.rs`.

**Cost.** A list of known failures that names such a check needs the new name.

**Found by** an independent test of the clients.
