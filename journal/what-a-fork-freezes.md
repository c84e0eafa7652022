# What a fork freezes

**The problem.** Under `--fork-at` all seeds had the fork's `{seed}`, `{pick}`, victims of wipes, churners, prepared files, processors' speeds and first process ids, and nothing said so.
A bug that a plain hunt found in one run of four passed 100 forked runs, with a fork that the hunt had itself advised. Each of those draws called `first_seed`, and the notice knew only of faults and processes.

**The rule.** A draw that is made once for a run is a variant of `Draw` in `scenario/src/frozen.rs`, and gets its seed only from `seed_of`. A `match` there says when the scenario makes it, and what the notice calls it.
Three can be first used after the fork, and are then each seed's own: `{seed}`, `{pick}` and the victims. The rest shape the hosts from time zero, and are named. A hunt advises no fork that freezes `{seed}`, the victims or the churners.

| way | why not |
|---|---|
| Fill `{seed}` at each start, by whether the fork has passed | A server that restarts would change its `--cluster-id {seed}`, and a later client would have another `--password p{seed}` than its server. So all uses get one seed |
| Decide from the scenario alone | `after: db` is the manual's own way to start a workload, and only a run shows when that is |
| Make every process with `after` and `{seed}` wait for the fork | With `--fork-at 150s` that silently moves a workload by minutes |
| **Decide once, from the run that finds readiness, and record it in the fork** | chosen |

The fork has three flags, so stored runs and stores, which have none, mean what they meant. A process with a seed's own command can't start before the fork: its start time is raised to the fork's.
That changes nothing in the run that was examined, and keeps the snapshot sound in any variant of it. The snapshot's past leaves out the commands of processes that can't have started.
The kernel shows guests the entries of `/tmp` that any command names, so those of such a process count only from the fork on. The first version kept those words in the past, and an independent test found that `>/tmp/log` then gave every seed a start of its own.

With `--fork-at TIME` the run to readiness is made only if it could spare a draw. If the fork comes after readiness, that run says too little, and the draw is frozen and named.

**The oracle** is `forks.rs` in the scenario's tests: for fourteen scenarios, twelve forked seeds differ in the draw, or are equal and the notice names it.
