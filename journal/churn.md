# Threads that push each other out of their cycles

**Problem.** Counted threads that are parked in turn, with no call, may be handing work over, or may be idle on one spinlock. The first kind must not be late, or a run ends before its failure. The second must come to rest, or all hosts wait for it. Registers alone can't tell them apart.

| option | what it gives |
|---|---|
| short parkings only for new registers | a count in memory takes 100 µs a handover, and its failure is missed |
| short parkings always | idle threads are parked 20 times as often |
| follow every store of a retry | a single step for each instruction, so it misses what a long task does |
| ask whether all memory is new | idle threads' stacks multiply each other's states, so it nearly always is |
| **ask whether any page is new** | each stack has its own pages, so their states only add up |

**The rule.** Such *churn* is work until a look shows otherwise. A thread earns a look at 128 KiB with each parking. If no page is new, its parkings last 100 µs until its next look or call. Memory that is too large to hash gives no look, and so always counts as work.

**Rest needs more.** No new page is no proof, since two counters in two pages can make progress with old values. So retries rest only when all pages and all threads' registers are as they once were, with no call or computation since. They rest once, for an eighth of that time, and any call ends the rest. Resting until the next call was rejected: the schedule may only have been unlucky, and a job that then began would be ever later.

**What is left.** A thread that has been found idle, and then begins to hand work over with no call and no new value in a register, is slow until its next look: 100 µs for each 128 KiB of its memory.
