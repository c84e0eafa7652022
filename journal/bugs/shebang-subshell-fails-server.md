# A subshell that had found nothing failed a healthy server

**How it showed.** `exec server <(cat a | grep b)` failed the run in a script that was run by its `#!` line. So did `<(printenv X)` in any script.

**Cause.** Such a script was [not known for a shell](shebang-script-drops-status.md), and [the list of filters](piped-zombie-passes.md) was too short.

**Fix.** It is now, and the list also has `pidof`, `printenv`, `ps`, `test` and `which`.

**Test.** `excuses::a_script_is_judged_alike_when_it_is_run_by_its_first_line`.

**Cost.** None.

**Found by:** an independent test of verdicts.
