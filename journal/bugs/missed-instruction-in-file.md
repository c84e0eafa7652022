# An instruction that was hidden in a file reached the real processor

**How it showed.** An `rdrand` lay between two tables, with no label, and a computed call reached it. Each run of one seed printed another number. So it did if the instruction was inside another, or in a constant that the program had made executable.

**Cause.** The processor can't be made to trap these, and the patcher changes no byte that may be data or an operand.

**Fix.** The patcher also says which pages the processor itself may run (`patch/src/doubt.rs`). The others are [generated code](disguised-instruction.md), which is now known page by page. A page is in doubt if it holds no code, if bytes outside the known instructions could be any instruction of the table, or if any unpatched bytes could be a rare one: `rdrand`, `rdseed`, `rdpid`, `rdpru`, `cpuid`, `xgetbv`, the saves, `lsl` of a register, and a few more. [Short ones inside others](short-instruction-in-operand.md) remain.

**Test.** `a_file_cannot_hide_an_instruction_among_data_or_a_rare_one_inside_another` in `processor.rs`.

**Cost.** About one page in a hundred is in doubt, and a program that runs one pays for a code cache and for faults. CPU time of the examples on a busy machine, each with the digest that it had:

| | before | after |
|---|---|---|
| bash, Go, Python | 0.3, 1.4, 1.2 s | 0.3, 1.5, 1.5 s |
| nginx | 2.5 s | 3.5 s |
| etcd | 3.4 s | 7.8 s |
| Node.js | 6.8 s | 10.6 s |
| Java | 22 s | 31 s |

In etcd, 22 of the 33 pages in doubt have a rare instruction's bytes in the distance of a call or an operand, and some of those are hot. The time is spread over translating, which each process does anew, and over the faults. PostgreSQL under chaos went from 4.4 s to 8.8 s.

At first a thread that entered such a page stayed in the cache for a whole slice, and translated much code that runs once: nginx took 5.5 s. Now its stays begin short, and grow with each fault.

**Found by:** not recorded.
