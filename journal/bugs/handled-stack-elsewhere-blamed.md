# A stack in a reply, or bad input in a log file, kept a later exit from passing

**How it showed.** A Go server sent a recovered panic's stack in a 500 response, and a Flask server logged a request's missing field to a file. Later each lost its database, exited with 1 and was restarted. The run could not be decided.

**Cause.** [A program's own stack counted on any descriptor](panic-hook-hides-defect.md).

**Fix.** It doesn't on a connection that was accepted. Nor does a Python exception for bad input that is logged elsewhere than the trace, if an `except` that names its kind caught it on the spot.

**Tests.** `endings::a_stack_in_a_reply_is_no_defect_but_one_for_a_collector_may_be` and `bad_input_that_was_caught_by_name_and_logged_to_a_file_is_no_defect`.

**Cost.** A server that tells only its client of a defect and then exits passes. [One that exits from such an `except` no longer does](named-exception-passes.md).

**Left.** Node.js and Go have no clause that names a kind. A handled `TypeError: Invalid URL` or a recovered panic in a file [is undecided](handled-traceback-blamed.md) at a later exit, as on stdout, and so is an exception that Python caught further out.
No rule about the time between the two would help: in some seed the database is lost just after the bad request.

**Found by** an independent tester, in [the checks of the promises](../promise-checks.md).
