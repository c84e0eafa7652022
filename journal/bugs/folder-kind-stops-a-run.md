# A second `test -d` of a shared folder stopped a run

**How it showed.** One service saved its state by a rename. Another ran `cp FILE /v`, `test -d /v` or Node's `realpath` now and then. The run stopped with `SharedVolume`, though it had run rightly in the last release.

**Cause.** Each of those reads the folder's status, and [a time that stands still](shared-folder-time-stands.md) across another's rename stops a run.

**Fix.** A rename or a removal tells the other copies to move the folder's time. They still miss the names, so a look at those stops the run. So does a time that stands still because the notice is late, or because the host may send no more.

**Test.** `shared_volumes.rs`: `anothers_rename_or_removal_moves_a_folders_time_and_stops_no_look_at_its_kind`.

**Cost.** A notice to each sharer for a change of a name in a shared mount, up to 1,024 for a folder and 8,192 for a host. They are counted apart from its other notices.

**Found by** an independent test of containers.
