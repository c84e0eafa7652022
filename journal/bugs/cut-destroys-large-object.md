# A store's node that was cut off can destroy another client's object of over 64 MiB

**How it showed.** Two submitters store one large input. The node of the second is cut off between its gateway's write and the answer, with its connections broken, and that submitter is killed. After thousands of writes
to the same placement group the link is mended. The input then ends after its head on every node, and `store status` exits with 0.

**Found by** an independent tester of [the fix before it](cut-gateway-destroys-run.md), with 20 MiB, when a head held 16.

**Cause.** The gateway repeats its write, which the OSD no longer knows, and whose guard now fails. It takes that for a lost race, and deletes its tail at once, though the head points to it.

**What was tried.** Heads were raised to 64 MiB, near the most that an OSD takes in one write. That left large inputs. Ceph has no option that keeps a gateway
from cleaning up, and no right that allows writing but not deleting.

**Fix, for sweeps** (`crates/store/src/store/pieces.rs`). An input, layer, definition or record of over 32 MiB is stored in pieces of that size, and then its key lists their hashes. A piece begins with that key and its
own number, so a forged list can't count any bytes twice. A part of a run now ends at 32 MiB too, where a huge manifest could make it larger. Objects that were stored whole are read as before.

**Test.** `crates/sweep/src/tests/pieces.rs`, and `one_huge_write_makes_several_parts` in `traces.rs`. The case above was run again, with the cut at the write of a piece, and nothing was lost.

**Cost.** The format has changed. Pieces are written and read one after another. Nothing deletes a piece, so those of a writer that was killed or lost a race may stay unused, as its inputs do.

**What is open.** Objects of over 64 MiB from other S3 clients, or from earlier builds. A batch is not cut up either, but only records of half a MiB for each of its 100 runs would make it so large.
A node could end a gateway that has waited long for an answer, but that is a race after a pause.

**Fix.** All of the above is as of `77cac5d`, which also has the script that showed it. [Shelves](../shelves.md) have replaced Ceph. A copy is one file of any size, each write has a name of its own, and nothing cleans up after a write.

**Test.** `tests/tests/shelves`: `a_large_write_that_was_cut_off_harms_no_other_when_it_goes_on`.
