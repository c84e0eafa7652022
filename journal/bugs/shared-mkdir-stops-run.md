# Two services can't both make one shared folder

**How it showed.** Each ran `mkdir -p /logs/app` in a shared volume, and the run stopped with `SharedVolume`.

**Found by:** the author of the fix for [harmless sharing](harmless-sharing-stops-run.md).

**Cause.** The second `mkdir` succeeds in its own copy, where Docker's would fail with `EEXIST`. Its calls are the same as those of a program that takes a lock in that way.

**Fix.** A host tells the others of each new folder, empty file, owner, mode and append, and they repeat it. A look stops the run only if it came before the notice. Sharers start 17 ms apart, so that replicas don't act within one latency. To excuse a folder that nobody removes would have passed a lock that is never given back.

**Test.** `containers.rs`: `replicas_may_prepare_one_volume_whoever_loses_power`.

**Cost.** A new notice, and later starts. A host tells of 1,024 changes of a path and 8,192 in all, and later ones are missed as before.
