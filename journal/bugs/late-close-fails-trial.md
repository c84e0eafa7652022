# A node now and then took its file system for one that can't be watched

**How it showed.** Once in 184 runs of the tests in `store/disk.rs`, as "its file system can't tell one writer from another". A node would have run its OSD with no watch and no stamp.

**Cause.** The file on which inotify is tried had been closed. A child that another thread was starting had inherited it, and closed it during the trial, which was reported.

**Fix** (`store/disk.rs`). The file stays open until the trial is over.

**Test.** Only those same tests, by chance. One that started children all the while never met the moment in 2,500 trials, and was dropped.

**Found by:** not recorded.
