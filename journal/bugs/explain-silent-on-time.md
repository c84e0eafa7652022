# `explain` left out a needed fault without a word

**How it showed.** With a `--core-time` that was just enough for the turning point, `explain` starred a packet, left out the pause that the failure needs too, and didn't ask for more time.

**Cause.** The result of the search for the last fault was dropped, also when time had run out.

**Fix.** It now says that a fault may be missing, and `--json` has `may_lack_fault`. At first that held for only one of the two searches, and `report` said nothing of time at all. Both do now.

**Test.** `explain::a_needed_fault_is_named_or_more_time_is_asked_for`. It tries budgets that grow by a tenth, so it finds the bug only if one of them runs out in that search. Also `a_search_for_a_fault_that_ran_out_of_time_is_noted_though_nothing_else_was_shown`, and the report's `an_explanation_that_was_cut_short_says_so`.

**Cost.** Nothing.

**Found by** an independent tester, in [the checks of the promises](../promise-checks.md).
