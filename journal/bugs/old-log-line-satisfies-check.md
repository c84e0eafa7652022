# A start script's `tail` of the old log satisfied `must_print`

**How it showed.** A server never led again after its restart. Its script showed the end of the old log, and that met a `must_print` from after the restart.

**Cause.** A log's old lines were known for a copy only when they went to another log.

**Fix.** If a log has matched the pattern before `from`, only a log's line counts for sure. A match on stdout or stderr alone leaves the check in doubt.

**What was rejected.** To follow the bytes, as between logs, misses `grep`, `tail -1` and `sed`. To doubt whatever was read back from any file, as `ready` does, would doubt each test that prints what a file has kept across a power cut.

**What is left.** A file that `logs` doesn't list, or a log that came with the host, can still be shown again.

**Test.** `planted.rs`.

**Cost.** None, unless one program logs a line before `from`, and only another prints it afterwards.

**Found by** an independent review of what the journal admits.
