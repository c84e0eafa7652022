# A hunt passed though no run met a `sometimes` assertion

**How it showed.** The hunt printed a note and exited with 0, while `results` of its store said `failed`, as did a sweep of the same seeds. That broke P87.

**Cause.** A hunt failed only for a check that never had its input.

**Fix.** A hunt that finds nothing judges all assertions as a sweep does.

**Test.** `checks::so_does_a_hunt`. The test of forged results had demanded 0 for a store with such an assertion, and now demands 1.

**Cost.** A hunt that is too short to meet a rare `sometimes` now fails, as a short sweep does.

**Found by** an independent tester of the clients.
