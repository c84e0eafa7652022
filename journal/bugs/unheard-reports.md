# The end of Python's main thread was not heard

**How it showed.** A `ValueError` that ended the main thread passed while other threads kept the process running.

**Cause.** Python gives that traceback no heading, so it looks like one that was handled and logged.

**Fix.** A traceback that begins at the top of the program counts if the main thread is [left waiting](../reports.md#threads).

**Test.** `an_exception_that_ends_the_main_thread_does_not_pass_while_others_run_on`.

**Cost.** A program that logs such an exception and then waits for good [is undecided](handled-at-top-blamed.md).

**Found by** an independent tester of the contract.
