# One supervisor for each process

**The problem.** Each fault was turned into a step and an undo before the run: the undo of a `kill` was a `restart`, and that
of a `crash` started whatever the plan had due. The verdict then guessed from the plan why a process had died. Outside tests
found six symptoms, among them a short crash that ended a long kill, a finished `mkdir` that ran again, and a `SIGHUP` at 2 s
that excused a wrong exit at 50 s.

**The choice.** Faults no longer start anything. They hold a process down, and one function starts whatever is due and not
held. The supervisor decides at each exit whose doing it was, and writes that into the trace. It needs no list of faults in
advance, so one that is decided during the run takes the same path.

`tests/tests/supervisor.rs` draws 400 hosts with up to eight faults each, on whole seconds so that ties are common, and compares
each second with a model that keeps no state. The two agreed on the first run, and later on 3,000 hosts.

## What was not obvious

- **How long a signal excuses an exit.** For ever was the bug, and a short limit blames a slow, graceful shutdown. It is 30 s for
  the signals that ask a program to end, 1 s for the others, and `grace` where neither fits.
- **A step that has finished must not run again, but a daemon's launcher must.** Both exit with 0. They differ in whether
  descendants live on, so that is a state of its own.
- **A `kill` with no `for` lasts,** but a `SIGHUP` that was survived must not keep the process down after a later reboot. Such a
  kill comes into force only if the process dies of it.
- **A restart policy must not hide a process that only ever fails.** A failure is excused by the start that follows it.

## Notices

Readiness, and the end of a run, concern other hosts. The engine could have watched the records for them, but a host that runs
alone may be a second ahead, so the effect would have to wait that long, and a host replayed alone would not get it. So a notice is
an envelope like any other, with the path's latency. Members tell one collector, which tells the waiters: 3,000 clients that
wait for 900 relays cost about 3,900 notices, where telling each directly would cost 2.7 million. In 150 random
scenarios with waits and early ends, every worker count gave the digest of strict lockstep, and so did a host that was replayed alone.

To end a run, the collector names a time that all can hear of, and each host stops itself then. Reusing the stop for a named
error was rejected: that host falls silent while the others go on, and they might fail because of it.

Faults of the network are a table of times. With `faults_after` the table is read from an origin that a notice gives. A packet's
times are fixed when it is queued, so a change of rate just after the origin would catch packets that were queued without
knowing of it. The origin is put off by as much as the fullest queue could need.

A host matches lines with a table that the scenario's reader compiles, so the kernel has no regular expressions in it. A
property test compares the table with the `regex` crate.
