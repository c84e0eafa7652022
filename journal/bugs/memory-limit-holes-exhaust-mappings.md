# Holes in a limited container's memory ended the run

**How it showed.** Redis under a limit of 1 GiB deleted half of 80,000 values, and the machine refused `mprotect`.

**Found by:** an independent test of import.

**Cause.** Each page that was given back became read-only, which takes two real mappings.

**Fix.** With 8,192 written runs, none is split for a hole of less than a chunk.

**Test.** `container_memory.rs`: `many_holes_exhaust_no_real_mappings`.

**Cost.** Further small holes count as written, so such a container may stop with `MemoryLimit` below its limit.
