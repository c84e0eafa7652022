# Most of Erlang's code was stepped

**How it showed.** Since [pages in doubt are stepped](unswept-code.md), loading 177 modules and compiling one took 33 s of CPU time for 2.4 s, which brings a large application closer to the end of its `cpu_budget`.

**Cause.** Each function has a `jle` soon after its header, which is data. The second byte of that is the opcode of a load of a segment register, and too few usual instructions came before it to be sure. Those were 1,300 of 1,440 doubts.

**Fix.** What lies inside a long conditional jump is no doubt, unless it looks like `rdrand`. It now takes 8.4 s.

**Cost.** An instruction was disguised if data just before it ended like such a jump.

**Since then.** Generated code is [translated](disguised-instruction.md), and no longer swept or stepped.

**Found by:** not recorded.
