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

## A status that a parent has collected

| rule | result |
|---|---|
| ask if the child wrote to stderr, or lived over a second | not built: it asks about the manual's own `until client ping`, and so about the examples of etcd and PostgreSQL |
| a control in which `wait` gives 0, and which must then differ | not built: `\|\| true` ignores a status just as `;` does, and each status would take a run |
| ask if it failed aloud, and its program never succeeds | nothing asked in 80 seeds of four databases. But 9 of 462 tests of the whole changed: 5 let `rmdir`, `cat` or their like fail on purpose, and 3 got another signature for a report |
| **the same, but for the system's tools, and for an end with a report** | none of those tests changes |

The wider rule also made a false pass. A child that was now judged, and had met the full disk, excused its parent's panic as the last words of one that gives up. `strict_children` had the same flaw, and neither has it now.
No public image's entry point was at hand to try.

## An error of the disk that is named late

Computation takes no virtual time, so a gap between an error and its message is a wait. The bound is the 100 ms within which a line is already taken to be about an end.
Under `chaos: { failures: [disks] }`, with 20 seeds each, the rule asked nothing of etcd, PostgreSQL, Redis or MariaDB. Two tests had servers that sleep for seconds before they give up, and those are asked about.

## A line in a buffer

To give every host with a `must_not_print` a terminal would let a check change the program. To doubt each Perl that still runs would ask about all of them, and no entry of `allow` answers a check. A control with a terminal does neither.

## A task that is kept and never awaited: tried, and left

The idea was a control that sends Python `SIGINT` at the end, and looks for "never retrieved". It was tried with a `shutdown_time` on four programs.

| the program | found |
|---|---|
| keeps the failed task in a local variable, or in a global one | both |
| gathers its tasks with `return_exceptions` when it is cancelled, as many servers do | no |
| is correct, and handles that exception ten seconds after the end | wrongly, unless the control goes on for long enough first |

The other controls are made only when a recorded fact calls for one. A task fails with no call, so every run of every asyncio server would be made twice, and longer. To do that for one seed in a hundred would make the verdict depend on the seed's number.
