# A daemon that failed long before its launcher exited lost its last words

**How it showed.** A child wrote why it failed to a file, and its parent exited 3 s later without waiting. An entry whose `says` quoted that line didn't allow the end.

**Cause.** That a child [was a daemon](daemon-fails-before-launcher.md) is known only when its parent exits. By then the kernel had dropped the text of files, and the verdict had dropped the output too if another daemon had ended meanwhile.

**Fix.** Last words are settled when the child ends. The kernel sets them aside for as long as nobody has waited for it, and records them only if it proves a daemon, so a `grep` that finds nothing puts no text in the trace. The verdict learns from the summary which ends are those of daemons before it reads any line.

**Test.** `ends::a_daemon_that_fails_before_its_launcher_exits_has_last_words`.

**Found by** the test of the earlier fix.
