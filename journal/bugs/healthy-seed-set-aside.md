# Machines that died as often as a run ends got a healthy seed set aside

**How it showed.** Three workers in a row outlived a control run and died during the seed. Machines that each lived for two runs' time did that every time, since after two deaths a seed needed one for its control and itself.

**Cause.** The control was as long as one run, so it caught only half of the deaths that were not the seed's. A death in it left no record, and so was no evidence.

**Fix.** A worker records that it has begun a control, which now takes three, five and seven runs' time in turn. Each death in a control offsets one in the seed, and after a control that was cut short the next worker goes straight to the seed.
After 100 takeovers the seed is set aside in any case, so that one that kills ends its sweep even where no machine outlives a control.

A model draws each machine's life from an exponential distribution, and counts time in runs:

| mean life | 0.5 | 1 | 2 | 3 | 5 | 10 | 100 |
|---|---|---|---|---|---|---|---|
| of 100,000 healthy seeds, set aside | 65 | 0 | 1 | 1 | 1 | 0 | |
| mean deaths until a seed that kills is set aside | 101 | | 101 | | | 21 | 5 |

**What failed.** The first version's controls all took four runs' time. The model showed that machines which all live for 4.1 to 5 runs then set every suspect aside.

**What was rejected.** To try the seed for ever, with a doubling delay, lets a seed that kills take a machine now and then for as long as a detached order stands, and names no cause.
A rate of deaths from the dispatcher's memory is lost at each election, and says nothing on a small fleet.

**What is left.** Workers that are killed from outside only, and always, while they run one seed [leave the records](healthy-set-aside.md) of a seed that kills them. `tests/known_bugs/operator/healthy-seed-set-aside` does just that.
To outlast its ten workers, a rule would have to let a seed that kills take more than ten. No answer is wrong: the seed is named, the sweep exits with 4, and `--retry` runs it again.

**Test.** `dispatch/src/blame/tests.rs`, and `a_seed_needs_no_machine_that_lives_longer_than_the_seed_takes` in `workers/blame.rs`.

**Cost.** Each control takes two to six more runs' time, in which its worker is idle.

**Found by:** the author of the control run, and a trial of a fleet with short-lived machines.
