# The search, and the check of a fix

## Where it lives

A hunt needs all that a sweep has: durable results, workers that may die, a bundle that grows. So it is the sweep's submitter, with a guide
that names further runs as results come in. The guide keeps no state that the results don't give, so to resume is to read the store.

Each worker reads its own run's output, and puts at most 96 *moments* in the run's result. The submitter could have fetched each trace
instead, but then one process would decode what a thousand workers write, and a hunt that resumes would decode it all again.

## Branches didn't beat fresh seeds, so a hunt is fresh seeds

The aim was a hunt three times cheaper than a chaotic sweep where a bug's steps show in the output, and nowhere twice as dear. The way of
choosing: a kind of line is rare if under a quarter of the runs have had it, and half of the runs branch from such a kind, weighed by the
inverse square of how often it has been seen. Those constants are first guesses, and nothing that was tried improved on them.

**Tuning.** Chaos had by then got too good for the tuning half: its one bug with steps, `ladder`, fell to a median of 3 fresh seeds. So a
harder copy was used, with delays only, five events in a row, and no event twice running. These are 16 trials each, given up after 10 or 12
core-seconds. Where there are two figures, they are from two builds.

| way of choosing | found | runs for each find |
|---|---|---|
| fresh seeds | 9, 10 | 271, 274 |
| branches | 16, 16 | 88, 100 |
| the same, keeping the parent's kind of chaos in half of them, or in all | 16; 16 | 100; 101 |
| keeping it in half, and weighed by the inverse, not its square | 16 | 106 |
| each branch also strikes the line's host within 500 ms | 15 | 108 |

The aimed strike was expected to give most of the gain, as it had in a prototype, and gave none. Chaos already strikes after rare lines
within a run, which may be why. It was removed.

**The held-out half,** measured once, with `cargo xtask corpus held-out --methods sweep,hunt` when branches were the default. These are
medians of ten trials in core-seconds, given up at 30, on a busy machine. Both columns begin with the same seeds.

| bug | kind | sweep | with branches | ratio |
|---|---|---|---|---|
| filelock-unlink | real | 0.77 | 0.75 | 1.0 |
| pickledb-truncate | real | 0.34 | 0.37 | 1.1 |
| redis-py-cancel | real | 3.5 | 3.1 | 0.9 |
| sqlite-wal-reset | real, steps | over 21 (5 found) | 18 (7 found) | under 0.9 |
| lmdb-stale-lock | real, steps | over 30 (1 found) | over 30 (2 found) | unknown |
| forgotten-promise | planted, steps | 2.5 | 4.5 (9 found) | 1.8 |
| reused-ids | planted, steps | 3.1 | 3.2 | 1.0 |
| torn-append | planted, steps | 0.19 | 0.21 | 1.1 |

The geometric mean is 1.06. No bug is twice as dear, and none is near three times cheaper. The two hardest were found in 9 of 20 trials
against 6, which luck can explain. Why the planted steps gained nothing was not examined, so that those bugs stay held out.

The tuning half's real bugs, given up at 20, say the same: PySyncObj 1.3 against 1.3, canonical/raft 14 (6 found) against over 18 (5 found),
and NATS one find in ten trials either way.

So the default is fresh seeds. Branching is left behind `--branches`, on the evidence of planted bugs alone: the harder ladder above, and
the lock of `tests/programs/lock_picking.c`, which took 145 runs in one try where fresh seeds should take 7,776. The corpus's `hunt`
column measures that option. It should become the default only if it wins on new bugs that nobody has tuned on.

## Checking a fix

**The same strikes prove little.** Trials with the failing run's very rules would strike at the same times in each, so they wouldn't be
independent, and a program whose timing had merely shifted would pass them all. So a branch's seed now chooses only the kinds, scales, rates
and victims. The strikes also depend on the run's seed and the branch's time.

**A wrong guess: that the run's own kind of chaos is the best test of a fix.** The first version gave it to every trial. On
`tests/programs/lease_holder.c`, whose window the false fix narrows from 100 ms to one syscall, it saw 20 failures in 71 runs before, none
in 200 after, and said "fixed, or at least rarer". Now every other trial has the chaos of its own seed, for the old programs as for the new.
That gives 20 of 53 before, 4 of 200 for the false fix, and none of 200 for the true one.

**The old rate is measured.** The store that a run came from has a rate, but of other chaos, and it was cut off at a failure.
