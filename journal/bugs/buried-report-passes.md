# A thread's defect passed if much was logged after it

**How it showed.** With stderr sent to a file, a thread failed an assertion. The server logged 64 KiB more, exited with 1 and was restarted. The run passed.

**Cause.** [Such reports](outlived-defect-passes.md) were dropped for a process that failed, since its end would be judged by its last words. But those no longer reached back so far.

**Fix.** They count among the defects that it has mentioned.

**Test.** `endings::a_threads_defect_is_not_buried_under_later_words`.

**Cost.** None.

**Found by:** not recorded.
