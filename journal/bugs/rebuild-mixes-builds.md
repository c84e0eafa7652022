# A rebuild during a sweep mixed two builds

**Found by:** an independent test of hunts.

**How it showed.** A program and its plugin were rebuilt during a sweep. The one seed that loads the plugin got the old program and the new plugin. It passed though it fails with either build, or the reverse.

**Cause.** A new layer of the bundle was compared with the store only in its new paths. What had been seen before was never looked at again.

**Fix.** Before a layer is added, all that guests have seen on this machine is compared with its files. If any has changed or gone, the command stops with 2 and names it. The run's own files would not be enough: two seeds could each add one of two plugins, and a third load both. Files that have only been added don't count, or a note saved beside the scenario would end any sweep whose guests list that folder. A late file that is rebuilt before any other still gets in, as it would in a plain run at that moment.

**Test.** `a_rebuild_during_a_sweep_mixes_no_builds` in `tests/tests/machines_trouble.rs`.

**Cost.** Each new layer hashes the inputs once more (not measured). After a rebuild, a sweep stops at its next new file, even if that one is unchanged.
