# One way to run a seed again

**Problem.** A seed could begin again for seven reasons. Each was a variant of the engine's `Error`, with its own handling in the runner. Three hidden commands started children, each with its own way to pass a request.
It showed in bugs: each kind of bet had its own list of the errors that it doubted, and [one list was short](bugs/lost-bet-exhausts-machine.md).

**What was done.**

| | before | now |
|---|---|---|
| a restart, inside the engine | an `Error` that carried a change | an `Abort`, which is an error or a change. Only `Done`, `Again(change)` or an error leaves the engine |
| which errors a shortcut may have caused | two lists for bets, and three closures in a function of 185 lines | any error under an open bet. Then one function asks the host's copy, the snapshot and the packs, in that order |
| what an attempt risks | partly in the plan, partly in the simulator's options | all in the plan |
| loops that begin a world again | two in the simulator | one, which also tells a worker's log |
| hidden commands for children | three; a trial's request took two files and four flags | `run-for ROLE`, with a line of JSON for each request |

No digest changed. We expected less code, and got 300 lines more: the steps of an attempt now have names and arguments, and four new files have their imports.

**Not done, and why.**

- *One pool for all children.* Only a worker reuses a child, and it measures and preempts that child through its slot. A trial is killed as soon as it is needless, and `coverage` gives each child its whole share at once.
  A common pool would have been a third supervisor, so they share only how a child is started and spoken to.
- *Variants with no trip through YAML.* A variant is a typed edit already, and so is a control's sound disk. But a run stores its scenario's text, and `shrink` must deliver a file that fails. If trials skipped the text, the last step could
  lose the failure. For the same reason a chaotic run's control goes through the text that `trace scenario` prints.
- *Deleting automatic packing.* That would change what users measure, and [its gain](filling-a-machine.md) stands.
- *A shell's own loop.* It can only avoid a damaged snapshot, since what its user has seen can't be taken back.
- *A sweep's retries.* Too few process ids, a missing input and a dead child are the parent's to mend, and end the child's request.
