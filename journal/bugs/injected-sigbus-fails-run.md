# A process was blamed for the SIGBUS of a `disk_full` fault

**How it showed.** Once stores into holes needed room, LMDB with `MDB_WRITEMAP` failed 4 of 16 seeds under chaos. It had passed before.

**Cause.** Giving up needed a fatal message that names the error, or an entry in `allow`. A process that dies of a signal has no message.

**Fix.** The supervisor notes in which thread the fault has raised the signal. That process gives up if it dies of it, or exits or aborts in the handler or within a second. So does a parent that passes on its status. The trace says so by both `GaveUp` and `EndedByFault`, so the format is the same. A report is excused only if it, or a later line, names the signal.
To call the end only a fault's doing would have skipped the control. To excuse any `SIGBUS` of the service for 10 s would have hidden a store beyond the end of a file.

**Test.** `refused_stores`, and `databases::a_full_disk_stops_lmdb_with_a_writable_map_but_does_no_harm`.

**Cost.** A control, as for any giving up. A process that survives the signal, and within a second exits for another reason without a report, is excused unless it does so in the control too.

**Found by:** an independent test of the disk's fixes.
