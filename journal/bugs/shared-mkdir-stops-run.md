# Two services can't both make one shared folder

**How it showed.** Each ran `mkdir -p /logs/app` in a shared volume, and the run stopped with `SharedVolume`.

**Found by:** the author of the fix for [harmless sharing](harmless-sharing-stops-run.md).

**Cause.** The second `mkdir` succeeds in its own copy, where Docker's would fail with `EEXIST`. Its calls are the same as those of a program that takes a lock in that way.

**Fix.** None yet. To excuse a folder that nobody removes would pass a lock that is never given back. The second host must really get `EEXIST`, which takes notices between hosts. That was not tried.

**Test.** `tests/known_bugs/connectors/shared-mkdir-stops-run`, which is expected to fail.

**Cost.** None.
