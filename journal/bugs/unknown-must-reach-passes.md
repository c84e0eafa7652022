# A message in `must_reach` that no run declared asked for nothing

**How it showed.** A sweep passed with a misspelt or reworded one.

**Cause.** The list only filtered the declared assertions.

**Fix.** Each message is a claim that starts unmet. So `shrink` lists the failed assertion only if the original had to reach it.

**Test.** `the_assertion_that_failed_must_still_be_reached` and `a_place_that_must_not_be_reached_is_not_asked_for` in `shrunk_claims`.

**Cost.** A fix that rewords the assertion must reword it in the shrunk scenario too.

**Found by:** an independent test of earlier fixes.
