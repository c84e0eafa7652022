# A wrapper that went past its server's assertion hid it

**How it showed.** `server; cleanup` passed though the server had failed an assertion. So did `server | tee log; grep -q ok log`, a loop that starts the server again, and a master whose worker had failed one.
In C the same assertion failed the run, since it aborts.

**Cause.** The verdict tried to find out whether a descendant's assertion had mattered, and passed the run if it seemed not to. That can't be known: `test-for-feature; server` is the same program as
`server; cleanup`. [A window of a second](earlier-command-blamed.md), and then [up to nine controls for each defect](client-excuses-server.md), only moved the line, and every attack found a new false pass.

**Fix.** One rule, `endings::add_doubts`: a defect that a descendant has reported never passes, with or without a `restart` policy. One control, in which that descendant succeeds, says whether the wrapper failed for it.
If so the run fails plainly, and otherwise it could not be decided. No control excuses anything. What does is `may_crash` with the reporter's name, an error of the disk, or being a `ready` probe.
The controls for later commands, withheld exits and `exec` are gone, as are shared answers and the hash of each command in the trace.

**Tests.** `endings::a_wrapper_that_goes_past_a_defect_does_not_hide_it` and `a_defect_is_listed_once_and_needs_no_restart_policy_to_count`. The right scripts that had to pass must now be undecided, and pass with `may_crash`.

**Cost.**

- A script that ignores a harmless assertion, as in `until is-up; do sleep 1; done`, needs `may_crash`. A wrapper's name there no longer covers its children.
- Two forms that failed plainly are undecided: `server || { command-that-fails; exit 1; }`, and `set -e; migrate; server` if the server fails in the control.
- The failure is the reporter's, so its signature has that program's name and not the wrapper's. Each is listed once for each host.
- All digests change. A run has at most four of these controls, where it could have dozens.

**Found by:** not recorded.
