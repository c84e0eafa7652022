# Starting hosts early

**The problem.** A real program computes for a tenth of a second or more before it first sends. If hosts start at different times, each start is the only
thing due, so one worker computes and the others wait. Sixteen such peers on four workers took two to three times as long staggered as together.

No rule lets a host pass its horizon safely. Even one with no socket records a packet and refuses it, and any other host may end the run first. So running ahead is a bet.

| when the bet is lost | |
|---|---|
| roll the host back to a snapshot | a host is many real processes and a memory file |
| hold its records back, and boot it again | the files that it asked for are already among the run's inputs, and a spin or a lack of memory has already ended the attempt |
| **begin the attempt again, with no bets** | chosen, since it holds nothing back, and undoes everything by the means that packing and metering use |

The first two were weighed on paper. A lost bet costs the time so far, at most once for each simulation. Three rules keep that rare and small. Starts must have taken
10 ms on average, not counting the first reading of files. Nobody may have sent to a host before its start, as peers with a fixed list do at once.
And the run so far must have taken under four times what the starts take. `--disturb` keeps only the second rule.

| wall seconds for the sixteen peers, on a crowded machine | together | staggered |
|---|---|---|
| before | 2.0, 1.9, 2.3 | 3.9, 5.8, 3.9 |
| after | 1.8, 2.2, 2.7 | 1.1, 1.8, 1.5 |

**What is left.** We had aimed to have 297 Tors, which start over a minute, keep 80% of eight workers busy. They used 3.0 and 4.3 cores, with a load above 100 for 32 processors.
A count of runnable guests, which depends less on the load, shows three phases. One to three run in the first quarter, in which the authorities make keys and the run begins again twice
for metering. All eight then run for a third. About five run in the rest, where we think that Tors compute in answer to packets. A bet on those answers would mostly be lost.

*A wrong guess:* that 100 ms of virtual time covers a start. Tor first sends at its first tick, after a second, so the window is two.
