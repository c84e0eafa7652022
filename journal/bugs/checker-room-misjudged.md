# A checker's room was judged only in sweeps, and only by free bytes

**Found by:** an independent test of [the first fix](full-disk-passes-checker.md).

**How it showed.** A checker whose `sort` couldn't write still passed a wrong program: in a plain run with a full `$TMPDIR`, and in a sweep with one that was read-only or had no inodes.
With one that reports no size, such as a ramfs, no sweep with a checker got a result.

**Cause.** The test was the sweep's, and asked only for the free blocks.

**Fix.** Whatever runs a checker tests its folders (`runner/src/checks/room.rs`): each must take a new file, and have 4 MiB free unless it has no size. A pass without that is no verdict.
To refuse a read-only `/tmp` would stop correct checkers in ordinary containers, so a checker gets a `$TMPDIR` beside the run if the machine's is unfit at its start. So it does for a relative `$TMPDIR`, which a second test found to lead nowhere from the checker's folder. A folder with only an inode or two left still passes the trial.

**Test.** `a_checker_is_right_whatever_the_temporary_folder_is_like` and the two after it, in `tests/tests/machines_trouble.rs`.

**Cost.** Three nameless files for each checker. A plain run whose checker passes with under 4 MiB left ends with 4.
