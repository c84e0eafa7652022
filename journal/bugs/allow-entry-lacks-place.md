# A printed entry of `allow` permitted other bugs

**How it showed.** The entry for one failed `assert` of Python was `report: "AssertionError"`, and let all others pass. That for a `SIGSEGV` permitted every one.

**Cause.** The entry quoted the report's gist, and any part of a line matches.

**Fix.** Every printed entry has `evidence`, a fingerprint that must be equal. See [evidence](../title-and-evidence.md).

**Test.** Every test in `different_bugs.rs`.

**Found by** an independent test of nightly hunts.
