# Running code in place

Translating all generated code, and every page of a file with a rare instruction's bytes in an operand, made Java, Node.js, Erlang and etcd two to three times dearer.
Most such pages of files now run in place. Generated code doesn't, because no scan was both sound and useful.
Figures are from the servers in `bench/servers` on a busy machine, and from single runs unless a range is given. The counts are steadier than the CPU seconds.

## Files

The instruction that holds such bytes is moved aside. Pages in doubt fell from 33 to 11 in etcd, 14 to 1 in libjvm and 121 to 89 in Node.js, and the etcd example
from 2.5–9.7 seconds to 1.8–3.0 (1.5–2.1 at `b49ecbf`). Simply trusting known instructions would have let `rdrand` through.

I had guessed that relative addresses were nearly all of it. But the hot pages had `shl edx, 15; add eax, edx`, two short instructions. Moving pairs by itself took Node.js
to 69 pages, and from 127,000 page faults of all kinds to 94,000. The seconds that it saves were lost in the noise. A debugger gets a pair unmoved, since a breakpoint on its
second instruction would spoil the jump.

One page of `redis-benchmark` still cost 759,000 faults. Its `mov r13, rax; jl` has the bytes of `vrsqrtps`, and any indirect branch in a function kept its pairs in place.
The patcher now reads the tables of `switch`es (`patch/src/switch.rs`), and only a branch of another kind does that. That leaves 300 faults, and 2.0 seconds of 5.9.
Another encoding of the `mov` would have been simpler, but a jump to the hidden instruction would then have run something else.

A page that stays in doubt faulted after every syscall, since each ends the stay in the cache. A stay now outlasts more calls the more faults the program has paid, up to 64.
A design that asked the translator whether the page had been needed (`2fab1c04`) took 100,000 entries with 1,012 faults, but went with the scans below.

## Generated code

The design was to scan a page when it is entered and, if it is clean, make it executable until it is written, with no byte changed. Control may then enter it anywhere unseen.
Two scans were built.

- **By likelihood** (`2a7af566`): bytes that control hasn't reached are judged by how well their neighbours decode. The kernel also put traps in the JVM's `fxsave`.
- **Strict** (`81767d13`): bytes are harmless only inside an instruction to which direct branches lead from a real entry.

| | Java | Node.js | Erlang |
|---|---|---|---|
| faults: by likelihood | 36,000 | 33,000 | 4,000 |
| strict | 380,000 | 99,000 | 90,000 |
| the strict build with no page opened | 374,000 | 98,000 | 92,000 |
| seconds: by likelihood | 5.5 | 1.7 | 0.8 |
| strict | 9.2 | 3.1 | 1.9 |
| the strict build with no page opened | 7.9 | 3.8 | 2.0 |
| before either | 6.7 | 2.9 | 1.5 |

The first gave the real servers the digests of full translation, but it breaks the first promise. An `rsqrtps` just after data was taken for an operand, and reached the processor.
So did an instruction that the decoder refuses, at a later entry. `processor.rs` has a test of each. It also had to let `sldt` and `str` run, since small numbers are full of them.

The second passes those tests, but saves almost no faults: cold code and data nearly always hold some bytes that it can't judge. It would still miss a jump into an
operand, which translation catches. So both were removed. What is left to gain lies in the fault with which a thread comes back to generated code after each syscall.
