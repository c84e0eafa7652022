# A host was credited with another's lines of a common log

**How it showed.** Two containers listed one log of a shared volume. The second to open it had the first's lines as its own output, so `must_print` passed for it, and a correct history failed.

**Found by:** an independent test of import.

**Cause.** A file that becomes a log has all its bytes so far recorded, which included repeated appends.

**Fix.** Those count as old bytes, as a copy of a log does.

**Test.** `containers.rs`: `a_host_is_not_credited_with_anothers_lines_of_a_common_log`.

**Cost.** None.
