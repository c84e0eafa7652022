# An error of the disk excused a failure that had nothing to do with it

**How it showed.** Python could not write a `.pyc` file on a full disk, and failed an assertion two seconds later. The run passed. So did an abort, or a workload's exit with 1, after a failed write of a log.

**Cause.** Any error that any process of a service got excused every exit and abort for 10 s.

**Fix.** A control in which that host's disk works from the start of the fault (`HostPlan::sound_disk_from`). A report of a defect that the same program makes there counts as if there had been no error.
So does an end with no report, if the same process ends with the same status within 10 s of that time. [What is left](mishandled-error-excused.md) can't be told from giving up.

**Test.** `endings::a_disk_error_excuses_no_end_that_comes_without_it`.

**Cost.** One more simulation for each distinct assertion that follows an error, and one, up to that time, for [each process that gives up](disk-warning-excuses.md).

**Found by:** not recorded.
