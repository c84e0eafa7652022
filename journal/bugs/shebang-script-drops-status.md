# A script that was run by its `#!` line dropped its server's status

**How it showed.** `server; cleanup` failed the run as `sh start.sh`, but passed as `./start.sh`. It also passed with `timeout` before the server, or a pipe on its stdin.

**Cause.** A shell was known by the path that `execve` got, and only as the server's own parent. Whoever had a pipe on stdin was taken for a `tee`.

**Fix.** A process is also known by its first argument, which for a script is its interpreter. Another parent that fails within a second has passed the failure on. A `tee` must have read something.

**Test.** `excuses::a_script_is_judged_alike_when_it_is_run_by_its_first_line`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
