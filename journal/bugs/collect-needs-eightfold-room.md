# `collect` needed room for eight runs

**How it showed.** It exited with 4 where the temporary folder had room for three.

**Cause.** Runs of small blobs were unpacked eight at a time, though a small blob may hold a large run.

**Fix.** One run is unpacked at a time (`store/src/collect.rs`).

**Test.** `collect_needs_room_for_only_one_run` in `tests/tests/damage.rs`.

**Cost.** Many spare copies take longer. Not measured.

**Found by:** an independent test of the stores.
