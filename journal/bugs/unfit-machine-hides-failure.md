# A sweep that gave up on its machines didn't report its failure

**Found by:** an independent test of hunts.

**How it showed.** A seed had failed, and then no machine was fit for three in a row. The sweep exited with 4, and gave no summary and no JUnit file.

**Cause.** Giving up was an error that ended the command.

**Fix.** It stops the order, and the command concludes as usual.

**Test.** `a_sweep_that_gives_up_on_its_machine_still_reports_the_failure_that_it_has` in `tests/tests/machines_trouble.rs`.

**Cost.** None.
