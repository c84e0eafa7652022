# A linked file that is overwritten and backdated mixes builds

This is still open beyond the first 4,096 files of a scenario's folders, and beyond 128 MiB for a file that keeps its size and its `mtime`.

**How it showed.** `cp -p` over a file with two hard links, during a sweep and before any seed had read it, went unnoticed. Later seeds read the new bytes.

**Cause.** Such a file has a new `ctime`, an old `mtime` and an unchanged folder, and so has one that was only [linked from elsewhere](linked-file-stops-sweep.md).

**Fix.** Files within those bounds are [hashed at the start](touched-file-stops-sweep.md). Those that are listed then but are too large are compared with the size and `mtime` that they had, and are missed if they are deleted. For the others there is none. Going by `ctime` alone was tried, and stopped sweeps whenever a package manager installed the same package in another place, which is far more common. Only the bytes tell the two apart, and a sweep can't hash every file of the machine beforehand.

**Test.** `a_linked_file_that_is_overwritten_and_backdated_stops_the_sweep` and the test after it in `tests/tests/odd_stores.rs`, and for the rest `tests/known_bugs/verdicts/backdated-link-mixes-builds`.

**Found by:** the author of that fix.
