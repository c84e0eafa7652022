# A large Tor network

**The problem.** Driftnet's 3,900 processes are toys. `examples/tor/resize RELAYS CLIENTS [BUDGET]` prints a network of real Tor 0.4.9, in which each client
fetches 289 kB through an exit and checks it, within 240 simulated seconds. It was also the first use of [parking](parking.md) at that scale.

The network is lighter than Tor's defaults in two ways: only guards serve the directory, and Conflux is off. It says `execution: native`, because `auto` counted 8 of 33 relays
and authorities for making an RSA key.

## Figures

Each is one run, **on a shared machine with three to ten times more work than cores**, so a run got one or two cores and its wall time says little. The shim's profile was
8% stale. Memory is private pages, page tables, mappings and memory files, estimated from a sample of 150 to 300 processes. The store and the spilled files are under "disk".

| relays, clients | budget, MiB | workers | peak | disk | core-s | for each simulated s | wall, s |
|---|---|---|---|---|---|---|---|
| 90, 300, at `77cac5d` | none | 3 | 3,351 | | 319 | 1.33 | 135 |
| 90, 300, before the changes below | none | 3 | 3,513 | | 146 | 0.61 | 125 |
| 90, 300 | 1,197 | 2 | 1,326 | 470 | 211 | 0.88 | 264 |
| 300, 1,000 | none | 4 | 13,860 | | 628 | 2.6 | 486 |
| 300, 1,000 | 6,144 | 8 | 6,678 | 2,300 | 711 | 3.0 | 459 |
| its replay, with every process measured | 6,144 | 7 | 5,790 | | 698 | 2.9 | 412 |
| 900, 3,000, before the changes, **stopped at 137 s** | 24,576 | 8 | 24,505 | 5,100 | 2,182 | 16 | 954 |

Each size that finished had one digest under every budget and worker count. So did 18 relays and 30 clients under partitions, loss, crashes, restarts and pauses, on one worker with no budget and on six with 330 MiB.

The full size had its 3,904 real processes within 2 s. It was stopped for want of time and disk, when 2,424 clients had bootstrapped and none had begun its fetch.

## What took the memory

At the full size, the hosts' heaps and files had 8.7 of 23 GiB, page tables 0.7, mailboxes 0.5, and the engine and mappings 0.4 each. These are the core-seconds of 90 relays and 300 clients in 1,197 MiB:

| | core-s |
|---|---|
| before | 254 |
| Mailboxes give up the pages of their busiest turn (40 MiB to 11), and files get an eighth of their usual share once parking begins. These two were not timed apart | 235 |
| Parts are visited in the order in which they were last visited, and heaps like any other. Going by size, with heaps last, picked the clients that were just starting, and seldom came to a heap | 211 |

So 2.8 times less memory than `77cac5d` costs 45% more than room to spare, where 15% was wanted. At 1,300 hosts, 2.25 times less than with no budget costs 13%. A profile from before the changes was flat:
two thirds were Linux's faults, switches and `/proc` walks or the engine's own work, and compression was 5%.

*A wrong guess:* that inputs and mailboxes were the large memory files. Inputs take 46 to 60 MiB at any size.
