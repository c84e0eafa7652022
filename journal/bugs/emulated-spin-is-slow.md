# A spin loop with `rcpps`, `fsin` or `xgetbv` in generated code took seconds

**How it showed.** Such a loop took 0.4 core-s in a release and up to 6 in an unoptimised build, where `2d8b375` took under 0.1.

**Found by** an independent test of the translator.

**Cause.** The first 65,536 of these instructions between two calls [take no time](../screening.md), so the loop makes that many rounds before it may rest. After each one the thread left the cache, and came back by a real fault.

**Fix.** A thread that goes on in generated code after an emulated instruction stays in the cache. The loop's faults fell from 55,000 to 129,000 to under 100, with the same digests.

**Test.** `processor.rs`: `generated_code_goes_on_in_the_cache_after_an_emulated_instruction`.

**Cost.** None known. The 65,536 rounds remain.
