# A child could break a budget of memory again and again

**How it showed.** A lasting `memory_limit` killed a master's workers, and the run passed.

**Cause.** A child's death by `SIGKILL` is its parent's business.

**Fix.** The supervisor records why it kills, and that end is judged for any descendant.

**Test.** `a_child_that_breaks_a_budget_of_memory_fails_the_run` in `tests/tests/starts.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
