# A worker's fact made a finished run unfetchable

**How it showed.** A second fact about a blob had a wrong hash for a run, and `fetch` failed on whole copies.

**Cause.** The last fact about a blob replaced the others.

**Fix.** All are kept, and `fetch` tries each. Where they overlap, `verify` goes by the blob's own bytes.

**Test.** `no_later_fact_about_a_blob_spoils_its_run` in `crates/sweep/src/tests/claims.rs`.

**Cost.** None unless facts disagree.

**Found by:** an independent test of the fleet's roles.
