# A warning about the disk excused an unrelated end

**How it showed.** `echo x > log; sleep 2; exit 1` passed on a full disk. So did programs in C, Go and Node.js that warned of a failed write of a log, and then aborted or exited for another reason without a word.

**Cause.** An end whose last line named an error of the disk got no [control](any-disk-error-excuses.md). And the answer of a control for an assertion was reused for another service of the host that ran the same program.

**Fix.** Last words no longer matter, and each service has its own answer.

**Tests.** `endings::a_warning_about_the_disk_excuses_no_end_that_comes_without_it` and `one_services_excuse_does_not_cover_another_that_makes_the_same_report`.

**Cost.** One more simulation, up to 10 s past that time, for the first process of a host that gives up for a fault, and [a few for all the others](control-for-each-instant.md). None for an exit under a `restart` policy. So it is quadratic if all hosts give up: a run of 100 such hosts went from 0.2 s to 12.6 s.

**Found by:** not recorded.
