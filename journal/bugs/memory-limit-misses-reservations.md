# A large reservation escapes a limit on memory

**How it showed.** Node.js fills 300 MiB of WebAssembly memory in a container with a limit of 128 MiB, and the run passes.

**Found by:** an independent test of import.

**Cause.** Only committed mappings are followed, and a `MAP_NORESERVE` reservation of over 4 GiB never becomes one.

**Fix.** First stores into reservations are followed too.

**Test.** `container_memory.rs`: `every_way_to_fill_memory_counts`.

**Cost.** A fault for each chunk, only under a limit.
