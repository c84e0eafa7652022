# A server below `su -c` was never told to end

**How it showed.** A server that answers `SIGTERM` by exiting with 3 passed under `su -s /bin/sh -c`, and failed with Bash.

**Cause.** `su` signals its shell, and Dash dies of that. Only a shell that the fault itself had told passed the signal on, so the server got `SIGKILL` and its handler never ran.

**Fix.** The children of any shell that dies of a request while the service is to end are told too, when the leader ends, unless they have had one.

**Test.** `entry_points::a_server_is_told_to_end_though_su_tells_only_its_shell`.

**Cost.** Such a restart now waits for the server, for up to its grace.

**Found by:** an independent test of verdicts.
