# Redis's saving child was blamed under dumb-init

**How it showed.** 7 of 60 seeds with restarts failed as `the daemon redis-server: exited with 255`.

**Cause.** Redis ends its saving child with `SIGUSR1` as it shuts down, and doesn't wait for it. The child answers with 255, and so was a daemon that had failed. With no wrapper, the fault that ended its parent excused it.

**Fix.** A fork that has called no `exec`, and is no shell or server, may exit as it likes if its parent has sent it `SIGUSR1` or `SIGUSR2`, and both have ended within a second. 100 of 100 seeds then passed.

**Test.** `entry_points::a_fork_may_answer_its_parents_parting_signal_as_it_likes`.

**Cost.** None. Its crashes and reports still count.

**Found by:** an independent test of verdicts.
