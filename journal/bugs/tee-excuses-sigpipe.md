# A `tee` excused a `SIGPIPE` from a socket

**How it showed.** A server that died so passed if its stdout was a pipe, though that had a reader.

**Cause.** Any pipe was taken for the signal's cause.

**Fix.** Only a stdout or stderr that has lost its readers is.

**Test.** `a_script_that_goes_on_hides_no_failure_of_its_server` in `tests/tests/entry_points.rs`.

**Cost.** Not measured.

**Found by:** an independent test of the fixes to services' life cycle.
