# An old `Input/output error` excused an abort

**How it showed.** A server logged it, went on, and aborted 300 ms later for a missing record.

**Cause.** The error's own name has the word `error`, which made that line the fatal one.

**Fix.** For the verdict, a line is alarming only by its other words.

**Test.** `excuses::only_the_fatal_message_can_name_the_error_of_the_disk`.

**Cost.** None.

**Found by:** an independent test of earlier fixes.
