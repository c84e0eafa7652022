# Open: a command that a signal has ended excuses no wrapper

**How it shows.** Under a `restart` policy, `test-for-feature; server; exit` could not be decided if the test fails an assertion and `SIGTERM` ends the server. It passes if the server exits with 1.

**Cause.** [Controls](cleanup-replaces-assertion.md) only make commands succeed that have exited.

**What was tried.** No fix has been built. Counting killed commands would also excuse `server; kill $helper; wait $helper`, which is the same program, and so trade a doubt for a wrong pass. `may_crash` settles it.

**Script.** `tests/known_bugs/verdicts/killed-command-no-excuse`.
