# Running code in place

Translating all generated code, and every page of a file with a rare instruction's bytes in an operand, made Java, Node.js, Erlang and etcd two to three times dearer.
Figures are CPU seconds of the servers in `bench/servers` on a busy machine, from single runs unless a range is given. The counts are steadier.

## Files

The instruction that holds such bytes is moved aside. Pages in doubt fell from 33 to 11 in etcd, 14 to 1 in libjvm and 121 to 89 in Node.js, and the etcd example
from 2.5–9.7 to 1.8–3.0 (1.5–2.1 at `b49ecbf`). Simply trusting known instructions would have let `rdrand` through.

I had guessed that relative addresses were nearly all of it. But the hot pages had `shl edx, 15; add eax, edx`, two short instructions. Moving pairs took Node.js
to 69 pages, and from 136,000 faults to 33,000. One hot page of `redis-benchmark` is still in doubt, at 759,000 faults.

## Generated code

A page is scanned and opened, with no byte changed. A scan that plants traps would plant them at moments that metering, and so real time, decides.

| | Java | Node.js | Erlang |
|---|---|---|---|
| faults: all translated | 398,000 | 178,000 | 94,000 |
| with a first scan | 454,000 | 176,000 | 98,000 |
| which tells usual instructions from possible ones | 432,000 | 158,000 | 13,000 |
| follows branches, leaves `sldt` alone, and with traps in the JVM's `fxsave` | 152,000 | 136,000 | 10,000 |
| with pairs moved, and that search repeated | 37,000 | 33,000 | 4,000 |
| seconds: all translated, now, `b49ecbf` | 7.7, 5.0, 3.9 | 3.8, 1.7, 1.2 | 2.0, 0.69, 0.47 |

The kernel plants the JVM's traps when it has emulated the instruction, which is the same moment in every mode.
The scan judges by likelihood where control has not been seen, so a short instruction just after data can be taken for an operand. A sweep's reruns translate everything, and would show that.
