# One seed's note in the cache cost other seeds their results

**How it showed.** With fewer process ids than hosts, a seed that had passed ended with 4 once another seed had had a host fork.

**Cause.** The cache said that the program can't be packed, and nothing dropped a note that had led to an error.

**Fix.** Such a note is a guess, and [any error leads to a plan with none](../ladder-of-plans.md).

**Test.** `a_seed_ends_alike_whatever_other_seeds_have_left_in_the_cache` and the test after it in `ladder.rs`.

**Cost.** A run that has notes and no result makes one more attempt, and learns again what it needs.

**Found by:** an independent review of the code.
