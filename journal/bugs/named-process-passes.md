# A named Python process could die unheard

**How it showed.** An uncaught `ValueError` in a `multiprocessing.Process` passed if that had a name, or was of a subclass.

**Cause.** The table knew only the default names in the heading.

**Fix.** It goes by the traceback's first frame, which is `_bootstrap` of `multiprocessing`.

**Test.** `a_python_process_that_dies_of_a_mistake_is_heard_under_any_name` in `tests/tests/unheard.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
