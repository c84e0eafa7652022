# A snapshot of a preforking server took many times its budget

**How it showed.** A server that loads 28 MiB and forks 80 workers needs 53 MiB. Saving or restoring it took 2,300 MiB, under a `memory_budget` of 250 MiB.

**Cause.** `process_vm_readv` pins pages, so Linux gave each worker its own copy of what it shared. Restoring writes a copy for each too, and let the guard of memory in only within a process of 32 MiB or more.

**Fix.** Pages are read through `/proc/PID/mem`, which leaves them shared. Restoring lets the guard in after every 32 MiB of a host, however many processes those are in. It then parks the copies, and its store keeps equal pages once.
That alone held 40 workers to 332 MiB, but restoring 80 took 49 s on a crowded machine, for a run of under 3 s. So a snapshot whose copies alone would exceed the budget, or the machine's spare memory, is not kept, and `stats.json` says why.

**Test.** The two tests of a preforking server in `snapshots.rs`.

**Cost.** Linux copies each saved page twice. Not measured. Restored workers still share no page.

**Found by:** an independent test of snapshots.
