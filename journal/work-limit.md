# Making a key is no spin

**Problem.** A Tor relay makes its RSA keys in 0.3 s. That was metered after 20 ms, and one relay in six reached the [limit](past-work.md) of 2³² units.
So a run began again twice, and counted those relays for the rest of their lives: 1.65 times the CPU of `execution: native` at 400 Tors. Each later `run` and `replay` found that out anew.

All figures are from a crowded AMD EPYC guest, on which a run's CPU time varies by a fifth.

## How much work a key is

With no limit, the largest stretch of each of 60 relays had a median of 1.9 × 10⁹ units and a maximum of 6.4 × 10⁹, at 10 units a nanosecond. The tail is exponential, so
the worst of 900 should be near 11 × 10⁹.

The limit also decides how long a process may run unmetered, since no processor does more than 60 units a nanosecond. Metered, that code takes 1.8 times as long: a quarter of its time
is one short loop, whose rounds then wait for the store to the counter.

| limit | metered after | twelve relays, against `native` | |
|---|---|---|---|
| 2³² | 20 ms | 1.75 (60 relays, with the limit taken away) | |
| 2³³ | 90 ms | not run | about 1% of relays would still be counted |
| 2³⁴ | 200 ms | 1.6 and 1.9 | one relay came near the limit, and the run began again |
| 3 × 2³³ | 300 ms | 1.14 and 1.35 | |
| **24 × 10⁹** | **320 ms** | 1.05, 1.08 and 1.16 for three seeds, each pair sharing a core | three seconds at the default `cpu_speed` |

The other rows ran one after the other while the machine's load changed, and the last then gave 1.15 to 1.6.

The period went from 250 to 500 ms. With 250, a poller of 1,700 to 9,600 units a call would no longer be counted, and would be up to 28 times slower than real time. With a second, an ordinary
Python poller would come near the limit in every period.

## What a real spinner pays

| a loop that counts until a timer, core-s of its first run | 2³² | 24 × 10⁹ |
|---|---|---|
| C | 1.7 | 6.3 |
| Python | 2.8 | 8.4 |
| Node.js | 4.9 | 15.1 |

That is the price, and nothing that I found lowers it. The free time is the limit over the quickest rate that any processor could have, and a spinner's cost is the limit over its own metered rate of 2 to 4 units a nanosecond.

## What failed

- **Weighing long runs of instructions less.** I took big numbers for straight-line code, and capped a run at 16 units. The worst key fell only from 6.4 to 5.1 × 10⁹: its loops are short.
- **One limit for everything.** A loop that guesses how many `pause`s fill 10 µs multiplies its work by 50 to 200 in each step. Its step of 11 × 10⁹ units now passed uncounted, and the next
  was too long for its run. So a step that follows three reads of the clock from one frame keeps the old limit, and the old suspicion.
- A higher limit only for a process's start, or only for a process with one thread, was weighed and not built. The first misses keys that are made later, and the second every program in Go or Java.

## Measuring a host alone

A stretch that comes near the limit lacks only one number: the work of its first 320 ms.

| option | cost, besides the host's own past | |
|---|---|---|
| begin the run again | all hosts' past, and the stretch so far | the host is metered from then on, even if it is never counted |
| replace the host by a metered copy | the stretch so far | not built: the copy must take over a mailbox, spilled files and parked pages, and drop what was already sent |
| **ask a copy for that number** | the first 320 ms, metered | the host itself goes on |

The two runs must agree on a place. A tick falls on no instruction that the copy could find, but the next move of the host's clock is the same in both. So the host notes its count at that time,
and the copy runs until then. A loop with no call has no such place: comparing registers at each pass would be far too slow, and ambiguous. It still has the run begin again.

Keeping packets costs a copy of each host's first few, 16 MiB in all. A Tor relay makes its keys before it has had any.

## No second search

| option | |
|---|---|
| a replay trusts the onsets in the manifest | It would meter nearly nothing, but would call a forged or mistaken onset identical |
| **onsets and the user's cache give hints** | A hint only says whom to meter, so a replay still finds the point itself |

`--disturb` takes neither hint, so that it still tests the search. The tests of starved and cheated timers used replays, and now use runs with an empty cache.
