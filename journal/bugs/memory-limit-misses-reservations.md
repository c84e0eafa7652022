# A large reservation escapes a limit on memory

**How it showed.** Node.js fills 300 MiB of WebAssembly memory in a container with a limit of 128 MiB, and the run passes.

**Found by:** an independent test of import.

**Cause.** Only committed mappings are followed, and a `MAP_NORESERVE` reservation of over 4 GiB never becomes one.

**Fix.** None yet. Sparse mappings other than stacks could be followed too. That was not tried, for lack of time.

**Test.** `tests/known_bugs/connectors/memory-limit-misses-reservations`, which is expected to fail.

**Cost.** None.
