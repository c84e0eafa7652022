# A set-user-id program ran as its caller

**How it showed.** `sudo`, `su` and `postdrop` failed for an ordinary user, on a mount that didn't say `nosuid`.

**Cause.** `execve` never looked at the file's mode.

**Fix.** It obeys both bits, unless the caller has `no_new_privs` or the file is a script. The process then loses its ambient capabilities
and its parent-death signal, and is not dumpable. File capabilities that would matter stop the run by name.

**Test.** `a_set_user_id_program_runs_as_its_owner_unless_that_is_forbidden`, and `rare_requests_that_we_cannot_obey_stop_the_host_by_name`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
