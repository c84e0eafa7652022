# A long stack hid the error that a panic had named

**How it showed.** A Go server gave up with `panic: … no space left on device`, and was blamed if it printed the stacks of 100 goroutines.

**Cause.** That took longer than the 2 ms of a fatal message, and a frame such as `main.checkError(...)` was taken for a later reason.

**Fix.** A line of a stack is no reason, and the time to print it doesn't count.

**Test.** `excuses::only_the_fatal_message_can_name_the_error_of_the_disk`.

**Cost.** None.

**Found by:** an independent test of verdicts.
