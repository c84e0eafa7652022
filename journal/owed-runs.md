# The runs that a hunt owes

**The problem.** A hunt dropped the runs under way when its core time ended, and forgot them. Those are the slow ones, and so the likeliest to be wrong.
Six bugs followed from that, such as [a hung seed that passed](bugs/hunt-passes-hung-seed.md).

**The rule.** A run is in the ledger before it begins, and is pending until it has a result. A budget only ends the choosing. The exit status, `results` and JUnit all read the same survey.

## Where to record it

| option | for | against |
|---|---|---|
| Infer it from the holes among the seeds | no write | misses the last seed, and all branches |
| Write a record when runs are dropped | one write for a hunt | a killed hunt writes none |
| A new event from the worker, as a run begins | exact | a new format, and a second synced write on each worker's path |
| **The order of chosen runs, which a fleet's ledger had already** | no new format; old builds read it | one more commit for each job in a folder or a bucket; a queued run is owed too |

A queued run that is owed does no harm, since the same seeds come next in any case. A hunt that ends at a failure leaves some pending, which `results` counts.

## When to stop choosing

A dropped run now gives exit status 4, so a sound program's runs must end within the overrun of 5%.

| option | against |
|---|---|
| See every run through | a hung run takes three times `cpu_budget`, 6 min by default, on each processor |
| Choose by the mean cost, as before | any excess over the 5% fails a sound hunt |
| Take each run to cost twice the dearest | runs of 60 s in 10 min go four at a time, where nine fit |
| **The mean, and a reserve** | a hunt of long runs ends about one run short of its budget |

The reserve is one mean run, the dearest run's excess times the root of the number under way, and the error of the mean.
Choosing also goes by the processor time that was really used, which includes controls and runs that began again.

**A wrong guess.** The first reserve had no term for the error of the mean. In the unit test, with runs of 12 to 30 s and 48 jobs, two cheap runs then had the hunt choose so many that it spent 720 of 600 core-s.

**What remains.** A sound run that is far dearer than all before it can still be dropped. It can't be told from one that hangs, so the status is 4, and a larger budget sees it through.
The time that a dropped run has used is not recorded, just as a killed hunt's is not.
