# Copies counted that a restore had not synced

**How it showed.** A shelf's folder was restored with `cp -a`, `fleet status` said "whole", and the power was cut. 411 copies that had counted came back empty.

**Cause.** A shelf syncs what it writes, and took what it found to be synced too. So did a keeper, for its journal and its inputs.

**Fix.** Each syncs what it finds before it serves: a shelf its file system, and a keeper its own files.

**Test.** `nor_one_that_counts_after_its_server_was_restored_from_a_backup` in `tests/tests/shelves/sweeps.rs`.

**Found by** the promise check.
