# `collect` never removed a rotten batch that was the later duplicate

`verify` went on reporting it, and nothing was left to run again. This is the other half of K89.

**Cause.** A copy is deleted only in favour of a later one.

**Fix.** `collect` first stores the whole copy once more, as it does beside a dead attempt's parts.

**Test.** `a_rotten_batch_that_is_the_later_duplicate_is_collected` in `crates/sweep`.

**Cost.** `collect` lists the store once more when it has stored anything.

**Found by** the review that began this round of fixes (K89).
