# The control group's counters stayed zero

**How it showed.** `memory.current`, `memory.peak`, `pids.peak` and `cpu.stat` said 0, so a server that sheds load by them never did.

**Cause.** They were fixed texts.

**Fix.** They and `memory.stat` sum the figures that `/proc` gives for each process, and remember the tasks that have ended. Memory that processes share counts for each of them.

**Test.** `host_figures::the_control_group_counts_living_and_ended_processes`.

**Cost.** A call that commits memory adds up one number for each process of its host. Not measured.

**Found by:** an independent test of the kernel.
