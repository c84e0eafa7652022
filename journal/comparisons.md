# Comparisons

Nobody could say whether 867 against 877 ms was noise. A comparison has six figures for each measure, often few seeds, and distributions with two modes,
such as a p99 that does or doesn't include a retransmission. It must claim a difference by noise alone in at most 5% of comparisons.

Samples of one run are not independent, so the unit is the seed: each figure is computed for each run, and the variants are paired by seed.

These are the shares of 4,000 simulated comparisons of equal variants that claimed any difference. The noise was normal, or had two narrow modes.

| test | 6 seeds, 20 figures, normal | 3 seeds, 20 figures, two modes |
|---|---|---|
| Student's t for each figure | 65% | 55% |
| the same with Bonferroni's correction | 4.6% | 49% |
| **sign flips of the greatest t** | at most 5%, by construction | 0%: it claims nothing with fewer than 6 seeds |

The first guess was that Bonferroni's correction would do. It fails where three differences happen to lie in one mode, and so have hardly any spread.
Sign flips with Bonferroni's correction are sound, but need 10 seeds for 20 figures, and more with each measure. Flipping all figures of a seed together needs 6, for any number.

With normal noise the built test claimed a difference in 4.8% of 6,000 comparisons with 16 seeds and 2 figures, and in 2.3% with 6 seeds and 20 figures.

The price is that five seeds show nothing, however large the difference: five equal signs have a chance of 1 in 16. The command says so before it runs.

A large true difference lowers the flips' threshold, which would make its interval too narrow. So an interval is never narrower than Student's with Bonferroni's correction.
Its coverage is exact only for normal noise; the claim of a difference holds for any. With more than two variants the risk is divided among them, since their differences from the first are not symmetric together.

## A trial with Serf

A new user's trial, with only the manual and no script, compared Serf 0.9.4's profiles `lan` and `wan`: 25 agents on the world map, half of the peers under churn, 15 events in 120 s, and 8 seeds.
The scenario had 22 lines. The comparison took 141 s and 219 core-s, with a `dev` build on a busy machine.

| | `lan` | `wan` | change, with 95% confidence |
|---|---|---|---|
| an event's spread, p50 | 495 ms | 1,025 ms | +98% to +117% |
| its p99 | 930 ms | 1,710 ms | +56% to +112% |
| reached | 99.77% | 99.81% | none shown |
| a peer's mean upload | 6.8 kbit/s | 3.6 kbit/s | -53% to -42% |

The first run failed, since Serf answers the SIGTERM of `leave: stop` by exiting with 1. The manual now names `signal: SIGINT` for it. The table that `run` printed had its headings two columns off, and that is mended too.
