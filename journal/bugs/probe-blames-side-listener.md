# Open: a probe is credited to the wrong program

**How it shows.** If a `run` probe tests a worker that has no port, a side program that is the service's only listener is taken for the server, and its handled failure fails the run.

**Found by:** an independent test of the last fixes.

**Cause.** `note_probed`, in `supervisor/daemons.rs`, gives a probe's success to the only listener, whatever the probe looked at. The bug came with that rule.

**What was tried.** No code. The rule stays, since a dead server behind a script passed without it. It should apply only if the probe has connected to that listener.

**Script.** `tests/known_bugs/verdicts/probe-blames-side-listener`.
