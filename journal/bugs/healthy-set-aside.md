# A healthy seed was set aside because workers died of other things

Four deaths for any reason left a seed without a result until `--retry`. This is K11, and with [sick-worker](sick-worker.md) it settles K38.

**Cause.** A death was taken for proof. No count can tell a seed that kills from a machine that keeps dying.

**Fix.** An experiment with a control. After two deaths, the next worker first makes a run that has had a result before, and then waits for one or two
leases. Only a death after that counts, and three such set the seed aside. To try the seed on the submitter was ruled out, since a seed that really
kills would then end the sweep. Something that kills a worker three times just after its control run, and never during one, still can't be told from
the seed, and by no rule could be: both leave the same records, so a rule that spared this seed would let one that really kills take every worker. No
answer is wrong, since the seed is named, the sweep exits with 4, and `--retry` runs it again.

**Test.** `a_seed_outlasts_any_number_of_workers_that_would_have_died_of_any_seed` in `tests/tests/workers.rs`.

**Cost.** A seed that really kills takes five workers, and not four. Each takeover from the second on costs one more run and up to two leases.

**Found by** the review that began this round of fixes.
