# The search, and the check of a fix

## Where it lives

A hunt needs all that a sweep has: durable results, workers that may die, a bundle that grows. So it is the sweep's submitter, with a guide
that names further runs as results come in. The guide keeps no state that the results don't give, so to resume is to read the store.

Each worker reads its own run's output, and puts at most 96 *moments* in the run's result. The submitter could have fetched each trace
instead, but then one process would decode what a thousand workers write, and a hunt that resumes would decode it all again.

## Checking a fix

**The same strikes prove little.** Trials with the failing run's very rules would strike at the same times in each, so they wouldn't be
independent, and a program whose timing had merely shifted would pass them all. So a branch's seed now chooses only the kinds, scales, rates
and victims. The strikes also depend on the run's seed and the branch's time.

**A wrong guess: that the run's own kind of chaos is the best test of a fix.** The first version gave it to every trial. On
`tests/programs/lease_holder.c`, whose window the false fix narrows from 100 ms to one syscall, it saw 20 failures in 71 runs before, none
in 200 after, and said "fixed, or at least rarer". Now every other trial has the chaos of its own seed, for the old programs as for the new.
That gives 20 of 53 before, 4 of 200 for the false fix, and none of 200 for the true one.

**The old rate is measured.** The store that a run came from has a rate, but of other chaos, and it was cut off at a failure.
