# A wild pointer into the shim's range crashed in most runs of a seed, but not in all

**How it showed.** A counted program loaded and stored at eight fixed addresses in the shim's range. In 9 runs of 450 one of those worked, so the seed had several digests.

**Cause.** The shim's state lies at [a random place](wild-stores.md), but two large parts of it were accessible whether used or not: the code cache, 1 GiB and writable, and the catalog, 60 MiB and readable.

**Fix.** Both are mapped with no access. When the shim's own code faults there, `place::open_piece` opens 64 KiB. With the cache alone closed, 4 runs of 1,710 still differed. With both, none of 3,000 did.

**Test.** `the_unused_parts_of_the_code_cache_and_the_catalog_fault` in `tracing.rs`.

**Cost.** A signal for each piece: one or a few for a host, and more for a counted process. A counted shell that started 600 programs took 1.0 to 1.1 times the CPU. Digests don't change.

**What remains** is the [chance](sought-store-in-trace.md) of hitting the few MiB that are in use.

**Found by:** not recorded.
