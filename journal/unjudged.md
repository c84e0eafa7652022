# What wasn't judged hasn't passed

**The problem.** Independent tests kept finding false passes of one shape: something was cut off, capped or unseen, and the verdict went on as if it had been fine.
Digests have a reference and a random tester. Verdicts had neither, so each fix added a case.

**The rule.** Whatever is dropped, capped, cut off or still open keeps its check from passing. First seek the evidence, since a simulator can, and only then leave the run in doubt.

**The oracle.** `tests/tests/planted.rs` crosses planted defects with innocent additions: a process, a search, lines, a log, a delay, a pause, a shutdown, an early end, a fork and a screen.
No cell may pass, and in every cell the twin without the defect must.

## A recovery that the end cuts off

| option | why not |
|---|---|
| a shorter default `recovery_time` | a restart just before the end still passes, and slow servers are blamed |
| undecided, unless the server has recovered in some run of the sweep | a lock that is stale only after some power cuts passes, and each single run that ends amid a restart needs a longer `stop_time` |
| let the run itself go on | its length, its files and its digest would depend on the verdict |
| **a control that goes on** | it costs one more run, but asks nothing of the user |

No host knows the `stop_time`, so the control has the run's own past. It has no early end, and no shutdown from when the recovery began: the first draft kept those, and then a `shutdown_time` was an innocent line that made a hang pass.
Two cases get no control. A `recovery_time` of the user's that outlasts the run declares that the server may stay unready. And under churn somebody has always just come back, so that every run of a population would cost double: such a return is left out once its program has recovered on any host.
