# Go's logged panics and MariaDB's errors were not taken to name the disk

**How it showed.** A Go server that logged `ENOSPC` and panicked with the same message failed, as did MariaDB with `operating system error 5`.

**Cause.** Go sleeps for 2 ms before it prints a panic, so the logged line was not of the fatal message, and only the report [was excused](logged-panic-blamed.md). MariaDB's two wordings of the error's number were unknown.

**Fix.** Such a panic excuses its end too. Both wordings name the error.

**Test.** `evidence::an_error_is_named_by_its_number_or_by_a_log_some_time_before_its_panic`.

**Cost.** None.

**Found by:** an independent test of the fixes for verdicts.
