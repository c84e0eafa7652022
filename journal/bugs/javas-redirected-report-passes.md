# Java's uncaught assertion passed after `System.setErr`

**How it showed.** With `System.err` pointed at a file, an `AssertionError` in `main` passed under a `restart` policy. One in another thread passed even with `System.setErr(System.out)`.

**Cause.** [Other descriptors than 2](redirected-report-passes.md) were followed only in Python.

**Fix.** In a program whose file is called `java`, a write that begins with `Exception in thread ` makes that descriptor count as the thread's stderr. A stream that puts something before those words is not followed.

**Test.** `endings::javas_defect_is_found_wherever_it_has_pointed_its_stderr`.

**Cost.** The first 20 bytes of each `write` of Java's are read once more.
