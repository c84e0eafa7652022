# A metered loop with a far branch froze the run

**How it showed.** A loop with no call and an `iretq` in each round was never counted. Neither `cpu_budget` nor a first `SIGTERM` ended the run.

**Cause.** A metered thread runs such an instruction outside the cache, and then began a new slice. The limit, the ticks and interruptions are looked at only when a slice is used up, which none ever was.

**Fix.** That instruction ends its slice. So slices still end where the guest's instructions alone say.

**Test.** `a_loop_with_a_far_branch_is_counted` in `past_work.rs`.

**Cost.** A host that passes the limit near such an instruction may be counted from a slightly earlier point. Each of them costs a signal, so a loop of little else is one of the slow ones: it gets the warning and the budget, and may not reach the limit in time.

**Found by:** the author of [another fix](metered-x87-spinner-counted.md), who compared metered spinners with native ones.
