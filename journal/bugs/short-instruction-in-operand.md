# A limit: a short instruction inside another reaches the real processor

**How it shows.** A jump into the middle of a file's instruction finds an `rsqrtss` there, which gives the real processor's approximation. The same goes for `rcpps`, the x87 unit's instructions, most of those that read system tables, TSX, loads of segment registers and branches with an odd prefix. No compiler writes such a jump.

**Cause.** The processor can't be made to trap these, and a patch would change the operand that they also are.

**Tried.** [Pages in doubt](missed-instruction-in-file.md) run from the translator's cache. That covers the whole table among data, and the rare instructions inside others. But these have only two fixed bytes or so, which addresses and constants are full of:

| file | pages of code | with the bytes of `fsin` and its like | of `sgdt` and its like | of any in the table |
|---|---|---|---|---|
| the dynamic linker | 37 | 7 | 4 | 37 |
| the C library | 341 | 59 | 19 | 303 |
| `libjvm` | 3,410 | 551 | 172 | 2,600 |

So nearly all code would be translated, with a fault after each syscall. [Counted execution](../../docs/time.md#counted-execution) translates all of it with no such fault, and misses none.

**Script.** `tests/limits/short-instruction-in-operand`.

**Why it is a stated limit, and no open bug.** No compiler writes such a jump, the processor can't trap it, and the one cure, translating all code, is what counted execution is. So it is a term of the first promise.

**Found by:** not recorded.
