# Ends by facts

## The problem

The kernel decided whether a descendant's failure counted. `daemons.rs` had 536 lines, about 33 special cases and 29 programs' names, and took 20 commits. Nine open bugs came from it.
It had to answer pass or fail for programs that differ only in intent: a status command and a dying worker make the same calls. So each fix moved the bug to a twin. Its conclusions were records, so to mend a rule also changed digests.

## The options

| option | result |
|---|---|
| more special cases | each of the last fixes had opened a bug of the other kind |
| compare with a run that has no fault | 93 of the 115 wrong runs of our tests have no fault, so they are their own baseline and would pass |
| ask about every failure | asks in 39 of 80 runs of real servers. It is `strict_children` |
| **a third answer, by [one rule](../docs/verdicts.md#descendants)** | in a model, none of the 115 passed, and none of the 80 was asked about |

Those figures are from a model in Python that judged real traces. The build's own are [below](#what-the-build-gave).

## The design

The kernel records `Circumstances` before each failure: the parent, the stage of the start, whether the process listened, held the port or wrote the line, who had sent it which signals, the handler that it is in,
the children that it collected, and the input that it runs. It records each `wait` for a failure too. `runner/src/contract/judgement` is a pure function of those, and its tests are tables.

- **Signals are three masks in the end's record,** and no record for each `kill`. PostgreSQL wakes its processes by signals, thousands of times a second.
- **An ancestor is one by birth,** so a script may end a daemon that has forked twice.
- **A tool is known by its input,** the path in the lower layer of a file that no guest has changed. A bind over `/usr/bin/test` has another input, and an image's path loses only its root. A link counts if it is in a system folder, as `which` is, and BusyBox by its applet.
- **To pass a status on** is to exit with it within a second of collecting it. The model had no such limit, so a worker that had once run `grep` would have had its own 1 excused. It also asked only `grep` to be silent, so `grep -q x f || { echo lost >&2; exit 1; }` passed.
  The child is the last collected or the youngest, since a shell collects the stages of a pipeline in any order.
- **Last words are recorded at each failure,** since only the verdict knows whether it will ask. Each byte is recorded once at most.

## What the supervisor still decides

No entry of `allow` may change a digest, so the life cycle can't ask the verdict. A daemon's failure fails its start when process 1 reaps it, as under systemd.
Without names, `client 2> >(grep -v noise)` would have been started again and again under `on_failure`. So the status 1 or the `SIGPIPE` of a stage of a pipeline that is no server doesn't count there. The verdict asks about it all the same.

`stop_at_first_failure` ends a run only for a crash, a listed process's status or a pattern. The plan has the statuses that `allow` could permit, and no names. A question that stopped the run would change the digest once it was answered.

## A server in the background

To accept any launcher that leaves a daemon would pass `exporter & server` after the server's exit with 0. So the supervisor notes a start's *main process*, and the verdict holds that to the expected state.
To make it the leader, as after a reload, was weighed: signals would then have bypassed a wrapper such as `mysqld_safe`. Where `ready` names neither a port nor a line, the launcher must exit within a second, since `exporter & worker` looks the same until then.

## What the build gave

| runs | result |
|---|---|
| the tests of ends, starts and entry points | no case that must fail passes. About 20 that passed are asked about, and one fails: the holder of the port had exited with 3 |
| 88 older reproductions of wrong verdicts | all still pass, but for one that is still open for another reason |
| nginx, Redis, PostgreSQL, MariaDB, etcd and postfix, mostly by Debian's init scripts, under six kills, restarts, pauses and power cuts | 9 of 9 pass |
| the same with chaos's delays; with `SIGTERM` in the start script | 184 of 184 pass; 128 of 128, without postfix |
| nginx, Redis and etcd with chaos's failures too | 128 of 128 pass |
| MariaDB, PostgreSQL and a daemonized Redis likewise, in sweeps that were cut short | two questions, below. Three seeds failed outright: twice the listed script exited with 1, and once the port's holder gave up with its log in `/dev/null` |

Two guesses were wrong. A later stage of a pipeline, which waits for its signal until its input ends, counted as told to end, so `n=$(… | wc -l)` would have been asked about at a stop. It is left over now.
And `mariadb-admin ping`, in the init script's loop, answers Tidelock's `SIGTERM` with 1. To excuse every orphan of a parent that a fault had ended would also have passed a worker that fails at its stop, so that holds only until the start is ready.

The other question remains: a PostgreSQL below `pg_ctl`, with no `ready`, gave up on a full disk, and a short write cut the name of the error from its log.

The cost is a store for each `write`, a list of ancestors for each `fork`, and the sieve for pipes of a service that has `ready: { prints }`, until the writer has written that line. It was not timed.
