# Java's uncaught assertion passed after `System.setErr`

**How it showed.** With `System.err` pointed at a file, an `AssertionError` in `main` passed under a `restart` policy. One in another thread passed even with `System.setErr(System.out)`.

**Cause.** [Other descriptors than 2](redirected-report-passes.md) were followed only in Python.

**Fix.** Java writes `Exception in thread "NAME" ` by itself, and that makes the descriptor count as the thread's stderr. A stream that joins those words to others is not followed: a first fix took any write that began with them, and blamed a Java program that copied an old log.

**Test.** `endings::javas_defect_is_found_wherever_it_has_pointed_its_stderr` and `a_java_program_is_not_blamed_for_the_reports_that_it_copies`.

**Cost.** That of [the general rule](panic-hook-hides-defect.md).

**Found by:** not recorded.
