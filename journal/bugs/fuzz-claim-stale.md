# The promise about bad input rested on old fuzzing (K70)

**How it showed.** `docs/promises.md` cited a million cases of each fuzzer and 91% of the kernel's lines. [Both were measured](../bad-input.md) before io_uring, NAT, Compose and this trace format.

**Cause.** Nothing reruns `cargo xtask fuzz`.

**Fix.** All 29 targets were run again at `5449d94`, with overflow checks, and the page gives those numbers. Tidelock did not panic or hang, and no digest differed. Lines were not counted again.

| targets | cases of each |
|---|---|
| `call_mutator` | 2,749,098 |
| `random_programs` | 2,000,000 |
| `random_calls`, `fuzz::calls`; TCP segments, any bytes, damaged packets, DNS | 1,000,000 to 1,104,000 |
| the five of scenarios and graphs; ELF headers, the patcher, the record decoder | 1,000,000 |
| translations; the search for an order | 150,000 |
| damaged programs; forged runs | 100,000 |
| two of bundles, two of images; working directories | 50,000 |
| `ourselves`; `readers`; `every_byte` and `link_audit` | 2,016 seeds; 1,512 forgeries; 768 runs |

Five of the smaller ones have since had a million cases each, with overflow checks and no failure: the two of bundles, the two of images, and the search for an order.

Eleven were run again at `28b8f09`, with overflow checks and new seeds, and none failed. Seven of them have still not had the default of `cargo xtask fuzz`, which takes hours of a processor for each.

| targets | cases of each |
|---|---|
| `random_calls`; `call_mutator` | 1,129,158; 1,061,772 |
| `random_programs`; forged runs | 1,000,000 |
| damaged programs; working directories; translations | 320,000; 210,000; 150,000 |
| `ourselves`; `readers`; `every_byte`; `link_audit` | 720 seeds; 680 forgeries; 255 and 240 runs |

Those seven were run once more at `c85701ae`, with seeds from 7,000,000 on, and Tidelock did not fail. The first three had overflow checks; the other four used the release build.
`cargo xtask fuzz` counts a whole run as many cases.

| target | done | what counts as a million |
|---|---|---|
| damaged programs | 220,000 | 1,000,000 |
| working directories | 485,000 | 1,000,000 |
| translations | 165,000 | 1,000,000 |
| `ourselves` | 4,078 | 20,000 seeds |
| `readers` | 5,674 | 10,000 forgeries |
| `every_byte` | 5,000 | 5,000 runs |
| `link_audit` | 5,000 | 5,000 runs |

At seed 7,002,428 `readers` itself panicked, while it made its forgery: it added a key to a document that it had just turned into a string. It now leaves that one as it is.

**False alarms.** Five shares failed, each by what its guest did to itself.

- In a first round, at `d109bbe`, a guest of `ourselves` died of `SIGPIPE`: the descriptor of a linked write had become a broken stream's. It now handles that signal, so such seeds are compared too.
- Three times `call_mutator` added `O_TRUNC` to an `open` of the C library or the linker, and its supervisor died of `SIGBUS`. Once it was found running through zeros where the library
  had been, and `cpu_budget` ended the run with a clear error. Their cases are not in the table. [That is fixed](mutator-wrecks-itself.md).

**Test.** None: the claim was a measurement.

**Cost.** Nothing.

**Found by** the review that began this round of fixes (K70).
