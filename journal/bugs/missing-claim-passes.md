# Missing claim passes

**How it showed.** A pod whose claimName names no claim is imported without a word, and passes. In Kubernetes it would stay pending.

**Fix.** None has been tried yet, so it is open.

**Test.** `tests/known_bugs/imports/missing-claim-passes/run.sh` is expected to fail, and its first comment has the likely cause.

**Found by** an independent test of import and the pytest plugin.
