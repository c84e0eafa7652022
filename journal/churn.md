# Threads that push each other out of their cycles

**Problem.** Counted threads that are parked in turn, with no call, may be handing work over, or may be idle on one spinlock. The first kind must not be late, or a run ends before its failure. The second must come to rest, or all hosts wait for it. Registers alone can't tell them apart.

| option | what it gives |
|---|---|
| short parkings only for new registers | a count in memory takes 100 µs a handover, and its failure is missed |
| short parkings always | idle threads are parked 20 times as often |
| follow every store of a retry | a single step for each instruction, so it misses what a long task does |
| ask whether all memory is new | idle threads' stacks multiply each other's states, so it nearly always is |
| **ask whether any page is new** | each stack has its own pages, so their states only add up |

**The rule.** Such *churn* is work until a look shows otherwise. A thread earns a look at 128 KiB with each parking. If no page is new, its parkings last 100 µs until its next look or call.

**Rest needs more.** No new page is no proof, since two counters in two pages can make progress with old values. So retries rest only when all pages and all threads' registers are as they once were, with no call or computation since. They rest once, for an eighth of that time, and any call ends the rest. Resting until the next call was rejected: the schedule may only have been unlucky, and a job that then began would be ever later.

**What is left.** A thread that has been found idle, and then begins to hand work over with no call and no new value in a register, is slow until its next look: 100 µs for each 128 KiB of its memory.

## Where no look comes

Memory may be too large to hash, or the threads may be in several processes. Leaving large mappings out would miss a count in one, and calling all of it work made idle threads crawl.

So after 1,024 parkings with no whole look, a retry is followed by single steps into its next cycle. Its *trail* is a hash of where it stored and what was there. A retry that is too long to follow has none, and counts as work.
Threads are idle once they have left more old trails in a row than they have states, so that some have repeated. That is weaker than a whole look: a job whose only progress is in counters that wrap, in different threads, is taken for idle.
