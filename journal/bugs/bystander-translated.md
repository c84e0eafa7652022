# The control of naps translated hosts that had never napped

**How it showed.** One host has a relay that polls. Another runs a correct program with a far return, which the translator lacks. The run passed, its [control](slowed-job-passes.md) stopped, and the verdict was undecided.

**Cause.** The control metered every host, though it is to differ from the run only in its naps.

**Fix.** Only hosts that have napped are metered. If another naps in the control, as when the end of one job begins the next, the control is made again with all hosts metered that run the same programs as that one.

**Tried.** Metering all hosts then. That brought the bug back beside any chain of jobs.

**Test.** `a_host_that_has_not_napped_is_not_translated` in `polling.rs`. The test after it has a chain of jobs, and `no_bystander_is_translated_for_a_chain_of_jobs` has both.

**Cost.** One more control for each kind of host in such a chain. A program with such an instruction is still undecided on a host that is metered.

**Found by:** not recorded.
