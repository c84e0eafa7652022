# A run that was lost with its list of files was called nondeterministic

**How it showed.** Damage to a journal took a layer, and the traces that could have restored it were gone too. The rerun of such a seed looked at a path that the bundle now lacked, and the seed was `NONDETERMINISTIC` for good.

**Cause.** A run that has a result was taken to have all its files in the bundle.

**Fix** (`store/src/history.rs`). The repair forgives every result after the damage whose files it can't account for, as it did for screened ones. While such a result has no trace, it is shown as lost, and counts until a later run waits for a file or sees other files. With the same files, another digest is still `NONDETERMINISTIC`.

**Test.** `a_run_that_is_lost_with_its_list_of_files_is_not_called_nondeterministic` in `tests/tests/stores.rs`.

**Found by** the ledger's author, on reading the repair.
