# A bug that is rare on purpose

**The problem.** One race must stall about 1 seed in 50 of the small scenario and 1 in 2,000 of the full one, with no dice
thrown. A full seed has 18,000 circuits, so that is 3 in 100 million circuits. Nobody can measure such a rate directly: it
must follow from a law that can be measured where the bug is common.

**Races set aside on paper**

| race | why not |
|---|---|
| two messages that meet within a window | the window would have to be about 300 ns, so the rate would follow the simulated kernel's price for a call |
| a late message outlives a quarantine | the tail of delays is congestion, so the failing seeds would just be those with a slow, popular relay |
| a reply comes back before a timer | can be computed exactly, but always fires on loopback, and when every latency is 5 ms |
| three messages that can share one connection | TCP delivers them in one read after a loss, which puts a floor under the rate |

**Chosen.** Three messages within a window *w*: a credit from the client's side, its circuit's end from the exit's side,
and a new circuit that takes the freed slot. The middle one comes over a different connection, so they can't bunch, and the
rate should go as *w*². The window is `--credit-delay-us`.

**Measured.** Seven full seeds of 60 s with *w* = 10 ms, on relays that also logged the gaps between those three cells:

| all three within | 50 ms | 20 ms | 10 ms | 5 ms | 3 ms | 2 ms | 1 ms |
|---|---|---|---|---|---|---|---|
| times seen | 827 | 185 | 55 | 11 | 3 | 1 | 0 |

The 55 gave 48 stalls, or 6.9 a seed. Each gap on its own stays about evenly spread down to 0.1 ms (18 and 70 seen, against
1,347 and 6,628 under 10 ms). By the square law, with a tenth more for the second gap's slightly higher density near zero,
**80 µs gives 1 seed in 2,000**. That is an estimate over four orders of magnitude: trust it to a factor of two. No stall has
yet been seen at 80 µs.

The small scenario, at 10 ms, stalled in **26 of seeds 1 to 1,500** (1 in 58; 95% interval 1 in 40 to 1 in 88), at 0.35
core-seconds a seed. Which seeds they are can change with the simulator's version.

**Slow is not stalled.** Bandwidths are drawn without regard to popularity. In seed 46 tens of thousands of packets are
dropped, and any timeout would be a guess. So the client sends a probe behind its data and credit, and gives up only if the
probe returns with no echo ahead of it. With `--fix-stall`, seeds 45 and 46 at 10 ms went from 15 and 2 stalls to none.

**The load.** Circuits are created in one pass, with data following at once, so the load is whole in the fifth second.
Seed 41 makes 469,000 syscalls and 170,000 returns from blocking calls a simulated second over its 60 s, with 8 EAGAINs in
all. A gap of 130 ms between cells gave 460,000 once steady; it is 125 ms to leave room for congested seeds such as 46, which
makes 406,000.

**A mistake.** The relays' addresses first ran straight on through .255 and .0, though a host's interface has a /24. Groups
now skip those, and so does the client.
