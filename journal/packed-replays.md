# A replay confirms itself

**Problem.** [Packs](packing.md) save Linux's switch at each wake-up, and the second run that confirms them spends that again: `replay --pack` cost 1.7 times an unconfirmed one. But a replay knows its digest.
If that comes out, each host has made the records of an exact run, which is all that confirmation shows.

| which replays to pack | |
|---|---|
| only with `--pack` | nobody would get the gain |
| all with many hosts, and learn by restarts | a host that forks late would double the cost |
| **those whose original lists the kinds that met an obstacle** | unpacked hosts already report those, so `stats.json` has them for nothing. A wrong list costs a restart |

A replay that differs begins again as an ordinary run, and only that one is reported. So a real difference costs two runs. A replay by another build is likely to differ, and is an ordinary run from the start.
A control has no digest to expect, so its packs are still confirmed.

CPU time of a whole replay against `--no-pack`, on one worker, with both on one core at once. The engine was not optimised, and the machine was crowded. Each is one pair.

| latencies | the full Driftnet | a third of it | target |
|---|---|---|---|
| 5 to 300 ms | 0.77 (10 simulated s) | 0.78 | 0.75 |
| 5 ms | 0.76 (3 s) | 0.73 | 0.57 |
| 12 regions | 0.65 (4 s) | 0.69 | 0.4 |

The runs are short, so starting the hosts weighs much. The last two targets count on fewer wake-ups too, from a bound for each region and from bets on peers and on quiet ACKs. [Regions](regions.md) has the figures with the first two.
