# A later fault excused a dead worker

**How it showed.** `worker & exec sleep 1d` failed the run if the worker exited with 3, but passed if a restart followed.

**Cause.** A parent that is killed [might yet have waited](later-stop-forgets-zombie.md) for any child but a server.

**Fix.** `exec` marks the caller's children, since the new program didn't start them. They are judged as servers are. A program that has started a job itself, and is killed before it waits, is still not blamed: it may be correct.

**Test.** `entry_points::no_later_stop_excuses_a_worker_whose_parent_has_become_another_program`.

**Cost.** Each `exec` looks at the host's processes, as each exit does. Not measured.

**Found by:** an independent test of services' life cycle.
