# Processes that gave up one after another still had a control each

**How it showed.** 200 processes that gave up on a full disk, a millisecond apart and a minute before the stop time, took 50 s of CPU time. Without the fault they took 0.4 s.

**Cause.** [A control was shared](control-for-each-quitter.md) only if its table was the very same, and each lasted until 10 s after its own process's end.

**Fix.** The first process of a host that gives up for a fault has its own short control, which often settles the run. The others [share longer ones](shared-control-too-long.md), and each looks at only its own 10 s of that.

**Tests.** `endings::so_do_those_that_give_up_one_after_another`. `a_shared_control_shows_each_process_only_its_own_ten_seconds` shows that no answer has changed.

**Cost.** None. Each host still needs its own controls, since only its disk is sound in them.

**Found by:** not recorded.
