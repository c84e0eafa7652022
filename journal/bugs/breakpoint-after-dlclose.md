# A breakpoint in a library stopped only until the library was closed

**How it showed.** gdb showed it as set, and it never stopped again.

**Cause.** The `int3` went with the mapping, while the kernel and the replay still listed it.

**Fix.** A thread halts on leaving the kernel if a breakpoint has gone, and the replay then forgets it. It is planted again as soon as the
same 16 bytes of code are at its address, forwards and in reverse searches.

**Test.** `a_breakpoint_in_a_library_stops_each_time_that_it_is_loaded` in `tests/tests/debug.rs`.

**Cost.** While a breakpoint's code is away, the replay halts after every call.

**Found by** the review that began this round of fixes.
