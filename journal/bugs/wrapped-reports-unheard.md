# Reports went unheard for what was around them

**How it showed.** These passed: a coloured `TypeError` of Node.js; a traceback sent to syslog line by line; a Go panic after `50%\r`, or after a line that its parent had left unfinished;
a bare `AssertionError` in XML or in JSON inside JSON; and a thread that died of its own `ConnectionPoolCorrupted`.

**Cause.** The patterns ask where a line begins and ends, and each wrapping moved one of those. Any name that began with `Connection` counted as an error of the system.

**Fix.** Colours don't count towards indentation, and syslog's headers are taken off. A carriage return, an escape of any depth and a closing tag end a line.
A cue begins a line where another process goes on with an unfinished one. The names of failed connections are listed.

**Test.** `reports::a_report_is_heard_however_a_logger_or_a_terminal_wraps_it`, `an_exception_is_not_the_systems_for_beginning_like_one`, `go` and `node`.

**Cost.** A comparison for each write.

**Found by** an independent tester of the contract.
