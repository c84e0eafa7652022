# Open: a harmless assertion keeps its wrapper from passing

**How it showed.** Under a `restart` policy, `test-for-feature; server; exit` could not be decided if the test failed an assertion and `SIGTERM` ended the server. It passed if the server exited with 1.

**Tried.** A control in which the test succeeds excused the wrapper if that failed all the same. It [passed wrong programs](wrapper-goes-past-defect.md), so now no later command excuses a defect.
Both forms are undecided, with a message that names the test and `may_crash`, and both pass with that setting.

**Why it can't pass.** Call the first command the server, and the second a helper that is told to stop. The script, its calls and their results are the same in every run and every control, and that program must not pass.
`tests/known_bugs/verdicts/killed-command-no-excuse` shows it.

**Test.** `endings::a_harmless_assertion_is_not_blamed_however_its_wrapper_ends`.

**Found by:** not recorded.
