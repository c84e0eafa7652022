# Limits under `/proc/sys` were accepted and ignored

**How it showed.** Root raised `fs.aio-max-nr` and still got `EAGAIN`, or lowered a limit to try an error path and never met the error.

**Cause.** Those entries only remembered what was written.

**Fix.** The limits on AIO, `inotify`, `epoll`, shared memory and mappings are kept in `kernel/src/sysctl.rs`, and enforced. Those that nothing
enforces can be set only out of reach, and a lower value stops the run by name. TCP's settings reach every socket that has not set the option, and
those of buffers show what the scenario has chosen.

**Test.** `limits_that_root_changes_are_obeyed` and the test after it in `tests/tests/tools.rs`.

**Cost.** The defaults hold too: 65,536 events of AIO for a whole host, and 1,024 instances of `inotify` for a user.

**Found by** the review that began this round of fixes.
