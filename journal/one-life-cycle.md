# One life cycle for a service

**Problem.** One function decided whose a process was, whether its end was blamed, and what its service did next, all from one status and its timing. It had one path for the
process that was started and another for daemons. Fifteen bugs came of that.

**Rule.** A process has its owner from birth. `ending.rs` and `daemons.rs` record what the verdict needs, and `sequel.rs` ends a start, in one function that reads only the reason and the policy.
The oracle, `tests/tests/shapes.rs`, runs one server in seven shapes under random faults, and demands the same states, output and verdict.

| question | options | choice |
|---|---|---|
| When is the rest of a family killed? | At once, which cuts off `tee`. Before the next start, which lets a wrapped server serve through its outage. Once it is blocked | The last, and at once for a fault's `SIGKILL`. A family that never blocks gets a second, as last words do |
| What does a script's server get when the script dies of `SIGTERM`? | `SIGKILL`, as in a container, which blames a correct store. The signal, along with all descendants, as under systemd, which kills `tee` and PostgreSQL's backends. The signal, from its parent | The last. A process that reads a pipe gets it only if it outlasts its input |
| When does a service enter its next state? | When the family is empty, or when the leaders are gone | The second, so that a stalled `tee` doesn't lengthen a restart delay. The next start still waits for the family |
| Is an unexpected exit with 0 a failure that kills the daemons? | Yes, or no | No. It is blamed, but `allow` has always made a server that daemonizes work so |
| Whom does an upgrade wait for? | All changed processes, which waits out a whole workload on each host. Those with a `ready`, which misses `pg_ctl -w` and migrations. All but steps that have never finished | The last |

**Wrong guesses.** Any daemon's failure at first ended the start, which killed a healthy Redis for its helper. Now only a server's does. A `restart` at first ended a detached start before its daemons had died. The oracle showed that an upgrade in the same instant then met another state than it does for a plain server.

**Cost.** Not measured. The supervisor looks at a family that drains after 10 µs, and then ever more rarely. A service of one process never drains.
