# Open: an instruction that is hidden in a file reaches the real processor

**How it shows.** An `rdrand` lies between two tables, with no label, and a computed call reaches it. Each run of one seed prints another number. The same goes for a jump into the middle of an instruction, and for the others of the table that only a patch catches, such as `fnstenv`. Compilers write no such code.

**Cause.** The processor can't be made to trap these, and the patcher changes no byte that may be data or an operand.

**Tried.** [Labels and the targets of calls](rdrand-beside-data.md) count as code, which leaves only what no branch in the file names. [A trap wherever the bytes match](generated-rdrand.md) corrupts programs. Pages with such bytes could run from the cache, as [generated code](disguised-instruction.md) does, so we counted the pages in which an unpatched byte could begin an instruction of the table:

| file | pages of code | with such bytes | with those of `rdrand`, `rdseed`, `rdpid` or `xsavec` |
|---|---|---|---|
| the dynamic linker | 37 | 37 | 0 |
| the C library | 341 | 303 | 0 |
| `libcrypto` | 638 | 521 | 0 |
| `libjvm` | 3,410 | 2,600 | 1 |

So for the whole table nearly all code would be translated, with a fault after each syscall. For `rdrand` alone it would cost little, but whether code is generated is known only for a whole mapping. That has not been built. [Counted execution](../../docs/counted.md) misses none.

**Script.** `tests/known_bugs/digests/missed-instruction-in-file`.
