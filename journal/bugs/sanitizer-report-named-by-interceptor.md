# A sanitizer's report was named by its interceptor

**How it showed.** All double frees were `in __interceptor_free`, and all leaks one failure.

**Cause.** Only the summary line was read, which names the innermost frame.

**Fix.** The report's stacks give the place and the evidence. The title drops the summary's own place, which had the folder of the build. See [evidence](../title-and-evidence.md).

**Test.** `reports_of_the_address_sanitizer` in `different_bugs.rs`.

**Found by** an independent test of nightly hunts.
