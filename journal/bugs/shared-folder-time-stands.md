# A shared folder's time missed another's renames and removals

**How it showed.** A program polled a folder's `mtime`, and never saw that another host had removed a file in it. Nothing stopped.

**Found by** an independent test of import.

**Cause.** A folder's status was no look at its list. To make it one would stop all services that rotate their logs in a common folder, since `mkdir -p`, `realpath` and Python's importer ask for a folder's kind with the same call.

**Fix.** In part. A run stops if a host has seen the same time twice, and another's rename or removal lies between. The status that follows a failed `mkdir` doesn't count. [The time now reaches the others](folder-kind-stops-a-run.md), but a single look before it has still passes: no record can tell it from `test -d`. That takes one inode for all containers, and `tests/known_bugs/kernel/shared-folder-time-seen-once` is expected to fail until then.

**Test.** `shared_volumes.rs`: `a_run_stops_if_a_folders_time_stands_still_through_anothers_change`.

**Cost.** Each rename and removal in a shared mount has a record, and not only a path's first.
