# An exit swallowed the reports before its last

**How it showed.** A new race under ThreadSanitizer passed if a known one and the exit followed it within 100 ms.

**Cause.** All reports of one kind in that time were taken for parts of one.

**Fix.** Two reports are parts of one only if one has no stack that the other lacks.

**Test.** `reports_of_the_thread_sanitizer` in `different_bugs.rs`.

**Found by** an independent test of nightly hunts.
