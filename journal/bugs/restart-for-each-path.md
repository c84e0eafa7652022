# A run began again for each of its programs

**How it showed.** Thirty hosts with a program each, all of which lent a page, began again thirty times.

**Cause.** Each attempt taught the plan about one kind of host.

**Fix.** After three kinds, [all hosts are watched](../ladder-of-plans.md), and likewise metered. The cache gets only the kinds that turn out to need it.

**Test.** `a_run_does_not_begin_again_for_each_of_many_programs` in `ladder.rs`.

**Cost.** That one attempt is slower for the hosts that didn't need it. A run that must be packed still goes kind by kind.

**Found by:** an independent review of the code.
