# A local run stored zeros for a file's old bytes

**How it showed.** A guest appended to a template's file, or moved it. After `tidelock run`, `hosts/` had zeros for what the file held before. Whoever took it for the next scenario got wrong bytes.

**Cause.** The fix of [append-uploads-file](append-uploads-file.md) left unread bytes out of every run, though only a store must not get them.

**Fix.** When `tidelock run` has its trace, it reads those inputs and completes the files, before any checker runs. The digest is that of the sweep's run.
The inputs join the run's list, and the setting `whole_files` tells `replay`, `replay --host`, `shrink` and `explain` to do the same. So a replay still compares every byte of `hosts/`.

**Test.** `a_local_run_and_its_replays_have_whole_files` in `tests/tests/unread.rs`. Three older tests, in `files.rs`, `settings.rs` and `verdicts.rs`, are again as they were before that fix.

**Cost.**

- A local run's bundle holds those files, as it did before, and its replay needs them unchanged.
- A file keeps its zeros, with the warning, if the user may not read it, if its size changed during the run, or if it was cut short for its holes.
- The replay of a swept run keeps them too. That run has no hash of the old bytes, so nothing could show that this machine's are still the same.

**Found by:** not recorded.
