# Open: a cleanup that raises an exception, or is slow, hides an assertion

**How it shows.** Under a `restart` policy, `server 2> log; status=$?; CLEANUP; exit $status` passes, though the server has failed an assertion, if the cleanup is a Python program that raises `FileNotFoundError`,
or if it takes 2 s. With [a plain `rm` that fails](cleanup-hides-assertion.md) the run fails, as it should.

**Cause.** `Causes::read` keeps only the latest report of a wrapper's descendants, so one that a policy excuses replaces a defect. And [it counts for only 1 s](child-defect-unseen.md).

**Tried.** Nothing yet. A defect could be kept before any later reason. A longer time would blame more [earlier commands](earlier-command-blamed.md).

**Script.** `tests/known_bugs/verdicts/cleanup-replaces-assertion`.
