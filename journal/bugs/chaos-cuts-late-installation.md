# Chaos cut a late host's installation short

**How it showed.** A host joined at 20 s with a step like `initdb`, and then a server. Chaos killed the step in over half of the seeds, and its second try was blamed.

**Cause.** A host was spared only once a process with a `ready` had started.

**Fix.** It is also spared while a step is under way for which such a process waits, directly or through other steps. Old runs keep the old rule.

**Test.** `the_steps_before_a_late_server_are_spared_too` in `tests/tests/chaos.rs`.

**Cost.** Such seeds have other digests.

**Found by** an independent test of hunts.
