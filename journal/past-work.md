# Only past work decides that a host is counted

**Problem.** [Automatic counting](automatic-counting.md) left out work that seemed to wait for nothing. That guess read the scenario's future, so a late process changed the past, and where it was wrong all hosts froze. Its real ticks were a sample, so one seed had two digests. A parked thread's delay grew without bound, unless a hash of memory showed progress.

## No exemption

| option | what it gives |
|---|---|
| know more things to wait for | `SIGIO`, cued faults, seldom polls and printing were each missing, and the future would still decide |
| a second, higher limit for lone jobs | the same guesses, at another place |
| **count every long stretch** | a long plain job takes up to three times the CPU time, and takes simulated time |

## Every tick counts

The timer is `ITIMER_PROF`, and a tick stands for all the time since the one before, wherever it lands. Two kinds of tick provably stand for no unmetered work, and are left out: all but the first of one stay in the kernel, and those of a stretch that is already metered.

My first version left out only the shim's own ticks of a metered stretch. On a crowded machine, plain pollers of two million calls then had the run begin again, probably for the ticks that Linux had missed. Those are now looked for when metering begins, and left out after that.

A packed host is run again alone, and judged there. Linux's `no_hz` document says that CPU timers keep a processor's tick going under `nohz_full`, and its `set_process_cpu_timer` does that for an interval timer. That was read, and not tried.

## Parking

| delay before a retry | what it gives |
|---|---|
| growing, unless memory shows progress | a flag seen 3 s late; large mappings can't be hashed |
| growing to 1 ms | 50,000 handovers would take 25 s or more |
| **always 100 µs** | a spinning server's slowest of 200 answers took 102 µs |

Catching a native cycle takes some 12 ms, so 64 parkings in a quarter second have the host counted. They have a count of their own, which is exact, so the run needn't begin again.

With no growth, two parked threads would retry each other for ever. A counted retry is therefore followed from its first instruction. If it reaches a cycle and has changed no memory, it is no reason to retry another. Cycles that keep writing, such as a backoff with its counter in memory, [retry each other ever more seldom](bugs/backoff-spinners-never-rest.md).
