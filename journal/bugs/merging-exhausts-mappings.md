# Merging pages used up a process's real mappings

**How it showed.** A server with 1.2 GiB of one byte, or with 36,000 equal buffers, passed among 99 hosts. Among 100 it ended with 4: "this machine refused `mmap`".

**Cause.** The limit of 2,048 merged runs was tested only before a look, and one look could map any number.

**Fix.** It is tested before each row of 4 MiB. A program may still want those mappings later. If Linux then refuses one, the run [begins again](../ladder-of-plans.md) with no merging.
To undo a merge in place was weighed, but that needs a free mapping just when there is none, and Linux need not join the pieces again.

**Test.** `merging_stops_before_it_has_taken_all_mappings` and the test after it in `ladder.rs`.

**Cost.** A table that the merge area holds only in short pieces is merged only in part.

**Found by:** an independent test of the engine.
