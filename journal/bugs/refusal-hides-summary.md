# A hunt that was refused at its end didn't say what it had found

**How it showed.** A hunt was resumed with a cold cache and fewer `--runs`. One of the store's other runs had read a file that none of its own did. It asked for `--allow-files` and exited with 2, without a summary,
even if its own runs had failed. The store lost nothing.

**Cause.** [The refusal](layer-names-seed.md) came while the results were being confirmed, and ended the command.

**Fix.** The results that can't be confirmed are left out and counted in a warning. The rest are reported after the refusal. A failure among them gives 1, and otherwise the status stays 2. A sweep does the same.
`hunt --like` then compares no rates. At first it did, and could say "fixed" though runs that it had left out had failed.

**Test.** `unasked_seeds.rs`: `a_hunt_that_cannot_confirm_it_still_reports_its_own_runs`, and the one after it.

**Cost.** None.

**Found by:** not recorded.
