# A thread's defect passed if its process later left with 143

**How it showed.** A thread failed an assertion, and the server ran on. It then answered `SIGTERM` by exiting with 143, as Java does, at a `kill` or at its shutdown. The run passed.

**Cause.** [Such reports](outlived-defect-passes.md) were dropped for any process that failed, since its end would be judged by them. But an end that a fault explains, or that the scenario expects, is not judged.

**Fix.** They are kept for those two ends, unless the expected end is the one that the report itself causes.

**Test.** `endings::a_threads_defect_is_not_hidden_by_the_status_with_which_its_process_leaves`.

**Cost.** None.

**Found by:** not recorded.
