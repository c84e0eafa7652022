# A server that took 200 ms to give up was blamed

**How it showed.** It logged `CRITICAL … No space left`, shut down, and said so.

**Cause.** [The fatal message](mishandled-error-excused.md) began at any line of the last 100 ms.

**Fix.** It begins no later than a process's latest alarming line, if that is fatal or critical, or comes with a word such as `Exiting`. A plain `error` won't do, since a server that goes on logs those too.

**Test.** `excuses::only_the_fatal_message_can_name_the_error_of_the_disk`.

**Cost.** None.

**Found by:** an independent test of earlier fixes.
