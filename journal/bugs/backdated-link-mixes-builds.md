# A linked file that was overwritten and backdated mixed builds

**How it showed.** `cp -p` over a file with two hard links, during a sweep and before any seed had read it, went unnoticed beyond the first 4,096 files. So did a deletion there.

**Cause.** Such a file has a new `ctime`, an old `mtime` and an unchanged folder, and so has one that was only [linked from elsewhere](linked-file-stops-sweep.md).
Going by `ctime` alone had stopped sweeps whenever a package manager installed the same package in another place.

**Fix.** A link changes the count of links, and a write doesn't. So 100,000 entries of the scenario's folders are listed at the outset with that count, beside the 4,096 that are [hashed](touched-file-stops-sweep.md).
Beyond those, any new `ctime` of a file, or of the folder in which one is missing, stops the sweep. That errs only towards a stop, from which the same command goes on.
A listing with no bound was weighed, but a scenario in a home folder would then wait for all of it at each start.

**What is left.** An unhashed file that keeps its size and `mtime`, and also gains or loses a link. A file outside the scenario's folders is judged by its times as before.

**Test.** `no_number_of_files_hides_one_that_is_overwritten_or_deleted` and the test after it in `odd_stores.rs`.

**Cost.** Up to 100,000 calls of `stat` at the start of a sweep or a hunt.

**Found by:** the author of the earlier fix.
