# A checker with `$(…)` could never fail

**How it showed.** `run: test -n "$(grep committed db/ledger)"` passed whatever the ledger had.

**Cause.** No shell runs a `run`, and only the shell's operators were refused.

**Fix.** `$(` and backquotes outside single quotes are refused too, also in a probe, unless they follow a shell's `-c`. A stored scenario is not refused, so that old runs still open.

**Test.** `misspelt_checks::what_yaml_or_the_lack_of_a_shell_would_turn_into_a_pass_is_refused`.

**Cost.** None.

**Found by:** an independent test of the clients.
