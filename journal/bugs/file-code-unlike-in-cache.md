# Code from a file did something else when generated code had called it

**How it showed.** Such code runs from the code cache until a slice ends or the watchdog looks, and then on the processor. Where the two differ, real time decided. Comparing a direct call with one
from [generated code](disguised-instruction.md) showed, on an AMD processor:

- a branch with an operand-size prefix crashed only on the processor, and `lock verw`, which the decoder doesn't know, only in the cache;
- a `call` to an address that isn't canonical pushed its return address only in the cache;
- a `popf` whose operand was partly unreadable changed the flags before it faulted, only in the cache. So it did in a counted process.

**Cause.** The translator gave its own answer for code that also runs without it.

**Fix.** In such code it translates only the branches that all processors take alike. At any other, at what it can't decode, and at a call out of the user's addresses, the thread leaves the cache
(`Stop::Doubtful`). The check before `popf` reads the whole operand.

**Test.** `code_from_a_file_does_the_same_when_generated_code_calls_it` in `processor.rs`.

**Cost.** Three more instructions for an indirect call in such code, while it is in the cache.

**Found by:** not recorded.
