# A machine's trouble is never a seed's result

**The problem.** A digest shows that a machine has not changed a run. Nothing showed that for a checker's verdict, or for an error that left no run. Errors were sorted by searching
their words for an errno's, and a checker was always believed. So a worker that was short of disk or process ids stored sound seeds as failed.

## Errors

Each error's kind says whose it is. The shim has two exit statuses, and the engine has `GuestLost` and `OverBudget` beside `Guest` and `Machine`. To reuse `Machine` for a killed guest would have
been shorter, but snapshots and confirmations treat the two differently.

## Checkers

| option | runs for a seed that a checker fails | why not |
|---|---|---|
| search the checker's words | 1 | a checker may say anything, or nothing |
| look at the disk and the ids afterwards | 1 | the checker has freed them by then, and a missing library doesn't show |
| always repeat alone, with a control | 3, two of them alone | if half of the seeds fail on 32 cores, the sweep takes over 30 times as long (calculated) |
| always repeat, but alone only if room is short | 3 | tried: a checker that fails now and then on a sound machine became a pass, where a rerun had reported it |
| **a control, after a lone repeat if others ran and room is short** | 2 or 3 | chosen |

Room is ample if Linux has refused no fork and killed nothing meanwhile, and each run has 256 ids, and the disk for four copies of its hosts' files and 64 MiB. Those figures are guesses.
A control vouches for the disk only if it has as much output. Without one, the disk must have room for the four copies.

If the second run has another digest, the first one's failure is stored, since no machine explains that.

A lone run can't simply wait for the others, since one may hang. They give way after 5 s and twice the time of the run.

## What is left

- While no other seed has passed, a checker that lacks a library is believed. It fails a plain run on that machine too.
- A checker that writes far more than four copies, and only for some seeds, can still fill a disk unnoticed.
- Another program may fill the disk and free it again before the checker's failure is looked into.
- A checker that is killed or times out three times, where a control passes, sets its seed aside until `--retry`.
