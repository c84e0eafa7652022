# A poll has one fixed price

**Problem.** Polls were slowed to 25 µs, and the lost time was [paid back before the end](catching-up.md). A job that aborts within 2 s on Linux still passed a run of 10 s, and a Redis script of 0.1 s took 5 s. Three ways of repaying had each left new exceptions.

A relay that counts its rounds does what a job does that aborts after N rounds, until round N. So of no setting, no false pass and a cost far below Linux's, only two can be had. Repaying can't mend that, since lateness travels to other threads and hosts.

**The rule.** The cost gives way. Under `auto` and `counted` a poll costs 100 ns, and a repeated read of the clock 25 ns and its jitter. Rounds are left out only on proof. Only `execution: native` slows a loop, and only while no other kind of thread is ready.

| option | what it gives |
|---|---|
| slow and repay | nine known wrong verdicts; 40,000 calls a simulated second |
| 1 µs a poll | a job of 30 million polls still passes a run of 20 s; a million calls |
| **100 ns a poll** | none of those wrong verdicts; ten million calls |

## Decisions

- **The first 16 polls after any work or wait cost 1 µs,** as other calls do. Ordinary programs keep their times, and a job loses under 15 µs for each sleep, which is less than Linux's timer slack of 50 µs. With 256, where slowing used to begin, it would lose 230 µs.
- **Repeated work keeps its price of 1 µs.** Reading one file again and again takes Linux longer than a poll, and would take ten times the real time.
- **Counted pollers nap too.** They had needed no naps while they were slowed.
- **`cpu_budget` credits each call with 1 µs.** Raising the allowed slowdown instead would have kept true freezes going for longer.

## Cost

A poller that changes memory makes 250 times as many calls, and [is metered](past-work.md) for most of them. Two million yields took 0.75 to 1.3 s of CPU time natively, and 2.3 s counted, in a less optimised build on a machine with a load of 60.
There, relays in Go, Java, Node.js and Python that spin on the clock or on a poll took 8 to 18 s for 0.3 simulated seconds, start included. Eight examples with real servers made within 3% as many calls as before, and none was counted.
