# A limit on restarts

**The problem.** One seed cut the power of three Vault servers 1,140 times in 5.7 simulated seconds, and took four real minutes. The median seed of a small server has 14 starts.
The rounds were not to blame, since they are bounded already. A rule that aims at recovery strikes at a write soon after each start, with a chance of up to a half, and an outage
can be as short as 2 ms. So it feeds itself for as long as its round lasts.

| option | |
|---|---|
| cap the strikes of each rule for recovery | It leaves the product of that cap and the number of rounds, and flapping too, which alone allows some 400 failures. Not built. |
| a least time between restarts | It takes away the quick second failure, which that rule is for. Not built. |
| one count for all rules of a host | Chosen. |

The hosts that share an `at_most` share 192 restarts, with at least 24 for each. No host asks another, so each has a fixed part. A quarter of it is there from the start, which allows a burst,
and the rest is earned evenly, so that an early storm doesn't leave the last rounds without failures. A strike that can repeat leaves two for the failures that end rounds.
The count depends only on the host's past, so branches and snapshots are as they were.

**What it costs the corpus.** These are the failing runs among seeds 1 to 300, with the corpus's chaos, at `2d8b375` and with the limit. They are the five planted bugs in C that need failures.
The numbers above were chosen before any of them was run, and not changed.

| bug | before | after | the same seeds |
|---|---|---|---|
| tuning/torn-epoch | 26 | 26 | yes |
| tuning/ladder | 158 | 158 | all but one |
| held-out/reused-ids | 3 | 3 | yes |
| held-out/torn-append | 23 | 23 | yes |
| held-out/forgotten-promise | 4 | 4 | yes |

The real systems of the corpus were not measured, and nor were times.
