# A failed client excused its server's assertion

**How it showed.** Under a `restart` policy, `server & sleep 1; client || exit` passed, though the server had failed an assertion. So did `server | grep -q ok || exit`,
`server || { cat log; exit; }; next` if `next` would have failed too, a wrapper with a second defect after the one that it heeded, one that ended itself with a signal,
and the second of two wrappers on a host whose commands failed alike. `set -e; migrate; server` was undecided if the server would have failed as well.

**Cause.** [Controls](cleanup-replaces-assertion.md) change a status, and not what the dead server would have done. They tried only the last defect, took any later failure of the wrapper for the same one,
and shared their answers among all the processes of a host.

**Fix.** A later command excuses a wrapper only if a further control, in which the defect's exit is withheld from its parent, shows that the command had waited for it. Each distinct defect is tried.
A control that gets past the wrapper's failure has its new failures made to succeed as well. If the same command has succeeded since, it was a loop that waits, and cutting that short shows nothing: without this, `until is-up; …; client` was undecided in 1 of 16 chaotic seeds. An answer is shared only by the same command with the same failures.

`server; cleanup` still passes, with either status of the cleanup: it is the same program as [`test-for-feature; server`](earlier-command-blamed.md).

**Tests.** `endings::a_command_that_ran_beside_a_defect_or_only_after_one_does_not_excuse_it`, and the tests of wrappers after it.

**Cost.** One more run for an excused wrapper, and up to nine for each of its last four defects. A host's plan and `Event::ProcessStarted` each have a new field.

**Since then** [one rule has replaced this](wrapper-goes-past-defect.md): nothing that a wrapper does excuses a defect.

**Found by:** not recorded.
