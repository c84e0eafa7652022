# The last check of 0.11.0

The releases here are of `ca711e91` or later. After it only the composer, the rule for `reached`, and one wait of a submitter changed. The machine's load was 100 to 230.

| what | result |
|---|---|
| the full Driftnet's stall | A hunt's first seed finds it. It replays identically on 1, 8 and 32 workers, and in strict lockstep. The quick build of a fresh clone gives the same digest |
| the README's commands | `cargo xtask hunt` works in a fresh clone. Its scenario's five commands, and a hunt of `init`'s scenario, work outside the checkout with a binary from `cargo install --git`, and from the Debian package of `1e93effc` |
| `cargo xtask soak` | 2,000 pairs of 20 examples, all equal |
| `cargo xtask fuzz --cases 100000` | That is a tenth of the default. 35 targets found nothing, among them netlink, tunnels, requests to a NAT, env files and placeholders. One seed of `ourselves` failed: see below. The translator's had not ended after 15 minutes, and the last three targets, which come after it, didn't run |
| stored data of `2d8b375` | [opens whole](command-line.md) |
| the promises | [two checks](promise-checks.md#an-independent-check-of-0110) |
| the main job | [timed in turn](against-2d8b375.md) |

**`ourselves`, seed 4093299808.** That fuzzer demands a pass, and the run was undecided: a child exited with 72 while its parent was stalled, and nobody collected it. The verdict follows the rule, and `4fcbed2e` gives the same one.
The digest is the same in strict lockstep and disturbed. So the guest is not always a correct program. The fuzzer was not given an excuse.

**No fuzzer** has Prometheus's pages or Java's class files yet.
