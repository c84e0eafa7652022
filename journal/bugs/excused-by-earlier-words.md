# An end was excused by words that were not its own

**How it showed.** With `{ exit: 1, says: connection refused }`, a start that died of a corrupt log 100 ms after one that was refused passed. And `may_crash` allowed any exit of a process that had ever made a report.

**Cause.** A last second went by the service, and not by its start. The report had no lower bound in time.

**Fix.** An end's last second begins no earlier than its start, and is the only time that counts, for lines and for reports.

**Test.** `ends::an_end_is_excused_only_by_what_its_own_start_said_just_before`.

**Cost.** None.

**Found by** an independent tester of the contract.
