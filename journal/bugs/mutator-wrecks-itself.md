# The fuzzer `call_mutator` could wreck its own C library

**How it showed.** About once in a million cases, a spoilt `open` truncated the C library or the linker, and the fuzzer's supervisor died, as it would on Linux.
The tests run a fixed seed, but any change to a guest or to the kernel deals its cases anew, so any commit could have failed CI.

**Cause.** The rounds could reach the files that the supervisor had mapped.

**Fix.** The supervisor first replaces each of its libraries with a copy. No call is forbidden, and the copies can be wrecked as before.

**Test.** `the_mutator_outlives_a_round_that_wrecks_the_c_library` in `tests/tests/leaks.rs`.

**Cost.** Each run copies 3 MB.

**Found by** the fuzzer `call_mutator`.
